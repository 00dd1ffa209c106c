//! Gauges that report seldom, or less often than is stated.

use tidewatch_rules::{Answer, RuleState, Standing};

use crate::log::*;

const HOLD: &str = "gauges = { gauge-0 = 0 }; kind = 'level'; above = 3; hold = '1h'";

/// The documents of two floods, each of one reading, and the last state.
fn two_floods(mut log: Log, minutes: u32) -> (String, RuleState) {
    let row = |nth: u64| (nth * u64::from(minutes), if nth % 20 == 10 { 240.0 } else { 0.0 });
    (log.live(0, &Vec::from_iter((0..=49).map(row))).replace('.', ""), log.state_at(60_000 * row(49).0))
}

#[test]
fn each_flood_of_a_gauge_with_a_long_period_has_its_alert_and_its_all_clear() {
    for (keys, minutes) in [HOLD, RISE, SUM].into_iter().flat_map(|it| [(it, 30), (it, 360)]) {
        let (story, state) = two_floods(Log::with_period(minutes, keys), minutes);
        assert_eq!((&*story, state.answer), ("!o!o", Answer::Clear), "{keys}");
    }
}

#[test]
fn each_flood_of_a_gauge_that_is_slower_than_stated_has_its_alert_and_its_doubt_names_the_cure() {
    for keys in [HOLD, RISE, SUM] {
        for (log, cure) in [
            (Log::unstated(keys), "every 2s, state its period with `tidewatch roster set-gauge`"),
            (Log::with_period(1, keys), "less often than every 1m, so state its period"),
            (Log::new(keys), "pauses for over 20m, so lengthen `silent_after`"),
        ] {
            let (story, RuleState { answer, why, .. }) = two_floods(log, 30);
            assert_eq!((&*story, answer), ("!!", Answer::Unknown), "{keys}");
            assert!(why.as_ref().unwrap().contains(cure), "{why:?}");
        }
    }
}

#[test]
fn a_further_flood_updates_the_alert_that_stands() {
    let mut log = Log::unstated(HOLD);
    let levels = (0..).zip([4, 1, 1, 1, 1, 4]);
    let alerts =
        Vec::from_iter(levels.filter_map(|(nth, it)| log.read(0, 1_800 * nth, &format!("level={it}"))));
    assert_eq!(Vec::from_iter(alerts.iter().map(|it| &it.updates[..])), [&[][..], &[alerts[0].at]]);
}

#[test]
fn a_reading_that_a_slow_gauge_misses_begins_its_hold_anew() {
    let mut log = Log::with_period(30, HOLD);
    let rows = [(0, 0.0), (30, 0.0), (60, 4.0), (90, 0.0), (150, 0.0), (180, 0.0)];
    assert_eq!((&*log.live(0, &rows), log.answer()), ("..!...", Answer::Alert));
    assert_eq!(log.live(0, &[(210, 0.0)]), "o");
}

#[test]
fn a_row_of_another_kind_in_each_upload_hides_no_further_flood() {
    let (mut log, mut alerts) = (Log::unstated(HOLD), 0);
    for (second, level) in (0..).step_by(1_800).zip([4, 1, 1, 1, 1, 4]) {
        for values in [&format!("level={level}"), "battery=12"] {
            alerts += log.append(log.time(second), &reading(0, second, values)).len();
        }
    }
    assert_eq!(alerts, 2);
}

/// An earlier release has given its all-clear, by the pace that it had learned.
#[test]
fn a_watch_that_reads_the_log_again_raises_no_flood_that_is_over() {
    for (last, news) in [(1.0, 0), (4.0, 1)] {
        let mut log = Log::unstated(HOLD);
        log.live(0, &[(0, 4.0), (30, 1.0), (60, 1.0), (90, 1.0), (120, last)]);
        assert_eq!(log.watch.take_over(Standing::default()).len(), news);
    }
}
