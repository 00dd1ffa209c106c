//! `tidewatch audit` on folders. The tests hold every key, so they can seal what no valley would.
#![cfg(test)]

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use tempfile::TempDir;
use tidewatch_proof::{
    Entry, Head, Kind, LogState, Mark, Measurement, NodeId, Payload, Reading, Receipt, Seal, SensorId, Valley,
};
use tidewatch_protocol::Log;
use tidewatch_store::{FolderDisk, Owner, Store};

const SENSORS: u64 = 5;

struct Bench {
    valley: Valley,
    root: TempDir,
    /// A sound log.
    entries: Vec<Entry>,
}

impl Bench {
    fn new() -> Self {
        let closed = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let valley = Valley::with([3; 32], 4, SENSORS as usize, |file| {
            file.nodes[0].http = format!("http://{closed}")
        });
        let mut bench =
            Self { valley: valley.unwrap(), root: tempfile::tempdir().unwrap(), entries: Vec::new() };
        fs::write(bench.root.path().join("roster.toml"), bench.valley.roster.to_toml()).unwrap();
        bench.entries = (0..1300).map(|index| bench.entry(index, 0)).collect();
        bench
    }

    fn entry(&self, index: u64, value: i32) -> Entry {
        let (sensor, number) = (SensorId((index % SENSORS) as u32), index / SENSORS + 1);
        let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: -3, value }];
        let payload = Payload::Reading(Reading { sensor, number, time_ms: index, measurements });
        self.valley.sensors[sensor.index()].sign(&self.valley.roster.params().network, &payload).unwrap()
    }

    fn folder(&self, name: &str, entries: &[Entry]) {
        self.folder_with(name, entries, entries, |_| {});
    }

    /// Stores `entries`, under a seal that was made for `sealed` and then given to `doctor`.
    fn folder_with(&self, name: &str, entries: &[Entry], sealed: &[Entry], doctor: impl Fn(&mut Seal)) {
        let disk = FolderDisk::open(&self.root.path().join(name)).unwrap();
        let mut store = Store::create(disk, Owner::of(&self.valley.roster, NodeId(0))).unwrap();
        let (under, beyond) = entries.split_at(sealed.len());
        store.append(under, &leaves(sealed)).unwrap();
        let mut seal =
            self.valley.seal(Head { round: 9, size: sealed.len() as u64, root: store.frontier().root() });
        doctor(&mut seal);
        store.publish(seal).unwrap();
        store.append(beyond, &leaves(beyond)).unwrap();
        store.begin_checkpoint().unwrap();
    }

    fn flip(&self, file: &str) {
        let path = self.root.path().join(file);
        let mut bytes = fs::read(&path).unwrap();
        bytes[100] ^= 1;
        fs::write(path, bytes).unwrap();
    }

    #[track_caller]
    fn expect(&self, arguments: &str, success: bool, words: &str) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewatch"));
        command.current_dir(&self.root).args(["audit", "--roster", "roster.toml"]).args(arguments.split(' '));
        let output = command.output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.success() == success && text.contains(words), "{text}");
    }
}

fn leaves(entries: &[Entry]) -> Vec<[u8; 32]> {
    entries.iter().map(Entry::leaf).collect()
}

#[test]
fn prefixes_of_one_log_pass() {
    let bench = Bench::new();
    bench.folder("empty", &[]);
    bench.folder("short", &bench.entries[..512]);
    bench.folder("long", &bench.entries);
    bench.folder_with("catching-up", &bench.entries, &bench.entries[..7], |_| {});
    bench.folder("as-long", &bench.entries);
    bench.expect("short empty long catching-up as-long", true, "All 5 copies are prefixes of one log");
    bench.expect("long --json", true, r#""size":1300"#);
}

#[test]
fn a_forgery_fails_even_under_a_valid_seal_or_beyond_one() {
    let bench = Bench::new();
    let mut entries = bench.entries.clone();
    entries[900] = Entry::new(&entries[900], entries[901].signature()).unwrap();
    bench.folder("sound", &bench.entries[..800]);
    bench.folder("sealed", &entries);
    bench.folder_with("beyond", &entries, &entries[..800], |_| {});
    bench.expect("sealed", false, "entry 900 is not signed by its sensor");
    bench.expect("sound beyond", false, "beyond: FAILED: entry 900 is not signed");
}

#[test]
fn a_sensor_out_of_order_fails() {
    let mut bench = Bench::new();
    bench.entries.swap(600, 605);
    bench.folder("swapped", &bench.entries);
    bench.expect("swapped", false, "entry 600 is out of order: the last number of sensor 0 was 120");
}

#[test]
fn a_fork_fails_though_each_side_is_sound() {
    let bench = Bench::new();
    let mut other = bench.entries[..700].to_vec();
    other[3] = bench.entry(3, 1);
    bench.folder("one", &bench.entries);
    bench.folder("other", &other);
    bench.folder_with("swapped", &other, &bench.entries[..700], |_| {});
    bench.expect("other", true, "other: sound, 700 entries");
    bench.expect(
        "other one",
        false,
        "one: FAILED: FORK: its first 700 entries are not those that other holds",
    );
    bench.expect("one swapped", false, "swapped: FAILED: its entries do not lead to the root");
}

/// A node that lost power just after it gave a receipt has forgotten the seal, and so follows a fork in silence.
#[test]
fn a_kept_receipt_shows_a_fork_or_a_loss_that_no_node_remembers() {
    let bench = Bench::new();
    let entry = bench.entries[0].clone();
    let seal = bench.valley.seal(Head { round: 1, size: 1, root: entry.leaf() });
    let receipt = serde_json::to_string(&Receipt { entry, index: 0, path: Vec::new(), seal }).unwrap();
    fs::write(bench.root.path().join("kept"), receipt).unwrap();
    bench.folder("true", &bench.entries);
    bench.folder("rival", &bench.entries[1..5]);
    bench.folder("empty", &[]);
    bench.expect("true empty --receipt kept", true, "prefixes of one log");
    bench.expect("rival --receipt kept", false, "FORK");
    bench.expect("empty --receipt kept", false, "no copy has the 1 entries");
    bench.expect("true --receipt roster.toml", false, "roster.toml");
}

#[test]
fn a_mark_that_does_not_fit_its_entries_fails_even_under_a_valid_seal() {
    let mut bench = Bench::new();
    LogState::default().end_round(0, &mut bench.entries, Mark { round: 9, ..Mark::default() }, &[0; 32]);
    bench.folder("true", &bench.entries);
    bench.expect("true", true, "1302 entries sealed by round 9, 1300 readings");
    bench.entries.swap(1, 2);
    bench.folder("swapped", &bench.entries);
    bench.expect("swapped", false, "the mark at 1301 does not fit");
}

#[test]
fn a_false_seal_fails() {
    let bench = Bench::new();
    bench.folder_with("node", &bench.entries, &bench.entries, |seal| seal.head.round += 1);
    bench.expect("node", false, "its seal is not signed by a quorum");
}

#[test]
fn damage_and_absence_fail() {
    let bench = Bench::new();
    bench.folder("node", &bench.entries);
    bench.flip("node/log-000000.index");
    bench.expect("node", false, "1 cells of its index are damaged");
    bench.flip("node/log-000000.entries");
    bench.expect("node", false, "entries 0 to 511 are damaged");
    bench.expect(".", false, "not a node's data folder");
    bench.expect("--node 0", false, "node 0: FAILED: it could not be read");
    bench.expect("--node 4", false, "the roster has no node 4");
}
