//! The replies on an SDI-12 bus, with or without the commands before them.
//!
//! A sensor first announces how many values it will have, and then gives them in one reply or several. A value is
//! known only by its place among them, so a row is made only once all have come.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Kind;

use super::field::{Role, Selector};
use super::row::{Cell, Origin};
use super::{BadInput, Missing, Pass, digest};

/// A sign, seven digits and a point.
const VALUE_BYTES_MAX: usize = 9;
/// `aD0!` to `aD9!`. It bounds the decoder's state.
const MARKS_MAX: usize = 10;

/// The measurement that is under way.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Exchange {
    /// How many values were announced. With `None`, as in continuous measurements, each reply is whole.
    announced: Option<u16>,
    received: u16,
    /// Those of them that the declaration takes.
    taken: Vec<(Role, String)>,
    /// Whether the last command asked for another set of values than the declared one.
    is_other_set: bool,
}

/// What the recorder has asked, as far as the input shows it.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Commands {
    /// What the next line answers, if it has no command of its own.
    asked: Asked,
    /// Whether a command has begun the measurement, and its values are to be fetched with `aDn!`.
    is_fetched: bool,
    needs_checksum: bool,
    /// How many values the measurement before a continuous one had, or 0.
    count_before: u16,
    /// How many replies of this measurement have been taken.
    replies: u16,
    /// For the first of those, the place of its first value and a hash of its text.
    marks: Vec<(u16, u32)>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
enum Asked {
    #[default]
    Unknown,
    /// The reply with this number.
    Data(u16),
    NoMeasurement,
}

pub(super) fn read(pass: &mut Pass<'_>, line: &str) {
    let line = line.trim();
    let address = pass.declaration.address;
    // A command has no line end, so those that got no answer stand before the next.
    let (commands, reply) = line.rsplit_once('!').unwrap_or(("", line));
    let commands = commands.split('!').map(str::trim).filter(|it| !it.is_empty());
    for command in commands.clone().filter_map(|it| it.strip_prefix(address.unwrap_or('0'))) {
        pass.state.added.commands.asked = obey(pass, command);
    }
    let last = commands.clone().next_back().unwrap_or(line);
    if !last.starts_with(address.unwrap_or('0')) {
        if address.is_none() || !last.starts_with(|first: char| first.is_ascii_alphanumeric()) {
            pass.refuse(BadInput::Form("it is not from the gauge's SDI-12 `address`".into()), line);
        }
        return;
    }
    let reply = reply.trim_start();
    let Some(body) = reply.strip_prefix(address.unwrap_or('0')) else {
        if !reply.is_empty() {
            pass.refuse(BadInput::Form("its reply is not from the address that was asked".into()), line);
        }
        return;
    };
    let asked = std::mem::take(&mut pass.state.added.commands.asked);
    if body.is_empty() || asked == Asked::NoMeasurement || pass.state.exchange.is_other_set {
        return;
    }
    // Three digits of seconds, and one to three of the count.
    if (4..=6).contains(&body.len()) && body.bytes().all(|byte| byte.is_ascii_digit()) {
        if pass.state.exchange.announced.is_some() || pass.state.added.commands.replies > 0 {
            start(pass);
        }
        pass.state.exchange.announced = body[3..].parse().ok();
    } else if let Err(why) = receive(pass, asked, reply, line) {
        pass.refuse(BadInput::Form(why.into()), line);
    }
}

/// Takes a command without its address.
fn obey(pass: &mut Pass<'_>, command: &str) -> Asked {
    let name = command.trim_end_matches(|letter: char| letter.is_ascii_digit());
    let number = command[name.len()..].parse().unwrap_or(0);
    if name == "D" {
        return Asked::Data(number);
    }
    if !["M", "MC", "C", "CC", "R", "RC", "HA", "HB", "V"].contains(&name) {
        return Asked::NoMeasurement;
    }
    let (is_fetched, count_before) = (!name.starts_with('R'), pass.state.exchange.announced.unwrap_or(0));
    start(pass);
    pass.state.exchange.is_other_set =
        matches!(name, "V" | "HB") || number != u16::from(pass.declaration.measurement);
    pass.state.added.commands = Commands {
        is_fetched,
        needs_checksum: name.len() > 1,
        count_before: if is_fetched { 0 } else { count_before },
        ..Commands::default()
    };
    Asked::Unknown
}

/// Ends the measurement that was under way.
fn start(pass: &mut Pass<'_>) {
    let (last, commands) =
        (std::mem::take(&mut pass.state.exchange), std::mem::take(&mut pass.state.added.commands));
    if let Some(count) = last.announced.filter(|&count| (1..count).contains(&last.received)) {
        let why = format!("the measurement before it gave {} of its {count} values", last.received);
        pass.refuse(BadInput::Form(why), &String::from_iter(last.taken.into_iter().map(|(_, text)| text)));
    }
    if !last.is_other_set && last.received < last.announced.unwrap_or(commands.is_fetched.into()) {
        pass.decoded.lose(Kind::RAIN, None, Missing::Value);
    }
}

