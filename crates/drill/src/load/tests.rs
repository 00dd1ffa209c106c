use std::collections::BTreeSet;

use tidewatch_proof::Valley;

use super::*;
use crate::plan::Plan;
use crate::scenario::Overrides;

fn scenario(rest: &str) -> Scenario {
    let text = format!("name = 't'\nnodes = 4\nseconds = 20\n[load]\nsensors = 8\n{rest}");
    Scenario::parse(&text, &Overrides::default()).unwrap()
}

fn run(scenario: &Scenario, here: Range<usize>) -> Vec<Submission> {
    let valley = Valley::new([1; 32], 4, 8).unwrap();
    let sign = move |payload: &Payload| {
        let sensor = Entry::new(payload, [0; 64]).unwrap().sensor();
        valley.sensors[sensor.index()].sign(&valley.roster.charter().network, payload).unwrap()
    };
    let (mut load, mut plan) = (Load::new(scenario, here, Arc::new(sign), 0), Plan::new(scenario, &[]));
    let mut submissions = Vec::new();
    while let Some(now) = load.deadline().into_iter().chain(plan.next_at()).min() {
        if plan.next_at() == Some(now) {
            plan.advance(&[]);
            load.set_faults(now, plan.faults());
        }
        submissions.extend(std::iter::from_fn(|| load.poll(now)));
    }
    submissions
}

fn dues(submissions: &[Submission], sensor: u32) -> Vec<u128> {
    let due = |submission: &Submission| match submission {
        Submission::Honest { due, entry } if entry.sensor().0 == sensor => Some(due.as_millis()),
        _ => None,
    };
    submissions.iter().filter_map(due).collect()
}

#[test]
fn hot_sensors_report_faster() {
    assert_eq!(run(&scenario("hot = { sensors = 2, period_ms = 200 }"), 0..4).len(), 6 * 10 + 2 * 100);
}

#[test]
fn the_load_is_the_same_however_the_valley_is_divided() {
    let scenario = scenario("lying_sensors = 2");
    let (whole, parts) = (run(&scenario, 0..4), [run(&scenario, 0..1), run(&scenario, 1..4)].concat());
    assert_eq!(whole.len(), parts.len());
    assert!(whole.iter().all(|submission| parts.contains(submission)));
}

#[test]
fn a_surge_quickens_only_its_own_sensors() {
    let event = "[[event]]\nat = 4\ndo = 'surge'\nfactor = 4\nnodes = 'reach:0-0.25'\nfor = 2";
    let submissions = run(&scenario(&format!("phase = 'aligned'\n{event}")), 0..4);
    assert_eq!(dues(&submissions, 0)[..8], [0, 2000, 4000, 4500, 5000, 5500, 6000, 8000]);
    assert_eq!(dues(&submissions, 2).len(), 10);
}

#[test]
fn held_readings_are_due_at_their_release() {
    let event = "[[event]]\nat = 3\ndo = 'hold'\nnodes = 'all'\nfor = 6";
    let submissions = run(&scenario(&format!("phase = 'aligned'\n{event}")), 0..4);
    assert_eq!(dues(&submissions, 5)[..6], [0, 2000, 9000, 9000, 9000, 10_000]);
}

#[test]
fn lying_sensors_equivocate_forge_and_replay() {
    let roster = Valley::new([1; 32], 4, 8).unwrap().roster;
    let entry = |submission| match submission {
        Submission::Lie { entry, .. } => entry,
        Submission::Honest { .. } => panic!("every sensor lies"),
    };
    let lies = run(&scenario("lying_sensors = 8"), 0..4).into_iter().map(entry);
    let (signed, forged): (Vec<_>, Vec<_>) =
        lies.partition(|lie| roster.check_entries(std::slice::from_ref(lie)));
    let payloads: BTreeSet<_> = signed.iter().map(Entry::payload_bytes).collect();
    let numbers: BTreeSet<_> = signed.iter().map(|lie| (lie.sensor(), lie.number())).collect();
    assert!(!forged.is_empty());
    assert!(numbers.len() < payloads.len() && payloads.len() < signed.len());
}
