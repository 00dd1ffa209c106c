//! When a late entry goes to more nodes, and what its receipt then shows.
//!
//! Who is first with a receipt does not show who got the entry saved: a censor drops it, sees another node's copy
//! come into the log, and hands over a true receipt. But each node that gets a copy says how long rounds are taking,
//! its *lag*, and no copy is saved sooner than that.

use std::time::Duration;

/// The longest timeout, which leaves time for another node within the promised 3 s.
const TIMEOUT_MAX: Duration = Duration::from_millis(1_800);
/// Hedges that are followed by a plain timeout. After later ones it doubles.
const EVEN_HEDGES: u32 = 2;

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
    /// The nodes that a hedge adds: two, or one in a valley that allows for a single liar.
    copies: usize,
    timeout_min: Duration,
    /// It grows only toward waits that were seen, and shrinks with the first sign that the log is quick again.
    timeout: Duration,
    /// When nodes were last added or dropped. No wait is counted from before that.
    since: Duration,
    hedges: u32,
    /// The number of the last hedge that was answered, with the lowest and the highest lag given since.
    lags: Option<(u32, Duration, Duration)>,
}

impl Hedge {
    pub(super) fn new(faults: usize, pace: Duration) -> Self {
        let timeout = Duration::from_millis(400) + pace * 2;
        Self { copies: faults.clamp(1, 2), timeout_min: timeout, timeout, ..Self::default() }
    }

    /// When to hedge an entry that went to the sensor's node at `sent`.
    pub(super) fn due(&self, sent: Duration, is_trusted: bool) -> Duration {
        let timeout = self.timeout * (1 << self.hedges.saturating_sub(EVEN_HEDGES).min(3));
        sent.max(self.since) + if is_trusted || self.hedges > 0 { timeout } else { self.early() }
    }

    /// Counts a hedge, and returns the number of nodes to add for it.
    pub(super) fn fire(&mut self, now: Duration, is_trusted: bool) -> usize {
        (self.since, self.hedges) = (now, self.hedges + 1);
        if self.is_log_slow(is_trusted) { 1 } else { self.copies }
    }

    /// Takes the lag that a node with a copy has given. A stall outgrows what was said before the last hedge.
    pub(super) fn hear(&mut self, lag: Duration) {
        let (_, low, high) = self.lags.filter(|&(hedge, ..)| hedge == self.hedges).unwrap_or((0, lag, lag));
        self.lags = Some((self.hedges, low.min(lag), high.max(lag)));
        self.shrink(lag * 3);
    }

    /// Whether copies would only add to the work of a slow log. A trusted node has the benefit of the doubt.
    pub(super) fn is_log_slow(&self, is_trusted: bool) -> bool {
        self.lags.map_or(is_trusted, |(_, low, _)| low * 2 > self.timeout)
    }

    /// Learns from the receipt of an entry that went to the sensor's node at `sent`. One that came along with a
    /// hedged entry shows nothing.
    pub(super) fn learn(&mut self, now: Duration, sent: Duration) -> Option<Finding> {
        let (wait, early) = (now - sent, self.early());
        let Some((_, low, high)) = self.lags else {
            let is_own = self.hedges > 0 || sent >= self.since;
            self.shrink((wait * 3).min(self.timeout * 63 / 64));
            return is_own.then_some(Finding::Timely);
        };
        if wait >= high + high.max(early) {
            return Some(Finding::Late);
        }
        // Only a needless hedge makes the timeout grow. If the copy did the work, the wait says nothing of the log.
        if now < self.since + low {
            self.timeout = self.timeout.max((wait.min(self.timeout) * 3 / 2).min(low * 3).min(TIMEOUT_MAX));
        }
        let slow = if wait < low * 2 { Finding::SlowLog } else { Finding::Disputed };
        Some(if wait < low + early && self.hedges <= 1 { Finding::Timely } else { slow })
    }

    /// Notes that the sensor is down to one node again.
    pub(super) fn end(&mut self, now: Duration) {
        (self.since, self.hedges, self.lags) = (now + Duration::from_nanos(1), 0, None);
    }

    /// The wait for a node that is not trusted yet.
    fn early(&self) -> Duration {
        self.timeout * 3 / 8
    }

    fn shrink(&mut self, seen: Duration) {
        self.timeout = seen.clamp(self.timeout_min, self.timeout);
    }
}
