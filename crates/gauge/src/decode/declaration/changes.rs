//! Keys that are laid over a declaration's file: from the command line, or for one gauge of many.

use std::str::FromStr;

use serde::Deserialize;
use tidewatch_proof::redact::{from_toml, quoted};
use toml::{Table, Value};

use super::Declaration;

/// Keys of a declaration. On a command line one is written as in TOML, but its text needs no quotes: `level.unit=ft`.
#[derive(Debug, Clone, Default, PartialEq, Deserialize)]
#[serde(transparent)]
pub struct Changes(Table);

impl Changes {
    /// Where both have a key, `later` holds.
    pub fn and(mut self, later: Self) -> Self {
        for (key, value) in later.0 {
            let merged = match (self.0.remove(&key), value) {
                (Some(Value::Table(own)), Value::Table(later)) => Self(own).and(Self(later)).0.into(),
                (_, value) => value,
            };
            self.0.insert(key, merged);
        }
        self
    }

    /// A key to which the two give different values.
    pub(crate) fn clash(&self, other: &Self) -> Option<String> {
        self.0.iter().find_map(|(key, own)| match (own, other.0.get(key)?) {
            (Value::Table(own), Value::Table(other)) => {
                Self(own.clone()).clash(&Self(other.clone())).map(|inner| format!("{key}.{inner}"))
            }
            (Value::Integer(whole), Value::Float(real)) | (Value::Float(real), Value::Integer(whole)) => {
                (*whole as f64 != *real).then(|| key.clone())
            }
            (own, other) => (own != other).then(|| key.clone()),
        })
    }

    /// The declaration in `text`, with these keys in place of its own.
    pub fn apply_to(self, text: &str) -> Result<Declaration, String> {
        if self.0.is_empty() {
            return text.parse();
        }
        let all = Self(from_toml(text)?).and(self).0;
        let (mut text, mut key_of_line) = (String::new(), vec![""]);
        for (key, value) in &all {
            let lines = format!("{} = {value}\n", Value::from(key.as_str()));
            key_of_line.extend(lines.lines().map(|_| key.as_str()));
            text += &lines;
        }
        // No such line is in any file.
        text.parse().map_err(|error: String| {
            let by_key =
                error.strip_prefix("line ").and_then(|rest| rest.split_once(": ")).and_then(|(line, why)| {
                    Some(format!("{}: {why}", quoted(key_of_line.get(line.parse::<usize>().ok()?)?)))
                });
            by_key.unwrap_or(error)
        })
    }
}

impl FromStr for Changes {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let with_quotes = || {
            let (key, value) = text.split_once('=')?;
            let value = if value.trim().is_empty() { value } else { value.trim() };
            toml::from_str(&format!("{key} = {}", Value::from(value)))
                .ok()
                .filter(|_| !value.starts_with(['[', '{']))
        };
        toml::from_str(text)
            .ok()
            .or_else(with_quotes)
            .ok_or("write a key and its value, as in level.unit=ft or 'missing=[-9999, \"ERR\"]'")
    }
}
