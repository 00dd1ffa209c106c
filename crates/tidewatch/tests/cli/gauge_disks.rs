//! `tidewatch gauge` on a disk that is full, hangs or has a bad sector.

use std::fs;
use std::io::{self, Write};
use std::time::{SystemTime, UNIX_EPOCH};

use rustix::process::Signal;
use serde_json::Value;

use crate::bad_disk::{
    Fault, KILLED, PAGES, copy_folder, heads, lose_parity, on_bad_disk, rot_page, rot_value,
};
use crate::gauge_lines::{feed, last_reading, serial_port};
use crate::gauges::{
    GAUGE, counted, logged, oldest, restart_nodes, store_during_an_outage, timed_lines, waiting,
};
use crate::harness::{Program, Site, eventually};

const FULL_STORE: Fault<'_> = Fault::Refuse("spool/pages");
/// Only shared memory has room.
const ALL_FULL: Fault<'_> = Fault::Refuse("/spool/");
const BAD_PAGES: Fault<'_> = Fault::Unreadable { path: "spool/pages", from: 0, times: u32::MAX };

fn start(site: &Site) -> Program {
    Program::spawn(&mut on_bad_disk(site, GAUGE))
}

/// Runs a gauge on the bad disk to the end of these rows.
fn run(site: &Site, rows: &str) -> Program {
    let (pipe, mut logger) = io::pipe().expect("a pipe");
    logger.write_all(rows.as_bytes()).expect("it has room");
    drop(logger);
    let mut gauge = Program::spawn_on(&mut on_bad_disk(site, GAUGE), pipe);
    gauge.exit_code();
    gauge
}

/// Waits until the spool has so many rows, stored or in its intake.
fn wait_until_held(site: &Site, count: u64) {
    let held = || {
        let backlog: Value = serde_json::from_slice(&site.output("backlog spool --json", "").stdout).ok()?;
        (backlog["waiting"].as_u64()? + backlog["reserved"].as_u64()? == count).then_some(())
    };
    eventually(|| format!("{count} rows: {}", site.run("backlog spool", "")), held);
}

/// Stores the values 1 to `count` in one commit, with no valley to give a first number.
fn store_unnumbered(site: &Site, count: usize) {
    let (pipe, mut logger) = io::pipe().expect("a pipe");
    logger.write_all((counted(count).join("\n") + "\n").as_bytes()).expect("it has room");
    let mut gauge = Program::spawn_on(&mut site.command(GAUGE), pipe);
    wait_until_held(site, count as u64);
    gauge.stop();
}

fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("it is past 1970").as_millis() as u64
}

#[test]
fn lines_that_meet_a_full_disk_are_stored_with_their_times_once_there_is_room() {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    store_during_an_outage(&mut site, &["2"]);
    let (pipe, mut logger) = io::pipe().unwrap();
    let mut gauge = Program::spawn_on(&mut on_bad_disk(&site, GAUGE), pipe);
    logger.write_all(b"3\n").unwrap();
    eventually(|| "a line to be stored".into(), || (waiting(&site) == 2).then_some(()));
    FULL_STORE.set(&site);
    // The second lot waits behind the first.
    for rows in [&counted(600)[3..400], &counted(600)[400..]] {
        feed(&mut logger, &(rows.join("\n") + "\n"));
    }
    let read_by = now_ms();
    assert_eq!(waiting(&site), 2);
    FULL_STORE.lift(&site);
    restart_nodes(&mut site);
    gauge.wait_for("saved number 600 ");
    assert_eq!(logged(&site, 600), counted(600));
    assert!(last_reading(&site, 600).time_ms <= read_by);
}

/// Row 1 is logged, and a running gauge has stored row 2 in an outage.
fn with_a_row_waiting() -> (Site, Program) {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    site.nodes.fill_with(|| None);
    let mut gauge = start(&site);
    gauge.type_line("2");
    gauge.wait_for("1 waiting on disk");
    (site, gauge)
}

#[test]
fn a_gauge_with_rows_in_hand_does_not_give_up_on_a_full_disk() {
    let (mut site, mut gauge) = with_a_row_waiting();
    FULL_STORE.set(&site);
    gauge.type_line("3");
    // Something else has filled the disk, so handing in the backlog does not help.
    restart_nodes(&mut site);
    gauge.wait_for("saved number 2 ");
    gauge.wait_for("make room");
    FULL_STORE.lift(&site);
    gauge.wait_for("saved number 3 ");
}

