//! One run's figures.

use std::fmt;
use std::ops::Range;

use crate::gauges::Record;
use crate::nodes::Counters;
use crate::plan::Plan;

/// The promised wait, in seconds.
const PROMISE_S: f64 = 3.0;

pub(crate) struct Row([f64; 16]);

impl Row {
    /// `saved/s` is of the surge after its first second, and `drain/s` of the time from its start until its backlog's end.
    /// `calm s` is how long after that end a reading was still late. The figures from `requests` to `sent B` are for each reading
    /// saved, and those of checks and datagrams are one node's.
    pub(crate) const HEADING: &str = "offered/s   saved/s   drain/s     p50 s     p99 s   drain s    calm s  requests    handed    checks    HTTP B    sent B  CPU ms/s   busiest    RSS MB    closed";

    /// The backlog was saved at `end`, or else given up then.
    pub(crate) fn new(
        rate: f64,
        surge: Range<f64>,
        end: f64,
        is_drained: bool,
        plan: &Plan,
        record: &Record,
        used: &Counters,
    ) -> Self {
        let saved =
            |span: Range<f64>| record.receipts.iter().filter(|it| span.contains(&it.at)).count() as f64;
        let count_due =
            |span: &Range<f64>| plan.gauges.iter().flatten().filter(|it| span.contains(&it.due)).count();
        let of_surge = record.receipts.iter().filter(|it| surge.contains(&it.due));
        let mut waits = Vec::from_iter(of_surge.map(|it| it.at - it.due));
        waits.resize(count_due(&surge).max(1), f64::INFINITY);
        waits.sort_by(f64::total_cmp);

        let overdue = 0.0..record.stopped_at - PROMISE_S;
        let is_calm =
            record.receipts.iter().filter(|it| overdue.contains(&it.due)).count() == count_due(&overdue);
        let late = record.receipts.iter().filter(|it| it.at - it.due > PROMISE_S).map(|it| it.at - end);
        let (all, seconds) = (saved(surge.start..end), end - surge.start);
        Self([
            rate,
            saved(surge.start + 1.0..surge.end) / (surge.end - surge.start - 1.0),
            all / seconds,
            waits[waits.len() / 2],
            waits[waits.len() * 99 / 100],
            if is_drained { end - surge.end } else { f64::INFINITY },
            if is_drained && is_calm { late.fold(0.0, f64::max) } else { f64::INFINITY },
            used.sum("tidewatch_submissions_total") / all,
            used.sum("tidewatch_submitted_entries_total") / all,
            used.mean("tidewatch_checked_entries_total") / all,
            used.sum("tidewatch_http_bytes_total") / all,
            used.mean("tidewatch_sent_bytes_total") / all,
            used.mean("process_cpu_seconds_total") * 1e3 / seconds,
            used.max("process_cpu_seconds_total") * 1e3 / seconds,
            used.max("process_resident_memory_bytes") / 1e6,
            used.sum("tidewatch_http_evicted_total"),
        ])
    }
}

impl fmt::Display for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        const DECIMALS: [usize; 16] = [0, 0, 0, 3, 3, 1, 1, 2, 2, 2, 0, 0, 0, 0, 0, 0];
        self.0
            .iter()
            .zip(DECIMALS)
            .try_for_each(|(value, decimals)| write!(formatter, "{value:9.decimals$} "))
    }
}
