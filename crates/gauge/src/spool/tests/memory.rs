//! A row is known by the logger's own time and digits, and none that is new is taken for one that came before.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::restores::settled;
use super::*;
use crate::decode::{Declaration, Decoder, Record};

const CONVERSIONS: [&str; 6] = [
    "level.range = [-1e6, 1e6]",
    "level = { unit = 'mm' }",
    "level = { unit = 'mm', offset = 0.35 }",
    "level = { unit = 'mm', scale = -1, offset = 7.7 }",
    "level = { unit = 'in', offset = -2 }",
    "level = { scale = 0.00123457, offset = 100 }",
];

/// Gives the spool a download of these seconds and digits, and tells the seconds of all that it then logs.
fn download(spool: &mut Spool, declaration: &Declaration, rows: &[(u64, u32)]) -> Vec<u64> {
    let mut decoder = Decoder::new(declaration.clone(), &[]);
    let line = |&(second, digits): &(u64, u32)| format!("time={},level={digits}\n", 1_700_000_000 + second);
    let decode = |line: String| decoder.decode(Record::line(line.as_bytes(), crate::now_ms())).rows;
    let decoded = Vec::from_iter(rows.iter().map(line).flat_map(decode));
    assert_eq!(decoded.len(), rows.len());
    give(spool, message(decoded)).unwrap();
    times(spool).into_iter().map(|time_ms| time_ms / 1_000 - 1_700_000_000).collect()
}

/// The dates of all the readings that wait, which are then settled.
fn times(spool: &mut Spool) -> Vec<u64> {
    let mut times = Vec::new();
    while let some @ [_, ..] = &spool.hand_out(2048, false).unwrap()[..] {
        for held in some {
            spool.settle(held);
            times.extend(if let Held::Reading { sample, .. } = held { Some(sample.time_ms) } else { None });
        }
    }
    times
}

#[test]
fn no_row_is_logged_again_under_another_offset_scale_or_unit_and_each_correction_is() {
    for seed in 0..60 {
        let (disk, mut random) = (MemoryDisk::new(), StdRng::seed_from_u64(seed));
        let (mut logger, mut unnoted) = (Vec::new(), (false, false));
        for life in 0..6 {
            let (mut spool, before) = (open(&disk), logger.len());
            // Before version 4, none was noted. The upgrade may add or change an offset or a scale, and removes none.
            let is_unnoted = seed % 2 == 0;
            let keys = |it: &Declaration| it.conversion().shifts_and_scales(tidewatch_proof::Kind::LEVEL);
            let mut drawn =
                std::iter::repeat_with(|| CONVERSIONS.choose(&mut random).unwrap().parse().unwrap());
            let removes_none = |(shifts, scales)| shifts >= unnoted.0 && scales >= unnoted.1;
            let declaration: Declaration = drawn.find(|it| removes_none(keys(it))).unwrap();
            unnoted = if life == 0 && is_unnoted { keys(&declaration) } else { (false, false) };
            if life > 0 || !is_unnoted {
                spool.convert_by(declaration.conversion());
            }
            let count = random.random_range(5..400);
            logger
                .extend((before as u64..).take(count).map(|second| (second, random.random_range(100..900))));
            let mut new = Vec::from_iter(logger[before..].iter().map(|it| it.0));
            if life > 1 && !is_unnoted {
                logger[before - 1].1 += 1_001;
                new.insert(0, before as u64 - 1);
            }
            let first = if is_unnoted { 0 } else { random.random_range(0..before.max(1)) };
            assert_eq!(download(&mut spool, &declaration, &logger[first..]), new, "seed {seed}, life {life}");
            spool.flush().unwrap();
        }
    }
}

#[test]
fn a_row_of_an_unnoted_conversion_is_corrected_among_rows_that_agree_and_set_aside_if_it_comes_alone() {
    let (disk, declaration) = (MemoryDisk::new(), CONVERSIONS[2].parse::<Declaration>().unwrap());
    let mut spool = open(&disk);
    download(&mut spool, &declaration, &[(0, 500), (1, 510), (2, 520)]);
    spool.convert_by(declaration.conversion());
    assert_eq!(download(&mut spool, &declaration, &[(0, 500), (1, 910), (2, 520)]), [1]);
    assert_eq!(download(&mut spool, &declaration, &[(2, 920), (3, 530)]), [3]);
    assert!(read(&disk, skipped::FILE).ends_with(b",level=1.27\n"));
}

