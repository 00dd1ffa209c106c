//! A light follower and a full one, on the same random logs, in a store with no node around it.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidewatch_client::api::{Page, UpdateQuery, Updated};
use tidewatch_client::{Event, FollowOptions, Light, Reply, Verifier, Want};
use tidewatch_node::light_answers;
use tidewatch_proof::{
    Entry, FreshProof, Gap, Hash, Head, Kind, LogState, LogTime, Mark, Measurement, NodeId, Pack, Payload,
    Reading, Rows, Seal, SensorId, Signers, Update, Valley, VoteSignature, merkle,
};
use tidewatch_protocol::Log;
use tidewatch_rules::dating::{Dater, Stretch};
use tidewatch_rules::{Alert, Answer, Rules, Watch};
use tidewatch_store::{MemoryDisk, Owner, Store};

const SENSORS: usize = 6;
const RULES: &str = r#"
sender = "floods@valley.example"
rule = [
    { name = "level", gauges = { gauge-0 = 0 }, kind = "level", above = 2.5, clear = 2.3 },
    { name = "rise", gauges = { gauge-1 = 1 }, kind = "level", take = "rise", window = "2m", above = 1.5 },
    { name = "two", gauges = { gauge-0 = 0, gauge-1 = 1, gauge-4 = 4 }, agree = 2, kind = "level", above = 2.5 },
    { name = "silent", gauges = { gauge-4 = 4 }, kind = "level", take = "silence", above = 2, silent_after = "1m" },
    { name = "mute", gauges = { gauge-0 = 0, gauge-1 = 1, gauge-4 = 4 }, agree = 2, kind = "level", take = "silence", above = 2, silent_after = "30s" },
]"#;

/// The store checks no signatures, and no lie here touches a seal.
struct AnySeal;

impl Verifier for AnySeal {
    fn seal(&self, seal: &Seal) -> Option<Seal> {
        Some(seal.clone())
    }

    fn entry(&self, _: &Entry) -> bool {
        true
    }
}

/// Gauges that flood, fall silent, lose readings and have wrong clocks, under a log time that stops, leaps and is set back.
struct World<'a> {
    valley: &'a Valley,
    random: StdRng,
    disk: MemoryDisk,
    store: Store,
    log: Vec<Entry>,
    state: LogState,
    mark: Mark,
    second: u64,
    /// Each gauge's last number, its level, and whether it reports.
    gauges: [(u64, i32, bool); SENSORS],
}

impl<'a> World<'a> {
    fn new(valley: &'a Valley, seed: u64) -> Self {
        let owner = Owner { network: valley.roster.params().network, key: [3; 32], first_place: None };
        let disk = MemoryDisk::new();
        let store = Store::create(disk.clone(), owner).expect("a store in memory");
        let (random, (log, state, mark)) = (StdRng::seed_from_u64(seed), Default::default());
        let mut world = Self {
            valley,
            random,
            disk,
            store,
            log,
            state,
            mark,
            second: 1_800_000_000,
            gauges: [(0, 1, true); SENSORS],
        };
        // An upgraded log begins without marks.
        let unmarked = Vec::from_iter((0..seed % 3 / 2 * 20).flat_map(|_| world.reports()));
        world.state.extend(0, &unmarked);
        world.append(unmarked);
        world
    }

