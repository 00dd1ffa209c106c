//! Whether a gauge is surely low: its readings are whole for the window and the hold, and would be low even if each
//! repeat were new. Whatever casts doubt does so as of its log time, since it may have been made that late.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::gauge::Shown;
use crate::history::{Class, Judged};
use crate::window::{Sample, Series};
use crate::{LAG_MS, Millionths, Rule, SLACK_MS, Take, Vote};

/// A backlog from a clock that is further ahead than this would not run through the present.
const BACKLOG_MS_MAX: i64 = 24 * 3_600_000;
/// No working clock gains or loses more of the time that passes.
const DRIFT_ONE_IN: i64 = 500;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Calm {
    /// The readings since dates last stepped back, and the newest of them.
    ordered: Series,
    newest: Option<Sample>,
    /// By log time: repeats, and readings that share a moment with the newest.
    doubted: Series,
    /// The last reading, if it was a repeat that the next may show to be history, and how the last run began.
    repeat: Option<Judged>,
    run_began: Option<(i64, i64)>,
    /// Whether the run before that began so too.
    pub(crate) is_habit: bool,
    /// The log times of the last new reading that did not follow the one before, of the last that went back, and of
    /// the last reading that was not surely low.
    disordered: Option<i64>,
    went_back: Option<i64>,
    wet: i64,
    /// The first and the last log time of the newest readings that came in order, in time, and low, and how far the
    /// first was dated ahead of its log time.
    dry: Option<(i64, i64, i64)>,
    /// Readings that are dated before these may be older than one that is lost, or than one that was not low.
    whole_from: i64,
    down_from: i64,
    /// The log time of a gap, until a reading is dated near it.
    lost: Option<i64>,
    /// The date of a misdated reading that was not low, and until when its gauge's clock may still be that far ahead.
    ahead: Option<(i64, i64)>,
    whole_since: Option<i64>,
    down_since: Option<i64>,
    pub(crate) is_low: bool,
}

/// What shows that a gauge has been low for long enough.
#[derive(PartialEq)]
enum Down {
    ByDates,
    ByLogTime,
}

impl Calm {
    /// Takes a reading, and returns how far it shows the gauge to have come down. `crest` is the date of the last flood.
    pub(crate) fn take(
        &mut self,
        rule: &Rule,
        it: &Judged,
        is_high: bool,
        crest: i64,
        step_max: i64,
    ) -> Option<Shown> {
        if self.is_in_run(rule, it) {
            return None;
        }
        let step = self.newest.map_or(i64::MAX, |newest| it.sample.at - newest.at);
        let is_repeat = it.is_repeat();
        if !is_repeat && (it.class == Class::Stray || step <= 0) {
            self.disordered = Some(it.logged);
            if it.class == Class::Stray || step < 0 {
                self.went_back = Some(it.logged);
            }
        }
        self.is_low &= !is_high;
        if is_repeat || (-rule.bucket_ms()..=0).contains(&step) {
            self.doubt(rule, it, false);
            return None;
        }
        self.extend(rule, it, step, step_max);
        // Readings from before the flood that come at the speed of life look just like those of a clock that was set back.
        let may_be_older = it.sample.at - crest <= rule.window_ms + rule.hold_ms && rule.version >= 4;
        if self.weigh(rule, it, is_high)? == Down::ByLogTime && may_be_older {
            return Some(Shown::Ebbed);
        }
        self.is_low = true;
        let window = self.ordered.window(rule, it.sample);
        Some(Shown::Low(Vote { figure: window.figure(), evidence: window.evidence() }))
    }

    /// Takes word that a reading is lost. It may have been made just now, but that casts no doubt on an old file that
    /// is read in order, until its dates near the present.
    pub(crate) fn gap(&mut self, rule: &Rule, logged: i64) {
        self.lose_until(if self.is_orderly(rule, logged) { 0 } else { logged });
        self.wet = logged;
        self.lost = Some(logged);
    }

    /// Takes word that readings of any time up to this one may be missing.
    pub(crate) fn lose_until(&mut self, logged: i64) {
        self.break_off();
        self.whole_from = self.whole_from.max(logged);
        self.wet = logged;
    }

