//! From decided rounds to the sealed log.
//!
//! Entries that are ordered but not yet sealed stay in memory, in the *tail*. They need no sync of
//! their own: the journal holds the vertices and certificates that they came from, and a restart
//! derives them again. So the log on disk holds sealed entries only, and is never cut back.

use std::collections::VecDeque;
use std::io;

use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Charter, Entry, Hash, Head, Round, Seal, SensorId};

use crate::dag::Dag;
use crate::order::{Verdict, decide};
use crate::vertex::{Vertex, sort_key};
use crate::vote::Slot;
use crate::{Log, Time};

/// Seals kept while the tail has yet to reach them. The newest is always among them.
const SEALS_MAX: usize = 64;

pub(crate) struct Ledger {
    /// The round of the log's own seal.
    applied: Round,
    tail: VecDeque<Decided>,
    /// The tree and each sensor's last number, as they stand after the tail.
    frontier: Frontier,
    last: Vec<u64>,
    /// Seals ahead of the log, and when each became known.
    seals: VecDeque<(Seal, Time)>,
    /// Whether the log can only go on by fetching: it stands between two seals, or the tail is wrong.
    adrift: bool,
    dag_version: Option<u64>,
}

struct Decided {
    head: Head,
    entries: Vec<Entry>,
    leaves: Vec<Hash>,
}

/// How much room a decided round's kept vertices had left.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Room {
    NoVertex,
    Plenty,
    Crowded,
}

impl Ledger {
    pub(crate) fn new(charter: &Charter, log: &dyn Log) -> Self {
        let head = log.seal().map(|seal| seal.head);
        Self {
            applied: head.map_or(0, |head| head.round),
            tail: VecDeque::new(),
            frontier: log.frontier().clone(),
            last: (0..charter.sensors as u32).map(|sensor| log.last_number(SensorId(sensor))).collect(),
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

    /// The round up to which the order is known.
    pub(crate) fn decided(&self) -> Round {
        self.applied + self.tail.len() as Round
    }

    /// A sensor's last number, counting the tail.
    pub(crate) fn last(&self, sensor: SensorId) -> u64 {
        self.last[sensor.index()]
    }

    /// The log's head after a round of the tail.
    pub(crate) fn head(&self, round: Round) -> Option<Head> {
        Some(self.tail.get(round.checked_sub(self.applied + 1)? as usize)?.head)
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

    /// Adds the next round to the tail, if it is decided and its kept vertices are here.
    pub(crate) fn extend(&mut self, charter: &Charter, dag: &Dag) -> Option<Room> {
        if self.adrift || self.dag_version == Some(dag.version()) {
            return None;
        }
        let round = self.decided() + 1;
        let Some(kept) = kept_vertices(dag, round) else {
            self.dag_version = Some(dag.version());
            return None;
        };
        let mut entries = Vec::new();
        for entry in in_order(kept.iter().flat_map(|vertex| &vertex.body.entries)) {
            let last = &mut self.last[entry.sensor().index()];
            if entry.follows(*last) {
                *last = entry.number();
                entries.push(entry.clone());
            }
        }
        let leaves: Vec<_> = entries.iter().map(Entry::leaf).collect();
        leaves.iter().for_each(|&leaf| self.frontier.push(leaf));
        let head = Head { round, size: self.frontier.size(), root: self.frontier.root() };
        self.tail.push_back(Decided { head, entries, leaves });
        let room = |vertex: &&Vertex| if vertex.is_crowded(charter) { Room::Crowded } else { Room::Plenty };
        Some(kept.iter().map(room).max().unwrap_or(Room::NoVertex))
    }

    /// Moves the tail into the log, as far as seals agree with it.
    pub(crate) fn apply(&mut self, log: &mut dyn Log) -> io::Result<()> {
        while let Some((seal, _)) = self.seals.front()
            && let Some(head) = self.head(seal.head.round)
        {
            if head != seal.head {
                // Only a bug, or more than f liars, leads here. The quorum's log wins.
                self.tail.clear();
                self.adrift = true;
                break;
            }
            for decided in self.tail.drain(..(head.round - self.applied) as usize) {
                log.append(&decided.entries, &decided.leaves)?;
            }
            log.publish(seal.clone())?;
            self.applied = head.round;
            self.seals.pop_front();
        }
        Ok(())
    }
}

/// A round's entries in the log's order. The sort is stable, so ties go to the earlier slot.
pub(crate) fn in_order<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<&'a Entry> {
    let mut keyed: Vec<_> = entries.map(|entry| (sort_key(entry), entry)).collect();
    keyed.sort_by_key(|&(key, _)| key);
    keyed.into_iter().map(|(_, entry)| entry).collect()
}

fn kept_vertices(dag: &Dag, round: Round) -> Option<Vec<&Vertex>> {
    let not_skipped = decide(dag, round).into_iter().filter(|&(_, verdict)| verdict != Verdict::Skip);
    let kept =
        |(lane, verdict)| dag.certified_vertex(Slot { round, lane }).filter(|_| verdict == Verdict::Keep);
    not_skipped.map(kept).collect()
}
