//! The example's rules on generated rivers, against a second implementation that keeps every reading.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewatch_proof::{Gap, LogTime, Payload, Reading, SensorId, Valley};
use tidewatch_rules::Answer::{self, Alert, Clear, Unknown};
use tidewatch_rules::{Moment, Record, Rule, Rules, Take, Watch};

/// A reading's time in milliseconds, its level, its rain, and whether the gauge lost readings just before: by its own
/// word, and by its pace.
type Row = (f64, f64, f64, [bool; 2]);

fn log_time(time_ms: u64) -> LogTime {
    LogTime::new(0, time_ms / 1_000).expect("a time")
}

/// One gauge's state after its newest reading, for a window of `window` milliseconds.
fn simply(
    rule: &Rule,
    period: Option<f64>,
    window: f64,
    rows: &[Row],
    was: Answer,
    down_since: &mut Option<f64>,
) -> Answer {
    let (now, level, ..) = rows[rows.len() - 1];
    let is_gap = |pair: &[Row]| pair[1].3[0] || pair[1].0 - pair[0].0 > rule.silent_after_ms as f64;
    let is_hole = |pair: &[Row]| pair[1].3[1] || is_gap(pair);
    let spans = || rows.windows(2).rev().take_while(|pair| pair[1].0 >= now - window);
    let outside = |pair: &[Row]| ((now - window - pair[0].0) / (pair[1].0 - pair[0].0)).max(0.0);
    let rain = |pair: &[Row]| pair[1].2 * if is_gap(pair) { 1.0 } else { 1.0 - outside(pair) };
    let figure = match rule.take {
        Take::Latest | Take::Silence => level,
        Take::Rise => spans().map(|p| level - p[0].1 - (p[1].1 - p[0].1) * outside(p)).fold(0.0, f64::max),
        Take::Sum => spans().map(rain).sum::<f64>() + if rows[0].0 >= now - window { rows[0].2 } else { 0.0 },
    };
    // Rain that counts whole against `clear` raises an alert only by the share that truly fell in the window.
    let doubtful = |pair: &[Row]| {
        period.map_or(0.0, |period| pair[1].2 * (now - window - (pair[1].0 - period)).max(0.0) / period)
    };
    let sure = figure - spans().filter(|it| rule.take == Take::Sum && is_gap(it)).map(doubtful).sum::<f64>();
    let start = now - rule.window_ms as f64;
    let is_whole = rows[0].0 <= start && !spans().any(|pair| pair[1].0 > start && is_hole(pair));
    let follows_on = rows.windows(2).last().is_some_and(|pair| !is_hole(pair));
    let is_down = is_whole && figure - 1e-7 <= rule.clear().0 as f64 / 1e6;
    *down_since = down_since.filter(|_| follows_on).or(Some(now)).filter(|_| is_down);
    match *down_since {
        _ if sure - 1e-7 > rule.above.0 as f64 / 1e6 => Alert,
        Some(since) if now - since >= rule.hold_ms as f64 => Clear,
        _ if follows_on => was,
        _ => was.max(Unknown),
    }
}

/// Whether a gauge with these readings is in doubt at this log time, however low they are.
fn is_silent(rows: &[Row], is_paced: bool, now: u64) -> bool {
    let due = if is_paced && rows.len() > 2 { paced_ms(rows) } else { 1_200_000 };
    let is_back = rows.windows(2).last().is_some_and(|it| logged(&it[1]) - logged(&it[0]) > due + 60_000);
    is_back || is_overdue(rows, is_paced, now)
}

fn logged(row: &Row) -> u64 {
    row.0 as u64 / 1_000 * 1_000
}

fn is_overdue(rows: &[Row], is_paced: bool, now: u64) -> bool {
    let most = if is_paced { paced_ms(rows) } else { 1_200_000 };
    rows.last().is_none_or(|last| now > logged(last) + most)
}

/// The same rows, with a gap before each that comes too long after the last for the gauge's pace.
fn mark_holes(rows: &[Row]) -> Vec<Row> {
    let step = |at: usize| (rows[at].0 - rows[at - 1].0) as u64;
    let is_late = |at: usize| match at {
        0 | 1 => false,
        2 => step(1).max(step(2)) > paced_ms(&rows[..3]),
        _ => step(at) > paced_ms(&rows[..at]),
    };
    (0..).zip(rows).map(|(at, it)| (it.0, it.1, it.2, [it.3[0], is_late(at)])).collect()
}

