//! One gauge's recent values, in a fixed number of buckets however fast it reports.

use std::collections::{BTreeMap, VecDeque};
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;
use tidewatch_proof::Measurement;

use super::ceiling::Ceiling;
use super::{Moment, Rule, Take};

/// A window is cut into this many buckets, and so reaches back by up to a sixtieth more than its length.
pub(super) const BUCKETS: u64 = 60;

/// A quantity in millionths of its unit. Integers add up the same on every machine.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd, BorshSerialize, BorshDeserialize, Deserialize)]
#[serde(try_from = "f64")]
pub struct Millionths(pub i64);

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Window {
    /// Oldest first.
    buckets: VecDeque<Bucket>,
    /// The last reading before the window's start.
    before: Option<Sample>,
    /// The time since which no reading is missing.
    pub(super) unbroken_since: Option<u64>,
    /// For a sum: the largest reading that had the time and the value of the one before it. It is in its bucket, since
    /// a rain gauge can tip many times within one timestamp. But it may be a copy, so no alert rests on it.
    repeat: Option<Sample>,
}

/// What every earlier format of the bookmark has of a window.
#[derive(Clone, BorshDeserialize)]
pub(super) struct FirstWindow(Vec<(Sample, Sample, Sample, i64)>, Option<Sample>, Option<u64>);

/// What a reading makes of a window.
pub(super) struct Figure {
    /// The figure to test: without the readings that may have been logged twice, and with them.
    pub(super) least: Millionths,
    pub(super) most: Millionths,
    /// The indices of the readings behind it, the tested one first.
    pub(super) evidence: Vec<u64>,
}

#[derive(Debug, Clone)]
struct Bucket {
    first: Sample,
    last: Sample,
    /// The largest for a sum, and otherwise the lowest.
    extreme: Sample,
    sum: i64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Sample {
    value: i64,
    index: u64,
    time_ms: u64,
}

impl Millionths {
    /// Finer digits are dropped, and what is too large becomes the largest that fits.
    pub(super) fn of(measured: &Measurement) -> Self {
        let power = i32::from(measured.exponent) + 6;
        let (value, scale) = (i64::from(measured.value), 10i64.saturating_pow(power.unsigned_abs()));
        Self(if power < 0 { value / scale } else { value.saturating_mul(scale) })
    }
}

impl TryFrom<f64> for Millionths {
    type Error = &'static str;

    fn try_from(value: f64) -> Result<Self, Self::Error> {
        (value.abs() <= 1e9).then(|| Self((value * 1e6).round() as i64)).ok_or("the number is out of range")
    }
}

/// As a decimal, with no trailing zeros.
impl fmt::Display for Millionths {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, size) = (if self.0 < 0 { "-" } else { "" }, self.0.unsigned_abs());
        let digits = format!("{sign}{}.{:06}", size / 1_000_000, size % 1_000_000);
        f.pad(digits.trim_end_matches('0').trim_end_matches('.'))
    }
}

impl FirstWindow {
    pub(super) fn upgrade(self, repeat: Option<Sample>) -> Window {
        let Self(buckets, before, unbroken_since) = self;
        let bucket = |(first, last, extreme, sum)| Bucket { first, last, extreme, sum };
        Window { buckets: buckets.into_iter().map(bucket).collect(), before, unbroken_since, repeat }
    }
}

/// A bucket spans a week at most, so its other times are stored as their distance from the last.
impl BorshSerialize for Bucket {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        let near = |it: Sample| (it.value, it.index, (self.last.time_ms - it.time_ms) as u32);
        (self.last, near(self.first), near(self.extreme), self.sum).serialize(out)
    }
}

impl BorshDeserialize for Bucket {
    fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
        let (last, first, extreme, sum): (Sample, _, _, _) = BorshDeserialize::deserialize_reader(input)?;
        let near = |(value, index, back_ms): (_, _, u32)| Sample {
            value,
            index,
            time_ms: last.time_ms.saturating_sub(back_ms.into()),
        };
        Ok(Self { first: near(first), last, extreme: near(extreme), sum })
    }
}

impl Figure {
    /// Whichever would raise an alert first.
    pub(super) fn or_higher(self, other: Option<Self>) -> Self {
        let Some(other) = other else { return self };
        let most = Millionths(self.most.0.max(other.most.0));
        Self { most, ..if other.least > self.least { other } else { self } }
    }
}

