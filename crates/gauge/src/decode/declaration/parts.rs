//! The values that a declaration's keys take. Each refuses what is wrong by itself, so that the parser names its line.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use encoding_rs::Encoding;
use jiff::civil::Time;
use jiff::{Span, SpanRelativeTo};
use rust_decimal::Decimal;
use serde::Deserialize;
use serde_json_path::JsonPath;
use tidewatch_proof::redact::quoted;
use toml::Value;

use crate::decode::time::{Day, TimeFormat, Zone};
use crate::decode::unit::Unit;
use crate::decode::value::number;

/// The path's parser takes twice as long for each level of brackets, and recurses.
const PATH_DEPTH_MAX: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(in crate::decode) enum Format {
    Csv,
    Toa5,
    Json,
    Senml,
    Sdi12,
    #[serde(alias = "labeled")]
    Labelled,
}

/// A decimal mark.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize, BorshSerialize, BorshDeserialize)]
pub(in crate::decode) enum Mark {
    #[serde(rename = ".")]
    Point,
    #[serde(rename = ",")]
    Comma,
}

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields, expecting = "a table, as in { from = \"Date\", zone = \"UTC\" }")]
pub(in crate::decode) struct TimeRule {
    pub(super) from: Selectors,
    pub(in crate::decode) format: TimeFormat,
    pub(in crate::decode) zone: Option<Zone>,
    pub(super) zone_from: Option<Selector>,
    pub(in crate::decode) zones: BTreeMap<String, Zone>,
    pub(in crate::decode) range: Option<[Day; 2]>,
}

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields, expecting = "a table, as in { from = \"Stage\", unit = \"ft\" }")]
pub(in crate::decode) struct ValueRule {
    pub(super) from: Option<Selector>,
    pub(in crate::decode) topic: Option<String>,
    pub(super) only: Only,
    pub(super) unless: Only,
    pub(in crate::decode) unit: Option<Unit>,
    pub(in crate::decode) scale: Option<Number>,
    pub(in crate::decode) offset: Option<Number>,
    pub(super) missing: Texts,
    pub(super) genuine: Texts,
    pub(in crate::decode) range: Option<[f64; 2]>,
    pub(in crate::decode) counter: bool,
    pub(in crate::decode) wraps_at: Option<Number>,
    pub(in crate::decode) resets: Resets,
    pub(in crate::decode) period: Option<Period>,
}

impl ValueRule {
    pub(in crate::decode) fn may_reset(&self) -> bool {
        !matches!(self.resets, Resets::Never)
    }
}

/// When a counter goes back to zero.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(try_from = "Texts")]
pub(in crate::decode) enum Resets {
    #[default]
    Never,
    /// It may be at any whole hour, since that is midnight somewhere.
    Unstated,
    AtRestart,
    Daily(Vec<Time>),
}

impl TryFrom<Texts> for Resets {
    type Error = &'static str;

    fn try_from(Texts(texts): Texts) -> Result<Self, Self::Error> {
        match &*texts.join(" ") {
            "false" | "" => Ok(Self::Never),
            "true" => Ok(Self::Unstated),
            "restart" => Ok(Self::AtRestart),
            _ => (texts.iter().map(|text| Time::strptime("%H:%M", text)).collect::<Result<_, _>>())
                .map(Self::Daily)
                .or(Err("say when the total is reset: at a time of day, as in \"09:00\", or at \"restart\"")),
        }
    }
}

/// The time from one row of rain to the next, in milliseconds.
#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(try_from = "Value")]
pub(in crate::decode) struct Period(pub(in crate::decode) u64);

impl TryFrom<Value> for Period {
    type Error = &'static str;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
        let span = value.as_str().and_then(|text| text.parse::<Span>().ok());
        let time = span.and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()).ok());
        let ms = time.and_then(|time| u64::try_from(time.as_millis()).ok()).filter(|&ms| ms > 0);
        ms.map(Self).ok_or("write a period with its unit, as in \"30s\", \"15m\", \"1h\" or \"1d\"")
    }
}

/// Fields, and the texts of which each must hold one.
pub(super) type Only = BTreeMap<String, Names>;

