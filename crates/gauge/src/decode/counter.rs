//! Running totals, of which each row's step is signed.

use borsh::{BorshDeserialize, BorshSerialize};
use rust_decimal::Decimal;
use tidewatch_proof::{Kind, Measurement};

use super::declaration::ValueRule;

/// A row that is dated further ahead of the gauge's clock does not make the rows before it repeats.
const AHEAD_MS_MAX: u64 = 24 * 3_600_000;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Counter {
    last: Decimal,
    /// The total before a step that was set aside. If that was a glitch, the next row goes on from here.
    before_doubt: Option<Decimal>,
    /// The steps so far account for all rows from the first of these times to the second.
    counted_ms: (u64, u64),
}

impl Counter {
    /// The first total only sets the base.
    pub(super) fn new(total: Decimal, time_ms: u64) -> Self {
        Self { last: total, before_doubt: None, counted_ms: (time_ms, time_ms) }
    }

    /// Whether a row of this time is yet to be counted.
    pub(super) fn advances_to(&mut self, time_ms: u64, now_ms: u64) -> Result<bool, String> {
        let (first_ms, last_ms) = self.counted_ms;
        let horizon_ms = now_ms.saturating_add(AHEAD_MS_MAX);
        if time_ms > last_ms || (last_ms > horizon_ms && time_ms <= horizon_ms) {
            self.counted_ms = (first_ms.min(time_ms), time_ms);
            return Ok(true);
        }
        if time_ms < first_ms {
            return Err("it is older than the counter's first row: give a counter's rows oldest first".into());
        }
        Ok(false)
    }

    pub(super) fn step(
        &mut self,
        kind: Kind,
        rule: &ValueRule,
        total: Decimal,
    ) -> Result<Measurement, String> {
        let last = std::mem::replace(&mut self.last, total);
        let base = [Some(last), self.before_doubt].into_iter().flatten().filter(|base| *base <= total).max();
        let step = match base {
            Some(base) => Ok(total - base),
            None => step_back(rule, last, total).ok_or_else(|| {
                format!(
                    "the counter went back from {last} to {total}, which no `wraps_at` or `resets` explains"
                )
            }),
        };
        let measurement = step.and_then(|step| rule.convert(kind, step));
        // A glitch may last for several rows, so the doubt ends only when the counter moves.
        if total != last {
            self.before_doubt = measurement.is_err().then_some(last);
        }
        measurement
    }
}

/// A wrap is the shorter way round, as with serial numbers. A reset lands nearer to zero than to the last total.
fn step_back(rule: &ValueRule, last: Decimal, total: Decimal) -> Option<Decimal> {
    match rule.wraps_at {
        Some(size) => {
            Some(size.0 - (last - total)).filter(|step| last < size.0 && *step <= size.0 / Decimal::TWO)
        }
        None => (rule.resets && total <= last / Decimal::TWO).then_some(total),
    }
}