    fn reports(&mut self) -> Vec<Entry> {
        let (random, mut entries) = (&mut self.random, Vec::new());
        for (sensor, (last, level, is_on)) in (0..).map(SensorId).zip(&mut self.gauges) {
            *is_on ^= random.random_bool(0.04);
            if !*is_on || random.random_bool(0.4) {
                continue;
            }
            *level = if random.random_bool(0.1) { random.random_range(1..5) } else { *level };
            let error_s = if random.random_bool(0.02) { random.random_range(-900..900) } else { 0 };
            let time_ms = 1_000 * self.second.saturating_add_signed(error_s);
            let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: 0, value: *level }];
            let row = |step| Reading {
                sensor,
                number: *last + step,
                time_ms: time_ms + step,
                measurements: measurements.clone(),
            };
            let entry = match random.random_range(0..40) {
                0 => Entry::new(&Payload::Gap(Gap { sensor, from: *last + 1, to: *last + 3 }), [1; 64]),
                1 => self.valley.sensors[0]
                    .sign(&[0; 32], &Pack::of_first(&[row(1), row(2)]).expect("two rows")),
                _ => Entry::new(&Payload::Reading(row(1)), [1; 64]),
            };
            entries.push(entry.expect("a sound payload"));
            *last = entries[entries.len() - 1].number();
        }
        entries
    }

    fn round(&mut self, nonces: Hash) {
        let mut era = self.mark.time.era();
        match self.random.random_range(0..400) {
            0 => (era, self.second) = (era + 1, self.second - 600),
            1..8 => self.second += [55, 60, 65, 600].choose(&mut self.random).expect("a leap"),
            step => self.second += 5 * (step % 3),
        }
        let time = LogTime::new(era, self.second).filter(|_| self.mark.round > 3).unwrap_or_default();
        self.round_at(time, nonces);
    }

    fn round_at(&mut self, time: LogTime, nonces: Hash) {
        let dated = if time == self.mark.time { self.mark.dated } else { self.mark.round };
        self.mark = Mark { round: self.mark.round + 1, time, dated, nonces, ..Mark::default() };
        let mut entries = self.reports();
        self.state.end_round(self.log.len() as u64, &mut entries, self.mark.clone(), &[0; 32]);
        self.append(entries);
        let head =
            Head { round: self.mark.round, size: self.log.len() as u64, root: self.store.frontier().root() };
        self.store
            .publish(Seal { head, signers: Signers::new(4), signature: VoteSignature([0; 48]) })
            .expect("memory");
    }

    fn append(&mut self, entries: Vec<Entry>) {
        self.store.append(&entries, &Vec::from_iter(entries.iter().map(Entry::leaf))).expect("memory");
        self.log.extend(entries);
    }

    fn answer(&mut self, want: &Want) -> Reply {
        let log = self.store.reader();
        let query = match *want {
            Want::Update(ref query) => query,
            Want::Page(from, limit) => {
                let found = log.range(from..from + u64::from(limit)).expect("sealed entries");
                return Reply::Page(Page {
                    from,
                    entries: found.entries,
                    proof: found.proof,
                    seal: found.seal,
                });
            }
        };
        let proof = query.nonce.map(|nonce| {
            self.round(nonce.0);
            FreshProof { steps: Vec::new(), mark: log.receipt(log.size() - 1).expect("a mark") }
        });
        let level = light_answers::level(&log, query, proof.as_ref()).transpose();
        Reply::Update(level.unwrap_or_else(|| light_answers::step(&log, query, None)).expect("an answer"))
    }

    /// Gives a nonce's proof alone, and leads past that proof's mark without showing it. Log time stands still meanwhile.
    fn answer_skipping(&mut self, want: &Want) -> Reply {
        let Want::Update(query) = want else { return self.answer(want) };
        self.round_at(self.mark.time, query.nonce.map_or([0; 32], |nonce| nonce.0));
        if query.nonce.is_none() {
            return self.answer(&Want::Update(UpdateQuery { start: None, ..query.clone() }));
        }
        let mark = self.store.reader().receipt(self.log.len() as u64 - 1).expect("a mark");
        Reply::Update(Updated::Proof(FreshProof { steps: Vec::new(), mark }.into()))
    }

    /// Changes one row, or leaves out a mark with a true proof of the others, or puts off the proof of a false update.
    fn twist(&mut self, from: u64, update: &mut Update) {
        let random = &mut self.random;
        if update.marks.len() > 1 && random.random_bool(0.5) {
            update.marks.remove(random.random_range(..update.marks.len() - 1));
            let indices = Vec::from_iter(update.marks.iter().map(|(index, _)| *index));
            let leaves = Vec::from_iter(self.log.iter().map(Entry::leaf));
            let subtree =
                |it: std::ops::Range<u64>| Some(merkle::root(&leaves[it.start as usize..it.end as usize]));
            update.proof =
                merkle::extension_proof(from, &indices, update.seal.head.size, subtree).expect("a proof");
            return;
        }
        let Some(rows) = update.rows.iter_mut().find(|rows| **rows != Rows::default()) else { return };
        let mut entries = rows.decode().expect("true rows");
        let at = random.random_range(..entries.len());
        match random.random_range(0..5) {
            0 => _ = entries.remove(at),
            1 => entries.insert(at, entries[at].clone()),
            2 => entries[at].index += 1,
            3 => entries[at].time = LogTime::from_bits(entries[at].time.to_bits() + 5),
            _ => entries[at].entry = entries[0].entry.clone(),
        }
        *rows = Rows::new(&entries);
        update.states.take_if(|_| random.random_bool(0.3));
    }
}

