//! Turns a number into a valley, a load and a history of faults, all within the fault model.
//!
//! Crashes, pauses and cuts may hit any number of nodes. But liars, and nodes whose disks are wiped,
//! rolled back or rotten, are at most f together. Each seed uses only a few kinds of fault, since
//! with all kinds at once the harsh ones would hide what the mild ones do.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::dice::{Dice, has_packs, round};
use super::trial::{FREEZE_LOAD_S, Trial, Valleys};
use crate::scenario::{
    Act, Choice, Effect, Event, Expect, Hot, LiarGroup, Load, Phase, Scenario, Weather, WeatherChange,
};
use crate::sim::Options;

/// How long the bare quorum may take to save everything. This is a test of progress, not of speed.
const FREEZE_PATIENCE: Duration = Duration::from_secs(60);

/// One seed in this many has real signatures, if its valley is small.
const REAL_SIGNATURES_EVERY: u64 = 200;

/// The same seed always gives the same trial.
pub(super) fn draw(seed: u64, valleys: Valleys) -> Trial {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let real_signatures = !valleys.large && seed.is_multiple_of(REAL_SIGNATURES_EVERY);
    let nodes = match rng.random_range(0..100) {
        _ if valleys.large => rng.random_range(129..=160),
        _ if real_signatures => rng.random_range(4..=6),
        20.. if valleys.sited => rng.random_range(7..=22),
        0..40 => 4,
        40..82 => rng.random_range(5..=7),
        82..96 => rng.random_range(8..=13),
        96..99 => rng.random_range(14..=24),
        _ => rng.random_range(25..=40),
    };
    let sites = nodes + if valleys.resizing { rng.random_range(1..=9) } else { 0 };
    let mut dice = Dice { storm_s: rng.random_range(3..=11).into(), rng, nodes, sites };
    let mut scenario = Scenario {
        name: "swarm".into(),
        nodes: sites,
        site_shares: None,
        named_share: None,
        listed_upstream: false,
        founders: valleys.resizing.then_some(nodes),
        seconds: dice.storm_s + FREEZE_LOAD_S,
        seed,
        lanes: Some(dice.pick([1, 2, 2, 3, 3, 3, 4, 7]).min(nodes as u8)),
        pace_ms: if real_signatures { Some(250) } else { dice.pick([None, Some(100), Some(150), Some(250)]) },
        overridden: Vec::new(),
        stalls: Vec::new(),
        load: Load { gates: (seed % 3) as usize, packs: has_packs(seed), ..dice.load() },
        network: dice.usual_weather(),
        liars: Vec::new(),
        events: Vec::new(),
        expect: Expect { excuse: vec![[0.0, dice.storm_s]], ..Expect::default() },
    };
    if valleys.resting {
        let period_ms = (scenario.load.period_ms * 10).min(scenario.seconds as u64 * 1000);
        scenario.load = Load { period_ms, hot: None, lying_sensors: 0, gates: 0, ..scenario.load };
    }
    dice.add_faults(&mut scenario, valleys);
    if valleys.sited {
        dice.add_sites(&mut scenario);
    }
    if valleys.sparse {
        dice.thin_out(&mut scenario);
    }
    if valleys.changing {
        dice.add_changes(&mut scenario);
    }
    if valleys.resizing {
        dice.add_resizings(&mut scenario);
    }
    if valleys.retiring {
        let (at, nodes, effect) = (dice.time(dice.storm_s / 2.0), Choice::All, Effect::Replace);
        scenario.events.push(Event { at, nodes, effect, lasts: None, every: None, times: None });
    }
    let options = Options {
        hostile_past: valleys.retiring,
        real_signatures,
        sync: Duration::from_micros(dice.pick([0, 300, 1000, 1000, 8000])),
        cpu_factor: dice.pick([0.0, 1.0, 1.0, 3.0]),
        warm_up: Duration::from_secs(dice.pick([0, 2, 3, 3])),
        segment_bytes: dice.pick([None, Some(4 << 10), Some(32 << 10)]),
        freeze: Some(FREEZE_PATIENCE),
        ..Options::default()
    };
    Trial { scenario, options }
}

