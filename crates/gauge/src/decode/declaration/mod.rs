//! What a logger's output means, as its owner has declared it.

mod changes;
mod check;
mod file;
mod parts;

use std::collections::BTreeMap;
use std::ops::Deref;
use std::str::FromStr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use encoding_rs::{Encoding, UTF_8};
use tidewatch_proof::Kind;

pub use self::changes::Changes;
pub(super) use self::parts::{Format, Mark};
use super::field::{Field, Role};
use super::row_path::RowPath;
use super::section::Heading;
use super::texts::{Names, Texts};
use super::time::{TimeFormat, TimeRule};
use super::value::ValueRule;
use super::{Columns, digest};

/// So much rain may fall among a few lost rows.
pub(super) const STORM_MM: u8 = 200;

pub(super) const NO_PERIOD: &str = "amounts of rain need a period, so that a lost row shows: declare it, as in \
    rain.period = \"15m\", or have the roster state it. If rows come at no fixed pace, send a total, with rain.counter = true";

const NO_IDENTITY: &str = "an amount of rain without a time would count twice if its publisher sent it again: declare \
    the field that has its time as `time.from`, or the one that numbers the messages as `frame`, or send a total, with \
    rain.counter = true";

/// How to read an input. It is parsed from TOML, and is cheap to clone. The default reads the gauge's own forms.
#[derive(Debug, Clone)]
pub struct Declaration(Arc<Terms>);

/// The contents of a [`Declaration`].
#[derive(Debug, Clone, Default)]
pub struct Terms {
    /// With `None`, a record is CSV, JSON or SenML, as its first letter shows.
    pub(super) format: Option<Format>,
    encoding: Option<&'static Encoding>,
    pub(super) separator: Option<u8>,
    pub(super) decimal: Option<Mark>,
    /// The sign between groups of three digits.
    pub(super) thousands: Option<char>,
    pub(super) skip_lines: u32,
    /// How the lines begin that are passed over.
    pub(super) ignore: Vec<String>,
    /// One of those, unless it is empty. A header may stand behind it.
    pub(super) comment: String,
    pub(super) section: Option<Heading>,
    pub(super) columns: Option<Columns>,
    pub(super) rows: Option<RowPath>,
    pub(super) address: Option<char>,
    pub(super) measurement: u8,
    roster_period_ms: Option<u64>,
    /// A hash of what chooses the counters of a sensor that the gauge polls. Its rows have the gauge's own time.
    pub(crate) polled: Option<u32>,
    /// Whether the owner vouches that an input ends with a whole row, though that has no newline.
    pub(super) whole: bool,
    missing: Texts,
    genuine: Texts,
    pub(super) time: TimeRule,
    pub(super) values: BTreeMap<Kind, ValueRule>,
    pub(super) conditions: Vec<Condition>,
    /// What the input may call its station. Without any, the first name holds.
    pub(super) station: Names,
    /// Fields, and the beginnings of lines above the rows, that tell neither a station nor a value's unit.
    pub(super) remarks: Texts,
    /// Where everything is in a row. It is empty if the input or `columns` says so in the gauge's own names.
    pub(super) fields: Vec<Field>,
}

/// One entry of an `only`, an `unless`, `series` or `frame`.
#[derive(Debug, Clone)]
pub(super) struct Condition {
    /// The value that it is for, or `None` for the whole row.
    pub(super) kind: Option<Kind>,
    pub(super) test: Test,
    pub(super) names: Names,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Test {
    Only,
    Unless,
    /// The field must hold the same in all rows.
    Series,
    /// The field numbers the sender's messages.
    Frame,
}

impl Condition {
    /// Whether a row is wanted whose field has this text. A field that is absent has none.
    pub(super) fn admits(&self, text: &str) -> bool {
        // Flags come in lists, such as `["P","Eqp"]` and `P:Eqp`.
        let mut flags = text.split(|it: char| it.is_whitespace() || "[]\",:;|".contains(it));
        match self.test {
            Test::Only => self.names.has(text),
            Test::Unless => !self.names.has(text) && !flags.any(|it| !it.is_empty() && self.names.has(it)),
            Test::Series | Test::Frame => true,
        }
    }
}

/// What a declaration says of its rows' times. Each [`Row`](super::Row) says whether it has one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Dating {
    /// A field or a column is the time.
    Own,
    /// The owner has declared `time.format = "arrival"`.
    Arrival,
    /// The declared fields or the format leave no place for a time.
    Never,
    /// Only the input shows whether a row has a time.
    Unstated,
}

/// What a declaration says of its rain.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct RainTerms {
    pub(crate) is_counter: bool,
    /// Whether the next total holds the rain of a lost row. A reset may fall in between, and so may a whole turn of a
    /// small counter.
    pub(crate) holds_lost: bool,
    pub(crate) period_ms: Option<u64>,
}

impl Declaration {
    /// Whether its rows have times of their own.
    pub fn dating(&self) -> Dating {
        let has_column = self.columns.as_ref().is_some_and(|columns| columns.has(Role::Time));
        if self.time.format == TimeFormat::Arrival {
            Dating::Arrival
        } else if has_column || self.fields.iter().any(|field| field.role == Role::Time) {
            Dating::Own
        } else if self.fields.is_empty() || self.format == Some(Format::Senml) {
            Dating::Unstated
        } else {
            Dating::Never
        }
    }

    pub(crate) fn has_counter(&self) -> bool {
        self.values.values().any(|rule| rule.counter)
    }

