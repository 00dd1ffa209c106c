//! A sealed log with no protocol behind it, for tests and benchmarks.

use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use tidewatch_proof::merkle::{self, Frontier};
use tidewatch_proof::{
    Change, Closing, Entry, Gap, Hash, Head, Kind, LogState, LogTime, Mark, Measurement, Payload, Prefix,
    Purpose, Reading, Receipt, Roster, Round, Seal, SensorId, Successor, Transition, Valley,
};

use crate::{Result, Source};

/// A log with true signatures, marks and seals.
#[derive(Clone)]
pub struct MadeUpLog {
    /// Its keys, and its newest roster.
    pub valley: Valley,
    /// Its entries.
    pub entries: Vec<Entry>,
    /// The log time of the next round.
    pub seconds: u64,
    /// Its era.
    pub era: u16,
    /// Whether the next round ends with a mark, as none did in release 0.1.0.
    pub has_marks: bool,
    round: Round,
    state: LogState,
    tree: Frontier,
    /// Every complete subtree, by height.
    nodes: Vec<Vec<Hash>>,
}

impl MadeUpLog {
    /// An empty log that begins at this time.
    pub fn new(valley: Valley, seconds: u64) -> Self {
        let (entries, era, round, state, tree) = Default::default();
        Self {
            valley,
            entries,
            seconds,
            era,
            has_marks: true,
            round,
            state,
            tree,
            nodes: vec![Vec::new(); 64],
        }
    }

    /// The number of its entries.
    pub fn size(&self) -> u64 {
        self.tree.size()
    }

    /// Logs a round with one reading, a level in millimetres, of each of some sensors. None may be named twice.
    pub fn log(&mut self, readings: &[(SensorId, u64, i32)]) {
        let (network, valley, states) =
            (self.valley.roster.params().network, &self.valley, &self.state.sensors);
        let sign = |&(sensor, time_ms, value): &(SensorId, u64, i32)| {
            let measurements = vec![Measurement { kind: Kind(1), exponent: -3, value }];
            let reading = Reading { sensor, number: states.get(sensor).last + 1, time_ms, measurements };
            valley.sensors[sensor.index()]
                .sign(&network, &Payload::Reading(reading))
                .expect("it is within the limits")
        };
        let mark = Mark { roster: valley.roster.hash(), ..Mark::default() };
        self.end_round(readings.par_iter().map(sign).collect(), mark);
    }

    /// Logs a round with a gap for a sensor's next number.
    pub fn log_gap(&mut self, sensor: SensorId) {
        let (number, roster) = (self.state.sensors.get(sensor).last + 1, &self.valley.roster);
        let gap = Payload::Gap(Gap { sensor, from: number, to: number });
        let entry = self.valley.sensors[sensor.index()].sign(&roster.params().network, &gap);
        self.end_round(
            vec![entry.expect("it is within the limits")],
            Mark { roster: roster.hash(), ..Mark::default() },
        );
    }

    /// Logs a round with these entries, which are signed already.
    pub fn log_signed(&mut self, entries: Vec<Entry>) {
        self.end_round(entries, Mark { roster: self.valley.roster.hash(), ..Mark::default() });
    }

    /// Logs rounds a second apart, with a reading of each of these sensors, until it has at least this many entries.
    pub fn grow_to(&mut self, size: u64, sensors: Range<u32>) {
        while self.size() < size {
            self.seconds += 1;
            let reading = |id| (SensorId(id), 1000 * self.seconds, (self.size() % 997) as i32);
            self.log(&Vec::from_iter(sensors.clone().map(reading)));
        }
    }

    /// Ends the epoch with a change that all holders sign.
    ///
    /// # Panics
    /// If the valley has no authority, or the change is not sound.
    pub fn enact(&mut self, change: &Change) {
        self.enact_text(change.to_text().expect("the change is short"));
    }

    /// The same for a change that has its text already.
    pub fn enact_text(&mut self, text: tidewatch_proof::ChangeText) {
        let terms = Successor::new(&self.valley.roster, &text).expect("the change is sound").terms;
        let order = self.valley.order(Purpose::Enact, terms).to_entry();
        self.end_round(
            vec![order.clone()],
            Mark { is_closing: true, roster: terms.roster, ..Mark::default() },
        );
        let transition = Transition { text, closing: Closing { order, mark: self.receipt(self.size() - 1) } };
        self.valley.roster = self.valley.roster.follow(&transition).expect("the closing is true");
    }

    /// An entry's receipt, under the newest seal.
    pub fn receipt(&self, index: u64) -> Receipt {
        let path = merkle::inclusion_path(index, self.size(), |range| self.subtree(range));
        let (entry, path) = (self.entries[index as usize].clone(), path.unwrap_or_default());
        Receipt { entry, index, path, seal: self.seal() }
    }

    fn seal(&self) -> Seal {
        let ended = self.valley.roster.transition(tidewatch_proof::epoch_of(self.round));
        let head = Head { round: self.round, size: self.size(), root: self.tree.root() };
        ended.map_or_else(|| self.valley.seal(head), |it| it.closing.mark.seal.clone())
    }

    fn subtree(&self, range: Range<u64>) -> Option<Hash> {
        let height = (range.end - range.start).ilog2();
        self.nodes[height as usize].get((range.start >> height) as usize).copied()
    }

    fn end_round(&mut self, mut entries: Vec<Entry>, mark: Mark) {
        let params = self.valley.roster.params();
        self.round = self.round.max(params.base()) + 1;
        let time = LogTime::new(self.era, self.seconds).unwrap_or_default();
        let unmoved = self.state.mark.as_ref().filter(|(_, last)| last.time == time);
        let dated = unmoved.map_or(self.round - 1, |(_, last)| last.dated);
        let mark = Mark { round: self.round, time, dated, ..mark };
        if self.has_marks {
            self.state.end_round(self.tree.size(), &mut entries, mark, &params.network);
        } else {
            self.state.extend(self.tree.size(), &entries);
        }
        for leaf in entries.iter().map(Entry::leaf) {
            self.nodes[0].push(leaf);
            let levels = self.tree.extend(&[leaf]);
            self.nodes[1..].iter_mut().zip(levels).for_each(|(nodes, level)| nodes.extend(level));
        }
        self.entries.extend(entries);
    }
}

impl Source for MadeUpLog {
    fn roster(&self) -> Arc<Roster> {
        Arc::new(self.valley.roster.clone())
    }

    async fn entries(&self, indices: Range<u64>) -> Result<Vec<Entry>> {
        Ok(self.entries[indices.start as usize..indices.end as usize].to_vec())
    }

    async fn prefix(&self, tree: &Frontier) -> Result<Prefix> {
        let proof = merkle::consistency_proof(tree.size(), self.size(), |range| self.subtree(range));
        let prefix = Prefix { tree: tree.clone(), proof: proof.unwrap_or_default(), seal: self.seal() };
        prefix.verify_path().map(|()| prefix).map_err(|why| crate::Error::Source(why.to_string()))
    }
}
