//! Readings that are sent again.

use tidewatch_rules::Answer;

use crate::log::*;

#[test]
fn readings_that_are_old_or_dated_ahead_or_sent_again_never_give_clear() {
    for times in [&[8_799][..], &[10_061], &[9_999, 9_900], &[9_999, 7_000, 9_900]] {
        let mut log = Log::new("gauges = { gauge-0 = 0 }; kind = 'level'; above = 2; clear = 1");
        log.at_second(NOW_MS / 1_000);
        times.iter().for_each(|seconds| _ = log.read(0, *seconds, "level=1"));
        let answer = |log: &Log, now_ms| log.answer_at(now_ms);
        assert_eq!([NOW_MS, NOW_MS + 99_000].map(|now| answer(&log, now)), [Answer::Unknown; 2], "{times:?}");
        assert!(log.read(0, 10_000, "level=1.5").is_none() && answer(&log, NOW_MS) == Answer::Unknown);
        assert_eq!(log.story(&[(0, 10_000, "level=3"), (0, 9_999, "level=1")]), "!.");
    }
}

#[test]
fn history_that_is_sent_again_shortens_no_hold_and_hides_no_rain_or_rise() {
    let held = ("kind = 'level'; above = 3; hold = '10m'", "level");
    let sum = ("kind = 'rain'; take = 'sum'; window = '1h'; above = 30", "rain");
    let rise = ("kind = 'level'; take = 'rise'; window = '15m'; above = 0.5; clear = 0.2", "level");
    // Minutes and values. The second logger ends what it sends again with its newest reading.
    let answers = [
        (held, &[(0, 1), (15, 1), (30, 1), (45, 4), (0, 1), (15, 1), (30, 1), (50, 1), (55, 1)][..]),
        (sum, &[(0, 0), (10, 0), (20, 32), (30, 0), (0, 0), (10, 0), (30, 0), (45, 0), (60, 0)]),
        (rise, &[(12, 2), (28, 2), (44, 1), (28, 2), (60, 2)]),
    ]
    .map(|((keys, kind), readings)| {
        let mut log = Log::new(&format!("gauges = {{ gauge-0 = 0 }}; {keys}"));
        for (minute, value) in readings {
            log.read(0, NOW_MS / 1_000 - 3_600 + 60 * minute, &format!("{kind}={value}"));
        }
        log.answer_at(NOW_MS)
    });
    assert!(!answers.contains(&Answer::Clear), "{answers:?}");
}

#[test]
fn no_part_of_a_history_that_is_sent_again_gives_an_all_clear_in_a_flood() {
    // Two dips in the flood, each shorter than the hold.
    let mut log = Log::new(&format!("{LEVEL}; hold = '10m'"));
    assert_eq!(log.minutes(&[(0, 4.0), (5, 1.0), (10, 4.0), (15, 1.0), (20, 4.0), (40, 4.0)]), "!.....");
    assert_eq!(log.minutes(&[(5, 1.0), (15, 1.0)]), "..");
    // The cloudburst itself is left out.
    let mut log = Log::new(SUM);
    assert_eq!(log.minutes(&[(0, 0.0), (20, 0.0), (40, 0.0), (50, 32.0), (60, 0.0)]), "...!.");
    assert_eq!(log.minutes(&[(1, 0.0), (21, 0.0), (41, 0.0), (60, 0.0), (75, 0.0)]), ".....");
    // The logger holds two years.
    let mut log = Log::new(LEVEL);
    assert_eq!(log.minutes(&[(0, 1.0), (730 * DAY_MINUTES, 4.0), (0, 1.0)]), ".!.");
    // The alert was raised by an old flood, and the river has risen since.
    let mut log = Log::new(LEVEL);
    assert_eq!(log.minutes(&[(100, 1.0), (0, 4.0), (115, 4.0), (50, 1.0)]), ".!..");
    assert_eq!(log.answer(), Answer::Alert);
}

#[test]
fn history_that_is_sent_again_delays_no_alert_and_neither_does_a_clock_that_is_set_back() {
    let again = [(0, 0.0), (100, 0.0), (115, 25.0), (130, 0.0), (5, 0.0), (145, 10.0)];
    assert_eq!(Log::new(SUM).minutes(&again), ".....!");
    let set_back = [(145, 0.0), (100, 0.0), (115, 25.0), (130, 0.0), (145, 10.0)];
    assert_eq!(Log::new(SUM).minutes(&set_back), "....!");
}