    /// Takes word that the next reading does not follow on from the last.
    pub(crate) fn skip(&mut self, rule: &Rule, logged: i64) {
        self.break_off();
        if rule.window_ms + rule.hold_ms > 0 {
            self.wet = logged;
        }
    }

    /// Whether it is low, with a reading from `silent_after` before this date or later.
    pub(crate) fn is_low_at(&self, rule: &Rule, date: i64) -> bool {
        self.is_low
            && self.repeat.is_none()
            && self.newest.is_some_and(|it| date - it.at <= rule.silent_after_ms)
    }

    pub(crate) fn newest_date(&self) -> Option<i64> {
        self.newest.map(|it| it.at)
    }

    fn break_off(&mut self) {
        self.whole_since = None;
        self.down_since = None;
        self.dry = None;
        self.is_low = false;
    }

    pub(crate) fn is_orderly(&self, rule: &Rule, logged: i64) -> bool {
        self.disordered.is_none_or(|then| logged - then > rule.reach_ms())
    }

    /// Repeats that come at once and in their first order, from a gauge with a good clock, are a logger's history.
    /// Only those at its two ends may be new readings that look alike.
    fn is_in_run(&mut self, rule: &Rule, it: &Judged) -> bool {
        let is_orderly = self.is_orderly(rule, it.logged);
        let continues = is_orderly && it.class == Class::Repeat { continues: true };
        if let Some(last) = self.repeat.take() {
            let print = (last.sample.at, last.sample.value);
            let was_in_run = last.class == Class::Repeat { continues: true };
            // A logger that sends all its history begins with the same reading each time.
            if continues && !was_in_run {
                self.is_habit = self.run_began.replace(print) == Some(print);
            }
            let is_history = continues && (was_in_run || self.is_habit);
            if !is_history {
                self.doubt(rule, &last, continues || was_in_run);
            }
        }
        let is_old = self.newest.is_some_and(|newest| it.sample.at < newest.at);
        if continues && !is_old {
            self.doubt(rule, it, true);
        } else if is_orderly && is_old && it.is_repeat() {
            self.repeat = Some(*it);
        }
        continues || self.repeat.is_some()
    }

    /// Allows for a reading to have been made just now. Of the ends of runs, the window's largest rain counts twice.
    fn doubt(&mut self, rule: &Rule, it: &Judged, ends_run: bool) {
        let newest = self.newest.unwrap_or(it.sample);
        let mut sample = Sample { at: it.logged, ..it.sample };
        if rule.take == Take::Sum {
            sample.value = if ends_run { 0 } else { sample.value.max(0) };
        }
        let bucket = self.doubted.add(rule, sample);
        bucket.unsure = bucket.unsure.max(it.sample.value - sample.value);
        self.doubted.forget_before(it.logged - rule.window_ms - rule.silent_after_ms.min(8 * rule.window_ms));
        // Any of the readings since the newest in order may have been the last.
        let top = Sample { value: newest.value.max(it.sample.value), ..newest };
        self.newest = self.newest.and(Some(top));
        let most = self.most(rule, top, it.logged);
        self.is_low &= most <= rule.above;
        if most > rule.clear() {
            self.note_wet(rule, it, rule.take != Take::Latest || it.sample.value > rule.clear().0);
        }
    }

    /// Adds a new reading, which is dated `step` after the newest.
    fn extend(&mut self, rule: &Rule, it: &Judged, step: i64, step_max: i64) {
        if let Some(lost) = self.lost.take_if(|lost| it.sample.at >= *lost - rule.reach_ms()) {
            self.whole_from = self.whole_from.max(lost);
            self.break_off();
        }
        if step < 0 || it.class == Class::Stray {
            // No date so far can be trusted. Without a window, only those of readings that were not low matter.
            let doubtful_until = if rule.take == Take::Latest { self.wet } else { it.logged };
            self.whole_from = self.whole_from.max(doubtful_until + LAG_MS + 1);
        }
        if step < 0 {
            self.ordered.clear();
        }
        if step < 0 || step > step_max {
            self.skip(rule, it.logged);
        }
        self.ordered.add(rule, it.sample).follows_gap |= self.whole_since.is_none();
        self.ordered.forget_before(it.sample.at - rule.window_ms);
        self.newest = Some(it.sample);
        if it.sample.at >= self.whole_from {
            self.whole_since.get_or_insert(it.sample.at);
        }
    }

