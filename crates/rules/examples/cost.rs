//! What a sum over an hour costs: `cargo run --release -p tidewatch-rules --example cost`.
//!
//! It prints the time of a reading by how it is dated, and the memory of a rule over 4,000 gauges with full windows.

use std::error::Error;
use std::io::Write;
use std::time::Instant;

use rand::prelude::*;
use tidewatch_proof::{Kind, LogTime, Measurement, Payload, Reading, SensorId, Valley};
use tidewatch_rules::{Record, Rules, Watch};

const RULES: &str =
    "sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'rain'\ntake = 'sum'\nwindow = '1h'\nabove = 30";

fn main() -> Result<(), Box<dyn Error>> {
    for (name, gauges, (count, period_s), spread_ms) in [
        ("in order", 1, (200_000, 2), 0),
        ("within 2 h", 1, (200_000, 2), 7_200_000),
        ("within a year", 1, (200_000, 2), 1 << 35),
        ("4,000 gauges in order", 4_000, (1_100, 20), 0),
        ("4,000 gauges within 2 h", 4_000, (1_100, 20), 7_200_000),
    ] {
        let rule =
            Rules::from_toml(RULES, &Valley::new([1; 32], 4, gauges as usize)?.roster)?.rules.remove(0);
        let (mut watch, mut rng, start) = (Watch::new(rule, 0), rand::rng(), Instant::now());
        for index in 0..count * gauges {
            let (sensor, second) =
                (SensorId((index % gauges) as u32), 1_800_000_000 + period_s * (index / gauges));
            let time_ms = 1_000 * second + spread_ms - rng.random_range(0..=2 * spread_ms);
            let measurements =
                vec![Measurement { kind: Kind::RAIN, exponent: -3, value: rng.random_range(0..34) }];
            let payload = &Payload::Reading(Reading { sensor, number: 1, time_ms, measurements });
            watch.take(Record { index, logged: LogTime::new(0, second).unwrap_or_default(), payload });
        }
        let (each, start) = (start.elapsed() / (count * gauges) as u32, Instant::now());
        let (copy, pause) = (watch.clone(), start.elapsed());
        copy.snapshot(&mut std::io::sink())?;
        let status = std::fs::read_to_string("/proc/self/status")?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
        writeln!(
            std::io::stdout(),
            "{name}: {each:?} a reading, {pause:?} to copy for the cache, {peak} at most"
        )?;
    }
    Ok(())
}
