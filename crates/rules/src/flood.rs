//! Whether a reading shows that its gauge is high. Windows run on dates, so a log without time hides no flood, and
//! one whose time stands still adds nothing up.
//!
//! When dates step back, either a reading is late or the clock was set back. So the figure is taken in both ways:
//! with each reading at its date, and with each following the one before.
//!
//! Near a flood the rules are *wary*: a reading that is out of place is then more likely more flood than history.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::enrolled::Period;
use crate::history::{Class, Judged};
use crate::window::{Sample, Series, Window};
use crate::{Millionths, Rule, SLACK_MS, Take, Vote};

/// A rule has room for this many windows by date, in equal shares for its gauges. Each has room for its newest and for
/// that of a late reading, and at most for one on either side of a late reading too.
const WINDOWS: usize = 1 << 12;
const SHARE: (usize, usize) = (2, 4);
/// Past this many, the two that are closest are taken for one.
const FLOODS_MAX: usize = 16;

/// A time for which a gauge's figure was above the threshold. Its readings raise no alert when they are sent again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Flood {
    from_ms: i64,
    to_ms: i64,
    peak: Millionths,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Detector {
    by_date: Series,
    in_turn: Series,
    /// What is added to a date in `in_turn`.
    shift: i64,
    /// The last reading that counted, how many of its date have, and how many of that date have now come in a row.
    last: Option<Judged>,
    tips: u32,
    in_a_row: u32,
    has_stepped_back: bool,
    /// The log time at which a date last failed to follow the one before.
    muddled_at: Option<i64>,
    pub(crate) follows_gap: bool,
    /// In the order of their dates.
    floods: Vec<Flood>,
}