#[test]
fn a_gap_soon_after_a_history_counts_in_both_windows() {
    let mut log = Log::new(SUM);
    log.minutes(&[(100, 0.0), (5, 0.0), (110, 0.0), (130, 0.0), (150, 0.0)]);
    log.gap();
    log.at_minute(200).minutes(&[(160, 0.0), (165, 0.0), (180, 0.0), (200, 0.0)]);
    assert_eq!(log.answer(), Answer::Unknown, "the rain may have fallen in the gap");
}

#[test]
fn a_rise_that_is_sent_again_with_its_end_does_not_count_toward_an_agreement() {
    let rise = "kind = 'level'; take = 'rise'; window = '10m'; above = 1.5; silent_after = '1h'";
    let mut log = Log::new(&format!("gauges = {{ gauge-0 = 0, gauge-1 = 1 }}; agree = 2; {rise}"));
    let history = [(104, 1.0), (106, 4.0), (124, 1.0)];
    log.at_minute(148).minutes(&[&history[..], &[(137, 1.0)], &history].concat());
    log.read(1, 60 * 138, "level=1");
    let alert = log.read(1, 60 * 148, "level=4");
    assert!(alert.is_none(), "a rise that was over counted toward an agreement");
}

#[test]
fn a_falling_river_shows_no_rise_after_old_samples_are_sent_again() {
    let rise = "kind = 'level'; take = 'rise'; window = '20m'; above = 1; silent_after = '1h'";
    let mut log = Log::new(&format!("gauges = {{ gauge-0 = 0 }}; {rise}"));
    let river: Vec<_> = (0..=30).map(|minute| (30_000 + minute, (8777 - minute) as f64 / 10.0)).collect();
    let old = [(8400, 900.0)];
    let readings = [&river[..23], &old, &river[23..25], &old, &river[25..], &river[11..12]].concat();
    assert_eq!(log.at_minute(30_030).minutes(&readings), ".".repeat(34));
}

#[test]
fn a_reading_that_is_sent_again_just_after_a_gap_does_not_hide_it() {
    let mut log = Log::new(&format!("{LEVEL}; hold = '10m'"));
    assert_eq!(log.at_minute(25).minutes(&[(0, 4.0), (15, 1.0)]), "!.");
    log.gap().minutes(&[(15, 1.0), (25, 1.0)]);
    assert_ne!(log.answer(), Answer::Clear, "the hold ran through the gap");
    assert_eq!(log.at_minute(35).minutes(&[(35, 1.0)]), "o");
    assert_eq!(log.answer(), Answer::Clear);
}

#[test]
fn a_long_history_that_spans_a_gap_gives_no_all_clear() {
    let mut log = Log::new(&format!("{LEVEL}; hold = '25m'"));
    assert_eq!(log.minutes(&[(0, 4.0), (5, 1.0)]), "!.");
    assert_eq!(log.gap().minutes(&[(20, 1.0), (35, 1.0), (40, 1.0)]), "...");
    assert_eq!(log.minutes(&[(5, 1.0), (20, 1.0), (35, 1.0)]), "...", "history has hidden the gap");
}

#[test]
fn a_reading_from_before_a_clock_was_set_back_opens_no_gate_when_it_is_sent_again() {
    // The clock was ten minutes ahead, and is set right between the first two readings.
    let mut log = Log::new(LEVEL);
    log.at_minute(90).minutes(&[(100, 1.0)]);
    assert_eq!(log.at_minute(95).minutes(&[(95, 4.0)]), "!");
    log.at_minute(100).minutes(&[(100, 1.0)]);
    assert_ne!(log.answer(), Answer::Clear, "a reading from before the flood has opened the gate");
}

#[test]
fn uploads_that_overlap_within_the_window_leave_a_dry_day_clear() {
    assert!(is_ever_clear(LEVEL, 90) && is_ever_clear(RISE, 15) && is_ever_clear(SUM, 60));
}

#[test]
fn uploads_that_overlap_by_more_than_the_window_leave_a_rise_clear() {
    assert!(is_ever_clear(RISE, 30), "a still river is never clear");
}

#[test]
fn uploads_that_overlap_by_more_than_the_window_leave_a_sum_clear() {
    assert!(is_ever_clear(SUM, 90), "a dry day is never clear");
}

