//! Padding that is never charged as waste, for liars that hold every lane and carry no new reading.
//!
//! An entry is waste only if the log has its number already. One that runs ahead of a withheld predecessor is never
//! logged, so it can fill vertex after vertex. Crowded vertices then excuse the readings that they leave out.

use std::collections::BTreeMap;

use tidewatch_proof::{Entry, Params, Round, SensorId};
use tidewatch_protocol::order::OVERLAP;
use tidewatch_protocol::vertex::{body_bytes_max, sort_key};

/// The entries that are kept of each kind.
const KEPT_MAX: usize = 4096;

type Entries = BTreeMap<(SensorId, u64, bool), Entry>;

/// The entries that have been offered to any of the lying authors.
#[derive(Default)]
pub(super) struct Hoard {
    /// Those of half the sensors, whose first entries are never carried.
    withheld: Entries,
    /// Those of the rest. Until enough entries run ahead, these two quarters take turns to keep vertices crowded.
    /// A turn ends before its entries are ordered, and would count as waste.
    fillers: [Entries; 2],
    /// The filler that was last carried.
    carried: Option<usize>,
}

impl Hoard {
    pub(super) fn add(&mut self, entry: &Entry) {
        let kept = self.fillers.get_mut(entry.sensor().index() % 4).unwrap_or(&mut self.withheld);
        if kept.len() < KEPT_MAX {
            kept.insert(sort_key(entry), entry.clone());
        }
    }

    /// The entries for a round's vertex. There are none if they could not make it crowded.
    pub(super) fn padding(&mut self, params: &Params, round: Round) -> Vec<Entry> {
        let turn = (round / OVERLAP % 2) as usize;
        if let Some(spent) = self.carried.take_if(|carried| *carried != turn) {
            self.fillers[spent].clear();
        }
        let withheld = Vec::from_iter(self.withheld.values());
        let mut padding = Vec::new();
        for run in withheld.chunk_by(|a, b| a.sensor() == b.sensor()) {
            padding.extend(run[1..].iter().copied());
        }
        if !is_crowded(params, &padding) {
            padding.extend(self.fillers[turn].values());
            if !is_crowded(params, &padding) {
                return Vec::new();
            }
            self.carried = Some(turn);
        }
        let mut bytes = Entry::BYTES_MAX;
        padding.retain(|entry| {
            bytes += entry.bytes().len();
            bytes <= body_bytes_max(params)
        });
        padding.sort_by_key(|entry| sort_key(entry));
        padding.into_iter().cloned().collect()
    }
}

/// A quarter of the largest body counts as crowded at any pace.
fn is_crowded(params: &Params, entries: &[&Entry]) -> bool {
    entries.iter().map(|entry| entry.bytes().len()).sum::<usize>() >= body_bytes_max(params) / 4
}
