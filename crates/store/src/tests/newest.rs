//! The newest readings against their definition, worked out plainly from the whole log.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::merkle::{self, Frontier};
use tidewatch_proof::{
    Entry, Gap, Head, Kind, LogState, LogTime, Mark, Measurement, Pack, Payload, Reading, Seal, SensorId,
    SensorPublic, SensorRecord, Snapshot,
};
use tidewatch_protocol::{Log, PIECE_ENTRIES};

use super::model::{HISTORY, OWNER, create, open};
use crate::newest::{Newest, Sought};
use crate::{MemoryDisk, ReadError, Reader, Store, Want};

const NOW_S: u64 = 1_800_000_000;
const GAUGES: u32 = 12;
const KINDS: [Kind; 3] = [Kind::LEVEL, Kind::RAIN, Kind::BATTERY];

/// What a round brings, and its mark.
type Round = (Vec<Payload>, Mark);
/// For each gauge, the number of its newest reading and of its newest of each kind.
type Numbers = BTreeMap<(SensorId, Option<Kind>), u64>;
/// With those, each gauge's values.
type Shown = (Numbers, Vec<Vec<String>>);

/// A node's store, beside all that it was given.
struct Node {
    disk: MemoryDisk,
    store: Store,
    log: Vec<Entry>,
    state: LogState,
}

impl Node {
    fn new() -> Self {
        let disk = MemoryDisk::new();
        Self { store: create(&disk).unwrap(), disk, log: Vec::new(), state: LogState::default() }
    }

    /// A mark of round 0 is left out, as by a release that had none.
    fn log(&mut self, (payloads, mark): &Round, packs: bool) {
        let mut entries = Vec::new();
        let together = |a: &Payload, b: &Payload| {
            packs && matches!((a, b), (Payload::Reading(a), Payload::Reading(b)) if a.sensor == b.sensor)
        };
        for mut run in payloads.chunk_by(together) {
            while let Some(first) = run.first() {
                let pack = Pack::of_first(&Vec::from_iter(run.iter().filter_map(reading_in).cloned()));
                let entry =
                    pack.map_or_else(|| Entry::new(first, [0; 64]), |it| Entry::new(&it, [0; 64])).unwrap();
                run = &run[entry.payloads().count()..];
                entries.push(entry);
            }
        }
        match mark.round {
            0 => self.state.extend(self.log.len() as u64, &entries),
            _ => self.state.end_round(self.log.len() as u64, &mut entries, mark.clone(), &OWNER.network),
        }
        self.append(&entries);
    }

    fn append(&mut self, entries: &[Entry]) {
        self.store.append(entries, &Vec::from_iter(entries.iter().map(Entry::leaf))).unwrap();
        self.log.extend_from_slice(entries);
        let tree = self.store.frontier();
        let head = Head { round: tree.size() + 1, size: tree.size(), root: tree.root() };
        self.store.publish(Seal { head, ..HISTORY.seal(0) }).unwrap();
    }

    fn restart(mut self) -> Self {
        self.store.begin_checkpoint().unwrap();
        Self { store: open(&self.disk).unwrap().0, ..self }
    }

    /// A blank node that has caught up with this one, after skipping so many pieces.
    fn copy(&self, skipped: u64) -> Self {
        let (mut copy, (early, late)) = (Self::new(), self.log.split_at((skipped * PIECE_ENTRIES) as usize));
        if let Some(mark) = early.iter().rposition(Entry::is_mark) {
            let tree = |size| Frontier::at(size as u64, |range| Some(self.root(range))).unwrap();
            let snapshot = Snapshot {
                before: tree(mark),
                entries: early[mark..].to_vec(),
                sensors: LogState::default().after(0, early).sensors.to_vec(),
                first_mark: early.iter().position(Entry::is_mark).map(|index| index as u64),
            };
            copy.store.adopt(&tree(early.len()), &snapshot).unwrap();
            copy.log = early.to_vec();
        }
        copy.append(late);
        copy
    }

