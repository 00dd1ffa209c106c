//! Values by time, in buckets, so that a figure costs the same however fast a gauge reports.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::enrolled::Period;
use crate::{Millionths, Rule, SLACK_MS, Take};

/// A window is cut into this many buckets, and so reaches back by up to a sixtieth more than its length.
pub(crate) const BUCKETS: usize = 60;

/// One reading.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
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
    /// The largest rain of which it is not known whether it counts.
    pub(crate) unsure: i64,
    /// Whether readings were lost just before it, so that there is no telling when its rain fell.
    pub(crate) follows_gap: bool,
}

/// The part of a series that bears on one reading's figure.
pub(crate) struct Window<'a> {
    rule: &'a Rule,
    tested: Sample,
    /// The last reading before the start.
    before: Option<Sample>,
    inside: std::collections::vec_deque::Iter<'a, Bucket>,
}

impl Rule {
    /// The rule with so many buckets to a window, and as much less memory of earlier readings. The bucket at a window's start
    /// then counts against `clear`, but not toward an alert. So it can say `unknown` for that long where the rule itself is sure.
    #[must_use]
    pub fn roughly(&self, buckets: usize) -> Self {
        let mut rule = self.clone();
        rule.rough_buckets = Some(buckets.clamp(1, BUCKETS));
        rule
    }

    pub(crate) fn buckets(&self) -> usize {
        self.rough_buckets.unwrap_or(BUCKETS)
    }

    pub(crate) fn bucket_ms(&self) -> i64 {
        (self.window_ms / self.buckets() as i64).max(1)
    }
}

impl Series {
    pub(crate) fn add(&mut self, rule: &Rule, new: Sample) -> &mut Bucket {
        let begins = new.at - new.at.rem_euclid(rule.bucket_ms());
        let buckets = Arc::make_mut(&mut self.0);
        let place = buckets.partition_point(|it| it.last.at < begins);
        if buckets.get(place).is_none_or(|it| it.first.at >= begins + rule.bucket_ms()) {
            let (first, last, least, most) = (new, new, new, new);
            grow(buckets)
                .insert(place, Bucket { first, last, least, most, sum: 0, unsure: 0, follows_gap: false });
        }
        let bucket = &mut buckets[place];
        if new.at < bucket.first.at {
            bucket.first = new;
        }
        if new.at >= bucket.last.at {
            bucket.last = new;
        }
        bucket.least = bucket.least.min(new);
        bucket.most = bucket.most.max(new);
        bucket.sum = bucket.sum.saturating_add(new.value);
        bucket
    }

    pub(crate) fn clear(&mut self) {
        *self = Self::default();
    }

    /// Keeps one bucket from before `start`.
    pub(crate) fn forget_before(&mut self, start: i64) {
        let count = self.0.partition_point(|it| it.last.at < start).saturating_sub(1);
        Arc::make_mut(&mut self.0).drain(..count);
    }

    /// Drops the bucket that is furthest from both times, if there are more than `room`.
    pub(crate) fn keep_near(&mut self, times: [i64; 2], room: usize) {
        let distance = |place: &usize| times.map(|at| self.0[*place].last.at.abs_diff(at)).into_iter().min();
        if self.0.len() > room
            && let Some(furthest) = (0..self.0.len()).max_by_key(distance)
        {
            Arc::make_mut(&mut self.0).remove(furthest);
        }
    }

    /// Whether it may have been given this rain already.
    pub(crate) fn may_hold(&self, rain: Sample) -> bool {
        self.since(rain.at).next().is_some_and(|it| it.first.at <= rain.at && rain.value <= it.most.value)
    }

    /// The most rain that it can have been given under this date.
    pub(crate) fn rain_at(&self, at: i64) -> i64 {
        let Some(it) = self.since(at).next().filter(|it| it.first.at <= at) else { return 0 };
        let known = [it.most, it.first, it.last, it.least].into_iter().find(|it| it.at == at);
        if it.first.at == it.last.at { it.sum } else { known.unwrap_or(it.most).value.min(it.sum) }
    }

    /// Of each bucket `from` a time on whose figure a reading bears on, the reading with the highest figure.
    pub(crate) fn affected(&self, rule: &Rule, at: i64, from: i64) -> impl Iterator<Item = Sample> {
        let end = self.since(at + 1).next().map(|next| next.first.at + rule.window_ms);
        let is_rise = rule.take == Take::Rise;
        let later = self.since(from).take_while(move |it| Some(it.first.at) <= end);
        later.map(move |it| if is_rise && it.most.at >= from { it.most } else { it.last })
    }

