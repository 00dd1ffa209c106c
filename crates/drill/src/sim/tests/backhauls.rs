//! Backhauls that are full, liars that say so falsely, and sites that come back behind one.

use std::ops::Range;

use super::ceiling::Ceiling;
use super::known_issues::{OFTEN, shipped};
use super::*;
use crate::report::Report;

/// The report, and for how many seconds in all the nodes had a shared queue in their status.
fn watched(scenario: &Scenario) -> (Report, usize) {
    let mut throttled = 0;
    let mut note =
        |scene: Scene| throttled += scene.statuses().filter(|(_, it)| it.shared_queue.is_some()).count();
    (run(scenario, &Options::default(), &mut note).unwrap().report, throttled)
}

/// The median wait was half a minute, and the link was offered five times what it carried.
#[test]
fn nodes_slow_down_for_a_shared_queue_though_the_roster_names_no_sites() {
    for seed in 1..=3 {
        let mut scenario = Scenario { seed, named_share: Some(0.0), ..shipped("mesh/thin-backhaul") };
        scenario.network.backhaul_queue_ms = 1000.0;
        let (report, throttled) = watched(&scenario);
        assert!(report.saved_ms.p50 < 2000 && report.backhaul_mbit_max < Some(0.6), "{report}");
        assert!(throttled > 200, "{throttled}");
    }
}

/// No datagram waits long in it, and nodes went on offering six times what it carried.
#[test]
fn nodes_slow_down_for_a_queue_so_short_that_it_only_drops() {
    let mut scenario = Scenario { named_share: Some(0.0), ..shipped("mesh/thin-backhaul") };
    scenario.network.backhaul_queue_ms = 20.0;
    let (report, throttled) = watched(&scenario);
    assert!(report.passed && report.backhaul_mbit_max < Some(1.8) && throttled > 200, "{throttled} {report}");
}

/// It found every peer slow, took that for no shared queue, and ran two rounds ahead of the rest.
#[test]
fn the_middle_of_a_thin_chain_slows_down_with_the_others() {
    let mut scenario = Scenario { seconds: 10.0, ..shipped("mesh/chain") };
    scenario.network.uplink_mbit = 2.0;
    let mut most = 0;
    let mut note =
        |scene: Scene| most = scene.statuses().filter(|(_, it)| it.shared_queue.is_some()).count().max(most);
    let report = run(&scenario, &Options::default(), &mut note).unwrap().report;
    assert!(most == 7 && report.saved_ms.p50 < 1500, "{most} {report}");
}

/// About a quarter of the seeds miss.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_chain_whose_middle_relay_is_full_delays_no_reading() {
    let mut chain = Scenario { seconds: 10.0, ..shipped("mesh/chain") };
    chain.network.uplink_mbit = 2.0;
    Ceiling { seeds: 15, late: 7, ms: 4000 }.assert_timely(&chain, &Options::default(), OFTEN);
}

/// Only f nodes lay beyond it, so the others went on filling it with repeats, and nothing was saved again.
#[test]
fn a_full_backhaul_does_not_stop_the_log_once_the_quorum_needs_the_few_nodes_beyond_it() {
    let rest = "site_shares = [7, 3]\nload = { sensors = 6, period_ms = 500 }\nevent = [{ at = 10, do = 'kill', nodes = 'reach:0-0.1' }]
        network = { loss = 0.15, sites = 2, backhaul_mbit = 0.5, backhaul_queue_ms = 1000 }";
    for named_share in [Some(0.0), None] {
        let (report, _) = watched(&Scenario { named_share, ..scenario(10, 60, rest) });
        assert!(report.saved_ms.p50 < 2000 && report.saved_ms.p99 < 20_000, "{report}");
    }
}