/// Its clock is reset now and then, each time to other dates, and downloads come in either order and in many reads.
#[test]
fn no_new_row_is_lost_to_a_memory_that_is_full() {
    for seed in 0..12 {
        let (disk, mut random) = (MemoryDisk::new(), StdRng::seed_from_u64(seed));
        let mut spool = Spool { remembered_pages_max: 6, ..open(&disk) };
        let (mut given, mut logged, mut next) = (BTreeSet::new(), Vec::new(), 900_000);
        for download in 0..8 {
            if random.random_ratio(1, 3) {
                next = 100_000 * (8 - download);
            }
            let mut seconds = Vec::from_iter(next..next + random.random_range(1..4_000));
            next += seconds.len() as i32;
            // Some rows are missing for good.
            seconds.retain(|second| second / 50 % 7 != 3);
            if random.random() {
                seconds.reverse();
            }
            for read in seconds.chunks(100) {
                let rows = Vec::from_iter(read.iter().map(|&second| row(second, 1, true)));
                given.extend(rows.iter().map(|row| row.sample.time_ms));
                give(&mut spool, message(rows)).unwrap();
                logged.extend(times(&mut spool));
            }
        }
        logged.sort_unstable();
        assert!(logged.into_iter().eq(given), "seed {seed}");
    }
}

#[test]
fn a_correction_that_is_taken_back_is_named_and_puts_the_newest_row_in_doubt() {
    let (mut spool, mut corrected) = (open(&MemoryDisk::new()), row(5, 1, true));
    corrected.sample.measurements[0].value = 1;
    for _ in 0..2 {
        give(&mut spool, message([row(5, 1, true), corrected.clone()])).unwrap();
    }
    assert_eq!(settled(&mut spool), ["1=5", "2=1"]);
    give(&mut spool, message([row(5, 1, true)])).unwrap();
    assert_eq!(settled(&mut spool), ["3..=3"]);
    assert!(matches!(spool.notices.last(), Some(Notice::TakenBack(value, _)) if value.value == 5));
}

/// The rules count no import, so they lack its rain.
#[test]
fn imported_rain_fills_no_hole_between_live_amounts() {
    let mut spool = open(&MemoryDisk::new());
    spool.rain = "rain.period = '1s'".parse::<Declaration>().unwrap().rain();
    for (second, are_imported) in [(0, false), (1, true), (2, true), (3, false)] {
        let mut amount = row(second, 1, true);
        amount.sample.measurements[0].kind = Kind::RAIN;
        let mut message = message([amount]);
        message.rows.are_imported = are_imported;
        give(&mut spool, message).unwrap();
    }
    assert_eq!(settled(&mut spool), ["1=0", "2=1", "3=2", "4..=4", "5=3"]);
}

#[test]
fn the_newest_rows_of_a_backlog_are_those_with_the_latest_dates_if_they_came_newest_first() {
    for is_reversed in [false, true] {
        let (mut spool, mut seconds) = (open(&MemoryDisk::new()), Vec::from_iter(300..330));
        take(&mut spool, 0..300, true).unwrap();
        if is_reversed {
            seconds.reverse();
        }
        give(&mut spool, message(seconds.into_iter().map(|second| row(second, 1, true)))).unwrap();
        let newest = BTreeSet::from_iter(spool.newest_waiting(16).iter().map(|it| it.measurements[0].value));
        assert!(newest.len() == 16 && newest.is_superset(&(318..330).collect()), "{newest:?}");
    }
}

#[test]
fn the_previews_of_a_download_have_all_its_rain_or_hundreds_of_its_newest_rows() {
    for (count, is_reversed) in
        [1, 16, 17, 30, 300, 3_000].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut spool, mut seconds) = (open(&MemoryDisk::new()), Vec::from_iter(0..count));
        spool.rain = "rain.period = '1s'".parse::<Declaration>().unwrap().rain();
        let amount = |second| {
            let measurements = vec!["rain=1".parse().unwrap()];
            Row::new(Sample { measurements, ..row(second, 1, true).sample }, true)
        };
        if is_reversed {
            seconds.reverse();
        }
        give(&mut spool, message(seconds.into_iter().map(amount))).unwrap();
        let runs = spool.newest_in_runs(16);
        let fits =
            |run: &Vec<_>| tidewatch_proof::Pack::of_first(run).map_or(1, |it| it.count()) == run.len();
        assert!(runs.len() <= 16 && runs.iter().all(fits), "{count} rows");
        let dates = BTreeSet::from_iter(runs.concat().iter().map(|it| it.time_ms));
        let mut newest = (0..count).rev().take(300).map(|second| row(second, 1, true).sample.time_ms);
        assert!(newest.all(|it| dates.contains(&it)), "rain is left out of the previews of {count} rows");
    }
}

