//! Values by time, in buckets, so that a figure costs the same however fast a gauge reports.

mod past;

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) use self::past::Past;
use crate::rule::{PATIENCE_MS, Terms};
use crate::{Millionths, Rule, SLACK_MS, Take, Vote};

/// A window is cut into this many buckets, and so reaches back by up to a sixtieth more than its length.
pub(crate) const BUCKETS: usize = 60;

/// One reading.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sample {
    pub(crate) value: i64,
    pub(crate) index: u64,
    pub(crate) at: i64,
}

/// A clone shares its buckets until one of the two changes.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Series(Arc<VecDeque<Bucket>>);

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bucket {
    first: Sample,
    last: Sample,
    least: Sample,
    most: Sample,
    sum: i64,
    /// How many of its rows are further tips, and the rain of the last if that may be a copy.
    tips: u8,
    copied: i64,
    /// Whether readings were lost just before it, so that there is no telling when its rain fell.
    follows_gap: bool,
    /// Whether a window that ends in it has been high.
    was_high: bool,
}

/// The part of a series that bears on one reading's figure.
pub(crate) struct Window<'a> {
    terms: Terms<'a>,
    tested: Sample,
    length_ms: i64,
    /// The last reading before the start.
    before: Option<Sample>,
    inside: std::collections::vec_deque::Iter<'a, Bucket>,
}

impl Rule {
    pub(crate) fn bucket_ms(&self) -> i64 {
        (self.window_ms / BUCKETS as i64).max(1)
    }
}

impl Bucket {
    /// Takes back rain that its last row has replaced, or notes that the row is a tip, and how much of it may be a copy.
    pub(crate) fn amend(&mut self, replaced: Option<i64>, tip: Option<i64>) {
        self.sum = self.sum.saturating_sub(replaced.unwrap_or(0));
        if let Some(copied) = tip {
            (self.tips, self.copied) = (self.tips.saturating_add(1), copied);
        }
    }
}

