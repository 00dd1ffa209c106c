//! The spool's entries by their numbers.
//!
//! The spool counts places, and an entry's number is its place until the gauge finds the log ahead of it, as after a
//! lost spool. Its numbers then jump, and its places go on. So the spool holds *runs* of consecutive numbers, of which
//! the gauge sees only the oldest. The runs are stored nowhere but in the entries' own numbers.

use crate::{Entry, Spool};

pub(crate) struct Queue<S> {
    spool: S,
    /// How far the oldest run's numbers are ahead of their places.
    offset: u64,
    /// That run's last place, unless new entries join it.
    run_end: Option<u64>,
    /// The offset of new entries.
    newest_offset: u64,
    /// The last place that was filled before the gauge last learned where the log ends.
    checked: u64,
}

impl<S: Spool> Queue<S> {
    /// If no entry can be read, the numbers fall back to the places. The log then shows them to be taken.
    pub(crate) fn new(spool: S) -> Self {
        let mut queue = Self { spool, offset: 0, run_end: None, newest_offset: 0, checked: 0 };
        let places = queue.spool.released().max(1)..=queue.spool.last();
        queue.newest_offset = places.rev().find_map(|place| queue.offset_at(place)).unwrap_or(0);
        queue.find_run();
        queue
    }

    pub(crate) fn spool(&self) -> &S {
        &self.spool
    }

    /// The number before the oldest entry's.
    pub(crate) fn released(&self) -> u64 {
        self.spool.released() + self.offset
    }

    /// The last number of the oldest run.
    pub(crate) fn last(&self) -> u64 {
        self.run_end.unwrap_or_else(|| self.spool.last()) + self.offset
    }

    /// The number that a new entry must have.
    pub(crate) fn next_number(&self) -> u64 {
        self.spool.last() + self.newest_offset + 1
    }

    /// An entry of the oldest run, unless it is damaged.
    pub(crate) fn read(&self, number: u64) -> Option<Entry> {
        self.spool.read(number - self.offset).filter(|entry| entry.last_number() == number)
    }

    /// The same for any number, of which only those that wait in the oldest run have an entry.
    pub(crate) fn waiting(&self, number: u64) -> Option<Entry> {
        (self.released() < number && number <= self.last()).then(|| self.read(number))?
    }

    /// The first waiting entry that can be read, in whichever run.
    pub(crate) fn oldest(&self) -> Option<Entry> {
        (self.spool.released() + 1..=self.spool.last()).find_map(|place| self.spool.read(place))
    }

    pub(crate) fn append(&mut self, entry: &Entry) -> bool {
        self.spool.append(entry, self.spool.released())
    }

    /// Appends the oldest entry's new copy. A power cut cannot leave both of them waiting, which would log the reading twice.
    pub(crate) fn append_copy(&mut self, entry: &Entry) -> bool {
        self.spool.append(entry, self.spool.released() + 1)
    }

    /// Releases the entry with this number, which is the oldest. Returns whether another run has begun.
    pub(crate) fn release(&mut self, number: u64) -> bool {
        let place = number - self.offset;
        self.spool.release(place);
        let has_ended = self.run_end == Some(place);
        if has_ended {
            self.find_run();
        }
        has_ended
    }

    /// Finds the runs afresh if the oldest entry was counted to the wrong one while it could not be read. Returns whether it was.
    pub(crate) fn realign(&mut self) -> bool {
        let is_astray = self.offset_at(self.spool.released() + 1).is_some_and(|own| own != self.offset);
        if is_astray {
            self.find_run();
        }
        is_astray
    }

    /// Whether the log may lack a number that the oldest run has passed. An entry that could not be read may have
    /// been given up under a wrong number, and the log then waits for its true one. That takes a jump.
    pub(crate) fn may_have_skipped(&self) -> bool {
        self.offset > 0
    }

    /// Whether the log's end was learned after the oldest entry was signed. If not, a copy's number may be taken too.
    pub(crate) fn knows_logs_end(&self) -> bool {
        self.spool.released() < self.checked
    }

    /// New entries go on after this number. It must be proved to be in the log, which waits for any that is skipped.
    pub(crate) fn skip(&mut self, number: u64) {
        self.checked = self.spool.last();
        if number >= self.next_number() {
            self.run_end.get_or_insert(self.checked);
            self.newest_offset = number - self.checked;
        }
    }

    /// A damaged entry between two runs counts to the later one. It may have been that run's first, for which the log
    /// waits. If it was not, its gap falls on a number that is taken already.
    fn find_run(&mut self) {
        let (released, last) = (self.spool.released(), self.spool.last());
        let (mut offset, mut end) = (None, released);
        let readable = (released + 1..=last).filter_map(|place| Some((place, self.offset_at(place)?)));
        for (place, own) in readable.chain([(last + 1, self.newest_offset)]) {
            if *offset.get_or_insert(own) != own {
                break;
            }
            end = place;
        }
        (self.offset, self.run_end) = (offset.unwrap_or(0), Some(end).filter(|&end| end <= last));
    }

    fn offset_at(&self, place: u64) -> Option<u64> {
        self.spool.read(place)?.last_number().checked_sub(place)
    }
}
