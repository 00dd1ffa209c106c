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

/// A spell of under 4 s left the rates that it had cut. One seed of 511 still misses, by a tenth of a second.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_bare_quorum_resumes_in_time_after_a_short_spell_of_slow_links() {
    let ceiling = Ceiling { seeds: 511, late: 1, ms: 5200 / 2 };
    ceiling.assert_timely(&shipped("thaw"), &Options::default(), 511);
}

/// Its fetch had no parity, so each loss cost a round trip, and one seed in seven missed. Now one in 255 does.
#[test]
#[should_panic(expected = "a promise of time is missed")]
fn known_issue_a_node_whose_path_turns_long_serves_readings_in_time() {
    let ceiling = Ceiling { seeds: 31, late: 1, ms: 3800 };
    let rest = "
        load = { sensors = 200 }
        network = { loss = 0.2, delay_ms = [1, 2] }
        event = [{ at = 0, do = 'weather', nodes = 'reach:0-0.28', delay_ms = [300, 300] }]
        expect = { seen_p99_ms = 3000 }";
    ceiling.assert_timely(&scenario(7, 10, rest), &Options::default(), 254);
}