    pub(crate) fn rain(&self) -> RainTerms {
        let rule = self.rule(Kind::RAIN);
        let turn_mm = rule.wraps_at.and_then(|size| rule.converted(Kind::RAIN, size.0));
        RainTerms {
            is_counter: rule.counter,
            holds_lost: rule.counter && !rule.may_reset() && turn_mm.is_none_or(|mm| mm > STORM_MM.into()),
            period_ms: self.rain_period_ms(),
        }
    }

    /// Adds the period that the roster states for the gauge's rain. It holds unless `rain.period` is declared.
    pub(crate) fn with_roster_period(mut self, period: Option<Duration>) -> Self {
        Arc::make_mut(&mut self.0).roster_period_ms = period.map(|period| period.as_millis() as u64);
        self
    }

    /// For the rows of a sensor that the gauge polls. `places` tell where each kind is read.
    pub(crate) fn with_poll(mut self, places: impl Iterator<Item = (Kind, String)>) -> Self {
        let counters = BTreeMap::from_iter(places.filter(|(kind, _)| self.rule(*kind).counter));
        let places = Vec::from_iter(counters.values().map(String::as_bytes));
        Arc::make_mut(&mut self.0).polled = Some(digest(&places) as u32);
        self
    }

    /// Refuses at the start what would have each row's rain set aside.
    pub(crate) fn check_period(&self) -> Result<(), String> {
        let is_read = self
            .columns
            .as_ref()
            .map_or(self.values.contains_key(&Kind::RAIN), |it| it.has(Role::Value(Kind::RAIN)));
        if is_read && self.lacks_period(self.dating() == Dating::Own) {
            Err(NO_PERIOD.into())
        } else {
            Ok(())
        }
    }

    /// Refuses, for a broker, amounts that nothing would identify. A publisher sends a message again if its
    /// acknowledgement is lost, and the broker passes that on as a new one.
    pub(crate) fn check_identity(&self) -> Result<(), String> {
        let is_unknown = self.values.get(&Kind::RAIN).is_some_and(|rule| !rule.counter)
            && matches!(self.dating(), Dating::Arrival | Dating::Never)
            && self.conditions.iter().all(|it| it.test != Test::Frame);
        if is_unknown { Err(NO_IDENTITY.into()) } else { Ok(()) }
    }

    /// Adds `--columns`.
    pub fn with_columns(mut self, columns: Columns) -> Result<Self, String> {
        if !self.fields.is_empty() {
            return Err(check::COLUMNS_AND_FROM.into());
        }
        Arc::make_mut(&mut self.0).columns = Some(columns);
        Ok(self)
    }
}

impl Terms {
    pub(super) fn encoding(&self) -> &'static Encoding {
        self.encoding.unwrap_or(UTF_8)
    }

    fn rain_period_ms(&self) -> Option<u64> {
        self.rule(Kind::RAIN).period.map(|period| period.0).or(self.roster_period_ms)
    }

    /// Whether nothing would show that an amount of rain is lost, or has come twice. A bare pipe or port repeats nothing.
    pub(super) fn lacks_period(&self, is_dated: bool) -> bool {
        (is_dated || self.time.format == TimeFormat::Arrival)
            && !self.rule(Kind::RAIN).counter
            && self.rain_period_ms().is_none()
    }

    pub(super) fn has_decimal_comma(&self) -> bool {
        self.decimal == Some(Mark::Comma)
    }

    pub(super) fn rule(&self, kind: Kind) -> &ValueRule {
        static PLAIN: LazyLock<ValueRule> = LazyLock::new(ValueRule::default);
        self.values.get(&kind).unwrap_or(&PLAIN)
    }

    /// Whether a row may lack this value, and have no other.
    pub(super) fn expects_no_value(&self, kind: Kind) -> bool {
        self.values.contains_key(&kind) || !self.missing.0.is_empty()
    }

    pub(super) fn is_missing(&self, kind: Kind, text: &str) -> bool {
        self.missing.has(text) || self.rule(kind).missing.has(text)
    }

    /// Whether the owner has said that this failure code is a true value.
    pub(super) fn is_genuine(&self, kind: Kind, text: &str) -> bool {
        self.genuine.has(text) || self.rule(kind).genuine.has(text)
    }

    /// Of what says where the fields are. A header and a counter outlast any other change, such as a new offset.
    pub(super) fn fingerprint(&self) -> u64 {
        let fields = Vec::from_iter(self.fields.iter().map(|field| (field.role, field.from.text())));
        let series = Vec::from_iter(self.conditions.iter().map(|condition| &condition.names.texts.0));
        let topics = Vec::from_iter(self.values.values().filter_map(|rule| rule.topic.as_ref()));
        digest(&[&borsh::to_vec(&(&self.columns, fields, series, topics)).expect("a vector takes any write")])
    }
}

impl Deref for Declaration {
    type Target = Terms;

    fn deref(&self) -> &Terms {
        &self.0
    }
}

impl Default for Declaration {
    fn default() -> Self {
        "".parse().expect("nothing has to be declared")
    }
}

impl From<Columns> for Declaration {
    fn from(columns: Columns) -> Self {
        Self::default().with_columns(columns).expect("the default has no fields")
    }
}

/// An error names the line and the fix.
impl FromStr for Declaration {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut file: file::File = tidewatch_proof::redact::from_toml(text)?;
        check::complete(&mut file.terms, &file.choice).map_err(|(key, why)| {
            match file.offsets.get(&key) {
                Some(&offset) => {
                    format!(
                        "line {}: {why}",
                        1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
                    )
                }
                None => why,
            }
        })?;
        Ok(Self(Arc::new(file.terms)))
    }
}