#[test]
fn the_history_of_a_gauge_whose_clock_is_ahead_opens_no_gate_in_a_flood() {
    // Its clock is ten minutes ahead, so a reading from before the flood comes to bear the follower's own time.
    let mut log = Log::new(LEVEL);
    log.at_minute(100).minutes(&[(105, 1.0), (110, 4.0)]);
    log.at_minute(105).minutes(&[(80, 1.0), (95, 1.0), (105, 1.0)]);
    assert_eq!(log.answer(), Answer::Alert);
}

#[test]
fn a_gauge_that_is_an_hour_ahead_and_sends_only_history_after_a_silence_opens_no_gate() {
    let mut log = Log::new(LEVEL);
    log.at_minute(100).minutes(&[(160, 4.0)]);
    log.at_minute(130).minutes(&[(115, 1.0), (130, 1.0)]);
    assert_ne!(log.answer(), Answer::Clear, "history has opened the gate");
}

#[test]
fn a_reading_that_is_logged_twice_raises_no_alert() {
    let dry = [(0, 0.0), (15, 0.0), (30, 0.0), (45, 0.0)];
    for rain in [&[(60, 16.0), (60, 16.0)][..], &[(55, 9.0), (60, 9.0), (55, 9.0), (60, 9.0)]] {
        let mut log = Log::new(SUM);
        let story = log.at_minute(61).minutes(&[&dry, rain, &[(61, 0.0)]].concat());
        assert!(!story.contains('!'), "{rain:?}");
        assert_eq!(log.answer(), Answer::Unknown, "they may be true readings that look alike");
        assert_eq!(log.minutes(&[(62, 15.0)]), "!", "{rain:?}");
    }
    assert_eq!(Log::new(RISE).minutes(&[(0, 2.4), (15, 1.7), (30, 1.0), (15, 1.7)]), "....");
    assert_eq!(Log::new(RISE).minutes(&[(0, 2.4), (10, 1.9), (15, 1.7), (30, 1.0), (10, 1.9)]), ".....");
    let slow_rise = [(0, 1.0), (10, 1.3), (20, 1.6), (0, 1.0), (30, 1.9)];
    assert_eq!(Log::new(RISE).minutes(&slow_rise), ".....");
    assert_eq!(Log::new(LEVEL).minutes(&[(0, 4.0), (15, 1.0), (0, 4.0)]), "!o.");
}

#[test]
fn rain_that_comes_late_or_in_tips_that_look_alike_is_counted() {
    assert_eq!(Log::new(SUM).minutes(&[(0, 16.0), (30, 0.0), (15, 16.0)]), "..!");
    let tips = Vec::from_iter((0..160).map(|tip| (tip / 4, 0.2)));
    assert_eq!(Log::new(SUM).minutes(&tips).find('!'), Some(150), "at 30.2 mm");
}

#[test]
fn rain_that_is_too_much_only_with_tips_that_look_alike_is_not_clear_until_it_has_drained() {
    let mut log = Log::new(&format!("{SUM}; clear = 10"));
    one_tip_too_many(&mut log);
    // At minute 146 the window holds just 10, and a clock that has gained would leave more.
    for minute in 98..=150 {
        log.at_minute(minute).minutes(&[(minute, 0.0)]);
        assert_eq!(log.answer() == Answer::Clear, minute >= 147, "at minute {minute}");
    }
}

#[test]
fn history_that_is_sent_again_raises_no_old_flood() {
    let story = Log::new(LEVEL).minutes(&[(0, 4.0), (15, 1.0), (30, 1.0), (0, 4.0)]);
    assert_eq!(story, "!o..", "an old flood was raised again");
}

#[test]
fn a_long_history_raises_no_old_flood_wherever_it_begins_but_a_clock_that_is_set_back_hides_no_new_one() {
    let flood = |minute| if (100..140).contains(&minute) { 4.0 } else { 1.0 };
    let after_a_flood = || {
        let mut log = Log::new(LEVEL);
        assert_eq!(log.at_minute(400).minutes(&every_two_minutes(0..400, flood)).replace('.', ""), "!o");
        log
    };
    for from in [0, 100, 120] {
        let mut log = after_a_flood();
        assert_eq!(
            log.at_minute(401).minutes(&every_two_minutes(from..404, flood)).replace('.', ""),
            "",
            "from {from}"
        );
        assert_eq!(log.answer(), Answer::Clear);
    }
    assert_eq!(after_a_flood().minutes(&[(98, 1.0), (100, 3.5)]), ".!", "it begins otherwise");
    assert_eq!(after_a_flood().minutes(&[(120, 4.1)]), "!", "it is higher");
}

