//! CoAP has no login, so a private log tells each gauge of its own entries there, and strangers of none.

use coap_lite::ResponseType;
use tempfile::NamedTempFile;
use tidewatch_firmware::{SoftwareKeys, tag_for};
use tidewatch_node::Config;
use tidewatch_proof::Entry;

use crate::coap::{ECHO, Gauge, TAG_KEY, code};
use crate::rig::Rig;

pub(crate) fn private_rig() -> (Rig, NamedTempFile) {
    let tokens = NamedTempFile::new().unwrap();
    std::fs::write(&tokens, "0123456789abcdef0123456789abcdef\n").unwrap();
    (Rig::with_marks_and(Config { tokens: Some(tokens.path().into()), ..Config::default() }), tokens)
}

#[test]
fn a_copy_of_a_logged_entry_shows_a_stranger_no_later_one() {
    let (rig, _tokens) = private_rig();
    let (run, mut stranger) = ([rig.reading(0, 1, 5), rig.reading(0, 2, 6)], Gauge::proved(&rig));
    assert_eq!(rig.submit(&run, 30_000).0, 200);
    assert_eq!(code(&stranger.response("l", &run[..1])), ResponseType::Forbidden);
    assert_eq!(stranger.response("s", &run[..1]).payload[0], 2, "it gets the receipt, and not the state");
    for path in ["sensors/0/state", "marks/newest", "marks/after/0"] {
        assert_eq!(code(&stranger.response(path, &[])), ResponseType::Forbidden, "{path}");
    }
}

#[test]
fn a_gauge_learns_its_own_state_and_last_entry() {
    let (rig, _tokens) = private_rig();
    let (first, mut gauge) = ([rig.reading(0, 1, 5)], Gauge::proved(&rig));
    gauge.response("e", &first);
    assert_eq!(rig.submit(&[rig.reading(0, 2, 6)], 30_000).0, 200);
    // One port has brought a new entry. One has the last. One has lost its spool, and signs a number anew.
    for (mut gauge, entry) in [
        (gauge, first),
        (Gauge::proved(&rig), [rig.reading(0, 2, 6)]),
        (Gauge::proved(&rig), [rig.reading(0, 1, 9)]),
    ] {
        assert_eq!(gauge.response("s", &entry).payload[..2], [5, 2]);
        let (last, payload) = (rig.reading(0, 2, 6), gauge.response("l", &entry).payload);
        let start = if entry[0] == last { vec![2] } else { [&[3], last.bytes()].concat() };
        assert!(payload.starts_with(&start));
    }
}

#[test]
fn a_gauge_that_is_taken_for_a_stranger_gets_its_state_by_its_tag() {
    let (rig, _tokens) = private_rig();
    let (run, mut gauge) = ([rig.reading(0, 1, 5), rig.reading(0, 2, 6)], Gauge::proved(&rig));
    assert_eq!(rig.submit(&run, 30_000).0, 200);
    let answer = gauge.response("s", &run[..1]);
    let [key, echo] = [TAG_KEY, ECHO].map(|option| &answer.get_first_option(option).unwrap()[..]);
    let valley = tidewatch_firmware::Valley { network: [0; 32], epoch: 1, vote_keys: &[] };
    let keys = SoftwareKeys::new(valley, &rig.valley.sensors[0].seed());
    gauge.echo = tag_for(&keys, 0, key.try_into().unwrap(), echo.try_into().unwrap()).map(Vec::from);
    assert_eq!(gauge.response("s", &run[..1]).payload[..2], [5, 2]);
}

#[test]
fn a_forger_gets_one_answer_whatever_the_gauges_last_number() {
    let (rig, _tokens) = private_rig();
    assert_eq!(rig.submit(&[1, 2, 3].map(|number| rig.reading(0, number, 5)), 30_000).0, 200);
    for (path, connect) in
        ["r", "s", "l", "e"].into_iter().flat_map(|it| [(it, Gauge::new as fn(_) -> _), (it, Gauge::proved)])
    {
        let answers = [1, 3, 4, 9, 1 << 30].map(|number| {
            let forged = Entry::new(&rig.reading(0, number, 5).payloads().next().unwrap(), [0; 64]).unwrap();
            let answer = connect(&rig).response(path, &[forged]);
            (code(&answer), answer.get_first_option(TAG_KEY).is_some(), answer.payload)
        });
        assert!(answers.iter().all(|it| *it == answers[0]), "/{path}: {answers:?}");
    }
}
