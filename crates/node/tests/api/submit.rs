use std::collections::BTreeSet;
use std::sync::{Arc, Barrier};
use std::thread;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use tidewatch_client::api::{BODY_BYTES_MAX, LINES, Outcome, Problem, Reason, Submitted};
use tidewatch_client::{Client, Http, Request, SealCache, Submitter, Transport};
use tidewatch_proof::{Entry, Gap, NodeId, Payload, Receipt, SensorId};
use tidewatch_protocol::Refusal;

use crate::rig::{Rig, decode, lines, submission, until};

const LONG: u32 = 30_000;

/// The receipts in an answer, each of them verified: for what was saved, or for what holds the number.
fn receipts(rig: &Rig, answer: &Submitted) -> Vec<Receipt> {
    let inclusions = answer.outcomes.iter().filter_map(|outcome| match outcome {
        Outcome::Saved(inclusion) | Outcome::Refused { logged: Some(inclusion), .. } => {
            Some(inclusion.clone())
        }
        _ => None,
    });
    let receipts = inclusions.map(|inclusion| inclusion.with_seal(answer.seal.clone().unwrap()));
    receipts.inspect(|receipt| receipt.verify(&rig.valley.roster).unwrap()).collect()
}

fn forged(entry: &Entry) -> Entry {
    Entry::new(&entry.payloads().next().unwrap(), [1; 64]).unwrap()
}

#[test]
fn a_run_is_saved_under_one_seal() {
    let rig = Rig::serving();
    let run: Vec<_> = (1..=64).map(|number| rig.reading(1, number, 5)).collect();
    let (code, answer) = rig.submit(&run, LONG);
    assert_eq!(code, 200);
    assert_eq!(receipts(&rig, &answer).into_iter().map(|receipt| receipt.entry).collect::<Vec<_>>(), run);
    assert_eq!(rig.status().waits.unwrap().count, 64);
}

#[test]
fn without_a_seal_an_entry_is_only_ever_waiting() {
    let rig = Rig::serving();
    rig.script().sealing = false;
    let entry = [rig.reading(0, 1, 5)];
    let waiting = Submitted::new(vec![Outcome::Waiting], None);
    assert_eq!(rig.submit(&entry, 0), (202, waiting.clone()));
    assert_eq!(rig.submit(&entry, 100), (202, waiting.clone()));

    let mut answers = lines::<Submitted>(rig.post("?wait_ms=30000", LINES, &submission(&entry)));
    assert_eq!(answers.next(), Some(Submitted { lag_ms: Some(250), ..waiting }));
    rig.script().sealing = true;
    assert_eq!(receipts(&rig, &answers.next().unwrap())[0].entry, entry[0]);
    assert_eq!(answers.next(), None);
}

#[tokio::test]
async fn the_nodes_lag_can_be_had_alone() {
    let rig = Rig::serving();
    let answer: Submitted =
        Http::new(rig.valley.roster.clone().into()).get(NodeId(0), "/v1/lag").await.unwrap();
    assert_eq!(answer, Submitted { lag_ms: Some(250), ..Submitted::new(Vec::new(), None) });
}

/// A forgery is called `overloaded` only if its signature was not looked at.
#[test]
fn entries_beyond_a_share_are_refused_unchecked_and_forgeries_use_none_of_it() {
    let rig = Rig::serving();
    rig.script().share = Some(2);
    rig.submit(&[rig.reading(0, 1, 5)], LONG);
    rig.script().sealing = false;
    let run = [2, 3, 4].map(|number| rig.reading(0, number, 5));
    let [false_one, excess] = [Reason::BadSignature, Reason::Overloaded].map(Outcome::refused);
    let (_, answer) = rig.submit(&run.each_ref().map(forged), 0);
    assert_eq!(answer.outcomes, [false_one.clone(), false_one, excess.clone()]);
    let (code, answer) = rig.submit(&run, 0);
    assert_eq!(answer.outcomes, [Outcome::Waiting, Outcome::Waiting, excess]);
    assert_eq!((code, answer.share, answer.retry_after_ms), (503, Some(2), Some(1000)));
}

#[test]
fn what_follows_an_entry_that_the_engine_had_no_room_for_is_refused_unchecked() {
    let rig = Rig::serving();
    rig.script().refusal = Some(Refusal::Overloaded);
    let [before, refused, after] = [1, 2, 3].map(|number| rig.reading(0, number, 5));
    let expected = [Reason::BadSignature, Reason::Overloaded].map(Outcome::refused);
    // The refusal stands for only a moment.
    until(|| {
        rig.submit(std::slice::from_ref(&refused), 0);
        rig.submit(&[forged(&before), forged(&after)], 0).1.outcomes == expected
    });
}

