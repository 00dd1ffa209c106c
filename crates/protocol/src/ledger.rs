//! From the DAG to the sealed log.
//!
//! Rounds that are ordered but not yet sealed stay in memory, in the *tail*: first those that the rule
//! has decided, then those that are only foreseen, which a later decision may undo. The tail needs no
//! sync of its own. The journal holds the vertices and certificates that it came from, and a restart
//! derives it again. So the log on disk holds sealed entries only, and is never cut back.

use std::collections::VecDeque;
use std::io;

use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Charter, Entry, Hash, Head, Round, Seal, SensorId};

use crate::dag::Dag;
use crate::vertex::{Vertex, sort_key};
use crate::vote::Digest;
use crate::{Log, Time};

/// Seals kept while the tail has yet to reach them. The newest is always among them.
const SEALS_MAX: usize = 64;

pub(crate) struct Ledger {
    /// The round of the log's own seal.
    applied: Round,
    tail: VecDeque<Ordered>,
    /// Each sensor's last number in the log, and after the tail.
    last: Vec<u64>,
    last_foreseen: Vec<u64>,
    /// Seals ahead of the log, and when each became known.
    seals: VecDeque<(Seal, Time)>,
    /// Whether the log can only go on by fetching: it stands between two seals, or the tail is wrong.
    adrift: bool,
    dag_version: Option<u64>,
}

/// One round of the tail.
struct Ordered {
    cut: Digest,
    entries: Vec<Entry>,
    leaves: Vec<Hash>,
    /// The tree after this round.
    frontier: Frontier,
    head: Head,
}

impl Ledger {
    pub(crate) fn new(charter: &Charter, log: &dyn Log) -> Self {
        let head = log.seal().map(|seal| seal.head);
        let applied = head.map_or(0, |head| head.round);
        let last: Vec<_> =
            (0..charter.sensors as u32).map(|sensor| log.last_number(SensorId(sensor))).collect();
        Self {
            applied,
            tail: VecDeque::new(),
            last_foreseen: last.clone(),
            last,
            seals: VecDeque::new(),
            adrift: log.frontier().size() != head.map_or(0, |head| head.size),
            dag_version: None,
        }
    }

    /// Starts again from a log that has been fetched up to a seal.
    pub(crate) fn rebase(&mut self, charter: &Charter, log: &dyn Log, now: Time) {
        let seals = std::mem::take(&mut self.seals);
        *self = Self::new(charter, log);
        seals.into_iter().for_each(|(seal, _)| self.add_seal(seal, now));
    }

    /// The round up to which the log is sealed.
    pub(crate) fn applied(&self) -> Round {
        self.applied
    }

    /// The round up to which it is known or foreseen.
    pub(crate) fn foreseen(&self) -> Round {
        self.applied + self.tail.len() as Round
    }

    /// A sensor's last number in the log.
    pub(crate) fn last(&self, sensor: SensorId) -> u64 {
        self.last[sensor.index()]
    }

    /// A sensor's last number after the tail.
    pub(crate) fn last_foreseen(&self, sensor: SensorId) -> u64 {
        self.last_foreseen[sensor.index()]
    }

    /// The log's head after a round of the tail.
    pub(crate) fn head(&self, round: Round) -> Option<Head> {
        self.ordered(round).map(|ordered| ordered.head)
    }

    /// The cut that the tail has in a round.
    pub(crate) fn cut(&self, round: Round) -> Option<Digest> {
        self.ordered(round).map(|ordered| ordered.cut)
    }

    /// Whether the log can only go on by fetching.
    pub(crate) fn is_adrift(&self) -> bool {
        self.adrift
    }

    /// Notes that fetched entries have been appended to the log, so that the tail no longer follows it.
    pub(crate) fn cast_off(&mut self) {
        self.undo_from(self.applied + 1);
        self.adrift = true;
    }

