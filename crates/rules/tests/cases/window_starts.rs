//! Rain that may have fallen before its window.

use crate::log::*;

#[test]
fn steady_rain_raises_an_alert_only_above_the_threshold_however_far_apart_its_rows_are() {
    for (minutes, lost) in [(60, 0), (30, 0), (15, 9)] {
        for (an_hour, story) in [(29.0, ""), (31.0, "!")] {
            let [paced, patient] = Log::paced_and_patient(SUM);
            for (mut log, dry) in [(Log::with_period(minutes, SUM), 0), (paced, 3), (patient, 3)] {
                let row = |nth: u64| {
                    if nth == lost {
                        log.gap();
                        return String::new();
                    }
                    let rain = if nth > dry { an_hour * f64::from(minutes) / 60.0 } else { 0.0 };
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

/// The log is that of a cloudburst which ends a silence.
#[test]
#[should_panic(expected = "a false alert")]
fn known_issue_a_counters_drizzle_over_a_long_silence_raises_no_alert() {
    let rows = [(0, 0.25), (15, 0.25), (30, 0.25), (30 + 2 * DAY_MINUTES, 48.0)];
    assert_eq!(Log::new(SUM).live(0, &rows), "....", "a false alert");
}

#[test]
#[should_panic(expected = "a false alert")]
fn known_issue_the_first_row_of_a_gauge_with_no_period_is_spread_too() {
    assert_eq!(Log::new(SUM).live(0, &[(0, 16.0), (60, 16.0)]), "..", "a false alert");
}
