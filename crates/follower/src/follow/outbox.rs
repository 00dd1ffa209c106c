//! Alerts whose CAP documents are not yet out, and how many each subject may have.
//!
//! A stolen key can cross a threshold thousands of times a second. So each subject has an allowance of documents,
//! and beyond it the newest change takes the place of the one that waits. An all-clear stays if its alert is out.
//! Rules take turns, and in each the calmest subject goes first. None of this touches the state that gates act on.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::SensorId;
use tidewatch_rules::{Moment, Rule};

use super::wordings::Wordings;
use crate::cap::Draft;
use crate::succession::Used;

/// The documents that a subject may have at once, and the most of its files that are kept.
pub(super) const ALLOWANCE: usize = 256;

#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Outbox {
    /// By a rule's name, and the gauge unless the rule is one of agreement.
    pub(super) subjects: BTreeMap<(String, Option<SensorId>), Subject>,
    /// The rule that had the last turn.
    #[borsh(skip)]
    last_rule: String,
}

#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Subject {
    /// Oldest first, each with the number of changes that were left out before it.
    pub(super) waiting: VecDeque<(Draft, u64)>,
    /// Whether the first of those is being sent.
    #[borsh(skip)]
    pub(super) is_sending: bool,
    /// Whether it may borrow one document from the next refill, so that an all-clear is not left last in a flood.
    #[borsh(skip)]
    pub(super) may_borrow: bool,
    pub(super) spent: usize,
    /// The places of its newest documents.
    pub(super) sent: VecDeque<u64>,
}

pub(super) struct Delivery {
    pub(super) draft: Draft,
    pub(super) left_out: u64,
    /// The document whose file must make room.
    pub(super) replaces: Option<Moment>,
}

impl Subject {
    /// Whether the last that waits is being sent, or ends an alert that has gone out or will.
    fn is_last_owed(&self) -> bool {
        let is_told = |at: &Moment| {
            self.sent.contains(&at.place_bits())
                || self.waiting.iter().any(|(it, _)| it.at == *at && it.clears.is_empty())
        };
        self.is_sending && self.waiting.len() == 1
            || self.waiting.back().is_some_and(|(it, _)| it.clears.iter().any(is_told))
    }
}

impl Outbox {
    /// Returns whether it is within the allowance.
    pub(super) fn push(&mut self, draft: Draft) -> bool {
        let subject = self.subjects.entry((draft.rule.clone(), draft.gauge)).or_default();
        let is_over = subject.spent + subject.waiting.len() > ALLOWANCE && !subject.is_last_owed();
        let left_out = subject.waiting.pop_back_if(|_| is_over).map_or(0, |(_, earlier)| earlier + 1);
        subject.waiting.push_back((draft, left_out));
        subject.spent + subject.waiting.len() <= ALLOWANCE
    }

    /// Has a document go out again, before those of its subject that wait.
    pub(super) fn put_back(&mut self, draft: Draft) {
        let subject = self.subjects.entry((draft.rule.clone(), draft.gauge)).or_default();
        if subject.waiting.iter().all(|(it, _)| *it != draft) {
            if let Some(place) = subject.sent.iter().rposition(|it| *it == draft.at.place_bits()) {
                subject.sent.remove(place);
            }
            subject.spent = subject.spent.saturating_sub(1);
            subject.waiting.push_front((draft, 0));
        }
    }

    pub(super) fn drafts(&self) -> impl Iterator<Item = &Draft> {
        self.subjects.values().flat_map(|it| &it.waiting).map(|(draft, _)| draft)
    }

    /// How many wait for each subject.
    pub(super) fn counts(&self) -> BTreeMap<(String, Option<SensorId>), usize> {
        self.subjects.iter().map(|(subject, it)| (subject.clone(), it.waiting.len())).collect()
    }

    /// Those of one subject, oldest first.
    pub(super) fn drafts_of(&self, subject: &(String, Option<SensorId>)) -> impl Iterator<Item = &Draft> {
        self.subjects.get(subject).into_iter().flat_map(|it| &it.waiting).map(|(draft, _)| draft)
    }

    /// The identifiers that a rule's documents have had.
    pub(super) fn used(&self, rule: &str) -> Used {
        let mut used = Used::default();
        for ((_, gauge), it) in self.subjects.iter().filter(|((name, _), _)| name == rule) {
            let sent = it.sent.iter().map(|place| Moment::from_bits(*place, 0));
            sent.chain(it.waiting.iter().map(|(it, _)| it.at)).for_each(|at| used.add(*gauge, at));
        }
        used
    }

    /// A document that may be sent now. It stays in the outbox until it is [`sent`](Self::sent).
    /// One of a rule that is gone may if its wording is known, since a follower that kept up has sent it.
    pub(super) fn start(&mut self, rules: &[Rule], wordings: &Wordings) -> Option<Delivery> {
        let is_ready = |it: &Subject| {
            !it.is_sending && !it.waiting.is_empty() && it.spent < ALLOWANCE + usize::from(it.may_borrow)
        };
        let has_rule = |name: &str| rules.iter().any(|rule| rule.name == name);
        let ready = self.subjects.iter_mut().filter(|((name, _), it)| {
            is_ready(it) && (has_rule(name) || wordings.of(&it.waiting[0].0).is_some())
        });
        let ((name, _), subject) = ready
            .min_by_key(|((name, _), it)| (*name <= self.last_rule, name, it.spent + it.waiting.len()))?;
        self.last_rule.clone_from(name);
        subject.is_sending = true;
        let (draft, left_out) = subject.waiting[0].clone();
        let replaces = subject.sent.front().copied().filter(|_| subject.sent.len() == ALLOWANCE);
        Some(Delivery { draft, left_out, replaces: replaces.map(|place| Moment::from_bits(place, 0)) })
    }

