//! Links that turn long or recover, with nothing else amiss.

use super::ceiling::Ceiling;
use super::known_issues::{assert_timely_with, shipped};
use super::*;

/// The three vertices that were on their way counted as three slow ones of each author, and all were dismissed.
#[test]
fn near_nodes_under_load_stay_timely_when_all_links_turn_very_slow() {
    assert_timely_with(&shipped("sudden-satellite"), &Options::default(), 31);
}

/// The delay passed for a queue, and cut each node's rate to under a third for a second.
#[test]
fn links_that_turn_long_cost_no_node_its_rate_or_its_lane() {
    let mut rates = Vec::new();
    let mut note = |scene: Scene| {
        assert!(scene.statuses().all(|(_, status)| status.terms.iter().all(|&term| term == 0)));
        rates.push(scene.statuses().map(|(_, status)| status.send_rate).fold(f64::MAX, f64::min));
    };
    run(&Scenario { seconds: 8.0, ..shipped("sudden-satellite") }, &Options::default(), &mut note).unwrap();
    assert!(rates.is_sorted(), "{rates:?}");
}

/// A spell of under 4 s left the rates that it had cut.
#[test]
fn a_bare_quorum_resumes_in_time_after_a_short_spell_of_slow_links() {
    assert_timely_with(&shipped("thaw"), &Options::default(), 511);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_bare_quorum_resumes_in_time_after_a_short_spell_on_long_paths() {
    let mut thaw = shipped("thaw");
    thaw.network.delay_ms = [120.0; 2];
    Ceiling { seeds: 15, late: 5, ms: 6500 }.assert_timely(&thaw, &Options::default(), 127);
}

fn with_long_path(delay_ms: u32) -> Scenario {
    let rest = format!(
        "load = {{ sensors = 200 }}
        network = {{ loss = 0.2, delay_ms = [1, 2] }}
        event = [{{ at = 0, do = 'weather', nodes = 'reach:0-0.28', delay_ms = [{delay_ms}, {delay_ms}] }}]
        expect = {{ seen_p99_ms = 3000 }}"
    );
    scenario(7, 10, &rest)
}

/// Its fetch had no parity, so each loss cost a round trip, and one seed in seven missed. Now one in 255 does at most.
#[test]
fn a_node_whose_path_turns_long_serves_readings_in_time() {
    Ceiling { seeds: 255, late: 1, ms: 3800 }.assert_kept(&with_long_path(300), &Options::default());
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_node_whose_path_turns_very_long_serves_readings_in_time() {
    Ceiling { seeds: 31, late: 10, ms: 5500 }.assert_timely(&with_long_path(400), &Options::default(), 127);
}
