//! A value that has a time of its own is stored once, however often it comes.
//!
//! The memory for that is the rows themselves: a page with dated rows is kept after they are logged, and the index
//! says which times it covers. So the answer is exact, and a row that is newer than all others needs no read. When the
//! memory must shrink, the earliest times go. A row among those is refused, since nothing shows whether it is new.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use tidewatch_proof::{Kind, Measurement};

use super::mirror::Mirror;
use super::rows::{Leaf, Span, Stored, paged};
use super::state::State;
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
    values: BTreeMap<u64, BTreeSet<Key>>,
    /// The times of the rain among those rows and near them.
    rain: BTreeSet<u64>,
    /// Its amounts, where they are not 0.
    wet: BTreeMap<u64, Key>,
    /// The times of the old totals behind which their input had nothing more.
    last_totals: BTreeSet<u64>,
    /// The times of those rows that bring rain, and the earliest time of any row that was stored before them.
    coming_rain: BTreeSet<u64>,
    first_ms: Option<u64>,
    /// The times of rows that are forgotten, cannot be read, or may have left the log.
    unsure: Vec<Span>,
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
        rows: impl Iterator<Item = &'a Rows>,
        terms: RainTerms,
        state: &State,
        mirror: &Mirror,
        now_ms: u64,
    ) -> Self {
        let (unsure, first_ms) =
            (Vec::from_iter(state.hot.forgotten), state.hot.dated.map(|span| span.first));
        let mut known = Self { unsure, first_ms, now_ms, ..Self::default() };
        known.expect(rows);
        let reach_ms = terms.period_ms.filter(|_| !terms.holds_lost).map_or(0, RainTerms::memory_ms);
        known.note(&state.hot.tail);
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
        if let Some(span) = state.hot.doubted {
            known.values.range_mut(span.first..=span.last).for_each(|(_, stored)| stored.clear());
            known.rain.retain(|&time| !span.contains(time));
            known.unsure.push(span);
        }
        known
    }

    /// Judges one of those rows, and counts it as stored if it is new.
    pub(super) fn admit(&mut self, mut row: Row) -> Verdict {
        let time = row.sample.time_ms;
        if !row.is_dated {
            return Verdict::New(row);
        }
        let stored = self.values.entry(time).or_default();
        row.sample.measurements.retain(|it| !stored.contains(&key(it)));
        let is_present = time.abs_diff(self.now_ms) <= PRESENT_MS;
        if row.sample.measurements.is_empty() {
            Verdict::Stored
        } else if self
            .unsure
            .iter()
            .any(|span| span.contains(time) && !(is_present && span.last > self.now_ms))
        {
            Verdict::Unsure(row)
        } else {
            self.note_values(&row.sample);
            Verdict::New(row)
        }
    }

    /// The row's values whose kinds have had others, and only others, for its time.
    pub(super) fn conflicts(&self, row: &Row) -> Vec<Measurement> {
        let Some(stored) = self.values.get(&row.sample.time_ms).filter(|_| row.is_dated) else {
            return Vec::new();
        };
        let differs =
            |it: &&Measurement| !stored.contains(&key(it)) && stored.iter().any(|key| key.0 == it.kind.0);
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
        self.rain.range(times.clone()).chain(self.coming_rain.range(times)).next().is_some()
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
        rows.iter().filter(|row| row.date().is_some()).for_each(|row| self.note_values(&row.0.sample));
    }

    fn note_values(&mut self, sample: &Sample) {
        if let Some(stored) = self.values.get_mut(&sample.time_ms) {
            stored.extend(sample.measurements.iter().map(key));
        }
        self.rain.extend(sample.has_rain().then_some(sample.time_ms));
        let amount = sample.measurements.iter().find(|it| it.kind == Kind::RAIN && it.value != 0);
        self.wet.extend(amount.map(|it| (sample.time_ms, key(it))));
    }
}

fn key(it: &Measurement) -> Key {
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

/// Forgets the earliest rows, and tells whether that has freed a page.
///
/// To drop a whole page would not do: one row in it from a clock gone wrong would have all refused up to its date.
pub(super) fn forget_earliest(state: &mut State, mirror: &Mirror) -> bool {
    let cold = State { loose: Vec::new(), ..state.clone() };
    let mut pages = Vec::from_iter(remembered(&cold));
    pages.sort_by_key(|(_, span)| span.first);
    let (mut rows, mut forgotten) = (state.loose.clone(), state.hot.forgotten);
    for (count, pair) in (1..).zip(pages.windows(2)) {
        let ((leaf, span), horizon) = (pair[0], pair[1].1.first);
        match leaf.read(mirror) {
            Ok(Some(page)) => rows.extend(page),
            _ => forgotten = Span::widen(forgotten, [span.first, span.last]),
        }
        let early = rows.extract_if(.., |row| row.date().is_none_or(|time| time <= horizon));
        forgotten = Span::widen(forgotten, early.filter_map(|row| row.date()));
        if paged(&rows).count() < count + paged(&state.loose).count() {
            let gone = BTreeSet::from_iter(
                pages[..count].iter().map(|(leaf, _)| (leaf.link.checksum, leaf.rows.end)),
            );
            Arc::make_mut(&mut state.cold)
                .leaves
                .retain(|leaf| !gone.contains(&(leaf.link.checksum, leaf.rows.end)));
            state.hot.forgotten = forgotten;
            state.loose = rows;
            return true;
        }
    }
    false
}
