//! What a tampered sensor does with its key.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tidewatch_proof::{Entry, Gap, NodeId, Payload, Reading, SensorId};

use super::{Gauge, Submission};
use crate::scenario::Scenario;

/// The entries that it keeps for replays.
const KEPT_MAX: usize = 32;

/// The readings in one flood, at most.
const FLOOD_MAX: usize = 100;

#[derive(Clone, Copy)]
enum Trick {
    /// Several payloads for its next number, each to another node, so that they race in the lanes.
    Equivocate,
    /// A reading and a gap for its next number. The gap also mends its run if earlier lies were lost.
    RaceGap,
    /// Something that it sent before.
    Replay,
    /// Another sensor's next reading under this one's signature, or its own with the values changed.
    Forge,
    /// A number that skips some.
    Jump,
    /// A long run of good readings at once.
    Flood,
    /// Packs whose runs overlap each other, a reading and a gap, which race in the lanes.
    Overlap,
}

/// The last is only for sensors that pack.
const TRICKS: [Trick; 7] = [
    Trick::Equivocate,
    Trick::RaceGap,
    Trick::Replay,
    Trick::Forge,
    Trick::Jump,
    Trick::Flood,
    Trick::Overlap,
];

pub(super) struct Tamperer {
    tricks: &'static [Trick],
    nodes: u16,
    sensors: u32,
    period_ms: u64,
    kept: Vec<Entry>,
}

impl Tamperer {
    pub(super) fn new(scenario: &Scenario) -> Self {
        let (nodes, sensors) = (scenario.nodes as u16, scenario.load.sensors as u32);
        let tricks = &TRICKS[..TRICKS.len() - usize::from(!scenario.load.packs)];
        Self { tricks, nodes, sensors, period_ms: scenario.load.period_ms, kept: Vec::new() }
    }

    /// Plays one trick. The first entry goes to the sensor's own node; in a race the rest go elsewhere.
    pub(super) fn lie(&mut self, gauge: &mut Gauge, at: Duration) -> Vec<Submission> {
        let trick = self.tricks[gauge.rng.random_range(0..self.tricks.len())];
        let entries = self.entries(trick, gauge, at);
        self.kept.extend(entries.last().cloned());
        if self.kept.len() > KEPT_MAX {
            self.kept.swap_remove(gauge.rng.random_range(0..KEPT_MAX));
        }
        let address = |(place, entry)| {
            let stays = place == 0 || matches!(trick, Trick::Flood);
            let to = if stays { gauge.home } else { NodeId(gauge.rng.random_range(0..self.nodes)) };
            Submission::Lie { to, entry }
        };
        entries.into_iter().enumerate().map(address).collect()
    }

    fn entries(&self, trick: Trick, gauge: &mut Gauge, at: Duration) -> Vec<Entry> {
        match trick {
            Trick::Equivocate => {
                vec![gauge.sign_next(at), gauge.sign_as(gauge.number, at), gauge.sign_as(gauge.number, at)]
            }
            Trick::RaceGap => {
                let (reading, to) = (gauge.sign_next(at), gauge.number);
                let from = to.saturating_sub(Gap::LENGTH_MAX) + 1;
                vec![(gauge.sign)(&Payload::Gap(Gap { sensor: gauge.id, from, to })), reading]
            }
            Trick::Replay => self.kept.choose_multiple(&mut gauge.rng, 3).cloned().collect(),
            Trick::Forge => {
                let signature = gauge.sign_as(gauge.number + 1, at).signature();
                let own = gauge.measure(gauge.number + 1, at);
                let victim = SensorId(gauge.rng.random_range(0..self.sensors));
                let other = |ahead| {
                    let number = at.as_millis() as u64 / self.period_ms + ahead;
                    Reading { sensor: victim, number, time_ms: 0, ..own.clone() }
                };
                let readings = [other(1), other(2), Reading { time_ms: 0, ..own.clone() }];
                readings
                    .into_iter()
                    .flat_map(|reading| Entry::new(&Payload::Reading(reading), signature))
                    .collect()
            }
            Trick::Jump => {
                let far = 1 << gauge.rng.random_range(2..40);
                vec![gauge.sign_as(gauge.number + 2, at), gauge.sign_as(gauge.number + far, at)]
            }
            Trick::Flood => (0..gauge.rng.random_range(2..=FLOOD_MAX)).map(|_| gauge.sign_next(at)).collect(),
            Trick::Overlap => {
                let mut entries = vec![gauge.sign_next(at)];
                let (sensor, next) = (gauge.id, gauge.number);
                for from in [next, next.max(2) - 1, next, next + 1, next + 2, next + 3] {
                    let count = gauge.rng.random_range(2..5);
                    entries.push(gauge.sign_pack(from..from + count, at));
                }
                gauge.number += 6;
                entries.push((gauge.sign)(&Payload::Gap(Gap { sensor, from: next, to: gauge.number })));
                entries.shuffle(&mut gauge.rng);
                entries
            }
        }
    }
}