impl Series {
    pub(crate) fn add(&mut self, rule: &Rule, new: Sample, follows_gap: bool) -> &mut Bucket {
        let begins = new.at - new.at.rem_euclid(rule.bucket_ms());
        let buckets = Arc::make_mut(&mut self.0);
        let place = buckets.partition_point(|it| it.last.at < begins);
        if buckets.get(place).is_none_or(|it| it.first.at >= begins + rule.bucket_ms()) {
            let (first, last, least, most) = (new, new, new, new);
            grow(buckets).insert(
                place,
                Bucket { first, last, least, most, sum: 0, tips: 0, copied: 0, follows_gap, was_high: false },
            );
        }
        let bucket = &mut buckets[place];
        if new.at < bucket.first.at {
            bucket.first = new;
        }
        if new.at >= bucket.last.at {
            bucket.last = new;
        }
        bucket.follows_gap |= follows_gap;
        bucket.least = bucket.least.min(new);
        bucket.most = bucket.most.max(new);
        bucket.sum = bucket.sum.saturating_add(new.value);
        bucket
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Its buckets that begin by this date.
    pub(crate) fn until(&self, date: i64) -> Self {
        Self(Arc::new(self.0.iter().take_while(|it| it.first.at <= date).cloned().collect()))
    }

    /// Keeps one bucket from before `start`.
    pub(crate) fn forget_before(&mut self, start: i64) {
        let count = self.0.partition_point(|it| it.last.at < start).saturating_sub(1);
        Arc::make_mut(&mut self.0).drain(..count);
    }

    pub(crate) fn keep_last(&mut self, room: usize) {
        let count = self.0.len().saturating_sub(room);
        Arc::make_mut(&mut self.0).drain(..count);
    }

    /// Drops the bucket that is furthest from a date and furthest behind the `fronts`, if there are more than `room`.
    pub(crate) fn keep_near(&mut self, date: i64, fronts: [i64; 2], room: usize) {
        let distance = |place: &usize| {
            let at = self.0[*place].first.at;
            fronts.iter().filter_map(|front| u64::try_from(front - at).ok()).fold(at.abs_diff(date), u64::min)
        };
        if self.0.len() > room
            && let Some(furthest) = (0..self.0.len()).max_by_key(distance)
        {
            Arc::make_mut(&mut self.0).remove(furthest);
        }
    }

    /// Whether one of its buckets has readings of this date, or on both sides of it.
    pub(crate) fn spans(&self, date: i64) -> bool {
        self.since(date).next().is_some_and(|it| it.first.at <= date)
    }

    /// The ends of the windows from this date on that a reading there bears on, and that have not been high. Each is the
    /// reading of its bucket with the highest figure.
    pub(crate) fn ends_from(&self, rule: &Rule, from: i64) -> impl Iterator<Item = Sample> {
        let end = self.since(from + 1).next().map_or(from, |next| next.first.at + rule.window_ms);
        let is_rise = rule.take == Take::Rise;
        let later = self.since(from).take_while(move |it| it.first.at <= end).filter(|it| !it.was_high);
        later.map(move |it| if is_rise && it.most.at >= from { it.most } else { it.last })
    }

    pub(crate) fn mark_high(&mut self, date: i64) {
        let place = self.0.partition_point(|it| it.last.at < date);
        if let Some(bucket) = Arc::make_mut(&mut self.0).get_mut(place) {
            bucket.was_high = true;
        }
    }

    pub(crate) fn window<'a>(&'a self, terms: Terms<'a>, tested: Sample) -> Window<'a> {
        self.widened(terms, tested, 0)
    }

    /// Whether it may have forgotten readings that bear on a window.
    pub(crate) fn falls_short_of(&self, window: &Window<'_>) -> bool {
        window.before.is_none() && self.0.len() >= BUCKETS + 3
    }

    /// A window that reaches back so much further.
    pub(crate) fn widened<'a>(&'a self, terms: Terms<'a>, tested: Sample, by_ms: i64) -> Window<'a> {
        let length_ms = terms.rule.window_ms + by_ms;
        let from = self.0.partition_point(|it| it.last.at < tested.at - length_ms);
        let to = self.0.partition_point(|it| it.first.at <= tested.at);
        let before = from.checked_sub(1).map(|place| self.0[place].last);
        Window { terms, tested, length_ms, before, inside: self.0.range(from..to) }
    }

    /// All from `start` on, with nothing interpolated.
    pub(crate) fn tail<'a>(&'a self, terms: Terms<'a>, start: i64, tested: Sample) -> Window<'a> {
        Window { terms, tested, length_ms: terms.rule.window_ms, before: None, inside: self.since(start) }
    }

    fn since(&self, start: i64) -> std::collections::vec_deque::Iter<'_, Bucket> {
        self.0.range(self.0.partition_point(|it| it.last.at < start)..)
    }
}

