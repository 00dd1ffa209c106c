//! From the DAG to the sealed log.
//!
//! Rounds that are ordered but not yet sealed stay in memory, in the *tail*: first those that the rule
//! has decided, then those that are only speculative, which a later decision may undo. The tail needs no
//! sync of its own. The journal holds the vertices and certificates that it came from, and a restart
//! derives it again. So the log on disk holds sealed entries only, and is never cut back.
//!
//! A round that brings entries, nonces or a new time ends with a [`Mark`]. Each recent round of the tail keeps the
//! [`LogState`] after it, and hands that to the log with its entries, so the sensors' chains are hashed only once.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Hash, Head, LogState, Mark, NonceTree, Order, Params, Round, Seal, SensorId};

use crate::safety::dag::Dag;
use crate::safety::order::{Verdict, decide, fast_path, lane_order};
use crate::safety::time::Dating;
use crate::tuning::{TAIL_STATES_MAX, crowded_bytes};
use crate::wire::vertex::{Vertex, sort_key};
use crate::wire::vote::{Lanes, Slot};
use crate::{Keys, Log};

const STATE_IS_KEPT: &str = "no round is undone up to the last decided one, which keeps its state";

/// A log's tree and state.
type LogEnd<'a> = (&'a Frontier, &'a LogState);

pub(crate) struct Ledger {
    /// The round of the log's own seal, or the one before the epoch's first.
    applied: Round,
    /// The round up to which the tail is decided.
    decided: Round,
    tail: VecDeque<Ordered>,
    /// Each writer's last number in the log, and after the tail.
    last: Numbers,
    last_speculated: Numbers,
    /// The lanes kept in rounds that were sealed before a restart, and then lost from the log.
    recalled: BTreeMap<Round, Lanes>,
    /// Whether the log can only go on by fetching: it stands between two seals, or the tail is wrong.
    needs_sync: bool,
    dag_version: Option<u64>,
}

/// Each writer's last number.
#[derive(Clone)]
struct Numbers {
    sensors: Vec<u64>,
    /// The authority's, which is the last epoch that it has ended.
    orders: u64,
}

impl Numbers {
    fn get(&self, writer: SensorId) -> Option<u64> {
        if writer == SensorId::AUTHORITY {
            Some(self.orders)
        } else {
            self.sensors.get(writer.index()).copied()
        }
    }

    fn note(&mut self, entry: &Entry) {
        match entry.sensor() {
            SensorId::LEDGER => {}
            SensorId::AUTHORITY => self.orders = entry.number(),
            sensor => self.sensors[sensor.index()] = entry.number(),
        }
    }
}

/// One round of the tail.
struct Ordered {
    kept: Lanes,
    room: Room,
    nonces: Vec<Hash>,
    /// All that it appends, its mark included.
    entries: Vec<Entry>,
    leaves: Vec<Hash>,
    /// The tree and the state after this round. Far back in a long tail, the log must work the state out again.
    frontier: Frontier,
    state: Option<LogState>,
    head: Head,
}

/// A round that has just reached the log.
pub(crate) struct Logged {
    pub(crate) round: Round,
    pub(crate) kept: Lanes,
    pub(crate) room: Room,
    /// The size of the entries that it added, without its mark.
    pub(crate) bytes: usize,
    pub(crate) entries: Vec<Entry>,
    /// The roots of nonces that its vertices brought, as the leaves of its mark's tree.
    pub(crate) nonces: Vec<Hash>,
    /// The log's size after it.
    pub(crate) size: u64,
}

/// How much room the roomiest of a round's kept vertices had left.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Room {
    NoVertex,
    Crowded,
    /// It had room, but the round logged so much that all its authors could have claimed to be crowded.
    Busy,
    Plenty,
}

impl Ledger {
    pub(crate) fn new(params: &Params, log: &dyn Log) -> Self {
        let head = log.seal().map(|seal| seal.head);
        let applied = head.map_or(0, |head| head.round).max(params.base());
        let last = Numbers {
            sensors: (0..params.sensors as u32).map(|sensor| log.last_number(SensorId(sensor))).collect(),
            orders: u64::from(params.epoch) - u64::from(closing_mark(params, log).is_none()),
        };
        let needs_sync = log.frontier().size() != head.map_or(0, |head| head.size);
        Self { needs_sync, ..Self::with_numbers(applied, last) }
    }

