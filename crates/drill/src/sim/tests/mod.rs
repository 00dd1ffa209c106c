mod backhauls;
mod breakdown;
mod ceiling;
mod changing_links;
mod epochs;
mod followers;
mod gates;
mod known_issues;
mod laggards;
mod large_vertices;
mod log_time;
mod long_paths;
mod mesh;
mod packs;
mod patience;
mod quiet;
mod radio;
mod regressions;
mod sites;
mod skims;
mod timing;

use std::num::NonZero;

use rayon::prelude::*;

use super::swarm::{Trial, Valleys};
use super::*;
use crate::scenario::{Choice, Effect, Overrides};

fn scenario(nodes: usize, seconds: u32, rest: &str) -> Scenario {
    let text = format!("name = 't'\nnodes = {nodes}\nseconds = {seconds}\n{rest}");
    Scenario::parse(&text, &Overrides::default()).unwrap()
}

/// Its gauges sign each reading alone, as firmware does, which is the harder load. The swarm and `packs` have the others.
fn run(scenario: &Scenario, options: &Options, watch: &mut dyn FnMut(Scene)) -> Result<Outcome, SetupError> {
    let mut scenario = scenario.clone();
    scenario.load.packs = false;
    super::run(&scenario, options, watch)
}

fn simulate(scenario: &Scenario, options: &Options) -> Outcome {
    run(scenario, options, &mut |_| {}).unwrap()
}

const BAD_NIGHT: &str = "
    load = { sensors = 50, lying_sensors = 2 }
    network = { loss = 0.15, duplicate = 0.02, uplink_mbit = 50 }
    event = [{ at = 1, do = 'power-cut', nodes = 'key:2', for = 1 }]
    expect = { p99_ms = 3000 }";

#[test]
fn a_run_depends_on_its_seed_and_not_on_its_threads() {
    let scenario = scenario(10, 4, BAD_NIGHT);
    let alone = simulate(&scenario, &Options::default());
    assert!(alone.report.passed, "{}", alone.report);
    assert_eq!(alone, simulate(&scenario, &Options { threads: 3, ..Options::default() }));
    assert_ne!(alone.traffic, simulate(&Scenario { seed: 2, ..scenario }, &Options::default()).traffic);
}

#[test]
fn real_signatures_pass_too_and_the_report_tells_which_were_used() {
    let scenario = Scenario { pace_ms: Some(200), ..scenario(7, 3, BAD_NIGHT) };
    for real_signatures in [false, true] {
        let report = simulate(&scenario, &Options { real_signatures, ..Options::default() }).report;
        assert!(report.passed, "{report}");
        assert_eq!(report.notes.iter().any(|note| note.contains("stand-in")), !real_signatures);
    }
}

#[test]
fn slow_disks_and_far_links_cost_time() {
    let median = |rest: &str| {
        let scenario = scenario(4, 3, &format!("load = {{ sensors = 40 }}\n{rest}"));
        simulate(&scenario, &Options::default()).report.saved_ms.p50
    };
    let usual = median("");
    assert!(median("event = [{ at = 0, do = 'slow-disk', nodes = 'all', sync_ms = 50 }]") > usual + 100);
    assert!(median("network = { delay_ms = [80, 80] }") > usual + 150);
}

#[test]
fn a_slow_disk_that_the_quorum_can_spare_delays_no_reader() {
    let rest = "
        load = { sensors = 70 }
        network = { loss = 0.1 }
        event = [{ at = 1, for = 9, do = 'slow-disk', nodes = 'f', sync_ms = 2000 }]
        expect = { p99_ms = 1000 }";
    let report = simulate(&scenario(7, 10, rest), &Options::default()).report;
    assert!(report.passed, "{report}");
}

#[test]
fn too_few_shared_cores_cost_time_and_the_same_on_any_number_of_threads() {
    let scenario = scenario(10, 3, "load = { sensors = 400 }");
    let on = |cores, threads| {
        let sharing = Some(Sharing::new(NonZero::new(2).unwrap(), cores));
        simulate(&scenario, &Options { sharing, threads, ..Options::default() })
    };
    let own = simulate(&scenario, &Options::default()).report.saved_ms.p50;
    let (ample, scarce) = (on(16.0, 1), on(0.2, 1));
    let (ample_ms, scarce_ms) = (ample.report.saved_ms.p50, scarce.report.saved_ms.p50);
    assert!(ample.report.passed && scarce.report.passed, "{}{}", ample.report, scarce.report);
    assert!(ample_ms < own * 5 / 4 && scarce_ms > own * 2, "{ample_ms} and {scarce_ms} ms against {own}");
    assert_eq!(scarce, on(0.2, 3));
}

