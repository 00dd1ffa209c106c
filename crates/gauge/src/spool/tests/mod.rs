mod faults;
mod later;
mod memory;
mod misdated;
mod neighbours;
mod quota;
mod repeats;
mod restores;
mod room;

use std::ops::Range;

use tidewatch_disk::MemoryDisk;
use tidewatch_proof::{Kind, Measurement};

use super::page::{FILES, PAGE_BYTES};
use super::*;
use crate::decode::{Row, Sample};
use crate::delivery::{Delivery, Message, Progress, Rows};

use crate::{digest, encode};

const PAGE: u64 = PAGE_BYTES as u64;

fn try_open(disk: &MemoryDisk) -> io::Result<Spool> {
    Spool::open(Arc::new(disk.clone()), Access::Own, [1; 32], SensorId(0))
}

/// A spool that has heard that the log is empty.
fn open(disk: &MemoryDisk) -> Spool {
    let mut spool = try_open(disk).unwrap();
    spool.learn(0).unwrap();
    spool
}

/// The row of this second, which has it for each of its values.
fn row(second: i32, values: u8, is_dated: bool) -> Row {
    let measurements =
        (0..values).map(|kind| Measurement { kind: Kind(kind), exponent: 0, value: second }).collect();
    Row::new(Sample { time_ms: 1_600_000_000_000 + 1_000 * second as u64, measurements }, is_dated)
}

fn message(rows: impl IntoIterator<Item = Row>) -> Message {
    Message::new(Rows { rows: rows.into_iter().collect(), ..Rows::default() }, Progress::default())
}

fn give(spool: &mut Spool, message: Message) -> io::Result<()> {
    spool.take(&[Delivery::Message(message)])
}

fn take(spool: &mut Spool, seconds: Range<i32>, is_dated: bool) -> io::Result<()> {
    give(spool, message(seconds.map(|second| row(second, 1, is_dated))))
}

/// Hands out and settles all that waits, and gives each reading's first value.
fn drain(spool: &mut Spool) -> Vec<i32> {
    let mut values = Vec::new();
    while spool.counts().waiting > 0 {
        for held in spool.hand_out(2048, false).unwrap() {
            let Held::Reading { sample, .. } = &held else { panic!("{held:?}") };
            values.push(sample.measurements[0].value);
            spool.settle(&held);
        }
    }
    values
}

fn used_bytes(disk: &MemoryDisk) -> u64 {
    disk.files().iter().map(|(_, size)| size.next_multiple_of(PAGE)).sum()
}

