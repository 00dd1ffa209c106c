//! `tidewatch gauge` lets no old row pass for a new one.

use std::fs::{self, File};
use std::io::{self, Write};
use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::process::Signal;

use crate::gauge_lines::last_reading;
use crate::gauges::{GAUGE, listening, logged, restart_nodes};
use crate::harness::{Program, Site};
use crate::mosquitto::Mosquitto;

/// Longer than a row may wait and still count as new, at a start and in a running gauge.
const WAITS: (Duration, Duration) = (Duration::from_millis(2_200), Duration::from_millis(10_200));
/// Each read or message that has waited is dated a millisecond after the one before it.
const SPREAD_MS: u64 = 500;

fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("a clock").as_millis() as u64
}

/// Waits, and gives the latest time that what was written before may have.
fn wait(span: Duration) -> u64 {
    let written_by = now_ms();
    sleep(span);
    written_by + SPREAD_MS
}

#[test]
fn a_row_without_a_time_that_waits_for_10_ms_while_no_gauge_runs_is_not_dated_late() {
    let site = Site::start();
    let (pipe, mut logger) = io::pipe().unwrap();
    logger.write_all(b"1\n").unwrap();
    let written_by = now_ms();
    sleep(Duration::from_millis(10));
    let _gauge = Program::spawn_on(&mut site.command(GAUGE), pipe);
    assert!(last_reading(&site, 1).time_ms <= written_by, "it has the time at which it was read");
}

#[test]
fn a_row_without_a_time_that_waits_in_a_pipe_is_not_dated_late() {
    let site = Site::start();
    let (pipe, mut logger) = io::pipe().unwrap();
    let mut stopped_at = 0;
    for number in [1, 3] {
        logger.write_all(b"1\n").unwrap();
        let written_by = wait(WAITS.0);
        let mut gauge = Program::spawn_on(&mut site.command(GAUGE), pipe.try_clone().unwrap());
        assert!((stopped_at..=written_by).contains(&last_reading(&site, number).time_ms));
        let written_from = now_ms();
        logger.write_all(b"2\n").unwrap();
        assert!(last_reading(&site, number + 1).time_ms >= written_from, "a new row is dated early");
        stopped_at = now_ms() - SPREAD_MS;
        gauge.stop();
    }
}

#[test]
fn a_row_that_comes_while_its_gauge_is_paused_is_not_dated_late() {
    let site = Site::start();
    let mut gauge = site.spawn(GAUGE);
    gauge.type_line("1");
    gauge.wait_for("saved number 1 ");
    gauge.signal(Signal::STOP);
    gauge.type_line("2");
    let written_by = wait(WAITS.1);
    gauge.signal(Signal::CONT);
    assert!(last_reading(&site, 2).time_ms <= written_by);
}

#[test]
fn messages_that_wait_at_a_broker_are_not_dated_late() {
    let site = Site::start();
    let broker = Mosquitto::start(&site);
    let (mut gauge, mut number) = (listening(&site, &broker, "weir"), 0);
    for count in [1, 300] {
        gauge.stop();
        site.write("levels", &"1\n".repeat(count));
        broker.publish_lines("weir", &site.path("levels"));
        let written_by = wait(WAITS.0);
        gauge = listening(&site, &broker, "weir");
        number += count as u64 + 1;
        assert!(last_reading(&site, number - 1).time_ms <= written_by, "in a queue of {count}");
        let written_from = now_ms();
        broker.publish("weir", "2", &[]);
        assert!(last_reading(&site, number).time_ms >= written_from, "a new message is dated early");
    }
}

#[test]
fn a_row_that_waits_in_a_file_is_not_dated_at_its_rotation() {
    for rotation in ["mv rows rows.1; echo '#' > rows", "cp rows rows.1; : > rows", "chmod 600 rows"] {
        let site = Site::start();
        let command = format!("{GAUGE} --file rows --growing");
        site.write("rows", "1\n");
        site.run(&command, "");
        File::options().append(true).open(site.path("rows")).unwrap().write_all(b"2\n").unwrap();
        let written_by = wait(WAITS.0);
        site.shell(rotation);
        site.run(&command, "");
        // Only the times of their making tell a copy from a file that was renamed.
        let can_tell =
            fs::metadata(site.path("rows")).unwrap().created().is_ok() || !rotation.starts_with("cp");
        assert_eq!(last_reading(&site, 2).time_ms <= written_by, can_tell, "{rotation}");
    }
}

