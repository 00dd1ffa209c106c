//! Gauges whose readings are always further apart than `silent_after`.

use tidewatch_rules::Answer;

use crate::log::*;

const HOLD: &str = "gauges = { gauge-0 = 0 }; kind = 'level'; above = 3; hold = '1h'";

/// The documents of two floods, each of one reading. No alert may outlast them, and no such gauge may open a gate.
fn two_floods(mut log: Log, minutes: u32) -> String {
    let row = |nth: u64| (nth * u64::from(minutes), if nth % 20 == 10 { 240.0 } else { 0.0 });
    let story = log.live(0, &Vec::from_iter((0..=40).map(row)));
    assert_eq!(log.state_at(60_000 * row(40).0).answer, Answer::Unknown, "every {minutes} minutes");
    story.replace('.', "")
}

#[test]
fn each_flood_of_a_gauge_with_a_long_period_has_its_alert_and_its_all_clear() {
    for (keys, minutes) in [HOLD, RISE, SUM].into_iter().flat_map(|it| [(it, 30), (it, 360)]) {
        assert_eq!(two_floods(Log::with_period(minutes, keys), minutes), "!o!o", "{keys}");
    }
}

#[test]
fn each_flood_of_a_slow_gauge_with_no_period_has_its_alert() {
    for keys in [HOLD, RISE, SUM] {
        assert_eq!(Log::paced_and_patient(keys).map(|log| two_floods(log, 30)), ["!!"; 2], "{keys}");
    }
}

#[test]
fn a_reading_that_a_slow_gauge_misses_begins_its_hold_anew() {
    let rows = [(0, 0.0), (30, 0.0), (60, 4.0), (90, 0.0), (150, 0.0), (180, 0.0)];
    for (mut log, end) in [(Log::with_period(30, HOLD), "o"), (Log::new(HOLD), ".")] {
        assert_eq!((&*log.live(0, &rows), log.answer()), ("..!...", Answer::Alert));
        assert_eq!(log.live(0, &[(210, 0.0)]), end);
    }
}

#[test]
fn a_long_period_excuses_no_hole_of_a_gauge_that_reports_more_often() {
    let mut log = Log::with_period(30, &HOLD.replace("1h", "30m"));
    let flood = (0..=20).map(|minute| (minute, if minute == 19 { 4.0 } else { 0.0 }));
    let story = log.live(0, &Vec::from_iter(flood.chain([(55, 0.0), (56, 0.0)])));
    assert_eq!((&*story.replace('.', ""), log.answer()), ("!", Answer::Alert));
    let calm = Vec::from_iter((57..=90).map(|minute| (minute, 0.0)));
    assert_eq!(log.live(0, &calm).replace('.', ""), "o");
}
