//! The way out: a row is handed out only under a number that is durable, and is let go once the log has that number.

use std::io;
use std::ops::{Range, RangeInclusive};

use tidewatch_client::Signing;
use tidewatch_proof::{Gap, Pack};

use super::queue::Run;
use super::rows::Stored;
use super::{NUMBERED_MAX, Spool, is_full, is_unreadable};
use crate::decode::Sample;

/// What the spool has for some numbers.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Held {
    Reading { number: u64, sample: Sample },
    Pack { from: u64, to: u64, pack: Pack },
    Gap { from: u64, to: u64, loss: Loss },
}

impl Held {
    pub(crate) fn numbers(&self) -> RangeInclusive<u64> {
        match *self {
            Self::Reading { number, .. } => number..=number,
            Self::Pack { from, to, .. } | Self::Gap { from, to, .. } => from..=to,
        }
    }
}

/// Why numbers have no readings.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Loss {
    /// They were missing before they reached the spool.
    Earlier,
    Damaged,
    /// The disk fails to read them. They are kept, since it may recover.
    Unread,
    /// They were signed, and the spool has no rows for them: after a restore, or from an earlier release.
    NoRows,
}

/// The page that was read last.
struct Page {
    rows: Range<u64>,
    stored: Vec<Stored>,
    /// Why any of those rows are missing.
    loss: Loss,
}