/// Rules at work, with all their documents.
struct Gate(Vec<(Watch, Vec<Alert>)>);

impl Gate {
    fn take(&mut self, stretches: &[Stretch]) {
        for (watch, alerts) in &mut self.0 {
            alerts.extend(stretches.iter().flat_map(|stretch| stretch.run(watch, 0)));
        }
    }
}

/// Returns each rule's number of documents, and how often the liar was left.
fn compare(valley: &Valley, rules: &Rules, seed: u64) -> (Vec<usize>, usize) {
    let (mut world, mut random) = (World::new(valley, seed), StdRng::seed_from_u64(!seed));
    (0..random.random_range(1..300)).for_each(|_| world.round([0; 32]));
    let from = seed % 2 * random.random_range(..world.log.len() as u64);
    let gate = || Gate(rules.rules.iter().map(|rule| (Watch::new(rule.clone(), from), Vec::new())).collect());
    let (mut full, mut dater, mut light, mut left) = (gate(), Dater::new(from), gate(), 0);
    let gauges: BTreeSet<_> = rules.named_gauges().expect("all are named");
    let start = |from| {
        let mut light = Light::new(
            &gauges,
            vec![NodeId(0), NodeId(1)],
            FollowOptions { from, ..FollowOptions::default() },
        );
        light.set_steps(rules.steps());
        light
    };
    let (mut follower, mut now) = (start(Some(from)), Duration::ZERO);
    for _ in 0..12 {
        (0..*[1, 3, 20, 200].choose(&mut random).expect("a pause")).for_each(|_| world.round([0; 32]));
        if random.random_bool(0.4) {
            follower = start(follower.position());
        }
        while follower.position() < Some(world.log.len() as u64) {
            now = now.max(follower.deadline());
            assert!(now < Duration::from_secs(600), "seed {seed} is stuck");
            for ask in follower.poll(now, &mut random).0 {
                let mut reply = world.answer(&ask.want);
                if let (NodeId(0), Want::Update(query), Reply::Update(Updated::Update(update))) =
                    (ask.to, &ask.want, &mut reply)
                {
                    world.twist(query.from.unwrap_or(0), update);
                }
                now += Duration::from_millis(10);
                match follower.hear(now, &ask, Ok(reply), &AnySeal) {
                    Some(Event::Entries { from, entries, .. }) => {
                        light.take(&Dater::new(from).push(entries, true))
                    }
                    Some(Event::Extract(extract)) => light.take(&Stretch::all_in(extract)),
                    Some(Event::Left { node: NodeId(0), .. }) => left += 1,
                    other => assert_eq!(other, None, "seed {seed}"),
                }
            }
        }
        full.take(&dater.push(world.log[dater.end() as usize..].to_vec(), true));
        for ((light, its_alerts), (full, alerts)) in light.0.iter().zip(&full.0) {
            assert_eq!(its_alerts, alerts, "seed {seed}, rule {}", full.rule().name);
            let [its_answer, answer]: [Answer; 2] = [light, full].map(|it| it.state(world.mark.time).answer);
            assert!(
                its_answer == answer || (its_answer, answer) == (Answer::Unknown, Answer::Clear),
                "seed {seed}"
            );
        }
    }
    (full.0.iter().map(|(_, alerts)| alerts.len()).collect(), left)
}

#[test]
fn a_light_follower_gives_a_full_ones_documents_through_pauses_restarts_and_lies() {
    let valley = Valley::new([1; 32], 4, SENSORS).unwrap();
    let rules = Rules::from_toml(RULES, &valley.roster).unwrap();
    let seeds = std::env::var("TIDEWATCH_SEEDS").map_or(60, |count| count.parse().unwrap());
    let runs = Vec::from_iter((0..seeds).map(|seed| compare(&valley, &rules, seed)));
    let documents = Vec::from_iter((0..5).map(|rule| runs.iter().map(|run| run.0[rule]).sum::<usize>()));
    let lies: usize = runs.iter().map(|run| run.1).sum();
    println!("documents by rule: {documents:?}; lies found out: {lies}");
    assert!(documents.iter().all(|&count| count > 100) && lies > 100);
}

