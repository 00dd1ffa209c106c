//! What a gauge measures, as scaled integers: floating point is never signed.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::redact::quoted;
use crate::{Error, Result};

/// What is measured, and so in which unit. The log takes any code; some have names.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Kind(pub u8);

const KNOWN: [(Kind, &str, &str); 6] = [
    (Kind::LEVEL, "level", "m"),
    (Kind::RAIN, "rain", "mm"),
    (Kind::FLOW, "flow", "m3/s"),
    (Kind::BATTERY, "battery", "V"),
    (Kind::TEMPERATURE, "temperature", "Cel"),
    (Kind::VELOCITY, "velocity", "m/s"),
];

/// What loggers print, with either sign, when a measurement has failed.
const FAILURE_CODES: [f64; 13] = [
    999.0, 999.9, 999.99, 6999.0, 7999.0, 9999.0, 9999.9, 9999.99, 32_767.0, 32_768.0, 65_535.0, 99_999.0,
    999_999.0,
];
/// Codes that are too common as true values unless they are negative.
const NEGATIVE_FAILURE_CODES: [f64; 3] = [-99.0, -99.9, -99.99];

impl Kind {
    /// The water's height over the gauge's datum, in metres.
    pub const LEVEL: Self = Self(1);
    /// Rain since the sensor's previous reading, in millimetres.
    pub const RAIN: Self = Self(2);
    /// Discharge, in cubic metres a second.
    pub const FLOW: Self = Self(3);
    /// The gauge's supply, in volts.
    pub const BATTERY: Self = Self(4);
    /// The water's temperature, in degrees Celsius.
    pub const TEMPERATURE: Self = Self(5);
    /// The water's speed, in metres a second.
    pub const VELOCITY: Self = Self(6);

    /// Its name, if it has one.
    pub fn name(self) -> Option<&'static str> {
        KNOWN.iter().find(|known| known.0 == self).map(|known| known.1)
    }

    /// Its unit as SenML writes it, if it has one.
    pub fn unit(self) -> Option<&'static str> {
        KNOWN.iter().find(|known| known.0 == self).map(|known| known.2)
    }

    /// The values that a working instrument on a river can give. A kind without a name has no limits.
    pub fn valid_range(self) -> RangeInclusive<f64> {
        match self {
            // The datum may be the sea's level, over a polder or far under a mountain lake.
            Self::LEVEL => -90.0..=6000.0,
            // The wettest day on record had 1,825 mm.
            Self::RAIN => 0.0..=2000.0,
            // The tide runs up an estuary, and the Amazon in flood carries over 300,000 m3/s.
            Self::FLOW => -20_000.0..=500_000.0,
            Self::BATTERY => 0.0..=90.0,
            // A common digital thermometer gives 85 and -127 when it fails.
            Self::TEMPERATURE => -60.0..=80.0,
            Self::VELOCITY => -30.0..=30.0,
            _ => f64::MIN..=f64::MAX,
        }
    }
}

/// Its name, or else `kind` and its code, as in `kind200`.
impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.name() {
            Some(name) => f.pad(name),
            None => f.pad(&format!("kind{}", self.0)),
        }
    }
}

impl FromStr for Kind {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let named = KNOWN.iter().find(|known| known.1 == text).map(|known| known.0);
        named.or_else(|| text.strip_prefix("kind")?.parse().ok().map(Self)).ok_or_else(|| {
            let names = KNOWN.map(|known| known.1).join(", ");
            Error::Measurement(format!("{} is not a kind: use {names}, or kind0 to kind255", quoted(text)))
        })
    }
}

/// One quantity: `value` × 10^`exponent`, in its kind's unit.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Measurement {
    /// What was measured.
    pub kind: Kind,
    /// The power of ten that scales the value.
    pub exponent: i8,
    /// The significant digits.
    pub value: i32,
}

impl Measurement {
    /// Reads a decimal such as `-1.250` or `3e-2`. Digits that do not fit 32 bits are rounded away.
    pub fn from_decimal(kind: Kind, text: &str) -> Result<Self> {
        let (value, exponent) = parse_decimal(text).ok_or_else(|| {
            Error::Measurement(format!("{} is not a decimal number in range", quoted(text)))
        })?;
        Ok(Self { kind, exponent, value })
    }

