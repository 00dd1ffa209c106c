//! A gauge's life, drawn from a seed, with each kind of fault at each of its steps.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewatch_proof::{Entry, Reading};

use super::*;

const INPUT: u64 = 1;
const STEPS: usize = 30;
/// The lives from this seed on are those of a gauge that packs.
const PACKING: u64 = 1 << 32;
/// The value of what another holder of the key has logged.
const FOREIGN: i32 = -1;

/// A logger whose records are the values from 0 on, a gauge, and a valley.
struct World {
    random: StdRng,
    disk: MemoryDisk,
    spool: Spool,
    /// The value under each number from 1 on, or `None` in a gap.
    log: Vec<Option<i32>>,
    /// Whatever was handed out under each number, though it may never have arrived.
    signed: BTreeMap<u64, Sample>,
    /// The numbers that each was last signed with.
    company: BTreeMap<u64, RangeInclusive<u64>>,
    /// Whether the gauge packs and holds rows now and then.
    packs: bool,
    in_flight: Vec<Held>,
    /// How many records the spool has said are stored.
    stored: i32,
    is_loss_named: bool,
}

/// Long stretches are dated or not, and some rows are wide.
fn record(value: i32) -> Row {
    row(value, if value % 7 == 0 { 16 } else { 1 }, value / 700 % 2 == 0)
}

fn refused(values: Range<i32>) -> String {
    values.filter(|value| value % 50 == 0).map(|value| format!("bad {value}\n")).collect()
}

fn unpacked(held: &Held) -> Vec<Held> {
    let Held::Pack { pack, .. } = held else { return vec![held.clone()] };
    let alone = |Reading { number, time_ms, measurements, .. }| Held::Reading {
        number,
        sample: Sample { time_ms, measurements },
    };
    Entry::new(pack, [0; 64]).unwrap().readings().map(alone).collect()
}

fn value_of(held: &Held) -> Option<i32> {
    if let Held::Reading { sample, .. } = held { Some(sample.measurements[0].value) } else { None }
}

impl World {
    fn new(seed: u64) -> Self {
        let disk = MemoryDisk::new();
        Self {
            random: StdRng::seed_from_u64(seed),
            spool: try_open(&disk).unwrap(),
            disk,
            log: Vec::new(),
            signed: BTreeMap::new(),
            company: BTreeMap::new(),
            packs: seed >= PACKING,
            in_flight: Vec::new(),
            stored: 0,
            is_loss_named: false,
        }
    }

    fn after(seed: u64, steps: usize) -> Self {
        let mut world = Self::new(seed);
        world.live(steps).unwrap();
        world
    }

