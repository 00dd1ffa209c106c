use std::ops::RangeInclusive;
use std::os::unix::fs::symlink;

use tempfile::{TempDir, tempdir};
use tidewatch_proof::{Payload, Reading};

use super::segments::{SEGMENT_SLOTS, SLOT_BYTES};
use super::*;

fn open(folder: &TempDir) -> Spool {
    Spool::open(folder.path(), [1; 32], SensorId(3)).unwrap()
}

fn entries(numbers: RangeInclusive<u64>) -> Vec<Entry> {
    let measurements = vec!["level=1".parse().unwrap()];
    let reading =
        |number| Reading { sensor: SensorId(3), number, time_ms: 0, measurements: measurements.clone() };
    numbers.map(|number| Entry::new(&Payload::Reading(reading(number)), [7; 64]).unwrap()).collect()
}

/// All that the spool would hand in, as runs such as `1-2 lost 3-3 4-9`.
fn backlog(spool: &Spool) -> String {
    let (mut runs, mut last) = (Vec::<(&str, u64, u64)>::new(), spool.settled());
    while let Some(held) = spool.after(last).unwrap() {
        let (what, from, to) = match held {
            Held::Lost { from, to } => ("lost ", from, to),
            Held::Entry(entry) => {
                assert_eq!([entry.clone()][..], entries(entry.number()..=entry.number()));
                ("", entry.number(), entry.number())
            }
        };
        match runs.last_mut() {
            Some(("", _, end)) if what.is_empty() && *end + 1 == from => *end = to,
            _ => runs.push((what, from, to)),
        }
        last = to;
    }
    runs.iter().map(|(what, from, to)| format!("{what}{from}-{to}")).collect::<Vec<_>>().join(" ")
}

#[test]
fn a_backlog_survives_a_restart_and_settled_segments_go() {
    let (folder, last) = (tempdir().unwrap(), 2 * SEGMENT_SLOTS + 5);
    assert!(open(&folder).is_new());
    open(&folder).append(&entries(1..=3)).unwrap();
    let mut spool = open(&folder);
    spool.append(&entries(4..=last)).unwrap();
    spool.settle(SEGMENT_SLOTS);
    spool.note_progress().unwrap();
    assert!(!spool.segments.path(1).exists());
    assert_eq!(Backlog::read(folder.path()).unwrap().waiting, SEGMENT_SLOTS + 5);
    drop(spool);

    let mut spool = open(&folder);
    assert_eq!(backlog(&spool), format!("{}-{last}", SEGMENT_SLOTS + 1));
    spool.settle(last);
    spool.note_progress().unwrap();
    assert_eq!((spool.waiting(), backlog(&spool)), (0, String::new()));
    drop(spool);
    fs::remove_file(folder.path().join(NOTE)).unwrap();
    assert_eq!(open(&folder).next_number(), last + 1);
}

#[test]
fn a_write_torn_at_any_byte_leaves_no_hole_and_no_number_to_reuse() {
    let folder = tempdir().unwrap();
    open(&folder).append(&entries(1..=2)).unwrap();
    let path = open(&folder).segments.path(1);
    let whole = fs::read(&path).unwrap();
    for length in SLOT_BYTES + 1..2 * SLOT_BYTES {
        fs::write(&path, &whole[..length]).unwrap();
        let mut spool = open(&folder);
        spool.append(&entries(3..=3)).unwrap();
        // The later write pads the torn slot, which is whole again if only padding was cut.
        let whole_again = whole[length..].iter().all(|&byte| byte == 0);
        assert_eq!(backlog(&spool), if whole_again { "1-3" } else { "1-1 lost 2-2 3-3" }, "cut at {length}");
    }
}

#[test]
fn a_message_whose_slot_lacks_only_padding_is_not_stored_again() {
    let folder = tempdir().unwrap();
    let (mut spool, mut marked) = (open(&folder), Changes::default());
    let origin = Origin { key: Key::Packet(1), digest: 0, is_repeat: true };
    marked.mark(origin, &[0], &entries(1..=1));
    spool.append_marked(&entries(1..=1), marked).unwrap();
    File::options().write(true).open(spool.segments.path(1)).unwrap().set_len(128).unwrap();
    drop(spool);
    let spool = open(&folder);
    assert!(spool.missing(&Changes::default(), Some(origin), 1).is_empty(), "its repeat would be logged too");
    assert_eq!(backlog(&spool), "1-1");
}