#[test]
fn lines_that_wait_for_room_are_not_lost_with_the_gauge() {
    let (mut site, mut gauge) = with_a_row_waiting();
    FULL_STORE.set(&site);
    gauge.type_line("3");
    wait_until_held(&site, 2);
    drop(gauge);
    restart_nodes(&mut site);
    site.run(GAUGE, "4\n");
    assert_eq!(logged(&site, 4), counted(4));
}

fn stop_on(full: Fault<'_>) {
    let (mut site, mut gauge) = with_a_row_waiting();
    full.set(&site);
    gauge.type_line("3\n4");
    gauge.signal(Signal::TERM);
    assert_eq!(gauge.exit_code(), Some(1));
    assert!(site.run("backlog spool", "").starts_with("1 waiting, and 2 in the reserve"));
    let intake = fs::read(site.path("spool/intake")).expect("it is there");
    restart_nodes(&mut site);
    // Its rows go with a spool that is moved.
    fs::rename(site.path("spool"), site.path("moved")).expect("it is there");
    site.run(&GAUGE.replace("--spool spool", "--spool moved"), "");
    fs::rename(site.path("moved"), site.path("spool")).expect("it is there");
    assert_eq!(site.run("backlog spool", ""), "0 waiting\n");
    // So it is after a kill just before the intake is used again.
    fs::write(site.path("spool/intake"), intake).expect("room on the disk");
    site.run(GAUGE, "5\n");
    assert_eq!(logged(&site, 5), counted(5));
}

#[test]
fn what_a_pipe_holds_when_a_gauge_is_stopped_on_a_full_disk_is_logged_once() {
    stop_on(FULL_STORE);
}

#[test]
fn what_a_pipe_holds_when_a_gauge_is_stopped_with_no_reserve_is_logged_once() {
    stop_on(ALL_FULL);
}

/// A gauge on a port is killed with a row that no file has room for. This gives the log after the next.
fn logged_around_a_row_that_found_no_room(kind: &str, meanwhile: impl Fn(&Site)) -> Vec<String> {
    let (site, (port, mut logger)) = (Site::start(), serial_port());
    let mut gauge = Program::spawn_on(&mut on_bad_disk(&site, GAUGE), port.try_clone().expect("a copy"));
    write!(logger, "{kind}\n1\n").expect("it is open");
    gauge.wait_for("saved number 1 ");
    ALL_FULL.set(&site);
    logger.write_all(b"2\n").expect("it is open");
    eventually(
        || "the row".into(),
        || site.run("backlog spool", "").contains("1 in the reserve").then_some(()),
    );
    drop(gauge);
    meanwhile(&site);
    logger.write_all(b"3\n\x04").expect("it is open");
    assert_eq!(Program::spawn_on(&mut site.command(GAUGE), port).exit_code(), Some(0));
    logged(&site, 2)
}

#[test]
fn a_serial_ports_rows_are_not_lost_with_the_gauge_once_the_disk_and_the_reserve_are_full() {
    assert_eq!(
        logged_around_a_row_that_found_no_room("level", |_| ())[1],
        "2",
        "a row that found no room is lost"
    );
}

/// The disk is then just as it is if no row had come, so any end in the middle of a port's rows counts as a loss of rain.
#[test]
fn a_serial_ports_rain_that_is_lost_with_the_machine_once_the_disk_and_the_reserve_are_full_leaves_a_gap() {
    let reboot = |site: &Site| {
        empty_shared_memory(site);
        // The next row is then no further amount of the first one's period.
        std::thread::sleep(std::time::Duration::from_secs(1));
    };
    assert_eq!(logged_around_a_row_that_found_no_room("rain", reboot)[..2], ["1", "gap 2-2"]);
}

fn empty_shared_memory(site: &Site) {
    let spool = u64::from_le_bytes(heads(site)[18..26].try_into().expect("eight bytes"));
    fs::remove_file(format!("/dev/shm/tidewatch-{spool:016x}-intake")).expect("it is there");
}

