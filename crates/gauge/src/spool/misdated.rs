//! Rows whose dates would mislead a rule. They are signed as they are, and a gap follows them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Kind;

use super::rows::Stored;
use super::state::State;
use super::{Rain, Spool, is_full};
use crate::Notice;
use crate::decode::Row;
use crate::watch::NEAR_MS;

/// The rules believe a date that is this far ahead of its log time.
const TOLERANCE_MS: u64 = 60_000;
/// What is added to that, since the clock is not looked at all the time: when a date comes round, and when it is ahead.
const SLACK_MS: (u64, u64) = (2_000, 10_000);

pub(super) const DATED_EARLY: Notice =
    Notice::Misleading("nothing shows when the rows were measured that came while the gauge was away");
pub(super) const UNKNOWN_AGE: Notice =
    Notice::Misleading("nothing shows how old the rows without times are that the input already had");
const HELD_UNTIL_DATE: Notice =
    Notice::Misleading("a row that was dated ahead has waited until its date, and would pass for a new one");

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Misdated {
    /// A row may be of any time up to the next row's, which needs a gap if it is over a minute after this time. Its rain
    /// would leave its windows too soon, and its level would flatten a rise or end a hold too soon.
    early_ms: Option<u64>,
    /// The last row that was seen to be dated ahead, and its date. If it waits until then, it passes for a new one.
    ahead: Option<(u64, u64)>,
}

impl State {
    /// To be called before each row is stored. It tells whether a gap has gone before that.
    pub(super) fn close_early_rows(&mut self, row: &Row, may_be_newer: bool, now_ms: u64) -> bool {
        if row.is_dated {
            return false;
        }
        let (early_ms, time_ms) = (&mut self.hot.misdated.early_ms, row.sample.time_ms);
        let needs_gap = early_ms.take_if(|early_ms| time_ms > *early_ms + TOLERANCE_MS).is_some();
        let limits = row.sample.measurements.iter().filter_map(|it| match it.kind {
            Kind::LEVEL | Kind::FLOW | Kind::VELOCITY => {
                Some((time_ms + NEAR_MS).saturating_sub(TOLERANCE_MS))
            }
            Kind::RAIN if it.value == 0 => None,
            _ => (now_ms > time_ms + TOLERANCE_MS).then_some(time_ms),
        });
        *early_ms = limits.chain(*early_ms).min().filter(|_| may_be_newer);
        if needs_gap {
            self.push_gap();
        }
        needs_gap
    }

    /// Holds the `newest` row and its date against the clock, which may have been set back since that row came.
    pub(super) fn note_ahead(&mut self, newest: Option<(u64, u64)>, now_ms: u64) {
        let is_ahead = |&(row, time_ms): &(u64, u64)| {
            time_ms > now_ms + TOLERANCE_MS + SLACK_MS.1 && self.hot.queue.needs(&(row..row + 1))
        };
        self.hot.misdated.ahead = newest.filter(is_ahead).or(self.hot.misdated.ahead);
    }

    /// A gap that ends any run of losses.
    pub(super) fn push_gap(&mut self) {
        self.hot.rain = Rain::default();
        self.push(Stored::GAP);
    }
}

/// Gives rain that came in one read a millisecond for each row. Under one date, it would pass for copies or corrections.
pub(super) fn spread(row: &mut Row, last_ms: &mut u64) {
    let has_rain = row.sample.measurements.iter().any(|it| it.kind == Kind::RAIN);
    if last_ms.checked_sub(row.sample.time_ms).is_some_and(|ahead| ahead <= TOLERANCE_MS / 2) {
        row.sample.time_ms = (*last_ms + u64::from(has_rain)).min(row.sample.time_ms + TOLERANCE_MS / 2);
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
