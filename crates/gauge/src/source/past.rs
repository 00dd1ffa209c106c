//! An import shares its gauge's counter, and never takes the present for the past.

use tidewatch_proof::Kind;

use crate::decode::{Lost, Row};
use crate::delivery::{Live, Rows};

const HOUR_MS: u64 = 3_600_000;
/// How far from the gauge's clock a row is news if it is later than the last live one: a daily gauge's period, and a wrong zone.
const NEWS_MS: u64 = 26 * HOUR_MS;

/// An import's rows.
pub(super) struct Divided {
    pub(super) old: Rows,
    /// Those that a live input has yet to deliver, and would then pass over.
    pub(super) present: Rows,
    /// The time of the first amount of rain that is left to the counter.
    pub(super) counted: Option<jiff::Timestamp>,
}

impl Live {
    pub(super) fn divide(&self, rows: Rows, now_ms: u64) -> Divided {
        let part = || Rows { to_come: rows.to_come, begins_file: rows.begins_file, ..Rows::of_file() };
        let (mut parts, mut counted) = ([part(), part()], None);
        // What is lost with no date may be of the present if any row beside it is.
        let has_present = rows.rows.iter().any(|row| self.is_present(row, now_ms));
        for item in rows.with_losses() {
            match item {
                Ok(row) => {
                    let (mut row, part) =
                        (row.clone(), &mut parts[usize::from(self.is_present(row, now_ms))]);
                    if row.sample.has_rain()
                        && self.counted_ms.iter().any(|it| it.contains(&row.sample.time_ms))
                    {
                        row.sample.measurements.retain(|it| it.kind != Kind::RAIN);
                        counted = counted.or(Some(row.sample.time()));
                    }
                    part.rows.extend((!row.sample.measurements.is_empty()).then_some(row));
                }
                Err(&lost) => {
                    let newest_ms = self.newest_ms.values().max().copied();
                    let is_present = lost.time_ms.map_or(has_present, |it| is_news(it, newest_ms, now_ms));
                    let part = &mut parts[usize::from(is_present)];
                    part.losses.push(Lost { after: part.rows.len(), ..lost });
                }
            }
        }
        let [old, present] = parts;
        Divided {
            old: Rows { rows: old.rows, losses: old.losses, are_imported: true, ..rows },
            present,
            counted,
        }
    }

    fn is_present(&self, Row { sample, .. }: &Row, now_ms: u64) -> bool {
        sample
            .measurements
            .iter()
            .any(|it| is_news(sample.time_ms, self.newest_ms.get(&it.kind).copied(), now_ms))
    }
}

/// Of a kind that has had no live row, only the last hour is.
fn is_news(time_ms: u64, newest_ms: Option<u64>, now_ms: u64) -> bool {
    let since_ms =
        newest_ms.map_or(now_ms.saturating_sub(HOUR_MS), |it| it.max(now_ms.saturating_sub(NEWS_MS)));
    (since_ms + 1..=now_ms + NEWS_MS).contains(&time_ms)
}
