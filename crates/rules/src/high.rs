//! Whether a reading shows its gauge high. Each new one is tested twice: at its date, and as it came.
//!
//! The first finds a flood in a backlog of any order, and the second one under a wrong clock. They differ only where a
//! date is doubtful. As readings came, the step to or from such a date counts as the log time that it took.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::order::{LEVEL_BYTES, Order, Row};
use crate::recent::Recent;
use crate::rule::Terms;
use crate::window::{BUCKETS, Past, Sample, Series};
use crate::{LAG_MS, SLACK_MS, Take, Vote, WRONG_MS_MAX};

/// The buckets by date: those of the newest window, of a late reading's, and of one on either side of that.
const ROOM: usize = 4 * (BUCKETS + 3);
/// A step of ten years is that of a clock which has lost its power, and begun again at 1970 or 2000.
const RESET_MS_MIN: i64 = 3_652 * 24 * 3_600_000;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct High {
    pub(crate) as_they_came: Series,
    /// It is `None` for as long as it would be the same, which halves the memory of an orderly gauge.
    by_date: Option<Series>,
    /// The older buckets by date, while readings come in order.
    past: Past,
    /// What is added to a date in `as_they_came`.
    shift: i64,
    /// The last reading that counted, how many of its date have, and how many of that date have now come in a row.
    last: Option<Row>,
    tips: u32,
    in_a_row: u32,
    went_back: bool,
    /// Whether the last was logged one period after the one before it.
    was_due: bool,
    /// A correction that has come since.
    correction: Option<Row>,
    pub(crate) follows_gap: bool,
    /// The first and the last date of any flood.
    floods: Option<(i64, i64)>,
    /// Its last high levels, which calm ones do not push out, and the latest date among those that it has forgotten.
    highs: Recent,
    highs_forgotten_until: Option<i64>,
    leap: Option<Leap>,
}

/// A step to dates that are ahead of log time. Either the clock has jumped or the valley was down, and the next log time tells.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct Leap {
    /// The times of the reading behind the step.
    date: i64,
    logged: i64,
    /// The flood that there has been if it was the clock.
    flood: Option<Vote>,
}

impl High {
    /// Whether a reading counts as new. One that looks like a copy does if its clock keeps pace with log time, as a clock
    /// does that was set back, or if it is a further tip of a bucket within one timestamp.
    pub(crate) fn admits(&mut self, terms: Terms<'_>, it: &Row, order: &Order) -> bool {
        let (date, before) = (it.date(), self.last.unwrap_or(*it));
        self.past.unpack_for(date, self.by_date.as_mut().unwrap_or(&mut self.as_they_came));
        let is_known = || match it.sample.value {
            level if terms.rule.take == Take::Latest && level > terms.limits.above.0 => {
                let is_in_flood = self.floods.is_some_and(|it| it.0 <= date);
                is_in_flood && Some(date) <= self.highs_forgotten_until
                    || self.highs.values_at(date).any(|it| it == level)
            }
            _ => self.floods.is_some_and(|it| (it.0..=it.1).contains(&date)) || self.by_date().spans(date),
        };
        let may_be_copy = it.is_copy || it.is_late && Some(date) <= order.forgotten_until && is_known();
        self.in_a_row = if date == before.date() { self.in_a_row.saturating_add(1) } else { 0 };
        let is_new = !may_be_copy || self.in_a_row > self.tips || it.keeps_pace_with(&before);
        if is_new {
            self.tips = if date == before.date() { self.tips.saturating_add(1) } else { 1 };
            self.in_a_row = self.tips;
        }
        is_new
    }

