//! Running totals, of which each row's step is signed.

use borsh::{BorshDeserialize, BorshSerialize};
use rust_decimal::Decimal;
use tidewatch_proof::{Kind, Measurement};

use super::value::ValueRule;

/// A row that is dated further ahead of the gauge's clock may be misdated, and the rows before it new.
pub(super) const AHEAD_MS_MAX: u64 = 24 * 3_600_000;
/// A pause that ends so far ahead of the clock may be a wrong date.
const CLOCKS_APART_MS_MAX: u64 = 120_000;
/// So much rain in one row, just after a counter has fallen or failed, is more likely the counter's return.
const LEAP_MM: u8 = 50;
/// After a fall by more than this, a first move right back to the old total is more likely a return than rain.
const FALL_MM: u8 = 1;
/// A counter that rises more often from a new base has truly begun anew.
const RISES_MAX: u8 = 2;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Counter {
    last: Decimal,
    /// The last good total before what may be a glitch. If the counter comes back, it goes on from here.
    before_doubt: Option<Decimal>,
    /// The steps so far account for all rows from the first of these times to the second.
    pub(super) counted_ms: (u64, u64),
}

/// A counter's first total in an input.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct First {
    pub(super) time_ms: u64,
    pub(super) total: Decimal,
    pub(super) instrument: u64,
    /// The names that the counters had then.
    pub(super) names: Vec<(u32, u32)>,
    /// The longest time between two of the totals since.
    pub(super) pause_ms: u64,
}

/// What a counter has done since its last good total.
#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Doubt {
    /// The total before the last step that was set aside, from which the counter may have begun anew.
    between: Option<Decimal>,
    rises: u8,
    /// Stored states have this byte.
    reserved: bool,
}

/// The times and totals of two rows that followed each other: the last two, or those around a leap into the future.
pub(super) type Pause = [(u64, Decimal); 2];

pub(super) struct Step {
    pub(super) measurement: Measurement,
    /// Whether rain may be missing, as it is if what is taken for the counter's return was a storm.
    pub(super) may_be_short: bool,
}

impl Doubt {
    /// The last total has come again as a lower one, from which the next may go on.
    pub(super) fn note_correction(&mut self, total: Decimal) {
        self.between = Some(total);
    }
}

impl Counter {
    /// The first total only sets the base.
    pub(super) fn new(total: Decimal, time_ms: u64) -> Self {
        Self { last: total, before_doubt: None, counted_ms: (time_ms, time_ms) }
    }

    /// The time and the total of its last row.
    pub(super) fn last_row(&self) -> (u64, Decimal) {
        (self.counted_ms.1, self.last)
    }

    /// Whether a row is yet to be counted. One whose total `is_highest` of all so far is no repeat.
    pub(super) fn advances_to(
        &mut self,
        (time_ms, total): (u64, Decimal),
        pause: &mut Option<Pause>,
        (now_ms, is_highest): (u64, bool),
    ) -> Result<bool, String> {
        let (first_ms, last_ms) = self.counted_ms;
        let horizon_ms = now_ms.saturating_add(AHEAD_MS_MAX);
        let is_astray = pause.is_some_and(|[(since_ms, least), (until_ms, most)]| {
            (since_ms + 1..until_ms).contains(&time_ms) && !(least..=most).contains(&total)
        });
        let present_ms = now_ms + CLOCKS_APART_MS_MAX;
        let leap =
            pause.filter(|[(since_ms, _), (until_ms, _)]| (*since_ms..*until_ms).contains(&present_ms));
        // It is as likely the gauge's own clock that is wrong. So the counter goes back only for a row that it cannot have had.
        let is_leapt_over =
            pause.is_some_and(|[(since_ms, _), (until_ms, _)]| (since_ms + 1..until_ms).contains(&time_ms));
        let is_new = is_leapt_over || is_highest || time_ms < first_ms && total >= self.last;
        if time_ms > last_ms || is_new && (time_ms..last_ms).contains(&horizon_ms) {
            *pause = leap.filter(|_| time_ms > last_ms).or(Some([self.last_row(), (time_ms, total)]));
            self.counted_ms = (first_ms.min(time_ms), time_ms);
            return Ok(true);
        }
        if time_ms < first_ms {
            return Err("it is older than the counter's first row: give a counter's rows oldest first".into());
        }
        if is_astray {
            return Err(
                "it is dated between two of the counter's rows, and its total is not between theirs".into()
            );
        }
        Ok(false)
    }

