//! Rain that may have fallen before its window.

use tidewatch_rules::Answer;

use crate::log::*;

#[test]
fn steady_rain_raises_an_alert_only_above_the_threshold_however_far_apart_its_rows_are() {
    for (minutes, lost) in [(60, 0), (30, 0), (15, 9)] {
        for (an_hour, story) in [(29.0, ""), (31.0, "!")] {
            for mut log in [Log::with_period(minutes, SUM), Log::unstated(SUM)] {
                let row = |nth: u64| {
                    if nth == lost {
                        log.gap();
                        return String::new();
                    }
                    let rain = an_hour * f64::from(minutes) / 60.0;
                    log.story(&[(0, 60 * nth * u64::from(minutes) + nth % 3, &format!("rain={rain}"))])
                };
                assert_eq!(String::from_iter((1..20).map(row)).replace('.', ""), story, "{minutes} minutes");
            }
        }
    }
}

#[test]
fn the_first_row_of_a_storm_counts_whole_after_a_silence() {
    assert_eq!(Log::new(SUM).live(0, &[(0, 0.0), (15, 0.0), (30, 0.0), (300, 35.0)]), "...!");
    let few_zeros = [(0, 0.0), (360, 0.0), (720, 0.0), (1_000, 20.0), (1_015, 14.0)];
    assert_eq!(Log::new(SUM).live(0, &few_zeros), "....!");
    for mut log in [Log::new(SUM), Log::with_period(360, SUM)] {
        assert_eq!(log.live(0, &[(0, 0.0), (360, 0.0), (720, 0.0), (1_000, 60.0)]), "...!");
    }
}

#[test]
fn one_extra_row_does_not_shorten_the_period_of_those_that_are_on_time() {
    let rows = [(0, 0.0), (1, 0.0), (60, 0.0), (120, 24.0), (150, 12.0)];
    assert_eq!(Log::with_period(60, SUM).live(0, &rows), ".....");
}

/// The log is also that of a cloudburst which ends a silence.
#[test]
fn a_counters_rain_from_a_long_silence_is_taken_to_have_fallen_in_one_period() {
    let rows = [(0, 0.25), (15, 0.25), (30, 0.25), (30 + 2 * DAY_MINUTES, 48.0)];
    assert_eq!(Log::with_period(15, SUM).live(0, &rows), "...!");
}

#[test]
fn the_first_row_of_a_gauge_with_no_period_is_spread_too() {
    for second in [3_590, 3_600] {
        let rows = [(0, 0, "rain=16"), (0, second, "rain=16")];
        assert_eq!([Log::unstated(SUM), Log::with_period(60, SUM)].map(|mut it| it.story(&rows)), [".."; 2]);
    }
}

#[test]
fn rain_that_follows_a_gap_counts_whole_toward_an_alert_unless_a_period_says_when_it_fell() {
    for (mut log, story) in [(Log::new(SUM), "....!"), (Log::with_period(15, SUM), ".....")] {
        log.live(0, &[(0, 0.0)]);
        let rows = [(30, 12.0), (45, 6.0), (60, 6.0), (75, 6.0), (89, 6.0)];
        assert_eq!(log.at_minute(30).gap().live(0, &rows), story);
        assert_ne!(log.answer(), Answer::Clear);
    }
}

#[test]
fn a_row_that_is_longer_than_the_window_may_all_have_fallen_in_it() {
    let mut log = Log::with_period(360, SUM);
    let story = log.live(0, &[(0, 0.0), (360, 0.0), (720, 60.0)]);
    assert_eq!((&*story, log.answer()), ("...", Answer::Unknown));
}
