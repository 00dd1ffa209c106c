//! Gauges whose clocks are wrong.

use rand::prelude::*;
use tidewatch_rules::Answer;

use crate::log::*;

#[test]
fn a_clock_that_is_set_back_by_more_than_the_window_hides_no_rain_or_rise() {
    let patient = |keys| Log::new(&format!("{keys}; silent_after = '3h'"));
    assert_eq!(patient(RISE).minutes(&[(80, 1.0), (90, 1.0), (100, 1.0), (45, 1.0), (55, 2.0)]), "....!");
    assert_eq!(patient(SUM).minutes(&[(80, 0.0), (150, 0.0), (40, 16.0), (55, 16.0)]), "...!");
}

#[test]
fn a_clock_that_is_set_back_a_little_gives_no_all_clear_in_a_rise() {
    // The river dips after minute 45, when the clock is set back by three minutes, and then rises as fast again.
    let mut log = Log::new(RISE);
    let story = log.live(0, &[(15, 1.0), (30, 1.0), (45, 2.0)]) + &log.live(-3, &[(44, 1.0), (61, 2.0)]);
    assert_eq!((&*story, log.answer()), ("..!..", Answer::Alert));
    assert_eq!(log.live(-3, &[(76, 2.0), (78, 2.0)]).replace('.', ""), "o");
}

#[test]
fn the_window_that_was_the_lower_after_a_jump_back_can_still_raise_an_alert() {
    // The clock is set back after 20 mm. Then 18 mm and 15 mm fall within the hour.
    // The 18 mm may also have been held back, and would then make 38.
    let set_back = [(85, 0.0), (100, 20.0), (145, 0.0), (110, 0.0), (125, 0.0), (140, 18.0), (150, 0.0)];
    assert_eq!(Log::new(SUM).minutes(&[&set_back[..], &[(165, 0.0), (180, 15.0)]].concat()), ".....!...");
}

#[test]
fn rain_with_a_wild_timestamp_opens_no_gate() {
    let mut log =
        Log::new("gauges = { gauge-0 = 0 }; kind = 'rain'; take = 'sum'; window = '10m'; above = 4");
    log.at_minute(71).minutes(&[(68, 1.0), (71, 0.0)]);
    // This fell at minute 73, but it looks like a copy of the first.
    log.at_minute(73).minutes(&[(68, 1.0)]);
    log.at_minute(79).minutes(&[(79, 4.0)]);
    assert_ne!(log.answer(), Answer::Clear, "5 mm in six minutes are clear");
}

#[test]
fn a_rise_at_the_moment_when_a_clock_is_set_back_has_its_alert() {
    // The last reading was made at minute 35.
    let story = Log::new(RISE).minutes(&[(0, 2.0), (15, 2.0), (30, 1.0), (25, 2.0)]);
    assert_eq!(story, "...!", "a rise of a metre raised no alert");
}

#[test]
fn a_rise_at_the_moment_when_a_clock_is_set_back_keeps_an_agreement_from_its_all_clear() {
    let three = "gauge-0 = 0, gauge-1 = 1, gauge-2 = 2 }; agree = 2";
    let mut log = Log::new(&RISE.replace("gauge-0 = 0 }", three));
    log.minutes(&[(0, 2.0), (15, 2.0), (30, 1.0)]);
    let rises = [(1, 900, "level=1"), (2, 900, "level=1"), (1, 1_200, "level=2"), (2, 1_800, "level=2")];
    assert_eq!(log.story(&rises), "...!");
    // This one was made at minute 35.
    log.minutes(&[(25, 2.0)]);
    assert_eq!(log.story(&[(1, 2_100, "level=2")]), ".", "two gauges are still rising");
}

