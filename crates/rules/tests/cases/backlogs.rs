//! Readings that come late, or newest first.

use tidewatch_rules::Answer;

use crate::log::*;

#[test]
fn readings_that_were_held_back_and_are_sent_newest_first_count_toward_an_alert() {
    for held in [2, 3, 6, 15] {
        let late = |value: &dyn Fn(u64) -> f64| (1..=held).map(|back| (100 - back, value(back))).collect();
        let (rain, levels): (Vec<_>, Vec<_>) =
            (late(&|_| 10.0 / held as f64), late(&|back| 2.0 - 0.4 * back as f64 / held as f64));
        let story = Log::new(SUM).minutes(&[&[(45, 16.0), (100, 0.0)], &rain[..], &[(105, 5.0)]].concat());
        assert!(story.ends_with(".!"), "31 mm raised no alert, with {held} held back");
        let mut log = Log::new(&RISE.replace("15m", "20m"));
        let story = log.minutes(&[&[(100, 2.0)], &levels[..], &[(119 - held, 2.15)]].concat());
        assert!(story.ends_with(".!"), "a rise of 0.55 m raised no alert, with {held} held back");
    }
}

#[test]
fn many_readings_that_come_newest_first_do_not_push_out_the_true_window() {
    let mut log = Log::new(&SUM.replace("1h", "150m"));
    let held = Vec::from_iter((1..=15).map(|back| (300 - back, 0.5)));
    let story = log.minutes(&[&[(156, 16.0), (300, 0.0)], &held[..], &[(305, 7.0)]].concat());
    assert!(story.ends_with(".!"), "30.5 mm raised no alert");
}

#[test]
fn a_river_that_falls_slowly_shows_no_rise_when_it_is_read_newest_first() {
    let levels = Vec::from_iter((0..=40).map(|back| (100 - back, 1.0 + back as f64 / 16.0)));
    assert!(!Log::new(RISE).minutes(&levels).contains('!'), "a falling river raised an alert");
}

#[test]
fn rain_that_comes_newest_first_is_not_added_up_beyond_its_window() {
    let rain = Vec::from_iter((0..20).map(|back| (200 - 10 * back, 2.0)));
    assert!(!Log::new(SUM).minutes(&rain).contains('!'), "14 mm in an hour raised an alert");
}

#[test]
fn a_reading_that_was_held_back_and_is_dated_ahead_gives_no_all_clear() {
    // The low one was made at minute 90, by a clock that has since been set right.
    let story = Log::new(LEVEL).at_minute(100).minutes(&[(100, 4.0), (400, 1.0)]);
    assert_eq!(story, "!.", "an all-clear came in a flood");
}

#[test]
fn a_wild_timestamp_and_then_readings_that_were_held_back_open_no_gate() {
    let mut log = Log::new(SUM);
    log.at_minute(100).minutes(&[
        (100, 25.0),
        (400, 0.0),
        (10, 0.0),
        (30, 0.0),
        (50, 0.0),
        (70, 0.0),
        (90, 0.0),
    ]);
    log.at_minute(105).minutes(&[(105, 10.0)]);
    assert_ne!(log.answer(), Answer::Clear, "35 mm in five minutes are clear");
}

#[test]
fn a_wild_timestamp_and_then_readings_that_were_held_back_give_no_all_clear() {
    for (rule, high, low, due) in [(SUM, 35.0, 0.0, 165), (&format!("{LEVEL}; hold = '30m'"), 4.0, 1.0, 135)]
    {
        for mut log in [Log::with_period(10, rule), Log::new(rule)] {
            assert_eq!(log.at_minute(100).minutes(&[(100, high), (400, low)]), "!.");
            log.minutes(&[10, 30, 50, 70, 90].map(|minute| (minute, low)));
            let story = log.live(0, &Vec::from_iter((105..=due).step_by(10).map(|minute| (minute, low))));
            assert_eq!(story.trim_start_matches('.'), "o", "the all-clear came too soon, or never: {story}");
        }
    }
}

