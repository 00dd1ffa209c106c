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

/// The debug form shows every field, so nothing that grows can hide from it.
#[test]
fn memory_stops_growing_however_readings_are_dated() {
    use rand::prelude::*;
    for (spread, is_timed) in [(0, true), (9_000, true), (1 << 30, true), (9_000, false)] {
        let (mut log, mut rng) = (Log::crowded(SUM), StdRng::seed_from_u64(spread));
        for step in 0..30_000 {
            let logged = if is_timed { log.time(20 * step + spread / 2) } else { LogTime::NONE };
            let payload = reading(
                0,
                20 * step + rng.random_range(0..=spread),
                ["rain=0", "rain=40"][step as usize % 2],
            );
            log.append(logged, &payload);
            log.append(logged, &payload);
        }
        let size = format!("{:?}", log.watch).len();
        assert!(size < 200_000, "{size} characters");
    }
}