#[test]
fn rain_that_looks_like_a_copy_is_not_aged_by_the_history_that_follows_it() {
    let mut log = Log::new(SUM);
    let dry = every_two_minutes(2..72, |_| 0.0);
    // The second 16 mm fell at minute 71.
    log.at_minute(72).minutes(&[&[(0, 16.0)], &dry[..], &[(0, 16.0)], &dry[4..], &[(72, 16.0)]].concat());
    assert_eq!(log.answer(), Answer::Unknown);
}

#[test]
fn a_wild_reading_among_forgotten_ones_is_not_aged_by_the_history_that_follows_it() {
    let keys = &format!("{LEVEL}; hold = '15m'");
    for (mut log, step) in [(Log::with_period(2, keys), 2), (Log::new(keys), 2), (Log::new(keys), 14)] {
        log.minutes(&every_two_minutes(0..361, |_| 1.0));
        // The first was made at minute 364.
        assert_eq!(log.minutes(&[(119, 4.0), (350, 1.0), (360, 1.0)]), "!..");
        let hold = Vec::from_iter((366..=380).step_by(step).map(|minute| (minute, 1.0)));
        assert_eq!(log.minutes(&hold) + &log.minutes(&[(381, 1.0)]), ".".repeat(hold.len()) + "o");
    }
}

#[test]
fn a_logger_that_sends_all_its_history_each_time_has_each_alert_and_all_clear_once_and_in_time() {
    for keys in [LEVEL, RISE, SUM] {
        let value = |minute: u64| (minute, if (600..630).contains(&(minute % 1_000)) { 20.0 } else { 0.0 });
        let (mut once, mut again) = (Log::with_period(15, keys), Log::with_period(15, keys));
        let mut stories = [String::new(), String::new()];
        for now in (0..3_800).step_by(15) {
            stories[0] += &once.at_minute(now).minutes(&[value(now)]);
            let upload = again.at_minute(now).minutes(&Vec::from_iter((0..=now).step_by(15).map(value)));
            stories[1].extend(upload.chars().filter(|mark| *mark != '.'));
            let is_calm = now > 60 && !(600..750).contains(&(now % 1_000));
            assert!(!is_calm || again.answer() == Answer::Clear, "{keys} at {now}");
        }
        assert_eq!(stories[0].replace('.', ""), stories[1], "{keys}");
    }
}

#[test]
fn forgotten_readings_from_before_a_clock_was_set_back_give_no_all_clear() {
    for set_back in [300, 30 * DAY_MINUTES] {
        let mut log = Log::new(LEVEL);
        let before = every_two_minutes(set_back..set_back + 4_000, |_| 1.0);
        log.minutes(&before);
        let now = if set_back == 300 { 4_000 } else { 100 };
        assert_eq!(log.at_minute(now).minutes(&[(now + 1, 4.0)]), "!");
        assert!(!log.minutes(&before).contains('o') && log.answer() == Answer::Alert, "{set_back}");
    }
}

#[test]
fn a_forgotten_reading_gives_no_all_clear_though_the_clock_was_set_back_by_days() {
    let mut log = Log::new(LEVEL);
    log.minutes(&every_two_minutes(0..5 * DAY_MINUTES, |_| 1.0));
    assert_eq!(log.minutes(&[(2 * DAY_MINUTES + 1, 4.0)]), "!");
    assert_eq!(
        log.minutes(&[(2 * DAY_MINUTES + 2, 1.0)]),
        ".",
        "a reading from before the flood has ended it"
    );
}

#[test]
fn a_level_that_is_sent_again_within_the_timestamp_of_a_flood_gives_no_all_clear() {
    let mut log = Log::new(LEVEL);
    assert_eq!(log.at_minute(10).minutes(&[(10, 1.0), (10, 4.0), (10, 1.0)]), ".!.");
    assert_eq!(log.answer(), Answer::Alert);
    assert_eq!(log.at_minute(11).minutes(&[(11, 1.0)]), "o");
}

