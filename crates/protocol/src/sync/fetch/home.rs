//! Catch-up within a site, so that its history crosses the backhaul about once, however many of its nodes lack it.
//!
//! A peer at home that is catching up too cannot prove a piece under the seal. It can prove one in any shorter log that it
//! holds. So the node asks in the log up to the next *milestone*, and learns that log's root from the proof of one entry,
//! which any peer that has the seal's log can give.
//!
//! A node that gains too little at home asks the whole valley. The members go in waves that double, in the roster's order,
//! so the first soon feeds the rest. Liars and laggards at home can therefore only put a fetch off.

use std::collections::VecDeque;

use tidewatch_proof::{Head, NodeId, Seal};

use super::covering;
use super::piece::{Piece, State};
use crate::Time;
use crate::context::Context;
use crate::tuning::{
    HOME_CROWD, HOME_FIRST_WAIT, HOME_GAIN_MIN, HOME_STANDSTILL, HOME_WAIT, MILESTONE_ENTRIES, MILESTONES_MAX,
};

#[derive(Default)]
pub(super) struct Home {
    /// The entry that follows each of the next milestones. Its proof holds the root of all before it.
    pub(super) milestones: VecDeque<Piece>,
    /// The peers at home to ask.
    pub(super) sources: Vec<NodeId>,
    /// Whether those are only its [`feeders`], which decline a piece until they have it themselves.
    pub(super) is_in_line: bool,
    stay: Option<Stay>,
    /// The size of the newest seal's log, and since when that is known.
    newest: (u64, Time),
    /// Whether the node has yet to serve.
    pub(super) is_starting: bool,
}

/// Whom to ask for a piece.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Where {
    Anywhere,
    /// A peer at home, who is to prove it in this log.
    Home(Head),
    /// Nobody, until its milestone's root is known, or the log has passed the last milestone.
    Undecided,
}

#[derive(Clone, Copy)]
enum Stay {
    /// When the node last gained enough, by how many entries it was then behind, and whether it has gained at all.
    Home {
        since: Time,
        behind: u64,
        has_gained: bool,
    },
    Away,
}

impl Home {
    /// Decides where to ask, for a log of `size` entries that is `behind` the newest seal by so many, and last grew then.
    pub(super) fn step(
        &mut self,
        cx: &mut Context,
        targets: &VecDeque<Seal>,
        (size, behind): (u64, u64),
        grown_at: Time,
    ) {
        let long = covering(targets, milestone(size + 1) + 1);
        let Some(target) = long.or(targets.back()).filter(|_| cx.has_sites()) else {
            return self.forget();
        };
        let (signers, laggards) = members_up(cx, target);
        // What follows the last milestone is little. It waits only for a home that has just given the rest, or if a crowd lacks it.
        let is_served = matches!(self.stay, Some(Stay::Home { has_gained: true, .. }));
        let is_crowd = self.is_starting && laggards.len() > HOME_CROWD + signers.len();
        if long.is_none() && !is_served && !is_crowd {
            return self.forget();
        }
        if self.newest.0 != size + behind {
            self.newest = (size + behind, cx.now);
        }
        // A log that stands still may be waiting for this site, and leaves the backhaul free.
        let is_awaited = long.is_none() && is_crowd && cx.is_due(self.newest.1 + HOME_STANDSTILL);
        let wave = if is_awaited { HOME_FIRST_WAIT } else { HOME_WAIT };
        let rank = laggards.partition_point(|&peer| peer < cx.me);
        // If all asked the first, its one link would have to feed the whole site.
        let is_fed = rank > 0 && !cx.is_due(grown_at + HOME_FIRST_WAIT);
        self.sources =
            [&signers[..], if is_fed { &laggards[(rank - 1) / 2..rank] } else { &laggards[..] }].concat();

        let stay = self.stay.get_or_insert(Stay::Home { since: cx.now, behind, has_gained: false });
        self.is_in_line = false;
        if let Stay::Home { since, behind: before, has_gained } = *stay {
            let waves = (rank + 1).next_power_of_two().ilog2() + u32::from(has_gained);
            // In a crowd it takes seconds until the first piece has come down the line.
            if laggards.len() > HOME_CROWD && rank > 0 && !cx.is_due(since + wave * waves / 2) {
                (self.sources, self.is_in_line) =
                    (feeders(&[&signers[..], &laggards[..rank]].concat()), true);
            }
            let patience = HOME_FIRST_WAIT + cx.inflow.retry(&cx.timers) * 2 + wave * waves;
            if behind + HOME_GAIN_MIN.min(before / 8) < before {
                *stay = Stay::Home { since: cx.now, behind, has_gained: true };
            } else if self.sources.is_empty() || cx.is_due(since + patience) {
                *stay = Stay::Away;
            }
        }
        self.milestones.retain(|piece| piece.span.start > size);
        if matches!(stay, Stay::Away) {
            return self.milestones.clear();
        }
        while self.milestones.len() < MILESTONES_MAX
            && let next = milestone(self.milestones.back().map_or(size, |piece| piece.span.start) + 1)
            && let Some(target) = covering(targets, next + 1)
        {
            self.milestones.push_back(Piece::new(next, next + 1, target.head, None));
        }
    }

    fn forget(&mut self) {
        *self = Self { is_starting: self.is_starting, ..Self::default() };
    }

    /// Where to ask for a piece that ends here.
    pub(super) fn place(&self, end: u64, targets: &VecDeque<Seal>) -> Where {
        let size = milestone(end);
        if !matches!(self.stay, Some(Stay::Home { .. })) {
            return Where::Anywhere;
        }
        if covering(targets, size + 1).is_none() {
            let last = covering(targets, end).filter(|_| self.milestones.is_empty());
            return last.map_or(Where::Undecided, |seal| Where::Home(seal.head));
        }
        match self.milestones.iter().find(|piece| piece.span.start == size).map(|piece| &piece.state) {
            Some(&State::Checked(_, _, Some(root))) => Where::Home(Head { round: 0, size, root }),
            _ => Where::Undecided,
        }
    }
}

fn milestone(size: u64) -> u64 {
    const { assert!(MILESTONE_ENTRIES.is_multiple_of(crate::PIECE_ENTRIES)) };
    size.next_multiple_of(MILESTONE_ENTRIES)
}

/// Whom a node asks that stands in line behind these. They had the history a turn before those just ahead of it, and each
/// of them feeds about three.
fn feeders(ahead: &[NodeId]) -> Vec<NodeId> {
    ahead[ahead.len() / 4..=ahead.len() / 2].to_vec()
}

/// The peers at home that are up, in the roster's order: those that have signed the seal, and those that may be behind too.
fn members_up(cx: &Context, target: &Seal) -> (Vec<NodeId>, Vec<NodeId>) {
    let members = cx.peers.sites.members(cx.peers.sites.of(cx.me)).iter().copied();
    let members_up = members.filter(|&peer| peer != cx.me && cx.peers.seems_up(peer, cx.now));
    members_up.partition(|&peer| target.signers.contains(peer))
}
