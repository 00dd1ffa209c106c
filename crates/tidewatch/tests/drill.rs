//! Drills on real processes. How fast they went is not judged here: the machine may be small and busy.

#![cfg(test)]

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::{TempDir, tempdir};
use tidewatch_drill::report::{Promises, Report};

#[test]
fn smoke_keeps_its_promises_and_leaves_nothing() {
    let (_turn, folder) = take_turn();
    let (report, page) = (folder.path().join("report.json"), folder.path().join("report.html"));
    let mut drill = drill(&scenario("smoke"), &folder);
    let status = drill.arg("--report").arg(&report).arg("--html").arg(&page).status().unwrap();

    let report = kept_promises(&report);
    assert_eq!(status.success(), report.passed);
    assert_eq!(report.faults["kill"], 1);
    assert!(report.faults["lying-sensor"] > 0 && report.faults["equivocate"] > 0);
    assert!(report.saved_ms.p50 >= 20, "a seal takes at least four hops of 5 ms");
    assert!(
        report.node.cpu_ms_per_s > 0.0 && report.node.sent_kb_per_s > 0.0 && report.node.rss_mb_max > 0.0
    );
    let timing = report.timing.unwrap();
    assert!(timing.shares.computing > 0.0 && timing.typical_reading.to_close >= 10, "{timing}");
    assert!(fs::read_to_string(page).unwrap().contains("<svg"));
    assert_eq!(leftovers(&folder), 0);
}

#[test]
fn two_machines_inject_every_event_and_are_judged_together() {
    let (_turn, folder) = take_turn();
    let file = scenario("every-event");
    let (records, logs) = drill_on_machines::<2>(&file, &folder);
    let [first, second] = logs.map(|log| {
        let events = log.lines().filter_map(|line| line.split_once(" s  ")).map(|(_, what)| what);
        events.filter(|what| what.contains(": ")).map(String::from).collect::<Vec<_>>()
    });
    assert_eq!(first.len(), 28, "14 events, each done and undone");
    assert_eq!(first, second, "both machines chose the same nodes");

    let report = folder.path().join("report.json");
    let judge =
        |records: &[PathBuf]| tidewatch("judge", &file).args(records).arg("--report").arg(&report).status();
    assert!(!judge(&records[..1]).unwrap().success(), "half of the evidence passes nothing");
    judge(&records).unwrap();
    let report = kept_promises(&report);
    assert!(report.faults.len() >= 14 && report.faults.values().all(|&count| count > 0), "{report}");
    let timing = report.timing.unwrap();
    assert!(timing.bytes[0].across_mbit.iter().all(|&mbit| mbit > 0.0), "both are traced: {timing}");
}

#[test]
fn machines_end_with_one_log_though_one_of_them_has_only_a_liar() {
    let (_turn, folder) = take_turn();
    let (file, report) = (folder.path().join("apart.toml"), folder.path().join("report.json"));
    let text = "name='apart'\nnodes=4\nseconds=6\nload={sensors=400, lying_sensors=20}
        liars=[{nodes=1, act=['censor']}]";
    fs::write(&file, text).unwrap();
    let (records, _) = drill_on_machines::<4>(&file, &folder);
    assert!(tidewatch("judge", &file).args(records).arg("--report").arg(&report).status().unwrap().success());
    assert!(kept_promises(&report).faults["lying-sensor"] > 0);
}

#[test]
fn two_machines_grow_renew_and_shrink_a_valley_together() {
    let (_turn, folder) = take_turn();
    let (file, report) = (folder.path().join("growth.toml"), folder.path().join("report.json"));
    let text = "name='growth'\nnodes=7\nfounders=4\nseconds=9\nload.sensors=280
        liars=[{nodes='reach:0.8-1', act=['equivocate']}]
        event=[{at=0, do='add', nodes='all'}, {at=1, do='revoke', nodes='reach:0.5-0.7'},
        {at=2, do='replace', nodes='reach:0.2-0.7'}, {at=3, do='remove', nodes='reach:0.1-0.4'}]";
    fs::write(&file, text).unwrap();
    let (records, logs) = drill_on_machines::<2>(&file, &folder);
    assert!(logs.iter().all(|log| log.contains("roster 5 is in force")), "{logs:?}");
    assert!(tidewatch("judge", &file).args(records).arg("--report").arg(&report).status().unwrap().success());
    assert_eq!(["add", "replace", "remove"].map(|what| kept_promises(&report).faults[what]), [3, 3, 2]);
}

#[test]
fn real_nodes_suffer_the_stalls_of_a_scenario() {
    let (_turn, folder) = take_turn();
    let (file, report) = (folder.path().join("stalls.toml"), folder.path().join("report.json"));
    let text = "name='stalls'\nnodes=4\nseconds=6\nload.sensors=400\nstalls=[{share=0.3, ms=[150, 150]}]";
    fs::write(&file, text).unwrap();
    assert!(drill(&file, &folder).arg("--report").arg(&report).status().unwrap().success());
    let timing = kept_promises(&report).timing.unwrap();
    assert!(timing.timers_late.iter().any(|&(ms, percent)| ms == 100 && percent > 0.0), "{timing}");
}

