//! A correct node: the real machine, with the checker in the place of its timers, its network and its disk.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use tidewatch_proof::{NodeId, Params, Round, SensorId};

use super::disk::Disk;
use super::facts::{CLOSED, Decisions, Slots, Vote, only, up_to};
use super::{LIAR, TrustingKeys};
use crate::liveness::pace::Pace;
use crate::safety::order::{Verdict, decide};
use crate::wire::message::{Answer, Hello, Message};
use crate::wire::vertex::Vertex;
use crate::wire::vote::{Aggregate, Choice, Slot, Stage, Statement};
use crate::{Machine, Phase, Setup, Time};

/// One thing that can happen to a node.
#[derive(Clone)]
pub(super) enum Step {
    /// It checks a vertex and stores it.
    Store(Vertex),
    /// It stores a vertex, and echoes it if `Safety` permits that.
    Echo(Vertex),
    /// It casts a vote if `Safety` permits that.
    Cast(Stage, Slot, Choice),
    /// The real voter enters a round, and casts what it finds due in all that are open.
    Voter(Round),
    /// It votes for the heads that it may.
    Heads,
    /// A certificate arrives.
    Learn(Vote, Aggregate),
    /// Any other message arrives.
    Receive(NodeId, Message),
    /// Peers answer its hello with these heights, the liar first.
    Answers(Vec<Round>),
    /// The sync that is under way ends.
    Synced,
    /// The checkpoint that is under way ends, or the next begins.
    Checkpoint,
    /// Every timer runs out.
    Wait,
    /// The power fails, sparing so many unsynced records, and the node starts again.
    Crash(usize),
    /// It starts again with an empty disk.
    Wipe,
}

pub(super) struct Node {
    pub(super) machine: Machine,
    pub(super) disk: Disk,
    setup: Setup,
    /// All that it has ever signed.
    pub(super) signed: BTreeSet<Vote>,
    /// The highest round in which it signed a vote before it last lost its disk.
    pub(super) forgotten: Round,
    /// Every head that it has had in its ledger when it voted for heads.
    heads: BTreeSet<Vote>,
    /// The slots whose vertices carry an order.
    pub(super) orders: Slots,
}

impl Node {
    pub(super) fn new(params: Params, me: NodeId) -> Self {
        let keys = Arc::new(TrustingKeys);
        let setup = Setup { params, me, keys, entropy: [0; 32] };
        let disk = Disk::default();
        let machine = start(&setup, &disk, 0, Time::ZERO);
        Self {
            machine,
            disk,
            setup,
            signed: BTreeSet::new(),
            forgotten: 0,
            heads: BTreeSet::new(),
            orders: 0,
        }
    }

    /// Takes a step, and then does what a node does at once. Signing at once loses no execution, since the network
    /// may hold a signature back.
    pub(super) fn apply(&mut self, step: &Step) {
        self.take(step);
        let machine = &mut self.machine;
        machine.cx.now += Time::from_millis(10);
        machine.cx.wal.poll(&mut *machine.storage).unwrap();
        machine.order().unwrap();
        machine.catch_up().unwrap();
        machine.prune();
        for vote in self.sign(false) {
            for earlier in &self.signed {
                assert!(!earlier.conflicts_with(vote), "a node signs both {earlier:?} and {vote:?}");
            }
            assert!(vote.round() > self.forgotten, "a node signs {vote:?} in a round that it has forgotten");
            self.signed.insert(vote);
        }
        self.machine.cx.wal.sync(&mut *self.machine.storage).unwrap();
    }

    /// The votes that `Safety` signs just now, with or without those that it has signed since it last lost its disk.
    pub(super) fn sign(&mut self, again: bool) -> Vec<Vote> {
        let Machine { cx, dag, safety, .. } = &mut self.machine;
        let mut signs = |statement| safety.sign(&cx.params, &*cx.keys, &mut cx.wal, &statement).is_some();
        let is_wanted = |vote: &Vote| again || vote.round() <= self.forgotten || !self.signed.contains(vote);
        let mut votes = Vec::from_iter(self.heads.iter().copied().filter(is_wanted));
        votes.retain(|vote| signs(vote.statement()));
        for round in 1..=safety.voted() {
            for stage in [Stage::Echo, Stage::Ready] {
                let cast = dag.slots(round).filter_map(|slot| Some((slot, safety.vote(stage, slot)?)));
                let cast = Vec::from_iter(cast);
                let singles = cast.iter().map(|&(slot, choice)| Vote::Slot(stage, slot, choice));
                let mut singles = singles.filter(is_wanted).peekable();
                let choices = cast.iter().map(|&(slot, choice)| (slot.lane, choice));
                let signs_together = singles.peek().is_some()
                    && signs(Statement::Slots { stage, round, choices: choices.collect() });
                votes.extend(singles.filter(|vote| signs_together || signs(vote.statement())));
            }
        }
        votes
    }