#[test]
fn a_wild_timestamp_among_readings_that_were_held_back_gives_no_all_clear() {
    for (rule, high, low, due) in [(SUM, 35.0, 0.0, 165), (&format!("{LEVEL}; hold = '30m'"), 4.0, 1.0, 135)]
    {
        for mut log in [Log::with_period(10, rule), Log::new(rule)] {
            assert_eq!(log.at_minute(100).minutes(&[(100, high), (5, low), (400, low)]), "!..");
            log.minutes(&[10, 30, 50, 70, 90].map(|minute| (minute, low)));
            let story = log.live(0, &Vec::from_iter((105..=due).step_by(10).map(|minute| (minute, low))));
            assert_eq!(story.trim_start_matches('.'), "o", "the all-clear came too soon, or never: {story}");
        }
    }
}

#[test]
fn a_wild_timestamp_and_a_backlog_from_before_many_silences_give_no_all_clear() {
    let mut log = Log::new(SUM);
    for minute in (1_000..).step_by(25).take(7) {
        log.at_minute(minute).minutes(&[(minute, 0.0)]);
    }
    assert_eq!(log.at_minute(1_500).minutes(&[(1_500, 35.0), (1_900, 0.0)]), "!.");
    log.minutes(&Vec::from_iter((801..1_500).step_by(2).map(|minute| (minute, 0.0))));
    let story = log.at_minute(1_505).minutes(&[(1_505, 0.0)]);
    assert_ne!(log.answer(), Answer::Clear, "the gate is open");
    assert_eq!(story, ".", "35 mm in five minutes got an all-clear");
}

#[test]
fn rain_that_was_held_back_for_longer_than_silent_after_counts_toward_an_alert() {
    let story = Log::new(SUM).minutes(&[(0, 8.0), (5, 8.0), (45, 0.0), (10, 8.0), (15, 8.0), (50, 0.0)]);
    assert!(story.contains('!'), "32 mm raised no alert");
}

#[test]
fn a_flood_that_comes_newest_first_has_its_alert() {
    let rain = Vec::from_iter((0..30).map(|back| (400 - 10 * back, if back < 20 { 0.0 } else { 6.0 })));
    assert_eq!(Log::new(SUM).minutes(&rain).find('!'), Some(25));
    let levels =
        Vec::from_iter((0..60u64).map(|back| (100 - back, 3.0 - back.saturating_sub(40) as f64 / 8.0)));
    assert_eq!(Log::new(RISE).minutes(&levels).find('!'), Some(45));
    // The rain before the outage counts too.
    let held = Vec::from_iter((0..=8).map(|back| (150 - 5 * back, 1.0)));
    assert!(Log::new(SUM).minutes(&[&[(100, 22.0)], &held[..]].concat()).ends_with(".!"));
}

#[test]
fn rain_that_comes_newest_first_is_not_added_up_though_it_is_slow_or_shares_timestamps() {
    let slow = Vec::from_iter((0..20).map(|back| (900 - 30 * back, 5.0)));
    let shared = Vec::from_iter((0..40).map(|back| (900 - back / 2 * 10, [1.0, 1.5][back as usize % 2])));
    assert!(!Log::new(SUM).minutes(&slow).contains('!') && !Log::new(SUM).minutes(&shared).contains('!'));
}

#[test]
fn a_backlog_that_runs_through_the_present_time_opens_no_gate_in_a_flood_that_was_dated_ahead() {
    // The clock is still ten hours ahead. The logger sends what it held back, one and a half times as fast as it was made.
    let mut log = Log::new(LEVEL);
    log.at_minute(100).minutes(&[(700, 4.0)]);
    for step in 0..100 {
        log.at_minute(130 + 2 * step).minutes(&[(100 + 3 * step, 1.0)]);
        assert_eq!(log.answer(), Answer::Alert, "at step {step}");
    }
}

