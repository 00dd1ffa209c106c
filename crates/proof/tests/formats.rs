//! Makes the vectors in `docs/vectors`, and fails if they or `docs/formats.md` differ from the code.
//! `REWRITE=1 cargo test` writes them anew: a change there is a change to what others have built on.
#![cfg(test)]

use std::path::Path;
use std::{env, fs};

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use serde_json::{Value, json};
use sha2::{Digest, Sha512};
use tidewatch_proof::*;

/// Not of the form 3f+1, so that a verifier which takes 2f+1 for the quorum is caught.
const NODES: usize = 11;

struct Example {
    valley: Valley,
    params: Params,
    log: Vec<Entry>,
}

impl Example {
    fn new() -> Self {
        let valley = Valley::with([0; 32], NODES, 2, |file| {
            (file.name, file.pace_ms, file.protocol) = ("example".into(), 55, 1)
        })
        .unwrap();
        let mut example = Self { params: valley.roster.params(), valley, log: Vec::new() };
        let payloads = [
            reading(1, 1, &["level=1.250", "temperature=-0.5"]),
            reading(0, 1, &["rain=0.2"]),
            Payload::Gap(Gap { sensor: SensorId(1), from: 2, to: 300 }),
            reading(1, 301, &["kind200=-2147483648e127"; 16]),
            reading(0, 2, &["flow=12e2"]),
        ];
        example.log = payloads.iter().map(|payload| example.sign(payload)).collect();
        // The first is off by a point of order 8; the second is a point of order 2, wrongly encoded.
        let odd_r = (EdwardsPoint::mul_base(&Scalar::ONE) + EIGHT_TORSION[1]).compress().0;
        let small_r = std::array::from_fn(|at| if at == 0 { 0xec } else { 0xff });
        example.log.push(example.sign_oddly(&reading(0, 3, &["level=2"]), Scalar::ONE, odd_r));
        example.log.push(example.sign_oddly(&reading(0, 4, &["level=3"]), Scalar::ZERO, small_r));
        example
    }

    fn sign(&self, payload: &Payload) -> Entry {
        let sensor = Entry::new(payload, [0; 64]).unwrap().sensor();
        self.valley.sensors[sensor.index()].sign(&self.params.network, payload).unwrap()
    }

    /// Spelled out here as the document has it, and not taken from the crate.
    fn message(&self, entry: &Entry) -> Vec<u8> {
        [b"\x11tidewatch/1/entry", &self.params.network[..], entry.payload_bytes()].concat()
    }

    /// A signature by sensor 0 that ZIP-215 accepts and most libraries do not.
    fn sign_oddly(&self, payload: &Payload, nonce: Scalar, r: [u8; 32]) -> Entry {
        let key = ed25519_dalek::SigningKey::from_bytes(&self.valley.sensors[0].seed());
        let hashed = [&r[..], key.verifying_key().as_bytes(), &self.message(&self.sign(payload))].concat();
        let s = nonce + Scalar::from_bytes_mod_order_wide(&Sha512::digest(hashed).into()) * key.to_scalar();
        Entry::new(payload, [r, s.to_bytes()].concat().try_into().unwrap()).unwrap()
    }

    fn seal(&self, head: Head, ids: &[u16]) -> Seal {
        let vote = |id: &u16| self.valley.nodes[usize::from(*id)].sign_vote(&head.message(&self.params));
        let signature = VoteSignature::sum(&ids.iter().map(vote).collect::<Vec<_>>()).unwrap();
        Seal { head, signers: Signers::of(NODES, ids.iter().copied().map(NodeId)), signature }
    }

    /// The range proof of a stretch of a log, and that log's seal.
    fn prove(&self, log: &[Entry], from: u64, to: u64) -> (Vec<Hash>, Seal) {
        let leaves: Vec<_> = log.iter().map(Entry::leaf).collect();
        let head = Head { round: 42, size: leaves.len() as u64, root: merkle::root(&leaves) };
        let subtree = |range: std::ops::Range<u64>| {
            Some(merkle::root(&leaves[range.start as usize..range.end as usize]))
        };
        (
            merkle::range_proof(from..to, head.size, subtree).unwrap(),
            self.seal(head, &[0, 1, 2, 4, 5, 7, 8, 10]),
        )
    }

    fn receipt(&self, log: &[Entry], index: u64) -> Receipt {
        let (path, seal) = self.prove(log, index, index + 1);
        Receipt { entry: log[index as usize].clone(), index, path, seal }
    }

    fn false_receipts(&self) -> Vec<(&'static str, Receipt)> {
        let sound = self.receipt(&self.log, 0);
        let (head, signature) = (sound.seal.head, sound.seal.signature);
        let resealed = |seal| Receipt { seal, ..sound.clone() };
        let naming = |nodes, extra| {
            let signers = Signers::of(nodes, sound.seal.signers.iter().chain(extra));
            resealed(Seal { head, signers, signature })
        };
        let infinity = VoteSignature(std::array::from_fn(|at| if at == 0 { 0xc0 } else { 0 }));
        let forged = |payload| self.receipt(&[Entry::new(&payload, self.log[0].signature()).unwrap()], 0);
        vec![
            ("another index", Receipt { index: 1, ..sound.clone() }),
            ("an index past the end", Receipt { index: 8, ..sound.clone() }),
            ("another entry", Receipt { entry: self.log[1].clone(), ..sound.clone() }),
            (
                "a path that is too long",
                Receipt { path: [&sound.path[..], &[head.root]].concat(), ..sound.clone() },
            ),
            ("a path that is too short", Receipt { path: sound.path[..2].into(), ..sound.clone() }),
            ("2f+1 signers, which is one too few", resealed(self.seal(head, &[0, 1, 2, 3, 4, 5, 6]))),
            ("a signer who did not vote", naming(NODES, Some(NodeId(3)))),
            ("a signer past the roster's end", naming(16, Some(NodeId(11)))),
            ("a bitmap that is too long", naming(17, None)),
            ("another round", resealed(Seal { head: Head { round: 43, ..head }, ..sound.seal.clone() })),
            ("the point at infinity", resealed(Seal { signature: infinity, ..sound.seal.clone() })),
            ("a sealed entry with a false signature", forged(reading(1, 1, &["level=9"]))),
            ("a sealed entry of an unknown sensor", forged(reading(2, 1, &["level=9"]))),
        ]
    }

