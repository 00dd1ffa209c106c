//! The members and items of JSON values, and which members are read.
//!
//! JSON allows two members of one name, and a map keeps only the last of them.

use std::collections::BTreeSet;
use std::fmt;

use serde::de::{Deserializer as _, MapAccess, Visitor};
use serde_json::Value;
use serde_json::value::RawValue;
use serde_json_path::NormalizedPath;
use tidewatch_proof::redact::quoted;

use super::declaration::Declaration;
use super::field::{Field, Role, Selector};
use super::unit_field;

/// All members in their order, or none if it is no object.
pub(super) fn members(value: &RawValue) -> Vec<(String, &RawValue)> {
    serde_json::Deserializer::from_str(value.get()).deserialize_map(Members).unwrap_or_default()
}

/// `None` if it is no array.
pub(super) fn items(value: &RawValue) -> Option<Vec<&RawValue>> {
    serde_json::from_str(value.get()).ok()
}

/// Whether a member of this name is on the way to some field, or may be its unit.
pub(super) fn is_read(declaration: &Declaration, row: &Value, name: &str) -> bool {
    let leads_there = |field: &Field| match &field.from {
        Selector::Place(_) => false,
        Selector::Name(own) => own == name,
        Selector::Path(text, path) => {
            let is_on_way = |way: &NormalizedPath<'_>| way.iter().any(|step| step.as_name() == Some(name));
            text.split(['.', '[', ']', '\'', '"']).any(|step| step == name)
                || path.query_located(row).locations().any(is_on_way)
        }
    };
    unit_field::says_unit(name)
        || declaration.fields.iter().any(leads_there)
        || declaration.fields.is_empty() && Role::named(name).is_ok()
}

/// Refuses a value in which some object has a name twice that `is_read`. The value must have been parsed whole, which
/// bounds its depth.
pub(super) fn check_names(value: &RawValue, is_read: &impl Fn(&str) -> bool) -> Result<(), String> {
    let mut names = BTreeSet::new();
    match value.get().as_bytes() {
        [b'{', ..] => members(value).into_iter().try_for_each(|(name, member)| match names.replace(name) {
            Some(name) if is_read(&name) => Err(format!("it has the name {} twice", quoted(&name))),
            _ => check_names(member, is_read),
        }),
        [b'[', ..] => items(value).into_iter().flatten().try_for_each(|item| check_names(item, is_read)),
        _ => Ok(()),
    }
}

struct Members;

impl<'de> Visitor<'de> for Members {
    type Value = Vec<(String, &'de RawValue)>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect()
    }
}
