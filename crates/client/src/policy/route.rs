//! What one node has been sent, and when each entry is due to go there again.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_proof::NodeId;

use super::Place;
use crate::api::{RUN_ENTRIES_MAX, SLOW_LAG};

/// Unanswered requests in a row that make a node silent. With a fifth lost each way, a well node
/// looks silent 5% of the time, which costs a duplicate.
const MISSES_SILENT: u32 = 3;
/// The longest pause between requests to a silent node.
pub(super) const REPEAT_MAX: Duration = Duration::from_secs(2);

pub(super) struct Route {
    pub(super) node: NodeId,
    pub(super) sent: BTreeMap<Place, Sent>,
    /// The last lag that it gave, and until when that holds.
    pub(super) lag: Option<(Duration, Duration)>,
    /// When the first receipt is due, by the first lag that it gave.
    pub(super) forecast: Option<Duration>,
    /// Whether it has answered, and not gone silent since.
    pub(super) is_alive: bool,
    /// Whether it has taken a copy, and not only held it.
    pub(super) has_taken: bool,
    misses: u32,
}

pub(super) struct Sent {
    pub(super) first: Duration,
    last: Duration,
    pub(super) again: Duration,
    /// Whether the last request for it has been answered.
    pub(super) is_answered: bool,
}

impl Route {
    pub(super) fn new(node: NodeId) -> Self {
        Self {
            node,
            sent: BTreeMap::new(),
            lag: None,
            forecast: None,
            is_alive: false,
            has_taken: false,
            misses: 0,
        }
    }

    /// The entries of `window` to send now: the new ones, and those that need repeating. These take others of their
    /// run along, so that it costs one request, but silence is no reason to repeat what was answered. A `timeout`
    /// without an answer counts as a miss, and brings a repeat if the request is older than `patience`.
    pub(super) fn take_due(
        &mut self,
        now: Duration,
        window: &[Place],
        timeout: Duration,
        patience: Duration,
    ) -> Vec<Place> {
        self.misses += u32::from(self.sent.values().any(|sent| sent.again <= now && !sent.is_answered));
        self.is_alive &= !self.is_silent();
        let again = now + (timeout * (1 << self.misses.saturating_sub(MISSES_SILENT).min(5))).min(REPEAT_MAX);
        let mut places = Vec::new();
        for run in window.chunks(RUN_ENTRIES_MAX) {
            let due = || self.sent.range(run[0]..=run[run.len() - 1]).filter(|(_, sent)| sent.again <= now);
            let is_lost = due().any(|(_, sent)| now >= sent.last + patience);
            let is_poll = due().any(|(_, sent)| sent.is_answered);
            let goes = |sent: &Sent| is_poll || is_lost && !sent.is_answered;
            places.extend(run.iter().filter(|place| self.sent.get(place).is_none_or(goes)));
        }
        for &place in &places {
            let first = self.sent.get(&place).map_or(now, |sent| sent.first);
            self.sent.insert(place, Sent { first, last: now, again, is_answered: false });
        }
        self.sent.values_mut().filter(|sent| sent.again <= now).for_each(|sent| sent.again = again);
        // A node that is only slow would answer every copy of a backlog with all its receipts.
        places.truncate(if self.misses > 1 { 1 } else { usize::MAX });
        places
    }

    pub(super) fn lag_at(&self, now: Duration) -> Option<Duration> {
        self.lag.filter(|&(_, until)| now <= until).map(|(lag, _)| lag)
    }

    pub(super) fn is_silent(&self) -> bool {
        self.misses >= MISSES_SILENT
    }

    pub(super) fn is_lost(&self) -> bool {
        self.misses >= 2 * MISSES_SILENT
    }

    /// What was held back while the node did not answer goes now, unless this answer covers it.
    pub(super) fn heard(&mut self, now: Duration, lag: Option<Duration>, is_overdue: bool) {
        // A stall soon outgrows what was said of it. But the lag by which a node found the entry overdue stands.
        let holds_until = |lag| if is_overdue || lag <= SLOW_LAG { Duration::MAX } else { now + lag / 2 };
        (self.lag, self.is_alive) = (lag.map(|lag| (lag, holds_until(lag))).or(self.lag), true);
        self.forecast = self.forecast.or(lag.map(|lag| now + lag));
        if std::mem::take(&mut self.misses) > 1 {
            self.sent.values_mut().filter(|sent| !sent.is_answered).for_each(|sent| sent.again = now);
        }
    }

    /// Notes that the node has answered for an entry, which is to be sent `again` if no receipt has come by then.
    pub(super) fn answered(&mut self, place: Place, again: Duration) {
        self.sent.entry(place).and_modify(|sent| (sent.again, sent.is_answered) = (again, true));
    }
}
