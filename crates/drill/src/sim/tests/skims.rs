//! Nodes skim most of their datagrams.

use super::*;

fn median_ms(scenario: &Scenario, never_skims: bool) -> u32 {
    let report = simulate(scenario, &Options { never_skims, ..Options::default() }).report;
    assert!(report.passed, "{report}");
    report.saved_ms.p50
}

#[test]
fn skimming_costs_a_busy_valley_no_time_in_a_bad_night() {
    let night = scenario(10, 4, &BAD_NIGHT.replace("sensors = 50", "sensors = 500"));
    let total = |never_skims| {
        (1..=6).map(|seed| median_ms(&Scenario { seed, ..night.clone() }, never_skims)).sum::<u32>()
    };
    let (stepped, skimmed) = (total(true), total(false));
    assert!(skimmed != stepped && skimmed < stepped * 11 / 10, "{skimmed} ms against {stepped}");
    // Otherwise both could grow slower together. With a whole step for every datagram, the medians once added up to this.
    assert!(skimmed < 677 * 11 / 10, "{skimmed} ms");
}
