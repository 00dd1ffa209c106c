//! The rules on log time beside those that they replace, in the same worlds.

#[allow(dead_code)]
#[path = "../../rules/tests/disorder/world.rs"]
mod world;

use rand::prelude::*;
use tidewatch_follower::rules as old;
use tidewatch_proof::{Entry, Valley};
use tidewatch_rules::{Record, Rules, Watch};

use self::world::Clock::{self, Coarse, MonthAhead, Right, SetBack, SetRight, Wild};
use self::world::{Event, Logger, Truth, world};

const ALERT: usize = 2;

/// The floods that only the old rules alert in.
fn compare(clock: Clock, logger: Logger, has_outages: bool) -> Vec<String> {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().expect("a number"));
    let (roster, first) =
        (Valley::new([1; 32], 4, 4).expect("a valley").roster, number("TIDEWATCH_FIRST_WORLD", 0));
    let (mut lost, mut floods, mut answers, mut all_clears) =
        (Vec::new(), [[0; 2]; 2], [[[0; 3]; 2]; 2], [0; 2]);
    for seed in first..first + number("TIDEWATCH_WORLDS", 20) {
        let ((terms, log), rng) = (world(seed, clock, logger), &mut StdRng::seed_from_u64(seed));
        let rules = old::Rules::from_toml(&terms.file(), &roster).expect("a rule");
        let mut watch =
            Watch::new(Rules::from_toml(&terms.file(), &roster).expect("a rule").rules.remove(0), 0);
        let (mut memory, mut truth, mut until, mut index) = (old::Memory::default(), Truth::default(), 0, 0);
        let is_last = |event: &Event| {
            if has_outages && until == 0 && !event.is_copy && rng.random_bool(0.02) {
                until = event.now + rng.random_range(5..120);
            }
            until = if event.now < until { until } else { 0 };
            until == 0
        };
        let uploads = Vec::from_iter(log.split_inclusive(is_last));
        let (mut flood, mut is_wrong) = (None::<[bool; 2]>, [false; 2]);
        let mut was_false = false;
        for (place, upload) in uploads.iter().enumerate() {
            let holds = upload.iter().fold(false, |_, event| truth.take(&terms, event));
            let (last, mut upload, mut ends) = (upload[upload.len() - 1], upload.to_vec(), [false; 2]);
            match seed / 5 % 3 {
                1 => upload.reverse(),
                2 => upload.shuffle(rng),
                _ => {}
            }
            let (logged, now_ms) = (last.time(-5 * (last.now % 3)), last.time(0).unix_ms().expect("a time"));
            let mut alerts = Vec::new();
            for payload in &Vec::from_iter(upload.iter().map(Event::payload)) {
                let entry = Entry::new(payload, [0; 64]).expect("an entry");
                ends[0] = rules
                    .apply(&mut memory, index, &entry, now_ms)
                    .pop()
                    .map_or(ends[0], |it| it.clears.is_some());
                alerts.extend(watch.take(Record { index, logged, payload }));
                index += 1;
            }
            if uploads.get(place + 1).is_none_or(|next| next[next.len() - 1].now > last.now) {
                alerts.extend(watch.pass(last.time(5)));
            }
            ends[1] = alerts.pop().is_some_and(|it| it.is_all_clear());
            let said = [
                rules.states(&memory, now_ms)["r"].answer as usize,
                watch.state(last.time(5)).answer as usize,
            ];
            for which in 0..2 {
                answers[which][usize::from(holds)][said[which]] += 1;
                is_wrong[which] |= holds && ends[which];
                if holds {
                    flood.get_or_insert_default()[which] |= said[which] == ALERT;
                }
            }
            if let Some([before, now]) = flood.take_if(|_| !holds) {
                floods[usize::from(before)][usize::from(now)] += 1;
                if before && !now {
                    let how = if was_false { "stood already" } else { "raised" };
                    lost.push(format!(
                        "{clock:?} {logger:?} {has_outages}, {} {}, seed {seed}, to {index} {how}",
                        terms.take, terms.is_agreement
                    ));
                }
            }
            if !holds {
                was_false = said[0] == ALERT;
            }
        }
        (0..2).for_each(|which| all_clears[which] += u32::from(is_wrong[which]));
    }
    println!("{clock:?} {logger:?} {has_outages}: {:?}", (floods, all_clears, answers));
    lost
}

#[test]
#[ignore = "it is a measurement"]
fn with_right_clocks_each_flood_that_the_old_rules_alert_in_has_its_alert() {
    let mut searches = Vec::new();
    for clock in [Right, Coarse, SetBack, SetRight, MonthAhead, Wild] {
        for logger in [Logger::Once, Logger::History, Logger::Overlap] {
            searches.extend([false, true].map(|it| std::thread::spawn(move || compare(clock, logger, it))));
        }
    }
    let lost = Vec::from_iter(searches.into_iter().flat_map(|it| it.join().unwrap()));
    println!("{} are lost: {lost:#?}", lost.len());
    assert!(!lost.iter().any(|it| it.starts_with("Right")));
}
