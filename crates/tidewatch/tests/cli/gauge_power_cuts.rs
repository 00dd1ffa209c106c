//! Gauges that are killed at a sync, lose their power there, or have calls to the disk fail. Each row must be logged once.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidewatch_proof::{Payload, SensorId};

use crate::harness::{Program, Site, eventually};
use crate::mosquitto::Mosquitto;
use crate::power::{Disk, failing};

const GAUGES: u32 = 24;
const AT_ONCE: u32 = 4;

/// One gauge, whose rows are numbered by their values.
struct Trial<'a> {
    site: &'a Site,
    sensor: u32,
    disk: Disk,
    dice: StdRng,
    first_s: u64,
    rows: u64,
    /// The share of its mishaps that are failing calls.
    failing: f64,
}

impl Trial<'_> {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.dice).expect("there are some")
    }

    fn rows(&mut self, count: u64) -> String {
        self.rows += count;
        (self.rows - count..self.rows)
            .map(|row| format!("time={},flow={}\n", self.first_s + row, 100_000 + row))
            .collect()
    }

    fn gauge(&self, input: &str) -> Command {
        self.site
            .command(format!("gauge --key sensors/{0}.key --spool spool-{0} {input}", self.sensor).trim_end())
    }

    /// Starts the gauge with a fault, perhaps with no link too, and ends it after `meanwhile`.
    fn mishap(
        &mut self,
        input: &str,
        stdin: impl Into<std::process::Stdio>,
        meanwhile: impl FnOnce(&mut Self),
    ) {
        let (mut gauge, has_failing_calls) = (self.gauge(input), self.dice.random_bool(self.failing));
        gauge.env("TIDEWATCH_ROSTER", self.pick(&["roster.toml", "no-link.toml"]));
        let most = self.pick(&[8, 20, 60]);
        let mut gauge = match has_failing_calls {
            true => Program::spawn_on(&mut failing(&mut self.dice, 10, &gauge), stdin),
            false => Program::spawn_on(&mut self.disk.until(self.dice.random_range(0..most), gauge), stdin),
        };
        meanwhile(self);
        let code = if self.dice.random() { gauge.kill() } else { gauge.terminate() };
        println!(
            "gauge {} ended with {code:?} at row {}: {:#?}",
            self.sensor,
            self.rows,
            gauge.lines().last()
        );
        assert!(matches!(code, None | Some(0 | 1)) && !gauge.has_said("panicked"), "{:#?}", gauge.lines());
        if has_failing_calls {
            self.disk.sync();
        } else if self.dice.random_bool(0.7) {
            self.disk.cut_power(&mut self.dice, false);
        }
    }

    fn await_rows(&self, gauge: &Program) {
        let last = || self.site.get(0, &format!("/v1/sensors/{}", self.sensor))["last"].as_u64();
        let explain = || format!("{} rows of gauge {}: {:#?}", self.rows, self.sensor, gauge.lines());
        eventually(explain, || last().filter(|&last| last >= self.rows));
    }
}

fn pause(dice: &mut StdRng, ms: Range<u64>) {
    thread::sleep(Duration::from_millis(dice.random_range(ms)));
}

/// Runs `story` for each gauge, and then lets it run in peace on the input that this gives.
fn log_each_row_once(site: &Site, story: impl Fn(&mut Trial) -> String + Sync) {
    site.write("no-link.toml", &site.read("roster.toml").replace("http://127.0.0.1:", "http://127.0.0.77:"));
    let first_s = UNIX_EPOCH.elapsed().expect("a clock").as_secs() - 6_000;
    let trial = |sensor: u32| {
        let (disk, dice) =
            (Disk::new(site, &format!("spool-{sensor}")), StdRng::seed_from_u64(sensor.into()));
        let mut trial = Trial { site, sensor, disk, dice, first_s, rows: 0, failing: 0.3 };
        let input = story(&mut trial);
        let mut gauge = Program::spawn(&mut trial.gauge(&input));
        trial.await_rows(&gauge);
        // A row that came twice would follow now.
        let deadline = Instant::now() + Duration::from_secs(1);
        eventually(String::new, || (gauge.has_ended() || Instant::now() > deadline).then_some(()));
        (sensor, trial.rows)
    };
    let counts = thread::scope(|scope| {
        let share =
            |first| scope.spawn(move || Vec::from_iter((first..GAUGES).step_by(AT_ONCE as usize).map(trial)));
        Vec::from_iter((0..AT_ONCE).map(share))
            .into_iter()
            .flat_map(|it| it.join().expect("it passed"))
            .collect::<Vec<_>>()
    });
    let log = site.readings(counts.iter().map(|&(_, rows)| rows as usize).sum());
    for (sensor, rows) in counts {
        let own = log
            .iter()
            .filter(|(_, entry)| entry.sensor() == SensorId(sensor))
            .flat_map(|(_, it)| it.payloads());
        let show = |payload| match payload {
            Payload::Reading(reading) => reading.measurements[0].decimal(),
            Payload::Gap(gap) => format!("gap {}-{}", gap.from, gap.to),
        };
        let given = Vec::from_iter((0..rows).map(|row| (100_000 + row).to_string()));
        assert_eq!(Vec::from_iter(own.map(show)), given, "gauge {sensor}");
    }
}

