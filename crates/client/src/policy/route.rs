//! What one node has been sent, and when each entry is due to go there again.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_proof::NodeId;

use super::Place;
use crate::api::RUN_ENTRIES_MAX;

/// Unanswered requests in a row that make a node silent. With a fifth lost each way, a well node
/// looks silent 5% of the time, which costs a duplicate.
const MISSES_SILENT: u32 = 3;
/// The longest pause between requests to a silent node.
pub(super) const REPEAT_MAX: Duration = Duration::from_secs(2);

/// The most entries that go to a node that is in doubt. They are enough to show whether it serves.
pub(super) const TRIAL_ENTRIES_MAX: usize = 10;

pub(super) struct Route {
    pub(super) node: NodeId,
    pub(super) added: Duration,
    /// A try of the home node while another node serves. Its failure needs no remedy.
    probe: bool,
    sent: BTreeMap<Place, Sent>,
    misses: u32,
    silence_told: bool,
    /// How slow the log is, by the node's last word.
    pub(super) lag: Option<Duration>,
}

struct Sent {
    first: Duration,
    again: Duration,
    answered: bool,
    taken: bool,
}

impl Route {
    pub(super) fn new(node: NodeId, now: Duration) -> Self {
        Self {
            node,
            added: now,
            probe: false,
            sent: BTreeMap::new(),
            misses: 0,
            silence_told: false,
            lag: None,
        }
    }

    pub(super) fn probe(node: NodeId, now: Duration) -> Self {
        Self { probe: true, ..Self::new(node, now) }
    }

    pub(super) fn rely_on(&mut self) {
        self.probe = false;
    }

    pub(super) fn is_probe(&self) -> bool {
        self.probe
    }

    /// The entries of `window` to send now: the new ones, and those that need repeating. These take others of their
    /// run along, so that it costs one request, but silence is no reason to repeat what was answered.
    pub(super) fn take_due(
        &mut self,
        now: Duration,
        window: impl Iterator<Item = Place>,
        round_trip: Duration,
    ) -> Vec<Place> {
        let due = || self.sent.values().filter(|sent| sent.again <= now);
        self.misses = self.misses.saturating_add(due().any(|sent| !sent.answered).into());
        let patience = (round_trip * (1 << self.misses.saturating_sub(MISSES_SILENT).min(5))).min(REPEAT_MAX);
        let mut places = Vec::new();
        for run in Vec::from_iter(window).chunks(RUN_ENTRIES_MAX) {
            let due = || self.sent.range(run[0]..=run[run.len() - 1]).filter(|(_, sent)| sent.again <= now);
            let (is_due, is_poll) = (due().next().is_some(), due().any(|(_, sent)| sent.answered));
            let goes = |sent: &Sent| is_poll || is_due && !sent.answered;
            places.extend(run.iter().filter(|place| self.sent.get(place).is_none_or(goes)));
        }
        for place in &places {
            let (first, taken) = self.sent.get(place).map_or((now, false), |sent| (sent.first, sent.taken));
            self.sent.insert(*place, Sent { first, again: now + patience, answered: false, taken });
        }
        // A node that is only slow would answer every copy of a backlog with all its receipts.
        if self.misses > 1 {
            places.truncate(1);
        }
        places
    }

    /// Whether the node has taken the oldest entry that it was sent, and is not silent.
    pub(super) fn is_answering(&self) -> bool {
        self.misses < MISSES_SILENT && self.sent.values().next().is_some_and(|sent| sent.taken)
    }

    /// True once for each spell of silence.
    pub(super) fn has_just_gone_silent(&mut self) -> bool {
        !self.probe && self.misses >= MISSES_SILENT && !std::mem::replace(&mut self.silence_told, true)
    }

    /// What was held back while the node was in doubt goes now, unless this answer covers it.
    pub(super) fn heard(&mut self, now: Duration) {
        let held_back = self.sent.values_mut().filter(|sent| self.misses > 1 && !sent.answered);
        held_back.for_each(|sent| sent.again = now);
        (self.misses, self.silence_told) = (0, false);
    }

    pub(super) fn taken(&mut self, place: Place, again: Duration) {
        if let Some(sent) = self.sent.get_mut(&place) {
            *sent = Sent { again, answered: true, taken: true, ..*sent };
        }
    }

    pub(super) fn defer(&mut self, place: Place, again: Duration) {
        if let Some(sent) = self.sent.get_mut(&place) {
            *sent = Sent { again, answered: true, taken: false, ..*sent };
        }
    }

    /// Has the entries before `place` that this node took sent again by `soon`.
    pub(super) fn hasten(&mut self, place: Place, soon: Duration) {
        for (_, sent) in self.sent.range_mut(..place).filter(|(_, sent)| sent.taken) {
            sent.again = sent.again.min(soon);
        }
    }

    pub(super) fn forget(&mut self, place: Place) {
        self.sent.remove(&place);
    }

    pub(super) fn in_flight(&self) -> usize {
        self.sent.len()
    }

    /// The entries in flight that the node has acknowledged.
    pub(super) fn taken_count(&self) -> usize {
        self.sent.values().filter(|sent| sent.taken).count()
    }

    /// The place after the last that is in flight.
    pub(super) fn end(&self) -> Place {
        self.sent.last_key_value().map_or(0, |(place, _)| place + 1)
    }

    pub(super) fn first_sent(&self, place: Place) -> Option<Duration> {
        self.sent.get(&place).map(|sent| sent.first)
    }

    /// How long ago the entry first went to this node.
    pub(super) fn age(&self, now: Duration, place: Place) -> Option<Duration> {
        self.first_sent(place).map(|sent| now.saturating_sub(sent))
    }

    pub(super) fn has_taken(&self, place: Place) -> bool {
        self.sent.get(&place).is_some_and(|sent| sent.taken)
    }

    pub(super) fn deadline(&self) -> Option<Duration> {
        self.sent.values().map(|sent| sent.again).min()
    }
}

/// A node's `Retry-After`, within bounds: a liar can neither park a sensor nor make it spin.
pub(super) fn retry_after(ms: Option<u32>) -> Duration {
    Duration::from_millis(ms.unwrap_or(500).clamp(100, 2_000).into())
}
