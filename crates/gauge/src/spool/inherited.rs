//! A spool that takes the place of a lost one or is an old copy, and is given rows that the log may have already.
//!
//! They are [set back](super::later), so that nothing waits for them, and are [looked for](crate::look_up) in the log before
//! they get numbers. Those that it has are only remembered. While it cannot be read they wait, since silence is no answer.
//!
//! A value that differs from the log's for its date may be the same digits under a conversion that only the lost spool knew.
//! So it is signed only if this spool has had the log's value too, and is otherwise skipped.

use std::collections::BTreeSet;
use std::io;
use std::ops::{Range, RangeInclusive};

use tidewatch_proof::{Kind, Measurement, Reading};

use super::dated::key;
use super::rows::{Leaf, Span, Stored};
use super::state::{Inherited, State};
use super::take::refuse;
use super::{Spool, is_full};
use crate::decode::{BadInput, Row, Sample};
use crate::delivery::{Delivery, Message, Progress, Rows};
use crate::{Notice, digest, encode};

/// The bits of a mark that stand for a value. The others stand for its date and its kind.
const VALUE_BITS: u64 = (1 << 24) - 1;
/// So many rows on each side of the log's last reading show which way a file runs.
const NEAR_ROWS: u64 = 64;
/// About the most that is kept of the rows that are skipped.
const KEPT_BYTES_MAX: usize = 1 << 20;

/// The marks of the values that the log has.
#[derive(Default)]
pub(crate) struct Logged(BTreeSet<u64>);

impl Logged {
    /// About 50 MB of them.
    const VALUES_MAX: usize = 3_000_000;

    pub(crate) fn add(&mut self, reading: &Reading) {
        if self.0.len() < Self::VALUES_MAX {
            self.0.extend(reading.values().iter().map(|it| mark(reading.time_ms, it)));
        }
    }

    fn has(&self, time_ms: u64, value: &Measurement) -> bool {
        self.0.contains(&mark(time_ms, value))
    }

    /// Whether it has any value for this one's date and kind.
    fn has_place_of(&self, time_ms: u64, value: &Measurement) -> bool {
        let place = place(time_ms, value);
        self.0.range(place..=place | VALUE_BITS).next().is_some()
    }
}

impl Spool {
    /// The dates of the rows that are to be looked for.
    pub(crate) fn dates_to_look_up(&self) -> Option<RangeInclusive<u64>> {
        self.state.hot.may_be_logged.map(|span| span.first..=span.last)
    }

    /// Lets go of those of them that are `logged`, and tells how many. If the log may not be read, that is none.
    pub(crate) fn pass_over(&mut self, logged: &Logged) -> io::Result<u64> {
        match self.sift(logged, true) {
            Err(error) if is_full(&error) => self.sift(logged, false),
            result => result,
        }
    }

    /// If it `has_room`, the missing part of a row is stored again by itself. Otherwise that row is signed or skipped whole.
    fn sift(&mut self, logged: &Logged, has_room: bool) -> io::Result<u64> {
        let mut next = self.state.clone();
        let (dates, parts) = (next.hot.may_be_logged.take(), std::mem::take(&mut next.hot.later.parts));
        let rows = || parts.iter().flat_map(|part| self.state.rows_within(&self.mirror, part.rows.clone()));
        let disputed = self.disputed(logged, dates, rows().filter_map(|it| it.1));
        // A counter's logged step holds the rain of any totals that the lost spool has missed.
        let is_disputed_rain = |row: Stored| {
            row.values()
                .any(|it| it.kind == Kind::RAIN && disputed.contains(&place(row.0.sample.time_ms, &it)))
        };
        let has_other_steps = self.rain.is_counter && rows().filter_map(|it| it.1).any(is_disputed_rain);
        let (mut has_news, mut count, mut refused, mut kept) = (false, 0, 0, Rows::default());
        for (at, row) in rows() {
            let Some(row) = row.filter(|it| it.values().next().is_some()) else {
                next.hot.later.add(at);
                continue;
            };
            let time_ms = row.0.sample.time_ms;
            let is_counted = has_other_steps && dates.is_some_and(|dates| dates.contains(time_ms));
            let (others, new): (Vec<_>, Vec<_>) =
                row.values().filter(|it| !logged.has(time_ms, it)).partition(|it| {
                    disputed.contains(&place(time_ms, it)) || is_counted && it.kind == Kind::RAIN
                });
            count += u64::from(others.is_empty() && new.is_empty());
            has_news |= !(row.is_import() || others.is_empty() && new.is_empty())
                && dates.is_some_and(|dates| dates.contains(time_ms));
            refused += u64::from(!others.is_empty());
            if !others.is_empty() && kept.kept.len() < KEPT_BYTES_MAX {
                let measurements = if has_room { others.clone() } else { row.values().collect() };
                refuse(&Sample { time_ms, measurements }, BadInput::LoggedOtherwise, &mut kept.kept);
            }
            if new.len() == row.values().count() || !has_room && !new.is_empty() && others.is_empty() {
                next.hot.later.add(at);
            } else if has_room && !new.is_empty() {
                next.push_import(Row { sample: Sample { time_ms, measurements: new }, ..row.0 });
            }
        }
        // It may be a correction or have a reset clock's date, and as an import it moves no gate.
        if has_news {
            next.end_in_gap(&self.mirror);
        }
        self.take_into(next, &[Delivery::Message(Message::new(kept, Progress::default()))], 0)?;
        let place = format!("{refused} old rows");
        self.notices
            .extend((refused > 0).then_some(Notice::Skipped { place, why: BadInput::LoggedOtherwise }));
        Ok(count)
    }