impl Detector {
    /// Takes a reading. If it shows a flood, returns the figure and the readings behind it.
    pub(crate) fn take(
        &mut self,
        rule: &Rule,
        it: &Judged,
        present: i64,
        period: Period,
        is_wary: bool,
    ) -> Option<Vote> {
        if !self.counts(it, present) {
            return None;
        }
        self.add(rule, it, is_wary);
        let sample = it.sample;
        let turned = Sample { at: sample.at + self.shift, ..sample };
        let windows = rule.share(WINDOWS, sample.index).clamp(SHARE.0, SHARE.1);
        let room = (rule.buckets() + 3) * rule.rough_buckets.map_or(windows, |_| 1);
        self.by_date.keep_near([sample.at, present], if rule.take == Take::Latest { 0 } else { room });
        self.in_turn.forget_before(turned.at - rule.window_ms);

        let peak = |at| self.peak_at(at);
        // Dates that are out of order are too rough to show that some rain fell just before the window.
        let is_rough = self.muddled_at.is_some_and(|then| (0..=rule.window_ms).contains(&(it.logged - then)));
        let sure = |window: &Window<'_>| {
            let edge = window.rain_before_start().filter(|_| is_rough && rule.take == Take::Sum);
            let unsure =
                if is_wary { 0 } else { window.unsure() }.saturating_add(window.doubtful_rain(period));
            Millionths(window.least_figure().0.saturating_add(edge.unwrap_or(0)).saturating_sub(unsure))
        };
        let own = [self.in_turn.window(rule, turned), self.by_date.window(rule, sample)];
        let own = own.into_iter().filter(|window| !it.may_repeat || Some(sure(window)) > peak(sample.at));
        // In a backlog that comes newest first, what came earlier under the same date was made later.
        let later = self.by_date.affected(rule, sample.at, sample.at + i64::from(!self.has_stepped_back));
        let later = later.filter(|later| peak(later.at).is_none());
        let later = later.map(|later| (later.at, self.by_date.window(rule, later)));
        let (at, window) = later.chain(own.map(|it| (sample.at, it))).max_by_key(|(_, it)| sure(it))?;
        let figure = Some(sure(&window)).filter(|figure| *figure > rule.above)?;
        let evidence = window.evidence();
        self.note_flood(rule, at, figure);
        Some(Vote { figure, evidence })
    }

    /// The peak of the flood in which this date lies.
    pub(crate) fn peak_at(&self, at: i64) -> Option<Millionths> {
        self.floods.iter().filter(|it| (it.from_ms..=it.to_ms).contains(&at)).map(|it| it.peak).max()
    }

    /// Whether this reading is the last that counted.
    pub(crate) fn has_counted(&self, sample: Sample) -> bool {
        self.last.is_some_and(|it| it.sample == sample)
    }

    /// The greater of the last reading's two figures.
    pub(crate) fn most(&self, rule: &Rule, sample: Sample) -> Millionths {
        let turned = Sample { at: sample.at + self.shift, ..sample };
        self.in_turn.window(rule, turned).figure().max(self.by_date.window(rule, sample).figure())
    }

    /// Whether a reading is new, or is a repeat that may well be.
    fn counts(&mut self, it: &Judged, present: i64) -> bool {
        let before = self.last.unwrap_or(*it);
        let (step, elapsed) = it.since(&before);
        self.in_a_row = if step == 0 { self.in_a_row.saturating_add(1) } else { 0 };
        // A bucket can tip twice within one timestamp. A clock that has been set back gives the same dates again.
        let is_further_tip = self.in_a_row > self.tips;
        let keeps_pace = step > 0 && elapsed > 0 && (step - elapsed).abs() <= SLACK_MS;
        let counts =
            !it.is_repeat() || is_further_tip || keeps_pace || it.is_timely() && it.sample.at > present;
        if counts {
            self.tips = if step == 0 { self.tips.saturating_add(1) } else { 1 };
            self.in_a_row = self.tips;
        }
        counts
    }

    fn add(&mut self, rule: &Rule, it: &Judged, is_wary: bool) {
        let (sample, before) = (it.sample, self.last.replace(*it));
        if let Some(before) = &before {
            self.turn(rule, before, it, is_wary);
        }
        let last = before.map_or(sample, |it| it.sample);
        let may_be_copy = it.may_repeat || it.is_repeat() && sample.at != last.at;
        let is_held = may_be_copy && rule.take == Take::Sum && self.by_date.may_hold(sample);
        let may_correct = |it: Judged| it.may_correct && rule.take == Take::Sum && rule.version >= 5;
        let doubled = if may_correct(*it) { self.by_date.rain_at(sample.at).min(sample.value) } else { 0 };
        let dated = (!is_held).then(|| self.by_date.add(rule, sample));
        let turned = self.in_turn.add(rule, Sample { at: sample.at + self.shift, ..sample });
        for bucket in dated.into_iter().chain([turned]) {
            bucket.follows_gap |= self.follows_gap;
            // The window's largest such tip may be one reading that was logged twice.
            if it.is_repeat() && (sample.at, sample.value) == (last.at, last.value) && rule.take == Take::Sum
            {
                bucket.unsure = bucket.unsure.max(sample.value);
            } else if it.is_repeat() && sample.at == last.at && before.is_some_and(may_correct) {
                // The old value still stands, so both are tips.
                bucket.unsure = 0;
            }
            // The largest row that has come again with other rain may be a correction.
            bucket.unsure = bucket.unsure.max(doubled);
        }
        self.follows_gap = false;
    }

    /// Closes up one short step back. A second in a row is a backlog that comes newest first, and a long one is history.
    /// But a step to or from a wrong date is neither, and counts as the log time that it took.
    fn turn(&mut self, rule: &Rule, before: &Judged, it: &Judged, is_wary: bool) {
        let (step, elapsed) = it.since(before);
        let is_long = step.abs() > rule.window_ms.max(rule.silent_after_ms);
        let count = |class| [before, it].iter().filter(|it| it.class == class).count();
        let (ahead, is_live) = (count(Class::Misdated), before.is_timely() || it.is_timely());
        let is_wrong = match (is_wary, elapsed > 0) {
            (false, is_later) => is_later && ahead > 0 && (is_live || is_long && rule.version >= 4),
            (true, true) => ahead > 0 || count(Class::Stray) > 0 && (is_live || is_long),
            (true, false) => ahead == 1 && is_long,
        };
        let is_silence = step > 0 && count(Class::Sound) == 2 && rule.take == Take::Sum && rule.version >= 6;
        let in_buckets = |ms: i64| ms.div_euclid(rule.bucket_ms()) * rule.bucket_ms();
        if is_wrong && (step - elapsed).abs() > SLACK_MS {
            self.shift -= in_buckets(step - elapsed.max(0));
        } else if is_long && !is_silence || step < 0 && (self.has_stepped_back || it.may_repeat) {
            self.in_turn.clear();
            self.shift = 0;
        } else if step < 0 {
            self.shift -= in_buckets(step);
        }
        if step != 0 {
            self.has_stepped_back = step < 0 && !is_long;
        }
        if step <= 0 {
            self.muddled_at = Some(it.logged);
        }
    }

    fn note_flood(&mut self, rule: &Rule, at: i64, peak: Millionths) {
        let (new, floods) = (Flood { from_ms: at, to_ms: at, peak }, &mut self.floods);
        let place = floods.partition_point(|it| it.from_ms <= at);
        match floods[..place].last_mut() {
            Some(last) if at <= last.to_ms + rule.silent_after_ms => last.join(new),
            _ => floods.insert(place, new),
        }
        if floods.len() > FLOODS_MAX
            && let Some(place) = (1..floods.len()).min_by_key(|it| floods[*it].from_ms - floods[it - 1].to_ms)
        {
            let later = floods.remove(place);
            floods[place - 1].join(later);
        }
    }
}

impl Flood {
    fn join(&mut self, other: Self) {
        self.to_ms = self.to_ms.max(other.to_ms);
        self.peak = self.peak.max(other.peak);
    }
}
