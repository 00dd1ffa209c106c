//! Logs whose own time is missing, stands still, lags or is set back.

use tidewatch_proof::LogTime;
use tidewatch_rules::{Answer, EVIDENCE_MAX};

use crate::log::*;

#[test]
fn without_log_time_each_flood_has_its_alert_and_no_gate_is_clear() {
    let mut log = Log::new(LEVEL);
    let levels = (0..).zip(["level=1", "level=4", "level=1", "level=4", "level=1"]);
    let alerts = levels.flat_map(|(step, level)| log.append(LogTime::NONE, &reading(0, 900 * step, level)));
    assert!(alerts.map(|it| it.is_all_clear()).eq([false, true, false, true]));
    assert_eq!([log.watch.state(LogTime::NONE).answer, log.at_second(3_600).answer()], [Answer::Unknown; 2]);
}

#[test]
fn time_that_stands_still_or_is_missing_adds_up_no_drizzle_and_hides_no_cloudburst() {
    for logged in [LogTime::NONE, Log::new(SUM).time(0)] {
        let mut log = Log::new(SUM);
        for minute in 0..7 * DAY_MINUTES {
            assert_eq!(log.append(logged, &reading(0, 60 * minute, "rain=0.3")), [], "at minute {minute}");
        }
        assert_eq!(log.append(logged, &reading(0, 60 * 7 * DAY_MINUTES, "rain=13")).len(), 1);
    }
}

#[test]
fn a_backlog_after_an_outage_of_the_valley_is_clear_once_log_time_has_caught_up() {
    for proved in [121, 110] {
        let mut log = Log::new(SUM);
        log.live(0, &every_two_minutes(0..100, |_| 0.1));
        log.minutes(&every_two_minutes(100..121, |_| 0.1));
        assert_eq!(log.at_minute(121).answer(), Answer::Unknown);
        log.watch.logged_by(u64::MAX, log.time(60 * proved));
        if proved == 110 {
            assert_eq!(log.answer(), Answer::Unknown);
        } else {
            assert!(log.is_only_back());
            log.live(0, &[(122, 0.1)]);
            assert_eq!(log.answer(), Answer::Clear);
        }
    }
}

#[test]
fn a_new_era_keeps_an_alert_and_believes_no_gauge_until_it_reports() {
    for (level, answer) in [(4.0, Answer::Alert), (1.0, Answer::Unknown)] {
        let mut log = Log::new(LEVEL);
        log.live(0, &[(1_000, level)]);
        assert_eq!(log.at_minute(100).answer(), answer);
        log.live(0, &[(101, 1.0)]);
        assert_eq!(log.answer(), Answer::Clear);
    }
}

#[test]
fn a_gauge_whose_clock_stays_wrong_has_an_alert_for_each_flood_and_is_never_clear() {
    for ahead in [5, 60, 30 * DAY_MINUTES as i64, -600] {
        let mut log = Log::new(LEVEL);
        log.live(0, &[(1_000, 1.0)]);
        let level = |minute| if minute % 100 < 10 { 4.0 } else { 1.0 };
        let river = Vec::from_iter((1_001..1_300).map(|minute| ((minute + ahead) as u64, level(minute))));
        assert_eq!((&*log.live(ahead, &river).replace('.', ""), log.answer()), ("!o!o!o", Answer::Unknown));
    }
}

#[test]
fn an_all_clear_waits_for_the_rest_of_its_upload() {
    for (rest, all_clears, answer) in [(None, 1, Answer::Clear), (Some("level=3"), 0, Answer::Alert)] {
        let mut log = Log::new(&format!("{LEVEL}; clear = 2; hold = '10m'"));
        log.live(0, &[(0, 4.0), (5, 1.0)]);
        assert_eq!(log.append(log.time(900), &reading(0, 900, "level=1")), []);
        if let Some(level) = rest {
            assert_eq!(log.append(log.time(900), &reading(0, 600, level)), []);
        }
        assert_eq!((log.watch.pass(log.time(905)).len(), log.at_second(905).answer()), (all_clears, answer));
    }
}

#[test]
fn evidence_is_bounded() {
    let mut log = Log::new("agree = 3; kind = 'rain'; take = 'sum'; window = '1m'; above = 550");
    let alerts =
        Vec::from_iter((0..6000).filter_map(|step| log.read(step % 3, u64::from(step / 30), "rain=1")));
    assert_eq!((alerts.len(), alerts[0].evidence.len()), (1, EVIDENCE_MAX));
}

/// A snapshot has every field that grows with readings.
#[test]
fn memory_stops_growing_however_readings_are_dated() {
    use rand::prelude::*;
    for (spread, is_timed) in [(0, true), (9_000, true), (1 << 30, true), (9_000, false)] {
        let (mut log, mut rng) = (Log::crowded(SUM), StdRng::seed_from_u64(spread));
        let mut sizes = Vec::new();
        for step in 1..=30_000 {
            let logged = if is_timed { log.time(20 * step + spread / 2) } else { LogTime::NONE };
            let payload = reading(
                0,
                20 * step + rng.random_range(0..=spread),
                ["rain=0", "rain=40"][step as usize % 2],
            );
            log.append(logged, &payload);
            log.append(logged, &payload);
            if step % 10_000 == 0 {
                let mut snapshot = Vec::new();
                log.watch.clone().snapshot(&mut snapshot).unwrap();
                sizes.push(snapshot.len());
            }
        }
        assert!(sizes[2] < sizes[1] + sizes[1] / 20 && sizes[2] < 200_000, "{sizes:?} bytes");
    }
}

/// The first reading afterwards has the log time from before.
#[test]
fn a_blackout_makes_no_rise_of_a_slow_river_and_no_cloudburst_of_two_showers() {
    for (keys, kind, before, after) in [(RISE, "level", 1.0, 2.0), (SUM, "rain", 20.0, 20.0)] {
        for minutes in [5, 1] {
            let mut log = Log::with_period(minutes, keys);
            log.live(0, &[(0, before)]);
            assert_eq!(log.append(log.time(20), &reading(0, 60 * 600, &format!("{kind}={after}"))), []);
            let calm =
                (1..30).map(|nth| (600 + nth * u64::from(minutes), if keys == SUM { 0.0 } else { after }));
            assert!(!log.live(0, &Vec::from_iter(calm)).contains('!'), "{keys}");
        }
    }
}

#[test]
fn a_clock_that_jumps_ahead_in_a_cloudburst_puts_its_alert_off_by_one_reading_at_most() {
    let mut log = Log::with_period(5, SUM);
    assert_eq!(log.live(0, &[(0, 20.0)]) + &log.live(600, &[(601, 20.0), (602, 0.0)]), "..!");
    let mut log = Log::with_period(1, SUM);
    assert_eq!(log.live(0, &[(0, 20.0)]) + &log.live(600, &[(601, 20.0)]), ".!");
}

/// Nothing says when its reading was due, and the step may be a jump of its clock in a cloudburst.
#[test]
#[should_panic(expected = "a false alert")]
fn known_issue_a_blackout_raises_no_alert_at_a_gauge_with_no_period() {
    let mut log = Log::new(SUM);
    log.live(0, &[(0, 20.0)]);
    assert_eq!(log.append(log.time(20), &reading(0, 60 * 600, "rain=20")), [], "a false alert");
}