    fn root(&self, range: std::ops::Range<u64>) -> [u8; 32] {
        merkle::root(&Vec::from_iter(range.map(|index| self.log[index as usize].leaf())))
    }

    fn lend(&self, reader: &Reader, piece: u64) {
        let (start, peak) =
            (piece * PIECE_ENTRIES, reader.floor_tree().peak_around(piece * PIECE_ENTRIES).unwrap());
        let (at, subtree) = (start - peak.start, |it: std::ops::Range<u64>| {
            Some(self.root(peak.start + it.start..peak.start + it.end))
        });
        let path = merkle::range_proof(at..at + PIECE_ENTRIES, peak.end - peak.start, subtree).unwrap();
        assert!(reader.lend_piece(
            piece,
            self.log[start as usize..][..PIECE_ENTRIES as usize].to_vec(),
            &path
        ));
    }

    fn seek(&self, newest: &mut Newest, sought: Sought) {
        let reader = self.store.reader();
        loop {
            match newest.search(sought, || true) {
                Err(ReadError::Archived(Want::Pieces { first, .. })) => self.lend(&reader, first),
                Err(ReadError::Archived(Want::Index(sensor, number))) => {
                    let index = self.log.iter().position(|it| it.sensor() == sensor && it.number() >= number);
                    self.lend(&reader, index.unwrap() as u64 / PIECE_ENTRIES);
                    assert!(reader.lend_index(sensor, number, index.unwrap() as u64));
                }
                found => return assert_eq!(found, Ok(true)),
            }
        }
    }

    fn shown_by(&self, newest: &mut Newest) -> Shown {
        newest.follow();
        self.seek(newest, Sought::Values);
        self.seek(newest, Sought::Kinds(&[], &[Kind::LEVEL]));
        let values = Vec::from_iter(newest.gauges().iter().map(|gauge| {
            let mut values = Vec::from_iter(gauge.values().map(|it| it.to_string()));
            values.sort();
            values
        }));
        self.seek(newest, Sought::Kinds(&[], &KINDS));
        let found = newest.gauges().iter().flat_map(|gauge| {
            KINDS
                .map(|kind| (Some(kind), gauge.reading_of(kind)))
                .into_iter()
                .chain([(None, gauge.reading())])
        });
        (found.filter_map(|(kind, row)| Some(((row?.1.sensor, kind), row?.1.number))).collect(), values)
    }

    fn first_look(&self) -> Shown {
        self.shown_by(&mut Newest::new(&self.store.reader()))
    }
}

fn reading_in(payload: &Payload) -> Option<&Reading> {
    if let Payload::Reading(reading) = payload { Some(reading) } else { None }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    rank: (u16, u64),
    number: u64,
    slot: u64,
    is_timed: bool,
    is_ahead: bool,
    /// Its date, if a later mark may yet bear that out.
    undated: Option<u64>,
    value: Option<i32>,
}

