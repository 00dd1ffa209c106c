//! The readings whose way is followed. Every node picks the same ones.

use tidewatch_proof::{Entry, SensorId};

use crate::scenario::{Effect, Scenario};

/// About so many are followed at most. Their slowest hundredth is then still a crowd.
const READINGS_MAX: f64 = 20_000.0;

#[derive(Clone, Copy)]
pub(super) struct Sample {
    /// One reading in so many.
    stride: u64,
    /// Only a greedy or lying sensor gets further.
    number_max: u64,
}

impl Sample {
    pub(super) fn new(scenario: &Scenario) -> Self {
        let factors = scenario.events.iter().filter_map(|event| match event.effect {
            Effect::Surge { factor } => Some(factor),
            _ => None,
        });
        let ms = scenario.seconds * 1e3 * factors.fold(1.0, f64::max);
        let usual = (scenario.load.sensors as f64, ms / scenario.load.period_ms as f64);
        let hot = scenario.load.hot.map_or((0.0, 0.0), |it| (it.sensors as f64, ms / it.period_ms as f64));
        let stride = ((usual.0 * usual.1 + hot.0 * hot.1) / READINGS_MAX).ceil().max(1.0) as u64;
        Self { stride, number_max: usual.1.max(hot.1).ceil() as u64 }
    }

    /// Those of an entry's readings.
    pub(super) fn of(self, entry: &Entry) -> impl Iterator<Item = (SensorId, u64)> + use<> {
        let (sensor, numbers) = (entry.sensor(), entry.key_number()..=entry.number().min(self.number_max));
        let turn = u64::from(sensor.0) % self.stride;
        numbers.filter(move |number| number % self.stride == turn).map(move |number| (sensor, number))
    }
}