impl Window {
    /// Adds a reading that is dated no earlier than the newest.
    pub(super) fn add(&mut self, rule: &Rule, at: Moment, Millionths(value): Millionths) -> Figure {
        let new = Sample { value, index: at.index, time_ms: at.time_ms };
        if new.time_ms - self.newest_ms() > rule.silent_after_ms {
            self.unbroken_since = None;
        }
        // A reading that is no later than the newest may be from before a gap, and so cannot end one.
        let is_later = self.buckets.is_empty() || new.time_ms > self.newest_ms();
        self.insert(rule, new);
        self.drop_old(rule);
        self.unbroken_since = self.unbroken_since.or(is_later.then_some(new.time_ms));
        self.test(rule, new)
    }

    /// Gives a reading its own place before the newest, unless that is before the window, or may hold it already.
    pub(super) fn add_late(
        &mut self,
        rule: &Rule,
        at: Moment,
        Millionths(value): Millionths,
        is_new: bool,
    ) -> Option<Figure> {
        let new = Sample { value, index: at.index, time_ms: at.time_ms };
        let may_hold = |it: &Bucket| {
            (it.first.time_ms..=it.last.time_ms).contains(&new.time_ms) && value <= it.extreme.value
        };
        let is_outside = self.newest_ms() - new.time_ms > rule.window_ms;
        if is_outside || rule.take == Take::Sum && !is_new && self.buckets.iter().any(may_hold) {
            return None;
        }
        // A level is set against the readings that came in order, and so it is tested before it joins them.
        let tested = (rule.take != Take::Sum).then(|| self.test(rule, new));
        self.insert(rule, new);
        tested.or_else(|| Some(self.test(rule, new)))
    }

    /// The indices of the later levels that have risen already. Their rises may have had an alert and an all-clear.
    pub(super) fn risen_after(&self, rule: &Rule, at: Moment) -> Vec<u64> {
        self.later(at).filter(|it| self.test(rule, *it).least > rule.above).map(|it| it.index).collect()
    }

    fn later(&self, at: Moment) -> impl Iterator<Item = Sample> {
        self.buckets.iter().map(|it| it.last).filter(move |it| it.time_ms > at.time_ms)
    }

    /// The rise for a late level that has joined it. That moves the line to the start of later levels' windows too.
    ///
    /// A rise in which a level had `risen` is left out, but for the newest level and those that were logged after it.
    /// With `parts_rises`, one rise ends where the figure has been down for the hold. Otherwise all are taken for one.
    pub(super) fn retest(
        &self,
        rule: &Rule,
        at: Moment,
        Millionths(value): Millionths,
        risen: &[u64],
        parts_rises: bool,
    ) -> Figure {
        let (mut rise, mut down_since) = (0, None);
        let later = Vec::from_iter(self.later(at).map(|it| {
            let figure = self.test(rule, it);
            down_since =
                down_since.or(Some(it.time_ms)).filter(|_| parts_rises && figure.most <= rule.clear());
            rise += u32::from(down_since.is_some_and(|since| it.time_ms - since >= rule.hold_ms));
            (rise, it.index, figure)
        }));
        let known = Vec::from_iter(later.iter().filter(|it| risen.contains(&it.1)).map(|it| it.0));
        let newest = self.newest().map_or(0, |(newest, _)| newest.index);
        let again = later.into_iter().filter(|(rise, index, _)| *index >= newest || !known.contains(rise));
        let own = self.test(rule, Sample { value, index: at.index, time_ms: at.time_ms });
        let mut figure = again.fold(own, |most, (.., figure)| most.or_higher(Some(figure)));
        figure.evidence.retain(|index| *index != at.index);
        figure.evidence.insert(0, at.index);
        figure
    }