#[test]
fn a_flood_that_was_dated_ahead_holds_no_gate_once_the_clock_is_right_and_the_river_is_down() {
    let mut log = misdated_flood();
    log.at_minute(102).minutes(&[(75, 1.0), (90, 1.0), (99, 1.0)]);
    assert_eq!(log.answer(), Answer::Alert, "these may be from before the flood");
    log.at_minute(115).minutes(&[(115, 1.0)]);
    assert_eq!(log.answer(), Answer::Alert, "the clock may still be ahead");
    log.at_minute(125).minutes(&[(125, 1.0)]);
    assert_eq!(log.answer(), Answer::Clear);
    assert_eq!(log.at_minute(150).answer(), Answer::Unknown);
    assert_eq!(log.minutes(&[(150, 4.0)]), "!", "the next flood has its own alert");
    log.minutes(&[(125, 1.0)]);
    assert_eq!(log.answer(), Answer::Alert);
}

#[test]
fn a_flood_that_was_dated_ahead_holds_the_gate_no_longer_than_its_readings_could_still_come() {
    let mut log = misdated_flood();
    // That is `silent_after`, and the minute by which a clock may be ahead.
    for minute in 101..=125 {
        log.at_minute(minute).minutes(&[(minute, 1.0)]);
        assert_eq!(
            log.answer(),
            if minute <= 121 { Answer::Alert } else { Answer::Clear },
            "at minute {minute}"
        );
    }
}

#[test]
fn a_flood_that_was_dated_ahead_gets_its_all_clear_when_the_river_is_down() {
    let story = misdated_flood().at_minute(130).minutes(&[(115, 1.0), (130, 1.0)]);
    assert!(story.contains('o'), "the flood has no all-clear");
}

#[test]
fn a_flood_that_was_dated_ahead_holds_no_gate_though_readings_come_minutes_late() {
    let mut log = misdated_flood();
    log.at_minute(128).minutes(&[(125, 1.0)]);
    assert!(log.is_only_back(), "the flood still holds the gate");
    log.at_minute(132).minutes(&[(129, 1.0)]);
    assert_eq!(log.answer(), Answer::Clear, "the gate is still held");
}

#[test]
fn a_timestamp_that_is_hours_ahead_hides_no_rain_or_rise_from_before_it() {
    assert_eq!(Log::new(SUM).minutes(&[(90, 0.0), (100, 25.0), (400, 0.0), (110, 10.0)]), "...!");
    assert_eq!(Log::new(RISE).minutes(&[(90, 1.0), (100, 1.0), (400, 1.0), (110, 2.0)]), "...!");
}

#[test]
fn a_timestamp_that_is_a_little_ahead_cuts_no_hold_short() {
    let mut log = Log::new(&format!("{LEVEL}; hold = '10m'"));
    assert_eq!(
        log.live(0, &[(0, 4.0), (5, 1.0)]) + &log.live(14, &[(20, 1.0)]),
        "!..",
        "the hold was cut short"
    );
}

#[test]
fn a_gauge_that_came_down_after_its_clock_was_set_back_counts_toward_no_agreement() {
    let mut log = Log::new("gauges = { gauge-0 = 0, gauge-1 = 1 }; agree = 2; kind = 'level'; above = 3");
    log.at_minute(30).minutes(&[(100, 4.0)]);
    log.live(0, &[(40, 1.0), (50, 1.0), (60, 1.0)]);
    assert_eq!(log.story(&[(1, 60 * 60, "level=4")]), ".", "one gauge raised an agreement");
}

#[test]
fn rain_that_a_wild_timestamp_hid_keeps_back_the_all_clear() {
    for step in [1, 20] {
        let mut log = Log::new(SUM);
        log.minutes(&[(0, 35.0), (100, 25.0), (400, 0.0)]);
        // Lost readings keep the gauge from coming down within its backlog.
        log.minutes(&Vec::from_iter((10..44).step_by(step).map(|minute| (minute, 0.0))));
        log.gap().minutes(&Vec::from_iter((44..100).step_by(step.min(5)).map(|minute| (minute, 0.0))));
        assert_eq!(log.minutes(&[(105, 10.0)]), ".", "35 mm in five minutes got an all-clear");
    }
}

