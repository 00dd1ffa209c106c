//! Lays out a valley of four nodes whose log has hours of 4,000 gauges, up to now, for `benchmarks/history.py`.
//!
//! Usage: `long_log FOLDER PORT HOURS [SECONDS]`. Each gauge reports so often, or every 2 s, and that takes eight rounds. Gauge 7 sends
//! every hundredth reading dated an hour back. Signing takes most of the time, so only the first 16 gauges do it.

use std::error::Error;
use std::path::Path;
use std::time::UNIX_EPOCH;

use tidewatch_node::Layout;
use tidewatch_proof::{
    Entry, Head, Kind, LogState, LogTime, Mark, Measurement, Payload, Reading, SensorId, Valley,
};
use tidewatch_protocol::Log;
use tidewatch_store::{FolderDisk, Owner, Store};

type Result = std::result::Result<(), Box<dyn Error + Send + Sync>>;

const SENSORS: u64 = 4_000;
const PERIOD_ROUNDS: u64 = 8;

fn main() -> Result {
    let [folder, port, hours, period @ ..] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        return Err("see the usage in its source".into());
    };
    let round_ms = 1_000 * period.first().map_or(Ok(2), |it| it.parse::<u64>())? / PERIOD_ROUNDS;
    let (folder, port, rounds) =
        (&std::path::absolute(folder)?, port.parse()?, hours.parse::<u64>()? * 3_600_000 / round_ms);
    let valley = &Valley::with([1; 32], 4, SENSORS as usize, |file| {
        for (node, port) in file.nodes.iter_mut().zip(port..) {
            node.udp = ([127, 0, 0, 1], port).into();
            node.http = format!("http://{}", node.udp);
        }
    })?;
    Layout::new(folder).write_valley(valley)?;
    let start_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64 - rounds * round_ms;
    std::thread::scope(|scope| {
        let threads = [0, 1, 2, 3]
            .map(|node| scope.spawn(move || fill(valley, folder, node, [start_ms, round_ms], rounds)));
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })?;
    println!("{start_ms}");
    Ok(())
}

fn fill(valley: &Valley, folder: &Path, node: usize, [start_ms, round_ms]: [u64; 2], rounds: u64) -> Result {
    let data = folder.join(format!("node-{node}/data"));
    // All nodes write the same bytes, so they can share these files, which take 16 GB for a day.
    for name in (0..=rounds / 30_000).map(|volume| format!("log-{volume:06}.entries")) {
        std::os::unix::fs::symlink(folder.join(&name), data.join(name))?;
    }
    let owner = Owner::with_keys(&valley.roster, &valley.nodes[node].public());
    let (mut store, _) = Store::open(FolderDisk::open(&data)?, owner)?;
    let (network, mut state) = (valley.roster.params().network, LogState::default());
    for round in 1..=rounds {
        let (now_ms, number) = (start_ms + round * round_ms, round.div_ceil(PERIOD_ROUNDS));
        let entry = |id: u64| {
            let time_ms = now_ms - if id == 7 && number.is_multiple_of(100) { 3_600_000 } else { 0 };
            let measurements =
                vec![Measurement { kind: Kind::LEVEL, exponent: -3, value: (number % 4001) as i32 }];
            let payload =
                Payload::Reading(Reading { sensor: SensorId(id as u32), number, time_ms, measurements });
            if id < 16 {
                valley.sensors[id as usize].sign(&network, &payload)
            } else {
                Entry::new(&payload, [1; 64])
            }
        };
        let due = (round % PERIOD_ROUNDS..SENSORS).step_by(PERIOD_ROUNDS as usize);
        let (mut entries, time) =
            (due.map(entry).collect::<tidewatch_proof::Result<_>>()?, LogTime::from_bits(now_ms / 5000 * 5));
        let mark = Mark { round, time, dated: round - 1, roster: network, ..Mark::default() };
        state.end_round(store.frontier().size(), &mut entries, mark, &network);
        store.append_round(&entries, &Vec::from_iter(entries.iter().map(Entry::leaf)), state.clone())?;
    }
    store.publish(valley.seal(Head {
        round: rounds,
        size: store.frontier().size(),
        root: store.frontier().root(),
    }))?;
    store.begin_checkpoint()?;
    Ok(())
}
