//! What loggers and agencies write is logged as it was measured. The cases are in `tests/inputs`, by kind.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::thread;
use std::time::SystemTime;

use rustix::process::Signal;
use serde::Deserialize;
use tidewatch_gauge::Sample;
use tidewatch_proof::{Entry, Reading, SensorId};

use crate::changes::{enact, pilot};
use crate::gates::{ALERT, CLEAR, UNKNOWN, wait_for_answer};
use crate::gauges::GAUGE;
use crate::harness::{Program, Site, eventually};
use crate::mosquitto::Mosquitto;

const CASES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/inputs");
const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/loggers");

#[derive(Deserialize)]
struct Kind {
    case: Vec<Case>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Case {
    about: String,
    #[serde(default)]
    args: Vec<String>,
    declaration: Option<String>,
    /// A part of the reason, if a run must fail.
    says: Option<String>,
    /// A line for each reading. One that is dated by the gauge's clock has `arrival` for its time.
    logged: String,
    run: Vec<Run>,
}

/// One start of the gauge.
#[derive(Deserialize)]
struct Run {
    how: String,
    text: String,
}

fn cases() -> Vec<Case> {
    let files = fs::read_dir(CASES).expect("it is there").map(|file| fs::read_to_string(file?.path()));
    files.flat_map(|text| toml::from_str::<Kind>(&text.expect("text")).expect("cases").case).collect()
}

fn piped(bytes: &[u8]) -> std::io::PipeReader {
    let (pipe, mut logger) = std::io::pipe().expect("a pipe");
    logger.write_all(bytes).expect("it fits");
    pipe
}

impl Case {
    /// Gives the exit code of each run, and all that they printed.
    fn play(&self, site: &Site, nth: usize, words: &str) -> (Vec<Option<i32>>, Vec<String>) {
        let (mut codes, mut lines) = (Vec::new(), Vec::new());
        for Run { how, text } in &self.run {
            let (mut command, mut path) = (site.command(words), site.path(&format!("{nth}.dat")));
            command.args(&self.args);
            if let Some(declaration) = &self.declaration {
                site.write(&format!("{nth}.toml"), declaration);
                command.arg(format!("--declaration={nth}.toml"));
            }
            let mut gauge = match how.as_str() {
                "example" => {
                    let sample = Path::new(EXAMPLES).join(text);
                    command.arg("--declaration").arg(sample.with_extension("toml"));
                    if self.logged.starts_with("arrival") {
                        Program::spawn_on(&mut command, piped(&fs::read(sample).expect("it is there")))
                    } else {
                        Program::spawn(command.arg("--file").arg(sample))
                    }
                }
                "pipe" => Program::spawn_on(&mut command, piped(text.as_bytes())),
                "mqtt" => {
                    let broker = Mosquitto::with_settings(site, &nth.to_string(), "allow_anonymous true");
                    let mut gauge = Program::spawn(command.arg(format!("--mqtt={}", broker.address)));
                    gauge.wait_for("listening");
                    for (topic, message) in text.lines().filter_map(|line| line.split_once(' ')) {
                        broker.publish(topic, message, &[]);
                    }
                    let sign = if words.contains("--dry-run") { "Z " } else { "saved number" };
                    self.logged.lines().for_each(|_| _ = gauge.wait_for(sign));
                    eventually(
                        || self.about.clone(),
                        || self.says.iter().all(|why| gauge.has_said(why)).then_some(()),
                    );
                    gauge.signal(Signal::TERM);
                    gauge
                }
                _ => {
                    let before =
                        if how == "file" { Vec::new() } else { fs::read(&path).expect("it is there") };
                    fs::write(&path, [&before, text.as_bytes()].concat()).expect("room on the disk");
                    if how == "append and rename" {
                        let rotated = path.with_extension("dat.1");
                        fs::rename(std::mem::replace(&mut path, rotated), &path).expect("it is there");
                    }
                    Program::spawn_on(&mut command, File::open(path).expect("it is there"))
                }
            };
            codes.push(gauge.exit_code());
            lines.extend(gauge.lines());
        }
        (codes, lines)
    }

