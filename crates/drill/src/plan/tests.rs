use tidewatch_protocol::schedule::first_authors;

use super::*;
use crate::scenario::Overrides;

/// A plan for 31 nodes and 20 s, with lists of liars and events as inline TOML.
fn plan(liars: &str, events: &str) -> Plan {
    let text = format!("name='x'\nnodes=31\nseconds=20\nliars=[{liars}]\nevent=[{events}]\nload.sensors=31");
    Plan::new(&Scenario::parse(&text, &Overrides::default()).unwrap(), None)
}

fn begin(plan: &mut Plan, key_nodes: &[NodeId]) -> Fault {
    match plan.advance(key_nodes) {
        Some(Step::Begin(fault)) => fault,
        step => panic!("expected a beginning, not {step:?}"),
    }
}

#[test]
fn draws_spare_liars_and_the_absent_and_stop_at_f() {
    let events =
        "{at=1, do='pause', nodes='10%'}, {at=2, do='kill', nodes='f'}, {at=3, do='kill', nodes='f'}";
    let mut plan = plan("{nodes=3, act=['late', 'twin']}", events);
    let mut acts: Vec<_> = plan.liars().iter().flatten().map(|liar| liar.act).collect();
    acts.sort();
    assert_eq!(acts, [Act::Twin, Act::Late, Act::Late]);

    let (paused, killed) = (begin(&mut plan, &[]), begin(&mut plan, &[]));
    assert_eq!((paused.nodes.len(), killed.nodes.len()), (3, 4));
    assert!(killed.nodes.iter().all(|&node| !paused.hits(node) && plan.liars()[node.index()].is_none()));
    assert!(begin(&mut plan, &[]).nodes.is_empty());
    assert_eq!(plan.describe().last().unwrap(), "the `kill` of f nodes at 3 s");
}

#[test]
fn key_nodes_are_the_authors_that_are_up_then_the_busiest() {
    let mut plan = plan("", "{at=1, do='kill', nodes='reach:0-0.1'}, {at=2, do='pause', nodes='key:3'}");
    assert!(plan.next_aim().is_none());
    begin(&mut plan, &[]);
    assert_eq!(plan.next_aim(), Some(Choice::Key(3)));
    let sent: Vec<u64> = (0..31).collect();
    let ranking = aim::key_nodes(&[NodeId(9), NodeId(2)], &sent);
    assert_eq!(begin(&mut plan, &ranking).nodes, [9, 29, 30].map(NodeId));
}

#[test]
fn liars_placed_by_next_hold_every_lane_for_its_first_term() {
    let text = "name='x'\nnodes=100\nseconds=20\nload.sensors=1\nliars=[{nodes='next:30', act=['late']}]";
    let params = Params {
        network: [1; 32],
        epoch: 1,
        seated_in: 0,
        restored_at: 0,
        protocol: Params::PROTOCOL,
        nodes: 100,
        sensors: 1,
        lanes: 5,
        pace_ms: 100,
        allowance: 0,
    };
    let plan = Plan::new(&Scenario::parse(text, &Overrides::default()).unwrap(), Some(params));
    assert!(first_authors(&params).iter().all(|author| plan.liars()[author.index()].is_some()));
    assert_eq!(plan.liars().iter().flatten().count(), 30);
}

#[test]
fn overlapping_faults_add_up_and_all_end_with_the_load() {
    let events = "{at=1, do='kill', nodes='all', for=4, every=2, times=2},
        {at=0, do='surge', nodes='all', factor=3, every=6, times=2, for=99}, {at=20, do='hold', nodes=1}";
    let mut plan = plan("", events);
    let mut seen = Vec::new();
    while let Some(at) = plan.next_at() {
        plan.advance(&[]);
        seen.push((at.as_secs(), plan.faults().is_down(NodeId(5)), plan.faults().surge(NodeId(5))));
    }
    let down = [(1, true, 3.0), (3, true, 3.0), (5, true, 3.0), (6, true, 9.0)];
    assert_eq!(seen[1..5], down);
    assert_eq!(seen[5..], [(7, false, 9.0), (20, false, 3.0), (20, false, 1.0)]);
}

#[test]
fn a_roll_back_is_preceded_by_its_snapshot_and_repeats_choose_afresh() {
    let mut plan = plan("", "{at=8, do='roll-back', age=5, nodes=5, for=1, every=10, times=2}");
    assert_eq!(plan.next_at(), Some(Duration::from_secs(3)));
    assert_eq!(plan.advance(&[]), Some(Step::Snapshot { id: 0 }));
    let first = begin(&mut plan, &[]);
    assert_eq!(plan.advance(&[]), Some(Step::End(first.clone())));
    assert_eq!(plan.advance(&[]), Some(Step::Snapshot { id: 1 }));
    assert_ne!(begin(&mut plan, &[]).nodes, first.nodes);
}