#[test]
fn the_status_names_the_nodes_beyond_a_full_backhaul_though_the_roster_lists_them_upstream() {
    let rest = "site_shares = [6, 4]\nlisted_upstream = true\nload = { sensors = 12, period_ms = 500 }
        network = { sites = 2, backhaul_mbit = 0.3, backhaul_queue_ms = 1000 }";
    let mut named = std::collections::BTreeSet::new();
    let mut note = |scene: Scene| {
        let queues = scene.statuses().filter(|(node, _)| node.0 < 6).filter_map(|(_, it)| it.shared_queue);
        named.extend(queues.flat_map(|it| it.nodes).map(|node| node.0));
    };
    run(&scenario(10, 10, rest), &Options::default(), &mut note).unwrap();
    assert_eq!(Vec::from_iter(named), [6, 7, 8, 9]);
}

/// One correct node is slow for a while, so that the quorum is stuck, and the liars feign a queue from first to last.
#[test]
fn liars_keep_no_valley_slow_that_has_once_been_stuck() {
    for act in ["'drag'", "'drag', 'abstain', 'abstain'"] {
        let rest = format!(
            "load.sensors = 50\nnetwork.loss = 0.2\nliars = [{{ nodes = 'reach:0-0.3', act = [{act}] }}]
            event = [{{ at = 2, do = 'slow-disk', nodes = 'reach:0.3-0.7', sync_ms = 5000, for = 5 }}]
            expect = {{ excuse = [[0, 17]], p99_ms = 3000 }}"
        );
        for seed in 1..=2 {
            let (report, throttled) = watched(&Scenario { seed, ..scenario(10, 40, &rest) });
            assert!(report.passed && throttled > 0, "{throttled} {report}");
        }
    }
}

/// How long readings wait once all links have stopped losing 70%, in order. Three nodes of ten are a second away.
fn waits_ms_after_a_lossy_spell(seeds: Range<u64>) -> Vec<u32> {
    let rest = "load.sensors = 30\nnetwork = { sites = 4, delay_ms = [10, 60] }
        event = [{ at = 2, do = 'weather', nodes = 3, delay_ms = [900, 1200] },
            { at = 10, do = 'weather', nodes = 'all', for = 15, loss = 0.7 }]";
    let wait_ms = |seed| {
        let report = simulate(&Scenario { seed, ..scenario(10, 40, rest) }, &Options::default()).report;
        assert!(report.passed, "{report}");
        report.series[25..].iter().map(|second| second.saved_p50_ms).max().unwrap()
    };
    let mut waits = Vec::from_par_iter(seeds.into_par_iter().map(wait_ms));
    waits.sort_unstable();
    waits
}

/// The spell passes for a stuck quorum, so every timer follows the far nodes. The median of these waits is 8 s.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_far_nodes_that_no_quorum_needs_do_not_prolong_a_lossy_spell() {
    let waits = waits_ms_after_a_lossy_spell(1..16);
    assert!(waits[7] < 4000 && waits[10] < 5000, "a promise of time is missed: {waits:?}");
}

#[test]
fn a_backhaul_that_cannot_carry_the_load_slows_the_log_and_does_not_stop_it() {
    let rest = "load.sensors = 2000\nnetwork = { loss = 0.15, sites = 4, backhaul_mbit = 3, backhaul_queue_ms = 1000 }";
    let (report, _) = watched(&scenario(20, 8, rest));
    assert!(report.readings.saved == report.readings.signed && report.saved_ms.p99 < 25_000, "{report}");
}

/// Five rounds are under way before a stamp can come back.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_shared_link_that_suddenly_narrows_delays_no_reading() {
    let rest = "named_share = 0.0\nload = { sensors = 6, period_ms = 500 }\nexpect.p99_ms = 3000
        network = { loss = 0.15, sites = 2, backhaul_mbit = 100, backhaul_queue_ms = 1000 }
        event = [{ at = 4, do = 'weather', nodes = 'all', backhaul_mbit = 0.5 }]";
    Ceiling { seeds: 7, late: 7, ms: 7000 }.assert_timely(&scenario(10, 15, rest), &Options::default(), 7);
}

