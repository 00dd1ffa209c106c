//! A spool that is new or is an old copy, and so lacks the total up to which the log has its counter's rain.

use std::io;
use std::sync::LazyLock;

use tidewatch_proof::{Entry, Kind};

use super::Spool;
use super::queue::Run;
use super::rows::Stored;
use super::state::State;
use super::take::refuse;
use crate::decode::{BadInput, Row, Sample};
use crate::delivery::{Delivery, Message, Progress, Rows};
use crate::last::Last;
use crate::{Notice, digest};

const HAS_NO_TOTAL: Notice =
    Notice::Misleading("this spool is new, and does not know the counter's last total");

/// Of the starts in one outage, the first is that of a copy.
const FIRST_STEPS_MAX: usize = 8;

/// An empty cursor under this name says that the counter's total may be old.
static MARK: LazyLock<u64> = LazyLock::new(|| digest(&[b"a stale total"]));

impl Spool {
    /// Takes the sensor's `last` entry at a start. It tells whether the spool is old, and has not given that number.
    pub(crate) fn meet_log(&mut self, last: Option<&Last>) -> io::Result<bool> {
        let (number, given) = (last.map_or(0, Last::number), self.state.hot.queue.last);
        let foreign = last.filter(|_| Some(number) > given);
        self.note_foreign(foreign, given.is_none());
        match foreign.map(|it| &it.entry).filter(|_| self.rain.is_counter) {
            Some(_) if given.is_none() => {
                self.state.push_gap();
                self.notices.push(HAS_NO_TOTAL);
            }
            // Only an entry that has all the foreign numbers can show that none has rain.
            Some(entry)
                if may_have_rain(entry) || entry.readings().next().map(|it| it.number - 1) > given =>
            {
                self.state.mark_total(true)
            }
            _ => {}
        }
        self.learn(number).map(|()| foreign.is_some() && given.is_some())
    }

    /// Takes the `holder` of the first number that was handed out. A copy that has started in an outage learns only so
    /// that it is one. It tells whether that row's step has given way to a gap, and so needs no new number.
    pub(crate) fn meet_holder(&mut self, holder: &Entry) -> io::Result<bool> {
        let (hot, run) = (&self.state.hot, self.state.hot.queue.numbered[0]);
        if self.rain.is_counter && (may_have_rain(holder) || hot.queue.logged > run.number) {
            self.state.hot.are_steps_stale = true;
            if !self.has_stepped && self.state.hot.first_steps.is_empty() {
                self.state.mark_total(true);
            }
        }
        let is_dropped = self.drop_first_step(true)?;
        self.handed -= u64::from(is_dropped);
        Ok(is_dropped)
    }

    /// Has a gap signed for the next row to be handed out, if the log may have its step.
    pub(super) fn drop_stale_step(&mut self) -> io::Result<()> {
        if self.handed == 0 { self.drop_first_step(false).map(drop) } else { Ok(()) }
    }

    /// Sets the first row's step aside if it is stale, and queues its other values anew. Unless its number `is_taken`, a
    /// gap fills that.
    fn drop_first_step(&mut self, is_taken: bool) -> io::Result<bool> {
        let hot = &self.state.hot;
        let is_stale = |run: &Run| hot.are_steps_stale && hot.first_steps.contains(&run.row);
        let Some(run) = hot.queue.numbered.front().copied().filter(is_stale) else { return Ok(false) };
        let (mut next, mut rows) = (self.state.clone(), Rows::default());
        next.forget_step(run.row);
        let Some(Stored(mut row)) =
            next.rows_from(&self.mirror, run.row).unwrap_or_default().into_iter().next()
        else {
            // A row that cannot be read goes the way of any such.
            self.state = next;
            return Ok(false);
        };
        let notice = refuse(&next.take_rain(&mut row), BadInput::StaleTotal, &mut rows.kept);
        if !row.sample.measurements.is_empty() {
            next.push(Stored(row));
        }
        let logged = next.hot.queue.logged;
        next.hot.queue.pop();
        if !is_taken {
            next.hot.queue.logged = logged;
            next.hot.queue.numbered.push_front(Run::void(run.number..run.number + 1));
        }
        next.hot.packs.undo(run.number);
        next.hot.given.take_back(run.number);
        self.take_into(next, &[Delivery::Message(Message::new(rows, Progress::default()))], 0)?;
        self.has_stepped = true;
        self.notices.push(notice);
        Ok(true)
    }
}

impl State {
    /// Takes the row that is stored next.
    pub(super) fn note_step(&mut self, row: &Row, is_first: bool) {
        self.hot.first_steps.retain(|&row| self.hot.queue.needs(&(row..row + 1)));
        self.hot.are_steps_stale &= !self.hot.first_steps.is_empty();
        if is_first && has_step(row) && self.hot.first_steps.len() < FIRST_STEPS_MAX {
            self.hot.first_steps.push(self.hot.queue.unnumbered.end);
        }
    }

    pub(super) fn forget_step(&mut self, row: u64) {
        self.hot.first_steps.retain(|&own| own != row);
    }

    /// Takes the rain out of a new row if the log may have it already, and leaves a gap for it.
    pub(super) fn take_stale_step(&mut self, row: &mut Row) -> Option<Sample> {
        if !row.sample.has_rain() || !self.cold.cursors.iter().chain(&self.hot.cursor).any(|it| it.0 == *MARK)
        {
            return None;
        }
        self.mark_total(false);
        has_step(row).then(|| self.take_rain(row))
    }

    fn take_rain(&mut self, row: &mut Row) -> Sample {
        self.push_gap();
        let measurements = row.sample.measurements.extract_if(.., |it| it.kind == Kind::RAIN).collect();
        Sample { time_ms: row.sample.time_ms, measurements }
    }

    fn mark_total(&mut self, is_stale: bool) {
        self.advance(&Progress { cursor: Some((*MARK, is_stale.then(Vec::new))), ..Progress::default() });
    }
}

fn has_step(row: &Row) -> bool {
    row.sample.measurements.iter().any(|it| it.kind == Kind::RAIN && it.value != 0)
}

fn may_have_rain(entry: &Entry) -> bool {
    let live = entry.readings().filter(|it| !it.is_import());
    entry.is_gap() || live.flat_map(|it| it.measurements).any(|it| it.kind == Kind::RAIN)
}
