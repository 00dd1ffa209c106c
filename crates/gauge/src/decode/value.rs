//! What is declared of a value, and how that makes a measurement of it: the unit, scale and offset, and the range.

use jiff::civil::Time;
use jiff::{Span, SpanRelativeTo};
use rust_decimal::Decimal;
use serde::Deserialize;
use tidewatch_proof::redact::quoted;
use tidewatch_proof::{Kind, Measurement};
use toml::Value;

use super::field::Selector;
use super::number::number;
use super::texts::{Only, Texts};
use super::unit::Unit;

/// A converted value is rounded to millionths, which no instrument resolves.
const PLACES_MAX: u32 = 6;
/// So many numbers at each end of a signed type are taken for codes, and twice as many at the top of an unsigned one.
const CODES_AT_END: i128 = 8;

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields, expecting = "a table, as in { from = \"Stage\", unit = \"ft\" }")]
pub(super) struct ValueRule {
    pub(super) from: Option<Selector>,
    pub(super) topic: Option<String>,
    pub(super) only: Only,
    pub(super) unless: Only,
    pub(super) unit: Option<Unit>,
    pub(super) scale: Option<Number>,
    pub(super) offset: Option<Number>,
    pub(super) missing: Texts,
    pub(super) genuine: Texts,
    pub(super) range: Option<[f64; 2]>,
    pub(super) counter: bool,
    pub(super) wraps_at: Option<Number>,
    pub(super) resets: Resets,
    pub(super) period: Option<Period>,
}

/// When a counter goes back to zero.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(try_from = "Texts")]
pub(super) enum Resets {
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
pub(super) struct Period(pub(super) u64);

impl TryFrom<Value> for Period {
    type Error = &'static str;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
        let span = value.as_str().and_then(|text| text.parse::<Span>().ok());
        let time = span.and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()).ok());
        let ms = time.and_then(|time| u64::try_from(time.as_millis()).ok()).filter(|&ms| ms > 0);
        ms.map(Self).ok_or("write a period with its unit, as in \"30s\", \"15m\", \"1h\" or \"1d\"")
    }
}

/// A number with the digits that it was written with: 0.2 is not the float that is nearest to it.
#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(try_from = "Value")]
pub(super) struct Number(pub(super) Decimal);

impl TryFrom<Value> for Number {
    type Error = &'static str;

    fn try_from(value: Value) -> Result<Self, Self::Error> {
        number(&value.to_string()).map(Self).ok_or("write a number without quotes, as in 0.2")
    }
}

/// Parts a number from a unit of its kind, as in `1.25 m`.
pub(super) fn with_unit(text: &str, kind: Kind) -> Option<(&str, &str)> {
    let (digits, unit) = text.split_at(text.find(|letter: char| letter.is_alphabetic() || letter == '°')?);
    let is_one = !digits.is_empty() && Unit::named(unit).is_some_and(|unit| unit.measures(kind));
    is_one.then(|| (digits.trim_end(), unit))
}

pub(super) fn failure_code(raw: Measurement) -> String {
    format!(
        "{} is a usual code for no value: list it in `missing`, or in `genuine` if it is true",
        raw.decimal()
    )
}

impl ValueRule {
    pub(super) fn may_reset(&self) -> bool {
        !matches!(self.resets, Resets::Never)
    }

    /// Refuses a unit in the input that is not the declared one, or else the kind's own. An unknown text passes only
    /// if the input never `had_known` that unit in its place.
    pub(super) fn check_unit(&self, kind: Kind, stated: &str, had_known: bool) -> Result<(), String> {
        // A scale with no unit converts from whatever the input is in.
        let Some(expected) = self.unit.or(Unit::of(kind).filter(|_| self.scale.is_none())) else {
            return Ok(());
        };
        let leading = Unit::leading(stated, kind);
        let agrees = leading.map_or(!had_known, |(factor, unit)| {
            unit == expected && self.scale.is_some()
                || unit.measures(kind) && unit.convert(factor, kind) == expected.convert(Decimal::ONE, kind)
        });
        // The owner must have vouched for a text that is not understood whole.
        if agrees && (self.unit.is_some() || leading.is_some() && Unit::named(stated).is_some()) {
            return Ok(());
        }
        let fix = match leading {
            Some((factor, unit)) if factor == Decimal::ONE && unit.measures(kind) => {
                format!("`{kind}.unit = \"{}\"`", unit.name())
            }
            None if had_known => "a `scale` in place of its `unit`".into(),
            _ => "its `unit` or a `scale`".into(),
        };
        Err(format!("the input has it in {}, not {}: declare {fix}", quoted(stated), expected.name()))
    }

    /// The greatest number of 16, 24 or 32 bits, with this one's sign, if this is so near that sensors keep it as a code for
    /// no value.
    ///
    /// For a sensor that looks down, each would mean low water. So its codes count too once a decoder has made metres of them.
    pub(super) fn end_of_type(&self, kind: Kind, text: &str) -> Option<i128> {
        let value = number(text).filter(|it| it.is_sign_negative() || kind.name().is_some())?.normalize();
        let looks_down = self.scale.is_some_and(|scale| scale.0.is_sign_negative());
        let digits = Some(value.mantissa()).filter(|_| value.scale() == 0 || looks_down)?;
        let codes = [16, 24, 32].into_iter().flat_map(|bits| {
            let (unsigned, signed) = (1 << bits, 1 << (bits - 1));
            [(unsigned - 2 * CODES_AT_END..unsigned, unsigned), (signed - CODES_AT_END..signed + 1, signed)]
        });
        codes.filter(|it| it.0.contains(&digits.abs())).map(|it| (it.1 - 1) * digits.signum()).next()
    }

    /// Whether a value is signed with the very digits that it came with.
    pub(super) fn keeps_digits(&self, kind: Kind) -> bool {
        self.unit.is_none_or(|unit| Some(unit) == Unit::of(kind))
            && self.scale.is_none()
            && self.offset.is_none()
            && !self.counter
    }

    /// Scales a value, converts it to the kind's unit, and adds the offset. `None` if it overflows.
    pub(super) fn converted(&self, kind: Kind, value: Decimal) -> Option<Decimal> {
        let scaled = value.checked_mul(self.scale.map_or(Decimal::ONE, |scale| scale.0))?;
        let own = self.unit.map_or(Some(scaled), |unit| unit.convert(scaled, kind))?;
        own.checked_add(self.offset.map_or(Decimal::ZERO, |offset| offset.0))
    }

    /// The same as a measurement, if it is in range.
    pub(super) fn convert(&self, kind: Kind, value: Decimal) -> Result<Measurement, String> {
        let digits = self.converted(kind, value).map(|sum| sum.round_dp(PLACES_MAX).normalize().to_string());
        let measurement = digits.and_then(|digits| Measurement::from_decimal(kind, &digits).ok());
        self.check_range(measurement.ok_or_else(|| format!("{value} is too large to convert"))?)
    }

    pub(super) fn check_range(&self, measurement: Measurement) -> Result<Measurement, String> {
        let range = self.range.map_or_else(|| measurement.kind.valid_range(), |[low, high]| low..=high);
        if range.contains(&measurement.to_f64()) {
            return Ok(measurement);
        }
        let (value, low, high) = (measurement.decimal(), range.start(), range.end());
        Err(format!(
            "{value} is outside {low} to {high}: declare it as `missing`, or a `range` that holds it"
        ))
    }
}