/// It has no stamps.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_valley_of_over_48_nodes_finds_a_full_link_in_time() {
    let rest = "load = { sensors = 6, period_ms = 500 }\nexpect.p99_ms = 3000
        network = { loss = 0.15, sites = 4, backhaul_mbit = 3, backhaul_queue_ms = 1000 }";
    Ceiling { seeds: 2, late: 2, ms: 19_000 }.assert_timely(&scenario(60, 8, rest), &Options::default(), 2);
}

#[test]
fn neither_loss_nor_liars_that_answer_late_throttle_any_node() {
    for (nodes, sites, act) in [(7, 1, "drag"), (10, 2, "drag"), (22, 1, "fickle"), (31, 3, "drag")] {
        let rest = format!(
            "load.sensors = 50\nnetwork = {{ loss = 0.2, sites = {sites} }}\nliars = [{{ nodes = 'f', act = ['{act}'] }}]"
        );
        // A site of five once passed for held up in a third of the seeds.
        for seed in 1..=if nodes == 10 { 8 } else { 1 } {
            assert_eq!(
                watched(&Scenario { seed, ..scenario(nodes, 8, &rest) }).1,
                0,
                "{nodes} nodes, seed {seed}"
            );
        }
    }
}

/// The five nodes of the last site miss 30,000 entries, which are 2.4 MB. Returns the MB of history that the backhaul carried.
fn returning_site(liars: &str) -> (Report, f64) {
    let rest = format!(
        "site_shares = [3, 1]\nload.sensors = 4000\nnetwork = {{ loss = 0.1, sites = 2 }}\n{liars}
        event = [{{ at = 1, do = 'kill', nodes = 'reach:0.75-1', for = 15 }}]"
    );
    let Outcome { report, traffic } = simulate(&scenario(20, 22, &rest), &Options::default());
    let table = traffic.to_string();
    let (_, crossing) = table.rsplit_once("fetch, fragment").unwrap();
    let mbit: f64 = crossing.split_whitespace().next().unwrap().parse().unwrap();
    (report, mbit * 22.0 / 8.0)
}

#[test]
fn the_history_of_a_site_that_comes_back_crosses_its_backhaul_about_once() {
    let (report, mb) = returning_site("");
    assert!(report.passed && report.faults["kill"] == 5, "{report}");
    // A copy takes 3.6 MB with its parity and its losses, so five would take 18. Nodes that leave home fetch their own.
    assert!((3.0..11.0).contains(&mb), "{mb} MB");
}

