//! Rows whose dates would mislead a rule. They are signed as they are, and a gap follows them.

use std::io;

use tidewatch_proof::{Kind, Occasion};

use super::rows::Stored;
use super::state::State;
use super::{Spool, is_full};
use crate::Notice;
use crate::decode::Row;

/// The rules believe a date that is this far ahead of its log time.
const TOLERANCE_MS: u64 = 60_000;
/// What is added to that, since the clock is not looked at all the time: when a date comes round, and when it is ahead.
const SLACK_MS: (u64, u64) = (2_000, 10_000);

const HELD_UNTIL_DATE: Notice =
    Notice::Misleading("a row that was dated ahead has waited until its date, and would pass for a new one");

impl State {
    /// Holds the `newest` row and its date against the clock, which may have been set back since that row came.
    pub(super) fn note_ahead(&mut self, newest: Option<(u64, u64)>, now_ms: u64) {
        let is_ahead = |&(row, time_ms): &(u64, u64)| {
            time_ms > now_ms + TOLERANCE_MS + SLACK_MS.1 && self.hot.queue.needs(&(row..row + 1))
        };
        self.hot.misdated.ahead = newest.filter(is_ahead).or(self.hot.misdated.ahead);
    }

    /// A gap that ends any run of losses.
    pub(super) fn push_gap(&mut self) {
        self.hot.rain.note_gap();
        self.push(Stored::GAP);
    }
}

/// Gives rain that came in one read a millisecond for each row. Under one date, it would pass for copies or corrections.
/// So would any other value under a whole second.
pub(super) fn spread(row: &mut Row, last_ms: &mut u64) {
    let has_rain = row.sample.measurements.iter().any(|it| it.kind == Kind::RAIN);
    let needs_own = has_rain || Occasion::can_be_corrected(*last_ms);
    if last_ms.checked_sub(row.sample.time_ms).is_some_and(|ahead| ahead <= TOLERANCE_MS / 2) {
        row.sample.time_ms = (*last_ms + u64::from(needs_own)).min(row.sample.time_ms + TOLERANCE_MS / 2);
    }
    *last_ms = row.sample.time_ms;
}

impl Spool {
    /// To be called before rows are handed in, and every second while they wait.
    pub(crate) fn mind_clock(&mut self, now_ms: u64) -> io::Result<()> {
        let before = self.state.hot.misdated.ahead;
        self.state.note_ahead(self.newest, now_ms);
        let Some((row, time_ms)) = self.state.hot.misdated.ahead else { return Ok(()) };
        let is_due = time_ms <= now_ms + TOLERANCE_MS + SLACK_MS.0;
        if !self.state.hot.queue.needs(&(row..row + 1)) || !is_due && before == Some((row, time_ms)) {
            return Ok(());
        }
        let mut next = self.state.clone();
        if is_due {
            next.hot.misdated.ahead = None;
            next.push_gap();
        }
        match self.commit(next, 0) {
            Err(error) if is_full(&error) => Ok(()),
            committed => committed.map(|()| self.notices.extend(is_due.then_some(HELD_UNTIL_DATE))),
        }
    }

    /// The last row and its date, if any row waits.
    pub(super) fn find_newest(&self) -> Option<(u64, u64)> {
        let row = self.state.hot.queue.unnumbered.end.checked_sub(1).filter(|_| self.counts().waiting > 0)?;
        Some((row, self.state.rows_from(&self.mirror, row).ok()?.first()?.0.sample.time_ms))
    }
}
