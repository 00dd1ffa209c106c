//! `tidewatch gauge` on the spools of earlier releases. `fixtures/record_spools.py` says how each of 0.1.0 was left.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::sync::Arc;

use serde_json::Value;
use tidewatch_client::Http;
use tidewatch_proof::{NodeId, Roster, SensorId};

use crate::bad_disk::{Fault, KILLED, on_bad_disk};
use crate::gauges::{GAUGE, complaints, counted, logged, timed_lines, waiting};
use crate::harness::{Program, Site, eventually};
use crate::upgrades::unpack;

const FIRST_SPOOL: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/spool-01c2cc0.tar.gz");
const BROKER: u32 = 4;
const FIRST_FILE: u32 = 6;
/// The last value that each sensor was given.
const LAST: [usize; 9] = [105, 600, 100, 500, 6, 22, 600, 600, 600];

/// The valley of 0.1.0, running. Its files in shared memory get names that no other test has.
fn released() -> Site {
    let mut site = unpack(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/spools-c020446c.tar.gz"));
    let names = |folder: &str| {
        let all = fs::read_dir(site.path(folder)).expect("it is there").flatten();
        Vec::from_iter(all.filter_map(|file| file.file_name().into_string().ok()))
    };
    for spool in (0..LAST.len()).map(|sensor| format!("spool-{sensor}")) {
        for label in names(&spool).iter().filter(|name| name.starts_with("annex-")) {
            let (old, new) =
                (label.splitn(4, '-').last().expect("a name"), format!("0-0-{}", rand::random::<u64>()));
            let path = site.path(&spool);
            fs::rename(path.join(label), path.join(label.replace(old, &new))).expect("it is there");
            for name in names("shm").iter().filter(|name| name.contains(old)) {
                let bytes = fs::read(site.path("shm").join(name)).expect("it is there");
                let path = format!("/dev/shm/{}", name.replace(old, &new));
                let file = File::options().write(true).create_new(true).mode(0o600).open(path);
                file.and_then(|mut file| file.write_all(&bytes)).expect("room in shared memory");
            }
        }
    }
    for sensor in FIRST_FILE..LAST.len() as u32 {
        move_bookmark(&site, &format!("spool-{sensor}/input"));
    }
    site.start_all();
    site
}

/// Has it name the file where that is now, as of an earlier boot, since its inode is another.
fn move_bookmark(site: &Site, name: &str) {
    let mut bookmark: Value =
        serde_json::from_str(&site.read(name).lines().nth(1).expect("a record")[16..]).expect("JSON");
    bookmark["stream"] = site.path("rows.csv").canonicalize().expect("it is there").to_str().into();
    bookmark["boot"] = "earlier".into();
    let json = bookmark.to_string();
    site.write(name, &format!("\n{}{json}\n", &blake3::hash(json.as_bytes()).to_hex()[..16]));
}

fn gauge(sensor: u32) -> String {
    format!("gauge --key sensors/{sensor}.key --spool spool-{sensor}")
}

/// Runs a sensor's gauge on its file, if it had one, and gives its `last` value. A file's rows have no times, so those
/// that the earlier release had not stored must all be set aside, and it gives the last that was stored.
fn go_on(site: &Site, sensor: u32, last: usize) -> usize {
    let input = File::open(site.path(if sensor >= FIRST_FILE { "rows.csv" } else { "/dev/null" }));
    let mut gauge = Program::spawn_on(&mut on_bad_disk(site, &gauge(sensor)), input.expect("it is there"));
    assert_eq!(
        gauge.exit_code(),
        Some((sensor >= FIRST_FILE).into()),
        "sensor {sensor}: {:#?}",
        gauge.lines()
    );
    let refused = gauge.lines().iter().filter(|line| line.contains("needs its own time")).count();
    assert!(sensor < FIRST_FILE || last - refused > 10 * sensor as usize);
    last - refused
}

/// Gives the sensor one more value. The log must then have each from 1 on, once and under its own number.
/// A gap stands for a file's rows that were set aside.
fn assert_whole(site: &Site, sensor: u32, spool: &str, last: usize) {
    site.run(&format!("gauge --key sensors/{sensor}.key --spool {spool}"), &format!("level={}\n", last + 1));
    let runtime = tokio::runtime::Runtime::new().expect("a runtime");
    let (http, mut next, mut found) =
        (Http::new(Arc::new(Roster::load(&site.path("roster.toml")).expect("a roster"))), 0, Vec::new());
    let read_on = || {
        let entries = runtime.block_on(http.page(NodeId(0), next, 2048)).ok()?.entries;
        next += entries.len() as u64;
        let own =
            entries.iter().flat_map(|entry| entry.readings()).filter(|it| it.sensor == SensorId(sensor));
        found.extend(own.map(|it| (it.number as usize, it.measurements[0].value as usize)));
        found.last().filter(|(_, value)| *value > last).map(drop)
    };
    eventually(|| format!("the last value of sensor {sensor}"), read_on);
    let number = |value| value + usize::from(value > last && sensor >= FIRST_FILE);
    assert_eq!(found, Vec::from_iter((1..=last + 1).map(|value| (number(value), value))), "sensor {sensor}");
    let known =
        ["intake", "lock", "pages-a", "pages-b", "parity", "roster-checked", "seal", "settled", "skipped"];
    for file in fs::read_dir(site.path(spool)).expect("it is there").flatten() {
        assert!(known.iter().any(|name| file.file_name() == *name), "{file:?} is left");
    }
}

fn used_bytes(site: &Site, spool: &str) -> u64 {
    let files = fs::read_dir(site.path(spool)).expect("it is there").flatten();
    files.filter_map(|file| file.metadata().ok()).map(|file| 512 * file.blocks()).sum()
}

#[test]
fn a_spool_of_01c2cc0_opens_with_nothing_lost() {
    assert_opens_whole(FIRST_SPOOL);
}

#[test]
fn a_spool_of_6aa8f6ac_opens_with_nothing_lost() {
    assert_opens_whole(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/spool-6aa8f6ac.tar.gz"));
}

#[test]
fn a_spool_of_197bc41e_opens_with_nothing_lost() {
    assert_opens_whole(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/spool-197bc41e.tar.gz"));
}

/// A running valley with the spools that `fixtures/record-inputs` made, and the command that reads one's input to its end.
fn with_inputs_of_8bd0aed1(name: &str) -> (Site, String) {
    let fixtures = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
    let mut site = unpack(&format!("{fixtures}/spool-197bc41e.tar.gz"));
    site.shell(&format!("tar -xf {fixtures}/inputs-8bd0aed1.tar.gz"));
    site.start_all();
    (site, format!("gauge --key sensors/1.key --spool {name} --growing --file /proc/self/cwd/{name}.csv"))
}

#[test]
fn a_spool_of_8bd0aed1_hands_in_its_files_rows_without_times_and_goes_on_with_dated_ones() {
    let (site, gauge) = with_inputs_of_8bd0aed1("undated");
    site.write("undated.csv", &format!("{}9\n{}", site.read("undated.csv"), timed_lines([4])));
    assert_eq!(complaints(&site, &gauge).matches("needs its own time").count(), 1);
    assert_eq!(logged(&site, 11)[5..], ["1", "2", "3", "gap 4-4", "4", "gap 6-6"]);
}

#[test]
fn a_spool_of_8bd0aed1_hands_in_the_rows_without_times_that_it_had_only_read_from_a_named_pipe() {
    let (site, _) = with_inputs_of_8bd0aed1("piped");
    assert!(site.run("backlog piped", "").starts_with("1 waiting, and 2 in the reserve"));
    site.run("gauge --key sensors/1.key --spool piped", "4\n");
    assert_eq!(logged(&site, 9)[5..], counted(4));
}

#[test]
fn rows_that_8bd0aed1_stored_under_keep_repeats_are_not_doubled_when_their_file_is_read_again() {
    let (site, gauge) = with_inputs_of_8bd0aed1("repeats");
    site.write("repeats.csv", &format!("{}1700000003,3\n", site.read("repeats.csv")));
    site.run(&gauge, "");
    site.write("repeats.csv", &format!("# A new download\n{}1700000004,4\n", site.read("repeats.csv")));
    assert!(complaints(&site, &gauge).contains("no longer knows"));
    assert_eq!(logged(&site, 10)[5..], ["1", "1", "2", "3", "4"]);
}

/// `fixtures/record-import` made it.
#[test]
fn a_spool_of_48088cfe_drains_its_import_and_knows_its_rows_again_under_a_new_offset() {
    let fixtures = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
    let mut site = unpack(&format!("{fixtures}/spool-197bc41e.tar.gz"));
    site.shell(&format!("tar -xf {fixtures}/import-48088cfe.tar.gz"));
    site.start_all();
    let rows = String::from_iter((2..=6).map(|level| format!("170000000{level},{level}\n")));
    site.write("live.csv", &format!("time,level\n{rows}"));
    site.run("gauge --key sensors/1.key --spool imported --file live.csv --declare level.offset=2", "");
    assert!(site.run("backlog imported", "").starts_with("0 waiting"));
    let own = || {
        let lines = site.run("tail --from 0 --once", "");
        Some(Vec::from_iter(lines.lines().skip(5).map(String::from))).filter(|all| all.len() >= 5_006)
    };
    let (old, live): (Vec<_>, Vec<_>) =
        eventually(|| "all rows".into(), own).into_iter().partition(|line| line.ends_with("(import)"));
    assert_eq!(old.len(), 5_000);
    assert!(old.iter().zip(1..).all(|(line, row)| line.contains(&format!("level=1.{row:04} "))));
    let levels = Vec::from_iter(live.iter().filter_map(|line| Some(line.split_once("level=")?.1)));
    assert_eq!(levels, ["1.5", "2.5", "3.5", "4.5", "5.5", "8"]);
}

/// `fixtures/record-spool` made it.
fn assert_opens_whole(fixture: &str) {
    let mut site = unpack(fixture);
    assert_eq!(waiting(&site), 100);
    site.start_all();
    let said = site.run(GAUGE, "106\n");
    assert!(
        said.starts_with(&format!("saved number 6 at index {}\n", site.index(5)))
            && said.lines().count() == 101,
        "{said}"
    );
    let log = site.run("tail --from 0 --once --format csv", "");
    assert_eq!(Vec::from_iter(log.lines().skip(1).filter_map(|row| row.split(',').nth(6))), counted(106));
}

#[test]
fn a_spool_of_01c2cc0_is_imported_once_through_a_kill_at_each_step() {
    let mut site = unpack(FIRST_SPOOL);
    site.start_all();
    let is_killed = |&steps: &u32| {
        Fault::Kill("spool", steps).set(&site);
        on_bad_disk(&site, GAUGE).output().unwrap().status.code() == KILLED
    };
    assert!((0..).take_while(is_killed).count() > 5);
    assert_whole(&site, 0, "spool", 105);
}

#[test]
fn the_spools_of_c020446c_open_with_nothing_lost() {
    let site = released();
    for (sensor, last) in (0..).zip(LAST) {
        let backlog: Value =
            serde_json::from_str(&site.run(&format!("backlog spool-{sensor} --json"), "")).unwrap();
        assert!(
            sensor >= FIRST_FILE || backlog["waiting"] == if sensor == 1 { last } else { last - 5 },
            "{backlog}"
        );
        let last = go_on(&site, sensor, last);
        assert_whole(&site, sensor, &format!("spool-{sensor}"), last);
    }
    assert!(site.read("spool-0/skipped").ends_with("depth=7\n"));
    // That release cannot start here again, and use a number twice.
    assert!(File::create(site.path("spool-0/lock")).is_err());
}

#[test]
fn the_spools_of_c020446c_are_imported_once_on_a_full_disk_through_a_kill_at_each_step() {
    let site = released();
    for (sensor, last) in (0..).zip(LAST) {
        let spool = format!("spool-{sensor}");
        Fault::Quota(&spool, used_bytes(&site, &spool)).set(&site);
        for steps in 0.. {
            Fault::Kill(&spool, steps).set(&site);
            let output =
                on_bad_disk(&site, &gauge(sensor)).stdin(File::open("/dev/null").unwrap()).output().unwrap();
            if output.status.code() != KILLED {
                assert!(steps > 5 && output.status.success(), "sensor {sensor}: {output:?}");
                break;
            }
        }
        Fault::Kill(&spool, 0).lift(&site);
        assert_whole(&site, sensor, &spool, go_on(&site, sensor, last));
    }
}

#[test]
fn a_message_that_c020446c_had_stored_is_not_logged_when_it_comes_again() {
    let (site, listener) = (released(), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut gauge =
        site.spawn(&format!("{} --mqtt {} --topic t", gauge(BROKER), listener.local_addr().unwrap()));
    let mut broker = listener.accept().unwrap().0;
    assert!(broker.read(&mut [0; 512]).unwrap() > 0);
    // The session is present, message 7 comes again, and message 8 is new.
    let new = b"\x32\x1d\0\x01t\0\x08\0time=1700000007,level=7";
    broker.write_all(&[&b"\x20\x03\x01\0\0\x3a\x07\0\x01t\0\x07\x006"[..], new].concat()).unwrap();
    gauge.wait_for("saved number 8 ");
    assert!(gauge.has_said("saved a gap up to number 7 ") && site.read("spool-4/skipped").ends_with(": 6\n"));
}

#[test]
fn a_download_that_overlaps_what_an_earlier_release_logged_doubles_no_row() {
    for deleted in [0, 3] {
        let mut site = unpack(FIRST_SPOOL);
        // That release deleted each file of entries once all of them were saved.
        let segment = |first: usize| site.path(&format!("spool/{first:020}.entries"));
        let slots = fs::read(segment(1)).unwrap();
        fs::remove_file(segment(1)).unwrap();
        fs::write(segment(1 + deleted), &slots[192 * deleted..]).unwrap();
        site.start_all();
        site.run(GAUGE, "");
        let readings = site.readings(105).into_iter().flat_map(|(_, entry)| Vec::from_iter(entry.readings()));
        let rows = readings.map(|it| format!("time={}e-3,{}\n", it.time_ms, it.measurements[0]));
        site.output(GAUGE, &String::from_iter(rows));
        assert_whole(&site, 0, "spool", 105);
        assert_eq!(
            fs::read_to_string(site.path("spool/skipped")).unwrap_or_default().lines().count(),
            deleted
        );
    }
}
