//! The checker that stands apart.
//!
//! It is told what clients sent and got back, and what correct nodes serve to any reader. It never
//! sees a node's counters or state, and it believes nothing unchecked: it counts each seal's
//! signers against a quorum of its own reckoning, and follows each receipt's path to its root.
//! Whatever needs the other machines' evidence goes into the [`Record`], for [`crate::report::judge`].

mod ledger;
mod sightings;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, HashSet, VecDeque};
use std::iter::{once, repeat};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_proof::{Entry, NodeId, Receipt, Roster, Seal, SensorId, epoch_of, merkle};

use self::ledger::{Ledger, name};
use self::sightings::BySensor;
pub(crate) use self::sightings::Sightings;
use crate::network::Offered;
use crate::plan::Fault;
pub use crate::record::Promise;
use crate::record::{
    Absence, Cost, Fate, Firing, Last, Millis, NEVER_MS, NodeRecord, Record, Sample, millis,
};
use crate::report::percentile;
use crate::scenario::Scenario;
use crate::trace::{Moment, Slip};

/// The nodes on which `seen_ms` is measured, at most.
const WATCHED_MAX: usize = 16;

/// The newest waits, from which [`Progress`] is drawn.
const RECENT_WAITS_MAX: usize = 4096;

/// Checks signatures under the valley's public keys.
pub trait Verifier: Send + Sync {
    /// Whether the seal bears the votes of exactly the signers that it names, however few.
    fn seal(&self, seal: &Seal) -> bool;
    /// Whether each entry bears its sensor's signature.
    fn entries(&self, entries: &[Entry]) -> bool;
}

impl Verifier for Roster {
    fn seal(&self, seal: &Seal) -> bool {
        self.check_votes(&seal.signers, &seal.head.message(&self.params()), &seal.signature)
    }

    fn entries(&self, entries: &[Entry]) -> bool {
        self.check_entries(entries)
    }
}

/// The correct nodes on which `seen_ms` is measured, spread along the valley.
pub fn watched(nodes: usize, is_liar: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
    let correct: Vec<_> =
        (0..nodes).map(|index| NodeId(index as u16)).filter(|&node| !is_liar(node)).collect();
    let count = correct.len().min(WATCHED_MAX);
    (0..count).map(|place| correct[(2 * place + 1) * correct.len() / (2 * count)]).collect()
}

/// What a node used since it was last measured.
#[derive(Debug, Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct Usage {
    /// For how long it was up.
    pub up: Duration,
    /// Processor time.
    pub cpu: Duration,
    /// Bytes sent to other nodes, before any were lost.
    pub sent_bytes: u64,
    /// Datagrams sent to other nodes.
    pub sent_packets: u64,
    /// Those of the bytes sent that found the uplink's queue full.
    pub uplink_dropped_bytes: u64,
    /// Bytes from other nodes that found the downlink's queue full.
    pub downlink_dropped_bytes: u64,
    /// Bytes written to disk.
    pub disk_bytes: u64,
    /// The memory that it holds, or held at most.
    pub rss_bytes: u64,
}

/// How a drill is going on this machine.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Progress {
    /// Honest readings signed.
    pub signed: usize,
    /// Those of them with a receipt.
    pub saved: usize,
    /// The size of the largest seal seen.
    pub log_size: u64,
    /// Violations so far.
    pub violations: usize,
    /// The 99th percentile of the last few thousand waits for a receipt.
    pub recent_p99_ms: Millis,
}

/// One machine's check of a drill. Times count from the load's start.
pub struct Checker {
    /// Each epoch's first index, its keys and the number of its nodes.
    epochs: Vec<(u64, Arc<dyn Verifier>, usize)>,
    load_end: Duration,
    record: Record,
    ledger: Ledger,
    /// Honest readings without a receipt, each with its place among its sensor's fates.
    unsaved: HashMap<(SensorId, u64), (Entry, usize)>,
    /// Readings that their gauge has called saved without handing over a path, each with its place among its sensor's
    /// fates and the size of the seal that must cover it.
    claims: Vec<(Entry, usize, u64)>,
    /// The light followers that have stopped, and how many are waited for.
    followers: Vec<Sightings>,
    pub(crate) followers_due: usize,
    signed: usize,
    recent_waits: VecDeque<Millis>,
    /// Digests of the seals that verified: many receipts share each one.
    good_seals: HashSet<blake3::Hash>,
    /// For each node, the times by which its processes were gone, in the order of their starts.
    process_ends: HashMap<NodeId, Vec<Millis>>,
}

