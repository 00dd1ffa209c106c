//! One real node whose peers, clock and disk are a script.
//!
//! A simulator finds what is likely. Some executions need one message at one instant, so they are
//! written out here, in `tests/executions`; and a fuzzer writes scripts of its own. Whatever the
//! script, a [`Puppet`] panics if its node sends what no node can read, or votes twice on one disk.

mod disk;
mod keys;
mod peers;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use tidewatch_proof::{Entry, NodeId, Params, Round};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Choice, Slot, Stage, Statement};
use tidewatch_protocol::{Engine, Fork, Input, Machine, Refusal, Rejected, Setup, Status, Time, View};

use self::disk::Mounted;
pub use self::disk::{Disk, encode_piece, piece};
pub use self::keys::Credulous;
pub use self::peers::{
    author, certificate, head, marked, probe, reading, shards, shards_in, slot, ticket, timeout_vote,
};

/// The puppet's valley. Its quorum is five.
pub const PARAMS: Params = Params {
    network: [1; 32],
    epoch: 1,
    seated_in: 0,
    restored_at: 0,
    protocol: Params::PROTOCOL,
    nodes: 7,
    sensors: 4,
    lanes: 2,
    pace_ms: 100,
    allowance: 0,
};

/// A node on strings.
pub struct Puppet {
    /// Which node it is: one that writes only if it wins an election.
    pub me: NodeId,
    /// All that it has sent, and to whom. A script may clear this.
    pub said: Vec<(NodeId, Message)>,
    /// The fork at which it has stopped in this life, if it has.
    pub fork: Option<Fork>,
    now: Time,
    disk: Arc<Mutex<Disk>>,
    /// `None` once the disk's fuse has blown.
    node: Option<Machine>,
    votes: BTreeMap<(Stage, Slot), Choice>,
    /// When a client last asked for a recount.
    recount_from: Option<Time>,
    starts: u8,
    /// Up to this round the node keeps the pace, whether or not entries wait.
    busy_until: Round,
}

impl Puppet {
    /// A node that has just started on this disk, in a valley that is always busy.
    pub fn start(disk: Disk) -> Self {
        Self::start_busy_until(Round::MAX, disk)
    }

    /// The same in a valley that rests after this round, unless entries wait.
    pub fn start_busy_until(busy_until: Round, disk: Disk) -> Self {
        let mut puppet = Self {
            me: peers::puppet(),
            said: Vec::new(),
            fork: None,
            now: Time::ZERO,
            disk: Arc::new(Mutex::new(disk)),
            node: None,
            votes: BTreeMap::new(),
            recount_from: None,
            starts: 0,
            busy_until,
        };
        puppet.power_cut();
        puppet
    }

    /// Cuts the power, and starts the node again on a disk that works.
    pub fn power_cut(&mut self) {
        let mut disk = self.disk();
        (disk.fuse, disk.syncs_left, disk.checkpoints_left) = (None, None, None);
        drop(disk);
        self.starts = self.starts.wrapping_add(1);
        let (keys, entropy) = (Arc::new(keys::Credulous), [self.starts; 32]);
        let setup = Setup { params: PARAMS, me: self.me, keys, entropy };
        let (storage, recovered) = Mounted::new(self.disk.clone());
        let node = Machine::start(setup, Box::new(storage), recovered, self.now);
        self.node.insert(node.expect("a node can read its own journal")).hurry(self.busy_until);
        self.said.clear();
        self.fork = None;
        self.step();
    }

    /// Asks the node to stop cleanly. Returns whether it has, and is neither waiting for its disk nor has failed.
    pub fn close(&mut self) -> bool {
        let node = self.node.as_mut().expect("the node has power");
        node.handle(self.now, Input::Stop);
        let close = |_| node.step(self.now, &mut Vec::new()).map(|()| node.view(self.now).is_stopped);
        let outcome = (0..8).map(close).find(|outcome| !matches!(outcome, Ok(false)));
        outcome.unwrap_or(Ok(false)).unwrap_or_else(|error| {
            (self.node, self.fork) = (None, error.downcast().ok());
            false
        })
    }

