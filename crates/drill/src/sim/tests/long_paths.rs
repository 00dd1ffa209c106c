//! Misses of the 3 s on long or thin paths that have been mended. Each test takes the median of five seeds, since single
//! seeds can still [miss](super::known_issues).

use super::known_issues::{is_late, shipped};
use super::*;
use crate::report::Report;

fn usual_ms(scenario: &Scenario, figure: fn(&Report) -> u32) -> u32 {
    let run = |seed| {
        let report = simulate(&Scenario { seed, ..scenario.clone() }, &Options::default()).report;
        is_late(&report, &["over the limit"]);
        figure(&report)
    };
    let mut figures = Vec::from_par_iter((1..=5).into_par_iter().map(run));
    figures.sort_unstable();
    figures[2]
}

/// Each stage took two hops, each loss whole round trips, and a dead author got as long as a slow one.
#[test]
fn authors_change_in_time_on_round_trips_of_300_ms() {
    let rest = "
        load = { sensors = 200 }
        network = { loss = 0.2, delay_ms = [150, 150], jitter_ms = 20 }
        event = [{ at = 5, do = 'kill', nodes = 'key:2' }]";
    let worst_ms = usual_ms(&scenario(7, 20, rest), |report| report.worst_p99_ms);
    assert!(worst_ms < 3000, "{worst_ms} ms");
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
    let worst_ms = usual_ms(&scenario(7, 20, rest), |report| report.worst_p99_ms);
    assert!(worst_ms < 3000, "{worst_ms} ms");
}

#[test]
fn a_squall_that_kills_the_authors_is_usually_weathered_in_time() {
    let p99_ms = usual_ms(&shipped("known-issues/deadly-squall"), |report| report.saved_ms.p99);
    assert!(p99_ms < 3000, "{p99_ms} ms");
}

#[test]
fn an_author_that_dies_as_a_storm_ends_is_usually_replaced_in_time() {
    let p99_ms = usual_ms(&shipped("known-issues/end-of-a-storm"), |report| report.saved_ms.p99);
    assert!(p99_ms < 3000, "{p99_ms} ms");
}

#[test]
fn a_node_that_loses_its_bandwidth_usually_serves_readings_in_time() {
    let p99_ms = usual_ms(&shipped("known-issues/flapping"), |report| report.seen_ms.p99);
    assert!(p99_ms < 3000, "{p99_ms} ms");
}
