//! `tidewatch gauge` on a disk that is full or has a bad sector, and on the spool of an earlier version.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::symlink;
use std::time::{SystemTime, UNIX_EPOCH};

use rustix::io::ioctl_fionread;
use rustix::process::Signal;
use tidewatch_proof::{Entry, Receipt};

use crate::gauges::{GAUGE, counted, logged, restart_nodes, store_during_an_outage, waiting};
use crate::harness::{Program, Site, eventually};
use crate::upgrades::unpack;

const FIRST_SEGMENT: &str = "spool/00000000000000000001.entries";

#[test]
fn lines_that_meet_a_full_disk_are_stored_with_their_times_once_there_is_room() {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    store_during_an_outage(&mut site, &["2"]);
    let (pipe, mut logger) = io::pipe().unwrap();
    let mut gauge = Program::spawn_on(&mut site.command(GAUGE), pipe);
    logger.write_all(b"3\n").unwrap();
    eventually(|| "a line to be stored".into(), || (waiting(&site) == 2).then_some(()));
    // Every store begins with a write to this file.
    fs::rename(site.path("spool/messages"), site.path("messages")).unwrap();
    symlink("/dev/full", site.path("spool/messages")).unwrap();
    // The second lot waits behind the first.
    for rows in [&counted(600)[3..400], &counted(600)[400..]] {
        logger.write_all((rows.join("\n") + "\n").as_bytes()).unwrap();
        eventually(|| "the pipe to be read".into(), || (ioctl_fionread(&logger) == Ok(0)).then_some(()));
    }
    let read_by = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    assert_eq!(waiting(&site), 2);
    fs::rename(site.path("messages"), site.path("spool/messages")).unwrap();
    restart_nodes(&mut site);
    gauge.wait_for("saved number 600 ");
    assert_eq!(logged(&site, 600), counted(600));
    let last: Receipt = serde_json::from_value(site.get(0, "/v1/sensors/0")["receipt"].take()).unwrap();
    assert!(matches!(last.entry.reading(), Some(reading) if reading.time_ms <= read_by));
}

#[test]
fn a_gauge_with_rows_in_memory_does_not_give_up_on_a_full_disk() {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    site.nodes.fill_with(|| None);
    let (pipe, mut logger) = io::pipe().unwrap();
    let mut gauge = Program::spawn_on(&mut site.command(GAUGE), pipe);
    logger.write_all(b"2\n").unwrap();
    eventually(|| "a line to be stored".into(), || (waiting(&site) == 1).then_some(()));
    fs::rename(site.path("spool/messages"), site.path("messages")).unwrap();
    symlink("/dev/full", site.path("spool/messages")).unwrap();
    logger.write_all(b"3\n").unwrap();
    eventually(|| "the pipe to be read".into(), || (ioctl_fionread(&logger) == Ok(0)).then_some(()));
    // Something else has filled the disk, so handing in the backlog does not help.
    restart_nodes(&mut site);
    gauge.wait_for("saved number 2 ");
    gauge.wait_for("rows wait in memory");
    fs::rename(site.path("messages"), site.path("spool/messages")).unwrap();
    gauge.wait_for("saved number 3 ");
}

#[test]
fn lines_that_wait_for_room_are_not_lost_with_the_gauge() {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    store_during_an_outage(&mut site, &["2"]);
    let (pipe, mut logger) = io::pipe().unwrap();
    let gauge = Program::spawn_on(&mut site.command(GAUGE), pipe.try_clone().unwrap());
    logger.write_all(b"3\n").unwrap();
    eventually(|| "a line to be stored".into(), || (waiting(&site) == 2).then_some(()));
    fs::rename(site.path("spool/messages"), site.path("messages")).unwrap();
    symlink("/dev/full", site.path("spool/messages")).unwrap();
    logger.write_all(b"4\n").unwrap();
    eventually(|| "the pipe to be read".into(), || (ioctl_fionread(&logger) == Ok(0)).then_some(()));
    drop((gauge, logger));
    fs::rename(site.path("messages"), site.path("spool/messages")).unwrap();
    restart_nodes(&mut site);
    assert_eq!(Program::spawn_on(&mut site.command(GAUGE), pipe).exit_code(), Some(0));
    assert_eq!(logged(&site, 3).len(), 4, "a line that was read is lost");
}

#[test]
fn what_a_pipe_holds_when_a_gauge_is_stopped_on_a_full_disk_is_logged_once() {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    site.nodes.fill_with(|| None);
    let mut gauge = site.spawn(GAUGE);
    gauge.type_line("2");
    eventually(|| "a line to be stored".into(), || (waiting(&site) == 1).then_some(()));
    fs::rename(site.path("spool/messages"), site.path("messages")).unwrap();
    symlink("/dev/full", site.path("spool/messages")).unwrap();
    gauge.type_line("3\n4");
    gauge.signal(Signal::TERM);
    assert_eq!(gauge.exit_code(), Some(1));
    assert!(site.run("backlog spool", "").starts_with("1 waiting, and 2 in the reserve"));
    let reserve = fs::read(site.path("spool/reserve")).unwrap();
    fs::rename(site.path("messages"), site.path("spool/messages")).unwrap();
    restart_nodes(&mut site);
    site.run(GAUGE, "");
    assert_eq!(site.run("backlog spool", ""), "0 waiting\n");
    // So it is after a kill just before the reserve is cleared.
    fs::write(site.path("spool/reserve"), reserve).unwrap();
    site.run(GAUGE, "5\n");
    assert_eq!(logged(&site, 5), counted(5));
}

