//! Old records that are given without the word that they are an import.
//!
//! Dates far before those already signed are an import's, or those of a logger whose clock was reset, and whose flood must
//! alert. But such a logger has made all its new rows since the last one that was signed, or in an outage just before that,
//! so they fit into that time. A row that is followed by more than would fit is older, and is no news of the river.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use tidewatch_proof::Kind;

use crate::decode::Sample;

const DAY_S: u32 = 86_400;
/// A backlog that comes newest first has rows before those already signed too, and rules may need days of them.
pub(super) const FAR_BACK_MS: u64 = 7 * 24 * 3_600_000;
/// What the logger's clock and the gauge's may have differed by.
const SLACK_MS: u64 = 60_000;
/// A longer step between dates is taken for a clock's leap, and never for a logger's pace.
const PACE_MAX_MS: u64 = 25 * 3_600_000;
/// A stream that pauses so long has ended its upload.
const PAUSE_MS: u64 = 10_000;
/// The length of a silence through which the gauge's own clock may have stood still.
const UNKNOWN_S: u32 = u32::MAX;

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct OldRecords {
    /// Each kind may have a logger of its own.
    loggers: BTreeMap<u8, Logger>,
    /// A digest of the run of the kernel in which the last row came.
    boot: u64,
    /// When each kind's newest row of the present upload was made. They count from its end, since its clock may have been
    /// ahead at first.
    #[borsh(skip)]
    uploaded_ms: BTreeMap<u8, u64>,
    /// The last date that is far back, and what its run has spanned, in a file that has more to come.
    #[borsh(skip)]
    run: Option<(u64, u64)>,
    #[borsh(skip)]
    burst: Option<Burst>,
}

/// Rows that are dated far back, and come through a pipe or a broker far faster than a logger makes them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Burst {
    last_ms: u64,
    /// When that row came, and how far its date was from the one before.
    came_ms: u64,
    step_ms: u64,
    spanned_ms: u64,
    /// Whether they have spanned more than a logger can have made.
    is_old: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Logger {
    /// When its newest row was made: at its date, or when it was stored if that was sooner.
    made_s: u32,
    /// When its last upload ended.
    heard_s: u32,
    /// Its longest silence on each of the last two days on which it was heard. Their rows may still be to come.
    silences_s: [u32; 2],
}

/// A new row that is dated far back.
pub(super) struct Suspect {
    /// Its place among the rows that are being stored.
    place: usize,
    time_ms: u64,
    /// The longest that a logger can have run without its rows being signed.
    room_ms: u64,
}

impl OldRecords {
    /// Takes a new row, which is to be stored at this place.
    pub(super) fn note(&mut self, sample: &Sample, place: usize, now_ms: u64, boot: u64) -> Option<Suspect> {
        if std::mem::replace(&mut self.boot, boot) != boot {
            self.loggers.values_mut().for_each(|it| it.silences_s[0] = UNKNOWN_S);
        }
        let (time_ms, kinds) = (sample.time_ms, || sample.measurements.iter().map(|it| it.kind.0));
        for kind in kinds() {
            let newest = self.uploaded_ms.entry(kind).or_default();
            *newest = time_ms.min(now_ms).max(*newest);
        }
        // A kind that the gauge has never had shows nothing.
        let loggers = || kinds().filter_map(|kind| self.loggers.get(&kind));
        let made_ms = 1_000 * u64::from(loggers().map(|it| it.made_s).min()?);
        let silence_ms = 1_000 * u64::from(loggers().flat_map(|it| it.silences_s).max()?);
        let room_ms = now_ms.checked_sub(made_ms)? + silence_ms + SLACK_MS;
        (time_ms.saturating_add(FAR_BACK_MS) < made_ms).then_some(Suspect { place, time_ms, room_ms })
    }

    /// When each kind's newest row was made, to the second.
    pub(super) fn newest_ms(&self) -> BTreeMap<Kind, u64> {
        self.loggers.iter().map(|(&kind, it)| (Kind(kind), 1_000 * u64::from(it.made_s))).collect()
    }

    /// The places of those of these rows that cannot be new, in a file with about so many rows to come.
    pub(super) fn choose(&mut self, suspects: &[Suspect], rows_to_come: u64, now_ms: u64) -> Vec<usize> {
        let ages = self.least_ages(suspects, rows_to_come);
        if rows_to_come == 0 {
            self.end_upload(now_ms);
        }
        suspects
            .iter()
            .zip(ages)
            .filter(|(it, age_ms)| *age_ms > it.room_ms)
            .map(|(it, _)| it.place)
            .collect()
    }