impl Dice {
    fn load(&mut self) -> Load {
        let sensors = self.rng.random_range(2..=12);
        // A few seeds fill whole pieces of the log, so that catch-up and mending have work to do.
        let hot_period_ms = self.pick([0, 0, 0, 0, 0, 200, 50, 10]);
        Load {
            link: None,
            sensors,
            period_ms: self.pick([300, 500, 1000]),
            phase: self.pick([Phase::Spread, Phase::Spread, Phase::Aligned]),
            values: self.pick([1, 2, 2, 16]),
            hot: (hot_period_ms > 0).then(|| Hot { sensors: self.pick([1, 2]), period_ms: hot_period_ms }),
            lying_sensors: self.pick([0, 0, 1, 2]).min(sensors - 1),
            packs: false,
            greedy_sensors: 0,
            gates: 0,
            followers: 0,
        }
    }

    /// Weather under which progress is promised.
    fn usual_weather(&mut self) -> Weather {
        let near = self.pick([0.5, 2.0, 5.0, 5.0, 30.0]);
        Weather {
            delay_ms: [near, near + self.pick([0.0, 5.0, 20.0, 60.0])],
            jitter_ms: self.pick([0.0, 5.0, 5.0, 40.0]),
            loss: self.pick([0.0, 0.02, 0.1, 0.15, 0.2]),
            loss_burst: self.pick([1.0, 1.0, 4.0]),
            duplicate: self.pick([0.0, 0.0, 0.1]),
            corrupt: self.pick([0.0, 0.0, 0.01]),
            uplink_mbit: self.pick([0.0, 10.0, 50.0]),
            ..Weather::default()
        }
    }

    fn add_faults(&mut self, scenario: &mut Scenario, valleys: Valleys) {
        let f = (self.nodes - 1) / 3;
        let quorum = (self.nodes + f) / 2 + 1;
        let mut order: Vec<_> = (0..self.nodes).collect();
        // Side by side, the liars own whole sites, and so do those that go in the end.
        match valleys.sited && self.rng.random_bool(0.7) {
            true => order.rotate_left(self.rng.random_range(0..self.nodes)),
            false => order.shuffle(&mut self.rng),
        }
        let some = self.rng.random_range(0..=f);
        let (liars, acts) = if valleys.colluding {
            (f, [self.pick(Act::CONCERTED); 3])
        } else {
            (self.pick([0, some, f]), [(); 3].map(|()| self.pick(Act::KINDS)))
        };
        for &node in &order[..liars] {
            let from = if self.rng.random() { 0.0 } else { self.time(self.storm_s) };
            scenario.liars.push(LiarGroup { nodes: self.only(node), act: vec![self.pick(acts)], from });
        }
        let kinds = [(); 4].map(|()| self.rng.random_range(0..EFFECT_KINDS));
        for _ in 0..self.rng.random_range(1..=10) {
            let kind = self.pick(kinds);
            scenario.events.extend(self.storm_event(kind, &order[liars..f]));
        }
        self.pin_crowded_draws(&mut scenario.events);
        // The liars stay as they are. Those whose journals may be lost are among the rest that go.
        for &node in &order[liars..self.nodes - quorum] {
            let one_way = self.rng.random();
            let effect = self.pick([Effect::Kill, Effect::PowerCut, Effect::Pause, Effect::Cut { one_way }]);
            let (at, nodes) = (self.storm_s, self.only(node));
            scenario.events.push(Event { at, nodes, effect, lasts: None, every: None, times: None });
        }
    }