    fn malformed_entries(&self) -> Vec<(&'static str, Vec<u8>)> {
        let with = |index: usize, at: usize, value: u8| {
            let mut bytes = self.log[index].bytes().to_vec();
            bytes[at] = value;
            bytes
        };
        vec![
            ("an unknown tag", with(0, 0, 3)),
            ("number 0", with(0, 5, 0)),
            ("a number over 2^63 - 1", with(0, 12, 0x80)),
            ("cut short", with(0, 21, 3)),
            ("bytes after the signature", with(0, 21, 1)),
            ("no measurements", with(1, 21, 0)[..86].into()),
            ("17 measurements", [with(3, 21, 17), vec![0; 6]].concat()),
            ("a gap that runs backwards", with(2, 6, 2)),
            ("a gap that is too long", with(2, 15, 0x10)),
        ]
    }

    fn vectors(&self) -> Value {
        let signed = self.log[..5].iter().map(|entry| {
            json!({
                "seed": hex::encode(self.valley.sensors[entry.sensor().index()].seed()),
                "payload": entry.payloads().next(),
                "message": hex::encode(self.message(entry)),
                "entry": entry,
                "leaf": hex::encode(entry.leaf()),
            })
        });
        let receipts = (0..7).map(|index| self.receipt(&self.log, index));
        let pages = [(0, 7), (1, 6), (2, 4), (3, 5)].map(|(from, to)| {
            let (proof, seal) = self.prove(&self.log, from, to);
            let proof: Vec<_> = proof.iter().map(hex::encode).collect();
            json!({ "from": from, "entries": self.log[from as usize..to as usize], "proof": proof, "seal": seal })
        });
        let malformed = self
            .malformed_entries()
            .into_iter()
            .map(|(why, bytes)| json!({ "why": why, "entry": hex::encode(bytes) }));
        let false_receipts =
            self.false_receipts().into_iter().map(|(why, receipt)| json!({ "why": why, "receipt": receipt }));
        json!({
            "network": hex::encode(self.params.network),
            "quorum": self.params.quorum(),
            "seal_message": hex::encode(self.receipt(&self.log, 0).seal.head.message(&self.params)),
            "signed": signed.collect::<Value>(),
            "malformed": malformed.collect::<Value>(),
            "receipts": receipts.collect::<Vec<_>>(),
            "false_receipts": false_receipts.collect::<Value>(),
            "pages": pages,
        })
    }
}

fn reading(sensor: u32, number: u64, measurements: &[&str]) -> Payload {
    let measurements = measurements.iter().map(|text| text.parse().unwrap()).collect();
    Payload::Reading(Reading { sensor: SensorId(sensor), number, time_ms: 1_800_000_000_000, measurements })
}

fn docs() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs"))
}

#[test]
fn the_vectors_are_what_the_code_makes() {
    let example = Example::new();
    let (path, vectors) = (docs().join("vectors/vectors.json"), example.vectors());
    let roster_path = docs().join("vectors/roster.toml");
    if env::var_os("REWRITE").is_some() {
        fs::write(&path, format!("{vectors:#}\n")).unwrap();
        fs::write(&roster_path, example.valley.roster.to_toml()).unwrap();
    }
    assert_eq!(serde_json::from_slice::<Value>(&fs::read(path).unwrap()).unwrap(), vectors);
    assert_eq!(Roster::load(&roster_path).unwrap().file(), example.valley.roster.file());
}

#[test]
fn the_code_gives_each_vector_its_verdict() {
    let example = Example::new();
    let roster = &example.valley.roster;
    assert!(roster.check_entries(&example.log));
    for index in 0..7 {
        assert_eq!(example.receipt(&example.log, index).verify(roster), Ok(()));
    }
    for (why, receipt) in example.false_receipts() {
        assert!(receipt.verify(roster).is_err(), "{why}");
    }
    for (why, bytes) in example.malformed_entries() {
        assert!(Entry::parse(&bytes).is_err(), "{why}");
    }
}

#[test]
fn the_document_quotes_the_vectors() {
    let example = Example::new();
    let known = example.vectors().to_string() + &example.valley.roster.to_toml();
    let document = fs::read_to_string(docs().join("formats.md")).unwrap();
    let quoted: Vec<_> =
        document.split(|c: char| !c.is_ascii_hexdigit()).filter(|hex| hex.len() >= 8).collect();
    assert!(quoted.len() >= 15);
    for hex in quoted {
        assert!(known.contains(hex), "{hex} is not in the vectors");
    }
}
