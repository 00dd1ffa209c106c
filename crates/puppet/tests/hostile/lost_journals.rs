//! The way out of too many lost journals, from whatever state a bad link has left on the remaining disks.

use rand::Rng;
use tidewatch_proof::NodeId;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::{Phase, Time};
use tidewatch_store::MemoryDisk;

use crate::valley::{Valley, params, reading};

/// `SEEDS=0..1000` searches further.
#[test]
fn the_way_out_of_lost_journals_ends_with_a_valley_that_serves_or_a_node_that_says_why_not() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..32".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let mut outcomes = [0; 2];
    // In seed 88 only the vertex of an anchor is gone.
    for seed in (first.parse().unwrap()..end.parse().unwrap()).chain([88]) {
        let mut v = Valley::new(params([4, 7][seed as usize % 2], 4), Vec::new(), seed);
        let (nodes, spare) = (v.params.nodes, v.params.nodes - v.params.quorum());
        let kept = v.rng.random_range(1..nodes - spare);
        v.wake_gap = Time::from_millis(2);
        v.run(Time::from_secs(4));
        for turn in 0..v.rng.random_range(20..60) {
            if turn >= 10 && turn % 5 == 0 {
                let links =
                    v.correct.iter().flat_map(|&from| v.correct[..kept].iter().map(move |&to| (from, to)));
                v.cut = links.filter(|_| v.rng.random_bool(0.5)).collect();
                v.loss = v.rng.random_range(0.0..0.3);
            }
            v.submit(v.correct[nodes - 1], Vec::from_iter(reading(0, turn + 1, 2, 0)));
            v.run(Time::from_millis(20));
        }
        let has_gone_on = recover(&mut v, kept);
        println!("seed {seed}: {kept} of {nodes} disks are kept, and the valley has gone on: {has_gone_on}");
        assert!(has_gone_on || nodes - kept >= v.params.quorum(), "a disk that holds the entries is left");
        outcomes[usize::from(has_gone_on)] += 1;
    }
    assert!(outcomes.iter().all(|&count| count > 0), "{outcomes:?}");
}

/// Two nodes have the seal, and each has one of the two vertices that it needs. No log that is left has those entries.
#[test]
fn the_remaining_nodes_put_together_a_sealed_round_that_none_of_them_has_whole() {
    let mut v = Valley::new(params(7, 4), Vec::new(), 1);
    v.run(Time::from_secs(12));
    let authors = Vec::from_iter(v.status(NodeId(0)).unwrap().authors.into_iter().flatten());
    let kept = Vec::from_iter(v.correct.iter().copied().filter(|it| !authors.contains(it)).take(2));
    v.correct.sort_by_key(|it| !kept.contains(it));
    let round = v.status(NodeId(0)).unwrap().round + 1;
    let is_withheld = move |to, message: &Message| match message {
        Message::Shard(_, signed, _) if signed.header.slot.round == round => {
            kept.get(usize::from(signed.header.slot.lane)) == Some(&to)
        }
        Message::Fragment(_) => kept.contains(&to),
        _ => false,
    };
    v.withholds = Box::new(is_withheld);
    // Their votes in the second round take the seal of the first to their disks.
    for number in [1, 2] {
        v.submit(authors[0], Vec::from_iter(reading(0, number, 2, 0)));
        v.run(Time::from_millis(200));
    }
    let marks = 3;
    let is_stuck =
        |&node: &NodeId| v.status(node).is_some_and(|it| (it.log_size, it.sealed_size) == (0, 2 + marks));
    assert!(v.correct[..2].iter().all(is_stuck));

    assert!(recover(&mut v, 2));
    assert!(v.correct.iter().all(|&node| v.last_number(node, 0) == 2));
}

/// All but the first so many nodes lose their disks, and the operator follows the steps. Returns whether all nodes serve
/// again, with all that the remaining logs had. If they do not, a trusted node has stopped.
fn recover(v: &mut Valley, kept: usize) -> bool {
    let nodes = v.correct.clone();
    nodes.iter().for_each(|&node| v.kill(node));
    v.run(Time::from_secs(1));
    v.cut.clear();
    // What only the lost disks knew is beyond any promise.
    v.heads.clear();
    for (place, &node) in nodes.iter().enumerate() {
        if place >= kept {
            v.nodes[node.index()].disk = MemoryDisk::new();
            v.nodes[node.index()].is_trusted = place < v.params.quorum();
        }
        v.start(node);
    }
    v.run(Time::from_millis(100));
    let logged = nodes[..kept].iter().map(|&node| v.last_number(node, 0)).max().unwrap();
    for second in 0..60 {
        // For a moment after its start a node asks for vertices anyway.
        if second == 2 {
            v.withholds = Box::new(|_, _| false);
        }
        v.run(Time::from_secs(1));
        v.seen.clear();
        if v.nodes.iter().any(|node| node.impasse.is_some()) {
            return false;
        }
        if nodes
            .iter()
            .all(|&node| v.status(node).is_some_and(|it| it.phase == Phase::Serving && !it.journal_lost))
        {
            assert!(nodes.iter().all(|&node| v.last_number(node, 0) >= logged));
            return true;
        }
    }
    let places =
        nodes.iter().filter_map(|&node| v.status(node)).map(|it| (it.phase, it.sealed_round, it.log_size));
    panic!("the way out hangs: {:?}", Vec::from_iter(places));
}
