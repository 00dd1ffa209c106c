//! What readings that are not in the log show. They can raise an alert, and change nothing that the log has shown.

use std::collections::BTreeMap;

use tidewatch_proof::{LogTime, Payload, Reading, SensorId};

use crate::gauge::Shown;
use crate::rule::NEWEST;
use crate::time::millis;
use crate::{Answer, Millionths, Record, RuleState, SLACK_MS, Take, Watch};

impl Watch {
    /// The place of the last of one gauge's unsealed readings, in the order of their dates, that shows it high `now`, and
    /// its figure. Anyone can pass a signed reading on at any time, so it must be newer than all in the log, and recent by
    /// the true time or by its gauge's clock.
    pub fn high_among(&self, readings: &[&Reading], now: LogTime) -> Option<(usize, Millionths)> {
        let by_its_clock = || {
            let sensor = readings.first()?.sensor;
            let lead_ms = Some(self.clock_lead_ms(sensor)).filter(|ms| *ms != 0)?;
            let its_now = LogTime::new(now.era(), now.seconds()?.checked_add_signed(lead_ms / 1_000)?)?;
            self.high_at(readings, its_now, self.gauge(sensor)?.low.newest()?.date())
        };
        self.high_at(readings, now, 0).or_else(by_its_clock)
    }

    /// How far a gauge's last reading was dated ahead of its log time, or 0 if its clock seems right.
    pub fn clock_lead_ms(&self, sensor: SensorId) -> i64 {
        let newest = self.gauge(sensor).and_then(|it| it.low.newest());
        newest.map(|it| it.date() - it.logged).filter(|ms| ms.abs() > SLACK_MS).unwrap_or(0)
    }

    fn high_at(&self, readings: &[&Reading], now: LogTime, after: i64) -> Option<(usize, Millionths)> {
        let (rule, sensor, now_ms) = (self.rule(), readings.first()?.sensor, millis(now)?);
        if rule.take == Take::Silence || !rule.watches(sensor) {
            return None;
        }
        let mut gauge = self.gauge(sensor).cloned().unwrap_or_default();
        let terms = rule.terms(sensor, NEWEST);
        let (logged_until, leeway_ms, mut high) =
            (gauge.present().max(after), terms.patience_ms() + SLACK_MS, None);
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
            if !self.hides(record)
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