#[test]
fn a_freeze_fails_one_node_short_of_a_quorum() {
    let options = Options { freeze: Some(Duration::from_secs(5)), ..Options::default() };
    for (dead, passes) in [(2, true), (3, false)] {
        let rest = format!("load = {{ sensors = 7 }}\nevent = [{{ at = 1, do = 'kill', nodes = {dead} }}]");
        let report = simulate(&scenario(7, 3, &rest), &options).report;
        assert_eq!((report.passed, report.promises.timely), (passes, passes), "{report}");
        assert_eq!(report.readings.saved, report.readings.signed);
    }
}

/// Readings are saved in every second here, so only the limit on the whole freeze can fail it.
#[test]
fn a_freeze_fails_a_backlog_that_drains_too_slowly() {
    let backlog = "
        load = { sensors = 2, hot = { sensors = 1, period_ms = 1 } }
        network = { delay_ms = [100, 100] }
        event = [{ at = 0, do = 'surge', nodes = 'all', factor = 8 }]";
    let options = Options { freeze: Some(Duration::from_secs(4)), ..Options::default() };
    let report = simulate(&scenario(4, 5, backlog), &options).report;
    assert!(
        report.violations.iter().any(|what| what.ends_with("for 4s, and saved none for 0ns")),
        "{report}"
    );
}

#[test]
fn an_event_that_strikes_no_node_fails_the_run() {
    let kills = "event = [{ at = 1, do = 'kill', nodes = 'f' }, { at = 2, do = 'kill', nodes = 'f' }]";
    let report = simulate(&scenario(4, 3, &format!("load.sensors = 4\n{kills}")), &Options::default()).report;
    assert!(!report.passed && report.violations.len() == 1, "{report}");
    assert!(report.violations[0].ends_with("the `kill` of f nodes at 2 s never fired"), "{report}");
}

#[test]
fn every_drawn_scenario_is_valid() {
    for (large, resting) in [(false, false), (true, false), (false, true), (true, true)] {
        (0..5000).for_each(|seed| {
            Trial::draw(seed, Valleys { large, resting, changing: seed % 2 == 1, ..Valleys::default() })
                .scenario
                .validate()
                .unwrap()
        });
    }
}

#[test]
fn the_first_seeds_of_the_swarm_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(4);
    for resting in [false, true] {
        let tally =
            swarm::hunt((1..61, Valleys { resting, ..Valleys::default() }), threads, None, &|_, _| {})
                .unwrap();
        assert_eq!((tally.seeds, &tally.failures), (60, &Default::default()), "resting: {resting}");
    }
}

#[test]
fn the_first_lasting_troubles_leave_the_valley_quick() {
    let valleys = Valleys { lasting: true, ..Valleys::default() };
    (0..5000).for_each(|seed| Trial::draw(seed, valleys).scenario.validate().unwrap());
    let tally = swarm::hunt((0..8, valleys), 2, None, &|_, _| {}).unwrap();
    assert_eq!((tally.seeds, &tally.failures), (8, &Default::default()));
}

#[test]
fn the_first_thin_backhauls_stop_no_log_whatever_makes_other_nodes_useless() {
    let valleys = Valleys { thin: true, ..Valleys::default() };
    (0..5000).for_each(|seed| Trial::draw(seed, valleys).scenario.validate().unwrap());
    let tally = swarm::hunt((0..10, valleys), 2, None, &|_, _| {}).unwrap();
    assert_eq!((tally.seeds, &tally.failures), (10, &Default::default()));
}

/// The whole valley loses power, just as one node reaches each of its writes and syncs in turn. That
/// node then loses power again, at one of the first writes and syncs of its recovery.
#[test]
fn power_cuts_at_every_write_and_sync_lose_nothing() {
    let scenario =
        Scenario { pace_ms: Some(250), ..scenario(4, 3, "load = { sensors = 4, period_ms = 400 }") };
    let options = Options { warm_up: Duration::from_secs(3), ..Options::default() };
    let victim = |world: &World| world.sites[0].host.disk.counts();
    let mut world = World::new(&scenario, &options).unwrap();
    let before = victim(&world);
    while world.load_time() < scenario.duration() && world.advance() {}
    let operations = victim(&world).writes + victim(&world).syncs - before.writes - before.syncs;
    assert!(operations > 100, "only {operations} operations");

    (0..operations).into_par_iter().for_each(|first_cut| {
        let mut world = World::new(&scenario, &options).unwrap();
        world.sites[0].host.doom(Effect::PowerCut, first_cut, Duration::MAX);
        for next_cut in [Some(first_cut % 29), None] {
            while world.sites[0].host.is_running() {
                world.advance();
                assert!(
                    world.now < Duration::from_secs(60),
                    "the cut after {first_cut} operations never came"
                );
            }
            black_out(&mut world, next_cut);
        }
        while world.advance() {}
        let report = world.finish().report;
        assert!(report.passed, "after {first_cut} operations: {report}");
    });
}

