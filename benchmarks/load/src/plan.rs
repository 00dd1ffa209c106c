//! What each gauge hands in, and when. It is signed beforehand, so that signing does not limit the load.

use std::thread;
use std::time::SystemTime;

use anyhow::{Result, anyhow};
use tidewatch_proof::{Entry, Kind, Measurement, Payload, Reading, SensorId, Valley};

use crate::{AFTERMATH_S, Options};

/// The calm before the surge.
pub(crate) const WARM_UP_S: f64 = 3.0;
/// How far apart the readings of a backlog were taken.
const BACKLOG_PERIOD_S: f64 = 2.0;

pub(crate) struct Plan {
    /// Each gauge's readings, in order.
    pub(crate) gauges: Vec<Vec<Planned>>,
}

pub(crate) struct Planned {
    /// When it is handed in, in seconds from the run's start. Its wait counts from then.
    pub(crate) due: f64,
    pub(crate) entry: Entry,
}

/// How often a gauge reports, relative to the quietest.
pub(crate) fn weight(options: &Options, gauge: usize) -> f64 {
    match gauge {
        _ if options.even => 1.0,
        _ if gauge < options.gauges / 200 => 10.0,
        _ if gauge < options.gauges / 4 => 2.0,
        _ => 1.0,
    }
}

impl Plan {
    pub(crate) fn sign(options: &Options, rate: f64, valley: &Valley) -> Result<Self> {
        let total: f64 = (0..options.gauges).map(|gauge| weight(options, gauge)).sum();
        let start_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
        let sign = |gauge: usize| -> Result<Vec<Planned>> {
            let held = if gauge < options.holders { options.backlog } else { 0 };
            let old = (0..held).map(|at| (WARM_UP_S, (at as f64 - held as f64) * BACKLOG_PERIOD_S));
            let new = times(options, rate, weight(options, gauge) / total, gauge);
            let new = new.filter(|&due| held == 0 || due >= WARM_UP_S).map(|due| (due, due));
            let planned = old.chain(new).zip(1..).map(|((due, taken), number)| {
                let value =
                    |kind: u8| 1000 + (gauge * 37 % 3000) as i32 + (number * 7 % 23) as i32 * i32::from(kind);
                let measurements =
                    [1, 2].map(|kind| Measurement { kind: Kind(kind), exponent: -3, value: value(kind) });
                let (sensor, time_ms) = (SensorId(gauge as u32), ((start_s + taken) * 1e3) as u64);
                let reading = Reading { sensor, number, time_ms, measurements: measurements.into() };
                let entry = valley.sensors[gauge]
                    .sign(&valley.roster.params().network, &Payload::Reading(reading))?;
                Ok(Planned { due, entry })
            });
            planned.collect()
        };
        let threads = thread::available_parallelism()?.get();
        let mut parts = thread::scope(|scope| {
            let part =
                |first| scope.spawn(move || (first..options.gauges).step_by(threads).map(sign).collect());
            let parts = Vec::from_iter((0..threads).map(part)).into_iter();
            let join = |part: thread::ScopedJoinHandle<Result<Vec<_>>>| {
                Ok(part.join().map_err(|_| anyhow!("a signer panicked"))??.into_iter())
            };
            parts.map(join).collect::<Result<Vec<_>>>()
        })?;
        Ok(Self { gauges: (0..options.gauges).filter_map(|gauge| parts[gauge % threads].next()).collect() })
    }
}

/// When a gauge reports that has this share of the load. The golden ratio spreads the gauges' phases evenly.
fn times(options: &Options, rate: f64, share: f64, gauge: usize) -> impl Iterator<Item = f64> {
    let (calm, seconds) = (options.calm, options.seconds);
    let end = WARM_UP_S + seconds + options.drain + AFTERMATH_S;
    let (before, during) = (calm * WARM_UP_S, rate * seconds);
    let time_of = move |count: f64| match count {
        _ if count < before => count / calm,
        _ if count < before + during => WARM_UP_S + (count - before) / rate,
        _ => WARM_UP_S + seconds + (count - before - during) / calm,
    };
    let phase = (gauge as f64 * 0.618_033_988_7).fract();
    (0..).map(move |turn| time_of((f64::from(turn) + phase) / share)).take_while(move |&due| due < end)
}