#[test]
fn a_dip_that_is_sent_again_within_the_timestamp_of_a_flood_gives_no_all_clear() {
    assert_eq!(Log::new(LEVEL).minutes(&[(10, 4.0), (10, 1.0), (10, 4.0), (10, 1.0)]), "!...");
}

#[test]
fn a_history_of_seventeen_floods_raises_none_of_them_again() {
    let (mut log, history) =
        (Log::new(LEVEL), every_two_minutes(0..170, |at| [4.0, 1.0][(at % 10).min(1) as usize]));
    log.minutes(&history);
    assert!(!log.minutes(&history).contains('!'), "an old flood was raised again");
}

#[test]
fn a_history_from_before_a_clock_was_set_right_ages_no_fresh_rain() {
    let mut log = Log::new(&format!("{SUM}; silent_after = '3h'"));
    // The clock is two hours and more ahead, and is then set right, into times that the rules have forgotten.
    let before = every_two_minutes(0..400, |_| 0.0);
    log.at_minute(0).minutes(&before);
    log.at_minute(261).minutes(&[(261, 25.0)]);
    log.minutes(&before[190..]);
    log.at_minute(263).minutes(&[(263, 10.0)]);
    assert_ne!(log.answer(), Answer::Clear, "35 mm in two minutes are clear");
}

#[test]
fn rain_that_looks_like_a_copy_is_not_aged_by_a_history_that_goes_on_from_that_very_reading() {
    let mut log = Log::new(SUM);
    let dry = every_two_minutes(2..72, |_| 0.0);
    // The second 25 mm fell at minute 71.
    log.at_minute(72).minutes(&[&[(0, 25.0)], &dry[..], &[(0, 25.0)], &dry[..], &[(72, 10.0)]].concat());
    assert_ne!(log.answer(), Answer::Clear, "35 mm in two minutes are clear");
}

#[test]
fn a_tip_that_looks_like_the_end_of_a_whole_history_counts_against_clear() {
    let mut log = Log::new(SUM);
    let history = [(0, 0.0), (20, 0.0), (40, 0.0), (60, 0.0), (70, 16.0)];
    // The history ends before its last reading, and the bucket then tips again within that minute.
    log.at_minute(71).minutes(&[&history[..], &history[..], &[(71, 0.0)]].concat());
    assert_ne!(log.answer(), Answer::Clear, "32 mm are clear");
}

#[test]
fn a_flood_has_its_alert_though_the_clock_was_set_back_into_a_forgotten_one() {
    let mut log = Log::new(LEVEL);
    log.minutes(&every_two_minutes(0..200, |minute| if (60..100).contains(&minute) { 4.0 } else { 1.0 }));
    assert_eq!(log.minutes(&[(81, 3.5)]), "!", "a new flood raised no alert");
}

#[test]
fn a_history_from_before_a_clock_was_set_right_brings_no_early_all_clear() {
    let mut log = Log::new(&format!("{SUM}; hold = '30m'"));
    let dry = |minutes: std::ops::Range<u64>| Vec::from_iter(minutes.map(|minute| (minute, 0.0)));
    log.minutes(&[dry(200..330), vec![(330, 35.0)], dry(331..400)].concat());
    // The clock is set back by 45 minutes, and a history comes between two showers. The hold ends after minute 444.
    log.minutes(&[vec![(355, 25.0)], dry(360..400), vec![(356, 10.0)]].concat());
    assert!(!log.minutes(&dry(357..444)).contains('o'), "an all-clear came too soon");
}

#[test]
fn a_reading_that_is_forgotten_gives_no_all_clear() {
    let mut log = Log::crowded(LEVEL);
    log.minutes(&every_two_minutes(0..20 * DAY_MINUTES, |_| 1.0));
    assert_eq!(log.minutes(&[(DAY_MINUTES + 1, 4.0)]), "!");
    assert!(!log.minutes(&every_two_minutes(DAY_MINUTES..20 * DAY_MINUTES, |_| 1.0)).contains('o'));
    assert_eq!(log.minutes(&[(20 * DAY_MINUTES, 1.0)]), "o");
}

