//! What a reading costs under a sum over an hour, by how it is dated: `cargo run --release -p tidewatch-rules --example cost`.

use std::error::Error;
use std::io::Write;
use std::time::Instant;

use rand::prelude::*;
use tidewatch_proof::{Kind, LogTime, Measurement, Payload, Reading, SensorId, Valley};
use tidewatch_rules::{Record, Rules, Watch};

const RULES: &str =
    "sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'rain'\ntake = 'sum'\nwindow = '1h'\nabove = 30";
const READINGS: u64 = 200_000;

fn main() -> Result<(), Box<dyn Error>> {
    let rule = Rules::from_toml(RULES, &Valley::new([1; 32], 4, 4)?.roster)?.rules.remove(0);
    for (name, spread_ms) in [("in order", 0), ("within 2 h", 7_200_000), ("within a year", 1 << 35)] {
        let (mut watch, mut rng, start) = (Watch::new(rule.clone(), 0), rand::rng(), Instant::now());
        for index in 0..READINGS {
            let second = 1_800_000_000 + 2 * index;
            let time_ms = 1_000 * second + spread_ms - rng.random_range(0..=2 * spread_ms);
            let measurements =
                vec![Measurement { kind: Kind::RAIN, exponent: -3, value: rng.random_range(0..34) }];
            let payload =
                &Payload::Reading(Reading { sensor: SensorId(0), number: 1, time_ms, measurements });
            watch.take(Record { index, logged: LogTime::new(0, second).unwrap_or_default(), payload });
        }
        let (each, changes) = (start.elapsed() / READINGS as u32, watch.standing().changes);
        writeln!(std::io::stdout(), "{name}: {each:?} a reading, {changes} documents")?;
    }
    Ok(())
}
