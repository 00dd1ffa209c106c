//! Which copies a stated period shows to be the mere overlap of two uploads.

use tidewatch_proof::{LogTime, SensorId};
use tidewatch_rules::Answer;

use crate::log::*;

/// Rain every ten minutes, from the first minute to the last.
fn rows(first: u64, last: u64, rain: impl Fn(u64) -> f64) -> Vec<(u64, f64)> {
    (first..=last).step_by(10).map(|minute| (minute, rain(minute))).collect()
}

fn two_showers(minute: u64) -> f64 {
    if matches!(minute, 190 | 200) { 10.0 } else { 0.0 }
}

/// The clock goes back by 20 minutes in steady rain, so two new rows have the dates and values of the last two.
#[test]
fn steady_rain_is_not_clear_when_a_clock_is_set_back_by_whole_periods() {
    for (ahead, keys) in [(20, SUM), (0, &format!("{SUM}; silent_after = '1h'"))] {
        let mut log = Log::with_period(10, keys);
        log.live(ahead, &rows(100, 200, two_showers));
        for row in rows(190, 230, two_showers) {
            log.live(ahead - 20, &[row]);
            assert!(
                row.0 < 200 || log.watch.answer_for(SensorId(0)) != Answer::Clear,
                "40 mm are clear: {row:?}"
            );
        }
        log.live(ahead - 20, &rows(240, 300, two_showers));
        assert_eq!(log.answer(), Answer::Clear);
    }
}

#[test]
fn steady_rain_is_not_clear_when_a_clock_is_set_back_between_the_rows_of_one_upload() {
    let mut log = Log::with_period(10, &format!("{SUM}; silent_after = '90m'"));
    log.live(0, &rows(100, 180, two_showers));
    log.at_minute(240).minutes(&[rows(190, 200, two_showers), rows(190, 220, two_showers)].concat());
    assert_eq!(log.answer(), Answer::Unknown, "40 mm are clear");
}

#[test]
fn hourly_uploads_that_overlap_count_steady_rain_once() {
    for hours in [2, 5] {
        let mut log = Log::with_period(10, &format!("{SUM}; silent_after = '90m'"));
        for now in (600..1_200).step_by(60) {
            log.at_minute(now).minutes(&rows(now - 60 * hours, now, |_| 4.0));
            assert_eq!(log.answer(), Answer::Clear, "{hours} hours at {now}");
        }
    }
}

/// It may be a new cloudburst, from a gauge that also reports between its rows, under a wrong date.
#[test]
fn a_copy_that_is_no_part_of_an_overlap_counts_against_clear_though_no_row_is_missing() {
    let rain = |minute| if minute == 20 { 40.0 } else { 0.0 };
    for (upload, answer) in [
        (rows(20, 20, rain), Answer::Unknown),
        (rows(0, 100, rain), Answer::Unknown),
        ([rows(20, 20, rain), rows(150, 200, rain)].concat(), Answer::Unknown),
        (rows(0, 200, rain), Answer::Clear),
        ([rows(0, 200, rain), rows(0, 200, rain)].concat(), Answer::Clear),
    ] {
        let mut log = Log::with_period(10, SUM);
        log.live(0, &rows(0, 200, rain));
        log.at_minute(205).minutes(&upload);
        log.live(0, &[(210, 0.0)]);
        assert_eq!(log.answer(), answer, "{upload:?}");
    }
}

#[test]
fn a_whole_history_is_an_overlap_though_it_has_a_hole_and_a_wild_date() {
    let mut history = rows(0, 400, |minute| if minute == 20 { 40.0 } else { 0.0 });
    history.drain(5..8);
    let mut log = Log::with_period(10, SUM);
    for count in 1..=history.len() {
        let mut upload = history[..count].to_vec();
        upload.iter_mut().filter(|it| it.0 == 150).for_each(|it| it.0 = 15);
        log.at_minute(history[count - 1].0).minutes(&upload);
    }
    assert_eq!(log.answer(), Answer::Clear);
}

#[test]
fn a_backlog_that_is_sent_again_has_its_all_clear_though_it_came_at_once_or_before_the_log_had_a_time() {
    for has_time in [true, false] {
        let mut log = Log::with_period(10, &format!("{LEVEL}; hold = '30m'"));
        let level = |minute| if minute == 90 { 4.0 } else { 1.0 };
        let logged = if has_time { log.time(60 * DAY_MINUTES) } else { LogTime::NONE };
        for (minute, level) in rows(0, 100, level) {
            log.append(logged, &reading(0, 60 * minute, &format!("level={level}")));
        }
        assert_eq!(log.at_minute(DAY_MINUTES + 1).minutes(&rows(0, 200, level)).find('o'), Some(13));
    }
}