#[test]
fn a_binary_batch_of_many_gauges_gets_their_receipts_and_a_forgery_spoils_only_itself() {
    let rig = Rig::serving();
    let mut batch =
        Vec::from_iter((1..=150).flat_map(|number| [0, 1].map(|sensor| rig.reading(sensor, number, 5))));
    batch.push(forged(&rig.reading(0, 151, 5)));
    let request = Request::new(NodeId(0), batch.clone(), Duration::from_secs(30));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let answers: Vec<_> =
        runtime.block_on(Http::new(rig.valley.roster.clone().into()).submit(request).collect());
    let saved = answers.iter().flat_map(|answer| receipts(&rig, answer)).map(|receipt| receipt.entry);
    assert_eq!(BTreeSet::from_iter(saved), BTreeSet::from_iter(batch[..300].iter().cloned()));
    assert_eq!(answers[0].outcomes[300], Outcome::refused(Reason::BadSignature));
}

#[test]
fn while_the_log_is_slow_a_copy_is_held_until_it_is_overdue_and_a_forged_one_is_refused_at_once() {
    let rig = Rig::serving();
    rig.script().lag = Duration::from_secs(60);
    rig.submit(&[rig.reading(1, 1, 5)], LONG);
    let copy = |age_ms: u32, entry: Entry| {
        lines::<Submitted>(rig.post(&format!("?wait_ms=30000&age_ms={age_ms}"), LINES, &submission(&[entry])))
    };
    let (entry, false_one) = (rig.reading(0, 1, 5), [Outcome::refused(Reason::BadSignature)]);
    assert_eq!(copy(90_000, forged(&entry)).next().unwrap().outcomes, false_one);
    assert_eq!(copy(1_000, forged(&entry)).next().unwrap().outcomes, false_one);
    let mut held = copy(1_000, rig.reading(1, 2, 5));
    assert_eq!(held.next().unwrap().outcomes, [Outcome::Waiting]);

    rig.script().lag = Duration::from_millis(250);
    rig.status();
    // Only a copy that has been held says that it is taken up.
    assert_eq!(held.next().unwrap().lag_ms, Some(250));
    assert_eq!(receipts(&rig, &held.last().unwrap())[0].entry.number(), 2);
}

/// The gauge would delete its reading, and after a power cut the node would follow a log without it.
#[test]
fn an_entry_has_no_receipt_until_its_seal_is_synced() {
    let rig = Rig::serving();
    let run = [rig.reading(0, 1, 5)];
    rig.script().kept_size = Some(0);
    rig.script().waiting.push(run[0].clone());
    until(|| rig.script().status.log_size > 0);
    assert_eq!(rig.submit(&run, 0).1.outcomes, [Outcome::refused(Reason::Overloaded)]);
    rig.script().kept_size = None;
    assert_eq!(receipts(&rig, &rig.submit(&run, LONG).1)[0].entry, run[0]);
}

/// On a sound disk too, a seal can come too late in a wait to be synced within it.
#[test]
fn a_new_entry_whose_seal_is_not_synced_within_the_wait_is_not_refused() {
    let rig = Rig::serving();
    rig.script().kept_size = Some(0);
    assert_eq!(rig.submit(&[rig.reading(0, 1, 5)], 5000).1.outcomes, [Outcome::Waiting]);
}

#[test]
#[should_panic(expected = "the first line waited for the sync")]
fn known_issue_a_first_line_comes_at_once_though_a_seal_is_not_synced() {
    let rig = Rig::serving();
    rig.script().kept_size = Some(0);
    let (body, began) = (submission(&rig.fill(1)), Instant::now());
    lines::<Submitted>(rig.post("?wait_ms=3000", LINES, &body)).next().unwrap();
    assert!(began.elapsed() < Duration::from_secs(2), "the first line waited for the sync");
}

