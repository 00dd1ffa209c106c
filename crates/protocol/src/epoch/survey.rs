//! Which epoch each peer says that it is in, and how far a quorum had come since this node's start.

use std::collections::BTreeMap;

use tidewatch_proof::{Directory, NodeId, Params, Round};

use super::Post;
use crate::Time;
use crate::tuning::{CLAIM_LIFE, PING_PAUSE, PINGS_MAX, TELLING_PAUSE};
use crate::wire::envelope::Letter;

pub(super) struct Survey {
    nonce: [u8; 16],
    /// The first epoch whose closing each peer lacks, and when it last said so. It steers whom to ask, and nothing else.
    claims: BTreeMap<NodeId, (u32, Time)>,
    /// The lowest height that each node of the present roster has given in answer to the nonce.
    heights: BTreeMap<NodeId, Round>,
    horizon: Option<Round>,
    /// The peers that are to be told where this node stands, with their nonces, and when each last was.
    owed: BTreeMap<NodeId, [u8; 16]>,
    told_at: BTreeMap<NodeId, Time>,
    ping_at: Time,
    cursor: usize,
}

impl Survey {
    pub(super) fn new(nonce: [u8; 16], cursor: usize) -> Self {
        let (claims, heights, owed, told_at) = Default::default();
        Self { nonce, claims, heights, horizon: None, owed, told_at, ping_at: Time::ZERO, cursor }
    }

    pub(super) fn on_claim(&mut self, now: Time, from: NodeId, epoch: u32) {
        self.claims.insert(from, (epoch, now));
    }

    /// Takes the height in a pong from a node of the present roster. Liars can only put the horizon off, since the
    /// quorum that it rests on shares a correct node with the signers of any seal.
    pub(super) fn on_height(&mut self, params: &Params, seat: NodeId, nonce: [u8; 16], height: Round) {
        let is_of_epoch = height == params.base() || params.has_round(height);
        if nonce == self.nonce && is_of_epoch && self.heights.get(&seat).is_none_or(|&known| height < known) {
            self.heights.insert(seat, height);
            if self.heights.len() >= params.quorum() {
                let mut heights = Vec::from_iter(self.heights.values().copied());
                self.horizon = Some(*heights.select_nth_unstable(params.quorum() - 1).1);
            }
        }
    }

    /// A round of the present epoch above which nothing had been sealed when this node started.
    pub(super) fn horizon(&self) -> Option<Round> {
        self.horizon
    }

    pub(super) fn begin_epoch(&mut self) {
        self.heights.clear();
        self.horizon = None;
    }

    pub(super) fn on_ping(&mut self, from: NodeId, nonce: [u8; 16]) {
        self.owed.insert(from, nonce);
    }

    /// Notes that a peer speaks of an epoch that has ended.
    pub(super) fn on_stale(&mut self, now: Time, from: NodeId) {
        if self.told_at.get(&from).is_none_or(|&at| now >= at + TELLING_PAUSE) {
            self.told_at.insert(from, now);
            self.owed.entry(from).or_default();
        }
    }

    /// Whether any peer has lately claimed this epoch or a later one.
    pub(super) fn is_claimed(&mut self, now: Time, epoch: u32) -> bool {
        self.claims.retain(|_, (_, at)| now < *at + CLAIM_LIFE);
        self.claims.values().any(|&(claimed, _)| claimed >= epoch)
    }

    /// The peers that have lately claimed this epoch or a later one, the latest first.
    pub(super) fn reached(&self, now: Time, epoch: u32) -> Vec<NodeId> {
        let mut claims =
            Vec::from_iter(self.claims.iter().filter(|(_, it)| it.0 >= epoch && now < it.1 + CLAIM_LIFE));
        claims.sort_by_key(|(_, (_, at))| std::cmp::Reverse(*at));
        claims.into_iter().map(|(&peer, _)| peer).collect()
    }

    pub(super) fn answer(
        &mut self,
        post: &mut Post,
        epoch: u32,
        height: impl Fn(&[u8; 16]) -> Option<Round>,
    ) {
        for (peer, nonce) in std::mem::take(&mut self.owed) {
            post.send(peer, Letter::Pong { nonce, epoch, height: height(&nonce) });
        }
    }

    /// Asks the next few nodes of this roster and the last. Those that have left may be the only ones with its end.
    pub(super) fn ping(&mut self, post: &mut Post, directory: &Directory, me: Option<NodeId>) {
        if !post.is_due(self.ping_at) {
            return;
        }
        let peers = directory
            .iter()
            .filter(|&(number, peer)| Some(number) != me && peer.seat.or(peer.last_seat).is_some());
        let count = peers.clone().count();
        for (peer, _) in peers.cycle().skip(self.cursor % count).take(count.min(PINGS_MAX)) {
            post.send(peer, Letter::Ping(self.nonce));
        }
        self.cursor += PINGS_MAX;
        self.ping_at = post.now + PING_PAUSE;
        post.is_due(self.ping_at);
    }
}
