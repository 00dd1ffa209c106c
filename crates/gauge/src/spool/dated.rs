//! A value that has a time of its own is stored once, however often it comes.
//!
//! The memory for that is the rows themselves: a page with dated rows is kept after they are logged, and the index
//! says which times it covers. So the answer is exact, and a row that is newer than all others needs no read. When the
//! memory must shrink, the earliest times go, but not from the newest pages. A row among [those](super::forgotten) is refused,
//! since nothing shows whether it is new. A value is known by [the logger's digits](super::digits).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use tidewatch_proof::{Kind, Measurement, Reading};

use super::digits::{Digits, Overlap, Unnoted};
use super::mirror::Mirror;
use super::rows::{Leaf, Span, Stored, paged};
use super::state::State;
use crate::Notice;
use crate::decode::{Missing, RainTerms, Row, Sample};
use crate::delivery::Rows;

/// Forgotten rows from a logger whose clock was ahead must not keep the present river from the log. So they refuse no
/// row that is dated this close to the gauge's clock.
const PRESENT_MS: u64 = 3_600_000;

/// A kind, and a value with no zeros at its end.
type Key = (u8, i32, i16);

/// What the spool has for the times of some rows.
#[derive(Default)]
pub(crate) struct Known {
    /// In the order of their storing.
    values: BTreeMap<u64, Vec<Measurement>>,
    digits: Digits,
    pub(super) unnoted: Unnoted,
    /// The values that have come again, and whose corrections have not.
    taken_back: BTreeMap<(u64, Kind), Measurement>,
    /// The times of the rain among those rows and near them.
    rain: BTreeSet<u64>,
    /// Those of them that are imports, which no rule counts.
    imported_rain: BTreeSet<u64>,
    /// Its amounts, where they are not 0.
    wet: BTreeMap<u64, Key>,
    /// The last row of the present message, if it has brought new rain.
    pub(super) last_wet: Option<Sample>,
    /// The times of the old totals behind which their input had nothing more.
    last_totals: BTreeSet<u64>,
    /// The times of those rows that bring rain, and the earliest time of any row that was stored before them.
    coming_rain: BTreeSet<u64>,
    first_ms: Option<u64>,
    /// The times of rows that are forgotten, cannot be read, or may have left the log.
    unsure: Vec<Span>,
    /// The times of those rows that are sure, and may have been stored in doubt and then skipped.
    cleared: BTreeSet<u64>,
    now_ms: u64,
}

pub(crate) enum Verdict {
    /// These values of the row are new. A download that fills in a level does not double that row's rain.
    New(Row),
    Stored,
    /// These values of the row may be new or not.
    Unsure(Row),
}

impl Verdict {
    pub(crate) fn new_values(&self) -> Option<&Row> {
        if let Self::New(row) = self { Some(row) } else { None }
    }
}

