//! Rain that `tidewatch gauge` may have missed leaves a gap.

use std::io::{self, Write};

use rustix::process::Signal;

use crate::bad_disk::copy_folder;
use crate::gauges::{GAUGE, listening, logged, restart_nodes, store_during_an_outage, timed};
use crate::harness::{Program, Site};
use crate::mosquitto::Mosquitto;

/// A gauge whose rain may come at any pace that a test keeps.
fn bucket() -> String {
    format!("{GAUGE} --declare rain.period=19s")
}

/// So it is after a power cut, which takes the pipe and all that was not synced.
#[test]
fn a_pipe_that_ends_with_its_gauge_leaves_a_gap_and_one_that_outlives_it_or_is_drained_leaves_none() {
    let site = Site::start();
    let (pipe, mut logger) = io::pipe().unwrap();
    for number in 1..=2 {
        let mut gauge = Program::spawn_on(&mut site.command(&bucket()), pipe.try_clone().unwrap());
        writeln!(logger, "rain={number}").unwrap();
        gauge.wait_for(&format!("saved number {number} "));
    }
    writeln!(logger, "rain=30").unwrap();
    let mut gauge = site.spawn(&bucket());
    gauge.type_line("rain=4");
    assert_eq!(logged(&site, 3)[..3], ["1", "2", "gap 3-3"]);
    gauge.stop();
    site.run(&bucket(), "rain=5\n");
    assert_eq!(logged(&site, 5)[3..], ["4", "5"]);
}

#[test]
fn a_gap_whose_number_is_taken_gets_another() {
    let mut site = Site::start();
    site.run(&bucket(), "rain=1\n");
    copy_folder(&site, "spool", "copy");
    site.run(&bucket(), "rain=2\nrain=3\nrain=4\n");
    copy_folder(&site, "copy", "spool");
    store_during_an_outage(&mut site, &["rain=5", "rain=NAN"]);
    restart_nodes(&mut site);
    site.run(&bucket(), "");
    site.run(&bucket(), "rain=7\n");
    assert_eq!(logged(&site, 6)[4..6], ["5", "gap 6-6"]);
    assert_eq!(logged(&site, 7)[6..], ["7"]);
}

#[test]
fn an_absence_leaves_a_gap_while_levels_are_published_at_qos_0() {
    let site = Site::start();
    let broker = Mosquitto::start(&site);
    for (qos, level, code) in [("0", 1, 0), ("1", 3, 1), ("1", 4, 0)] {
        let mut gauge = listening(&site, &broker, "weir");
        broker.publish("weir", &timed(level), &["-q", qos]);
        gauge.wait_for("saved number");
        gauge.signal(Signal::TERM);
        assert_eq!(gauge.exit_code(), Some(code), "{:#?}", gauge.lines());
    }
    assert_eq!(logged(&site, 4), ["1", "gap 2-2", "3", "4"]);
}

/// The broker loses what it has not saved, and what its queue has no room for. Nothing in MQTT shows either.
#[test]
fn rain_that_a_broker_has_lost_in_a_crash_or_from_a_full_queue_leaves_a_gap() {
    let site = Site::start();
    let settings = "allow_anonymous true\npersistence true\nmax_queued_messages 1";
    let mut broker = Mosquitto::with_settings(&site, "broker", settings);
    let command = format!("{GAUGE} --mqtt {} --topic weir --declare rain.period=10m", broker.address);
    let publish = |broker: &Mosquitto, nth: u64| {
        broker.publish("weir", &format!("time={},rain={nth}", 1_700_000_000 + 600 * nth), &[]);
    };
    let listen_for = |broker: &Mosquitto, nth, after: usize| {
        let mut gauge = site.spawn(&command);
        gauge.wait_for("listening to");
        logged(&site, after);
        publish(broker, nth);
        gauge.wait_for(&format!("saved number {} ", after + if nth > 1 { 2 } else { 1 }));
        gauge.stop();
    };
    listen_for(&broker, 1, 0);
    broker.restart();
    publish(&broker, 2);
    broker.kill();
    broker.resume();
    listen_for(&broker, 3, 1);
    (4..=6).for_each(|nth| publish(&broker, nth));
    listen_for(&broker, 7, 4);
    assert_eq!(logged(&site, 6), ["1", "gap 2-2", "3", "4", "gap 5-5", "7"]);
}

/// The file is filled and emptied while no gauge runs, and no copy is kept.
#[test]
fn rain_that_a_file_gains_and_loses_unseen_leaves_a_gap() {
    let site = Site::start();
    for nth in [1, 2, 4] {
        site.write("rows", &format!("time={},rain={nth}\n", 1_700_000_000 + 600 * nth));
        site.run(&format!("{GAUGE} --file rows --growing --declare rain.period=10m"), "");
    }
    assert_eq!(logged(&site, 4), ["1", "2", "gap 3-3", "4"]);
}

/// The publisher repeats an uplink while no gauge runs, and the network server dates it when the next is due.
#[test]
fn an_uplink_that_comes_again_after_the_gauges_restart_counts_once() {
    let site = Site::start();
    let broker = Mosquitto::with_settings(&site, "broker", "allow_anonymous true");
    let command =
        format!("{GAUGE} --mqtt {} --topic up --columns time,rain --declare rain.period=10m", broker.address);
    let publish = |time: u64, number: u8, rain: u8| {
        let uplink = format!(r#"{{"time":{},"fCnt":{number},"rain":{rain}}}"#, 1_700_000_000 + time);
        broker.publish("up", &uplink, &[]);
    };
    let mut gauge = site.spawn(&command);
    gauge.wait_for("listening to");
    publish(0, 41, 7);
    gauge.wait_for("saved number 1 ");
    gauge.stop();
    publish(600, 41, 7);
    publish(610, 42, 7);
    publish(1200, 43, 1);
    let mut gauge = site.spawn(&command);
    gauge.wait_for("saved number 3 ");
    gauge.stop();
    assert_eq!(logged(&site, 3), ["7", "7", "1"]);
}

#[test]
fn amounts_that_nothing_identifies_are_refused_at_the_start() {
    let site = Site::start();
    let broker = Mosquitto::with_settings(&site, "broker", "allow_anonymous true");
    let listen = format!(
        "gauge --dry-run --mqtt {} --topic up --declare format=json --declare time.format=arrival \
         --declare rain.from=r --declare rain.period=10m",
        broker.address
    );
    assert!(site.fail(&listen, "").contains("`frame`"));
    for cure in ["frame=n", "rain.counter=true"] {
        site.spawn(&format!("{listen} --declare {cure}")).wait_for("listening to");
    }
    let poll = format!(
        "gauge --dry-run --modbus {} --unit-id 1 --poll 10m --register rain=holding:0:u16 --declare rain.period=10m",
        broker.address
    );
    assert!(site.fail(&poll, "").contains("rain.counter = true"));
}
