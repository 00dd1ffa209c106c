//! Makes `docs/vectors/marks.json`, and fails if it differs from the code. `REWRITE=1 cargo test` writes it anew.
#![cfg(test)]

use std::ops::Range;
use std::{env, fs};

use serde_json::{Value, json};
use tidewatch_proof::*;

/// The valley of `docs/vectors/roster.toml`, with a log that began before there were marks.
struct Example {
    valley: Valley,
    log: Vec<Entry>,
}

impl Example {
    fn new() -> Self {
        let valley =
            Valley::with([0; 32], 11, 2, |file| (file.name, file.pace_ms) = ("example".into(), 55)).unwrap();
        let network = valley.roster.params().network;
        let sign = |sensor: usize, payload| valley.sensors[sensor].sign(&network, &payload).unwrap();
        let read = |sensor, number| {
            let measurements = vec![format!("level=1.{number}").parse().unwrap()];
            let reading =
                Reading { sensor: SensorId(sensor), number, time_ms: 1_800_000_000_000, measurements };
            sign(sensor as usize, Payload::Reading(reading))
        };
        let mark = |round, era, seconds, dated| {
            let time = LogTime::new(era, seconds).unwrap_or_default();
            Mark { round, time, dated, roster: network, ..Mark::default() }
        };
        let gap = sign(1, Payload::Gap(Gap { sensor: SensorId(1), from: 1, to: 9 }));
        let later_kind =
            Entry::parse(&[&[200], &mark(40, 0, 0, 0).to_entry().bytes()[1..]].concat()).unwrap();
        let rounds = [
            (vec![read(0, 2)], mark(30, 0, 0, 0)),
            (vec![read(0, 3), read(0, 4), gap], mark(33, 0, 1_800_000_005, 32)),
            (vec![], Mark { nonces: [0xab; 32], ..mark(34, 0, 1_800_000_005, 32) }),
            (vec![read(1, 10), later_kind], mark(40, 1, 1_799_999_000, 36)),
        ];
        let (mut log, mut state) = (vec![read(1, 1), read(0, 1)], LogState::default());
        state.extend(0, &log);
        for (mut entries, mark) in rounds {
            state.end_round(log.len() as u64, &mut entries, mark, &network);
            log.extend(entries);
        }
        Self { valley, log }
    }

    fn receipt(&self, index: usize) -> Receipt {
        let (leaves, entry) = (Vec::from_iter(self.log.iter().map(Entry::leaf)), self.log[index].clone());
        let head = Head { round: 42, size: leaves.len() as u64, root: merkle::root(&leaves) };
        let subtree =
            |range: Range<u64>| Some(merkle::root(&leaves[range.start as usize..range.end as usize]));
        let path = merkle::inclusion_path(index as u64, head.size, subtree).unwrap();
        Receipt { entry, index: index as u64, path, seal: self.valley.seal(head) }
    }

    fn state_proof(&self, sensor: u32, mark: usize) -> StateProof {
        let (mut state, sensor) = (LogState::default(), SensorId(sensor));
        state.extend(0, &self.log[..=mark]);
        let tree = state.sensors;
        StateProof { sensor, state: tree.get(sensor), path: tree.path(sensor), mark: self.receipt(mark) }
    }

    fn state_proofs(&self) -> Value {
        let proofs = [0, 1, 5].map(|sensor| self.state_proof(sensor, 12));
        assert!(proofs.iter().all(|proof| proof.verify(&self.valley.roster).is_ok()));
        json!(proofs)
    }

    fn false_state_proofs(&self) -> Value {
        let sound = self.state_proof(1, 12);
        let with = |state| StateProof { state, ..sound.clone() };
        let mut unsealed = sound.clone();
        unsealed.mark.seal.head.round += 1;
        let proofs = [
            ("another sensor", StateProof { sensor: SensorId(0), ..sound.clone() }),
            ("an id past the tree's end", StateProof { sensor: SensorId((1 << 20) + 1), ..sound.clone() }),
            ("another number", with(SensorState { last: 9, ..sound.state })),
            ("another chain", with(SensorState { payload_chain: sound.state.chain, ..sound.state })),
            ("no entries", with(SensorState::default())),
            (
                "a path of 21 hashes",
                StateProof { path: [&sound.path[..], &[[0; 32]; 20]].concat(), ..sound.clone() },
            ),
            ("a mark that is not the last entry under its seal", self.state_proof(1, 9)),
            ("a false seal", unsealed),
        ];
        Value::from_iter(proofs.map(|(why, proof)| {
            assert!(proof.verify(&self.valley.roster).is_err(), "{why}");
            json!({ "why": why, "proof": proof })
        }))
    }

    fn time_proof(&self, index: usize, mark: usize) -> TimeProof {
        TimeProof { receipt: self.receipt(index), mark: self.receipt(mark), later: None }
    }