    /// The quantity as an exact decimal, with as many places as were signed.
    pub fn decimal(&self) -> String {
        let places = usize::from(self.exponent.unsigned_abs());
        if self.exponent >= 0 {
            return format!("{}{}", self.value, "0".repeat(if self.value == 0 { 0 } else { places }));
        }
        let digits = format!("{:0width$}", self.value.unsigned_abs(), width = places + 1);
        let (whole, fraction) = digits.split_at(digits.len() - places);
        format!("{}{whole}.{fraction}", if self.value < 0 { "-" } else { "" })
    }

    /// The quantity as a float, for charts and exports.
    pub fn to_f64(&self) -> f64 {
        match (10u64.checked_pow(self.exponent.unsigned_abs().into()), self.exponent < 0) {
            (Some(scale), true) => f64::from(self.value) / scale as f64,
            (Some(scale), false) => f64::from(self.value) * scale as f64,
            // A power of ten past 10^22 is not exact as a float, so scaling by one would round twice.
            (None, _) => {
                format!("{}e{}", self.value, self.exponent).parse().expect("two integers make a float")
            }
        }
    }

    /// Whether a working instrument can have given it: it is in its kind's valid range, and is not
    /// one of loggers' usual codes for a failure.
    pub fn is_plausible(&self) -> bool {
        self.kind.valid_range().contains(&self.to_f64()) && !self.is_failure_code()
    }

    /// Whether it counts in the record. A gauge signs a value that is not plausible only if that is declared true, as for a
    /// lake far below the sea or a hot spring. But other senders may sign anything, so what cannot be true is still left out.
    pub fn is_possible(&self) -> bool {
        let value = self.to_f64();
        let range = match self.kind {
            Kind::LEVEL => -900.0..=6000.0,
            Kind::BATTERY => 0.0..=900.0,
            Kind::TEMPERATURE if value != 85.0 => -90.0..=150.0,
            other => other.valid_range(),
        };
        range.contains(&value) && !self.is_failure_code()
    }

    /// Whether it is one of those codes. Of a kind without a name, only the negative ones count.
    pub fn is_failure_code(&self) -> bool {
        let value = self.to_f64();
        let may_be_code = value < 0.0 || self.kind.name().is_some();
        let is_code = FAILURE_CODES.contains(&value.abs()) || NEGATIVE_FAILURE_CODES.contains(&value);
        may_be_code && is_code
    }
}

/// As in `level=1.250`.
impl fmt::Display for Measurement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.kind, self.decimal())
    }
}

impl FromStr for Measurement {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (kind, value) = text
            .split_once('=')
            .ok_or_else(|| Error::Measurement(format!("{} should look like level=1.25", quoted(text))))?;
        Self::from_decimal(kind.trim().parse()?, value.trim())
    }
}

fn parse_decimal(text: &str) -> Option<(i32, i8)> {
    let (number, power) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    if !fraction.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    // A large exponent is written out as more zeros than any integer holds.
    let digits = format!("{whole}{fraction}");
    let excess = digits.trim_start_matches(['+', '-', '0']).len().saturating_sub(30);
    let zeros = excess.min(digits.len() - digits.trim_end_matches('0').len());
    let exact: i128 = digits[..digits.len() - zeros].parse().ok()?;
    let exponent = i64::from(power.parse::<i16>().ok()?) - fraction.len() as i64 + zeros as i64;
    let (value, dropped) = (0..38).find_map(|dropped| {
        let scale = 10i128.pow(dropped);
        let rounded = exact.checked_add(exact.signum() * scale / 2)? / scale;
        Some((i32::try_from(rounded).ok()?, dropped))
    })?;
    Some((value, i8::try_from(exponent + i64::from(dropped)).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_plausible(text: &str) -> bool {
        text.parse::<Measurement>().unwrap().is_plausible()
    }

    #[test]
    fn record_floods_and_levels_above_a_datum_are_plausible() {
        let levels = ["level=0", "level=-6.76", "level=29.97", "level=99.9", "level=3812.4"];
        let others = ["rain=0", "rain=1825", "flow=370000", "flow=-1200", "velocity=9.5", "kind200=999.9"];
        for text in levels.into_iter().chain(others) {
            assert!(is_plausible(text), "{text}");
        }
    }

    #[test]
    fn failure_codes_are_not_plausible_in_any_named_kind() {
        for (_, kind, _) in KNOWN {
            for code in
                "-7999 7999 -6999 -9999.00 9999 -999 999.90 -99.9 -99999 -32768 65535 3.4e38".split(' ')
            {
                assert!(!is_plausible(&format!("{kind}={code}")), "{kind}={code}");
            }
        }
        assert!(!is_plausible("rain=-0.2") && !is_plausible("kind200=-9999"));
    }
}
