//! What a gauge measures, as scaled integers: floating point is never signed.

use std::fmt;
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
        // A power of ten past 10^22 is not exact as a float, so scaling by one would round twice.
        format!("{}e{}", self.value, self.exponent).parse().expect("two integers make a float")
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
