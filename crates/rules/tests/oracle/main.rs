//! A search for wrong answers through outages and suspensions, against a model that keeps everything.
//!
//! `TIDEWATCH_WORLDS=20000 cargo test -p tidewatch-rules --test oracle -- --nocapture` searches so many worlds, from the
//! seed in `TIDEWATCH_FIRST_WORLD`, and prints how often calm rivers were `clear`.

mod model;
mod world;

use std::collections::BTreeMap;

use tidewatch_proof::{Book, Dated, Roster, Steps, Valley};
use tidewatch_rules::dating::Stretch;
use tidewatch_rules::{Alert, Answer, Rules, Watch};

use self::model::Model;
use self::world::{Clock, GAUGE, OFFICER, PERIODS, Take, World, log_time};

/// Long searches have found faults in these worlds.
const ONCE_WRONG: [u64; 5] = [7_701, 8_471, 10_791, 5_002_196, 5_004_576];

/// By each sort of fault, the seeds that show it, with the true time of the first in each.
#[derive(Default)]
struct Faults(BTreeMap<&'static str, BTreeMap<u64, i64>>);

#[derive(Debug, Default)]
struct Tally {
    /// The answers `clear`, `unknown` and `alert` on calm rivers with honest loggers.
    calm: [u64; 3],
    /// The floods that had to raise an alert, and those that did not.
    floods: u64,
    missed: u64,
}

impl Faults {
    fn check(&mut self, is_right: bool, what: &'static str, (seed, now): (u64, i64)) {
        if !is_right {
            self.0.entry(what).or_default().entry(seed).or_insert(now);
        }
    }

    fn assert_none(&self) {
        let line = |(what, seeds): (_, &BTreeMap<_, _>)| {
            format!("{what} in {} worlds, such as {:?}", seeds.len(), Vec::from_iter(seeds.iter().take(6)))
        };
        assert!(self.0.is_empty(), "{:#?}", Vec::from_iter(self.0.iter().map(line)));
    }
}

fn worlds(count: u64) -> impl Iterator<Item = (u64, World)> {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().expect("a number"));
    let first = number("TIDEWATCH_FIRST_WORLD", 0);
    (first..first + number("TIDEWATCH_WORLDS", count)).map(|seed| (seed, World::new(seed)))
}

/// One for each period, with an officer and so many gauges.
fn rosters(gauges: usize) -> BTreeMap<i64, Roster> {
    let roster = |period: i64| {
        let valley = Valley::with([1; 32], 4, gauges + 1, |file| {
            file.sensors.iter_mut().for_each(|it| it.period_s = (period as u32).try_into().ok());
            file.sensors[OFFICER.index()].officer = true;
        });
        (period, valley.expect("a sound valley").roster)
    };
    PERIODS.map(roster).into()
}

fn book(world: &World, rosters: &BTreeMap<i64, Roster>) -> Book {
    let (roster, mut book) = (&rosters[&world.terms.period], Book::default());
    for Stretch { from, entries, time, .. } in
        world.rounds.iter().filter(|it| it.statement.is_some()).map(|it| &it.stretch)
    {
        (*from..)
            .zip(entries.clone())
            .for_each(|(index, entry)| _ = book.take(roster, &Dated { index, time: *time, entry }));
    }
    book
}

/// A watch that knows all of the world's suspensions.
fn watch(world: &World, rosters: &BTreeMap<i64, Roster>) -> Watch {
    let mut rules =
        Rules::from_toml(&world.terms.file(), &rosters[&world.terms.period]).expect("a sound rule");
    let mut watch = Watch::new(rules.rules.remove(0), 0);
    watch.heed(&book(world, rosters));
    watch
}

fn restarted(watch: Watch, book: &Book) -> Watch {
    let (rules, mut cache) = ([watch.rule().clone()], Vec::new());
    watch.snapshot(&mut cache).expect("writing to memory cannot fail");
    let mut watch = Watch::restore(&rules, &mut &cache[..]).expect("it is sound").expect("it has that rule");
    watch.heed(book);
    watch
}

fn documents(world: &World, mut watch: Watch) -> Vec<Alert> {
    world.rounds.iter().flat_map(|it| it.stretch.run(&mut watch, 0)).collect()
}

