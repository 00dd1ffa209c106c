//! Requests to nodes other than the gauge's own, side by side with those to that one.
//!
//! There is one errand at a time. The gauge deals it to the other nodes in turn, answers each one's challenge once, and
//! repeats nothing: a further node is as likely to answer as the same one again, and less likely to be dead or to lie.

use core::ops::RangeInclusive;

use crate::coap::{Answer, Echo, Response};

/// The nodes whose Echo values are kept, each at its place in the list modulo this.
pub(crate) const PEERS_MAX: usize = 16;
/// An errand has a message ID for each form of its request: before and after a challenge, and each as a repair.
pub(crate) const ERRAND_IDS: u16 = 4;

#[derive(Default)]
pub(crate) struct Others {
    peers: [Peer; PEERS_MAX],
    /// The first and the last number of the errand.
    numbers: (u64, u64),
    /// Its first message ID.
    id: u16,
    /// The node that was dealt it last.
    pub(crate) cursor: u16,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    node: u16,
    echo: Option<Echo>,
    has_challenged: bool,
    /// Whether it has given an answer other than a challenge.
    has_answered: bool,
    is_spare: bool,
    lacks: Option<u64>,
    stage: Stage,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Idle,
    Due,
    Sent,
    /// It has given what the errand was for, or something that passes for it.
    Done,
}

/// A request that is due.
pub(crate) struct Call {
    pub(crate) node: u16,
    pub(crate) id: u16,
    pub(crate) echo: Option<Echo>,
    /// Whether a node whose log lags may refuse it.
    pub(crate) is_spare: bool,
    /// For a repair, the first number that the node lacks. It has the errand's own.
    pub(crate) lacks: Option<u64>,
}

impl Others {
    pub(crate) fn numbers(&self) -> RangeInclusive<u64> {
        self.numbers.0..=self.numbers.1
    }

    /// Drops the last errand for a new one, which takes the message IDs from this one on.
    pub(crate) fn begin(&mut self, numbers: RangeInclusive<u64>, id: u16) {
        (self.numbers, self.id) = (numbers.into_inner(), id);
        self.peers = self.peers.map(|Peer { node, echo, .. }| Peer { node, echo, ..Peer::default() });
    }

    /// Deals the errand to the next node that has not done it, other than the gauge's `own`.
    pub(crate) fn deal(&mut self, own: u16, nodes: u16, is_spare: bool) {
        for _ in 0..nodes {
            self.cursor = (self.cursor + 1) % nodes;
            let (node, peer) = (self.cursor, &mut self.peers[usize::from(self.cursor) % PEERS_MAX]);
            if node != own && peer.node != node {
                *peer = Peer { node, ..Peer::default() };
            }
            if node != own && matches!(peer.stage, Stage::Idle | Stage::Sent) {
                return (peer.stage, peer.is_spare) = (Stage::Due, is_spare);
            }
        }
    }

    /// The same, but the node is drawn from all that share the next place among the peers. `lots` has one for each place.
    pub(crate) fn draw(&mut self, (own, nodes): (u16, u16), is_spare: bool, lots: &[[u8; 2]]) {
        const PLACES: u16 = PEERS_MAX as u16;
        for _ in 0..PLACES {
            self.cursor = (self.cursor + 1) % PLACES;
            let (place, peer) = (usize::from(self.cursor), &mut self.peers[usize::from(self.cursor)]);
            let mut sharers = (self.cursor..nodes).step_by(PEERS_MAX).filter(|&node| node != own);
            let lot = usize::from(u16::from_le_bytes(lots[place])) % sharers.clone().count().max(1);
            let is_open = peer.node == own || matches!(peer.stage, Stage::Idle | Stage::Sent);
            if let Some(node) = sharers.nth(lot).filter(|_| is_open) {
                if peer.node != node {
                    *peer = Peer { node, ..Peer::default() };
                }
                return (peer.stage, peer.is_spare) = (Stage::Due, is_spare);
            }
        }
    }

    /// Asks again one node that has challenged, and so is alive and needs only one more round trip.
    pub(crate) fn deal_again(&mut self) {
        let mut alive = self.peers.iter_mut().filter(|peer| peer.has_challenged && peer.stage == Stage::Sent);
        alive.next_back().into_iter().for_each(|peer| peer.stage = Stage::Due);
    }

    pub(crate) fn next_call(&mut self) -> Option<Call> {
        let peer = self.peers.iter_mut().find(|peer| peer.stage == Stage::Due)?;
        peer.stage = Stage::Sent;
        let Peer { node, echo, is_spare, lacks, has_challenged, .. } = *peer;
        let id = self.id.wrapping_add(u16::from(has_challenged) + 2 * u16::from(lacks.is_some()));
        Some(Call { node, id, echo, is_spare, lacks })
    }

    /// Whether this answers the errand. If it is the node's first challenge, the request is due again.
    pub(crate) fn hear(&mut self, node: u16, response: &Response) -> bool {
        let peer = &mut self.peers[usize::from(node) % PEERS_MAX];
        let form = response.id.wrapping_sub(self.id) / 2;
        let is_heard = peer.node == node && peer.stage == Stage::Sent && form == peer.lacks.is_some().into();
        if is_heard {
            peer.echo = response.echo.or(peer.echo);
            if !matches!(response.answer, Answer::Challenge(_)) {
                peer.has_answered = true;
            } else if !peer.has_challenged {
                (peer.has_challenged, peer.stage) = (true, Stage::Due);
            }
        }
        is_heard
    }

    /// The node is asked and heard no more on this errand. Returns its Echo value.
    pub(crate) fn finish(&mut self, node: u16) -> Option<Echo> {
        let peer = &mut self.peers[usize::from(node) % PEERS_MAX];
        peer.stage = Stage::Done;
        peer.echo
    }

    /// The node is due the numbers from `first` on that come before the errand's. Returns false if it was so already.
    pub(crate) fn repair(&mut self, node: u16, first: u64) -> bool {
        let peer = &mut self.peers[usize::from(node) % PEERS_MAX];
        let is_new = peer.lacks.is_none();
        if is_new {
            (peer.lacks, peer.stage) = (Some(first), Stage::Due);
        }
        is_new
    }

    /// The node has refused a spare request, and is due one that it may not refuse. Returns false if it had that already.
    pub(crate) fn insist(&mut self, node: u16) -> bool {
        let peer = &mut self.peers[usize::from(node) % PEERS_MAX];
        if peer.is_spare {
            peer.stage = Stage::Due;
        }
        core::mem::take(&mut peer.is_spare)
    }

    pub(crate) fn count_answered(&self) -> usize {
        self.peers.iter().filter(|peer| peer.has_answered).count()
    }

    /// How many have done the errand, other than the gauge's `own`.
    pub(crate) fn count_done(&self, own: u16) -> usize {
        self.peers.iter().filter(|peer| peer.node != own && peer.stage == Stage::Done).count()
    }
}
