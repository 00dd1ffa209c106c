//! Readings that are missing from uploads.

use tidewatch_rules::Answer::{self, Clear, Unknown};

use crate::log::*;
use crate::silences::paced;

/// The answers of a sum over 15 minutes, with no period and with one in the roster. Each upload is logged at a minute, and has
/// the minutes up to another that the last one lacked, unless they are lost.
fn answers(uploads: &[(u64, u64)], is_lost: fn(u64) -> bool) -> [Answer; 2] {
    [Log::new, paced].map(|log| {
        let (mut log, mut next) = (log(&SUM.replace("1h", "15m")), 0);
        for &(logged, last) in uploads {
            let minutes = (std::mem::replace(&mut next, last + 1)..=last).filter(|it| !is_lost(*it));
            log.at_minute(logged).minutes(&Vec::from_iter(minutes.map(|it| (it, 0.0))));
        }
        log.answer()
    })
}

#[test]
fn the_holes_of_two_uploads_do_not_vouch_for_a_third() {
    let uploads = [(57, 0), (58, 20), (59, 40), (60, 60)];
    assert_eq!(answers(&uploads, |_| false), [Clear; 2]);
    assert_eq!(answers(&uploads, |it| (9..18).contains(&(it % 20))), [Unknown; 2]);
}

#[test]
fn the_wait_between_uploads_does_not_vouch_for_a_hole_in_one() {
    let uploads = [0, 15, 30, 45, 60].map(|minute| (minute, minute));
    assert_eq!(answers(&uploads, |_| false), [Clear; 2]);
    assert_eq!(answers(&uploads, |it| (49..58).contains(&it)), [Unknown; 2]);
}

#[test]
fn a_gauge_that_reads_in_bursts_is_clear_however_it_uploads_them() {
    for uploads_every in [5, 900] {
        let mut log = Log::new(RISE);
        for second in (0..=3_600_u64).filter(|it| (it + 29) % 300 < 30) {
            log.at_second(second.next_multiple_of(uploads_every)).read(0, second, "level=1");
        }
        assert_eq!(log.answer(), Clear, "every {uploads_every} s");
    }
}

#[test]
fn holes_that_are_close_together_do_not_vouch_for_each_other_against_a_period() {
    assert_eq!(answers(&[(60, 60)], |it| it > 20 && (1..6).contains(&(it % 10)))[1], Unknown);
}

/// The dates are those of a gauge that has begun to read in bursts.
#[test]
#[should_panic(expected = "readings are missing")]
fn known_issue_holes_that_are_close_together_do_not_vouch_for_each_other_without_a_period() {
    let [answer, _] = answers(&[(60, 60)], |it| it > 20 && (1..6).contains(&(it % 10)));
    assert_eq!(answer, Unknown, "readings are missing");
}

#[test]
fn a_logger_that_uploads_long_bursts_has_its_all_clear() {
    for (uploads_every, takes) in [(600, 0), (1_200, 0), (600, 40)] {
        let (mut log, mut story) = (Log::new(RISE), String::new());
        for second in (0..=12_000_u64).step_by(5).filter(|it| (it + 119) % 600 < 120) {
            let level = if second < 6_000 { "level=1" } else { "level=2" };
            let logged = second.next_multiple_of(uploads_every) + (second + 119) % 600 * takes / 120;
            story += &log.at_second(logged - logged % 5).story(&[(0, second, level)]);
        }
        assert_eq!((&*story.replace('.', ""), log.answer()), ("!o", Clear), "every {uploads_every} s");
    }
}

#[test]
fn a_backlog_of_long_bursts_that_drains_slowly_has_its_all_clear() {
    let (mut log, mut story) = (Log::new(RISE), String::new());
    for (nth, second) in (0..).zip((0..12_000_u64).step_by(5).filter(|it| it % 600 < 120)) {
        let level = if second < 6_000 { "level=1" } else { "level=2" };
        story += &log.at_second(12_000 + nth / 3 * 5).story(&[(0, second, level)]);
    }
    assert_eq!(story.replace('.', ""), "!o");
}