    /// Whether the newest reading shows that the gauge has been down for the hold.
    fn weigh(&mut self, rule: &Rule, it: &Judged, is_high: bool) -> Option<Down> {
        let (date, most) = (it.sample.at, self.most(rule, it.sample, it.logged));
        self.is_low &= most <= rule.above;
        if most > rule.clear() || is_high {
            // Equal dates put no live reading out of place. But a backlog outlasts the memory of which ones were alike.
            let doubted_at = if it.is_timely() { self.went_back } else { self.disordered };
            self.note_wet(rule, it, doubted_at.is_some_and(|then| it.logged - then <= rule.reach_ms()));
            return None;
        }
        let is_long_dry = self.stay_dry(rule, it);
        if self.may_be_backlog(rule, it) {
            return None;
        }
        let is_whole = self.whole_since.is_some_and(|since| date - since >= rule.window_ms);
        let is_held =
            is_whole && date >= self.down_from && date - *self.down_since.get_or_insert(date) >= rule.hold_ms;
        (is_held && it.class == Class::Sound)
            .then_some(Down::ByDates)
            .or(is_long_dry.then_some(Down::ByLogTime))
    }

    /// Takes a low reading, and returns whether they have come for long enough by log time. A clock that stays wrong
    /// must not hold an alert for ever, or the next flood would have none. It keeps pace with log time, which a backlog
    /// from before the flood does not. Uploads can be late, so the pace is that of the promptest.
    fn stay_dry(&mut self, rule: &Rule, it: &Judged) -> bool {
        let (lead, enough) = (it.sample.at - it.logged, rule.window_ms + rule.hold_ms + rule.silent_after_ms);
        let slack = SLACK_MS.min(rule.silent_after_ms) + enough / DRIFT_ONE_IN;
        let keeps_pace = |first: i64| (lead - first).abs() <= slack;
        let goes_on = |&(since, last, first): &(i64, i64, i64)| {
            it.logged - last <= rule.silent_after_ms
                && (keeps_pace(first) || lead < first && it.logged - since <= 2 * enough)
        };
        let (since, _, first) = self.dry.filter(goes_on).unwrap_or((it.logged, 0, lead));
        self.dry = Some((since, it.logged, first));
        keeps_pace(first) && it.logged - since > enough
    }

    fn note_wet(&mut self, rule: &Rule, it: &Judged, may_be_misplaced: bool) {
        self.down_since = None;
        self.dry = None;
        self.wet = it.logged;
        if may_be_misplaced {
            self.down_from = self.down_from.max(it.logged + LAG_MS + 1);
        }
        if it.class == Class::Misdated {
            self.ahead = Some((it.sample.at, it.logged + SLACK_MS + rule.silent_after_ms));
        }
    }

    /// A clock that is still ahead has old readings that bear the present time. But then more of the flood's come,
    /// or else a backlog, which does not keep pace with log time.
    fn may_be_backlog(&mut self, rule: &Rule, it: &Judged) -> bool {
        let Some((flood, until)) = self.ahead.as_mut().filter(|(flood, _)| it.sample.at < *flood) else {
            return false;
        };
        if !it.is_timely() && *flood - it.logged < BACKLOG_MS_MAX {
            *until = it.logged + SLACK_MS + rule.silent_after_ms;
        }
        it.logged <= *until
    }

    /// The highest that the figure can be.
    fn most(&self, rule: &Rule, newest: Sample, logged: i64) -> Millionths {
        let window = self.ordered.window(rule, newest);
        let (start, last) = (window.reaches(), Sample { at: i64::MAX, ..newest });
        let doubted = self.doubted.tail(rule, start - (newest.at - logged).max(0) - LAG_MS, last);
        if doubted.is_empty() {
            return window.figure();
        }
        let ordered = self.ordered.tail(rule, start, last).figure();
        match rule.take {
            Take::Sum => Millionths(
                ordered
                    .0
                    .saturating_add(doubted.figure().0)
                    .saturating_add(doubted.unsure().saturating_mul(2)),
            ),
            Take::Latest | Take::Rise | Take::Silence => ordered.max(doubted.figure()),
        }
    }
}
