//! Each gauge's newest reading, and its newest value of each kind. Every display takes them from here.
//!
//! They are a function of the log, and do not depend on how rows are packed or on what the node has seen:
//!
//! - A *series* is all of a gauge's readings, or those that have a plausible value of one kind. Gaps and imports are in none.
//! - A reading counts as measured at its date. If that is over two minutes after it was logged, the clock is wrong, and it
//!   counts as measured when it was logged.
//! - A reading *lapses* once those that follow it in the series span an hour of log time, or one lies in a later era. That
//!   is how a clock that was set back differs from a backfill.
//! - The newest is the one that was measured last among those that have not lapsed. Of equals it is the last logged.
//! - If that one's date is wrong, later readings with possible dates may be backfills or only late. The newest of those then
//!   takes its place, unless its value is lower.
//! - No date is known to be wrong until a mark dates its round, since the round may have followed an outage. Until then the
//!   latest such reading is the newest if its value is higher.
//!
//! [`Newest`] reads back through each gauge's entries until no earlier one can matter, and from then on follows the log. It
//! stores nothing, and costs the log's writer nothing.

mod gauge;
mod timing;
mod track;

use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;

use tidewatch_proof::{Kind, LogTime, Round, SensorId, SensorRecord};
use tidewatch_protocol::PIECE_ENTRIES;

pub use self::gauge::Gauge;
use self::timing::{AHEAD_MS_MAX, Datings, End, LAG_S_MAX, Part};
use self::track::Moment;
pub use self::track::Row;
use super::Reader;
use super::layout::entries_of;
use super::lookup::Lookup;
use crate::error::ReadError;

/// How many of a gauge's numbers below the floor are searched for a kind that it may never have measured.
const BORROWED_NUMBERS_MAX: u64 = 512;
/// The most pieces that one step back reads. To find its place and its last round's end costs as much as a dozen do.
const STRIDE_MAX: u64 = 64;

/// The newest of what every gauge has logged, as far as the search has come.
#[derive(Debug)]
pub struct Newest {
    log: Reader,
    end: End,
    /// The log times of the rounds that were read before any mark dated them, each with the last such round.
    undated: BTreeMap<LogTime, Round>,
    gauges: Vec<Gauge>,
    /// The pieces of the last step back.
    stepped: Range<u64>,
    /// How many pieces all steps back have read.
    #[cfg(test)]
    pub(crate) pieces_read: u64,
    datings: Datings,
}

/// What a search is to make sure of, for each gauge.
#[derive(Debug, Clone, Copy)]
pub enum Sought<'a> {
    /// Its newest reading, unless its last entry is a gap.
    ReadingOrGap,
    /// All that [`Gauge::is_settled`] asks for.
    Values,
    /// Its newest value of each kind that its record states, unless that is over three periods older than this time.
    Due(&'a [SensorRecord], u64),
    /// The same however far back in the archives it lies. If the record states no kinds, these are sought, in all that the node
    /// holds of the gauge and a little of the archives.
    Kinds(&'a [SensorRecord], &'a [Kind]),
}

impl Newest {
    /// For the log as it is now, of which nothing has been read.
    pub fn new(log: &Reader) -> Self {
        let view = log.shared.view.lock();
        let gauges = view.sensors.iter().map(|it| Gauge::unread(it.number, view.sealed_size())).collect();
        Self {
            log: log.clone(),
            end: end_of(&view),
            undated: BTreeMap::new(),
            gauges,
            stepped: 0..0,
            #[cfg(test)]
            pieces_read: 0,
            datings: Datings::new(),
        }
    }

    /// The size of the log that it tells of.
    pub fn size(&self) -> u64 {
        self.end.size
    }

    /// The gauges by id, up to the highest that has an entry.
    pub fn gauges(&self) -> &[Gauge] {
        &self.gauges
    }

    /// Takes in what has been sealed since. If that cannot be read, or log time has leapt, it begins anew.
    pub fn follow(&mut self) {
        let end = end_of(&self.log.shared.view.lock());
        let before = std::mem::replace(&mut self.end, end);
        let (then, now) = (before.time(), self.end.time());
        let earliest = self.undated.first_key_value().map_or(then, |(&logged, _)| logged);
        let has_leapt = now != then && earliest.to_bits() + LAG_S_MAX < now.to_bits();
        if has_leapt || self.read_on(before.size).is_none() {
            *self = Self::new(&self.log);
            return;
        }
        let dated = self.end.newest_mark.as_ref().map_or(0, |(_, mark)| mark.dated);
        if before.newest_mark.is_some_and(|(_, mark)| mark.dated != dated) {
            self.undated.retain(|_, round| *round > dated);
            let possible_ms = now.unix_ms().unwrap_or(0) + AHEAD_MS_MAX;
            self.gauges.iter_mut().for_each(|gauge| gauge.reconsider(dated, possible_ms, self.end.size));
        }
    }

    /// Reads back, a step at a time, for as long as it `may_go_on`. Returns whether it has found all that is sought.
    ///
    /// A gauge whose entries cannot be read holds up no other. The error is given once only such gauges are left.
    pub fn search(&mut self, sought: Sought, mut may_go_on: impl FnMut() -> bool) -> Result<bool, ReadError> {
        let (log, mut failure) = (self.log.clone(), None);
        let sensors = (0..self.gauges.len() as u32).map(SensorId);
        let mut is_open = Vec::from_iter(sensors.clone().map(|sensor| self.lacks(sensor, sought)));
        // The gauge that has come least far goes next. So gauges soon share their pieces, and most need no turn of their own.
        let mut turns =
            BinaryHeap::from_iter(sensors.filter(|it| is_open[it.index()]).map(|it| (u64::MAX, it)));
        while let Some((queued_at, sensor)) = turns.pop() {
            let (_, below) = self.gauges[sensor.index()].read_from;
            is_open[sensor.index()] = self.lacks(sensor, sought);
            if is_open[sensor.index()] && queued_at == below {
                if !may_go_on() {
                    return Ok(false);
                }
                let mut lookup = log.lookup();
                if self.step_back(&mut lookup, sensor, &is_open).is_none() {
                    failure.get_or_insert(lookup.failure());
                    is_open[sensor.index()] = false;
                }
            }
            turns.extend(is_open[sensor.index()].then_some((below, sensor)));
        }
        failure.map_or(Ok(true), Err)
    }

