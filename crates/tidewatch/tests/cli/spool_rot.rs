//! One file of a stopped gauge's spool is damaged or removed, while rows wait in it.

use std::fs;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewatch_proof::{Payload, SensorId};

use crate::gauges::{counted, timed, timed_lines};
use crate::harness::{Site, eventually};

const GAUGES: u32 = 32;
const WAITING: usize = 40;
const SECTOR_BYTES: usize = 512;

/// Returns how many rows it has given to the gauge, and what it has done to the spool.
fn trial(site: &Site, sensor: u32) -> (usize, String) {
    let (mut dice, spool) = (StdRng::seed_from_u64(sensor.into()), format!("spool-{sensor}"));
    let (words, saved) =
        (format!("gauge --key sensors/{sensor}.key --spool {spool}"), [0, 3, 30][sensor as usize % 3]);
    if saved > 0 {
        site.run(&words, &timed_lines(1..=saved));
    }
    let mut gauge = site.spawn(&format!("{words} --roster no-link.toml"));
    (saved + 1..=saved + WAITING).for_each(|level| gauge.type_line(&timed(level)));
    let backlog = || site.output(&format!("backlog {spool}"), "").stdout;
    eventually(
        || format!("{:#?}", gauge.lines()),
        || backlog().starts_with(format!("{WAITING} waiting").as_bytes()).then_some(()),
    );
    gauge.terminate();

    let last_used = |bytes: &[u8]| bytes.iter().rposition(|&byte| byte != 0);
    let paths = fs::read_dir(site.path(&spool)).expect("it is there").map(|it| it.expect("a file").path());
    let mut paths = Vec::from_iter(paths.filter(|it| fs::read(it).is_ok_and(|it| last_used(&it).is_some())));
    paths.sort();
    let path = &paths[sensor as usize / 4 % paths.len()];
    let mut bytes = fs::read(path).expect("it is there");
    let at = dice.random_range(0..=last_used(&bytes).expect("it is used"));
    let how = ["changed", "zeroed", "cut", "removed"][sensor as usize % 4];
    match how {
        "changed" => bytes[at] ^= 1 << dice.random_range(0..8),
        "zeroed" => bytes.chunks_mut(SECTOR_BYTES).nth(at / SECTOR_BYTES).expect("a sector").fill(0),
        _ => bytes.truncate(at),
    }
    if how == "removed" { fs::remove_file(path) } else { fs::write(path, bytes) }.expect("it is there");
    let count = saved + WAITING + 5;
    let output = site.output(&words, &timed_lines(count - 4..=count));
    let about = format!("{} {how} at {at}: {}", path.display(), String::from_utf8_lossy(&output.stderr));
    assert!(matches!(output.status.code(), Some(0 | 1)), "{about}");
    (count, about)
}

#[test]
fn damage_to_any_one_file_of_a_spool_costs_no_row_and_doubles_none() {
    let mut site = Site::with_sensors(4, GAUGES as usize + 1);
    site.start_all();
    site.write("no-link.toml", &site.read("roster.toml").replace("http://127.0.0.1:", "http://127.0.0.77:"));
    let trials = Vec::from_iter((0..GAUGES).map(|sensor| trial(&site, sensor)));
    let last = site.submit(GAUGES, "level=1")["index"].as_u64();
    let has_all = |log: &Vec<(u64, _)>| log.last().map(|(index, _)| *index) >= last;
    let log = eventually(|| "the last reading".into(), || Some(site.readings(1)).filter(has_all));
    for (sensor, (count, about)) in (0..).zip(trials) {
        let own =
            log.iter().filter(|(_, it)| it.sensor() == SensorId(sensor)).flat_map(|(_, it)| it.payloads());
        let show = |payload| match payload {
            Payload::Reading(reading) => reading.measurements[0].decimal(),
            _ => "gap".into(),
        };
        assert_eq!(Vec::from_iter(own.map(show)), counted(count), "{about}");
    }
}
