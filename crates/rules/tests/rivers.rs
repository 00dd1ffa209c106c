//! The example's rules on generated rivers, against a second implementation that keeps every reading.

mod common;

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewatch_proof::{Gap, LogTime, Payload, Reading, SensorId, Valley};
use tidewatch_rules::Answer::{self, Alert, Clear, Unknown};
use tidewatch_rules::{Moment, Record, Rule, Rules, Take, Watch};

/// A reading's time in milliseconds, its level, its rain, and whether the gauge has signed a gap just before.
type Row = (f64, f64, f64, bool);

fn log_time(time_ms: u64) -> LogTime {
    LogTime::new(0, time_ms / 1_000).expect("a time")
}

/// How long after a reading the next is missing. A gauge without a period has a `silent_after` of 20 minutes.
fn limit(period: Option<f64>) -> f64 {
    period.map_or(1.2e6, |period| (2.0 * period + 3e4).min((period + period / 3.0).floor().max(1.2e6)))
}

/// One gauge's state after its newest reading, for a window of `window` milliseconds, which is `gain` longer for being low.
/// `down_since` is for being low, and for having fallen.
fn simply(
    rule: &Rule,
    period: Option<f64>,
    (window, gain): (f64, f64),
    rows: &[Row],
    was: Answer,
    down_since: &mut [Option<f64>; 2],
) -> Answer {
    let (last, (now, level, ..)) = (rows.len() - 1, rows[rows.len() - 1]);
    let step_max = period.filter(|_| rule.take == Take::Sum).map_or(limit(period), |it| 1.5 * it);
    let step = |at: usize| if at == 0 { f64::INFINITY } else { rows[at].0 - rows[at - 1].0 };
    let is_hole = |at: usize| rows[at].3 || step(at) > step_max;
    let breaks_fall =
        |at: usize| at == 0 || rows[at].3 || is_hole(at) && (at == 1 || step(at - 1) <= step_max);
    let inside = |window: f64| (0..=last).rev().take_while(move |at| rows[*at].0 >= now - window);
    let figure_over = |window: f64| {
        let outside = |at: usize, span: f64| ((now - window - (rows[at].0 - span)) / span).max(0.0);
        let rain = |at: usize| {
            let span = if is_hole(at) { period } else { Some(step(at)) };
            rows[at].2 * (1.0 - span.map_or(0.0, |span| outside(at, span)))
        };
        let rise = |at: usize| level - rows[at - 1].1 - (rows[at].1 - rows[at - 1].1) * outside(at, step(at));
        match rule.take {
            Take::Latest | Take::Silence => level,
            Take::Rise => inside(window).filter(|at| *at > 0).map(rise).fold(0.0, f64::max),
            Take::Sum => inside(window).map(rain).sum(),
        }
    };
    let hole = inside(window + gain).find(|at| is_hole(*at)).map(|at| now - rows[at].0);
    let covered = hole.filter(|it| *it >= rule.window_ms as f64 && *it > 0.0);
    let stretch = covered.map_or(1.0, |covered| ((rule.window_ms as f64 + gain) / covered).max(1.0));
    let (figure, above) = (figure_over(window) - 1e-7, rule.limits(SensorId(0)).above.0 as f64 / 1e6);
    let most = figure.max(figure_over(window + gain) * stretch - 1e-6);
    let is_held = |breaks: &dyn Fn(usize) -> bool, figure: f64, since: &mut Option<f64>| {
        let is_whole = !inside(window).any(|at| rows[at].0 > now - rule.window_ms as f64 && breaks(at));
        let is_down = is_whole && figure <= rule.limits(SensorId(0)).clear.0 as f64 / 1e6;
        *since = since.filter(|_| !breaks(last)).or(Some(now)).filter(|_| is_down);
        since.is_some_and(|since| now - since >= rule.hold_ms as f64)
    };
    match [is_held(&is_hole, most, &mut down_since[0]), is_held(&breaks_fall, figure, &mut down_since[1])] {
        _ if figure > above => Alert,
        _ if rows[last].3 => was.max(Unknown),
        [true, _] => Clear,
        [_, true] if was != Clear => Unknown,
        _ if is_hole(last) || most > above => was.max(Unknown),
        _ => was,
    }
}

/// Whether a gauge with these readings is in doubt at this log time, however low they are.
fn is_silent(rows: &[Row], period: Option<f64>, now: f64) -> bool {
    let is_back =
        rows.windows(2).last().is_some_and(|it| logged(&it[1]) - logged(&it[0]) > limit(period) + 6e4);
    is_back || is_overdue(rows, period, now)
}

fn logged(row: &Row) -> f64 {
    (row.0 / 1e3).floor() * 1e3
}

fn is_overdue(rows: &[Row], period: Option<f64>, now: f64) -> bool {
    rows.last().is_none_or(|last| now > logged(last) + limit(period))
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
        (time, thousandths(level[seed as usize % 4]), thousandths(surge * every / 1e5), missed == 1)
    };
    (0..2_000).map(row).collect()
}

/// Alerts and all-clears take turns. Only doubt can keep back an all-clear, and a further flood then updates the alert.
fn note(it: &tidewatch_rules::Alert, stood: &mut Vec<Moment>, was_in_doubt: bool, seed: u64) {
    if it.is_all_clear() {
        assert_eq!(std::mem::take(stood), it.clears, "{seed}: an alert is left without an all-clear");
    } else {
        assert!(
            it.updates == *stood && (stood.is_empty() || was_in_doubt),
            "{seed}: {it:?} follows {stood:?}"
        );
        stood.push(it.at);
    }
}