#[test]
fn a_bare_quorum_of_rebooted_machines_saves_readings_again_after_60_to_65_s() {
    let rest = "
        load = { sensors = 16 }
        network = { loss = 0.1 }
        event = [{ at = 2, do = 'kill', nodes = 'reach:0.68-1' }, { at = 2, do = 'power-cut', nodes = 'all', for = 2 }]";
    for seed in 1..=3 {
        let mut world =
            World::new(&Scenario { seed, ..scenario(16, 70, rest) }, &Options::default()).unwrap();
        let mut unsaved_at = |seconds: f64| {
            while world.load_time().as_secs_f64() < seconds && world.advance() {}
            world.sites.iter_mut().for_each(|site| site.host.is_rebooted |= !site.host.is_running());
            world.checker.unsaved()
        };
        let [_, before, after] = [3.0, 4.0 + 59.9, 4.0 + 65.0].map(&mut unsaved_at);
        assert!(before > 400 && after < 16, "seed {seed}: {before} readings wait, and then {after}");
    }
}

/// Cuts every node's power and starts it again, with the first doomed after `next_cut` operations.
fn black_out(world: &mut World, next_cut: Option<u64>) {
    let (now, at) = (world.now, world.load_time());
    for (place, site::Site { host, post, .. }) in world.sites.iter_mut().enumerate() {
        host.doom(Effect::PowerCut, 0, now);
        host.stop(now, post);
        world.checker.left(post.me, at);
        world.checker.returned(post.me, at, true);
        if let Some(operations) = next_cut.filter(|_| place == 0) {
            host.doom(Effect::PowerCut, operations, Duration::MAX);
        }
        host.start(now, post);
    }
    world.touch();
}

#[test]
fn one_liar_more_than_f_can_fork_the_log_and_the_checker_sees_it() {
    let forks = |liars| {
        let mut scenario = scenario(
            4,
            4,
            "load = { sensors = 8, period_ms = 200 }\nliars = [{ nodes = 1, act = ['equivocate'] }]",
        );
        scenario.liars[0].nodes = Choice::Count(liars);
        (1..=6).any(|seed| {
            let mut world = World::new(&Scenario { seed, ..scenario.clone() }, &Options::default()).unwrap();
            while world.load_time() < scenario.duration() && world.advance() {}
            world.finish().report.violations.iter().any(|violation| violation.ends_with("has two seals"))
        })
    };
    assert_eq!((forks(1), forks(2)), (false, true));
}

/// Votes are gathered in two levels only above 128 nodes, which is more than the swarm draws.
#[test]
fn forged_votes_in_drafts_are_found_though_every_correct_vote_is_needed() {
    let rest = "
        pace_ms = 250
        load = { sensors = 10 }
        liars = [{ nodes = 'f', act = ['bad-votes'] }]
        expect = { p99_ms = 3000 }";
    let report = simulate(&scenario(130, 6, rest), &Options::default()).report;
    assert!(report.passed && report.faults["bad-votes"] > 0, "{report}");
}

#[test]
fn a_greedy_sensor_outruns_all_the_rest() {
    let text = "name = 't'\nnodes = 4\nseconds = 2\nload = { sensors = 8, greedy_sensors = 1 }";
    let scenario = Scenario::parse(text, &Overrides::default()).unwrap();
    let report = run(&scenario, &Options::default(), &mut |_| {}).unwrap().report;
    assert!(report.passed && report.readings.signed == 7, "{report}");
    assert!(report.faults["greedy-sensor"] > 50, "{report}");
}

/// The second size has groups, so that no node aggregates the whole valley's votes.
#[test]
fn nodes_that_are_dead_or_mute_are_no_voters_and_the_rest_are() {
    for nodes in [10, 64] {
        let faults =
            "event = [{ at = 1, do = 'kill', nodes = 1 }, { at = 1, do = 'cut', one_way = true, nodes = 1 }]";
        let scenario =
            scenario(nodes, 7, &format!("load = {{ sensors = 20 }}\nnetwork = {{ loss = 0.15 }}\n{faults}"));
        let mut counts = Vec::new();
        let mut count = |scene: Scene| {
            let is_settled = (5..7).contains(&scene.time().as_secs());
            counts.extend(scene.statuses().filter(|_| is_settled).map(|(_, status)| status.voters.len()));
        };
        run(&scenario, &Options::default(), &mut count).unwrap();
        counts.sort();
        assert_eq!([counts[counts.len() / 2], counts[counts.len() - 1]], [nodes - 2; 2], "{counts:?}");
    }
}
