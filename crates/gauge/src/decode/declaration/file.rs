//! The top level of a declaration's file. It is read key by key, since any kind may be a key, and Serde's `flatten`
//! would lose the line of an error.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use tidewatch_proof::Kind;
use tidewatch_proof::redact::quoted;
use toml::Spanned;

use super::Terms;
use super::parts::{Charset, Choice, Separator};
use crate::decode::texts::Texts;

const SETTINGS: &str = "format, encoding, separator, decimal, thousands, skip_lines, comment, ignore, section, \
                        columns, rows, address, measurement, only, unless, series, station, remarks, \
                        frame, missing, genuine, whole, time";

#[derive(Default)]
pub(super) struct File {
    pub(super) terms: Terms,
    pub(super) choice: Choice,
    /// Where each key stands.
    pub(super) offsets: BTreeMap<String, usize>,
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
struct Key(String);

impl TryFrom<String> for Key {
    type Error = String;

    fn try_from(key: String) -> Result<Self, String> {
        if key == "keep_repeats" {
            let fix = "have the logger write its total of tips, and declare rain.counter = true";
            return Err(format!(
                "`keep_repeats` is no more, since equal rows of one time may be a repeat: {fix}"
            ));
        }
        if SETTINGS.split(", ").any(|setting| setting == key) || key.parse::<Kind>().is_ok() {
            return Ok(Self(key));
        }
        let kinds = Vec::from_iter((0..=u8::MAX).filter_map(|code| Kind(code).name())).join(", ");
        Err(format!("{} is unknown: use {SETTINGS}, {kinds}, or kind0 to kind255", quoted(&key)))
    }
}

/// An SDI-12 address, with or without quotes.
#[derive(Deserialize)]
#[serde(try_from = "Texts")]
struct Address(char);

impl TryFrom<Texts> for Address {
    type Error = &'static str;

    fn try_from(texts: Texts) -> Result<Self, Self::Error> {
        let address = texts.0.concat().parse().ok().filter(char::is_ascii_alphanumeric);
        address.map(Self).ok_or("an SDI-12 address is one digit or letter, as in \"0\"")
    }
}

impl<'de> Deserialize<'de> for File {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for File {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a declaration")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        let terms = &mut self.terms;
        let mut comment = String::from("#");
        while let Some(key) = map.next_key::<Spanned<Key>>()? {
            let (offset, Key(key)) = (key.span().start, key.into_inner());
            match key.as_str() {
                "format" => terms.format = Some(map.next_value()?),
                "encoding" => terms.encoding = Some(map.next_value::<Charset>()?.0),
                "separator" => terms.separator = Some(map.next_value::<Separator>()?.0),
                "decimal" => terms.decimal = Some(map.next_value()?),
                "thousands" => terms.thousands = Some(map.next_value()?),
                "section" => terms.section = Some(map.next_value()?),
                "skip_lines" => terms.skip_lines = map.next_value()?,
                "comment" => comment = map.next_value()?,
                "ignore" => terms.ignore = map.next_value::<Texts>()?.0,
                "columns" => terms.columns = Some(map.next_value()?),
                "rows" => terms.rows = Some(map.next_value()?),
                "address" => terms.address = Some(map.next_value::<Address>()?.0),
                "measurement" => terms.measurement = map.next_value()?,
                "only" => self.choice.only = map.next_value()?,
                "unless" => self.choice.unless = map.next_value()?,
                "series" => self.choice.series = map.next_value()?,
                "station" => terms.station = map.next_value()?,
                "remarks" => terms.remarks = map.next_value()?,
                "frame" => self.choice.frame = map.next_value()?,
                "genuine" => terms.genuine = map.next_value()?,
                "missing" => terms.missing = map.next_value()?,
                "whole" => terms.whole = map.next_value()?,
                "time" => terms.time = map.next_value()?,
                kind => {
                    let kind: Kind = kind.parse().map_err(serde::de::Error::custom)?;
                    terms.values.insert(kind, map.next_value()?);
                }
            }
            self.offsets.insert(key, offset);
        }
        terms.ignore.push(comment.clone());
        terms.comment = comment;
        terms.ignore.retain(|start| !start.is_empty());
        Ok(self)
    }
}
