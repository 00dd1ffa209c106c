//! Readings that are not in the log.

use tidewatch_proof::{LogTime, Payload, SensorId};
use tidewatch_rules::{Answer, Digest};

use crate::log::{LEVEL, Log, RISE, SUM, reading};

/// The place of the last that is high at this minute. Each is dated at a minute.
fn high(log: &Log, minute: u64, unsealed: &[(u64, &str)]) -> Option<usize> {
    let readings =
        Vec::from_iter(unsealed.iter().filter_map(|(at, values)| match reading(0, 60 * at, values) {
            Payload::Reading(reading) => Some(reading),
            Payload::Gap(_) => None,
        }));
    log.watch.high_among(&Vec::from_iter(&readings), log.time(60 * minute)).map(|(place, _)| place)
}

#[test]
fn a_window_spans_saved_and_unsealed_readings() {
    let (mut rise, mut sum) = (Log::new(RISE), Log::new(SUM));
    rise.minutes(&[(0, 1.0)]);
    sum.minutes(&[(0, 20.0)]);
    assert_eq!(high(&rise, 9, &[(5, "level=1.3"), (8, "level=1.6"), (9, "level=1")]), Some(1));
    assert_eq!(high(&sum, 9, &[(5, "rain=6"), (8, "rain=6")]), Some(1));
    assert_eq!(high(&sum, 9, &[(0, "rain=20"), (5, "rain=6")]), None, "saved rain counted twice");
}

#[test]
fn no_old_flood_and_no_failure_code_is_high() {
    let mut log = Log::new(LEVEL);
    log.minutes(&[(0, 4.0), (2, 1.0)]);
    assert_eq!(high(&log, 3, &[(0, "level=4")]), None, "the log has seen it end");
    assert_eq!(high(&log, 60, &[(10, "level=4")]), None, "it is too old");
    assert_eq!(high(&log, 60, &[(120, "level=4")]), None, "it is dated ahead");
    assert_eq!(high(&log, 60, &[(60, "level=7999")]), None);
    assert_eq!(high(&log, 60, &[(50, "level=4"), (60, "level=1")]), Some(0));
    log.at_minute(5).minutes(&[(60, 5.0), (5, 1.0)]);
    assert_eq!(high(&log, 60, &[(60, "level=5")]), None, "it was logged while its clock was ahead");
}

#[test]
fn a_flood_is_recent_by_the_clock_that_the_log_has_shown() {
    for (ahead, keys) in [-600, -60, 60, 600].into_iter().flat_map(|it| [(it, LEVEL), (it, RISE)]) {
        let (mut log, date) = (Log::new(keys), |minute: u64| minute.saturating_add_signed(ahead));
        log.live(ahead, &[(date(998), 1.0), (date(999), 1.0), (date(1_000), 1.0)]);
        assert_eq!(high(&log, 1_005, &[(date(1_005), "level=4")]), Some(0), "{ahead} minutes ahead");
        assert_eq!(high(&log, 1_005, &[(date(1_005), "level=1")]), None);
        assert_eq!(high(&log, 1_005, &[(date(997), "level=4")]), None, "the log has later ones");
        assert_eq!(high(&log, 1_035, &[(date(1_005), "level=4")]), None, "it is too old");
    }
}

/// The same reading may be an old flood that waits in a spool, or that a stranger passes on.
#[test]
fn a_flood_under_a_clock_that_goes_wrong_in_an_outage_is_unknown_until_it_is_saved() {
    let mut log = Log::new(LEVEL);
    log.live(0, &[(1_000, 1.0)]);
    assert_eq!(high(&log, 1_005, &[(5, "level=4")]), None);
    assert_eq!(log.watch.state(LogTime::NONE).answer, Answer::Unknown);
    assert_eq!(log.at_minute(1_010).minutes(&[(5, 4.0)]), "!");
}

#[test]
fn a_digest_gives_the_figure_that_all_its_readings_would_and_counts_none_twice() {
    let (mut log, mut digest, mut held, mut all) =
        (Log::with_period(1, SUM), Digest::default(), Vec::new(), Vec::new());
    log.live(0, &[(0, 5.0)]);
    for minute in 1..=100 {
        let Payload::Reading(row) = reading(0, 60 * minute, "rain=0.7") else { unreachable!() };
        // A node passes an old one on again.
        held.splice(..0, all.get(all.len().wrapping_sub(9)).cloned());
        held.push(row.clone());
        all.push(row);
        let (now, surplus) = (log.time(60 * minute), held.len().saturating_sub(4));
        let found = log.watch.high_after(&digest, &Vec::from_iter(&held), now).map(|it| it.1);
        assert_eq!(found, log.watch.high_among(&Vec::from_iter(&all), now).map(|it| it.1), "{minute}");
        assert_eq!(found.is_some(), minute > 35, "{minute}");
        log.watch.digest(&mut digest, SensorId(0), &Vec::from_iter(&held[..surplus]), now);
        held.drain(..surplus);
    }
}

/// It looks like an old flood that a stranger passes on.
#[test]
#[should_panic(expected = "no alert")]
fn known_issue_a_clock_that_goes_wrong_in_an_outage_raises_an_unsaved_alert() {
    let mut log = Log::new(LEVEL);
    log.live(0, &[(1_000, 1.0)]);
    assert_eq!(high(&log, 1_005, &[(5, "level=4")]), Some(0), "no alert");
}