impl Known {
    pub(super) fn about<'a>(
        rows: impl Iterator<Item = &'a Rows> + Clone,
        terms: RainTerms,
        state: &State,
        mirror: &Mirror,
        now_ms: u64,
    ) -> Self {
        let unsure = Vec::from_iter(state.hot.let_go.0.iter().copied().chain(state.hot.forgotten));
        let (first_ms, digits) = (state.hot.dated.map(|span| span.first), state.hot.digits.clone());
        let mut known = Self { unsure, first_ms, digits, now_ms, ..Self::default() };
        known.expect(rows.clone());
        if let Some(span) = state.hot.withheld {
            let sure = rows.clone().flat_map(|it| &it.rows).filter(|row| row.doubt.is_none());
            known.cleared.extend(sure.map(|row| row.sample.time_ms).filter(|&it| span.contains(it)));
        }
        let reach_ms = terms.period_ms.filter(|_| !terms.holds_lost).map_or(0, RainTerms::memory_ms);
        for (leaf, span) in state.cold.leaves.iter().filter_map(|leaf| Some((leaf, leaf.dated?))) {
            if known
                .values
                .range(span.first.saturating_sub(reach_ms)..=span.last.saturating_add(reach_ms))
                .next()
                .is_some()
            {
                match leaf.read(mirror) {
                    Ok(Some(rows)) => known.note(&rows),
                    _ => known.unsure.push(span),
                }
            }
        }
        known.note(&state.hot.tail);
        if let Some(span) = state.hot.doubted {
            known.values.range_mut(span.first..=span.last).for_each(|(_, stored)| stored.clear());
            known.rain.retain(|&time| !span.contains(time));
            known.unsure.push(span);
        }
        let dated = rows.flat_map(|it| &it.rows).filter(|row| row.is_dated);
        let values = dated.flat_map(|row| row.sample.measurements.iter().map(|&it| (row.sample.time_ms, it)));
        let overlaps = values.filter_map(|(time_ms, value)| {
            let same = known.same_as(time_ms, &value).map(|_| value);
            let stored = same.or(known.stored(time_ms, value.kind).next_back())?.to_f64();
            Some(Overlap { time_ms, value, stored })
        });
        known.unnoted = known.digits.judge_unnoted(overlaps);
        known
    }

    fn stored(&self, time_ms: u64, kind: Kind) -> impl DoubleEndedIterator<Item = Measurement> {
        self.values.get(&time_ms).into_iter().flatten().copied().filter(move |it| it.kind == kind)
    }

    /// The last stored value for this time that came from the same digits.
    fn same_as(&self, time_ms: u64, value: &Measurement) -> Option<Measurement> {
        let is_unnoted = self.unnoted.repeats.contains(&(time_ms, value.kind));
        let is_same = |it: &Measurement| key(it) == key(value) || self.digits.gave(value, it.to_f64());
        self.stored(time_ms, value.kind).rfind(|it| is_unnoted || is_same(it))
    }

    /// Judges one of those rows, and counts it as stored if it is new.
    pub(super) fn admit(&mut self, mut row: Row) -> Verdict {
        let time = row.sample.time_ms;
        if !row.is_dated {
            return Verdict::New(row);
        }
        self.values.entry(time).or_default();
        row.sample.measurements.retain(|it| {
            let same = self.same_as(time, it);
            match same.filter(|&same| Some(same) != self.stored(time, it.kind).next_back()) {
                Some(corrected) => self.taken_back.insert((time, it.kind), corrected),
                None => self.taken_back.remove(&(time, it.kind)),
            };
            same.is_none()
        });
        let is_present = time.abs_diff(self.now_ms) <= PRESENT_MS;
        if row.sample.measurements.is_empty() {
            Verdict::Stored
        } else if row.sample.measurements.iter().any(|it| self.unnoted.unsure.contains(&(time, it.kind)))
            || self.unsure.iter().any(|span| span.contains(time) && !(is_present && span.last > self.now_ms))
        {
            Verdict::Unsure(row)
        } else {
            self.note_values(&row.sample);
            Verdict::New(row)
        }
    }

    /// The row's values whose kinds have had others, and only others, for its time.
    pub(super) fn conflicts(&self, row: &Row) -> Vec<Measurement> {
        let time = row.sample.time_ms;
        let differs = |it: &&Measurement| {
            row.is_dated && self.stored(time, it.kind).next().is_some() && self.same_as(time, it).is_none()
        };
        row.sample.measurements.iter().filter(differs).copied().collect()
    }

    pub(super) fn has_rain(&self, times: RangeInclusive<u64>) -> bool {
        self.rain.range(times).next().is_some()
    }

    pub(super) fn is_wet(&self, times: RangeInclusive<u64>) -> bool {
        self.wet.range(times).any(|(time, _)| self.rain.contains(time))
    }

    pub(super) fn has_amount(&self, amount: &Measurement, times: Range<u64>) -> bool {
        self.wet.range(times).any(|(time, own)| *own == key(amount) && self.rain.contains(time))
    }

    /// The times of the rain in this span, newest first.
    pub(super) fn rain_within(&self, times: Range<u64>) -> impl Iterator<Item = u64> {
        self.rain.range(times).rev().copied()
    }

    /// Whether an input has come to rest at an old total that is no repeat. One that is read again goes on to the counter's
    /// last row, and so passes those that had no step of their own.
    pub(super) fn is_misdated(&self, time_ms: u64, step: Option<(u64, Measurement)>) -> bool {
        let differs = |(since_ms, step): (u64, Measurement)| {
            self.rain_within(0..time_ms).next() == Some(since_ms)
                && self.wet.get(&time_ms).copied() != (step.value != 0).then(|| key(&step))
        };
        self.last_totals.contains(&time_ms) && (!self.rain.contains(&time_ms) || step.is_some_and(differs))
    }

    pub(super) fn will_have_rain(&self, times: Range<u64>) -> bool {
        let mut all = self.rain.range(times.clone()).chain(self.coming_rain.range(times));
        all.any(|time| !self.imported_rain.contains(time))
    }

    pub(super) fn begins_before(&self, time_ms: u64) -> bool {
        let firsts = [self.first_ms, self.rain.first().copied(), self.coming_rain.first().copied()];
        firsts.into_iter().flatten().any(|first_ms| first_ms < time_ms)
    }

    /// Takes the rows that are to be judged next.
    pub(crate) fn expect<'a>(&mut self, all: impl Iterator<Item = &'a Rows>) {
        self.coming_rain.clear();
        self.last_totals.clear();
        for rows in all {
            for Row { sample, .. } in rows.rows.iter().filter(|row| row.is_dated) {
                self.values.entry(sample.time_ms).or_default();
                self.coming_rain.extend(sample.has_rain().then_some(sample.time_ms));
            }
            if let Some(lost) = rows.losses.last().filter(|_| rows.to_come == 0)
                && let (Missing::Old(_), Some(time_ms)) = (lost.what, lost.time_ms)
                && !rows.rows.iter().skip(lost.after).any(|row| row.sample.has_rain())
            {
                self.values.entry(time_ms).or_default();
                self.last_totals.insert(time_ms);
            }
        }
    }

    fn note(&mut self, rows: &[Stored]) {
        for Stored(row) in rows.iter().filter(|row| row.0.is_dated) {
            if row.doubt.is_none() || !self.cleared.contains(&row.sample.time_ms) {
                self.note_values(&row.sample);
            }
        }
    }

    fn note_values(&mut self, sample: &Sample) {
        if let Some(stored) = self.values.get_mut(&sample.time_ms) {
            stored.extend(&sample.measurements);
        }
        self.rain.extend(sample.has_rain().then_some(sample.time_ms));
        let is_import = sample.measurements.last() == Some(&Reading::IMPORT);
        self.imported_rain.extend((is_import && sample.has_rain()).then_some(sample.time_ms));
        let amount = sample.measurements.iter().find(|it| it.kind == Kind::RAIN && it.value != 0);
        self.wet.extend(amount.map(|it| (sample.time_ms, key(it))));
    }
}

