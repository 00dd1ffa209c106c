//! Rows whose dates would mislead a rule.

use super::restores::settled;
use super::*;

#[test]
fn waiting_rows_have_one_gap_behind_them_once_a_clock_that_was_set_back_has_reached_them_again() {
    let clock = |second| row(second, 1, false).sample.time_ms;
    for (seconds, expected) in
        [([3_600, 9_000], &["1=3600"][..]), ([0, 3_000], &["1=3600"]), ([0, 3_600], &["1=3600", "2..=2"])]
    {
        let disk = MemoryDisk::new();
        take(&mut open(&disk), 3_600..3_601, false).unwrap();
        for second in [seconds[0], seconds[1], seconds[1]] {
            open(&disk).mind_clock(clock(second)).unwrap();
            disk.power_cut(0);
        }
        let mut spool = open(&disk);
        assert_eq!(settled(&mut spool), expected);
        spool.mind_clock(clock(9_000)).unwrap();
        assert_eq!(spool.counts().waiting, 0, "a row that is logged needs no gap");
    }
}

#[test]
fn rain_that_may_have_fallen_long_after_its_date_has_a_gap_behind_it() {
    for (rain, next_second, has_gap) in [(2, 600, true), (2, 30, false), (0, 600, false)] {
        let (disk, mut waited) = (MemoryDisk::new(), row(0, 1, false));
        waited.sample.measurements = vec![Measurement { kind: Kind::RAIN, exponent: 0, value: rain }];
        let mut early = message([waited.clone(), waited]);
        early.rows.early = 2;
        give(&mut open(&disk), early).unwrap();
        let mut spool = open(&disk);
        take(&mut spool, next_second..next_second + 100, false).unwrap();
        let gaps = Vec::from_iter(settled(&mut spool).into_iter().filter(|it| it.contains("..")));
        assert_eq!(gaps, Vec::from_iter(has_gap.then_some("3..=3")));
    }
}

/// So it is at a first start, on a file system that does not say when a file was made.
#[test]
fn a_row_of_unknown_age_has_a_gap_behind_it() {
    use crate::source::{Line, Lines};
    use crate::watch::Watch;

    for (bytes, expected) in [("1\n# no echo\n", &["1=1", "2..=2"][..]), ("# ready\n1\n", &["1=1"])] {
        let (mut spool, mut found) = (open(&MemoryDisk::new()), message([]));
        let arrival = Watch::default().lapse_until(Watch::now()).unwrap();
        let mut lines = Lines::new(crate::Declaration::default(), &[], Line::default());
        lines.read(bytes.as_bytes(), false, arrival, &mut found.rows);
        give(&mut spool, found).unwrap();
        assert_eq!(settled(&mut spool), expected);
    }
}

/// The same bytes come from a storm. Under one date, a day's drizzle raises its alert.
#[test]
#[should_panic(expected = "it is all of one minute")]
fn known_issue_rain_without_times_that_has_waited_for_a_day_is_not_all_of_one_minute() {
    use crate::source::{Line, Lines};
    use crate::watch::Watch;

    let mut arrival = Watch::resume(Some(crate::now_ms() - 86_400_000)).lapse().unwrap();
    let (mut lines, mut found) =
        (Lines::new(crate::Declaration::default(), &[], Line::default()), message([]));
    lines.read(&b"rain=1\n".repeat(96), false, arrival.next(true), &mut found.rows);
    let [first, last] = [0, 95].map(|nth| found.rows.rows[nth].sample.time_ms);
    assert!(last - first > 60_000, "it is all of one minute");
}

#[test]
fn rain_that_waits_over_a_kill_gets_no_date_that_earlier_rain_has() {
    let (disk, mut tip) = (MemoryDisk::new(), row(0, 1, false));
    tip.sample.measurements = vec![Measurement { kind: Kind::RAIN, exponent: 0, value: 1 }];
    for _ in 0..2 {
        let mut spool = open(&disk);
        spool.spreads_rain = true;
        give(&mut spool, message(vec![tip.clone(); 3])).unwrap();
    }
    let date = |held| if let Held::Reading { sample, .. } = held { Some(sample.time_ms) } else { None };
    let dates = Vec::from_iter(open(&disk).hand_out(9, false).unwrap().into_iter().filter_map(date));
    assert!(dates.len() == 6 && dates.is_sorted_by(|one, next| one < next), "{dates:?}");
}

/// The step to the next would flatten a rise, or lengthen a hold.
#[test]
fn a_level_that_may_have_come_long_after_its_date_has_a_gap_behind_it() {
    let (mut spool, mut early) = (open(&MemoryDisk::new()), message([row(1, 1, false)]));
    early.rows.rows[0].sample.measurements[0].kind = Kind::LEVEL;
    early.rows.early = 1;
    give(&mut spool, early).unwrap();
    take(&mut spool, 600..602, false).unwrap();
    assert_eq!(settled(&mut spool), ["1=1", "2..=2", "3=600", "4=601"]);
}