fn by_definition(rounds: &[Round]) -> Numbers {
    let marks = || rounds.iter().map(|(_, mark)| mark).filter(|mark| mark.time != LogTime::NONE);
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for (payloads, Mark { round, time, .. }) in rounds {
        let is_timed = *time != LogTime::NONE;
        let dated = marks().find(|it| !is_timed || it.dated >= *round);
        let by = dated.or(marks().next_back()).map_or(0, |it| it.time.to_bits());
        let latest_ms = time.unix_ms().max(dated.and_then(|it| it.time.unix_ms()));
        for reading in payloads.iter().filter_map(reading_in).filter(|it| !it.is_import()) {
            let is_ahead = latest_ms.is_some_and(|ms| reading.time_ms > ms + 120_000);
            let measured_ms = if is_ahead { time.unix_ms().map_or(0, |ms| ms - 1) } else { reading.time_ms };
            let slot = time.to_bits().max(by.saturating_sub(300)) / 300;
            let values = || reading.measurements.iter().filter(|it| it.is_plausible());
            for kind in values().map(|it| Some(it.kind)).chain([None]) {
                let value = values().find(|it| it.kind == kind.unwrap_or(Kind::LEVEL)).map(|it| it.value);
                let (rank, number) = ((time.era(), measured_ms), reading.number);
                all.entry((reading.sensor, kind)).or_default().push(Row {
                    rank,
                    number,
                    slot,
                    is_timed,
                    is_ahead,
                    undated: (is_ahead && dated.is_none()).then_some(reading.time_ms),
                    value,
                });
            }
        }
    }
    let newest = |rows: Vec<Row>| {
        let last = &rows[rows.len() - 1];
        let is_recent =
            |it: &Row| last.slot - it.slot < 12 && (it.is_timed || last.number / 512 - it.number / 512 < 4);
        let standing =
            || rows.windows(2).filter(|pair| is_recent(&pair[1])).map(|pair| &pair[0]).chain([last]);
        let best = standing().max().unwrap();
        let believed = standing().filter(|it| !it.is_ahead && it.number >= best.number).max();
        let believed = believed.filter(|it| it.value.is_none() || it.value >= best.value).unwrap_or(best);
        let undated = rows.iter().filter(|it| it.undated.is_some()).max_by_key(|it| it.undated);
        undated.filter(|it| believed.value.is_some() && it.value > believed.value).unwrap_or(believed).number
    };
    all.into_iter().map(|(series, rows)| (series, newest(rows))).collect()
}

/// Wrong clocks, backfills in any order, imports, gaps and failed instruments, in a log whose time begins late, stalls, leaps and
/// is set back.
fn disorder(random: &mut ChaCha8Rng) -> Vec<Round> {
    let (mut now_s, mut mark, mut rounds) = (NOW_S, Mark::default(), Vec::new());
    let mut gauges = [(0u64, 0i64); GAUGES as usize];
    let (unmarked, untimed) = (random.random_range(0..20u64), *[0, 25, 140, 999].choose(random).unwrap());
    for turn in 1..=150u64 {
        now_s += [1, 2, 2, 5, 5, 20, 60, 60, 300, 1_500].choose(random).unwrap();
        mark.round = turn.saturating_sub(unmarked);
        if mark.round > 1 && turn > untimed && random.random_bool(0.6) {
            let is_set_back = mark.time != LogTime::NONE && random.random_bool(0.01);
            now_s -= 9_000 * u64::from(is_set_back);
            mark.time = LogTime::new(mark.time.era() + u16::from(is_set_back), now_s).unwrap();
            mark.dated = mark.dated.max(mark.round - random.random_range(1..3));
        }
        let mut payloads = Vec::new();
        for (id, (last, offset_s)) in (0..).zip(&mut gauges) {
            // The gauges with high ids report seldom, and fall silent early.
            if !random.random_ratio(3, 3 + id) || turn + 8 * u64::from(id) > 200 {
                continue;
            }
            if random.random_bool(0.05) {
                *offset_s = *[0, 0, 0, 0, 100, 200, 3_600, -600, -86_400].choose(random).unwrap();
            }
            let (sensor, step_s) = (SensorId(id), *[0, 2, 60, -60].choose(random).unwrap());
            let from_s = *offset_s - [0, 0, 0, 0, 60, 600, 86_400].choose(random).unwrap();
            for row in 0..*[1, 1, 1, 1, 1, 2, 3, if id == 0 { 200 } else { 20 }].choose(random).unwrap() {
                if random.random_bool(0.05) {
                    let from = (*last + 1).saturating_sub(random.random_range(0..3)).max(1);
                    *last += random.random_range(1..4);
                    payloads.push(Payload::Gap(Gap { sensor, from, to: *last }));
                    continue;
                }
                let value = if random.random_bool(0.1) { -7_999 } else { random.random_range(0..90) };
                let kinds = [&KINDS[..1], &KINDS[..1], &KINDS[..2], &KINDS[2..], &KINDS[1..]];
                let kinds = kinds[if id % 4 == 3 && turn > 30 { 3.. } else { 0.. }].choose(random).unwrap();
                let import = (turn % 17 == u64::from(id)).then_some(Reading::IMPORT);
                let measurements = kinds
                    .iter()
                    .map(|&kind| Measurement { kind, exponent: 0, value })
                    .chain(import)
                    .collect();
                let time_ms = 1_000 * now_s.saturating_add_signed(from_s + row * step_s);
                *last += 1;
                payloads.push(Payload::Reading(Reading { sensor, number: *last, time_ms, measurements }));
            }
        }
        rounds.push((payloads, mark.clone()));
    }
    rounds
}