impl Checker {
    /// A checker for the correct nodes that run on this machine, and for their sensors.
    pub fn new(
        scenario: &Scenario,
        verifier: Arc<dyn Verifier>,
        correct_here: &[NodeId],
        watched: &[NodeId],
    ) -> Self {
        let blank = |node| NodeRecord { watched: watched.contains(&node), ..NodeRecord::default() };
        let nodes = correct_here.iter().map(|&node| (node, blank(node))).collect();
        Self {
            epochs: vec![(0, verifier, scenario.founders())],
            load_end: scenario.duration(),
            record: Record { drill: identity(scenario), nodes, ..Record::default() },
            ledger: Ledger::default(),
            unsaved: HashMap::new(),
            claims: Vec::new(),
            followers: Vec::new(),
            followers_due: 0,
            signed: 0,
            recent_waits: VecDeque::new(),
            good_seals: HashSet::new(),
            process_ends: HashMap::new(),
        }
    }

    /// The next roster is in force.
    pub fn follow(&mut self, roster: &Roster, verifier: Arc<dyn Verifier>) {
        self.epochs.push((roster.first_index(), verifier, roster.nodes().len()));
        self.ledger.opened(roster.first_index());
    }

    /// Whether one of this sensor's honest readings has no receipt yet.
    pub fn waits_for(&self, sensor: SensorId) -> bool {
        self.record.sensors.get(&sensor).is_some_and(|fates| fates.iter().any(|fate| fate.saved == NEVER_MS))
    }

    /// An honest sensor made the one reading of `entry`, whose wait runs from `due`.
    pub fn signed(&mut self, due: Duration, entry: &Entry) {
        let fates = self.record.sensors.entry(entry.sensor()).or_default();
        self.unsaved.insert((entry.sensor(), entry.number()), (entry.clone(), fates.len()));
        fates.push(Fate { due: millis(due), saved: NEVER_MS, index: 0 });
        self.signed += 1;
    }

    /// A client took `receipt` as proof that an entry is saved.
    pub fn receipt(&mut self, at: Duration, receipt: &Receipt) {
        let Receipt { entry, index, path, seal } = receipt;
        if !self.check_seal(seal)
            || !merkle::verify_inclusion(*index, &entry.leaf(), path, seal.head.size, &seal.head.root)
        {
            return self.violation(Promise::Certified, format!("{} has a false receipt", name(entry)));
        }
        self.ledger.saved(*index, entry);
        for (number, payload) in (entry.key_number()..).zip(entry.payloads()) {
            let Some((signed, _)) = self.unsaved.get(&(entry.sensor(), number)) else { continue };
            if !signed.payloads().eq([payload]) {
                return self.violation(Promise::NoForgery, format!("{} is not what it signed", name(entry)));
            }
            self.mark_saved(at, (entry.sensor(), number), *index);
        }
    }

    /// A gauge said that its readings with these numbers are in the log that `seal` ends. Each is looked up at the end.
    pub fn claimed(&mut self, at: Duration, sensor: SensorId, numbers: RangeInclusive<u64>, seal: &Seal) {
        if !self.check_seal(seal) {
            return self.violation(Promise::Certified, format!("sensor {sensor} took a false seal"));
        }
        for number in numbers {
            match self.mark_saved(at, (sensor, number), 0) {
                Some((entry, place)) => self.claims.push((entry, place, seal.head.size)),
                None => {
                    self.failure(format!("sensor {sensor} settled number {number}, which was not waiting"))
                }
            }
        }
    }

    /// So many more bytes went over a gauge's radio link.
    pub fn link_bytes(&mut self, bytes: u64) {
        self.record.link_bytes += bytes;
    }

    /// A client asked for a sensor's last number, and believed this one.
    pub fn told_last(&mut self, asked: Duration, sensor: SensorId, number: u64) {
        self.record.lasts.push(Last { asked: millis(asked), sensor, number });
    }

    /// A gate's view became this old before a newer one took its place.
    pub fn view_aged(&mut self, age: Duration) {
        self.record.view_ages.push(millis(age));
    }