    fn add_sites(&mut self, scenario: &mut Scenario) {
        let sites = self.rng.random_range(2..=self.nodes.min(12));
        let mut shares = vec![1; sites];
        for _ in sites..self.nodes {
            let last = self.rng.random_range(0..sites);
            shares[self.rng.random_range(0..=last)] += 1;
        }
        shares.shuffle(&mut self.rng);
        (scenario.network.sites, scenario.site_shares) = (sites, Some(shares));
        scenario.named_share = self.pick([None, None, None, Some(0.5)]);
        for liars in scenario.liars.iter_mut().filter(|_| self.rng.random()) {
            liars.act = vec![Act::Swallow];
        }
        for _ in 0..self.rng.random_range(0..=2) {
            let site = self.rng.random_range(0..sites as u16);
            let first = |site| (0..self.sites).filter(|&place| scenario.site_at(place) < site).count();
            let (nodes, at) = (self.stretch(first(site), first(site + 1)), self.time(self.storm_s - 1.0));
            let effect =
                self.pick([Effect::Kill, Effect::Cut { one_way: false }, Effect::Cut { one_way: true }]);
            let lasts = 0.5 + self.time(self.storm_s - at - 0.6);
            let (lasts, every) = (Some(lasts), Some(lasts + 0.01));
            scenario.events.push(Event { at, nodes, effect, lasts, every, times: Some(1) });
        }
        self.pin_crowded_draws(&mut scenario.events);
    }

    /// A route has up to three hops, so each loses a third of what the promise allows.
    fn thin_out(&mut self, scenario: &mut Scenario) {
        let quorum = (self.nodes + (self.nodes - 1) / 3) / 2 + 1;
        let network = &mut scenario.network;
        network.neighbours = Some((self.nodes - quorum + 1) as u16);
        network.loss /= 3.0;
        network.sites = self.rng.random_range(2..=4);
        network.backhaul_mbit = self.pick([0.0, 2.0, 10.0]) * self.nodes as f64;
        for liars in scenario.liars.iter_mut().filter(|_| self.rng.random()) {
            liars.act = vec![Act::Swallow];
        }
        // A flood that fills a backhaul between named sites is a known issue, with tests of its own.
        if scenario.network.backhaul_mbit > 0.0
            && scenario.liars.iter().any(|it| it.act.contains(&Act::Flood))
        {
            scenario.named_share = Some(0.0);
        }
    }

    fn add_changes(&mut self, scenario: &mut Scenario) {
        let faults = Vec::from_iter(scenario.events.iter().map(|event| event.at));
        for _ in 0..self.rng.random_range(1..=6) {
            let effect =
                self.pick([Effect::Enrol, Effect::Enrol, Effect::Revoke, Effect::Replace, Effect::Replace]);
            let from = self.rng.random_range(0..self.nodes);
            let to =
                if effect == Effect::Revoke { from } else { self.rng.random_range(from..self.nodes) } + 1;
            let before_fault = faults.choose(&mut self.rng).map_or(0.0, |at| at - self.time(0.8));
            let anywhen = self.time(self.storm_s);
            // Every gauge has signed once by the first second, so a revocation cannot leave the run without readings.
            let at =
                round(self.pick([before_fault, before_fault, anywhen]).max(if effect == Effect::Revoke {
                    1.0
                } else {
                    0.0
                }));
            scenario.events.push(Event {
                at,
                nodes: self.stretch(from, to),
                effect,
                lasts: None,
                every: None,
                times: None,
            });
        }
    }

    fn add_resizings(&mut self, scenario: &mut Scenario) {
        let faults = Vec::from_iter(scenario.events.iter().map(|event| event.at));
        let mut times = Vec::from_iter((0..self.rng.random_range(2..=6)).map(|_| {
            let before_fault = faults.choose(&mut self.rng).map_or(0.0, |at| at - self.time(0.8));
            let anywhen = self.time(self.storm_s);
            round(self.pick([before_fault, anywhen]).max(0.0))
        }));
        times.sort_by(f64::total_cmp);
        let mut size = self.nodes;
        for at in times {
            let adds = size == self.nodes || size < self.sites && self.rng.random();
            let count = self.rng.random_range(1..=if adds { self.sites - size } else { size - self.nodes });
            let effect = if adds { Effect::Add } else { Effect::Remove };
            size = if adds { size + count } else { size - count };
            let nodes = Choice::Count(count);
            scenario.events.push(Event { at, nodes, effect, lasts: None, every: None, times: None });
        }
    }

