use std::time::Duration;

use tidewatch_client::api::{Consistency, Outcome, Page, Problem, Readings, Reason, SensorLast};
use tidewatch_proof::SensorId;
use tidewatch_proof::{Entry, Receipt, merkle};
use tidewatch_protocol::Phase;

use crate::rig::{PATIENCE, Rig, decode, lines, until};

fn check(rig: &Rig, page: &Page) {
    page.seal.verify(&rig.valley.roster).unwrap();
    let (leaves, head) = (page.entries.iter().map(Entry::leaf).collect::<Vec<_>>(), page.seal.head);
    assert!(
        leaves.is_empty() || merkle::verify_range(page.from, &leaves, &page.proof, head.size, &head.root)
    );
}

#[test]
fn any_stretch_of_the_log_comes_with_its_proof() {
    let rig = Rig::serving();
    let entries = rig.fill(10_000);
    for (query, expected) in [
        ("", 0..2048),
        ("?from=7&limit=5", 7..12),
        ("?from=9990&limit=4000000000", 9990..10_000),
        ("?from=3&limit=0", 0..0),
        ("?from=18446744073709551615", 0..0),
    ] {
        let (_, page) = decode::<Page>(rig.get(&format!("/v1/log{query}")));
        assert_eq!(page.entries, entries[expected], "{query}");
        check(&rig, &page);
    }
}

#[test]
fn a_follower_gets_every_entry_once_through_history_and_on() {
    let rig = Rig::serving();
    let mut expected = rig.fill(5_000).split_off(10);
    let mut pages = lines::<Page>(rig.get("/v1/follow?from=10"));
    let mut ahead = lines::<Page>(rig.get("/v1/follow?from=5001"));
    let later = [rig.reading(1, 1, 0), rig.reading(1, 2, 0)];
    rig.submit(&later, 0);
    expected.extend(later.clone());

    let mut seen = Vec::new();
    while seen.len() < expected.len() {
        let page = pages.next().unwrap();
        assert_eq!(page.from, 10 + seen.len() as u64);
        check(&rig, &page);
        seen.extend(page.entries);
    }
    assert_eq!(seen, expected);
    assert_eq!(ahead.find(|page| !page.entries.is_empty()).unwrap().entries, later[1..]);
    assert!(pages.next().unwrap().seal.head.round < pages.next().unwrap().seal.head.round);
}

#[test]
fn sensors_receipts_and_proofs_can_be_looked_up() {
    let rig = Rig::serving();
    let roster = &rig.valley.roster;
    let entries = rig.fill(9);

    let (_, last) = decode::<SensorLast>(rig.get("/v1/sensors/0"));
    assert_eq!((last.last, &last.receipt.unwrap().entry), (9, &entries[8]));
    let (_, silent) = decode::<SensorLast>(rig.get("/v1/sensors/1"));
    assert_eq!((silent.last, silent.receipt), (0, None));
    let indices =
        |path| decode::<Readings>(rig.get(path)).1.readings.iter().map(|r| r.index).collect::<Vec<_>>();
    assert_eq!(indices("/v1/sensors"), [8]);
    assert_eq!(indices("/v1/sensors/0/readings?limit=3"), [6, 7, 8]);

    let (_, receipt) = decode::<Receipt>(rig.get("/v1/receipts/4"));
    assert_eq!((receipt.verify(roster), &receipt.entry), (Ok(()), &entries[4]));
    let (_, Consistency { proof, seal, .. }) = decode(rig.get("/v1/consistency?from=3"));
    let old_root = merkle::root(&entries[..3].iter().map(Entry::leaf).collect::<Vec<_>>());
    assert!(merkle::verify_consistency(3, &old_root, &proof, 9, &seal.head.root));

    for (path, code) in [
        ("/v1/receipts/9", 404),
        ("/v1/receipts/-1", 400),
        ("/v1/sensors/3", 404),
        ("/v1/consistency?from=10", 404),
        ("/v1/consistency?from=5&to=4", 404),
        ("/v1/nonces/00", 400),
        ("/v1/sensors/0?nonce=00", 400),
        ("/v1/entries", 405),
        ("/v2", 404),
    ] {
        assert_eq!(decode::<Problem>(rig.get(path)).0, code, "{path}");
    }
}

