//! Live rows never wait for old ones. All rows get their numbers here, and old ones only as the allowance has room.
//!
//! A row is old if it is an import, or if it is among the earliest of a backlog that the allowance cannot carry. When such
//! a row's turn comes, it is *set back*: the queue passes over it. Whenever no live row waits and there is
//! [credit](super::credit) to spare, the next few are stored again as the newest rows, and get their numbers in that commit.
//! So numbers always follow the order of the rows.
//!
//! What was set back is signed as an import, since behind a later reading it must neither end a flood nor begin one. A gap
//! tells the rules where rows that were no imports are missing. A row in doubt is skipped instead, as it is in a stated import.

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_proof::{Measurement, Occasion};

use super::credit::{Cost, Moment};
use super::page::PAGE_BYTES;
use super::queue::{Later, Part, Queue, Run};
use super::rows::{Leaf, Span, Stored};
use super::state::{Hot, Inherited, State};
use super::take::refuse;
use super::{SLACK_PAGES, Spool, is_full};
use crate::decode::{Row, Sample};
use crate::delivery::{Delivery, Rows};
use crate::last::Last;
use crate::{BadInput, Notice};

/// A row that is dated within this time of the gauge's clock, or later, is never old.
const PRESENT_MS: u64 = 300_000;
/// The most live rows that one commit packs.
const PACKED_MAX: u64 = 8_192;
/// About the most old rows in doubt that one commit skips.
const DOUBTED_MAX: usize = 2_048;
/// On a full disk, the old rows are split into no more parts than the head has room for.
const PARTS_MAX: usize = 8;
/// The bounds of a batch of old rows, which a live one may have to follow over the link.
const WINDOW: (u64, u64) = (64, 2048);
/// A batch that takes longer than the first of these halves the window. After the second, it may have lacked credit.
const SLOW: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(3));

/// What the pace of old rows depends on, and need not outlast the process.
pub(super) struct Pace {
    pub(super) clock: Box<dyn Fn() -> Moment + Send>,
    /// `None` if the roster states no allowance, so that the gauge may borrow.
    pub(super) cost: Option<Cost>,
    window: u64,
    /// The last row of the batch that is on its way, its size, and when it got its numbers.
    batch: Option<(u64, u64, Moment)>,
    /// About how many rows the file that is being read has yet to give, and whether they look like newer live ones.
    to_come: u64,
    is_rising: bool,
    is_importing: bool,
    /// Whether the rows since the start were all that their input had.
    has_rested: bool,
    /// Whether rows have been set back since the start, and whether the operator has been told of any that were live.
    has_set_back: bool,
    has_told: bool,
}

/// The old rows that wait.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Old {
    pub(crate) rows: u64,
    /// The same, with those that an import has yet to read, and how long they take under a stated allowance.
    pub(crate) expected: u64,
    pub(crate) time: Option<Duration>,
    /// Whether some of them have come since the start, and whether some came with a live input.
    pub(crate) has_new: bool,
    pub(crate) has_unstated: bool,
    /// Whether they wait to be looked for in the log.
    pub(crate) may_be_logged: bool,
}

/// Of a backlog, the rows that are before both of these are old.
#[derive(Default)]
struct Cut {
    time_ms: u64,
    row: u64,
    /// So are those of these that a lost spool may have had.
    inherited: Range<u64>,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            clock: Box::new(Moment::now),
            cost: None,
            window: WINDOW.0,
            batch: None,
            to_come: 0,
            is_rising: false,
            is_importing: false,
            has_rested: false,
            has_set_back: false,
            has_told: false,
        }
    }
}

impl Spool {
    /// Takes the readings an hour that the roster allows the gauge.
    pub(crate) fn allow(&mut self, per_hour: Option<NonZeroU32>) {
        self.pace.cost = per_hour.map(Cost::of);
    }