#[test]
fn a_correct_node_that_is_a_round_behind_is_left_for_lagging_and_not_for_lying() {
    let valley = Valley::new([1; 32], 4, SENSORS).unwrap();
    let (mut nodes, mut random) = ([(); 2].map(|()| World::new(&valley, 0)), StdRng::seed_from_u64(0));
    let options = FollowOptions { from: Some(0), ..FollowOptions::default() };
    let mut follower = Light::new(&[SensorId(0)].into(), vec![NodeId(0), NodeId(1)], options);
    // The first nonce is lost, so both nodes get the next. The second node's proof is of a later round.
    follower.poll(Duration::ZERO, &mut random);
    let drawn_at = follower.deadline();
    let (asks, now) = (follower.poll(drawn_at, &mut random).0, drawn_at + Duration::from_millis(100));
    nodes[1].answer(&asks[0].want);
    for (node, ask) in nodes.iter_mut().zip(asks) {
        assert_eq!(follower.hear(now, &ask, Ok(node.answer(&ask.want)), &AnySeal), None);
    }
    let mut events = (0..10).filter_map(|_| {
        let read = follower.poll(now, &mut random).0.remove(0);
        follower.hear(now, &read, Ok(nodes[0].answer(&read.want)), &AnySeal)
    });
    let left = events.find(|event| matches!(event, Event::Left { .. }));
    let why = "it lags behind what other nodes have sealed".into();
    assert_eq!(left, Some(Event::Left { node: NodeId(0), why }));
}

/// Has a follower draw three nonces, and read what it wants.
fn run(follower: &mut Light, world: &mut World, now: &mut Duration) {
    let (mut random, round) = (StdRng::seed_from_u64(now.as_secs()), world.mark.round);
    while world.mark.round < round + 3 && !follower.is_forked() {
        *now = follower.deadline().max(*now);
        for ask in follower.poll(*now, &mut random).0 {
            *now += Duration::from_millis(10);
            follower.hear(*now, &ask, Ok(world.answer(&ask.want)), &AnySeal);
        }
    }
}

#[test]
fn no_proof_from_another_log_completes_a_view_whatever_the_length_of_that_log() {
    let valley = Valley::new([1; 32], 4, SENSORS + 1).unwrap();
    // The last gauge never reports. A valley that is restored from an archive goes on in a new epoch, and one from backups does not.
    for (gauge, leap) in [0, SENSORS as u32].into_iter().flat_map(|gauge| [(gauge, 0), (gauge, 1 << 40)]) {
        for rounds in 0..12 {
            let [mut lost, mut restored] = [(); 2].map(|()| World::new(&valley, 0));
            let options = FollowOptions { from: Some(0), ..FollowOptions::default() };
            let mut follower = Light::new(&[SensorId(gauge)].into(), vec![NodeId(0)], options);
            let mut now = Duration::ZERO;
            (0..5).for_each(|_| lost.round([0; 32]));
            run(&mut follower, &mut lost, &mut now);
            assert!(follower.complete_at().is_some());

            // The same readings make the logs equally long after equally many rounds.
            restored.round([0; 32]);
            restored.mark.round += leap;
            (0..rounds).for_each(|_| restored.round([1; 32]));
            run(&mut follower, &mut restored, &mut now);
            assert_eq!(
                (follower.is_forked(), follower.complete_at()),
                (true, None),
                "{gauge} {leap} {rounds}"
            );
        }
    }
}

#[test]
fn a_proof_that_a_liar_holds_back_until_the_follower_has_passed_it_shows_no_fork() {
    let valley = Valley::new([1; 32], 4, SENSORS).unwrap();
    let (mut world, mut now) = (World::new(&valley, 0), Duration::ZERO);
    let mut follower =
        Light::new(&[SensorId(0)].into(), vec![NodeId(0), NodeId(1)], FollowOptions::default());
    let mut late = Vec::new();
    for seed in 100..110 {
        now = follower.deadline().max(now) + Duration::from_secs(3);
        let asks = follower.poll(now, &mut StdRng::seed_from_u64(seed)).0;
        late.extend(asks.into_iter().map(|ask| (world.answer(&ask.want), ask)));
        run(&mut follower, &mut world, &mut now);
        for (reply, ask) in &late {
            follower.hear(now, ask, Ok(reply.clone()), &AnySeal);
        }
    }
    assert!(!follower.is_forked() && follower.complete_at().is_some());
}

