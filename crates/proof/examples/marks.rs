//! Prints what marks cost a node for each reading: both chains, the tree of states and the mark itself.
//!
//! Run it with `cargo run --release -p tidewatch-proof --example marks`.

use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::{Entry, LogState, Mark, Payload, Reading, Result, SensorId};

const READINGS: usize = 200_000;

fn main() -> Result<()> {
    println!("sensors  a round   µs a reading, five runs: ordered; fetched");
    for (sensors, per_round) in
        [(4000, 1), (4000, 40), (4000, 400), (4000, 2000), (40_000, 400), (40_000, 2000)]
    {
        let runs = (0..5).map(|seed| run(sensors, per_round, seed)).collect::<Result<Vec<_>>>()?;
        let [ordered, fetched] = [0, 1].map(|way| {
            let mut costs =
                Vec::from_iter(runs.iter().map(|run| run[way].as_secs_f64() * 1e6 / READINGS as f64));
            costs.sort_by(f64::total_cmp);
            costs
        });
        println!("{sensors:>7}  {per_round:>7}   {ordered:.2?}; {fetched:.2?}");
    }
    Ok(())
}

/// The time of a node that orders each round, and of one that fetches the log. They must come to one root.
fn run(sensors: usize, per_round: usize, seed: u64) -> Result<[Duration; 2]> {
    let (mut random, mut numbers) = (ChaCha8Rng::seed_from_u64(seed), vec![0; sensors]);
    let measurements = vec!["level=1.250".parse()?, "rain=0.2".parse()?];
    let mut reading = |_| {
        // A tenth of the gauges send half of the readings.
        let among = if random.random() { sensors / 10 } else { sensors };
        let id = random.random_range(0..among);
        numbers[id] += 1;
        let (sensor, measurements) = (SensorId(id as u32), measurements.clone());
        Entry::new(
            &Payload::Reading(Reading { sensor, number: numbers[id], time_ms: 0, measurements }),
            [0; 64],
        )
    };
    let (mut ordered, mut log, mut ordering) = (LogState::default(), Vec::new(), Duration::ZERO);
    for round in 1..=(READINGS / per_round) as u64 {
        let mut entries = (0..per_round).map(&mut reading).collect::<Result<Vec<_>>>()?;
        let start = Instant::now();
        ordered.end_round(log.len() as u64, &mut entries, Mark { round, ..Mark::default() }, &[0; 32]);
        ordering += start.elapsed();
        log.extend(entries);
    }
    let (mut fetched, start) = (LogState::default(), Instant::now());
    for (index, piece) in (0..).step_by(512).zip(log.chunks(512)) {
        fetched.extend(index, piece);
    }
    assert_eq!(fetched.sensors.root(), ordered.sensors.root());
    Ok([ordering, start.elapsed()])
}
