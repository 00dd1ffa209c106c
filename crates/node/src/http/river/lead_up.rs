//! The readings that lead up to a dead gauge's last, since that alone shows no rise and too small a sum.

use tidewatch_proof::LogTime;
use tidewatch_rules::{Rule, Watch};
use tidewatch_store::Reader;
use tidewatch_store::newest::Row;

/// So many readings are fetched at once, at most so many times. Each can cost a read of the disk.
const PAGE_READINGS: usize = 16;
const PAGES_MAX: usize = 8;

/// Those of its window, oldest first, if they make that very reading high. A flood that was over by then is left out, since
/// too little is read to show its end.
pub(super) fn lead_up(log: &Reader, rule: &Rule, last: &Row) -> Vec<Row> {
    let mut rows = window_of(log, rule, last);
    rows.reverse();
    let readings = Vec::from_iter(rows.iter().chain([last]).map(|(_, reading)| reading));
    let then = LogTime::new(0, last.1.time_ms / 1_000).unwrap_or_default();
    let high = Watch::new(rule.clone(), 0).high_among(&readings, then);
    if high.is_some_and(|(place, _)| place == rows.len()) { rows } else { Vec::new() }
}

/// Newest first, as far as the one before the window's start. It stops at any that is missing or out of order.
fn window_of(log: &Reader, rule: &Rule, (_, last): &Row) -> Vec<Row> {
    let (mut rows, mut number, mut date) = (Vec::new(), last.number, last.time_ms);
    for _ in 0..PAGES_MAX {
        let Ok(page) = log.recent(last.sensor, number, PAGE_READINGS) else { break };
        let all = page.entries.iter().flat_map(|(index, entry)| entry.readings().map(|it| (*index, it)));
        for (index, reading) in Vec::from_iter(all.filter(|(_, it)| it.number < number)).into_iter().rev() {
            if reading.number + 1 != number || reading.time_ms > date {
                return rows;
            }
            number = reading.number;
            if reading.measurements.iter().any(|it| it.kind == rule.kind) {
                date = reading.time_ms;
                rows.push((index, reading));
                if last.time_ms - date > rule.window_ms.unsigned_abs() {
                    return rows;
                }
            }
        }
    }
    rows
}