#[test]
fn rain_that_was_held_back_counts_with_rain_that_is_an_hour_older_than_its_arrival() {
    let story =
        Log::new(SUM).minutes(&[(85, 0.0), (100, 20.0), (145, 0.0), (110, 0.0), (125, 0.0), (140, 18.0)]);
    assert!(story.contains('!'), "38 mm raised no alert");
}

#[test]
fn a_level_that_comes_newest_first_shows_the_rise_of_one_that_came_before_it() {
    // The river stood at 1.25 m in minute 113, as only the last reading shows, and at 1.8 m a window later.
    let mut log = Log::new(&format!("{RISE}; silent_after = '5m'"));
    assert_eq!(log.minutes(&[(100, 1.0), (139, 1.0), (134, 1.4), (128, 1.8), (126, 1.5)]), "....!");
}

#[test]
fn a_rise_that_only_late_levels_show_has_its_alert_though_another_followed_it() {
    let (late, rest) =
        ([(103, 1.0), (102, 1.0), (101, 0.8)], [(104, 1.4), (106, 1.0), (108, 2.0), (110, 1.0)]);
    for (mut log, step) in [(Log::with_period(2, RISE), 1), (Log::new(RISE), 1), (Log::new(RISE), 10)] {
        log.minutes(&Vec::from_iter((90..=100).step_by(step).map(|minute| (minute, 1.0))));
        log.minutes(&[(101, 0.8), (102, 1.0), (103, 1.0)]);
        assert_eq!(log.minutes(&rest), "!o!o");
    }

    for (mut log, step) in [(Log::with_period(2, RISE), 2), (Log::new(RISE), 2), (Log::new(RISE), 10)] {
        log.at_minute(110).minutes(&Vec::from_iter((90..=100).step_by(step).map(|minute| (minute, 1.0))));
        assert_eq!(log.minutes(&rest), "..!o");
        let marks = log.minutes(&late);
        assert_ne!(log.answer(), Answer::Clear);
        assert!(marks.contains('!'), "the first rise has no alert");
    }
}

#[test]
fn a_rise_out_of_a_silence_that_a_long_backlog_shows_has_its_alert() {
    let story = |oldest: &[(u64, f64)]| {
        let mut log = Log::new(&format!("{RISE}; silent_after = '5m'"));
        log.minutes(&[(100, 1.0), (174, 1.0), (170, 1.0), (168, 1.0), (163, 2.2), (158, 1.8)])
            + &log.minutes(oldest)
    };
    assert_eq!(story(&[]), ".....!");
    assert_eq!(story(&[(153, 1.8), (148, 1.8)]), ".....!..", "until they came, it had risen fast");
}

#[test]
fn rises_out_of_one_silence_agree_though_long_backlogs_show_them_newest_first() {
    assert!(rises_out_of_silences_agree([300, 300]), "the agreement has no alert");
}

#[test]
fn a_rise_out_of_a_silence_has_its_alert_though_over_a_window_comes_newest_first() {
    let mut log = Log::new(&format!("{RISE}; silent_after = '5m'"));
    let backlog = [(174, 1.0), (170, 1.0), (168, 1.0), (163, 2.2), (158, 1.8)];
    log.at_minute(100).minutes(&[(100, 1.0)]);
    let marks = log.at_minute(174).minutes(&backlog);
    assert_ne!(log.answer(), Answer::Clear);
    assert!(marks.contains('!'), "the order of a backlog decides");
}

/// The logger sends each timestamp's first tip at once, and the rest later. Or else it has corrected a row.
#[test]
fn tips_that_were_held_back_and_look_like_corrections_are_not_clear() {
    let mut log = Log::new(SUM);
    log.minutes(&[(40, 0.0), (60, 0.0), (80, 0.0), (100, 1.0), (110, 10.0), (120, 1.0)]);
    assert_eq!(log.answer(), Answer::Clear);
    log.minutes(&[(100, 1.0), (110, 15.0), (110, 10.0), (125, 0.0)]);
    assert_eq!(log.answer(), Answer::Unknown, "38 mm are clear");
}

