//! Gauges whose backlogs are logged one after another.

use std::ops::Range;

use crate::log::*;

const TWO_OF_THREE: &str =
    "gauges = { gauge-0 = 0, gauge-1 = 1, gauge-2 = 2 }; agree = 2; kind = 'level'; above = 3";

/// The documents of three gauges that are high in these minutes, whose minutes 10 to 19 wait for an outage to end.
fn documents(floods: [Range<u64>; 3]) -> String {
    let (mut log, mut alerts) = (Log::new(TWO_OF_THREE), Vec::new());
    let live =
        |minutes: Range<u64>| minutes.flat_map(|minute| [0, 1, 2].map(|gauge| (minute, gauge, minute)));
    let backlog = [0, 1, 2].into_iter().flat_map(|gauge| (10..20).map(move |minute| (20, gauge, minute)));
    for (logged, gauge, minute) in live(0..10).chain(backlog).chain(live(21..40)) {
        let level = if floods[gauge as usize].contains(&minute) { "level=5" } else { "level=1" };
        alerts.extend(log.append(log.time(60 * logged), &reading(gauge, 60 * minute, level)));
    }
    alerts.iter().map(|it| if it.is_all_clear() { 'o' } else { '!' }).collect()
}

#[test]
fn gauges_agree_on_a_flood_that_has_passed_if_its_dates_overlap() {
    assert_eq!(documents([12..15, 13..16, 12..16]), "!o");
    assert_eq!(documents([12..15, 0..0, 14..16]), "!o");
    assert_eq!(documents([11..13, 14..16, 17..19]), "");
}

/// Each reads every five minutes, and is high at one reading.
#[test]
fn slow_gauges_that_read_at_other_minutes_agree_in_either_order_of_their_backlogs() {
    for (order, has_period) in [[0, 1], [1, 0]].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        for (high, count) in [([20, 22], 2), ([20, 27], 0), ([20, 17], 2), ([20, 12], 0)] {
            let mut log =
                if has_period { Log::with_periods(3, 5, TWO_OF_THREE) } else { Log::new(TWO_OF_THREE) };
            let mut alerts = log.append(log.time(60 * 40), &reading(2, 60 * 39, "level=1"));
            for gauge in order {
                for minute in (2 * u64::from(gauge)..40).step_by(5) {
                    let level = if minute == high[gauge as usize] { "level=5" } else { "level=1" };
                    alerts.extend(log.append(log.time(60 * 40), &reading(gauge, 60 * minute, level)));
                }
            }
            alerts.extend(log.watch.pass(log.time(60 * 41)));
            assert_eq!(alerts.len(), count, "{order:?} {has_period} {high:?}");
        }
    }
}

#[test]
fn an_all_clear_is_void_if_another_gauge_had_risen_before_it() {
    assert_eq!(documents([5..16, 5..30, 12..30]), "!o");
    assert_eq!(documents([5..12, 5..30, 16..30]), "!o!o");
}

/// The ripples of the two are never at one date.
#[test]
fn no_number_of_ripples_behind_an_agreed_flood_makes_it_forgotten() {
    for (ripples, is_flooded) in [(15, true), (17, true), (60, false), (70, true), (1_000, true)] {
        let (mut log, mut alerts, end) =
            (Log::with_periods(3, 1, TWO_OF_THREE), Vec::new(), 40 + 6 * ripples);
        for (gauge, minute) in [0, 1].into_iter().flat_map(|gauge| (0..end).map(move |it| (gauge, it))) {
            let is_ripple = (30..end - 10).contains(&minute) && minute % 6 == 3 * u64::from(gauge);
            let level =
                if is_ripple || is_flooded && (10..20).contains(&minute) { "level=5" } else { "level=1" };
            alerts.extend(log.append(log.time(60 * end), &reading(gauge, 60 * minute, level)));
        }
        assert_eq!(alerts.first().map(|it| it.at.index), is_flooded.then_some(end + 10), "{ripples}");
    }
}

/// Two dead gauges keep every all-clear back. Three others have two floods each, and an outage begins and ends at any time.
#[test]
fn while_an_alert_stands_a_further_flood_has_one_document_whether_it_is_live_or_in_backlogs() {
    let spans = (0..40).flat_map(|from| (from..40).map(move |until| from..until));
    for (outage, third) in spans.flat_map(|it| [(it.clone(), 0..0), (it, 6..9)]) {
        let (mut log, mut alerts) =
            (Log::with_periods(5, 1, "agree = 2; kind = 'level'; above = 3"), Vec::new());
        let floods = [[5..10, 20..26], [5..11, 22..27], [third, 0..0]];
        let live =
            |minutes: Range<u64>| minutes.flat_map(|minute| [0, 1, 2].map(|gauge| (minute, gauge, minute)));
        let backlog = [0, 1, 2].into_iter().flat_map(|gauge| outage.clone().map(move |it| (gauge, it)));
        let backlog = backlog.map(|(gauge, minute)| (outage.end, gauge, minute));
        for (logged, gauge, minute) in live(0..outage.start).chain(backlog).chain(live(outage.end..45)) {
            let is_high = floods[gauge as usize].iter().any(|it| it.contains(&minute));
            let row = reading(gauge, 60 * minute, if is_high { "level=5" } else { "level=1" });
            alerts.extend(log.append(log.time(60 * logged), &row));
        }
        let is_of = |flood: Range<u64>| {
            let dates = log.time(60 * flood.start).unix_ms()..log.time(60 * flood.end).unix_ms();
            alerts.iter().filter(|it| dates.contains(&Some(it.at.time_ms))).count()
        };
        // A gauge that is high until its backlog comes, or as that ends, counts at every date. That is a known issue.
        let high_before =
            |minute: u64| floods.iter().flatten().filter(|it| it.contains(&minute.saturating_sub(1))).count();
        let (counts, high) = ([is_of(5..12), is_of(20..28)], [outage.start, outage.end].map(high_before));
        let least = if high[0] == 3 { 1 } else { 2 };
        assert!(
            counts == [1, 1] || high != [0, 0] && (least..=2 + high[0].max(high[1])).contains(&alerts.len()),
            "{outage:?}: {counts:?}"
        );
    }
}

/// A gauge that is high now counts whatever the other's dates, since those may be wrong.
#[test]
#[should_panic(expected = "they have agreed")]
fn known_issue_a_flood_in_a_backlog_agrees_with_no_later_one() {
    assert_eq!(documents([17..30, 11..13, 0..0]), "", "they have agreed");
}