#[test]
fn radio_gauges_get_true_receipts_through_a_power_cut_and_a_lost_disk() {
    let (_turn, folder) = take_turn();
    let (file, report) = (folder.path().join("radio.toml"), folder.path().join("report.json"));
    let text = "name='radio'\nnodes=4\nseconds=8\nload={sensors=300, link={delay_ms=[30, 70], loss=0.2}}
        event=[{at=2, do='power-cut', nodes='all', for=1}, {at=6, do='wipe', nodes=1, for=1}]";
    fs::write(&file, text).unwrap();
    assert!(drill(&file, &folder).arg("--report").arg(&report).status().unwrap().success());
    let report = kept_promises(&report);
    assert!(report.saved_ms.p50 >= 60 && report.link_bytes_per_reading > Some(200.0), "{report}");
}

#[test]
fn a_drill_that_falls_behind_signs_what_the_simulator_does() {
    let (_turn, folder) = take_turn();
    let (file, report) = (folder.path().join("late.toml"), folder.path().join("report.json"));
    let text =
        "name='late'\nnodes=4\nseconds=6\nload.sensors=200\nevent=[{at=0, do='clock', skew_s=1, nodes=1},
        {at=1, do='surge', factor=9, nodes='all', for=1}, {at=2, do='hold', nodes=2, for=1}]";
    fs::write(&file, text).unwrap();
    let signed_by_second = || kept_promises(&report).series[..6].iter().map(|second| second.signed).collect();
    tidewatch("sim", &file).arg("--report").arg(&report).status().unwrap();
    let simulated: Vec<_> = signed_by_second();

    let mut drill =
        drill(&file, &folder).arg("--report").arg(&report).stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(drill.stderr.take().unwrap()).lines();
    assert!(log.any(|line| line.unwrap().contains("clock")));
    // It sleeps through the whole surge and the whole hold.
    kill_process(Pid::from_child(&drill), Signal::STOP).unwrap();
    std::thread::sleep(Duration::from_secs(4));
    kill_process(Pid::from_child(&drill), Signal::CONT).unwrap();
    assert!(drill.wait().unwrap().success());
    assert_eq!(signed_by_second(), simulated);
}

#[test]
fn a_drill_whose_strikes_come_late_fails() {
    let (_turn, folder) = take_turn();
    let (file, report) = (folder.path().join("tardy.toml"), folder.path().join("report.json"));
    let text = "name='tardy'\nnodes=4\nseconds=6\nload.sensors=20
        event=[{at=0, do='clock', skew_s=1, nodes=1}, {at=3, do='pause', nodes='key:1', for=1}]";
    fs::write(&file, text).unwrap();
    let mut drill =
        drill(&file, &folder).arg("--report").arg(&report).stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(drill.stderr.take().unwrap()).lines();
    assert!(log.any(|line| line.unwrap().contains("clock")));
    kill_process(Pid::from_child(&drill), Signal::STOP).unwrap();
    std::thread::sleep(Duration::from_secs(7));
    kill_process(Pid::from_child(&drill), Signal::CONT).unwrap();
    assert!(!drill.wait().unwrap().success());
    let report: Report = serde_json::from_slice(&fs::read(report).unwrap()).unwrap();
    assert!(matches!(&report.violations[..], [only] if only.contains("events_late_ms")), "{report}");
}

#[test]
fn a_chain_saves_through_a_restart_a_lost_disk_and_a_new_node() {
    let (_turn, folder) = take_turn();
    let (file, report) = (folder.path().join("chain.toml"), folder.path().join("report.json"));
    let text = "name='chain'\nnodes=7\nseconds=12\nload.sensors=200\nnetwork={loss=0.05, neighbours=1}
        event=[{at=1, do='kill', nodes='reach:0.4-0.5', for=1}, {at=5, do='wipe', nodes='reach:0-0.1', for=1},
        {at=9, do='replace', nodes='reach:0.5-0.7'}]";
    fs::write(&file, text).unwrap();
    assert!(drill(&file, &folder).arg("--report").arg(&report).status().unwrap().success());
    assert_eq!(kept_promises(&report).faults["replace"], 1);
}

/// Three sites on two machines, so that both use each link.
#[test]
fn backhauls_between_machines_are_shared_and_counted() {
    let (_turn, folder) = take_turn();
    let (file, report) = (folder.path().join("sites.toml"), folder.path().join("report.json"));
    let text = "name='sites'\nnodes=6\nseconds=6\nload.sensors=400
        network={sites=3, backhaul_mbit=20, loss=0.1, duplicate=0.05, corrupt=0.05}";
    fs::write(&file, text).unwrap();
    let (records, _) = drill_on_machines::<2>(&file, &folder);
    assert!(tidewatch("judge", &file).args(records).arg("--report").arg(&report).status().unwrap().success());
    let report = kept_promises(&report);
    // Each direction of a link joins 8 of the 30 ordered pairs of nodes.
    let share = report.backhaul_mbit_max.unwrap() / (6.0 * report.node.sent_kb_per_s * 8e-3);
    assert!((0.2..0.6).contains(&share), "{report}");
    assert!(report.routers.is_some_and(|it| it.delay.count > 0 && it.tallies.count > 0), "{report}");
}

