//! A spool that takes the place of a lost one or is an old copy, and is given rows that the log may have already.
//!
//! They are [set back](super::later), so that nothing waits for them, and are [looked for](crate::look_up) in the log before
//! they get numbers. Those that it has are only remembered. While it cannot be read they wait, since silence is no answer.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Range, RangeInclusive};

use tidewatch_proof::{Kind, Measurement, Reading};

use super::Spool;
use super::dated::key;
use super::rows::Leaf;
use super::state::{Inherited, State};
use super::take::refuse;
use crate::decode::{BadInput, Sample};
use crate::delivery::{Delivery, Message, Progress, Rows};
use crate::{Notice, digest, encode};

/// If so many values of a kind differ from the log's for their dates, the lost spool has likely had another conversion.
const OTHERS_MIN: usize = 3;
/// The bits of a mark that stand for a value. The others stand for its date and its kind.
const VALUE_BITS: u64 = (1 << 24) - 1;
/// About the most that is kept of the rows with such values.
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

    fn has(&self, reading: &Reading) -> bool {
        reading.values().iter().all(|it| self.0.contains(&mark(reading.time_ms, it)))
    }

    /// The kinds of which it has only other values for that date.
    fn others(&self, reading: &Reading) -> Vec<Kind> {
        let differs = |it: &&Measurement| {
            let own = mark(reading.time_ms, it);
            !self.0.contains(&own) && self.0.range(own & !VALUE_BITS..=own | VALUE_BITS).next().is_some()
        };
        reading.values().iter().filter(differs).map(|it| it.kind).collect()
    }
}

impl Spool {
    /// The dates of the rows that are to be looked for.
    pub(crate) fn dates_to_look_up(&self) -> Option<RangeInclusive<u64>> {
        self.state.hot.may_be_logged.map(|span| span.first..=span.last)
    }

    /// Lets go of those of them that are `logged`, and tells how many. If the log may not be read, that is none.
    pub(crate) fn pass_over(&mut self, logged: &Logged) -> io::Result<u64> {
        let mut next = self.state.clone();
        let (dates, parts) = (next.hot.may_be_logged.take(), std::mem::take(&mut next.hot.later.parts));
        let missing = || {
            let rows = parts.iter().flat_map(|part| self.state.rows_within(&self.mirror, part.rows.clone()));
            let readings = rows.map(|(at, row)| (at, row.map(|row| self.state.reading(0, row.0.sample))));
            readings.filter(|(_, it)| !it.as_ref().is_some_and(|it| logged.has(it)))
        };
        // A stated import may well correct the log.
        let is_inherited =
            |it: &Reading| !it.is_import() && dates.is_some_and(|dates| dates.contains(it.time_ms));
        let mut others = BTreeMap::<Kind, usize>::new();
        for kind in missing().filter_map(|(_, it)| it.filter(is_inherited)).flat_map(|it| logged.others(&it))
        {
            *others.entry(kind).or_default() += 1;
        }
        let (mut has_news, mut refused, mut rows) = (false, 0, Rows::default());
        for (at, reading) in missing() {
            let reading = reading.filter(is_inherited);
            has_news |= reading.is_some();
            let is_converted = |kind: &Kind| others.get(kind).is_some_and(|&count| count >= OTHERS_MIN);
            match reading.filter(|it| logged.others(it).iter().any(is_converted)) {
                None => next.hot.later.add(at),
                Some(Reading { time_ms, measurements, .. }) => {
                    refused += 1;
                    if rows.kept.len() < KEPT_BYTES_MAX {
                        refuse(&Sample { time_ms, measurements }, BadInput::LoggedOtherwise, &mut rows.kept);
                    }
                }
            }
        }
        // It may be a correction or have a reset clock's date, and as an import it moves no gate.
        if has_news {
            next.end_in_gap(&self.mirror);
        }
        let count = self.state.hot.later.count() - next.hot.later.count() - refused;
        self.take_into(next, &[Delivery::Message(Message::new(rows, Progress::default()))], 0)?;
        let place = format!("{refused} old rows");
        self.notices
            .extend((refused > 0).then_some(Notice::Skipped { place, why: BadInput::LoggedOtherwise }));
        Ok(count)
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
            return first..u64::MAX;
        } else if has_more {
            // Further blocks may follow, over the same dates.
            let since_ms = dates(0..rows.end).next().filter(|it| it.1 < last_ms).map_or(0, |it| it.1);
            state.hot.inherited = Inherited { all_ms: Some(last_ms), since_ms, ..state.hot.inherited };
        }
        rows.start..last + 1
    }
}

fn mark(time_ms: u64, value: &Measurement) -> u64 {
    digest(&[&encode(&(time_ms, value.kind.0))]) & !VALUE_BITS | digest(&[&encode(&key(value))]) & VALUE_BITS
}