    /// A stream does not tell whether more is coming. So once a burst has shown itself to be old records, the rows at the
    /// end of each read are added to the `places` too. It tells whether one has just done so: its last row may have been
    /// news of the river after all, which needs a gap.
    pub(super) fn choose_in_stream(
        &mut self,
        suspects: &[Suspect],
        now_ms: u64,
        places: &mut Vec<usize>,
    ) -> bool {
        let (mut first, mut needs_gap) = (0, false);
        for (at, &Suspect { time_ms, room_ms, .. }) in suspects.iter().enumerate() {
            let step_ms = self.burst.map_or(0, |last| time_ms.saturating_sub(last.last_ms));
            let goes_on = |last: &Burst| {
                let pause_ms = now_ms.abs_diff(last.came_ms);
                time_ms == last.last_ms || step_ms <= PACE_MAX_MS && pause_ms < PAUSE_MS.min(step_ms / 2)
            };
            let new = Burst { last_ms: time_ms, came_ms: now_ms, step_ms: 0, spanned_ms: 0, is_old: false };
            let mut burst = match self.burst.filter(goes_on) {
                Some(last) if step_ms == 0 => last,
                // A clock that is set takes no time over its leap, so no step counts for more than the one before.
                Some(last) => {
                    let spanned_ms = last.spanned_ms + step_ms.min(last.step_ms);
                    Burst { step_ms, spanned_ms, is_old: last.is_old, ..new }
                }
                None => {
                    (first, needs_gap) = (at, false);
                    new
                }
            };
            needs_gap |= !burst.is_old && burst.spanned_ms > room_ms;
            burst.is_old |= needs_gap;
            self.burst = Some(burst);
        }
        if self.burst.is_some_and(|burst| burst.is_old) {
            places.extend(suspects[first..].iter().map(|it| it.place));
            places.sort_unstable();
            places.dedup();
        }
        needs_gap
    }

    fn end_upload(&mut self, now_ms: u64) {
        let seconds = |ms: u64| u32::try_from(ms / 1_000).unwrap_or(u32::MAX);
        let heard_s = seconds(now_ms);
        self.run = None;
        for (kind, uploaded_ms) in std::mem::take(&mut self.uploaded_ms) {
            let it = self.loggers.entry(kind).or_insert(Logger { made_s: 0, heard_s, silences_s: [0; 2] });
            let silence_s = heard_s.checked_sub(it.heard_s).unwrap_or(UNKNOWN_S);
            let ([last_s, before_s], is_same_day) = (it.silences_s, it.heard_s / DAY_S == heard_s / DAY_S);
            let silences_s =
                if is_same_day { [last_s.max(silence_s), before_s] } else { [silence_s, last_s] };
            *it = Logger { made_s: it.made_s.max(seconds(uploaded_ms)), heard_s, silences_s };
        }
    }

