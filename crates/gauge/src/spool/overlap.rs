//! A download of dated rain that is the first not to overlap the one before it. Others may have been missed in between.
//!
//! The spool keeps this, since a download may have a new name each time, or none.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Kind;

use crate::decode::Row;

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Overlap {
    stage: Stage,
    /// Whether the last input that had new rain began with old rain.
    is_usual: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Stage {
    #[default]
    Judged,
    Begun,
    Repeating,
}

impl Overlap {
    pub(super) fn begin(&mut self) {
        self.stage = Stage::Begun;
    }

    /// Takes the input's next row and what is `new` of that, and tells whether rain may be missing before it.
    pub(super) fn misses(&mut self, row: &Row, new: Option<&Row>) -> bool {
        let has_rain = |row: &Row| row.sample.measurements.iter().any(|it| it.kind == Kind::RAIN);
        if self.stage == Stage::Judged || !row.is_dated || !has_rain(row) {
            return false;
        } else if !new.is_some_and(has_rain) {
            self.stage = Stage::Repeating;
            return false;
        }
        let overlaps = std::mem::take(&mut self.stage) == Stage::Repeating;
        std::mem::replace(&mut self.is_usual, overlaps) && !overlaps
    }
}
