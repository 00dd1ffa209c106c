//! Requests to nodes other than the gauge's own, side by side with those to that one.
//!
//! There is one errand at a time. The gauge deals it to the other nodes in turn, answers each one's challenge once, and
//! repeats nothing: a further node is as likely to answer as the same one again, and less likely to be dead or to lie.

use core::ops::RangeInclusive;

use crate::coap::{Answer, Echo, Response};

/// The nodes whose Echo values are kept, each at its place in the list modulo this.
const PEERS_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct Others {
    peers: [Peer; PEERS_MAX],
    /// The first and the last number of the errand.
    numbers: (u64, u64),
    /// Its message ID. After a challenge it has the next.
    id: u16,
    /// The node that was dealt it last.
    pub(crate) cursor: u16,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    node: u16,
    echo: Option<Echo>,
    has_challenged: bool,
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
}

impl Others {
    pub(crate) fn numbers(&self) -> RangeInclusive<u64> {
        self.numbers.0..=self.numbers.1
    }

    /// Drops the last errand for a new one, which takes this message ID and the next.
    pub(crate) fn begin(&mut self, numbers: RangeInclusive<u64>, id: u16) {
        (self.numbers, self.id) = (numbers.into_inner(), id);
        self.peers = self.peers.map(|Peer { node, echo, .. }| Peer { node, echo, ..Peer::default() });
    }

    /// Deals the errand to the next node that has not done it, other than the gauge's `own`.
    pub(crate) fn deal(&mut self, own: u16, nodes: u16) {
        for _ in 0..nodes {
            self.cursor = (self.cursor + 1) % nodes;
            let (node, peer) = (self.cursor, &mut self.peers[usize::from(self.cursor) % PEERS_MAX]);
            if node != own && peer.node != node {
                *peer = Peer { node, ..Peer::default() };
            }
            if node != own && matches!(peer.stage, Stage::Idle | Stage::Sent) {
                return peer.stage = Stage::Due;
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
        Some(Call { node: peer.node, id: self.id.wrapping_add(peer.has_challenged.into()), echo: peer.echo })
    }

    /// Whether this answers the errand. If it is the node's first challenge, the request is due again.
    pub(crate) fn hear(&mut self, node: u16, response: &Response) -> bool {
        let peer = &mut self.peers[usize::from(node) % PEERS_MAX];
        let is_heard =
            peer.node == node && peer.stage == Stage::Sent && response.id.wrapping_sub(self.id) <= 1;
        if is_heard {
            peer.echo = response.echo.or(peer.echo);
            if matches!(response.answer, Answer::Challenge(_)) && !peer.has_challenged {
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

    pub(crate) fn count_done(&self) -> usize {
        self.peers.iter().filter(|peer| peer.stage == Stage::Done).count()
    }
}
