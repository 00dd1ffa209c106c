//! Seeded rivers under rules that are edited at random, followed steadily and through kills, and what `verify` makes of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use rand::prelude::*;
use tidewatch_follower::cap::{Draft, Received};
use tidewatch_follower::recheck::{Case, Mismatch, Replay, Support};
use tidewatch_follower::succession::{Heir, Used, inherited};
use tidewatch_proof::{Entry, Head, LogTime, Mark, Payload, Reading, Receipt, Seal, SensorId, Valley};
use tidewatch_rules::dating::{Dater, Stretch};
use tidewatch_rules::{Alert, Rules, Watch};

const START_SECONDS: u64 = 1_800_000_000;
const ROUNDS: u64 = 60;
const SEEDS: u64 = 300;

static VALLEY: LazyLock<Valley> = LazyLock::new(|| Valley::new([1; 32], 4, 3).expect("a sound valley"));
static SEAL: LazyLock<Seal> = LazyLock::new(|| VALLEY.seal(Head { round: 1, size: 1, root: [0; 32] }));

struct World {
    entries: Vec<Entry>,
    rounds: Vec<Stretch>,
    /// The rounds whose reading is a low one from before all others.
    backlog: BTreeSet<usize>,
    /// Each with the first index that it serves.
    versions: Vec<(u64, Rules)>,
}

struct Follower<'a> {
    world: &'a World,
    version: usize,
    watch: Watch,
    used: Used,
    /// Each with the version that gave it.
    documents: Vec<(usize, Alert)>,
}

