//! Nodes that must fetch the log under load, with too little processor time or over long and lossy links.

use super::ceiling::Ceiling;
use super::known_issues::{OFTEN, shipped};
use super::*;

/// Six machines, of which the first has so many cores.
fn first_machine_with(cores: f64) -> Options {
    let sharing = Sharing { first_cores: Some(cores), ..Sharing::new(NonZero::new(6).unwrap(), 3.0) };
    Options { sharing: Some(sharing), ..Options::default() }
}

/// They checked every vertex, fell further behind, and fetched the same entries afterwards.
#[test]
fn nodes_that_are_short_of_processor_time_catch_up_in_a_surge_and_stay_close() {
    let report = simulate(&shipped("busy-machine"), &first_machine_with(0.25)).report;
    assert!(report.passed, "{report}");
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_nodes_with_a_twentieth_of_a_core_serve_a_surge_in_time() {
    let ceiling = Ceiling { seeds: 2, late: 2, ms: 4000 };
    let mut busy = shipped("busy-machine");
    busy.expect.catch_up_s = None;
    ceiling.assert_timely(&busy, &first_machine_with(0.15), OFTEN);
}

/// Four nodes have a tenth of a core each, which only just carries the load, and the deaths leave no quorum without them.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_quorum_that_comes_to_need_its_slowest_nodes_saves_in_time() {
    let ceiling = Ceiling { seeds: 3, late: 3, ms: 6000 };
    let rest = "
        load = { sensors = 4000 }
        network = { loss = 0.2, uplink_mbit = 50 }
        event = [{ at = 3, do = 'kill', nodes = 'reach:0.68-1' }]
        expect = { p99_ms = 3000 }";
    ceiling.assert_timely(&scenario(19, 10, rest), &first_machine_with(0.4), OFTEN);
}

/// The link needs 3.4 s for the bytes, and the hello and the first request take a round trip each.
#[test]
fn a_fetch_over_a_long_and_lossy_path_takes_little_longer_than_its_bytes() {
    let rest = "
        pace_ms = 100
        load = { sensors = 200 }
        network = { loss = 0.2, uplink_mbit = 1, delay_ms = [200, 250] }
        event = [{ at = 1, do = 'kill', nodes = 'reach:0-0.14', for = 40 }]";
    let took = |seed| {
        let report = simulate(&Scenario { seed, ..scenario(7, 55, rest) }, &Options::default()).report;
        assert!(report.passed, "{report}");
        report.catch_up_s_max.unwrap()
    };
    let mut times = Vec::from_par_iter((1..=7).into_par_iter().map(took));
    times.sort_by(f64::total_cmp);
    assert!(times[3] < 7.5, "{times:?}");
}
