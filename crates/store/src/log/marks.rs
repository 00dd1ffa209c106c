//! Reading marks, and what they prove.

use tidewatch_proof::{Mark, Receipt, Seal, SensorId, StateProof, StateTree, TimeProof};

use super::lookup::Lookup;
use super::{Found, Reader};
use crate::error::ReadError::{self, Damaged, NotSealed};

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
        Ok(TimeProof { receipt: self.receipt_under(lookup, index, mark.seal.clone())?, mark })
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
        let found = lookup.first_mark(start..seal.head.size).ok_or(Damaged)?;
        self.receipt_under(lookup, found, seal)
    }
}