#[test]
fn a_damaged_sector_costs_no_long_read_that_waits_for_a_first_number() {
    let folder = tempdir().unwrap();
    let samples = vec![Sample { time_ms: 0, measurements: vec!["level=1".parse().unwrap()] }; 40];
    unnumbered::append(folder.path(), [(None, &samples)].into_iter()).unwrap();
    let path = folder.path().join("unnumbered");
    let whole = fs::read(&path).unwrap();
    for at in 0..whole.len() - SECTOR_BYTES {
        let mut bytes = whole.clone();
        bytes[at..at + SECTOR_BYTES].fill(0);
        assert!(!records::decode::<(Origin, Vec<Sample>)>(&bytes).is_empty(), "damage at {at}");
    }
}

#[test]
fn damage_costs_only_its_own_readings() {
    let folder = tempdir().unwrap();
    let mut spool = open(&folder);
    spool.append(&entries(1..=6)).unwrap();
    let path = spool.segments.path(1);
    let whole = fs::read(&path).unwrap();
    for at in 0..8 + 92 {
        let mut bytes = whole.clone();
        [1, 2, 5].iter().for_each(|slot| bytes[slot * SLOT_BYTES + at] ^= 1);
        fs::write(&path, bytes).unwrap();
        assert_eq!(backlog(&spool), "1-1 lost 2-3 4-5 lost 6-6");
    }
    spool.learn(2).unwrap();
    assert_eq!(backlog(&spool), "1-1 lost 3-3 4-5 lost 6-6");
}

#[test]
fn a_file_that_is_cut_short_or_removed_costs_a_gap_for_just_its_numbers() {
    let (second, third, last) = (SEGMENT_SLOTS + 1, 2 * SEGMENT_SLOTS + 1, 2 * SEGMENT_SLOTS + 40);
    for (first, end) in [(1, second), (second, third), (third, last + 1)] {
        for slots_left in [Some(10), Some(0), None] {
            let folder = tempdir().unwrap();
            let mut spool = open(&folder);
            spool.append_marked(&entries(1..=last), Changes::default()).unwrap();
            let path = spool.segments.path(first);
            drop(spool);
            match slots_left {
                Some(slots) => {
                    File::options().write(true).open(path).unwrap().set_len(slots * SLOT_BYTES as u64)
                }
                None => fs::remove_file(path),
            }
            .unwrap();
            let (mut spool, from) = (open(&folder), first + slots_left.unwrap_or(0));
            assert_eq!(spool.next_number(), last + 1, "numbers would be signed again");
            spool.append(&entries(last + 1..=last + 1)).unwrap();
            let before = if from > 1 { format!("1-{} ", from - 1) } else { String::new() };
            assert_eq!(backlog(&spool), format!("{before}lost {from}-{} {end}-{}", end - 1, last + 1));
        }
    }
}

#[test]
fn a_removed_file_costs_no_gap_for_what_the_log_holds() {
    let folder = tempdir().unwrap();
    open(&folder).append_marked(&entries(1..=9), Changes::default()).unwrap();
    fs::remove_file(open(&folder).segments.path(1)).unwrap();
    for (logged, held) in [(0, "lost 1-9"), (4, "lost 5-9"), (9, "")] {
        open(&folder).learn(logged).unwrap();
        assert_eq!(backlog(&open(&folder)), held);
    }
}

#[test]
fn readings_that_are_removed_while_they_wait_to_be_signed_again_are_counted_once() {
    let folder = tempdir().unwrap();
    let mut spool = open(&folder);
    spool.append(&entries(1..=5)).and_then(|()| spool.learn(100)).unwrap();
    spool.settle(2);
    spool.append_marked(&entries(101..=101), Changes::default()).unwrap();
    drop(spool);
    assert_eq!(open(&folder).gone(), 0);
    fs::remove_file(open(&folder).segments.path(1)).unwrap();
    assert_eq!(open(&folder).gone(), 3);
    open(&folder).note_progress().unwrap();
    assert_eq!(open(&folder).gone(), 0);
}

#[test]
fn a_reading_that_was_signed_again_is_missed_if_its_copy_is_removed() {
    let folder = tempdir().unwrap();
    let mut spool = open(&folder);
    spool.append(&entries(1..=1)).and_then(|()| spool.learn(5)).unwrap();
    assert!(spool.begin_move(1, &spool.sample(1).unwrap().unwrap()).unwrap());
    spool.append(&entries(6..=6)).and_then(|()| spool.end_move(1)).unwrap();
    fs::remove_file(spool.segments.path(6)).unwrap();
    drop(spool);
    assert_eq!(backlog(&open(&folder)), "lost 6-6");
}