    /// What the ordering rule and the ledger have decided.
    pub(super) fn decisions(&self) -> Decisions {
        let Machine { cx, dag, ledger, .. } = &self.machine;
        let mut decisions = Decisions::default();
        for round in dag.rounds_after(dag.floor()) {
            for (lane, verdict) in decide(dag, round) {
                let slot = only(&cx.params, Slot { round, lane });
                match verdict {
                    Verdict::Keep => decisions.add_slots(slot, 0),
                    Verdict::Skip => decisions.add_slots(0, slot),
                    Verdict::Wait => {}
                }
            }
        }
        let logged = self.machine.storage.seal().map(|seal| seal.head);
        for head in
            (ledger.applied() + 1..=ledger.decided()).filter_map(|round| ledger.head(round)).chain(logged)
        {
            decisions.add_head(&cx.params, head, self.kept(head.round));
        }
        decisions
    }

    /// The messages that the node has sent since the last call. A sound node's answer to a hello must cover every
    /// round in which it has ever signed, because the asker's fence rests on that.
    pub(super) fn sent(&mut self) -> Vec<(NodeId, Message)> {
        let (cx, mut wire) = (&mut self.machine.cx, Vec::new());
        cx.outbox.flush(cx.now, Time::ZERO, &mut cx.congestion, &mut wire);
        let decode = |(to, payload): (NodeId, Vec<u8>)| {
            Message::decode_all(&payload).unwrap().into_iter().map(move |message| (to, message))
        };
        let sent = Vec::from_iter(
            wire.into_iter().flat_map(decode).filter(|(_, it)| !matches!(it, Message::Stamp(_))),
        );
        for (_, message) in &sent {
            if let &Message::Answer(Answer { sound: true, height, .. }) = message {
                assert!(height >= self.height(), "a node that has signed above round {height} denies it");
            }
        }
        sent
    }

    /// Has the node answer a hello, so that [`Node::sent`] checks the answer.
    pub(super) fn check_answer(&mut self) {
        let hello = Hello { nonce: [0; 16], sealed: Round::MAX, top: Round::MAX, voted: Round::MAX };
        self.machine.route(LIAR, Message::Hello(hello)).unwrap();
        assert!(self.sent().iter().any(|(_, message)| matches!(message, Message::Answer(_))));
    }

    /// The highest round in which it has ever signed.
    fn height(&self) -> Round {
        self.signed.iter().map(|vote| vote.round()).max().unwrap_or(0)
    }

    /// The slots up to a round whose entries are in the log, or in the ledger's tail.
    fn kept(&self, round: Round) -> Slots {
        let Machine { cx, ledger, .. } = &self.machine;
        let sensors = (0..cx.params.sensors as u32).filter(|&it| ledger.last_speculated(SensorId(it)) > 0);
        let all = sensors.fold(0, |kept, sensor| kept | 1 << sensor);
        let kept = all & up_to(&cx.params, round);
        if kept & self.orders == 0 { kept } else { kept | CLOSED }
    }

    fn take(&mut self, step: &Step) {
        let machine = &mut self.machine;
        match step {
            Step::Store(vertex) => self.store(vertex),
            Step::Echo(vertex) => {
                self.store(vertex);
                self.cast(Stage::Echo, vertex.header().slot, Some(vertex.header().digest()));
            }
            &Step::Cast(stage, slot, choice) => self.cast(stage, slot, choice),
            &Step::Voter(round) => {
                self.enter(round);
                let Machine { cx, dag, safety, voter, pace, .. } = &mut self.machine;
                voter.open(cx, dag, safety, pace.entered());
                self.machine.vote();
                self.note_heads();
            }
            Step::Heads => {
                machine.vote_for_seals();
                self.note_heads();
            }
            Step::Learn(_, aggregate) => {
                machine.route(LIAR, Message::Certificate(aggregate.clone())).unwrap()
            }
            // A peer that asks too often is refused, which is no more than a lost message.
            Step::Receive(from, message) => drop(machine.route(*from, message.clone())),
            Step::Answers(heights) => self.answer(heights),
            Step::Synced => self.disk.end_sync(),
            Step::Checkpoint => {
                self.disk.end_checkpoint();
                machine.checkpoint().unwrap();
            }
            Step::Wait => machine.cx.now += Time::from_secs(60),
            &Step::Crash(spared) => self.restart(spared),
            Step::Wipe => {
                (self.disk, self.forgotten) = (Disk::lost(), self.height());
                self.restart(0);
            }
        }
    }