    pub(super) fn old(&self) -> Old {
        let (hot, pace) = (&self.state.hot, &self.pace);
        let rows = hot.later.count();
        let expected = rows + if pace.is_importing || pace.is_rising { pace.to_come } else { 0 };
        let time = pace.cost.filter(|_| rows > 0 && hot.may_be_logged.is_none()).map(|cost| {
            let (mut credit, now) = (hot.credit.clone(), (pace.clock)());
            credit.wake(cost, now);
            credit.time_for(expected, cost, now)
        });
        Old {
            rows,
            expected,
            time,
            has_new: pace.has_set_back,
            has_unstated: hot.later.has_unstated,
            may_be_logged: hot.may_be_logged.is_some(),
        }
    }

    /// Old rows may take hours to give their room back, so an import leaves a quarter of it to live ones.
    pub(super) fn has_room_for_import(&self, deliveries: &[Delivery]) -> io::Result<bool> {
        let (later, rows) = (&self.state.hot.later, deliveries.iter().filter_map(Delivery::message));
        let bytes: usize =
            rows.flat_map(|it| &it.rows.rows).map(|row| 14 + 5 * row.sample.measurements.len()).sum();
        let pages =
            self.state.cold.leaves.iter().filter(|leaf| later.has(&leaf.rows)).count() + bytes / PAGE_BYTES;
        let room = self.mirror.pages_possible()?.saturating_sub(SLACK_PAGES.into());
        Ok(later.count() == 0 && deliveries.len() == 1 || pages as u64 <= room / 4 * 3)
    }

    /// Takes the last rows that are to be stored, for what they show of those to come.
    pub(super) fn expect_more(&mut self, last: &Rows) {
        let dates = || last.rows.iter().map(|row| row.sample.time_ms);
        let newest = self.state.hot.dated.map(|all| all.last);
        let is_rising = dates().next() < dates().next_back() && dates().next_back() > newest;
        self.pace.is_importing = last.are_imported;
        self.pace.has_rested =
            last.to_come == 0 && (self.pace.has_rested || self.pace.to_come > 0 || !last.rows.is_empty());
        (self.pace.to_come, self.pace.is_rising) = (last.to_come, is_rising && !last.are_imported);
    }

    /// Gives the live rows that are next their numbers, as packs or until `limit` rows have one, and sets the old ones back.
    pub(super) fn number_live(&self, next: &mut State, limit: Option<u64>) {
        let queue = &next.hot.queue;
        if queue.last.is_none()
            || queue.unnumbered.is_empty()
            || limit.is_some_and(|it| queue.numbered_count() >= it)
        {
            return;
        }
        let now = (self.pace.clock)();
        let all = queue.waiting() + self.pace.to_come;
        let inherited = self.inherited_rows(next, self.pace.to_come > 0, self.pace.is_rising);
        let is_short = all <= self.spare(next, now) && next.hot.later.count() == 0;
        let is_inherited = !inherited.is_empty() || next.hot.inherited.all_ms.is_some();
        let cut = (!is_short || is_inherited).then(|| self.cut(next, now, inherited.clone()));
        loop {
            let wanted = limit.map_or(PACKED_MAX, |it| it.saturating_sub(next.hot.queue.numbered_count()));
            let live = cut.as_ref().map_or(wanted, |cut| self.set_back(next, cut, wanted));
            let count = self.number(next, live, limit);
            if count > 0 {
                next.hot.later.has_gap = false;
                self.pace.cost.inspect(|&cost| next.hot.credit.spend_live(count, cost, now));
            }
            if count == 0 || count < live || live == wanted {
                break;
            }
        }
        if inherited.end == u64::MAX && next.hot.queue.unnumbered.start > inherited.start {
            next.hot.inherited.all_ms = next.hot.inherited.last_ms;
        }
        if self.pace.has_rested && next.hot.queue.unnumbered.is_empty() {
            (next.hot.inherited.all_ms, next.hot.inherited.since_ms) = (None, 0);
        }
    }

