//! Valleys whose nodes reach only their neighbours, or share backhauls.

use super::known_issues::{assert_timely_with, shipped};
use super::*;

fn assert_passes(nodes: usize, seconds: u32, rest: &str) {
    for seed in 1..=3 {
        let report =
            simulate(&Scenario { seed, ..scenario(nodes, seconds, rest) }, &Options::default()).report;
        assert!(report.passed, "{report}");
    }
}

#[test]
fn a_chain_and_a_mesh_with_swallowers_keep_their_time() {
    for name in ["mesh/chain", "mesh/swallowers"] {
        assert_timely_with(&Scenario { seconds: 10.0, ..shipped(name) }, &Options::default(), 1);
    }
}

/// One link of the ten that cross there joins two correct nodes.
#[test]
fn liars_side_by_side_that_begin_to_swallow_delay_no_reading_past_its_time() {
    let rest = "load.sensors = 200\nnetwork = { loss = 0.05, neighbours = 4 }\nexpect.longest_ms = 3000
        liars = [{ nodes = 'reach:0.4-0.55', act = ['swallow'], from = 2 }]";
    assert_passes(19, 8, rest);
}

#[test]
fn nodes_start_catch_up_and_are_replaced_through_relays() {
    let rest = "load.sensors = 100\nnetwork = { loss = 0.05, neighbours = 1 }
        event = [{ at = 1, do = 'wipe', nodes = 'reach:0-0.1', for = 2 }, { at = 6, do = 'kill', nodes = 'reach:0.4-0.5', for = 1 },
                 { at = 10, do = 'replace', nodes = 'reach:0.5-0.7' }]";
    assert_passes(7, 16, rest);
}

#[test]
fn a_run_with_backhauls_does_not_depend_on_its_threads() {
    let scenario = scenario(
        10,
        3,
        "named_share = 0.0\nload.sensors = 100\nnetwork = { loss = 0.1, sites = 3, backhaul_mbit = 2, backhaul_queue_ms = 50 }",
    );
    let alone = simulate(&scenario, &Options::default());
    assert!(alone.report.passed && alone.report.backhaul_dropped_mbit_max > Some(0.0), "{}", alone.report);
    assert_eq!(alone, simulate(&scenario, &Options { threads: 3, ..Options::default() }));
}

/// The queue had filled before nodes saw it, and filled again each time that their pace had grown back.
#[test]
fn nodes_slow_down_for_a_thin_backhaul_with_a_long_queue() {
    let mut scenario = shipped("mesh/thin-backhaul");
    scenario.network.backhaul_queue_ms = 1000.0;
    assert_timely_with(&scenario, &Options::default(), 15);
    assert_timely_with(&Scenario { named_share: Some(0.0), ..scenario }, &Options::default(), 4);
}
