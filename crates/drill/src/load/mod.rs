//! What the sensors sign, and when. The load is open: a reading falls due whether or not the last
//! one is saved, so a slow valley cannot hide its slowness by being asked less.

mod greedy;
#[cfg(test)]
mod tests;
mod timetable;
mod tricks;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IteratorRandom, index};
use rand_chacha::ChaCha8Rng;
pub use tidewatch_client::Sign;
use tidewatch_proof::{Entry, Kind, Measurement, NodeId, Pack, Payload, Reading, SensorId};

pub use self::greedy::Greedy;
pub use self::timetable::{Next, Timetable};
use self::tricks::Tamperer;
use crate::plan::Faults;
use crate::scenario::{Phase, Scenario};

/// What a gauge measures, in the order in which its readings hold them.
const KINDS: [Kind; 6] =
    [Kind::LEVEL, Kind::RAIN, Kind::FLOW, Kind::BATTERY, Kind::TEMPERATURE, Kind::VELOCITY];

/// Something that a sensor hands in.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Submission {
    /// A reading to be submitted until its receipt is in hand.
    Honest {
        /// When its wait began.
        due: Duration,
        /// The reading. It has no signature yet, since it may go into a pack.
        entry: Entry,
    },
    /// A tampered sensor's doing, to be sent once.
    Lie {
        /// Where to send it.
        to: NodeId,
        /// What to send. It may be forged.
        entry: Entry,
    },
}

/// The sensors of some stretch of the valley. Each behaves the same however the valley is divided.
pub struct Load {
    sensors: Vec<Sensor>,
    greedy: Vec<Greedy>,
    /// When each sensor, by its place in `sensors`, signs next.
    agenda: BinaryHeap<Reverse<(Duration, usize)>>,
    ready: VecDeque<(Duration, Submission)>,
    end: Duration,
    sign: Sign,
    packs: bool,
    epoch_ms: u64,
}

struct Sensor {
    gauge: Gauge,
    tamperer: Option<Tamperer>,
    /// Whether its key is in a thief's hands, so that its readings are promised nothing.
    is_stolen: bool,
    period: Duration,
    surge: f64,
    /// What it has signed while it is held.
    backlog: Option<Vec<Submission>>,
}

/// The part of a sensor that measures and signs.
struct Gauge {
    id: SensorId,
    home: NodeId,
    number: u64,
    values: Vec<i32>,
    epoch_ms: u64,
    rng: ChaCha8Rng,
    sign: Sign,
}

impl Load {
    /// The sensors that are wired to the nodes `here`. Their readings bear times from `epoch_ms` on.
    pub fn new(scenario: &Scenario, here: Range<usize>, sign: Sign, epoch_ms: u64) -> Self {
        let load = &scenario.load;
        let hot = load.hot.map_or(0, |hot| hot.sensors);
        let hot_from = scenario.rng("hot sensors", 0).random_range(0..=load.sensors - hot);
        let mut lying =
            index::sample(&mut scenario.rng("lying sensors", 0), load.sensors, load.lying_sensors).into_vec();
        lying.sort_unstable();
        let others = (0..load.sensors).filter(|id| lying.binary_search(id).is_err());
        let stolen = others.choose_multiple(&mut scenario.rng("greedy sensors", 0), load.greedy_sensors);
        let (mut sensors, mut greedy, mut agenda) = (Vec::new(), Vec::new(), BinaryHeap::new());
        for id in (0..load.sensors).filter(|&id| here.contains(&scenario.home(id))) {
            let mut rng = scenario.rng("sensor", id as u64);
            let heat = load.hot.filter(|_| (hot_from..hot_from + hot).contains(&id));
            let period = Duration::from_millis(heat.map_or(load.period_ms, |hot| hot.period_ms));
            let first = match load.phase {
                Phase::Spread => period.mul_f64(rng.random()),
                Phase::Aligned => Duration::ZERO,
            };
            let values = (0..load.values).map(|_| rng.random_range(500..3000)).collect();
            let (home, sign) = (NodeId(scenario.home(id) as u16), sign.clone());
            let gauge = Gauge { id: SensorId(id as u32), home, number: 0, values, epoch_ms, rng, sign };
            if stolen.contains(&id) {
                greedy.push(Greedy::new(gauge, load.packs && id % 2 == 1, scenario.duration()));
                continue;
            }
            agenda.push(Reverse((first, sensors.len())));
            sensors.push(Sensor {
                gauge,
                tamperer: lying.binary_search(&id).is_ok().then(|| Tamperer::new(scenario)),
                is_stolen: false,
                period,
                surge: 1.0,
                backlog: None,
            });
        }
        Self {
            sensors,
            greedy,
            agenda,
            ready: VecDeque::new(),
            end: scenario.duration(),
            sign,
            packs: load.packs,
            epoch_ms,
        }
    }

    /// Adds a gauge, which signs its first reading `now`.
    pub fn enrol(&mut self, now: Duration, scenario: &Scenario, id: SensorId, home: NodeId) {
        let mut rng = scenario.rng("sensor", id.0.into());
        let values = (0..scenario.load.values).map(|_| rng.random_range(500..3000)).collect();
        let gauge =
            Gauge { id, home, number: 0, values, epoch_ms: self.epoch_ms, rng, sign: self.sign.clone() };
        let period = Duration::from_millis(scenario.load.period_ms);
        self.agenda.push(Reverse((now, self.sensors.len())));
        self.sensors.push(Sensor {
            gauge,
            tamperer: None,
            is_stolen: false,
            period,
            surge: 1.0,
            backlog: None,
        });
    }

