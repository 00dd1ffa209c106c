//! How much history may be on its way from other sites. Live readings share those links, and go first.
//!
//! The node's [own window](crate::peers::inflow) keeps a queue standing on the narrowest link, and cannot see one that
//! lies on only one side of its site. So this one times the first fragment of each piece, and shrinks at a queue that is
//! too short to [slow the log](crate::peers::throttle), as in LEDBAT. A peer that answers late goes behind the others for
//! a while, so liars cannot hold the window down.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewatch_proof::NodeId;

use super::piece::Piece;
use crate::Time;
use crate::context::Context;
use crate::tuning::{
    AFAR_GROWTH, AFAR_LATE_PEERS, AFAR_WINDOW_FIRST, AFAR_WINDOW_MIN, QUEUE_MIN, SAMPLE_LIFE,
};

pub(super) struct Afar {
    /// The fragments that may be on their way.
    window: usize,
    /// What is left of them.
    room: usize,
    /// Whether that has held a request back since it last grew.
    was_full: bool,
    cut_at: Option<Time>,
    /// The least time that each site has taken to answer.
    least: BTreeMap<usize, Time>,
    /// The peers that have answered late since the last prompt answer.
    late: BTreeSet<NodeId>,
}

impl Default for Afar {
    fn default() -> Self {
        let (cut_at, least, late) = Default::default();
        Self { window: AFAR_WINDOW_FIRST, room: 0, was_full: false, cut_at, least, late }
    }
}

/// Whether a piece has been asked of a peer in another site.
pub(super) fn is_from_afar(cx: &Context, piece: &Piece) -> bool {
    piece.transfer().is_some_and(|it| !cx.is_home(it.peer))
}

impl Afar {
    /// Counts what is on its way, before any requests are made.
    pub(super) fn find_room(&mut self, cx: &mut Context, pieces: &VecDeque<Piece>) {
        let coming = pieces.iter().filter(|piece| is_from_afar(cx, piece) && piece.need(cx).is_none());
        self.room = self.window.saturating_sub(coming.map(Piece::awaited).sum());
    }

    /// Whether a request for so many fragments must wait.
    pub(super) fn holds_back(&mut self, need: usize) -> bool {
        let is_held = self.room < need.min(self.window / 2);
        self.was_full |= is_held;
        is_held
    }

    /// Takes room for up to so many fragments. The first piece, which holds up all others, may have a whole window.
    pub(super) fn take(&mut self, count: usize, is_first: bool) -> usize {
        let taken = count.min(if is_first { self.window } else { self.room });
        self.was_full |= taken < count;
        self.room = self.room.saturating_sub(taken);
        taken
    }

    /// Notes the first fragment of a piece that was asked for then. Returns whether it is late.
    pub(super) fn answered(&mut self, cx: &Context, peer: NodeId, asked_at: Time) -> bool {
        let took = cx.now - asked_at;
        let least = self.least.entry(cx.peers.sites.of(peer)).or_insert(took);
        *least = took.min(*least);
        if took <= *least + QUEUE_MIN + cx.timers.lateness() {
            self.late.clear();
            let is_near_limit = self.cut_at.is_some_and(|at| cx.now < at + SAMPLE_LIFE);
            if std::mem::take(&mut self.was_full) {
                self.window += AFAR_GROWTH[usize::from(is_near_limit)];
            }
            return false;
        }
        // A wait that outlasts the smallest window is not of this node's making, and must not starve it.
        if self.window == AFAR_WINDOW_MIN {
            *least += (took - *least) / 8;
        }
        self.late.insert(peer);
        if self.late.len() >= AFAR_LATE_PEERS && Some(asked_at) >= self.cut_at {
            (self.window, self.cut_at) = ((self.window * 2 / 3).max(AFAR_WINDOW_MIN), Some(cx.now));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has these peers answer one after another, each after so long, while the window is in full use.
    fn answer(cx: &mut Context, afar: &mut Afar, peers: impl Iterator<Item = u16>, took_ms: u64) -> usize {
        for peer in peers {
            let asked_at = cx.now;
            (cx.now, afar.was_full) = (asked_at + Time::from_millis(took_ms), true);
            afar.answered(cx, NodeId(peer), asked_at);
        }
        afar.window
    }

    #[test]
    fn a_short_queue_shrinks_the_window_and_one_late_peer_does_not() {
        let (mut cx, mut afar) = (Context::first_of_seven(Time::ZERO), Afar::default());
        let grown = answer(&mut cx, &mut afar, 1..7, 40);
        assert!(grown > 2 * AFAR_WINDOW_FIRST);
        assert_eq!(answer(&mut cx, &mut afar, [1; 9].into_iter(), 500), grown);
        assert!(answer(&mut cx, &mut afar, 2..5, 120) < grown / 2);
    }

    #[test]
    fn a_path_that_has_turned_longer_does_not_starve_the_fetch() {
        let (mut cx, mut afar) = (Context::first_of_seven(Time::ZERO), Afar::default());
        answer(&mut cx, &mut afar, 1..7, 40);
        assert!(answer(&mut cx, &mut afar, (1..7).cycle().take(50), 600) > 4 * AFAR_WINDOW_FIRST);
    }
}