    /// It has gone back to zero when it should, so its fall is no glitch.
    pub(super) fn reset(&mut self) {
        (self.last, self.before_doubt) = (Decimal::ZERO, None);
    }

    /// Takes the time at which a row without one has come.
    pub(super) fn note_arrival(&mut self, time_ms: u64) {
        self.counted_ms.1 = time_ms;
    }

    /// Whether this time is that of neither its first row nor its last, and lies between them.
    pub(super) fn is_amid(&self, time_ms: u64) -> bool {
        self.counted_ms.0 < time_ms && time_ms < self.counted_ms.1
    }

    /// The time of the last row that it has counted.
    pub(super) fn last_ms(&self) -> u64 {
        self.counted_ms.1
    }

    /// Whether a total that is a usual code for no value may be true. If it is, the next total holds its rain anyway.
    pub(super) fn is_just_below(&self, code: Decimal) -> bool {
        (code - (code / Decimal::ONE_HUNDRED).min(Decimal::ONE_HUNDRED)..=code).contains(&self.last)
    }

    /// Whether the logger has changed its unit along with the declaration, which has made a step worth `ratio` times less.
    /// Otherwise only the declaration was corrected, and the last total still holds.
    pub(super) fn is_converted(&self, total: Decimal, ratio: f32) -> bool {
        let converted = Decimal::try_from(ratio).ok().and_then(|ratio| self.last.checked_mul(ratio.abs()));
        converted.is_some_and(|converted| (total - converted).abs() < (total - self.last).abs())
    }

    /// The step is counted from the nearest total at which the counter may truly have stood, so it is never too large.
    pub(super) fn step(
        &mut self,
        doubt: &mut Doubt,
        (kind, rule): (Kind, &ValueRule),
        total: Decimal,
    ) -> Result<Step, String> {
        let last = std::mem::replace(&mut self.last, total);
        let bases = || [Some(last), self.before_doubt, doubt.between].into_iter().flatten();
        let exceeds = |step: Decimal, limit_mm: u8| {
            kind == Kind::RAIN && rule.converted(kind, step).is_none_or(|mm| mm > limit_mm.into())
        };
        let is_leap = |step| exceeds(step, LEAP_MM);
        let base = bases().filter(|base| *base <= total).max();
        let may_fall = rule.may_reset() || rule.wraps_at.is_some();
        let is_in_doubt = doubt.between.is_some() || !may_fall && self.before_doubt.is_some();
        // A leap round to just 0 is more likely a glitch.
        let step_back =
            |base| step_back(rule, base, total).filter(|step| !(total.is_zero() && is_leap(*step)));
        let step = match base {
            Some(base) if is_in_doubt && self.before_doubt != Some(base) && is_leap(total - base) => {
                Err(format!("the counter leapt to {total} from {base}, which was in doubt"))
            }
            Some(base) => Ok(total - base),
            None => bases().map(step_back).min().flatten().ok_or_else(|| {
                format!(
                    "the counter went back from {last} to {total}, which no `wraps_at` or `resets` explains"
                )
            }),
        };
        let measurement = step.and_then(|step| rule.convert(kind, step));
        let may_be_short = base.is_some_and(|base| base > last);
        // A glitch may last for several rows, so the doubt changes only when the counter moves.
        if total != last {
            let good = self.before_doubt.unwrap_or(last);
            let is_unsettled = self.before_doubt.is_some() || base.is_none();
            let rises = doubt.rises + u8::from(base.is_some());
            (self.before_doubt, *doubt) = if measurement.is_err() {
                (Some(good), Doubt { between: Some(last), ..Doubt::default() })
            } else if is_unsettled
                && base != Some(good)
                && rises <= RISES_MAX
                && exceeds((good - total).abs(), if rises == 0 { FALL_MM } else { LEAP_MM })
            {
                (Some(good), Doubt { rises, ..Doubt::default() })
            } else {
                (None, Doubt::default())
            };
        }
        Ok(Step { measurement: measurement?, may_be_short })
    }
}

/// A wrap is the shorter way round, as with serial numbers. A reset lands nearer to zero than to the last total.
fn step_back(rule: &ValueRule, last: Decimal, total: Decimal) -> Option<Decimal> {
    match rule.wraps_at {
        Some(size) => {
            Some(size.0 - (last - total)).filter(|step| last < size.0 && *step <= size.0 / Decimal::TWO)
        }
        None => (rule.may_reset() && total <= last / Decimal::TWO).then_some(total),
    }
}