fn read(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    let Some(file) = disk.open(name).unwrap() else { return Vec::new() };
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

/// So that a page which is bad in both files is lost.
fn lose_third_copies(disk: &MemoryDisk) {
    [parity::FILE, HINT_FILE].iter().for_each(|name| disk.truncate(name, 0));
}

fn names_damage(spool: &Spool) -> bool {
    spool.notices.iter().any(|it| matches!(it, Notice::Skipped { why: BadInput::Damaged, .. }))
}

#[test]
fn a_spool_serves_one_gauge_at_a_time_and_one_sensor_ever() {
    let folder = tempfile::tempdir().unwrap();
    let open =
        |network, sensor| crate::open_spool(folder.path(), [network; 32], (SensorId(sensor), 7), false);
    let refusal = |network, sensor| open(network, sensor).err().unwrap().to_string();
    let first = open(1, 0).unwrap();
    assert!(refusal(1, 0).contains("another gauge"));
    drop(first);
    assert!(refusal(1, 1).contains("another sensor") && refusal(2, 0).contains("another sensor"));
}

#[test]
fn an_old_copy_goes_on_from_the_logs_last_number() {
    let mut spool = open(&MemoryDisk::new());
    take(&mut spool, 0..1, false).unwrap();
    spool.learn(7).unwrap();
    take(&mut spool, 1..2, false).unwrap();
    let held = spool.hand_out(9, false).unwrap();
    assert!(matches!(held[..], [Held::Reading { number: 1, .. }, Held::Reading { number: 8, .. }]));
    assert_eq!(spool.renumber(1).unwrap(), 9);
}

#[test]
fn a_spool_whose_files_are_both_cut_off_or_removed_says_so() {
    for harm in [MemoryDisk::delete, |disk: &MemoryDisk, name: &str| disk.truncate(name, 0)] {
        let disk = MemoryDisk::new();
        take(&mut try_open(&disk).unwrap(), 0..3, false).unwrap();
        disk.power_cut(0);
        FILES.iter().for_each(|name| harm(&disk, name));
        assert!(names_damage(&try_open(&disk).unwrap()));
        assert!(!names_damage(&try_open(&disk).unwrap()));
    }
}

#[test]
fn a_bad_sector_is_given_up_only_while_the_disk_takes_a_write() {
    let disk = MemoryDisk::new();
    let mut spool = open(&disk);
    take(&mut spool, 0..400, false).unwrap();
    lose_third_copies(&disk);
    FILES.iter().for_each(|name| disk.fail_reads(name, 2 * PAGE..3 * PAGE));
    assert!(is_unreadable(&spool.hand_out(400, false).unwrap_err()));
    disk.fail_after(Some(0));
    assert!(spool.hand_out(400, true).is_err());
    disk.fail_after(None);
    assert_eq!(
        open(&disk).hand_out(400, true).unwrap()[0],
        Held::Gap { from: 1, to: 292, loss: Loss::Unread }
    );
}

#[test]
fn a_head_in_a_lasting_bad_sector_of_both_files_does_not_stop_the_gauge() {
    for head in 0..2 {
        let disk = MemoryDisk::new();
        take(&mut open(&disk), 0..2, false).unwrap();
        FILES.iter().for_each(|name| disk.fail_reads(name, head * PAGE..(head + 1) * PAGE));
        let mut spool = Spool::open_anyhow(Arc::new(disk), [1; 32], SensorId(0)).unwrap();
        spool.learn(0).unwrap();
        assert_eq!(drain(&mut spool), [0, 1]);
    }
}

#[test]
fn a_spool_with_no_third_copy_of_its_head_gets_one_at_its_start() {
    for head in 0..2 {
        let disk = MemoryDisk::new();
        take(&mut open(&disk), 0..2, false).unwrap();
        lose_third_copies(&disk);
        try_open(&disk).unwrap();
        FILES.iter().for_each(|name| disk.flip(name, head * PAGE));
        assert_eq!(drain(&mut open(&disk)), [0, 1]);
    }
}

#[test]
fn a_spool_with_no_parity_or_a_stale_one_gets_one_at_its_start() {
    for is_stale in [false, true] {
        let disk = MemoryDisk::new();
        take(&mut open(&disk), 0..400, false).unwrap();
        let old = if is_stale { read(&disk, parity::FILE) } else { Vec::new() };
        take(&mut open(&disk), 400..2_000, false).unwrap();
        disk.delete(parity::FILE);
        disk.create(parity::FILE).unwrap().write_at(0, &old).unwrap();
        open(&disk);
        disk.delete(FILES[0]);
        disk.flip(FILES[1], 8 * PAGE);
        assert!(drain(&mut open(&disk)).into_iter().eq(0..2_000));
    }
}

#[test]
fn faults_in_the_pages_of_waiting_rows_do_not_add_up() {
    let disk = MemoryDisk::new();
    let mut spool = open(&disk);
    take(&mut spool, 0..40_000, false).unwrap();
    for name in FILES {
        (2..130).for_each(|page| disk.flip(name, page * PAGE));
        (0..3).for_each(|_| spool.scrub());
    }
    assert!(drain(&mut spool).into_iter().eq(0..40_000));
}

/// A change to this hash is a change of format, which needs a new version and a way to read this one.
#[test]
fn the_bytes_of_format_4_stay_as_they_are() {
    let disk = MemoryDisk::new();
    let mut spool = open(&disk);
    spool.state.hot.id = 7;
    spool.state.hot.marks.insert(3, 4);
    for (input, seconds) in [(1, 0..400), (2, 400..403)] {
        let mut message = message(seconds.map(|second| row(second, 1 + second as u8 / 100, second % 2 == 0)));
        let cursor = Some((input, Some(vec![5])));
        message.progress =
            Progress { cursor, reads: Some(6), decoder: Some(vec![7]), session: Some(vec![8]), lead: None };
        let mut next = spool.state.clone();
        for row in message.rows.rows.drain(..) {
            next.hot.rain.needs_gap(Ok(&row), Some(&row), false);
            next.push(rows::Stored(row));
        }
        spool.take_into(next, &[Delivery::Message(message)], SLACK_PAGES).unwrap();
    }
    assert_eq!(FILES.map(|name| digest(&[&read(&disk, name)])), [13_239_331_943_340_994_846; 2]);
}