#[test]
fn a_drill_that_is_interrupted_or_killed_leaves_no_process_and_no_data() {
    for signal in [Signal::INT, Signal::KILL] {
        let (_turn, folder) = take_turn();
        let file = folder.path().join("frozen.toml");
        let text = "name='frozen'\nnodes=4\nseconds=600\nload.sensors=4\nevent=[{at=0, do='pause', nodes=1}]";
        fs::write(&file, text).unwrap();
        let mut drill = drill(&file, &folder).stderr(Stdio::piped()).spawn().unwrap();
        let mut log = BufReader::new(drill.stderr.take().unwrap()).lines();
        assert!(log.any(|line| line.unwrap().contains("pause")));
        let children = living(|parent| parent == drill.id());
        assert_eq!((children.len(), leftovers(&folder)), (5, 1), "four nodes and the janitor, in one folder");

        kill_process(Pid::from_child(&drill), signal).unwrap();
        assert!(!drill.wait().unwrap().success());
        let began = Instant::now();
        while living(|_| true).iter().any(|pid| children.contains(pid)) {
            assert!(signal == Signal::KILL && began.elapsed() < Duration::from_secs(60), "a process is left");
            std::thread::sleep(Duration::from_millis(50));
        }
        assert_eq!(leftovers(&folder), 0);
    }
}

/// One valley at a time is all that two cores can carry.
fn take_turn() -> (MutexGuard<'static, ()>, TempDir) {
    static TURN: Mutex<()> = Mutex::new(());
    (TURN.lock().unwrap_or_else(PoisonError::into_inner), tempdir().unwrap())
}

fn scenario(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"))
}

fn tidewatch(command: &str, file: &Path) -> Command {
    let mut tidewatch = Command::new(env!("CARGO_BIN_EXE_tidewatch"));
    tidewatch.arg(command).arg(file);
    tidewatch
}

fn drill(file: &Path, folder: &TempDir) -> Command {
    let mut drill = tidewatch("drill", file);
    drill.arg("--data").arg(folder.path().join("data"));
    drill
}

/// Runs a drill on `N` machines, and returns each one's record and what it said.
fn drill_on_machines<const N: usize>(file: &Path, folder: &TempDir) -> ([PathBuf; N], [String; N]) {
    let hosts = free_hosts(N as u16);
    let records: [_; N] = std::array::from_fn(|index| folder.path().join(format!("record-{index}")));
    let machines = std::array::from_fn(|index| {
        let mut drill = drill(file, folder);
        drill.args(["--hosts", &hosts, "--index", &index.to_string(), "--record"]).arg(&records[index]);
        drill.stderr(Stdio::piped()).spawn().unwrap()
    });
    let logs = machines.map(|machine| {
        let output = machine.wait_with_output().unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{log}");
        log
    });
    (records, logs)
}

fn leftovers(folder: &TempDir) -> usize {
    folder.path().join("data").read_dir().unwrap().count()
}

/// Reads a report, and demands of it all but speed.
fn kept_promises(path: &Path) -> Report {
    let report: Report = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    let Promises { certified, durable, one_order, one_payload, sensor_order, no_forgery, timely: _ } =
        report.promises;
    assert!(certified && durable && one_order && one_payload && sensor_order && no_forgery, "{report}");
    assert!(report.readings.signed > 1000 && report.readings.saved == report.readings.signed, "{report}");
    assert!(
        report.violations.iter().all(|what| what.contains("p99") || what.contains("catch_up_s_max")),
        "{report}"
    );
    report
}

/// Hosts on loopback, each with room for its bulletin and ten more addresses.
fn free_hosts(count: u16) -> String {
    let is_free =
        |port| UdpSocket::bind(("127.0.0.1", port)).is_ok() && TcpListener::bind(("127.0.0.1", port)).is_ok();
    let mut firsts = std::iter::repeat_with(|| rand::random_range(2000..9000_u16)).take(1000);
    let first = firsts.find(|&first| (first..first + 11 * count).all(is_free)).unwrap();
    let hosts = (0..count).zip(["127.0.0.1", "localhost"].iter().cycle());
    hosts.map(|(index, name)| format!("{name}:{}", first + 11 * index)).collect::<Vec<_>>().join(",")
}

/// The processes that have not ended, among those whose parent fits.
fn living(fits: impl Fn(u32) -> bool) -> Vec<String> {
    let stats = fs::read_dir("/proc")
        .unwrap()
        .filter_map(|entry| fs::read_to_string(entry.ok()?.path().join("stat")).ok());
    let living = stats.filter_map(|stat| {
        let mut fields = stat.rsplit_once(") ")?.1.split(' ');
        let is_wanted = fields.next()? != "Z" && fits(fields.next()?.parse().ok()?);
        stat.split(' ').next().filter(|_| is_wanted).map(String::from)
    });
    living.collect()
}