#[test]
fn nothing_from_the_log_is_served_before_the_node_is_level() {
    let rig = Rig::serving();
    let entries = rig.fill(3);
    let fresh = format!("nonces/{}", hex::encode([0; 32]));
    let paths =
        ["log", "follow", "follow?from=0", "receipts/0", "sensors", "sensors/0", "sensors/0/readings"];
    for phase in [Phase::Asking, Phase::CatchingUp, Phase::Rejoining] {
        rig.script().status.phase = phase;
        until(|| rig.get("/v1/log").status() == 503);
        for path in paths.into_iter().chain(["consistency?from=1", &fresh]) {
            let response = rig.get(&format!("/v1/{path}"));
            assert_eq!(response.headers()["retry-after"], "1", "{path}");
            assert!(matches!(decode(response), (503, Problem { retry: true, .. })), "{path}");
        }
        assert_eq!(rig.submit(&entries[..1], 0).1.outcomes, [Outcome::refused(Reason::NotReady)]);

        rig.script().status.phase = Phase::Serving;
        until(|| rig.get("/v1/log").status() == 200);
    }
}

/// Stops the seals and the proofs of nonces. The log was current until this very moment.
pub(crate) fn cut_off(rig: &Rig) {
    let mut script = rig.script();
    (script.sealing, script.reminders, script.proof_takes) = (false, 0, None);
}

#[test]
fn a_node_whose_log_may_be_old_serves_what_is_proven_and_tells_of_no_end() {
    let rig = Rig::serving();
    let entries = rig.fill(3);
    assert!(!rig.get("/v1/log?from=3").headers().contains_key("tidewatch-may-be-old"));
    cut_off(&rig);
    assert!(rig.get("/v1/log").headers().contains_key("tidewatch-may-be-old"));
    for (path, code) in [
        ("/v1/sensors/0", 200),
        ("/v1/sensors/1", 200),
        ("/v1/sensors", 200),
        ("/v1/sensors/0/readings", 200),
        ("/v1/sensors/0/readings?before=5", 200),
        ("/v1/log?from=3", 200),
        ("/page/river.json", 200),
        ("/v1/gauges", 200),
        ("/v1/receipts/3", 404),
        ("/v1/consistency?from=4", 404),
        ("/v1/consistency?from=1&to=4", 404),
    ] {
        assert!(matches!(decode(rig.get(path)), (503, Problem { retry: true, .. })), "{path}");
        assert_eq!(rig.get_however_old(path).status(), code, "{path}");
    }
    for path in ["/v1/nonces/", "/v1/sensors/0?nonce="] {
        let answer = rig.get(&format!("{path}{}", hex::encode([1; 32])));
        assert!(matches!(decode(answer), (503, Problem { retry: true, .. })), "{path}");
    }
    for path in ["log?from=2", "follow", "receipts/2", "consistency?from=3", "sensors/0/readings?before=4"] {
        assert_eq!(rig.get(&format!("/v1/{path}")).status(), 200, "{path}");
    }
    assert_eq!([rig.submit(&entries, 0).0, rig.submit(&[rig.reading(0, 4, 0)], 0).0], [200, 202]);
}

/// The first page may have come from another node.
#[test]
fn a_node_whose_log_may_be_old_ends_no_history() {
    let (rig, path) = (Rig::with_marks(), "/v1/sensors/0/history?from=1");
    rig.fill(3);
    assert_eq!(rig.get(path).status(), 200);
    cut_off(&rig);
    assert_eq!([rig.get(path).status(), rig.get_however_old(path).status()], [503, 200]);
}

/// The gauge may have been given that key since.
#[test]
fn a_node_whose_roster_may_be_old_refuses_a_signed_question_only_for_now() {
    let rig = Rig::serving();
    let signature = rig.valley.sensors[1].sign_question(&rig.valley.roster.params().network, SensorId(0), 9);
    let path = format!("/v1/sensors/0?up_to=9&signature={}", hex::encode(signature));
    assert!(matches!(decode(rig.get(&path)), (403, Problem { retry: false, .. })));
    cut_off(&rig);
    for answer in [rig.get(&path), rig.get_however_old(&path)] {
        assert!(matches!(decode(answer), (503, Problem { retry: true, .. })));
    }
}

