//! A log that has lost numbers which it had saved.

use super::*;

/// Each reading's number and value, and each gap's numbers, once all that waits is settled.
pub(super) fn settled(spool: &mut Spool) -> Vec<String> {
    let mut all = Vec::new();
    while spool.counts().waiting > 0 {
        for held in spool.hand_out(2048, false).unwrap() {
            all.push(match &held {
                Held::Reading { number, sample } => format!("{number}={}", sample.measurements[0].value),
                other => format!("{:?}", other.numbers()),
            });
            spool.settle(&held);
        }
    }
    all
}

#[test]
fn lost_rows_keep_their_numbers_through_a_power_cut_and_foreign_numbers_become_a_gap() {
    let disk = MemoryDisk::new();
    let mut spool = open(&disk);
    take(&mut spool, 1..3, false).unwrap();
    drain(&mut spool);
    take(&mut spool, 3..4, false).unwrap();
    spool.learn(5).unwrap();
    spool.hand_out(1, false).unwrap();
    spool.renumber(1).unwrap();
    drain(&mut spool);
    take(&mut spool, 4..5, false).unwrap();
    spool.hand_out(1, false).unwrap();
    assert_eq!(spool.go_back(1).unwrap(), 2);
    disk.power_cut(0);
    assert_eq!(settled(&mut open(&disk)), ["2=2", "3..=5", "6=3", "7=4"]);
}

#[test]
fn the_newest_18_000_rows_without_times_come_back_and_one_gap_takes_the_rest() {
    let mut spool = open(&MemoryDisk::new());
    for first in (1..30_000).step_by(1_000) {
        take(&mut spool, first..first + 1_000, false).unwrap();
        drain(&mut spool);
    }
    let kept = spool.go_back(7).unwrap();
    assert!((18_000..21_000).contains(&kept), "{kept}");
    let rows = (30_001 - kept..=30_000).map(|number| format!("{number}={number}"));
    assert!(settled(&mut spool).into_iter().eq([format!("8..={}", 30_000 - kept)].into_iter().chain(rows)));
}

#[test]
fn every_row_comes_back_while_receipts_are_in_doubt_and_the_room_is_given_up_afterwards() {
    for (is_borne_out, expected) in [(false, 30_000..30_001), (true, 18_000..21_000)] {
        let mut spool = open(&MemoryDisk::new());
        spool.doubt_receipts(true);
        for first in (1..30_000).step_by(1_000) {
            spool.doubt_receipts(!(is_borne_out && first > 29_000));
            take(&mut spool, first..first + 1_000, false).unwrap();
            drain(&mut spool);
        }
        let kept = spool.go_back(0).unwrap();
        assert!(expected.contains(&kept), "{kept}");
    }
}

/// Format 1 did not say which numbers its logged rows had.
#[test]
fn a_lost_row_of_unknown_number_is_set_aside_if_it_comes_again() {
    let disk = MemoryDisk::new();
    let mut spool = open(&disk);
    take(&mut spool, 1..5, true).unwrap();
    drain(&mut spool);
    spool.state.hot.given = given::Given::default();
    assert_eq!(spool.go_back(2).unwrap(), 0);
    take(&mut spool, 1..6, true).unwrap();
    assert_eq!(settled(&mut spool), ["3..=4", "5..=5", "6=5", "7..=7"]);
    let skipped = String::from_utf8(read(&disk, skipped::FILE)).unwrap();
    assert_eq!(Vec::from_iter(skipped.lines().map(|line| &line[line.len() - 2..])), ["=3", "=4"]);
}

#[test]
fn lost_rows_of_unknown_numbers_come_back_if_the_logs_last_reading_shows_which_they_are() {
    for (second, expected) in [(2, &["3=3", "4=4", "5..=5"][..]), (1, &["3..=4"])] {
        let mut spool = open(&MemoryDisk::new());
        take(&mut spool, 1..5, true).unwrap();
        drain(&mut spool);
        spool.state.hot.given = given::Given::default();
        spool.align(Some(&spool.state.reading(2, row(second, 1, true).sample)));
        spool.go_back(2).unwrap();
        assert_eq!(settled(&mut spool), expected);
    }
}

/// If the key has used the lost numbers elsewhere, only a reading of known number could show the loss.
#[test]
fn a_spool_that_noted_no_numbers_signs_a_gap_after_a_restore() {
    for (is_old, expected) in [(true, &["5..=5"][..]), (false, &[])] {
        let mut spool = open(&MemoryDisk::new());
        take(&mut spool, 1..5, true).unwrap();
        drain(&mut spool);
        if is_old {
            spool.state.hot.given = given::Given::default();
        }
        spool.hear_of_restore(1).unwrap();
        spool.end_check(None).unwrap();
        assert_eq!(settled(&mut spool), expected);
    }
}

#[test]
fn a_spool_goes_with_its_key_to_another_id_after_a_restore() {
    let folder = tempfile::tempdir().unwrap();
    let open = |sensor, key| crate::open_spool(folder.path(), [1; 32], (SensorId(sensor), key), true);
    let mut spool = open(8, 1).unwrap();
    spool.learn(0).unwrap();
    take(&mut spool, 1..3, false).unwrap();
    drop(spool);
    assert!(open(9, 2).is_err(), "another key has taken the spool");
    let mut spool = open(9, 1).unwrap();
    assert_eq!(settled(&mut spool), ["1=1", "2=2"]);
    assert_eq!(spool.last_given(1..3).unwrap().sensor, SensorId(9));
}