    /// Numbers up to so many rows, and tells how many.
    fn number(&self, next: &mut State, rows: u64, limit: Option<u64>) -> u64 {
        let before = next.hot.queue.numbered_count();
        match limit {
            Some(limit) => next.hot.queue.number(limit.min(before.saturating_add(rows))),
            None => next.pack(&self.mirror, rows),
        }
        next.hot.queue.numbered_count() - before
    }

    /// How many old rows may get numbers.
    fn spare(&self, next: &mut State, now: Moment) -> u64 {
        self.pace.cost.map_or(self.pace.window, |cost| {
            next.hot.credit.wake(cost, now);
            next.hot.credit.spare(cost, now).min(self.pace.window)
        })
    }

    /// If the backlog is more than can pass at once, half of the credit goes to its latest dates. A quarter goes to its
    /// last rows, whatever their dates, since the logger's clock may have been reset.
    fn cut(&self, state: &State, now: Moment, inherited: Range<u64>) -> Cut {
        let (queue, pace) = (&state.hot.queue, &self.pace);
        let most = pace.cost.map_or(u64::MAX, |cost| state.hot.credit.most(cost, now));
        let (numbered, newer) = (queue.numbered_count(), if pace.is_rising { pace.to_come } else { 0 });
        if queue.waiting() + newer <= most {
            return Cut { inherited, ..Cut::default() };
        }
        let Range { start, end } = queue.unnumbered;
        let own = [start..inherited.start.min(end), inherited.end.max(start)..end];
        let live =
            own.into_iter().flat_map(|rows| state.rows_within(&self.mirror, rows)).filter_map(|(_, row)| row);
        let mut dates = Vec::from_iter(live.filter(|row| !row.is_import()).filter_map(|row| row.date()));
        if numbered + dates.len() as u64 + newer <= most {
            return Cut { inherited, ..Cut::default() };
        }
        let free = most.saturating_sub(numbered);
        // Rows that are all earlier than one that has its number are no news.
        let newest = state.hot.dated.map(|all| all.last).filter(|&last| last <= now.date_ms() + PRESENT_MS);
        let kept = if dates.iter().copied().max() < newest { 0 } else { (free / 2).saturating_sub(newer) };
        let first_kept = dates.len().saturating_sub(kept as usize);
        let time_ms =
            if first_kept < dates.len() { *dates.select_nth_unstable(first_kept).1 } else { u64::MAX };
        let last_rows = if pace.to_come > 0 { 0 } else { (free / 4).max(u64::from(numbered <= most)) };
        Cut {
            time_ms: time_ms.min(now.date_ms().saturating_sub(PRESENT_MS)),
            row: queue.unnumbered.end.saturating_sub(last_rows),
            inherited,
        }
    }

    /// Sets back the old rows that are next, and tells how many live ones follow, up to those that are `wanted`.
    fn set_back(&self, next: &mut State, cut: &Cut, wanted: u64) -> u64 {
        let (before, mut live) = (next.clone(), 0);
        for (at, row) in before.rows_within(&self.mirror, before.hot.queue.unnumbered.clone()) {
            let Hot { queue, later, first_steps, inherited, may_be_logged, .. } = &mut next.hot;
            let is_import = row.as_ref().is_some_and(Stored::is_import);
            let date = row.as_ref().and_then(Stored::date);
            let is_early = date.is_some_and(|date| date < cut.time_ms);
            let is_inherited = date >= Some(inherited.since_ms) && date <= inherited.last_ms;
            // The rules lack nothing by these.
            let is_no_news = is_import || is_inherited && cut.inherited.contains(&at);
            let is_old = is_no_news
                || date >= Some(inherited.since_ms) && date <= inherited.all_ms
                || at < cut.row && is_early && !first_steps.contains(&at)
                || at < cut.row && later.has_gap && live == 0 && row == Some(Stored::GAP);
            if is_old && live > 0 || live >= wanted {
                break;
            } else if !is_old {
                live += 1;
                continue;
            }
            if let Some(last) = queue.last.filter(|_| !is_no_news && !later.has_gap) {
                queue.push(Run::void(last + 1..last + 2));
                later.has_gap = true;
            }
            later.has_unstated = later.has_unstated && !later.parts.is_empty() || !self.pace.is_importing;
            *may_be_logged = Span::widen(*may_be_logged, date.filter(|_| is_inherited));
            later.add(at);
            queue.unnumbered.start += 1;
        }
        live
    }

