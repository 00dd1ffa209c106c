//! A sensor that is polled over Modbus TCP.
//!
//! Each poll becomes a row of JSON in a pipe of the gauge's own, so the declaration, the counters and the intake treat it
//! as any logger's. The row is dated when the sensor was asked, so no wait makes a value look newer than it is. Each poll
//! has its own connection, so no late answer can pass for the next, and the gauges behind one gateway [take turns](super::turns).

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::str::FromStr;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use serde::Deserialize;
use tidewatch_net::{Dialer, Target};
use tidewatch_proof::Kind;
use tokio::io::AsyncWriteExt;
use tokio::net::unix::pipe;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use tokio_modbus::client::{Client, tcp};
use tokio_modbus::{ExceptionCode, Request, Response, Slave};

use super::Outlet;
use super::turns::{Standing, Turns};
use crate::{Declaration, Notice};

const PORT: u16 = 502;
/// For a connection, and for each answer. A gateway to a slow serial line takes about a second.
const PATIENCE: Duration = Duration::from_secs(3);
/// A poll that is turned away is tried again after a pause of so many milliseconds. It varies, since another process may
/// poll the same gateway in step.
const PAUSE_MS: std::ops::Range<u64> = 50..400;
/// For how long that goes on, if half a period is longer. The wait for its turn does not count.
const TRIES_FOR: Duration = Duration::from_secs(10);

/// A sensor, and what to read from it how often.
pub struct Poll {
    device: Device,
    unit: u8,
    registers: Vec<Register>,
    every: Every,
}

/// What one try has brought.
#[derive(Default)]
struct Answers {
    /// A member of JSON for each value.
    values: String,
    faults: BTreeSet<String>,
    /// Whether the wait for it ran out.
    is_silent: bool,
    /// Whether a connection failed at once, or the sensor was busy. Another try may then do better.
    is_turned_away: bool,
}

/// A host and a port.
#[derive(Clone, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Device(String, u16);

/// A period of a second to a day.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Every(Duration);

/// Where a sensor keeps one value, and in what form. Nothing in an answer shows either, so neither has a default.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Register {
    kind: Kind,
    is_input: bool,
    address: u16,
    form: Form,
    /// Whether the low word of two comes first.
    is_swapped: bool,
}

#[derive(Clone, Copy)]
enum Form {
    U16,
    I16,
    U32,
    I32,
    F32,
}

impl Poll {
    pub(crate) fn new(device: Device, unit: u8, registers: Vec<Register>, every: Every) -> io::Result<Self> {
        Register::are_apart(&registers).then_some(Self { device, unit, registers, every }).ok_or_else(|| {
            io::Error::other("give each kind a register just once, and a second instrument another kind")
        })
    }

    /// Refuses amounts of rain, since nothing shows whether a register has changed since the last poll.
    pub(super) fn check_rain(&self, declaration: &Declaration) -> Result<(), String> {
        let why = "an amount of rain would count twice if two polls found it in its register: read the sensor's total, \
                   and declare rain.counter = true";
        let has_amounts =
            self.registers.iter().any(|it| it.kind == Kind::RAIN) && !declaration.rain().is_counter;
        if has_amounts { Err(why.into()) } else { Ok(()) }
    }

    /// Tells the declaration all that chooses each value's instrument.
    pub(super) fn declare(&self, declaration: Declaration) -> Declaration {
        let (Device(host, port), unit) = (&self.device, self.unit);
        declaration.with_poll(self.registers.iter().map(|it| {
            let register = (u8::from(it.is_input), it.address, it.form as u8, u8::from(it.is_swapped));
            (it.kind, format!("{} {port} {unit} {register:?}", host.to_lowercase()))
        }))
    }

    /// Begins to poll, until the outlet is stopped, and gives the pipe that the rows come out of.
    pub(super) fn start(self, outlet: Outlet) -> io::Result<File> {
        let (reader, writer) = io::pipe()?;
        let rows = pipe::Sender::from_owned_fd(writer.into())?;
        tokio::spawn(async move { outlet.unless_stopped(self.run(rows, &outlet)).await });
        Ok(OwnedFd::from(reader).into())
    }

