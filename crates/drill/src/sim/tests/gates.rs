//! Gates that keep a sensor's last number proved. Every liar's node gives them old answers in spells.

use super::known_issues::{OFTEN, assert_timely_with};
use super::*;

const FLOOD: &str = "load = { sensors = 60, period_ms = 1000, gates = 16 }";
const DRY: &str = "load = { sensors = 4, period_ms = 40000, gates = 16 }";

fn assert_fresh(load: &str, liars: &str, seeds: u64) {
    let rest = format!(
        "{load}\nnetwork = {{ loss = 0.2 }}\nliars = [{liars}]\nexpect = {{ p99_ms = 3000, view_age_ms = 5000 }}"
    );
    (1..=seeds).into_par_iter().for_each(|seed| {
        let report = simulate(&Scenario { seed, ..scenario(16, 40, &rest) }, &Options::default()).report;
        assert!(report.passed && report.faults.values().all(|&count| count > 0), "{report}");
    });
}

#[test]
fn no_view_goes_stale_in_a_flood_though_every_author_drops_nonces() {
    assert_fresh(FLOOD, "{ nodes = 'key:5', act = ['drop-nonces'], from = 10 }", 4);
}

/// A valley of 16 has a larger ration of rounds, and so an easier time.
#[test]
fn no_view_goes_stale_on_a_dry_day_though_every_author_drops_nonces() {
    let rest = "
        load = { sensors = 1, period_ms = 30000, gates = 400 }
        network = { loss = 0.2 }
        liars = [{ nodes = 'key:5', act = ['drop-nonces'], from = 10 }]
        expect = { view_age_ms = 5000 }";
    assert_timely_with(&scenario(100, 30, rest), &Options::default(), OFTEN);
}

#[test]
fn authors_that_all_drop_nonces_on_a_dry_day_lose_their_lanes() {
    assert_fresh(DRY, "{ nodes = 'key:5', act = ['drop-nonces'], from = 10 }", 8);
}

#[test]
fn no_view_goes_stale_beside_one_correct_author() {
    assert_fresh(DRY, "{ nodes = 'key:2', act = ['drop-nonces'] }", 8);
}

#[test]
fn liars_that_make_up_nonces_hold_up_neither_gates_nor_readings() {
    for load in [FLOOD, DRY] {
        assert_fresh(load, "{ nodes = 5, act = ['false-nonces'] }", 2);
    }
}
