//! `tidewatch gauge` on files and ports that it opens itself.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::symlink;
use std::process::Command;

use rustix::termios::{LocalModes, tcgetattr};

use crate::bad_disk::{Fault, on_bad_disk};
use crate::gauge_lines::{last_reading, serial_port};
use crate::gauges::{GAUGE, counted, logged, timed_lines};
use crate::harness::{Program, Site, eventually};

pub(crate) fn append(site: &Site, name: &str, text: &str) {
    let file = File::options().append(true).create(true).open(site.path(name));
    file.and_then(|mut file| file.write_all(text.as_bytes())).expect("room on the disk");
}

fn follow(site: &Site) -> Program {
    Program::spawn(&mut on_bad_disk(site, &format!("{GAUGE} --follow weir.csv")))
}

#[test]
fn a_followed_file_is_logged_once_through_rotation_truncation_a_kill_and_failing_reads() {
    let site = Site::start();
    let rename = |from, to| fs::rename(site.path(from), site.path(to)).unwrap();
    let mut gauge = follow(&site);
    gauge.wait_for("it is not there");
    append(&site, "weir.csv", "time,flow\n1700000001,1\n1700000002,0");
    gauge.wait_for("saved number 1 ");
    // The logger finishes its row in the file that it has open.
    rename("weir.csv", "weir.csv.1");
    site.write("weir.csv", "");
    append(&site, "weir.csv.1", "2\n");
    append(&site, "weir.csv", "1700000003,3\n");
    gauge.wait_for("saved number 3 ");

    append(&site, "weir.csv", "1700000004,4\n");
    site.write("weir-2027-01-15.csv", &site.read("weir.csv"));
    site.write("weir.csv", "1700000005,5\n");
    gauge.wait_for("saved number 5 ");
    site.write("weir.csv", "1700000006,6\n");
    gauge.wait_for("saved number 6 ");

    drop(gauge);
    append(&site, "weir.csv", "1700000007,7\n");
    rename("weir.csv", "weir.csv.1");
    append(&site, "weir.csv", "1700000008,8\n");
    Fault::Unreadable { path: "weir.csv", from: 0, times: 3 }.set(&site);
    let mut gauge = follow(&site);
    gauge.wait_for("saved number 8 ");
    gauge.stop();
    assert_eq!(logged(&site, 8), counted(8));
    assert_eq!(last_reading(&site, 8).measurements[0].to_string(), "flow=8");
}

/// As on NFS, when the file is replaced on its server.
#[test]
fn a_followed_file_whose_descriptor_goes_stale_is_opened_again() {
    let site = Site::start();
    site.write("weir.csv", &timed_lines(1..=2));
    let mut gauge = follow(&site);
    gauge.wait_for("saved number 2 ");
    Fault::Unreadable { path: "gone/", from: 0, times: u32::MAX }.set(&site);
    fs::create_dir(site.path("gone")).unwrap();
    site.write("draft", &timed_lines(1..=3));
    fs::rename(site.path("weir.csv"), site.path("gone/weir.csv")).unwrap();
    fs::rename(site.path("draft"), site.path("weir.csv")).unwrap();
    gauge.wait_for("saved number 3 ");
    assert_eq!(logged(&site, 3), counted(3));
}

#[test]
fn downloads_that_overlap_are_logged_once_however_they_replace_a_followed_file() {
    let site = Site::start();
    let mut gauge = follow(&site);
    for last in 3..=8 {
        let rows =
            String::from_iter((last - 2..=last).map(|value| format!("{},{value}\n", 1_700_000_000 + value)));
        let name = if last % 2 == 0 { "weir.csv" } else { "weir.csv.part" };
        site.write(name, &format!("time,level\n{rows}"));
        fs::rename(site.path(name), site.path("weir.csv")).unwrap();
        gauge.wait_for(&format!("saved number {last} "));
    }
    gauge.stop();
    // So it is when `tail -F` is started again.
    site.run(GAUGE, &format!("{}1700000009,9\n", site.read("weir.csv")));
    assert_eq!(logged(&site, 9), counted(9));
}

