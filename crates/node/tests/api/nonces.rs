//! Clients' nonces, over HTTP.

use std::thread;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tidewatch_client::api::SensorLast;
use tidewatch_client::{Http, SealCache};
use tidewatch_proof::{FreshProof, NodeId, SensorId};

use crate::read::cut_off;
use crate::rig::{PATIENCE, Rig, decode, until};

fn path(nonce: [u8; 32]) -> String {
    format!("/v1/nonces/{}", hex::encode(nonce))
}

#[test]
fn a_nonce_comes_back_under_a_seal_that_covers_all_that_was_saved() {
    let rig = Rig::with_marks();
    rig.fill(3);
    let (code, proof) = decode::<FreshProof>(rig.get(&path([5; 32])));
    assert!(code == 200 && proof.mark.index >= 3);
    assert_eq!([5, 6].map(|byte| proof.verify(&[byte; 32], &rig.valley.roster).is_ok()), [true, false]);
}

/// Liars can complete a seal by themselves, and give receipts under it, while this node still shows an older one.
#[test]
fn a_last_number_with_a_nonce_waits_for_its_round_even_if_old_answers_are_taken() {
    let rig = Rig::with_marks();
    rig.fill(1);
    cut_off(&rig);
    rig.script().waiting.push(rig.reading(0, 2, 0));
    let ask = |sensor| rig.get_however_old(&format!("/v1/sensors/{sensor}?nonce={}", hex::encode([5; 32])));
    let answers = thread::scope(|scope| {
        let answers = [0, 1].map(|sensor| scope.spawn(move || decode::<SensorLast>(ask(sensor)).1));
        until(|| rig.script().reminders > 0);
        let mut script = rig.script();
        (script.sealing, script.proof_takes) = (true, Some(Duration::ZERO));
        drop(script);
        answers.map(|answer| answer.join().unwrap())
    });
    let seals = SealCache::new(rig.valley.roster.clone().into());
    assert_eq!([answers[0].last, answers[1].last], [2, 0]);
    assert!(answers.iter().all(|answer| answer.is_last(answer.sensor, &[5; 32], &seals)));
    assert!(!answers[1].is_last(SensorId(0), &[5; 32], &seals), "another sensor's state passes");
    assert!(!SensorLast { receipt: None, ..answers[0].clone() }.is_last(SensorId(0), &[5; 32], &seals));
}

#[test]
fn a_crowd_of_nonces_is_twenty_a_second_to_the_protocol_and_each_gets_its_proof() {
    let rig = Rig::with_marks();
    rig.script().nonce_time = PATIENCE;
    let (before, began) = (rig.script().nonces_seen, Instant::now());
    let nonces = Vec::from_iter((0..3_000).map(|_| rand::random()));
    let proofs =
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let http = Http::at([rig.url("")]);
            join_all(nonces.iter().map(|nonce| http.prove(NodeId(0), nonce))).await
        });
    for (nonce, proof) in nonces.iter().zip(proofs) {
        proof.unwrap().verify_paths(nonce).unwrap();
    }
    let handed_in = rig.script().nonces_seen - before;
    assert!(handed_in as u128 <= 1 + began.elapsed().as_millis() / 50, "{handed_in}");
}

#[test]
fn a_node_that_has_stopped_serving_gives_out_no_proof() {
    let rig = Rig::with_marks();
    rig.script().proof_takes = None;
    let seen = rig.script().nonces_seen;
    std::thread::scope(|scope| {
        let asker = scope.spawn(|| rig.get(&format!("/v1/nonces/{}", "ab".repeat(32))).status());
        crate::rig::until(|| rig.script().nonces_seen > seen);
        rig.script().status.phase = tidewatch_protocol::Phase::CatchingUp;
        crate::rig::until(|| rig.get("/v1/lag").status() == 503);
        rig.script().proof_takes = Some(Default::default());
        assert_eq!(asker.join().unwrap(), 503);
    });
}
