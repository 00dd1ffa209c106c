//! The breakdown of waits must add up, and blame each kind of trouble on its own cause.

use std::collections::BTreeMap;

use super::*;
use crate::record::Millis;
use crate::report::{Breakdown, Cause};

fn traced(nodes: usize, rest: &str) -> Report {
    let scenario = scenario(nodes, 4, &format!("pace_ms = 100\nload = {{ sensors = 400 }}\n{rest}"));
    simulate(&scenario, &Options { breakdown: true, ..Options::default() }).report
}

fn breakdown(nodes: usize, rest: &str) -> Breakdown {
    traced(nodes, rest).breakdown.unwrap()
}

fn total(waits: &BTreeMap<Cause, Millis>) -> Millis {
    waits.values().sum()
}

#[test]
fn the_causes_add_up_to_the_reported_waits_and_tracing_changes_nothing() {
    let mut report = traced(7, "");
    let Breakdown { median, tail } = report.breakdown.take().unwrap();
    assert!(total(&median).abs_diff(report.saved_ms.p50) <= 5, "{median:?}\n{report}");
    assert!(total(&tail).abs_diff(report.saved_ms.p99) <= 15, "{tail:?}\n{report}");
    for cause in [Cause::Submit, Cause::Dismissal, Cause::Anchor] {
        assert_eq!(tail[&cause], 0, "{cause:?} in fair weather");
    }
    let untraced = scenario(7, 4, "pace_ms = 100\nload = { sensors = 400 }");
    assert_eq!(report, simulate(&untraced, &Options::default()).report);
}

#[test]
fn slow_syncs_are_charged_to_the_stages_that_wait_for_them() {
    let usual = breakdown(7, "").median;
    let slow = breakdown(7, "event = [{ at = 0, do = 'slow-disk', nodes = 'all', sync_ms = 30 }]").median;
    assert!(slow[&Cause::Spread] >= usual[&Cause::Spread] + 20, "{usual:?}\n{slow:?}");
    assert!(slow[&Cause::Seal] >= usual[&Cause::Seal] + 20, "{usual:?}\n{slow:?}");
    assert!(slow[&Cause::Echo] < usual[&Cause::Echo] + 20, "{usual:?}\n{slow:?}");
}

#[test]
fn dead_authors_starvers_and_silent_nodes_each_show_under_their_own_cause() {
    let dead = breakdown(10, "event = [{ at = 1, do = 'kill', nodes = 'key:2' }]").tail;
    assert!(dead[&Cause::Dismissal] > 0, "{dead:?}");
    let starved = breakdown(10, "liars = [{ nodes = 'key:3', act = ['starve'] }]").median;
    assert!(starved[&Cause::Repair] > 0, "{starved:?}");
    let ignored = breakdown(10, "liars = [{ nodes = 3, act = ['silent'] }]").tail;
    assert!(ignored[&Cause::Submit] > 0, "{ignored:?}");
}
