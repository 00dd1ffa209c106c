//! The highest that a figure can be, when the log can be read in more than one way.

use borsh::{BorshDeserialize, BorshSerialize};

use super::window::BUCKETS;
use super::{Millionths, Rule, Take};

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Ceiling {
    /// Oldest first: a time, and the most rain that can have fallen from then on, or the lowest level, negated.
    steps: Vec<(u64, i64)>,
    /// The lowest that the last level can be, negated. The river moves on from it until the next reading.
    last: Option<i64>,
    /// How much later than its time here a reading can have been made.
    slack_ms: u64,
}

impl Ceiling {
    /// Takes a reading that is dated no earlier than the others, and returns the highest that its figure can be.
    pub(super) fn add(&mut self, rule: &Rule, time_ms: u64, Millionths(value): Millionths) -> Millionths {
        if rule.take == Take::Latest {
            return Millionths(value);
        }
        self.extend(rule, [(time_ms, value)].into_iter());
        let worst = self.steps.iter().map(|(_, worst)| *worst).max().unwrap_or(0);
        Millionths(if rule.take == Take::Sum { worst } else { worst.saturating_add(value) })
    }

    /// Takes times and values in order, all in one pass: a stolen key can make the rules do so at every reading.
    pub(super) fn extend(&mut self, rule: &Rule, readings: impl Iterator<Item = (u64, i64)>) {
        let known = self.steps.len();
        match rule.take {
            Take::Latest => return,
            Take::Rise => readings.for_each(|(time_ms, level)| {
                let depth = level.saturating_neg();
                let deeper = self.last.unwrap_or(depth).max(depth);
                let is_same_moment = self.steps.last().is_some_and(|last| last.0 == time_ms);
                self.last = Some(if is_same_moment { deeper } else { depth });
                self.steps.push((time_ms, deeper));
            }),
            Take::Sum => {
                self.steps.extend(readings);
                let mut since = 0;
                for (place, (_, rain)) in self.steps.iter_mut().enumerate().rev() {
                    *rain = rain.saturating_add(since);
                    since = if place < known { since } else { *rain };
                }
            }
        }
        let end = self.steps.last().map_or(0, |last| last.0);
        let start = end.saturating_sub(rule.window_ms + self.slack_ms + self.step_ms(rule));
        self.compact(rule);
        self.steps.retain(|(time_ms, _)| *time_ms >= start);
    }

    pub(super) fn shift(&mut self, moved: impl Fn(u64) -> u64) {
        self.steps.iter_mut().for_each(|(time_ms, _)| *time_ms = moved(*time_ms));
    }

    /// Becomes the higher of the two at every time. The other's readings can have been made `slack_ms` later.
    pub(super) fn join(&mut self, rule: &Rule, other: Self, slack_ms: u64) {
        self.slack_ms = self.slack_ms.max(other.slack_ms).max(slack_ms.min(rule.silent_after_ms));
        self.last = self.last.max(other.last);
        self.steps.extend(other.steps);
        self.steps.sort_unstable();
        self.compact(rule);
    }

    /// Makes one of steps that are close in time, with the later time and the worse value.
    fn compact(&mut self, rule: &Rule) {
        let step_ms = self.step_ms(rule);
        self.steps.dedup_by(|later, kept| {
            let is_close = later.0 / step_ms == kept.0 / step_ms;
            if is_close {
                *kept = (later.0, kept.1.max(later.1));
            }
            is_close
        });
    }

    fn step_ms(&self, rule: &Rule) -> u64 {
        (rule.window_ms + self.slack_ms).div_ceil(BUCKETS).max(1)
    }
}
