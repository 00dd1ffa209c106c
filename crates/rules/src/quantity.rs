//! The numbers that rules compute with.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;
use tidewatch_proof::Measurement;

/// A quantity in millionths of its unit. Integers add up the same on every machine.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(try_from = "f64")]
pub struct Millionths(pub i64);

impl Millionths {
    /// Finer digits are dropped, and what is too large becomes the largest that fits.
    pub fn of(measured: &Measurement) -> Self {
        let power = i32::from(measured.exponent) + 6;
        let (value, scale) = (i64::from(measured.value), 10i64.saturating_pow(power.unsigned_abs()));
        Self(if power < 0 { value / scale } else { value.saturating_mul(scale) })
    }
}

impl TryFrom<f64> for Millionths {
    type Error = &'static str;

    fn try_from(value: f64) -> Result<Self, Self::Error> {
        (value.abs() <= 1e9).then(|| Self((value * 1e6).round() as i64)).ok_or("the number is out of range")
    }
}

/// As a decimal, with no trailing zeros.
impl fmt::Display for Millionths {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, size) = (if self.0 < 0 { "-" } else { "" }, self.0.unsigned_abs());
        let digits = format!("{sign}{}.{:06}", size / 1_000_000, size % 1_000_000);
        f.pad(digits.trim_end_matches('0').trim_end_matches('.'))
    }
}
