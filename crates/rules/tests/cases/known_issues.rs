//! Rivers that get a wrong answer, since another river leaves the same log.

use tidewatch_rules::Answer;

use crate::log::*;

/// The flood takes the gauge away just after its last reading.
#[test]
#[should_panic(expected = "clear in a flood")]
fn known_issue_a_gauge_that_has_drowned_is_not_clear_once_its_next_reading_is_missing() {
    let mut log = Log::with_period(15, LEVEL);
    log.live(0, &[(70, 1.0), (85, 1.0), (100, 1.0)]);
    assert_ne!(log.at_minute(119).answer(), Answer::Clear, "clear in a flood");
}

/// The clock is an hour ahead, and each reading takes an hour to arrive. The flood has come meanwhile.
#[test]
#[should_panic(expected = "clear in a flood")]
fn known_issue_low_readings_that_are_all_held_back_until_their_wrong_dates_are_not_clear() {
    let mut log = Log::with_period(2, LEVEL);
    for made in (0..10).step_by(2) {
        log.at_minute(made + 60).minutes(&[(made + 60, 1.0)]);
    }
    assert_ne!(log.answer(), Answer::Clear, "clear in a flood");
}

/// A clock that is set back dates a new flood within an old one, which was so long that the rule has forgotten its first readings.
#[test]
#[should_panic(expected = "no alert")]
fn known_issue_a_flood_that_is_dated_within_a_long_forgotten_one_has_its_alert() {
    let mut log = long_forgotten_flood();
    assert_eq!(log.minutes(&[(81, 3.5)]), "!", "no alert");
}

/// It has rained a millimetre an hour for two days, and the counter's next step holds all of that.
#[test]
#[should_panic(expected = "a false alert")]
fn known_issue_a_counters_drizzle_over_a_long_silence_raises_no_alert() {
    let rows = [(0, 0.25), (15, 0.25), (30, 0.25), (30 + 2 * DAY_MINUTES, 48.0)];
    assert_eq!(Log::with_period(15, SUM).live(0, &rows), "....", "a false alert");
}

#[test]
#[should_panic(expected = "a false alert")]
fn known_issue_one_late_row_of_a_flood_that_is_over_raises_no_alert() {
    let mut log = Log::with_period(2, LEVEL);
    log.live(0, &every_two_minutes(600..700, |_| 1.0));
    assert_eq!(log.minutes(&[(100, 4.0)]), ".", "a false alert");
}

#[test]
#[should_panic(expected = "the alert stands")]
fn known_issue_a_clock_that_is_set_back_a_day_in_a_flood_soon_has_its_all_clear() {
    let mut log = Log::new(LEVEL);
    assert_eq!(log.live(0, &[(2_000, 4.0)]), "!");
    assert!(log.live(-1_440, &every_two_minutes(562..900, |_| 1.0)).contains('o'), "the alert stands");
}

/// The gauge says by a gap that the next row may be another station's.
#[test]
#[should_panic(expected = "a false alert")]
fn known_issue_a_level_that_is_signed_in_doubt_raises_no_alert() {
    let mut log = Log::with_period(2, LEVEL);
    log.live(0, &every_two_minutes(0..20, |_| 1.0));
    assert_eq!(log.gap().live(0, &[(20, 4.0)]), ".", "a false alert");
}

/// The network sends one uplink twice, and each is dated on its arrival.
#[test]
#[should_panic(expected = "a false alert")]
fn known_issue_rain_that_is_sent_again_on_time_counts_once() {
    let rows = [(0, 0.0), (15, 0.0), (30, 20.0), (31, 20.0)];
    assert_eq!(Log::with_period(15, SUM).live(0, &rows), "....", "a false alert");
}

/// The gate says `unknown`, since the rows may as well have been late.
#[test]
#[should_panic(expected = "no alert")]
fn known_issue_a_rise_under_a_clock_that_falls_behind_and_is_set_right_in_one_outage_has_its_alert() {
    assert_eq!(rise_in_an_outage(Log::with_period(2, RISE), 120, false), Answer::Alert, "no alert");
}

/// Nothing says how far apart its rows were made.
#[test]
#[should_panic(expected = "clear in a flood")]
fn known_issue_a_clock_that_is_set_right_in_an_outage_shortens_no_window_of_a_gauge_with_no_period() {
    assert_ne!(rise_in_an_outage(Log::new(RISE), 240, false), Answer::Clear, "clear in a flood");
}

/// Two showers were hours apart, and their rows come late. A clock that jumps to and fro in one storm leaves the same log.
#[test]
#[should_panic(expected = "a false alert")]
fn known_issue_late_rows_of_rain_among_live_ones_are_not_summed_together() {
    let mut log = Log::with_period(15, SUM);
    let dry = (0..=600).step_by(15).filter(|it| ![105, 300].contains(it)).map(|it| (it, 0.0));
    log.live(0, &Vec::from_iter(dry));
    let story = [log.minutes(&[(105, 20.0)]), log.live(0, &[(615, 0.0)]), log.minutes(&[(300, 20.0)])];
    assert_eq!(story.concat(), "...", "a false alert");
}
