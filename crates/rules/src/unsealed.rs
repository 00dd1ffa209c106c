//! What readings that are not in the log show. They can raise an alert, and change nothing that the log has shown.

use std::collections::BTreeMap;

use tidewatch_proof::{LogTime, Payload, Reading, SensorId};

use crate::gauge::{Gauge, Shown};
use crate::rule::NEWEST;
use crate::suspended::Place;
use crate::time::millis;
use crate::{Answer, Millionths, Record, RuleState, SLACK_MS, Take, Watch};

/// A gauge as it would be with the unsealed readings that are no longer held one by one. So a window can be as long as any outage.
#[derive(Default)]
pub struct Digest(Option<Gauge>);

impl Watch {
    /// The place of the last of one gauge's unsealed readings, in the order of their dates, that shows it high `now`, and
    /// its figure. Anyone can pass a signed reading on at any time, so it must be newer than all in the log, and recent by
    /// the true time or by its gauge's clock.
    pub fn high_among(&self, readings: &[&Reading], now: LogTime) -> Option<(usize, Millionths)> {
        self.high_after(&Digest::default(), readings, now)
    }

    /// The same for readings that follow those of a digest.
    pub fn high_after(
        &self,
        digest: &Digest,
        readings: &[&Reading],
        now: LogTime,
    ) -> Option<(usize, Millionths)> {
        let sensor = readings.first()?.sensor;
        // The log may since have brought readings that the digest lacks, so both are tried.
        let gauges = digest.0.iter().map(Some).chain([self.gauge(sensor)]);
        let mut tries = gauges.flat_map(|gauge| self.clocks(sensor, now).map(move |clock| (gauge, clock)));
        tries.find_map(|(gauge, clock)| {
            self.run_unsealed(&mut gauge.cloned().unwrap_or_default(), readings, clock)
        })
    }

    /// Adds a gauge's oldest unsealed readings to its digest. One that the log has overtaken is dropped first.
    pub fn digest(&self, digest: &mut Digest, sensor: SensorId, readings: &[&Reading], now: LogTime) {
        let saved = self.gauge(sensor);
        digest.0.take_if(|own| saved.is_some_and(|saved| saved.front() >= own.front()));
        if !readings.is_empty() && self.rule().window_ms > 0 && self.rule().watches(sensor) {
            let gauge = digest.0.get_or_insert_with(|| saved.cloned().unwrap_or_default());
            self.clocks(sensor, now).for_each(|clock| _ = self.run_unsealed(gauge, readings, clock));
        }
    }

    /// The true time, and that by the gauge's clock if it is wrong, each with the date after which a reading is new.
    fn clocks(&self, sensor: SensorId, now: LogTime) -> impl Iterator<Item = (LogTime, i64)> {
        let present = self.gauge(sensor).map_or(0, Gauge::present);
        let by_its_clock = || {
            let lead_ms = Some(self.clock_lead_ms(sensor)).filter(|ms| *ms != 0)?;
            let its_now = LogTime::new(now.era(), now.seconds()?.checked_add_signed(lead_ms / 1_000)?)?;
            Some((its_now, present.max(self.gauge(sensor)?.low.newest()?.date())))
        };
        [(now, present)].into_iter().chain(by_its_clock())
    }

    /// How far a gauge's last reading was dated ahead of its log time, or 0 if its clock seems right.
    pub fn clock_lead_ms(&self, sensor: SensorId) -> i64 {
        let newest = self.gauge(sensor).and_then(|it| it.low.newest());
        newest.map(|it| it.date() - it.logged).filter(|ms| ms.abs() > SLACK_MS).unwrap_or(0)
    }

    fn run_unsealed(
        &self,
        gauge: &mut Gauge,
        readings: &[&Reading],
        (now, logged_until): (LogTime, i64),
    ) -> Option<(usize, Millionths)> {
        let (rule, sensor, now_ms) = (self.rule(), readings.first()?.sensor, millis(now)?);
        if rule.take == Take::Silence || !rule.watches(sensor) {
            return None;
        }
        let terms = rule.terms(sensor, NEWEST);
        let (leeway_ms, mut high) = (terms.patience_ms() + SLACK_MS, None);
        for (place, &reading) in readings.iter().enumerate() {
            let date = i64::try_from(reading.time_ms).unwrap_or(i64::MAX);
            if reading.is_import()
                || date <= logged_until
                || date > now_ms + leeway_ms
                || gauge.has_taken(rule, reading)
            {
                continue;
            }
            let logged = LogTime::new(now.era(), reading.time_ms / 1_000).unwrap_or(now);
            let record = Record { index: u64::MAX - 1, logged, payload: &Payload::Reading(reading.clone()) };
            if matches!(self.place(record), Place::Outside | Place::AtEnd)
                && let Some(Shown::High(vote)) = gauge.take(terms, record)
                && date >= now_ms - leeway_ms
            {
                high = Some((place, vote.figure));
            }
        }
        high
    }

    /// Whether the log has a reading in order of that gauge which is dated no earlier.
    pub fn has_reached(&self, reading: &Reading) -> bool {
        self.gauge(reading.sensor).is_some_and(|gauge| gauge.present().cast_unsigned() >= reading.time_ms)
    }

    /// Adds the gauges that unsealed readings show high to a state, unless that is an alert already.
    pub fn add_unsealed(&self, state: &mut RuleState, high: impl Iterator<Item = SensorId>) {
        let rule = self.rule();
        let named = BTreeMap::from_iter(high.filter_map(|id| Some((rule.gauges.get(&id)?.clone(), id))));
        if state.answer == Answer::Alert || named.is_empty() {
            return;
        }
        state.high.extend(named.clone());
        state.not_saved = named;
        state.answer =
            if state.high.len() >= rule.agree.unwrap_or(1) { Answer::Alert } else { Answer::Unknown };
    }
}
