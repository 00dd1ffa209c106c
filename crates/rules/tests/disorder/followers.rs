//! Followers that have seen different parts of one log.

use tidewatch_proof::Valley;
use tidewatch_rules::{Alert, Answer, Record, Rule, Rules, Watch};

use crate::common::answer_on_trust;
use crate::world::Clock::{Coarse, MonthAhead, Right, SetBack, SetRight, Wild};
use crate::world::{Event, Logger, Terms, Truth, world};
use crate::{LOGGERS, seeds};

fn take(watch: &mut Watch, index: usize, event: &Event) -> Vec<Alert> {
    watch.take(Record { index: index as u64, logged: event.time(0), payload: &event.payload() })
}

#[test]
fn a_follower_that_sees_no_marks_writes_the_same_documents() {
    let roster = Valley::new([1; 32], 4, 4).unwrap().roster;
    for seed in seeds() {
        let (terms, log) = world(seed, Wild, Logger::History);
        let rule = Rules::from_toml(&terms.file(), &roster).unwrap().rules.remove(0);
        let [full, light] = [true, false].map(|sees_marks| {
            let (mut watch, mut alerts) = (Watch::new(rule.clone(), 0), Vec::new());
            for (index, event) in log.iter().enumerate() {
                if sees_marks && index > 0 && log[index - 1].now < event.now {
                    alerts
                        .extend([-10, -5, 0].into_iter().flat_map(|seconds| watch.pass(event.time(seconds))));
                    watch.logged_by(index as u64, event.time(0));
                }
                alerts.extend(take(&mut watch, index, event));
            }
            alerts
        });
        assert_eq!(full, light, "seed {seed}");
    }
}

fn worlds() -> impl Iterator<Item = (String, Rule, Terms, Vec<Event>)> {
    let roster = Valley::new([1; 32], 4, 4).expect("a sound valley").roster;
    let kinds =
        [Right, Coarse, SetBack, SetRight, MonthAhead, Wild].map(|it| LOGGERS.map(|logger| (it, logger)));
    let all = seeds().flat_map(move |seed| kinds.concat().into_iter().map(move |it| (seed, it)));
    all.map(move |(seed, (clock, logger))| {
        let (terms, mut log) = world(seed, clock, logger);
        log.truncate(400);
        let rule = Rules::from_toml(&terms.file(), &roster).expect("a sound rule").rules.remove(0);
        (format!("{clock:?}, {logger:?}, seed {seed}"), rule, terms, log)
    })
}

#[test]
fn a_watch_that_goes_through_snapshots_differs_in_nothing() {
    for (name, rule, _, log) in worlds() {
        let [mut steady, mut restarted] = [(); 2].map(|()| Watch::new(rule.clone(), 0));
        for (index, event) in log.iter().enumerate() {
            if index % 37 == 11 {
                let mut snapshot = Vec::new();
                restarted.snapshot(&mut snapshot).unwrap();
                restarted = Watch::restore(std::slice::from_ref(&rule), &mut &snapshot[..]).unwrap().unwrap();
            }
            let [expected, found] = [&mut steady, &mut restarted]
                .map(|it| (take(it, index, event), it.state(event.time(0)).answer));
            assert_eq!(expected, found, "{name}, index {index}");
        }
    }
}

#[test]
fn a_watch_that_takes_over_is_never_clear_in_a_flood() {
    let mut faults = Vec::new();
    for (name, rule, terms, log) in worlds() {
        // To one that has read nothing, an old reading that a wrong clock has given the present time is a new one.
        let is_ever_ahead = log.iter().any(|it| it.dated > it.now);
        for reach_ms in [rule.reach_ms()].into_iter().chain((!is_ever_ahead).then_some(-1)) {
            let (mut watch, mut truth) = (Watch::new(rule.clone(), 0), Truth::default());
            for (index, event) in log.iter().enumerate() {
                if index % 37 == 11 {
                    let from =
                        log[..index].partition_point(|it| 60_000 * (log[index - 1].now - it.now) > reach_ms);
                    let told =
                        std::mem::replace(&mut watch, Watch::new(rule.clone(), from as u64)).standing();
                    (from..index).for_each(|again| _ = take(&mut watch, again, &log[again]));
                    watch.take_over(told);
                }
                take(&mut watch, index, event);
                let (holds, answer) = (truth.take(&terms, event), answer_on_trust(&watch, event.time(0)));
                let least = if reach_ms > 0 && name.starts_with("Right, Once") {
                    Answer::Alert
                } else {
                    Answer::Unknown
                };
                faults.extend(
                    (holds && answer < least)
                        .then(|| format!("{name}, reach {reach_ms}, index {index}: {answer:?}")),
                );
            }
        }
    }
    assert!(faults.is_empty(), "{} faults: {:#?}", faults.len(), &faults[..faults.len().min(30)]);
}

/// If this fails, step `SNAPSHOT_KIND`, so that no follower misreads the cache of the release before.
#[test]
fn the_layout_of_a_snapshot_is_as_it_was() {
    let (roster, mut snapshots) = (Valley::new([1; 32], 4, 4).unwrap().roster, Vec::new());
    for seed in 0..5 {
        let (terms, log) = world(seed, Wild, Logger::History);
        let mut watch = Watch::new(Rules::from_toml(&terms.file(), &roster).unwrap().rules.remove(0), 0);
        for (index, event) in log.iter().enumerate().take(60) {
            take(&mut watch, index, event);
            watch.clone().snapshot(&mut snapshots).unwrap();
        }
    }
    let digest = snapshots.iter().fold(0u64, |sum, byte| sum.wrapping_mul(31).wrapping_add(u64::from(*byte)));
    assert_eq!(digest, 14_384_539_404_608_241_404);
}