#[test]
#[should_panic(expected = "the row is lost")]
fn known_issue_a_row_that_found_no_room_on_the_disk_outlasts_a_reboot() {
    assert_eq!(
        logged_around_a_row_that_found_no_room("level", empty_shared_memory)[1],
        "2",
        "the row is lost"
    );
}

/// The disk may be full by the first start on a port.
#[test]
fn a_gauge_on_a_pipe_or_a_file_leaves_the_room_that_a_port_needs() {
    let site = Site::start();
    let has_room = || fs::metadata(site.path("spool/intake")).is_ok_and(|file| file.len() > 0);
    site.run(GAUGE, "1\n");
    assert!(has_room());
    site.write("rows.csv", &timed_lines([2]));
    site.run(&format!("{GAUGE} --file rows.csv"), "");
    assert!(has_room());
}

#[test]
fn a_gauge_that_began_on_a_full_disk_takes_its_room_once_there_is_some() {
    let (site, full) = (Site::start(), Fault::Quota("spool", 150_000));
    full.set(&site);
    let mut gauge = start(&site);
    gauge.type_line("1");
    gauge.wait_for("saved number 1 ");
    full.lift(&site);
    gauge.type_line("2");
    for (name, bytes) in [(PAGES[0], 600_000), (PAGES[1], 600_000), ("spool/intake", 250_000)] {
        let has_room = || fs::metadata(site.path(name)).is_ok_and(|file| file.len() > bytes).then_some(());
        eventually(|| format!("{name} to take its room"), has_room);
    }
}

