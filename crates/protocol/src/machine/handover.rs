//! A machine's two ends: how it starts after a closing, and what it leaves to the next.

use std::io;

use tidewatch_proof::{Entry, NodeId, Params, Round, Seal, epoch_of};

use super::{Life, Machine};
use crate::clock::WallClock;
use crate::context::Context;
use crate::liveness::demand::Demand;
use crate::peers::congestion::Congestion;
use crate::peers::schedule::first_authors;
use crate::safety::fence::precedes_closing;
use crate::safety::ledger::closing_mark;
use crate::safety::order::OVERLAP;
use crate::safety::wal::{Memory, Record};
use crate::{Log, Phase, Recovered, Setup, Storage, Time};

/// What a machine is told of the epochs before its own.
#[derive(Default)]
pub(crate) struct Opening {
    /// The round that closed each.
    pub(crate) closed_in: Vec<Round>,
    /// The hint of the last closing mark.
    pub(crate) hint: Vec<u8>,
    /// For each node of this epoch, its id in the last.
    pub(crate) seats: Vec<Option<NodeId>>,
    /// Whether this process was running before one of them closed, and so has seen all its own later votes.
    pub(crate) knows_own_votes: bool,
}

/// What a node has between two machines.
pub(crate) struct Legacy {
    pub(crate) storage: Box<dyn Storage + Send>,
    /// All that its journal holds for the next machine.
    pub(crate) recovered: Recovered,
    /// The entries that it answers for. Whoever changes the roster must drop those whose keys no longer hold.
    pub(crate) waiting: Vec<Entry>,
    /// What the last machine learned of its link and its peers, for the very next epoch only.
    pub(crate) estimates: Option<Box<Estimates>>,
}

pub(crate) struct Estimates {
    cx: Context,
    clock: WallClock,
}

impl Estimates {
    pub(crate) fn link(&mut self) -> &mut Congestion {
        &mut self.cx.congestion
    }
}

impl Opening {
    /// The authors of the closing round keep their lanes, if they are still nodes. A public draw would hand a third of
    /// the lanes back to the dead and to liars. Other lanes go to nodes that stay, since newcomers start a little later.
    fn first_authors(&self, params: &Params) -> Vec<NodeId> {
        let seat = |old| self.seats.iter().position(|&it| it == Some(NodeId(u16::from_le_bytes(old))));
        let hinted = self.hint.as_chunks().0.iter().take(params.lanes.into());
        let mut authors = Vec::from_iter(hinted.map(|&old| seat(old).map(|at| NodeId(at as u16))));
        authors.resize(params.lanes.into(), None);
        for (lane, drawn) in first_authors(params).into_iter().enumerate() {
            let mut onward = (0..params.nodes).map(|by| NodeId(((drawn.index() + by) % params.nodes) as u16));
            let is_free =
                |&node: &NodeId| self.seats[node.index()].is_some() && !authors.contains(&Some(node));
            authors[lane] = authors[lane].or_else(|| onward.find(is_free)).or(Some(drawn));
        }
        authors.into_iter().flatten().collect()
    }

    /// What a journal can speak for in this epoch. A fence that reaches an earlier epoch's closing round does not show
    /// that the next had not begun.
    fn memory(&self, memory: Memory, base: Round) -> Memory {
        match memory {
            Memory::Above(fence) if fence >= base => memory,
            _ if self.knows_own_votes => Memory::Above(base),
            Memory::Above(fence) if precedes_closing(fence, self.closed_in[epoch_of(fence) as usize - 1]) => {
                Memory::Above(base)
            }
            _ => Memory::Lost,
        }
    }

    /// The journal without its earlier epochs.
    fn sift(&self, setup: &Setup, recovered: Recovered) -> io::Result<Recovered> {
        let ((mut memory, records), mut kept) = (super::open_journal(recovered), Vec::new());
        for bytes in records {
            match Record::decode(&bytes)? {
                Record::Memory(newer) => memory = newer,
                // A ticket names no round, so only its signature tells its epoch.
                Record::Ticket(ticket) if ticket.verify(&setup.params, &*setup.keys).is_err() => {}
                record if round_of(&record).is_some_and(|round| !setup.params.has_round(round)) => {}
                _ => kept.push(bytes),
            }
        }
        kept.push(Record::Memory(self.memory(memory, setup.params.base())).encode());
        Ok(Recovered::Sound(kept))
    }
}

impl Legacy {
    pub(crate) fn new(storage: Box<dyn Storage + Send>, recovered: Recovered) -> Self {
        Self { storage, recovered, waiting: Vec::new(), estimates: None }
    }

    /// The newest epoch that the journal speaks of. A machine of an earlier one would drop its votes there.
    pub(crate) fn journal_epoch(&self) -> io::Result<u32> {
        let Recovered::Sound(records) = &self.recovered else { return Ok(1) };
        records
            .iter()
            .try_fold(1, |epoch, bytes| Ok(round_of(&Record::decode(bytes)?).map_or(1, epoch_of).max(epoch)))
    }
}

impl Machine {
    /// Starts a node in any epoch. Its log must hold the last closing.
    pub(crate) fn start_after(
        opening: &Opening,
        setup: Setup,
        legacy: Legacy,
        now: Time,
    ) -> io::Result<Self> {
        let Legacy { storage, recovered, waiting, estimates } = legacy;
        if opening.closed_in.is_empty() {
            return Self::start(setup, storage, recovered, now);
        }
        let (base, recovered) = (setup.params.base(), opening.sift(&setup, recovered)?);
        let mut machine =
            Self::start_with(opening.first_authors(&setup.params), setup, storage, recovered, now)?;
        if machine.dag.seal().is_none() {
            machine.demand = Demand::new(machine.storage.seal().map(|seal| seal.head));
            machine.demand.hurry(base + OVERLAP);
        }
        if opening.knows_own_votes && machine.rejoin.restart().is_covered_by(base) {
            machine.rejoin.waive(base);
        }
        if let Some(estimates) = estimates {
            machine.inherit(*estimates, &opening.seats);
        }
        for entry in waiting {
            machine.verified.insert(&entry);
            // The closing round may have logged it.
            _ = machine.take_up(entry);
        }
        Ok(machine)
    }

