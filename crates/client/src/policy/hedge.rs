//! When a late entry goes to more nodes, and what its receipt then shows.
//!
//! Who is first with a receipt does not show who got the entry saved: a censor drops it, sees another node's copy
//! come into the log, and hands over a true receipt. But each node that gets a copy says how long rounds are taking,
//! its *lag*, and no copy is saved sooner than that.

use std::time::Duration;

/// The longest timeout, which leaves time for another node within the promised 3 s.
const TIMEOUT_MAX: Duration = Duration::from_millis(1_800);
/// Hedges that come a timeout apart. Their eight nodes are all liars once in 6,500. Later ones slow down.
const EVEN_HEDGES: u32 = 4;

/// What a receipt shows of the node that had the entry first. Liars give any lag, so trust and blame need all to agree.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Finding {
    /// The receipt came before an early copy could have been saved.
    Timely,
    /// A copy may have done the work, but the wait was within two lags.
    SlowLog,
    /// Only some of the lags that were given explain the wait.
    Disputed,
    Late,
}

#[derive(Default)]
pub(super) struct Hedge {
    timeout_min: Duration,
    /// The timeout as of `since`. It shrinks as time passes, so that no node can go on hiding behind one slow spell.
    timeout: Duration,
    /// When nodes were last added or dropped. No wait is counted from before that.
    since: Duration,
    hedges: u32,
    /// The number of the last hedge that was answered, with the lowest and the highest lag given since.
    lags: Option<(u32, Duration, Duration)>,
}

impl Hedge {
    pub(super) fn new(pace: Duration) -> Self {
        let timeout = Duration::from_millis(400) + pace * 2;
        Self { timeout_min: timeout, timeout, ..Self::default() }
    }

    /// When to hedge an entry that went to the sensor's node at `sent`.
    pub(super) fn due(&self, sent: Duration, is_trusted: bool) -> Duration {
        let even = if is_trusted && self.is_log_slow(true) { 1 } else { EVEN_HEDGES - 1 };
        let timeout = self.timeout_at(sent) * (1 << self.hedges.saturating_sub(even).min(3));
        sent.max(self.since) + if is_trusted || self.hedges > 0 { timeout } else { self.early() }
    }

    /// Counts a hedge, and returns the number of nodes to add for it.
    pub(super) fn fire(&mut self, now: Duration, is_trusted: bool) -> usize {
        (self.timeout, self.since, self.hedges) = (self.timeout_at(now), now, self.hedges + 1);
        let is_sparing = self.is_log_slow(is_trusted) || self.hedges == 1 && self.is_always_slow();
        if is_sparing || self.hedges > EVEN_HEDGES { 1 } else { 2 }
    }

    /// Takes the lag that a node with a copy has given. A stall outgrows what was said before the last hedge.
    pub(super) fn hear(&mut self, lag: Duration) {
        let (_, low, high) = self.lags.filter(|&(hedge, ..)| hedge == self.hedges).unwrap_or((0, lag, lag));
        self.lags = Some((self.hedges, low.min(lag), high.max(lag)));
    }

    /// Whether copies would only add to the work of a slow log. A trusted node has the benefit of the doubt.
    pub(super) fn is_log_slow(&self, is_trusted: bool) -> bool {
        self.lags.map_or(is_trusted, |(_, low, _)| low * 2 > self.timeout)
    }

    /// Learns from the receipt of an entry that went to the sensor's node at `sent`. One that came along with a
    /// hedged entry shows nothing.
    pub(super) fn learn(&mut self, now: Duration, sent: Duration) -> Option<Finding> {
        let Some((_, low, high)) = self.lags else {
            return (self.hedges > 0 || sent >= self.since).then_some(Finding::Timely);
        };
        let (wait, early) = (now - sent, self.early());
        let fitting = (wait.min(self.timeout) * 3 / 2).min(low * 3).min(TIMEOUT_MAX);
        if wait >= high + high.max(early) {
            self.timeout = self.timeout.min(fitting);
            return Some(Finding::Late);
        }
        self.timeout = self.timeout.max(fitting);
        let slow = if wait < low * 2 { Finding::SlowLog } else { Finding::Disputed };
        Some(if wait < low + early && self.hedges <= 1 { Finding::Timely } else { slow })
    }

    /// Notes that the sensor is down to one node again.
    pub(super) fn end(&mut self, now: Duration) {
        (self.timeout, self.since) = (self.timeout_at(now), now + Duration::from_nanos(1));
        (self.hedges, self.lags) = (0, None);
    }

    /// The wait for a node that is not trusted yet. Where the log is always slow, early copies cost more than they save.
    fn early(&self) -> Duration {
        if self.is_always_slow() { self.timeout } else { self.timeout * 3 / 8 }
    }

    fn is_always_slow(&self) -> bool {
        self.timeout > self.timeout_min * 7 / 4
    }

    fn timeout_at(&self, time: Duration) -> Duration {
        self.timeout.saturating_sub(time.saturating_sub(self.since) / 128).max(self.timeout_min)
    }
}
