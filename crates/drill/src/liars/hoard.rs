//! Padding that is never charged as waste, for liars that hold every lane and carry no new reading.
//!
//! An entry is waste only if the log has its number already. One that runs ahead of a withheld predecessor is never
//! logged, so it can fill vertex after vertex. Crowded vertices then excuse the readings that they leave out.

use std::collections::BTreeMap;

use tidewatch_proof::{Charter, Entry, SensorId};
use tidewatch_protocol::Time;
use tidewatch_protocol::vertex::{body_bytes_max, sort_key};

/// The entries that are kept.
const WITHHELD_MAX: usize = 4096;

/// The filler becomes waste within a few rounds, so it is saved for when nodes have nearly lost their patience.
const FILLER_AFTER: Time = Time::from_secs(1);

/// The entries that have been offered to any of the lying authors.
pub(super) struct Hoard {
    since: Time,
    /// The first to come. They keep vertices crowded until sensors have signed enough entries that run ahead.
    filler: BTreeMap<SensorId, Entry>,
    withheld: BTreeMap<(SensorId, u64, bool), Entry>,
}

impl Hoard {
    pub(super) fn new(now: Time) -> Self {
        Self { since: now, filler: BTreeMap::new(), withheld: BTreeMap::new() }
    }

    pub(super) fn add(&mut self, charter: &Charter, entry: &Entry) {
        if !is_crowded(charter, self.filler.values()) {
            self.filler.entry(entry.sensor()).or_insert_with(|| entry.clone());
        } else if self.withheld.len() < WITHHELD_MAX && !self.filler.contains_key(&entry.sensor()) {
            self.withheld.insert(sort_key(entry), entry.clone());
        }
    }

    /// The entries of a vertex: all but each sensor's first, as far as they fit.
    pub(super) fn padding(&self, charter: &Charter, now: Time) -> Vec<Entry> {
        let withheld = Vec::from_iter(self.withheld.values());
        let ahead = withheld.chunk_by(|a, b| a.sensor() == b.sensor()).flat_map(|run| &run[1..]);
        let (mut padding, mut bytes) = (Vec::new(), Entry::BYTES_MAX);
        for &entry in ahead {
            bytes += entry.bytes().len();
            if bytes <= body_bytes_max(charter) {
                padding.push(entry.clone());
            }
        }
        if now > self.since + FILLER_AFTER && is_crowded(charter, self.filler.values()) {
            for entry in self.filler.values() {
                if !is_crowded(charter, &padding) {
                    padding.push(entry.clone());
                }
            }
        }
        padding.sort_by_key(sort_key);
        padding
    }
}

/// A quarter of the largest body counts as crowded at any pace.
fn is_crowded<'a>(charter: &Charter, entries: impl IntoIterator<Item = &'a Entry>) -> bool {
    entries.into_iter().map(|entry| entry.bytes().len()).sum::<usize>() >= body_bytes_max(charter) / 4
}