    /// The places of those of these rows' values for which the log has others, of which this spool has had none.
    fn disputed(
        &self,
        logged: &Logged,
        dates: Option<Span>,
        rows: impl Iterator<Item = Stored>,
    ) -> BTreeSet<u64> {
        let mut places = BTreeSet::new();
        for row in rows {
            let Some(date) = row.date() else { continue };
            let others = row.values().filter(|it| !logged.has(date, it) && logged.has_place_of(date, it));
            places.extend(others.map(|it| place(date, &it)));
        }
        let Some(dates) = dates.filter(|_| !places.is_empty()) else { return places };
        let is_within =
            |leaf: &&Leaf| leaf.dated.is_some_and(|it| it.first <= dates.last && dates.first <= it.last);
        let pages = self.state.cold.leaves.iter().filter(is_within);
        let stored = pages.filter_map(|leaf| leaf.read(&self.mirror).ok().flatten()).flatten();
        for row in stored.chain(self.state.hot.tail.iter().cloned()) {
            let date = row.0.sample.time_ms;
            row.values()
                .filter(|it| logged.has(date, it))
                .for_each(|it| _ = places.remove(&place(date, &it)));
        }
        places
    }

    /// The waiting rows that another spool has likely had: the log's last reading is the last of them. If the newest row
    /// comes first, it is the first, and they have no end. A long file may have that among its rows to come.
    pub(super) fn inherited_rows(&self, state: &mut State, has_more: bool, is_rising: bool) -> Range<u64> {
        let (hot, rows) = (&state.hot, state.hot.queue.unnumbered.clone());
        let Some(last_ms) = hot.inherited.last_ms.filter(|&it| it < u64::MAX) else { return 0..0 };
        if hot.inherited.all_ms.is_some()
            || has_more && is_rising && hot.dated.is_some_and(|all| all.last < last_ms)
        {
            return rows;
        }
        let is_within =
            |leaf: &&Leaf| leaf.rows.end > rows.start && leaf.dated.is_some_and(|it| it.contains(last_ms));
        let pages = state.cold.leaves.iter().filter(is_within).map(|leaf| leaf.rows.clone());
        let dates =
            |rows| state.rows_within(&self.mirror, rows).filter_map(|(at, row)| Some((at, row?.date()?)));
        let all = pages.chain(std::iter::once(state.tail_start()..rows.end)).flat_map(dates);
        let found =
            Vec::from_iter(all.filter(|&(at, date)| date == last_ms && at >= rows.start).map(|it| it.0));
        let (Some(&first), Some(&last)) = (found.first(), found.last()) else { return 0..0 };
        // A clock that is reset falls only once. So does an export in which each kind has a block of its own.
        let twins = found.iter().zip(first..).take_while(|(at, next)| *at == next).count() as u64;
        let near = Vec::from_iter(dates(
            first.saturating_sub(2 * twins).max(rows.start)..rows.end.min(first + 3 * twins),
        ));
        if near.windows(2).filter(|it| it[0].1 > it[1].1).count() > 1 {
            // Kinds that are dated seconds apart fall again and again too, but rise in between.
            let before = dates(first.saturating_sub(NEAR_ROWS).max(rows.start)..first).map(|it| it.1);
            if before.filter(|&it| it <= last_ms).is_sorted_by(|one, next| one >= next)
                && dates(first..rows.end.min(first + NEAR_ROWS)).all(|it| it.1 <= last_ms)
            {
                return first..u64::MAX;
            }
            let end = dates(last..rows.end).find(|it| it.1 > last_ms).map_or(rows.end, |it| it.0);
            state.hot.inherited.all_ms = has_more.then_some(last_ms);
            return rows.start..end;
        } else if has_more {
            // Further blocks may follow, over the same dates.
            let since_ms = dates(0..rows.end).next().filter(|it| it.1 < last_ms).map_or(0, |it| it.1);
            state.hot.inherited = Inherited { all_ms: Some(last_ms), since_ms, ..state.hot.inherited };
        }
        rows.start..last + 1
    }
}

fn mark(time_ms: u64, value: &Measurement) -> u64 {
    place(time_ms, value) | digest(&[&encode(&key(value))]) & VALUE_BITS
}

/// The bits of its mark that stand for its date and its kind.
fn place(time_ms: u64, value: &Measurement) -> u64 {
    digest(&[&encode(&(time_ms, value.kind.0))]) & !VALUE_BITS
}
