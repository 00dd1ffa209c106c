//! Gauges that drown, where neither the rule nor the roster says how often they report.

use rand::prelude::*;
use tidewatch_rules::Answer::{Alert, Clear, Unknown};
use tidewatch_rules::Watch;

use crate::log::*;

const SILENCE: &str = "gauges = { gauge-0 = 0 }; kind = 'level'; take = 'silence'; above = 3";

/// Logs a low reading with this date, at the step of log time in which `arrival` lies.
fn arrive(log: &mut Log, dated: u64, arrival: u64) {
    log.at_second(arrival - arrival % 5).read(0, dated, "level=1");
}

fn seconds_clear(log: &Log, from: u64) -> usize {
    (from..).take_while(|second| log.state_at(1_000 * second).answer == Clear).count()
}

#[test]
fn a_drowned_gauge_is_believed_for_two_of_the_pauses_that_it_has_shown() {
    for (keys, period, most) in [(LEVEL, 2, 35), (LEVEL, 60, 151), (LEVEL, 900, 1_201), (SILENCE, 2, 37)] {
        for count in [3, 4, 100] {
            let log = &mut Log::new(keys);
            (1..=count).for_each(|step| arrive(log, period * step, period * step));
            let life = seconds_clear(log, period * count);
            assert!((most - 5..=most).contains(&life), "{keys}: {life} s after {count} readings");
        }
    }
}

#[test]
fn an_outage_of_its_link_lengthens_no_gauges_life_and_its_backlog_is_not_the_present() {
    let log = &mut Log::new(LEVEL);
    (0..100).step_by(2).for_each(|second| arrive(log, second, second));
    for second in (100..600).step_by(2) {
        arrive(log, second, 695 + second / 100);
        assert_eq!(log.answer(), Unknown, "the flood may be in the rest of the backlog");
    }
    (600..=710).step_by(2).for_each(|second| arrive(log, second, second.max(705)));
    assert!((30..=35).contains(&seconds_clear(log, 710)));
}

#[test]
fn a_gauge_that_keeps_to_its_habits_is_never_in_doubt() {
    let habits = [(2, 2, 0, 4), (2, 2, 300, 20), (10, 600, 0, 30), (60, 900, 120, 60), (300, 300, 0, 200)];
    for (reads_every, uploads_every, lag, jitter) in habits {
        let (log, mut rng, mut arrival) = (&mut Log::new(LEVEL), StdRng::seed_from_u64(1), 0);
        for upload in 1..200 {
            arrival = arrival.max(upload * uploads_every + lag + rng.random_range(0..=jitter));
            let answer = log.answer_at(1_000 * arrival);
            assert!(upload <= 3 || answer == Clear, "upload {upload} of those {uploads_every} s apart");
            let rows = ((upload - 1) * uploads_every..upload * uploads_every).step_by(reads_every);
            for (row, second) in rows.enumerate() {
                arrival += u64::from(row % 4 == 3);
                arrive(log, second + reads_every as u64, arrival);
            }
        }
    }
}

#[test]
fn a_gauge_that_slows_down_is_in_doubt_until_it_has_paused_twice() {
    let log = &mut Log::new(LEVEL);
    (0..=100).step_by(2).for_each(|second| arrive(log, second, second));
    let lives = [1_000, 1_900].map(|second| {
        arrive(log, second, second);
        seconds_clear(log, second)
    });
    assert_eq!(lives, [0, 1_201]);
}

#[test]
fn a_rule_that_says_how_long_to_wait_learns_no_pace() {
    let log = &mut Log::new(&format!("{LEVEL}; silent_after = '20m'"));
    (0..=100).step_by(2).for_each(|second| arrive(log, second, second));
    assert_eq!(seconds_clear(log, 100), 1_201);
}

#[test]
fn an_agreement_has_no_all_clear_while_a_drowned_gauge_keeps_its_gate_unknown() {
    let log = &mut Log::new(&LEVEL.replace("0 }", "0, gauge-1 = 1, gauge-2 = 2 }; agree = 2"));
    let mut story = String::new();
    for second in (0..200).step_by(2) {
        story += &log
            .story(&[(0, second, if second < 120 { "level=4" } else { "level=1" }), (1, second, "level=4")]);
        story.extend((second < 60).then(|| log.story(&[(2, second, "level=1")])));
    }
    assert_eq!((&*story.replace('.', ""), log.answer()), ("!", Unknown));
    assert_eq!((&*log.story(&[(2, 200, "level=1")]), log.is_only_back()), ("o", true));
    assert_eq!((&*log.story(&[(2, 202, "level=1")]), log.answer()), (".", Clear));
}

/// Two readings that are far apart may be a fitter's trial, and the first of a quick gauge.
#[test]
fn a_gauge_that_drowns_before_it_has_shown_its_pace_is_in_doubt_after_a_minute() {
    for keys in [LEVEL, SILENCE] {
        for seconds in [&[0][..], &[0, 5], &[0, 900]] {
            let log = &mut Log::new(keys);
            seconds.iter().for_each(|second| arrive(log, *second, *second));
            assert_eq!(seconds_clear(log, seconds[seconds.len() - 1]), 61, "{keys}: {seconds:?}");
        }
    }
}

