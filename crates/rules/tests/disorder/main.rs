//! A search for wrong answers under wrong clocks and repeated readings, against a model of what truly happened.
//!
//! `TIDEWATCH_WORLDS=2000 cargo test -p tidewatch-rules --test disorder -- --nocapture` searches 72,000 worlds, from the
//! seed in `TIDEWATCH_FIRST_WORLD`.

#[path = "../common/mod.rs"]
mod common;
mod followers;
mod world;

use std::collections::BTreeMap;

use rand::prelude::*;
use tidewatch_proof::{LogTime, Payload, Reading, SensorId, Valley};
use tidewatch_rules::Answer::{Alert, Clear};
use tidewatch_rules::{Answer, Record, Rules, Watch};

use self::world::{Clock, Event, Logger, Truth, world, world_at_any_pace};

const LOGGERS: [Logger; 3] = [Logger::Once, Logger::History, Logger::Overlap];

fn seeds() -> std::ops::Range<u64> {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().expect("a number"));
    let first = number("TIDEWATCH_FIRST_WORLD", 0);
    first..first + number("TIDEWATCH_WORLDS", 150)
}

/// The entries that are logged together. An outage holds them back for up to two hours.
fn uploads<'a>(log: &'a [Event], has_outages: bool, rng: &mut StdRng) -> Vec<&'a [Event]> {
    let mut until = 0;
    let is_last = |event: &Event| {
        if has_outages && until == 0 && !event.is_copy && rng.random_bool(0.02) {
            until = event.now + rng.random_range(5..120);
        }
        until = if event.now < until { until } else { 0 };
        until == 0
    };
    log.split_inclusive(is_last).collect()
}

/// Whether no alert stands once each gauge has gone on for five hours with its last reading, by its own clock and in order.
fn is_ended_by_calm_hours(mut watch: Watch, log: &[Event], mut index: u64, step: i64) -> bool {
    let last =
        Vec::from_iter((0..3).filter_map(|gauge| log.iter().rfind(|it| it.gauge == gauge && !it.is_copy)));
    for now in (1..=300 / step).map(|nth| log[log.len() - 1].now + step * nth) {
        for mut event in last.iter().map(|it| **it) {
            (event.dated, event.now) = (event.dated + now - event.now, now);
            watch.take(Record { index, logged: event.time(0), payload: &event.payload() });
            index += 1;
        }
    }
    watch.standing().raised.is_empty()
}

/// How often the rules were right, which is not always.
#[derive(Debug, Default)]
struct Tally {
    /// The answers `clear`, `unknown` and `alert`, when the river was calm and when it was in flood.
    calm: [u64; 3],
    flood: [u64; 3],
    floods: u64,
    /// Floods in which no answer was `alert`.
    missed: u64,
    /// Times that the answer became `alert`, and those at which the rule had not held since the last other answer.
    alerts: u64,
    false_alerts: u64,
    /// Whether the rule held and the answer was `alert` last time, and whether this flood has had that answer.
    last: (bool, bool, bool),
}

impl Tally {
    /// `has_held` is whether the rule held at any time in the last upload, and `holds` at its end.
    fn take(&mut self, has_held: bool, holds: bool, answer: Answer) {
        let ((held, was_alert, was_told), is_alert) = (self.last, answer == Alert);
        (if holds { &mut self.flood } else { &mut self.calm })[answer as usize] += 1;
        self.floods += u64::from(holds && !held);
        self.missed += u64::from(held && !holds && !was_told);
        self.alerts += u64::from(is_alert && !was_alert);
        self.false_alerts += u64::from(is_alert && !was_alert && !has_held);
        self.last = (holds, is_alert, holds && (was_told || is_alert));
    }
}

fn search(clock: Clock) {
    search_at_any_pace(clock, false);
}

