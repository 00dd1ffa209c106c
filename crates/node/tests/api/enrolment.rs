//! A node that may have missed a change of the roster, or any other entry.

use std::time::{Duration, Instant};

use coap_lite::ResponseType;
use tidewatch_client::api::{Outcome, Problem, Reason};
use tidewatch_proof::Entry;
use tidewatch_protocol::Phase;

use crate::coap::{Gauge, code};
use crate::read::cut_off;
use crate::rig::{Rig, decode, lines, submission, until};

/// Entries of a sensor that the roster lacks, and under a key that it lacks, for a new number and a logged one.
fn strange_entries(rig: &Rig) -> [Entry; 3] {
    rig.fill(1);
    [rig.reading(8, 1, 0), rig.sign(1, &rig.reading(0, 2, 0)), rig.sign(1, &rig.reading(0, 1, 0))]
}

#[test]
fn an_entry_is_refused_for_good_only_under_a_roster_that_is_shown_to_be_in_force() {
    let rig = Rig::serving();
    let (entries, mut gauge) = (strange_entries(&rig), Gauge::proved(&rig));
    for entry in entries.chunks(1) {
        assert_eq!(
            (rig.submit(entry, 0).0, code(&gauge.response("e", entry))),
            (422, ResponseType::Forbidden)
        );
    }
    cut_off(&rig);
    for entry in entries.chunks(1) {
        let (status, answer) = rig.submit(entry, 0);
        assert_eq!((status, &answer.outcomes[..]), (503, &[Outcome::refused(Reason::NotReady)][..]));
        let first = lines(rig.post("", "application/x-ndjson", &submission(entry))).next();
        assert_eq!(first.map(|it: tidewatch_client::api::Submitted| it.outcomes), Some(answer.outcomes));
        for path in ["", "e", "r", "w", "s", "l"] {
            assert_eq!(code(&gauge.response(path, entry)), ResponseType::ServiceUnavailable, "at /{path}");
        }
    }
}

#[test]
fn a_sensor_is_denied_only_under_a_roster_that_is_shown_to_be_in_force() {
    let rig = Rig::serving();
    let tails = [
        "",
        "/readings",
        "/state",
        "/history",
        "/entries",
        "/past-state?side=before&index=0",
        "/ahead?since_ms=0&to=0",
    ];
    let all_give = |expected| {
        for tail in tails {
            let (status, Problem { retry, .. }) = decode(rig.get(&format!("/v1/sensors/8{tail}")));
            assert_eq!((status, retry), expected, "{tail}");
        }
    };
    all_give((404, false));
    assert_eq!(rig.get("/v1/unsealed?sensors=0,8").status(), 404);
    cut_off(&rig);
    all_give((503, true));
    assert!(matches!(decode(rig.get_however_old("/v1/sensors/8")), (404, Problem { retry: true, .. })));
    assert_eq!(rig.get("/v1/unsealed?sensors=0,8").status(), 200);
    rig.script().status.phase = Phase::CatchingUp;
    until(|| rig.get_however_old("/v1/sensors/8").status() == 503);
    all_give((503, true));
}

#[test]
fn a_node_that_is_cut_off_gives_no_old_state_over_coap() {
    let rig = Rig::with_marks();
    let (mut gauge, paths) = (Gauge::proved(&rig), ["sensors/0/state", "marks/newest"]);
    assert_eq!(paths.map(|path| code(&gauge.response(path, &[]))), [ResponseType::Content; 2]);
    assert_eq!(code(&gauge.response("rosters/1/order", &[])), ResponseType::NotFound);
    cut_off(&rig);
    assert_eq!(code(&gauge.response("rosters/1/order", &[])), ResponseType::ServiceUnavailable);
    assert_eq!(paths.map(|path| code(&gauge.response(path, &[]))), [ResponseType::ServiceUnavailable; 2]);
}

/// How long these entries take with a `wait_ms` of 0, at a node that would wait half a minute for a nonce.
fn time_with_no_nonce(rig: &Rig, entries: &[Entry]) -> Duration {
    rig.script().proof_takes = None;
    rig.script().nonce_time = Duration::from_secs(30);
    // The node has taken that up once it has sealed another round.
    rig.fill(1);
    let began = Instant::now();
    assert_eq!(rig.submit(entries, 0).1.outcomes[0], Outcome::refused(Reason::NotReady));
    began.elapsed()
}

#[test]
fn a_true_entry_does_not_wait_for_a_doubtful_one() {
    let rig = Rig::serving();
    assert!(
        time_with_no_nonce(&rig, &[rig.reading(8, 1, 0), rig.reading(1, 1, 0)]) < Duration::from_secs(25)
    );
}

#[test]
fn a_request_with_only_doubtful_entries_is_answered_within_its_wait() {
    let rig = Rig::serving();
    assert!(
        time_with_no_nonce(&rig, &[rig.reading(8, 1, 0)]) < Duration::from_secs(25),
        "it waits for a round"
    );
}

#[test]
fn a_forgery_lets_a_valley_rest() {
    let rig = Rig::serving();
    let before = rig.script().nonces_seen;
    assert_eq!(rig.submit(&[rig.reading(8, 1, 0)], 0).0, 422);
    let after = rig.script().nonces_seen;
    assert_eq!(after, before, "it calls a round");
}

#[test]
fn a_wrong_key_is_refused_at_once_over_coap_though_the_nodes_links_are_slow() {
    let rig = Rig::serving();
    rig.script().round_trip = Duration::from_secs(1);
    let ([stranger, ..], mut gauge) = (strange_entries(&rig), Gauge::proved(&rig));
    rig.script().proof_takes = Some(Duration::from_secs(1));
    let mut codes = (0..5).map(|_| code(&gauge.response("e", std::slice::from_ref(&stranger))));
    assert!(codes.all(|it| it == ResponseType::Forbidden), "it is refused only for now");
}

#[test]
fn a_change_is_denied_only_under_a_roster_that_is_shown_to_be_in_force() {
    let (rig, path) = (Rig::serving(), "/v1/roster/changes/1");
    assert_eq!(rig.get(path).status(), 404);
    cut_off(&rig);
    assert_eq!(rig.get(path).status(), 503);
    assert_eq!(rig.get_however_old(path).status(), 404);
    rig.script().status.phase = Phase::CatchingUp;
    until(|| rig.get_however_old(path).status() == 503);
    assert_eq!(rig.get(path).status(), 503);
}