    /// What would survive a power cut.
    pub fn disk(&self) -> MutexGuard<'_, Disk> {
        disk::lock(&self.disk)
    }

    /// Whether the node still has power.
    pub fn is_running(&self) -> bool {
        self.node.is_some()
    }

    /// Hands the node a payload, and steps it.
    pub fn receive(&mut self, from: NodeId, payload: &[u8]) -> Result<(), Rejected> {
        let outcome = self.node.as_mut().map_or(Ok(()), |node| node.receive(self.now, from, payload));
        self.step();
        outcome
    }

    /// The same for one message.
    pub fn hear(&mut self, from: NodeId, message: &Message) -> Result<(), Rejected> {
        self.receive(from, &message.encode())
    }

    /// Hands the node a message, and steps it only if it asks for that. Returns whether a skim was enough.
    pub fn skim(&mut self, from: NodeId, message: &Message) -> bool {
        let (node, mut wire) = (self.node.as_mut().expect("the node has power"), Vec::new());
        _ = node.receive(self.now, from, &message.encode());
        let was_enough = node.skim(self.now, &mut wire);
        self.note_sent(wire);
        if !was_enough {
            self.step();
        }
        was_enough
    }

    /// Hands the node a client's entry, and steps it.
    pub fn submit(&mut self, entry: Entry) -> Result<(), Refusal> {
        let outcome =
            self.node.as_mut().map_or(Err(Refusal::NotReady), |node| node.submit(self.now, vec![entry])[0]);
        self.step();
        outcome
    }

    /// The same for the entries of one request.
    pub fn submit_all(&mut self, entries: Vec<Entry>) -> Vec<Result<(), Refusal>> {
        let outcomes = self.node.as_mut().expect("the node has power").submit(self.now, entries);
        self.step();
        outcomes
    }

    /// Hands the node an input, and steps it.
    pub fn handle(&mut self, input: Input) {
        self.node.iter_mut().for_each(|node| node.handle(self.now, input.clone()));
        self.step();
    }

    /// What the running node's host sees of it.
    pub fn view(&self) -> View {
        self.node.as_ref().expect("the node has power").view(self.now)
    }

    /// An operator asks for the status.
    pub fn want_seal(&mut self) {
        self.handle(Input::WantSeal);
    }

    /// Lets time pass with no input.
    pub fn wait_ms(&mut self, ms: u64) {
        let end = self.now + Time::from_millis(ms);
        while self.now < end {
            let deadline = self.node.as_ref().map_or(end, Machine::deadline);
            self.now = deadline.max(self.now + Time::from_millis(1)).min(end);
            self.step();
        }
    }

    /// Steps the node at its deadline and no sooner, and returns the time then.
    pub fn wait_for_deadline(&mut self) -> Time {
        self.now = self.now.max(self.node.as_ref().expect("the node has power").deadline());
        self.step();
        self.now
    }

    /// Lets time pass in which the node does not run.
    pub fn pause_ms(&mut self, ms: u64) {
        self.now += Time::from_millis(ms);
    }

    /// The running node's picture of itself.
    pub fn status(&self) -> Status {
        self.node.as_ref().expect("the node has power").status(self.now)
    }

    /// From now on the roll calls are for a client that takes no earlier sign of life.
    pub fn want_recount(&mut self) {
        self.recount_from = Some(self.now);
    }

    /// Has it call the roll, and returns whether it still awaits answers.
    pub fn call_roll(&mut self) -> bool {
        self.handle(Input::CallRoll(self.recount_from));
        self.view().is_roll_open || Some(self.view().counted_at) < self.recount_from
    }

    /// The vote that it has sent in a slot, in any of its lives.
    pub fn vote(&self, stage: Stage, slot: Slot) -> Option<Choice> {
        self.votes.get(&(stage, slot)).copied()
    }

    /// Whether it has sent a vote for this statement.
    pub fn has_signed(&self, statement: &Statement) -> bool {
        self.said
            .iter()
            .any(|(_, message)| matches!(message, Message::Vote(signed, _) if signed == statement))
    }

    fn step(&mut self) {
        let mut wire = Vec::new();
        if let Some(Err(error)) = self.node.as_mut().map(|node| node.step(self.now, &mut wire)) {
            (self.node, self.fork) = (None, error.downcast().ok());
        }
        self.note_sent(wire);
    }

    fn note_sent(&mut self, wire: Vec<(NodeId, Vec<u8>)>) {
        for (to, payload) in wire {
            assert!(to != self.me && to.index() < PARAMS.nodes, "a datagram for node {to}");
            for message in Message::decode_all(&payload).expect("a node sends what nodes can read") {
                if let Message::Vote(Statement::Slots { stage, round, choices }, _) = &message {
                    for &(lane, choice) in choices {
                        let first = *self.votes.entry((*stage, slot(*round, lane))).or_insert(choice);
                        assert_eq!(first, choice, "two {stage:?} votes in round {round}, lane {lane}");
                    }
                }
                if !matches!(message, Message::Stamp(_)) {
                    self.said.push((to, message));
                }
            }
        }
    }
}
