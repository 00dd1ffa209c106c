//! Which of a sensor's readings a question is about.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Dated, Figures, Occasion};
use crate::{Corrections, Kind, LogTime, Measurement, Payload, TimeProof};

/// By the log's clock, the search begins so long before the span.
const LEEWAY_MS: u64 = 120_000;

/// Whose clock a span is in.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum SpanClock {
    /// The dates that the gauge gave its readings, however late they were logged.
    #[default]
    Gauge,
    /// The log's time when it took them.
    Log,
}

/// A span of time, with both its ends. Times are in milliseconds since 1970.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeSpan {
    /// Whose clock.
    pub clock: SpanClock,
    /// Its start.
    pub since_ms: u64,
    /// Its end, if it has one.
    pub until_ms: Option<u64>,
    /// What has a later log time than this is left out.
    pub logged_by_ms: Option<u64>,
    /// The search begins so long before `since_ms`, for a gauge whose clock is ahead.
    pub ahead_ms: u64,
}

/// The highest value of one kind, at the first date at which it was reached.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Crest {
    /// The value.
    pub measurement: Measurement,
    /// Its reading's date, by the gauge's clock.
    pub time_ms: u64,
    /// Its reading's number.
    pub number: u64,
    /// Its entry's index.
    pub index: u64,
}

impl TimeSpan {
    /// By a gauge's clock, the search allows for any mistake of time zone too. Nodes index what was dated further ahead.
    pub const ZONES_MS: u64 = 26 * 3_600_000;

    /// A span that takes in readings which were logged at any later time, or up to 26 hours before their dates.
    pub fn new(clock: SpanClock, since_ms: u64, until_ms: Option<u64>) -> Self {
        let ahead_ms = LEEWAY_MS + if clock == SpanClock::Gauge { Self::ZONES_MS } else { 0 };
        Self { clock, since_ms, until_ms, logged_by_ms: None, ahead_ms }
    }

    /// Whether an entry is a gap that may have been sealed before the span. Its log time does not show that it was, since that
    /// lags after an outage.
    pub fn may_rule_out(&self, dated: &Dated) -> bool {
        self.clock == SpanClock::Gauge
            && dated.entry.is_gap()
            && dated.time.unix_ms().is_some_and(|ms| ms < self.since_ms)
    }

    /// Whether these proofs, by rising index, show that an entry is a gap from before the span.
    pub fn rules_out(&self, dated: &Dated, proofs: &[TimeProof]) -> bool {
        self.may_rule_out(dated) && {
            let before = TimeProof::first_to_bound(proofs, dated.index);
            before.era() == dated.time.era() && before.unix_ms().is_some_and(|ms| ms <= self.since_ms)
        }
    }

    /// Whether it takes in what has this log time. A gap has no date, so by the gauge's clock each counts unless it is
    /// [ruled out](Self::rules_out).
    pub fn holds(&self, logged: LogTime, payload: &Payload) -> bool {
        let (times, logged_ms) = (self.since_ms..=self.until_ms.unwrap_or(u64::MAX), logged.unix_ms());
        let is_within = match (self.clock, payload) {
            (SpanClock::Log, _) => times.contains(&logged_ms.unwrap_or(0)),
            (SpanClock::Gauge, Payload::Reading(reading)) => times.contains(&reading.time_ms),
            (SpanClock::Gauge, Payload::Gap(_)) => true,
        };
        is_within && logged_ms <= Some(self.last_logged_ms())
    }

    /// What an entry holds of the span.
    pub fn payloads(&self, dated: &Dated) -> impl Iterator<Item = Payload> {
        dated.entry.payloads().filter(|payload| self.holds(dated.time, payload))
    }

    /// The crest of each kind among these entries' readings in the span. Only [`Figures`] count, and batteries have
    /// none.
    pub fn crests<'a>(&self, entries: impl IntoIterator<Item = &'a Dated>) -> Vec<Crest> {
        self.corrected_crests(entries, &Corrections::default())
    }

    /// The same by their corrected values.
    pub fn corrected_crests<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a Dated>,
        corrections: &Corrections,
    ) -> Vec<Crest> {
        let (mut figures, mut crests) = (Figures::default(), BTreeMap::<Kind, (f64, Crest)>::new());
        let mut weigh = |Occasion { kind, time_ms, .. }, measurement: Measurement, (number, index)| {
            let value = measurement.to_f64();
            let beats = |(best, crest): &(f64, Crest)| (value, crest.time_ms) > (*best, time_ms);
            if kind != Kind::BATTERY && crests.get(&kind).is_none_or(beats) {
                crests.insert(kind, (value, Crest { measurement, time_ms, number, index }));
            }
        };
        for (index, payload) in
            entries.into_iter().flat_map(|it| self.payloads(it).map(|row| (it.index, row)))
        {
            let Payload::Reading(reading) = payload else { continue };
            let values = Occasion::all(&reading, corrections);
            match self.clock {
                SpanClock::Gauge => figures.take(&reading, values, index),
                // The gauge's clock is not believed, so its dates do not make one reading another's correction.
                SpanClock::Log => values.for_each(|(it, value)| weigh(it, value, (reading.number, index))),
            }
        }
        figures.standing().for_each(|it| weigh(it.occasion, it.value, (it.number, it.note)));
        crests.into_values().map(|(_, crest)| crest).collect()
    }

    /// A round that is dated at this time of an era, or earlier, was sealed before the search must begin.
    pub fn start_in(&self, era: u16) -> LogTime {
        let period_ms = LogTime::PERIOD.as_millis() as u64;
        LogTime::saturating(era, self.since_ms.saturating_sub(self.ahead_ms).saturating_sub(period_ms) / 1000)
    }

    /// The search must go on to a mark with a later time than this, or to the log's end.
    pub fn end_in(&self, era: u16) -> LogTime {
        LogTime::saturating(era, self.last_logged_ms() / 1000)
    }

    fn last_logged_ms(&self) -> u64 {
        let until_ms = self.until_ms.filter(|_| self.clock == SpanClock::Log);
        until_ms.into_iter().chain(self.logged_by_ms).min().unwrap_or(u64::MAX)
    }
}
