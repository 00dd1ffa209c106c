//! A quorum of an earlier roster's keys against a client that knows the present roster.
#![cfg(test)]

use std::sync::Arc;

use tidewatch_client::api::{Page, SensorLast};
use tidewatch_client::{SealCache, Verifier};
use tidewatch_proof::*;

const NONCE: Hash = [7; 32];

/// The first valley, a client that has followed one change of it, and the seal that closed the first epoch.
fn after(edit: impl FnOnce(&mut Change)) -> (Valley, SealCache, Seal) {
    let first = Valley::new([0; 32], 4, 1).unwrap().with_authority(&[0; 32], 1, None).unwrap();
    let (mut valley, mut change) = (first.clone(), Change::to(&first.roster));
    edit(&mut change);
    let closing = valley.enact(&change, 100, &mut Vec::new()).unwrap().closing;
    (first, SealCache::new(Arc::new(valley.roster)), closing.mark.seal)
}

fn replace_all(change: &mut Change) {
    let others = Valley::new([1; 32], 4, 0).unwrap();
    change.nodes.extend((0..).map(NodeId).zip(others.roster.nodes().iter().cloned()));
}

/// Whether the client takes a receipt, a page, two proofs of freshness and a last number from early in the first epoch.
fn taken(first: &Valley, client: &SealCache) -> [bool; 5] {
    let entry = Mark { round: 5, nonces: NONCE, ..Mark::default() }.to_entry();
    let seal = first.seal(Head { round: 5, size: 1, root: entry.leaf() });
    let page = Page { from: 0, entries: vec![entry.clone()], proof: Vec::new(), seal: seal.clone() };
    let mark = Receipt { entry, index: 0, path: Vec::new(), seal };
    assert_eq!(mark.verify(&client.roster()), Ok(()), "a receipt that was kept from that time stays valid");
    let (sensor, fresh) = (SensorId(0), FreshProof { steps: Vec::new(), mark: mark.clone() });
    let state = StateProof { sensor, state: SensorState::default(), path: Vec::new(), mark: mark.clone() };
    let last = SensorLast {
        sensor,
        last: 0,
        dropped: 0,
        receipt: None,
        state: Some(state),
        fresh: Some(fresh.clone()),
    };
    [
        client.receipt(mark).is_some(),
        page.verify(client).is_some(),
        client.is_fresh(&fresh, &NONCE),
        fresh.verify(&NONCE, &client.roster()).is_ok(),
        last.is_last(sensor, &NONCE, client),
    ]
}

#[test]
fn retired_nodes_can_show_only_the_log_that_they_closed() {
    let (retired, client, closing) = after(replace_all);
    assert_eq!(taken(&retired, &client), [false; 5]);
    assert_eq!(client.seal(&closing), Some(closing));
}

#[test]
fn a_late_answer_is_taken_if_the_nodes_have_not_changed() {
    let (first, client, _) = after(|change| change.lanes = Some(4));
    assert_eq!(taken(&first, &client), [true; 5]);
}

#[test]
fn a_state_from_a_longer_log_that_was_lost_is_not_the_last_beside_a_proof_from_the_restored_one() {
    let valley = Valley::new([0; 32], 4, 1).unwrap();
    let last_of = |round, size: u64| {
        let entry = Mark { round, nonces: NONCE, ..Mark::default() }.to_entry();
        let leaves = vec![entry.leaf(); size as usize];
        let seal = valley.seal(Head { round, size, root: merkle::root(&leaves) });
        Receipt { entry, index: size - 1, path: leaves[1..].to_vec(), seal }
    };
    let (client, sensor, restored) = (SealCache::new(Arc::new(valley.roster.clone())), SensorId(0), 1 << 40);
    let is_last = [9, restored + 9].map(|round| {
        let state =
            StateProof { sensor, state: SensorState::default(), path: Vec::new(), mark: last_of(round, 2) };
        let fresh = Some(FreshProof { steps: Vec::new(), mark: last_of(restored + 1, 1) });
        SensorLast { sensor, last: 0, dropped: 0, receipt: None, state: Some(state), fresh }
            .is_last(sensor, &NONCE, &client)
    });
    assert_eq!(is_last, [false, true]);
}
