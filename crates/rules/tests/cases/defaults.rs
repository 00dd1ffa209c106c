//! Logs that two histories share, and the safe answer to each.

use tidewatch_proof::SensorId;
use tidewatch_rules::Answer;

use crate::log::*;

/// Or else the flood has taken it away.
#[test]
fn a_gauge_between_two_readings_is_believed_for_silent_after() {
    let mut log = Log::new(LEVEL);
    log.live(0, &[(70, 1.0), (85, 1.0), (100, 1.0)]);
    assert_eq!([120, 121].map(|minute| log.at_minute(minute).answer()), [Answer::Clear, Answer::Unknown]);
}

/// Or else each was logged twice.
#[test]
fn two_pairs_of_like_tips_count() {
    assert_eq!(Log::new(SUM).minutes(&[(0, 12.0), (0, 12.0), (15, 12.0), (15, 12.0)]), "...!");
}

/// The row may have been logged twice.
#[test]
fn rain_that_is_too_much_by_the_only_like_tip_of_its_window_is_unknown() {
    let mut log = Log::new(SUM);
    assert_eq!(log.live(0, &[(0, 0.0), (20, 0.0), (40, 0.0), (60, 16.0), (60, 16.0)]), ".....");
    assert_eq!(log.answer(), Answer::Unknown);
    assert!(one_tip_too_many(&mut Log::new(SUM)).ends_with(".!"));
}

/// Or else the clock was set back in the pause, and the rain is new.
#[test]
fn late_rain_counts_at_its_date() {
    let mut log = Log::new(SUM);
    log.live(0, &[(90, 0.0), (100, 20.0)]);
    assert_eq!(log.at_minute(220).minutes(&[(70, 15.0)]), "!");
}

/// It may be new, or may have been held back.
#[test]
fn rain_that_is_dated_hours_back_counts_as_it_came() {
    let mut log = Log::new(SUM);
    log.live(0, &every_two_minutes(200..300, |_| 0.0));
    let story = log.live(0, &[(300, 16.0)]) + &log.live(-300, &[(5, 16.0)]) + &log.live(0, &[(310, 0.0)]);
    assert_eq!((&*story, log.answer()), (".!.", Answer::Alert));
}

/// The rest might never have come.
#[test]
fn the_first_part_of_a_backlog_can_raise_a_rise_that_the_rest_belies() {
    let mut log = Log::new(&format!("{RISE}; silent_after = '5m'"));
    assert_eq!(log.minutes(&[(100, 1.0), (136, 1.0), (132, 1.8), (129, 1.6)]), "..!.");
}

/// It may be that flood, sent again.
#[test]
fn a_flood_that_is_dated_within_a_forgotten_one_is_unknown() {
    let mut log = long_forgotten_flood();
    assert_eq!(log.watch.answer_for(SensorId(0)), Answer::Clear);
    assert_eq!((&*log.minutes(&[(81, 3.5)]), log.watch.answer_for(SensorId(0))), (".", Answer::Unknown));
}

/// Their dates may be wrong, and the rises of one time.
#[test]
fn gauges_agree_until_their_backlogs_are_followed_by_a_window_in_order() {
    assert!(rises_out_of_silences_agree([100, 300]));
}

/// Or else a wrong clock has given new rain the very dates and values that the history has at that point.
#[test]
fn a_flood_in_the_middle_of_a_history_is_unknown_until_the_next_row_shows_that_none_is_missing() {
    for (mut log, answer) in [(Log::with_period(2, SUM), Answer::Clear), (Log::new(SUM), Answer::Unknown)] {
        let history = every_two_minutes(0..90, |minute| if minute == 2 { 40.0 } else { 0.0 });
        log.live(0, &history);
        log.minutes(&history);
        assert_eq!(log.answer(), Answer::Unknown);
        log.live(0, &[(90, 0.0)]);
        assert_eq!(log.answer(), answer);
    }
}