#[test]
fn what_a_pipe_holds_when_a_gauge_is_stopped_with_no_reserve_is_logged_once() {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    site.nodes.fill_with(|| None);
    fs::remove_file(site.path("spool/reserve")).unwrap();
    symlink("/dev/null", site.path("spool/reserve")).unwrap();
    let mut gauge = site.spawn(GAUGE);
    gauge.type_line("2");
    eventually(|| "a line to be stored".into(), || (waiting(&site) == 1).then_some(()));
    fs::rename(site.path("spool/messages"), site.path("messages")).unwrap();
    symlink("/dev/full", site.path("spool/messages")).unwrap();
    gauge.type_line("3\n4");
    gauge.signal(Signal::TERM);
    assert_eq!(gauge.exit_code(), Some(1));
    fs::rename(site.path("messages"), site.path("spool/messages")).unwrap();
    restart_nodes(&mut site);
    site.run(GAUGE, "");
    site.run(GAUGE, "5\n");
    assert_eq!(logged(&site, 3)[2], "3", "the pipe's rows ended with it");
    assert_eq!(logged(&site, 5), counted(5));
}

/// The files are left as a start on a full disk leaves them.
#[test]
fn a_gauge_that_began_on_a_full_disk_takes_its_room_once_there_is_some() {
    let site = Site::start();
    let mut gauge = site.spawn(GAUGE);
    gauge.type_line("1");
    gauge.wait_for("saved number 1 ");
    for name in ["spool/reserve", "spool/spare"] {
        site.write(name, "");
        let has_room = || fs::metadata(site.path(name)).is_ok_and(|file| file.len() > 0).then_some(());
        eventually(|| format!("{name} to take its room"), has_room);
    }
}

/// The copy needs room, and only what is behind the copy can be deleted.
#[test]
fn readings_that_must_be_signed_again_are_handed_in_on_a_full_disk() {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    site.run("gauge --key sensors/0.key --spool elsewhere", "2\n");
    store_during_an_outage(&mut site, &["3"]);
    restart_nodes(&mut site);
    symlink("/dev/full", site.path("spool/progress.part")).unwrap();
    assert!(site.output(GAUGE, "").status.success(), "the backlog was not handed in");
}

/// To stop would lose what a serial port prints until the gauge is started again.
#[test]
fn a_reading_that_must_be_signed_again_waits_for_room_if_the_spare_makes_none() {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    site.run("gauge --key sensors/0.key --spool elsewhere", "2\n");
    site.nodes.fill_with(|| None);
    let mut gauge = site.spawn(GAUGE);
    gauge.type_line("3");
    eventually(|| "a line to be stored".into(), || (waiting(&site) == 1).then_some(()));
    fs::rename(site.path("spool/messages"), site.path("messages")).unwrap();
    symlink("/dev/full", site.path("spool/messages")).unwrap();
    restart_nodes(&mut site);
    gauge.wait_for("make room");
    gauge.type_line("4");
    fs::rename(site.path("messages"), site.path("spool/messages")).unwrap();
    gauge.wait_for("saved number 4 ");
    assert_eq!(logged(&site, 4), counted(4));
}

#[test]
fn a_file_of_entries_that_is_cut_short_costs_a_gap_for_what_the_log_lacks() {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    store_during_an_outage(&mut site, &["2", "3", "4", "5"]);
    restart_nodes(&mut site);
    let slots = fs::read(site.path(FIRST_SEGMENT)).unwrap();
    fs::write(site.path(FIRST_SEGMENT), &slots[..slots.len() / 5 * 2]).unwrap();
    let said = String::from_utf8(site.output(GAUGE, "6\n").stderr).unwrap();
    assert!(
        said.contains("3 readings without a receipt") && said.contains("numbers 3 to 5 are damaged"),
        "{said}"
    );
    assert_eq!(logged(&site, 4), ["1", "2", "gap 3-5", "6"]);
}

#[test]
fn a_bad_sector_costs_only_its_own_reading() {
    let mut site = Site::start();
    site.run(GAUGE, "");
    store_during_an_outage(&mut site, &["1", "2", "3"]);
    restart_nodes(&mut site);
    // The first slot gets a segment of its own, and reading that fails with EIO.
    let slots = fs::read(site.path(FIRST_SEGMENT)).unwrap();
    fs::write(site.path("spool/00000000000000000002.entries"), &slots[slots.len() / 3..]).unwrap();
    fs::remove_file(site.path(FIRST_SEGMENT)).unwrap();
    symlink("/proc/self/mem", site.path(FIRST_SEGMENT)).unwrap();
    site.run(GAUGE, "4\n");
    assert_eq!(logged(&site, 4), ["gap 1-1", "2", "3", "4"]);
}