#[test]
fn each_receipt_of_a_run_is_in_one_line_only() {
    let rig = Rig::serving();
    let run = [rig.reading(0, 1, 5), rig.reading(0, 2, 5)];
    rig.submit(&run[..1], LONG);
    rig.script().sealing = false;
    let mut answers = lines::<Submitted>(rig.post("?wait_ms=30000", LINES, &submission(&run)));
    assert!(matches!(answers.next().unwrap().outcomes[..], [Outcome::Saved(_), Outcome::Waiting]));
    rig.script().sealing = true;
    assert!(matches!(answers.next().unwrap().outcomes[..], [Outcome::Told, Outcome::Saved(_)]));
}

#[test]
fn the_proof_that_a_number_is_taken_is_in_one_line_only() {
    let rig = Rig::serving();
    rig.submit(&[rig.reading(0, 1, 5)], LONG);
    rig.script().sealing = false;
    let run = [rig.reading(0, 1, 6), rig.reading(0, 2, 6)];
    let mut answers = lines::<Submitted>(rig.post("?wait_ms=30000", LINES, &submission(&run)));
    let first = answers.next().unwrap();
    assert!(matches!(first.outcomes[..], [Outcome::Refused { logged: Some(_), .. }, Outcome::Waiting]));
    rig.script().sealing = true;
    assert!(matches!(answers.next().unwrap().outcomes[..], [Outcome::Told, Outcome::Saved(_)]));
}

#[test]
fn an_entry_from_long_ago_still_gets_its_receipt() {
    let rig = Rig::serving();
    let entries = rig.fill(20_000);
    rig.script().refusal = Some(Refusal::Overloaded);
    let (code, answer) = rig.submit(&[entries[2].clone(), entries[19_999].clone()], 0);
    assert_eq!(code, 200);
    assert_eq!(receipts(&rig, &answer).iter().map(|receipt| receipt.index).collect::<Vec<_>>(), [2, 19_999]);
}

/// Held to the end of the wait, they came too late for a client that gives a busy node little more than that.
#[test]
fn receipts_do_not_wait_long_for_the_rest_of_their_run() {
    let rig = Rig::serving();
    let run = [rig.fill(1).remove(0), rig.reading(0, 2, 5)];
    rig.script().sealing = false;
    let (wait_ms, asked) = (12_000, Instant::now());
    let (code, answer) = rig.submit(&run, wait_ms);
    assert!(asked.elapsed().as_millis() < wait_ms.into());
    assert_eq!((code, &receipts(&rig, &answer)[0].entry), (202, &run[0]));
}

#[test]
fn a_submission_is_answered_though_the_protocol_is_held_up() {
    let rig = Rig::serving();
    let run = [rig.fill(1).remove(0), rig.reading(0, 2, 5)];
    let _engine_waits_for_this = rig.script();
    let (_, answer) = rig.submit(&run, 0);
    assert_eq!(receipts(&rig, &answer)[0].entry, run[0]);
    assert_eq!(answer.outcomes[1], Outcome::refused(Reason::Overloaded));
}

/// After an outage, every gauge behind a gateway asks at once for receipts that have left the node's memory.
#[test]
fn a_crowd_that_asks_for_old_receipts_gets_them_all() {
    let rig = &Rig::serving();
    let entries = rig.fill(24_000);
    let (gauges, start) = (100, &Barrier::new(100));
    thread::scope(|scope| {
        for gauge in 0..gauges {
            let run = Vec::from_iter(entries.iter().skip(gauge).step_by(gauges).take(64).cloned());
            scope.spawn(move || {
                start.wait();
                let (code, answer) = rig.submit(&run, 0);
                let Some(Outcome::Saved(last)) = answer.outcomes.last() else { panic!("{code} {answer:?}") };
                assert_eq!((code, last.index), (200, run[63].number() - 1));
                last.clone().with_seal(answer.seal.unwrap()).verify(&rig.valley.roster).unwrap();
            });
        }
    });
}

#[test]
fn a_second_payload_is_refused_with_proof_of_the_first() {
    let rig = Rig::serving();
    rig.script().sealing = false;
    let (first, second) = ([rig.reading(2, 1, 5)], [rig.reading(2, 1, 6)]);
    rig.submit(&first, 0);
    let mut while_both_wait = lines::<Submitted>(rig.post("?wait_ms=30000", LINES, &submission(&second)));
    assert!(while_both_wait.next().unwrap().is_waiting());
    rig.script().sealing = true;

    for answer in [while_both_wait.next().unwrap(), rig.submit(&second, LONG).1] {
        assert!(matches!(
            answer.outcomes[0],
            Outcome::Refused { reason: Reason::NumberTaken, retry: false, .. }
        ));
        assert_eq!(receipts(&rig, &answer)[0].entry, first[0]);
    }
    assert_eq!(rig.status().protocol.equivocating_sensors, [SensorId(2)]);
}

