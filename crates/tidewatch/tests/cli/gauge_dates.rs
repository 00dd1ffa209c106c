//! `tidewatch gauge` lets no old row pass for a new one.

use std::fs;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::process::Signal;

use crate::gauge_lines::{last_reading, serial_port};
use crate::gauges::{GAUGE, listening, logged, restart_nodes, store_during_an_outage, timed, waiting};
use crate::harness::{Program, Site, eventually};
use crate::mosquitto::Mosquitto;

/// Longer than a row without a time may wait.
const TOO_LONG: Duration = Duration::from_millis(10_200);

/// Returns once all its threads have stopped, which they do some time after the signal.
fn pause(gauge: &Program) {
    gauge.signal(Signal::STOP);
    let threads = || fs::read_dir(format!("/proc/{}/task", gauge.pid().as_raw_nonzero())).expect("it runs");
    let is_stopped =
        |it: fs::DirEntry| fs::read_to_string(it.path().join("stat")).is_ok_and(|it| it.contains(") T "));
    eventually(|| "the gauge to stop".into(), || threads().flatten().all(is_stopped).then_some(()));
}

fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("a clock").as_millis() as u64
}

#[test]
fn a_row_without_a_time_that_has_waited_in_a_pipe_is_set_aside_behind_a_gap() {
    let site = Site::start();
    let (pipe, mut logger) = io::pipe().unwrap();
    // It waits for the first start, and then for the second.
    for number in [4, 8] {
        writeln!(logger, "9\n{}", timed(number - 2)).unwrap();
        sleep(TOO_LONG);
        let mut gauge = Program::spawn_on(&mut site.command(GAUGE), pipe.try_clone().unwrap());
        gauge.wait_for("may have waited");
        let written_from = now_ms();
        writeln!(logger, "{number}").unwrap();
        gauge.wait_until_said(&format!("saved number {number} "));
        assert!(last_reading(&site, number as u64).time_ms >= written_from, "a new row is dated early");
        gauge.stop_after_a_skip();
    }
    assert_eq!(logged(&site, 8), ["gap 1-1", "2", "gap 3-3", "4", "gap 5-5", "6", "gap 7-7", "8"]);
    assert_eq!(site.read("spool/skipped").lines().filter(|line| line.ends_with(": 9")).count(), 2);
}

#[test]
fn a_pipe_that_was_long_silent_costs_no_row_of_a_running_gauge_or_of_one_that_is_restarted_at_once() {
    let site = Site::start();
    let (pipe, mut logger) = io::pipe().unwrap();
    let start = || Program::spawn_on(&mut site.command(GAUGE), pipe.try_clone().unwrap());
    let mut gauge = start();
    sleep(TOO_LONG);
    writeln!(logger, "1").unwrap();
    gauge.wait_for("saved number 1 ");
    sleep(TOO_LONG);
    gauge.stop();
    writeln!(logger, "2").unwrap();
    let _gauge = start();
    assert_eq!(logged(&site, 2), ["1", "2"]);
}

#[test]
fn a_row_that_comes_while_its_gauge_is_paused_is_set_aside_behind_a_gap() {
    let site = Site::start();
    let mut gauge = site.spawn(GAUGE);
    gauge.type_line("1");
    gauge.wait_for("saved number 1 ");
    pause(&gauge);
    gauge.type_line("9");
    sleep(TOO_LONG);
    gauge.signal(Signal::CONT);
    gauge.wait_for("may have waited");
    gauge.type_line("3");
    assert_eq!(logged(&site, 3), ["1", "gap 2-2", "3"]);
}

/// A terminal counts only the first 4 KiB of what it holds.
#[test]
fn no_row_that_has_waited_in_a_pseudo_terminal_is_signed_at_a_first_start_or_behind_many_others() {
    let (site, (port, mut logger)) = (Site::start(), serial_port());
    let path = fs::read_link(format!("/proc/self/fd/{}", port.as_raw_fd())).unwrap();
    writeln!(logger, "level=9").unwrap();
    sleep(TOO_LONG);
    let mut gauge = site.spawn(&format!("{GAUGE} --port {}", path.display()));
    gauge.wait_for("may have waited");
    writeln!(logger, "level=2").unwrap();
    gauge.wait_until_said("saved number 2 ");
    pause(&gauge);
    writeln!(logger, "{}{}", "level=9\n".repeat(700), timed(4)).unwrap();
    sleep(TOO_LONG);
    gauge.signal(Signal::CONT);
    assert_eq!(logged(&site, 5), ["gap 1-1", "2", "gap 3-3", "4", "gap 5-5"]);
}

