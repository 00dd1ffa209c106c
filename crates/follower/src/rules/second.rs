//! The documents of the second rules, which came between [the first](super::earlier) and the present ones. Only
//! `verify` needs them. They gave a late reading its own place, and kept one other window after a jump back.

use std::collections::BTreeMap;
use std::mem::{swap, take};

use tidewatch_proof::SensorId;

use super::window::{Figure, Window, bucket_ms};
use super::{Alert, Millionths, Moment, Rule, RuleMemory, Take};

#[derive(Default)]
pub(super) struct SecondRule {
    /// Each gauge's window, and since when its figure has been at or below the clearing level.
    gauges: BTreeMap<SensorId, (SecondWindow, Option<u64>)>,
    /// Which gauges are high and low. From there to a document, the rules have not changed.
    pub(super) memory: RuleMemory,
}

#[derive(Default)]
struct SecondWindow {
    window: Window,
    /// The one that a jump back left, and then for a window's length the one with the lower figure.
    left: Option<Box<SecondWindow>>,
    /// It is not whole until its length after this.
    resumed_ms: u64,
    /// By bucket: late rain that it may hold already.
    copies: BTreeMap<u64, i64>,
}

impl SecondRule {
    pub(super) fn break_off(&mut self, sensor: SensorId) {
        self.gauges.entry(sensor).or_default().0.window.unbroken_since = None;
        self.memory.low.remove(&sensor);
    }

    pub(super) fn read(
        &mut self,
        place: usize,
        rule: &Rule,
        sensor: SensorId,
        at: Moment,
        value: Millionths,
    ) -> Option<Alert> {
        let ((it, down_since), memory) = (self.gauges.entry(sensor).or_default(), &mut self.memory);
        let last_ms = it.window.newest_ms();
        let (Figure { least, most, evidence }, follows_on) = it.push(rule, at, value)?;
        let newest_ms = it.window.newest_ms();
        let high = memory.high.get(&sensor);
        let resumes = high.is_some_and(|high| last_ms < high.until_ms && high.until_ms <= at.time_ms);
        if resumes {
            it.resumed_ms = it.resumed_ms.max(newest_ms);
        }
        if !follows_on || resumes || most > rule.above {
            memory.low.remove(&sensor);
            *down_since = None;
        }
        let is_whole = |since: u64| newest_ms.saturating_sub(since.max(it.resumed_ms)) >= rule.window_ms;
        let is_sure = it.window.unbroken_since.is_some_and(is_whole) && at.time_ms == newest_ms;
        *down_since = down_since.or(Some(at.time_ms)).filter(|_| is_sure && most <= rule.clear());
        let (subject, gauges) = (rule.agree.is_none().then_some(sensor), vec![(sensor, least)]);
        let alert = Alert { rule: place, gauge: subject, at, clears: None, gauges, evidence };

        if down_since.is_some_and(|since| at.time_ms.saturating_sub(since) >= rule.hold_ms) {
            memory.low.insert(sensor);
            return memory.come_down(rule, sensor, alert, 0);
        }
        let raised = (least > rule.above).then(|| memory.go_up(rule, sensor, alert)).flatten();
        if let Some(high) =
            memory.high.get_mut(&sensor).filter(|it| most > rule.clear() && !it.is_history(at))
        {
            high.until_ms = at.time_ms;
        }
        raised
    }
}

impl SecondWindow {
    /// Returns the figure, unless it is an older level that is known, and whether no reading is missing before it.
    fn push(&mut self, rule: &Rule, at: Moment, value: Millionths) -> Option<(Figure, bool)> {
        let newest_ms = self.window.newest_ms();
        let is_known = at.time_ms < newest_ms && self.window.shows(at, value);
        if is_known && rule.take != Take::Sum {
            return None;
        }
        let back_ms = if is_known { 0 } else { newest_ms.saturating_sub(at.time_ms) };
        if back_ms > rule.silent_after_ms || rule.take != Take::Latest && back_ms > rule.window_ms {
            let (earlier, left) = (self.left.take(), Box::new(take(self)));
            if back_ms <= rule.silent_after_ms {
                self.resumed_ms = newest_ms.saturating_add(rule.silent_after_ms);
            }
            self.left = earlier.filter(|earlier| earlier.window.newest_ms() > newest_ms).or(Some(left));
        } else if back_ms > bucket_ms(rule) && self.resumed_ms <= newest_ms {
            self.resumed_ms = u64::MAX;
        } else if at.time_ms > newest_ms && self.resumed_ms == u64::MAX {
            self.resumed_ms = at.time_ms;
        }
        let reached_ms = self.window.newest_ms().max(at.time_ms);
        let Some(mut left) = self.left.take_if(|left| left.window.newest_ms() <= reached_ms) else {
            return Some(self.add(rule, at, value));
        };
        let is_back = left.window.newest_ms() > self.window.newest_ms();
        let resumed_ms = if is_back { at.time_ms } else { self.resumed_ms };
        left.window.unbroken_since = self.window.unbroken_since.and(left.window.unbroken_since);
        let (mut ours, mut theirs) = (self.add(rule, at, value), left.add(rule, at, value));
        if theirs.0.least >= ours.0.least {
            swap(self, &mut left);
            swap(&mut ours, &mut theirs);
        }
        (self.resumed_ms, self.left) =
            (resumed_ms, (reached_ms.saturating_sub(resumed_ms) < rule.window_ms).then_some(left));
        Some((ours.0.or_higher(Some(theirs.0)), ours.1 && !is_back))
    }

    fn add(&mut self, rule: &Rule, at: Moment, value: Millionths) -> (Figure, bool) {
        let follows_on = self.window.unbroken_since.is_some()
            && at.time_ms.saturating_sub(self.window.newest_ms()) <= rule.silent_after_ms;
        let mut figure = self.window.add_anywhere(rule, at, value, &mut self.copies);
        figure.most.0 = self.copies.values().copied().fold(figure.most.0, i64::saturating_add);
        (figure, follows_on)
    }
}
