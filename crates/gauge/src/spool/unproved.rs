//! Rows whose numbers the log has, in history that only absent archives hold.
//!
//! Such a row is saved, unless the spool is an old copy, and only its receipt would tell. One that is newer than all which
//! nodes may drop gets a new number at once. The others are [looked for](super::inherited) when an archive answers.

use std::io;

use tidewatch_proof::SensorId;

use super::Spool;
use super::rows::{Span, Stored};
use crate::Notice;
use crate::last::unknown;

const UNPROVED: Notice =
    Notice::Misleading("only the archives can show whether some rows are saved, so those wait for them");

impl Spool {
    /// The number of the oldest row that waits for its receipt.
    pub(crate) fn oldest_number(&self) -> Option<u64> {
        self.state.hot.queue.numbered.front().map(|run| run.number)
    }

    /// Takes the numbers up to `last` from their rows. The log has them, from before `dropped_ms` unless all its nodes have
    /// been emptied since. The rest is handed out again.
    pub(crate) fn do_without_receipts(&mut self, last: u64, dropped_ms: u64) -> io::Result<()> {
        let is_copy = Some(last) > self.state.hot.queue.last;
        self.handed = 0;
        self.learn(last)?;
        let first_new = if is_copy { 0 } else { self.rows_at_start };
        let is_new = |at: u64, row: &Stored| at >= first_new && row.0.sample.time_ms > dropped_ms;
        let mut has_gap = false;
        while let Some(run) = self.state.hot.queue.numbered.front().and_then(|it| it.within(0..last + 1)) {
            let (mut next, mut count) = (self.state.clone(), 0);
            for (at, row) in self.state.rows_within(&self.mirror, run.row..run.row + run.count) {
                // The log may have the rain of a copy's first step under any date.
                if row.as_ref().is_some_and(|row| is_new(at, row))
                    || is_copy && next.hot.first_steps.contains(&at)
                {
                    break;
                }
                next.hot.queue.pop();
                next.forget_step(at);
                if !run.is_void() && row != Some(Stored::GAP) {
                    next.hot.later.add(at);
                    next.hot.later.has_unstated = true;
                    next.hot.may_be_logged =
                        Span::widen(next.hot.may_be_logged, row.map(|it| it.0.sample.time_ms));
                }
                count += 1;
            }
            if count > 0 {
                let is_news = !std::mem::replace(&mut has_gap, true);
                if is_news {
                    next.push_gap();
                }
                self.commit(next, 0)?;
                self.notices.extend(is_news.then_some(UNPROVED));
            } else {
                self.renumber_unseen(run.number)?;
            }
        }
        Ok(())
    }

    fn renumber_unseen(&mut self, number: u64) -> io::Result<()> {
        let holder = unknown(SensorId(self.state.hot.sensor), number);
        self.handed = 1;
        let outcome = match self.meet_holder(&holder) {
            Ok(false) => self.renumber(1).map(drop),
            other => other.map(drop),
        };
        self.handed = 0;
        outcome
    }
}
