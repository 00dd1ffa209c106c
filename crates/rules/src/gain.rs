//! How much a gauge's clock may have gained on log time. A span of its dates is then shorter than it seems, by as much.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::order::Row;
use crate::rule::Terms;
use crate::{LAG_MS, SLACK_MS};

/// The most delays that are told apart.
const DELAYS_MAX: usize = 16;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gain {
    /// The newest reading in order, and that of the upload before its own.
    newest: Option<Row>,
    earlier: Option<Row>,
    /// How far the clock may have been behind, each with the log time until which it was. The delays fall.
    delays: Vec<(i64, i64)>,
}

impl Gain {
    /// Takes a new reading.
    pub(crate) fn take(&mut self, terms: Terms<'_>, it: &Row) {
        if !it.is_in_order() || !it.has_log_time {
            return;
        }
        let Some(last) = self.newest.replace(*it).filter(|last| last.logged < it.logged) else { return };
        // Nothing shows when in a silence the clock was set right, so it may have been at the very end.
        if it.logged - last.logged > terms.limit_ms() {
            let unseen_ms = (it.logged - last.logged - terms.period_ms.unwrap_or(0).max(LAG_MS)).max(0);
            self.delays.iter_mut().for_each(|(until, _)| *until += unseen_ms);
        }
        // A clock is behind in upload after upload. One that is late alone, or races through a backlog, was held up.
        let earlier = self.earlier.replace(last);
        if earlier.map_or(last.is_timely(), |earlier| last.keeps_pace_with(&earlier)) {
            let delays = earlier.iter().chain([&last]).filter_map(Row::delay_ms);
            let delay_ms = delays.fold(terms.limit_ms() + SLACK_MS, i64::min);
            self.delays.retain(|(_, other)| *other > delay_ms);
            self.delays.push((it.logged, delay_ms));
        }
        self.delays
            .retain(|(until, _)| it.logged - until < terms.rule.window_ms.max(terms.rule.hold_ms) + LAG_MS);
        if self.delays.len() > DELAYS_MAX {
            let step = |place: &usize| self.delays[place - 1].1 - self.delays[*place].1;
            let closest = (1..self.delays.len()).min_by_key(step).unwrap_or(1);
            self.delays[closest - 1].0 = self.delays.remove(closest).0;
        }
    }

    /// The most that it has gained in this last span. The lag of log time can hide some gain even where none shows.
    pub(crate) fn within(&self, span_ms: i64) -> i64 {
        let Some(newest) = self.newest.filter(|_| span_ms > 0) else { return 0 };
        let most = self.delays.iter().find(|(until, _)| newest.logged - until < span_ms + LAG_MS);
        let shown = most.zip(newest.delay_ms()).map_or(0, |((_, then), now)| then - now);
        // A delay that has grown proves no loss, since the earlier may be by a log time from before an outage.
        shown.max(0) + LAG_MS
    }

    /// The same, or 0 if that lag explains all that shows. To wait for less would cost a slow gauge a whole period.
    pub(crate) fn awaited(&self, span_ms: i64) -> i64 {
        Some(self.within(span_ms)).filter(|gain_ms| *gain_ms > 2 * LAG_MS).unwrap_or(0)
    }
}
