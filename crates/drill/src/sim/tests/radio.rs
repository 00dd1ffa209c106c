//! The firmware's gauges behind `[load.link]`.

use std::time::Duration;

use rayon::prelude::*;

use super::ceiling::Ceiling;
use super::{scenario, simulate};
use crate::report::Report;
use crate::scenario::Scenario;
use crate::sim::Options;

fn by_radio(link: &str, rest: &str) -> Scenario {
    let text = format!("pace_ms = 100\nload = {{ sensors = 100, link = {{ {link} }} }}\n{rest}");
    scenario(7, 10, &text)
}

fn passed(scenario: &Scenario, options: &Options) -> Report {
    let report = simulate(scenario, options).report;
    assert!(report.passed, "{report}");
    report
}

#[test]
fn the_link_delays_and_loses_both_ways_and_its_bytes_are_counted() {
    let measure = |link| {
        let report = passed(&by_radio(link, ""), &Options::default());
        (report.saved_ms, report.link_bytes_per_reading.unwrap())
    };
    let ((near, clean), (far, _), (lossy, more)) =
        (measure(""), measure("delay_ms = 400"), measure("loss = 0.2"));
    assert!((near.p50 + 750..near.p50 + 850).contains(&far.p50), "{near}; {far}");
    // A request, its acknowledgement and a receipt with no path, and then at most a path of nine hashes and a first challenge.
    assert!((250.0..650.0).contains(&clean), "{clean}");
    assert!(lossy.p99 > near.p99 + 500 && more > 1.25 * clean, "{lossy}, {more} bytes");
}

#[test]
fn with_receipts_now_and_then_readings_are_seen_as_soon() {
    let scenario = by_radio(
        "receipt_interval_ms = 9000",
        "expect = { seen_p99_ms = 500, link_bytes_per_reading = 100 }",
    );
    let report = simulate(&scenario, &Options::default()).report;
    assert!(report.saved_ms.p50 > 3000, "{report}");
    assert!(matches!(&report.violations[..], [only] if only.contains("link_bytes_per_reading")), "{report}");
}

/// One seed gives anything from 387 to 414 bytes, so the limit is on the mean.
#[test]
fn with_receipts_now_and_then_and_no_copies_a_reading_takes_fewer_bytes() {
    let scenario = |seed| Scenario { seed, ..by_radio("receipt_interval_ms = 9000, copies = 0", "") };
    let bytes = |seed| passed(&scenario(seed), &Options::default()).link_bytes_per_reading.unwrap();
    let all = Vec::from_iter((1..=16).map(bytes));
    assert!(all.iter().sum::<f64>() / 16.0 < 400.0, "{all:?}");
}

/// Its one seed gives 401.
#[test]
#[should_panic(expected = "bytes a reading on its link")]
fn known_issue_with_receipts_now_and_then_and_no_copies_a_reading_takes_fewer_bytes_in_the_first_seed() {
    let report = passed(&by_radio("receipt_interval_ms = 9000, copies = 0", ""), &Options::default());
    assert!(report.link_bytes_per_reading < Some(420.0), "a known miss has grown");
    assert!(report.link_bytes_per_reading < Some(400.0), "{report}");
}

/// The copies that keep liars from holding a reading back cost 260 bytes, and a state is longer than a receipt.
#[test]
#[should_panic(expected = "an interval saves no bytes")]
fn known_issue_with_receipts_now_and_then_a_reading_takes_fewer_bytes() {
    let report = passed(&by_radio("receipt_interval_ms = 9000", ""), &Options::default());
    assert!(report.link_bytes_per_reading < Some(350.0 + 2.0 * 165.0), "{report}");
    assert!(report.link_bytes_per_reading < Some(350.0), "an interval saves no bytes: {report}");
}

#[test]
fn readings_are_saved_within_3_s_over_a_slow_and_lossy_link() {
    let report = passed(&by_radio("delay_ms = [250, 350], loss = 0.2", ""), &Options::default());
    assert!(report.saved_ms.p99 <= 3000, "a slow link breaks the promise: {report}");
}

/// The p99s of 40 seeds, in order.
fn five_readings_a_second() -> Vec<u32> {
    let load = "sensors = 10, period_ms = 200, link = { delay_ms = [250, 350], loss = 0.2 }";
    let slow = scenario(4, 10, &format!("load = {{ {load} }}"));
    let p99_ms = |seed| passed(&Scenario { seed, ..slow.clone() }, &Options::default()).saved_ms.p99;
    let mut all = Vec::from_par_iter((1..=40).into_par_iter().map(p99_ms));
    all.sort_unstable();
    // About one seed in eight takes over 7 s.
    assert!(all[31] <= 7000 && all[39] <= 11_000, "a known miss has grown: {all:?}");
    all
}

#[test]
#[should_panic(expected = "a slow link breaks the promise")]
fn known_issue_five_readings_a_second_are_saved_within_3_s_over_a_slow_and_lossy_link() {
    let all = five_readings_a_second();
    assert!(all[39] <= 3000, "a slow link breaks the promise: {all:?}");
}

#[test]
#[should_panic(expected = "a seed takes over 7 s")]
fn known_issue_five_readings_a_second_are_saved_within_7_s_over_a_slow_and_lossy_link() {
    let all = five_readings_a_second();
    assert!(all[39] <= 7000, "a seed takes over 7 s: {all:?}");
}

/// It hands in one datagram of readings for each seal.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_gauge_that_reports_15_times_a_second_keeps_up_with_slow_seals() {
    let rest = "load = { sensors = 6, period_ms = 66, link = { delay_ms = 20 } }\nexpect.p99_ms = 3000";
    let options = Options { sync: Duration::from_millis(200), ..Options::default() };
    Ceiling { seeds: 3, late: 3, ms: 12_000 }.assert_timely(&scenario(4, 15, rest), &options, 3);
}

#[test]
fn gauges_get_past_a_dead_node_and_a_censor_the_same_way_on_any_number_of_threads() {
    let rest = "
        liars = [{ nodes = 1, act = ['silent'], from = 3 }]
        event = [{ at = 3, do = 'kill', nodes = 1 }]
        expect = { p99_ms = 3000, link_bytes_per_reading = 1200 }";
    let scenario = by_radio("delay_ms = [30, 70], loss = 0.2", rest);
    assert_eq!(
        passed(&scenario, &Options::default()),
        passed(&scenario, &Options { threads: 3, ..Options::default() })
    );
}