#[test]
fn a_message_that_comes_while_its_gauge_is_paused_is_set_aside_behind_a_gap() {
    let site = Site::start();
    let broker = Mosquitto::start(&site);
    let mut gauge = listening(&site, &broker, "weir");
    broker.publish("weir", "1", &[]);
    gauge.wait_for("saved number 1 ");
    pause(&gauge);
    broker.publish("weir", "9", &[]);
    sleep(TOO_LONG);
    gauge.signal(Signal::CONT);
    gauge.wait_for("listening");
    broker.publish("weir", "3", &[]);
    assert_eq!(logged(&site, 3), ["1", "gap 2-2", "3"]);
}

#[test]
fn messages_without_times_that_wait_at_a_broker_are_set_aside_behind_one_gap() {
    for (count, loses_spool) in [(1, false), (300, false), (300, true)] {
        let site = Site::start();
        let broker = Mosquitto::start(&site);
        listening(&site, &broker, "weir").stop();
        if loses_spool {
            site.shell("rm -r spool");
        }
        site.write("levels", &"9\n".repeat(count));
        broker.publish_lines("weir", &site.path("levels"));
        let mut gauge = listening(&site, &broker, "weir");
        let written_from = now_ms();
        broker.publish("weir", "2", &[]);
        assert_eq!(logged(&site, 2), ["gap 1-1", "2"]);
        assert!(last_reading(&site, 2).time_ms >= written_from, "a new message is dated early");
        gauge.signal(Signal::TERM);
        assert_eq!((gauge.exit_code(), site.read("spool/skipped").lines().count()), (Some(1), count));
    }
}

#[test]
fn a_restart_in_which_nothing_is_published_leaves_no_gap_between_messages_without_times() {
    let site = Site::start();
    let broker = Mosquitto::start(&site);
    for number in 1..=3 {
        let mut gauge = listening(&site, &broker, "weir");
        broker.publish("weir", &number.to_string(), &[]);
        gauge.wait_for(&format!("saved number {number} "));
        gauge.stop();
    }
    assert_eq!(logged(&site, 3), ["1", "2", "3"]);
}

#[test]
fn a_named_pipe_takes_no_row_without_a_time_whichever_side_opens_it_first() {
    let site = Site::start();
    site.shell("mkfifo rows");
    let gauge = format!("! {} {GAUGE} --roster roster.toml 2>> said", env!("CARGO_BIN_EXE_tidewatch"));
    for (number, (input, pause_ms)) in (1..).zip([("<", 0), ("<", 1_000), ("--file", 0), ("--file", 1_000)]) {
        let path = site.path("rows");
        std::thread::spawn(move || {
            sleep(Duration::from_millis(pause_ms));
            fs::write(path, format!("9\n{}\n", timed(number)))
        });
        site.shell(&format!("{gauge} {input} rows"));
    }
    assert_eq!(logged(&site, 9).join(" "), "gap 1-1 1 gap 3-3 2 gap 5-5 3 gap 7-7 4 gap 9-9");
    assert_eq!(site.read("said").matches("date +%s").count(), 4);
}

#[test]
fn an_input_that_is_refused_at_the_start_keeps_no_backlog_from_the_log() {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    store_during_an_outage(&mut site, &["2", "3"]);
    site.write("rows", "9\n");
    let mut gauge = site.spawn(&format!("{GAUGE} --follow rows --declare time.format=arrival"));
    assert!(gauge.wait_for("the input is refused").contains("date +%s"));
    restart_nodes(&mut site);
    assert_eq!((gauge.exit_code(), waiting(&site)), (Some(1), 0));
    assert_eq!(logged(&site, 3), ["1", "2", "3"]);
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