fn receive(pass: &mut Pass<'_>, asked: Asked, reply: &str, line: &str) -> Result<(), &'static str> {
    let (exchange, commands) = (&mut pass.state.exchange, &mut pass.state.added.commands);
    let values = values(reply, commands.needs_checksum)?;
    let length = u16::try_from(values.len()).unwrap_or(u16::MAX);
    if ![0, length].contains(&std::mem::take(&mut commands.count_before)) {
        return Err(
            "it has another number of values than the measurement before it, so it may be another set",
        );
    }
    let Some(first) = commands.place(exchange, asked, digest(&[reply.as_bytes()]) as u32)? else {
        // After a whole measurement, it may as well be of an equal one whose command was garbled.
        if exchange.announced.is_none_or(|count| exchange.received == count) {
            pass.decoded.lose(Kind::RAIN, None, Missing::Value);
        }
        return Ok(());
    };
    exchange.received = first.saturating_add(length);
    let count = exchange.announced.unwrap_or(exchange.received);
    if exchange.received > count {
        return Err("it has more values than the sensor announced, so it may be a repeat");
    }
    for field in &pass.declaration.fields {
        if let Selector::Place(place) = field.from
            && let Some(nth) = place.checked_sub(first)
        {
            exchange.taken.retain(|(role, _)| *role != field.role);
            exchange.taken.extend(values.get(usize::from(nth)).map(|value| (field.role, (*value).into())));
        }
    }
    if exchange.received < count {
        return Ok(());
    }
    let mut cells = Vec::from_iter(exchange.taken.drain(..).map(|(role, text)| Cell::new(role, text)));
    if cells.len() < pass.declaration.fields.len() {
        return Err("it has fewer values than the declaration takes");
    }
    cells.sort_by_key(|cell| cell.role.kind());
    pass.take_row(cells, Origin::Other(&line));
    Ok(())
}

impl Commands {
    /// The place of the first value of the reply with this hash, or `None` if that has been taken already.
    fn place(&mut self, exchange: &Exchange, asked: Asked, hash: u32) -> Result<Option<u16>, &'static str> {
        if exchange.announced.is_none() && !self.is_fetched {
            (self.replies, self.marks) = (0, Vec::new());
        }
        let nth = match asked {
            Asked::Data(nth) => nth,
            _ if self.marks.iter().any(|mark| mark.1 == hash) => {
                return Err("it equals an earlier reply of its measurement, so it may be a repeat");
            }
            _ => self.replies,
        };
        let is_open = exchange.announced.is_some_and(|count| exchange.received != count);
        let first = match self.marks.get(usize::from(nth)) {
            Some(&(_, known)) if known == hash => return Ok(None),
            // The recorder asks again if it did not understand, so the later reply holds.
            Some(&(first, _)) if is_open => first,
            _ if nth < self.replies => return Err("it differs from the last reply to the same command"),
            _ if nth > 0 && exchange.announced.is_none() => {
                return Err("the sensor's count of values is missing, so their places are not known");
            }
            _ if nth > self.replies => {
                return Err("the reply before it is missing, so its places are not known");
            }
            _ if nth == 0 => 0,
            _ => exchange.received,
        };
        self.replies = nth.saturating_add(1);
        self.marks.truncate(nth.into());
        self.marks.extend((self.marks.len() < MARKS_MAX).then_some((first, hash)));
        Ok(Some(first))
    }
}

/// Each value begins with its sign.
fn values(reply: &str, needs_checksum: bool) -> Result<Vec<&str>, &'static str> {
    const NO_REPLY: &str = "it is not an SDI-12 reply with values";
    if !reply.is_ascii() || !reply[1..].starts_with(['+', '-']) {
        return Err(NO_REPLY);
    }
    let mut rest = match reply.as_bytes().split_last_chunk::<3>() {
        Some((data, sum)) if sum.iter().all(|byte| byte & 0x40 != 0) => {
            if *sum != checksum(data) {
                return Err("its checksum is wrong");
            }
            &reply[1..data.len()]
        }
        _ if needs_checksum => {
            return Err("it lacks the checksum that was asked for, so it may be cut short");
        }
        _ => &reply[1..],
    };
    let mut values = Vec::new();
    while !rest.is_empty() {
        let (value, after) = rest.split_at(rest[1..].find(['+', '-']).map_or(rest.len(), |at| at + 1));
        // A spoilt sign would move every value behind it to another place.
        if value.len() > VALUE_BYTES_MAX || super::number::number(value).is_none() {
            return Err(NO_REPLY);
        }
        values.push(value);
        rest = after;
    }
    Ok(values)
}

/// CRC-16/ARC, as three letters of six bits each.
fn checksum(bytes: &[u8]) -> [u8; 3] {
    let shift = |crc: u16, _| (crc >> 1) ^ if crc & 1 == 1 { 0xa001 } else { 0 };
    let crc = bytes.iter().fold(0, |crc, &byte| (0..8).fold(crc ^ u16::from(byte), shift));
    [12, 6, 0].map(|bits| 0x40 | (crc >> bits) as u8 & 0x3f)
}
