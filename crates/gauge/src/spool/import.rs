//! The way in for what an earlier release has stored. Its files are inputs too, whose cursors commit with their rows.

use std::collections::BTreeMap;
use std::io;

use super::Spool;
use super::queue::Run;
use super::rows::{Span, Stored};
use super::state::State;
use crate::decode::Row;
use crate::delivery::{Delivery, Message};

pub(crate) enum Imported {
    /// The log has reached this number.
    Logged(u64),
    /// This row is in the log, and is only to be known if it comes again.
    Saved(Row),
    /// Rows up to this time may be in the log, and nothing says which.
    Forgotten(u64),
    /// This row was signed under this number.
    Signed(u64, Row),
    /// Numbers up to this one were signed. Those that have not come are lost.
    Used(u64),
    Message(Message),
}

impl Spool {
    /// How many bytes of each file are imported.
    pub(crate) fn imported(&self) -> &BTreeMap<String, u64> {
        &self.state.hot.imported
    }

    /// Whether it has never held a row.
    pub(crate) fn is_unused(&self) -> bool {
        self.state.hot.queue.unnumbered.end == 0
    }

    /// Closes what a release that took rows without times from any input has left open.
    pub(crate) fn close_guesses(&mut self, unremembered_ms: Option<u64>) -> io::Result<()> {
        let hot = &mut self.state.hot;
        hot.marks.clear();
        hot.forgotten = Span::widen(hot.forgotten, unremembered_ms.into_iter().flat_map(|last| [0, last]));
        if hot.misdated.early_ms.take().is_some() {
            self.state.push_gap();
        }
        self.flush()
    }

    /// Stores `items`, with which the import has come as far as `done`.
    pub(crate) fn import(&mut self, items: Vec<Imported>, done: BTreeMap<String, u64>) -> io::Result<()> {
        let (mut next, mut deliveries) = (self.state.clone(), Vec::new());
        next.hot.imported = done;
        for item in items {
            match item {
                Imported::Logged(number) => next.hot.queue.learn(number),
                Imported::Saved(row) => {
                    next.push(Stored(row));
                    next.hot.queue.unnumbered.start += 1;
                }
                Imported::Forgotten(last) => next.hot.forgotten = Span::widen(next.hot.forgotten, [0, last]),
                Imported::Signed(number, row) => {
                    next.lose_up_to(number - 1);
                    next.push_signed(number, Stored(row));
                }
                Imported::Used(number) => next.lose_up_to(number),
                Imported::Message(mut message) => {
                    // Rows that came in one read have one time, so equal ones are no repeats.
                    for row in message.rows.rows.drain(..) {
                        next.push(Stored(row));
                    }
                    deliveries.push(Delivery::Message(message));
                }
            }
        }
        self.take_into(next, &deliveries, 0)
    }
}

impl State {
    fn push_signed(&mut self, number: u64, row: Stored) {
        assert!(self.hot.queue.unnumbered.is_empty(), "signed rows are imported first");
        self.push(row);
        let queue = &mut self.hot.queue;
        queue.push(Run { row: queue.unnumbered.start, number, count: 1 });
        queue.unnumbered.start += 1;
    }

    fn lose_up_to(&mut self, last: u64) {
        for number in self.hot.queue.last.unwrap_or(last) + 1..=last {
            self.push_signed(number, Stored::SIGNED_AND_LOST);
        }
    }
}
