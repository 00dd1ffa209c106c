//! The tables of where the time went must agree with what clients saw, and with the faults that were planted.

use super::*;
use crate::record::Millis;
use crate::report::timing::{Dismissed, Timing};

fn traced(nodes: usize, seconds: u32, rest: &str) -> (Timing, Report) {
    let scenario = scenario(nodes, seconds, &format!("pace_ms = 100\nload = {{ sensors = 400 }}\n{rest}"));
    let mut report = simulate(&scenario, &Options { timing: true, ..Options::default() }).report;
    (report.timing.take().unwrap(), report)
}

#[test]
fn the_tables_agree_with_the_clients_and_the_meters_and_change_nothing() {
    let (timing, report) = traced(10, 5, "");
    let untraced = scenario(10, 5, "pace_ms = 100\nload = { sensors = 400 }");
    assert_eq!(report, simulate(&untraced, &Options::default()).report);

    let typical = timing.typical_reading;
    assert!(typical.all().iter().sum::<Millis>().abs_diff(report.saved_ms.p50) <= 5, "{timing}\n{report}");
    assert!(typical.to_author >= 2 && typical.to_close >= 10 && typical.to_seal >= 10, "{timing}");
    assert!(timing.phases.is_sorted_by_key(|it| it.median_ms[0]), "{timing}");
    assert!(timing.phases.iter().all(|it| it.median_ms.is_sorted() && it.nodes > 0), "{timing}");
    assert!((45..=55).contains(&timing.rounds), "{timing}");
    assert_eq!((timing.rounds_with_nil, timing.dismissals.len()), (0, 0));

    let sent: f64 = timing.bytes.iter().map(|it| it.kb_per_s).sum();
    let headers = report.node.sent_packets_per_s * crate::network::HEADER_BYTES as f64 / 1e3;
    assert!((sent / (report.node.sent_kb_per_s + headers) - 1.0).abs() < 0.05, "{timing}\n{report}");
}

#[test]
fn a_dismissed_author_is_told_as_away_lying_or_correct() {
    for (trouble, was) in [
        ("event = [{ at = 1, do = 'kill', nodes = 'key:1' }]", Dismissed::Away),
        ("liars = [{ nodes = 'key:1', act = ['silent'], from = 1 }]", Dismissed::Lying),
        (
            "event = [{ at = 1, do = 'weather', nodes = 'key:1', delay_ms = [2000, 2000] }]",
            Dismissed::Correct,
        ),
    ] {
        let (timing, _) = traced(10, 4, trouble);
        assert!(timing.rounds_with_nil > 0 && timing.slowest_readings.rounds_missed > 0.0, "{timing}");
        assert_eq!(timing.dismissals.first().map(|it| (it.was, it.at_ms / 1000)), Some((was, 1)), "{timing}");
    }
}

#[test]
fn a_far_site_is_named_as_the_last_and_a_surge_as_the_worst_traffic() {
    let rest = "network = { sites = 4 }
        event = [{ at = 4, do = 'surge', nodes = 'all', factor = 10, for = 2 },
                 { at = 4, do = 'weather', nodes = 'reach:0.75-1', delay_ms = [80, 80] }]";
    let (timing, _) = traced(16, 10, rest);
    assert_eq!(timing.last.sites[0].0, 3, "{timing}");
    assert!(timing.storm.worst_at_s == 4 && timing.storm.ratio > 2.0, "{timing}");
}

#[test]
fn stalls_make_timers_late_and_rounds_slow_where_they_reach() {
    let late = |timing: &Timing| timing.timers_late.iter().find(|it| it.0 == 10).unwrap().1;
    let (usual, _) = traced(10, 4, "");
    let (stalled, report) = traced(10, 4, "stalls = [{ share = 0.5, ms = [40, 40], reach = [0.5, 1] }]");
    assert!(report.passed && late(&usual) == 0.0 && late(&stalled) > 10.0, "{usual}\n{stalled}");
    assert!(stalled.typical_reading.to_close > usual.typical_reading.to_close + 10, "{usual}\n{stalled}");
    assert!(stalled.last.nodes.iter().all(|&(node, _)| node >= 5), "{stalled}");
}