    /// How long the logger ran on after each row, at the least. Rows come in runs, oldest or newest first. Where the dates
    /// turn, a clock was set or another series begins, so each run's newest row may be of the present. A clock that is set
    /// takes no time over its leap, so no step counts for more than the median, and a lone one for nothing.
    fn least_ages(&mut self, suspects: &[Suspect], rows_to_come: u64) -> Vec<u64> {
        let Some(first) = suspects.first() else { return Vec::new() };
        let (before, mut spanned_ms) = self.run.unwrap_or((first.time_ms, 0));
        let dates = || suspects.iter().map(|it| it.time_ms);
        let pairs = || [before].into_iter().chain(dates()).zip(dates());
        let is_newest_first = pairs().map(|(date, next)| date.cmp(&next) as i64).sum::<i64>() > 0;
        let step = |(date, next): (u64, u64)| match is_newest_first {
            true => date.checked_sub(next),
            false => next.checked_sub(date),
        };
        let mut steps = Vec::from_iter(pairs().filter_map(step).filter(|ms| (1..=PACE_MAX_MS).contains(ms)));
        let last_step = steps.last().copied().unwrap_or(0);
        steps.sort_unstable();
        let usual = if steps.len() < 2 { 0 } else { steps[(steps.len() - 1) / 2] };

        let mut runs = vec![Vec::new()];
        for step in pairs().map(step) {
            spanned_ms = step.map_or(0, |ms| spanned_ms + ms.min(usual));
            runs.extend(step.is_none().then(Vec::new));
            runs.last_mut().expect("there is a run").push(spanned_ms);
        }
        self.run = suspects.last().map(|last| (last.time_ms, spanned_ms));
        if !is_newest_first {
            // The rows to come are only reckoned from their bytes, so under half of them count.
            let dates_to_come =
                rows_to_come.saturating_sub(1).saturating_mul(steps.len() as u64) / suspects.len() as u64;
            let mut to_come_ms = dates_to_come.saturating_mul(usual.min(last_step)) / 2;
            for run in runs.iter_mut().rev() {
                let (span_ms, more_ms) = (run.last().copied().unwrap_or(0), std::mem::take(&mut to_come_ms));
                run.iter_mut().for_each(|ms| *ms = (span_ms - *ms + more_ms).min(span_ms));
            }
        }
        runs.concat()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const NOW_MS: u64 = 1_800_000_000_000;
    const YEAR_MS: u64 = 365 * 24 * 3_600_000;
    const STEP_MS: u64 = 900_000;

    /// Stores rows of this kind with these dates, and tells which become imports.
    fn store(old: &mut OldRecords, kind: &str, dates: &[u64], now_ms: u64, to_come: usize) -> Vec<bool> {
        let sample = |&time_ms| Sample { time_ms, measurements: vec![format!("{kind}=1").parse().unwrap()] };
        let suspects =
            dates.iter().enumerate().filter_map(|(at, date)| old.note(&sample(date), at, now_ms, 0));
        let suspects = Vec::from_iter(suspects);
        let places = old.choose(&suspects, to_come as u64, now_ms);
        (0..dates.len()).map(|place| places.contains(&place)).collect()
    }

    /// The same for a file of levels, in batches of this size.
    fn give(old: &mut OldRecords, dates: &[u64], now_ms: u64, batch: usize) -> Vec<bool> {
        let to_come = (1..).map(|count| dates.len().saturating_sub(count * batch));
        dates
            .chunks(batch)
            .zip(to_come)
            .flat_map(|(it, rest)| store(old, "level", it, now_ms, rest))
            .collect()
    }

    /// A gauge that signed a level so long ago.
    fn after(silence_ms: u64) -> OldRecords {
        let mut old = OldRecords::default();
        store(&mut old, "level", &[NOW_MS - silence_ms], NOW_MS - silence_ms, 0);
        old
    }

    fn steps(first_ms: u64, count: u64) -> Vec<u64> {
        (0..count).map(|row| first_ms + row * STEP_MS).collect()
    }

    #[test]
    fn all_of_last_years_rows_are_imports_but_those_that_could_have_been_made_since() {
        let mut dates = steps(NOW_MS - YEAR_MS, 5);
        assert_eq!(store(&mut after(0), "level", &dates, NOW_MS, 0), [true, true, true, true, false]);
        assert_eq!(
            store(&mut after(2 * STEP_MS), "level", &dates, NOW_MS, 0),
            [true, true, false, false, false]
        );
        dates.reverse();
        assert_eq!(store(&mut after(0), "level", &dates, NOW_MS, 0), [false, true, true, true, true]);
    }

    #[test]
    fn a_long_file_has_live_rows_at_its_newest_end_and_nowhere_else_wherever_its_batches_end() {
        for (batch, is_newest_first) in (7..60).flat_map(|batch| [(batch, false), (batch, true)]) {
            let mut dates = steps(NOW_MS - YEAR_MS, 57);
            if is_newest_first {
                dates.reverse();
            }
            let mut marks = give(&mut after(5 * STEP_MS), &dates, NOW_MS, batch);
            if !is_newest_first {
                marks.reverse();
            }
            assert!(!marks[..6].contains(&true) && !marks[13..].contains(&false), "{batch}: {marks:?}");
        }
    }

    #[test]
    fn the_present_rows_of_a_spare_logger_are_live_though_its_rows_from_the_bench_have_later_dates() {
        let dates = [steps(NOW_MS - YEAR_MS, 40), steps(NOW_MS - 20 * YEAR_MS, 4)].concat();
        for batch in 1..50 {
            assert_eq!(give(&mut after(4 * STEP_MS), &dates, NOW_MS, batch)[40..], [false; 4], "{batch}");
        }
    }

    /// The link's return has set the logger's clock, and the present row goes first. Or the clock was ahead until its reset.
    #[test]
    fn the_backlog_of_an_outage_is_live_though_a_row_with_a_good_date_has_come_before_it() {
        for first_ms in [NOW_MS, NOW_MS + YEAR_MS] {
            let mut old = after(24 * STEP_MS);
            give(&mut old, &[first_ms], NOW_MS, 1);
            assert_eq!(give(&mut old, &steps(YEAR_MS, 24), NOW_MS + 1_000, 99), [false; 24]);
        }
    }

    #[test]
    fn no_row_is_an_import_after_a_reboot_until_the_logger_has_been_heard_on_two_further_days() {
        let mut old = OldRecords { boot: 1, ..after(0) };
        for quarter in 0..200 {
            let now_ms = NOW_MS + quarter * STEP_MS;
            give(&mut old, &[now_ms], now_ms, 1);
            let has_imports = give(&mut old.clone(), &steps(YEAR_MS, 99), now_ms, 99).contains(&true);
            let days = now_ms / 86_400_000 - NOW_MS / 86_400_000;
            assert_eq!(has_imports, days >= 2, "{quarter}");
        }
    }

    #[test]
    fn no_row_of_a_clock_that_gives_nonsense_is_an_import() {
        let mut random = StdRng::seed_from_u64(0);
        let dates = Vec::from_iter((0..99).map(|_| random.random_range(0..NOW_MS)));
        assert!(!give(&mut after(0), &dates, NOW_MS, 99).contains(&true));
    }

    /// Gives a pipe's or a broker's read of levels, and tells which become imports and whether a gap follows.
    fn stream(old: &mut OldRecords, dates: &[u64], now_ms: u64) -> (Vec<bool>, bool) {
        let sample = |&time_ms| Sample { time_ms, measurements: vec!["level=1".parse().unwrap()] };
        let suspects = Vec::from_iter(
            dates.iter().enumerate().filter_map(|(at, it)| old.note(&sample(it), at, now_ms, 0)),
        );
        let mut places = old.choose(&suspects, 0, now_ms);
        let has_gap = old.choose_in_stream(&suspects, now_ms, &mut places);
        ((0..dates.len()).map(|place| places.contains(&place)).collect(), has_gap)
    }

    /// Until the third row, each might be all that a logger with a reset clock has made.
    #[test]
    fn an_unstated_import_through_a_pipe_or_a_broker_has_no_live_row_where_its_reads_end() {
        for (batch, live) in [(1, 2), (2, 2), (3, 0), (10, 0), (29, 0)] {
            let (mut old, dates) = (after(0), steps(NOW_MS - YEAR_MS, 31));
            let reads = dates[..30].chunks(batch).zip((NOW_MS..).step_by(900));
            let (marks, gaps): (Vec<_>, Vec<_>) = reads.map(|(it, at)| stream(&mut old, it, at)).unzip();
            assert_eq!(marks.concat(), Vec::from_iter((0..30).map(|row| row >= live)), "{batch}");
            assert_eq!(gaps.iter().filter(|&&it| it).count(), 1);
            // They were a spare logger's, which now goes on at its own pace.
            assert_eq!(stream(&mut old, &dates[30..], NOW_MS + 40_000), (vec![false], false));
        }
    }

    #[test]
    fn neither_a_recent_backlog_nor_another_kind_nor_a_gauge_whose_own_clock_is_back_has_imports() {
        let (recent, old) = (steps(NOW_MS - FAR_BACK_MS, 99), steps(NOW_MS - YEAR_MS, 99));
        for (kind, dates, now_ms) in
            [("level", &recent, NOW_MS), ("rain", &old, NOW_MS), ("level", &old, NOW_MS - 1)]
        {
            assert!(!store(&mut after(0), kind, dates, now_ms, 0).contains(&true), "{kind} at {now_ms}");
        }
    }

    /// Its clock is right or ahead at first, and is then set to any time, at most once between two uploads. Those come at
    /// any pace, in batches of any size and in either order.
    #[test]
    fn no_row_of_a_logger_whose_clock_is_reset_is_ever_an_import() {
        for seed in 0..500 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut old, mut now_ms) = (OldRecords::default(), NOW_MS);
            let mut streamed = OldRecords::default();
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
                let batch = random.random_range(1..300);
                let marks = give(&mut old, &dates, now_ms, batch);
                let mut reads = dates.chunks(batch).map(|it| stream(&mut streamed, it, now_ms).0);
                assert!(
                    !reads.any(|marks| marks.contains(&true)),
                    "seed {seed}, upload {upload} of a stream"
                );
                assert!(!marks.contains(&true), "seed {seed}, upload {upload}");
            }
        }
    }
}
