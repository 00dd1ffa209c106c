//! A look at the end of the backlog, which changes nothing.

use tidewatch_proof::{Pack, Reading};

use super::Spool;
use super::rows::Stored;

/// How far from its end the backlog is read.
const LOOKED_AT_MAX: u64 = 8_192;

impl Spool {
    /// The same as [`newest_waiting`](Self::newest_waiting), in so many runs that each fit in one entry. The last row is alone.
    pub(crate) fn newest_in_runs(&self, count: usize) -> Vec<Vec<Reading>> {
        let mut rows = count * Pack::READINGS_MAX;
        loop {
            let (readings, mut runs) = (self.newest_waiting(rows), Vec::new());
            let mut rest = &readings[..];
            while !rest.is_empty() {
                let pack = Pack::of_first(&rest[..rest.len() - 1]).filter(|_| readings.len() > count);
                runs.extend(rest.split_off(..pack.map_or(1, |it| it.count())).map(<[_]>::to_vec));
            }
            if runs.len() <= count {
                return runs;
            }
            // Each step takes out at least a quarter, since it reads the spool again.
            rows = (readings.len() * count / runs.len()).min(readings.len() * 3 / 4).max(count);
        }
    }

    /// So many readings that still wait, each under the number that it has or is likely to get. They are the last ones. If
    /// those have come newest first, most places go to the latest dates.
    pub(crate) fn newest_waiting(&self, count: usize) -> Vec<Reading> {
        let queue = &self.state.hot.queue;
        let number_of = |row: u64| match row.checked_sub(queue.unnumbered.start) {
            Some(before) => Some(queue.last? + 1 + before),
            None => {
                let run = queue.numbered.iter().find(|run| (run.row..run.row + run.count).contains(&row))?;
                Some(run.number + row - run.row)
            }
        };
        let rows =
            queue.unnumbered.end.saturating_sub(LOOKED_AT_MAX.min(queue.waiting()))..queue.unnumbered.end;
        let reading = |(row, stored): (u64, Option<Stored>)| {
            let sample = stored.filter(|it| !it.is_import())?.0.sample;
            Some(self.state.reading(number_of(row)?, sample)).filter(|it| !it.measurements.is_empty())
        };
        let mut readings = Vec::from_iter(self.state.rows_within(&self.mirror, rows).filter_map(reading));
        let rising =
            readings.windows(2).rev().take(count).filter(|it| it[0].time_ms <= it[1].time_ms).count();
        let last = if rising > count / 2 { count } else { count / 4 };
        let last = readings.split_off(readings.len().saturating_sub(last));
        readings.sort_by_key(|it| it.time_ms);
        readings.drain(..readings.len().saturating_sub(count - last.len()));
        readings.extend(last);
        readings.sort_by_key(|it| it.number);
        readings
    }
}