    /// Takes a commit that may have set rows back.
    pub(super) fn note_set_back(&mut self, before: &Later) {
        let later = &self.state.hot.later;
        if later.count() > before.count() {
            let has_gap = |queue: &Queue| queue.numbered.iter().any(|run| run.is_void());
            self.notices.extend(
                (has_gap(&self.state.hot.queue) && !std::mem::replace(&mut self.pace.has_told, true))
                    .then_some(Notice::SetBack),
            );
            self.pace.has_set_back = true;
        }
    }

    /// Gives the next old rows their numbers, if their turn has come.
    pub(super) fn number_old(&mut self, packs: bool) -> io::Result<()> {
        let (queue, left) = (&self.state.hot.queue, self.state.hot.later.count());
        if left == 0
            || queue.last.is_none()
            || !queue.unnumbered.is_empty()
            || self.pace.batch.is_some()
            || self.state.hot.may_be_logged.is_some()
        {
            return Ok(());
        }
        let now = (self.pace.clock)();
        self.pace.cost.inspect(|&cost| self.state.hot.credit.wake(cost, now));
        let (mut next, mut lost, mut doubted) = (self.state.clone(), 0, Vec::new());
        let worth = self.pace.cost.map_or(1, Cost::batch_min).min(self.pace.window).min(left);
        if self.spare(&mut next, now) < worth {
            return Ok(());
        }
        while next.hot.queue.waiting() - queue.waiting() < self.pace.window
            && doubted.len() < DOUBTED_MAX
            && self.spare(&mut next, now) > 0
            && let Some(more_lost) = self.bring_forward(&mut next, now, &mut doubted)
        {
            lost += more_lost;
        }
        let rows = next.hot.queue.unnumbered.clone();
        if packs {
            self.number(&mut next, u64::MAX, None);
        }
        self.number(&mut next, u64::MAX, Some(u64::MAX));
        if next == self.state {
            return Ok(());
        }
        let mut kept = String::new();
        doubted.iter().for_each(|row| _ = refuse(row, BadInput::OldAndDoubted, &mut kept));
        let left_out = self.queue_refused(&mut next, kept.as_bytes())?;
        match self.commit(next, SLACK_PAGES) {
            Err(error) if is_full(&error) => return self.number_old_on_full_disk(packs, now),
            committed => committed?,
        }
        self.pace.batch = (!rows.is_empty()).then(|| (rows.end - 1, rows.end - rows.start, now));
        let place = format!("{lost} old rows");
        self.notices.extend((lost > 0).then_some(Notice::Skipped { place, why: BadInput::Damaged }));
        self.keep_refused(kept.len(), left_out);
        if !doubted.is_empty() {
            let place = format!("{} old rows", doubted.len());
            self.notices.push(Notice::Skipped { place, why: BadInput::OldAndDoubted });
        }
        Ok(())
    }