#[test]
fn the_highest_number_is_noted_on_a_full_disk_and_never_for_a_write_that_was_undone() {
    let folder = tempdir().unwrap();
    let mut spool = open(&folder);
    spool.learn(0).unwrap();
    symlink("/dev/full", folder.path().join("progress.part")).unwrap();
    symlink("/dev/full", spool.segments.path(SEGMENT_SLOTS + 1)).unwrap();
    spool.append_marked(&entries(1..=2), Changes::default()).unwrap();
    assert!(is_full(&spool.append_marked(&entries(3..=SEGMENT_SLOTS + 1), Changes::default()).unwrap_err()));
    spool.note_progress().unwrap();
    fs::remove_file(spool.segments.path(1)).unwrap();
    drop(spool);
    assert_eq!(backlog(&open(&folder)), "lost 1-2");
}

#[test]
fn rows_that_wait_for_a_first_number_are_counted_if_their_file_is_cut_short_or_removed() {
    let folder = tempdir().unwrap();
    let (path, sample) = (folder.path().join("unnumbered"), Sample { time_ms: 0, measurements: Vec::new() });
    let put = |count| {
        unnumbered::append(folder.path(), [(None, &vec![sample.clone(); count])].into_iter()).unwrap()
    };
    let read = || unnumbered::Unnumbered::open(folder.path()).unwrap();
    let said = || String::from_iter(read().damage.into_iter().map(|rows| rows.kept));
    put(2);
    let first = fs::read(&path).unwrap();
    put(3);
    assert_eq!(said(), "");
    fs::write(&path, first).unwrap();
    assert!(said().contains(" 3 rows are gone"), "rows are lost in silence");
    fs::remove_file(&path).unwrap();
    put(1);
    assert!(said().contains(" 5 rows are gone") && read().count() == 1);
    read().remove(folder.path()).unwrap();
    assert_eq!(said(), "");
}

#[test]
fn a_write_that_a_power_cut_tore_among_the_rows_that_wait_for_a_first_number_is_no_damage() {
    let folder = tempdir().unwrap();
    let [path, list] = ["unnumbered", "awaited"].map(|name| folder.path().join(name));
    let samples = vec![Sample { time_ms: 0, measurements: Vec::new() }];
    let put = || unnumbered::append(folder.path(), [(None, &samples)].into_iter()).unwrap();
    let damage = || unnumbered::Unnumbered::open(folder.path()).unwrap().damage;
    let named = || damage().iter().map(|rows| rows.skipped.len()).sum::<usize>();
    let rot = |at| File::options().write(true).open(&path).unwrap().write_all_at(b"?", at).unwrap();
    // An earlier version kept no list.
    put();
    fs::remove_file(&list).unwrap();
    put();
    let (length, listed) = (fs::metadata(&path).unwrap().len(), fs::read(&list).unwrap());
    put();
    let end = fs::metadata(&path).unwrap().len();
    File::create(folder.path().join(format!("unsynced-{length}-{end}"))).unwrap();
    File::options().write(true).open(&path).unwrap().set_len(length + 40).unwrap();
    fs::write(&list, listed).unwrap();
    assert_eq!(named(), 0, "a torn write is named as damage");
    put();
    assert_eq!((named(), damage()[0].kept.lines().count()), (0, 1));
    for (count, at) in (1..).zip([1, length - 5, length + 45]) {
        rot(at);
        assert_eq!(named(), count);
    }
}

#[test]
fn rot_that_also_hits_the_list_of_the_rows_that_wait_for_a_first_number_is_named() {
    let folder = tempdir().unwrap();
    let [path, list] = ["unnumbered", "awaited"].map(|name| folder.path().join(name));
    let samples = vec![Sample { time_ms: 0, measurements: Vec::new() }];
    let put = || unnumbered::append(folder.path(), [(None, &samples)].into_iter()).unwrap();
    put();
    let files = [path, list].map(|path| (fs::read(&path).unwrap(), path));
    put();
    for (mut bytes, path) in files {
        bytes.resize(fs::metadata(&path).unwrap().len() as usize, 0);
        fs::write(path, bytes).unwrap();
    }
    let waiting = unnumbered::Unnumbered::open(folder.path()).unwrap();
    assert_eq!(waiting.count(), 1);
    assert!(waiting.damage.iter().any(|rows| !rows.skipped.is_empty()), "a row is lost in silence");
}

