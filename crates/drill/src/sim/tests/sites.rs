//! Valleys whose roster names their sites.

use super::known_issues::shipped;
use super::*;

#[test]
fn what_crosses_a_backhaul_follows_the_logs_rate() {
    let scenario = Scenario { nodes: 40, seconds: 3.0, ..shipped("mesh/ten-sites") };
    let report = simulate(&scenario, &Options::default()).report;
    assert!(report.passed, "{:?}", report.violations);
}

#[test]
fn four_times_the_nodes_in_the_same_sites_send_about_as_much_across() {
    let rest = "pace_ms = 160\nlanes = 5\nload.sensors = 400\nnetwork = { loss = 0.15, sites = 2 }";
    let [few, many] = [30, 120].map(|nodes| {
        let report = simulate(&scenario(nodes, 3, rest), &Options::default()).report;
        assert!(report.passed, "{report}");
        report.backhaul_mbit_max.unwrap()
    });
    assert!(many < few * 1.6, "{few} and {many} Mbit/s");
}

/// Every node took its slow peers for lost, and went to other sites with its votes, its requests and its probes.
#[test]
fn jitter_at_some_sites_does_not_multiply_what_crosses_the_backhauls() {
    let rest = "pace_ms = 160\nlanes = 5\nload.sensors = 2000\nnetwork = { loss = 0.15, sites = 5 }
        event = [{ at = 3, do = 'weather', nodes = 'reach:0.2-0.6', jitter_ms = 300, for = 3 }]";
    let report = simulate(&scenario(150, 6, rest), &Options { timing: true, ..Options::default() }).report;
    assert!(report.passed, "{report}");
    let storm = report.timing.unwrap().storm;
    assert!(storm.ratio < 2.5, "{storm:?}");
}

#[test]
fn sites_of_one_node_and_nodes_with_no_site_keep_their_time_with_a_bare_quorum() {
    let rest =
        "site_shares = [1, 11, 1, 2, 4]\nnamed_share = 0.7\nload.sensors = 200\nexpect.longest_ms = 3000
        network = { loss = 0.15, sites = 5 }\nevent = [{ at = 1, do = 'kill', nodes = 'reach:0.57-0.88' }]";
    let report = simulate(&scenario(19, 5, rest), &Options::default()).report;
    assert!(report.passed, "{report}");
}

/// The liars look alive and pass nothing on, so each of their sites' correct nodes must get out by itself.
#[test]
fn a_correct_node_in_a_site_that_liars_own_keeps_its_time() {
    let rest = "load.sensors = 200\nexpect.longest_ms = 3000\nnetwork = { loss = 0.15, sites = 3 }
        liars = [{ nodes = 'reach:0.35-0.66', act = ['swallow'] }]";
    let report = simulate(&scenario(39, 5, rest), &Options::default()).report;
    assert!(report.passed, "{report}");
}

#[test]
fn a_quorum_that_needs_such_nodes_keeps_its_time() {
    let mut scenario = Scenario { seconds: 6.0, ..shipped("mesh/captives") };
    scenario.load.sensors = 400;
    let reports = Vec::from_par_iter(
        (1..=8)
            .into_par_iter()
            .map(|seed| simulate(&Scenario { seed, ..scenario.clone() }, &Options::default()).report),
    );
    reports.iter().for_each(|report| assert!(report.passed, "{report}"));
}

/// These liars echo, so they share their site's budget with its correct nodes. They serve nothing, and vote for no seal.
#[test]
fn correct_nodes_that_must_fetch_every_vertex_from_other_sites_can_afford_to() {
    let rest = "pace_ms = 160\nsite_shares = [1, 1, 1, 1, 1, 3, 2]\nload.sensors = 1000\nexpect.p99_ms = 3000
        network = { loss = 0.15, sites = 7 }
        liars = [{ nodes = 'reach:0.55-0.78', act = ['withhold'] }, { nodes = 'f', act = ['withhold'] }]";
    let report = simulate(&scenario(130, 4, rest), &Options::default()).report;
    assert!(report.passed, "{report}");
}

/// The near site is a quorum by itself, so no certificate shows that the far one votes.
#[test]
fn a_far_site_that_no_certificate_needs_keeps_up() {
    let rest = "site_shares = [7, 3]\nload.sensors = 200\nexpect.longest_ms = 3000\nnetwork = { loss = 0.15, sites = 2 }
        event = [{ at = 0, do = 'weather', nodes = 'reach:0.7-1', delay_ms = [60, 60] }]";
    let report = simulate(&scenario(30, 6, rest), &Options::default()).report;
    assert!(report.passed, "{report}");
}