impl Window<'_> {
    /// The figure that `clear` may rest on. Rain of a slow row that is longer than the window may all have fallen in it.
    pub(crate) fn figure(&self) -> Millionths {
        let rule = self.terms.rule;
        self.figure_spread_over(rule.silent_after_ms.unwrap_or(PATIENCE_MS).max(rule.window_ms + SLACK_MS))
    }

    /// The figure that an alert may rest on. If the window's only further tip is just like the row before, it may be a copy.
    pub(crate) fn least_figure(&self) -> Millionths {
        let mut tipped = self.inside.clone().filter(|it| it.tips > 0);
        let lone = tipped.next().filter(|it| it.tips == 1 && tipped.next().is_none());
        Millionths(self.figure_spread_over(i64::MAX).0.saturating_sub(lone.map_or(0, |it| it.copied)))
    }

    fn figure_spread_over(&self, span_max: i64) -> Millionths {
        Millionths(match self.terms.rule.take {
            Take::Latest | Take::Silence => self.tested.value,
            Take::Rise => {
                let lowest = self.level_at_start().unwrap_or(i64::MAX).min(self.lowest().value);
                self.tested.value.saturating_sub(lowest)
            }
            Take::Sum => {
                let sum = self.inside.clone().map(|it| it.sum).fold(0, i64::saturating_add);
                let first = self.first_row().filter(|(_, span)| *span <= span_max);
                sum.saturating_sub(
                    first.map_or(0, |(row, span)| self.share_before_start(row.value, row.at, span)),
                )
            }
        })
    }

    pub(crate) fn vote(&self) -> Vote {
        Vote { figure: self.least_figure(), evidence: self.evidence() }
    }

    /// The indices of the readings behind the figure, the tested one first.
    fn evidence(&self) -> Vec<u64> {
        let cited = match (self.terms.rule.take, self.edge()) {
            (Take::Latest | Take::Silence, _) => Vec::new(),
            (Take::Rise, Some((before, next))) if self.level_at_start() < Some(self.lowest().value) => {
                vec![before, next.first]
            }
            (Take::Rise, _) => vec![self.lowest()],
            (Take::Sum, _) => self.inside.clone().map(|it| it.most).filter(|it| it.value != 0).collect(),
        };
        let others = cited.iter().map(|it| it.index).filter(|index| *index != self.tested.index);
        [self.tested.index].into_iter().chain(others).collect()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.inside.len() == 0
    }

    /// The time of the earliest reading that bears on it.
    pub(crate) fn reaches(&self) -> i64 {
        self.before.map_or(self.start(), |it| it.at)
    }

    fn start(&self) -> i64 {
        self.tested.at - self.length_ms
    }

    fn lowest(&self) -> Sample {
        let levels = self.inside.clone().map(|it| it.least);
        levels.filter(|it| it.at <= self.tested.at).fold(self.tested, Sample::min)
    }

    /// A slow gauge has no reading at the very start. Between the two around it, the level is taken to have moved
    /// evenly, and the rain to have fallen evenly.
    fn edge(&self) -> Option<(Sample, &Bucket)> {
        self.before.zip(self.inside.clone().next()).filter(|(_, next)| next.first.at >= self.start())
    }

    fn level_at_start(&self) -> Option<i64> {
        let (before, next) = self.edge()?;
        let (rise, step) = (next.first.value.saturating_sub(before.value), next.first.at - before.at);
        Some(before.value + self.share_before_start(rise, next.first.at, step))
    }

    /// The first row of rain, and the time before its date over which that fell, if there is any telling.
    fn first_row(&self) -> Option<(Sample, i64)> {
        let (Terms { rule, period_ms, .. }, mut inside) = (self.terms, self.inside.clone());
        let Bucket { first, follows_gap, .. } = inside.next().filter(|it| it.first.at >= self.start())?;
        let step = self.before.map_or(i64::MAX, |before| first.at - before.at);
        let follows_on =
            !follows_gap && step <= self.terms.step_ms_max().min(rule.silent_after_ms.unwrap_or(PATIENCE_MS));
        let span = match period_ms {
            _ if follows_on => step,
            Some(period) if step >= period - SLACK_MS => period,
            None if rule.silent_after_ms.is_some() => return None,
            // The gauge does not keep to any period that is known, and to count each row whole would raise false alerts.
            _ => inside.next()?.first.at - first.at,
        };
        Some((*first, span.min(step)))
    }

    /// Of an amount that is spread evenly over the `span` before a date.
    fn share_before_start(&self, amount: i64, date: i64, span: i64) -> i64 {
        let outside = (span - (date - self.start())).max(0);
        (i128::from(amount) * i128::from(outside) / i128::from(span)) as i64
    }
}

/// Makes room for one more. Up to a window's size it doubles, since the gaps that small steps leave in the heap come to half
/// as much again. Beyond that, doubling would leave half of a large rule's memory unused.
fn grow<T>(items: &mut VecDeque<T>) -> &mut VecDeque<T> {
    if items.len() == items.capacity() {
        let doubled = (items.len() + 1).next_power_of_two() - items.len();
        items.reserve_exact(if items.len() < BUCKETS { doubled } else { 1 + items.len() / 32 });
    }
    items
}