#[test]
fn rows_that_are_cut_off_are_named_though_rot_has_hit_their_list_unless_a_write_was_under_way() {
    let folder = tempdir().unwrap();
    let [path, list] = ["unnumbered", "awaited"].map(|name| folder.path().join(name));
    let samples = vec![Sample { time_ms: 0, measurements: Vec::new() }];
    let put = || unnumbered::append(folder.path(), [(None, &samples)].into_iter()).unwrap();
    let damage = || unnumbered::Unnumbered::open(folder.path()).unwrap().damage;
    put();
    let (bytes, mut listed) = (fs::read(&path).unwrap(), fs::read(&list).unwrap());
    put();
    let end = fs::metadata(&list).unwrap().len() as usize;
    let label = folder.path().join(format!("unlisted-{}-{end}", listed.len()));
    listed.resize(end, 0);
    fs::write(&list, listed).unwrap();
    File::create(&label).unwrap();
    assert!(damage().is_empty(), "a torn write is named as damage");
    fs::remove_file(label).and_then(|()| fs::write(&path, bytes)).unwrap();
    assert!(damage().iter().any(|rows| !rows.skipped.is_empty()), "a row is lost in silence");
}

/// The labels are of an earlier crash, and the second batch was acknowledged after it.
#[test]
fn waiting_rows_that_are_cut_off_are_named_though_their_list_is_damaged_too_after_a_crash() {
    let folder = tempdir().unwrap();
    let [path, list] = ["unnumbered", "awaited"].map(|name| folder.path().join(name));
    let samples = vec![Sample { time_ms: 0, measurements: Vec::new() }];
    let put = || unnumbered::append(folder.path(), [(None, &samples)].into_iter()).unwrap();
    put();
    let (bytes, mut listed) = (fs::read(&path).unwrap(), fs::read(&list).unwrap());
    File::create(folder.path().join(format!("unsynced-0-{}", bytes.len()))).unwrap();
    File::create(folder.path().join(format!("unlisted-0-{}", listed.len()))).unwrap();
    put();
    listed.resize(fs::metadata(&list).unwrap().len() as usize, 0);
    fs::write(&list, listed).and_then(|()| fs::write(&path, bytes)).unwrap();
    let damage = unnumbered::Unnumbered::open(folder.path()).unwrap().damage;
    assert!(damage.iter().any(|rows| !rows.skipped.is_empty()), "a row is lost in silence");
}

/// The spool is then just as it was before the second batch came.
#[test]
#[should_panic(expected = "a row is lost in silence")]
fn known_issue_waiting_rows_that_are_cut_off_together_with_their_list_are_named() {
    let folder = tempdir().unwrap();
    let [path, list] = ["unnumbered", "awaited"].map(|name| folder.path().join(name));
    let samples = vec![Sample { time_ms: 0, measurements: Vec::new() }];
    let put = || unnumbered::append(folder.path(), [(None, &samples)].into_iter()).unwrap();
    put();
    let (bytes, listed) = (fs::read(&path).unwrap(), fs::read(&list).unwrap());
    put();
    fs::write(&list, listed).and_then(|()| fs::write(&path, bytes)).unwrap();
    let damage = unnumbered::Unnumbered::open(folder.path()).unwrap().damage;
    assert!(damage.iter().any(|rows| !rows.skipped.is_empty()), "a row is lost in silence");
}

/// The list lacks the second batch, as it does if the disk refused that write, or if it was cut short there.
#[test]
fn rot_among_waiting_rows_that_their_list_lacks_is_named() {
    let folder = tempdir().unwrap();
    let [path, list] = ["unnumbered", "awaited"].map(|name| folder.path().join(name));
    let samples = vec![Sample { time_ms: 0, measurements: Vec::new() }];
    let put = || unnumbered::append(folder.path(), [(None, &samples)].into_iter()).unwrap();
    put();
    let (mut bytes, listed) = (fs::read(&path).unwrap(), fs::read(&list).unwrap());
    put();
    bytes.resize(fs::metadata(&path).unwrap().len() as usize, b'?');
    fs::write(&path, bytes).unwrap();
    fs::write(&list, listed).unwrap();
    let waiting = unnumbered::Unnumbered::open(folder.path()).unwrap();
    assert_eq!(waiting.count(), 1);
    assert!(waiting.damage.iter().any(|rows| !rows.skipped.is_empty()), "rot has gone unnamed");
}

#[test]
fn a_write_that_is_finished_from_its_draft_leaves_no_sign_of_a_cut() {
    let folder = tempdir().unwrap();
    let mut spool = open(&folder);
    spool.append(&entries(1..=2)).unwrap();
    let path = spool.segments.path(1);
    let whole = fs::read(&path).unwrap();
    drop(spool);
    for length in (SLOT_BYTES + 1..2 * SLOT_BYTES).step_by(21) {
        fs::write(&path, &whole[..length]).unwrap();
        fs::write(folder.path().join("slots.part"), &whole).unwrap();
        let spool = open(&folder);
        assert_eq!((backlog(&spool).as_str(), spool.cut_at()), ("1-2", None), "torn at {length}");
    }
}