impl Spool {
    /// Hands out up to `limit` more rows or packs. A page that cannot be read is an error, unless the caller `gives_up` on it.
    pub(crate) fn hand_out(&mut self, limit: u64, gives_up: bool) -> io::Result<Vec<Held>> {
        self.give_numbers(limit)?;
        match (self.signing)(self.state.hot.later.count()) {
            Signing::Held => {}
            signing => self.number_old(signing == Signing::Packed)?,
        }
        self.drop_stale_step()?;
        let (mut all, mut page) = (Vec::new(), Page { rows: 0..0, stored: Vec::new(), loss: Loss::Damaged });
        for run in self.next_entries(limit as usize) {
            // The log has the first number that an old copy gives, so a first step waits for the answers to all before it.
            if self.state.hot.first_steps.contains(&run.row) && self.handed > 0 {
                break;
            }
            match self.hand_out_entry(run, &mut page, gives_up && all.is_empty(), &mut all) {
                Ok(()) => self.handed += run.count,
                Err(error) if !all.is_empty() && (is_unreadable(&error) || is_full(&error)) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(all)
    }

    fn give_numbers(&mut self, limit: u64) -> io::Result<()> {
        let queue = &self.state.hot.queue;
        let (signing, wanted) = (self.signing_of(queue), (self.handed + limit).min(queue.waiting()));
        if queue.last.is_none() || queue.numbered_count() >= wanted || signing == Signing::Held {
            if *queue != self.committed.hot.queue {
                self.write_hint().ok();
            }
            return Ok(());
        }
        if signing == Signing::Packed {
            let mut next = self.state.clone();
            self.number_live(&mut next, None);
            match self.commit(next, 0) {
                // Numbers alone take no room, so a full disk can still be drained.
                Err(error) if is_full(&error) => {}
                committed => return committed,
            }
        }
        let mut next = self.state.clone();
        self.number_live(&mut next, Some(NUMBERED_MAX.max(self.handed + limit)));
        self.commit(next, 0)
    }

    /// The rows of each of the next entries.
    fn next_entries(&self, limit: usize) -> Vec<Run> {
        let mut entries = Vec::new();
        for mut run in self.state.hot.queue.runs_after(self.handed) {
            while run.count > 0 && entries.len() < limit {
                let count = Some(self.state.hot.packs.count_at(run.number)).filter(|&all| all <= run.count);
                let count = if run.is_void() { run.count.min(Gap::LENGTH_MAX) } else { count.unwrap_or(1) };
                entries.push(Run { count, ..run });
                run = run.after(count);
            }
        }
        entries
    }

    /// A pack that has lost a row cannot be signed again, so the others go alone.
    fn hand_out_entry(
        &mut self,
        run: Run,
        page: &mut Page,
        gives_up: bool,
        all: &mut Vec<Held>,
    ) -> io::Result<()> {
        if run.is_void() {
            all.push(Held::Gap { from: run.number, to: run.numbers().end - 1, loss: Loss::NoRows });
            return Ok(());
        }
        let rows = (run.row..run.row + run.count).map(|row| self.read_row(row, page, gives_up));
        let rows = rows.collect::<io::Result<Vec<_>>>()?;
        if run.count > 1 {
            let samples = rows.iter().map_while(|row| row.clone().ok()).zip(run.number..);
            let readings = Vec::from_iter(samples.map(|(sample, number)| self.state.reading(number, sample)));
            if let Some(pack) = Pack::of_first(&readings).filter(|pack| pack.count() == rows.len()) {
                all.push(Held::Pack { from: run.number, to: run.number + run.count - 1, pack });
                return Ok(());
            }
            let mut next = self.state.clone();
            next.hot.packs.undo(run.number);
            self.commit(next, 0)
                .map_err(|error| if is_full(&error) { error } else { io::Error::other(error) })?;
        }
        for (row, number) in rows.into_iter().zip(run.number..) {
            match row {
                Ok(sample) => all.push(Held::Reading { number, sample }),
                Err(loss) => add_gap(all, number, loss),
            }
        }
        Ok(())
    }

    fn read_row(&mut self, row: u64, page: &mut Page, gives_up: bool) -> io::Result<Result<Sample, Loss>> {
        if !page.rows.contains(&row) {
            let rows = row..self.state.page_end(row);
            *page = match self.state.rows_from(&self.mirror, row) {
                Ok(stored) => Page { rows, stored, loss: Loss::Damaged },
                Err(error) if gives_up && is_unreadable(&error) => {
                    // A disk that fails as a whole may come back with all its rows.
                    self.commit(self.state.clone(), 0).map_err(io::Error::other)?;
                    Page { rows, stored: Vec::new(), loss: Loss::Unread }
                }
                Err(error) => return Err(error),
            };
        }
        Ok(match page.stored.get((row - page.rows.start) as usize).map(|row| &row.0.sample) {
            Some(sample) if *sample == Stored::SIGNED_AND_LOST.0.sample => Err(Loss::NoRows),
            Some(sample) if sample.measurements.is_empty() => Err(Loss::Earlier),
            Some(sample) => Ok(sample.clone()),
            None => Err(page.loss),
        })
    }

    /// Lets go of the first thing that was handed out.
    pub(crate) fn settle(&mut self, held: &Held) {
        let mut last = 0;
        for _ in held.numbers() {
            self.handed -= 1;
            let run = self.state.hot.queue.pop();
            last = run.row;
            self.state.forget_step(run.row);
            if matches!(held, Held::Gap { loss: Loss::Unread, .. }) {
                self.state.hot.queue.keep_unread(run);
            }
        }
        match held {
            Held::Reading { sample, .. } => self.note_saved(last, 1, Some(sample.time_ms)),
            Held::Pack { pack, .. } => self.note_saved(last, pack.count() as u64, None),
            Held::Gap { .. } => self.note_saved(last, 1, None),
        }
    }

    /// Gives the first thing that was handed out the next number, since the log has something else for the `count` of its own.
    pub(crate) fn renumber(&mut self, count: u64) -> io::Result<u64> {
        let mut next = self.state.clone();
        let run = (1..count).fold(next.hot.queue.pop(), |_, _| next.hot.queue.pop());
        let number = next.hot.queue.last.expect("a new spool hands nothing in") + 1;
        next.hot.queue.push(Run { number, ..run });
        next.hot.given.take_back(run.number);
        self.commit(next, 0)?;
        self.handed -= count;
        Ok(number)
    }

    /// Queues again the rows that could not be read, and now can. They keep their numbers, since the log may have had
    /// them before the gap.
    pub(crate) fn tend(&mut self) {
        self.export_refused();
        for mut run in std::mem::take(&mut self.state.hot.queue.unread) {
            while run.count > 0 {
                let count = run.count.min(self.state.page_end(run.row) - run.row);
                match self.state.rows_from(&self.mirror, run.row) {
                    Ok(rows) if rows.is_empty() => {}
                    Ok(_) => self.state.hot.queue.push(Run { count, ..run }),
                    Err(_) => self.state.hot.queue.keep_unread(Run { count, ..run }),
                }
                run = run.after(count);
            }
        }
    }
}

fn add_gap(all: &mut Vec<Held>, number: u64, why: Loss) {
    match all.last_mut() {
        Some(Held::Gap { to, loss, .. }) if *to + 1 == number && *loss == why => *to = number,
        _ => all.push(Held::Gap { from: number, to: number, loss: why }),
    }
}
