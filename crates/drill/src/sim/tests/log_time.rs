//! How near log time stays to the truth.

use std::ops::Range;

use super::*;

const BUSY: &str =
    "load = { sensors = 40, period_ms = 500 }\nnetwork = { loss = 0.2 }\nexpect = { p99_ms = 3000 }";

/// For each second of a run that passes, how many seconds log time was behind at the last node. Also the terms that ended.
fn lags(nodes: usize, seconds: u32, rest: &str) -> (Vec<i64>, u32) {
    let (mut lags, mut terms) = (Vec::new(), 0);
    let mut note = |scene: Scene| {
        let status = scene.statuses().last().unwrap().1;
        let now = clock::EPOCH_MS / 1000 + scene.time().as_secs();
        lags.push(now as i64 - status.log_time.seconds().unwrap_or(0) as i64);
        terms = status.terms.iter().sum();
    };
    let scenario = Scenario { pace_ms: Some(100), ..scenario(nodes, seconds, rest) };
    let report = run(&scenario, &Options::default(), &mut note).unwrap().report;
    assert!(report.passed, "{report}");
    (lags, terms)
}

fn assert_true_in(seconds: Range<usize>, lags: &[i64]) {
    println!("{lags:?}");
    assert!(lags[seconds].iter().all(|lag| (0..=10).contains(lag)), "{lags:?}");
}

#[test]
fn log_time_is_true_beside_f_liars_and_a_wrong_clock_that_sides_with_them() {
    let rest = "
        liars = [{ nodes = 'key:4', act = ['false-time'] }]
        event = [{ at = 0, do = 'clock', nodes = 2, skew_s = 3600 }]";
    assert_true_in(2..80, &lags(13, 80, &format!("{BUSY}{rest}")).0);
}

#[test]
fn authors_that_all_leave_ticks_out_lose_their_lanes() {
    let (lags, terms) =
        lags(16, 30, &format!("{BUSY}\nliars = [{{ nodes = 'key:5', act = ['false-time'] }}]"));
    assert!(terms > 0);
    assert_true_in(18..30, &lags);
}

#[test]
fn log_time_follows_an_episode_of_wrong_clocks_and_comes_back() {
    for skew_s in [619_315_200, -86_400] {
        let event =
            format!("event = [{{ at = 5, for = 10, do = 'clock', nodes = 'all', skew_s = {skew_s} }}]");
        let (lags, terms) = lags(7, 25, &format!("{BUSY}\n{event}"));
        assert!((0..=10).contains(&(lags[12] + skew_s)) && terms == 0, "{lags:?}");
        assert_true_in(17..25, &lags);
    }
}

#[test]
fn clocks_that_have_drifted_apart_stop_only_the_time_and_come_together_again() {
    let drift = |node: u8| {
        let (from, to, skew_s) =
            (f64::from(node) / 4.0, f64::from(node + 1) / 4.0, 12 * i32::from(node) - 18);
        format!("{{ at = 0, do = 'clock', nodes = 'reach:{from}-{to}', skew_s = {skew_s} }},")
    };
    let (lags, terms) = lags(4, 80, &format!("{BUSY}\nevent = [{}]", String::from_iter((0..4).map(drift))));
    assert!(lags[50] >= 50 && terms == 0, "{lags:?}");
    assert_true_in(70..80, &lags);
}

#[test]
fn a_resting_valley_has_a_time_that_is_under_a_minute_old() {
    let (lags, terms) = lags(7, 300, "load = { sensors = 1, period_ms = 290000, phase = 'aligned' }");
    println!("{:?}", lags.iter().skip(2).max());
    assert!(lags[2..].iter().all(|lag| (0..50).contains(lag)) && terms == 0, "{lags:?}");
}