    /// That of an open epoch whose log is not at hand, and has this state after this round.
    pub(crate) fn after(params: &Params, round: Round, state: &LogState) -> Self {
        let sensors = (0..params.sensors as u32).map(|sensor| state.sensors.get(SensorId(sensor)).last);
        Self::with_numbers(round, Numbers { sensors: sensors.collect(), orders: u64::from(params.epoch) - 1 })
    }

    fn with_numbers(applied: Round, last: Numbers) -> Self {
        Self {
            applied,
            decided: applied,
            tail: VecDeque::new(),
            last_speculated: last.clone(),
            last,
            recalled: BTreeMap::new(),
            needs_sync: false,
            dag_version: None,
        }
    }

    /// Each round of the tail: the head after it, and what it appends.
    pub(crate) fn tail(&self) -> impl Iterator<Item = (Head, &[Entry])> {
        self.tail.iter().map(|ordered| (ordered.head, ordered.entries.as_slice()))
    }

    /// The round up to which the log is sealed.
    pub(crate) fn applied(&self) -> Round {
        self.applied
    }

    /// The round up to which the order is known.
    pub(crate) fn decided(&self) -> Round {
        self.decided
    }

    /// The round up to which it is known, or speculative.
    pub(crate) fn speculated(&self) -> Round {
        self.applied + self.tail.len() as Round
    }

    /// A sensor's last number in the log.
    pub(crate) fn last(&self, sensor: SensorId) -> u64 {
        self.last.get(sensor).expect("the writer is in the roster")
    }

    /// Whether the log holds an entry's number already. The entry may be unchecked.
    pub(crate) fn has_passed(&self, entry: &Entry) -> bool {
        self.last.get(entry.sensor()).is_some_and(|last| entry.key_number() <= last)
    }

    /// A sensor's last number after the tail.
    pub(crate) fn last_speculated(&self, sensor: SensorId) -> u64 {
        self.last_speculated.get(sensor).expect("the writer is in the roster")
    }

    /// The log's head after a round of the tail.
    pub(crate) fn head(&self, round: Round) -> Option<Head> {
        self.ordered(round).map(|ordered| ordered.head)
    }

    /// The lanes that a round of the tail keeps.
    pub(crate) fn kept(&self, round: Round) -> Option<Lanes> {
        self.ordered(round).map(|ordered| ordered.kept)
    }

    /// Takes back from the journal how a round was logged.
    pub(crate) fn recall(&mut self, round: Round, kept: Lanes) {
        if round > self.applied {
            self.recalled.insert(round, kept);
        }
    }

    /// Whether the log can only go on by fetching.
    pub(crate) fn needs_sync(&self) -> bool {
        self.needs_sync
    }

    /// Notes that fetched entries have been appended to the log, so that the tail no longer follows it.
    pub(crate) fn discard_tail(&mut self) {
        self.undo_from(self.applied + 1);
        (self.decided, self.needs_sync) = (self.applied, true);
    }

    /// Brings the tail into line with the DAG, as far as the kept vertices are here. It grows no further than `last`.
    pub(crate) fn update(&mut self, params: &Params, keys: &dyn Keys, dag: &Dag, log: &dyn Log, last: Round) {
        self.update_after(params, keys, dag, (log.frontier(), log.state()), last);
    }

    /// The same for a log of which only the end is at hand.
    pub(crate) fn update_after(
        &mut self,
        params: &Params,
        keys: &dyn Keys,
        dag: &Dag,
        log: LogEnd,
        last: Round,
    ) {
        if self.needs_sync || self.dag_version.replace(dag.version()) == Some(dag.version()) {
            return;
        }
        self.dag_version = self.dag_version.filter(|_| last == Round::MAX);
        for round in self.decided + 1.. {
            let follows_decided = round == self.decided + 1;
            let decided = follows_decided
                .then(|| self.recalled.get(&round).copied().or_else(|| decide_all(dag, round)));
            let kept = decided.flatten().or_else(|| fast_path(dag, round));
            if self.kept(round).is_some_and(|earlier| Some(earlier) != kept) {
                self.undo_from(round);
            }
            let is_ordered = round <= self.speculated()
                || round <= last && kept.is_some_and(|kept| self.extend(params, keys, dag, log, kept));
            if !is_ordered {
                return;
            }
            self.decided += Round::from(decided.flatten().is_some());
        }
    }

