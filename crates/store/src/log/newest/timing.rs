//! When entries were logged, and so which of their dates can be true.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewatch_proof::{Entry, LogTime, Mark, Reading, Round, SensorId};
use tidewatch_protocol::PIECE_ENTRIES;

use super::track::{Moment, Stamp, Standing};
use crate::log::lookup::Lookup;

/// A reading that is dated further after it was logged is from a wrong clock.
pub(super) const AHEAD_MS_MAX: u64 = 120_000;
/// A round whose log time lags by more than this followed an outage, and counts as logged so long before it was dated.
pub(super) const LAG_S_MAX: u64 = 300;

const DATINGS_MAX: usize = 256;

/// Runs of rounds that one mark was the first to date, by their last: their first, and that mark's time. The search for such a
/// mark reads up to a hundred pieces.
pub(super) type Datings = BTreeMap<Round, (Round, LogTime)>;

/// The sealed log at one moment.
#[derive(Debug, Clone, Default)]
pub(super) struct End {
    pub(super) size: u64,
    pub(super) first_mark: Option<u64>,
    pub(super) newest_mark: Option<(u64, Mark)>,
}

/// When one round was logged.
#[derive(Debug, Clone, Copy)]
pub(super) struct Timing {
    pub(super) round: Round,
    pub(super) logged: LogTime,
    /// The first time that is known to follow it. After an outage, log time lags for some rounds, and only this shows
    /// that their dates were right.
    pub(super) dated: Option<LogTime>,
    /// Its log time, with any long lag made up for.
    roughly: LogTime,
}

impl Timing {
    /// A reading counts as measured at its date, or just before it was logged if its date cannot be true.
    pub(super) fn judge(self, reading: &Reading) -> Standing {
        let latest_ms = self.logged.unix_ms().max(self.dated.and_then(LogTime::unix_ms));
        let is_ahead = latest_ms.is_some_and(|latest_ms| reading.time_ms > latest_ms + AHEAD_MS_MAX);
        let measured_ms =
            if is_ahead { self.logged.unix_ms().map_or(0, |ms| ms - 1) } else { reading.time_ms };
        Standing {
            number: reading.number,
            rank: Moment { era: self.logged.era(), ms: measured_ms },
            date_ms: reading.time_ms,
            stamp: Stamp::new(self.roughly, self.logged != LogTime::NONE, reading.number),
            value: None,
            is_ahead,
            undated: (is_ahead && self.dated.is_none()).then_some(self.round),
        }
    }

    /// No reading of this round or an earlier one will ever count as measured after this.
    pub(super) fn believed_until(self) -> Moment {
        let dated = self.dated.filter(|dated| dated.era() == self.logged.era());
        let ms = dated.and_then(LogTime::unix_ms).map_or(u64::MAX, |dated_ms| dated_ms + AHEAD_MS_MAX);
        Moment { era: self.logged.era(), ms }
    }
}

/// Those of a round's entries that were read together.
pub(super) struct Part {
    pub(super) entries: Vec<(u64, Entry)>,
    pub(super) timing: Timing,
}

impl End {
    pub(super) fn time(&self) -> LogTime {
        self.newest_mark.as_ref().map_or(LogTime::NONE, |(_, mark)| mark.time)
    }

    /// The wanted sensors' sealed entries among some indices, round by round.
    pub(super) fn parts(
        &self,
        lookup: &mut Lookup,
        indices: Range<u64>,
        is_wanted: impl Fn(SensorId) -> bool,
        datings: &mut Datings,
    ) -> Option<Vec<Part>> {
        let (mut rounds, mut entries, mut all) = (Vec::new(), Vec::new(), Vec::new());
        for piece in indices.start / PIECE_ENTRIES..indices.end.div_ceil(PIECE_ENTRIES) {
            all.extend(lookup.skim_for(piece, |writer| writer == SensorId::LEDGER || is_wanted(writer))?);
        }
        for (index, entry) in
            all.into_iter().filter(|(index, _)| indices.contains(index) && *index < self.size)
        {
            match entry.mark() {
                Some(mark) if !entries.is_empty() => rounds.push((std::mem::take(&mut entries), Some(mark))),
                None if entry.is_of_sensor() => entries.push((index, entry)),
                _ => {}
            }
        }
        rounds.extend((!entries.is_empty()).then_some((entries, None)));
        let part = |(entries, mark): (Vec<(u64, Entry)>, _)| {
            Some(Part { timing: self.timing(lookup, entries.last()?.0, mark, datings)?, entries })
        };
        rounds.into_iter().map(part).collect()
    }

    /// That of the entry at an index. `next` is the mark after it, if known.
    fn timing(
        &self,
        lookup: &mut Lookup,
        index: u64,
        next: Option<Mark>,
        datings: &mut Datings,
    ) -> Option<Timing> {
        let marks = self.first_mark.zip(self.newest_mark.as_ref()).filter(|(_, (last, _))| index < *last);
        let Some((first, (last, newest))) = marks else {
            return Some(Timing { round: 0, logged: self.time(), dated: None, roughly: self.time() });
        };
        let own = match next {
            _ if index < first => Mark::default(),
            Some(mark) => mark,
            None => lookup.first_mark(index + 1..last + 1)?.1,
        };
        let dates =
            |it: &Mark| it.time != LogTime::NONE && (own.time == LogTime::NONE || it.dated >= own.round);
        // Round 0 stands for all that had no time, which the log's first time dates.
        let round = if own.time == LogTime::NONE { 0 } else { own.round };
        let dated = match datings.range(round..).next().filter(|(_, (from, _))| *from <= round) {
            _ if !dates(newest) => None,
            Some((_, &(_, time))) => Some(time),
            None => {
                let (_, mark) = lookup.first_mark_that(index.max(first)..last + 1, dates)??;
                let (from, to) = match mark.previous.filter(|_| round > 0) {
                    Some(at) => (round.min(lookup.first_mark(at..at + 1)?.1.dated + 1), mark.dated),
                    None => (round, round),
                };
                if datings.len() == DATINGS_MAX {
                    datings.pop_last();
                }
                datings.insert(to, (from, mark.time));
                Some(mark.time)
            }
        };
        let soonest = LogTime::from_bits(dated.unwrap_or(newest.time).to_bits().saturating_sub(LAG_S_MAX));
        Some(Timing { round: own.round, logged: own.time, dated, roughly: own.time.max(soonest) })
    }
}
