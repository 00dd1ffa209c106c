//! What a restore makes of whatever a bad link has left on the remaining disks.

use rand::Rng;
use tidewatch_proof::{Head, NodeId};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::{Log, Recovered, Time, pool_journals, replay_journal};
use tidewatch_store::{Owner, Store};

use crate::valley::{StandIn, Valley, params, reading};

/// `SEEDS=0..1000` searches further.
#[test]
fn the_journals_of_any_disks_that_meet_every_quorum_give_back_all_that_was_sealed() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..64".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let mut needed_pooling = 0;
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
        let readers = v.nodes.iter().filter_map(|node| node.reader.as_ref()?.head());
        let sealed = readers.max().expect("the valley has begun");
        let heads = pool(&mut v, kept);
        let is_kept = heads[0].round >= sealed.round || heads.contains(&sealed);
        let (logged, pooled) = (heads[0].size, heads[heads.len() - 1].size);
        println!(
            "seed {seed}: {kept} of {nodes} disks, {} sealed, {logged} logged, {pooled} pooled, kept: {is_kept}",
            sealed.size
        );
        assert!(is_kept || kept <= spare, "a disk of one of its signers is left");
        needed_pooling += usize::from(is_kept && logged < sealed.size);
    }
    assert!(needed_pooling > 0);
}

/// Two nodes have the seal, and each has one of the two vertices that it needs. No log that is left has those entries.
fn with_half_a_round_on_each_of_two_nodes() -> Valley {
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

    v
}

#[test]
fn the_remaining_nodes_put_together_a_sealed_round_that_none_of_them_has_whole() {
    let mut v = with_half_a_round_on_each_of_two_nodes();
    v.correct.split_off(2).into_iter().for_each(|node| v.kill(node));
    v.run(Time::from_secs(2));
    v.withholds = Box::new(|_, _| false);
    v.run(Time::from_secs(30));
    assert!(v.correct[..2].iter().all(|&node| v.last_number(node, 0) == 2));
}

#[test]
fn two_journals_give_back_a_sealed_round_that_neither_has_whole() {
    let mut v = with_half_a_round_on_each_of_two_nodes();
    v.run(Time::from_secs(2));
    let sealed = v.nodes[v.correct[2].index()].reader.as_ref().and_then(|it| it.head()).unwrap();
    let heads = pool(&mut v, 2);
    assert_eq!(heads[0].size, 0);
    assert!(heads.iter().any(|head| head.root == sealed.root), "{heads:?}");
}

#[test]
fn a_journal_that_has_a_rounds_vertices_and_none_of_its_certificates_gives_back_its_seal() {
    let mut v = Valley::new(params(4, 4), Vec::new(), 1);
    v.run(Time::from_secs(12));
    let authors = Vec::from_iter(v.status(NodeId(0)).unwrap().authors.into_iter().flatten());
    v.correct.sort_by_key(|it| authors.contains(it));
    let kept = v.correct[0];
    v.withholds = Box::new(move |to, message| {
        use Message::{Aggregate, Certificate, UnverifiedAggregate, Vote};
        to == kept && matches!(message, Certificate(_) | Vote(..) | Aggregate(_) | UnverifiedAggregate(_))
    });
    v.submit(authors[0], Vec::from_iter(reading(0, 1, 2, 0)));
    v.run(Time::from_millis(200));
    let sealed = v.nodes[authors[0].index()].reader.as_ref().and_then(|it| it.head()).unwrap();
    let heads = pool(&mut v, 1);
    assert!(heads[0].size < sealed.size && heads.iter().any(|head| head.root == sealed.root), "{heads:?}");
}

/// Kills all nodes, and pools the disks of the first so many. Returns the head of their longest log, and those that follow.
fn pool(v: &mut Valley, kept: usize) -> Vec<Head> {
    v.correct.clone().into_iter().for_each(|node| v.kill(node));
    let (params, mut stores, mut records) = (v.params, Vec::new(), Vec::new());
    let keys = StandIn(params, NodeId(0));
    for &node in &v.correct[..kept] {
        let disk = v.nodes[node.index()].disk.clone();
        let (mut store, recovered) = Store::open(disk, Owner::numbered(&params, node)).unwrap();
        let Recovered::Sound(own) = recovered else { panic!("a kill loses no journal") };
        records.extend(replay_journal(&params, &keys, &mut store, own).unwrap());
        stores.push(store);
    }
    let head = |store: &Store| {
        let round = store.seal().map_or(0, |seal| seal.head.round);
        Head { round, size: store.frontier().size(), root: store.frontier().root() }
    };
    stores.retain(|store| store.seal().map_or(0, |seal| seal.head.size) == store.frontier().size());
    let best = stores.iter().max_by_key(|store| head(store)).expect("a log stands at its seal");
    let end = (head(best).round, best.frontier(), best.state());
    let pooled = pool_journals(&params, &keys, end, &records);

    // A liar's offer comes first, with a false copy of each record.
    let mut falsify = |mut record: Vec<u8>| {
        let at = v.rng.random_range(0..record.len());
        record[at] ^= 1 << v.rng.random_range(0..8);
        record
    };
    let false_ones = Vec::from_iter(records.iter().cloned().map(&mut falsify));
    assert_eq!(pool_journals(&params, &keys, end, false_ones.iter().chain(&records)).heads, pooled.heads);
    [vec![head(best)], pooled.heads].concat()
}