#[test]
fn fresh_rain_among_readings_that_are_forgotten_is_not_aged_by_a_history() {
    let mut log = Log::crowded(SUM);
    let dry = |minutes: std::ops::Range<u64>| Vec::from_iter(minutes.map(|minute| (minute, 0.0)));
    log.minutes(&dry(0..700));
    (60 * 700..60 * 1_700).step_by(5).for_each(|second| _ = log.read(0, second, "rain=0"));
    assert!(log.minutes(&[dry(1_700..2_000), vec![(500, 35.0)]].concat()).ends_with('!'));
    let story = log.minutes(&[dry(501..700), dry(2_000..2_062)].concat());
    assert_eq!(story.find('o'), Some(199 + 61), "the all-clear must wait for a window of new readings");
}

#[test]
fn wild_timestamps_that_are_forgotten_keep_back_no_all_clear() {
    let mut log = Log::crowded(LEVEL);
    for day in 20..50 {
        log.at_minute(day).minutes(&[(day * DAY_MINUTES, 1.0), (day, 1.0)]);
    }
    log.live(0, &every_two_minutes(50..20_000, |_| 1.0));
    for day in 20..50 {
        assert_eq!(log.live(0, &[(day * DAY_MINUTES + 5, 4.0), (day * DAY_MINUTES + 10, 1.0)]), "!o");
    }
}

#[test]
fn a_history_of_seventeen_floods_that_are_forgotten_raises_none_of_them_again() {
    let level = |at| if at < 170 && at % 10 == 0 { 4.0 } else { 1.0 };
    let (mut log, history) = (Log::crowded(LEVEL), every_two_minutes(0..20_000, level));
    log.minutes(&history);
    assert!(!log.minutes(&history).contains('!'), "an old flood was raised again");
}

#[test]
fn a_logger_whose_history_always_begins_with_a_cloudburst_is_clear_again() {
    let mut log = Log::with_period(10, SUM);
    for now in (0..400).step_by(10) {
        log.at_minute(now)
            .minutes(&Vec::from_iter((0..=now).step_by(10).map(|at| (at, [35.0, 0.0][at.min(1) as usize]))));
    }
    assert_eq!(log.answer(), Answer::Clear);
}

#[test]
fn rain_that_looks_like_the_middle_of_a_history_counts_against_clear() {
    let mut log = Log::new(SUM);
    let history = [&[(0, 0.0), (2, 20.0), (4, 20.0)], &every_two_minutes(6..90, |_| 0.0)[..]].concat();
    // The second 20 and 20 mm fell at minutes 88 and 89.
    log.live(0, &history);
    log.minutes(&history[..2]);
    log.at_minute(89).minutes(&history[2..3]);
    log.at_minute(90).minutes(&[&history[3..], &[(90, 0.0)]].concat());
    assert_ne!(log.answer(), Answer::Clear, "40 mm in two minutes are clear");
}

#[test]
fn uploads_that_overlap_count_steady_rain_once() {
    for overlap in [10, 30, 90, 600] {
        let mut log = Log::with_period(5, SUM);
        for now in (600..DAY_MINUTES).step_by(5) {
            // That is 21 mm an hour.
            let rain = |minute: u64| (minute, [1.5, 2.0][minute as usize / 5 % 2]);
            let upload = Vec::from_iter((now - overlap..=now).step_by(5).map(rain));
            assert!(!log.at_minute(now).minutes(&upload).contains('!'), "{overlap} at {now}");
            assert!(now < 800 || log.answer() == Answer::Clear, "{overlap} at {now}");
        }
    }
}

#[test]
fn a_level_that_comes_newest_first_is_not_set_against_a_line_that_passes_it_by() {
    // From minute 0 to minute 60 the river rose by 1.2 m, which is 0.3 m in a window.
    let mut log = Log::new(&format!("{RISE}; silent_after = '5m'"));
    assert_eq!(log.minutes(&[(0, 1.0), (74, 1.0), (67, 1.0), (60, 2.2)]), "....");
}

#[test]
fn low_levels_that_come_newest_first_do_not_raise_a_rise_again_that_has_had_its_all_clear() {
    let mut log = Log::new(RISE);
    assert_eq!(log.minutes(&[(90, 1.0), (100, 1.0), (106, 2.0), (108, 1.0), (110, 1.0)]), "..!o.");
    assert_eq!(log.minutes(&[(104, 1.0), (103, 1.0), (102, 0.9), (101, 1.0), (111, 1.0)]), ".....");
    // One that only they show is raised.
    let mut log = Log::new(RISE);
    assert_eq!(log.minutes(&[(90, 1.0), (100, 1.0), (106, 1.4), (108, 1.0), (110, 1.0)]), ".....");
    assert_eq!(log.minutes(&[(104, 1.0), (103, 1.0), (102, 0.8)]), "..!");
}

