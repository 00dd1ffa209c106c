//! From a cell's text to a measurement: no-value codes, the decimal mark, the unit, scale and offset, and the range.

use std::borrow::Cow;

use rust_decimal::Decimal;
use tidewatch_proof::redact::quoted;
use tidewatch_proof::{Kind, Measurement};

use super::declaration::ValueRule;
use super::unit::Unit;

/// A converted value is rounded to millionths, which no instrument resolves.
const PLACES_MAX: u32 = 6;

/// Reads a decimal exactly.
pub(super) fn number(text: &str) -> Option<Decimal> {
    // The library would also take `1_000`.
    text.parse::<f64>().ok()?;
    if text.contains(['e', 'E']) { Decimal::from_scientific(text).ok() } else { text.parse().ok() }
}

/// What loggers write for an instrument that did not answer.
pub(super) fn is_nan(text: &str) -> bool {
    let word = text.trim_start_matches(['-', '+']);
    let word = word.strip_suffix(')').and_then(|it| it.split_once('(')).map_or(word, |(name, _)| name);
    ["nan", "1.#ind", "1.#qnan", "1.#snan"]
        .iter()
        .any(|it| it.eq_ignore_ascii_case(word.trim_end_matches('0')))
}

/// Swaps commas and points if the decimal mark is a comma. The `1.234` of such a file is then no number, as it must
/// not be: its point may group thousands.
pub(super) fn with_point(text: &str, has_decimal_comma: bool) -> Cow<'_, str> {
    if !has_decimal_comma && text.is_ascii() {
        return text.into();
    }
    let plain = |letter| match letter {
        ',' if has_decimal_comma => '.',
        '.' if has_decimal_comma => ',',
        '\u{2212}' => '-',
        other => other,
    };
    text.chars().map(plain).collect()
}

/// Takes `sign` out of the whole part, if it stands between groups of three digits.
pub(super) fn ungrouped(text: &str, sign: char) -> Cow<'_, str> {
    let is_sign = |letter: char| letter == sign || sign == ' ' && letter.is_whitespace();
    let end = text.find(|letter: char| !is_sign(letter) && ".,".contains(letter)).unwrap_or(text.len());
    let mut groups = text[..end].trim_start_matches(['-', '+']).split(is_sign);
    let is_grouped =
        groups.next().is_some_and(|first| (1..=3).contains(&first.len()) && !first.starts_with('0'))
            && groups.all(|group| group.len() == 3);
    if is_grouped { (text[..end].replace(is_sign, "") + &text[end..]).into() } else { text.into() }
}

/// Parts a number from a unit of its kind, as in `1.25 m`.
pub(super) fn with_unit(text: &str, kind: Kind) -> Option<(&str, &str)> {
    let (digits, unit) = text.split_at(text.find(|letter: char| letter.is_alphabetic() || letter == '°')?);
    let is_one = !digits.is_empty() && Unit::named(unit).is_some_and(|unit| unit.measures(kind));
    is_one.then(|| (digits.trim_end(), unit))
}

pub(super) fn not_a_number(text: &str) -> String {
    let has_marks = text.contains([',', '.']) && number(&text.replace([',', '.'], "")).is_some();
    let has_word = number(text.trim_end_matches(char::is_alphabetic)).is_some() && number(text).is_none();
    let fix = match (has_marks, has_word) {
        (true, _) => ": declare its `decimal` mark, and any sign for `thousands`",
        (_, true) => ": if a label's value may end in that word, list the word in `ignore`",
        _ => "",
    };
    format!("{} is not a decimal number in range{fix}", quoted(text))
}

pub(super) fn failure_code(raw: Measurement) -> String {
    format!(
        "{} is a usual code for no value: list it in `missing`, or in `genuine` if it is true",
        raw.decimal()
    )
}

impl ValueRule {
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