    /// Takes a new reading. If it shows a flood, returns the figure, and the date at which its last high window ends.
    pub(crate) fn take(&mut self, terms: Terms<'_>, it: &Row, fronts: [i64; 2]) -> Option<(Vote, i64)> {
        let (rule, sample, before) = (terms.rule, it.sample, self.last.replace(*it));
        let flood = if rule.take == Take::Latest {
            let window = self.by_date().window(terms, sample);
            let vote = (window.figure() > terms.limits.above).then(|| window.vote())?;
            let forgotten = self.highs.push(sample.at, sample.value, LEVEL_BYTES);
            self.highs_forgotten_until = self.highs_forgotten_until.max(forgotten);
            (vote, sample.at)
        } else {
            let withheld = self.settle_leap(it, before.unwrap_or(*it));
            let placed = self.add(terms, it, before.unwrap_or(*it));
            if let Some(by_date) = &mut self.by_date {
                by_date.keep_near(sample.at, fronts, ROOM);
            }
            // A clock that gains can widen the newest window.
            let widest = BUCKETS + 3 + (2 * SLACK_MS / rule.bucket_ms()).min(2 * BUCKETS as i64) as usize;
            self.as_they_came.keep_last(if self.by_date.is_some() { widest } else { ROOM });
            self.past.pack_behind(
                sample.at,
                self.by_date.as_mut().unwrap_or(&mut self.as_they_came),
                widest..ROOM,
            );
            let flood = self.test(terms, sample, placed);
            flood.or(withheld.map(|vote| (vote, sample.at)))?
        };
        let (first, last) = self.floods.unwrap_or((sample.at, sample.at));
        self.floods = Some((first.min(sample.at), last.max(sample.at)));
        Some(flood)
    }

    /// A reading under the date that it has in `as_they_came`.
    pub(crate) fn placed(&self, sample: Sample) -> Sample {
        Sample { at: sample.at + self.shift, ..sample }
    }

    fn by_date(&self) -> &Series {
        self.by_date.as_ref().unwrap_or(&self.as_they_came)
    }

    /// If log time has borne a leap out, the readings came as they are dated. If it has belied it, returns any flood.
    fn settle_leap(&mut self, it: &Row, before: Row) -> Option<Vote> {
        let leap = self.leap.take_if(|leap| it.logged > leap.logged + LAG_MS)?;
        if leap.date > it.logged + SLACK_MS {
            return leap.flood;
        }
        (self.as_they_came, self.shift) = (self.by_date().until(before.date()), 0);
        None
    }

    /// Returns its place among the readings as they came, unless it is a correction.
    fn add(&mut self, terms: Terms<'_>, it: &Row, before: Row) -> Option<Sample> {
        let (rule, sample, follows_gap) = (terms.rule, it.sample, std::mem::take(&mut self.follows_gap));
        let (step, skipped) = (sample.at - before.date(), skipped_ms(terms, it, &before));
        // Rain under a known date replaces what that had, unless it is a further tip.
        let is_tip = step == 0 && it.earlier.is_some() && terms.is_tip(it);
        let replaced = it.earlier.filter(|_| rule.take == Take::Sum && !is_tip);
        let tip = (is_tip && rule.take == Take::Sum).then_some(if it.is_copy { sample.value } else { 0 });
        if step < 0 || skipped != 0 || it.is_late != before.is_late {
            self.by_date.get_or_insert_with(|| self.as_they_came.clone());
        }
        if let Some(by_date) = &mut self.by_date {
            let held = replaced.filter(|_| by_date.spans(sample.at));
            by_date.add(rule, sample, follows_gap).amend(held, tip);
        }
        // Rows that keep pace with log time are no corrections, but those of a clock that was set back.
        let previous = self.correction.take().unwrap_or(before);
        if replaced.is_some() && it.is_late && step != 0 && !it.keeps_pace_with(&previous) {
            (self.last, self.correction) = (Some(before), Some(*it));
            let placed = self.placed(sample);
            if self.as_they_came.spans(placed.at) {
                self.as_they_came.add(rule, placed, false).amend(replaced, None);
            }
            return None;
        }
        self.shift -= skipped;
        if skipped > 0
            && it.is_ahead
            && before.date() <= it.logged + SLACK_MS
            && may_follow_outage(terms, it, &before)
        {
            self.leap.get_or_insert(Leap { date: sample.at, logged: it.logged, flood: None });
        }
        // Rows that each come when one is due are the gauge's next, whatever their dates.
        let is_due = terms.is_one_period(it.logged - before.logged);
        if !(std::mem::replace(&mut self.was_due, is_due) && is_due) && self.is_history(terms, it, &before) {
            (self.as_they_came, self.shift) = Default::default();
        }
        if step != 0 {
            self.went_back = step < 0;
        }
        let placed = self.placed(sample);
        self.as_they_came.add(rule, placed, follows_gap).amend(replaced.filter(|_| step == 0), tip);
        Some(placed)
    }

