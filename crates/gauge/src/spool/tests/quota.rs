//! A spool that is full must always drain, also where the disk does not show how little room is left.

use std::collections::VecDeque;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewatch_disk::DiskFile;

use super::*;

/// A disk whose limit is a user's quota, which the file system's free room does not show.
#[derive(Debug)]
struct UnderQuota(MemoryDisk);

impl Disk for UnderQuota {
    fn open(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        self.0.open(name)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.create(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

fn under_quota() -> Spool {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(2 << 20));
    let mut spool = Spool::open(Arc::new(UnderQuota(disk)), Access::Own, [1; 32], SensorId(0)).unwrap();
    spool.learn(0).unwrap();
    spool
}

/// Stores a level that changes, is steady for one long read, and changes until the disk is full. It gives the values.
fn fill(spool: &mut Spool, slack: u32) -> Vec<i32> {
    let changing = (5_000..).step_by(100).map(|first| Vec::from_iter(first..first + 100));
    let reads = [Vec::from_iter(0..4_000), vec![4_000; 100_000]].into_iter().chain(changing);
    let fits = |values: &Vec<i32>| {
        let read = message(values.iter().map(|&value| row(value, 1, false)));
        spool.take_into(spool.state.clone(), &[Delivery::Message(read)], slack).is_ok()
    };
    reads.take_while(fits).flatten().collect()
}

/// Earlier releases have left such spools.
#[test]
fn a_backlog_drains_though_too_few_pages_are_free_for_its_index() {
    let mut spool = under_quota();
    let values = fill(&mut spool, 0);
    assert!(values.len() > 110_000 && drain(&mut spool) == values);
}

#[test]
fn a_full_spool_with_equal_pages_uses_the_room_of_logged_rows_again() {
    let mut spool = under_quota();
    let values = fill(&mut spool, SLACK_PAGES);
    spool.hand_out(2_048, false).unwrap().iter().for_each(|held| spool.settle(held));
    take(&mut spool, 0..600, false).unwrap();
    assert!(drain(&mut spool).into_iter().eq(values[2_048..].iter().copied().chain(0..600)));
}

/// The quota is what a backlog has taken, and an old file follows. Reads and receipts come in any order.
#[test]
fn a_spool_in_which_nothing_waits_always_finds_room_for_a_read() {
    for seed in 0..4 {
        let (disk, mut random) = (MemoryDisk::new(), StdRng::seed_from_u64(seed));
        let mut spool =
            Spool::open(Arc::new(UnderQuota(disk.clone())), Access::Own, [1; 32], SensorId(0)).unwrap();
        spool.learn(0).unwrap();
        for nth in 0..9 {
            let live = |at: u64| {
                Row::new(
                    Sample { time_ms: crate::now_ms() - 9_000 + 1_000 * nth + at, ..row(1, 1, false).sample },
                    false,
                )
            };
            give(&mut spool, message((0..1_000).map(live))).unwrap();
        }
        disk.set_capacity(Some(used_bytes(&disk)));
        let (mut reads, mut in_flight) = (0..290, VecDeque::new());
        while !reads.is_empty() {
            let read = |nth: i32| {
                let mut read = message((170 * nth..170 * (nth + 1)).map(|second| row(second, 1, true)));
                (read.rows.are_of_file, read.rows.to_come) = (true, 170 * (289 - nth) as u64);
                Delivery::Message(read)
            };
            let mut held = Vec::from_iter(reads.clone().take(random.random_range(1..48)).map(read));
            while !held.is_empty() && spool.take(&held).is_err() {
                held.truncate(held.len() / 2);
            }
            reads.start += held.len() as i32;
            let Counts { waiting, old, .. } = spool.counts();
            assert!(!held.is_empty() || waiting + old.rows > 0, "seed {seed}, read {}", reads.start);
            for _ in 0..*[1, 3, 40].get(random.random_range(..3usize)).unwrap() {
                in_flight.extend(spool.hand_out(2_048 - in_flight.len() as u64, false).unwrap_or_default());
                let count = random.random_range(0..=2 * in_flight.len()).min(in_flight.len());
                in_flight.drain(..count).for_each(|held| spool.settle(&held));
            }
        }
    }
}
