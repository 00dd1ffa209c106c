//! Whom to ask for a piece of the log.
//!
//! Each peer gives only its share, so peers take turns. One that declines a piece or lets it time out *rests* for four times
//! the time that it has wasted, and for twice as long again each further time. A rest only puts others first: nothing
//! tells a liar from a correct peer whose answers were lost, so it is short, and never leaves the node with nobody to ask.
//!
//! A peer is asked for no more pieces at once than it can read. It would decline the others, and declines use up the
//! share too, so that it would serve none at all.

use std::collections::{BTreeMap, VecDeque};

use rand::seq::SliceRandom;
use tidewatch_proof::{NodeId, Signers};

use super::piece::Piece;
use crate::Time;
use crate::context::Context;
use crate::tuning::{PEER_READS_MAX, READ_EVERY, SOURCE_REST, TARGET_EXPIRY};

/// The peers, in the order of their turns.
#[derive(Default)]
pub(super) struct Sources(VecDeque<Source>);

struct Source {
    peer: NodeId,
    asked_at: Time,
    failed_at: Time,
    /// Until when peers in further sites go first, since it has answered late.
    late_until: Time,
    /// Zero unless it has failed since it last served a piece.
    rest: Time,
}

impl Sources {
    /// Takes the turn of the best peer for a piece, or gives `None` if that one is worth waiting for.
    ///
    /// The `holders` signed the log's seal. The first piece holds up the others, and so does one that has failed, so
    /// those go to a peer that is answering. `loads` says how many pieces are awaited from each peer.
    /// Some pieces may go `only` to a few peers at home, who are then waited for no longer than this.
    pub(super) fn choose(
        &mut self,
        cx: &mut Context,
        (holders, only): (Option<&Signers>, Option<(&[NodeId], Time)>),
        piece: &Piece,
        is_first: bool,
        loads: &BTreeMap<NodeId, usize>,
    ) -> Option<NodeId> {
        if self.0.is_empty() {
            let [asked_at, failed_at, late_until, rest] = [Time::ZERO; 4];
            let source = |peer| Source { peer, asked_at, failed_at, late_until, rest };
            self.0.extend(cx.peers.all().filter(|&peer| peer != cx.me).map(source));
            self.0.make_contiguous().shuffle(&mut cx.rng);
        }
        let is_urgent = piece.copies.is_none() && (is_first || piece.failures > 0);
        let is_full = |source: &Source| {
            !is_first && loads.get(&source.peer).is_some_and(|&load| load >= source.load_max(cx))
        };
        let rank = |source: &Source| {
            let has_log = holders.map_or(cx.is_active(source.peer), |holders| holders.contains(source.peer));
            let is_answering = source.rest.is_zero() && cx.inflow.has_answered(source.peer);
            let doubts = u8::from(!has_log || !source.rest.is_zero()) + u8::from(is_urgent && !is_answering);
            let has_given = piece.copies.as_ref().is_some_and(|copies| copies.has_one_from(source.peer));
            let turn = source.free_at().max(source.asked_at);
            let way = (cx.now < source.late_until, cx.peers.sites.distance(cx.me, source.peer));
            (source.free_at().max(cx.now), has_given, is_full(source), doubts, way, turn)
        };
        let is_fit =
            |peer| cx.peers.seems_up(peer, cx.now) && only.is_none_or(|(only, _)| only.contains(&peer));
        let candidates = self.0.iter().enumerate().filter(|(_, source)| is_fit(source.peer));
        let (place, best) = candidates.min_by_key(|(_, source)| rank(source))?;
        if is_full(best)
            || !cx.is_due(best.failed_at + best.rest.min(only.map_or(TARGET_EXPIRY, |(_, rest)| rest)))
        {
            return None;
        }
        let source = Source { asked_at: cx.now, ..self.0.remove(place)? };
        self.0.push_back(source);
        self.0.back().map(|source| source.peer)
    }

    /// Notes that a peer has declined a piece, or has let it time out, which it was first asked for then.
    pub(super) fn failed(&mut self, peer: NodeId, since: Time, now: Time) {
        // All that it was asked for at one time may be declined or lost together, which counts once.
        if let Some(source) = self.of(peer).filter(|source| since >= source.failed_at) {
            source.rest =
                (source.rest * 2).max((now - since) * 4).clamp(*SOURCE_REST.start(), *SOURCE_REST.end());
            source.failed_at = now;
        }
    }

    /// Notes that its answer has [waited on the way](super::afar).
    pub(super) fn was_late(&mut self, peer: NodeId, now: Time) {
        self.of(peer).into_iter().for_each(|source| source.late_until = now + TARGET_EXPIRY);
    }

    /// Notes that it has served one.
    pub(super) fn served(&mut self, peer: NodeId) {
        if let Some(source) = self.of(peer) {
            source.rest = Time::ZERO;
        }
    }

    fn of(&mut self, peer: NodeId) -> Option<&mut Source> {
        self.0.iter_mut().find(|source| source.peer == peer)
    }
}

impl Source {
    fn free_at(&self) -> Time {
        self.failed_at + self.rest
    }

    /// The pieces that may wait for its disk. Unless it has failed, those that it can read in a round trip may be on their way too.
    fn load_max(&self, cx: &Context) -> usize {
        let trip = if self.rest.is_zero() { cx.timers.trip.to(self.peer) } else { Time::ZERO };
        PEER_READS_MAX + trip.div_duration_f64(READ_EVERY) as usize
    }
}
