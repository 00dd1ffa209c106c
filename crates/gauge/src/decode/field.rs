//! A row's fields: where each is, and what it is read for.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;
use serde_json_path::JsonPath;
use tidewatch_proof::Kind;
use tidewatch_proof::redact::quoted;
use toml::Value;

use super::texts::listed;

/// The most fields that a row is read for. It bounds the decoder's state.
pub(super) const FIELDS_MAX: usize = 32;
/// The path's parser takes twice as long for each level of brackets, and recurses.
const PATH_DEPTH_MAX: usize = 4;

pub(super) const ONE_OF_A_KIND: &str = "a row has one value of each kind: give a further instrument another kind, such as kind20, or another gauge";

#[derive(Debug, Clone)]
pub(super) struct Field {
    pub(super) role: Role,
    pub(super) from: Selector,
}

/// What a field is read for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Role {
    /// The time, or a part of it.
    Time,
    Zone,
    Value(Kind),
    /// The condition with this index.
    Condition(u8),
}

impl Role {
    /// By the gauge's own names, in any case.
    pub(super) fn named(name: &str) -> Result<Self, String> {
        match name.trim().to_lowercase().as_str() {
            "time" => Ok(Self::Time),
            kind => kind.parse().map(Self::Value).map_err(|error| error.to_string()),
        }
    }

    pub(super) fn kind(self) -> Option<Kind> {
        if let Self::Value(kind) = self { Some(kind) } else { None }
    }
}

/// Where a field is in its row.
#[derive(Debug, Clone, Deserialize)]
#[serde(try_from = "Value")]
pub(super) enum Selector {
    /// Counted from 0, though it is written from 1.
    Place(u16),
    Name(String),
    Path(String, JsonPath),
}

impl Selector {
    /// TOML's keys are always text, so one of digits is a place.
    pub(super) fn from_key(key: &str) -> Result<Self, String> {
        Self::try_from(key.parse().map_or_else(|_| Value::from(key), Value::Integer))
    }

    /// Whether it is `~`, which in JSON stands for the name under which `rows` has found the row.
    pub(super) fn is_row_name(&self) -> bool {
        matches!(self, Self::Name(name) if name == "~")
    }

    /// As it was written.
    pub(super) fn text(&self) -> String {
        match self {
            Self::Place(place) => (u32::from(*place) + 1).to_string(),
            Self::Name(text) | Self::Path(text, _) => text.clone(),
        }
    }
}

impl TryFrom<Value> for Selector {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        match value {
            Value::Integer(place @ 1..=0xffff) => Ok(Self::Place(place as u16 - 1)),
            Value::String(text) if text == "$" || text.starts_with("$.") || text.starts_with("$[") => {
                Path::try_from(text.clone()).map(|path| Self::Path(text, path.0))
            }
            Value::String(name) if !name.trim().is_empty() => Ok(Self::Name(name.trim().into())),
            _ => Err("a field is a name in quotes, a place counted from 1, or a JSON path such as \"$.a.b\""
                .into()),
        }
    }
}

impl fmt::Display for Selector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&quoted(&self.text()))
    }
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Path(pub(super) JsonPath);

impl TryFrom<String> for Path {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let mut depth = 0usize;
        for letter in text.chars() {
            depth = (depth + usize::from("[(".contains(letter)))
                .saturating_sub(usize::from(")]".contains(letter)));
            if depth > PATH_DEPTH_MAX {
                return Err(format!("a JSON path may have brackets {PATH_DEPTH_MAX} deep at most"));
            }
        }
        let path = JsonPath::parse(&text).map(Self);
        path.map_err(|error| {
            format!("it is not a JSON path such as \"$.items[*]\" or \"$['a b'].c\": {error}")
        })
    }
}

/// One selector, or a list.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(try_from = "Value")]
pub(super) struct Selectors(pub(super) Vec<Selector>);

impl TryFrom<Value> for Selectors {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        listed(value).into_iter().map(Selector::try_from).collect::<Result<_, _>>().map(Self)
    }
}
