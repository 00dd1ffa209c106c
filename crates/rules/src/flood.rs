//! Whether a reading shows that its gauge is high. Windows run on dates, so a log without time hides no flood, and
//! one whose time stands still adds nothing up.
//!
//! When dates step back, either a reading is late or the clock was set back. So the figure is taken in both ways:
//! with each reading at its date, and with each following the one before.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::history::{Class, Judged};
use crate::window::{BUCKETS, Sample, Series, Window};
use crate::{Millionths, Rule, Take, Vote};

/// Room for the newest window, and for one on either side of a late reading.
const BUCKETS_MAX: usize = 4 * BUCKETS + 12;
/// Past this many, the oldest two are taken for one.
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
    /// The last reading that counted, and whether none has come since.
    last: Option<(Judged, bool)>,
    has_stepped_back: bool,
    /// The log time at which a date last failed to follow the one before.
    muddled_at: Option<i64>,
    pub(crate) follows_gap: bool,
    floods: Vec<Flood>,
}

impl Detector {
    /// Takes a reading. If it shows a flood, returns the figure and the readings behind it.
    pub(crate) fn take(&mut self, rule: &Rule, it: &Judged, present: i64) -> Option<Vote> {
        self.add(rule, it, present)?;
        let sample = it.sample;
        let turned = Sample { at: sample.at + self.shift, ..sample };
        self.by_date.keep_near([sample.at, present], if rule.take == Take::Latest { 0 } else { BUCKETS_MAX });
        self.in_turn.forget_before(turned.at - rule.window_ms);

        let peak = |at| self.peak_at(at);
        // Dates that are out of order are too rough to show that some rain fell just before the window.
        let is_rough = self.muddled_at.is_some_and(|then| (0..=rule.window_ms).contains(&(it.logged - then)));
        let sure = |window: &Window<'_>| {
            let edge = window.rain_before_start().filter(|_| is_rough && rule.take == Take::Sum);
            Millionths(window.figure().0.saturating_add(edge.unwrap_or(0)).saturating_sub(window.unsure()))
        };
        let own = [self.in_turn.window(rule, turned), self.by_date.window(rule, sample)];
        let own = own.into_iter().filter(|window| !it.may_repeat || Some(sure(window)) > peak(sample.at));
        let later = self.by_date.affected(rule, sample.at).filter(|later| peak(later.at).is_none());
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

    /// The greater of the last reading's two figures.
    pub(crate) fn most(&self, rule: &Rule, sample: Sample) -> Millionths {
        let turned = Sample { at: sample.at + self.shift, ..sample };
        self.in_turn.window(rule, turned).figure().max(self.by_date.window(rule, sample).figure())
    }

    /// `None` if the reading does not count.
    fn add(&mut self, rule: &Rule, it: &Judged, present: i64) -> Option<()> {
        let Judged { sample, class, may_repeat, .. } = *it;
        let (before, is_adjacent) = self.last.unwrap_or((*it, false));
        let last = before.sample;
        // A gauge can give like readings within one timestamp, as when a bucket tips twice.
        let is_repeat = matches!(class, Class::Repeat { .. });
        // A clock that was ahead, and has been set right, gives the same dates again.
        let may_be_new = is_repeat && it.is_timely() && sample.at > present;
        if is_repeat && !may_be_new && !(is_adjacent && sample.at == last.at) {
            self.last = Some((before, false));
            return None;
        }
        if self.last.is_some() && sample.at <= last.at {
            self.muddled_at = Some(it.logged);
        }
        self.last = Some((*it, true));
        self.turn(rule, &before, it);
        let is_held = (may_repeat || may_be_new) && rule.take == Take::Sum && self.by_date.may_hold(sample);
        let dated = (!is_held).then(|| self.by_date.add(rule, sample));
        let turned = self.in_turn.add(rule, Sample { at: sample.at + self.shift, ..sample });
        for bucket in dated.into_iter().chain([turned]) {
            bucket.follows_gap |= self.follows_gap;
            // The window's largest such tip may be one reading that was logged twice.
            if is_repeat && sample.value == last.value && rule.take == Take::Sum {
                bucket.unsure = bucket.unsure.max(sample.value);
            }
        }
        self.follows_gap = false;
        Some(())
    }

    /// Closes up one short step back. A second in a row is a backlog that comes newest first, and a long one is history.
    /// But a leap between the present and the future is neither, and counts as the log time that it took.
    fn turn(&mut self, rule: &Rule, before: &Judged, it: &Judged) {
        let (step, elapsed) = (it.sample.at - before.sample.at, it.logged - before.logged);
        let is_long = step.abs() > rule.window_ms.max(rule.silent_after_ms);
        let leaps = |from: &Judged, to: &Judged| from.is_timely() && to.class == Class::Misdated;
        let in_buckets = |ms: i64| ms.div_euclid(rule.bucket_ms()) * rule.bucket_ms();
        if is_long && elapsed > 0 && (leaps(before, it) || leaps(it, before)) {
            self.shift -= in_buckets(step - elapsed);
        } else if is_long || step < 0 && (self.has_stepped_back || it.may_repeat) {
            self.in_turn.clear();
            self.shift = 0;
        } else if step < 0 {
            self.shift -= in_buckets(step);
        }
        if step != 0 {
            self.has_stepped_back = step < 0;
        }
    }

    fn note_flood(&mut self, rule: &Rule, at: i64, peak: Millionths) {
        let new = Flood { from_ms: at, to_ms: at, peak };
        match self.floods.last_mut() {
            Some(last) if (last.from_ms..=last.to_ms + rule.silent_after_ms).contains(&at) => last.join(new),
            _ => self.floods.push(new),
        }
        if self.floods.len() > FLOODS_MAX {
            let oldest = self.floods.remove(0);
            self.floods[0].join(oldest);
        }
    }
}

impl Flood {
    fn join(&mut self, other: Self) {
        self.from_ms = self.from_ms.min(other.from_ms);
        self.to_ms = self.to_ms.max(other.to_ms);
        self.peak = self.peak.max(other.peak);
    }
}
