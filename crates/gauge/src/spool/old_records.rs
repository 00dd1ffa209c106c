//! Old records that are given without the word that they are an import.
//!
//! Dates far before those already signed are an import's, or those of a logger whose clock was reset, and whose flood must
//! alert. But such a logger has made all its new rows since the last one that was signed, so they fit into the time that has
//! passed since then. A row that is followed by more than would fit was made before that one, and is no news of the river.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Reading;

use super::rows::Stored;
use crate::decode::Sample;

/// A backlog that comes newest first has rows before those already signed too, and rules may need days of them.
const FAR_BACK_MS: u64 = 7 * 24 * 3_600_000;
/// What the logger's clock and the gauge's may have differed by.
const SLACK_MS: u64 = 60_000;

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct OldRecords {
    /// When each kind's newest row was made: at its date, or when it was stored if that was sooner.
    made_ms: BTreeMap<u8, u64>,
    /// The same among the rows of the present upload. They count from its end, since its clock may have been ahead at first.
    #[borsh(skip)]
    uploaded_ms: BTreeMap<u8, u64>,
    /// What the rows that are dated far back have spanned so far, in a file that has more to come.
    #[borsh(skip)]
    spanned_ms: u64,
}

/// A new row that is dated far back.
pub(super) struct Suspect {
    /// Its place among the rows that are being stored.
    place: usize,
    time_ms: u64,
    /// The longest that a logger can have run since it made the last row that was signed.
    room_ms: u64,
}

impl OldRecords {
    /// Takes a new row, which is to be stored at this place.
    pub(super) fn note(&mut self, sample: &Sample, place: usize, now_ms: u64) -> Option<Suspect> {
        let (time_ms, kinds) = (sample.time_ms, || sample.measurements.iter().map(|it| it.kind.0));
        // Each kind may have a logger of its own. A kind that the gauge has never had shows nothing.
        let made_ms = kinds().filter_map(|kind| self.made_ms.get(&kind)).min().copied();
        for kind in kinds() {
            let newest = self.uploaded_ms.entry(kind).or_default();
            *newest = time_ms.min(now_ms).max(*newest);
        }
        let made_ms = made_ms.filter(|made_ms| time_ms.saturating_add(FAR_BACK_MS) < *made_ms)?;
        Some(Suspect { place, time_ms, room_ms: now_ms.checked_sub(made_ms)? + SLACK_MS })
    }

    /// Makes imports of those of these rows that cannot be new, and tells whether there were any.
    pub(super) fn mark(&mut self, suspects: &[Suspect], rows: &mut [Stored], has_more: bool) -> bool {
        let ages = least_ages(suspects.iter().map(|it| it.time_ms));
        let spanned_ms = self.spanned_ms + ages.values().next().unwrap_or(&0);
        self.spanned_ms = if has_more { spanned_ms } else { 0 };
        while !has_more && let Some((kind, uploaded_ms)) = self.uploaded_ms.pop_first() {
            let made_ms = self.made_ms.entry(kind).or_default();
            *made_ms = uploaded_ms.max(*made_ms);
        }
        let mut has_marked = false;
        for Suspect { place, time_ms, room_ms } in suspects {
            // Only a file's last rows can be of the present, once it is known to be too long.
            let age_ms = if has_more { spanned_ms } else { ages[time_ms] };
            let values = &mut rows[*place].0.sample.measurements;
            if age_ms > *room_ms && values.len() < Reading::MEASUREMENTS_MAX {
                values.push(Reading::IMPORT);
                has_marked = true;
            }
        }
        has_marked
    }
}