    /// Hands a gauge to a thief, who sends each of its readings once, those not yet handed in too.
    pub fn steal(&mut self, id: SensorId) {
        let Some(sensor) = self.sensors.iter_mut().find(|sensor| sensor.gauge.id == id) else { return };
        sensor.is_stolen = true;
        for submission in sensor.backlog.iter_mut().flatten().chain(self.ready.iter_mut().map(|(_, it)| it)) {
            if let Submission::Honest { entry, .. } = submission
                && entry.sensor() == id
            {
                *submission = Submission::Lie { to: sensor.gauge.home, entry: (self.sign)(entry) };
            }
        }
    }

    /// What signs for the sensors.
    pub fn sign(&self) -> &Sign {
        &self.sign
    }

    /// Whether they pack the readings that have waited.
    pub fn packs(&self) -> bool {
        self.packs
    }

    /// Hands over the greedy sensors, which follow their nodes' answers and no timetable.
    pub fn take_greedy(&mut self) -> Vec<Greedy> {
        std::mem::take(&mut self.greedy)
    }

    /// When to poll next. `None` once the load has ended, unless a backlog is released later.
    pub fn deadline(&self) -> Option<Duration> {
        self.ready.front().map(|(due, _)| *due).or(self.next_signing())
    }

    /// The next thing that is due by `now`.
    pub fn poll(&mut self, now: Duration) -> Option<Submission> {
        while self.ready.is_empty() && self.sign_next(now) {}
        self.ready.pop_front().map(|(_, submission)| submission)
    }

    /// Brings the sensors in line with the surges and holds that are in force from `now` on.
    pub fn set_faults(&mut self, now: Duration, faults: &Faults) {
        while self.next_signing().is_some_and(|due| due < now) && self.sign_next(now) {}
        let mut agenda = std::mem::take(&mut self.agenda).into_sorted_vec();
        for Reverse((next, place)) in &mut agenda {
            let sensor = &mut self.sensors[*place];
            let surge = faults.surge(sensor.gauge.home);
            if surge != sensor.surge {
                *next = now + next.saturating_sub(now).mul_f64(sensor.surge / surge);
                sensor.surge = surge;
            }
            if faults.is_held(sensor.gauge.home) {
                sensor.backlog.get_or_insert_default();
                continue;
            }
            for mut submission in sensor.backlog.take().unwrap_or_default() {
                if let Submission::Honest { due, .. } = &mut submission {
                    *due = now;
                }
                self.ready.push_back((now, submission));
            }
        }
        self.agenda = agenda.into();
    }

    fn next_signing(&self) -> Option<Duration> {
        self.agenda.peek().map(|Reverse((due, _))| *due).filter(|&due| due < self.end)
    }

    /// Lets the next sensor sign, if that is due by `now`.
    fn sign_next(&mut self, now: Duration) -> bool {
        let is_due = self.next_signing().is_some_and(|due| due <= now);
        let Some(mut next) = self.agenda.peek_mut().filter(|_| is_due) else { return false };
        let Reverse((due, place)) = *next;
        let Sensor { gauge, tamperer, is_stolen, period, surge, backlog } = &mut self.sensors[place];
        next.0.0 = due + period.div_f64(*surge).max(Duration::from_micros(1));
        let submissions = match tamperer {
            Some(tamperer) => tamperer.lie(gauge, due),
            None if *is_stolen => vec![Submission::Lie { to: gauge.home, entry: gauge.sign_next(due) }],
            None => vec![Submission::Honest { due, entry: gauge.measure_next(due) }],
        };
        match backlog {
            Some(backlog) => backlog.extend(submissions),
            None => self.ready.extend(submissions.into_iter().map(|submission| (due, submission))),
        }
        true
    }
}

impl Gauge {
    fn sign_next(&mut self, at: Duration) -> Entry {
        self.number += 1;
        self.sign_as(self.number, at)
    }

    fn measure_next(&mut self, at: Duration) -> Entry {
        self.number += 1;
        Entry::new(&Payload::Reading(self.measure(self.number, at)), [0; 64]).expect("it is well formed")
    }

    /// A pack of as many of these numbers as fit.
    fn sign_pack(&mut self, numbers: Range<u64>, at: Duration) -> Entry {
        let readings = Vec::from_iter(numbers.map(|number| self.measure(number, at)));
        (self.sign)(&Pack::of_first(&readings).expect("two rows that differ little fit"))
    }

    fn sign_as(&mut self, number: u64, at: Duration) -> Entry {
        let reading = self.measure(number, at);
        (self.sign)(&Payload::Reading(reading))
    }

    /// Every value moves a little each time, so no two readings in a row are alike.
    fn measure(&mut self, number: u64, at: Duration) -> Reading {
        let drift = |(value, &kind): (&mut i32, &Kind)| {
            *value += self.rng.random_range(1..=5) * if self.rng.random() { 1 } else { -1 };
            Measurement { kind, exponent: -3, value: *value }
        };
        let measurements = self.values.iter_mut().zip(KINDS.iter().cycle()).map(drift).collect();
        Reading { sensor: self.id, number, time_ms: self.epoch_ms + at.as_millis() as u64, measurements }
    }
}
