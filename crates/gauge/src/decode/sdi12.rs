//! The replies on an SDI-12 bus, with or without the commands before them.
//!
//! A sensor first announces how many values it will have, and then gives them in one reply or several. A value is
//! known only by its place among them, so a row is made only once all have come.

use borsh::{BorshDeserialize, BorshSerialize};

use super::declaration::{Role, Selector};
use super::row::{Cell, Origin};
use super::{BadInput, Pass};

/// A sign, seven digits and a point.
const VALUE_BYTES_MAX: usize = 9;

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

pub(super) fn read(pass: &mut Pass<'_>, line: &str) {
    let line = line.trim();
    let address = pass.declaration.address;
    if !line.starts_with(address.unwrap_or('0')) {
        if address.is_none() || !line.starts_with(|first: char| first.is_ascii_alphanumeric()) {
            pass.refuse(BadInput::Form("it is not from the gauge's SDI-12 `address`".into()), line);
        }
        return;
    }
    let (command, reply) = line.split_once('!').unwrap_or(("", line));
    match command.as_bytes() {
        [] | [_, b'D', ..] => {}
        [_, letter @ (b'M' | b'C' | b'R' | b'V'), rest @ ..] => {
            let set = rest.last().filter(|last| last.is_ascii_digit()).map_or(0, |digit| digit - b'0');
            start(pass, None);
            pass.state.exchange.is_other_set = *letter == b'V' || set != pass.declaration.measurement;
        }
        _ => return,
    }
    let body = reply.get(1..).unwrap_or_default();
    if body.is_empty() || pass.state.exchange.is_other_set {
        return;
    }
    // Three digits of seconds, and one to three of the count.
    if (4..=6).contains(&body.len()) && body.bytes().all(|byte| byte.is_ascii_digit()) {
        return start(pass, body[3..].parse().ok());
    }
    if let Err(why) = values(reply).and_then(|values| receive(pass, &values, line)) {
        pass.refuse(BadInput::Form(why.into()), line);
    }
}

fn start(pass: &mut Pass<'_>, announced: Option<u16>) {
    let last = std::mem::replace(&mut pass.state.exchange, Exchange { announced, ..Exchange::default() });
    if let Some(count) = last.announced.filter(|&count| (1..count).contains(&last.received)) {
        let why = format!("the measurement before it gave {} of its {count} values", last.received);
        pass.refuse(BadInput::Form(why), &String::from_iter(last.taken.into_iter().map(|(_, text)| text)));
    }
}

fn receive(pass: &mut Pass<'_>, values: &[&str], line: &str) -> Result<(), &'static str> {
    let exchange = &mut pass.state.exchange;
    let first = if exchange.announced.is_some() { exchange.received } else { 0 };
    exchange.received = first.saturating_add(u16::try_from(values.len()).unwrap_or(u16::MAX));
    let count = exchange.announced.unwrap_or(exchange.received);
    if exchange.received > count {
        return Err("it has more values than the sensor announced, so it may be a repeat");
    }
    for field in &pass.declaration.fields {
        if let Selector::Place(place) = field.from
            && let Some(value) = place.checked_sub(first).and_then(|nth| values.get(usize::from(nth)))
        {
            exchange.taken.push((field.role, (*value).into()));
        }
    }
    if exchange.received < count {
        return Ok(());
    }
    let cells = Vec::from_iter(exchange.taken.drain(..).map(|(role, text)| Cell::new(role, text)));
    if cells.len() < pass.declaration.fields.len() {
        return Err("it has fewer values than the declaration takes");
    }
    pass.take_row(cells, Origin::Other(&line));
    Ok(())
}

/// Each value begins with its sign.
fn values(reply: &str) -> Result<Vec<&str>, &'static str> {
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
        _ => &reply[1..],
    };
    let mut values = Vec::new();
    while !rest.is_empty() {
        let (value, after) = rest.split_at(rest[1..].find(['+', '-']).map_or(rest.len(), |at| at + 1));
        // A spoilt sign would move every value behind it to another place.
        if value.len() > VALUE_BYTES_MAX || super::value::number(value).is_none() {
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