    /// Numbers alone take no room, so rows get them where they lie. One that is no import yet is then signed as a late
    /// reading, which is put off for as long as room can be made.
    fn number_old_on_full_disk(&mut self, packs: bool, now: Moment) -> io::Result<()> {
        let mut next = self.state.clone();
        let (Some(Part { rows, .. }), Some(last)) = (next.hot.later.parts.pop_front(), next.hot.queue.last)
        else {
            return Ok(());
        };
        let mut end = rows.start + self.spare(&mut next, now).min(rows.end - rows.start);
        let corrected =
            self.first_corrected(rows.start..end).filter(|_| next.hot.later.parts.len() < PARTS_MAX);
        if let Some(corrected) = corrected {
            end = corrected.start;
            if end == rows.start {
                // They would replace their corrections, so they go last, when the others have given their room back.
                let parts = &mut self.state.hot.later.parts;
                parts[0] = Part { from: corrected.end, rows: corrected.end..rows.end };
                parts.retain(|it| !it.rows.is_empty());
                parts.push_back(Part { from: end, rows: corrected });
                return Ok(());
            }
        }
        let run = Run { row: rows.start, number: last + 1, count: end - rows.start };
        let is_live = |(_, row): (u64, Option<Stored>)| row.is_some_and(|row| !row.is_import());
        if next.rows_within(&self.mirror, run.row..end).any(is_live) {
            match self.make_room() {
                Ok(true) => return self.number_old(packs),
                Err(error) if !is_full(&error) => return Err(error),
                _ => {}
            }
        }
        if end < rows.end {
            next.hot.later.parts.push_front(Part { from: end, rows: end..rows.end });
        }
        next.hot.queue.push(run);
        self.pace.cost.inspect(|&cost| next.hot.credit.spend_old(run.count, 0, cost, now));
        self.commit(next, 0)?;
        self.pace.batch = Some((end - 1, run.count, now));
        Ok(())
    }

    /// Among these old rows, the first run of those that a live row has corrected.
    fn first_corrected(&self, rows: Range<u64>) -> Option<Range<u64>> {
        let all = self.state.rows_within(&self.mirror, rows.clone());
        let (places, stored): (Vec<_>, Vec<_>) = all.filter_map(|(at, row)| Some((at, row?))).unzip();
        let live = self.live_rows_behind(rows.start, &stored);
        let is_corrected = |(at, row): &(u64, Stored)| {
            let mut later = row.date().and_then(|date| live.get(&date)).into_iter().flatten();
            later.any(|it| it.0 > *at && row.values().any(|own| own.kind == it.1.kind))
        };
        let mut run =
            places.into_iter().zip(stored).skip_while(|it| !is_corrected(it)).take_while(is_corrected);
        let first = run.next()?.0;
        Some(first..run.last().map_or(first, |it| it.0) + 1)
    }

    /// Stores old rows of one page again, and tells how many are damaged. `None` if there is no page that it can read.
    fn bring_forward(&self, next: &mut State, now: Moment, doubted: &mut Vec<Sample>) -> Option<u64> {
        let Part { from, rows } = next.hot.later.parts.pop_front()?;
        let end = next.page_end(rows.start).min(rows.end);
        let Ok(page) = next.rows_from(&self.mirror, rows.start) else {
            // The disk may recover, so they go last.
            let parts = &mut next.hot.later.parts;
            if end < rows.end {
                parts.push_front(Part { from: end, rows: end..rows.end });
            }
            parts.push_back(Part { from, rows: rows.start..end });
            return None;
        };
        let (first, lost) =
            (self.state.hot.queue.unnumbered.end, if page.is_empty() { end - rows.start } else { 0 });
        let (mut at, corrections) = (rows.start + lost, self.live_rows_behind(rows.start, &page));
        for Stored(row) in page.into_iter().take((end - rows.start) as usize) {
            let before = next.hot.queue.unnumbered.end;
            if before - first >= self.pace.window || self.spare(next, now) == 0 {
                break;
            }
            let time_ms = row.sample.time_ms;
            if row.doubt.is_some() {
                next.hot.withheld = Span::widen(next.hot.withheld, [time_ms]);
                doubted.push(Sample { time_ms, measurements: Stored(row).values().collect() });
                at += 1;
                continue;
            }
            // The last value for a date counts, so a correction that has gone ahead follows it once more.
            let later = corrections
                .get(&time_ms)
                .filter(|_| row.is_dated)
                .into_iter()
                .flatten()
                .filter(|it| it.0 > at);
            let later = BTreeMap::from_iter(later.map(|(_, value)| (value.kind, *value)));
            let measurements =
                Vec::from_iter(row.sample.measurements.iter().filter_map(|it| later.get(&it.kind).copied()));
            for row in [row, Row::new(Sample { time_ms, measurements }, true)] {
                if !row.sample.measurements.is_empty() {
                    next.push_import(row);
                }
            }
            let count = next.hot.queue.unnumbered.end - before;
            self.pace.cost.inspect(|&cost| next.hot.credit.spend_old(count, time_ms, cost, now));
            at += 1;
        }
        if at < rows.end {
            next.hot.later.parts.push_front(Part { from, rows: at..rows.end });
        }
        let is_copied = |rows: &Range<u64>| !rows.is_empty() && from <= rows.start && rows.end <= at;
        if next.cold.leaves.iter().any(|leaf| is_copied(&leaf.rows)) {
            Arc::make_mut(&mut next.cold).leaves.retain(|leaf| !is_copied(&leaf.rows));
        }
        Some(lost)
    }