    /// A light follower has stopped.
    pub(crate) fn followed(&mut self, sightings: Sightings) {
        self.followers.push(sightings);
    }

    /// A correct node refused an honest reading for good.
    pub fn refused(&mut self, entry: &Entry, why: &str) {
        self.violation(Promise::Timely, format!("{} was refused for good: {why}", name(entry)));
    }

    /// A correct node showed `seal` as the end of the log that it serves.
    pub fn sealed(&mut self, node: NodeId, at: Duration, seal: &Seal) {
        self.sealed_before(node, millis(at), NEVER_MS, seal);
    }

    /// The same, where the answer may have waited: an overworked drill can get to one after it has restarted
    /// the node. It came from the node's process with this number, counting from 0, and is judged as that one's.
    pub fn answered(&mut self, node: NodeId, process: u64, at: Duration, seal: &Seal) {
        let end = self.process_ends.get(&node).and_then(|ends| ends.get(process as usize));
        self.sealed_before(node, millis(at), end.copied().unwrap_or(NEVER_MS), seal);
    }

    /// The node's first `count` processes are gone by `at`, and the next has not begun.
    pub fn ended(&mut self, node: NodeId, count: u64, at: Duration) {
        self.process_ends.entry(node).or_default().resize(count as usize, millis(at));
        // Evidence is dated before it is queued, so some that came first may bear a later time.
        let samples = self.record.nodes.get_mut(&node).into_iter().flat_map(|record| &mut record.sizes);
        samples.for_each(|sample| sample.at = sample.at.min(millis(at).saturating_sub(1)));
    }

    /// A correct node served these entries, from index `start` on.
    pub fn served(&mut self, node: NodeId, start: u64, entries: &[Entry]) {
        let (mut start, mut entries) = (start, entries);
        while !entries.is_empty() {
            let next = self.epochs.partition_point(|(first, ..)| *first <= start);
            let count = self
                .epochs
                .get(next)
                .map_or(entries.len(), |(end, ..)| entries.len().min((end - start) as usize));
            self.ledger.served(node, start, &entries[..count], &*self.epochs[next - 1].1);
            (start, entries) = (start + count as u64, &entries[count..]);
        }
    }

    /// A correct node went down, or was paused or cut off.
    pub fn left(&mut self, node: NodeId, at: Duration) {
        let Some(record) = self.record.nodes.get_mut(&node) else { return };
        if record.absences.last().is_none_or(|away| away.until != NEVER_MS) {
            record.absences.push(Absence { from: millis(at), until: NEVER_MS, restarted: false });
        }
    }

    /// Nothing keeps the node away any more. If it was `restarted`, `at` is before the new process began.
    pub fn returned(&mut self, node: NodeId, at: Duration, restarted: bool) {
        let away = self.record.nodes.get_mut(&node).and_then(|record| record.absences.last_mut());
        if let Some(away) = away.filter(|away| away.until == NEVER_MS) {
            (away.until, away.restarted) = (millis(at), restarted);
        }
    }

    /// What a correct node used in the time that ends `at`. Rates count under load only; memory always.
    pub fn usage(&mut self, node: NodeId, at: Duration, usage: Usage) {
        let Some(record) = self.record.nodes.get_mut(&node) else { return };
        let memory = Cost { rss_bytes_max: usage.rss_bytes, ..Cost::default() };
        let cost = Cost {
            up_us: usage.up.as_micros() as u64,
            cpu_us: usage.cpu.as_micros() as u64,
            sent_bytes: usage.sent_bytes,
            sent_packets: usage.sent_packets,
            uplink_dropped_bytes: usage.uplink_dropped_bytes,
            downlink_dropped_bytes: usage.downlink_dropped_bytes,
            disk_bytes: usage.disk_bytes,
            ..memory
        };
        let middle = at.checked_sub(usage.up / 2).filter(|_| !at.is_zero());
        record.cost.add(if middle.is_some_and(|middle| middle < self.load_end) { &cost } else { &memory });
        let Some(second) = middle.map(|middle| middle.as_secs() as usize) else { return };
        if self.record.seconds.len() <= second {
            self.record.seconds.resize(second + 1, Cost::default());
        }
        self.record.seconds[second].add(&cost);
    }

