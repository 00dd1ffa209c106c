//! Live rows never wait for old ones: a real spool, a logger and a valley that keeps to the allowance, in made-up time.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU64, Ordering};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidewatch_proof::{Entry, Payload, Reading};

use super::super::credit::Moment;
use super::*;

const TICK_MS: u64 = 500;
const DAY_MS: u64 = 86_400_000;

struct World {
    disk: MemoryDisk,
    spool: Spool,
    now_ms: Arc<AtomicU64>,
    boot: u64,
    per_hour: u32,
    packs: bool,
    /// What the nodes have granted, and the entries that they are asked to take.
    credit: f64,
    /// When the last silence began, and until when its savings are kept.
    silence: (u64, u64),
    in_flight: VecDeque<Held>,
    /// Each reading, or `None` for a gap, and when it was saved.
    log: Vec<(Option<Reading>, u64)>,
}

impl World {
    /// A gauge that has been reporting for a while.
    fn new(per_hour: u32, packs: bool) -> Self {
        let (disk, now_ms) = (MemoryDisk::new(), Arc::new(AtomicU64::new(crate::now_ms() - 2 * DAY_MS)));
        let (spool, in_flight, log) = (try_open(&disk).unwrap(), VecDeque::new(), Vec::new());
        let mut world = Self {
            disk,
            spool,
            now_ms,
            boot: 1,
            per_hour,
            packs,
            credit: 2.0,
            silence: (0, 0),
            in_flight,
            log,
        };
        world.restart();
        for _ in 0..30 {
            world.give(&[world.now()], false);
            (0..60_000 / TICK_MS).for_each(|_| world.tick());
        }
        world.give(&[world.now()], false);
        world.tick();
        world
    }

    fn now(&self) -> u64 {
        self.now_ms.load(Ordering::Relaxed)
    }

    fn restart(&mut self) {
        let (now_ms, boot, packs) = (self.now_ms.clone(), self.boot, self.packs);
        self.spool = try_open(&self.disk).unwrap();
        self.spool.pace.clock = Box::new(move || {
            let date = now_ms.load(Ordering::Relaxed) as i64 * 1_000_000;
            Moment { date, steady: date / 1_000_000 % (400 * DAY_MS as i64) * 1_000_000 + boot as i64, boot }
        });
        self.spool.signing =
            Box::new(move |rows| if packs && rows >= 64 { Signing::Packed } else { Signing::Alone });
        self.spool.allow(NonZeroU32::new(self.per_hour));
        self.in_flight.clear();
        let last = self.log.iter().rev().find_map(|it| it.0.clone());
        let last = last.map(|it| Reading { number: self.log.len() as u64, ..it });
        self.spool
            .meet_log(last.map(|it| Entry::new(&Payload::Reading(it), [0; 64]).unwrap().into()).as_ref())
            .unwrap();
    }

    /// Stores a file with rows of these dates, in several reads.
    fn give(&mut self, dates: &[u64], are_imported: bool) {
        for (read, nth) in dates.chunks(700).zip(1..) {
            let dated = |&time_ms| Row::new(Sample { time_ms, ..row(1, 1, true).sample }, true);
            let mut message = message(read.iter().map(dated));
            let to_come = dates.len().saturating_sub(700 * nth) as u64;
            message.rows = Rows { are_of_file: true, are_imported, to_come, ..message.rows };
            give(&mut self.spool, message).unwrap();
        }
    }

