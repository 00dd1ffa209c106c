//! One process serves all the gauges of a config.

use std::fs;
use std::io::Write;

use rustix::process::Signal;

use crate::bad_disk::{Fault, on_bad_disk};
use crate::changes::{check_everywhere, enact, pilot};
use crate::gauge_inputs::readings;
use crate::gauges::timed_lines;
use crate::harness::{Program, Site, eventually};
use crate::mosquitto::Mosquitto;

pub(crate) fn wait_for_all(gauges: &Program, text: &str, count: usize) {
    let said = || gauges.lines().iter().filter(|line| line.contains(text)).count();
    eventually(
        || format!("{count} times `{text}` in {:#?}", gauges.lines()),
        || (said() >= count).then_some(()),
    );
}

#[test]
fn each_of_many_gauges_logs_its_own_rows_once_through_a_kill() {
    const COUNT: usize = 200;
    let mut site = Site::with_sensors(4, COUNT + 1);
    site.start_all();
    let broker = Mosquitto::start(&site);
    site.write("cm.toml", "level.unit = 'cm'");
    let gauge = |nth: usize| {
        let input = ["topic", "follow"][nth % 2];
        format!(
            "g{nth} = {{ key = 'sensors/{nth}.key', {input} = 'in{nth}', declare.level.offset = {nth} }}\n"
        )
    };
    site.write(
        "all.toml",
        &format!(
            "spools = 'spools'\ndeclaration = 'cm.toml'\n[gauge]\n{}",
            String::from_iter((0..COUNT).map(gauge))
        ),
    );
    let feed = |message: &str, file: &str| {
        (0..COUNT).step_by(2).for_each(|nth| broker.publish(&format!("in{nth}"), message, &[]));
        (1..COUNT).step_by(2).for_each(|nth| site.write(&format!("in{nth}"), file));
    };
    let command = format!("gauge --config all.toml --mqtt {}", broker.address);
    let gauges = site.spawn(&command);
    wait_for_all(&gauges, "listening", COUNT / 2);
    let rows = ["time=1700000001,level=25\n", "time=1700000002,level=75\n"];
    feed(rows[0], rows[0]);
    wait_for_all(&gauges, "saved number 1 ", COUNT);
    assert!(fs::read_dir(format!("/proc/{}/task", gauges.pid().as_raw_nonzero())).unwrap().count() < 50);
    drop(gauges);

    feed(rows[1], &rows.concat());
    let mut gauges = site.spawn(&command);
    wait_for_all(&gauges, "saved number 2 ", COUNT);
    gauges.stop();
    let mut logged = vec![Vec::new(); COUNT];
    readings(&site).iter().for_each(|it| logged[it.sensor.0 as usize].push(it.measurements[0].decimal()));
    assert_eq!(logged, Vec::from_iter((0..COUNT).map(|nth| [format!("{nth}.25"), format!("{nth}.75")])));
}

#[test]
fn a_gauge_that_fails_stops_no_other_and_is_started_again() {
    let site = Site::start();
    let secret = site.read("sensors/3.key");
    let gauge =
        |name, key: &str| format!("{name} = {{ key = '{key}', spool = '{name}', follow = 'rows' }}\n");
    let gauges = [gauge("a", "sensors/0.key"), gauge("b", "sensors/1.key"), gauge("c", secret.trim())];
    site.write("all.toml", &format!("[gauge]\n{}", gauges.concat()));
    site.write("rows", &timed_lines([1]));
    site.write("b", "a file is in the way");
    let mut gauges = site.spawn("gauge --config all.toml");
    for text in ["a: saved number 1 ", "b: it has failed", "c: it has failed"] {
        wait_for_all(&gauges, text, 1);
    }
    fs::remove_file(site.path("b")).unwrap();
    gauges.wait_for("b: saved number 1 ");
    gauges.signal(Signal::TERM);
    assert!(
        gauges.exit_code() == Some(1) && gauges.has_said("1 of the 3 gauges failed"),
        "{:#?}",
        gauges.lines()
    );
    assert!(!gauges.has_said(secret.trim()));
}

#[test]
fn two_gauges_with_one_key_are_refused() {
    let site = Site::laid_out();
    fs::copy(site.path("sensors/0.key"), site.path("copy.key")).unwrap();
    site.write("all.toml", "spools = 's'\ngauge.a = { key = 'sensors/0.key', file = 'a' }\ngauge.b = { key = 'copy.key', file = 'b' }");
    assert!(site.fail("gauge --config all.toml", "").contains("a and b have the same key"));
}