    /// Moves the tail into the log, as far as these seals agree with it. They are ahead of the log, oldest first.
    pub(crate) fn apply<'a>(
        &mut self,
        log: &mut dyn Log,
        seals: impl Iterator<Item = &'a Seal>,
    ) -> io::Result<Vec<Logged>> {
        let mut logged = Vec::new();
        for seal in seals {
            // No round after an order changes the log, so the seal of any of them is one of the tail.
            let is_closing = self.last_speculated.orders > self.last.orders;
            let through = if is_closing { seal.head.round.min(self.speculated()) } else { seal.head.round };
            let Some(head) = self.head(through) else { break };
            let head = Head { round: seal.head.round, ..head };
            if head != seal.head {
                // A wrong guess is undone by the rule. A wrong decision takes a bug, or more than f
                // liars, and the quorum's log wins.
                if head.round <= self.decided {
                    self.discard_tail();
                }
                break;
            }
            for Ordered { kept, room, nonces, entries, leaves, state, head, .. } in
                self.tail.drain(..(through - self.applied) as usize)
            {
                let state = state.unwrap_or_else(|| log.state().after(log.frontier().size(), &entries));
                log.append_round(&entries, &leaves, state)?;
                entries.iter().for_each(|entry| self.last.note(entry));
                self.recalled.remove(&head.round);
                logged.push(Logged {
                    round: head.round,
                    kept,
                    room,
                    bytes: carried_bytes(&entries),
                    entries,
                    nonces,
                    size: head.size,
                });
            }
            log.publish(seal.clone())?;
            (self.applied, self.decided, self.dag_version) = (head.round, self.decided.max(head.round), None);
        }
        Ok(logged)
    }

    fn ordered(&self, round: Round) -> Option<&Ordered> {
        self.tail.get(round.checked_sub(self.applied + 1)? as usize)
    }

    /// Adds the next round to the tail, unless a vertex that it keeps is missing.
    fn extend(&mut self, params: &Params, keys: &dyn Keys, dag: &Dag, log: LogEnd, kept: Lanes) -> bool {
        let round = self.speculated() + 1;
        let lanes = lane_order(round, params.lanes).filter(|lane| kept >> lane & 1 == 1);
        let Some(mut vertices) =
            lanes.map(|lane| dag.certified_vertex(Slot { round, lane })).collect::<Option<Vec<_>>>()
        else {
            return false;
        };
        // The rounds after an order go on, as anchors and for their seals, but they append nothing.
        let is_open = self.last_speculated.orders < params.epoch.into();
        vertices.retain(|_| is_open);
        let mut entries = Vec::new();
        for entry in in_order(vertices.iter().flat_map(|vertex| &vertex.body.entries)) {
            if entry.follows(self.last_speculated(entry.sensor())) {
                self.last_speculated.note(entry);
                entries.push(entry.clone());
            }
        }
        let (mut frontier, mut state) = match self.tail.back() {
            Some(before) => (before.frontier.clone(), before.state.clone().expect(STATE_IS_KEPT)),
            None => (log.0.clone(), log.1.clone()),
        };
        let previous = state.mark.as_ref().map(|(_, mark)| mark);
        if is_open && let Some(mark) = mark_of(params, keys, previous, &vertices, &entries) {
            state.end_round(frontier.size(), &mut entries, mark, &params.network);
        } else {
            state.extend(frontier.size(), &entries);
        }
        let leaves = Entry::leaves(&entries);
        frontier.extend(&leaves);
        let head = Head { round, size: frontier.size(), root: frontier.root() };
        // Entries that the log cannot take are padding, and excuse nothing.
        let (bytes, least) = (carried_bytes(&entries), crowded_bytes(params));
        let most = if bytes >= usize::from(params.lanes) * least { Room::Busy } else { Room::Plenty };
        let room = |vertex: &&Vertex| {
            if 2 * bytes >= least && vertex.is_crowded(params) { Room::Crowded } else { most }
        };
        let room = vertices.iter().map(room).max().unwrap_or(Room::NoVertex);
        let nonces = nonces_of(&vertices);
        self.tail.push_back(Ordered {
            kept,
            room,
            nonces,
            entries,
            leaves,
            frontier,
            state: Some(state),
            head,
        });
        if let Some(old) = self.tail.iter_mut().nth_back(TAIL_STATES_MAX)
            && old.head.round < self.decided
        {
            old.state = None;
        }
        true
    }

    fn undo_from(&mut self, round: Round) {
        self.tail.truncate((round - self.applied - 1) as usize);
        self.last_speculated.clone_from(&self.last);
        for ordered in &self.tail {
            ordered.entries.iter().for_each(|entry| self.last_speculated.note(entry));
        }
    }
}

