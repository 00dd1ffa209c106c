//! Knows a message that is sent again by its frame number, since its time may be only that of its receipt.
//!
//! A number also comes again when its counter wraps or restarts, and that row must be signed. But a counter takes at
//! least `n` frames to come back to `n`, so a number that is back sooner is a repeat.

use borsh::{BorshDeserialize, BorshSerialize};
use serde_json::Value;
use tidewatch_proof::Kind;

use super::{Pass, digest};

/// So many rows back, a frame is known by its values. An older one is known by its number alone.
const FRAMES_MAX: usize = 8;
/// For so many periods, a frame that no other has followed is still being repeated, however low its number is.
const REPEAT_PERIODS: u64 = 4;
/// The same where no period is declared, as for a level.
const REPEAT_S: u32 = 3600;
/// A sender that has joined again may use so many frames at once, before its first amount.
const JOIN_FRAMES: u32 = 16;
/// What the network servers of LoRaWAN and Sigfox call the number.
const NUMBERS: [&str; 4] = ["fcnt", "fcntup", "framecounter", "seqnumber"];
/// What they call the things that a join changes.
const SESSIONS: [&str; 2] = ["sessionkeyid", "devaddr"];
/// How far below a row they are looked for.
const DEPTH_MAX: usize = 3;

pub(super) const OUT_OF_TURN: &str = "its frame number is below the last ones, so it may be an old message";

/// A row that has been signed. All but its count and its time are hashes.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Seen {
    number: u32,
    /// Of several fields, the lowest is taken for the counter. A word such as a UUID has none.
    count: Option<u32>,
    /// One frame may give a row for each kind.
    kinds: u16,
    values: u32,
    time_s: u32,
    /// Whether the number has stood still while the sender went on, so that it tells nothing.
    is_stuck: bool,
}

/// What a row's frame number shows.
pub(super) enum Sending {
    Again,
    /// It is an old frame, or one of a sender that has taken the last one's place.
    OutOfTurn,
    /// It is none of the frames before it.
    New(Seen),
    /// Only its time can tell.
    Unknown(Option<Seen>),
}

impl Pass<'_> {
    /// A number that nobody has declared counts only beside an amount of rain, which no repeat may double.
    pub(super) fn has_amounts(&self) -> bool {
        let rain = self.declaration.values.get(&Kind::RAIN);
        rain.map_or(self.declaration.fields.is_empty(), |rule| !rule.counter)
    }

    pub(super) fn sending(
        &mut self,
        frame: &str,
        values: &[(Option<Kind>, &str)],
        time_ms: Option<u64>,
    ) -> Sending {
        let kinds = values.iter().filter(|it| !it.1.is_empty()).filter_map(|it| it.0);
        let mut own = Seen {
            number: digest(&[frame.as_bytes()]) as u32,
            count: frame.split(' ').filter_map(|it| it.parse().ok()).min(),
            kinds: digest(&[&Vec::from_iter(kinds.map(|kind| kind.0))]) as u16,
            values: digest(&Vec::from_iter(values.iter().map(|it| it.1.as_bytes()))) as u32,
            time_s: (time_ms.unwrap_or(self.record.now_ms) / 1000) as u32,
            is_stuck: false,
        };
        // Frames that an earlier release has noted without their session are taken for this one's.
        if let Some((_, session)) = frame.split_once(" @") {
            self.state.added.frames.iter_mut().for_each(|it| it.adopt(session));
        }
        let frames = &self.state.added.frames;
        let Some(place) = frames.iter().position(|it| it.is_frame_of(&own)) else {
            return self.unremembered(own, frame);
        };
        let first = frames[place];
        if time_ms.is_some() && first.time_s == own.time_s {
            // It is read again, or corrected. The spool knows which.
            return Sending::Unknown(None);
        }
        let times = first.time_s.min(own.time_s)..=first.time_s.max(own.time_s);
        let is_between = |&(at, it): &(usize, &Seen)| {
            it.number != own.number && if time_ms.is_some() { times.contains(&it.time_s) } else { at < place }
        };
        let between = frames.iter().enumerate().filter(is_between).count() as u64;
        let (periods, count) = (self.periods_between(&first, &own), own.count.map_or(u64::MAX, u64::from));
        let is_recent = match self.declaration.rain().period_ms {
            Some(_) => periods <= REPEAT_PERIODS,
            None => first.time_s.abs_diff(own.time_s) <= REPEAT_S,
        };
        let is_too_soon = periods.max(between + 1) < count || between == 0 && is_recent;
        if first.values == own.values && !first.is_stuck && is_too_soon {
            return Sending::Again;
        }
        own.is_stuck = between == 0;
        Sending::Unknown(Some(own))
    }

    /// A number below all the last ones is an old frame's, unless the counter can have restarted or the sender been replaced.
    /// Such a frame's rain did not fall now, even if this is its first arrival.
    fn unremembered(&self, own: Seen, frame: &str) -> Sending {
        let frames = &self.state.added.frames;
        let Some(newest) = frames.first() else { return Sending::Unknown(Some(own)) };
        let has_joined = frame.split_once(" @").is_some_and(|(_, session)| !newest.is_of_session(session));
        if has_joined || own.count.is_none() || frames.iter().any(|it| it.count <= own.count) {
            return Sending::New(own);
        }
        let is_out_of_turn = own.time_s >= newest.time_s && self.periods_between(newest, &own) <= 1;
        if self.declaration.rain().period_ms.is_some() && is_out_of_turn && own.count > Some(JOIN_FRAMES) {
            return Sending::OutOfTurn;
        }
        Sending::New(own)
    }

    fn periods_between(&self, one: &Seen, other: &Seen) -> u64 {
        let passed_ms = u64::from(one.time_s.abs_diff(other.time_s)) * 1000;
        self.declaration.rain().period_ms.map_or(0, |it| (passed_ms + it / 2) / it)
    }

    /// Remembers a row that is signed, and tells whether its number shows it to be new.
    pub(super) fn note_sending(&mut self, sending: Sending) -> bool {
        let (Sending::New(own) | Sending::Unknown(Some(own))) = sending else { return false };
        let added = &mut self.state.added;
        added.retired_frames.clear();
        added.frames.retain(|it| !it.is_frame_of(&own));
        added.frames.truncate(FRAMES_MAX - 1);
        added.frames.insert(0, own);
        matches!(sending, Sending::New(_))
    }
}