    async fn run(self, mut rows: pipe::Sender, outlet: &Outlet) -> io::Result<()> {
        let (mut ticks, mut told) = (interval(self.every.0), None);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let name = format!("Modbus unit {} at {}:{}", self.unit, self.device.0, self.device.1);
        let (turns, mut standing) = (Turns::at(&self.device.0, self.device.1), Standing::default());
        loop {
            ticks.tick().await;
            let (time, Answers { values, faults, .. }) = self.poll(&turns, &mut standing).await;
            if told.as_ref() != Some(&faults) {
                let absent = |why: &String| Notice::Absent(name.clone().into(), why.clone());
                let well = faults.is_empty().then(|| Notice::Listening(name.clone()));
                for notice in Vec::from_iter(faults.iter().map(absent).chain(well)) {
                    outlet.tell(notice).await;
                }
                told = Some(faults);
            }
            if !values.is_empty() {
                rows.write_all(format!("{{\"time\":\"{time:.3}\"{values}}}\n").as_bytes()).await?;
            }
        }
    }

    /// The fullest try, and when that began.
    async fn poll(&self, turns: &Turns, standing: &mut Standing) -> (Timestamp, Answers) {
        let (mut spent, mut best, mut claim) = (Duration::ZERO, None::<(Timestamp, Answers)>, None);
        loop {
            let Some((time, took, answers)) = turns.take(standing, self.try_once(turns)).await else {
                (standing.misses, claim) = (standing.misses.max(1), None);
                continue;
            };
            let (is_turned_away, is_silent) =
                (answers.is_turned_away && !answers.is_silent, answers.is_silent);
            if is_turned_away && standing.misses == 0 && claim.is_none() {
                claim = turns.claim().await;
            }
            if !is_silent && !answers.values.is_empty() {
                turns.note_answer(standing, took);
            }
            let count = |it: &Answers| it.values.matches(',').count();
            let fullest = best.filter(|(_, it)| count(it) > count(&answers)).unwrap_or((time, answers));
            // It may only have waited behind overdue tries on the gateway's serial line.
            if is_silent && standing.misses == 0 && fullest.1.values.is_empty() {
                (standing.misses, claim, best) = (1, None, None);
                continue;
            } else if !is_turned_away || spent >= TRIES_FOR.min(self.every.0 / 2) {
                let has_missed = fullest.1.is_silent || fullest.1.values.is_empty();
                standing.misses = if has_missed { standing.misses.saturating_add(1) } else { 0 };
                return fullest;
            }
            best = Some(fullest);
            let pause = Duration::from_millis(rand::random_range(PAUSE_MS));
            spent += took + pause;
            sleep(pause).await;
        }
    }

    /// With when it began, and how long it took.
    async fn try_once(&self, turns: &Turns) -> (Timestamp, Duration, Answers) {
        let (time, began, mut answers) = (Timestamp::now(), Instant::now(), Answers::default());
        if let Err(why) = self.ask(turns, &mut answers).await {
            answers.is_turned_away |= !answers.is_silent;
            answers.faults.insert(why);
        }
        (time, began.elapsed(), answers)
    }

    /// A register that the sensor refuses costs no other.
    async fn ask(&self, turns: &Turns, answers: &mut Answers) -> Result<(), String> {
        let Answers { values, faults, is_silent, is_turned_away } = answers;
        let Device(host, port) = self.device.clone();
        let target = Target { host, port, likely_ip: None, is_tls: false, patience: PATIENCE };
        let began = Instant::now();
        let stream = timeout(2 * PATIENCE, Dialer::installed().connect(&target)).await;
        *is_silent = !matches!(stream, Ok(Ok(_))) && began.elapsed() >= PATIENCE;
        let stream = stream.or(Err("it cannot be reached"))?.map_err(|why| why.to_string())?;
        let mut sensor = tcp::attach_slave(stream, Slave(self.unit));
        for register in &self.registers {
            let answer = turns.hear(PATIENCE, sensor.call(register.request())).await;
            *is_silent = answer.is_none();
            let answer = answer.ok_or("it does not answer")?.map_err(|why| match why {
                // The library gives the thread's last error for a connection that has ended.
                tokio_modbus::Error::Transport(_) => {
                    "it has closed the connection, and may have too many".into()
                }
                why => why.to_string(),
            })?;
            *is_turned_away |= answer == Err(ExceptionCode::ServerDeviceBusy);
            let Register { kind, address, .. } = register;
            match answer.map(|it| register.value(it)) {
                Ok(Some(value)) => *values += &format!(",\"{kind}\":{value}"),
                Ok(None) => {
                    _ = faults.insert(format!("its answer for address {address} has the wrong length"))
                }
                Err(code) => {
                    _ = faults.insert(format!("it refuses address {address}, which counts from 0: {code}"))
                }
            }
        }
        Ok(())
    }
}

impl Register {
    /// Whether each has a kind of its own.
    pub(crate) fn are_apart(all: &[Self]) -> bool {
        BTreeSet::from_iter(all.iter().map(|it| it.kind)).len() == all.len()
    }