    /// The share of this machine's cores that was in use under load, and how many it has for each of its nodes.
    pub fn host(&mut self, share: f64, cores_per_node: f64) {
        self.record.cores_per_node = Some(cores_per_node);
        self.record.host_cpu_busy = if share.is_finite() { share } else { 0.0 };
    }

    /// The share of this machine's time under load that its host withheld.
    pub fn stolen(&mut self, share: f64) {
        self.record.host_cpu_stolen = if share.is_finite() { share } else { 0.0 };
    }

    /// Keeps for the report who lies, which the scenario alone does not say.
    pub fn cast(&mut self, liars: &[(Duration, NodeId)]) {
        self.record.trace.liars = liars.iter().map(|&(from, node)| (node, millis(from) as Moment)).collect();
    }

    /// Keeps a correct node's slip for the report. The load began at `origin` by its clock. No check rests on it.
    pub fn traced(&mut self, slip: Slip, origin: Moment) {
        self.record.trace.add(slip, origin);
    }

    /// An event struck so long after the scenario says.
    pub fn struck_late(&mut self, late: Duration) {
        self.record.events_late = self.record.events_late.max(millis(late));
    }

    /// What this machine's router added of its own under load.
    pub fn routing(&mut self, routing: crate::record::Routing) {
        self.record.routing = routing;
    }

    /// What this machine offered the backhauls under load.
    pub fn backhauls(&mut self, offered: Vec<Offered>) {
        self.record.backhauls = offered;
    }

    /// A fault of the plan really struck so many nodes on this machine.
    pub fn fired(&mut self, fault: &Fault, nodes: usize) {
        let (what, at, until) = (fault.effect.name(), millis(fault.from), millis(fault.until));
        self.record.firings.push(Firing {
            id: fault.id as u32,
            what: what.into(),
            at,
            until,
            nodes: nodes as u32,
        });
        self.fault(what, nodes as u64);
    }

    /// A liar's act, or another fault, took place `count` more times.
    pub fn fault(&mut self, name: &str, count: u64) {
        *self.record.faults.entry(name.to_owned()).or_default() += count;
    }

    /// The host saw a promise broken in a way that only it can see.
    pub fn violation(&mut self, promise: Promise, what: impl Into<String>) {
        self.ledger.violations.add(promise, what.into());
    }

    /// Something else went wrong that must fail the drill, such as a node that died unasked.
    pub fn failure(&mut self, what: impl Into<String>) {
        self.ledger.violations.add(None, what.into());
    }

    /// Honest readings that have no receipt yet.
    pub fn unsaved(&self) -> usize {
        self.unsaved.len()
    }

    /// The violations found so far, counting a few for each promise at most.
    pub fn violations(&self) -> usize {
        self.ledger.violations.0.len()
    }

    /// Whether it has seen two logs. Such a valley never settles.
    pub fn has_seen_fork(&self) -> bool {
        self.ledger.violations.0.iter().any(|violation| violation.promise == Some(Promise::OneOrder))
    }

    /// Whether every reading is saved, and every correct node here is back and serves the largest seal seen.
    pub fn is_settled(&self) -> bool {
        self.unsaved.is_empty()
            && self.followers.len() >= self.followers_due
            && self.all_serve(self.ledger.sealed_size())
    }

    /// Whether every correct node here is back, and has since shown a log of `size` entries or more.
    pub fn all_serve(&self, size: u64) -> bool {
        self.record.nodes.values().all(|record| {
            let back = record.absences.last().map_or(0, |away| away.until);
            record.sizes.last().is_some_and(|last| last.size >= narrow(size) && last.at >= back)
        })
    }

    /// How the drill is going.
    pub fn progress(&self) -> Progress {
        Progress {
            signed: self.signed,
            saved: self.signed - self.unsaved.len(),
            log_size: self.ledger.sealed_size(),
            violations: self.violations(),
            recent_p99_ms: percentile(&mut Vec::from(self.recent_waits.clone()), 0.99),
        }
    }

