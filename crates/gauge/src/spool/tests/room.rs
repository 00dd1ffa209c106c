//! What a spool takes of its disk, and what it writes to it.

use super::*;

fn on_disk_of(bytes: u64) -> (MemoryDisk, Spool) {
    let disk = MemoryDisk::new();
    disk.set_capacity(Some(bytes));
    (disk.clone(), open(&disk))
}

/// Stores rows until the disk is full, and gives their count.
fn fill(spool: &mut Spool, first: i32, values: u8, is_dated: bool) -> i32 {
    let fits =
        |at: &i32| give(spool, message((*at..at + 20).map(|second| row(second, values, is_dated)))).is_ok();
    20 * (first..).step_by(20).take_while(fits).count() as i32
}

fn refuse(spool: &mut Spool, lines: &str) {
    give(spool, Message::new(Rows { kept: lines.into(), ..Rows::default() }, Progress::default())).unwrap();
}

/// Release 0.1.0 took 192 bytes for any reading, beside a spare of 64 KiB and an eighth of the disk for its reserve.
#[test]
fn it_grows_while_the_disk_has_room_and_uses_that_room_again() {
    for (bytes, values) in
        [256 << 10, 1 << 20, 4 << 20].into_iter().flat_map(|bytes| [(bytes, 1), (bytes, 16)])
    {
        for is_dated in [false, true] {
            let (mut spool, mut first) = (on_disk_of(bytes).1, 0);
            for _ in 0..3 {
                let count = fill(&mut spool, first, values, is_dated);
                assert!(
                    count as u64 > (bytes - (96 << 10)) / 192,
                    "{count} rows of {values} in {bytes} bytes"
                );
                assert!(drain(&mut spool).into_iter().eq(first..first + count));
                first += count;
            }
        }
    }
}

#[test]
fn its_reserve_takes_rows_once_another_program_has_filled_the_disk() {
    let (disk, mut spool) = on_disk_of(64 << 20);
    spool.reserve(40_960);
    disk.set_capacity(Some(used_bytes(&disk)));
    assert!(fill(&mut spool, 0, 1, false) >= 40_960);
}

#[test]
fn it_gives_back_the_room_of_a_backlog() {
    let (disk, mut spool) = on_disk_of(64 << 20);
    for first in (0..200_000).step_by(5_000) {
        take(&mut spool, first..first + 5_000, false).unwrap();
    }
    drain(&mut spool);
    for second in 0..3 {
        take(&mut spool, second..second + 1, false).unwrap();
    }
    assert!(used_bytes(&disk) < 1 << 20, "{}", used_bytes(&disk));
}

#[test]
fn a_reading_that_comes_alone_writes_three_pages_at_most_unless_it_fills_one() {
    for (is_dated, is_online) in [(false, false), (false, true), (true, false), (true, true)] {
        let (disk, mut spool) = on_disk_of(64 << 20);
        take(&mut spool, 0..100_000, is_dated).unwrap();
        if is_online {
            drain(&mut spool);
        }
        let written = Vec::from_iter((100_000..102_000).map(|second| {
            let before = disk.counts().written_bytes;
            take(&mut spool, second..second + 1, is_dated).unwrap();
            let stored = disk.counts().written_bytes;
            if is_online {
                drain(&mut spool);
            }
            // Its receipt changes only the page of the hint, which is still waiting to be written.
            assert!(disk.counts().written_bytes - stored <= read(&disk, HINT_FILE).len() as u64);
            stored - before
        }));
        assert!(read(&disk, HINT_FILE).len() <= PAGE_BYTES);
        assert!(written.iter().all(|&bytes| bytes <= 22 * PAGE));
        assert!(written.iter().sum::<u64>() < 2_000 * 11_000);
        assert!(
            written.iter().filter(|&&bytes| bytes > 3 * PAGE).count() <= 10,
            "only those that fill a page"
        );
    }
}

#[test]
fn refused_rows_wait_on_a_full_disk_through_a_power_cut_and_give_no_room_back() {
    let (disk, mut spool) = on_disk_of(64 << 20);
    spool.reserve(40_960);
    disk.set_capacity(Some(used_bytes(&disk)));
    let lines = "depth=1\n".repeat(5_000);
    refuse(&mut spool, &lines);
    assert!(fill(&mut spool, 0, 1, false) > 30_000);
    disk.power_cut(0);
    disk.set_capacity(None);
    open(&disk);
    open(&disk);
    assert!(read(&disk, skipped::FILE) == lines.as_bytes());
}

#[test]
fn endless_noise_leaves_most_of_the_room_to_readings_and_is_kept_as_far_as_it_can_be() {
    let (disk, mut spool) = on_disk_of(2 << 20);
    let mut lots = 0;
    while !matches!(spool.notices.last(), Some(Notice::NotKept(_))) {
        refuse(&mut spool, &"depth=1\n".repeat(2_000));
        lots += 1;
    }
    assert!(fill(&mut spool, 0, 1, false) > fill(&mut on_disk_of(1 << 20).1, 0, 1, false));
    disk.set_capacity(None);
    open(&disk);
    assert!(lots * 16_000 > 4 << 20);
    assert!(read(&disk, skipped::FILE) == "depth=1\n".repeat(2_000 * (lots - 1)).as_bytes());
}

#[test]
fn refused_rows_that_are_more_than_the_disk_holds_are_named_as_not_kept_and_cost_no_reading() {
    let (_, mut spool) = on_disk_of(2 << 20);
    let rows = Rows { rows: vec![row(7, 1, false)], kept: "depth=1\n".repeat(1_000_000), ..Rows::default() };
    give(&mut spool, Message::new(rows, Progress::default())).unwrap();
    assert!(matches!(spool.notices[..], [Notice::NotKept(_)]));
    assert_eq!(drain(&mut spool), [7]);
}