    /// For the dates of this page, the values of the rows from `first` on that were not set back, each with its row.
    fn live_rows_behind(&self, first: u64, page: &[Stored]) -> BTreeMap<u64, Vec<(u64, Measurement)>> {
        let dates = page.iter().filter_map(Stored::date).filter(|&it| Occasion::can_be_corrected(it));
        let (state, mut found) = (&self.state, BTreeMap::from_iter(dates.map(|it| (it, Vec::new()))));
        let has_any = |leaf: &&Leaf| {
            leaf.rows.end > first
                && leaf.dated.is_some_and(|it| found.range(it.first..=it.last).next().is_some())
        };
        let pages = Vec::from_iter(state.cold.leaves.iter().filter(has_any).map(|leaf| leaf.rows.clone()));
        let pages =
            pages.into_iter().chain(std::iter::once(state.tail_start()..state.hot.queue.unnumbered.end));
        for (at, row) in pages.flat_map(|rows| state.rows_within(&self.mirror, rows)) {
            if let Some(row) = row.filter(|it| !it.is_import() && !state.hot.later.has(&(at..at + 1)))
                && let Some(values) = row.date().and_then(|date| found.get_mut(&date))
            {
                values.extend(row.0.sample.measurements.into_iter().map(|it| (at, it)));
            }
        }
        found
    }

    /// Takes the log's last entry at a start, if the spool has not signed it.
    pub(super) fn note_foreign(&mut self, last: Option<&Last>, is_new: bool) {
        let (credit, now) = (&mut self.state.hot.credit, (self.pace.clock)());
        if let Some(Last { read_ms, dropped_ms, .. }) = last {
            let last_ms = read_ms.or(Some(u64::MAX));
            self.state.hot.inherited = Inherited { last_ms, all_ms: *dropped_ms, since_ms: 0 };
        }
        match (last, self.pace.cost) {
            (Some(last), Some(cost)) => credit.meet(&last.entry, is_new, cost, now),
            (None, Some(_)) if is_new && self.state.hot.queue.logged == 0 => credit.begin(now),
            _ => {}
        }
    }

    /// The entry whose last row this is has been saved.
    pub(super) fn note_saved(&mut self, row: u64, readings: u64, time_ms: Option<u64>) {
        let (pace, credit) = (&mut self.pace, &mut self.state.hot.credit);
        let now = (pace.clock)();
        pace.cost.inspect(|&cost| credit.note_saved(readings, time_ms, cost, now));
        if let Some((_, size, sent)) =
            pace.batch.take_if(|batch| batch.0 == row || self.state.hot.queue.numbered.is_empty())
        {
            let window = if now.since(sent) > SLOW.0 { pace.window / 2 } else { pace.window.max(2 * size) };
            pace.window = window.clamp(WINDOW.0, WINDOW.1);
            if now.since(sent) > SLOW.1 {
                credit.doubt(now);
            }
        }
    }
}