#[test]
fn a_followed_named_pipe_outlasts_each_of_its_writers() {
    let site = Site::start();
    assert!(Command::new("mkfifo").arg(site.path("weir.csv")).status().unwrap().success());
    let mut gauge = follow(&site);
    for value in 1..=3 {
        append(&site, "weir.csv", &timed_lines([value]));
        gauge.wait_for(&format!("saved number {value} "));
    }
    gauge.stop();
}

#[test]
fn a_followed_named_pipe_that_is_made_anew_is_read_after_the_old_one() {
    let site = Site::start();
    let make = || {
        assert!(Command::new("mkfifo").arg(site.path("weir.csv")).status().unwrap().success());
        File::options().read(true).write(true).open(site.path("weir.csv")).unwrap()
    };
    let (mut old, mut gauge) = (make(), follow(&site));
    old.write_all(timed_lines([1]).as_bytes()).unwrap();
    gauge.wait_for("saved number 1 ");
    fs::remove_file(site.path("weir.csv")).unwrap();
    let mut new = make();
    old.write_all(timed_lines([2]).as_bytes()).unwrap();
    new.write_all(timed_lines([3]).as_bytes()).unwrap();
    gauge.wait_for("saved number 3 ");
    // A writer may never have let go of the old one.
    old.write_all(timed_lines([4]).as_bytes()).unwrap();
    gauge.wait_for("saved number 4 ");
    assert_eq!(logged(&site, 4), counted(4));
    fs::remove_file(site.path("weir.csv")).unwrap();
    site.write("weir.csv", &timed_lines([5]));
    assert_eq!(gauge.exit_code(), Some(1));
    assert!(gauge.has_said("no longer a named pipe"));
}

#[test]
fn a_port_is_set_up_and_keeps_its_header_each_time_that_it_is_plugged_in() {
    let site = Site::start();
    let mut gauge = site.spawn(&format!("{GAUGE} --port tty --baud 1200"));
    // Number 2 is a gap, for the rain that fell while the port was unplugged.
    for (number, rows) in [(1, "rain\r1\r"), (3, "2\r")] {
        eventually(|| "the port to be missed".into(), || gauge.has_said("waiting for tty").then_some(()));
        let (port, mut logger) = serial_port();
        symlink(fs::read_link(format!("/proc/self/fd/{}", port.as_raw_fd())).unwrap(), site.path("tty"))
            .unwrap();
        let raw = || tcgetattr(&port).ok().filter(|it| !it.local_modes.contains(LocalModes::ECHO));
        assert_eq!(eventually(|| "the port to be opened".into(), raw).input_speed(), 1200);
        logger.write_all(rows.as_bytes()).unwrap();
        gauge.wait_for(&format!("saved number {number} "));
        fs::remove_file(site.path("tty")).unwrap();
    }
    gauge.stop();
    assert_eq!(logged(&site, 3), ["1", "gap 2-2", "2"]);
    assert_eq!(last_reading(&site, 3).measurements[0].to_string(), "rain=2");
}

#[test]
fn two_gauges_do_not_take_each_others_rows_from_one_named_pipe() {
    let site = Site::start();
    site.shell("mkfifo feed");
    let gauges =
        "a = { key = 'sensors/0.key', follow = 'feed' }\nb = { key = 'sensors/1.key', follow = 'feed' }";
    site.write("gauges.toml", &format!("spools = 'spools'\n[gauge]\n{gauges}\n"));
    site.spawn("gauge --config gauges.toml").wait_for("reads the same pipe as `a`");
}

#[test]
fn a_gauge_in_another_process_takes_no_row_from_a_named_pipe_that_is_being_read() {
    let site = Site::start();
    site.shell("mkfifo feed");
    let mut first = site.spawn(&format!("{GAUGE} --follow feed"));
    site.shell("echo time=1700000001,level=1 > feed");
    first.wait_for("saved number 1 ");
    first.signal(rustix::process::Signal::STOP);
    for input in ["--follow feed", "--file feed", "--dry-run --follow feed"] {
        let mut second = site.spawn(&format!("gauge --key sensors/1.key --spool other {input}"));
        assert!(second.exit_code() == Some(1) && second.has_said("another program reads it"), "{input}");
    }
    site.shell("echo time=1700000002,level=2 > feed");
    first.signal(rustix::process::Signal::CONT);
    assert_eq!(logged(&site, 2), counted(2));
}
