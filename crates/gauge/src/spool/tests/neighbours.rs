//! Spools that share a disk.

use std::time::Instant;

use parking_lot::Mutex;

use super::super::credit::Moment;
use super::*;

/// Each spool has a folder of its own, and finds what the others have left of the disk.
struct Shared {
    bytes: u64,
    neighbours: Arc<Neighbours>,
    spools: Vec<(MemoryDisk, Arc<Mutex<Spool>>)>,
}

impl Shared {
    fn new(count: usize, bytes: u64) -> Self {
        let neighbours = Arc::<Neighbours>::default();
        let join = |disk: MemoryDisk| (disk.clone(), neighbours.clone().admit(open(&disk)));
        Self { bytes, spools: (0..count).map(|_| join(MemoryDisk::new())).collect(), neighbours }
    }

    fn used(&self) -> u64 {
        self.spools.iter().map(|(disk, _)| used_bytes(disk)).sum()
    }

    fn with<T>(&self, nth: usize, work: impl FnOnce(&mut Spool) -> T) -> T {
        let (disk, spool) = &self.spools[nth];
        disk.set_capacity(Some(self.bytes - (self.used() - used_bytes(disk))));
        work(&mut spool.lock())
    }
}

#[test]
fn together_they_remember_no_more_than_one_would() {
    let all = Shared::new(8, 8 << 20);
    for first in (0..30_000).step_by(1_000) {
        for nth in 0..8 {
            all.with(nth, |spool| take(spool, first..first + 1_000, true).map(|()| drain(spool))).unwrap();
        }
    }
    assert!(all.used() < all.bytes / 2, "{} bytes hold only logged rows", all.used());
}

#[test]
fn a_saved_backlog_is_forgotten_as_new_rows_come() {
    let all = Shared::new(8, 8 << 20);
    let remembered = |seconds: Range<i32>| {
        all.with(0, |spool| {
            take(spool, seconds, true).map(|()| drain(spool)).and_then(|_| spool.flush()).unwrap();
            dated::remembered(&spool.state).count()
        })
    };
    let backlog = remembered(0..100_000);
    (100_000..115_000).step_by(100).for_each(|first| _ = remembered(first..first + 100));
    let later = remembered(0..0);
    assert!(later < backlog / 2, "{later} of {backlog} pages");
}

#[test]
fn a_saved_backlog_gives_its_room_to_a_neighbour_and_a_waiting_one_loses_no_row() {
    for (waiting, is_dated) in [(0, true), (3_000, true), (3_000, false)] {
        let all = Shared::new(2, 4 << 20);
        let fits = |spool: &mut Spool, at: i32| take(spool, at..at + 100, is_dated).is_ok();
        let end = all.with(0, |spool| (0..).step_by(100).find(|&at| !fits(spool, at)).unwrap());
        all.with(0, |spool| {
            while let count @ 1.. = spool.counts().waiting.saturating_sub(waiting).min(2048) {
                spool.hand_out(count, false).unwrap().iter().for_each(|held| spool.settle(held));
            }
        });
        // A gauge tries a full disk again, since a search that has failed is not repeated at once.
        let began = Instant::now();
        for at in (0..end / 2).step_by(100) {
            while !all.with(1, |spool| fits(spool, at)) {
                assert!(began.elapsed().as_secs() < 60, "the neighbour finds no room behind {at} rows");
                std::thread::yield_now();
            }
        }
        let disk = &all.spools[0].0;
        disk.power_cut(0);
        let rest = drain(&mut open(disk));
        assert!(rest.len() >= waiting as usize && rest.iter().copied().eq(end - rest.len() as i32..end));
    }
}

#[test]
fn one_that_has_given_way_signs_no_row_twice_and_takes_new_ones() {
    let all = Shared::new(1, 64 << 20);
    all.with(0, |spool| take(spool, 0..20_000, true).map(|()| drain(spool))).unwrap();
    let before = all.used();
    while all.neighbours.make_room(true) {}
    assert!(all.used() < before / 3, "{} of {before} bytes", all.used());
    all.with(0, |spool| take(spool, 0..20_010, true)).unwrap();
    assert!(all.with(0, drain).into_iter().eq(20_000..20_010));
}

#[test]
#[should_panic(expected = "logged rows keep the room")]
fn known_issue_the_memory_of_another_processs_spool_does_not_give_way() {
    let all = Shared::new(2, 1 << 20);
    all.with(1, |spool| spool.mirror.neighbours = Arc::default());
    all.with(0, |spool| {
        (0..).step_by(100).find(|&at| take(spool, at..at + 100, true).is_err());
        drain(spool);
    });
    assert!(all.with(1, |spool| take(spool, 0..5_000, true)).is_ok(), "logged rows keep the room");
}

#[test]
fn a_gauge_that_never_catches_up_loses_its_oldest_rows_and_stops_no_other() {
    let all = Shared::new(2, 2 << 20);
    all.with(0, |spool| spool.allow(std::num::NonZeroU32::new(60)));
    let fits = |spool: &mut Spool, at: i32| {
        let held = take(spool, at..at + 500, true).and_then(|()| spool.hand_out(2048, false));
        held.map(|all| all.iter().for_each(|held| spool.settle(held))).is_ok()
    };
    (0..).step_by(500).find(|&at| !all.with(0, |spool| fits(spool, at)));
    let (old, began) = (all.with(0, |spool| spool.counts().old.rows), Instant::now());
    for at in (0..10_000).step_by(100) {
        while all.with(1, |spool| take(spool, at..at + 100, true)).is_err() {
            assert!(began.elapsed().as_secs() < 60, "the neighbour finds no room behind {at} rows");
            std::thread::yield_now();
        }
    }
    assert!(all.with(1, drain).into_iter().eq(0..10_000));
    let left = all.with(0, |spool| spool.counts().old.rows);
    assert!((old / 4..old).contains(&left), "{left} of {old} rows are left");
}

/// Whether a spool loses rows when another finds the disk full, once it has set back 10,000 that are so many seconds apart.
fn loses_rows(apart_s: i32, prepare: impl FnOnce(&Shared, &dyn Fn(usize))) -> bool {
    let all = Shared::new(2, 64 << 20);
    let lag = |nth| {
        all.with(nth, |spool| {
            spool.allow(std::num::NonZeroU32::new(60));
            give(spool, message((0..10_000).map(|it| row(it * apart_s, 1, true)))).unwrap();
            spool.hand_out(2048, false).unwrap().iter().for_each(|held| spool.settle(held));
        })
    };
    lag(0);
    prepare(&all, &lag);
    let old = || all.with(0, |spool| spool.counts().old.rows);
    let before = old();
    assert!(before > 8_000, "{before} rows are set back");
    while all.with(1, |spool| spool.make_room()).unwrap() {}
    old() < before
}

#[test]
fn no_row_is_lost_that_the_allowance_will_carry_or_in_an_outage_or_for_another_laggard() {
    assert!(loses_rows(1, |_, _| {}));
    assert!(!loses_rows(900, |_, _| {}), "an honest backlog");
    assert!(!loses_rows(1, |_, lag| lag(1)), "another laggard");
    let an_hour_on = || Moment { date: Moment::now().date + 3_600_000_000_000, ..Moment::now() };
    assert!(!loses_rows(1, |all, _| all.with(0, |it| it.pace.clock = Box::new(an_hour_on))), "an outage");
}