#[test]
fn the_newest_readings_depend_on_the_log_alone() {
    for seed in 0..40 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (rounds, mut running, mut packed) = (disorder(random), Node::new(), Node::new());
        let mut watched = Newest::new(&running.store.reader());
        let mut hurried = Newest::new(&packed.store.reader());
        for (count, round) in (1..).zip(&rounds) {
            running.log(round, false);
            packed.log(round, true);
            watched.follow();
            // This one's search is always being overtaken by the log.
            hurried.follow();
            hurried.search(Sought::Values, || random.random()).unwrap();
            if count % 10 == 0 {
                let shown = running.shown_by(&mut watched);
                assert_eq!(shown.0, by_definition(&rounds[..count]), "seed {seed}, round {count}");
                assert_eq!(running.first_look(), shown, "seed {seed}, round {count}: a first look");
                assert_eq!(packed.shown_by(&mut hurried), shown, "seed {seed}, round {count}: packed");
                hurried = Newest::new(&packed.store.reader());
            }
        }
        assert!(packed.log.iter().any(Entry::is_pack));
        let shown = running.first_look();
        for node in [running, packed] {
            let pieces = node.log.len() as u64 / PIECE_ENTRIES;
            for skipped in [0, pieces] {
                assert_eq!(
                    node.copy(skipped).first_look(),
                    shown,
                    "seed {seed}: blank, from piece {skipped}"
                );
            }
            assert_eq!(node.restart().first_look(), shown, "seed {seed}: restarted");
        }
    }
}

/// Logs one gauge's rows, each in a round of its own, as (the minute of its date, that of log time, its value or "gap").
/// Gives what a node then shows, which must be the same whether or not it was watching.
fn after(rows: &[(u64, u64, &str)]) -> String {
    let (mut node, sensor) = (Node::new(), SensorId(0));
    let mut watched = Newest::new(&node.store.reader());
    let mut mark = Mark::default();
    for (number, &(dated, logged, value)) in (1..).zip(rows) {
        let time_ms = 1_000 * (NOW_S + 60 * dated);
        let reading = |it| Payload::Reading(Reading { sensor, number, time_ms, measurements: vec![it] });
        let payload = value.parse().map_or(Payload::Gap(Gap { sensor, from: number, to: number }), reading);
        let time = LogTime::from_bits(NOW_S + 60 * logged);
        let dated = if time == mark.time { mark.dated } else { number - 1 };
        mark = Mark { round: number, dated, time, ..mark };
        node.log(&(vec![payload], mark.clone()), false);
        watched.follow();
    }
    let shown = node.shown_by(&mut watched);
    assert_eq!(node.restart().first_look(), shown);
    shown.1[0].join(" ")
}

#[test]
fn a_backfill_hides_no_newer_reading_whatever_comes_between() {
    let (flood, old) = ((900, 900, "level=5"), (890, 901, "level=1"));
    assert_eq!(after(&[flood, old, (20, 901, "level=1")]), "level=5");
    assert_eq!(after(&[flood, (0, 900, "gap"), old, (0, 901, "gap")]), "level=5");
    assert_eq!(after(&[flood, old, (901, 901, "battery=12")]), "battery=12 level=5");
    assert_eq!(after(&[flood, (901, 901, "level=-7999"), old]), "level=5");
    assert_eq!(after(&[flood, (10, 5_000, "level=1")]), "level=5");
    assert_eq!(after(&[flood, old, (915, 915, "level=2")]), "level=2");
}

