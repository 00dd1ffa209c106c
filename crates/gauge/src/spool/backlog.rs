//! A look into a spool from outside, which takes no lock and writes nothing.

use std::path::Path;
use std::{fmt, io};

use jiff::Timestamp;
use serde::Serialize;
use tidewatch_proof::Reading;

use super::unnumbered::Unnumbered;
use super::{Reserve, Segments, count_above, read_note, settled};

const LISTED_MAX: usize = 10;

/// What waits in a spool. A running gauge may be a second further on.
#[derive(Debug, Serialize)]
pub struct Backlog {
    /// How many readings have no receipt.
    pub waiting: u64,
    /// How many more are in the reserve, where rows go that cannot be stored at once.
    pub reserved: u64,
    /// The oldest few of them.
    pub oldest: Vec<Reading>,
}

impl Backlog {
    /// Looks into the spool in `folder`.
    pub fn read(folder: &Path) -> io::Result<Self> {
        let (segments, noted) = (Segments::list(folder)?, read_note(folder)?);
        let (unnumbered, reserved) = (Unnumbered::read(folder)?.count(), Reserve::count(folder)?);
        if noted.is_none() && segments.end().is_none() && unnumbered + reserved == 0 {
            return Err(io::Error::other("no gauge has kept anything there"));
        }
        let settled = settled(noted.as_ref(), &segments);
        let reading = |number| segments.read(number).ok()??.reading();
        let oldest = segments.above(settled).flatten().take(LISTED_MAX).filter_map(reading).collect();
        Ok(Self { waiting: count_above(settled, &segments) + unnumbered, reserved, oldest })
    }
}

impl fmt::Display for Backlog {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} waiting", self.waiting)?;
        if self.reserved > 0 {
            write!(f, ", and {} in the reserve", self.reserved)?;
        }
        for Reading { number, time_ms, measurements, .. } in &self.oldest {
            let time = i64::try_from(*time_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
            write!(f, "\n  number {number}  {:.0} ", time.unwrap_or(Timestamp::MAX))?;
            measurements.iter().try_for_each(|measurement| write!(f, " {measurement}"))?;
        }
        match self.waiting.saturating_sub(self.oldest.len() as u64) {
            0 => Ok(()),
            more => write!(f, "\n  and {more} more"),
        }
    }
}