#[test]
fn a_flood_that_was_dated_hours_ahead_holds_no_gate() {
    let mut log = Log::new(LEVEL);
    log.at_minute(100).minutes(&[(700, 4.0)]);
    for minute in (110..200).step_by(10) {
        log.at_minute(minute).minutes(&[(minute, 1.0)]);
    }
    assert_eq!(log.answer(), Answer::Clear, "the gate is still held");
}

#[test]
fn a_clock_that_steps_back_by_seconds_leaves_a_dry_day_clear() {
    let mut log = Log::new(SUM);
    log.at_minute(91).minutes(&every_two_minutes(0..91, |_| 0.0));
    log.story(&[(0, 90 * 60 - 2, "rain=0"), (0, 91 * 60, "rain=0")]);
    assert_eq!(log.answer(), Answer::Clear);
}

#[test]
fn a_gauge_whose_clock_is_ahead_is_believed_for_no_longer() {
    let mut log = Log::new(&format!("{LEVEL}; silent_after = '5s'"));
    log.at_second(NOW_MS / 1_000).read(0, NOW_MS / 1_000 + 50, "level=1");
    let answer = |after_ms| log.answer_at(NOW_MS + after_ms);
    assert_eq!([5_000, 5_001, 50_000].map(answer), [Answer::Clear, Answer::Unknown, Answer::Unknown]);
}

#[test]
fn a_gauge_is_believed_again_once_log_time_is_set_right() {
    let mut log = Log::new(LEVEL);
    log.at_minute(DAY_MINUTES).minutes(&[(DAY_MINUTES, 1.0)]);
    log.at_minute(100).minutes(&[(95, 1.0)]);
    assert_eq!(log.answer(), Answer::Unknown, "it may be from before the other");
    log.at_minute(110).minutes(&[(110, 1.0)]);
    assert_eq!(log.answer(), Answer::Clear);
}

#[test]
fn a_follower_that_starts_late_believes_no_dead_gauge_whose_clock_was_ahead() {
    let mut log = Log::new(LEVEL);
    // It was made at minute 100, and the gauge then died.
    log.at_minute(100).minutes(&[(160, 1.0)]);
    assert_ne!(log.at_minute(160).answer(), Answer::Clear, "a dead gauge is believed");
}

#[test]
fn rain_on_both_sides_of_any_jump_within_the_window_counts_together() {
    for (back, rain) in (1..=60).flat_map(|back| [(back, 20.0), (back, 19.0)]) {
        let outcome = Log::new(SUM).minutes(&[(199, 0.0), (200, 20.0), (200 - back, rain)]);
        assert_eq!(outcome, "..!", "{rain} mm, {back} minutes back");
    }
}

#[test]
fn rain_that_is_like_the_last_before_a_clock_was_set_back_is_not_taken_for_its_double() {
    assert_eq!(Log::new(SUM).minutes(&[(90, 0.0), (100, 20.0), (70, 20.0)]), "..!");
}

#[test]
fn a_wild_gauge_neither_overflows_nor_freezes_a_window() {
    let keys = "kind = 'level'; take = 'rise'; window = '1m'; above = 1; valid = [-inf, inf]";
    let [least, most] = ["level=-2147483648e127", "level=2147483647e127"].map(|level| (0, u64::MAX, level));
    for early in [[(8, 2.0), (15, 2.5)], [(1, 2.0), (3, 2.5)]] {
        let mut log = Log::new(keys);
        assert_eq!(log.at_second(0).story(&[least, most, (0, 0, "level=1e-128")]), ".!.");
        assert_eq!(log.live(0, &[early, [(22, 2.5), (23, 3.6)]].concat()), "..o!");
    }
}

