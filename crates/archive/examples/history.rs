//! Writes a made-up history for a valley that `tidewatch init` has laid out, for `benchmarks/archives.py`.
//!
//! Usage: history VALLEY ENTRIES START ARCHIVE, where START is the log's first second. Each gauge reports a level that
//! wanders, about every 2 s, and there are five rounds a second.

use std::error::Error;
use std::path::Path;
use std::time::Instant;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_archive::{Archive, Copier, MadeUpLog, Place, SEGMENT_ENTRIES, Source};
use tidewatch_proof::{NodeSecret, Roster, SensorId, SensorSecret, Valley, secret_file};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [folder, entries, start, archive] = &arguments[..] else {
        return Err("see the usage in its source".into());
    };
    let (valley, mut random) = (valley(folder.as_ref())?, ChaCha8Rng::seed_from_u64(1));
    let mut log = MadeUpLog::new(valley, start.parse()?);
    let mut now_ms = 1000 * log.seconds;
    let gauge = |_| (now_ms + random.random_range(0..2000), random.random_range(300..3000));
    let mut gauges: Vec<(u64, i32)> = log.valley.sensors.iter().map(gauge).collect();
    while log.size() < entries.parse()? {
        now_ms += 200;
        let mut readings = Vec::new();
        for (id, (due_ms, level)) in (0..).zip(&mut gauges).filter(|(_, (due_ms, _))| *due_ms < now_ms) {
            readings.push((SensorId(id), *due_ms, *level));
            *due_ms += random.random_range(1980..2020);
            *level += random.random_range(-4..=4);
        }
        log.seconds = now_ms / 5000 * 5;
        log.log(&readings);
    }
    let (place, began) = (Place::Folder(archive.into()), Instant::now());
    let mut copier =
        Copier::resume(Archive::open_or_create(&place, log.roster(), SEGMENT_ENTRIES).await?).await?;
    while !copier.copy_towards(&log, log.size()).await? {}
    println!("{} entries copied from memory in {:.2} s", log.size(), began.elapsed().as_secs_f64());
    Ok(())
}

fn valley(folder: &Path) -> Result<Valley, Box<dyn Error>> {
    let roster = Roster::load(&folder.join("roster.toml"))?;
    let seed = |name: String| secret_file::read(&folder.join(name));
    let nodes =
        (0..roster.nodes().len()).map(|id| seed(format!("node-{id}/node.key")).map(NodeSecret::from_seed));
    let sensors =
        (0..roster.sensors().len()).map(|id| seed(format!("sensors/{id}.key")).map(SensorSecret::from_seed));
    let (nodes, sensors) = (nodes.collect::<Result<_, _>>()?, sensors.collect::<Result<_, _>>()?);
    Ok(Valley { roster, nodes, sensors, holders: Vec::new() })
}