    /// An event that is over when the storm ends. It may damage the disks of `fragile` nodes only.
    fn storm_event(&mut self, kind: usize, fragile: &[usize]) -> Option<Event> {
        let effect = self.effect(kind);
        let nodes = match effect {
            Effect::Wipe | Effect::Rot | Effect::RollBack { .. } => {
                let node = *fragile.choose(&mut self.rng)?;
                self.only(node)
            }
            _ => self.victims(),
        };
        let at = self.time(self.storm_s - 0.01);
        let lasts: f64 = self.pick([0.005, 0.05, 0.3, 1.0, 3.0, 10.0]) * self.rng.random_range(0.5..1.5);
        let lasts = round(lasts.min(self.storm_s - at));
        // A fault that comes back soon strikes a node in the middle of its recovery.
        let every = round(lasts + self.pick([0.003, 0.03, 0.3, 2.0]) * self.rng.random_range(0.5..1.5));
        let room = 1 + ((self.storm_s - at - lasts) / every) as u32;
        let times = self.pick([1, 1, 2, 5]).min(room);
        Some(Event { at, nodes, effect, lasts: Some(lasts), every: Some(every), times: Some(times) })
    }

    /// A draw spares the nodes that are absent, so amid other absences it might find nobody, and an
    /// event that never fires fails a drill. Such an event gets as many fixed nodes instead.
    fn pin_crowded_draws(&mut self, events: &mut [Event]) {
        let span = |event: &Event| {
            event.at..=event.at + event.every.unwrap_or(0.0) * f64::from(event.times.unwrap_or(1))
        };
        for place in 0..events.len() {
            let own = span(&events[place]);
            let absences = events.iter().filter(|other| other.effect.makes_absent()).map(span);
            let overlaps =
                absences.filter(|other| other.start() <= own.end() && own.start() <= other.end()).count();
            if overlaps > usize::from(events[place].effect.makes_absent())
                && events[place].nodes.stretch(self.nodes).is_none()
            {
                let count = events[place].nodes.count(self.nodes, 0);
                let from = self.rng.random_range(0..self.nodes).min(self.nodes - count);
                events[place].nodes = self.stretch(from, from + count);
            }
        }
    }

    fn effect(&mut self, kind: usize) -> Effect {
        match kind {
            0 => Effect::Kill,
            1..=3 => Effect::PowerCut,
            4 => Effect::Wipe,
            5 => Effect::RollBack { age: self.pick([0.05, 0.3, 1.0, 5.0]) },
            6 => Effect::Rot,
            7 => Effect::Pause,
            8 | 9 => Effect::Cut { one_way: self.rng.random() },
            10 => Effect::CutLinks { share: self.pick([0.2, 0.5, 0.8]) },
            11 | 12 => Effect::Weather(WeatherChange {
                delay_ms: self.pick([None, Some([100.0, 100.0]), Some([200.0, 900.0])]),
                jitter_ms: self.pick([None, Some(300.0), Some(1500.0)]),
                loss: self.pick([None, Some(0.4), Some(0.7), Some(0.9)]),
                loss_burst: self.pick([None, Some(10.0)]),
                duplicate: self.pick([None, Some(0.5)]),
                uplink_mbit: self.pick([None, None, Some(0.2)]),
                ..WeatherChange::default()
            }),
            13 => Effect::Surge { factor: self.pick([3.0, 6.0]) },
            14 => Effect::Hold,
            15 => Effect::DiskFull,
            _ => Effect::SlowDisk { sync_ms: self.pick([10.0, 100.0, 600.0]) },
        }
    }

    fn victims(&mut self) -> Choice {
        let from = self.rng.random_range(0..self.nodes);
        let to = self.rng.random_range(from..self.nodes) + 1;
        let (one, stretch, count) = (self.only(from), self.stretch(from, to), self.rng.random_range(1..=3));
        self.pick([one, stretch, stretch, Choice::All, Choice::Key(count), Choice::Count(count)])
    }
}

/// The numbers that [`Dice::effect`] tells apart.
const EFFECT_KINDS: usize = 17;