fn follow(seed: u64, world: &World, mut watch: Watch, faults: &mut Faults, tally: &mut Tally) {
    let (mut model, terms, is_right) = (Model::new(world), world.terms, world.clock == Clock::Right);
    // When the valley was last down, when the newest row was saved, and the last row that had to raise an alert.
    let (mut down, mut newest, mut flood) = (0, (0, 0), None);
    for round in &world.rounds {
        let (at, now, was_in_flood) = ((seed, round.now), round.now, model.is_in_flood());
        let documents = round.stretch.run(&mut watch, 0);
        let was_heard = model.heard_logged;
        model.take(round);
        let answer = watch.state(log_time(now + 1)).answer;
        down = if round.is_stale { now } else { down };
        if terms.take == Take::Silence {
            let (quiet_for, limit) =
                (|since: Option<i64>| now - since.unwrap_or(now).max(down), 3 * terms.period);
            let is_due = quiet_for(model.heard) > limit + 260 && model.is_in_use_since(now - 70);
            let is_live = was_heard > log_time(now - limit);
            faults.check(!is_due || answer == Answer::Alert, "a silence with no alert", at);
            faults.check(
                !is_live || documents.iter().all(Alert::is_all_clear),
                "a false alert of silence",
                at,
            );
            faults.check(
                answer != Answer::Clear || model.heard_in_use > model.said,
                "clear with no new reading",
                at,
            );
            continue;
        }
        for document in &documents {
            if document.is_all_clear() {
                // One backlog can have the end of a flood and the beginning of the next.
                let is_last = documents.last() == Some(document);
                faults.check(!(was_in_flood && is_last), "an all-clear in a flood", at);
            } else {
                faults.check(!is_right || model.may_raise(document.at.index), "a false alert", at);
            }
        }
        faults.check(answer != Answer::Clear || !model.is_in_flood(), "clear in a flood", at);
        let Some(last) = model.newest() else { continue };
        newest = if last.row.made > newest.0 { (last.row.made, now) } else { newest };
        let is_due = is_right
            && !round.is_stale
            && model.said < Some(newest.1)
            && model.is_high_at(last, |it| it.counts);
        if is_due && flood.replace(last.row.made).is_none() {
            tally.floods += 1;
            tally.missed += u64::from(answer != Answer::Alert);
        }
        flood = flood.filter(|_| is_due);
        faults.check(!is_due || answer == Answer::Alert, "a flood with no alert", at);
        if world.is_honest && is_right && !model.is_in_flood() {
            tally.calm[answer as usize] += 1;
        }
    }
}

#[test]
fn no_outage_or_suspension_opens_a_gate_in_a_flood_or_hides_one() {
    let (rosters, mut faults, mut tally) = (rosters(1), Faults::default(), Tally::default());
    for (seed, world) in worlds(1_000).chain(ONCE_WRONG.map(|seed| (seed, World::new(seed)))) {
        follow(seed, &world, watch(&world, &rosters), &mut faults, &mut tally);
    }
    println!("{tally:?}");
    faults.assert_none();
    assert!(tally.floods > 0 && tally.calm[0] > 3 * (tally.calm[1] + tally.calm[2]), "{tally:?}");
}

/// A clock that was 29 s behind is set right in the last seconds of an outage, where no log time shows its delay.
#[test]
fn a_clock_that_steps_forward_as_an_outage_ends_cuts_no_window_short() {
    let (world, mut faults) = (World::new(7_015_783), Faults::default());
    follow(7_015_783, &world, watch(&world, &rosters(1)), &mut faults, &mut Tally::default());
    faults.assert_none();
}

#[test]
fn a_rule_over_4000_gauges_answers_as_a_rule_over_one() {
    let (rosters, mut faults) = ([rosters(1), rosters(4_000)], Faults::default());
    for (seed, world) in worlds(150).filter(|(_, it)| it.terms.take != Take::Silence) {
        let mut watches = rosters.each_ref().map(|it| watch(&world, it));
        for round in &world.rounds {
            let [one, many] = watches.each_mut().map(|it| (round.stretch.run(it, 0), it.is_low(GAUGE)));
            faults.check(one == many, "another answer", (seed, round.now));
        }
    }
    faults.assert_none();
}

/// It sees its gauge's rounds, and as few others as leave no step of log time that is too long for its rules.
#[test]
fn a_light_follower_that_is_often_restarted_has_the_same_documents() {
    let (rosters, mut faults) = (rosters(1), Faults::default());
    for (seed, world) in worlds(400) {
        let (whole, mut light, mut found) = (watch(&world, &rosters), watch(&world, &rosters), Vec::new());
        let steps = if world.terms.take == Take::Silence { Steps::Fine } else { Steps::Coarse };
        let (mut seen, book) = (log_time(0), book(&world, &rosters));
        for (place, round) in world.rounds.iter().enumerate() {
            let next = world.rounds.get(place + 1).map(|it| it.stretch.time);
            if round.rows.is_empty() && next.is_some_and(|next| steps.spans(seen, next)) {
                continue;
            }
            let entries = round.stretch.entries[..round.rows.len()].to_vec();
            found.extend(Stretch { entries, dated: (0, None), ..round.stretch }.run(&mut light, 0));
            seen = round.stretch.time;
            if place % 7 == 0 {
                light = restarted(light, &book);
            }
        }
        faults.check(found == documents(&world, whole), "other documents", (seed, 0));
    }
    faults.assert_none();
}