    /// Whether the step between two readings is one through a backlog, which only its dates can sort.
    fn is_history(&self, terms: Terms<'_>, it: &Row, before: &Row) -> bool {
        let (rule, step) = (terms.rule, it.date() - before.date());
        // A level from hours ago may be the top of a rise, but the river has not risen from it.
        let is_return = rule.take == Take::Rise && step > rule.window_ms.max(terms.patience_ms());
        let is_far = (step.abs() > WRONG_MS_MAX || is_return) && step.abs() < RESET_MS_MIN;
        step < 0 && self.went_back || it.is_late != before.is_late && is_far
    }

    /// Tests each window that the reading is in, but for later ones that were high without it.
    fn test(&mut self, terms: Terms<'_>, sample: Sample, placed: Option<Sample>) -> Option<(Vote, i64)> {
        let mut came = placed.map(|placed| (sample.at, self.as_they_came.window(terms, placed)));
        if let Some(leap) = &mut self.leap
            && let Some((_, window)) = came.take()
        {
            leap.flood = leap
                .flood
                .take()
                .or_else(|| (window.least_figure() > terms.limits.above).then(|| window.vote()));
        }
        let dated = self.by_date.iter().flat_map(|series| {
            // In a backlog that comes newest first, what came earlier under the same date was made later.
            let later = series.ends_from(terms.rule, sample.at + i64::from(!self.went_back));
            later.chain([sample]).map(|end| (end.at, series.window(terms, end)))
        });
        let figures = came.into_iter().chain(dated).map(|(end, window)| (window.least_figure(), end, window));
        let high = Vec::from_iter(figures.filter(|(figure, ..)| *figure > terms.limits.above));
        let vote = high.iter().max_by_key(|(figure, ..)| *figure)?.2.vote();
        let ends = Vec::from_iter(high.iter().map(|(_, end, _)| *end));
        for &end in &ends {
            self.by_date.as_mut().unwrap_or(&mut self.as_they_came).mark_high(end);
        }
        Some((vote, ends.into_iter().fold(sample.at, i64::max)))
    }
}

/// A valley that was down would not have logged a reading just when it was due. A gauge with no period has no such time,
/// and its next reading may be far off, so its alert does not wait.
fn may_follow_outage(terms: Terms<'_>, it: &Row, before: &Row) -> bool {
    match terms.period_ms {
        Some(ms) => ms < SLACK_MS || (it.logged - before.logged - ms).abs() > LAG_MS,
        None => !terms.are_stated(),
    }
}

/// By how much a doubtful step between dates exceeds the log time that it took, or one period if that is more. It is in
/// whole buckets, so that followers agree on those whether or not they have seen the step.
fn skipped_ms(terms: Terms<'_>, it: &Row, before: &Row) -> i64 {
    let (step, elapsed) = (it.date() - before.date(), (it.logged - before.logged).max(0));
    let is_long = step > terms.rule.window_ms.max(terms.patience_ms());
    let is_doubtful = step < 0
        || (it.is_ahead, it.is_late) != (before.is_ahead, before.is_late) && elapsed > 0
        || is_long && !(it.is_in_order() && before.is_in_order());
    let (took, bucket_ms) = (elapsed.max(terms.period_ms.unwrap_or(0)), terms.rule.bucket_ms());
    let skipped = if step < 0 { step - took } else { (step - took).max(0) };
    if is_doubtful { skipped.div_euclid(bucket_ms) * bucket_ms } else { 0 }
}