/// How long before the last of these dates each was, at the least. A clock that is set takes no time over its leap, so no
/// step counts for more than the median, and a lone one for nothing.
fn least_ages(dates: impl Iterator<Item = u64>) -> BTreeMap<u64, u64> {
    let mut ages = BTreeMap::from_iter(dates.map(|date| (date, 0)));
    let mut steps = Vec::from_iter(ages.keys().zip(ages.keys().skip(1)).map(|(date, next)| next - date));
    steps.sort_unstable();
    let usual = if steps.len() < 2 { 0 } else { steps[(steps.len() - 1) / 2] };
    let mut later = None;
    for (&date, age) in ages.iter_mut().rev() {
        *age = later.map_or(0, |(next, its_age): (u64, u64)| its_age + usual.min(next - date));
        later = Some((date, *age));
    }
    ages
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::decode::Row;

    const NOW_MS: u64 = 1_800_000_000_000;
    const YEAR_MS: u64 = 365 * 24 * 3_600_000;
    const STEP_MS: u64 = 900_000;

    /// Stores rows of this kind with these dates, and tells which become imports.
    fn store(old: &mut OldRecords, kind: &str, dates: &[u64], now_ms: u64, has_more: bool) -> Vec<bool> {
        let sample = |&time_ms| Sample { time_ms, measurements: vec![format!("{kind}=1").parse().unwrap()] };
        let mut rows =
            Vec::from_iter(dates.iter().map(|it| Stored(Row { sample: sample(it), is_dated: true })));
        let suspects = rows.iter().enumerate().filter_map(|(at, row)| old.note(&row.0.sample, at, now_ms));
        let suspects = Vec::from_iter(suspects);
        old.mark(&suspects, &mut rows, has_more);
        rows.iter().map(|row| row.0.sample.measurements.contains(&Reading::IMPORT)).collect()
    }

    /// A gauge that signed a level so long ago.
    fn after(silence_ms: u64) -> OldRecords {
        let mut old = OldRecords::default();
        store(&mut old, "level", &[NOW_MS - silence_ms], NOW_MS - silence_ms, false);
        old
    }

    fn steps(first_ms: u64, count: u64) -> Vec<u64> {
        (0..count).map(|row| first_ms + row * STEP_MS).collect()
    }

    #[test]
    fn all_of_last_years_rows_are_imports_but_those_that_could_have_been_made_since() {
        let mut dates = steps(NOW_MS - YEAR_MS, 5);
        assert_eq!(store(&mut after(0), "level", &dates, NOW_MS, false), [true, true, true, true, false]);
        assert_eq!(
            store(&mut after(2 * STEP_MS), "level", &dates, NOW_MS, false),
            [true, true, false, false, false]
        );
        dates.reverse();
        assert_eq!(store(&mut after(0), "level", &dates, NOW_MS, false), [false, true, true, true, true]);
    }

    #[test]
    fn a_long_file_has_no_live_row_where_its_batches_end() {
        let (mut old, dates) = (after(5 * STEP_MS), steps(NOW_MS - YEAR_MS, 12));
        let counts = dates.chunks(4).map(|dates| store(&mut old, "level", dates, NOW_MS, true));
        assert!(counts.eq([[false; 4], [true; 4], [true; 4]]));
    }

    #[test]
    fn neither_a_recent_backlog_nor_another_kind_nor_a_gauge_whose_own_clock_is_back_has_imports() {
        let (recent, old) = (steps(NOW_MS - FAR_BACK_MS, 99), steps(NOW_MS - YEAR_MS, 99));
        for (kind, dates, now_ms) in
            [("level", &recent, NOW_MS), ("rain", &old, NOW_MS), ("level", &old, NOW_MS - 1)]
        {
            assert!(!store(&mut after(0), kind, dates, now_ms, false).contains(&true), "{kind} at {now_ms}");
        }
    }

    /// Its clock is right or ahead at first, and is then set to any time, at most once between two uploads. Those come at
    /// any pace, in batches of any size and in either order.
    #[test]
    fn no_row_of_a_logger_whose_clock_is_reset_is_ever_an_import() {
        for seed in 0..500 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut old, mut now_ms) = (OldRecords::default(), NOW_MS);
            let step_ms = [2_000, 60_000, STEP_MS][random.random_range(..3usize)];
            let mut date = now_ms + [0, 3_600_000, YEAR_MS][random.random_range(..3usize)];
            for upload in 0..8 {
                let (count, mut dates) = (random.random_range(1..200), Vec::new());
                let reset_at = random.random_range(0..2 * count);
                for row in 0..count {
                    (now_ms, date) = (now_ms + step_ms, date + step_ms);
                    if upload > 0 && row == reset_at {
                        date = random.random_range(0..NOW_MS);
                    }
                    dates.push(date);
                }
                if random.random_bool(0.3) {
                    dates.reverse();
                }
                let mut batches = dates.chunks(random.random_range(1..300)).peekable();
                while let Some(dates) = batches.next() {
                    let marks = store(&mut old, "level", dates, now_ms, batches.peek().is_some());
                    assert!(!marks.contains(&true), "seed {seed}, upload {upload}");
                }
            }
        }
    }
}
