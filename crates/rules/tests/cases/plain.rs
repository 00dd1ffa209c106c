//! Gauges with right clocks, and the rules file.

use tidewatch_rules::{Answer, Rules};

use crate::log::*;

#[test]
fn a_threshold_is_exact_and_a_slow_gauge_gets_an_alert_for_each_tide_and_rise() {
    let mut log = Log::new("kind = 'level'; above = 2.5; clear = 2.3");
    let levels = ["level=2500e-3", "level=2.500001", "level=2.4", "level=2.6", "level=2.3", "level=2.4"];
    assert_eq!(
        log.story(&Vec::from_iter((0..).zip(levels).map(|(second, level)| (1, second, level)))),
        ".!..o."
    );
    let tide = |i: u64| format!("level={:.3}", 2.0 + 0.7 * (std::f64::consts::TAU * i as f64 / 50.0).sin());
    assert_eq!((0..2_880).filter_map(|i| log.read(0, i * 900, &tide(i))).count(), 2 * 58);
    let mut log = Log::new("kind = 'level'; take = 'rise'; window = '15m'; above = 0.5; clear = 0.2");
    let readings = [(0, 0, "level=1"), (0, 916, "level=2"), (0, 1821, "level=3"), (0, 2737, "level=3")];
    assert_eq!(log.story(&readings), ".!.o");
    assert_eq!(log.read(0, 3637, "level=4").unwrap().evidence, [4, 3], "a rise cites its two ends");
}

#[test]
fn a_second_flood_has_its_own_alert_though_silent_gauges_left_the_first_without_an_all_clear() {
    let mut log = Log::new("agree = 2; kind = 'level'; above = 3");
    let mut both = |seconds, level| log.story(&[(0, seconds, level), (1, seconds, level)]);
    assert_eq!([both(0, "level=4"), both(900, "level=1"), both(9_000, "level=4")], [".!", "..", ".!"]);
    assert_eq!(log.story(&[(2, 9_000, "level=4"), (0, 9_001, "level=5")]), "..", "it is the same flood");
    assert_eq!(log.watch.standing().changes, 2);
}

#[test]
fn a_low_reading_from_before_the_flood_gives_no_all_clear() {
    let mut log = Log::new("kind = 'level'; above = 2");
    assert_eq!(log.story(&[(0, 6_400, "level=1"), (0, 10_000, "level=4"), (0, 6_400, "level=1")]), ".!.");
    assert_eq!(log.story(&[(0, 10_002, "level=4"), (0, 10_004, "level=1")]), ".o");
}

#[test]
fn readings_from_just_before_a_short_window_give_no_all_clear_in_a_flood() {
    let short = |keys| Log::new(&format!("kind = 'level'; window = '10m'; silent_after = '1h'; {keys}"));
    let (rise, sum) = ("take = 'rise'; above = 1.5", "take = 'sum'; above = 4");
    // The clock is set back, the river rises, and a reading from before that is sent again.
    let set_back = [(110, 1.0), (111, 0.0), (97, 0.0), (100, 2.0)];
    assert_eq!(short(rise).minutes(&[&set_back[..], &[(110, 1.0)]].concat()), "...!.");
    let with_a_late_one = [(110, 1.0), (111, 0.0), (95, 0.0), (97, 2.0), (96, 1.0), (98, 2.0), (110, 1.0)];
    assert_eq!(short(rise).minutes(&with_a_late_one), "...!...");
    let again = [(111, 0.0), (97, 0.0), (100, 2.0), (110, 1.0)];
    assert_eq!(short(rise).minutes(&[set_back, again].concat()), "...!....");
    // The history does not show that a reading was lost.
    let mut log = short(sum);
    assert_eq!(log.minutes(&[(28, 4.0), (36, 4.0)]), ".!");
    assert_eq!(log.gap().minutes(&[(47, 4.0), (49, 0.0), (28, 4.0), (36, 4.0), (47, 4.0)]), ".....");
    assert_eq!(log.minutes(&[(50, 0.0), (55, 0.0), (60, 0.0), (65, 0.0)]), "...o");
}