#[test]
fn rain_that_was_ahead_of_a_log_time_that_was_ahead_itself_leaves_no_doubt_until_that_date() {
    let (mut log, wrong) = (Log::new(SUM), 365 * DAY_MINUTES);
    log.at_minute(wrong).minutes(&[(wrong + 2, 1.0)]);
    for minute in (200..260).step_by(5) {
        log.at_minute(minute).minutes(&[(minute, 0.0)]);
        assert_ne!(log.answer(), Answer::Clear, "the rain has not drained at minute {minute}");
    }
    (260..400).step_by(5).for_each(|minute| _ = log.at_minute(minute).minutes(&[(minute, 0.0)]));
    assert_eq!(log.answer(), Answer::Clear, "the gauge is in doubt for a year");
}

#[test]
fn like_tips_that_are_dated_ahead_drain_anew_when_log_time_is_set_back() {
    let mut log = Log::new(SUM);
    log.at_minute(200).minutes(&[(400, 16.0), (400, 16.0)]);
    for minute in (100..=165).step_by(5) {
        log.live(0, &[(minute, 0.0)]);
        assert_eq!(log.answer() == Answer::Clear, minute == 165, "at minute {minute}");
    }
}

#[test]
fn a_flood_has_its_alert_though_a_clock_that_was_ahead_once_gave_the_same_reading() {
    let mut log = Log::new(LEVEL);
    let first = log.live(60, &[(100, 4.0)]) + &log.live(0, &every_two_minutes(42..100, |_| 1.0));
    assert_eq!(first.replace('.', "") + &log.live(0, &[(100, 4.0)]), "!o!");
}

#[test]
fn rain_that_is_dated_hours_ahead_counts_with_the_rain_around_it() {
    let mut log = Log::new(SUM);
    let story = log.live(0, &[(100, 12.0)]) + &log.live(300, &[(405, 12.0)]) + &log.live(0, &[(110, 12.0)]);
    assert_eq!(story, "..!");
}

#[test]
fn rain_at_the_windows_edge_is_not_clear_beside_a_wild_timestamp() {
    for (dated, answer) in [(330, Answer::Clear), (5, Answer::Unknown)] {
        let mut log = Log::new(SUM);
        log.live(0, &[(285, 0.0), (300, 20.0), (315, 0.0)]);
        log.at_minute(330).minutes(&[(dated, 1.0)]);
        log.live(0, &[(345, 0.0), (360, 12.0)]);
        assert_eq!(log.answer(), answer);
    }
}

#[test]
fn an_alert_ends_at_once_though_two_readings_have_shared_a_timestamp() {
    let mut log = Log::new(LEVEL);
    let story = log.story(&[(0, 0, "level=1"), (0, 0, "level=2"), (0, 60, "level=4"), (0, 66, "level=1")]);
    assert_eq!((&*story, log.answer()), ("..!o", Answer::Clear));
}

#[test]
fn a_rise_that_is_dated_hours_back_has_its_alert_near_a_flood_and_long_after_one() {
    for minute in [150, 400] {
        let mut log = Log::new(RISE);
        let river = every_two_minutes(90..minute, |at| if at == 100 { 2.0 } else { 1.0 });
        assert_eq!(log.live(0, &river).replace('.', ""), "!o");
        assert_eq!((&*log.at_minute(minute).minutes(&[(1, 2.0)]), log.answer()), ("!", Answer::Alert));
    }
}

#[test]
fn rain_that_is_dated_a_little_ahead_counts_with_the_rain_before_it() {
    let mut log = Log::new(&SUM.replace("1h", "10m"));
    assert_eq!(log.live(0, &[(95, 0.0), (100, 16.0)]) + &log.live(13, &[(115, 16.0)]), "..!");
}

#[test]
fn a_clock_that_was_set_back_hides_no_flood_by_giving_an_old_reading_again() {
    let mut log = Log::new(LEVEL);
    let first = log.live(0, &[(100, 4.0), (110, 1.0), (120, 1.0)]);
    assert_eq!(
        first + &log.live(-60, &[(70, 1.0), (80, 1.0), (90, 1.0), (100, 4.0)]).replace('o', "."),
        "!o....!"
    );
}

