//! Keeps a gauge to one station, by what its input calls that: in a field such as `site_no`, in a TOA5 file's first line,
//! or in a topic that a wildcard chose.

use std::rc::Rc;

use serde_json::Value;
use tidewatch_proof::Kind;
use tidewatch_proof::redact::quoted;

use super::Pass;
use super::unit_field::MEMBERS_MAX;

/// The labels of the names that are in no field.
const TOPIC: u32 = 0;
pub(super) const TOA5: u32 = 1;
/// So many names are remembered, for all kinds together.
const NAMES_MAX: usize = 32;
/// How far below an object a name is looked for, as in `end_device_ids.device_id`.
const DEPTH_MAX: usize = 3;
/// A field of one of these names says where its row is from.
const PLACES: [&str; 4] = ["station", "stations", "site", "device"];
/// These may as well hold a value, so they count only with one of the `TAGS`.
const THINGS: [&str; 7] = ["dev", "gauge", "gage", "location", "logger", "sensor", "serial"];
const TAGS: [&str; 9] = ["id", "no", "nr", "number", "code", "name", "eui", "reference", "serial"];

/// What an input calls its station.
#[derive(Debug, Clone)]
pub(super) struct Name {
    /// A hash of where it says so.
    label: u32,
    text: Rc<str>,
}

impl Name {
    /// `None` if the text is empty.
    pub(super) fn new(label: u32, text: &str) -> Option<Self> {
        (!text.trim().is_empty()).then(|| Self { label, text: text.trim().into() })
    }
}

/// FNV-1a, since each row needs several, and nobody gains by making a gauge's own input collide.
fn hash(bytes: impl IntoIterator<Item = u8>) -> u32 {
    bytes.into_iter().fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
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
    PLACES.iter().any(|word| word.as_bytes() == field)
        || PLACES.iter().chain(&THINGS).any(|word| is_tagged(word.as_bytes()))
}

/// Adds the names in a JSON object, to which the members of the `way` lead. It leaves out its member `inner`, which has
/// rows, and the fields that the declaration reads, which are the owner's to judge.
pub(super) fn gather(
    object: &Value,
    way: &[&str],
    inner: Option<&str>,
    is_read: &dyn Fn(&str) -> bool,
    names: &mut Vec<Name>,
) {
    let members = object.as_object().filter(|it| it.len() <= MEMBERS_MAX && way.len() <= DEPTH_MAX);
    for (field, value) in members.into_iter().flatten().filter(|it| Some(&**it.0) != inner) {
        let is_tag =
            || TAGS.contains(&&**field) && way.last().is_some_and(|it| is_naming(&format!("{it}id")));
        let text = match value.get(0).and_then(|it| it.get("value")).unwrap_or(value) {
            Value::Object(_) => {
                gather(value, &[way, &[field]].concat(), None, is_read, names);
                continue;
            }
            _ if !(is_naming(field) || is_tag()) || is_read(field) => continue,
            Value::String(text) => text.clone(),
            Value::Number(number) => number.to_string(),
            _ => continue,
        };
        names.extend(Name::new(label(way.iter().copied().chain([&**field])), &text));
    }
}

impl Pass<'_> {
    /// All that names the station of the present row.
    pub(super) fn take_names(&mut self) -> Vec<Name> {
        let mut names = std::mem::take(&mut self.names);
        names.extend(
            self.record.topic.filter(|_| self.has_wildcard).and_then(|topic| Name::new(TOPIC, topic)),
        );
        names
    }

    /// Refuses a kind from another station than the declared one, or else than its first.
    pub(super) fn check_station(&mut self, kind: Kind, names: &[Name]) -> Result<(), String> {
        let declared = &self.declaration.station;
        if let Some(name) = names.first().filter(|_| !declared.texts.0.is_empty()) {
            let is_listed = names.iter().any(|name| declared.has(&name.text));
            return if is_listed {
                Ok(())
            } else {
                Err(format!("{} is not the declared `station`", quoted(&name.text)))
            };
        }
        let known = &mut self.state.added.stations.1;
        for name in names {
            let key = hash(name.label.to_le_bytes().into_iter().chain([kind.0]));
            // A spreadsheet drops the zeros before a number.
            let own = hash(name.text.trim_start_matches('0').bytes());
            match known.iter().find(|it| it.0 == key) {
                None if known.len() < NAMES_MAX => known.push((key, own)),
                Some(&(_, first)) if first != own => {
                    return Err(format!(
                        "it has come under another name before, so {} may be another station's: declare the \
                         name or names to take as `station`",
                        quoted(&name.text)
                    ));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