/// The spool holds so few rows that it is empty again before each try.
#[test]
fn a_file_passes_through_a_spool_that_it_fills_many_times() {
    let site = Site::start();
    Fault::Quota("spool", 120_000).set(&site);
    let rows = (0..4_000).map(|nth| format!("time={},level=3\n", 1_700_000_000 + nth));
    site.write("rows.csv", &String::from_iter(rows));
    let output = on_bad_disk(&site, &format!("{GAUGE} --file rows.csv")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(logged(&site, 4_000), ["3"; 4_000]);
}

#[test]
fn readings_that_must_be_signed_again_are_handed_in_on_a_full_disk() {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    site.run("gauge --key sensors/0.key --spool elsewhere", "2\n");
    store_during_an_outage(&mut site, &["3"]);
    restart_nodes(&mut site);
    Fault::Quota("spool", 0).set(&site);
    assert_eq!(run(&site, "").exit_code(), Some(0), "the backlog was not handed in");
    assert_eq!(logged(&site, 3), counted(3));
}

/// To stop would lose what a serial port prints until the gauge is started again.
#[test]
fn a_reading_that_must_be_signed_again_waits_while_the_disk_refuses_every_write() {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    site.run("gauge --key sensors/0.key --spool elsewhere", "2\n");
    site.nodes.fill_with(|| None);
    let mut gauge = start(&site);
    gauge.type_line("3");
    gauge.wait_for("1 waiting on disk");
    FULL_STORE.set(&site);
    restart_nodes(&mut site);
    gauge.wait_for("make room");
    gauge.type_line("4");
    FULL_STORE.lift(&site);
    gauge.wait_for("saved number 4 ");
    assert_eq!(logged(&site, 4), counted(4));
}

/// Otherwise its rows get the time at which the disk came back, or overflow the port.
#[test]
fn a_serial_port_is_read_while_a_sync_hangs() {
    let (site, (port, mut logger)) = (Site::start(), serial_port());
    let mut gauge = Program::spawn_on(&mut on_bad_disk(&site, GAUGE), port);
    writeln!(logger, "1").unwrap();
    gauge.wait_for("saved number 1 ");
    wait_until_held(&site, 0);
    Fault::Hang("spool").set(&site);
    for count in 1..=3 {
        writeln!(logger, "{}", count + 1).unwrap();
        wait_until_held(&site, count);
    }
    let read_by = now_ms();
    Fault::Hang("spool").lift(&site);
    assert_eq!(logged(&site, 4), counted(4));
    assert!(last_reading(&site, 4).time_ms <= read_by);
}

/// Row 1 is logged, and row 2 is left in the intake at a stop.
fn leave_a_row_in_the_intake(site: &Site) {
    let mut gauge = start(site);
    gauge.type_line("1");
    gauge.wait_for("saved number 1 ");
    FULL_STORE.set(site);
    gauge.type_line("2");
    gauge.wait_for("make room");
    gauge.signal(Signal::TERM);
    assert_eq!(gauge.exit_code(), Some(1));
    FULL_STORE.lift(site);
}

/// The sync that was under way at the end may have begun before the last rows came.
#[test]
fn a_gauge_syncs_its_intake_before_it_ends() {
    let site = Site::start();
    Fault::RecordIntake.set(&site);
    leave_a_row_in_the_intake(&site);
    fs::rename(site.path("synced"), site.path("spool/intake")).expect("the intake was synced");
    site.run(GAUGE, "3\n");
    assert_eq!(logged(&site, 3), counted(3));
}

#[test]
fn a_read_that_fails_for_a_moment_at_a_start_costs_no_row_of_the_intake() {
    let site = Site::start();
    leave_a_row_in_the_intake(&site);
    Fault::Unreadable { path: "spool/intake", from: 0, times: 3 }.set(&site);
    assert_eq!(run(&site, "").exit_code(), Some(0));
    assert_eq!(logged(&site, 2), counted(2));
}

#[test]
fn an_intake_that_cannot_be_read_is_named_and_gives_its_rows_once_when_it_can() {
    let site = Site::start();
    leave_a_row_in_the_intake(&site);
    Fault::Unreadable { path: "spool/intake", from: 0, times: 12 }.set(&site);
    let mut gauge = run(&site, "level=3\n");
    assert!(gauge.exit_code() == Some(1) && gauge.has_said("damaged"), "rows are passed over in silence");
    site.run(GAUGE, "4\n");
    site.run(GAUGE, "5\n");
    assert_eq!(logged(&site, 6), ["1", "gap 2-2", "3", "2", "4", "5"]);
}

#[test]
fn a_bad_sector_in_the_intake_withholds_only_its_own_rows_and_only_while_it_lasts() {
    let (site, (pipe, mut logger)) = (Site::start(), io::pipe().unwrap());
    let mut gauge = Program::spawn_on(&mut on_bad_disk(&site, GAUGE), pipe);
    feed(&mut logger, "1\n");
    gauge.wait_for("saved number 1 ");
    FULL_STORE.set(&site);
    // A page holds 32 such reads.
    (2..=80).for_each(|value| feed(&mut logger, &format!("level={value}\n")));
    wait_until_held(&site, 79);
    drop(gauge);
    FULL_STORE.lift(&site);
    Fault::BadIntakePage(1).set(&site);
    assert!(run(&site, "").has_said("saved number 49 "), "the sound rows are withheld");
    run(&site, "");
    site.run(GAUGE, "");
    site.run(GAUGE, "81\n");
    let all = counted(81);
    let gaps = ["gap 34-34".into(), "gap 50-50".into()];
    let expected = [&all[..33], &gaps[..1], &all[65..80], &gaps[1..], &all[33..65], &all[80..]];
    assert_eq!(logged(&site, 83), expected.concat());
}

#[test]
fn a_read_that_fails_for_a_moment_at_a_start_does_not_cost_the_cursor() {
    let (site, (pipe, mut logger)) = (Site::start(), io::pipe().unwrap());
    let mut gauge = Program::spawn_on(&mut site.command(GAUGE), pipe.try_clone().unwrap());
    feed(&mut logger, "1\n0");
    gauge.wait_for("saved number 1 ");
    drop(gauge);
    logger.write_all(b"2\n").unwrap();
    drop(logger);
    Fault::Unreadable { path: "spool/pages", from: 0, times: 7 }.set(&site);
    let mut gauge = Program::spawn_on(&mut on_bad_disk(&site, GAUGE), pipe);
    assert_eq!(gauge.exit_code(), Some(0), "{:#?}", gauge.lines());
    assert_eq!(logged(&site, 2), counted(2));
}

#[test]
fn a_file_is_logged_once_through_a_kill_at_each_write() {
    let site = Site::start();
    let rows = String::from_iter(
        (1..=1_000).map(|value| format!("{},{value},{}\n", 1_700_000_000 + value, "x".repeat(40))),
    );
    site.write("rows.csv", &format!("time,kind200,-\n{rows}"));
    let is_killed = |&steps: &u32| {
        Fault::Kill("spool/", steps).set(&site);
        Program::spawn(&mut on_bad_disk(&site, &format!("{GAUGE} --file rows.csv --growing"))).exit_code()
            == KILLED
    };
    assert!((0..).take_while(is_killed).count() > 10);
    site.run(GAUGE, "level=1001\n");
    assert_eq!(logged(&site, 1_001), counted(1_001));
}

#[test]
fn either_file_can_be_lost_or_rotten_and_costs_no_row() {
    let mut site = Site::laid_out();
    store_unnumbered(&site, 600);
    fs::remove_file(site.path(PAGES[0])).unwrap();
    site.spawn(GAUGE).wait_for("the spool is new");
    (0..16).for_each(|page| rot_page(&site, PAGES[1], page));
    site.start_all();
    site.run(GAUGE, "601\n");
    assert_eq!(logged(&site, 601), counted(601));
}

#[test]
fn a_head_the_index_or_a_page_of_rows_in_a_bad_sector_of_both_files_costs_no_row() {
    let mut site = Site::laid_out();
    store_unnumbered(&site, 300);
    copy_folder(&site, "spool", "sound");
    // With no valley yet, each gauge gets as far as asking for its last number.
    for page in 0..6 {
        copy_folder(&site, "sound", "spool");
        Fault::BadPage(page).set(&site);
        start(&site).wait_for("the spool is new");
        assert_eq!(waiting(&site), 300);
    }
    site.start_all();
    Fault::BadPage(2).set(&site);
    assert_eq!(run(&site, "301\n").exit_code(), Some(0));
    assert_eq!(logged(&site, 301), counted(301));
}

#[test]
fn a_page_that_is_rotten_in_both_files_is_named_though_its_rows_had_no_numbers() {
    let mut site = Site::laid_out();
    store_unnumbered(&site, 300);
    lose_parity(&site);
    rot_value(&site, 100);
    site.start_all();
    assert!(run(&site, "").has_said("numbers 1 to 292 are damaged"));
    assert_eq!(logged(&site, 9), [&["gap 1-292".into()], &counted(300)[292..]].concat());
}

#[test]
fn a_disk_that_fails_as_a_whole_stops_the_gauge_and_costs_no_row() {
    let mut site = Site::laid_out();
    store_unnumbered(&site, 300);
    site.start_all();
    BAD_PAGES.set(&site);
    assert_eq!(run(&site, "").exit_code(), Some(1));
    site.run(GAUGE, "301\n");
    assert_eq!(logged(&site, 301), counted(301));
}

#[test]
fn readings_in_a_bad_sector_of_both_files_are_logged_once_if_it_recovers() {
    let mut site = Site::laid_out();
    store_unnumbered(&site, 300);
    lose_parity(&site);
    site.start_all();
    Fault::BadPage(2).set(&site);
    let gauge = start(&site);
    // The first gets through before its sector is given up.
    let first = eventually(|| "a first number".into(), || oldest(&site).into_iter().next());
    drop(gauge);
    site.run(&format!("submit --entry {}", hex::encode(first.bytes())), "");
    logged(&site, 1);
    assert_eq!(run(&site, "301\n").exit_code(), Some(0));
    let all = counted(302);
    let before = [&all[..1], &["gap 2-292".into()], &all[292..301]].concat();
    assert_eq!(logged(&site, before.len()), before);

    site.run(GAUGE, "");
    site.run(GAUGE, "302\n");
    assert_eq!(logged(&site, 303), [&before, &all[1..292], &all[301..]].concat());
}

#[test]
fn a_kill_drops_no_receipt_from_a_slow_output() {
    let site = Site::start();
    Fault::SlowOutput.set(&site);
    let mut gauge = start(&site);
    gauge.type_line("1");
    logged(&site, 1);
    eventually(|| "the reading to be settled".into(), || (waiting(&site) == 0).then_some(()));
    gauge.signal(Signal::KILL);
    gauge.exit_code();
    assert!(gauge.has_said("saved number 1 "), "the spool has let go of it, and it is never printed");
}