#[test]
fn a_node_answers_from_what_it_has_logged_while_the_client_waited() {
    let rig = Rig::serving();
    for number in 1..=2 {
        cut_off(&rig);
        std::thread::scope(|scope| {
            let last = scope.spawn(|| decode::<SensorLast>(rig.get("/v1/sensors/0")).1.last);
            until(|| rig.script().reminders > 0);
            let (entry, size) = (rig.reading(0, number, 0), number);
            rig.script().waiting.push(entry);
            rig.script().sealing = true;
            until(|| decode::<Page>(rig.get_however_old("/v1/log")).1.seal.head.size == size);
            rig.script().proof_takes = Some(Duration::ZERO);
            assert_eq!(last.join().unwrap(), number);
        });
    }
}

#[test]
fn only_a_client_that_needs_a_current_log_has_the_node_draw_a_nonce() {
    let rig = Rig::serving();
    cut_off(&rig);
    assert_eq!(rig.get_however_old("/v1/sensors/0").status(), 200);
    assert_eq!(rig.script().reminders, 0);
    std::thread::scope(|scope| {
        let code = scope.spawn(|| rig.get("/v1/sensors/0").status());
        until(|| rig.script().reminders > 0);
        rig.script().proof_takes = Some(Duration::ZERO);
        assert_eq!(code.join().unwrap(), 200);
    });
}

/// Seals do not make the log current, so the first client after an outage has to wait for a nonce.
#[test]
fn a_refusal_in_an_outage_does_not_use_up_the_wait_of_the_first_client_after_it() {
    let rig = Rig::serving();
    cut_off(&rig);
    assert_eq!(rig.get("/v1/sensors/0").status(), 503);
    let round = || decode::<Page>(rig.get_however_old("/v1/log")).1.seal.head.round;
    let before = round();
    rig.script().sealing = true;
    until(|| round() > before + 1);
    rig.script().reminders = 0;
    std::thread::scope(|scope| {
        let code = scope.spawn(|| rig.get("/v1/sensors/0").status());
        until(|| rig.script().reminders > 1);
        rig.script().proof_takes = Some(Duration::ZERO);
        assert_eq!(code.join().unwrap(), 200);
    });
}

/// Seals keep coming, so only the request's own deadline ends its wait.
#[test]
fn a_node_that_stays_behind_refuses_and_holds_no_reader_for_ever() {
    let rig = Rig::serving();
    rig.script().proof_takes = Some(2 * PATIENCE);
    assert_eq!(rig.get("/v1/sensors/0").status(), 503);
}

#[test]
fn a_client_waits_for_as_long_as_a_nonce_takes_on_long_links() {
    let rig = Rig::serving();
    let mut script = rig.script();
    (script.sealing, script.nonce_time) = (false, PATIENCE);
    script.proof_takes = Some(Duration::from_millis(5_500));
    drop(script);
    assert_eq!(rig.get("/v1/sensors/0").status(), 200);
}

/// On a slow link, seals can be too old to tell where the log ends. What they prove needs no such word.
#[test]
fn a_reader_that_waits_at_the_end_of_an_old_log_gets_an_entry_as_soon_as_it_is_there() {
    for path in ["/v1/log?from=1", "/v1/receipts/1", "/v1/consistency?from=1&to=2"] {
        let rig = Rig::serving();
        rig.fill(1);
        cut_off(&rig);
        rig.script().waiting.push(rig.reading(0, 2, 0));
        std::thread::scope(|scope| {
            let code = scope.spawn(|| rig.get(path).status());
            until(|| rig.script().reminders > 0);
            rig.script().sealing = true;
            assert_eq!(code.join().unwrap(), 200, "{path}");
        });
    }
}

#[test]
fn rot_is_found_unasked_and_never_served() {
    let rig = Rig::serving();
    let entries = rig.fill(20_000);
    let (file, _) = rig.disk.files().into_iter().find(|(name, _)| name.ends_with(".entries")).unwrap();
    rig.disk.flip(&file, 2_000);

    until(|| rig.status().disk.damaged_pieces == 1);
    for path in ["/v1/log?from=0", "/v1/follow?from=0", "/v1/receipts/20"] {
        assert!(matches!(decode(rig.get(path)), (503, Problem { retry: true, .. })), "{path}");
    }
    assert_eq!(rig.submit(&entries[20..21], 0).1.outcomes, [Outcome::refused(Reason::NotReady)]);
    assert_eq!(decode::<Page>(rig.get("/v1/log?from=512&limit=9")).1.entries, entries[512..521]);
}
