//! Makes `docs/vectors/nonces.json`, and fails if it differs from the code. `REWRITE=1 cargo test` writes it anew.
#![cfg(test)]

use std::{env, fs};

use serde_json::{Value, json};
use tidewatch_proof::*;

/// The receipt of a mark with this root of nonces, which is the second of three.
fn mark_receipt(valley: &Valley, nonces: Hash) -> Receipt {
    let roster = valley.roster.params().network;
    let mark =
        |round, previous, nonces| Mark { round, previous, roster, nonces, ..Mark::default() }.to_entry();
    let log = [mark(1, None, [0; 32]), mark(1, Some(0), nonces), mark(2, Some(1), [0; 32])];
    let leaves = log.each_ref().map(Entry::leaf);
    let seal = valley.seal(Head { round: 2, size: 3, root: merkle::root(&leaves) });
    Receipt { entry: log[1].clone(), index: 1, path: vec![leaves[0], leaves[2]], seal }
}

/// Takes a nonce through trees of these sizes, at these places.
fn prove(valley: &Valley, nonce: Hash, trees: &[(u8, usize)]) -> FreshProof {
    let (mut root, mut steps) = (nonce, Vec::new());
    for &(size, place) in trees {
        let mut leaves = Vec::from_iter((0..size).map(|other| merkle::leaf_hash(&[size, other])));
        leaves[place] = root;
        let tree = NonceTree::new(leaves).unwrap();
        steps.extend(tree.steps(place));
        root = tree.root();
    }
    FreshProof { steps, mark: mark_receipt(valley, root) }
}

#[test]
fn the_published_vectors_are_those_of_the_code() {
    let valley =
        Valley::with([0; 32], 11, 2, |file| (file.name, file.pace_ms) = ("example".into(), 55)).unwrap();
    let nonce = merkle::leaf_hash(b"a nonce");
    let proof = prove(&valley, nonce, &[(3, 2), (11, 5), (2, 0)]);
    let proofs = [proof.clone(), prove(&valley, nonce, &[])].map(|proof| {
        assert_eq!(proof.verify(&nonce, &valley.roster).unwrap().round, 1);
        json!({ "nonce": hex::encode(nonce), "proof": proof })
    });

    let with_steps = |steps: &[NonceStep]| FreshProof { steps: steps.to_vec(), ..proof.clone() };
    let with_mark = |mark| FreshProof { mark, ..proof.clone() };
    let old = mark_receipt(&valley, [0; 32]);
    let unsigned = Seal { head: proof.mark.seal.head, ..old.seal.clone() };
    let NonceStep::Left(first) = proof.steps[0] else { panic!("the nonce is its tree's last") };
    let false_proofs = [
        ("it is the proof of another nonce", [1; 32], proof.clone()),
        ("a step is missing", nonce, with_steps(&proof.steps[1..])),
        (
            "a step is on the wrong side",
            nonce,
            with_steps(&[&[NonceStep::Right(first)], &proof.steps[1..]].concat()),
        ),
        ("it has 65 steps", nonce, prove(&valley, nonce, &[(2, 0); 65])),
        ("the mark is an old one", nonce, with_mark(old.clone())),
        ("the mark has no nonces", [0; 32], FreshProof { steps: Vec::new(), mark: old.clone() }),
        (
            "the mark is not under the seal",
            nonce,
            with_mark(Receipt { seal: old.seal, ..proof.mark.clone() }),
        ),
        ("the seal is forged", nonce, with_mark(Receipt { seal: unsigned, ..proof.mark.clone() })),
    ];
    let false_proofs = false_proofs.map(|(why, nonce, proof)| {
        assert!(proof.verify(&nonce, &valley.roster).is_err(), "{why}");
        json!({ "why": why, "nonce": hex::encode(nonce), "proof": proof })
    });

    let vectors = json!({ "proofs": proofs, "false_proofs": false_proofs });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors/nonces.json");
    if env::var_os("REWRITE").is_some() {
        fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(serde_json::from_slice::<Value>(&fs::read(path).unwrap()).unwrap(), vectors);
}