fn valley() -> Site {
    let mut site = Site::with_sensors(4, GAUGES as usize);
    site.start_all();
    site
}

#[test]
fn a_file_that_is_given_again_after_each_mishap_is_logged_once() {
    log_each_row_once(&valley(), |trial| {
        let (file, count) = (format!("rows-{}", trial.sensor), trial.pick(&[2, 30, 30, 900]));
        trial.site.write(&file, &trial.rows(count));
        for _ in 0..trial.dice.random_range(1..7) {
            let stdin = File::open(trial.site.path(&file)).expect("it is there");
            trial.mishap("", stdin, |trial| pause(&mut trial.dice, 50..700));
        }
        format!("--file {file}")
    });
}

/// The logger writes in pieces, and rotates its file as logrotate does, also while no gauge runs.
#[test]
fn a_followed_file_is_logged_once_through_mishaps_and_rotations() {
    log_each_row_once(&valley(), |trial| {
        let file = trial.site.path(&format!("weir-{}.csv", trial.sensor));
        let (input, older) =
            (format!("--follow {}", file.display()), |age| format!("{}.{age}", file.display()));
        let append = |text: &str| {
            let mut open = File::options().append(true).create(true).open(&file).expect("room on the disk");
            open.write_all(text.as_bytes()).expect("room on the disk");
        };
        let (mut unwritten, mut rotations) = (String::new(), 0);
        let mut act = |trial: &mut Trial| {
            let (how, count) = (trial.dice.random_range(0..6), trial.pick(&[1, 1, 3, 200]));
            unwritten += &trial.rows(count);
            let held_back = if how > 1 { trial.pick(&[0, 3]) } else { 0 };
            append(unwritten.drain(..unwritten.len() - held_back).as_str());
            pause(&mut trial.dice, 20..300);
            if how <= 1 {
                (1..=rotations)
                    .rev()
                    .for_each(|age| fs::rename(older(age), older(age + 1)).expect("it is there"));
                if how == 0 { fs::rename(&file, older(1)) } else { fs::copy(&file, older(1)).map(drop) }
                    .expect("room");
                fs::write(&file, "").expect("room on the disk");
                rotations += 1;
            }
        };
        // A first start reads no rotated file.
        append(&trial.rows(1));
        trial.await_rows(&Program::spawn(&mut trial.gauge(&input)));
        trial.disk.sync();
        for _ in 0..trial.dice.random_range(2..7) {
            let stdin = std::process::Stdio::null();
            trial.mishap(&input, stdin, |trial| (0..trial.dice.random_range(0..6)).for_each(|_| act(trial)));
            (0..trial.dice.random_range(0..4)).for_each(|_| act(trial));
        }
        append(&(unwritten + &trial.rows(1)));
        input
    });
}

#[test]
fn a_brokers_messages_are_logged_once_through_mishaps() {
    let site = valley();
    let broker = Mosquitto::with_long_queues(&site);
    log_each_row_once(&site, |trial| {
        let (topic, file) = (format!("g/{}", trial.sensor), format!("rows-{}", trial.sensor));
        let input = format!("--mqtt {} --topic {topic}", broker.address);
        let publish = |trial: &mut Trial, count| {
            site.write(&file, &trial.rows(count));
            broker.publish_lines(&topic, &site.path(&file));
        };
        let first = Program::spawn(&mut trial.gauge(&input));
        first.wait_until_said("listening to");
        publish(trial, 1);
        trial.await_rows(&first);
        drop(first);
        trial.disk.sync();
        for _ in 0..trial.dice.random_range(1..6) {
            trial.mishap(&input, std::process::Stdio::null(), |trial| {
                for _ in 0..3 {
                    let count = trial.pick(&[1, 3, 60]);
                    publish(trial, count);
                }
            });
        }
        input
    });
}

/// A power cut would end the pipe's writer too, so there is none.
#[test]
fn a_pipe_that_outlasts_its_gauge_is_logged_once_through_failing_calls() {
    log_each_row_once(&valley(), |trial| {
        let ((reader, mut writer), mut unwritten) = (std::io::pipe().expect("a pipe"), String::new());
        trial.failing = 1.0;
        for _ in 0..trial.dice.random_range(1..4) {
            trial.mishap("", reader.try_clone().expect("a descriptor"), |trial| {
                for _ in 0..4 {
                    let (count, held_back) = (trial.pick(&[1, 4, 150]), trial.pick(&[0, 3]));
                    unwritten += &trial.rows(count);
                    let piece = unwritten.drain(..unwritten.len() - held_back);
                    writer.write_all(piece.as_str().as_bytes()).expect("the pipe has room");
                    pause(&mut trial.dice, 100..200);
                }
            });
        }
        writer.write_all(unwritten.as_bytes()).expect("the pipe has room");
        drop(writer);
        Program::spawn_on(&mut trial.gauge(""), reader).exit_code();
        String::new()
    });
}