#[test]
fn a_number_given_up_by_a_gap_is_taken() {
    let rig = Rig::serving();
    let gap = rig.sign(1, &Payload::Gap(Gap { sensor: SensorId(1), from: 1, to: 9 }));
    assert_eq!(rig.submit(std::slice::from_ref(&gap), LONG).0, 200);
    let (code, answer) = rig.submit(&[rig.reading(1, 4, 0)], LONG);
    assert_eq!((code, &receipts(&rig, &answer)[0].entry), (422, &gap));
    assert_eq!(rig.status().protocol.equivocating_sensors, []);
}

#[test]
fn a_pack_whose_first_number_is_taken_is_refused_and_only_other_values_accuse_its_sensor() {
    let rig = Rig::serving();
    let logged = rig.pack(1..=9, 7);
    assert_eq!(rig.submit(std::slice::from_ref(&logged), LONG).0, 200);
    for (entry, accused) in [(rig.pack(5..=20, 7), 0), (rig.reading(0, 4, 7), 0), (rig.pack(9..=20, 8), 1)] {
        let (code, answer) = rig.submit(&[entry], LONG);
        assert_eq!((code, &receipts(&rig, &answer)[0].entry), (422, &logged));
        assert_eq!(rig.status().protocol.equivocating_sensors.len(), accused);
    }
}

#[test]
fn a_forgery_is_refused_and_frames_nobody() {
    let rig = Rig::serving();
    let logged = rig.fill(1).remove(0);
    let forgeries = [forged(&logged), forged(&rig.reading(0, 1, 99)), forged(&rig.reading(0, 2, 0))];
    let (code, answer) = rig.submit(&forgeries, LONG);
    assert_eq!((code, answer.outcomes), (422, vec![Outcome::refused(Reason::BadSignature); 3]));
    assert_eq!(
        rig.submit(&[rig.reading(3, 1, 0)], LONG).1.outcomes,
        [Outcome::refused(Reason::UnknownSensor)]
    );
    assert_eq!((rig.status().protocol.equivocating_sensors, rig.status().status.log_size), (vec![], 1));
}

#[test]
fn a_refusal_that_may_pass_says_when_to_retry() {
    let rig = Rig::serving();
    rig.script().refusal = Some(Refusal::Overloaded);
    let response = rig.post("", "*/*", &submission(&[rig.reading(0, 1, 0)]));
    assert_eq!(response.headers()["retry-after"], "1");
    let outcomes = vec![Outcome::refused(Reason::Overloaded)];
    assert_eq!(
        decode(response),
        (503, Submitted { retry_after_ms: Some(1000), ..Submitted::new(outcomes, None) })
    );
}

#[test]
fn a_malformed_request_is_told_what_is_wrong() {
    let rig = Rig::serving();
    let good = submission(&[rig.reading(0, 1, 0)]);
    for (query, body, code, words) in [
        ("", "", 400, "EOF"),
        ("", "{\"entries\": []}", 400, "1 to 64 entries"),
        ("", &submission(&vec![rig.reading(0, 1, 0); 65]), 400, "1 to 64 entries"),
        ("", "{\"entries\": [\"0100\"]}", 400, "cut short"),
        ("", &" ".repeat(BODY_BYTES_MAX + 1), 413, "at most"),
        ("?wait_ms=soon", &good, 400, "wait_ms"),
    ] {
        let (got, problem) = decode::<Problem>(rig.post(query, "*/*", body));
        assert!(got == code && problem.error.contains(words) && !problem.retry, "{got} {problem:?}");
    }
    assert_eq!(rig.status().status.log_size, 0);
}

#[tokio::test]
async fn the_client_library_gets_its_receipts_over_http_2() {
    let rig = Rig::serving();
    let roster = Arc::new(rig.valley.roster.clone());
    let submitter = Submitter::new(&roster.params(), NodeId(0), 1);
    let client =
        Client::spawn(submitter, Arc::new(Http::new(roster.clone())), Arc::new(SealCache::new(roster)));
    let pending: Vec<_> = (1..=200).map(|number| client.submit(rig.reading(0, number, 0))).collect();
    for (pending, index) in pending.into_iter().zip(0..) {
        assert_eq!(pending.await.unwrap().index, index);
    }
    until(|| rig.status().status.log_size == 200);
}
