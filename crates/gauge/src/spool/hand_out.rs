//! The way out: a row is handed out only under a number that is durable, and is let go once the log has that number.

use std::io;

use super::queue::Run;
use super::{NUMBERED_MAX, Spool, is_unreadable};
use crate::decode::Sample;

/// What the spool has for some numbers.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Held {
    Reading { number: u64, sample: Sample },
    Gap { from: u64, to: u64, loss: Loss },
}

/// Why numbers have no readings.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Loss {
    /// They were missing before they reached the spool.
    Earlier,
    Damaged,
    /// The disk fails to read them. They are kept, since it may recover.
    Unread,
}

impl Spool {
    /// Hands out up to `limit` more rows. A page that cannot be read is an error, unless the caller `gives_up` on it.
    pub(crate) fn hand_out(&mut self, limit: u64, gives_up: bool) -> io::Result<Vec<Held>> {
        let queue = &self.state.hot.queue;
        if queue.last.is_some() && queue.numbered_count() < (self.handed + limit).min(queue.waiting()) {
            let mut next = self.state.clone();
            next.hot.queue.number(NUMBERED_MAX.max(self.handed + limit));
            self.commit(next, 0)?;
        } else if *queue != self.committed.hot.queue {
            self.write_hint().ok();
        }
        let wanted =
            Vec::from_iter(self.state.hot.queue.rows().skip(self.handed as usize).take(limit as usize));
        let (mut all, mut rest) = (Vec::new(), &wanted[..]);
        while let [(first, _), ..] = *rest {
            let in_page =
                rest.iter().zip(first..self.state.page_end(first)).take_while(|(it, row)| it.0 == *row);
            let (now, later) = rest.split_at(in_page.count());
            let (mut rows, loss) = match self.state.rows_from(&self.mirror, first) {
                Ok(rows) => (rows.into_iter(), Loss::Damaged),
                Err(_) if !all.is_empty() => break,
                Err(error) if gives_up && is_unreadable(&error) => {
                    // A disk that fails as a whole may come back with all its rows.
                    self.commit(self.state.clone(), 0).map_err(io::Error::other)?;
                    (Vec::new().into_iter(), Loss::Unread)
                }
                Err(error) => return Err(error),
            };
            for &(_, number) in now {
                match rows.next().map(|row| row.0.sample) {
                    Some(sample) if sample.measurements.is_empty() => {
                        add_gap(&mut all, number, Loss::Earlier)
                    }
                    Some(sample) => all.push(Held::Reading { number, sample }),
                    None => add_gap(&mut all, number, loss),
                }
            }
            self.handed += now.len() as u64;
            rest = later;
        }
        Ok(all)
    }

    /// The lowest number that waits for its receipt.
    pub(crate) fn lowest_waiting(&self) -> Option<u64> {
        self.state.hot.queue.rows().map(|(_, number)| number).min()
    }

    /// Lets go of the first thing that was handed out.
    pub(crate) fn settle(&mut self, held: &Held) {
        let count = match held {
            Held::Reading { .. } => 1,
            Held::Gap { from, to, .. } => to - from + 1,
        };
        for _ in 0..count {
            let run = self.state.hot.queue.pop();
            if matches!(held, Held::Gap { loss: Loss::Unread, .. }) {
                self.state.hot.queue.keep_unread(run);
            }
        }
        self.handed -= count;
    }

    /// Gives the first reading that was handed out the next number, since the log has something else for its own.
    pub(crate) fn renumber(&mut self) -> io::Result<u64> {
        let mut next = self.state.clone();
        let run = next.hot.queue.pop();
        let number = next.hot.queue.last.expect("a new spool hands nothing in") + 1;
        next.hot.queue.push(Run { number, ..run });
        self.commit(next, 0)?;
        self.handed -= 1;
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
                run = Run { row: run.row + count, number: run.number + count, count: run.count - count };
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
