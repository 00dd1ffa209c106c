//! Alerts that are derived but not yet out, and the order in which they go.
//!
//! Each rule has its own share of deliveries, so no rule waits for another. Within a rule, the gauges that
//! have flapped least go first. The alerts and all-clears of one subject go one at a time, in the log's order,
//! so the last that a receiver hears of it is the newest.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewatch_proof::SensorId;

use crate::rules::Alert;

/// Deliveries under way for each rule.
const SENDING_MAX: usize = 16;
/// With this many alerts waiting, the follower stops reading the log, and says that it is stale.
const WAITING_MAX: usize = 100_000;

/// A rule's place in its file, and the gauge unless the rule is one of agreement.
type Subject = (usize, Option<SensorId>);

#[derive(Default)]
pub(super) struct Outbox {
    /// Oldest first. The first of each is being sent, or is `ready`.
    queues: BTreeMap<Subject, VecDeque<Alert>>,
    rules: BTreeMap<usize, Share>,
    /// The index and the rule of everything in `queues`.
    waiting: BTreeSet<(u64, usize)>,
}

#[derive(Default)]
struct Share {
    /// Subjects with nothing under way, least flapping first, then alerts before all-clears, then oldest first.
    ready: BTreeMap<(u32, bool, u64), Subject>,
    sending: usize,
}

impl Outbox {
    pub(super) fn push(&mut self, alert: Alert) {
        self.waiting.insert((alert.at.index, alert.rule));
        let queue = self.queues.entry((alert.rule, alert.gauge)).or_default();
        if queue.is_empty() {
            self.rules.entry(alert.rule).or_default().make_ready(&alert);
        }
        queue.push_back(alert);
    }

    /// An alert that may be sent now. It stays in the outbox until it is [`sent`](Self::sent).
    pub(super) fn start(&mut self) -> Option<Alert> {
        let can_send = |share: &&mut Share| share.sending < SENDING_MAX && !share.ready.is_empty();
        let share = self.rules.values_mut().filter(can_send).min_by_key(|share| share.sending)?;
        let (_, subject) = share.ready.pop_first()?;
        share.sending += 1;
        self.queues[&subject].front().cloned()
    }

    pub(super) fn sent(&mut self, alert: &Alert) {
        let subject = (alert.rule, alert.gauge);
        let (share, queue) = (self.rules.get_mut(&alert.rule).zip(self.queues.get_mut(&subject)))
            .expect("it came from this outbox");
        self.waiting.remove(&(alert.at.index, alert.rule));
        share.sending -= 1;
        queue.pop_front();
        match queue.front() {
            Some(next) => share.make_ready(next),
            None => drop(self.queues.remove(&subject)),
        }
    }

    /// The lowest index whose alerts are not all out.
    pub(super) fn oldest(&self) -> Option<u64> {
        self.waiting.first().map(|(index, _)| *index)
    }

    pub(super) fn is_full(&self) -> bool {
        self.waiting.len() >= WAITING_MAX
    }

    /// All that is not yet out, each subject's in order.
    pub(super) fn unsent(&self) -> Vec<Alert> {
        self.queues.values().flatten().cloned().collect()
    }
}

impl Share {
    fn make_ready(&mut self, alert: &Alert) {
        self.ready
            .insert((alert.recent_clears, alert.clears.is_some(), alert.at.index), (alert.rule, alert.gauge));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rules::Moment;

    fn alert(rule: usize, gauge: u32, index: u64, recent_clears: u32) -> Alert {
        let (at, gauge) = (Moment { index, time_ms: 0 }, Some(SensorId(gauge)));
        Alert { rule, gauge, at, clears: None, gauges: Vec::new(), evidence: vec![index], recent_clears }
    }

    #[test]
    fn a_backlog_holds_up_neither_another_rule_nor_a_calm_gauge() {
        let mut outbox = Outbox::default();
        (0..1000).for_each(|index| outbox.push(alert(0, index as u32 % 100, index, 2)));
        let stuck: Vec<_> = std::iter::from_fn(|| outbox.start()).collect();
        let (calm_gauge, other_rule) = (alert(0, 100, 1000, 1), alert(1, 0, 1001, 8));
        outbox.push(calm_gauge.clone());
        outbox.push(other_rule.clone());
        assert_eq!((outbox.start(), outbox.start()), (Some(other_rule), None));
        outbox.sent(&stuck[0]);
        assert_eq!((outbox.start(), outbox.oldest()), (Some(calm_gauge), Some(1)));
    }

    #[test]
    fn one_subject_keeps_the_order_of_the_log_through_a_restart() {
        let alerts = [alert(0, 0, 1, 4), alert(0, 0, 2, 1), alert(0, 0, 3, 2)];
        let (mut before, mut after) = (Outbox::default(), Outbox::default());
        alerts.iter().for_each(|alert| before.push(alert.clone()));
        before.start();
        before.unsent().into_iter().for_each(|alert| after.push(alert));
        for alert in alerts {
            assert_eq!((after.start(), after.start()), (Some(alert.clone()), None));
            after.sent(&alert);
        }
        assert_eq!(after.oldest(), None);
    }
}
