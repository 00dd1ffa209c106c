//! Changes of the roster.

use super::*;

fn change(what: &str, nodes: &str) -> String {
    format!("[[event]]\nat = 1\ndo = '{what}'\nnodes = '{nodes}'\n")
}

#[test]
fn the_first_seeds_of_the_swarm_keep_every_promise_while_the_roster_changes() {
    for resting in [false, true] {
        let valleys = Valleys { resting, changing: true, ..Valleys::default() };
        let tally = swarm::hunt((1..41, valleys), 2, None, &|_, _| {}).unwrap();
        assert_eq!((tally.seeds, &tally.failures), (40, &Default::default()), "resting: {resting}");
        assert!(["enrol", "revoke", "replace"].iter().all(|&what| tally.faults[what] > 10));
    }
}

#[test]
fn the_first_seeds_of_the_swarm_keep_every_promise_while_the_valley_grows_and_shrinks() {
    let valleys = Valleys { changing: true, resizing: true, ..Valleys::default() };
    let tally = swarm::hunt((1..31, valleys), 2, None, &|_, _| {}).unwrap();
    assert_eq!((tally.seeds, &tally.failures), (30, &Default::default()));
    assert!(["add", "remove"].iter().all(|&what| tally.faults[what] > 30));
}

#[test]
fn the_first_seeds_of_the_swarm_keep_every_promise_among_retired_keys_and_rival_orders() {
    let valleys = Valleys { changing: true, retiring: true, ..Valleys::default() };
    let tally = swarm::hunt((1..31, valleys), 2, None, &|_, _| {}).unwrap();
    assert_eq!((tally.seeds, &tally.failures), (30, &Default::default()));
    assert!(tally.faults["retired-key"] > 10_000);
}

#[test]
fn the_log_pauses_for_under_a_second_as_a_pilot_grows_fivefold_and_its_founders_leave() {
    let valley = "founders = 4\nload = { sensors = 100, period_ms = 500 }\nexpect = { stall_ms = 1000, p99_ms = 3000 }\n";
    let events = change("add", "all") + &change("remove", "reach:0-0.5").replace("at = 1", "at = 4");
    let report =
        run(&scenario(20, 7, &format!("{valley}{events}")), &Options::default(), &mut |_| {}).unwrap().report;
    assert!(report.passed, "{report}");
}

#[test]
fn a_scenario_is_refused_if_any_of_its_rosters_is_too_small_for_its_liars() {
    let valley = "name = 't'\nnodes = 10\nseconds = 5\nload.sensors = 1\nliars = [{ nodes = 'reach:0-0.2', act = ['twin'] }]\n";
    for (rest, why) in [
        ("founders = 6".into(), "2 liars among only 6"),
        (change("remove", "reach:0.6-1"), "2 liars among only 6"),
        (change("remove", "7"), "the size of a roster is 3"),
    ] {
        let refusal =
            Scenario::parse(&format!("{valley}{rest}"), &Default::default()).unwrap_err().to_string();
        assert!(refusal.contains(why), "{refusal}");
    }
}

#[test]
fn the_log_pauses_for_under_a_second_at_an_edge_even_if_every_node_is_replaced() {
    let valley = "load = { sensors = 100, period_ms = 500 }\nexpect = { stall_ms = 1000, p99_ms = 3000 }\n";
    let dead = "[[event]]\nat = 0\ndo = 'kill'\nnodes = 'f'\n";
    for events in [change("enrol", "all"), change("revoke", "1") + dead, change("replace", "all")] {
        let report = run(&scenario(10, 6, &format!("{valley}{events}")), &Options::default(), &mut |_| {})
            .unwrap()
            .report;
        assert!(report.passed, "{events}{report}");
    }
}

/// At a quarter of a resting node's rate, seven learners took 18 to 24 s over this log.
#[test]
fn many_learners_catch_up_quickly_with_a_resting_valley() {
    let valley =
        "pace_ms = 100\nload = { sensors = 40, period_ms = 300, values = 16 }\nnetwork = { loss = 0.2 }\n";
    let (text, mut seconds) =
        (format!("{valley}{}", change("replace", "all").replace("at = 1", "at = 19.5")), 0);
    let options = Options { breakdown: true, ..Options::default() };
    let report = run(&scenario(7, 20, &text), &options, &mut |_| seconds += 1).unwrap().report;
    assert!(report.passed && seconds < 30, "{seconds} s: {report}");
}