#[test]
fn a_row_from_a_clock_that_is_ahead_has_a_gap_behind_it_if_it_waits_until_its_date() {
    let mut site = Site::start();
    let mut gauge = site.spawn(GAUGE);
    gauge.type_line("1");
    gauge.wait_for("saved number 1 ");
    site.nodes.fill_with(|| None);
    gauge.type_line(&format!("time={},level=2", now_ms() / 1_000 + 80));
    gauge.wait_for("has waited until its date");
    restart_nodes(&mut site);
    assert_eq!(logged(&site, 3), ["1", "2", "gap 3-3"]);
}

#[test]
fn each_row_of_rain_in_one_read_has_a_date_of_its_own() {
    let site = Site::start();
    site.run(GAUGE, "rain=4\nrain=5\nrain=5\n");
    let times =
        Vec::from_iter(site.readings(3).iter().flat_map(|(_, it)| it.readings()).map(|it| it.time_ms));
    assert!(times[0] < times[1] && times[1] < times[2], "{times:?}");
}

#[test]
fn a_message_that_comes_just_after_a_kill_is_not_dated_before_a_long_silence() {
    let site = Site::start();
    let broker = Mosquitto::start(&site);
    let gauge = listening(&site, &broker, "weir");
    let silent_from = wait(2 * WAITS.1);
    drop(gauge);
    broker.publish("weir", "rain=7", &[]);
    let _gauge = listening(&site, &broker, "weir");
    assert!(last_reading(&site, 1).time_ms > silent_from);
}

#[test]
fn a_row_whose_writer_has_waited_for_a_named_pipes_reader_is_not_dated_late() {
    let site = Site::start();
    site.shell("mkfifo rows");
    for number in 1..=2 {
        let path = site.path("rows");
        std::thread::spawn(move || fs::write(path, "1\n"));
        let written_by = wait(WAITS.0);
        let mut gauge = site.spawn(&format!("{GAUGE} --follow rows"));
        assert!(last_reading(&site, number).time_ms <= written_by);
        gauge.stop();
    }
}

#[test]
fn a_named_pipe_on_standard_input_has_its_row_dated_by_which_side_has_waited() {
    let site = Site::start();
    site.shell("mkfifo rows");
    let write_after = |pause| {
        let path = site.path("rows");
        std::thread::spawn(move || {
            sleep(pause);
            let written_from = now_ms() - SPREAD_MS;
            fs::write(path, "1\n").map(|()| written_from).unwrap()
        })
    };
    let gauge = format!("{} {GAUGE} --roster roster.toml < rows", env!("CARGO_BIN_EXE_tidewatch"));
    write_after(Duration::ZERO);
    let written_by = wait(WAITS.0);
    site.shell(&format!("exec {gauge}"));
    assert!(last_reading(&site, 1).time_ms <= written_by, "an old row is dated late");
    let writer = write_after(WAITS.1);
    site.shell(&format!("exec {gauge}"));
    assert!(last_reading(&site, 2).time_ms >= writer.join().unwrap(), "a new row is dated early");
}

#[test]
fn a_message_that_has_waited_for_a_lost_spool_is_not_dated_late_or_leaves_a_gap() {
    let site = Site::start();
    let broker = Mosquitto::start(&site);
    listening(&site, &broker, "weir").stop();
    site.shell("rm -r spool");
    broker.publish("weir", "1", &[]);
    let written_by = wait(WAITS.0);
    let _gauge = listening(&site, &broker, "weir");
    let is_late = site.readings(1)[0].1.readings().any(|it| it.time_ms > written_by);
    broker.publish("weir", "2", &[]);
    assert!(!is_late || logged(&site, 2)[1].starts_with("gap"), "an old level passes for a new one");
}