impl State {
    /// A correction that is taken back looks like an old download, and a logger's new datum may look like a new `offset`.
    /// If either is the gauge's newest word, a gap puts it in doubt.
    pub(super) fn doubt_correction(&mut self, known: &Known, mirror: &Mirror) -> Option<Notice> {
        let mut unsure = known.taken_back.keys().chain(&known.unnoted.repeats);
        if unsure.any(|it| self.hot.dated.is_some_and(|all| all.last == it.0)) {
            self.end_in_gap(mirror);
        }
        let (&(time_ms, _), &value) = known.taken_back.last_key_value()?;
        Some(Notice::TakenBack(value, Sample { time_ms, measurements: Vec::new() }.time()))
    }
}

pub(super) fn key(it: &Measurement) -> Key {
    let (mut value, mut exponent) = (it.value, if it.value == 0 { 0 } else { i16::from(it.exponent) });
    while value != 0 && value % 10 == 0 {
        value /= 10;
        exponent += 1;
    }
    (it.kind.0, value, exponent)
}

/// The pages that are kept only as this memory.
pub(super) fn remembered(state: &State) -> impl Iterator<Item = (&Leaf, Span)> {
    let logged = state.cold.leaves.iter().filter(|leaf| !state.hot.needs(&leaf.rows));
    logged.filter_map(|leaf| Some((leaf, leaf.dated?)))
}

/// A quarter of those stay, whatever their dates: the ones that were stored last, since a reset clock's are the earliest.
fn forgettable(state: &State) -> Vec<(&Leaf, Span)> {
    let mut pages = Vec::from_iter(remembered(state));
    pages.truncate(pages.len() - pages.len() / 4);
    pages
}

/// Forgets all of the page that ends earliest, which takes no new page of rows. It tells whether there was one.
pub(super) fn forget_page(state: &mut State, mirror: &Mirror) -> bool {
    let Some((leaf, span)) = forgettable(state).into_iter().min_by_key(|it| it.1.last) else { return false };
    let leaf = leaf.clone();
    match leaf.read(mirror) {
        Ok(Some(rows)) => state.hot.let_go.add(rows.iter().filter_map(Stored::date).collect(), Vec::new()),
        _ => state.hot.let_go.add(Vec::new(), vec![span]),
    }
    Arc::make_mut(&mut state.cold).leaves.retain(|it| *it != leaf);
    true
}

/// Forgets the earliest rows, and tells whether that has freed a page.
pub(super) fn forget_earliest(state: &mut State, mirror: &Mirror) -> bool {
    let cold = State { loose: Vec::new(), ..state.clone() };
    let mut pages = forgettable(&cold);
    pages.sort_by_key(|(_, span)| span.first);
    let (mut rows, mut times, mut unread) = (state.loose.clone(), Vec::new(), Vec::new());
    for (count, pair) in (1..).zip(pages.windows(2)) {
        let ((leaf, span), horizon) = (pair[0], pair[1].1.first);
        match leaf.read(mirror) {
            Ok(Some(page)) => rows.extend(page),
            _ => unread.push(span),
        }
        let early = rows.extract_if(.., |row| row.date().is_none_or(|time| time <= horizon));
        times.extend(early.filter_map(|row| row.date()));
        if paged(&rows).count() < count + paged(&state.loose).count() {
            let gone = BTreeSet::from_iter(
                pages[..count].iter().map(|(leaf, _)| (leaf.link.checksum, leaf.rows.end)),
            );
            Arc::make_mut(&mut state.cold)
                .leaves
                .retain(|leaf| !gone.contains(&(leaf.link.checksum, leaf.rows.end)));
            state.hot.let_go.add(times, unread);
            state.loose = rows;
            return true;
        }
    }
    false
}
