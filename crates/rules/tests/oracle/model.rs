//! What the saved rows show, to one who keeps them all and knows when each was truly made and saved.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewatch_proof::LogTime;

use crate::world::{Clock, Round, Row, Take, World};

/// A row, and whether the rules must ignore it or must count it. Where log time cannot tell, neither is so.
#[derive(Clone, Copy)]
pub(crate) struct Saved {
    pub(crate) row: Row,
    pub(crate) is_hidden: bool,
    pub(crate) counts: bool,
}

pub(crate) struct Model<'a> {
    world: &'a World,
    /// The times out of use.
    spans: Vec<Range<i64>>,
    /// The beginnings of those whose statements may have waited through an outage of an hour, for all that the log shows.
    may_be_late: Vec<i64>,
    /// By when they were made.
    pub(crate) saved: BTreeMap<i64, Saved>,
    by_index: BTreeMap<u64, Saved>,
    /// The log time of the last row, which a silence counts from.
    pub(crate) heard_logged: LogTime,
    /// When a row, a row that need not be ignored, and a statement were last saved.
    pub(crate) heard: Option<i64>,
    pub(crate) heard_in_use: Option<i64>,
    pub(crate) said: Option<i64>,
}

impl<'a> Model<'a> {
    pub(crate) fn new(world: &'a World) -> Self {
        Self {
            world,
            spans: Vec::new(),
            may_be_late: Vec::new(),
            saved: BTreeMap::new(),
            by_index: BTreeMap::new(),
            heard_logged: LogTime::NONE,
            heard: None,
            heard_in_use: None,
            said: None,
        }
    }

    pub(crate) fn take(&mut self, round: &Round) {
        for (index, &row) in (round.stretch.from..).zip(&round.rows) {
            let span = self.spans.iter().find(|it| it.contains(&row.dated));
            let is_hidden = span.is_some_and(|it| !self.may_be_late.contains(&it.start));
            // No light follower sees an outage of under a minute, so only its date tells that a row came after the end.
            let is_after = |it: &Range<i64>| row.dated >= it.end || round.now >= it.end + 70;
            let counts = span.is_none() && self.spans.iter().all(is_after);
            self.saved.entry(row.made).or_insert(Saved { row, is_hidden, counts });
            self.by_index.insert(index, Saved { row, is_hidden, counts });
            self.heard = Some(round.now);
            self.heard_logged = round.stretch.time;
            self.heard_in_use = Some(round.now).filter(|_| !is_hidden).or(self.heard_in_use);
        }
        let Some(span) = round.statement.clone() else { return };
        match self.spans.last_mut().filter(|it| span.start < it.end) {
            Some(running) => running.end = span.end,
            None => self.spans.push(span.clone()),
        }
        let within_the_hour = |it: &&Round| it.now >= round.now && it.now <= span.start + 3_600;
        let at_work = self.world.rounds.iter().filter(within_the_hour).filter(|it| !it.is_stale);
        if at_work.count() as i64 * self.world.terms.step() <= 60 {
            self.may_be_late.push(span.start);
        }
        self.said = Some(round.now);
    }

    pub(crate) fn is_in_use_since(&self, time: i64) -> bool {
        self.spans.last().is_none_or(|it| it.end < time) && self.said < Some(time)
    }

    pub(crate) fn newest(&self) -> Option<&Saved> {
        self.saved.values().next_back()
    }

    /// Whether the rows that pass a test put the figure above the threshold at one of them, with nothing interpolated.
    pub(crate) fn is_high_at(&self, end: &Saved, is_counted: impl Fn(&Saved) -> bool) -> bool {
        let terms = self.world.terms;
        let start = (end.row.made - terms.window + terms.period).min(end.row.made);
        let values =
            self.saved.range(start..=end.row.made).filter(|it| is_counted(it.1)).map(|it| it.1.row.value);
        let figure = match terms.take {
            Take::Latest => end.row.value,
            Take::Rise => end.row.value - values.min().unwrap_or(end.row.value),
            Take::Sum => values.sum(),
            Take::Silence => 0,
        };
        is_counted(end) && figure > terms.above
    }

    /// Whether the newest row is high, or one within the hold before it. Log time hides 20 s of what a clock gains.
    pub(crate) fn is_in_flood(&self) -> bool {
        let (Some(newest), hold) = (self.newest(), self.world.terms.hold) else { return false };
        let hold = if self.world.clock == Clock::Right { hold } else { (hold - 20).max(0) };
        let recent = self.saved.range((newest.row.made - hold + 1).min(newest.row.made)..);
        self.is_high_at(newest, |_| true)
            || recent.into_iter().any(|(_, it)| self.is_high_at(it, |it| it.counts))
    }

    /// Whether any window with this row in it can be above the threshold without the rows that must be ignored.
    pub(crate) fn may_raise(&self, index: u64) -> bool {
        let terms = self.world.terms;
        let Some(tipping) = self.by_index.get(&index) else { return false };
        let reach = if terms.take == Take::Latest { 0 } else { 2 * (terms.window + terms.period) };
        // A late row is tested among the newest too, in case its date is wrong.
        let ends = [tipping, self.newest().filter(|_| reach > 0).unwrap_or(tipping)];
        let mut near =
            ends.into_iter().flat_map(|it| self.saved.range(it.row.made - reach..=it.row.made + reach));
        let is_high = |it: &Saved| !it.is_hidden && it.row.value > terms.above;
        is_high(tipping) || !tipping.is_hidden && near.any(|(_, it)| is_high(it))
    }
}