    pub(super) fn sent(&mut self, draft: &Draft) {
        let subject = self.subjects.entry((draft.rule.clone(), draft.gauge)).or_default();
        (subject.is_sending, subject.spent) = (false, subject.spent + 1);
        subject.waiting.pop_front();
        subject.sent.push_back(draft.at.place_bits());
        subject.sent.drain(..subject.sent.len().saturating_sub(ALLOWANCE));
    }

    /// The same for a document that another outbox has rationed already.
    pub(super) fn passed_on(&mut self, draft: &Draft) {
        self.sent(draft);
        self.subjects.entry((draft.rule.clone(), draft.gauge)).or_default().spent = 0;
    }

    /// Allows each subject one more document.
    pub(super) fn refill(&mut self) {
        for it in self.subjects.values_mut() {
            it.spent = it.spent.saturating_sub(1);
            let is_overtaken = it.waiting.len() > 1 && !it.waiting[0].0.clears.is_empty();
            it.may_borrow = is_overtaken && it.spent < ALLOWANCE;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rules() -> Vec<Rule> {
        vec![toml::from_str("name = 'r'\nkind = 'level'\nabove = 1").unwrap()]
    }

    fn draft(gauge: u32, index: u64) -> Draft {
        Draft {
            rule: "r".into(),
            gauge: Some(SensorId(gauge)),
            at: Moment::from_bits(index, 0),
            ..Draft::default()
        }
    }

    #[test]
    fn a_flapping_gauge_waits_for_a_calm_one_and_ends_on_its_newest_change_with_no_more_files() {
        let mut outbox = Outbox::default();
        for (gauge, index) in (0..1_000).map(|index| (0, index)).chain([(1, 1_000)]) {
            outbox.push(draft(gauge, index));
        }
        let send = |outbox: &mut Outbox| {
            outbox.start(&rules(), &Wordings::default()).inspect(|it| outbox.sent(&it.draft))
        };
        let sent = std::iter::from_fn(|| send(&mut outbox)).map(|it| it.draft.at.index);
        assert!(sent.eq([1_000].into_iter().chain(0..256)));
        outbox.refill();
        let last = send(&mut outbox).unwrap();
        assert_eq!(
            (last.draft.at.index, last.left_out, last.replaces.map(|it| it.index)),
            (999, 743, Some(0))
        );
    }

    #[test]
    fn one_rules_alert_waits_for_one_document_of_a_rule_that_has_thousands() {
        let (mut outbox, mut rules) = (Outbox::default(), rules());
        rules.push(toml::from_str("name = 's'\nkind = 'level'\nabove = 1").unwrap());
        (0..4_000).for_each(|gauge| _ = outbox.push(draft(gauge, 1)));
        outbox.push(Draft { rule: "s".into(), ..draft(0, 2) });
        assert_eq!(
            [(); 3].map(|()| outbox.start(&rules, &Wordings::default()).unwrap().draft.rule),
            ["r", "s", "r"]
        );
    }

    #[test]
    fn an_alert_whose_rule_has_gone_is_sent_in_its_own_words() {
        let (mut outbox, roster) =
            (Outbox::default(), tidewatch_proof::Valley::new([1; 32], 4, 4).unwrap().roster);
        let file = "sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'level'\nabove = 1";
        let before =
            Wordings::open(Some(tidewatch_rules::Rules::from_toml(file, &roster).unwrap()), None, &roster);
        outbox.push(draft(0, 1));
        assert!(outbox.start(&[], &Wordings::default()).is_none());
        assert!(outbox.start(&[], &before.succeeded_by(None, outbox.drafts(), &[])).is_some());
    }

    #[test]
    fn each_alert_that_goes_out_has_its_all_clear_within_the_ration_and_none_is_left_last_in_a_flood() {
        for per_minute in 1..8 {
            let (mut outbox, mut index, mut standing, mut count) = (Outbox::default(), 0, Vec::new(), 0);
            for minute in 0..40 {
                let changes = match minute {
                    0 => 300,
                    1..=30 => per_minute,
                    _ => 0,
                };
                for _ in 0..changes {
                    let clears = Vec::from_iter((index % 2 == 1).then(|| Moment::from_bits(index - 1, 0)));
                    outbox.push(Draft { clears, ..draft(0, index) });
                    index += 1;
                }
                outbox.refill();
                let before = count;
                while let Some(Delivery { draft, .. }) = outbox.start(&rules(), &Wordings::default()) {
                    outbox.sent(&draft);
                    standing.retain(|at| !draft.clears.contains(at));
                    standing.extend(draft.clears.is_empty().then_some(draft.at));
                    count += 1;
                }
                assert!(count <= ALLOWANCE + minute + 1);
                assert!(count == before || index % 2 == 0 || !standing.is_empty(), "minute {minute}");
            }
            assert_eq!(standing, [], "{per_minute} changes a minute");
        }
    }

    #[test]
    fn one_subject_keeps_the_order_of_the_log_with_a_document_in_flight_and_through_a_restart() {
        let mut before = Outbox::default();
        for index in 1..=3 {
            before.push(draft(0, index));
        }
        assert_eq!(
            (
                before.start(&rules(), &Wordings::default()).is_some(),
                before.start(&rules(), &Wordings::default()).is_some()
            ),
            (true, false)
        );
        let mut after: Outbox = borsh::from_slice(&borsh::to_vec(&before).unwrap()).unwrap();
        for index in 1..=3 {
            let draft = after.start(&rules(), &Wordings::default()).unwrap().draft;
            assert_eq!(
                (draft.at.index, after.start(&rules(), &Wordings::default()).is_some()),
                (index, false)
            );
            after.sent(&draft);
        }
        assert!(after.start(&rules(), &Wordings::default()).is_none());
    }
}
