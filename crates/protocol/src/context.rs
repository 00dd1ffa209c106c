//! What every part of the machine shares: identity, time, peers and the way out.

use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::{Charter, NodeId, Round};

use crate::budget::{Budget, Quota, portion};
use crate::dag::Dag;
use crate::headroom::Headroom;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::schedule::Schedule;
use crate::timers::Timers;
use crate::vote::{Certificate, Slot};
use crate::wal::Wal;
use crate::wariness::Wariness;
use crate::{Keys, Rejected, Setup, Time};

const REPLY_BYTES_PER_S: u32 = 200_000;

/// One peer may have a portion of that, up to this much. It may save up for a second, and a little more.
const PEER_REPLY_BYTES_PER_S: f64 = 50e3;
const SPARE_REPLY_BYTES: f64 = 2000.0;

/// The least that a reply takes from a peer's quota, since even a short one may cost a datagram.
const REPLY_BYTES_MIN: usize = 128;

pub(crate) struct Context {
    pub(crate) charter: Charter,
    pub(crate) me: NodeId,
    pub(crate) keys: Arc<dyn Keys>,
    pub(crate) now: Time,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) schedule: Schedule,
    pub(crate) peers: Peers,
    pub(crate) timers: Timers,
    pub(crate) headroom: Headroom,
    pub(crate) wariness: Wariness,
    pub(crate) outbox: Outbox,
    pub(crate) wal: Wal,
    /// Each lane's author in the round last entered.
    pub(crate) authors: Vec<NodeId>,
    /// Whether enough packets go missing that small, urgent ones are worth sending twice.
    pub(crate) lossy: bool,
    /// The earliest moment that any part is waiting for.
    pub(crate) wake: Time,
    replies: Budget,
    replied: Quota,
}

impl Context {
    pub(crate) fn new(setup: &Setup, now: Time) -> Self {
        let Setup { charter, me, .. } = *setup;
        Self {
            charter,
            me,
            keys: Arc::clone(&setup.keys),
            now,
            rng: ChaCha8Rng::from_seed(setup.entropy),
            schedule: Schedule::new(charter),
            peers: Peers::new(charter.nodes, me),
            timers: Timers::new(&charter, now),
            headroom: Headroom::new(&charter),
            wariness: Wariness::default(),
            outbox: Outbox::new(me),
            wal: Wal::default(),
            authors: Vec::new(),
            lossy: true,
            wake: now,
            replies: Budget::new(charter.nodes, REPLY_BYTES_PER_S),
            replied: Quota::default(),
        }
    }

    /// Whether a moment has come. If not, the node will be stepped when it does.
    pub(crate) fn is_due(&mut self, at: Time) -> bool {
        if at > self.now {
            self.wake = self.wake.min(at);
        }
        at <= self.now
    }

    /// The moment `wait` from now, at which the node will be stepped.
    pub(crate) fn after(&mut self, wait: Time) -> Time {
        self.wake = self.wake.min(self.now + wait);
        self.now + wait
    }

    /// A slot's author, as the terms stand.
    pub(crate) fn author_in(&self, dag: &Dag, slot: Slot) -> NodeId {
        self.schedule.author(slot, dag.term(slot.lane))
    }

    /// A round's authors by lane, as the terms stand.
    pub(crate) fn authors_in(&self, dag: &Dag, round: Round) -> Vec<NodeId> {
        dag.slots(round).map(|slot| self.author_in(dag, slot)).collect()
    }

    pub(crate) fn is_in_play(&self, peer: NodeId) -> bool {
        self.peers.is_in_play(peer, self.now)
    }

    pub(crate) fn is_voting(&self, node: NodeId) -> bool {
        self.peers.is_voting(node, self.now)
    }

    /// Whether a peer should relay shards. Authors are spared where there are others, as their links are the fullest.
    pub(crate) fn is_relay(&self, peer: NodeId) -> bool {
        self.is_voting(peer)
            && !(self.authors.len() * 4 <= self.charter.nodes && self.authors.contains(&peer))
    }

    /// A peer to ask for something.
    pub(crate) fn pick_peer(&mut self) -> NodeId {
        self.peers.pick(self.now, &mut self.rng)
    }

    /// Answers a peer, within its share of the bytes set aside for answers. Its quota admits all of these
    /// messages or none, so that a trickle is not spent on the first of them time after time.
    pub(crate) fn reply_all(
        &mut self,
        to: NodeId,
        messages: impl IntoIterator<Item = Message>,
    ) -> Result<(), Rejected> {
        let rate = (f64::from(REPLY_BYTES_PER_S) * portion(&self.charter)).min(PEER_REPLY_BYTES_PER_S);
        if self.replied.left(to, rate + SPARE_REPLY_BYTES, rate, self.now) <= 0.0 {
            return Err(Rejected::OverBudget);
        }
        for message in messages {
            let bytes = borsh::object_length(&message).unwrap_or(usize::MAX);
            self.replies.spend(to, bytes, self.now)?;
            self.replied.charge(to, bytes.max(REPLY_BYTES_MIN) as f64);
            self.outbox.send(to, &message);
        }
        Ok(())
    }

    pub(crate) fn reply(&mut self, to: NodeId, message: &Message) -> Result<(), Rejected> {
        self.reply_all(to, [message.clone()])
    }

    pub(crate) fn reply_with<'a>(
        &mut self,
        to: NodeId,
        certificates: impl IntoIterator<Item = &'a Certificate>,
    ) -> Result<(), Rejected> {
        self.reply_all(to, certificates.into_iter().map(|held| Message::Certificate(held.sum().clone())))
    }
}
