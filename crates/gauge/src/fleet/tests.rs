//! The subscription's folder, with no broker.

use std::fs;

use tidewatch_mqtt::link;

use super::letter::Letter;
use super::*;
use crate::delivery::{Message, Progress, Rows, Undecoded};

const GAP: i32 = -1;

/// A start on a folder, with the gauges `a` and `b`, whose devices have the same names.
struct Start {
    sorter: Sorter,
    store: Store,
    mailboxes: [Mailbox; 2],
}

fn uplink(device: &str, number: i32, bytes: usize) -> link::Message {
    let (topic, payload) = (device.as_bytes().to_vec(), format!("{number:<bytes$}").into_bytes());
    link::Message { topic: topic.into(), payload: payload.into(), ..link::Message::default() }
}

impl Start {
    fn on(folder: &Path) -> Self {
        let (mut sorter, store) = (Sorter::new("{device}".into()).unwrap(), Store::open(folder).unwrap());
        let mailboxes = ["a", "b"].map(|it| sorter.add(it, it).unwrap());
        sorter.recall(&store).unwrap();
        Self { sorter, store, mailboxes }
    }

    /// One batch, with a message of each device.
    fn receive(&mut self, devices: &[&str], number: i32, bytes: usize) {
        let messages = Vec::from_iter(devices.iter().map(|device| Message {
            undecoded: Some(Undecoded::Message(Box::new(uplink(device, number, bytes)), 0)),
            ..Message::new(Rows::default(), Progress::default())
        }));
        self.sorter.sort(&mut self.store, &Vec::from_iter(&messages)).unwrap();
    }

    /// Has a gauge store all that waits for it.
    fn take(&self, nth: usize) -> Vec<i32> {
        let (mailbox, mut numbers) = (&self.mailboxes[nth], Vec::new());
        while let ref letters @ [.., (last, _)] = mailbox.read().unwrap()[..] {
            numbers.extend(letters.iter().map(|(_, letter)| match letter {
                Some(Letter::Uplink(it)) => str::from_utf8(&it.payload).unwrap().trim().parse().unwrap(),
                _ => GAP,
            }));
            mailbox.release(last);
        }
        numbers
    }
}

fn files(folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    paths.map(|it| (it.clone(), fs::read(it).unwrap())).collect()
}

