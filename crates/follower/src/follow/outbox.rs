//! Alerts whose CAP documents are not yet out, and how many each subject may have.
//!
//! A stolen key can cross a threshold thousands of times a second. So each subject has an allowance of documents,
//! and beyond it the newest change takes the place of the one that waits. The calmest subject goes first. None of
//! this touches the state that gates act on.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::SensorId;

use crate::rules::Alert;

/// The documents that a subject may have at once, and the most of its files that are kept.
const ALLOWANCE: usize = 256;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Outbox {
    /// By a rule's place in its file, and the gauge unless the rule is one of agreement.
    subjects: BTreeMap<(usize, Option<SensorId>), Subject>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Subject {
    /// Oldest first, each with the number of changes that were left out before it.
    waiting: VecDeque<(Alert, u64)>,
    /// Whether the first of those is being sent.
    #[borsh(skip)]
    is_sending: bool,
    spent: usize,
    /// The indices of its newest documents.
    sent: VecDeque<u64>,
}

pub(super) struct Delivery {
    pub(super) alert: Alert,
    pub(super) left_out: u64,
    /// The index of the document whose file must make room.
    pub(super) replaces: Option<u64>,
}

impl Outbox {
    pub(super) fn push(&mut self, alert: Alert) {
        let subject = self.subjects.entry((alert.rule, alert.gauge)).or_default();
        let is_over = subject.spent + subject.waiting.len() > ALLOWANCE;
        let left_out = subject.waiting.pop_back_if(|_| is_over).map_or(0, |(_, earlier)| earlier + 1);
        subject.waiting.push_back((alert, left_out));
    }

    /// A document that may be sent now. It stays in the outbox until it is [`sent`](Self::sent).
    pub(super) fn start(&mut self) -> Option<Delivery> {
        let is_ready = |it: &&mut Subject| !it.is_sending && !it.waiting.is_empty() && it.spent < ALLOWANCE;
        let ready = self.subjects.values_mut().filter(is_ready);
        let subject = ready.min_by_key(|subject| subject.spent + subject.waiting.len())?;
        subject.is_sending = true;
        let (alert, left_out) = subject.waiting[0].clone();
        let replaces = subject.sent.front().copied().filter(|_| subject.sent.len() == ALLOWANCE);
        Some(Delivery { alert, left_out, replaces })
    }

    pub(super) fn sent(&mut self, alert: &Alert) {
        let subject = self.subjects.entry((alert.rule, alert.gauge)).or_default();
        (subject.is_sending, subject.spent) = (false, subject.spent + 1);
        subject.waiting.pop_front();
        subject.sent.push_back(alert.at.index);
        subject.sent.drain(..subject.sent.len().saturating_sub(ALLOWANCE));
    }

    /// Allows each subject one more document.
    pub(super) fn refill(&mut self) {
        self.subjects.values_mut().for_each(|subject| subject.spent = subject.spent.saturating_sub(1));
    }
}

#[test]
fn a_flapping_gauge_waits_for_a_calm_one_and_ends_on_its_newest_change_with_no_more_files() {
    let mut outbox = Outbox::default();
    for (rule, index) in (0..1_000).map(|index| (0, index)).chain([(1, 1_000)]) {
        let at = crate::rules::Moment { index, time_ms: 0 };
        outbox.push(Alert { rule, gauge: None, at, clears: None, gauges: vec![], evidence: vec![] });
    }
    let send = |outbox: &mut Outbox| outbox.start().inspect(|it| outbox.sent(&it.alert));
    let sent = std::iter::from_fn(|| send(&mut outbox)).map(|it| it.alert.at.index);
    assert!(sent.eq([1_000].into_iter().chain(0..256)));
    outbox.refill();
    let last = send(&mut outbox).unwrap();
    assert_eq!((last.alert.at.index, last.left_out, last.replaces), (999, 743, Some(0)));
}

#[test]
fn one_subject_keeps_the_order_of_the_log_with_a_document_in_flight_and_through_a_restart() {
    let mut before = Outbox::default();
    for index in 1..=3 {
        let at = crate::rules::Moment { index, time_ms: 0 };
        before.push(Alert { rule: 0, gauge: None, at, clears: None, gauges: vec![], evidence: vec![] });
    }
    assert_eq!((before.start().is_some(), before.start().is_some()), (true, false));
    let mut after: Outbox = borsh::from_slice(&borsh::to_vec(&before).unwrap()).unwrap();
    for index in 1..=3 {
        let alert = after.start().unwrap().alert;
        assert_eq!((alert.at.index, after.start().is_some()), (index, false));
        after.sent(&alert);
    }
    assert!(after.start().is_none());
}