#[test]
fn like_tips_that_are_dated_ahead_are_not_clear_once_a_dry_backlog_has_come() {
    let mut log = Log::new(SUM);
    log.at_minute(200).minutes(&[(202, 16.0), (202, 16.0)]);
    log.minutes(&Vec::from_iter((20..40).map(|step| (5 * step, 0.0))));
    assert_ne!(log.answer(), Answer::Clear, "32 mm are clear");
}

#[test]
fn rain_that_is_dated_ahead_and_is_too_much_only_with_later_rain_is_not_clear_after_a_dry_backlog() {
    let mut log = Log::new(SUM);
    log.at_minute(200).minutes(&[(400, 16.0)]);
    log.minutes(&Vec::from_iter((20..40).map(|step| (5 * step, 0.0))));
    log.at_minute(205).minutes(&[(205, 16.0)]);
    assert_ne!(log.answer(), Answer::Clear, "two showers of 16 mm are clear");
}

#[test]
fn old_low_readings_end_no_alert_however_long_after_the_flood_they_come() {
    let mut log = Log::new(LEVEL);
    log.live(0, &[(100, 4.0)]);
    assert_eq!(log.at_minute(400).minutes(&[(50, 1.0)]) + &log.at_minute(800).minutes(&[(55, 1.0)]), "..");
}

#[test]
fn a_backfilled_level_from_yesterday_makes_no_rise() {
    let mut log = Log::new(RISE);
    let story =
        log.live(0, &[(2_000, 4.2)]) + &log.live(-1_440, &[(561, 0.9)]) + &log.live(0, &[(2_002, 4.2)]);
    assert_eq!(story, "...");
}

/// The lost row may have been made just now, so only current readings give the all-clear.
#[test]
fn each_flood_of_an_old_file_has_its_alert_though_rows_are_missing() {
    let mut log = Log::new(LEVEL);
    let first =
        log.at_minute(DAY_MINUTES).minutes(&[(0, 4.0), (15, -7999.0), (30, 1.0), (35, 1.0), (45, 4.0)]);
    assert_eq!(first + &log.gap().minutes(&[(75, 1.0), (DAY_MINUTES, 1.0)]), "!...!.o");
}

#[test]
fn a_gap_that_overtakes_a_recent_reading_still_counts_after_it() {
    let mut log = Log::new(RISE);
    log.live(0, &[(150, 1.0), (168, 1.0)]);
    assert_eq!(log.at_minute(191).gap().minutes(&[(175, 4.0), (191, 1.0)]), "!.");
}

#[test]
fn each_flood_of_a_backlog_has_its_alert_though_a_row_is_out_of_order() {
    let mut log = Log::new(&format!("{LEVEL}; hold = '10m'"));
    log.at_minute(600).minutes(&[(10, 1.0), (5, 1.0)]);
    let river = every_two_minutes(12..300, |minute| if minute % 100 < 10 { 4.0 } else { 1.0 });
    assert_eq!(log.minutes(&river).replace('.', ""), "!o!o");
    assert_ne!(log.answer(), Answer::Clear);
    let present = log.live(0, &every_two_minutes(602..620, |_| 1.0));
    assert_eq!((&*present.replace('.', ""), log.answer()), ("", Answer::Clear));
}

#[test]
fn a_spike_of_seconds_in_a_backlog_that_comes_newest_first_has_its_alert() {
    let mut log = Log::new(RISE);
    let story = log.at_minute(20).story(&[
        (0, 700, "level=1"),
        (0, 610, "level=1"),
        (0, 600, "level=2"),
        (0, 300, "level=1"),
    ]);
    assert_ne!(log.answer(), Answer::Clear);
    assert!(story.contains('!'), "no alert");
}

