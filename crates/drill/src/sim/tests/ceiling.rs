//! Expected failures of time, each under a ceiling.
//!
//! An expected failure passes however bad its miss becomes. So these first hold the miss to its known size, and fail in
//! words that are not expected if it has grown.

use super::known_issues::{batches, is_late};
use super::*;

/// Of so many seeds, at most so many miss, and all but one of those keep within so many milliseconds.
///
/// Any change of timing deals the seeds anew, and the waits have a long tail. So the worst seed may take twice as long.
#[derive(Clone, Copy)]
pub(super) struct Ceiling {
    pub(super) seeds: u64,
    pub(super) late: usize,
    pub(super) ms: u32,
}

impl Ceiling {
    /// Asserts the ceiling, and then the promise on up to so many seeds.
    pub(super) fn assert_timely(self, scenario: &Scenario, options: &Options, seeds: u64) {
        for batch in std::iter::once(1..self.seeds + 1).chain(batches(self.seeds + 1, seeds)) {
            let times = batch.clone().count().div_ceil(self.seeds as usize);
            let late = misses(scenario, options, batch);
            Self { late: self.late * times, ..self }.hold(late.iter().map(worst_figure).collect());
            assert!(late.is_empty(), "a promise of time is missed: {}", late[0]);
        }
    }

    /// Asserts the ceiling alone, for a miss that is too rare to be counted on. Returns the misses.
    pub(super) fn assert_kept(self, scenario: &Scenario, options: &Options) -> Vec<Report> {
        let late = misses(scenario, options, 1..self.seeds + 1);
        self.hold(late.iter().map(worst_figure).collect());
        late
    }

    /// Asserts the ceiling's shares on so many times its seeds, and then the promise. That is for a miss that is too
    /// frequent to be judged by a few seeds.
    pub(super) fn assert_timely_times(self, times: usize, scenario: &Scenario, options: &Options) {
        let late = misses(scenario, options, 1..self.seeds * times as u64 + 1);
        self.hold_times(times, late.iter().map(worst_figure).collect());
        assert!(late.is_empty(), "a promise of time is missed: {}", late[0]);
    }

    fn hold(self, misses: Vec<u32>) {
        self.hold_times(1, misses);
    }

    fn hold_times(self, times: usize, mut misses: Vec<u32>) {
        misses.sort_unstable_by(|a, b| b.cmp(a));
        let over = |ms| misses.iter().filter(|&&took| took > ms).count();
        let is_within = over(2 * self.ms) == 0 && over(self.ms) <= times;
        println!("these are the misses, in milliseconds: {misses:?}");
        assert!(misses.len() <= self.late * times && is_within, "a known miss has grown");
    }
}

fn misses(scenario: &Scenario, options: &Options, seeds: std::ops::Range<u64>) -> Vec<Report> {
    let report = |seed| simulate(&Scenario { seed, ..scenario.clone() }, options).report;
    let mut late = Vec::from_par_iter(seeds.into_par_iter().map(report));
    late.retain(|report| is_late(report, &["over the limit"]));
    late
}

/// The largest of a report's figures that are over their limits.
fn worst_figure(report: &Report) -> u32 {
    let figure = |what: &String| what.split_once(" is ")?.1.split_once(',')?.0.parse().ok();
    report.violations.iter().map(|what| figure(what).expect("a limit names its figure")).max().unwrap_or(0)
}

/// Every seed misses, with a p99 of about 0.2 s.
fn miss_under(ceiling: Ceiling) {
    let hasty = scenario(4, 2, "load = { sensors = 20 }\nexpect = { p99_ms = 1 }");
    ceiling.assert_timely(&hasty, &Options::default(), 2);
}

#[test]
#[should_panic(expected = "a promise of time is missed")]
fn a_miss_under_its_ceiling_is_the_expected_failure() {
    miss_under(Ceiling { seeds: 2, late: 2, ms: 3000 });
}

#[test]
#[should_panic(expected = "a known miss has grown")]
fn a_longer_miss_does_not_pass_for_the_known_one() {
    miss_under(Ceiling { seeds: 2, late: 2, ms: 20 });
}

#[test]
#[should_panic(expected = "a known miss has grown")]
fn a_more_frequent_miss_does_not_pass_for_the_known_one() {
    miss_under(Ceiling { seeds: 2, late: 1, ms: 3000 });
}