    fn time_proofs(&self) -> Value {
        let times = [(0, 2, 0), (3, 4, 0), (5, 8, 1_800_000_005), (10, 12, (1 << 48) + 1_799_999_000)];
        Value::from_iter(times.map(|(index, mark, time)| {
            let proof = self.time_proof(index, mark);
            assert_eq!(proof.verify(&self.valley.roster), Ok(LogTime::from_bits(time)));
            json!({ "time": time, "proof": proof })
        }))
    }

    fn false_time_proofs(&self) -> Value {
        let mut unsealed = self.time_proof(5, 8);
        unsealed.mark.seal.head.round += 1;
        let proofs = [
            ("an earlier mark", self.time_proof(5, 4)),
            ("the first mark, which is earlier", self.time_proof(5, 2)),
            ("a later mark", self.time_proof(5, 9)),
            ("a reading in place of the mark", self.time_proof(5, 6)),
            ("a false seal on the mark", unsealed),
        ];
        Value::from_iter(proofs.map(|(why, proof)| {
            assert!(proof.verify(&self.valley.roster).is_err(), "{why}");
            json!({ "why": why, "proof": proof })
        }))
    }

    fn bounded_proof(&self, index: usize, mark: usize, later: usize) -> TimeProof {
        TimeProof { later: Some(self.receipt(later)), ..self.time_proof(index, mark) }
    }

    fn bounded_proofs(&self) -> Value {
        let times =
            [(0, 2, 8, 1_800_000_010), (3, 4, 9, 1_800_000_010), (5, 8, 12, (1 << 48) + 1_799_999_005)];
        Value::from_iter(times.map(|(index, mark, later, before)| {
            let proof = self.bounded_proof(index, mark, later);
            assert!(proof.verify(&self.valley.roster).is_ok());
            assert_eq!(proof.sealed_before(), LogTime::from_bits(before));
            json!({ "before": before, "proof": proof })
        }))
    }

    fn false_bounded_proofs(&self) -> Value {
        let mut unsealed = self.receipt(8);
        unsealed.seal.head.round += 1;
        let proofs = [
            ("a later mark that dates only earlier rounds", self.bounded_proof(5, 8, 9)),
            ("a reading in place of the later mark", self.bounded_proof(5, 8, 10)),
            ("a false seal on the later mark", TimeProof { later: Some(unsealed), ..self.time_proof(3, 4) }),
        ];
        Value::from_iter(proofs.map(|(why, proof)| {
            assert!(proof.verify(&self.valley.roster).is_err(), "{why}");
            json!({ "why": why, "proof": proof })
        }))
    }

    fn malformed(&self) -> Value {
        let order = Entry::new_order(1, &[1; 82]).unwrap();
        let with = |entry: &Entry, at: usize, value: u8| {
            let mut bytes = entry.bytes().to_vec();
            bytes[at] = value;
            bytes.resize(22 + usize::from(bytes[21]), 0);
            bytes
        };
        let entries = [
            ("a mark of another writer", with(&self.log[2], 3, 0)),
            ("a mark of round 0", with(&self.log[2], 5, 0)),
            ("a mark that is too short", with(&self.log[2], 21, 112)),
            ("a mark that is too long", with(&self.log[2], 21, 161)),
            ("an unknown kind below 128", with(&self.log[2], 0, 127)),
            ("a later kind that names a sensor", with(&self.log[11], 3, 0)),
            ("an order of another writer", with(&order, 1, 1)),
            ("an order that is too short", with(&order, 21, 62)),
            ("an order without its zeros", with(&order, 13, 1)),
        ];
        Value::from_iter(entries.map(|(why, bytes)| {
            assert!(Entry::parse(&bytes).is_err(), "{why}");
            json!({ "why": why, "entry": hex::encode(bytes) })
        }))
    }
}

#[test]
fn the_vectors_are_what_the_code_makes_and_each_gets_its_verdict() {
    let example = Example::new();
    let marks = example.log.iter().enumerate().filter_map(|(index, entry)| {
        let (mark, states) = (entry.mark()?, [0, 1].map(|sensor| example.state_proof(sensor, index).state));
        Some(json!({ "index": index, "mark": mark, "states": states }))
    });
    let vectors = json!({
        "log": example.log,
        "marks": marks.collect::<Value>(),
        "malformed": example.malformed(),
        "state_proofs": example.state_proofs(),
        "false_state_proofs": example.false_state_proofs(),
        "time_proofs": example.time_proofs(),
        "bounded_proofs": example.bounded_proofs(),
        "false_bounded_proofs": example.false_bounded_proofs(),
        "false_time_proofs": example.false_time_proofs(),
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors/marks.json");
    if env::var_os("REWRITE").is_some() {
        fs::write(path, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(serde_json::from_slice::<Value>(&fs::read(path).unwrap()).unwrap(), vectors);
}