fn draw_rules(random: &mut StdRng) -> Rules {
    let mut pick = |all: &[&'static str]| *all.choose(random).expect("there are some");
    let keys = [
        pick(&["above = 2", "above = 4", "above = 6"]),
        pick(&["", "valid = [-1, 12]"]),
        pick(&["", "", "agree = 2"]),
    ];
    let file = "sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'level'\nsilent_after = '1h'\n";
    Rules::from_toml(&(file.to_string() + &keys.join("\n")), &VALLEY.roster).expect("a sound rule")
}

impl World {
    fn new(random: &mut StdRng) -> Self {
        let (mut entries, mut backlog) = (Vec::new(), BTreeSet::new());
        let mut versions = vec![(0, draw_rules(random))];
        for round in 0..ROUNDS {
            let (seconds, rules) = (START_SECONDS + 5 * round, draw_rules(random));
            let is_new = rules.rules[0].condition() != versions[versions.len() - 1].1.rules[0].condition();
            let is_open = (1..ROUNDS - 1).contains(&round);
            if is_open && is_new && random.random_ratio(1, 6) {
                versions.push((entries.len() as u64, rules));
            }
            if is_open && random.random_ratio(2, 3) {
                let mut row = (seconds, *[1, 1, 3, 5, 7, 20].choose(random).expect("there are some"));
                if random.random_ratio(1, 3) {
                    row = (START_SECONDS - ROUNDS + round, 1);
                    backlog.insert(round as usize);
                }
                let reading = Reading {
                    sensor: SensorId(random.random_range(0..3)),
                    number: round + 1,
                    time_ms: 1_000 * row.0,
                    measurements: vec![format!("level={}", row.1).parse().expect("a level")],
                };
                entries.push(Entry::new(&Payload::Reading(reading), [0; 64]).expect("an entry"));
            }
            let (time, previous) = (LogTime::from_bits(seconds), Some(0));
            entries.push(Mark { round: round + 1, time, previous, ..Mark::default() }.to_entry());
        }
        Self { rounds: Dater::new(0).push(entries.clone(), true), entries, backlog, versions }
    }

    fn xml(&self, (version, alert): &(usize, Alert)) -> String {
        let rules = &self.versions[*version].1;
        let draft = Draft::new(&VALLEY.roster, &rules.rules[0], alert.clone());
        let receipts = Vec::from_iter(draft.evidence.iter().map(|index| self.receipt(*index)));
        draft.message(&VALLEY.roster, rules, &receipts, Some(&self.receipt(alert.at.index + 1))).xml
    }

    fn receipt(&self, index: u64) -> Receipt {
        Receipt { entry: self.entries[index as usize].clone(), index, path: Vec::new(), seal: SEAL.clone() }
    }

    fn verdict(&self, version: usize, xml: &str) -> Result<Support, Mismatch> {
        let received = Received::parse(xml).expect("a document");
        let case = Case::new(&VALLEY.roster, &self.versions[version].1, &received, &received.receipts[0])?;
        if case.alone()? == Support::Whole {
            return Ok(Support::Whole);
        }
        let mut replay = Replay::new(&[case], 0).through(&self.versions[..=version]);
        replay.take(self.entries[replay.start(&case) as usize..].to_vec(), true);
        replay.judge(&case)
    }
}

impl<'a> Follower<'a> {
    /// Follows the whole log. Before any round, `read_back` may kill it and lose its cache, by saying from which round it then reads.
    fn through(seed: u64, world: &'a World, mut read_back: impl FnMut(usize) -> Option<usize>) -> Self {
        let watch = Watch::new(world.versions[0].1.rules[0].clone(), 0);
        let mut it = Self { world, version: 0, watch, used: Used::default(), documents: Vec::new() };
        for (round, stretch) in world.rounds.iter().enumerate() {
            let is_edit = world.versions.get(it.version + 1).is_some_and(|(start, _)| *start == stretch.from);
            let first = read_back(round);
            if is_edit || first.is_some() {
                let high = it.flooded(round);
                it.version += usize::from(is_edit);
                it.take_over(first.unwrap_or(0)..round);
                assert!(is_edit || it.high().is_superset(&high), "seed {seed}: a kill has lowered a gauge");
                if first.is_none() {
                    it.expect_standing_alerts(seed, round);
                }
            }
            let (high, documents) = (it.flooded(round), stretch.run(&mut it.watch, 0));
            it.send(documents);
            let is_kept = !world.backlog.contains(&round) || it.high().is_superset(&high);
            assert!(is_kept, "seed {seed}: a row from before its flood has lowered a gauge");
        }
        let identifiers = it.documents.iter().map(|(_, it)| it.at.place_bits());
        assert_eq!(BTreeSet::from_iter(identifiers).len(), it.documents.len(), "seed {seed}: a repeat");
        it
    }

    fn take_over(&mut self, rounds: std::ops::Range<usize>) {
        let (rule, all) = (&self.world.versions[self.version].1.rules[0], &self.world.rounds);
        let told = match self.watch.standing() {
            told if self.watch.rule().condition() == rule.condition() => told,
            told => inherited(told, self.watch.rule().measure(), rule),
        };
        let (from, start, time) = (all[rounds.start].from, all[rounds.end].from, all[rounds.end - 1].time);
        let mut heir = Heir::new(Watch::new(rule.clone(), from), from, start);
        all[rounds].iter().for_each(|it| heir.read(it, 0));
        let (watch, documents) = heir.succeed(told, time, &self.used);
        self.watch = watch;
        self.send(documents);
    }

    fn send(&mut self, documents: Vec<Alert>) {
        documents.iter().for_each(|it| self.used.add(it.gauge, it.at));
        self.documents.extend(documents.into_iter().map(|it| (self.version, it)));
    }

    fn high(&self) -> BTreeSet<SensorId> {
        self.watch.standing().high.into_keys().collect()
    }

    /// The high gauges whose newest reading before this round, by its date, is valid and above the present threshold.
    fn flooded(&self, round: usize) -> BTreeSet<SensorId> {
        let (rule, entries) =
            (self.watch.rule(), self.world.rounds[..round].iter().flat_map(|it| &it.entries));
        let readings = Vec::from_iter(entries.flat_map(Entry::readings));
        let is_flooded = |gauge: &SensorId| {
            let newest = readings.iter().filter(|it| it.sensor == *gauge).max_by_key(|it| it.time_ms);
            let measured =
                newest.filter(|it| rule.is_credible(it, LogTime::NONE)).and_then(|it| rule.measured(it));
            measured.is_some_and(|it| rule.figure(it) > rule.limits(*gauge).above)
        };
        self.high().into_iter().filter(is_flooded).collect()
    }

    /// Wherever the rule holds over the log alone, the newest document must be an alert.
    fn expect_standing_alerts(&self, seed: u64, rounds: usize) {
        let last = BTreeMap::from_iter(self.documents.iter().map(|(_, it)| (it.gauge, it)));
        let mut alone = Watch::new(self.watch.rule().clone(), 0);
        self.world.rounds[..rounds].iter().for_each(|it| _ = it.run(&mut alone, 0));
        for (subject, _) in alone.alerts() {
            let is_told = last.get(&subject).is_some_and(|it| !it.is_all_clear());
            assert!(is_told, "seed {seed}: {subject:?} holds with no alert");
        }
    }
}

#[test]
fn every_flood_has_an_alert_through_edits_and_verify_derives_each_document() {
    let mut turns = 0;
    for seed in 0..SEEDS {
        let world = World::new(&mut StdRng::seed_from_u64(seed));
        for document in &Follower::through(seed, &world, |_| None).documents {
            let xml = world.xml(document);
            assert_eq!(world.verdict(document.0, &xml), Ok(Support::Whole), "seed {seed}: {document:?}");
            let forged = xml.replacen("-r</identifier>", "-r.again1</identifier>", 1);
            assert!(forged == xml || world.verdict(document.0, &forged) != Ok(Support::Whole), "seed {seed}");
            turns += usize::from(document.1.at.turn > 0);
        }
    }
    assert!(turns > 100, "only {turns} alerts were at readings that had had a document");
}

#[test]
fn a_sum_stays_high_though_all_that_is_read_again_is_a_dry_backlog_from_just_before_its_storm() {
    let file = "sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'rain'\ntake = 'sum'\nwindow = '10m'\nabove = 20\nsilent_after = '5m'";
    let rule = Rules::from_toml(file, &VALLEY.roster).expect("a sound rule").rules.remove(0);
    let row = |index: u64, dated_s: u64, logged_s: u64, mm: u8| {
        let measurements = vec![format!("rain={mm}").parse().expect("a value")];
        let reading =
            Reading { sensor: SensorId(0), number: index + 1, time_ms: 1_000 * dated_s, measurements };
        let entries = vec![Entry::new(&Payload::Reading(reading), [0; 64]).expect("an entry")];
        Stretch { from: index, entries, time: LogTime::from_bits(logged_s), dated: (0, None) }
    };
    let (mut old, mut heir) = (Watch::new(rule.clone(), 0), Heir::new(Watch::new(rule, 1), 1, 31));
    assert_eq!(row(0, START_SECONDS, START_SECONDS, 30).run(&mut old, 0).len(), 1);
    let now = START_SECONDS + 86_400;
    for index in 1..=30 {
        let late = row(index, START_SECONDS - 60 * (31 - index), now, 0);
        assert_eq!(late.run(&mut old, 0), []);
        heir.read(&late, 0);
    }
    let (mut watch, mut documents) = heir.succeed(old.standing(), LogTime::from_bits(now), &Used::default());
    documents.extend(row(31, START_SECONDS - 30, now + 5, 0).run(&mut watch, 0));
    assert_eq!((documents, watch.standing().high), (Vec::new(), old.standing().high));
    assert_eq!(old.standing().high.len(), 1);
}

#[test]
fn no_kill_and_no_backlog_lowers_a_gauge_however_little_is_read_again() {
    for seed in 0..SEEDS {
        let random = &mut StdRng::seed_from_u64(seed);
        let world = World::new(random);
        Follower::through(seed, &world, |round| {
            (round > 0 && random.random_ratio(1, 5)).then(|| round.saturating_sub(random.random_range(0..20)))
        });
    }
}

#[test]
fn a_follower_that_loses_its_cache_after_an_edit_gives_its_documents_at_the_same_readings() {
    let places = |it: Follower<'_>| {
        Vec::from_iter(it.documents.into_iter().map(|(_, it)| (it.at, it.gauge, it.clears, it.updates)))
    };
    let differs = |seed: &u64| {
        let random = &mut StdRng::seed_from_u64(*seed);
        let world = World::new(random);
        let killed =
            Follower::through(*seed, &world, |round| (round > 0 && random.random_ratio(1, 5)).then_some(0));
        places(killed) != places(Follower::through(*seed, &world, |_| None))
    };
    assert_eq!(Vec::from_iter((0..SEEDS).filter(differs)), [0; 0]);
}
