//! A value that has a time of its own is stored once, however often it comes.
//!
//! The memory for that is the rows themselves: a page with dated rows is kept after they are logged, and the index
//! says which times it covers. So the answer is exact, and a row that is newer than all others needs no read. When the
//! memory must shrink, the earliest times go. A row among those is refused, since nothing shows whether it is new.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewatch_proof::Measurement;

use super::mirror::Mirror;
use super::rows::{Leaf, Span, Stored, paged};
use super::state::State;
use crate::decode::Row;

/// Forgotten rows from a logger whose clock was ahead must not keep the present river from the log. So they refuse no
/// row that is dated this close to the gauge's clock.
const PRESENT_MS: u64 = 3_600_000;

/// A kind, how many of that kind precede it in its row, and a value with no zeros at its end.
type Key = (u8, usize, i32, i16);

/// What the spool has for the times of some rows.
#[derive(Default)]
pub(crate) struct Known {
    values: BTreeMap<u64, BTreeSet<Key>>,
    /// The times of rows that are forgotten, cannot be read, or may have left the log.
    unsure: Vec<Span>,
    now_ms: u64,
}

pub(super) enum Verdict {
    /// These values of the row are new. A download that fills in a level does not double that row's rain.
    New(Row),
    Stored,
    /// These values of the row may be new or not.
    Unsure(Row),
}

impl Verdict {
    pub(super) fn new_values(&self) -> Option<&Row> {
        if let Self::New(row) = self { Some(row) } else { None }
    }
}

impl Known {
    pub(super) fn about<'a>(
        rows: impl Iterator<Item = &'a Row>,
        state: &State,
        mirror: &Mirror,
        now_ms: u64,
    ) -> Self {
        let values =
            rows.filter(|row| row.is_dated).map(|row| (row.sample.time_ms, BTreeSet::new())).collect();
        let mut known = Self { values, unsure: Vec::from_iter(state.hot.forgotten), now_ms };
        known.note(&state.hot.tail);
        for (leaf, span) in state.cold.leaves.iter().filter_map(|leaf| Some((leaf, leaf.dated?))) {
            if known.values.range(span.first..=span.last).next().is_some() {
                match leaf.read(mirror) {
                    Ok(Some(rows)) => known.note(&rows),
                    _ => known.unsure.push(span),
                }
            }
        }
        if let Some(span) = state.hot.doubted {
            known.values.range_mut(span.first..=span.last).for_each(|(_, stored)| stored.clear());
            known.unsure.push(span);
        }
        known
    }

    /// Judges one of those rows, and counts it as stored if it is new.
    pub(super) fn admit(&mut self, mut row: Row) -> Verdict {
        let time = row.sample.time_ms;
        let Some(stored) = self.values.get_mut(&time).filter(|_| row.is_dated) else {
            return Verdict::New(row);
        };
        let all = std::mem::take(&mut row.sample.measurements);
        // Readers know the values of one kind only by their order, so a new one keeps those before it.
        let new = Vec::from_iter(keys(&all).filter(|key| !stored.contains(key)));
        let is_kept = |key: &Key| new.iter().any(|new| new.0 == key.0 && new.1 >= key.1);
        row.sample.measurements.extend(keys(&all).zip(&all).filter(|(key, _)| is_kept(key)).map(|it| it.1));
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
            stored.extend(keys(&all));
            Verdict::New(row)
        }
    }

    /// What is new of any row, for a dry run. With no pages to read, that remembers a million times.
    pub(crate) fn admit_and_remember(&mut self, row: Row) -> Option<Row> {
        if self.values.len() >= 1_000_000 {
            self.values.pop_first();
        }
        if row.is_dated {
            self.values.entry(row.sample.time_ms).or_default();
        }
        if let Verdict::New(row) = self.admit(row) { Some(row) } else { None }
    }

    fn note(&mut self, rows: &[Stored]) {
        for row in rows {
            if let Some(stored) = row.date().and_then(|time| self.values.get_mut(&time)) {
                stored.extend(keys(&row.0.sample.measurements));
            }
        }
    }
}

fn keys(row: &[Measurement]) -> impl Iterator<Item = Key> {
    row.iter().enumerate().map(|(at, it)| {
        let (mut value, mut exponent) = (it.value, if it.value == 0 { 0 } else { i16::from(it.exponent) });
        while value != 0 && value % 10 == 0 {
            value /= 10;
            exponent += 1;
        }
        (it.kind.0, row[..at].iter().filter(|other| other.kind == it.kind).count(), value, exponent)
    })
}

/// The pages that are kept only as this memory.
pub(super) fn remembered(state: &State) -> impl Iterator<Item = (&Leaf, Span)> {
    let logged = state.cold.leaves.iter().filter(|leaf| !state.hot.queue.needs(&leaf.rows));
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