    /// Since when a seal has been known that the log has not reached.
    pub(crate) fn behind_since(&self) -> Option<Time> {
        self.seals.front().map(|&(_, at)| if self.adrift { Time::ZERO } else { at })
    }

    /// Takes a seal that is newer than all before.
    pub(crate) fn add_seal(&mut self, seal: Seal, now: Time) {
        if seal.head.round > self.applied {
            if self.seals.len() == SEALS_MAX {
                self.seals.pop_back();
            }
            self.seals.push_back((seal, now));
        }
    }

    /// Brings the tail into line with the chain of the newest certified cut, as far as its vertices are here.
    pub(crate) fn update(&mut self, dag: &Dag, log: &dyn Log) {
        if self.adrift || self.dag_version.replace(dag.version()) == Some(dag.version()) {
            return;
        }
        let Ok(chain) = dag.chain(self.applied) else { return };
        for (digest, cut) in chain {
            if self.cut(cut.round).is_some_and(|earlier| earlier != digest) {
                self.undo_from(cut.round);
            }
            if cut.round > self.foreseen() {
                let vertices = cut.vertices.iter().map(|name| dag.vertex(name)).collect::<Option<Vec<_>>>();
                let Some(vertices) = vertices else { return };
                self.extend(log, digest, &vertices);
            }
        }
    }

    /// Moves the tail into the log, as far as it is sealed. Returns whether anything moved.
    pub(crate) fn apply(&mut self, log: &mut dyn Log) -> io::Result<bool> {
        let before = self.applied;
        while let Some((seal, _)) = self.seals.front()
            && let Some(head) = self.head(seal.head.round)
        {
            // The tail holds only certified cuts, and a sealed round has no rival.
            assert_eq!(head, seal.head, "a sealed round has a rival");
            for Ordered { entries, leaves, .. } in self.tail.drain(..(head.round - self.applied) as usize) {
                log.append(&entries, &leaves)?;
                entries.iter().for_each(|entry| self.last[entry.sensor().index()] = entry.number());
            }
            log.publish(seal.clone())?;
            (self.applied, self.dag_version) = (head.round, None);
            self.seals.pop_front();
        }
        Ok(self.applied > before)
    }

    fn ordered(&self, round: Round) -> Option<&Ordered> {
        self.tail.get(round.checked_sub(self.applied + 1)? as usize)
    }

    fn extend(&mut self, log: &dyn Log, cut: Digest, vertices: &[&Vertex]) {
        let round = self.foreseen() + 1;
        let mut entries = Vec::new();
        for entry in in_order(vertices.iter().flat_map(|vertex| &vertex.body.entries)) {
            let last = &mut self.last_foreseen[entry.sensor().index()];
            if entry.follows(*last) {
                *last = entry.number();
                entries.push(entry.clone());
            }
        }
        let leaves: Vec<_> = entries.iter().map(Entry::leaf).collect();
        let mut frontier = self.tail.back().map_or(log.frontier(), |ordered| &ordered.frontier).clone();
        leaves.iter().for_each(|&leaf| frontier.push(leaf));
        let head = Head { round, size: frontier.size(), root: frontier.root() };
        self.tail.push_back(Ordered { cut, entries, leaves, frontier, head });
    }

    fn undo_from(&mut self, round: Round) {
        self.tail.truncate((round - self.applied - 1) as usize);
        self.last_foreseen.clone_from(&self.last);
        for entry in self.tail.iter().flat_map(|ordered| &ordered.entries) {
            self.last_foreseen[entry.sensor().index()] = entry.number();
        }
    }
}

/// A round's entries in the log's order. The sort is stable, so ties go to the earlier slot.
pub(crate) fn in_order<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<&'a Entry> {
    let mut keyed: Vec<_> = entries.map(|entry| (sort_key(entry), entry)).collect();
    keyed.sort_by_key(|&(key, _)| key);
    keyed.into_iter().map(|(_, entry)| entry).collect()
}