#[test]
fn a_failure_code_ends_no_alert_lowers_no_sum_and_makes_no_rise() {
    for code in [-7999.0, -999.0, 9999.0] {
        let mut log = Log::new(LEVEL);
        assert_eq!(log.at_minute(2).minutes(&[(1, 3.9), (2, code)]), "!.");
        assert_eq!(log.answer(), Answer::Alert);
        assert_eq!(Log::new(SUM).minutes(&[(1, 25.0), (2, code), (3, 26.0)]), "..!");
        assert_eq!(Log::new(RISE).minutes(&[(1, 1.2), (2, code), (3, 1.2)]), "...");
    }
}

#[test]
fn a_value_outside_a_rules_own_range_leaves_its_gauge_in_doubt() {
    let mut log = Log::new(&format!("{LEVEL}; valid = [-430, 12]"));
    for (minute, level, answer) in
        [(1, -420.0, Answer::Clear), (2, 13.0, Answer::Unknown), (3, 1.0, Answer::Clear)]
    {
        log.at_minute(minute).minutes(&[(minute, level)]);
        assert_eq!(log.answer(), answer, "{level}");
    }
}

#[test]
fn a_rule_sees_only_its_gauges_and_its_kind() {
    let mut log = Log::new("gauges = { gauge-1 = 1, gauge-2 = 2 }; kind = 'level'; above = 1");
    let readings =
        [(0, 0, "level=9"), (1, 0, "rain=9"), (1, 0, "rain=0 level=9"), (2, 0, "level=9"), (1, 0, "rain=0")];
    assert_eq!(log.story(&readings), "..!!.");
}

#[test]
fn rain_adds_up_and_drains_away() {
    let mut log = Log::new("kind = 'rain'; take = 'sum'; window = '1h'; above = 0.3; silent_after = '1h'");
    // In floating point these three would already be above 0.3.
    let readings = [(0, 0, "rain=0.1"), (0, 600, "rain=0.1"), (0, 700, "rain=0"), (0, 1200, "rain=0.1")];
    assert_eq!(log.story(&readings), "....");
    assert_eq!(log.read(0, 3500, "rain=0.1").unwrap().evidence, [4, 0, 1, 3]);
    assert_eq!(log.story(&[(0, 3600, "rain=0"), (0, 3700, "rain=0")]), ".o");
}

#[test]
fn one_gauge_cannot_speak_for_two() {
    let mut log =
        Log::new("gauges = { gauge-0 = 0, gauge-1 = 1, gauge-2 = 2 }; agree = 2; kind = 'level'; above = 1");
    let (high, low) = ("level=2", "level=0");
    assert_eq!(log.story(&[(0, 0, high), (0, 1, high), (0, 2, low), (1, 3, high), (3, 4, high)]), ".....");
    let alert = log.read(0, 5, high).unwrap();
    assert_eq!((alert.evidence, alert.gauges.len()), (vec![5, 3], 2));
    assert_eq!(log.story(&[(2, 6, high), (0, 7, low)]), "..");
    assert_eq!(log.read(1, 8, low).unwrap().clears, [alert.at]);
}

