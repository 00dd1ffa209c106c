//! What a gauge's period means for readings that are missing. It is 2 s unless the roster or the rule says otherwise.

use tidewatch_proof::{SensorId, Valley};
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
fn an_outage_of_its_link_lengthens_no_gauges_life_and_its_backlog_is_not_the_present() {
    let log = &mut Log::unstated(LEVEL);
    (0..100).step_by(2).for_each(|second| arrive(log, second, second));
    for second in (100..600).step_by(2) {
        arrive(log, second, 695 + second / 100);
        assert_eq!(log.answer(), Unknown, "the flood may be in the rest of the backlog");
    }
    (600..=710).step_by(2).for_each(|second| arrive(log, second, second.max(705)));
    assert!((30..=35).contains(&seconds_clear(log, 710)));
}

#[test]
fn a_rule_that_says_how_long_to_wait_needs_no_period() {
    let log = &mut Log::unstated(&format!("{LEVEL}; silent_after = '20m'"));
    (0..=100).step_by(2).for_each(|second| arrive(log, second, second));
    assert_eq!(seconds_clear(log, 100), 1_201);
}

#[test]
fn an_agreement_has_no_all_clear_while_a_drowned_gauge_keeps_its_gate_unknown() {
    let log = &mut Log::unstated(&LEVEL.replace("0 }", "0, gauge-1 = 1, gauge-2 = 2 }; agree = 2"));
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

/// Those from minute 98 on were made at minute 38, by a clock that was an hour ahead.
#[test]
fn low_readings_that_are_held_back_until_their_wrong_dates_are_not_clear() {
    for (held, logged) in [
        (&[6_000][..], &[6_000][..]),
        (&[5_880, 5_940, 6_000, 6_030], &[6_000; 4]),
        (&[5_880, 5_940, 6_000], &[6_000, 6_005, 6_010]),
    ] {
        let log = &mut Log::with_period(1, LEVEL);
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
    let log = &mut Log::with_period(15, LEVEL);
    (0..=1_800).step_by(900).for_each(|second| arrive(log, second, second));
    arrive(log, 6_000, 1_800);
    log.watch.logged_by(u64::MAX, log.time(6_005));
    assert_eq!(log.state_at(6_005_000).answer, Unknown);
    arrive(log, 6_900, 6_900);
    assert_eq!(log.state_at(7_800_000).answer, Clear);
}

#[test]
fn a_reboot_lengthens_no_gauges_life_though_it_shows_first_in_log_time_and_then_in_the_dates() {
    let log = &mut Log::unstated(LEVEL);
    (0..100).step_by(2).for_each(|second| arrive(log, second, second));
    arrive(log, 100, 700);
    (710..=730).step_by(2).for_each(|second| arrive(log, second, second));
    assert!((30..=45).contains(&seconds_clear(log, 730)));
}

#[test]
fn a_clock_that_is_behind_lengthens_no_gauges_life() {
    for (keys, life) in [(LEVEL, 0), (SILENCE, 37)] {
        let log = &mut Log::unstated(keys);
        (0..=100).step_by(2).for_each(|second| arrive(log, second, second + 600));
        assert_eq!(seconds_clear(log, 700), life, "{keys}");
    }
}

#[test]
fn readings_that_are_missing_by_the_gauges_pace_leave_no_window_whole_and_no_hold_served() {
    let (hold, rise) = (format!("{LEVEL}; hold = '1m'"), RISE.replace("15m", "1m"));
    for (keys, first, answer) in [(SUM.replace("1h", "1m"), 0, Unknown), (rise, 0, Unknown), (hold, 4, Alert)]
    {
        let log = &mut Log::unstated(&keys);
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
        let log = &mut Log::unstated(keys);
        for second in (0..=50).step_by(2) {
            arrive(log, second + if [6, 18].contains(&second) { wrong } else { 100_000 }, 100_000 + second);
        }
        assert!((30..=45).contains(&seconds_clear(log, 100_050)), "{keys}, {wrong}");
    }
}

#[test]
fn a_quick_gauges_reading_that_is_held_back_for_minutes_is_not_clear() {
    let log = &mut Log::unstated(LEVEL);
    (0..=100).step_by(2).chain([210]).for_each(|second| arrive(log, second, second));
    assert_eq!(log.state_at(210_000).answer, Unknown);
}

#[test]
fn the_rain_of_a_gauge_that_slows_down_is_spread_over_its_pause() {
    let rows = [(0, 0.0), (1, 0.0), (2, 0.0), (3, 0.0), (21, 36.0)];
    assert_eq!(Log::new(&SUM.replace("1h", "5m")).live(0, &rows), ".....");
}

/// Or else each was made an hour earlier, by a clock that is an hour ahead, and was held back by just as much.
#[test]
fn readings_that_keep_coming_at_their_dates_are_believed_and_for_no_longer_than_the_limit() {
    let log = &mut Log::with_period(1, LEVEL);
    (3_600..=4_200).step_by(60).for_each(|second| arrive(log, second, second));
    assert_eq!(seconds_clear(log, 4_200), 151);
}

#[test]
fn a_cache_is_of_no_use_once_silent_after_is_put_in_or_taken_out() {
    let logs = [Log::unstated(SUM), Log::new(SUM)];
    for (old, new) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let mut cache = Vec::new();
        logs[old].watch.clone().snapshot(&mut cache).unwrap();
        let kept = Watch::restore(std::slice::from_ref(logs[new].watch.rule()), &mut &cache[..]).unwrap();
        assert_eq!(kept.is_some(), old == new);
    }
}

#[test]
fn a_drowned_gauge_is_believed_for_its_limit_however_often_it_has_reported() {
    for (keys, minutes, life) in
        [(LEVEL, 0, 35), (LEVEL, 1, 151), (LEVEL, 15, 1_201), (LEVEL, 60, 4_801), (SILENCE, 0, 37)]
    {
        for (count, step) in [1, 2, 100].into_iter().flat_map(|it| [(it, 5), (it, 30)]) {
            let log = &mut Log::with_period(minutes, keys);
            (1..=count).for_each(|nth| arrive(log, step * nth, step * nth));
            assert_eq!(seconds_clear(log, step * count), life, "{keys}: {count} readings {step} s apart");
        }
    }
}

#[test]
fn a_gauge_that_uploads_within_its_silent_after_is_never_in_doubt() {
    for (reads_every, uploads_every, lag) in
        [(2, 2, 0), (2, 2, 300), (10, 600, 0), (60, 900, 120), (300, 300, 0)]
    {
        let log = &mut Log::new(LEVEL);
        for upload in 1..200 {
            let arrival = upload * uploads_every + lag;
            assert!(upload == 1 || log.answer_at(1_000 * arrival) == Clear, "upload {upload}");
            let rows = ((upload - 1) * uploads_every..upload * uploads_every).step_by(reads_every);
            rows.for_each(|second| arrive(log, second + reads_every as u64, arrival));
        }
    }
}

#[test]
fn no_holes_vouch_for_each_other_however_they_are_uploaded() {
    let holes: [fn(u64) -> bool; 5] = [
        |_| false,
        |it| (9..18).contains(&(it % 20)),
        |it| (49..58).contains(&it),
        |it| it > 20 && (1..6).contains(&(it % 10)),
        |it| it == 50,
    ];
    for (nth, is_lost) in holes.into_iter().enumerate() {
        for uploads_every in [1, 15, 20, 60] {
            let keys = SUM.replace("1h", "15m");
            let answers = [Log::with_period(1, &keys), Log::unstated(&keys)].map(|mut log| {
                for minute in (0..=60_u64).filter(|it| !is_lost(*it)) {
                    log.at_minute(minute.next_multiple_of(uploads_every)).minutes(&[(minute, 0.0)]);
                }
                log.watch.answer_for(SensorId(0))
            });
            assert_eq!(answers, [if nth == 0 { Clear } else { Unknown }, Unknown], "holes {nth}");
        }
    }
}

#[test]
fn one_lost_row_of_rain_leaves_no_sum_clear_though_no_gap_is_signed() {
    let patient = format!("{SUM}; silent_after = '2h'");
    for (minutes, keys) in [(0, SUM), (1, SUM), (10, SUM), (30, SUM), (10, &patient)] {
        let (log, period) = (&mut Log::with_period(minutes, keys), 2.max(60 * u64::from(minutes)));
        for second in (0..=12_000).step_by(period as usize).filter(|it| *it != 7_200) {
            log.at_second(second).read(0, second, "rain=0");
            let is_whole = second >= 3_600 && !(7_200..10_800 + period).contains(&second);
            assert_eq!(
                log.state_at(1_000 * second).answer == Clear,
                is_whole,
                "every {period} s, at {second}"
            );
        }
    }
}

#[test]
fn each_kind_goes_by_its_own_period() {
    let valley = Valley::with([1; 32], 4, 1, |file| {
        file.sensors[0].period_s = 10.try_into().ok();
        file.sensors[0].kinds = ["level", "rain:300"].map(|it| it.parse().unwrap()).into();
    });
    let log = &mut Log::in_valley(&valley.unwrap(), SUM);
    let storms = Vec::from_iter((0..200).step_by(5).map(|at| (at, if at % 100 == 20 { 40.0 } else { 0.0 })));
    assert_eq!((&*log.live(0, &storms).replace('.', ""), log.answer()), ("!o!o", Clear));
}

#[test]
fn a_gauge_that_reads_in_bursts_has_its_all_clear_under_a_silent_after_however_it_uploads_them() {
    for (uploads_every, takes) in [(5, 0), (600, 0), (1_200, 0), (600, 40)] {
        let (mut log, mut story) = (Log::new(RISE), String::new());
        for second in (0..=12_000_u64).step_by(5).filter(|it| (it + 119) % 600 < 120) {
            let level = if second < 6_000 { "level=1" } else { "level=2" };
            let logged = second.next_multiple_of(uploads_every) + (second + 119) % 600 * takes / 120;
            story += &log.at_second(logged - logged % 5).story(&[(0, second, level)]);
        }
        assert_eq!((&*story.replace('.', ""), log.answer()), ("!o", Clear), "every {uploads_every} s");
    }
}

#[test]
fn a_backlog_of_long_bursts_that_drains_slowly_has_its_all_clear() {
    let (mut log, mut story) = (Log::new(RISE), String::new());
    for (nth, second) in (0..).zip((0..12_000_u64).step_by(5).filter(|it| it % 600 < 120)) {
        let level = if second < 6_000 { "level=1" } else { "level=2" };
        story += &log.at_second(12_000 + nth / 3 * 5).story(&[(0, second, level)]);
    }
    assert_eq!(story.replace('.', ""), "!o");
}

#[test]
fn a_misdated_level_that_comes_when_a_row_is_due_is_the_foot_of_a_rise_but_one_between_two_rows_is_not() {
    for (logged, next, story) in [(2_010, 2_020, "..!"), (2_005, 2_010, "..."), (2_000, 2_010, "...")] {
        let mut log = Log::with_period(10, &RISE.replace("15m", "10m"));
        let marks = log.live(0, &[(2_000, 4.2)]) + &log.at_minute(logged).minutes(&[(1_700, 0.9)]);
        assert_eq!(marks + &log.live(0, &[(next, 4.2)]), story, "at minute {logged}");
    }
}

#[test]
fn a_clock_that_is_reset_by_years_in_a_downpour_or_a_rise_hides_neither() {
    const NOW: u64 = 1_000 * DAY_MINUTES;
    for (keys, [before, after]) in [(SUM, [20.0, 15.0]), (RISE, [1.0, 2.0])] {
        let mut log = Log::with_period(10, keys);
        log.live(0, &[(NOW, if keys == SUM { 0.0 } else { before }), (NOW + 10, before)]);
        assert_eq!(log.at_minute(NOW + 20).minutes(&[(5, after)]), "!", "{keys}");
    }
}