fn put_back(files: &[(PathBuf, Vec<u8>)]) {
    files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

/// In memory, since these tests sync thousands of times.
fn folder() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

#[test]
fn no_bad_byte_costs_the_sessions_name_or_a_message() {
    let folder = folder();
    let mut start = Start::on(folder.path());
    start.store.keep_session(b"topics".into()).unwrap();
    start.receive(&["a", "b", "a"], 7, 1);
    let (id, sound) = ({ start }.store.era().id, files(folder.path()));
    for (path, bytes) in &sound {
        for at in 0..bytes.len() {
            put_back(&sound);
            fs::write(path, [&bytes[..at], &[!bytes[at]], &bytes[at + 1..]].concat()).unwrap();
            let start = Start::on(folder.path());
            assert_eq!(
                (start.store.era().id, start.store.session()),
                (id, b"topics".into()),
                "{path:?} {at}"
            );
            assert_eq!([start.take(0), start.take(1)], [vec![7, 7], vec![7]], "{path:?} {at}");
        }
    }
}

#[test]
fn a_folder_of_48088cfe_is_read_and_loses_only_a_damaged_message() {
    let recorded =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../tidewatch/tests/fixtures/subscription-48088cfe");
    let (session, mut old) = (fs::read(recorded.join("session")).unwrap(), files(&recorded));
    old.retain(|(path, _)| !path.ends_with("session"));
    old.sort();
    let start_on = |old: &[(PathBuf, Vec<u8>)]| {
        let folder = folder();
        fs::write(folder.path().join("session"), &session).unwrap();
        put_back(&Vec::from_iter(
            old.iter().map(|it| (folder.path().join(it.0.file_name().unwrap()), it.1.clone())),
        ));
        let start = Start::on(folder.path());
        assert_eq!(start.store.era().id.to_le_bytes(), session[12..20]);
        [start.take(0), start.take(1)]
    };
    assert_eq!(start_on(&old), [vec![1, 2, 3], vec![]]);
    // As if the three had come together.
    let joined = Vec::from_iter(old.iter().flat_map(|it| it.1.clone()));
    for at in joined.len() / 3..2 * joined.len() / 3 {
        let mut bytes = joined.clone();
        bytes[at] ^= 0xff;
        assert_eq!(start_on(&[(old[0].0.clone(), bytes)]), [vec![1, GAP, 3], vec![GAP]], "{at}");
    }
}

#[test]
fn unknown_devices_take_an_eighth_of_a_small_disk_and_their_newest_messages_stay() {
    let folder = folder();
    let mut start = Start::on(folder.path());
    start.store.pretended_bytes = Some(1 << 20);
    (0..1_000).for_each(|number| start.receive(&["meter"], number, 2_000));
    assert!(start.store.room().free > 850 << 10, "{}", start.store.room().free);
    assert!(fs::read_to_string(folder.path().join(STRAYS)).unwrap().contains("meter\t999 "));
}

#[test]
fn an_absent_gauge_keeps_only_its_own_messages_and_gets_each_once_after_a_kill_in_their_move() {
    let folder = folder();
    let mut start = Start::on(folder.path());
    (0..20).for_each(|number| start.receive(&["b", "b", "a", "b"], number, 1_000));
    start.take(1);
    let before = files(folder.path());
    assert!(start.sorter.confine_absent(&mut start.store, Duration::ZERO).is_empty());
    assert!(files(folder.path()).iter().map(|it| it.1.len()).sum::<usize>() < 50_000);
    drop(start);
    put_back(&before);
    let start = Start::on(folder.path());
    assert!(start.take(0).into_iter().eq(0..20));
    start.take(1);
    assert_eq!(files(folder.path()).len(), 2);
}

#[test]
fn an_absent_gauge_leaves_room_to_the_others_and_finds_its_newest_messages_behind_a_gap() {
    let folder = folder();
    let (mut start, mut losers) = (Start::on(folder.path()), Vec::new());
    start.store.pretended_bytes = Some(1 << 20);
    for number in 0..1_000 {
        start.receive(&["a", "b"], number, 1_000);
        assert_eq!(start.take(1), [number]);
        losers.extend(start.sorter.confine_absent(&mut start.store, Duration::ZERO));
        assert!(start.store.room().free > 400 << 10, "after {number}");
    }
    assert_eq!(losers, ["a"]);
    drop(start);
    let start = Start::on(folder.path());
    let mut numbers = start.take(0);
    // Dropped messages come back if their file has stayed for later ones.
    let kept = numbers.split_off(numbers.iter().rposition(|&it| it == GAP).unwrap() + 1);
    assert!(kept.len() > 100 && kept.iter().copied().eq(1_000 - kept.len() as i32..1_000), "{kept:?}");
    assert!(!start.take(1).contains(&GAP));
}

/// Gives `a` more than its share while its gauge is running and stores nothing.
async fn hold_up_a_running_gauge(folder: &Path) -> Start {
    let (mut start, (outlet, mut deliveries, _stop)) = (Start::on(folder), Outlet::new());
    tokio::spawn(start.mailboxes[0].clone().deliver(crate::Declaration::default(), Saved::default(), outlet));
    deliveries.recv().await.unwrap();
    start.store.pretended_bytes = Some(1 << 20);
    for number in 0..300 {
        start.receive(&["a"], number, 1_000);
        start.sorter.confine_absent(&mut start.store, Duration::ZERO);
    }
    start
}

#[tokio::test]
async fn a_running_gauge_that_is_held_up_loses_no_message() {
    let folder = folder();
    assert!(hold_up_a_running_gauge(folder.path()).await.take(0).into_iter().eq(0..300));
}

#[tokio::test]
#[should_panic(expected = "the others have no room")]
async fn known_issue_a_running_gauge_that_never_catches_up_fills_the_disk() {
    let folder = folder();
    assert!(hold_up_a_running_gauge(folder.path()).await.store.room().free > 0, "the others have no room");
}

#[test]
#[should_panic(expected = "both copies were in that file")]
fn known_issue_a_file_of_messages_that_is_emptied_loses_them() {
    let folder = folder();
    Start::on(folder.path()).receive(&["a"], 7, 1);
    let (path, _) = files(folder.path()).into_iter().min().unwrap();
    fs::write(path, []).unwrap();
    assert_eq!(Start::on(folder.path()).take(0), [7], "both copies were in that file");
}

#[test]
fn a_revoked_gauge_is_absent_from_its_start() {
    let folder = folder();
    let mut start = Start::on(folder.path());
    start.receive(&["a"], 7, 1);
    let is_absent = |is_revoked| {
        start.mailboxes[0].note_revoked(is_revoked);
        start.mailboxes[0].is_absent(Duration::MAX)
    };
    assert_eq!([true, false].map(is_absent), [true, false]);
}
