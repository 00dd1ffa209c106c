//! A word among bare numbers may be a logger's message, or the header of another series. The decimals of the numbers
//! below it are the only sign of which.

use borsh::{BorshDeserialize, BorshSerialize};

/// After so many rows with the same decimals, and none with others, the logger is taken to keep to them.
const STEADY_ROWS: u8 = 3;

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(in crate::decode) struct Shape {
    decimals: u8,
    rows: u8,
    has_varied: bool,
    pub(super) is_under_word: bool,
}

impl Shape {
    pub(super) fn check(&mut self, number: &str) -> Result<(), String> {
        let decimals = number.split_once('.').map_or(0, |(_, part)| part.len().min(9) as u8);
        let change = if self.rows == 0 { 0 } else { decimals.abs_diff(self.decimals) };
        // A logger that drops its zeros may have shown few decimals on a steady river, and would be shut out in a flood.
        if self.is_under_word
            && !self.has_varied
            && self.decimals.saturating_sub(decimals) > u8::from(self.rows < STEADY_ROWS)
        {
            let why = "it has lost decimals under a word that may be a header";
            return Err(format!("{why}: say what the rows hold, with --columns or a declaration"));
        }
        let (rows, has_varied) = (STEADY_ROWS.min(self.rows + 1), self.has_varied || change > 0);
        *self = Self { decimals, rows, has_varied, is_under_word: false };
        Ok(())
    }
}
