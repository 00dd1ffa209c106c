//! A look into a spool from outside, which takes no lock and writes nothing.

use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use jiff::Timestamp;
use serde::Serialize;
use tidewatch_disk::FolderDisk;
use tidewatch_proof::{Reading, SensorId};

use super::mirror::Mirror;
use super::state::State;
use super::{Access, Hint, Imported};
use crate::decode::Sample;
use crate::migrate::Old;
use crate::source::intake;

const LISTED_MAX: usize = 10;

/// What waits in a spool. A running gauge may be a moment further on.
#[derive(Debug, Default, Serialize)]
pub struct Backlog {
    /// How many readings have no receipt.
    pub waiting: u64,
    /// How many of them are old, and go as imports whenever no live one waits.
    pub old: u64,
    /// How many more lines have been read from a pipe or port, and could not be stored yet.
    pub reserved: u64,
    /// The oldest few readings, of those that have numbers.
    pub oldest: Vec<Reading>,
}

impl Backlog {
    /// Looks into the spool in `folder`, which may be of an earlier release.
    pub fn read(folder: &Path) -> io::Result<Self> {
        let disk = Arc::new(FolderDisk::read_only(folder)?);
        let hint = Hint::read(&*disk);
        let (mut mirror, found) = Mirror::open(disk, Access::Look, &hint.head)?;
        let state = found.root.map(|root| State::load(&mut mirror, &root, false)).transpose()?.flatten();
        let old = Old::read(folder)?;
        if state.is_none() && old.is_none() {
            return Err(io::Error::other("no gauge has kept anything there"));
        }
        let state = hint.apply(state.unwrap_or_default(), &mirror);
        let reserved = intake::count_lines(folder, state.hot.id, state.hot.reads);
        let later = state.hot.later.count();
        let waiting = state.hot.queue.waiting() + later;
        let mut backlog = Self { waiting, old: later, reserved, oldest: Vec::new() };
        for (row, number) in state.hot.queue.rows().take(LISTED_MAX) {
            if let Some(row) = state.rows_from(&mirror, row).unwrap_or_default().into_iter().next() {
                backlog.list(SensorId(state.hot.sensor), number, row.0.sample);
            }
        }
        if let Some(old) = old {
            for item in old.items(state.hot.imported.clone()) {
                match item.what {
                    Imported::Signed(number, row) => {
                        backlog.waiting += 1;
                        backlog.list(old.owner().map_or(SensorId(0), |owner| owner.1), number, row.sample);
                    }
                    Imported::Message(message) => backlog.waiting += message.rows.rows.len() as u64,
                    Imported::Logged(_) | Imported::Used(_) | Imported::Saved(_) | Imported::Forgotten(_) => {
                    }
                }
            }
        }
        Ok(backlog)
    }

    fn list(&mut self, sensor: SensorId, number: u64, Sample { time_ms, measurements }: Sample) {
        if self.oldest.len() < LISTED_MAX && !measurements.is_empty() {
            self.oldest.push(Reading { sensor, number, time_ms, measurements });
        }
    }
}

impl fmt::Display for Backlog {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} waiting", self.waiting)?;
        if self.old > 0 {
            write!(f, ", of which {} are old and give way to live ones", self.old)?;
        }
        if self.reserved > 0 {
            write!(f, ", and {} in the reserve", self.reserved)?;
        }
        for reading @ Reading { number, time_ms, .. } in &self.oldest {
            let time = i64::try_from(*time_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
            write!(f, "\n  number {number}  {:.0} ", time.unwrap_or(Timestamp::MAX))?;
            reading.values().iter().try_for_each(|measurement| write!(f, " {measurement}"))?;
            f.write_str(if reading.is_import() { "  (import)" } else { "" })?;
        }
        match self.waiting.saturating_sub(self.oldest.len() as u64) {
            more @ 1.. if !self.oldest.is_empty() => write!(f, "\n  and {more} more"),
            _ => Ok(()),
        }
    }
}