#[test]
fn a_rise_within_one_timestamp_of_a_backlog_that_comes_newest_first_has_its_alert() {
    assert_eq!(Log::new(RISE).minutes(&[(45, 1.0), (40, 1.0), (30, 2.0), (30, 1.0)]), "...!");
}

#[test]
fn a_gauge_whose_fall_the_rest_of_its_upload_belies_still_counts_toward_an_agreement() {
    let three = "gauges = { gauge-0 = 0, gauge-1 = 1, gauge-2 = 2 }; agree = 2";
    let mut log = Log::new(&format!("{three}; kind = 'level'; above = 3; clear = 2; hold = '10m'"));
    log.story(&[(0, 0, "level=4"), (1, 0, "level=4"), (0, 300, "level=1")]);
    log.append(log.time(900), &reading(0, 900, "level=1"));
    log.append(log.time(900), &reading(0, 600, "level=2.5"));
    assert_eq!(log.at_second(905).answer(), Answer::Alert);
}

/// The logger sent its newest reading first, and the gauge then drowned.
#[test]
fn a_backlog_from_before_the_flood_gives_no_all_clear_however_long_it_takes_to_come() {
    let mut log = Log::new(LEVEL);
    log.live(0, &[(2_000, 4.0)]);
    for step in 1..120 {
        assert_eq!(log.at_minute(2_000 + step).minutes(&[(15 * step, 1.0)]), ".", "at step {step}");
    }
}

#[test]
fn like_tips_before_an_outage_still_count_against_clear_when_its_backlog_comes() {
    let mut log = Log::new(&format!("{SUM}; clear = 20; hold = '25m'"));
    log.live(0, &[(80, 0.0), (100, 0.0), (120, 0.0), (130, 15.0), (145, 0.0), (165, 12.0)]);
    log.at_minute(168).minutes(&[(165, 12.0), (165, 1.0)]);
    log.at_minute(172).minutes(&[(170, 0.0), (170, 0.0)]);
    let backlog = [180, 190, 200, 210, 210, 220, 230, 240, 250].map(|minute| (minute, 0.0));
    log.at_minute(262).minutes(&backlog);
    assert_ne!(log.answer(), Answer::Clear, "25 mm were in the window until minute 225");
}

/// At the very speed of life it is the same log as that of a clock that was set back.
#[test]
fn a_backlog_that_drains_at_about_the_speed_of_life_gives_no_all_clear() {
    for keys in [LEVEL.into(), format!("{LEVEL}; hold = '10m'"), format!("{LEVEL}; silent_after = '2h'")] {
        for apart_seconds in [30, 32, 40, 50, 55, 59, 60, 61, 67, 80, 120, 300] {
            let mut log = Log::new(&keys);
            log.live(0, &[(2_000, 4.0)]);
            for step in 1..600 {
                let marks = log.at_second(120_000 + apart_seconds * step).minutes(&[(1_000 + step, 1.0)]);
                assert_eq!(marks, ".", "{keys}: step {step} of {apart_seconds} s");
            }
        }
    }
}

#[test]
fn a_flood_in_a_backlog_that_is_out_of_order_has_its_all_clear_in_that_backlog() {
    let low = |minutes: std::ops::RangeInclusive<u64>| Vec::from_iter(minutes.map(|minute| (minute, 1.0)));
    let mut log = Log::new(&format!("{LEVEL}; hold = '10m'"));
    assert_eq!(log.at_minute(240).minutes(&[(0, 1.0), (2, 1.0), (1, 1.0), (3, 4.0)]), "...!");
    let (backlog, live) = (log.minutes(&low(4..=240)), log.live(0, &low(241..=251)));
    assert_eq!(format!("{backlog}{live}").replace('.', ""), "o", "it takes over a hold and a reading more");
    assert!(backlog.contains('o'), "no all-clear in the backlog");
}