#[test]
fn a_write_with_no_room_for_its_draft_is_made_in_halves_or_not_at_all() {
    let folder = tempdir().unwrap();
    let (mut spool, draft) = (open(&folder), folder.path().join("slots.part"));
    symlink("/dev/full", &draft).unwrap();
    assert!(spool.append(&entries(1..=21)).is_err_and(|error| is_full(&error)), "a crash would leave a gap");
    assert_eq!((spool.next_number(), backlog(&spool)), (1, String::new()));
    symlink("/dev/full", &draft).unwrap();
    spool.append(&entries(1..=45)).unwrap();
    drop(spool);
    assert_eq!(backlog(&open(&folder)), "1-45");
}

/// A draft can outlast its write, since it is emptied without a sync.
#[test]
fn an_old_draft_brings_back_no_reading_that_was_signed_again() {
    let folder = tempdir().unwrap();
    let mut spool = open(&folder);
    spool.append_marked(&entries(1..=1), Changes::default()).unwrap();
    let draft = fs::read(spool.segments.path(1)).unwrap();
    spool.learn(1).and_then(|()| spool.append(&entries(2..=2))).and_then(|()| spool.end_move(1)).unwrap();
    drop(spool);
    fs::write(folder.path().join("slots.part"), draft).unwrap();
    assert_eq!(backlog(&open(&folder)), "2-2");
}

/// The disk has only the first page of a write that never returned, so its row will come again. An earlier version made
/// that write, with no draft.
#[test]
#[should_panic(expected = "a gap stands for no missing reading")]
fn known_issue_a_power_cut_in_the_middle_of_a_write_leaves_no_gap() {
    let (folder, uncut) = (tempdir().unwrap(), tempdir().unwrap());
    let (mut spool, mut whole) = (open(&folder), open(&uncut));
    spool.append(&entries(1..=21)).unwrap();
    whole.append(&entries(1..=22)).unwrap();
    fs::write(spool.segments.path(1), &fs::read(whole.segments.path(1)).unwrap()[..4096]).unwrap();
    drop(spool);
    let backlog = backlog(&open(&folder));
    assert!(!backlog.contains("lost"), "a gap stands for no missing reading: {backlog}");
}

