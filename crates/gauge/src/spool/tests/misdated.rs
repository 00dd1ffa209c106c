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
fn rain_that_waits_over_a_kill_gets_no_date_that_earlier_rain_has() {
    let (disk, mut tip) = (MemoryDisk::new(), row(0, 1, false));
    tip.sample.measurements = vec![Measurement { kind: Kind::RAIN, exponent: 0, value: 1 }];
    for _ in 0..2 {
        let mut spool = open(&disk);
        give(&mut spool, message(vec![tip.clone(); 3])).unwrap();
    }
    let date = |held| if let Held::Reading { sample, .. } = held { Some(sample.time_ms) } else { None };
    let dates = Vec::from_iter(open(&disk).hand_out(9, false).unwrap().into_iter().filter_map(date));
    assert!(dates.len() == 6 && dates.is_sorted_by(|one, next| one < next), "{dates:?}");
}

#[test]
fn levels_that_arrive_together_on_a_whole_second_do_not_pass_for_corrections() {
    let level = |value| {
        let measurements = vec![Measurement { kind: Kind::LEVEL, exponent: 0, value }];
        Row::new(Sample { time_ms: 36_000, measurements }, false)
    };
    let mut spool = open(&MemoryDisk::new());
    give(&mut spool, message([1, 3, 2].map(level))).unwrap();
    let date = |held| if let Held::Reading { sample, .. } = held { Some(sample.time_ms) } else { None };
    let dates = Vec::from_iter(spool.hand_out(9, false).unwrap().into_iter().filter_map(date));
    assert_eq!(dates, [36_000, 36_001, 36_001]);
}

/// The second gauge reads a row of its new pipe into the intake, and is killed before it has stored anything.
#[test]
fn the_gap_for_a_lost_pipe_goes_before_the_next_pipes_rows_though_their_gauge_is_killed_at_its_start() {
    let (disk, opened) = (MemoryDisk::new(), |stream| Delivery::Opened { stream, was_emptied: false });
    let read = |reads: u64| {
        let sample = Sample { time_ms: 1_000 * reads, measurements: vec!["rain=1".parse().unwrap()] };
        let progress = Progress { reads: Some(reads), ..Progress::default() };
        Delivery::Message(Message { progress, ..message([Row::new(sample, false)]) })
    };
    open(&disk).take(&[opened(7), read(1)]).unwrap();
    open(&disk).expect_stream(8, || 2).unwrap();
    let mut spool = open(&disk);
    spool.expect_stream(9, || 3).unwrap();
    spool.take(&[read(2), read(3), opened(9)]).unwrap();
    let gaps =
        Vec::from_iter(spool.hand_out(9, false).unwrap().iter().map(|it| matches!(it, Held::Gap { .. })));
    assert_eq!(gaps, [false, false, true, false, true]);
}