/// The keys that choose among rows.
#[derive(Default)]
pub(super) struct Choice {
    pub(super) only: Only,
    pub(super) unless: Only,
    pub(super) series: Selectors,
    pub(super) frame: Selectors,
}

/// What a field must hold. These name stations, so `2.1` is not `2.10`. Only a whole number has other spellings, as `00044`.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(try_from = "Value")]
pub(in crate::decode) struct Names {
    pub(in crate::decode) texts: Texts,
    numbers: Vec<Decimal>,
}

impl Names {
    pub(in crate::decode) fn has(&self, text: &str) -> bool {
        self.texts.has_words(text)
            || !text.contains(['e', 'E']) && number(text).is_some_and(|it| self.numbers.contains(&it))
    }
}

impl TryFrom<Value> for Names {
    type Error = &'static str;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
        let all = listed(value.clone());
        if all.iter().any(Value::is_float) {
            return Err("write a number that has decimals in quotes, just as the input has it");
        }
        let texts = Texts::try_from(value)?;
        let numbers = texts
            .0
            .iter()
            .filter_map(|it| it.parse::<i64>().ok().filter(|plain| plain.to_string() == *it))
            .map(Decimal::from)
            .collect();
        Ok(Self { texts, numbers })
    }
}

/// Where a field is in its row.
#[derive(Debug, Clone, Deserialize)]
#[serde(try_from = "Value")]
pub(in crate::decode) enum Selector {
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
    pub(in crate::decode) fn is_row_name(&self) -> bool {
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
pub(in crate::decode) struct Path(pub(in crate::decode) JsonPath);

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

/// One text or number, or a list of them.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(try_from = "Value")]
pub(in crate::decode) struct Texts(pub(in crate::decode) Vec<String>);

impl Texts {
    /// Numbers are compared by their value, so that -9999 is also `-9999.00`.
    pub(in crate::decode) fn has(&self, text: &str) -> bool {
        self.has_words(text)
            || self.0.iter().any(|own| number(own).is_some_and(|own| Some(own) == number(text)))
    }

    /// Any blank is as good as another.
    fn has_words(&self, text: &str) -> bool {
        fn words(text: &str) -> impl Iterator<Item = &str> {
            text.split(|letter: char| letter.is_whitespace() || letter == '\0')
                .filter(|word| !word.is_empty())
        }
        self.0.iter().any(|own| words(own).eq(words(text)))
    }
}

impl TryFrom<Value> for Texts {
    type Error = &'static str;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
        let text = |value| match value {
            Value::String(text) => Ok(text),
            Value::Integer(_) | Value::Float(_) | Value::Boolean(_) => Ok(value.to_string()),
            _ => Err("write a text or a number, or a list of them as in [-9999, \"ERR\"]"),
        };
        listed(value).into_iter().map(text).collect::<Result<_, _>>().map(Self)
    }
}

fn listed(value: Value) -> Vec<Value> {
    if let Value::Array(values) = value { values } else { vec![value] }
}

/// A number with the digits that it was written with: 0.2 is not the float that is nearest to it.
#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(try_from = "Value")]
pub(in crate::decode) struct Number(pub(in crate::decode) Decimal);

impl TryFrom<Value> for Number {
    type Error = &'static str;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
        number(&value.to_string()).map(Self).ok_or("write a number without quotes, as in 0.2")
    }
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Separator(pub(super) u8);

impl TryFrom<String> for Separator {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        match *text.as_bytes() {
            [b'\\', b't'] => Ok(Self(b'\t')),
            [byte] if !byte.is_ascii_alphanumeric() && !b"\"\r\n.-".contains(&byte) => Ok(Self(byte)),
            _ => Err(r#"a separator is one ASCII sign, such as ";" or "\t", or " " for any run of blanks"#),
        }
    }
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Charset(pub(super) &'static Encoding);

impl TryFrom<String> for Charset {
    type Error = String;

    fn try_from(label: String) -> Result<Self, String> {
        let encoding = Encoding::for_label_no_replacement(label.as_bytes()).map(Self);
        encoding.ok_or_else(|| {
            format!("{} is not an encoding such as utf-8, windows-1252 or utf-16le", quoted(&label))
        })
    }
}
