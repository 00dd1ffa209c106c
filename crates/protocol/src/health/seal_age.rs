//! How old the node's news of the valley is. It decides what clients and operators are told, and never a vote.
//!
//! A node that wakes from a pause finds old seals waiting at its socket, and would take them for progress. So no seal
//! counts until a peer has answered a probe that was sent after the pause: all that waited has been read by then.

use crate::Time;
use crate::tuning::PAUSED_AFTER;

pub(crate) struct SealAge {
    /// When the last seal that counts became known.
    sealed_at: Time,
    /// When the last pause ended, unless a seal has counted since.
    woken_at: Option<Time>,
}

impl SealAge {
    pub(crate) fn new(now: Time) -> Self {
        Self { sealed_at: now, woken_at: None }
    }

    /// Notes that the node runs, which was due by `deadline`.
    pub(crate) fn runs(&mut self, deadline: Time, now: Time) {
        if now.saturating_sub(deadline) > PAUSED_AFTER {
            self.woken_at = Some(now);
        }
    }

    /// Notes a newer seal. The last probe that has been answered was sent at `probed_at`.
    pub(crate) fn sealed(&mut self, probed_at: Option<Time>, now: Time) {
        if probed_at < self.woken_at {
            return;
        }
        (self.sealed_at, self.woken_at) = (now, None);
    }

    /// When the last seal that counts became known, if the node has been paused since.
    pub(crate) fn before_pause(&self) -> Option<Time> {
        self.woken_at.map(|_| self.sealed_at)
    }

    pub(crate) fn at(&self, now: Time) -> Time {
        now.saturating_sub(self.sealed_at)
    }
}