/// The mark of a round that keeps these vertices and takes these entries from them, unless it brings nothing.
/// [`LogState::end_round`] fills in the rest.
fn mark_of(
    params: &Params,
    keys: &dyn Keys,
    previous: Option<&Mark>,
    vertices: &[&Vertex],
    entries: &[Entry],
) -> Option<Mark> {
    let extras = || vertices.iter().filter_map(|vertex| vertex.body.extras.as_ref());
    // An order sorts after every sensor's entry.
    let order = entries.last().and_then(Order::of);
    // A release without marks may have sealed this round, so it must come to the same head again.
    if previous.is_none() && order.is_none() && extras().next().is_none() {
        return None;
    }
    let (round, before) = (vertices.first()?.header().slot.round, Dating::of(params, previous));
    let dating @ Dating { time, dated, .. } = before.after_round(params, keys, round, vertices);
    let nonces = NonceTree::new(nonces_of(vertices));
    let is_news = !entries.is_empty() || nonces.is_some() || dating != before;
    is_news.then(|| Mark {
        round,
        time,
        dated,
        is_closing: order.is_some(),
        roster: order.map_or(previous.map_or(params.network, |mark| mark.roster), |order| order.terms.roster),
        hint: order.map_or(dating.hint(), |_| authors_of(params, vertices)),
        nonces: nonces.map(|tree| tree.root()).unwrap_or_default(),
        ..Mark::default()
    })
}

fn nonces_of(vertices: &[&Vertex]) -> Vec<Hash> {
    vertices.iter().filter_map(|vertex| vertex.body.extras.as_ref()?.nonces).collect()
}

/// Each lane's author as two bytes, or 0xffff where no vertex was kept. The next epoch begins with them.
fn authors_of(params: &Params, vertices: &[&Vertex]) -> Vec<u8> {
    let header = |lane| vertices.iter().map(|vertex| vertex.header()).find(|header| header.slot.lane == lane);
    (0..params.lanes).flat_map(|lane| header(lane).map_or(u16::MAX, |it| it.author.0).to_le_bytes()).collect()
}

/// The log's last mark, if that ends this epoch.
pub(crate) fn closing_mark<'a>(params: &Params, log: &'a dyn Log) -> Option<&'a Mark> {
    let (_, mark) = log.state().mark.as_ref()?;
    (mark.is_closing && params.has_round(mark.round)).then_some(mark)
}

/// The size of those of a round's entries that came in vertices.
fn carried_bytes(entries: &[Entry]) -> usize {
    entries.iter().filter(|entry| !entry.is_mark()).map(|entry| entry.bytes().len()).sum()
}

/// A round's entries in the log's order. The sort is stable, so ties go to the earlier slot.
pub(crate) fn in_order<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<&'a Entry> {
    let mut keyed: Vec<_> = entries.map(|entry| (sort_key(entry), entry)).collect();
    keyed.sort_by_key(|&(key, _)| key);
    keyed.into_iter().map(|(_, entry)| entry).collect()
}

/// The lanes that the rule keeps in a round, once it has decided them all.
fn decide_all(dag: &Dag, round: Round) -> Option<Lanes> {
    decide(dag, round).into_iter().try_fold(0, |kept, (lane, verdict)| match verdict {
        Verdict::Keep => Some(kept | 1 << lane),
        Verdict::Skip => Some(kept),
        Verdict::Wait => None,
    })
}
