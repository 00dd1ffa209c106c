//! Whether a gauge has come down if its new readings are taken at their word. That is too little for `clear`, since
//! its repeats may be new and its dates wrong. But it is no longer surely high, so its next flood is news.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Millionths, Rule, SLACK_MS};

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ebb {
    /// The first and the last date of the newest readings that came in order, with none missing.
    run: Option<(i64, i64)>,
    down_since: Option<i64>,
    /// The latest date of a high reading since the gauge was last surely low. Earlier ones may be a backlog.
    crest: i64,
    /// The same, but that a lone wild date counts as the one that its clock should have given.
    pub(crate) likely_crest: i64,
    /// How far the last reading was dated ahead of its log time, and the latest date that was likely for it.
    pub(crate) lead: Option<i64>,
    likely_until: i64,
}

impl Ebb {
    /// Takes a new reading's date and figure. Others are missing if it is over `step_max` after the last.
    pub(crate) fn take(&mut self, rule: &Rule, date: i64, figure: Millionths, step_max: i64) {
        if self.run.is_some_and(|(_, last)| !(0..=step_max).contains(&(date - last))) {
            self.break_off();
        }
        let first = self.run.map_or(date, |(first, _)| first);
        self.run = Some((first, date));
        let is_down = figure <= rule.clear() && date > self.crest && date - first >= rule.window_ms.max(1);
        self.down_since = self.down_since.or(Some(date)).filter(|_| is_down);
    }

    /// Takes each reading's date and log time, before anything else of it.
    pub(crate) fn note_clock(&mut self, rule: &Rule, date: i64, logged: i64) {
        let expected = self.lead.replace(date - logged).map_or(date, |lead| logged + lead.max(0));
        self.likely_until = if date - expected > rule.reach_ms() + SLACK_MS { expected } else { date };
    }

    pub(crate) fn rise(&mut self, date: i64) {
        self.likely_crest = self.likely_crest.max(self.likely_until);
        self.crest = self.crest.max(date);
        self.down_since = None;
    }

    pub(crate) fn settle(&mut self) {
        (self.crest, self.likely_crest) = (0, 0);
    }

    pub(crate) fn break_off(&mut self) {
        self.run = None;
        self.down_since = None;
    }

    pub(crate) fn is_held(&self, rule: &Rule) -> bool {
        self.down_since.zip(self.run).is_some_and(|(since, (_, last))| last - since >= rule.hold_ms)
    }
}