#[test]
fn a_reading_from_just_after_an_outage_is_not_taken_for_one_from_a_wrong_clock() {
    assert_eq!(after(&[(960, 900, "level=5"), (901, 900, "level=1"), (930, 960, "level=1")]), "level=5");
}

#[test]
fn a_wrong_clock_hides_no_reading_for_long() {
    assert_eq!(after(&[(5_000, 900, "level=1"), (900, 900, "level=5")]), "level=5");
    let set_back = [(900, 900, "level=1"), (1, 901, "level=2"), (2, 902, "level=2"), (62, 962, "level=5")];
    assert_eq!(after(&set_back), "level=5");
    let late = [(870, 900, "level=1"), (2_300, 901, "level=1"), (872, 902, "level=5"), (9, 902, "level=1")];
    assert_eq!(after(&late), "level=5");
    assert_eq!(after(&[(2_300, 900, "level=1"), (960, 900, "level=5")]), "level=5");
    // Nor does a backfill hide the readings of a clock that is ahead.
    assert_eq!(after(&[(960, 900, "level=5"), (10, 901, "level=1")]), "level=5");
}

#[test]
fn a_first_look_at_gauges_with_right_clocks_reads_only_minutes_of_the_log() {
    // A piece holds 32 s of this log.
    let (steps, pieces) = first_look(0);
    assert!(steps <= 3 && pieces <= 6, "{pieces} pieces in {steps} steps");
}

#[test]
fn a_first_look_reads_an_hour_back_for_a_slow_clock_in_a_few_steps() {
    let (steps, _) = first_look(3_600_000);
    assert!((4..=12).contains(&steps), "{steps}");
}

/// Its steps and pieces over 2,000 s of 31 gauges. The first four have clocks that are so slow, and three of those have long pauses.
fn first_look(slow_ms: u64) -> (usize, u64) {
    let mut node = Node::new();
    for round in 1..=1_000 {
        let time = LogTime::from_bits(NOW_S + 2 * round);
        let pause = |id| if id < 4 && slow_ms > 0 { 1_000 - 200 * u64::from(id)..1_000 } else { 0..0 };
        let reading = |id| Reading {
            sensor: SensorId(id),
            number: if round == 1_000 { round - pause(id).count() as u64 } else { round },
            time_ms: time.unix_ms().unwrap() - if id < 4 { slow_ms } else { 0 },
            measurements: vec!["level=1".parse().unwrap()],
        };
        let payloads = (0..31).filter(|&id| !pause(id).contains(&round)).map(reading).map(Payload::Reading);
        node.log(&(payloads.collect(), Mark { round, dated: round - 1, time, ..Mark::default() }), false);
    }
    let (mut newest, mut steps) = (Newest::new(&node.store.reader()), 0);
    let count = || {
        steps += 1;
        true
    };
    assert_eq!(newest.search(Sought::Values, count), Ok(true));
    assert!(newest.gauges().iter().all(|it| it.reading().unwrap().0 + 32 >= node.log.len() as u64));
    (steps, newest.pieces_read)
}

#[test]
fn a_stated_level_is_found_behind_any_number_of_other_readings_in_the_archives() {
    let mut node = Node::new();
    for round in 1..=2_000 {
        let (time, value) =
            (LogTime::from_bits(NOW_S + round), if round == 1 { "level=5" } else { "battery=12" });
        let (time_ms, measurements) = (time.unix_ms().unwrap(), vec![value.parse().unwrap()]);
        let reading = Payload::Reading(Reading { sensor: SensorId(0), number: round, time_ms, measurements });
        node.log(&(vec![reading], Mark { round, dated: round - 1, time, ..Mark::default() }), false);
    }
    let copy = node.copy(7);
    let kinds = vec!["level".parse().unwrap()];
    let record = SensorRecord { kinds, ..SensorRecord::new(SensorPublic([0; 32]), "weir".into(), 0.0) };
    let mut newest = Newest::new(&copy.store.reader());
    copy.seek(&mut newest, Sought::Kinds(&[record], &[]));
    assert_eq!(copy.shown_by(&mut newest), node.first_look(), "the level is not found");
}