    fn inherit(&mut self, Estimates { cx: old, clock }: Estimates, seats: &[Option<NodeId>]) {
        self.clock = clock.among_new_peers();
        self.cx.timers.inherit(&old.timers);
        self.cx.peers.inherit(&old.peers, seats, self.cx.now);
        self.cx.bottleneck.absences.inherit(&old.bottleneck.absences, seats);
        self.cx.congestion = old.congestion;
        self.cx.wariness = old.wariness;
        self.cx.lossy = old.lossy;
        if old.is_busy {
            self.demand.hurry(self.cx.params.base() + 2 * OVERLAP);
        }
    }

    /// Takes the seal of a checked closing, and works towards a clean stop. Call it in place of each step, until it is true.
    ///
    /// The next machine cannot derive entries from this one's journal. So all that this node may have signed for
    /// goes into a checkpoint first.
    pub(crate) fn conclude(&mut self, now: Time, seal: &Seal) -> io::Result<bool> {
        self.cx.now = now;
        if self.life != Life::Stopped {
            // Peers in a later epoch send no certificate of this one, so only the closing can show an old journal.
            if self.shows_forgotten_vote(&seal.clone().into()) {
                self.disown();
            }
            self.order()?;
            if seal.head.round > self.ledger.applied() {
                self.ledger.apply(&mut *self.storage, std::iter::once(seal))?;
                self.seals.prune(&self.ledger);
            }
            self.close()?;
        }
        // The store takes one read at a time, and would hand this one to the next machine.
        self.read_for_peers()?;
        self.cx.wal.poll(&mut *self.storage)?;
        Ok(self.life == Life::Stopped && self.cx.wal.syncing().is_none() && self.reads.is_idle())
    }

    /// Ends a machine that has concluded.
    pub(crate) fn into_legacy(self) -> Legacy {
        assert!(self.life == Life::Stopped, "a machine ends only once its log is durable");
        Legacy {
            recovered: Recovered::Sound(vec![Record::Memory(self.rejoin.restart().memory()).encode()]),
            waiting: self.mempool.runs().flat_map(|(_, run)| run.mine()).cloned().collect(),
            storage: self.storage,
            estimates: Some(Box::new(Estimates { cx: self.cx, clock: self.clock })),
        }
    }

    pub(crate) fn log(&self) -> &dyn Log {
        &*self.storage
    }

    /// The round above which nothing had been sealed when this node's process began, once a quorum has shown that.
    pub(crate) fn horizon(&self) -> Option<Round> {
        self.rejoin.restart().horizon()
    }

    /// What it would answer to a hello, if that answer would count.
    pub(crate) fn height(&self) -> Option<Round> {
        let counts = self.rejoin.is_sound() && self.rejoin.phase() == Phase::Serving;
        counts.then(|| self.pace.entered().max(self.dag.top()))
    }

    /// Whether it can vouch that it has voted for no head with its epoch's closing mark.
    pub(crate) fn is_sure_of_open_epoch(&self) -> bool {
        let (ledger, safety) = (&self.ledger, &self.safety);
        self.height().is_some()
            && !ledger.needs_sync()
            && ledger.last_speculated(tidewatch_proof::SensorId::AUTHORITY) < self.cx.params.epoch.into()
            && !(ledger.decided() + 1..=safety.voted()).any(|round| safety.has_head(round))
    }

    /// Its congestion controller, for all else that the node sends in bulk.
    pub(crate) fn link(&mut self) -> &mut Congestion {
        &mut self.cx.congestion
    }

    /// Whether the seal that ended a loss may have come after the close, so that the next epoch finds the node lost.
    pub(super) fn may_stay_lost(&self) -> bool {
        let params = &self.cx.params;
        let open = closing_mark(params, self.log()).map_or(self.ledger.applied(), |mark| mark.round - 1);
        !self.rejoin.restart().is_covered_by(open.max(params.base()))
    }
}

fn round_of(record: &Record) -> Option<Round> {
    match record {
        Record::Vote(_, slot, _) => Some(slot.round),
        Record::Vertex(vertex) | Record::Inherited(_, vertex) => Some(vertex.header().slot.round),
        Record::Certificate(aggregate) => Some(aggregate.statement.topic().round()),
        Record::Head(head) => Some(head.round),
        Record::Kept(round, _) | Record::Memory(Memory::Above(round)) => Some(*round),
        Record::Memory(Memory::Lost) | Record::Ticket(_) | Record::Fork(..) | Record::Void => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_ends_with_its_epoch_only_if_its_fence_was_below_the_closing_round() {
        let (second, third) = (1 << 40, 2 << 40);
        let mut opening = Opening { closed_in: vec![10, second + 20], ..Opening::default() };
        for (fence, is_sound) in
            [(0, true), (9, true), (10, false), (second + 19, true), (second + 23, false)]
        {
            let expected = if is_sound { Memory::Above(third) } else { Memory::Lost };
            assert_eq!(opening.memory(Memory::Above(fence), third), expected, "{fence}");
        }
        assert_eq!(opening.memory(Memory::Lost, third), Memory::Lost);
        opening.knows_own_votes = true;
        assert_eq!(opening.memory(Memory::Lost, third), Memory::Above(third));
        assert_eq!(opening.memory(Memory::Above(third + 5), third), Memory::Above(third + 5));
    }
}