    fn lacks<'a>(&self, sensor: SensorId, sought: Sought<'a>) -> bool {
        let gauge = &self.gauges[sensor.index()];
        let stated =
            |records: &'a [SensorRecord]| records.get(sensor.index()).map_or(&[][..], |it| &it.kinds);
        let is_in_reach =
            || gauge.read_from.0 + BORROWED_NUMBERS_MAX > self.log.shared.volumes.floor().number(sensor);
        !gauge.is_all_read()
            && match sought {
                Sought::ReadingOrGap => gauge.last_gap().is_none() && !gauge.is_sure_of_reading(),
                Sought::Values => !gauge.is_settled(),
                Sought::Due(records, now_ms) => stated(records).iter().any(|it| {
                    let period =
                        records[sensor.index()].period(it.kind).unwrap_or(SensorRecord::DEFAULT_PERIOD);
                    !gauge.is_sure_of(it.kind)
                        && gauge.may_have_unread_since(now_ms.saturating_sub(3_000 * period.as_secs()))
                }),
                Sought::Kinds(records, kinds) => match stated(records) {
                    [] => kinds.iter().any(|&it| !gauge.is_sure_of(it)) && is_in_reach(),
                    stated => stated.iter().any(|it| !gauge.is_sure_of(it.kind)),
                },
            }
    }

    fn parts(
        &mut self,
        lookup: &mut Lookup,
        indices: Range<u64>,
        is_wanted: impl Fn(SensorId) -> bool,
    ) -> Option<Vec<Part>> {
        let parts = self.end.parts(lookup, indices, is_wanted, &mut self.datings)?;
        for Part { timing, .. } in parts.iter().filter(|part| part.timing.dated.is_none()) {
            let last = self.undated.entry(timing.logged).or_default();
            *last = timing.round.max(*last);
        }
        Some(parts)
    }

    fn read_on(&mut self, from: u64) -> Option<()> {
        let log = self.log.clone();
        let mut lookup = log.lookup();
        let pieces = if from < self.end.size {
            from / PIECE_ENTRIES..self.end.size.div_ceil(PIECE_ENTRIES)
        } else {
            0..0
        };
        for piece in pieces {
            for Part { entries, timing } in
                self.parts(&mut lookup, entries_of(piece).start.max(from)..entries_of(piece).end, |_| true)?
            {
                for (index, entry) in entries {
                    let id = entry.sensor().index();
                    self.gauges.resize_with(self.gauges.len().max(id + 1), || Gauge::unread(0, 0));
                    self.gauges[id].take_later(index, &entry, timing);
                }
            }
        }
        Some(())
    }

    /// Reads the piece that has a gauge's last unread entry, for every open gauge whose last unread entry is there. While
    /// each step begins near the last, it takes in half as many pieces again.
    fn step_back(&mut self, lookup: &mut Lookup, sensor: SensorId, is_open: &[bool]) -> Option<()> {
        let (number, below) = self.gauges[sensor.index()].read_from;
        let at_hand = self.log.shared.view.lock().find(sensor, number - 1).filter(|&index| index < below);
        let previous = match at_hand {
            None => lookup.back_from(sensor, number - 1, |_| true)?.pop().map(|(index, _)| index),
            found => found,
        };
        let Some(previous) = previous else {
            self.gauges[sensor.index()].bound_unread(Moment::NONE);
            return Some(());
        };
        let piece = previous / PIECE_ENTRIES;
        let stride = (3 * (self.stepped.end - self.stepped.start)).div_ceil(2).clamp(1, STRIDE_MAX);
        let is_walking = piece.abs_diff(self.stepped.start) <= 4 * STRIDE_MAX;
        let floor = (self.log.floor() / PIECE_ENTRIES).min(piece);
        let first = if is_walking { (piece + 1).saturating_sub(stride).max(floor) } else { piece };
        let is_wanted = |writer: SensorId| is_open.get(writer.index()) == Some(&true);
        let mut read = |first| self.parts(lookup, entries_of(first).start..entries_of(piece).end, is_wanted);
        // An earlier piece that is damaged may be of no concern to this gauge.
        let parts = Some(first).filter(|_| first < piece).and_then(&mut read).or_else(|| read(piece))?;
        self.stepped = first..piece + 1;
        #[cfg(test)]
        {
            self.pieces_read += piece + 1 - first;
        }
        for Part { entries, timing } in parts.into_iter().rev() {
            for (index, entry) in entries.into_iter().rev() {
                let gauge = self.gauges.get_mut(entry.sensor().index())?;
                let (number, below) = gauge.read_from;
                let is_next =
                    index == previous || entry.number() + 1 == number || below <= entries_of(piece).end;
                if index < below && is_next {
                    gauge.take_earlier(index, &entry, timing);
                }
            }
        }
        (self.gauges[sensor.index()].read_from.1 < below).then_some(())
    }
}

fn end_of(view: &super::view::View) -> End {
    End { size: view.sealed_size(), first_mark: view.first_mark, newest_mark: view.state.mark.clone() }
}