#[test]
#[should_panic(expected = "rows are left out of the previews")]
fn known_issue_the_previews_of_a_download_of_a_thousand_rows_have_them_all() {
    let mut spool = open(&MemoryDisk::new());
    take(&mut spool, 0..1_000, true).unwrap();
    let previews = spool.newest_in_runs(tidewatch_client::api::UNSEALED_EACH_MAX).concat();
    assert!(previews.len() == 1_000, "rows are left out of the previews");
}

#[test]
#[should_panic(expected = "a true row is refused")]
fn known_issue_a_clock_that_is_reset_again_to_forgotten_dates_has_its_rows_refused() {
    let mut spool = Spool { remembered_pages_max: 4, ..open(&MemoryDisk::new()) };
    for first in (0..1_000).chain(900_000..905_000).step_by(100) {
        take(&mut spool, first..first + 100, true).unwrap();
        times(&mut spool);
    }
    let mut flood = row(5, 1, true);
    flood.sample.measurements[0].value = 9_000;
    give(&mut spool, message([flood])).unwrap();
    assert!(times(&mut spool).len() == 1, "a true row is refused");
}

#[test]
fn rows_of_an_unnoted_conversion_that_have_agreed_once_take_any_correction() {
    let (mut spool, declaration) =
        (open(&MemoryDisk::new()), "level.offset = 7".parse::<Declaration>().unwrap());
    let rows = [(1, 1), (2, 2), (3, 3)];
    download(&mut spool, &declaration, &rows);
    spool.convert_by(declaration.conversion());
    assert!(download(&mut spool, &declaration, &rows).is_empty());
    assert_eq!(download(&mut spool, &declaration, &[(1, 4), (2, 5), (3, 6)]), [1, 2, 3]);
    assert_eq!(download(&mut spool, &declaration, &[(3, 9)]), [3]);
}

/// The dates that are logged if rows of an earlier release come again with these digits.
fn corrected_under(declaration: &str, rows: &[(u64, u32)]) -> Vec<u64> {
    let (mut spool, declaration) = (open(&MemoryDisk::new()), declaration.parse::<Declaration>().unwrap());
    download(&mut spool, &declaration, &[(1, 1), (2, 2), (3, 3)]);
    spool.convert_by(declaration.conversion());
    download(&mut spool, &declaration, rows)
}

#[test]
fn rows_of_an_earlier_release_take_each_correction_that_the_declaration_cannot_explain() {
    let (shifted, doubled) = ([(1, 4), (2, 5), (3, 6)], [(1, 2), (2, 4), (3, 6)]);
    for (declaration, rows) in
        [("", shifted), ("", doubled), ("level.unit = 'cm'", shifted), ("level.offset = 7", doubled)]
    {
        assert_eq!(corrected_under(declaration, &rows), [1, 2, 3], "{declaration}");
    }
    assert_eq!(corrected_under("", &[(3, 9)]), [3]);
}

#[test]
#[should_panic(expected = "the corrections pass for repeats")]
fn known_issue_a_loggers_new_datum_under_an_offset_corrects_the_rows_that_an_earlier_release_stored() {
    let corrected = corrected_under("level.offset = 7", &[(1, 4), (2, 5), (3, 6)]);
    assert_eq!(corrected, [1, 2, 3], "the corrections pass for repeats");
}

#[test]
#[should_panic(expected = "old rows are signed again")]
fn known_issue_an_offset_that_is_removed_at_the_upgrade_signs_no_row_again() {
    let (mut spool, rows) = (open(&MemoryDisk::new()), [(1, 1), (2, 2), (3, 3)]);
    download(&mut spool, &"level.offset = 7".parse().unwrap(), &rows);
    spool.convert_by(Declaration::default().conversion());
    assert!(download(&mut spool, &Declaration::default(), &rows).is_empty(), "old rows are signed again");
}

#[test]
#[should_panic(expected = "old rows are signed again")]
fn known_issue_a_unit_that_is_removed_at_the_upgrade_signs_no_row_again() {
    let (mut spool, rows) = (open(&MemoryDisk::new()), [(1, 1), (2, 2), (3, 3)]);
    download(&mut spool, &"level.unit = 'cm'".parse().unwrap(), &rows);
    spool.convert_by(Declaration::default().conversion());
    assert!(download(&mut spool, &Declaration::default(), &rows).is_empty(), "old rows are signed again");
}