/// Uploads repeat the first flood, which may be new, so no all-clear comes between the two.
#[test]
fn two_floods_in_uploads_that_overlap_have_an_alert_each_and_the_calm_between_them_has_none() {
    let mut log = Log::new(&format!("{LEVEL}; hold = '10m'"));
    let level = |minute| if minute % 20 == 0 && minute >= 80 { 4.0 } else { 1.0 };
    let mut story = String::new();
    for now in (60..=100).step_by(2) {
        story += &log.at_minute(now).minutes(&every_two_minutes(now - 10..now + 1, level));
        assert!(now != 96 || log.answer() == Answer::Unknown);
    }
    assert_eq!(story.replace('.', ""), "!!");
}

#[test]
fn uploads_that_overlap_are_clear_after_many_floods_of_which_one_was_dated_ahead() {
    let mut log = Log::new(&format!("{LEVEL}; hold = '10m'"));
    log.at_minute(0).minutes(&[(30 * DAY_MINUTES, 4.0)]);
    log.live(0, &every_two_minutes(2..1_000, |minute| if minute % 50 == 0 { 4.0 } else { 1.0 }));
    for now in (1_000..1_100).step_by(2) {
        log.at_minute(now).minutes(&every_two_minutes(now - 10..now + 1, |_| 1.0));
    }
    assert_eq!(log.answer(), Answer::Clear);
}

#[test]
fn like_tips_count_though_uploads_overlap() {
    let mut log = Log::new(SUM);
    let tips = [(50, 0.0), (55, 0.0), (60, 11.0), (60, 11.0), (60, 11.0), (60, 11.0)];
    let marks = (3..=6).map(|count| log.at_minute(57 + count).minutes(&tips[..count as usize]).contains('!'));
    assert_eq!(Vec::from_iter(marks), [false, false, true, false], "at 33 mm");
}

/// A logger sends all its history three times, but for the minutes that the last upload leaves out.
fn after_a_habit(cloudburst: u64, left_out: std::ops::Range<u64>) -> Answer {
    let mut log = Log::new(SUM);
    for now in [200, 300, 400] {
        let mut upload =
            every_two_minutes(0..now + 1, |minute| if minute == cloudburst { 40.0 } else { 0.0 });
        upload.retain(|(minute, _)| now < 400 || !left_out.contains(minute));
        log.at_minute(now).minutes(&upload);
    }
    log.live(0, &[(402, 0.0)]);
    log.answer()
}

#[test]
fn a_flood_that_looks_like_a_part_of_the_usual_upload_is_unknown() {
    for cloudburst in [0, 2, 4] {
        assert_eq!(after_a_habit(cloudburst, 5..301), Answer::Unknown, "at minute {cloudburst}");
    }
}

/// The logger has left out the old cloudburst, and a wrong clock has put a new one in its very place.
#[test]
fn a_flood_that_takes_the_very_place_of_an_old_one_in_a_whole_history_is_unknown() {
    assert_ne!(after_a_habit(2, 0..0), Answer::Clear, "clear in a flood");
}

/// The story of rows that come, a minute apart, after 18 mm at minute 10 and 7 mm at minute 15.
fn after_two_showers(rows: &[(u64, f64)]) -> String {
    let mut log = Log::with_period(5, SUM);
    log.at_minute(20).minutes(&[(5, 0.0), (10, 18.0), (15, 7.0)]);
    String::from_iter((21..).zip(rows).map(|(now, row)| log.at_minute(now).minutes(&[*row])))
}

#[test]
fn a_corrected_row_of_rain_counts_once() {
    assert_eq!(after_two_showers(&[(10, 17.0), (20, 5.0), (22, 1.5)]), "..!");
    assert_eq!(after_two_showers(&[(15, 8.0), (20, 4.0), (22, 1.0)]), "..!");
}

