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
    backlog: Backlog,
}

/// Log time says nothing of a clock within a backlog. But rows are at most a period apart, so what the dates take beyond
/// that may have been gained.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Backlog {
    /// The date and the log time of the last row, and whether it was in a backlog.
    last: Option<(i64, i64, bool)>,
    /// What has been gained since each of some dates. The dates rise, and the gains fall.
    gains: Vec<(i64, i64)>,
}

impl Backlog {
    fn take(&mut self, terms: Terms<'_>, it: &Row) {
        let (date, span_ms) = (it.date(), terms.rule.window_ms.max(terms.rule.hold_ms));
        let Some(period_ms) = terms.period_ms.filter(|_| span_ms > 0) else { return };
        let (then, logged, was_in) = self.last.unwrap_or((date, it.logged, false));
        if it.is_late || it.is_copy || date == then && self.last.is_some() {
            return;
        }
        let is_in = it.is_ahead || it.logged - date > terms.limit_ms() || was_in && it.logged == logged;
        self.last = Some((date, it.logged, is_in));
        // After a hole no window reaches back.
        if !(0..=terms.step_ms_max()).contains(&(date - then)) {
            return self.gains.clear();
        }
        if is_in || was_in {
            self.gains.push((date, 0));
            self.gains.iter_mut().for_each(|(_, ms)| *ms += date - then - period_ms);
            shed(&mut self.gains);
        }
        self.gains.retain(|(until, ms)| *ms > 0 && date - until < span_ms + ms);
    }

    fn within(&self, span_ms: i64) -> i64 {
        let date = self.last.map_or(0, |(date, ..)| date);
        self.gains.iter().find(|(until, ms)| date - until < span_ms + ms).map_or(0, |(_, ms)| *ms)
    }
}

/// Keeps those figures that no later one reaches, and joins the closest two if they are too many. None is ever understated.
fn shed(figures: &mut Vec<(i64, i64)>) {
    if let Some(newest) = figures.pop() {
        figures.retain(|(_, other)| *other > newest.1);
        figures.push(newest);
    }
    if figures.len() > DELAYS_MAX {
        let step = |place: &usize| figures[place - 1].1 - figures[*place].1;
        let closest = (1..figures.len()).min_by_key(step).unwrap_or(1);
        figures[closest - 1].0 = figures.remove(closest).0;
    }
}

impl Gain {
    /// Takes a new reading.
    pub(crate) fn take(&mut self, terms: Terms<'_>, it: &Row) {
        if it.has_log_time {
            self.backlog.take(terms, it);
        }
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
            self.delays.push((it.logged, delay_ms));
        }
        self.delays
            .retain(|(until, _)| it.logged - until < terms.rule.window_ms.max(terms.rule.hold_ms) + LAG_MS);
        shed(&mut self.delays);
    }

    /// The most that it has gained in this last span. The lag of log time can hide some gain even where none shows.
    pub(crate) fn within(&self, span_ms: i64) -> i64 {
        let Some(newest) = self.newest.filter(|_| span_ms > 0) else { return 0 };
        let most = self.delays.iter().find(|(until, _)| newest.logged - until < span_ms + LAG_MS);
        let shown = most.zip(newest.delay_ms()).map_or(0, |((_, then), now)| then - now);
        let shown = shown.max(self.backlog.within(span_ms));
        // A delay that has grown proves no loss, since the earlier may be by a log time from before an outage.
        shown.max(0) + LAG_MS
    }

    /// The same, or 0 if that lag explains all that shows. To wait for less would cost a slow gauge a whole period.
    pub(crate) fn awaited(&self, span_ms: i64) -> i64 {
        Some(self.within(span_ms)).filter(|gain_ms| *gain_ms > 2 * LAG_MS).unwrap_or(0)
    }
}