#[test]
fn readings_in_a_bad_sector_are_logged_once_if_it_recovers() {
    let mut site = Site::start();
    site.run(GAUGE, "");
    store_during_an_outage(&mut site, &["1", "2", "3"]);
    restart_nodes(&mut site);
    // The first got through before its sector failed.
    let slots = fs::read(site.path(FIRST_SEGMENT)).unwrap();
    site.run(
        &format!("submit --entry {}", hex::encode(Entry::parse_first(&slots[8..]).unwrap().0.bytes())),
        "",
    );
    fs::write(site.path("spool/00000000000000000004.entries"), []).unwrap();
    // A link's own length is that of its target's name, which is made as long as three slots.
    let bad = format!("{:/>1$}", "/proc/self/mem", slots.len());
    fs::remove_file(site.path(FIRST_SEGMENT)).and_then(|()| symlink(bad, site.path(FIRST_SEGMENT))).unwrap();
    site.run(GAUGE, "4\n");
    assert_eq!(logged(&site, 3), ["1", "gap 2-3", "4"]);

    fs::remove_file(site.path(FIRST_SEGMENT)).expect("the segment is kept");
    fs::write(site.path(FIRST_SEGMENT), slots).unwrap();
    site.run(GAUGE, "");
    site.run(GAUGE, "5\n");
    assert_eq!(logged(&site, 6), ["1", "gap 2-3", "4", "2", "3", "5"]);
    assert!(!site.path(FIRST_SEGMENT).exists());
}

#[test]
fn a_bad_sector_among_the_rows_that_wait_for_a_first_number_does_not_stop_the_gauge() {
    let site = Site::start();
    fs::create_dir(site.path("spool")).unwrap();
    symlink("/proc/self/mem", site.path("spool/unnumbered")).unwrap();
    assert!(site.output(GAUGE, "").status.success(), "a bad sector stopped the gauge");
}

/// The file is made before its rows are written, and until then `backlog` fails, since nothing has been kept.
fn wait_until_put_aside(site: &Site, count: u64) {
    let is_begun = || site.output("backlog spool", "").status.success();
    let is_kept = || site.path("spool/unnumbered").exists() && is_begun() && waiting(site) == count;
    eventually(|| "the rows to be put aside".into(), || is_kept().then_some(()));
}

#[test]
fn rows_that_wait_for_a_first_number_in_a_bad_sector_are_logged_once_if_it_recovers() {
    let mut site = Site::laid_out();
    let put_aside = |site: &Site, line, count| {
        let mut gauge = site.spawn(GAUGE);
        gauge.type_line(line);
        wait_until_put_aside(site, count);
        gauge.stop();
        site.read("spool/unnumbered")
    };
    let first = put_aside(&site, "1", 1);
    fs::remove_file(site.path("spool/unnumbered")).unwrap();
    symlink("/proc/self/mem", site.path("spool/unnumbered")).unwrap();
    site.start_all();
    site.run(GAUGE, "");
    fs::remove_file(site.path("spool/progress")).unwrap();
    site.nodes.fill_with(|| None);
    let second = put_aside(&site, "2", 1);
    restart_nodes(&mut site);
    site.run(GAUGE, "3\n");

    // The second stands for a part of that file which could be read all along.
    fs::remove_file(site.path("spool/unnumbered-000000")).expect("the file is kept");
    site.write("spool/unnumbered-000000", &(first + &second));
    site.run(GAUGE, "");
    site.run(GAUGE, "4\n");
    assert_eq!(logged(&site, 4), ["2", "3", "1", "4"]);
    assert!(!site.path("spool/unnumbered-000000").exists());
}

#[test]
fn a_rotten_byte_among_the_rows_that_wait_for_a_first_number_costs_none_and_is_named() {
    let mut site = Site::laid_out();
    let mut gauge = site.spawn(GAUGE);
    gauge.type_line(&counted(300).join("\n"));
    wait_until_put_aside(&site, 300);
    gauge.stop();
    site.write("spool/unnumbered", &site.read("spool/unnumbered").replacen("time_ms\":1", "time_ms\":7", 1));
    site.start_all();
    let output = site.output(GAUGE, "");
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("it is damaged on the disk"));
    assert!(site.read("spool/skipped").contains("time_ms"));
    assert_eq!(logged(&site, 300), counted(300));
}

/// `fixtures/record-spool` made it.
#[test]
fn a_spool_of_01c2cc0_opens_with_nothing_lost() {
    let mut site = unpack(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/spool-01c2cc0.tar.gz"));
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
