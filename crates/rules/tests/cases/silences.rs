//! Gauges that stop reporting, by their own periods in the roster.

use std::num::NonZeroU32;

use tidewatch_proof::{
    Change, Entry, Head, LogTime, Mark, SensorId, SensorRecord, SensorStatus, Valley, merkle,
};
use tidewatch_rules::Answer::{Alert, Clear, Unknown};

use crate::log::*;

const SILENCE: &str = "kind = 'level'; take = 'silence'; above = 3";

/// Gauge 0 reports every 10 s, gauge 1 every minute, and gauge 2 has no period.
fn paced(keys: &str) -> Log {
    Log::in_valley(&paced_valley(), keys)
}

fn paced_valley() -> Valley {
    let valley = Valley::with([1; 32], 4, 3, |file| {
        file.sensors[0].period_s = NonZeroU32::new(10);
        file.sensors[1].period_s = NonZeroU32::new(60);
    });
    valley.expect("a sound valley")
}

/// The same, with gauge 0 revoked from the index 3 on. The rule knows that from the start, as `verify` does.
fn revoked(keys: &str) -> Log {
    revoked_at(LogTime::NONE, keys)
}

fn revoked_at(time: LogTime, keys: &str) -> Log {
    with_statuses(&[(SensorStatus::Revoked, time)], keys)
}

/// Gauge 0 gets each status at its time, and a new key whenever it is active again.
fn with_statuses(statuses: &[(SensorStatus, LogTime)], keys: &str) -> Log {
    let mut valley = paced_valley().with_authority(&[2; 32], 1, None).expect("an authority");
    let mut entries = vec![Mark { round: 1, ..Mark::default() }.to_entry()];
    for &(status, time) in statuses {
        let (before, mut record) =
            (valley.roster.clone(), SensorRecord { status, ..valley.roster.sensors()[0].clone() });
        if record.is_active() {
            record.key = crate::log::valley().roster.sensors()[7].key;
        }
        let (sensors, authority) = ([(SensorId(0), record)].into(), before.authority().cloned());
        let change = Change { sensors, authority, ..Change::to(&before) };
        let mut transition =
            valley.enact(&change, before.params().base() + 2, &mut entries).expect("a sound change");
        let closing = &mut transition.closing.mark;
        closing.entry = Mark { time, ..closing.entry.mark().expect("a mark") }.to_entry();
        entries[closing.index as usize] = closing.entry.clone();
        valley.roster = before;
        let root = merkle::root(&Vec::from_iter(entries.iter().map(Entry::leaf)));
        closing.seal = valley.seal(Head { root, ..closing.seal.head });
        valley.roster = valley.roster.follow(&transition).expect("the same change, at that time");
    }
    Log::in_valley(&valley, keys)
}

/// The second of each document while log time runs, with its gauges and whether it is an all-clear.
fn wait(log: &mut Log, seconds: std::ops::Range<u64>) -> Vec<(u64, Vec<SensorId>, bool)> {
    let mut found = Vec::new();
    for second in seconds.step_by(5) {
        let time = log.at_second(second).time(second);
        let alerts = log.watch.pass(time).into_iter();
        found.extend(alerts.map(|it| (second, it.gauges.iter().map(|it| it.0).collect(), it.is_all_clear())));
    }
    found
}

fn report(log: &mut Log, second: u64, gauges: &[u32], values: &str) {
    for gauge in gauges {
        assert_eq!(log.append(log.time(second), &reading(*gauge, second, values)), []);
    }
}

#[test]
fn each_gauge_is_silent_after_its_own_periods_and_until_it_gives_a_valid_value() {
    let log = &mut paced(SILENCE);
    assert_eq!(log.answer(), Unknown);
    report(log, 0, &[0, 1, 2], "level=1");
    assert_eq!((wait(log, 0..40), log.answer()), (vec![], Clear));
    let silent = [(45, 0), (195, 1), (3_615, 2)].map(|(second, id)| (second, vec![SensorId(id)], false));
    assert_eq!((wait(log, 40..4_000), log.answer()), (silent.into(), Alert));

    report(log, 4_000, &[0], "level=-9999");
    report(log, 4_000, &[1], "battery=12");
    report(log, 4_000, &[2], "level=1");
    assert_eq!(wait(log, 4_000..4_100), [(4_005, vec![SensorId(2)], true)]);
}

#[test]
fn an_outage_of_the_valley_makes_no_gauge_silent_and_no_gate_clear() {
    let log = &mut paced(&format!("gauges = {{ gauge-0 = 0 }}; {SILENCE}"));
    report(log, 0, &[0], "level=1");
    assert_eq!(log.at_second(600).answer(), Unknown);
    assert_eq!(wait(log, 600..700), [(645, vec![SensorId(0)], false)]);
}