#[test]
fn a_copy_of_a_spool_leaves_the_original_its_rows_in_shared_memory() {
    let (folder, copy) = (tempdir().unwrap(), tempdir().unwrap());
    let _running = open(&folder);
    Annex::of(folder.path(), "reserve").unwrap().append(b"rows").unwrap();
    for file in fs::read_dir(&folder).unwrap().flatten() {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    drop(open(&copy));
    let is_kept = Reserve::is_used(folder.path());
    [&folder, &copy].iter().for_each(|folder| Annex::of(folder.path(), "reserve").unwrap().remove().unwrap());
    assert!(is_kept, "the rows would be lost with the copy");
}

#[test]
fn a_spool_that_is_moved_takes_its_annex_along_but_not_to_another_sensor() {
    let (folder, other, moved) = (tempdir().unwrap(), tempdir().unwrap(), tempdir().unwrap());
    let annex = |folder: &TempDir| Annex::of(folder.path(), "reserve").unwrap();
    drop(open(&folder));
    annex(&folder).append(b"rows").unwrap();
    for file in fs::read_dir(&folder).unwrap().flatten() {
        fs::copy(file.path(), other.path().join(file.file_name())).unwrap();
        fs::copy(file.path(), moved.path().join(file.file_name())).unwrap();
    }
    Spool::open(other.path(), [1; 32], SensorId(9)).unwrap();
    drop(open(&moved));
    let found = [&folder, &other, &moved].map(|folder| annex(folder).read().is_ok());
    [&folder, &other, &moved].into_iter().for_each(|folder| annex(folder).remove().unwrap());
    assert_eq!(found, [true, false, true], "its rows are left behind");
}

/// A spool with two messages in its annex, and a copy of it that has not been started.
fn spool_and_copy() -> [TempDir; 2] {
    let (folder, copy) = (tempdir().unwrap(), tempdir().unwrap());
    drop(open(&folder));
    let mut reserve = Reserve::open(folder.path()).unwrap().0;
    for key in [Key::Lines(1), Key::Lines(2)] {
        reserve.put_in_annex(Origin { key, digest: 0, is_repeat: false }, &Default::default()).unwrap();
    }
    for file in fs::read_dir(&folder).unwrap().flatten() {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    [folder, copy]
}

/// The keys of the messages in the reserve that a start delivers, and then counts as stored.
fn start_and_store(folder: &TempDir) -> Vec<Key> {
    drop(open(folder));
    let (mut reserve, messages) = Reserve::open(folder.path()).unwrap();
    reserve.clear().unwrap();
    messages.into_iter().map(|(origin, _)| origin.key).collect()
}

#[test]
fn a_spool_that_is_moved_gets_its_annex_once_though_a_kill_cut_that_short() {
    for quarters in 0..=4 {
        let [folder, moved] = spool_and_copy();
        let [last, own] = [&folder, &moved].map(|folder| Annex::of(folder.path(), "reserve").unwrap());
        let bytes = last.read().unwrap();
        own.append(&bytes[..bytes.len() * quarters / 4]).unwrap();
        let starts = [start_and_store(&moved), start_and_store(&moved)];
        last.remove().unwrap();
        assert_eq!(starts, [vec![Key::Lines(1), Key::Lines(2)], vec![]]);
    }
}

#[test]
fn a_spool_that_is_copied_back_over_its_original_has_the_rows_of_its_annex_once() {
    for (is_stored, has_gone_on) in [(true, false), (false, false), (false, true)] {
        let [folder, moved] = spool_and_copy();
        drop(open(&moved));
        let mut keys = if is_stored { start_and_store(&moved) } else { Vec::new() };
        if has_gone_on {
            let origin = Origin { key: Key::Lines(3), digest: 0, is_repeat: false };
            Reserve::open(folder.path()).unwrap().0.put_in_annex(origin, &Default::default()).unwrap();
        }
        for file in fs::read_dir(&moved).unwrap().flatten() {
            fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
        }
        keys.extend([start_and_store(&folder), start_and_store(&folder)].concat());
        Annex::of(moved.path(), "reserve").unwrap().remove().unwrap();
        assert_eq!(keys, Vec::from_iter((1..=2 + u64::from(has_gone_on)).map(Key::Lines)));
    }
}

#[test]
#[should_panic(expected = "both spools would log them")]
fn known_issue_rows_without_numbers_are_logged_once_though_a_spool_and_its_copy_both_go_on() {
    let [folder, copy] = spool_and_copy();
    assert_eq!(
        start_and_store(&copy).len() + start_and_store(&folder).len(),
        2,
        "both spools would log them"
    );
}

#[test]
fn an_old_copy_goes_on_from_the_logs_last_number() {
    let folder = tempdir().unwrap();
    open(&folder).append(&entries(1..=2)).unwrap();
    open(&folder).learn(1 << 40).unwrap();
    let (mut spool, next) = (open(&folder), (1 << 40) + 1);
    spool.append(&entries(next..=next)).unwrap();
    assert_eq!((spool.waiting(), backlog(&spool)), (3, format!("1-2 {next}-{next}")));
}

#[test]
fn a_damaged_note_gives_up_no_reading() {
    let folder = tempdir().unwrap();
    let mut spool = open(&folder);
    spool.append(&entries(1..=9)).unwrap();
    spool.settle(4);
    spool.note_progress().unwrap();
    drop(spool);
    let path = folder.path().join(NOTE);
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(r#""settled":4"#, r#""settled":6"#)).unwrap();
    assert_eq!(backlog(&open(&folder)), "1-9");
}

#[test]
fn a_spool_serves_one_gauge_at_a_time_and_one_sensor_ever() {
    let folder = tempdir().unwrap();
    let refusal =
        |network, sensor| Spool::open(folder.path(), network, SensorId(sensor)).err().unwrap().to_string();
    let mut spool = open(&folder);
    spool.learn(0).unwrap();
    assert!(refusal([1; 32], 3).contains("another gauge"));
    drop(spool);
    assert!(refusal([1; 32], 4).contains("another sensor") && refusal([2; 32], 3).contains("another roster"));
}

#[test]
fn an_append_that_meets_a_full_disk_leaves_nothing_behind() {
    let (folder, last) = (tempdir().unwrap(), SEGMENT_SLOTS + 2);
    let mut spool = open(&folder);
    spool.append(&entries(1..=2)).unwrap();
    symlink("/dev/full", spool.segments.path(SEGMENT_SLOTS + 1)).unwrap();
    assert!(is_full(&spool.append(&entries(3..=last)).unwrap_err()));
    assert_eq!((spool.next_number(), Backlog::read(folder.path()).unwrap().waiting), (3, 2));
    spool.append(&entries(3..=last)).unwrap();
    assert_eq!(backlog(&spool), format!("1-{last}"));
}

/// Reading or writing the start of this file fails with EIO.
const BAD_SECTOR: &str = "/proc/self/mem";

#[test]
fn a_bad_sector_is_given_up_only_while_the_disk_works() {
    let folder = tempdir().unwrap();
    let mut spool = open(&folder);
    spool.append(&entries(1..=2)).unwrap();
    let (segment, draft) = (spool.segments.path(1), folder.path().join("progress.part"));
    fs::remove_file(&segment).and_then(|()| symlink(BAD_SECTOR, &segment)).unwrap();
    spool.append(&entries(3..=3)).unwrap();
    assert!(is_unreadable(&spool.after(0).unwrap_err()));

    symlink(BAD_SECTOR, &draft).unwrap();
    assert!(spool.after_bad_sector(0).is_err());
    fs::remove_file(draft).unwrap();
    assert_eq!(spool.after_bad_sector(0).unwrap(), Some(Held::Lost { from: 1, to: 2 }));
    assert_eq!(spool.after(2).unwrap(), entries(3..=3).pop().map(Held::Entry));
}

#[test]
fn a_sector_that_recovers_but_takes_no_write_does_not_stop_the_gauge() {
    let folder = tempdir().unwrap();
    let mut spool = open(&folder);
    spool.append(&entries(1..=2)).unwrap();
    let segment = spool.segments.path(1);
    fs::remove_file(&segment).and_then(|()| symlink(BAD_SECTOR, &segment)).unwrap();
    spool.end_move(1).unwrap();
}

#[test]
fn a_saved_message_is_still_known_while_an_earlier_segment_is_kept_for_its_bad_sector() {
    let (folder, last) = (tempdir().unwrap(), 2 * SEGMENT_SLOTS);
    let (mut spool, mut marked) = (open(&folder), Changes::default());
    let origin = Origin { key: Key::Packet(1), digest: 0, is_repeat: true };
    marked.mark(origin, &[0], &entries(last..=last));
    spool.append_marked(&entries(1..=last + 1), marked).unwrap();
    spool.progress.unread.insert((1, 1));
    spool.settle(last);
    spool.note_progress().unwrap();
    drop(spool);
    assert!(open(&folder).missing(&Changes::default(), Some(origin), 1).is_empty());
}

#[test]
#[should_panic(expected = "its repeat would be logged too")]
fn known_issue_a_message_whose_slot_cannot_be_read_at_a_start_is_stored_again() {
    let folder = tempdir().unwrap();
    let (mut spool, mut marked) = (open(&folder), Changes::default());
    let origin = Origin { key: Key::Packet(1), digest: 0, is_repeat: true };
    marked.mark(origin, &[0], &entries(1..=1));
    spool.append_marked(&entries(1..=1), marked).unwrap();
    let (segment, next) = (spool.segments.path(1), spool.segments.path(2));
    drop(spool);
    fs::write(next, []).unwrap();
    fs::remove_file(&segment).and_then(|()| symlink(BAD_SECTOR, &segment)).unwrap();
    let missing = open(&folder).missing(&Changes::default(), Some(origin), 1);
    assert!(missing.is_empty(), "its repeat would be logged too");
}

#[test]
#[should_panic(expected = "its repeat would be logged too")]
fn known_issue_a_logged_message_whose_slot_is_gone_at_a_start_is_stored_again() {
    let folder = tempdir().unwrap();
    let (mut spool, mut marked) = (open(&folder), Changes::default());
    let origin = Origin { key: Key::Packet(1), digest: 0, is_repeat: true };
    marked.mark(origin, &[0], &entries(1..=1));
    spool.append_marked(&entries(1..=1), marked).unwrap();
    spool.settle(1);
    spool.note_progress().and_then(|()| fs::remove_file(spool.segments.path(1))).unwrap();
    drop(spool);
    let missing = open(&folder).missing(&Changes::default(), Some(origin), 1);
    assert!(missing.is_empty(), "its repeat would be logged too");
}

/// The marks and the note are those of the two cases above, but the message was never stored.
#[test]
fn a_message_whose_number_went_to_another_reading_is_stored_though_that_slot_is_gone_or_cannot_be_read() {
    for is_unreadable in [false, true] {
        let folder = tempdir().unwrap();
        let (mut spool, mut marked) = (open(&folder), Changes::default());
        let origin = Origin { key: Key::Packet(1), digest: 0, is_repeat: true };
        marked.mark(origin, &[0], &entries(1..=1));
        spool.marks.write(&marked).unwrap();
        let other = Entry::new(&entries(1..=1)[0].payload().unwrap(), [8; 64]).unwrap();
        spool.append_marked(&[other], Changes::default()).unwrap();
        spool.settle(1);
        spool.note_progress().and_then(|()| fs::remove_file(spool.segments.path(1))).unwrap();
        if is_unreadable {
            fs::write(spool.segments.path(2), []).unwrap();
            symlink(BAD_SECTOR, spool.segments.path(1)).unwrap();
        }
        drop(spool);
        assert_eq!(open(&folder).missing(&Changes::default(), Some(origin), 1), [0], "the message is lost");
    }
}

#[test]
fn a_note_in_a_bad_sector_counts_as_none() {
    let folder = tempdir().unwrap();
    open(&folder).append(&entries(1..=2)).unwrap();
    [NOTE, MARKS].iter().for_each(|name| symlink(BAD_SECTOR, folder.path().join(name)).unwrap());
    assert_eq!(backlog(&open(&folder)), "1-2");
}

#[test]
fn a_mark_is_forgotten_through_a_power_cut_too() {
    let folder = tempdir().unwrap();
    let (mut spool, mut marked, mut forgotten) = (open(&folder), Changes::default(), Changes::default());
    marked.mark(Origin { key: Key::Packet(1), digest: 0, is_repeat: false }, &[0], &entries(1..=1));
    spool.append_marked(&entries(1..=1), marked).unwrap();
    // This file takes any write and refuses a sync, which shows that one was asked for.
    let marks = folder.path().join(MARKS);
    fs::remove_file(&marks).and_then(|()| symlink("/dev/null", &marks)).unwrap();
    spool.forget(&mut forgotten, |_| true);
    assert_eq!(spool.append_marked(&[], forgotten).unwrap_err().kind(), io::ErrorKind::InvalidInput);
}

#[test]
fn a_message_is_still_known_after_its_reading_was_signed_again() {
    let folder = tempdir().unwrap();
    let (mut spool, mut marked) = (open(&folder), Changes::default());
    let origin = Origin { key: Key::Packet(1), digest: 0, is_repeat: true };
    marked.mark(origin, &[0], &entries(1..=1));
    spool.append_marked(&entries(1..=1), marked).unwrap();
    spool.append(&entries(2..=2)).and_then(|()| spool.end_move(1)).unwrap();
    drop(spool);
    assert!(open(&folder).missing(&Changes::default(), Some(origin), 1).is_empty());
}

#[test]
fn a_twin_is_not_taken_for_the_copy_of_a_reading_whose_move_was_cut_short() {
    let folder = tempdir().unwrap();
    let mut spool = open(&folder);
    spool.append(&entries(1..=1)).unwrap();
    let sample = spool.sample(1).unwrap().unwrap();
    assert!(spool.begin_move(1, &sample).unwrap());
    drop(spool);
    let mut spool = open(&folder);
    spool.append(&entries(2..=2)).unwrap();
    assert!(spool.begin_move(1, &sample).unwrap());
}

#[test]
fn a_kill_while_the_spare_is_spent_costs_no_reading_and_the_next_start_takes_it_again() {
    let folder = tempdir().unwrap();
    let mut spool = open(&folder);
    spool.append(&entries(1..=50)).unwrap();
    spool.learn(100).unwrap();
    spool.spend_spare().unwrap();
    let refusal = spool.append_marked(&entries(101..=101), Changes::default()).unwrap_err();
    assert!(is_full(&refusal), "a new reading took the spare's room");
    // These fill more than a page, which is given back.
    for from in 1..=30 {
        assert!(spool.begin_move(from, &spool.sample(from).unwrap().unwrap()).unwrap());
        spool.append(&entries(100 + from..=100 + from)).unwrap();
        spool.end_move(from).unwrap();
    }
    assert!(!folder.path().join(SPARE).exists());
    drop(spool);
    assert_eq!(backlog(&open(&folder)), "31-50 101-130");
    assert_eq!(fs::metadata(folder.path().join(SPARE)).unwrap().len(), SPARE_BYTES);
}

/// The draft meets a full disk, on which the gauge then has nothing but saved readings to give up.
#[test]
#[should_panic(expected = "saved readings keep the room")]
fn known_issue_a_full_disk_gets_back_the_room_of_saved_readings_in_the_last_segment() {
    let folder = tempdir().unwrap();
    let mut spool = open(&folder);
    spool.append(&entries(1..=4000)).unwrap();
    spool.settle(4000);
    fs::remove_file(folder.path().join("slots.part")).unwrap();
    symlink("/dev/full", folder.path().join("slots.part")).unwrap();
    assert!(is_full(&spool.append_marked(&entries(4001..=4001), Changes::default()).unwrap_err()));
    spool.note_progress().unwrap();
    let blocks =
        fs::metadata(spool.segments.path(1)).map_or(0, |file| std::os::unix::fs::MetadataExt::blocks(&file));
    assert!(blocks * 512 < 2000 * SLOT_BYTES as u64, "saved readings keep the room");
}