fn search_at_any_pace(clock: Clock, is_periodic: bool) {
    let mut rosters = BTreeMap::new();
    let (mut faults, mut tallies) = (Vec::new(), [Tally::default(), Tally::default()]);
    let kinds = LOGGERS.map(|logger| [(logger, false), (logger, true)]).concat();
    for (seed, (logger, has_outages)) in seeds().flat_map(|seed| kinds.iter().map(move |it| (seed, *it))) {
        let ((terms, log), rng) =
            (world_at_any_pace(seed, clock, logger, is_periodic), &mut StdRng::seed_from_u64(seed));
        let roster = rosters.entry(terms.period).or_insert_with(|| {
            let period_s = terms.period.and_then(|minutes| (60 * minutes as u32).try_into().ok());
            let valley = Valley::with([1; 32], 4, 4, |file| {
                file.sensors.iter_mut().for_each(|it| it.period_s = period_s)
            });
            valley.expect("a sound valley").roster
        });
        let rule = Rules::from_toml(&terms.file(), roster).expect("a sound rule").rules.remove(0);
        let (mut watch, mut truth) = (Watch::new(rule, 0), Truth::default());
        let (mut answer, mut stands, mut index) = (Clear, false, 0);
        let mut check = |is_right: bool, index, what| {
            let place = || format!("{logger:?}, outages {has_outages}, seed {seed}, index {index}: {what}");
            faults.extend((!is_right).then(place));
        };
        let mut is_told = false;
        let mut uploads = uploads(&log, has_outages, rng).into_iter().peekable();
        while let Some(upload) = uploads.next() {
            let held = Vec::from_iter(upload.iter().map(|event| truth.take(&terms, event)));
            let holds = held[held.len() - 1];
            let (last, mut upload, mut alerts) = (upload[upload.len() - 1], upload.to_vec(), Vec::new());
            match seed / 5 % 3 {
                1 => upload.reverse(),
                2 => upload.shuffle(rng),
                _ => {}
            }
            // Log time is up to 10 s behind, and a follower's bound on the present 5 s ahead.
            let logged = last.time(-5 * (last.now % 3));
            for event in upload {
                alerts.extend(watch.take(Record { index, logged, payload: &event.payload() }));
                index += 1;
            }
            if uploads.peek().is_none_or(|next| next[next.len() - 1].now > last.now) {
                alerts.extend(watch.pass(last.time(5)));
            }
            let is_raised = alerts.iter().any(|it| !it.is_all_clear());
            let is_exact = clock == Clock::Right && !has_outages;
            check(!(is_exact && holds && is_told && is_raised), index, "two alerts for one flood");
            is_told = holds && (is_told || is_raised);
            stands = alerts.last().map_or(stands, |it| !it.is_all_clear());
            answer = common::answer_on_trust(&watch, last.time(5));
            check(!holds || answer != Clear, index, "clear in a flood");
            check(!holds || stands || alerts.is_empty(), index, "an all-clear in a flood");
            check(answer != Alert || stands, index, "an alert with no document");
            check(
                !holds || answer == Alert || clock != Clock::Right || has_outages,
                index,
                "a flood with no alert",
            );
            tallies[usize::from(has_outages)].take(held.contains(&true), holds, answer);
        }
        tallies[usize::from(has_outages)].last = Default::default();
        // A clock that stays behind makes every reading look old.
        check(answer == Clear || clock == Clock::SetBack || has_outages, index, "never clear");
        check(!stands || has_outages, index, "no all-clear");
        check(
            is_ended_by_calm_hours(watch, &log, index, terms.period.unwrap_or(10)),
            index,
            "no all-clear after the last outage",
        );
    }
    println!("{clock:?}: {:?}\n{clock:?} with outages: {:?}", tallies[0], tallies[1]);
    assert!(faults.is_empty(), "{} faults: {:#?}", faults.len(), &faults[..faults.len().min(12)]);
    assert!(tallies[0].flood[Alert as usize] > 20 * seeds().count() as u64);
}

#[test]
fn a_right_clock_gives_every_flood_its_alert_and_none_an_all_clear() {
    search(Clock::Right);
}

#[test]
fn a_coarse_clock_opens_no_gate_in_a_flood() {
    search(Clock::Coarse);
}

#[test]
fn a_clock_that_is_set_back_opens_no_gate_in_a_flood() {
    search(Clock::SetBack);
}

#[test]
fn a_clock_that_is_set_right_opens_no_gate_in_a_flood() {
    search(Clock::SetRight);
}

#[test]
fn a_clock_that_was_a_month_ahead_opens_no_gate_in_a_flood() {
    search(Clock::MonthAhead);
}

#[test]
fn wild_timestamps_open_no_gate_in_a_flood() {
    search(Clock::Wild);
}

/// A clock that is coarser than its gauge's period belies that period, so it is left out.
#[test]
fn no_clock_opens_a_gate_in_a_flood_if_its_gauge_keeps_to_a_stated_period() {
    for clock in [Clock::Right, Clock::SetBack, Clock::SetRight, Clock::MonthAhead, Clock::Wild] {
        search_at_any_pace(clock, true);
    }
}

/// Whoever has a gauge's key can give any times and values.
#[test]
fn no_times_or_values_crash_the_rules() {
    let roster = Valley::new([1; 32], 4, 4).unwrap().roster;
    for seed in seeds().take(60) {
        let file = world(seed, Clock::Right, Logger::Once).0.file() + "\nvalid = [-inf, inf]";
        let mut watch = Watch::new(Rules::from_toml(&file, &roster).unwrap().rules.remove(0), seed % 2);
        let (rng, mut time_ms, mut stands) = (&mut StdRng::seed_from_u64(seed), 0u64, Vec::new());
        for index in 0..1_500 {
            time_ms = match rng.random_range(0..200) {
                0 => [0, u64::MAX - 3_000_000, rng.random()][rng.random_range(0..3)],
                1..=4 => time_ms.saturating_sub(10_000 << rng.random_range(0..14)),
                _ => time_ms.saturating_add(10_000 * rng.random_range(0..9)),
            };
            let values = ["0", "0", "0", "1", "-1", "3", "2147483647e127", "-2147483648e127"];
            let value = values[rng.random_range(0..[4, 8][seed as usize / 5 % 2])];
            let measurements = vec![format!("level={value}").parse().unwrap()];
            let payload =
                &Payload::Reading(Reading { sensor: SensorId(0), number: 1, time_ms, measurements });
            let seconds = [0, 60 * index, LogTime::SECONDS_MAX, index][index as usize / 400];
            let logged = LogTime::new((index / 1_200) as u16, seconds).unwrap_or_default();
            for alert in watch.take(Record { index, logged, payload }) {
                if alert.is_all_clear() {
                    assert_eq!(alert.clears, std::mem::take(&mut stands), "it ends the alerts that stand");
                } else {
                    stands.drain(..stands.len().saturating_sub(63));
                    stands.push(alert.at);
                }
            }
        }
    }
}