/// It has voted in the new epoch's first rounds, which are still open when it is shown the closing again.
#[test]
fn a_node_that_is_wiped_just_after_an_edge_crosses_again_as_a_lost_node() {
    let scenario =
        scenario(4, 20, &format!("load = {{ sensors = 4, period_ms = 200 }}\n{}", change("enrol", "all")));
    let mut world = World::new(&scenario, &Options::default()).unwrap();
    let status = |world: &World| world.sites[0].host.status(world.now).unwrap();
    while status(&world).round <= (1 << 40) + 3 {
        assert!(world.advance(), "the next epoch never began");
    }
    let now = world.now;
    for (node, effect) in [(0, Effect::Wipe), (2, Effect::Kill), (3, Effect::Kill)] {
        let site::Site { host, post, .. } = &mut world.sites[node];
        host.strike(now, effect, post);
        if effect == Effect::Wipe {
            host.start(now, post);
        }
    }
    world.touch();
    while world.now < now + Duration::from_secs(8) && world.advance() {}
    let status = status(&world);
    assert!(status.round >= 1 << 40 && status.journal_lost, "{status:?}");
    assert_eq!((status.phase, world.checker.violations()), (tidewatch_protocol::Phase::Asking, 0));
}

/// So many nodes are put back to before an edge, and start beside one that slept through it. A node that knows better
/// tells them of the edge within the minute, and dies so soon after its return.
fn put_back_before_an_edge(seed: u64, told_s: f64) -> World {
    let text = format!(
        "load = {{ sensors = 8, period_ms = 200 }}
        event = [
            {{ at = 1, do = 'kill', nodes = 'reach:0.75-1', for = 6 }},
            {{ at = 2, do = 'enrol', nodes = 'reach:0-0.25' }},
            {{ at = 6, do = 'roll-back', age = 4.5, nodes = 'reach:0-0.5', for = 1 }},
            {{ at = 6, do = 'kill', nodes = 'reach:0.5-0.75', for = 6 }},
            {{ at = {}, do = 'kill', nodes = 'reach:0.5-0.75' }},
        ]",
        12.0 + told_s
    );
    let mut world = World::new(&Scenario { seed, ..scenario(4, 90, &text) }, &Options::default()).unwrap();
    while world.load_time() < Duration::from_millis(6_500) && world.advance() {}
    world.sites[..2].iter_mut().for_each(|site| site.host.is_rebooted = true);
    while world.load_time() < Duration::from_secs(89) && world.advance() {}
    world
}

/// They took each other's height for proof that no later epoch had begun, and voted there at once.
#[test]
fn machines_that_are_put_back_to_before_an_edge_do_not_fork_the_log_once_they_are_told_of_it() {
    let mut crossed_soonest = 0;
    let runs = (1..=4).flat_map(|seed| [0.1, 0.2, 0.3].map(|told_s| (seed, told_s)));
    for (seed, told_s) in runs.chain((5..=10).map(|seed| (seed, 0.1))) {
        let world = put_back_before_an_edge(seed, told_s);
        assert!(!world.checker.has_seen_fork(), "seed {seed}, after {told_s} s");
        let status = world.sites[0].host.status(world.now).unwrap();
        // In the shortest time it may hear of the edge and not get the log up to it. It then has no machine to vote with.
        let is_stranded = told_s == 0.1 && status.round == 0 && status.log_size < status.sealed_size;
        assert!(status.journal_lost || is_stranded, "seed {seed}, after {told_s} s: {status:?}");
        crossed_soonest += usize::from(status.journal_lost && told_s == 0.1);
    }
    assert!(crossed_soonest >= 3, "only {crossed_soonest} crossed the edge in the shortest time");
}

/// The whole valley loses power, just as one node reaches each of its writes and syncs around an edge in turn.
#[test]
fn power_cuts_at_every_write_and_sync_of_an_edge_lose_nothing() {
    let text = format!("load = {{ sensors = 4, period_ms = 200 }}\n{}", change("enrol", "all"));
    let scenario = Scenario { pace_ms: Some(250), ..scenario(4, 4, &text) };
    let options = Options { warm_up: Duration::from_secs(3), ..Options::default() };
    let operations =
        |world: &World| world.sites[0].host.disk.counts().writes + world.sites[0].host.disk.counts().syncs;
    let before_the_change = || {
        let mut world = World::new(&scenario, &options).unwrap();
        while world.load_time() < Duration::from_secs(1) && world.advance() {}
        world
    };
    let mut world = before_the_change();
    let before = operations(&world);
    while world.sites[0].host.status(world.now).unwrap().sealed_round <= 1 << 40 {
        assert!(world.advance(), "the next epoch never sealed a round");
    }
    assert!(operations(&world) > before + 20);

    (0..operations(&world) - before).into_par_iter().for_each(|first_cut| {
        let mut world = before_the_change();
        world.sites[0].host.doom(Effect::PowerCut, first_cut, Duration::MAX);
        for next_cut in [Some(first_cut % 37), None] {
            while world.sites[0].host.is_running() {
                assert!(world.advance(), "the cut after {first_cut} operations never came");
            }
            black_out(&mut world, next_cut);
        }
        while world.advance() {}
        let report = world.finish().report;
        assert!(report.passed, "after {first_cut} operations: {report}");
    });
}