    pub(crate) fn window<'a>(&'a self, rule: &'a Rule, tested: Sample) -> Window<'a> {
        let from = self.0.partition_point(|it| it.last.at < tested.at - rule.window_ms);
        let to = self.0.partition_point(|it| it.first.at <= tested.at);
        let before = from.checked_sub(1).map(|place| self.0[place].last);
        Window { rule, tested, before, inside: self.0.range(from..to) }
    }

    /// All from `start` on, with nothing interpolated.
    pub(crate) fn tail<'a>(&'a self, rule: &'a Rule, start: i64, tested: Sample) -> Window<'a> {
        Window { rule, tested, before: None, inside: self.since(start) }
    }

    fn since(&self, start: i64) -> std::collections::vec_deque::Iter<'_, Bucket> {
        self.0.range(self.0.partition_point(|it| it.last.at < start)..)
    }
}

impl Window<'_> {
    pub(crate) fn figure(&self) -> Millionths {
        Millionths(match self.rule.take {
            Take::Latest | Take::Silence => self.tested.value,
            Take::Rise => {
                let lowest = self.level_at_start().unwrap_or(i64::MAX).min(self.lowest().value);
                self.tested.value.saturating_sub(lowest)
            }
            Take::Sum => {
                let sum = self.inside.clone().map(|it| it.sum).fold(0, i64::saturating_add);
                sum.saturating_sub(self.rain_before_start().unwrap_or(0))
            }
        })
    }

    /// The figure that an alert may rest on.
    pub(crate) fn least_figure(&self) -> Millionths {
        let straddles = |it: &&Bucket| self.rule.rough_buckets.is_some() && it.first.at < self.start();
        let mut inside = self.inside.clone();
        let Some(first) = inside.next().filter(straddles) else { return self.figure() };
        let rest = Self { inside, before: None, ..*self }.figure();
        let counts =
            |it: &Sample| self.rule.take == Take::Rise && (self.start()..=self.tested.at).contains(&it.at);
        let known = [first.least, first.last].into_iter().filter(counts);
        known.map(|it| Millionths(self.tested.value.saturating_sub(it.value))).fold(rest, Millionths::max)
    }

    /// The indices of the readings behind the figure, the tested one first.
    pub(crate) fn evidence(&self) -> Vec<u64> {
        let cited = match (self.rule.take, self.edge()) {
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

    pub(crate) fn unsure(&self) -> i64 {
        self.inside.clone().map(|it| it.unsure).max().unwrap_or(0)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.inside.len() == 0
    }

    /// The time of the earliest reading that bears on it.
    pub(crate) fn reaches(&self) -> i64 {
        self.before.map_or(self.start(), |it| it.at)
    }

    fn start(&self) -> i64 {
        self.tested.at - self.rule.window_ms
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
        Some(before.value + self.share_before_start(next.first.value.saturating_sub(before.value))?)
    }

    pub(crate) fn rain_before_start(&self) -> Option<i64> {
        let (before, next) = self.edge()?;
        let is_whole = !next.follows_gap && next.first.at - before.at <= self.rule.silent_after_ms;
        self.share_before_start(next.first.value).filter(|_| is_whole)
    }

    /// The rain that the figure counts whole for want of the reading before it, and that may well have fallen before the start.
    /// It fell over one `stated` or `learned` period.
    pub(crate) fn doubtful_rain(&self, Period { stated, learned }: Period) -> i64 {
        let counts_whole = self.rule.take == Take::Sum && self.rain_before_start().is_none();
        let is_doubted = |it: &&Bucket| counts_whole && it.first.at >= self.start() && self.rule.version >= 6;
        let Some(Bucket { first, .. }) = self.inside.clone().next().filter(is_doubted) else {
            return 0;
        };
        let span = match self.before.map(|before| first.at - before.at) {
            Some(step) if stated.is_some_and(|period| (step - period).abs() <= SLACK_MS) => step,
            // Only a later row shows how often a logger that leaves out its zeros reports in rain.
            _ if first.at >= self.tested.at => 0,
            Some(step) => learned.into_iter().chain(stated).min().unwrap_or(0).clamp(1, step),
            None => stated.unwrap_or(0),
        };
        let outside = (span - (first.at - self.start())).max(0);
        (i128::from(first.value.max(0)) * i128::from(outside) / i128::from(span.max(1))) as i64
    }

    fn share_before_start(&self, amount: i64) -> Option<i64> {
        let (before, next) = self.edge()?;
        let (outside, whole) = (self.start() - before.at, next.first.at - before.at);
        Some((i128::from(amount) * i128::from(outside) / i128::from(whole)) as i64)
    }
}

/// Makes room for one more. Doubling would leave half of a large rule's memory unused.
pub(crate) fn grow<T>(items: &mut VecDeque<T>) -> &mut VecDeque<T> {
    if items.len() == items.capacity() {
        items.reserve_exact(1 + items.len() / 32);
    }
    items
}
