//! Nodes skim most of their datagrams.

use super::*;

/// With a whole step for every datagram, these medians added up to 677 ms.
#[test]
fn skimming_costs_a_busy_valley_no_time_in_a_bad_night() {
    let night = scenario(10, 4, &BAD_NIGHT.replace("sensors = 50", "sensors = 500"));
    let median_ms = |seed| {
        let report = simulate(&Scenario { seed, ..night.clone() }, &Options::default()).report;
        assert!(report.passed, "{report}");
        report.saved_ms.p50
    };
    let total: u32 = (1..=6).map(median_ms).sum();
    assert!(total < 677 * 11 / 10, "{total} ms");
}