impl Seen {
    /// Of a frame that [`in_json`] has found.
    fn is_of_session(&self, session: &str) -> bool {
        self.count
            .is_some_and(|count| digest(&[format!("{count} @{session}").as_bytes()]) as u32 == self.number)
    }

    fn adopt(&mut self, session: &str) {
        if let Some(count) =
            self.count.filter(|it| digest(&[it.to_string().as_bytes()]) as u32 == self.number)
        {
            self.number = digest(&[format!("{count} @{session}").as_bytes()]) as u32;
        }
    }

    fn is_frame_of(&self, other: &Self) -> bool {
        (self.number, self.kinds) == (other.number, other.kinds)
    }
}

/// Whether a field of this name holds a frame number, as `fCnt` and the column `uplink_message.f_cnt` do.
pub(super) fn is_number(field: &str) -> bool {
    is_among(field, &NUMBERS)
}

/// Whether a field of this name changes when its sender joins again, which makes no other station of that.
pub(super) fn changes_at_join(field: &str) -> bool {
    is_number(field) || is_among(field, &SESSIONS)
}

fn is_among(field: &str, names: &[&str]) -> bool {
    let last = field.rsplit(['.', '/']).next().unwrap_or(field);
    let letters = || last.bytes().filter(u8::is_ascii_alphanumeric).map(|it| it.to_ascii_lowercase());
    names.iter().any(|name| letters().eq(name.bytes()))
}

/// The frame number in a row of JSON, with its session.
pub(super) fn in_json(row: &Value) -> Option<String> {
    // The Things Stack leaves out every number that is 0.
    let zero = || row.pointer("/uplink_message/session_key_id").map(|_| "0".into());
    let number = member(row, &NUMBERS, 0).or_else(zero)?;
    Some(format!("{number} @{}", member(row, &SESSIONS, 0).unwrap_or_default()))
}

/// Whether it is a LoRaWAN uplink on port 0, which carries only the network's own commands.
pub(super) fn has_no_payload(row: &Value) -> bool {
    match row.get("uplink_message").and_then(Value::as_object) {
        Some(uplink) => !uplink.keys().any(|key| key == "f_port" || key.ends_with("_payload")),
        None => row.get("fCnt").is_some() && row.get("fPort").is_some_and(|port| port == 0),
    }
}

/// A declared frame number with the session of the one that was `found`.
pub(super) fn with_session(number: String, found: Option<&str>) -> String {
    match found.and_then(|it| it.split_once(" @")).filter(|it| !it.1.is_empty()) {
        Some((_, session)) => format!("{number} @{session}"),
        None => number,
    }
}

/// The text of the nearest member with one of these names.
fn member(object: &Value, names: &[&str], depth: usize) -> Option<String> {
    let members = object.as_object().filter(|_| depth <= DEPTH_MAX)?;
    let own = members.iter().filter(|it| is_among(it.0, names)).find_map(|(_, value)| match value {
        Value::Number(number) => Some(number.to_string()),
        Value::String(text) if !text.is_empty() => Some(text.clone()),
        _ => None,
    });
    own.or_else(|| members.values().find_map(|inner| member(inner, names, depth + 1)))
}
