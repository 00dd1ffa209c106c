//! Numbering the next rows, and dividing them into [packs](super::packs).

use tidewatch_proof::Pack;

use super::mirror::Mirror;
use super::state::State;
use crate::decode::Sample;

/// About the most rows that one commit packs.
const BATCH_ROWS: usize = 8_192;
/// The most entries that it makes of them. Each takes a byte of the head.
const BATCH_ENTRIES_MAX: usize = 256;

impl State {
    /// Gives the next rows their numbers, and divides them into packs. Rows that cannot be read are in none.
    pub(super) fn pack(&mut self, mirror: &Mirror) {
        let Some(last) = self.hot.queue.last else { return };
        let (mut rows, mut readings) = (self.hot.queue.unnumbered.clone(), Vec::new());
        while !rows.is_empty() && readings.len() < BATCH_ROWS {
            let mut page = self.rows_from(mirror, rows.start).unwrap_or_default().into_iter();
            for _ in rows.start..self.page_end(rows.start) {
                let lost = Sample { time_ms: 0, measurements: Vec::new() };
                let sample = page.next().map_or(lost, |row| row.0.sample);
                readings.push(self.reading(last + 1 + readings.len() as u64, sample));
            }
            rows.start = self.page_end(rows.start);
        }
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