    fn tick(&mut self) {
        // The log is private.
        if self.spool.counts().old.may_be_logged {
            self.spool.pass_over(&Logged::default()).unwrap();
        }
        let (now_ms, per_ms) = (self.now() + TICK_MS, f64::from(self.per_hour) / 3_600_000.0);
        self.in_flight
            .extend(self.spool.hand_out(2048 - self.in_flight.len().min(2048) as u64, false).unwrap());
        self.now_ms.store(now_ms, Ordering::Relaxed);
        self.credit += per_ms * TICK_MS as f64;
        while let Some(held) = self.in_flight.front().cloned() {
            let readings = match &held {
                Held::Reading { number, sample } => {
                    vec![Some(self.spool.state.reading(*number, sample.clone()))]
                }
                Held::Pack { pack, .. } => Entry::new(pack, [0; 64]).unwrap().readings().map(Some).collect(),
                Held::Gap { .. } => held.numbers().map(|_| None).collect(),
            };
            if *held.numbers().start() > self.log.len() as u64 {
                if self.credit < 1.0 {
                    break;
                }
                assert_eq!(*held.numbers().start(), self.log.len() as u64 + 1);
                let last_ms = self.log.last().map_or(now_ms, |it| it.1);
                let began_ms = if now_ms < self.silence.1 { self.silence.0 } else { last_ms };
                self.silence = (began_ms, self.silence.1.max(now_ms + ((now_ms - last_ms) / 2).min(600_000)));
                let age_ms = readings[0].as_ref().map_or(DAY_MS, |it| (now_ms - it.time_ms).min(DAY_MS));
                let age_ms = age_ms.max((now_ms - began_ms).saturating_sub(30_000));
                self.credit =
                    self.credit.min(2.0 + per_ms * (age_ms + 30_000) as f64) - readings.len() as f64;
                self.log.extend(readings.into_iter().map(|it| (it, now_ms)));
            }
            self.spool.settle(&held);
            self.in_flight.pop_front();
        }
    }

    /// For each date, whether it was logged as an import, and when.
    fn saved_since(&self, first: usize) -> BTreeMap<u64, (bool, u64)> {
        let mut saved = BTreeMap::new();
        for (reading, at_ms) in self.log[first..].iter().filter_map(|it| Some((it.0.as_ref()?, it.1))) {
            assert!(
                saved.insert(reading.time_ms, (reading.is_import(), at_ms)).is_none(),
                "a row is doubled"
            );
        }
        saved
    }
}

#[test]
fn a_live_row_is_saved_within_3_s_whatever_old_rows_wait_and_each_of_those_once() {
    for seed in 0..36 {
        let mut random = StdRng::seed_from_u64(seed);
        let (per_hour, period_ms) =
            *[(36_000, 2_000), (3_600, 20_000), (3_600, 900_000)].choose(&mut random).unwrap();
        let mut world = World::new(per_hour, random.random());
        let (first, count) = (world.log.len(), random.random_range(200..2_000));
        let end_ms = world.now() - [DAY_MS, 100 * DAY_MS].choose(&mut random).unwrap();
        let mut old = Vec::from_iter((0..count).rev().map(|row| end_ms - 1 - row * period_ms));
        let (is_stated, mut live) = (seed % 3 == 0, Vec::new());
        if seed % 3 == 1 {
            world.disk = MemoryDisk::new();
            world.restart();
        }
        live.extend((!is_stated).then_some(world.now()));
        let mut file = [old.clone(), live.clone()].concat();
        if random.random_bool(0.3) {
            file.reverse();
        }
        world.give(&file, is_stated);

        let deadline_ms = world.now() + 60_000 + count * 3_600_000 / u64::from(per_hour) * 13 / 10;
        while world.spool.counts().waiting + world.spool.counts().old.rows > 0 {
            assert!(world.now() < deadline_ms, "seed {seed}: the old rows are slow");
            world.tick();
            if world.now() >= live.last().map_or(0, |last| last + period_ms) {
                live.push(world.now());
                world.give(&[world.now()], false);
            }
            if random.random_ratio(1, 500) {
                if random.random() {
                    world.disk.power_cut(seed);
                    world.boot += 1;
                }
                world.restart();
            }
        }
        let saved = world.saved_since(first);
        for date in &live {
            assert!(
                matches!(saved[date], (false, at_ms) if at_ms <= date + 3_000),
                "seed {seed}: {:?}",
                saved[date]
            );
        }
        // No old row follows a live one as a reading, unless the file had it there.
        let flood_ms = saved[&live[0]].1;
        assert!(
            old.iter().all(|date| saved[date].0 || !is_stated && saved[date].1 <= flood_ms + 3_000),
            "{seed}"
        );
        old.extend(live);
        assert!(saved.into_keys().eq(old), "seed {seed}");
    }
}

