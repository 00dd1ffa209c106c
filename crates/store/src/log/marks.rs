//! Reading marks, and what they prove.

use std::ops::Range;

use tidewatch_proof::{Mark, Receipt, Seal, SensorId, StateProof, StateTree, TimeProof};
use tidewatch_protocol::PIECE_ENTRIES;

use super::lookup::Lookup;
use super::{Found, Reader};
use crate::error::ReadError::{self, NotSealed};

impl Reader {
    /// The last entry under the newest seal and its index, unless the log has no marks yet. It never reads the disk.
    pub fn newest_mark(&self) -> Option<(u64, Mark)> {
        self.shared.view.lock().state.mark.clone()
    }

    /// The receipt of the newest mark, and the states under it.
    pub fn sealed_states(&self) -> Result<(Receipt, StateTree), ReadError> {
        let (seal, index, states) = {
            let view = self.shared.view.lock();
            let (seal, (index, _)) = view.seal.as_ref().zip(view.state.mark.as_ref()).ok_or(NotSealed)?;
            (seal.clone(), *index, view.state.sensors.clone())
        };
        Ok((self.receipt_under(&mut self.lookup(), index, seal)?, states))
    }

    /// A sensor's state under the newest seal. The sensor need not have entries.
    pub fn state_proof(&self, sensor: SensorId) -> Result<StateProof, ReadError> {
        let (mark, states) = self.sealed_states()?;
        Ok(StateProof { sensor, state: states.get(sensor), path: states.path(sensor), mark })
    }

    /// The receipt of the first mark at or after an index, under the newest seal.
    pub fn mark_after(&self, index: u64) -> Result<Receipt, ReadError> {
        self.next_mark(&mut self.lookup(), index)
    }

    /// The proof of when an entry was logged, under the newest seal.
    pub fn time_proof(&self, index: u64) -> Result<TimeProof, ReadError> {
        let lookup = &mut self.lookup();
        let mark = self.next_mark(lookup, index)?;
        let later = first_to_date(lookup, &mark)?.map(|at| self.receipt_under(lookup, at, mark.seal.clone()));
        let receipt = self.receipt_under(lookup, index, mark.seal.clone())?;
        Ok(TimeProof { receipt, mark, later: later.transpose()? })
    }

    pub(super) fn receipt_under(
        &self,
        lookup: &mut Lookup,
        index: u64,
        seal: Seal,
    ) -> Result<Receipt, ReadError> {
        let Found { entry, index, path } = self.prove(lookup, index, seal.head.size)?;
        Ok(Receipt { entry, index, path, seal })
    }

    fn next_mark(&self, lookup: &mut Lookup, index: u64) -> Result<Receipt, ReadError> {
        let seal = self.seal().ok_or(NotSealed)?;
        let first = self.shared.view.lock().first_mark;
        let start =
            first.map(|first| first.max(index)).filter(|&start| start < seal.head.size).ok_or(NotSealed)?;
        let (found, _) = lookup.first_mark(start..seal.head.size).ok_or_else(|| lookup.failure())?;
        self.receipt_under(lookup, found, seal)
    }
}

/// The index of the first mark under this one's seal that dates its round.
fn first_to_date(lookup: &mut Lookup, mark: &Receipt) -> Result<Option<u64>, ReadError> {
    let dates = |later: &Mark| later.dated >= mark.entry.number();
    let found = lookup.first_mark_that(mark.index + 1..mark.seal.head.size, dates);
    Ok(found.ok_or_else(|| lookup.failure())?.map(|(index, _)| index))
}

impl Lookup<'_> {
    /// The first mark of which something holds that also holds of all later ones. A mark ends the range.
    ///
    /// It is usually a few seconds of the log away, but as far as the clocks were ever lost. So the search gallops.
    pub(super) fn first_mark_that(
        &mut self,
        mut unsearched: Range<u64>,
        holds: impl Fn(&Mark) -> bool,
    ) -> Option<Option<(u64, Mark)>> {
        let (end, mut stride, mut found) = (unsearched.end, PIECE_ENTRIES, None);
        while !unsearched.is_empty() {
            let probe =
                unsearched.start.midpoint(unsearched.end).min(unsearched.start.saturating_add(stride));
            let (index, mark) = self.first_mark(probe..end)?;
            if holds(&mark) {
                unsearched.end = probe;
                found = Some((index, mark));
            } else {
                unsearched.start = index + 1;
                stride = stride.saturating_mul(2);
            }
        }
        Some(found)
    }
}