#[test]
fn silences_can_agree() {
    let log = &mut paced(&format!("agree = 2; {SILENCE}"));
    report(log, 0, &[0, 1, 2], "level=1");
    assert_eq!(wait(log, 0..300), [(195, vec![SensorId(0), SensorId(1)], false)]);
    report(log, 300, &[1], "level=1");
    assert_eq!((wait(log, 300..400), log.answer()), (vec![(305, vec![SensorId(1)], true)], Unknown));
    report(log, 400, &[2], "level=1");
    assert_eq!(log.answer(), Clear, "only the gauge with no period was in doubt");
}

#[test]
fn a_gauge_that_has_drowned_is_believed_for_two_of_its_periods_unless_the_rule_says_otherwise() {
    for (keys, life) in [(LEVEL.into(), 50), (format!("{LEVEL}; silent_after = '5m'"), 300)] {
        let log = &mut paced(&keys);
        log.read(0, 0, "level=1");
        assert_eq!([life, life + 1].map(|second| log.at_second(second).answer()), [Clear, Unknown]);
    }
}

#[test]
fn a_gauge_that_is_revoked_is_not_silent() {
    let log = &mut revoked(SILENCE);
    report(log, 0, &[0, 1, 2, 1], "level=1");
    assert_eq!((wait(log, 0..150), log.answer()), (vec![], Unknown));
    report(log, 150, &[2], "level=1");
    assert_eq!(log.answer(), Clear, "only the gauge with no period was in doubt");
}

#[test]
fn a_silent_gauge_that_is_revoked_leaves_its_agreement() {
    let log = &mut revoked(&format!("agree = 1; {SILENCE}"));
    report(log, 0, &[0, 1, 2], "level=1");
    assert_eq!(wait(log, 0..100), [(45, vec![SensorId(0)], false)]);
    report(log, 100, &[1], "level=1");
    let documents = [(105, true), (295, false)].map(|(second, ends)| (second, vec![SensorId(1)], ends));
    assert_eq!(wait(log, 100..400), documents);
}

#[test]
fn after_an_outage_of_any_length_a_gauge_has_its_time_again_and_no_more() {
    for (begins, length) in (0..=40).step_by(5).flat_map(|it| (10..=120).step_by(5).map(move |by| (it, by))) {
        let log = &mut paced(&format!("gauges = {{ gauge-0 = 0 }}; {SILENCE}"));
        report(log, 0, &[0], "level=1");
        let documents = [wait(log, 0..begins + 1), wait(log, begins + length..400)].concat();
        assert_eq!(documents, [(begins + length + 45, vec![SensorId(0)], false)], "{length} s from {begins}");
    }
}

#[test]
fn a_valley_that_rests_or_limps_hides_no_dead_gauge_for_long() {
    let log = &mut paced(&format!("gauges = {{ gauge-0 = 0 }}; {SILENCE}"));
    report(log, 0, &[0], "level=1");
    let answers = [45, 90, 135, 180, 225].map(|second| {
        wait(log, second..second + 1);
        log.answer()
    });
    assert_eq!(answers, [Unknown, Unknown, Unknown, Unknown, Alert]);
}

#[test]
fn a_rules_only_gauge_is_silent_only_if_it_was_so_before_it_was_revoked_and_is_then_in_doubt() {
    for (second, alerts) in [(40, 0), (45, 1)] {
        let time = paced(SILENCE).time(second);
        let log = &mut revoked_at(time, &format!("gauges = {{ gauge-0 = 0 }}; {SILENCE}"));
        report(log, 0, &[0], "level=1");
        assert_eq!((wait(log, 0..150).len(), log.answer()), (alerts, Unknown));
    }
}

#[test]
fn a_revoked_gauge_that_gets_a_new_key_has_its_time_again_and_is_then_silent() {
    let time = |second| paced(SILENCE).time(second);
    let statuses = [(SensorStatus::Revoked, time(10)), (SensorStatus::Active, time(100))];
    let log = &mut with_statuses(&statuses, SILENCE);
    report(log, 0, &[0, 1, 2, 1], "level=1");
    assert_eq!(wait(log, 0..150), [(145, vec![SensorId(0)], false)]);
}

#[test]
fn each_step_of_a_valley_that_is_asked_seldom_counts_toward_a_silence() {
    let log = &mut Log::new(&format!("gauges = {{ gauge-0 = 0 }}; {SILENCE}; silent_after = '2s'"));
    report(log, 0, &[0], "level=1");
    assert_eq!((0..300).step_by(10).find(|second| !wait(log, *second..second + 1).is_empty()), Some(50));
}

#[test]
fn a_logger_that_uploads_less_often_than_its_period_is_clear_under_a_silent_after() {
    let log = &mut paced(&format!("{LEVEL}; silent_after = '4m'"));
    for second in (10..=600_u64).step_by(10) {
        log.at_second(second.next_multiple_of(200)).read(0, second, "level=1");
    }
    assert_eq!(log.state_at(800_000).answer, Clear);
}