    fn check(
        &self,
        (codes, lines): &(Vec<Option<i32>>, Vec<String>),
        readings: &[String],
        start: SystemTime,
    ) {
        let parse = |line: &str| {
            let (time, values) = line.split_once(' ').expect("a time and values");
            let time =
                humantime::parse_rfc3339(time).ok().filter(|time| !(start..SystemTime::now()).contains(time));
            let values = values.split(' ').filter_map(|value| value.split_once('='));
            (
                time,
                Vec::from_iter(
                    values.map(|(kind, value)| (kind.to_owned(), value.parse::<f64>().expect("a number"))),
                ),
            )
        };
        let is_right = readings.iter().map(|line| parse(line)).eq(self.logged.lines().map(parse));
        let is_explained = match &self.says {
            Some(why) => codes.contains(&Some(1)) && lines.iter().any(|line| line.contains(why)),
            None => codes.iter().all(|code| *code == Some(0)),
        };
        assert!(is_right && is_explained, "{}\n{readings:#?}\n{codes:?}\n{lines:#?}", self.about);
    }
}

/// The readings in the log, once node 0 has all that is saved.
pub(crate) fn readings(site: &Site) -> Vec<Reading> {
    let last =
        site.submit(site.valley.sensors.len() as u32 - 1, "level=0")["index"].as_u64().expect("an index");
    site.wait_for_status(0, |node| node.status.log_size > last);
    let entries: Vec<Entry> =
        serde_json::from_value(site.get(0, "/v1/log?limit=2048")["entries"].take()).expect("entries");
    entries[..last as usize].iter().flat_map(Entry::readings).collect()
}

#[test]
fn each_input_is_logged_with_its_right_values() {
    let (cases, start) = (cases(), SystemTime::now());
    let mut site = Site::with_sensors(4, cases.len() + 1);
    site.start_all();
    let play = |nth: usize| {
        cases[nth].play(&site, nth, &format!("gauge --key sensors/{nth}.key --spool spool-{nth}"))
    };
    let outcomes = thread::scope(|scope| {
        let plays = Vec::from_iter((0..cases.len()).map(|nth| scope.spawn(move || play(nth))));
        Vec::from_iter(plays.into_iter().map(|play| play.join().unwrap()))
    });
    let log = readings(&site);
    for ((nth, case), outcome) in (0..).zip(&cases).zip(&outcomes) {
        let own = log.iter().filter(|reading| reading.sensor == SensorId(nth)).cloned();
        let own =
            own.map(|Reading { time_ms, measurements, .. }| Sample { time_ms, measurements }.to_string());
        case.check(outcome, &Vec::from_iter(own), start);
    }
}

#[test]
fn a_dry_run_prints_just_what_would_be_logged() {
    let (site, start) = (Site::laid_out(), SystemTime::now());
    fs::remove_file(site.path("roster.toml")).unwrap();
    for (nth, case) in cases().iter().enumerate().filter(|(_, case)| case.run.len() == 1) {
        let outcome = case.play(&site, nth, "gauge --dry-run");
        let readings = outcome.1.iter().filter(|line| line.starts_with(char::is_numeric)).cloned();
        case.check(&outcome, &Vec::from_iter(readings), start);
    }
}

#[test]
fn a_dry_run_needs_no_roster_and_leaves_the_spool_alone() {
    let site = Site::laid_out();
    site.write(
        "rows",
        &String::from_iter((0..20_000).map(|nth| format!("time={},level=1.25\n", 1_700_000_000 + nth))),
    );
    for words in ["", " --key sensors/0.key --spool spool"] {
        let mut command = site.command(&format!("gauge --dry-run --json --file rows{words}"));
        let output = command.env_remove("TIDEWATCH_ROSTER").output().unwrap();
        let samples = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Sample>();
        assert_eq!((output.status.code(), samples.flatten().count()), (Some(0), 20_000));
    }
    assert!(!site.path("spool").exists());
}

#[test]
fn a_gate_says_unknown_once_a_gauge_has_lost_rain_and_alert_if_the_rest_is_enough() {
    let site = pilot();
    enact(&site, "set-gauge gauge-0 --period-s 600");
    let rule = "name = 'storm'\ngauges = { gauge-0 = 0 }\nkind = 'rain'\ntake = 'sum'\nwindow = '1h'\nabove = 30\nclear = 10";
    site.write("storm.toml", &format!("sender = 'test@example.org'\n[[rule]]\n{rule}"));
    let _follower = site.spawn("follow --rules storm.toml --state state");
    let wait_for = |code, text| wait_for_answer(&site, "storm --state state", code, text);
    let (mut gauge, now) = (site.spawn(GAUGE), SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs());
    let row = |ago: u64, values: &str| format!("time={},{values}", now + 50 - 600 * ago);
    // A sum shows nothing until its window has filled.
    (3..=10).rev().for_each(|ago| gauge.type_line(&row(ago, "rain=0.2")));
    // A level that was not measured says nothing about rain, and gives no gap.
    gauge.type_line(&row(2, "level=NAN,rain=1"));
    gauge.wait_for("saved number 9 ");
    wait_for(CLEAR, "");
    gauge.type_line(&row(0, "rain=2"));
    gauge.wait_for("saved a gap up to number 10 ");
    gauge.wait_for("saved number 11 ");
    wait_for(UNKNOWN, "");
    gauge.type_line(&row(1, "rain=31"));
    wait_for(ALERT, "");
}
