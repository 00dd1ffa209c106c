//! What an input may call its station: in a field such as `site_no`, in a TOA5 file's first line, in a topic that a
//! wildcard chose, or in any field that has a name's shape.

use std::borrow::Cow;
use std::rc::Rc;

use serde_json::Value;
use tidewatch_proof::Kind;

use super::declaration::Declaration;
use super::number::is_nan;
use super::unit::Unit;
use super::unit_field::MEMBERS_MAX;
use super::{marks, prose, sent_again};

/// The labels of the names that are in no field.
pub(super) const TOPIC: u32 = 0;
pub(super) const TOA5: u32 = 1;
pub(super) const SERIES: u32 = 2;
pub(super) const TOA5_SERIAL: u32 = 3;
/// How far below an object a name is looked for, as in `end_device_ids.device_id`.
const DEPTH_MAX: usize = 3;
/// A field of one of these names says where its row is from, whenever it changes.
const PLACES: [&str; 4] = ["station", "stations", "site", "device"];
/// These may as well hold a value, so they count only with one of the `TAGS`.
const THINGS: [&str; 7] = ["dev", "gauge", "gage", "location", "logger", "sensor", "serial"];
/// Other names are unique only within what these fields name.
const SCOPES: [&str; 3] = ["applicationid", "appid", "tenantid"];
/// Loggers write these beside their values, and no station is called so.
const STATES: [&[&str]; 4] = [
    &["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"],
    &["mon", "tue", "wed", "thu", "fri", "sat", "sun"],
    &["nne", "ene", "ese", "sse", "ssw", "wsw", "wnw", "nnw"],
    &["rising", "falling", "steady", "stable"],
];
const TAGS: [&str; 9] = ["id", "no", "nr", "number", "code", "name", "eui", "reference", "serial"];

/// What an input calls its station.
#[derive(Debug, Clone)]
pub(super) struct Name {
    /// A hash of where it says so.
    pub(super) label: u32,
    pub(super) text: Rc<str>,
    /// Whether its place says that it is a name.
    pub(super) is_sure: bool,
    /// Whether the row's other names are unique only under this one, as under a topic or in an application.
    pub(super) is_scope: bool,
}

impl Name {
    /// `None` if the text is empty.
    pub(super) fn new(label: u32, text: &str) -> Option<Self> {
        (!text.trim().is_empty()).then(|| Self {
            label,
            text: text.trim().into(),
            is_sure: true,
            is_scope: label == TOPIC,
        })
    }

    /// `None` for a flag of a letter or two, a unit, a date, an amount or a usual state.
    pub(super) fn possible(label: u32, text: &str) -> Option<Self> {
        let is_number = || text.trim_start_matches('-').bytes().all(|it| b"0123456789.,".contains(&it));
        let is_tag = || prose::is_whole(text) || prose::is_code(text);
        let is_name = text.len() > 2
            && if is_number() { is_tag() } else { Unit::named(text).is_none() && !is_nan(text) }
            && prose::has_name(text)
            && !is_state(text);
        is_name.then(|| Self { label, text: text.into(), is_sure: false, is_scope: false })
    }

    /// Hashes of its place with a kind, and of its text. A spreadsheet drops the zeros before a number.
    pub(super) fn hashes(&self, kind: Kind) -> (u32, u32) {
        (key(self.label, kind), hash(self.text.trim_start_matches('0').bytes()))
    }
}

pub(super) fn key(label: u32, kind: Kind) -> u32 {
    hash(label.to_le_bytes().into_iter().chain([kind.0]))
}

/// FNV-1a, since each row needs several, and nobody gains by making a gauge's own input collide.
pub(super) fn hash(bytes: impl IntoIterator<Item = u8>) -> u32 {
    bytes.into_iter().fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

pub(super) fn fold(hash: u32) -> u16 {
    (hash >> 16 ^ hash) as u16
}

/// It is 0 for a column that tells of a row's quality or its frame.
pub(super) fn column_label(name: &str) -> u16 {
    if may_name(name) { fold(label([name])).max(1) } else { 0 }
}

fn may_name(field: &str) -> bool {
    marks::telling(field).is_none() && !sent_again::changes_at_join(field)
}

/// Of the field to which these names lead.
pub(super) fn label<'a>(way: impl IntoIterator<Item = &'a str>) -> u32 {
    hash(way.into_iter().flat_map(|name| name.bytes().chain([0])).map(|byte| byte.to_ascii_lowercase()))
}

/// Whether a field of this name holds a station's, as `site`, `STATIONS_ID` and `code_station` do.
pub(super) fn is_naming(field: &str) -> bool {
    let (mut letters, mut length) = ([0; 24], 0);
    for (place, letter) in letters.iter_mut().zip(field.bytes().filter(u8::is_ascii_alphanumeric)) {
        (*place, length) = (letter.to_ascii_lowercase(), length + 1);
    }
    let field = &letters[..length];
    let is_tag = |rest: &[u8]| TAGS.iter().any(|tag| tag.as_bytes() == rest);
    let is_tagged = |word: &[u8]| field.strip_prefix(word).or(field.strip_suffix(word)).is_some_and(is_tag);
    PLACES.iter().chain(&SCOPES).any(|word| word.as_bytes() == field)
        || PLACES.iter().chain(&THINGS).any(|word| is_tagged(word.as_bytes()))
}

fn is_state(word: &str) -> bool {
    STATES.iter().copied().flatten().any(|it| it.eq_ignore_ascii_case(word))
}

fn is_scope(field: &str) -> bool {
    let letters = || field.bytes().filter(u8::is_ascii_alphanumeric).map(|it| it.to_ascii_lowercase());
    SCOPES.iter().any(|scope| letters().eq(scope.bytes()))
}

/// Adds the names in a JSON object, to which the members of the `way` lead. It leaves out its member `inner`, which has
/// rows, and the fields that the declaration reads, which are the owner's to judge.
pub(super) fn gather(
    declaration: &Declaration,
    object: &Value,
    way: &[&str],
    inner: Option<&str>,
    is_read: &dyn Fn(&str) -> bool,
    names: &mut Vec<Name>,
) {
    let members = object.as_object().filter(|it| it.len() <= MEMBERS_MAX && way.len() <= DEPTH_MAX);
    for (field, value) in members.into_iter().flatten().filter(|it| Some(&**it.0) != inner) {
        let is_remark = || declaration.remarks.0.iter().any(|it| it == field || way.contains(&&**it));
        let is_tag =
            || TAGS.contains(&&**field) && way.last().is_some_and(|it| is_naming(&format!("{it}id")));
        let text = match value.get(0).and_then(|it| it.get("value")).unwrap_or(value) {
            Value::Object(_) => {
                gather(declaration, value, &[way, &[field]].concat(), None, is_read, names);
                continue;
            }
            Value::String(text) => Cow::from(text),
            Value::Number(number) => number.to_string().into(),
            _ => continue,
        };
        let label = label(way.iter().copied().chain([&**field]));
        let name = if is_naming(field) || is_tag() {
            Name::new(label, &text).map(|name| Name { is_scope: is_scope(field), ..name })
        } else {
            Name::possible(label, &text).filter(|_| may_name(field) && !is_remark())
        };
        names.extend(name.filter(|_| !is_read(field)));
    }
}