#[test]
fn many_floods_of_which_one_was_dated_ahead_hide_none_in_a_later_backlog() {
    let mut log = Log::new(RISE);
    log.live(30 * DAY_MINUTES as i64, &[(30 * DAY_MINUTES, 1.0), (30 * DAY_MINUTES + 2, 2.0)]);
    log.live(0, &every_two_minutes(4..2_000, |minute| if minute % 100 == 50 { 2.0 } else { 1.0 }));
    assert!(
        log.at_minute(2_100)
            .minutes(&[(2_100, 2.0), (2_090, 2.0), (2_085, 2.0), (2_080, 1.0)])
            .ends_with('!')
    );
}

#[test]
fn a_level_that_a_wild_timestamp_once_gave_still_restarts_the_hold() {
    let mut log = Log::new(&format!("{LEVEL}; clear = 2; hold = '25m'"));
    log.live(300, &[(448, 2.5)]);
    log.live(0, &[(150, 1.0), (420, 4.0), (423, 1.0), (435, 1.0), (448, 2.5), (453, 1.0)]);
    assert_eq!(log.answer(), Answer::Alert);
}

#[test]
fn a_first_flood_that_needs_one_reading_dated_far_back_has_its_alert() {
    let mut log = Log::new(RISE);
    let story = log.live(0, &[(100, 1.0), (110, 1.0), (120, 1.0)]) + &log.live(-30, &[(92, 2.0)]);
    assert_ne!(log.answer(), Answer::Clear);
    assert!(story.contains('!'), "no alert");
}

/// After the flood, the clock is a day behind, and gains a minute a day. It reads every 5 minutes.
#[test]
fn a_wrong_clock_has_its_all_clear_though_it_drifts_and_uploads_at_odd_times() {
    let flood = |log: &mut Log, high| log.live(0, &[(1_999, 0.0)]) + &log.live(-2_000, &[(0, high)]);
    let day = SUM.replace("1h", "24h");
    for (keys, minutes) in [(LEVEL, 20), (&format!("{LEVEL}; hold = '10m'"), 30), (SUM, 80), (&day, 1_460)] {
        for (uploads_seconds, delay_seconds) in [(300, 0), (420, 0), (900, 0), (300, 240), (660, 400)] {
            let (mut log, mut rng) = (Log::new(keys), StdRng::seed_from_u64(uploads_seconds));
            assert_eq!(flood(&mut log, if keys.contains("rain") { 31.0 } else { 4.0 }).replace('.', ""), "!");
            let mut upload = (0, 0);
            let ends =
                (1..).map(|step| 300 * step).take_while(|it| *it < 180 * minutes + 3_600).any(|made: u64| {
                    if made > upload.0 {
                        upload =
                            (made.next_multiple_of(uploads_seconds), rng.random_range(0..=delay_seconds));
                    }
                    let values = format!("{}=0", log.watch.rule().kind);
                    let log = log.at_second(120_010 + upload.0 + upload.1);
                    log.story(&[(0, 33_600 + made + made / 1_440, &values)]) == "o"
                });
            assert!(
                ends,
                "no all-clear for {keys}: uploads every {uploads_seconds} s, up to {delay_seconds} s late"
            );
        }
    }
}

/// It has sent only one in so many at once.
#[test]
fn readings_that_a_logger_had_left_out_end_no_later_flood_though_they_come_at_the_speed_of_life() {
    for one_in in [2, 15] {
        let (mut log, rows) = (Log::new(LEVEL), (0..=300).map(|at| (at, if at == 300 { 4.0 } else { 1.0 })));
        let (first, rest): (Vec<_>, Vec<_>) = rows.partition(|(at, _)| at % one_in == 0);
        log.live(0, &first);
        assert_eq!((&*log.live(-300, &rest).replace('.', ""), log.answer()), ("", Answer::Alert));
    }
}