#[test]
fn the_backlog_of_a_silence_and_each_lot_of_a_logger_beside_an_import_are_live_and_pass_at_once() {
    for (has_import, silence_ms) in [(false, 3_600_000), (false, DAY_MS / 2), (true, 600_000)] {
        let mut world = World::new(36_000, false);
        if has_import {
            world.give(&Vec::from_iter((0..30_000).map(|row| 100 * DAY_MS + row)), true);
        }
        for _ in 0..2 {
            let since_ms = world.now();
            (0..silence_ms / TICK_MS).for_each(|_| world.tick());
            let (first, dates) = (world.log.len(), Vec::from_iter((since_ms..world.now()).step_by(2_000)));
            world.give(&dates, false);
            (0..=2 + dates.len() / 2048).for_each(|_| world.tick());
            let saved = world.saved_since(first);
            assert!(dates.iter().all(|date| saved.get(date).is_some_and(|it| !it.0)), "{silence_ms}");
        }
        assert!(world.log.iter().all(|it| it.0.is_some()));
    }
}

#[test]
fn a_gap_stands_for_the_rows_that_are_set_back_and_the_last_rows_of_a_reset_clock_are_live() {
    let mut world = World::new(3_600, false);
    let (first, start_ms) = (world.log.len(), world.now() - DAY_MS);
    world.give(&Vec::from_iter((start_ms..).take(500).chain([1_000, 2_000])), false);
    world.tick();
    let live = world.log[first..].iter().filter(|it| it.0.as_ref().is_none_or(|it| !it.is_import()));
    let dates = Vec::from_iter(live.map(|it| it.0.as_ref().map(|it| it.time_ms)));
    assert_eq!(dates[0], None);
    assert!(dates.ends_with(&[Some(start_ms + 499), Some(1_000), Some(2_000)]), "{dates:?}");
    assert!(matches!(world.spool.notices[..], [Notice::SetBack]));
}

#[test]
fn an_import_drains_from_a_full_disk_and_comes_back_after_a_restore() {
    let disk = MemoryDisk::new();
    let mut spool = open(&disk);
    let mut old = message((0..20_000).map(|second| row(second, 1, true)));
    old.rows.are_imported = true;
    give(&mut spool, old).unwrap();
    disk.set_capacity(Some(used_bytes(&disk)));
    let mut values = Vec::new();
    while spool.counts().old.rows > 0 {
        take(&mut spool, 99_999..100_000, false).unwrap();
        values.extend(drain(&mut spool));
    }
    assert!(values.iter().copied().filter(|&value| value < 99_999).eq(0..20_000));
    assert_eq!(spool.go_back(values.len() as u64 - 5_000).unwrap(), 5_000);
    let again =
        (1..).zip(&values).skip(values.len() - 5_000).map(|(number, value)| format!("{number}={value}"));
    assert!(restores::settled(&mut spool).into_iter().take(5_000).eq(again));
}

#[test]
fn a_correction_stays_the_last_value_of_its_date_on_a_full_disk() {
    correct_an_import_on_a_full_disk(&[300, 301, 400, 500, 9_000]);
}

#[test]
#[should_panic(expected = "a correction is replaced")]
fn known_issue_many_scattered_corrections_stay_the_last_values_on_a_full_disk() {
    correct_an_import_on_a_full_disk(&Vec::from_iter((100..20_000).step_by(50)));
}

fn correct_an_import_on_a_full_disk(seconds: &[i32]) {
    let disk = MemoryDisk::new();
    let mut spool = open(&disk);
    let mut old = message((0..20_000).map(|second| row(second, 1, true)));
    old.rows.are_imported = true;
    give(&mut spool, old).unwrap();
    let mut corrections = message(seconds.iter().map(|&second| row(second, 1, true)));
    corrections.rows.rows.iter_mut().for_each(|it| it.sample.measurements[0].value += 100_000);
    // Further live rows take what room the files have left.
    corrections.rows.rows.extend((20_000..20_398 - seconds.len() as i32).map(|second| row(second, 1, true)));
    give(&mut spool, corrections).unwrap();
    let mut last = BTreeMap::new();
    for turn in 0..1_000 {
        disk.set_capacity((turn < 900).then(|| used_bytes(&disk)));
        for held in spool.hand_out(2048, false).unwrap() {
            spool.settle(&held);
            let Held::Reading { sample, .. } = held else { panic!("{held:?}") };
            last.insert(sample.time_ms, sample.measurements[0].value);
        }
    }
    assert_eq!((last.len(), spool.counts().old.rows), (20_398 - seconds.len(), 0));
    let corrected = Vec::from_iter(last.into_values().map(|it| it - 100_000).filter(|&it| it > 0));
    assert_eq!(corrected, seconds, "a correction is replaced");
}