fn paced_ms(rows: &[Row]) -> u64 {
    let mut pauses =
        Vec::from_iter(rows.windows(2).rev().take(16).map(|pair| (pair[1].0 - pair[0].0) as u64));
    pauses.sort_unstable();
    pauses.iter().nth_back(1).map_or(60_000, |pause| 2 * pause + 30_000).min(1_200_000)
}

fn true_period(seed: u64) -> f64 {
    [2e3, 6e4, 9e5, 9e5, 9.05e5, 9.16e5][seed as usize / 4 % 6]
}

/// Tidal, flashy, slow or flapping; every 2 s to every 15 minutes; on time, late or with gaps.
fn river(rng: &mut StdRng, seed: u64) -> Vec<Row> {
    let (every, is_gappy) = (true_period(seed), seed / 24 % 2 == 1);
    let (mut time, mut surge, phase) = (1e12, 0.0, rng.random::<f64>() * 0.5);
    let row = |step: u32| {
        let missed = if is_gappy && rng.random_bool(0.02) { rng.random_range(1..5) } else { 0 };
        time += (every * (f64::from(1 + missed) + rng.random::<f64>() * 0.1 * f64::from(is_gappy))).round();
        surge = surge * 0.95 + if rng.random_bool(0.01) { rng.random_range(0.0..3.0) } else { 0.0 };
        let tide = 2.4 + 0.9 * (time / 7.1e6 + phase).sin();
        let level = [tide, 1.0 + surge, 1.0 + f64::from(step) / 700.0, rng.random_range(2.2..3.2)];
        let thousandths = |value: f64| (value * 1e3).round() / 1e3;
        (time, thousandths(level[seed as usize % 4]), thousandths(surge * every / 1e5), [missed == 1, false])
    };
    (0..2_000).map(row).collect()
}

/// Only gauges in doubt can keep an agreement from its all-clear, which then must not come.
fn note(it: &tidewatch_rules::Alert, stood: &mut Vec<Moment>, was_in_doubt: bool, seed: u64) {
    if it.is_all_clear() {
        assert_eq!(std::mem::take(stood), it.clears, "{seed}: an alert is left without an all-clear");
    } else {
        assert!(stood.is_empty() || it.gauge.is_none() && was_in_doubt, "{seed}: {it:?} follows {stood:?}");
        stood.push(it.at);
    }
}

fn payloads(sensor: SensorId, (time, level, rain, [is_gap, _]): Row) -> Vec<Payload> {
    let values = [format!("level={level}"), format!("rain={rain}")].map(|it| it.parse().expect("a value"));
    let reading = Reading { sensor, number: 2, time_ms: time as u64, measurements: values.into() };
    let gap = is_gap.then_some(Payload::Gap(Gap { sensor, from: 1, to: 1 }));
    gap.into_iter().chain([Payload::Reading(reading)]).collect()
}

/// Each row's gauge, and how many rows that has given with it.
fn in_order(rivers: &[Vec<Row>; 4]) -> Vec<(usize, usize)> {
    let mut log = Vec::from_iter((0..4).flat_map(|gauge| (1..=2_000).map(move |count| (gauge, count))));
    log.sort_by_key(|&(gauge, count)| rivers[gauge][count - 1].0 as u64);
    log
}

/// Those of one row, once log time has moved on.
fn documents(watch: &mut Watch, index: u64, sensor: SensorId, row: Row) -> Vec<tidewatch_rules::Alert> {
    let (payloads, logged) = (payloads(sensor, row), log_time(row.0 as u64));
    let records = payloads.iter().map(|payload| Record { index, logged, payload });
    let mut alerts = Vec::from_iter(records.flat_map(|record| watch.take(record)));
    alerts.extend(watch.pass(log_time(row.0 as u64 + 5_000)));
    alerts
}

fn tally(rule: &Rule, vote: impl Fn(usize) -> Answer) -> Answer {
    let mut votes = Vec::from_iter(rule.gauges.keys().map(|id| vote(id.index())));
    votes.sort();
    votes[votes.len() - rule.agree.unwrap_or(1)]
}

fn example(is_paced: bool, has_hold: bool) -> Rules {
    let limit = if is_paced { "" } else { "silent_after = '20m'" };
    let start = format!("[[rule]]\n{limit}\n{}", if has_hold { "hold = '40m'" } else { "" });
    let rules = include_str!("../../../examples/rules.toml").replace("[[rule]]", &start);
    Rules::from_toml(&rules, &Valley::new([1; 32], 4, 4).expect("a valley").roster).expect("sound rules")
}

/// Where the rules fall short of the simple implementation.
#[derive(Default)]
struct Misses {
    /// Answers of `unknown` where a sum is too much only with rain that fell before its window.
    answers: u32,
    /// Alerts of an agreement whose last has had no all-clear.
    second_alerts: u32,
}

