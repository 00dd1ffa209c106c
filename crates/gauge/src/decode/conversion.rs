//! How a declaration turns the logger's digits into values, so that a row is known again under another.

use borsh::{BorshDeserialize, BorshSerialize};
use rust_decimal::Decimal;
use rust_decimal::prelude::ToPrimitive;
use tidewatch_proof::{Kind, Measurement};

use super::Declaration;

/// Twice what a converted value may be rounded by: in millionths, or in the digits of a measurement.
const ROUNDING: (f64, f64) = (1e-6, 1e-8);

/// For each kind that is converted, the values that the logger's 0 and 1 give.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Conversion(Vec<(Kind, [Decimal; 2])>);

impl Declaration {
    pub(crate) fn conversion(&self) -> Conversion {
        let plain = [Decimal::ZERO, Decimal::ONE];
        let all = self.values.iter().filter_map(|(&kind, rule)| {
            Some((kind, [rule.converted(kind, plain[0])?, rule.converted(kind, plain[1])?]))
        });
        Conversion(all.filter(|it| it.1 != plain).collect())
    }
}

impl Conversion {
    /// Whether the digits that give this `value` have given the `stored` one under an `earlier` conversion.
    pub(crate) fn gave(&self, value: &Measurement, earlier: &Self, stored: f64) -> bool {
        let ((offset, factor), (old_offset, old_factor)) = (self.of(value.kind), earlier.of(value.kind));
        let then = (value.to_f64() - offset) / factor * old_factor + old_offset;
        let slack = rounding(stored) + rounding(value.to_f64()) * (old_factor / factor).abs();
        (offset, factor) != (old_offset, old_factor) && (then - stored).abs() <= slack && slack.is_finite()
    }

    fn of(&self, kind: Kind) -> (f64, f64) {
        let float = |it: Decimal| it.to_f64().unwrap_or(f64::NAN);
        let own = self.0.iter().find(|it| it.0 == kind);
        own.map_or((0.0, 1.0), |&(_, [zero, one])| (float(zero), float(one.saturating_sub(zero))))
    }

    /// Whether it gives the logger's 0 another value, and whether it changes the size of a step.
    pub(crate) fn shifts_and_scales(&self, kind: Kind) -> (bool, bool) {
        let (offset, factor) = self.of(kind);
        (offset != 0.0, factor != 1.0)
    }

    /// Whether a new offset, a new scale or both turn the first value of each pair into the second.
    pub(crate) fn explains(pairs: [(f64, f64); 3], changes: (bool, bool)) -> bool {
        let far = pairs.into_iter().fold(pairs[0], |far, it| if it.0.abs() > far.0.abs() { it } else { far });
        let shifts_alike = |(x, y): &(f64, f64)| {
            ((y - x) - (far.1 - far.0)).abs() <= 2.0 * (rounding(far.0) + rounding(far.1))
        };
        match changes {
            (false, false) => false,
            (true, false) => pairs.iter().all(shifts_alike),
            (false, true) => pairs.into_iter().all(|it| Self::are_in_line([far, it, (0.0, 0.0)])),
            (true, true) => Self::are_in_line(pairs),
        }
    }

    fn are_in_line(pairs: [(f64, f64); 3]) -> bool {
        let [(x0, y0), (x1, y1), (x2, y2)] = pairs;
        let (across, up) = ((x1 - x0).abs() + (x2 - x0).abs(), (y1 - y0).abs() + (y2 - y0).abs());
        let slack = 2.0 * (across * rounding(y0) + up * rounding(x0));
        let is_steady = |one: f64, other: f64| (one - other).abs() <= rounding(one);
        is_steady(x0, x1) == is_steady(y0, y1)
            && is_steady(x0, x2) == is_steady(y0, y2)
            && ((x1 - x0) * (y2 - y0) - (x2 - x0) * (y1 - y0)).abs() <= slack
    }
}

fn rounding(value: f64) -> f64 {
    ROUNDING.0 + ROUNDING.1 * value.abs()
}