    fn note_heads(&mut self) {
        let ledger = &self.machine.ledger;
        for head in (ledger.applied() + 1..).map_while(|round| ledger.head(round)) {
            self.heads.insert(Vote::Head(head, self.kept(head.round)));
        }
    }

    fn store(&mut self, vertex: &Vertex) {
        let (dag, slot) = (&self.machine.dag, vertex.header().slot);
        if slot.round > dag.floor() && dag.vertices(slot).all(|(_, held)| held != vertex) {
            self.machine.keep(vertex.clone());
        }
    }

    fn cast(&mut self, stage: Stage, slot: Slot, choice: Choice) {
        let Machine { cx, dag, safety, .. } = &mut self.machine;
        if safety.permits(dag, stage, slot, choice) {
            safety.cast(dag, &mut cx.wal, stage, slot, choice);
            self.enter(slot.round);
        }
    }

    /// A node enters a round only when it votes there. That keeps its height, and so others' fences, lowest.
    fn enter(&mut self, round: Round) {
        let Machine { cx, dag, safety, pace, .. } = &mut self.machine;
        if round > pace.entered() && safety.may_vote(dag, round) {
            *pace = Pace::new(round, cx.now);
        }
    }

    fn answer(&mut self, heights: &[Round]) {
        self.machine.cx.now += Time::from_secs(1);
        self.machine.catch_up().unwrap();
        for (peer, message) in self.sent() {
            if let Message::Hello(Hello { nonce, .. }) = message
                && let Some(&height) = heights.get(LIAR.index() - peer.index())
            {
                self.machine.rejoin.on_answer(
                    &self.machine.cx,
                    peer,
                    Answer { nonce, sound: true, sealed: 0, height },
                );
            }
        }
    }

    fn restart(&mut self, spared: usize) {
        self.setup.entropy = blake3::hash(&self.setup.entropy).into();
        self.machine = start(&self.setup, &self.disk, spared, self.machine.cx.now);
    }

    pub(super) fn is_asking(&self) -> bool {
        self.machine.rejoin.phase() == Phase::Asking
    }
}

fn start(setup: &Setup, disk: &Disk, spared: usize, now: Time) -> Machine {
    let (storage, recovered) = disk.mount(spared);
    Machine::start(setup.clone(), Box::new(storage), recovered, now).unwrap()
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let echo = |it: &Vertex| Vote::Slot(Stage::Echo, it.header().slot, Some(it.header().digest()));
        match self {
            Self::Store(vertex) => {
                write!(f, "stores the vertex of {:?}, {:?}", echo(vertex), vertex.body.edges)
            }
            Self::Echo(vertex) => write!(f, "tries {:?}, {:?}", echo(vertex), vertex.body.edges),
            &Self::Cast(stage, slot, choice) => write!(f, "tries {:?}", Vote::Slot(stage, slot, choice)),
            Self::Voter(round) => write!(f, "runs its voter up to round {round}"),
            Self::Heads => write!(f, "votes for heads"),
            Self::Learn(vote, _) => write!(f, "learns the certificate for {vote:?}"),
            Self::Receive(from, message) => write!(f, "gets from node {} {message:?}", from.0),
            Self::Answers(heights) => write!(f, "hears the heights {heights:?}"),
            Self::Synced => write!(f, "ends a sync"),
            Self::Checkpoint => write!(f, "ends or begins a checkpoint"),
            Self::Wait => write!(f, "waits"),
            Self::Crash(spared) => write!(f, "crashes, and {spared} unsynced records are spared"),
            Self::Wipe => write!(f, "loses its disk"),
        }
    }
}