/// Rounds repeat, as after backups. The liar has each nonce sealed by the restored valley, and shows more of the lost log first.
#[test]
fn a_liar_that_kept_a_lost_log_keeps_no_follower_fresh_where_rounds_repeat() {
    let valley = Valley::new([1; 32], 4, SENSORS).unwrap();
    let [mut lost, mut restored] = [(); 2].map(|()| World::new(&valley, 0));
    let mut follower = Light::new(&[SensorId(0)].into(), vec![NodeId(0)], FollowOptions::default());
    let (mut now, mut random, mut proofs) = (Duration::ZERO, StdRng::seed_from_u64(99), Vec::new());
    (0..100).for_each(|_| lost.round([0; 32]));
    run(&mut follower, &mut lost, &mut now);
    let restored_at = now;
    while now < restored_at + Duration::from_secs(20) {
        now = follower.deadline().max(now);
        for ask in follower.poll(now, &mut random).0 {
            now += Duration::from_millis(100);
            if let Want::Update(UpdateQuery { nonce: Some(nonce), .. }) = ask.want {
                restored.round(nonce.0);
                let mark = restored.store.reader().receipt(restored.log.len() as u64 - 1).unwrap();
                proofs.push((ask, FreshProof { steps: Vec::new(), mark }));
                continue;
            }
            lost.round([0; 32]);
            follower.hear(now, &ask, Ok(lost.answer(&ask.want)), &AnySeal);
            for (ask, proof) in proofs.drain(..) {
                follower.hear(now, &ask, Ok(Reply::Update(Updated::Proof(proof.into()))), &AnySeal);
            }
        }
    }
    assert!(follower.complete_at() <= Some(restored_at), "fresh on a lost log");
}

/// The follower starts after the loss. The liar shows it enough of the lost log to pass each proof's mark, and skips that.
#[test]
fn a_liar_that_skips_the_marks_of_the_proofs_keeps_no_follower_fresh_on_a_lost_log() {
    let valley = Valley::new([1; 32], 4, SENSORS + 1).unwrap();
    let [mut lost, mut restored] = [(); 2].map(|()| World::new(&valley, 0));
    let mut follower =
        Light::new(&[SensorId(SENSORS as u32)].into(), vec![NodeId(0)], FollowOptions::default());
    let (mut now, mut random) = (Duration::ZERO, StdRng::seed_from_u64(99));
    (0..20).for_each(|_| lost.round([0; 32]));
    while now < Duration::from_secs(20) {
        now = follower.deadline().max(now);
        for ask in follower.poll(now, &mut random).0 {
            now += Duration::from_millis(100);
            let reply = if let Want::Update(UpdateQuery { nonce: Some(nonce), .. }) = ask.want {
                restored.round(nonce.0);
                let mark = restored.store.reader().receipt(restored.log.len() as u64 - 1).unwrap();
                Reply::Update(Updated::Proof(FreshProof { steps: Vec::new(), mark }.into()))
            } else {
                (0..3).for_each(|_| lost.round([0; 32]));
                lost.answer(&ask.want)
            };
            follower.hear(now, &ask, Ok(reply), &AnySeal);
            assert_eq!(follower.complete_at(), None, "fresh on a lost log");
        }
    }
}

/// The follower has just read a proof's mark, and the liar skips those of the next proofs.
#[test]
fn a_liar_keeps_no_follower_fresh_on_a_log_that_was_lost_a_moment_ago() {
    let valley = Valley::new([1; 32], 4, SENSORS + 1).unwrap();
    let [mut lost, mut restored] = [(); 2].map(|()| World::new(&valley, 0));
    let mut follower =
        Light::new(&[SensorId(SENSORS as u32)].into(), vec![NodeId(0)], FollowOptions::default());
    let (mut now, mut random) = (Duration::ZERO, StdRng::seed_from_u64(99));
    (0..20).for_each(|_| lost.round([0; 32]));
    run(&mut follower, &mut lost, &mut now);
    (0..lost.mark.round).for_each(|_| restored.round([1; 32]));
    let restored_at = now;
    while now < restored_at + Duration::from_secs(20) {
        now = follower.deadline().max(now);
        for ask in follower.poll(now, &mut random).0 {
            now += Duration::from_millis(100);
            let (world, other) = match ask.want {
                Want::Update(UpdateQuery { wait: true, .. }) => continue,
                Want::Update(UpdateQuery { nonce: Some(_), .. }) => (&mut restored, &mut lost),
                _ => (&mut lost, &mut restored),
            };
            other.round_at(other.mark.time, [0; 32]);
            follower.hear(now, &ask, Ok(world.answer_skipping(&ask.want)), &AnySeal);
            assert!(follower.complete_at() <= Some(restored_at), "fresh on a lost log");
        }
    }
    assert!(follower.is_forked());
}

