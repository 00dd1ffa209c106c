//! Misses of the 3 s on long or thin paths that have been mended. Single seeds can still [miss](super::known_issues), so each
//! test takes so many that its verdict holds when a change of timing deals them anew.

use super::known_issues::{is_late, shipped};
use super::*;
use crate::report::Report;

fn reports(scenario: &Scenario, seeds: u64) -> Vec<Report> {
    let run = |seed| simulate(&Scenario { seed, ..scenario.clone() }, &Options::default()).report;
    let reports = Vec::from_par_iter((1..=seeds).into_par_iter().map(run));
    reports.iter().for_each(|report| _ = is_late(report, &["over the limit"]));
    reports
}

/// The median of a figure.
fn usual_ms(scenario: &Scenario, seeds: u64, figure: fn(&Report) -> u32) -> u32 {
    let mut figures = Vec::from_iter(reports(scenario, seeds).iter().map(figure));
    figures.sort_unstable();
    figures[figures.len() / 2]
}

fn assert_misses_of_nine(name: &str, most: usize) {
    let late =
        Vec::from_iter(reports(&shipped(name), 9).into_iter().filter(|report| report.saved_ms.p99 > 3000));
    assert!(late.len() <= most, "{} seeds miss, such as {}", late.len(), late[0]);
}

/// Each stage took two hops, each loss whole round trips, and a dead author got as long as a slow one.
#[test]
fn authors_change_in_time_on_round_trips_of_300_ms() {
    let rest = "
        load = { sensors = 200 }
        network = { loss = 0.2, delay_ms = [150, 150], jitter_ms = 20 }
        event = [{ at = 5, do = 'kill', nodes = 'key:2' }]";
    let worst_ms = usual_ms(&scenario(7, 20, rest), 5, |report| report.worst_p99_ms);
    assert!(worst_ms < 3000, "{worst_ms} ms");
}

/// A reading crossed seven hops, and the slow seals lengthened the pace too.
#[test]
fn a_busy_small_valley_with_hops_of_25_ms_saves_a_reading_in_less_than_seven() {
    let rest = "load = { sensors = 1000 }\nnetwork = { delay_ms = [25, 25], jitter_ms = 0 }";
    let median_ms = usual_ms(&scenario(16, 3, rest), 1, |report| report.saved_ms.p50);
    assert!(median_ms < 7 * 25, "{median_ms} ms");
}

/// Each pause was taken for a death, and so cost a change of author.
#[test]
fn authors_that_keep_pausing_are_waited_for_on_long_round_trips() {
    let rest = "
        load = { sensors = 200 }
        network = { loss = 0.1, delay_ms = [100, 130] }
        event = [{ at = 2, do = 'pause', nodes = 'key:1', for = 0.6, every = 1, times = 17 }]";
    let p99_ms = usual_ms(&scenario(7, 20, rest), 11, |report| report.saved_ms.p99);
    assert!(p99_ms < 3000, "{p99_ms} ms");
}

/// Peers forgot a round before a far node's request for it could arrive, so that node was always fetching the log.
#[test]
fn far_nodes_keep_up_with_a_valley_that_seals_many_rounds_in_their_round_trip() {
    let rest = "
        load = { sensors = 200 }
        network = { loss = 0.05, delay_ms = [1, 2] }
        event = [
            { at = 0, do = 'weather', nodes = 'reach:0-0.28', delay_ms = [300, 300] },
            { at = 10, do = 'kill', nodes = 'key:1', for = 5 },
        ]";
    let worst_ms = usual_ms(&scenario(7, 20, rest), 5, |report| report.worst_p99_ms);
    assert!(worst_ms < 3000, "{worst_ms} ms");
}

#[test]
fn a_squall_that_kills_the_authors_is_usually_weathered_in_time() {
    let p99_ms = usual_ms(&shipped("known-issues/deadly-squall"), 11, |report| report.saved_ms.p99);
    assert!(p99_ms < 3000, "{p99_ms} ms");
}

#[test]
fn an_author_that_dies_as_a_storm_ends_is_usually_replaced_in_time() {
    let p99_ms = usual_ms(&shipped("end-of-a-storm"), 11, |report| report.saved_ms.p99);
    assert!(p99_ms < 3000, "{p99_ms} ms");
}

#[test]
fn a_node_that_loses_its_bandwidth_usually_serves_readings_in_time() {
    let p99_ms = usual_ms(&shipped("known-issues/flapping"), 5, |report| report.seen_ms.p99);
    assert!(p99_ms < 3000, "{p99_ms} ms");
}

/// Half of all seeds missed.
#[test]
fn a_quorum_that_comes_to_need_a_far_node_is_usually_timely() {
    assert_misses_of_nine("known-issues/satellite-one", 2);
}

/// Every seed missed.
#[test]
fn a_quorum_that_always_needs_a_far_node_is_often_timely() {
    let reports = reports(&shipped("known-issues/satellite-three"), 27);
    let misses = reports.iter().filter(|report| report.saved_ms.p99 > 3000).count();
    assert!(misses <= 17, "{misses} seeds of 27 miss");
}

#[test]
fn all_gauges_at_once_are_usually_timely_on_thin_links() {
    assert_misses_of_nine("known-issues/flood-at-once", 3);
}

#[test]
fn nodes_on_radio_modems_are_usually_timely() {
    assert_misses_of_nine("hamlet", 3);
    assert_misses_of_nine("known-issues/rising-hamlet", 4);
}

/// The surge of these scenarios ends at 8 s. Every watched node must be within 3 s of the valley 10 s later, and
/// stay so in every second. Readings from 12 s on must be seen in 3 s at p99.
fn assert_level_after_the_surge(scenario: &Scenario, seeds: u64) {
    for report in reports(scenario, seeds) {
        assert!(report.series[15..].iter().all(|second| second.seen_p99_ms <= 3000), "{report}");
        assert!(report.passed, "{report}");
    }
}

/// They filled their own links with repeated requests, while their peers went on pushing, and never came back.
#[test]
fn nodes_behind_deep_queues_are_level_soon_after_a_surge() {
    assert_level_after_the_surge(&shipped("deep-queue"), 4);
}

#[test]
fn nodes_of_a_large_valley_behind_deep_queues_are_level_soon_after_a_surge() {
    assert_level_after_the_surge(&shipped("large-deep-queue"), 1);
}

#[test]
fn liars_that_feign_a_queue_keep_no_laggard_behind() {
    let mut dragged = shipped("deep-queue");
    let rest = "load = { sensors = 1 }\nliars = [{ nodes = 'reach:0.87-1', act = ['drag'] }]";
    dragged.liars = scenario(dragged.nodes, 1, rest).liars;
    assert_level_after_the_surge(&dragged, 2);
}

/// The first poisoned vertices make the valley wary, and the rest of the attack costs only the proofs.
#[test]
fn false_bare_shards_delay_no_reading() {
    let rest = "
        pace_ms = 200
        load = { sensors = 2000 }
        network = { loss = 0.15, uplink_mbit = 50 }
        liars = [{ nodes = 'f', act = ['poison'] }]
        expect = { p99_ms = 1500 }";
    for report in reports(&scenario(13, 6, rest), 3) {
        assert!(report.passed && report.faults["poison"] > 0, "{report}");
    }
}