#[test]
fn the_rules_agree_with_a_simple_implementation() {
    assert!(compare(true, true).second_alerts <= 33);
}

#[test]
fn the_rules_agree_with_a_simple_implementation_under_a_silent_after() {
    assert!(compare(false, true).second_alerts <= 29);
}

#[test]
#[should_panic(expected = "have no alert")]
fn known_issue_rain_that_follows_a_gap_counts_whole_toward_an_alert() {
    let Misses { answers, .. } = compare(true, false);
    assert!(answers <= 236 && compare(false, false).answers <= 236, "it has got worse");
    assert_eq!(answers, 0, "so many answers have no alert");
}

#[test]
#[should_panic(expected = "with no all-clear")]
fn known_issue_an_agreements_alerts_and_all_clears_take_turns() {
    assert_eq!(compare(true, true).second_alerts, 0, "so many alerts follow another with no all-clear");
}

/// Buckets let a window reach back by a sixtieth more, so the answer must lie between those for the two lengths.
/// If the simple one `knows_period`, it is told over how long each row's rain truly fell, which the rules are not.
#[cfg(test)]
fn compare(is_paced: bool, knows_period: bool) -> Misses {
    let (mut seen, mut inexact, mut misses) = ([[0; 3]; 4], 0, Misses::default());
    for seed in 0..96 {
        let (rules, rng) = (example(is_paced, seed >= 48), &mut StdRng::seed_from_u64(seed));
        let (rivers, period) = ([(); 4].map(|()| river(rng, seed)), knows_period.then(|| true_period(seed)));
        let with_holes = rivers.each_ref().map(|rows| if is_paced { mark_holes(rows) } else { rows.clone() });
        let mut watches = Vec::from_iter(rules.rules.iter().map(|rule| Watch::new(rule.clone(), 0)));
        let (mut heard, mut raised) = ([0; 4], BTreeMap::<_, Vec<_>>::new());
        let (mut simple, mut answers) = ([[[(Unknown, None); 4]; 2]; 4], [Unknown; 4]);
        // Whether the simple rule has been unknown since its last alert, and never clear.
        let mut doubted = [None; 4];
        for (index, (gauge, count)) in (0..).zip(in_order(&rivers)) {
            let row @ (time, level, ..) = rivers[gauge][count - 1];
            heard[gauge] = count;
            let is_agreed =
                raised.iter().any(|((_, gauge), at): (&(_, Option<_>), _)| gauge.is_none() && !at.is_empty());
            let was_lost =
                is_overdue(&rivers[gauge][..count - 1], is_paced, logged(&rivers[gauge][count - 1]));
            let (mut begins, now) = ([false; 4], log_time(time as u64));
            for (place, watch) in watches.iter_mut().enumerate() {
                for it in documents(watch, index, SensorId(gauge as u32), row) {
                    let stood = raised.entry((place, it.gauge)).or_default();
                    misses.second_alerts += u32::from(!it.is_all_clear() && !stood.is_empty());
                    note(&it, stood, doubted[place].take_if(|_| !it.is_all_clear()) == Some(true), seed);
                    begins[place] |= !it.is_all_clear();
                }
            }
            let silent =
                [0, 1, 2, 3].map(|id| is_silent(&rivers[id][..heard[id]], is_paced, now.unix_ms().unwrap()));
            for (place, rule) in rules.rules.iter().enumerate() {
                let [least, most] = [0, 1].map(|longer| {
                    let window = (rule.window_ms * (60 + longer as i64) / 60) as f64;
                    let (state, down_since) = &mut simple[place][longer][gauge];
                    if rule.agree.is_some() && is_agreed && was_lost {
                        *state = (*state).max(Unknown);
                    }
                    *state = simply(rule, period, window, &with_holes[gauge][..count], *state, down_since);
                    let vote = |id: usize| {
                        let is_doubted = silent[id] || is_paced && rule.window_ms > 0 && heard[id] < 3;
                        simple[place][longer][id].0.max([Clear, Unknown][usize::from(is_doubted)])
                    };
                    tally(rule, vote)
                });
                if least != Alert {
                    doubted[place] = Some(doubted[place] != Some(false) && most != Clear);
                }
                let answer = watches[place].state(now).answer;
                let may_miss = !knows_period && rule.take == Take::Sum && least == Alert;
                let allowed = if may_miss { Unknown } else { least }..=most;
                assert!(allowed.contains(&answer), "{seed}, {} at {index}: {answer:?}", rule.name);
                misses.answers += u32::from(answer < least);
                let stands = raised.iter().any(|((rule, _), at)| *rule == place && !at.is_empty());
                assert!(
                    answer == Unknown || stands == (answer == Alert),
                    "{seed}: {} says {answer:?} at {index}, after {level} m at gauge {gauge}",
                    rule.name
                );
                let was = std::mem::replace(&mut answers[place], answer);
                let has_begun = answer == Alert && was != Alert;
                let is_another_gauges = begins[place] && rule.agree.is_none();
                assert!(begins[place] == has_begun || is_another_gauges, "{seed} at {index}");
                seen[place][answer as usize] += 1;
                inexact += u32::from(answer != least);
            }
        }
    }
    assert!(seen.as_flattened().iter().all(|count| *count > 1_000) && inexact < 3_000, "{seen:?}, {inexact}");
    misses
}