#[test]
fn old_rows_that_have_filled_the_disk_all_drain() {
    let (disk, mut values) = (MemoryDisk::new(), Vec::new());
    disk.set_capacity(Some(256 << 10));
    let mut spool = open(&disk);
    for first in (0..30_000).step_by(100) {
        let old = || {
            let mut old = message((first..first + 100).map(|second| row(second, 1, true)));
            (old.rows.are_imported, old.rows.to_come) = (true, 30_000);
            old
        };
        while give(&mut spool, old()).is_err() {
            let held = spool.hand_out(2048, false).unwrap();
            assert!(!held.is_empty(), "it is stuck at {first}");
            spool.handed = 0;
            values.extend(drain(&mut spool));
        }
    }
    while !spool.hand_out(1, false).unwrap().is_empty() {
        spool.handed = 0;
        values.extend(drain(&mut spool));
    }
    assert!(values.into_iter().eq(0..30_000));
}

#[test]
fn an_import_that_is_larger_than_the_disk_leaves_room_for_live_rows() {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(1 << 20));
    let mut spool = open(&disk);
    let fits = |&first: &i32| {
        let mut old = message((first..first + 100).map(|second| row(second, 1, true)));
        (old.rows.are_imported, old.rows.to_come) = (true, 100_000);
        give(&mut spool, old).is_ok()
    };
    assert!((0..).step_by(100).take_while(fits).count() > 100);
    take(&mut spool, 900_000..903_000, true).unwrap();
}

#[test]
#[should_panic(expected = "the live row waits")]
fn known_issue_the_live_row_of_a_file_that_is_larger_than_the_disk_waits_for_no_old_one() {
    let mut world = World::new(3_600, false);
    world.disk.set_capacity(Some(256 << 10));
    let now_ms = world.now();
    for to_come in (0..300).rev().map(|reads| 100 * reads) {
        let dated = |back: u64| {
            Row::new(Sample { time_ms: now_ms + 1 - 2_000 * back, ..row(1, 1, true).sample }, true)
        };
        let mut read = message((to_come..to_come + 100).rev().map(dated));
        (read.rows.are_of_file, read.rows.to_come) = (true, to_come);
        let read = [Delivery::Message(read)];
        while world.spool.take(&read).is_err() {
            world.tick();
            assert!(world.now() <= now_ms + 3_000, "the live row waits");
        }
    }
}

#[test]
fn a_row_in_doubt_that_is_set_back_is_no_import_until_it_has_come_again_as_sure() {
    let mut world = World::new(3_600, false);
    let (first, start_ms) = (world.log.len(), world.now() - DAY_MS);
    let dates = Vec::from_iter((start_ms..).take(900));
    let doubted = &dates[400..405];
    for is_declared in [false, true] {
        let dated = |time_ms: &u64| Row {
            doubt: (!is_declared && doubted.contains(time_ms)).then(|| "it has another name".into()),
            ..Row::new(Sample { time_ms: *time_ms, ..row(1, 1, true).sample }, true)
        };
        let mut file = message(dates.iter().map(dated));
        (file.rows.are_of_file, file.rows.ends_input, file.rows.are_imported) = (true, true, is_declared);
        give(&mut world.spool, file).unwrap();
        world.restart();
        (0..3_600_000 / TICK_MS).for_each(|_| world.tick());
        let sure = dates.iter().copied().filter(|it| is_declared || !doubted.contains(it));
        assert!(world.saved_since(first).into_keys().eq(sure), "{is_declared}");
        assert_eq!(read(&world.disk, skipped::FILE).iter().filter(|&&it| it == b'\n').count(), doubted.len());
    }
}
