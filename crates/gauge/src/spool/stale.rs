//! A spool that is new or is an old copy, and so lacks the total up to which the log has its counter's rain.

use std::io;
use std::sync::LazyLock;

use tidewatch_proof::{Entry, Kind};

use super::Spool;
use super::state::State;
use crate::decode::{Row, Sample};
use crate::delivery::Progress;
use crate::{Notice, digest};

const HAS_NO_TOTAL: Notice =
    Notice::Misleading("this spool is new, and does not know the counter's last total");

/// An empty cursor under this name says that the counter's total may be old.
static MARK: LazyLock<u64> = LazyLock::new(|| digest(&[b"a stale total"]));

impl Spool {
    /// Takes the sensor's `last` entry at a start. It tells whether the spool is old, and has not given that number.
    pub(crate) fn meet_log(&mut self, last: Option<&Entry>) -> io::Result<bool> {
        let (number, given) = (last.map_or(0, Entry::number), self.state.hot.queue.last);
        let foreign = last.filter(|_| Some(number) > given);
        match foreign.filter(|_| self.rain.is_counter) {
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
}

impl State {
    /// Takes the rain out of a new row if the log may have it already, and leaves a gap for it.
    pub(super) fn take_stale_step(&mut self, row: &mut Row) -> Option<Sample> {
        let (values, key) = (&mut row.sample.measurements, *MARK);
        if !values.iter().any(|it| it.kind == Kind::RAIN)
            || !self.cold.cursors.iter().chain(&self.hot.cursor).any(|it| it.0 == key)
        {
            return None;
        }
        self.mark_total(false);
        values.iter().find(|it| it.kind == Kind::RAIN && it.value != 0)?;
        self.push_gap();
        let measurements = values.extract_if(.., |it| it.kind == Kind::RAIN).collect();
        Some(Sample { time_ms: row.sample.time_ms, measurements })
    }

    fn mark_total(&mut self, is_stale: bool) {
        self.advance(&Progress { cursor: Some((*MARK, is_stale.then(Vec::new))), ..Progress::default() });
    }
}

fn may_have_rain(entry: &Entry) -> bool {
    entry.is_gap() || entry.readings().flat_map(|it| it.measurements).any(|it| it.kind == Kind::RAIN)
}
