//! How old the node's news of the valley is. It decides what clients and operators are told, and never a vote.
//!
//! A node that wakes from a pause finds old seals waiting at its socket, and would take them for progress. So no seal
//! counts until a peer has answered a probe that was sent after the pause: all that waited has been read by then.
//!
//! A seal may also be old when it comes, as from a peer that was cut off a moment after this node. So it dates the log
//! only to when the node last had reason to think that it was yet to be made: when the seal before it came, or when the
//! node entered its round.

use std::collections::VecDeque;

use crate::Time;
use crate::tuning::{BEHIND_MAX, PAUSED_AFTER};

pub(crate) struct SealAge {
    /// When the last seal that counts became known.
    sealed_at: Time,
    /// When the last pause ended, unless a seal has counted since.
    woken_at: Option<Time>,
    /// Sizes of the log, each with a moment at which the valley's was no longer. The oldest is first.
    dates: VecDeque<(u64, Time)>,
}

impl SealAge {
    pub(crate) fn new(now: Time) -> Self {
        Self { sealed_at: now, woken_at: None, dates: VecDeque::new() }
    }

    /// Notes that the node runs, which was due by `deadline`.
    pub(crate) fn runs(&mut self, deadline: Time, now: Time) {
        if now.saturating_sub(deadline) > PAUSED_AFTER {
            self.woken_at = Some(now);
        }
    }

    /// Notes a newer seal, for `size` entries. The last probe that has been answered was sent at `probed_at`.
    pub(crate) fn sealed(&mut self, size: u64, entered_at: Option<Time>, probed_at: Option<Time>, now: Time) {
        if probed_at < self.woken_at {
            return;
        }
        while self.dates.pop_front_if(|&mut (_, at)| now - at > BEHIND_MAX).is_some() {}
        self.dates.push_back((size, entered_at.unwrap_or_default().max(self.sealed_at)));
        (self.sealed_at, self.woken_at) = (now, None);
    }

    /// How long ago a log of this size was all that the valley had sealed. It may forget what is too long ago to matter.
    pub(crate) fn of_log(&self, size: u64, now: Time) -> Time {
        let newest = self.dates.iter().rfind(|&&(sealed, _)| sealed <= size);
        newest.map_or(Time::MAX, |&(_, at)| now.saturating_sub(at))
    }

    /// When the last seal that counts became known, if the node has been paused since.
    pub(crate) fn before_pause(&self) -> Option<Time> {
        self.woken_at.map(|_| self.sealed_at)
    }

    pub(crate) fn at(&self, now: Time) -> Time {
        now.saturating_sub(self.sealed_at)
    }
}