/// They are more than the threads that usually wait for the disk.
#[test]
fn gauges_whose_disk_hangs_stop_no_other() {
    const HUNG: usize = 40;
    let mut site = Site::with_sensors(4, HUNG + 1);
    site.start_all();
    let (mut config, mut loggers) = ("[gauge]\n".to_owned(), Vec::new());
    for nth in 0..=HUNG {
        let (disk, pipe) = (if nth < HUNG { "card" } else { "sound" }, site.path(&format!("in{nth}")));
        config += &format!(
            "g{nth} = {{ key = 'sensors/{nth}.key', spool = '{disk}/{nth}', follow = 'in{nth}' }}\n"
        );
        rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
        loggers.push(fs::File::options().read(true).write(true).open(pipe).unwrap());
    }
    site.write("all.toml", &config);
    let mut gauges = Program::spawn(&mut on_bad_disk(&site, "gauge --config all.toml"));
    let mut feed =
        |level| loggers.iter_mut().for_each(|it| it.write_all(timed_lines([level]).as_bytes()).unwrap());
    feed(1);
    wait_for_all(&gauges, "saved number 1 ", HUNG + 1);
    let fault = Fault::Stall("/card/");
    fault.set(&site);
    for number in 2..=3 {
        feed(number);
        gauges.wait_for(&format!("g{HUNG}: saved number {number} "));
    }
    fault.lift(&site);
    wait_for_all(&gauges, "saved number 3 ", HUNG + 1);
}

#[test]
fn a_rekeyed_gauge_that_starts_on_its_old_roster_in_an_outage_is_not_left_out() {
    let mut site = pilot();
    site.write("old.toml", &site.read("roster.toml"));
    site.write("new.toml", &site.run("keygen sensor --key new.key --name gauge-3", ""));
    enact(&site, "rekey new.toml");
    site.nodes.fill_with(|| None);
    site.write("rows", &timed_lines([1]));
    site.write("all.toml", "gauge.a = { key = 'new.key', spool = 'a', follow = 'rows' }");
    let mut gauges = site.spawn("gauge --roster old.toml --config all.toml");
    assert!(gauges.wait_for("no sensor with this key").contains("starts again"));
    site.start_all();
    gauges.wait_for("a: saved number 1 ");
}

/// As on a disk that is mounted after the service has started.
#[test]
fn a_gauge_starts_once_its_key_and_declaration_can_be_read_unless_another_has_that_key() {
    let site = Site::start();
    let gauges =
        [("a", "'sensors/0.key', declaration = 'late.toml'"), ("b", "'late.key'"), ("c", "'copy.key'")]
            .map(|(name, key)| format!("gauge.{name} = {{ follow = 'rows', key = {key} }}\n"));
    site.write("all.toml", &format!("spools = 's'\n{}", gauges.concat()));
    site.write("rows", &timed_lines([1]));
    let gauges = site.spawn("gauge --config all.toml");
    wait_for_all(&gauges, "it has failed, and starts again in 2 s", 3);
    site.write("draft.toml", "columns = 'level'");
    for (from, to) in
        [("draft.toml", "late.toml"), ("sensors/1.key", "late.key"), ("sensors/0.key", "copy.key")]
    {
        fs::hard_link(site.path(from), site.path(to)).unwrap();
    }
    for text in ["a: saved number 1 ", "b: saved number 1 ", "the gauges a and c have the same key"] {
        wait_for_all(&gauges, text, 1);
    }
    assert!(!gauges.has_said("c: saved"));
}

#[test]
fn a_gauge_reads_its_replaced_key_and_makes_no_second_spool_once_its_own_is_moved() {
    let site = pilot();
    site.write("rows", &timed_lines([1]));
    site.write("all.toml", "gauge.a = { key = 'sensors/3.key', spool = 'a', follow = 'rows' }");
    let mut gauges = site.spawn("gauge --config all.toml");
    gauges.wait_for("a: saved number 1 ");
    site.write("new.toml", &site.run("keygen sensor --key new.key --name gauge-3", ""));
    enact(&site, "rekey new.toml");
    check_everywhere(&site, &[]);
    site.write("rows", &timed_lines([1, 2]));
    gauges.wait_for("starts again");
    fs::rename(site.path("a"), site.path("b")).unwrap();
    gauges.wait_for("a is gone");
    fs::rename(site.path("new.key"), site.path("sensors/3.key")).unwrap();
    fs::rename(site.path("b"), site.path("a")).unwrap();
    gauges.wait_for("a: saved number 2 ");
}

#[test]
fn a_gauge_judges_its_rain_by_the_newest_rosters_period_from_its_first_row_on() {
    let site = pilot();
    enact(&site, "set-gauge 0 --period-s 600 --kinds rain");
    site.write("own.toml", &site.read("roster.toml"));
    let gauge = "gauge --roster own.toml --key sensors/0.key --spool spool --columns time,rain";
    site.run(gauge, "1700000000,1\n");
    enact(&site, "set-gauge 0 --period-s 2");
    check_everywhere(&site, &[]);
    assert_eq!(site.run(gauge, "1700000002,2\n1700000004,3\n").matches("saved number").count(), 2);
}
