//! The published test vectors, and seals that the nodes' own code makes.

use crate::{Memory, SETTINGS, proof, vote_keys};
use serde_json::Value;
use tidewatch_firmware::{
    Entry, Gauge, Measurement, Settings, SoftwareKeys, Spool, Unrecorded, Valley, Verifier,
};
use tidewatch_proof::{Head, Receipt, Roster, merkle};

fn published() -> (Roster, Value) {
    let roster = Roster::from_toml(include_str!("../../../../docs/vectors/roster.toml")).unwrap();
    (roster, serde_json::from_str(include_str!("../../../../docs/vectors/vectors.json")).unwrap())
}

fn verifies(roster: &Roster, receipt: &Receipt) -> bool {
    let valley = Valley { network: roster.params().network, epoch: 1, vote_keys: &vote_keys(roster) };
    let entry = Entry::parse(receipt.entry.bytes()).unwrap();
    Verifier::default().verify(&SoftwareKeys::new(valley, &[0; 32]), &entry, &proof(receipt)).is_some()
}

#[test]
fn the_first_reading_is_signed_as_published() {
    let (roster, vectors) = published();
    let bytes = |key: &str| hex::decode(vectors["signed"][0][key].as_str().unwrap()).unwrap();
    let valley = Valley { network: roster.params().network, epoch: 1, vote_keys: &[] };
    let keys = SoftwareKeys::new(valley, &bytes("seed").try_into().unwrap());
    let mut gauge = Gauge::new(Settings { sensor: 1, ..SETTINGS }, keys, Memory::default());
    let values =
        [(1, -3, 1250), (5, -1, -5)].map(|(kind, exponent, value)| Measurement { kind, exponent, value });
    assert_eq!(gauge.record(0, &[]), Err(Unrecorded::Count));
    assert_eq!(gauge.record(0, &[values[0]; 17]), Err(Unrecorded::Count));
    assert_eq!(gauge.record(1_800_000_000_000, &values), Ok(1));
    assert_eq!(gauge.spool().read(1).unwrap().bytes(), bytes("entry"));
    assert_eq!(gauge.record(0, &[values[0]; 16]), Ok(2));
}

#[test]
fn true_receipts_pass_and_false_ones_do_not() {
    let (roster, vectors) = published();
    let receipt = |value: &Value| serde_json::from_value::<Receipt>(value.clone()).unwrap();
    for true_one in vectors["receipts"].as_array().unwrap() {
        assert!(verifies(&roster, &receipt(true_one)), "{true_one}");
    }
    for false_one in vectors["false_receipts"].as_array().unwrap() {
        // A gauge asks only about its own entries, so it does not check sensors' signatures.
        let is_sealed = false_one["why"].as_str().unwrap().starts_with("a sealed entry");
        assert_eq!(verifies(&roster, &receipt(&false_one["receipt"])), is_sealed, "{}", false_one["why"]);
    }
}

#[test]
fn a_path_verifies_at_every_place_in_small_logs() {
    let valley = tidewatch_proof::Valley::new([1; 32], 4, 1).unwrap();
    let entries = Vec::from_iter((1..=9).map(|number| crate::reading(&valley, number, 0)));
    let leaves = Vec::from_iter(entries.iter().map(tidewatch_proof::Entry::leaf));
    let root =
        |range: std::ops::Range<u64>| Some(merkle::root(&leaves[range.start as usize..range.end as usize]));
    for size in 1..=9 {
        let seal = valley.seal(Head { round: 1, size, root: root(0..size).unwrap() });
        for (index, entry) in (0..size).zip(entries.clone()) {
            let path = merkle::inclusion_path(index, size, root).unwrap();
            assert!(
                verifies(&valley.roster, &Receipt { entry, index, path, seal: seal.clone() }),
                "{index} of {size}"
            );
        }
    }
}