    fn live(&mut self, steps: usize) -> io::Result<()> {
        (0..steps)
            .try_for_each(|_| self.step().or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) }))
    }

    fn step(&mut self) -> io::Result<()> {
        if self.packs {
            let signing = [Signing::Alone, Signing::Held, Signing::Packed, Signing::Packed]
                [self.random.random_range(0..4)];
            self.spool.signing = Box::new(move |_| signing);
        }
        let count = [1, 1, 30, 300, 900][self.random.random_range(0..5)];
        match self.random.random_range(0..12) {
            0..5 => self.read(count),
            5..9 => self.hand_in(count as usize),
            9 => self.spool.flush(),
            10 => self.spool.learn(self.log.len() as u64),
            _ => {
                self.log.push(Some(FOREIGN));
                Ok(())
            }
        }
    }

    fn position(&self) -> i32 {
        self.spool.saved().cursors.get(&INPUT).map_or(0, |cursor| i32::deserialize(&mut &cursor[..]).unwrap())
    }

    /// Goes on from the spool's cursor, which now and then is too long for the head.
    fn read(&mut self, count: i32) -> io::Result<()> {
        // Only the wide rows have rain.
        self.spool.rain.period_ms = Some(7_000);
        let (from, mut rows) = (self.position(), Rows::default());
        let again = (from.max(20) - 20..from).map(record).filter(|row| row.is_dated);
        rows.rows.extend(again.filter(|_| self.disk.free_bytes().is_none() && !self.is_loss_named));
        rows.rows.extend((from..from + count).map(record));
        rows.kept = refused(from..from + count);
        let cursor =
            encode(&(from + count, vec![from as u8; if self.random.random_bool(0.1) { 9_000 } else { 0 }]));
        let progress = Progress { cursor: Some((INPUT, Some(cursor))), ..Progress::default() };
        give(&mut self.spool, Message::new(rows, progress))?;
        self.stored = from + count;
        Ok(())
    }

    /// More is handed out than arrives.
    fn hand_in(&mut self, count: usize) -> io::Result<()> {
        if self.spool.counts().is_new {
            return Ok(());
        }
        for held in self.spool.hand_out(count as u64 + 5, true)? {
            for row in unpacked(&held) {
                let Held::Reading { number, sample } = &row else { continue };
                let earlier = self.company.insert(*number, held.numbers());
                assert!(
                    row == held || earlier.is_none_or(|it| it == held.numbers()),
                    "{number} is packed anew"
                );
                assert_eq!(*sample, record(sample.measurements[0].value).sample, "a row was changed");
                assert_eq!(
                    self.signed.entry(*number).or_insert(sample.clone()),
                    sample,
                    "{number} is signed twice"
                );
            }
            self.in_flight.push(held);
        }
        for _ in 0..count.min(self.in_flight.len()) {
            let first = self.in_flight[0].clone();
            if matches!(first, Held::Pack { from, .. } if from as usize == self.log.len() + 1) {
                self.log.extend(unpacked(&first).iter().map(value_of));
                self.spool.settle(&self.in_flight.remove(0));
                continue;
            }
            self.in_flight.splice(..1, unpacked(&first));
            for held in unpacked(&first) {
                self.arrive(&held)?;
                self.in_flight.remove(0);
            }
        }
        Ok(())
    }

    fn arrive(&mut self, held: &Held) -> io::Result<()> {
        let ((from, to), value) = (held.numbers().into_inner(), value_of(held));
        assert!(from as usize <= self.log.len() + 1, "the number before {from} will never come");
        self.log.resize(self.log.len().max(to as usize), value);
        self.is_loss_named |= value.is_none();
        if value.is_some() && self.log[to as usize - 1] != value {
            self.spool.learn(self.log.len() as u64)?;
            return self.spool.renumber(1).map(drop);
        }
        self.spool.settle(held);
        Ok(())
    }

    fn restart(&mut self) -> io::Result<()> {
        self.in_flight.clear();
        self.spool = try_open(&self.disk)?;
        self.is_loss_named |= names_damage(&self.spool);
        assert!(self.is_loss_named || self.position() >= self.stored, "a commit is lost");
        Ok(())
    }

    /// Lives on, hands all in, and gives the values in the log, lowest first.
    fn finish(&mut self) -> Vec<i32> {
        self.live(6).unwrap();
        if self.packs {
            self.spool.signing = Box::new(|_| Signing::Packed);
        }
        self.spool.learn(self.log.len() as u64).unwrap();
        while self.spool.counts().waiting > 0 {
            self.hand_in(900).unwrap();
        }
        let mut values = Vec::from_iter(self.log.iter().flatten().copied().filter(|&value| value != FOREIGN));
        values.sort_unstable();
        values
    }

    fn assert_whole(mut self, case: impl std::fmt::Debug) {
        let values = self.finish();
        assert!(values.into_iter().eq(0..self.position()), "{case:?}: rows are lost or doubled");
        assert!(!self.is_loss_named, "{case:?}: there is a false gap or false damage");
        self.disk.set_capacity(None);
        self.spool.flush().unwrap();
        assert_eq!(
            String::from_utf8_lossy(&read(&self.disk, skipped::FILE)),
            refused(0..self.position()),
            "{case:?}"
        );
    }

    fn pages(&self) -> u64 {
        read(&self.disk, FILES[0]).len() as u64 / PAGE
    }
}

/// These lives, and half as many of a gauge that packs.
fn and_packing(seeds: Range<u64>) -> impl Iterator<Item = u64> {
    seeds.clone().chain(PACKING + seeds.start..PACKING + seeds.start.midpoint(seeds.end))
}

/// Runs `check` for each page that a spool has after each step.
fn at_each_page(seeds: Range<u64>, check: impl Fn(World, Range<u64>, (u64, usize, u64))) {
    for (seed, steps) in and_packing(seeds).flat_map(|seed| (0..STEPS).map(move |steps| (seed, steps))) {
        for page in 0..World::after(seed, steps).pages() {
            check(World::after(seed, steps), page * PAGE..(page + 1) * PAGE, (seed, steps, page));
        }
    }
}

#[test]
fn a_power_cut_or_a_kill_at_any_write_or_sync_costs_nothing() {
    for (seed, is_kill) in and_packing(0..12).flat_map(|seed| [(seed, false), (seed, true)]) {
        for operations in 0.. {
            let mut world = World::new(seed);
            world.disk.fail_after(Some(operations));
            if world.live(STEPS).is_ok() {
                break;
            }
            world.disk.fail_after(None);
            // What a kill leaves unsynced may be handed in before the power fails.
            if is_kill {
                world.restart().and_then(|()| world.hand_in(300)).unwrap();
            }
            world.disk.power_cut(operations);
            world.restart().unwrap();
            world.assert_whole((seed, is_kill, operations));
        }
    }
}

