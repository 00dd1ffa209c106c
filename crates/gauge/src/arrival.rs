//! **A row without a time is only taken live,** and is dated when it is read.
//!
//! Nothing shows the age of one that has been stored or has waited, nor whether it has come before. An old level that
//! passed for the present one could open a gate. So such a row is set aside.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::decode::{BadInput, Decoded, Decoder};
use crate::delivery::Rows;

/// The longest that a row without a time may have waited for the gauge.
pub(crate) const WAIT_MAX_MS: u64 = 10_000;

pub(crate) const IS_STORED: &str = "a row in a file or named pipe needs its own time: have the logger write one, as from \
                                    `date +%s`, or pipe live rows to standard input";
pub(crate) const IS_SORTED: &str = "a `device`'s message needs its own time: declare the field that has it, or give the gauge a `topic` of its own";
const HAS_WAITED: &str =
    "it has no time, and may have waited for the gauge: have the logger put the time in each row";

/// When and how some bytes came.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Arrival {
    pub(crate) time_ms: u64,
    pub(crate) age: Age,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Age {
    Live,
    /// Their input is a live one, but the gauge was away or held up.
    Waited,
    /// They are of a file or named pipe.
    Stored,
    /// They are of a fleet's subscription, which does not find out what has waited.
    Sorted,
}

impl Arrival {
    pub(crate) fn now(age: Age) -> Self {
        Self { time_ms: crate::now_ms(), age }
    }

    /// Decodes a record of these bytes, and sets it aside if it has a row that nothing dates. That may call for a gap in `rows`.
    pub(crate) fn decode(
        self,
        decoder: &mut Decoder,
        bytes: &[u8],
        rows: &mut Rows,
        decode: impl FnOnce(&mut Decoder) -> Decoded,
    ) -> Decoded {
        let why = match self.age {
            Age::Live => return decode(decoder),
            Age::Waited => HAS_WAITED,
            Age::Stored => IS_STORED,
            Age::Sorted => IS_SORTED,
        };
        let before = decoder.has_counter().then(|| decoder.clone());
        let mut decoded = decode(decoder);
        if decoded.rows.iter().all(|row| row.is_dated) {
            return decoded;
        }
        rows.has_waited |= self.age == Age::Waited;
        decoded.rows.retain(|row| row.is_dated);
        // A counter's next step must hold that of a total which is set aside.
        if let Some(before) = before {
            (*decoder, decoded.rows) = (before, Vec::new());
        }
        Decoded { rows: decoded.rows, ..Decoded::refused(BadInput::Time(why.into()), bytes, self.time_ms) }
    }
}

/// Whether a row that came after `since_ms` may have waited too long. So it may if the clock has been set back.
pub(crate) fn is_too_long(since_ms: u64, now_ms: u64) -> bool {
    now_ms.abs_diff(since_ms) > WAIT_MAX_MS
}
