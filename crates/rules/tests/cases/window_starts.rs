//! Rain that may have fallen before its window.

use tidewatch_proof::Valley;
use tidewatch_rules::Answer::{Alert, Unknown};

use crate::log::*;

fn with_period(minutes: u32) -> Log {
    let valley =
        Valley::with([1; 32], 4, 1, |file| file.sensors[0].period_s = (60 * minutes).try_into().ok());
    Log::in_valley(&valley.expect("a sound valley"), SUM)
}

#[test]
fn steady_rain_raises_an_alert_only_above_the_threshold_however_far_apart_its_rows_are() {
    for (minutes, lost) in [(60, 0), (30, 0), (15, 9)] {
        for (an_hour, story) in [(29.0, ""), (31.0, "!")] {
            for (mut log, dry) in [(with_period(minutes), 0), (Log::new(SUM), 3)] {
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

/// After two days, 48 mm may be a counter's drizzle. Behind a gap they are of one period.
#[test]
fn rain_that_may_have_fallen_over_a_long_silence_is_unknown() {
    for (has_gap, rain, answer) in [(false, 48.0, Unknown), (false, 1_500.0, Alert), (true, 48.0, Alert)] {
        let mut log = Log::new(&format!("{SUM}; valid = [0, 2000]"));
        log.live(0, &[(0, 0.25), (15, 0.25), (30, 0.25)]);
        has_gap.then(|| log.gap());
        log.live(0, &[(30 + 2 * DAY_MINUTES, rain), (45 + 2 * DAY_MINUTES, 0.25)]);
        assert_eq!(log.answer(), answer, "{rain} mm");
    }
}

#[test]
fn a_cloudburst_that_ends_a_silence_has_its_alert_once_the_rows_before_it_come() {
    let mut log = Log::new(SUM);
    assert_eq!(log.live(0, &[(0, 0.0), (15, 0.0), (30, 0.0), (300, 35.0)]), "....");
    let backlog = Vec::from_iter((45..300).step_by(15).map(|minute| (minute, 0.0)));
    assert_eq!(log.minutes(&backlog).replace('.', ""), "!");
}
