//! Rosters that must be refused, and votes, seals and receipts that must not be believed.
#![cfg(test)]

use std::fs;

use tidewatch_proof::*;

const MESSAGE: &[u8] = b"a vote";

fn valley(nodes: usize) -> Valley {
    Valley::new([1; 32], nodes, 3).unwrap()
}

fn sum(valley: &Valley, signers: &Signers, message: &[u8]) -> Option<VoteSignature> {
    VoteSignature::sum(
        &signers.iter().map(|node| valley.nodes[node.index()].sign_vote(message)).collect::<Vec<_>>(),
    )
}

fn infinity<const N: usize>() -> [u8; N] {
    std::array::from_fn(|at| if at == 0 { 0xc0 } else { 0 })
}

#[test]
fn any_two_quorums_share_a_correct_node_and_the_correct_make_one() {
    let params = valley(4).roster.params();
    for nodes in Params::NODES_MIN..=Params::NODES_MAX {
        let params = Params { nodes, ..params };
        assert!(2 * params.quorum() - nodes > params.faults());
        assert!(params.quorum() <= nodes - params.faults());
    }
    assert_eq!(Params { nodes: 1000, ..params }.quorum(), 667);
    assert_eq!([4, 64, 1000, 4096].map(Params::default_pace_ms), [20, 80, 160, 160]);
}

#[test]
fn an_unsound_roster_is_refused_with_its_reason() {
    type Edit = fn(&mut RosterFile);
    let cases: [(Edit, &str); 11] = [
        (|file| file.nodes.truncate(3), "it has 3 nodes, and needs 4 to 4096"),
        (|file| file.lanes = 17, "it has 17 lanes"),
        (|file| file.pace_ms = 0, "it has 0 milliseconds"),
        (|file| file.name = "x".repeat(256), "it has 256 bytes in its name"),
        (|file| file.sensors[0].km = f64::NAN, "finite"),
        (
            |file| file.nodes[3].keys.vote_key = file.nodes[1].keys.vote_key,
            "node 3 has the same key as node 1",
        ),
        (|file| file.sensors[2].key.0 = file.nodes[0].keys.key, "sensor 2 has the same key as node 0"),
        (|file| file.sensors[1].key.0 = [0; 32], "the key of sensor 1 is not"),
        (|file| file.nodes[1].keys.key = [0; 32], "the key of node 1 is not"),
        (|file| file.nodes[2].keys.possession = file.nodes[1].keys.possession, "node 2 does not prove"),
        (
            |file| (file.nodes[0].keys.vote_key, file.nodes[0].keys.possession) = (infinity(), infinity()),
            "node 0 does not prove",
        ),
    ];
    let sound = valley(4).roster;
    assert_eq!(Roster::from_toml(&sound.to_toml()).unwrap().file(), sound.file());
    for (edit, reason) in cases {
        let mut file = sound.file().clone();
        edit(&mut file);
        let error = Roster::from_toml(&file.to_toml()).unwrap_err().to_string();
        assert!(error.contains(reason), "{error}");
    }
}

#[test]
fn a_memo_excuses_only_the_keys_that_were_checked() {
    let folder = tempfile::tempdir().unwrap();
    let (path, memo) = (folder.path().join("roster.toml"), folder.path().join("memo"));
    let mut file = valley(4).roster.file().clone();
    let load = |file: &RosterFile| {
        fs::write(&path, file.to_toml()).unwrap();
        Roster::load_remembering(&path, &memo)
    };
    assert_eq!(load(&file).unwrap().memo(), fs::read_to_string(&memo).unwrap());

    // A false proof for a key that was proven before goes unseen, which shows that the check is skipped.
    file.nodes[0].keys.possession = infinity();
    assert!(load(&file).is_ok() && Roster::load(&path).is_err());
    file.nodes[0].keys.vote_key = Valley::node_secret(&[2; 32], NodeId(0)).public().vote_key;
    assert!(load(&file).is_err() && load(&file).is_err());
}

#[test]
fn a_sum_of_votes_holds_for_exactly_its_signers() {
    let valley = valley(7);
    let set = |bits: u8| Signers::of(7, (0..7).filter(|node| bits >> node & 1 == 1).map(NodeId));
    for bits in 1..128 {
        let signature = sum(&valley, &set(bits), MESSAGE).unwrap();
        assert!(valley.roster.check_votes(&set(bits), MESSAGE, &signature));
        assert!(!valley.roster.check_votes(&set(bits), b"another", &signature));
        assert!(!valley.roster.check_votes(&set(bits ^ (1 << (bits % 7))), MESSAGE, &signature));
    }
    for signers in [set(0), set(127)] {
        assert!(!valley.roster.check_votes(&signers, MESSAGE, &VoteSignature(infinity())));
    }
    assert_eq!(VoteSignature::sum(&[]), None);
    assert_eq!(VoteSignature::sum(&[VoteSignature([0xff; 48])]), None);
}