#[test]
fn an_unsound_file_is_refused_with_the_reason() {
    let roster = valley().roster;
    for (keys, reason) in [
        ("kind = 'depth'; above = 1", "`depth` is not a kind"),
        ("kind = 'level'; above = 1; valid = [9, 0]", "`valid` is"),
        ("kind = 'level'; above = 1; headline = \"a\\u0007\"", "control character"),
        ("kind = 'level'; above = 1; polygon = [[1, 1], [2, 2], [91, 0]]", "a `polygon` is"),
        ("kind = 'level'; above = 1; polygon = [[1, 1], [2, 2], [1, 1]]", "a `polygon` is"),
        ("kind = 'level'; above = 0.5; take = 'silence'", "a silence is"),
        ("kind = 'level'; above = nan", "out of range"),
        ("kind = 'level'; above = 1; clear = 2", "`clear` must not be higher"),
        ("kind = 'level'; above = 1; abvoe = 2", "unknown field `abvoe`"),
        ("kind = 'level'; above = 1; hold = '0s'", "a time is"),
        ("kind = 'level'; above = 1; take = 'rise'", "needs a `window`"),
        ("kind = 'level'; above = 1; window = '1m'", "a `window` needs"),
        ("kind = 'level'; above = 1; gauges = { nile = 1 }", "called `nile`"),
        ("kind = 'level'; above = 1; gauges = { gauge-1 = 1, a = 1 }; agree = 2", "each gauge once"),
        ("kind = 'level'; above = 1; gauges = { gauge-1 = 1 }; agree = 2", "2 cannot agree"),
        ("kind = 'level'; above = 1; [[rule]]; name = 'r'; kind = 'rain'; above = 1", "another rule"),
        ("kind = 'level'; above = 1; [[rule]]; name = '../x'; kind = 'rain'; above = 1", "a name is"),
    ] {
        let error = Rules::from_toml(&one_rule(keys), &roster).unwrap_err().to_string();
        assert!(error.contains(reason), "{keys}: {error}");
    }
}

#[test]
fn a_gauge_that_was_heard_before_such_tips_is_not_clear_until_they_have_drained() {
    let mut log = Log::new(SUM);
    (0..20).for_each(|step| _ = log.at_minute(5 * step).minutes(&[(5 * step, 0.0)]));
    log.at_minute(200).minutes(&[(400, 16.0), (400, 16.0)]);
    for minute in (100..260).step_by(5) {
        log.at_minute(minute.max(200)).minutes(&[(minute, 0.0)]);
        assert_ne!(log.answer(), Answer::Clear, "32 mm are clear at minute {minute}");
    }
    log.live(0, &[(260, 0.0), (265, 0.0)]);
    assert_eq!(log.answer(), Answer::Clear);
}

/// `tidewatch gauge` sets a failed value aside, and signs the rest of its row.
#[test]
fn a_row_that_lacks_its_usual_rain_is_a_lost_reading() {
    let mut log = Log::new(SUM);
    (0..10).for_each(|step| _ = log.read(0, 600 * step, "level=1 rain=4"));
    assert_eq!(log.answer(), Answer::Clear);
    log.story(&[(0, 6_000, "level=1"), (0, 6_600, "level=1 rain=4")]);
    assert_eq!(log.answer(), Answer::Unknown);
}

#[test]
fn kinds_that_come_on_schedules_of_their_own_are_no_lost_readings() {
    for rows in [["level=1", "level=1", "level=1 rain=0"], ["level=1 rain=0", "level=1 rain=0", "battery=12"]]
    {
        let mut log = Log::new(SUM);
        for (step, row) in (0..60).zip(rows.iter().cycle()) {
            log.read(0, 300 * step, row);
            assert!(step < 20 || log.answer() == Answer::Clear, "{rows:?} at {step}");
        }
    }
}

/// A gauge signs a row that may be another station's between two gaps, and the second may be held back.
#[test]
fn a_reading_just_behind_a_gap_can_raise_an_alert_and_ends_none() {
    let below = LEVEL.replace("above", "below");
    for (keys, calm, flood) in [(LEVEL, 1.0, 4.0), (&below, 4.0, 1.0), (RISE, 1.0, 4.0)] {
        let mut log = Log::with_period(5, keys);
        log.live(0, &[(0, calm), (5, calm), (10, calm), (15, calm), (20, calm)]);
        assert_eq!(log.answer(), Answer::Clear);
        assert_eq!((&*log.gap().live(0, &[(25, calm)]), log.answer()), (".", Answer::Unknown));
        assert_eq!(log.gap().live(0, &[(30, flood)]), "!");
        for minute in (35..200).step_by(5) {
            assert_eq!((&*log.gap().live(0, &[(minute, calm)]), log.answer()), (".", Answer::Alert));
        }
        let story = log.gap().live(0, &Vec::from_iter((200..230).step_by(5).map(|minute| (minute, calm))));
        assert_eq!((story.matches('o').count(), log.answer()), (1, Answer::Clear));
    }
}