    fn request(&self) -> Request<'static> {
        let count = if matches!(self.form, Form::U16 | Form::I16) { 1 } else { 2 };
        let read = if self.is_input { Request::ReadInputRegisters } else { Request::ReadHoldingRegisters };
        read(self.address, count)
    }

    /// As JSON, in which a float that is no number is `null`.
    fn value(&self, answer: Response) -> Option<String> {
        let (Response::ReadInputRegisters(mut words) | Response::ReadHoldingRegisters(mut words)) = answer
        else {
            return None;
        };
        if self.is_swapped {
            words.reverse();
        }
        let joined = |high: u16, low: u16| u32::from(high) << 16 | u32::from(low);
        Some(match (self.form, &words[..]) {
            (Form::U16, &[word]) => word.to_string(),
            (Form::I16, &[word]) => word.cast_signed().to_string(),
            (Form::U32, &[high, low]) => joined(high, low).to_string(),
            (Form::I32, &[high, low]) => joined(high, low).cast_signed().to_string(),
            (Form::F32, &[high, low]) => serde_json::to_string(&f32::from_bits(joined(high, low))).ok()?,
            _ => return None,
        })
    }
}

impl FromStr for Register {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let shape = "write a register as level=holding:0:i16, with `holding` or `input`, an address from 0, and one of \
                     u16, i16, u32, i32 and f32. Add `-swapped` to the last three if the low word comes first";
        let (kind, place) = text.split_once('=').ok_or(shape)?;
        let [table @ ("holding" | "input"), address, form] = Vec::from_iter(place.split(':'))[..] else {
            return Err(shape.into());
        };
        let (form, is_swapped) = form.strip_suffix("-swapped").map_or((form, false), |it| (it, true));
        let form = match (form, is_swapped) {
            ("u16", false) => Form::U16,
            ("i16", false) => Form::I16,
            ("u32", _) => Form::U32,
            ("i32", _) => Form::I32,
            ("f32", _) => Form::F32,
            _ => return Err(shape.into()),
        };
        let kind = kind.parse().map_err(|why: tidewatch_proof::Error| why.to_string())?;
        Ok(Self {
            kind,
            is_input: table == "input",
            address: address.parse().or(Err(shape))?,
            form,
            is_swapped,
        })
    }
}

impl FromStr for Device {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let shape = "write the sensor's address as HOST or HOST:PORT";
        let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
            Some((host, port)) => (host, port.parse().or(Err(shape))?),
            None => (text, PORT),
        };
        let is_plain = !host.is_empty()
            && !host.contains(['/', '@', ' '])
            && (host.starts_with('[') || !host.contains(':'));
        is_plain.then(|| Self(host.into(), port)).ok_or(shape.into())
    }
}

impl FromStr for Every {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let period = text.parse::<SignedDuration>().ok().filter(|it| (1..=86_400).contains(&it.as_secs()));
        period
            .map(|it| Self(it.unsigned_abs()))
            .ok_or("give a period of a second to a day, such as 10s or 15m".into())
    }
}

macro_rules! from_string {
    ($($name:ty),*) => {$(
        impl TryFrom<String> for $name {
            type Error = String;

            fn try_from(text: String) -> Result<Self, String> {
                text.parse()
            }
        }
    )*};
}
from_string!(Device, Every, Register);

#[test]
fn each_form_gives_its_number_and_an_answer_of_another_length_gives_none() {
    let value = |form: &str, words: &[u16]| {
        let register: Register = format!("level=input:7:{form}").parse().unwrap();
        register.value(Response::ReadInputRegisters(words.into()))
    };
    for (form, words, wanted) in [
        ("u16", &[0xfffe][..], "65534"),
        ("i16", &[0xfffe], "-2"),
        ("u32", &[1, 2], "65538"),
        ("i32-swapped", &[0xfffe, 0xffff], "-2"),
        ("f32", &[0x3f9d, 0xf3b6], "1.234"),
        ("f32-swapped", &[0xf3b6, 0x3f9d], "1.234"),
        ("f32", &[0x7fc0, 0], "null"),
    ] {
        assert_eq!(value(form, words).as_deref(), Some(wanted));
        assert_eq!((value(form, &words[1..]), value(form, &[words, &[0]].concat())), (None, None));
    }
    for bad in [
        "level",
        "level=40001",
        "level=holding:0",
        "level=coil:0:u16",
        "level=input:0:u16-swapped",
        "depth=input:0:u16",
    ] {
        assert!(bad.parse::<Register>().is_err(), "{bad}");
    }
}