/// The log is also that of a backlog from before the flood, whose gauge has drowned.
#[test]
fn an_alert_stands_if_its_clock_is_set_back_a_day_in_the_flood_until_that_is_set_right() {
    let mut log = Log::new(LEVEL);
    assert_eq!(log.live(0, &[(2_000, 4.0)]), "!");
    let behind = log.live(-1_440, &every_two_minutes(562..900, |_| 1.0));
    assert_eq!((&*behind.replace('.', ""), log.answer()), ("", Answer::Alert));
    assert_eq!(log.live(0, &[(2_340, 1.0)]), "o");
}

/// Gauge 0 keeps local time, eight hours behind. Gauge 2 drowned before it could report the flood.
#[test]
fn a_clock_that_is_behind_does_not_make_a_drowned_gauge_count_as_low() {
    let mut log = Log::new(&LEVEL.replace("0 }", "0, gauge-1 = 1, gauge-2 = 2 }; agree = 2"));
    let mut report = |minute: u64, gauge: u32, level| {
        let dated = if gauge == 0 { minute - 480 } else { minute };
        log.at_minute(minute).story(&[(gauge, 60 * dated, &format!("level={level}"))])
    };
    assert_eq!([report(1_000, 2, 1), report(1_010, 0, 4), report(1_011, 1, 4)].concat(), "..!");
    assert_eq!([report(1_100, 1, 4), report(1_101, 0, 1)].concat(), "..");
    assert_eq!([report(1_102, 2, 1), report(1_103, 0, 1)].concat(), ".o");
}

#[test]
fn a_clock_that_is_set_back_in_a_downpour_and_is_still_ahead_hides_no_rain() {
    let mut log = Log::new(SUM);
    assert_eq!(log.live(240, &[(1_230, 0.0), (1_240, 20.0)]), "..");
    assert_eq!(log.live(120, &[(1_125, 20.0)]), "!");
}

#[test]
fn a_clock_that_is_set_back_in_a_flood_hides_no_later_one_and_has_its_all_clear_once_it_is_past_the_crest() {
    let mut log = Log::new(LEVEL);
    log.live(0, &[(1_000, 4.0)]);
    let behind = log.live(-300, &every_two_minutes(702..1_000, |at| if at == 800 { 4.0 } else { 1.0 }));
    assert_eq!((&*behind.replace('.', ""), log.answer()), ("", Answer::Alert));
    assert_eq!(log.live(-300, &every_two_minutes(1_001..1_102, |_| 1.0)), ".".repeat(50) + "o");
}

#[test]
fn one_wild_date_in_a_flood_holds_no_alert_of_a_clock_that_keeps_local_time() {
    let mut log = Log::new(LEVEL);
    log.live(60, &[(100, 1.0), (102, 4.0)]);
    log.at_minute(44).minutes(&[(365 * DAY_MINUTES, 4.0)]);
    assert_eq!(log.live(60, &every_two_minutes(106..160, |_| 1.0)).replace('.', ""), "o");
}

#[test]
fn a_flood_has_its_alert_though_the_clock_loses_decades_in_it_or_gets_them_back() {
    const NOW: u64 = 10_000 * DAY_MINUTES;
    for (keys, [before, after]) in [(SUM, [20.0, 15.0]), (RISE, [1.0, 2.0])] {
        for dates in [[NOW + 1, 2], [1, NOW + 2]] {
            let mut log = Log::new(keys);
            log.live(0, &[(NOW, if keys == SUM { 0.0 } else { before })]);
            log.at_minute(NOW + 1).minutes(&[(dates[0], before)]);
            assert_eq!(log.at_minute(NOW + 2).minutes(&[(dates[1], after)]), "!", "{keys}, {dates:?}");
        }
    }
}
