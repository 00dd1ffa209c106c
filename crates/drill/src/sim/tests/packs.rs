//! Valleys whose gauges pack what has waited.

use super::*;

/// The report, and how many entries the log has in the end.
fn with_packs(scenario: &Scenario) -> (Report, u64) {
    let mut size = 0;
    let mut note_size =
        |scene: Scene| size = scene.statuses().fold(size, |most, (_, it)| it.log_size.max(most));
    (crate::sim::run(scenario, &Options::default(), &mut note_size).unwrap().report, size)
}

/// The report of two minutes without a quorum on thin links, and how long the backlog took to drain.
fn thin_outage(seed: u64) -> (Report, u32) {
    let rest = "
        load = { sensors = 200, period_ms = 1000 }
        network = { loss = 0.1, uplink_mbit = 1 }
        event = [{ at = 2, do = 'kill', nodes = 2, for = 120 }]
        expect = { quorum_at = 122, resume_ms = 5000, drain_ms = 13000 }";
    let (report, size) = with_packs(&Scenario { seed, ..scenario(4, 140, rest) });
    let recovery = report.recovery.as_ref().unwrap();
    assert!(recovery.backlog >= 24_000 && size < 8_000, "{size}, {report}");
    let drain_ms = recovery.drain_ms;
    (report, drain_ms)
}

#[test]
fn two_minutes_without_a_quorum_usually_drain_in_seconds_on_thin_links() {
    let mut drains_ms = Vec::from_par_iter((1..=8).into_par_iter().map(|seed| {
        let (report, drain_ms) = thin_outage(seed);
        assert!(report.passed, "{report}");
        drain_ms
    }));
    drains_ms.sort_unstable();
    assert!(drains_ms[7] <= 12_000 && drains_ms[3] <= 10_000, "{drains_ms:?}");
}

/// About one seed in thirteen misses.
#[test]
#[should_panic(expected = "a drain takes over 12 s")]
fn known_issue_two_minutes_without_a_quorum_drain_in_seconds_on_thin_links() {
    for batch in super::known_issues::batches(9, 80) {
        let drains_ms = Vec::from_par_iter(batch.into_par_iter().map(|seed| {
            let (report, drain_ms) = thin_outage(seed);
            super::known_issues::is_late(&report, &["recovery.drain_ms"]);
            assert!(drain_ms <= 20_000, "a known miss has grown: {report}");
            drain_ms
        }));
        assert!(drains_ms.iter().all(|&ms| ms <= 12_000), "a drain takes over 12 s: {drains_ms:?}");
    }
}

#[test]
fn overlapping_packs_and_packing_thieves_break_no_promise() {
    let rest = "
        load = { sensors = 30, period_ms = 200, lying_sensors = 10, greedy_sensors = 4 }
        network = { loss = 0.15, uplink_mbit = 10 }
        liars = [{ nodes = 'f', act = ['forge', 'equivocate'] }]
        event = [{ at = 3, do = 'power-cut', nodes = 'all', for = 1 }]";
    (1..=4).into_par_iter().for_each(|seed| {
        let (report, _) = with_packs(&Scenario { seed, ..scenario(7, 10, rest) });
        assert!(report.passed && report.faults["greedy-sensor"] > 0, "{report}");
    });
}

/// In each, one or two gauges report thousands of times a second. Signed alone, their readings would take minutes.
#[test]
fn the_largest_backlogs_of_the_swarm_drain_in_time() {
    [167_477, 11_029_221, 2_029_930].into_par_iter().for_each(|seed| {
        let mut trial = Trial::draw(seed, Valleys::default());
        trial.scenario.load.packs = true;
        let report = crate::sim::run(&trial.scenario, &trial.options, &mut |_| {}).unwrap().report;
        assert!(report.passed, "{report}");
    });
}

#[test]
fn a_backlog_on_slow_disks_drains_in_time_with_packs_and_without() {
    ["backlog", "backlog-unpacked"].into_par_iter().for_each(|name| {
        let mut backlog = Scenario { nodes: 7, ..super::known_issues::shipped(name) };
        backlog.load.sensors = 1000;
        let (report, _) = with_packs(&backlog);
        assert!(report.passed, "{report}");
    });
}
