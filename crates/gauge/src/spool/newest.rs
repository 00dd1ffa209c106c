//! A look at the end of the backlog, which changes nothing.

use tidewatch_proof::{Reading, SensorId};

use super::Spool;
use crate::decode::Sample;

impl Spool {
    /// The readings among the last so many rows that still wait, each under the number that it has or is likely to get.
    pub(crate) fn newest_waiting(&self, count: u64) -> Vec<Reading> {
        let (queue, sensor) = (&self.state.hot.queue, SensorId(self.state.hot.sensor));
        let number_of = |row: u64| match row.checked_sub(queue.unnumbered.start) {
            Some(before) => Some(queue.last? + 1 + before),
            None => {
                let run = queue.numbered.iter().find(|run| (run.row..run.row + run.count).contains(&row))?;
                Some(run.number + row - run.row)
            }
        };
        let (mut next, mut readings) =
            (queue.unnumbered.end.saturating_sub(count.min(queue.waiting())), Vec::new());
        while next < queue.unnumbered.end {
            for (row, stored) in (next..).zip(self.state.rows_from(&self.mirror, next).unwrap_or_default()) {
                let Sample { time_ms, measurements } = stored.0.sample;
                let number = number_of(row).filter(|_| !measurements.is_empty());
                readings.extend(number.map(|number| Reading { sensor, number, time_ms, measurements }));
            }
            next = self.state.page_end(next);
        }
        readings
    }
}
