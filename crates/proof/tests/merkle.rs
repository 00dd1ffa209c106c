//! The tree against Certificate Transparency's vectors, and its proofs against every small tree.
#![cfg(test)]

use std::ops::Range;

use serde::Deserialize;
use tidewatch_proof::merkle::*;
use tidewatch_proof::{Hash, hex_list};

#[derive(Deserialize)]
struct Vectors {
    leaves: Vec<String>,
    #[serde(with = "hex_list")]
    roots: Vec<Hash>,
    inclusion: Vec<Proof>,
    consistency: Vec<Proof>,
}

#[derive(Deserialize)]
struct Proof {
    at: u64,
    size: u64,
    #[serde(with = "hex_list")]
    proof: Vec<Hash>,
}

fn leaves(count: u64) -> Vec<Hash> {
    (0..count).map(|at| leaf_hash(&at.to_le_bytes())).collect()
}

fn slice(leaves: &[Hash], range: Range<u64>) -> &[Hash] {
    &leaves[range.start as usize..range.end as usize]
}

fn stored(leaves: &[Hash]) -> impl FnMut(Range<u64>) -> Option<Hash> {
    |range| {
        let length = range.end - range.start;
        assert!(length.is_power_of_two() && range.start % length == 0, "{range:?} is not a complete subtree");
        Some(root(slice(leaves, range)))
    }
}

/// Every way to change, drop or add one hash.
fn spoiled(hashes: &[Hash]) -> Vec<Vec<Hash>> {
    let added = (0..=hashes.len()).map(|at| [&hashes[..at], &[[7; 32]], &hashes[at..]].concat());
    let others = (0..hashes.len()).flat_map(|at| {
        let (before, after) = (&hashes[..at], &hashes[at + 1..]);
        [[before, after].concat(), [before, &[[7; 32]], after].concat()]
    });
    added.chain(others).collect()
}

#[test]
fn published_roots_and_proofs_match() {
    let vectors: Vectors = serde_json::from_str(include_str!("vectors/rfc6962.json")).unwrap();
    let leaves: Vec<_> = vectors.leaves.iter().map(|leaf| leaf_hash(&hex::decode(leaf).unwrap())).collect();
    let roots = vectors.roots;
    assert_eq!((0..=8).map(|size| root(&leaves[..size])).collect::<Vec<_>>(), roots);
    for Proof { at, size, proof } in vectors.inclusion {
        assert_eq!(inclusion_path(at, size, stored(&leaves)).unwrap(), proof);
        assert!(verify_inclusion(at, &leaves[at as usize], &proof, size, &roots[size as usize]));
    }
    for Proof { at, size, proof } in vectors.consistency {
        assert_eq!(consistency_proof(at, size, stored(&leaves)).unwrap(), proof);
        assert!(verify_consistency(at, &roots[at as usize], &proof, size, &roots[size as usize]));
    }
}

#[test]
fn a_frontier_that_takes_many_leaves_at_once_ends_the_same() {
    let leaves = leaves(70);
    for (start, end) in (0..70).flat_map(|start| (start..70).map(move |end| (start, end))) {
        let mut frontier = Frontier::at(start, stored(&leaves)).unwrap();
        frontier.extend(slice(&leaves, start..end));
        assert_eq!(Some(frontier), Frontier::at(end, stored(&leaves)));
    }
}

#[test]
fn a_frontier_follows_the_tree() {
    let (leaves, mut frontier) = (leaves(130), Frontier::default());
    for size in 0..130 {
        assert_eq!(frontier.root(), root(slice(&leaves, 0..size)));
        assert_eq!(Frontier::at(size, stored(&leaves)).unwrap(), frontier);
        let mut bytes = borsh::to_vec(&frontier).unwrap();
        assert_eq!(borsh::from_slice::<Frontier>(&bytes).unwrap(), frontier);
        bytes[0] ^= 1;
        assert!(borsh::from_slice::<Frontier>(&bytes).is_err());
        for end in size..=130 {
            let mut longer = frontier.clone();
            let mut levels = longer.extend(slice(&leaves, size..end)).into_iter();
            assert_eq!(Frontier::at(end, stored(&leaves)).unwrap(), longer);
            for height in 1..9 {
                let node = |at: u64| root(slice(&leaves, at << height..(at + 1) << height));
                let completed = Vec::from_iter((size >> height..end >> height).map(node));
                assert_eq!(levels.next().unwrap_or_default(), completed, "from {size} to {end}");
            }
        }
        frontier.push(leaves[size as usize]);
    }
}

#[test]
fn a_range_proof_proves_its_own_leaves_and_no_others() {
    for size in 1..=21 {
        let leaves = leaves(size);
        let root = root(&leaves);
        for (start, end) in (0..size).flat_map(|start| (start + 1..=size).map(move |end| (start, end))) {
            let (part, proof) =
                (slice(&leaves, start..end), range_proof(start..end, size, stored(&leaves)).unwrap());
            for claimed in (0..=size).chain([u64::MAX]) {
                assert_eq!(verify_range(claimed, part, &proof, size, &root), claimed == start);
            }
            assert!(spoiled(&proof).iter().all(|proof| !verify_range(start, part, proof, size, &root)));
            assert!(spoiled(part).iter().all(|part| !verify_range(start, part, &proof, size, &root)));
        }
        assert!(!verify_range(0, &[], &[root], size, &root));
        assert!(!verify_range(u64::MAX - 1, &[root], &[root], u64::MAX, &root));
        assert_eq!(inclusion_path(size, size, stored(&leaves)), None);
    }
}

#[test]
fn a_range_proof_shows_the_root_of_all_before_it() {
    for size in 1..=40 {
        let leaves = leaves(size);
        for (start, end) in (0..size).flat_map(|start| (start + 1..=size).map(move |end| (start, end))) {
            let proof = range_proof(start..end, size, stored(&leaves)).unwrap();
            let shown = |root| prefix_root(start, slice(&leaves, start..end), &proof, size, &root);
            assert_eq!(shown(root(&leaves)), Some(root(slice(&leaves, 0..start))));
            assert_eq!(shown([7; 32]), None);
        }
    }
}

#[test]
fn a_consistency_proof_ties_a_tree_to_its_prefixes_alone() {
    let leaves = leaves(40);
    for (old_size, size) in (1..=40).flat_map(|size| (0..=size).map(move |old_size| (old_size, size))) {
        let (old, new) = (root(slice(&leaves, 0..old_size)), root(slice(&leaves, 0..size)));
        let proof = consistency_proof(old_size, size, stored(&leaves)).unwrap();
        assert!(verify_consistency(old_size, &old, &proof, size, &new));
        assert!(!verify_consistency(old_size, &[7; 32], &proof, size, &new));
        // The empty tree is a prefix of any tree.
        assert_eq!(verify_consistency(old_size, &old, &proof, size, &[7; 32]), old_size == 0);
        assert_eq!(verify_consistency(size, &new, &proof, old_size, &old), old_size == size);
        assert!(spoiled(&proof).iter().all(|proof| !verify_consistency(old_size, &old, proof, size, &new)));
    }
}