/// A point of order 11, added to a vote, leaves the pairing as it was. Only the subgroup check
/// keeps a certificate from having many forms.
#[test]
fn a_vote_with_a_part_outside_the_subgroup_is_refused() {
    let valley = valley(4);
    let signers = Signers::of(4, [NodeId(0)]);
    let stray =
        "99b3e2c8c6bbf59d3c326b531fc1e639d29200c28624ac604f251a12908c9b7f735318617f625954cc71cdf03229b1ef";
    let stray = VoteSignature(hex::decode(stray).unwrap().try_into().unwrap());
    let sum = VoteSignature::sum(&[valley.nodes[0].sign_vote(MESSAGE), stray]).unwrap();
    assert!(!valley.roster.check_votes(&signers, MESSAGE, &sum));
}

#[test]
fn a_bitmap_fits_only_its_own_valley() {
    let signers = Signers::of(12, [0, 7, 8, 11].map(NodeId));
    assert_eq!(signers.bytes(), [0x81, 0x09]);
    assert_eq!(signers.iter().map(|node| node.0).collect::<Vec<_>>(), [0, 7, 8, 11]);
    assert_eq!((0..30).filter(|&nodes| signers.fits(nodes)).collect::<Vec<_>>(), [12, 13, 14, 15, 16]);
    assert_eq!(borsh::from_slice::<Signers>(&borsh::to_vec(&signers).unwrap()).unwrap(), signers);
    assert!(borsh::from_slice::<Signers>(&borsh::to_vec(&Signers::new(4097)).unwrap()).is_err());
}

#[test]
fn node_signatures_and_shared_secrets_belong_to_their_nodes() {
    let Valley { roster, nodes, .. } = valley(4);
    let signature = nodes[1].sign(MESSAGE);
    assert_eq!([0, 1, 4].map(|id| roster.check_node(NodeId(id), MESSAGE, &signature)), [false, true, false]);
    assert_eq!(nodes[0].shared_secret(&nodes[1].public()), nodes[1].shared_secret(&nodes[0].public()));
    assert_ne!(nodes[0].shared_secret(&nodes[1].public()), nodes[2].shared_secret(&nodes[1].public()));
}

#[test]
fn a_receipt_needs_a_quorum_a_path_and_the_sensors_signature() {
    let valley = valley(7);
    let params = valley.roster.params();
    let receipt = |sensor, signer: usize, network| {
        let gap = Payload::Gap(Gap { sensor: SensorId(sensor), from: 1, to: 1 });
        let entry = valley.sensors[signer].sign(network, &gap).unwrap();
        let head = Head { round: 9, size: 2, root: merkle::node_hash(&[5; 32], &entry.leaf()) };
        Receipt { entry, index: 1, path: vec![[5; 32]], seal: valley.seal(head) }
    };
    let sound = receipt(2, 2, &params.network);
    assert_eq!(sound.verify(&valley.roster), Ok(()));
    for forged in [receipt(2, 1, &params.network), receipt(3, 2, &params.network), receipt(2, 2, &[0; 32])] {
        assert_eq!(forged.verify(&valley.roster), Err(Error::ForgedEntry));
    }
    assert_eq!(Receipt { index: 0, ..sound.clone() }.verify(&valley.roster), Err(Error::NotIncluded));

    let head = sound.seal.head;
    let verify = |seal| Receipt { seal, ..sound.clone() }.verify(&valley.roster);
    let four = Signers::of(7, (0..4).map(NodeId));
    let signature = sum(&valley, &four, &head.message(&params)).unwrap();
    assert_eq!(
        verify(Seal { head, signers: four, signature }),
        Err(Error::NoQuorum { signers: 4, quorum: 5 })
    );
    let padded = Signers::of(8, [0, 1, 2, 3, 7].map(NodeId));
    assert_eq!(verify(Seal { head, signers: padded, signature }), Err(Error::ForeignSigners));
    assert_eq!(
        verify(Seal { head: Head { round: 10, ..head }, ..sound.seal.clone() }),
        Err(Error::ForgedSeal)
    );
    let later = Params { seated_in: 2, ..valley.roster.params() };
    assert!(!valley.roster.check_votes(&sound.seal.signers, &head.message(&later), &sound.seal.signature));
}
