use std::collections::BTreeSet;
use std::sync::Arc;

use tidewatch_client::api::{Outcome, Reason, Submitted};
use tidewatch_proof::{Signable, Valley};

use super::*;
use crate::plan::{Forecast, Plan};
use crate::scenario::Overrides;

fn scenario(rest: &str) -> Scenario {
    let text = format!("name = 't'\nnodes = 4\nseconds = 20\n[load]\nsensors = 8\n{rest}");
    Scenario::parse(&text, &Overrides::default()).unwrap()
}

/// The ranking for every choice of key nodes.
const KEY_NODES: [NodeId; 2] = [NodeId(3), NodeId(1)];

/// Surges and holds that overlap, abut, last to the end, and depend on choices of key nodes.
const TURNS: &str = "
    lying_sensors = 1
    [[event]]\nat = 0\ndo = 'surge'\nfactor = 3\nnodes = 'all'\nfor = 2.5\nevery = 2.5\ntimes = 2
    [[event]]\nat = 3\ndo = 'hold'\nnodes = 2\nfor = 3\nevery = 3\ntimes = 2
    [[event]]\nat = 7\ndo = 'pause'\nnodes = 'key:1'\nfor = 5
    [[event]]\nat = 10\ndo = 'surge'\nfactor = 7\nnodes = 3\nfor = 4
    [[event]]\nat = 13\ndo = 'hold'\nnodes = 'key:2'";

fn load(scenario: &Scenario, here: Range<usize>) -> Load {
    let valley = Valley::new([1; 32], 4, 8).unwrap();
    let sign = move |payload: &dyn Signable| {
        let sensor = Entry::new(payload, [0; 64]).unwrap().sensor();
        valley.sensors[sensor.index()].sign(&valley.roster.params().network, payload).unwrap()
    };
    Load::new(scenario, here, Arc::new(sign), 0)
}

/// Runs a load as the simulator does: on a clock that is never late.
fn run(scenario: &Scenario, here: Range<usize>) -> Vec<Submission> {
    let (mut load, mut plan) = (load(scenario, here), Plan::new(scenario, None));
    let mut submissions = Vec::new();
    while let Some(now) = load.deadline().into_iter().chain(plan.next_at()).min() {
        while plan.next_at() == Some(now) {
            plan.advance(&KEY_NODES);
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
fn a_timetable_hands_in_the_same_however_late_it_is_polled() {
    for (phase, lag_ms) in
        ["spread", "aligned"].into_iter().flat_map(|phase| [0, 700, 60_000].map(|ms| (phase, ms)))
    {
        let scenario = scenario(&format!("phase = '{phase}'{TURNS}"));
        let mut forecast = Forecast::new(Plan::new(&scenario, None));
        let mut timetable = Timetable::new(load(&scenario, 0..4));
        let (mut submissions, mut choices) = (Vec::new(), 0);
        loop {
            match timetable.next(&forecast) {
                Next::At(due) => {
                    let now = due + Duration::from_millis(lag_ms);
                    submissions.extend(std::iter::from_fn(|| timetable.poll(now, &forecast)));
                }
                Next::Forecast => {
                    forecast.choose(&KEY_NODES);
                    choices += 1;
                }
                Next::End => break,
            }
        }
        assert_eq!(choices, 2);
        assert!(submissions == run(&scenario, 0..4), "{phase}, {lag_ms} ms late");
    }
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

#[test]
fn a_greedy_sensor_hands_in_again_what_its_node_has_lost() {
    let mut greedy = load(&scenario("greedy_sensors = 1\npacks = false"), 0..4).take_greedy().pop().unwrap();
    let mut held: Vec<Entry> = Vec::new();
    let mut taken = 0;
    for count in 0..40 {
        if count == 10 {
            held.truncate(100);
        }
        let now = greedy.deadline().unwrap();
        let request = greedy.poll(now).unwrap();
        let outcome = |entry: Entry| {
            match held.get(entry.number() as usize - 1) {
                Some(first) => assert_eq!(*first, entry),
                None if entry.number() == held.len() as u64 + 1 => held.push(entry),
                None => return Outcome::refused(Reason::TooFarAhead),
            }
            Outcome::Waiting
        };
        let answer = Submitted::new(request.entries.into_iter().map(outcome).collect(), None);
        taken += greedy.answered(now, request.id, Some(&answer));
    }
    assert!(taken == held.len() as u64 && taken > 1000, "{taken} taken, {} held", held.len());
}
