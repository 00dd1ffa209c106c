//! Measures what a store costs on a real disk, with the load of a node in the full valley.
//!
//! `cargo run --release -p tidewatch-store --example disk_costs -- EMPTY_FOLDER [MILLIONS_OF_ENTRIES]`

use std::error::Error;
use std::path::Path;
use std::time::Instant;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::{
    Entry, Head, Kind, Measurement, NodeId, Params, Payload, Reading, Seal, SensorId, Signers, VoteSignature,
};
use tidewatch_protocol::{Journal, Log, is_worth_a_checkpoint};
use tidewatch_store::{FolderDisk, Owner, Store};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const SENSORS: u64 = 4000;
const PARAMS: Params = Params {
    network: [0; 32],
    epoch: 1,
    seated_in: 0,
    restored_at: 0,
    protocol: Params::PROTOCOL,
    nodes: 1000,
    sensors: SENSORS as usize,
    lanes: 3,
    pace_ms: 250,
    allowance: 0,
};
/// A round is a quarter of a second at 2,000 readings a second.
const ROUND_ENTRIES: u64 = 500;
const SAMPLES: u32 = 300;

fn main() -> Result {
    let mut arguments = std::env::args().skip(1);
    let folder = arguments.next().ok_or("give an empty folder")?;
    let millions: f64 = arguments.next().map_or(Ok(1.0), |text| text.parse())?;
    let rounds = (millions * 1e6) as u64 / ROUND_ENTRIES;

    let mut store =
        Store::create(FolderDisk::open(Path::new(&folder))?, Owner::numbered(&PARAMS, NodeId(0)))?;
    let before = proc_figure("io", "write_bytes")?;
    (1..=rounds).try_for_each(|round| run_round(&mut store, round))?;
    store.begin_checkpoint()?;
    let (health, size) = (store.reader().health(), store.frontier().size());
    let per_byte = |bytes: u64| bytes as f64 / health.logged_bytes as f64;
    println!("{size} entries of {} bytes", health.logged_bytes / size);
    println!("syncs a round: {:.2}", health.syncs as f64 / rounds as f64);
    println!("for each byte logged, written by the store: {:.2}", per_byte(health.written_bytes));
    println!("  by the kernel: {:.2}", per_byte(proc_figure("io", "write_bytes")? - before));
    let sizes = std::fs::read_dir(&folder)?.map(|file| Ok(file?.metadata()?.len()));
    println!("  kept: {:.3}", per_byte(sizes.sum::<Result<u64>>()?));
    println!("peak memory of this process: {} kB", proc_figure("status", "VmHWM")?);
    time_reads(&store)?;

    drop(store);
    let start = Instant::now();
    Store::open(FolderDisk::open(Path::new(&folder))?, Owner::numbered(&PARAMS, NodeId(0)))?;
    println!("start-up: {:.1?}", start.elapsed());
    Ok(())
}

/// Journals three vertices and three votes, with a sync for each vote, and then logs the round.
fn run_round(store: &mut Store, round: u64) -> Result {
    let start = store.frontier().size();
    let entries = (start..start + ROUND_ENTRIES).map(entry).collect::<Result<Vec<_>>>()?;
    for vertex in entries.chunks(entries.len().div_ceil(3)) {
        store.record(round, &borsh::to_vec(vertex)?)?;
    }
    for _ in 0..3 {
        store.record(round, &[0; 300])?;
        store.begin_sync()?;
    }
    store.append(&entries, &entries.iter().map(Entry::leaf).collect::<Vec<_>>())?;
    let head = Head { round, size: store.frontier().size(), root: store.frontier().root() };
    store.publish(Seal { head, signers: Signers::new(PARAMS.nodes), signature: VoteSignature([0; 48]) })?;
    let spacing = (1..=round).find(|&rounds| is_worth_a_checkpoint(&PARAMS, rounds, rounds * ROUND_ENTRIES));
    if spacing.is_some_and(|rounds| round.is_multiple_of(rounds)) {
        store.begin_checkpoint()?;
        store.prune(round)?;
    }
    Ok(())
}

/// The store checks no signatures, so these entries have none.
fn entry(index: u64) -> Result<Entry> {
    let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: -3, value: index as i32 }; 2];
    let (sensor, number) = origin(index);
    Ok(Entry::new(&Payload::Reading(Reading { sensor, number, time_ms: index / 2, measurements }), [1; 64])?)
}

fn origin(index: u64) -> (SensorId, u64) {
    (SensorId((index % SENSORS) as u32), index / SENSORS + 1)
}

fn time_reads(store: &Store) -> Result {
    let reader = store.reader();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let size = reader.size();
    let mut time = |what: &str, newest: u64, read: &dyn Fn(u64) -> Result| -> Result {
        let start = Instant::now();
        (0..SAMPLES).try_for_each(|_| read(random.random_range(size.saturating_sub(newest)..size)))?;
        println!("{what}: {:.1?}", start.elapsed() / SAMPLES);
        Ok(())
    };
    for (age, newest) in [("last 2 s", 4000), ("any age", size)] {
        time(&format!("receipt, {age}"), newest, &|index| Ok(reader.receipt(index).map(drop)?))?;
        time(&format!("find, {age}"), newest, &|index| {
            let (sensor, number) = origin(index);
            assert_eq!(reader.find(sensor, number)?, Some(index));
            Ok(())
        })?;
    }
    time("a sensor's last 100 entries", size, &|index| {
        Ok(reader.recent(origin(index).0, u64::MAX, 100).map(drop)?)
    })?;
    time("scrub step", size, &|_| {
        reader.scrub();
        Ok(())
    })
}

fn proc_figure(file: &str, name: &str) -> Result<u64> {
    let text = std::fs::read_to_string(format!("/proc/self/{file}"))?;
    let figure = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().nth(1));
    Ok(figure.ok_or("the kernel does not give that figure")?.parse()?)
}