#[test]
fn rain_that_is_corrected_back_to_its_first_value_looks_like_a_copy_and_is_not_clear() {
    let mut log = Log::with_period(5, SUM);
    log.live(0, &Vec::from_iter((0..=100).step_by(5).map(|at| (at, if at == 90 { 18.0 } else { 0.0 }))));
    log.at_minute(101).minutes(&[(90, 0.0), (90, 18.0)]);
    log.live(0, &[(105, 13.0)]);
    assert_eq!(log.answer(), Answer::Unknown);
}

#[test]
fn rain_that_a_clock_puts_on_the_very_dates_of_earlier_rows_has_its_alert() {
    let mut log = Log::new(SUM);
    log.at_minute(20).minutes(&[(5, 0.0), (10, 7.0), (15, 7.0), (20, 7.0)]);
    assert_eq!(log.live(-15, &[(10, 6.0), (15, 6.0), (20, 6.0)]), "..!");
}

/// They may as well be three corrections. As new rain they make 39 mm.
#[test]
fn rain_that_a_clock_puts_on_the_very_dates_of_earlier_rows_is_unknown_if_it_comes_in_one_upload() {
    for mut log in [Log::with_period(5, SUM), Log::new(SUM)] {
        let rain = |at| (at, if at > 105 { 7.0 } else { 0.0 });
        log.live(0, &Vec::from_iter((0..=120).step_by(5).map(rain)));
        assert_eq!(log.answer(), Answer::Clear);
        log.at_minute(135).minutes(&[(110, 6.0), (115, 6.0), (120, 6.0)]);
        for minute in (140..=160).step_by(5) {
            log.live(0, &[(minute, 0.0)]);
            assert_eq!(log.answer(), Answer::Unknown, "at minute {minute}");
        }
    }
}

#[test]
fn several_corrected_rows_of_rain_count_once() {
    assert_eq!(after_two_showers(&[(10, 17.0), (15, 6.0)]), "..", "a false alert");
}

#[test]
fn rain_that_is_corrected_far_down_counts_with_its_new_value() {
    assert_eq!(after_two_showers(&[(10, 1.0), (20, 22.0), (22, 1.0)]), "..!", "a false alert");
}

#[test]
fn rows_that_are_each_corrected_at_once_count_once_toward_an_alert_and_twice_against_clear() {
    let mut log = Log::with_period(15, SUM);
    let rows = Vec::from_iter((0..=120).step_by(15).flat_map(|minute| [(minute, 9.0), (minute, 7.0)]));
    let story = log.live(0, &[(0, 0.0)]) + &log.live(0, &rows[2..rows.len() - 1]);
    assert_eq!((&*story.replace('.', ""), log.answer()), ("", Answer::Unknown));
}

/// The clock was ahead twice, and gave minute 120 each time. The flood is the last reading of its upload.
#[test]
fn a_copy_that_stands_where_a_row_is_due_does_not_show_that_none_is_missing() {
    let mut log = Log::with_period(5, &format!("{LEVEL}; hold = '10m'"));
    log.at_minute(50).minutes(&[(120, 1.0), (120, 4.0)]);
    log.live(0, &Vec::from_iter((55..120).step_by(5).map(|minute| (minute, 1.0))));
    log.at_minute(120).minutes(&[(120, 1.0), (115, 1.0), (120, 4.0)]);
    log.live(0, &[(125, 1.0), (130, 1.0)]);
    assert_ne!(log.answer(), Answer::Clear, "the hold is not served");
}

/// They are more than a rule remembers one by one, so each that is taken for new pushes out another.
#[test]
fn days_of_steady_rain_that_are_all_sent_again_raise_no_alert() {
    let (mut log, rows) =
        (Log::with_period(1, SUM), Vec::from_iter((0..20_000).map(|minute| (minute, 0.333))));
    assert!(!log.live(0, &rows).contains('!'));
    assert!(!log.at_minute(20_000).minutes(&rows).contains('!'));
}

/// A clock that is set back dates a new flood within an old one, since when the rule has forgotten thousands of calm levels.
#[test]
fn a_new_high_level_within_an_old_flood_has_its_alert_and_a_copy_has_none() {
    for (row, story) in [((81, 3.5), "!"), ((80, 4.5), "!"), ((80, 4.0), ".")] {
        let mut log = Log::new(LEVEL);
        log.minutes(&every_two_minutes(0..20_000, |it| if (60..100).contains(&it) { 4.0 } else { 1.0 }));
        assert_eq!(log.minutes(&[row]), story, "{row:?}");
    }
}
