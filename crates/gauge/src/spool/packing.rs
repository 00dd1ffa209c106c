//! Numbering the next rows, and dividing them into [packs](super::packs).

use std::ops::Range;

use tidewatch_proof::Pack;

use super::mirror::Mirror;
use super::rows::Stored;
use super::state::State;

/// The most entries that one commit makes. Each takes a byte of the head.
const BATCH_ENTRIES_MAX: usize = 256;

impl State {
    /// Gives up to so many rows their numbers, and divides them into packs. Rows that cannot be read are in none.
    pub(super) fn pack(&mut self, mirror: &Mirror, limit: u64) {
        let Some(last) = self.hot.queue.last else { return };
        let Range { start, end } = self.hot.queue.unnumbered;
        let rows = self.rows_within(mirror, start..end.min(start.saturating_add(limit))).zip(last + 1..);
        let readings = Vec::from_iter(
            rows.map(|((_, row), number)| self.reading(number, row.unwrap_or(Stored::GAP).0.sample)),
        );
        let (mut counts, mut taken) = (Vec::new(), 0);
        while taken < readings.len() && counts.len() < BATCH_ENTRIES_MAX {
            // A first step must wait for the rows before it.
            let steps = self
                .hot
                .first_steps
                .iter()
                .filter_map(|row| row.checked_sub(self.hot.queue.unnumbered.start));
            let end = steps.map(|at| at as usize).filter(|&at| at > taken).fold(readings.len(), usize::min);
            let count = Pack::of_first(&readings[taken..end]).map_or(1, |pack| pack.count());
            counts.push(count as u8);
            taken += count;
        }
        if counts.len() < taken {
            self.hot.packs.add_batch(last + 1, counts);
        }
        // All of a lost page goes into one gap.
        taken += readings[taken..].iter().take_while(|it| it.measurements.is_empty()).count();
        self.hot.queue.number(self.hot.queue.numbered_count() + taken as u64);
    }
}
