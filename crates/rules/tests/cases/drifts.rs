//! Clocks that gain on the true time, so that a window of their dates is too short.

use std::collections::BTreeSet;

use rand::prelude::*;
use tidewatch_rules::Answer;

use crate::log::{self, Log, rise_in_an_outage};

const SUM: &str = "kind = 'rain'; take = 'sum'; window = '10m'; above = 9.9";
const RISE: &str = "kind = 'level'; take = 'rise'; window = '10m'; above = 9.9";

/// The minutes at which it is clear, with a reading in each from a clock that is so many seconds ahead.
fn clear_minutes(keys: &str, ahead: impl Fn(i64) -> i64, value: impl Fn(i64) -> f64) -> Vec<i64> {
    let mut log = Log::with_period(1, keys);
    let is_clear = |minute: &i64| {
        let values = format!("{}={:.3}", log.watch.rule().kind, value(*minute));
        let date = 6_000 + 60 * minute + ahead(*minute);
        log.at_minute(100 + *minute as u64).read(0, date as u64, &values);
        log.answer() == Answer::Clear
    };
    (0..40).filter(is_clear).collect()
}

/// A millimetre falls each minute, so 10 in any true ten minutes. By the gauge's dates those take ten and a half.
#[test]
fn a_clock_that_runs_fast_hides_no_figure_that_is_just_over_its_threshold() {
    for behind in [0, 30, 60] {
        let ahead = |minute| 3 * minute - behind;
        assert_eq!(clear_minutes(SUM, ahead, |_| 1.0), [0; 0], "{behind}");
        assert_eq!(clear_minutes(RISE, ahead, |minute| minute as f64), [0; 0], "{behind}");
    }
}

#[test]
fn a_clock_that_runs_fast_leaves_a_figure_clear_that_is_well_below_its_threshold() {
    let clear = clear_minutes(SUM, |minute| 3 * minute - 60, |_| 0.8);
    assert_eq!(clear, Vec::from_iter(11..40));
}

/// The rain grows just too heavy while the step is in the window.
#[test]
fn a_clock_that_is_put_forward_hides_no_sum_that_is_just_over_its_threshold() {
    for (before, after) in [(0, 25), (-25, 0), (-100, -75)] {
        let ahead = |minute| if minute < 20 { before } else { after };
        let clear = clear_minutes(SUM, ahead, |minute| if minute < 15 { 0.0 } else { 1.0 });
        assert_eq!(clear, Vec::from_iter(10..24), "{before}");
    }
}

#[test]
fn a_clock_that_runs_fast_shortens_no_hold() {
    let keys = "kind = 'level'; above = 3; hold = '21m'";
    let clear = clear_minutes(keys, |minute| 3 * minute - 60, |minute| if minute < 5 { 4.0 } else { 1.0 });
    assert_eq!(clear.first(), Some(&27));
}

/// Log time lags by up to 10 s, so a right clock leaves the same log as one that has gained so little.
#[test]
fn a_gain_that_the_lag_of_log_time_can_hide_is_allowed_for_from_the_first_window_on() {
    for (rate, clear) in [(0.98, 0..0), (0.95, 10..40)] {
        assert_eq!(clear_minutes(SUM, |_| 0, |_| rate), Vec::from_iter(clear.clone()));
        assert_eq!(clear_minutes(RISE, |_| 0, |minute| rate * minute as f64), Vec::from_iter(clear));
    }
}

#[test]
fn no_drift_or_step_of_a_clock_opens_a_gate_in_a_flood() {
    let (mut faults, mut clear) = (BTreeSet::new(), 0);
    for seed in 0..1_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (period, keys) = ([2, 10, 30][rng.random_range(0..3)], [SUM, RISE][rng.random_range(0..2)]);
        let mut log = Log::new(&format!("gauges = {{ gauge-0 = 0 }}; {keys}"));
        let (behind, percent) = (rng.random_range(0..300), rng.random_range(-5..=10));
        let (turn, step, onset) =
            (rng.random_range(0..1_800), rng.random_range(0..60), rng.random_range(0..1_200));
        let rate = rng.random_range(9.0..11.0) / 600.0;
        let total = |second: i64| rate * (second - onset).max(0) as f64;
        for now in (0..2_400).step_by(period as usize) {
            let date = 6_000 + now - behind + now * percent / 100 + if now < turn { 0 } else { step };
            let value = total(now) - if keys == SUM { total(now - period) } else { 0.0 };
            let values = format!("{}={value:.6}", log.watch.rule().kind);
            log.at_second((6_000 + now - now % 10) as u64).read(0, date as u64, &values);
            let is_clear = log.answer() == Answer::Clear;
            clear += u32::from(is_clear);
            faults.extend((is_clear && total(now) - total(now - 600) > 9.901).then_some(seed));
        }
    }
    assert!(faults.is_empty(), "{} worlds are clear in a flood: {faults:?}", faults.len());
    assert!(clear > 50_000, "{clear}");
}

#[test]
fn a_clock_that_falls_behind_and_is_set_right_in_one_outage_shortens_no_window() {
    assert_eq!(rise_in_an_outage(Log::with_period(2, log::RISE), 0, false), Answer::Alert);
    for (lag_s, is_stale) in (0..=600).step_by(30).flat_map(|it| [(it, false), (it, true)]) {
        let answer = rise_in_an_outage(Log::with_period(2, log::RISE), lag_s, is_stale);
        assert_ne!(answer, Answer::Clear, "the window is cut short by {lag_s} s");
    }
}
