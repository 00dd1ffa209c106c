//! Puts up to f nodes behind a thin backhaul, and then makes so many of the others useless that the quorum needs those.
//!
//! A useless node may be dead, or may go on talking. The log must go on either way, in whichever order the roster lists the
//! sites, and through a change of the roster.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::dice::{Dice, has_packs};
use super::trial::Trial;
use crate::scenario::{Act, Choice, Effect, Event, Expect, LiarGroup, Load, Phase, Scenario, Weather};
use crate::sim::Options;

/// The longest that a reading may wait, which covers the time that nodes take to find the queue and let it drain.
const WAIT_MS_MAX: f64 = 25_000.0;

/// How long readings are signed after the fault. It is undone only then, and the first throttle has ended long before.
const WATCHED_S: f64 = 60.0;

/// The same seed always gives the same trial. Seeds take turns through the ways to be useless.
pub(super) fn draw(seed: u64) -> Trial {
    let mut dice = Dice { rng: ChaCha8Rng::seed_from_u64(seed), nodes: 0, sites: 0, storm_s: 0.0 };
    dice.nodes = dice.pick([7, 10, 10, 13]);
    dice.sites = dice.nodes;
    let faults = (dice.nodes - 1) / 3;
    let far = faults - dice.pick([0, 0, 1]);
    let (near, at) = (dice.nodes - far, 6.0 + dice.time(6.0));
    let mut scenario = Scenario {
        name: "swarm".into(),
        nodes: dice.nodes,
        founders: None,
        site_shares: Some(vec![near, far]),
        named_share: dice.pick([None, None, Some(0.0)]),
        listed_upstream: dice.rng.random(),
        seconds: at + WATCHED_S,
        seed,
        lanes: None,
        pace_ms: None,
        overridden: Vec::new(),
        stalls: Vec::new(),
        load: Load {
            link: None,
            sensors: 6,
            period_ms: 500,
            phase: Phase::Spread,
            values: 2,
            hot: None,
            packs: has_packs(seed),
            lying_sensors: 0,
            greedy_sensors: 0,
            gates: 0,
            followers: 0,
        },
        network: Weather {
            loss: dice.pick([0.0, 0.05, 0.15]),
            sites: 2,
            backhaul_mbit: dice.pick([0.04, 0.05]) * dice.nodes as f64,
            backhaul_queue_ms: dice.pick([250.0, 1000.0]),
            ..Weather::default()
        },
        liars: Vec::new(),
        events: Vec::new(),
        expect: Expect { longest_ms: Some(WAIT_MS_MAX), ..Expect::default() },
    };
    let mut useless = Vec::from_iter(0..near);
    useless.shuffle(&mut dice.rng);
    let event = |at, nodes, effect| Event { at, nodes, effect, lasts: None, every: None, times: None };
    for &node in &useless[..=faults - far] {
        let nodes = dice.only(node);
        let effect = match seed % 5 {
            0 => Effect::Kill,
            1 => Effect::SlowDisk { sync_ms: dice.pick([1000.0, 2000.0, 10_000.0]) },
            2 => Effect::Cut { one_way: true },
            turn => {
                let act = if turn == 3 { Act::Abstain } else { Act::Withhold };
                scenario.liars.push(LiarGroup { nodes, act: vec![act], from: at });
                continue;
            }
        };
        scenario.events.push(event(at, nodes, effect));
    }
    if dice.rng.random() {
        scenario.events.push(event(at + 20.0 + dice.time(10.0), Choice::Count(1), Effect::Enrol));
    }
    Trial { scenario, options: Options::default() }
}