    /// Ends the drill on this machine. The whole log must have been [`Checker::served`] by now.
    pub fn finish(mut self) -> Record {
        let indices = self.ledger.indices_of(self.claims.iter().map(|(entry, ..)| entry));
        for ((entry, place, size), index) in self.claims.iter().zip(indices) {
            match index.filter(|index| index < size) {
                Some(index) => {
                    self.record.sensors.entry(entry.sensor()).or_default()[*place].index = narrow(index)
                }
                None => {
                    let what = format!("{} was called saved, but is not under that seal", name(entry));
                    self.ledger.violations.add(Promise::Certified, what);
                }
            }
        }
        let log = BySensor::new(&self.ledger.entries, &self.followers);
        for sightings in self.followers {
            if !sightings.agrees_with(&log) {
                let what = format!(
                    "a follower of {:?} passed on other entries than the log has",
                    sightings.followed.sensors
                );
                self.ledger.violations.add(Promise::OneOrder, what);
            }
            self.record.followers.push(sightings.followed);
        }
        Record { violations: self.ledger.close().0, ..self.record }
    }

    /// Takes a seal that was seen `at`, from a process that was gone by `end`. It goes before all that later
    /// processes have shown, and those are then held against it.
    fn sealed_before(&mut self, node: NodeId, at: Millis, end: Millis, seal: &Seal) {
        if !self.check_seal(seal) {
            let what = format!("node {node} shows a seal of round {} that no quorum signed", seal.head.round);
            return self.violation(Promise::Certified, what);
        }
        let Some(record) = self.record.nodes.get_mut(&node) else { return };
        let later = record.sizes.split_off(record.sizes.partition_point(|sample| sample.at < end));
        let shown = Sample { at: at.min(end.saturating_sub(1)), size: narrow(seal.head.size) };
        let root = record.root;
        for (mut sample, root) in once((shown, seal.head.root)).chain(later.into_iter().zip(repeat(root))) {
            if let Some(&last) = record.sizes.last() {
                // Answers to different requests may pass each other, so only a restart can show a loss.
                let mut returns =
                    record.absences.iter().filter(|away| last.at < away.until && away.until <= sample.at);
                if sample.size < last.size && returns.clone().any(|away| away.restarted) {
                    let what = format!("node {node} served {} entries, then {}", last.size, sample.size);
                    self.ledger.violations.add(Promise::Durable, what);
                }
                if sample.size < last.size || (sample.size == last.size && returns.next().is_none()) {
                    continue;
                }
                sample.at = sample.at.max(last.at);
            }
            record.sizes.push(sample);
            record.root = root;
        }
    }

    /// Ends a reading's wait. Returns the reading and its place among its sensor's fates, if it was waiting.
    fn mark_saved(&mut self, at: Duration, key: (SensorId, u64), index: u64) -> Option<(Entry, usize)> {
        let (entry, place) = self.unsaved.remove(&key)?;
        let fate = &mut self.record.sensors.entry(entry.sensor()).or_default()[place];
        (fate.saved, fate.index) = (millis(at), narrow(index));
        if self.recent_waits.len() == RECENT_WAITS_MAX {
            self.recent_waits.pop_front();
        }
        self.recent_waits.push_back(fate.saved.saturating_sub(fate.due));
        Some((entry, place))
    }

    /// Whether a quorum signed the seal. If so, it becomes evidence.
    fn check_seal(&mut self, seal: &Seal) -> bool {
        let digest = blake3::hash(&borsh::to_vec(seal).expect("a vector takes any write"));
        if self.good_seals.contains(&digest) {
            return true;
        }
        let epoch = self.epochs.get(epoch_of(seal.head.round) as usize - 1).or(self.epochs.last());
        let is_good = epoch.is_some_and(|&(_, ref verifier, nodes)| {
            // Any two quorums must share more than f nodes.
            let faults = (nodes - 1) / 3;
            seal.signers.fits(nodes) && 2 * seal.signers.count() > nodes + faults && verifier.seal(seal)
        });
        if is_good {
            self.good_seals.insert(digest);
            self.ledger.sealed(seal.head);
        }
        is_good
    }
}

/// What tells one drill's records from another's.
pub(crate) fn identity(scenario: &Scenario) -> String {
    let Scenario { name, nodes, seed, load, .. } = scenario;
    format!("{name} with {nodes} nodes, {} sensors and seed {seed}", load.sensors)
}

/// An index or size as the record keeps it. No drill comes near the limit.
fn narrow(count: u64) -> u32 {
    u32::try_from(count).unwrap_or(u32::MAX)
}