    /// Adds a reading of any time as [the second rules](super::second) did, which set aside rain that may be a copy.
    pub(super) fn add_anywhere(
        &mut self,
        rule: &Rule,
        at: Moment,
        value: Millionths,
        copies: &mut BTreeMap<u64, i64>,
    ) -> Figure {
        if at.time_ms >= self.newest_ms() {
            let figure = self.add(rule, at, value);
            copies.retain(|tick, _| *tick >= self.buckets[0].last.tick(rule));
            return figure;
        }
        let new = Sample { value: value.0, index: at.index, time_ms: at.time_ms };
        let tested = (rule.take != Take::Sum).then(|| self.test(rule, new));
        let may_hold = |it: &Bucket| {
            (it.first.time_ms..=it.last.time_ms).contains(&new.time_ms)
                && (1..=it.extreme.value).contains(&new.value)
        };
        if rule.take == Take::Sum && self.buckets.iter().any(may_hold) {
            let copies = copies.entry(new.tick(rule)).or_default();
            *copies = copies.saturating_add(new.value);
        } else if self.before.is_none_or(|before| before.time_ms < new.time_ms) {
            self.insert(rule, new);
            self.drop_old(rule);
        }
        tested.unwrap_or_else(|| self.test(rule, new))
    }

    /// Whether one of the readings that it keeps whole has this time and value.
    pub(super) fn shows(&self, at: Moment, Millionths(value): Millionths) -> bool {
        let samples = self.buckets.iter().flat_map(|it| [it.first, it.last, it.extreme]);
        samples.chain(self.before).any(|it| (it.time_ms, it.value) == (at.time_ms, value))
    }

    /// The same readings, dated so that the newest is just before `to_ms`.
    pub(super) fn moved_back(&self, rule: &Rule, to_ms: u64) -> Self {
        let by_ms = (self.newest_ms() - to_ms).next_multiple_of(bucket_ms(rule));
        let moved = |it: Sample| Some(Sample { time_ms: it.time_ms.checked_sub(by_ms)?, ..it });
        let bucket = |it: &Bucket| {
            Some(Bucket {
                first: moved(it.first)?,
                last: moved(it.last)?,
                extreme: moved(it.extreme)?,
                ..*it
            })
        };
        Self {
            buckets: self.buckets.iter().filter_map(bucket).collect(),
            before: self.before.and_then(moved),
            unbroken_since: self.unbroken_since.map(|since| since.saturating_sub(by_ms)),
            repeat: self.repeat.and_then(moved),
        }
    }

    /// The same for a sum, but rain that would be dated before 1970 is kept, and dated then.
    pub(super) fn pressed_back(&self, rule: &Rule, to_ms: u64, next: Millionths) -> Self {
        // If the newest had the time of the next reading as well as its value, that would be taken for its double.
        let is_alike = self.newest().is_some_and(|(_, value)| value == next);
        let mut moved = self.moved_back(rule, to_ms.saturating_sub(is_alike.into()));
        let lost = self.buckets.iter().take(self.buckets.len() - moved.buckets.len());
        lost.for_each(|it| moved.insert(rule, Sample { value: it.sum, time_ms: 0, ..it.extreme }));
        moved.repeat = self.repeat.and(moved.repeat).or(self.repeat.map(|it| Sample { time_ms: 0, ..it }));
        moved
    }

    pub(super) fn ceiling(&self, rule: &Rule) -> Ceiling {
        let mut ceiling = Ceiling::default();
        if rule.take == Take::Sum {
            ceiling.extend(rule, self.buckets.iter().map(|it| (it.last.time_ms, it.sum)));
        } else {
            let samples = self.buckets.iter().flat_map(|it| [it.first, it.extreme, it.last]);
            ceiling.extend(rule, self.before.into_iter().chain(samples).map(|it| (it.time_ms, it.value)));
        }
        ceiling
    }

    pub(super) fn newest_ms(&self) -> u64 {
        self.buckets.back().map_or(0, |newest| newest.last.time_ms)
    }

    /// Its reading with the latest time.
    pub(super) fn newest(&self) -> Option<(Moment, Millionths)> {
        self.newest_first().next()
    }

    /// The last reading that has left it.
    pub(super) fn before(&self) -> Option<(Moment, Millionths)> {
        self.before.map(Sample::parts)
    }

    /// The last reading of each bucket, the newest first.
    pub(super) fn newest_first(&self) -> impl Iterator<Item = (Moment, Millionths)> {
        self.buckets.iter().rev().map(|it| it.last.parts())
    }

    /// The number of its buckets, and one more if it has had readings before them.
    pub(super) fn len(&self) -> usize {
        self.buckets.len() + usize::from(self.before.is_some())
    }

