//! Equal rows of one time that follow each other in one input.
//!
//! A dated value is logged once, since downloads overlap. But a bucket can tip twice within its logger's smallest step
//! of time, and that gives the same bytes. So where the rain looks like tips, such a row is set aside as lost rain.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Kind;

use crate::decode::{BadInput, Decoded, Row};

/// After two different amounts, so many equal ones make an input look like tips again.
const EQUAL_AMOUNTS_MIN: u8 = 16;

/// It is part of the stored [`Cursor`](super::cursor::Cursor).
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tips {
    /// The last rain that was not zero, as a value and an exponent.
    amount: Option<(i32, i8)>,
    /// Its time, if it was in the last row with rain.
    time_ms: Option<u64>,
    equal_amounts_wanted: u8,
}

impl Tips {
    /// Takes the input's next row, and tells whether it may be a further tip, though it will pass for a repeat.
    pub(super) fn may_hide_tip(&mut self, row: &Row) -> bool {
        let Some(rain) = row.sample.measurements.iter().find(|it| it.kind == Kind::RAIN) else {
            return false;
        };
        let time_ms = (row.is_dated && rain.value != 0).then_some(row.sample.time_ms);
        let is_same_time = std::mem::replace(&mut self.time_ms, time_ms) == time_ms;
        if time_ms.is_none() {
            return false;
        }
        let amount = (rain.value, rain.exponent);
        if self.amount.replace(amount).is_some_and(|before| before != amount) {
            self.equal_amounts_wanted = EQUAL_AMOUNTS_MIN;
        }
        self.equal_amounts_wanted = self.equal_amounts_wanted.saturating_sub(1);
        is_same_time && self.equal_amounts_wanted == 0
    }

    pub(super) fn set_aside(row: &Row, now_ms: u64) -> Decoded {
        let why = "its time and rain are those of the row before it, so that rain is logged once: \
                   if each row is a tip of a bucket, declare keep_repeats = true";
        let mut refused =
            Decoded::refused(BadInput::Form(why.into()), row.sample.to_string().as_bytes(), now_ms);
        refused.losses.iter_mut().for_each(|lost| lost.time_ms = Some(row.sample.time_ms));
        refused
    }
}
