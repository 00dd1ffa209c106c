//! Dated rows that come again.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

#[test]
fn downloads_that_overlap_in_any_order_give_each_row_once() {
    let (disk, mut random) = (MemoryDisk::new(), StdRng::seed_from_u64(0));
    let (mut given, mut logged) = (std::collections::BTreeSet::new(), Vec::new());
    for _ in 0..100 {
        let (mut spool, first) = (open(&disk), random.random_range(0..20_000));
        let seconds = first..first + random.random_range(1..900);
        given.extend(seconds.clone());
        take(&mut spool, seconds, true).unwrap();
        if random.random() {
            logged.extend(drain(&mut spool));
            spool.flush().unwrap();
        }
    }
    logged.extend(drain(&mut open(&disk)));
    logged.sort_unstable();
    assert!(logged.into_iter().eq(given));
}

#[test]
fn only_the_new_values_of_a_row_are_logged_however_the_old_are_written() {
    let (mut spool, mut wider) = (open(&MemoryDisk::new()), row(5, 2, true));
    wider.sample.measurements[0] = Measurement { kind: Kind(0), exponent: -2, value: 500 };
    wider.sample.measurements[1].value = 6;
    give(&mut spool, message([row(5, 1, true), wider.clone(), wider, row(5, 1, false)])).unwrap();
    assert_eq!(drain(&mut spool), [5, 6, 5]);
    assert!(matches!(spool.notices[..], [Notice::Repeated(_)]));
}

/// A spool that remembers four pages has logged so many dated rows from this second on.
fn forgetful(disk: &MemoryDisk, first: i32, count: i32) -> Spool {
    let mut spool = Spool { remembered_pages_max: 4, ..open(disk) };
    for first in (first..first + count).step_by(100) {
        take(&mut spool, first..first + 100, true).unwrap();
        assert_eq!(drain(&mut spool).len(), 100);
    }
    spool
}

#[test]
fn a_row_from_a_forgotten_time_is_set_aside_and_one_wrong_date_widens_that_by_nothing() {
    let disk = MemoryDisk::new();
    let mut spool = open(&disk);
    take(&mut spool, 900_000..900_001, true).unwrap();
    drain(&mut spool);
    spool.flush().unwrap();
    let mut spool = forgetful(&disk, 100, 5_000);
    give(&mut spool, message([50, 200, 5_099, 6_000, 900_000].map(|second| row(second, 1, true)))).unwrap();
    assert_eq!(drain(&mut spool), [50, 6_000]);
    assert_eq!(read(&disk, skipped::FILE), b"time=2020-09-13T12:30:00.000Z,kind0=200\n");
}

#[test]
fn the_forgotten_rows_of_a_file_that_is_read_again_are_named_once_and_not_copied() {
    let disk = MemoryDisk::new();
    let mut spool = forgetful(&disk, 100, 5_000);
    for first in (100..5_200).step_by(100) {
        let mut again = message((first..first + 100).map(|second| row(second, 1, true)));
        (again.rows.are_of_file, again.rows.to_come) = (true, (5_100 - first) as u64);
        give(&mut spool, again).unwrap();
    }
    assert!(drain(&mut spool).into_iter().eq(5_100..5_200));
    assert_eq!(spool.notices.iter().filter(|it| matches!(it, Notice::Skipped { .. })).count(), 1);
    assert!(spool.mirror.disk().open(skipped::FILE).unwrap().is_none());
}

/// It may be a flood's, from a logger whose clock was reset.
#[test]
fn a_forgotten_row_at_the_end_of_an_input_has_a_gap() {
    for are_of_file in [false, true] {
        let mut spool = forgetful(&MemoryDisk::new(), 100, 5_000);
        let mut reset = message([row(150, 2, true)]);
        reset.rows.are_of_file = are_of_file;
        give(&mut spool, reset).unwrap();
        assert!(matches!(spool.hand_out(9, false).unwrap()[..], [Held::Gap { .. }]));
    }
}

#[test]
fn forgotten_rows_from_a_clock_that_was_ahead_do_not_hold_up_the_present() {
    let now = (crate::now_ms() / 1_000 - 1_600_000_000) as i32;
    let mut spool = forgetful(&MemoryDisk::new(), now - 500, 5_000);
    take(&mut spool, now..now + 1, true).unwrap();
    assert_eq!(drain(&mut spool), [now]);
}

/// The same rows come from an old download that is given again, and from any file with both that is read again.
#[test]
fn a_correction_that_is_taken_back_leaves_both_values_in_the_log_once() {
    let (mut spool, mut corrected) = (open(&MemoryDisk::new()), row(5, 1, true));
    corrected.sample.measurements[0].value = 6;
    for row in [row(5, 1, true), corrected, row(5, 1, true)] {
        give(&mut spool, message([row])).unwrap();
    }
    assert_eq!(restores::settled(&mut spool), ["1=5", "2=6", "3..=3"]);
}

#[test]
#[should_panic(expected = "the wrong value stays the last")]
fn known_issue_a_correction_that_is_taken_back_gives_way_to_the_first_value() {
    let (mut spool, mut corrected) = (open(&MemoryDisk::new()), row(5, 1, true));
    corrected.sample.measurements[0].value = 6;
    for row in [row(5, 1, true), corrected, row(5, 1, true)] {
        give(&mut spool, message([row])).unwrap();
    }
    let logged = restores::settled(&mut spool);
    assert!(logged[2..].iter().any(|it| it.ends_with("=5")), "the wrong value stays the last: {logged:?}");
}

#[test]
#[should_panic(expected = "the new level passes for the old one")]
fn known_issue_a_new_level_with_the_date_and_value_of_an_old_one_is_logged_or_leaves_a_gap() {
    let mut spool = open(&MemoryDisk::new());
    take(&mut spool, 5..7, true).unwrap();
    drain(&mut spool);
    take(&mut spool, 5..6, true).unwrap();
    assert!(spool.counts().waiting > 0, "the new level passes for the old one");
}

#[test]
#[should_panic(expected = "it is lost with no gap")]
fn known_issue_a_new_row_of_a_forgotten_time_in_the_middle_of_a_file_is_logged_or_leaves_a_gap() {
    let mut spool = forgetful(&MemoryDisk::new(), 0, 5_000);
    let mut flood = row(5, 1, true);
    flood.sample.measurements[0].value = 9_000;
    let mut file = message([flood, row(4_999, 1, true)]);
    file.rows.are_of_file = true;
    give(&mut spool, file).unwrap();
    assert!(spool.counts().waiting > 0, "it is lost with no gap");
}