    fn test(&self, rule: &Rule, new: Sample) -> Figure {
        let (most, cited) = self.figure(rule, new);
        let least = most.saturating_sub(self.repeat.map_or(0, |repeat| repeat.value));
        let cited = [new].into_iter().chain(cited.into_iter().filter(|sample| *sample != new));
        let evidence = cited.map(|sample| sample.index).collect();
        Figure { least: Millionths(least), most: Millionths(most), evidence }
    }

    fn insert(&mut self, rule: &Rule, new: Sample) {
        let place = self.buckets.partition_point(|bucket| bucket.last.tick(rule) < new.tick(rule));
        let Some(bucket) = self.buckets.get_mut(place).filter(|it| it.last.tick(rule) == new.tick(rule))
        else {
            return self
                .buckets
                .insert(place, Bucket { first: new, last: new, extreme: new, sum: new.value });
        };
        if rule.take == Take::Sum && new.value > 0 {
            self.repeat = self.repeat.max(bucket.last.is_like(new).then_some(new));
        }
        let further = if rule.take == Take::Sum { Sample::max } else { Sample::min };
        bucket.first = if new.time_ms < bucket.first.time_ms { new } else { bucket.first };
        bucket.last = if new.time_ms < bucket.last.time_ms { bucket.last } else { new };
        bucket.extreme = further(bucket.extreme, new);
        bucket.sum = bucket.sum.saturating_add(new.value);
    }

    fn drop_old(&mut self, rule: &Rule) {
        let start = self.newest_ms().saturating_sub(rule.window_ms);
        while let Some(old) = self.buckets.pop_front_if(|oldest| oldest.last.time_ms < start) {
            self.before = Some(old.last);
            self.repeat.take_if(|repeat| repeat.tick(rule) == old.last.tick(rule));
        }
    }

    /// The figure for this reading, and the readings behind it. A sum is always that of the whole window.
    ///
    /// A slow gauge has no reading at the window's very start. Between the two readings around that moment, the
    /// level is taken to have moved evenly, and the rain to have fallen evenly.
    fn figure(&self, rule: &Rule, tested: Sample) -> (i64, Vec<Sample>) {
        let end = if rule.take == Take::Sum { self.newest_ms() } else { tested.time_ms };
        let (first, start) = (self.buckets[0].first, end.saturating_sub(rule.window_ms));
        let before = self.before.filter(|before| first.time_ms >= start && before.time_ms <= end);
        let before_start = |amount: i64, before: Sample| {
            let (outside, whole) = (start.saturating_sub(before.time_ms), first.time_ms - before.time_ms);
            (i128::from(amount) * i128::from(outside) / i128::from(whole)) as i64
        };
        let extremes = self.buckets.iter().map(|bucket| bucket.extreme);
        match rule.take {
            Take::Latest => (tested.value, Vec::new()),
            Take::Rise => {
                let least = extremes.filter(|it| it.time_ms <= end).fold(tested, Sample::min);
                let at_start = |it: Sample| it.value + before_start(first.value.saturating_sub(it.value), it);
                match before.filter(|before| at_start(*before) < least.value) {
                    Some(before) => (tested.value.saturating_sub(at_start(before)), vec![before, first]),
                    None => (tested.value.saturating_sub(least.value), vec![least]),
                }
            }
            Take::Sum => {
                let sum = self.buckets.iter().map(|bucket| bucket.sum).fold(0, i64::saturating_add);
                // After missing readings there is no telling when the rain fell, so all of it counts.
                let before = before.filter(|it| self.unbroken_since.is_some_and(|since| it.time_ms >= since));
                let earlier = before.map_or(0, |before| before_start(first.value, before));
                (sum.saturating_sub(earlier), extremes.filter(|most| most.value != 0).collect())
            }
        }
    }
}

impl Sample {
    fn parts(self) -> (Moment, Millionths) {
        (Moment { index: self.index, time_ms: self.time_ms }, Millionths(self.value))
    }

    /// The number of its bucket.
    fn tick(self, rule: &Rule) -> u64 {
        self.time_ms / bucket_ms(rule)
    }

    fn is_like(self, other: Self) -> bool {
        (self.time_ms, self.value) == (other.time_ms, other.value)
    }
}

pub(super) fn bucket_ms(rule: &Rule) -> u64 {
    rule.window_ms.div_ceil(BUCKETS).max(1)
}