fn payloads(sensor: SensorId, (time, level, rain, is_gap): Row) -> Vec<Payload> {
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

fn example(period: Option<f64>, has_hold: bool) -> Rules {
    let limit = if period.is_some() { "" } else { "silent_after = '20m'" };
    let start = format!("[[rule]]\n{limit}\n{}", if has_hold { "hold = '40m'" } else { "" });
    let rules = include_str!("../../../examples/rules.toml").replace("[[rule]]", &start);
    let period_s = period.and_then(|ms| ((ms / 1e3) as u32).try_into().ok());
    let valley =
        Valley::with([1; 32], 4, 4, |file| file.sensors.iter_mut().for_each(|it| it.period_s = period_s));
    Rules::from_toml(&rules, &valley.expect("a valley").roster).expect("sound rules")
}

#[test]
fn the_rules_agree_with_a_simple_implementation() {
    assert!(compare(true) > 0, "no flood came before the last had its all-clear");
}

#[test]
fn the_rules_agree_with_a_simple_implementation_under_a_silent_after() {
    assert!(compare(false) > 0, "no flood came before the last had its all-clear");
}

/// Buckets let a window reach back by a sixtieth more, so the answer must lie between those for the two lengths.
/// Returns the number of updates.
#[cfg(test)]
fn compare(has_period: bool) -> u32 {
    let (mut seen, mut inexact, mut updates) = ([[0; 3]; 4], 0, 0);
    for seed in 0..96 {
        let (period, rng) = (has_period.then(|| true_period(seed)), &mut StdRng::seed_from_u64(seed));
        let (rules, rivers) = (example(period, seed >= 48), [(); 4].map(|()| river(rng, seed)));
        let mut watches = Vec::from_iter(rules.rules.iter().map(|rule| Watch::new(rule.clone(), 0)));
        let (mut heard, mut raised) = ([0; 4], BTreeMap::<_, Vec<_>>::new());
        let (mut simple, mut answers) = ([[[(Unknown, [None; 2]); 4]; 3]; 4], [Unknown; 4]);
        // Whether the simple rule has been unknown since its last alert, and never clear.
        let mut doubted = [None; 4];
        for (index, (gauge, count)) in (0..).zip(in_order(&rivers)) {
            let row @ (time, level, ..) = rivers[gauge][count - 1];
            heard[gauge] = count;
            let is_agreed =
                raised.iter().any(|((_, gauge), at): (&(_, Option<_>), _)| gauge.is_none() && !at.is_empty());
            let was_lost = is_overdue(&rivers[gauge][..count - 1], period, logged(&rivers[gauge][count - 1]));
            let (mut begins, now) = ([false; 4], log_time(time as u64));
            for (place, watch) in watches.iter_mut().enumerate() {
                for it in documents(watch, index, SensorId(gauge as u32), row) {
                    let stood = raised.entry((place, it.gauge)).or_default();
                    updates += u32::from(!it.is_all_clear() && !stood.is_empty());
                    let was_in_doubt = doubted[place].take_if(|_| !it.is_all_clear()) == Some(true);
                    let has_fallen =
                        it.gauge.is_some() && simple[place].iter().any(|it| it[gauge].0 == Unknown);
                    note(&it, stood, has_fallen || it.gauge.is_none() && was_in_doubt, seed);
                    begins[place] |= !it.is_all_clear();
                }
            }
            let silent = [0, 1, 2, 3].map(|id| is_silent(&rivers[id][..heard[id]], period, logged(&row)));
            for (place, rule) in rules.rules.iter().enumerate() {
                // Log time has steps of 5 s, so delays shrink or grow by up to that. The third has fallen first, and is low late.
                let [least, most, _] = [0, 1, 2].map(|longer| {
                    let gain = if rule.window_ms > 0 { [5e3, 15e3, 15e3][longer] } else { 0.0 };
                    let window = ((rule.window_ms * [60, 61, 60][longer] / 60) as f64, gain);
                    let (state, down_since) = &mut simple[place][longer][gauge];
                    if rule.agree.is_some() && is_agreed && was_lost {
                        *state = (*state).max(Unknown);
                    }
                    *state = simply(rule, period, window, &rivers[gauge][..count], *state, down_since);
                    tally(rule, |id| {
                        simple[place][longer][id].0.max(if silent[id] { Unknown } else { Clear })
                    })
                });
                if least != Alert {
                    doubted[place] = Some(doubted[place] != Some(false) && most != Clear);
                }
                let answer = common::answer_on_trust(&watches[place], now);
                assert!((least..=most).contains(&answer), "{seed}, {} at {index}: {answer:?}", rule.name);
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
    updates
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
        let rule = format!(
            "name = 'r'\ngauges = {{ gauge-0 = 0 }}\nkind = 'level'\n{take}\n{hold}\nsilent_after = '20m'"
        );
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
                assert!(
                    !holds || common::answer_on_trust(&again, logged) != Clear,
                    "{seed}: clear at {index}"
                );
                index += 1;
            }
            floods += u32::from(holds);
        }
    }
    assert!(floods > 20_000, "{floods}");
}
