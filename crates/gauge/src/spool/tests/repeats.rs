//! Dated rows that come again.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewatch_proof::{Entry, Payload, Reading};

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
    assert_eq!(restores::settled(&mut spool), ["5002=50", "5003..=5003", "5004=6000", "5005..=5005"]);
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

/// Gives a file with the rows of these seconds, of which any at second 5 is a flood's, and tells whether that takes a gap.
fn has_gap_for(spool: &mut Spool, seconds: &[i32]) -> bool {
    let mut file = message(seconds.iter().map(|&second| row(second, 1, true)));
    let floods = file.rows.rows.iter_mut().map(|row| &mut row.sample.measurements[0].value);
    floods.filter(|value| **value == 5).for_each(|value| *value = 9_000);
    (file.rows.are_of_file, file.rows.begins_file, file.rows.ends_input) = (true, true, true);
    give(spool, file).unwrap();
    restores::settled(spool).iter().any(|it| it.contains(".."))
}

#[test]
fn a_new_row_of_a_forgotten_time_has_one_gap_if_it_stands_between_others_or_is_all_that_is_new() {
    for file in [&[5, 4_999][..], &[4, 5, 6, 4_999], &[4, 6, 4_999, 5, 5_001]] {
        let mut spool = forgetful(&MemoryDisk::new(), 0, 5_000);
        assert!(!has_gap_for(&mut spool, &[4, 6, 4_999, 5_000]));
        assert!(!has_gap_for(&mut spool, &[4, 6, 4_999, 5_000]));
        assert!(has_gap_for(&mut spool, file), "{file:?}");
        assert!(!has_gap_for(&mut spool, &[file, &[5_002]].concat()), "{file:?}");
    }
}

#[test]
#[should_panic(expected = "it is lost with no gap")]
fn known_issue_a_new_row_of_a_forgotten_time_in_a_sorted_file_with_other_new_rows_leaves_a_gap() {
    let mut spool = forgetful(&MemoryDisk::new(), 0, 5_000);
    assert!(has_gap_for(&mut spool, &[4, 5, 6, 4_999, 5_000]), "it is lost with no gap");
}

/// What a copy that has the seconds 101 and 102 signs of a file, if the log has those up to 105.
fn signed_by_a_copy(seconds: impl IntoIterator<Item = i32>) -> String {
    copy_after(seconds.into_iter().map(|it| row(it, 1, true))).1
}

fn copy_after(rows: impl IntoIterator<Item = Row>) -> (Spool, String) {
    let mut spool = open(&MemoryDisk::new());
    take(&mut spool, 101..103, true).unwrap();
    drain(&mut spool);
    let readings =
        Vec::from_iter((1..=5).map(|nth| spool.state.reading(nth, row(100 + nth as i32, 1, true).sample)));
    let last = Entry::new(&Payload::Reading(readings[4].clone()), [0; 64]).unwrap();
    assert!(spool.meet_log(Some(&last.into())).unwrap());
    let (mut file, mut logged) = (message(rows), Logged::default());
    file.rows.are_of_file = true;
    give(&mut spool, file).unwrap();
    readings.iter().for_each(|it| logged.add(it));
    spool.pass_over(&logged).unwrap();
    let mut signed = Vec::new();
    while let Some(held) = spool.hand_out(1, false).unwrap().pop() {
        spool.settle(&held);
        signed.push(match held {
            Held::Reading { sample, .. } if sample.measurements.len() > 1 => "import".into(),
            Held::Reading { sample, .. } => sample.measurements[0].value.to_string(),
            _ => "gap".into(),
        });
    }
    (spool, signed.join(" "))
}

#[test]
fn an_old_copy_signs_the_rows_of_a_reset_clock_as_readings_or_else_behind_a_gap() {
    assert_eq!(signed_by_a_copy((101..=105).chain([7, 8])), "7 8");
    assert_eq!(signed_by_a_copy((101..=105).chain([7, 8]).rev()), "8 7");
    assert_eq!(signed_by_a_copy((101..=106).chain([7]).rev()), "7 106");
    assert_eq!(signed_by_a_copy([7, 8].into_iter().chain(101..=105)), "gap import import");
    assert_eq!(signed_by_a_copy([7, 8].into_iter().chain(101..=105).rev()), "gap import import");
    assert_eq!(signed_by_a_copy((101..=106).rev()), "106");
}

#[test]
fn an_old_copy_replaces_no_logged_value_unless_it_has_had_that_too() {
    let shifted = |first: i32| {
        copy_after((101..=106).map(|second| {
            let mut row = row(second, 1, true);
            row.sample.measurements[0].value += if second >= first { 100 } else { 0 };
            row
        }))
    };
    for first in 103..=105 {
        let (spool, signed) = shifted(first);
        assert_eq!(signed, "206 gap");
        assert!(matches!(spool.notices.last(), Some(Notice::Skipped { why: BadInput::LoggedOtherwise, .. })));
        assert!(spool.mirror.disk().open(skipped::FILE).unwrap().is_some());
    }
    assert_eq!(shifted(102).1, "206 gap import");
    let mut rows = Vec::from_iter([101, 102, 103, 104, 104, 105, 106].map(|second| row(second, 1, true)));
    rows[4].sample.measurements[0].value = 7;
    assert_eq!(copy_after(rows).1, "106 gap import");
}