#[test]
fn a_liar_that_skips_the_marks_of_the_proofs_is_left_before_the_view_is_stale() {
    let valley = Valley::new([1; 32], 4, SENSORS + 1).unwrap();
    let (mut world, options) = (World::new(&valley, 0), FollowOptions::default());
    let mut follower = Light::new(&[SensorId(SENSORS as u32)].into(), vec![NodeId(0), NodeId(1)], options);
    let (mut now, mut random) = (Duration::ZERO, StdRng::seed_from_u64(99));
    (0..20).for_each(|_| world.round([0; 32]));
    run(&mut follower, &mut world, &mut now);
    while now < Duration::from_secs(120) {
        now = follower.deadline().max(now);
        for ask in follower.poll(now, &mut random).0 {
            let reply = match ask.want {
                Want::Update(UpdateQuery { wait: true, .. }) => continue,
                _ if ask.to == NodeId(0) => world.answer_skipping(&ask.want),
                _ => world.answer(&ask.want),
            };
            now += Duration::from_millis(700);
            let age = now - follower.complete_at().unwrap();
            assert!(age < options.stale_after, "the view is {age:?} old after {now:?}");
            follower.hear(now, &ask, Ok(reply), &AnySeal);
        }
    }
}

/// Nodes keep the states that prove entries further apart in a larger valley.
#[test]
fn a_light_follower_gets_through_a_long_import_in_a_valley_of_many_gauges() {
    follow_a_long_import(true);
}

/// An earlier release kept no states within such an import.
#[test]
fn a_light_follower_gets_through_a_long_import_that_has_no_states() {
    follow_a_long_import(false);
}

#[cfg(test)]
fn follow_a_long_import(has_states: bool) {
    let valley = Valley::new([1; 32], 4, SENSORS).unwrap();
    let (mut world, mut random) = (World::new(&valley, 0), StdRng::seed_from_u64(0));
    let gap = |sensor, number| {
        Entry::new(&Payload::Gap(Gap { sensor: SensorId(sensor), from: number, to: number }), [1; 64])
            .unwrap()
    };
    for round in 1..=220 {
        let numbers = 5000 * (round - 1) + 1..=5000 * round;
        let mut entries = Vec::from_iter(numbers.map(|number| gap(100, number)).chain([gap(5000, round)]));
        world.mark.round = round;
        world.state.end_round(world.log.len() as u64, &mut entries, world.mark.clone(), &[0; 32]);
        world.append(entries);
    }
    world.round([0; 32]);
    world.store.begin_checkpoint().unwrap();
    for (name, _) in world.disk.files().iter().filter(|(name, _)| !has_states && name.contains("states")) {
        world.disk.truncate(name, 0);
    }
    let options = FollowOptions { from: Some(0), ..FollowOptions::default() };
    let (mut follower, mut now) =
        (Light::new(&[SensorId(100)].into(), vec![NodeId(0)], options), Duration::ZERO);
    let mut numbers = Vec::new();
    while follower.complete_at().is_none() {
        now = now.max(follower.deadline());
        for ask in follower.poll(now, &mut random).0 {
            let event = follower.hear(now, &ask, Ok(world.answer(&ask.want)), &AnySeal);
            assert!(!matches!(event, Some(Event::Left { .. })), "it takes a correct node for a liar");
            if let Some(Event::Extract(extract)) = event {
                for tidewatch_proof::Dated { index, entry, .. } in
                    extract.entries.iter().filter(|it| !it.entry.is_mark())
                {
                    assert_eq!(entry.payload_bytes(), world.log[*index as usize].payload_bytes());
                    numbers.push(entry.number());
                }
            }
        }
    }
    assert!(numbers.into_iter().eq(1..=1_100_000));
}