/// The log needs a fraction of the link. Peers keep it full with pushes, and the site falls behind by nine tenths of all entries.
#[test]
#[should_panic(expected = "a log has lacked")]
fn known_issue_a_small_site_behind_a_full_link_keeps_up_with_the_log_even_if_one_of_its_nodes_is_dead() {
    for death in ["", "{ at = 3, do = 'kill', nodes = 'reach:0.9-1' }"] {
        let rest = format!(
            "site_shares = [3, 4, 3]\nload = {{ sensors = 24, period_ms = 500 }}
            network = {{ loss = 0.15, delay_ms = [10, 40], sites = 3, backhaul_mbit = 100, backhaul_queue_ms = 1000 }}
            event = [{{ at = 3, do = 'weather', nodes = 'reach:0.9-1', backhaul_mbit = 0.5 }}, {death}]"
        );
        let mut lag = 0;
        let mut note = |scene: Scene| {
            let sizes = Vec::from_iter(scene.statuses().map(|(_, it)| it.log_size));
            // The dead node is started again once the load has ended.
            if scene.time().as_secs() < 50 {
                lag = lag.max(sizes.iter().max().unwrap() - sizes.iter().min().unwrap());
            }
        };
        let report = run(&scenario(10, 50, &rest), &Options::default(), &mut note).unwrap().report;
        assert!(report.passed, "{report}");
        assert!(lag < 1000, "a log has lacked {lag} entries: {report}");
    }
}

#[test]
fn some_storms_in_sites_break_no_promise() {
    let failures = Vec::from_par_iter((1..25).into_par_iter().filter(|&seed| {
        let Trial { scenario, options } = Trial::draw(seed, Valleys { sited: true, ..Valleys::default() });
        !simulate(&scenario, &options).report.passed
    }));
    assert!(failures.is_empty(), "{failures:?}");
}

/// Two liars offer the backhauls over twice what those carry, so most of what that crosses is lost.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_liars_who_flood_the_backhauls_stall_no_reading_for_long() {
    let rest = "
        load = { sensors = 7, period_ms = 300 }
        network = { delay_ms = [30, 90], uplink_mbit = 50, sites = 4, backhaul_mbit = 14, neighbours = 3 }
        liars = [{ nodes = 'reach:0.142-0.285', act = ['flood'] }, { nodes = 'reach:0.428-0.571', act = ['flood'] }]
        expect.p99_ms = 3000";
    let report = simulate(&scenario(7, 9, rest), &Options::default()).report;
    assert!(report.saved_ms.p99 <= 120_000, "a known miss has grown: {report}");
    assert!(
        !super::known_issues::is_late(&report, &["over the limit"]),
        "a promise of time is missed: {report}"
    );
}

fn flood_beside_power_cuts(seed: Option<u64>) -> crate::report::Report {
    let trial = Trial::draw(249, Valleys { sparse: true, ..Valleys::default() });
    let seed = seed.unwrap_or(trial.scenario.seed);
    let report = simulate(&Scenario { named_share: None, seed, ..trial.scenario }, &trial.options).report;
    let is_within = report.readings.saved == report.readings.signed && report.saved_ms.max <= 100_000;
    assert!(is_within, "a known miss has grown: {report}");
    report
}

/// The same beside power cuts, where readings wait up to 72 s. About a third of all seeds miss.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_flood_between_named_sites_does_not_stop_a_restarted_quorum() {
    let seeds = Vec::from_iter((1..=12).map(Some).chain([None]));
    let mut late = Vec::from_par_iter(seeds.into_par_iter().map(flood_beside_power_cuts));
    late.retain(|report| super::known_issues::is_late(report, &["a connected quorum left"]));
    assert!(late.is_empty(), "a promise of time is missed: {}", late[0]);
}

/// In this seed the flood outlasted the run, and one node had then not caught up.
#[test]
fn a_flood_between_named_sites_leaves_no_node_behind() {
    let report = flood_beside_power_cuts(Some(3));
    let is_behind =
        |what: &String| what.contains("does not serve its whole log") || what.contains("ends with");
    let is_known = |what: &String| is_behind(what) || what.contains("a connected quorum left");
    assert!(report.violations.iter().all(is_known), "this is no known issue: {report}");
    assert!(!report.violations.iter().any(is_behind), "a node is left behind: {report}");
}