#[test]
fn a_late_reading_is_in_doubt_while_the_archives_may_hold_a_newer_one() {
    for (late_s, is_in_doubt) in [(0, false), (600, true)] {
        let mut node = Node::new();
        for round in 1..=600 {
            let (time_ms, measurements) =
                (1_000 * (NOW_S + round - late_s), vec!["level=1".parse().unwrap()]);
            let reading =
                |number| Payload::Reading(Reading { sensor: SensorId(0), number, time_ms, measurements });
            let payloads =
                [500, 520].iter().position(|&at| at == round).map(|place| reading(place as u64 + 1));
            let mark =
                Mark { round, dated: round - 1, time: LogTime::from_bits(NOW_S + round), ..Mark::default() };
            node.log(&(Vec::from_iter(payloads), mark), false);
        }
        let mut newest = Newest::new(&node.copy(1).store.reader());
        assert!(matches!(newest.search(Sought::Values, || true), Err(ReadError::Archived(_))));
        assert_eq!(newest.gauges()[0].may_be_backfill(), is_in_doubt);
    }
}

#[test]
fn a_second_level_is_not_shown_for_a_first_that_has_failed() {
    let mut node = Node::new();
    for (round, values) in [(1, "level=4.5 level=1"), (2, "level=-9999 level=1")] {
        let time = LogTime::from_bits(NOW_S + round);
        let measurements = values.split(' ').map(|it| it.parse().unwrap()).collect();
        let reading =
            Reading { sensor: SensorId(0), number: round, time_ms: time.unix_ms().unwrap(), measurements };
        node.log(
            &(vec![Payload::Reading(reading)], Mark { round, dated: round - 1, time, ..Mark::default() }),
            false,
        );
    }
    assert_eq!(node.first_look().1[0], ["level=4.5"]);
}

#[test]
fn a_time_is_proved_among_dropped_rounds_that_are_longer_than_all_the_loans() {
    let (mut node, mut numbers) = (Node::new(), 1..);
    for round in 1..=4 {
        let time = LogTime::from_bits(NOW_S + 5 * round);
        let gap = |from| Payload::Gap(Gap { sensor: SensorId(0), from, to: from });
        let payloads = numbers.by_ref().take(30 * PIECE_ENTRIES as usize).map(gap).collect();
        node.log(&(payloads, Mark { round, dated: round.saturating_sub(2), time, ..Mark::default() }), false);
    }
    let copy = node.copy(110);
    let reader = copy.store.reader();
    let proof = (0..32).find_map(|_| match reader.time_proof(0) {
        Err(ReadError::Archived(Want::Pieces { first, count })) => {
            (first..first + count).for_each(|piece| node.lend(&reader, piece));
            None
        }
        proof => Some(proof),
    });
    assert_eq!(proof, Some(node.store.reader().time_proof(0)));
}

#[test]
fn a_higher_level_is_shown_at_once_under_a_log_time_from_before_an_outage() {
    let (mut node, time) = (Node::new(), LogTime::from_bits(NOW_S));
    for (round, (after_s, level)) in (1..).zip([(0, "level=1"), (20, "level=1"), (140, "level=4.5")]) {
        let (time_ms, measurements) = (1_000 * (NOW_S + after_s), vec![level.parse().unwrap()]);
        let reading = Payload::Reading(Reading { sensor: SensorId(0), number: round, time_ms, measurements });
        node.log(&(vec![reading], Mark { round, dated: 1, time, ..Mark::default() }), false);
    }
    assert_eq!(node.first_look().1, [["level=4.5"]]);
}