#[test]
fn power_cuts_that_also_strike_each_start_cost_nothing() {
    for seed in and_packing(0..300) {
        let mut world = World { disk: MemoryDisk::new(), ..World::new(seed) };
        for _ in 0..20 {
            world.disk.fail_after(Some(world.random.random_range(0..40)));
            world.restart().and_then(|()| world.live(STEPS)).ok();
            if world.random.random() {
                world.disk.power_cut(world.random.random());
            }
        }
        world.disk.fail_after(None);
        world.restart().unwrap();
        world.assert_whole(seed);
    }
}

#[test]
fn a_disk_that_fills_up_at_any_step_is_drained_and_costs_nothing() {
    for (seed, steps) in and_packing(0..12).flat_map(|seed| (0..STEPS).map(move |steps| (seed, steps))) {
        for pages_left in [0, 1, 3, 10] {
            let mut world = World::after(seed, steps);
            world.disk.set_capacity(Some(used_bytes(&world.disk) + pages_left * PAGE));
            world.live(10).unwrap();
            world.disk.power_cut(seed);
            world.restart().unwrap();
            world.assert_whole((seed, steps, pages_left));
        }
    }
}

#[test]
fn any_page_that_rots_cannot_be_read_or_is_cut_off_in_one_file_costs_nothing() {
    let harms: [fn(&MemoryDisk, &str, Range<u64>); 3] = [
        |disk, name, bytes| disk.flip(name, bytes.start + 20),
        MemoryDisk::fail_reads,
        |disk, name, bytes| disk.truncate(name, bytes.start + 100),
    ];
    for (harm, seed) in harms.into_iter().zip((0..).step_by(2)) {
        at_each_page(seed..seed + 2, |mut world, bytes, case| {
            harm(&world.disk, FILES[(case.1 + case.2 as usize) % 2], bytes);
            world.live(case.0 as usize % 2 * 3).and_then(|()| world.restart()).unwrap();
            world.assert_whole(case);
        });
    }
}

#[test]
fn any_page_that_rots_or_cannot_be_read_in_both_files_costs_no_row() {
    let harms: [fn(&MemoryDisk, &str, Range<u64>); 2] =
        [|disk, name, bytes| disk.flip(name, bytes.start + 20), MemoryDisk::fail_reads];
    for (harm, seed) in harms.into_iter().zip([1, 3]) {
        at_each_page(seed..seed + 2, |mut world, bytes, case| {
            FILES.iter().for_each(|name| harm(&world.disk, name, bytes.clone()));
            world.in_flight.clear();
            world.spool =
                Spool::open(Arc::new(world.disk.clone()), Access::Salvage, [1; 32], SensorId(0)).unwrap();
            // Nothing shows that a bad head was the older one, so it is named.
            assert!(case.2 < 2 || !names_damage(&world.spool), "{case:?}");
            assert_eq!(world.position(), world.stored, "{case:?}");
            world.assert_whole(case);
        });
    }
}

#[test]
fn any_page_that_is_lost_in_all_its_copies_changes_no_row_and_any_loss_is_named() {
    at_each_page(0..4, |mut world, bytes, case| {
        lose_third_copies(&world.disk);
        FILES.iter().for_each(|name| world.disk.flip(name, bytes.start + 20));
        world.restart().unwrap();
        // With the last commit, the spool may have lost numbers and its cursor. It then goes by the log.
        let is_old = world.spool.counts().is_new && world.is_loss_named;
        world.signed.retain(|_, _| !is_old);
        world.company.retain(|_, _| !is_old);
        let values = world.finish();
        assert!(is_old || values.is_sorted_by(|a, b| a < b), "{case:?}: rows are doubled");
        assert!(world.is_loss_named || values.into_iter().eq(0..world.position()), "{case:?}: a silent loss");
    });
}

#[test]
fn any_page_that_both_files_fail_to_read_for_a_while_costs_no_row() {
    at_each_page(0..4, |mut world, bytes, case| {
        lose_third_copies(&world.disk);
        FILES.iter().for_each(|name| world.disk.fail_reads(name, bytes.clone()));
        // A start that cannot read the head or the index fails, and changes nothing.
        if case.0 % 2 == 0 || world.restart().is_ok() {
            world.finish();
        }
        world.disk.allow_reads();
        world.restart().unwrap();
        world.spool.tend();
        assert!(world.finish().into_iter().eq(0..world.position()), "{case:?}");
    });
}

#[test]
#[should_panic(expected = "rows are lost")]
fn known_issue_a_page_that_is_lost_in_all_its_copies_costs_no_row() {
    at_each_page(0..1, |mut world, bytes, case| {
        lose_third_copies(&world.disk);
        FILES.iter().for_each(|name| world.disk.flip(name, bytes.start + 20));
        world.restart().unwrap();
        if !(world.spool.counts().is_new && world.is_loss_named) {
            let values = world.finish();
            assert!(values.into_iter().eq(0..world.position()), "{case:?}: rows are lost");
        }
    });
}
