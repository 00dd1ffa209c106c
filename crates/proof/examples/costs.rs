//! Prints what each signature and proof costs on one core, in a valley of 1,000 nodes and 4,000 sensors.
//!
//! Run it with `cargo run --release -p tidewatch-proof --example costs`.

use std::hint::black_box;
use std::time::Instant;

use tidewatch_proof::{
    Entry, NodeId, Payload, Reading, Result, Roster, SensorId, Signers, Valley, VoteSignature, merkle,
};

const NODES: usize = 1000;
const SENSORS: usize = 4000;
const READINGS_A_SECOND: f64 = 2200.0;

fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let valley = Valley::new([7; 32], NODES, SENSORS)?;
    println!("{:<52}{:>12}{:>12}", "microseconds", "best", "median");
    readings(&valley)?;
    votes(&valley);

    let folder = tempfile::tempdir()?;
    let (path, memo) = (folder.path().join("roster.toml"), folder.path().join("memo"));
    std::fs::write(&path, valley.roster.to_toml())?;
    time("load the roster, checking every key", 3, 1, || Roster::load(&path).is_ok());
    time("load the roster, checked before", 9, 1, || Roster::load_remembering(&path, &memo).is_ok());
    Ok(())
}

fn readings(valley: &Valley) -> Result<()> {
    let (roster, network) = (&valley.roster, valley.roster.params().network);
    let measurements = vec!["level=1.250".parse()?, "rain=0.2".parse()?];
    let sign = |sensor: usize, number| {
        let measurements = measurements.clone();
        let reading = Reading { sensor: SensorId(sensor as u32), number, time_ms: 0, measurements };
        valley.sensors[sensor].sign(&network, &Payload::Reading(reading))
    };
    let entries: Vec<Entry> = (0..SENSORS).map(|sensor| sign(sensor, 1)).collect::<Result<_>>()?;
    let run: Vec<Entry> = (1..=180).map(|number| sign(0, number)).collect::<Result<_>>()?;

    time("sign a reading", 999, 1, || sign(0, 1).is_ok());
    let mut in_batches = |size: usize| {
        // Fresh sensors each time, as in a real valley, so that their keys are not all in cache.
        let mut batches = entries.chunks_exact(size).cycle();
        let name = format!("check a reading, in a batch of {size}");
        time(&name, 299, size, || batches.next().is_some_and(|batch| roster.check_entries(batch)))
    };
    let [.., usual, _] = [1, 2, 4, 8, 32, 90, 180, 540].map(&mut in_batches);
    time("check a reading, in a run of 180 by one sensor", 299, run.len(), || roster.check_entries(&run));
    let [best, median] = usual.map(|each| each * READINGS_A_SECOND);
    println!("{:<52}{best:>12.1}{median:>12.1}", "check 2,200 readings, in batches of 180");
    time("hash a reading into the tree", 99, entries.len(), || {
        let mut frontier = merkle::Frontier::default();
        entries.iter().for_each(|entry| frontier.push(entry.leaf()));
        frontier.root() != [0; 32]
    });
    Ok(())
}

fn votes(valley: &Valley) {
    let message = valley.roster.params().message("example", b"a vote");
    let votes: Vec<_> = valley.nodes.iter().map(|node| node.sign_vote(&message)).collect();
    let mut messages = (0u32..).map(|round| valley.roster.params().message("example", &round.to_le_bytes()));
    time("sign a vote", 999, 1, || {
        messages.next().is_some_and(|it| valley.nodes[0].sign_vote(&it) != votes[0])
    });
    time("add a vote, in a sum of 32", 299, 32, || VoteSignature::sum(&votes[..32]).is_some());
    // Each certificate has its own signers, drawn from the nodes that are up. Its message is hashed already,
    // as it is for a node that has voted.
    for (count, up) in [(1, 32), (32, 1000), (667, 1000), (667, 750), (667, 667)] {
        let draw = |seed: u8| {
            let mut nodes: Vec<_> = (0..up).map(NodeId).collect();
            nodes.sort_by_cached_key(|node| merkle::leaf_hash(format!("{seed} {node}").as_bytes()));
            let signers = Signers::of(NODES, nodes.into_iter().take(count));
            let sum =
                VoteSignature::sum(&signers.iter().map(|node| votes[node.index()]).collect::<Vec<_>>())?;
            Some((signers, sum))
        };
        let sums: Vec<_> = (0..16).filter_map(draw).collect();
        let mut sums = sums.iter().cycle();
        let check =
            || sums.next().is_some_and(|(signers, sum)| valley.roster.check_votes(signers, &message, sum));
        time(&format!("check a sum of {count} votes, from {up} nodes"), 299, 1, check);
    }
    time("derive a link's secret", 999, 1, || {
        valley.nodes[0].shared_secret(&valley.roster.nodes()[1].keys) != [0; 32]
    });
}

/// Prints and returns the best and median time for one of the `items` that `work` handles.
fn time(name: &str, runs: usize, items: usize, mut work: impl FnMut() -> bool) -> [f64; 2] {
    let timed = (0..runs).map(|_| {
        let start = Instant::now();
        assert!(black_box(work()), "{name} failed");
        start.elapsed().as_secs_f64() * 1e6 / items as f64
    });
    let mut times: Vec<_> = timed.collect();
    times.sort_by(f64::total_cmp);
    let [best, median] = [times[0], times[runs / 2]];
    println!("{name:<52}{best:>12.1}{median:>12.1}");
    [best, median]
}