#[test]
fn a_new_spool_signs_just_the_values_for_whose_dates_and_kinds_the_log_has_none() {
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut spool, mut logged) = (try_open(&MemoryDisk::new()).unwrap(), Logged::default());
        let (mut file, mut missing) = (message((1..=30).map(|second| row(second, 3, true))), Vec::new());
        for Row { sample, .. } in &file.rows.rows {
            for &value in &sample.measurements {
                let shift = i32::from(random.random_ratio(1 + seed as u32, 80));
                let measurements = vec![Measurement { value: value.value + shift, ..value }];
                if random.random_ratio(1, 5) {
                    missing.push((value.value, value.kind));
                } else {
                    logged.add(&spool.state.reading(1, Sample { measurements, ..*sample }));
                }
            }
        }
        let last = Payload::Reading(spool.state.reading(90, row(30, 1, true).sample));
        spool.meet_log(Some(&Entry::new(&last, [0; 64]).unwrap().into())).unwrap();
        (file.rows.are_of_file, file.rows.are_imported) = (true, seed % 2 == 1);
        give(&mut spool, file).unwrap();
        let mut signed = Vec::new();
        for _ in 0..3 {
            spool.pass_over(&logged).unwrap();
            signed.extend(values_of(&mut spool).into_iter().map(|it| (it.value, it.kind)));
        }
        signed.sort();
        assert_eq!(signed, missing, "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "a logged value is replaced")]
fn known_issue_a_new_spool_replaces_no_logged_value_though_its_file_lacks_the_last_reading() {
    let mut shifted = row(103, 1, true);
    shifted.sample.measurements[0].value += 100;
    assert!(!copy_after([shifted]).1.contains("203"), "a logged value is replaced");
}

/// Settles all that can be handed out, and gives its values.
fn values_of(spool: &mut Spool) -> Vec<Measurement> {
    let mut values = Vec::new();
    while let Some(held) = spool.hand_out(1, false).unwrap().pop() {
        spool.settle(&held);
        if let Held::Reading { sample, .. } = held {
            values.extend(sample.measurements.into_iter().filter(|it| *it != Reading::IMPORT));
        }
    }
    values
}

#[test]
fn a_correction_stays_the_last_value_of_its_date_though_the_first_was_set_back() {
    for is_imported in [false, true] {
        let mut spool = open(&MemoryDisk::new());
        let mut old = message((0..1_000).map(|second| row(second, 1, true)));
        old.rows.are_imported = true;
        give(&mut spool, old).unwrap();
        for value in [7_000, 8_000] {
            let mut correction = message([row(700, 1, true)]);
            (correction.rows.rows[0].sample.measurements[0].value, correction.rows.are_imported) =
                (value, is_imported);
            give(&mut spool, correction).unwrap();
        }
        let mut values = Vec::new();
        while let Some(held) = spool.hand_out(1, false).unwrap().pop() {
            spool.settle(&held);
            let Held::Reading { sample, .. } = held else { panic!("{held:?}") };
            values.push(sample.measurements[0].value);
        }
        assert!(values.iter().copied().filter(|&it| it < 1_000).eq(0..1_000));
        values.retain(|&it| it == 700 || it >= 1_000);
        assert_eq!(values, if is_imported { &[700, 7_000, 8_000][..] } else { &[7_000, 8_000, 700, 8_000] });
    }
}

#[test]
fn a_new_spool_signs_no_row_again_under_a_fast_clock_or_where_each_kind_has_its_own_lines() {
    let ahead = (crate::now_ms() / 1_000 - 1_600_000_000) as i32 + 3_600;
    for (first, has_blocks, is_newest_first, batch) in
        (0..16).map(|it| ([1_000, ahead][it & 1], it & 2 > 0, it & 4 > 0, [7, 99][it >> 3]))
    {
        let (mut spool, mut logged) = (try_open(&MemoryDisk::new()).unwrap(), Logged::default());
        let of = |second, kind| {
            let mut row = row(second, 1, true);
            row.sample.measurements[0].kind = Kind(kind);
            row
        };
        let mut rows = Vec::from_iter(
            [20, 21].into_iter().flat_map(|kind| (first..=first + 20).map(move |it| of(it, kind))),
        );
        if !has_blocks {
            rows.sort_by_key(|it| it.sample.time_ms);
        }
        let old = rows.iter().filter(|it| it.sample.measurements[0].value < first + 20);
        let old = Vec::from_iter(old.map(|it| spool.state.reading(40, it.sample.clone())));
        old.iter().for_each(|it| logged.add(it));
        spool
            .meet_log(Some(&Entry::new(&Payload::Reading(old[39].clone()), [0; 64]).unwrap().into()))
            .unwrap();
        if is_newest_first {
            rows.reverse();
        }
        for (read, nth) in rows.chunks(batch).zip(1..) {
            let mut read = message(read.to_vec());
            (read.rows.are_of_file, read.rows.to_come) =
                (true, rows.len().saturating_sub(batch * nth) as u64);
            give(&mut spool, read).unwrap();
        }
        spool.pass_over(&logged).unwrap();
        assert_eq!(drain(&mut spool), [first + 20; 2], "{first} {has_blocks} {is_newest_first} {batch}");
        assert_eq!(spool.counts().old.rows, 0);
    }
}

#[test]
#[should_panic(expected = "nothing is missing")]
fn known_issue_a_sliding_download_that_ends_in_forgotten_rows_leaves_no_further_gap() {
    let mut spool = forgetful(&MemoryDisk::new(), 0, 5_000);
    has_gap_for(&mut spool, &[5_000, 4_999, 7, 6]);
    assert!(!has_gap_for(&mut spool, &[5_001, 5_000, 4_999, 7, 6]));
    assert!(!has_gap_for(&mut spool, &[5_002, 5_001, 5_000, 4_999, 7]), "nothing is missing");
}