/// Those from minute 98 on were made at minute 38, by a clock that was an hour ahead.
#[test]
fn low_readings_that_are_held_back_until_their_wrong_dates_are_not_clear() {
    for (held, logged) in [
        (&[6_000][..], &[6_000][..]),
        (&[5_880, 5_940, 6_000, 6_030], &[6_000; 4]),
        (&[5_880, 5_940, 6_000], &[6_000, 6_005, 6_010]),
    ] {
        let log = &mut Log::new(LEVEL);
        (0..=1_800).step_by(60).for_each(|second| arrive(log, second, second));
        for (dated, logged) in held.iter().zip(logged) {
            arrive(log, *dated, *logged);
            assert_eq!(
                log.state_at(1_000 * logged).answer,
                Unknown,
                "clear on a reading that is an hour old"
            );
        }
        arrive(log, 6_060, 6_060);
        assert_eq!(log.state_at(6_060_000).answer, Clear, "a gauge that is alive is believed");
    }
}

#[test]
fn an_outage_of_the_valley_costs_one_further_reading_though_log_time_lags_at_its_end() {
    let log = &mut Log::new(LEVEL);
    (0..=1_800).step_by(900).for_each(|second| arrive(log, second, second));
    arrive(log, 6_000, 1_800);
    log.watch.logged_by(u64::MAX, log.time(6_005));
    assert_eq!(log.state_at(6_005_000).answer, Unknown);
    arrive(log, 6_900, 6_900);
    assert_eq!(log.state_at(7_800_000).answer, Clear);
}

#[test]
fn one_reboot_is_no_habit_though_it_shows_first_in_log_time_and_then_in_the_dates() {
    let log = &mut Log::new(LEVEL);
    (0..100).step_by(2).for_each(|second| arrive(log, second, second));
    arrive(log, 100, 700);
    (710..=730).step_by(2).for_each(|second| arrive(log, second, second));
    assert!((30..=45).contains(&seconds_clear(log, 730)));
}

#[test]
fn a_clock_that_is_behind_lengthens_no_gauges_life() {
    for keys in [LEVEL, SILENCE] {
        let log = &mut Log::new(keys);
        (0..=100).step_by(2).for_each(|second| arrive(log, second, second + 600));
        assert!((30..=37).contains(&seconds_clear(log, 700)), "{keys}");
    }
}

#[test]
fn readings_that_are_missing_by_the_gauges_pace_leave_no_window_whole_and_no_hold_served() {
    let (hold, rise) = (format!("{LEVEL}; hold = '1m'"), RISE.replace("15m", "1m"));
    for (keys, first, answer) in [(SUM.replace("1h", "1m"), 0, Unknown), (rise, 0, Unknown), (hold, 4, Alert)]
    {
        let log = &mut Log::new(&keys);
        let mut report = |second, value| {
            log.at_second(second).read(0, second, &format!("level={value} rain=0"));
            log.answer()
        };
        (0..=16).step_by(2).for_each(|second| _ = report(second, if second < 16 { first } else { 0 }));
        for second in (86..=146).step_by(2) {
            assert_eq!(report(second, 0), if second < 146 { answer } else { Clear }, "{keys} at {second}");
        }
    }
}

#[test]
fn wrong_dates_lengthen_no_gauges_life() {
    for (keys, wrong) in [LEVEL, SILENCE].into_iter().flat_map(|keys| [(keys, 0), (keys, 200_000)]) {
        let log = &mut Log::new(keys);
        for second in (0..=50).step_by(2) {
            arrive(log, second + if [6, 18].contains(&second) { wrong } else { 100_000 }, 100_000 + second);
        }
        assert!((30..=45).contains(&seconds_clear(log, 100_050)), "{keys}, {wrong}");
    }
}

#[test]
fn a_quick_gauges_reading_that_is_held_back_for_minutes_is_not_clear() {
    let log = &mut Log::new(LEVEL);
    (0..=100).step_by(2).chain([210]).for_each(|second| arrive(log, second, second));
    assert_eq!(log.state_at(210_000).answer, Unknown);
}

#[test]
fn one_hole_in_a_first_upload_does_not_vouch_for_the_next() {
    let mut log = Log::new(&SUM.replace("1h", "15m"));
    let minutes = (0..=60).filter(|it| !(21..30).contains(it) && !(50..59).contains(it));
    log.at_minute(60).minutes(&Vec::from_iter(minutes.map(|it| (it, 0.0))));
    assert_eq!(log.answer(), Unknown);
}

#[test]
fn the_rain_of_a_gauge_that_slows_down_is_spread_over_its_pause() {
    let rows = [(0, 0.0), (1, 0.0), (2, 0.0), (3, 0.0), (21, 36.0)];
    assert_eq!(Log::new(&SUM.replace("1h", "5m")).live(0, &rows), ".....");
}

/// Each was made an hour earlier, by a clock that is an hour ahead. The log is that of a right clock on a quick link.
#[test]
#[should_panic(expected = "an hour old")]
fn known_issue_low_readings_that_are_all_held_back_until_their_wrong_dates_are_not_clear() {
    let log = &mut Log::new(LEVEL);
    (3_600..=4_200).step_by(60).for_each(|second| arrive(log, second, second));
    assert_eq!(log.state_at(4_200_000).answer, Unknown, "clear on a reading that is an hour old");
}

#[test]
fn a_cache_is_of_no_use_once_silent_after_is_put_in_or_taken_out() {
    let logs = Log::paced_and_patient(SUM);
    for (old, new) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let mut cache = Vec::new();
        logs[old].watch.clone().snapshot(&mut cache).unwrap();
        let kept = Watch::restore(std::slice::from_ref(logs[new].watch.rule()), &mut &cache[..]).unwrap();
        assert_eq!(kept.is_some(), old == new);
    }
}
