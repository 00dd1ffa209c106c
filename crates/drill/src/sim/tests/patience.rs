//! Slow authors keep their lanes, and dead ones do not.

use super::*;
use crate::report::timing::{Dismissed, Timing};

/// Six seeds of a valley that is too large for stamps and for shortcuts, and so judges its peers as the largest do.
fn timings(sites: usize, events: &str) -> Vec<Timing> {
    let rest = format!(
        "pace_ms = 160
        load = {{ sensors = 300 }}
        network = {{ loss = 0.15, uplink_mbit = 50, sites = {sites} }}
        event = [{events}]"
    );
    let run = |seed| {
        let scenario = Scenario { seed, ..scenario(50, 14, &rest) };
        let report = simulate(&scenario, &Options { timing: true, ..Options::default() }).report;
        assert!(report.passed, "{report}");
        report.timing.unwrap()
    };
    Vec::from_par_iter((1..=6).into_par_iter().map(run))
}

fn dismissed(timings: &[Timing], was: Dismissed) -> usize {
    timings.iter().flat_map(|it| &it.dismissals).filter(|it| it.was == was).count()
}

/// Some authors took the longer path for a shared queue, held their rounds back, and were dismissed.
#[test]
fn authors_stay_in_step_when_part_of_the_valley_turns_far() {
    let timings =
        timings(1, "{ at = 2, do = 'weather', nodes = 'reach:0-0.45', delay_ms = [180, 220], for = 11 }");
    let count = dismissed(&timings, Dismissed::Correct);
    assert!(count <= 5, "{count} correct authors were dismissed");
}

/// Entries that waited only for slow seals were pleaded, which ended the oldest terms.
#[test]
fn no_term_ends_for_entries_that_are_on_their_way() {
    let timings =
        timings(6, "{ at = 2, do = 'weather', nodes = 'reach:0-0.5', delay_ms = [180, 220], for = 11 }");
    let count = dismissed(&timings, Dismissed::Correct);
    assert!(count <= 5, "{count} correct authors were dismissed");
}

/// The nodes behind the jitter voted against every author in nearly every round.
#[test]
fn jitter_at_some_sites_brings_few_timeout_votes() {
    let timings =
        timings(10, "{ at = 2, do = 'weather', nodes = 'reach:0.3-0.7', jitter_ms = 300, for = 11 }");
    let sent = |kind: &str| -> f64 {
        timings.iter().flat_map(|it| &it.bytes).filter(|it| it.kind == kind).map(|it| it.kb_per_s).sum()
    };
    let share = sent("vote, timeout") / sent("vote");
    assert!(sent("vote") > 0.0 && share < 0.02, "timeout votes are {share} of the others");
}