/// The history filled the backhauls, so the valley slowed down for 10 s, and readings took 5.
#[test]
fn live_readings_go_before_the_history_of_nodes_that_come_back() {
    let rest =
        "site_shares = [3, 3, 3, 4]\nload.sensors = 2000\nexpect = { worst_p99_ms = 1500, catch_up_s = 10 }
        network = { loss = 0.15, uplink_mbit = 50, sites = 4, backhaul_mbit = 10 }
        event = [{ at = 1, do = 'kill', nodes = 'reach:0.7-1', for = 33 }]";
    let report = simulate(&scenario(13, 42, rest), &Options::default()).report;
    assert!(report.passed, "{report}");
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_site_that_comes_back_between_nearly_full_backhauls_delays_no_reading() {
    let rest = "load.sensors = 4000\nexpect.p99_ms = 3000
        network = { loss = 0.15, uplink_mbit = 50, sites = 4, backhaul_mbit = 8 }
        event = [{ at = 1, do = 'kill', nodes = 'reach:0.25-0.5', for = 70 }]";
    Ceiling { seeds: 3, late: 3, ms: 7000 }.assert_timely(&scenario(20, 85, rest), &Options::default(), 15);
}

#[test]
fn liars_at_home_only_put_a_catch_up_off() {
    let (report, _) = returning_site("liars = [{ nodes = 'reach:0.75-0.9', act = ['withhold'] }]");
    assert!(report.passed && report.catch_up_s_max.is_some_and(|took| took < 15.0), "{report}");
}

/// A valley of 130 nodes in ten sites, with the rounds of a larger one.
fn large(seconds: u32, rest: &str) -> Scenario {
    scenario(130, seconds, &format!("pace_ms = 160\nlanes = 5\n{rest}"))
}

/// The authors were throttled, entered their rounds late, and were dismissed.
#[test]
fn jitter_between_sites_throttles_no_node() {
    let rest = "load.sensors = 200\nnetwork = { loss = 0.15, sites = 10 }
        event = [{ at = 1, do = 'weather', nodes = 'reach:0.3-0.7', jitter_ms = 300 }]";
    assert_eq!(watched(&large(8, rest)).1, 0);
}

/// Only the nodes that had happened to measure the queue slowed down, and they stayed slow for half a minute.
#[test]
fn after_full_backhauls_all_nodes_resume_slowly_and_give_3_s_again_within_ten() {
    let scenario = Scenario {
        nodes: 130,
        seconds: 30.0,
        pace_ms: Some(160),
        lanes: Some(5),
        ..shipped("mesh/full-backhauls")
    };
    let mut throttled = Vec::new();
    let mut note =
        |scene: Scene| throttled.push(scene.statuses().filter(|(_, it)| it.shared_queue.is_some()).count());
    let options = Options { threads: 4, ..Options::default() };
    let report = crate::sim::run(&scenario, &options, &mut note).unwrap().report;
    assert!(
        report.passed && throttled.contains(&130) && throttled.last() <= Some(&5),
        "{throttled:?} {report}"
    );
}

/// Each of the 33 fetched its own copy, and most answers to their hellos brought a seal. That took 7 and 1 Mbit/s.
#[test]
fn a_crowd_that_has_been_away_briefly_draws_few_copies_and_certificates_across() {
    let rest =
        "site_shares = [3, 1]\nload.sensors = 1000\nnetwork = { loss = 0.15, uplink_mbit = 50, sites = 2 }
        event = [{ at = 1, do = 'kill', nodes = 'reach:0.75-1', for = 3 }]";
    let Outcome { report, traffic } = simulate(&scenario(132, 6, rest), &Options::default());
    let table = traffic.to_string();
    let mbit =
        |kind| table.rsplit_once(kind).unwrap().1.split_whitespace().next().unwrap().parse::<f64>().unwrap();
    assert!(report.passed && mbit("fetch, fragment") < 4.5 && mbit("certificate") < 0.6, "{table}{report}");
}

/// Repeated offers fill the links, and even the least vertices overflow their queues.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_backhauls_that_narrow_slow_a_large_valley_and_do_not_stop_it() {
    let rest = "load.sensors = 2000\nnetwork = { loss = 0.15, sites = 10, backhaul_mbit = 25 }
        event = [{ at = 1, do = 'weather', nodes = 'all', backhaul_mbit = 2, for = 6 }]";
    let (report, _) = watched(&large(8, rest));
    assert!(report.readings.saved == report.readings.signed, "this is no known issue: {report}");
    assert!(report.longest_stall_ms < 3000, "a promise of time is missed: {report}");
}

/// No link has a cap. On paths of 300 ms, one round at a time made the recovery take four times as long.
#[test]
fn a_cut_between_sites_throttles_no_node_once_it_has_healed() {
    let rest = "load.sensors = 50\nnetwork = { loss = 0.15, sites = 4, delay_ms = [100, 200] }
        event = [{ at = 1, do = 'cut', nodes = 'reach:0-0.5', for = 5 }]";
    let (report, throttled) = watched(&scenario(49, 12, rest));
    assert!(report.passed, "{report}");
    assert_eq!(throttled, 0, "a cut has throttled them");
}