/// Two followers read one gauge. One's log has each reading once. The other's also has parts of the history again.
#[test]
fn history_that_is_sent_again_never_clears_what_holds() {
    let roster = Valley::new([1; 32], 4, 4).unwrap().roster;
    let takes =
        ["above = 2", "above = 1.5\ntake = 'rise'\nwindow = '30m'", "above = 9\ntake = 'sum'\nwindow = '1h'"];
    let mut floods = 0;
    for seed in 0..3_000 {
        let (take, hold) = (takes[seed % 3], ["", "hold = '25m'"][seed / 3 % 2]);
        let rule = format!("name = 'r'\ngauges = {{ gauge-0 = 0 }}\nkind = 'level'\n{take}\n{hold}");
        let rules = Rules::from_toml(&format!("sender = 'a@b'\n[[rule]]\n{rule}"), &roster).unwrap();
        let (rng, mut history) = (&mut StdRng::seed_from_u64(seed as u64), Vec::new());
        let [mut once, mut again] = [(); 2].map(|()| Watch::new(rules.rules[0].clone(), 0));
        let (mut now_ms, mut index) = (1_000_000_000_000, 0);
        for _ in 0..40 {
            now_ms += 60_000 * rng.random_range(3..=16);
            let level = format!("level={}", [0, 0, 1, 1, 1, 2, 2, 4][rng.random_range(0..8)]);
            let measurements = vec![level.parse().unwrap()];
            let reading = Reading { sensor: SensorId(0), number: 1, time_ms: now_ms, measurements };
            history.push(Payload::Reading(reading));
            let (newest, logged) = (history.len() - 1, log_time(now_ms));
            once.take(Record { index, logged, payload: &history[newest] });
            let holds = once.state(logged).answer == Alert;
            let from = if rng.random_bool(0.15) { rng.random_range(0..=newest) } else { newest + 1 };
            for place in [newest].into_iter().chain((from..=newest).filter(|_| rng.random_bool(0.7))) {
                again.take(Record { index, logged, payload: &history[place] });
                let all_clears = again.pass(log_time(now_ms + 5_000));
                assert!(!holds || all_clears.is_empty(), "{seed}: an all-clear at {index}");
                assert!(!holds || again.state(logged).answer != Clear, "{seed}: clear at {index}");
                index += 1;
            }
            floods += u32::from(holds);
        }
    }
    assert!(floods > 20_000, "{floods}");
}

/// Gauges may stay high for longer, since a rough window takes longer to show that they are down.
#[test]
fn rough_rules_are_clear_only_when_the_true_ones_are_and_alert_only_when_those_do() {
    let mut counts = [[0; 3]; 3];
    for (seed, buckets) in (0..48).flat_map(|seed| [(seed, 2), (seed, 15)]) {
        let rows = river(&mut StdRng::seed_from_u64(seed), seed);
        for rule in &example(true, false).rules[..3] {
            let (mut watches, mut was) =
                ([rule.clone(), rule.roughly(buckets)].map(|it| Watch::new(it, 0)), Unknown);
            for (index, row) in (0..).zip(&rows) {
                let [exact, rough] = watches.each_mut().map(|watch| {
                    for payload in &payloads(SensorId(0), *row) {
                        watch.take(Record { index, logged: log_time(row.0 as u64), payload });
                    }
                    watch.answer_for(SensorId(0))
                });
                let may_differ = rough == Unknown || rough == Alert && was == Alert;
                assert!(rough == exact || may_differ, "{seed}, {} at {index}: {rough:?}", rule.name);
                counts[exact as usize][rough as usize] += 1;
                was = rough;
            }
        }
    }
    for answer in [Clear, Alert].map(|it| it as usize) {
        assert!(counts[answer][answer] > 10_000.max(9 * counts[answer][Unknown as usize]), "{counts:?}");
    }
}
