//! What `roster apply` refuses, and what it says when it cannot see a change through.

use std::fs;
use std::sync::Arc;

use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::Value;
use tidewatch_archive::MadeUpLog;
use tidewatch_client::api::{RosterStatus, path};
use tidewatch_node::free_addresses;
use tidewatch_proof::{Change, NodeId, Roster, Valley};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::changes::{check_everywhere, enact, follow_guide, pilot, prepare_newcomer};
use crate::harness::{Site, eventually};

const SIGN: &str = "roster sign --key holder-0.key --yes";

/// Starts four newcomers, and returns the names of their parts.
pub(crate) fn start_newcomers(site: &mut Site) -> [String; 4] {
    [(); 4].map(|()| {
        let id = prepare_newcomer(site);
        site.start_node(id);
        site.node(id.into()).wait_for("has started");
        format!("node-{id}.toml")
    })
}

#[test]
fn newcomers_with_mistyped_addresses_are_refused_until_those_are_corrected() {
    let mut site = pilot();
    let parts = start_newcomers(&mut site);
    let mistype =
        |(part, typo): (&String, _)| site.read(part).replace("udp = ", &format!("udp = '{typo}' #"));
    site.write("typos.toml", &String::from_iter(parts.iter().zip(free_addresses(4).unwrap()).map(mistype)));
    for words in ["roster add typos.toml", "roster remove 0 1 2 3", SIGN] {
        site.run(words, "");
    }
    let refusal = site.fail("roster apply --timeout 15s", "");
    assert!(refusal.contains("hears no datagram"), "{refusal}");
    let receipt = site.submit(0, "level=1");
    assert_eq!(site.get(0, path::ROSTER)["epoch"], 1);

    fs::remove_file(site.path("change.toml")).unwrap();
    site.run(&format!("roster add {}", parts.join(" ")), "");
    enact(&site, "remove 0 1 2 3");
    site.nodes[..4].fill_with(|| None);
    check_everywhere(&site, &[receipt, site.submit(0, "level=2")]);
}

#[test]
fn a_change_is_seen_to_be_in_force_when_only_newcomers_are_left() {
    let mut site = pilot();
    let add = format!("roster add {}", start_newcomers(&mut site).join(" "));
    for words in [&add, "roster remove 0 1 2 3", SIGN] {
        site.run(words, "");
    }
    site.write("old.toml", &site.read("roster.toml"));
    site.write("copy.toml", &site.read("change.toml"));
    let applied = site.run("roster apply", "");
    site.nodes[..4].fill_with(|| None);
    assert_eq!(site.run("roster apply copy.toml --roster old.toml", ""), applied);
}

#[test]
fn nodes_that_have_lost_their_disks_do_not_vouch_for_an_old_roster() {
    let mut site = pilot();
    enact(&site, "revoke gauge-3");
    site.nodes.fill_with(|| None);
    for node in 0..3 {
        fs::remove_dir_all(site.path(&format!("node-{node}/data"))).unwrap();
        site.start_node(node);
        site.wait_for_status(node.into(), |_| true);
    }
    assert!(site.fail("roster update --roster nodes.toml", "").contains("may not be the newest"));
}

#[test]
fn a_key_is_revoked_where_every_node_keeps_its_status_for_operators() {
    let mut site = Site::laid_out();
    follow_guide(&mut site, "A valley that has no authority", 0);
    for node in 0..4 {
        site.configure(node.into(), "operators.http = '127.0.0.1:0'");
        site.start_node(node);
    }
    let end = format!("http://{}{}?from={}", site.address(0), path::LOG, u64::MAX);
    let tells_the_end = || ureq::get(&end).call().is_ok();
    let roll = format!("http://{}{}?quorum=true", site.address(0), path::ROSTER);
    let hears_a_quorum = || {
        let body = ureq::get(&roll).call().ok()?.into_body().into_reader();
        serde_json::from_reader::<_, RosterStatus>(body).ok()?.quorum
    };
    let wait_for = |wanted: bool| {
        let both_say_so = || (tells_the_end() == wanted && hears_a_quorum() == Some(wanted)).then_some(());
        eventually(|| format!("both signs of a quorum to be {wanted}"), both_say_so);
    };
    wait_for(true);
    enact(&site, "revoke gauge-3");
    assert_eq!(Roster::load(&site.path("roster.toml")).unwrap().params().epoch, 2);

    // Either answer lets the order go, so each must tell an outage.
    wait_for(true);
    site.nodes[2..].fill_with(|| None);
    wait_for(false);
}

#[test]
fn a_node_that_is_too_old_to_try_a_roster_out_is_named_as_that() {
    let (mut site, runtime) = (pilot(), Runtime::new().unwrap());
    let add = format!("roster add node-{}.toml", prepare_newcomer(&mut site));
    for words in [&add, SIGN] {
        site.run(words, "");
    }
    site.nodes[0] = None;
    let problem = serde_json::json!({"error": "unknown parameter `next`", "retry": false});
    let older = Router::new().route(path::ROSTER, get((StatusCode::BAD_REQUEST, Json(problem))));
    let listener = runtime.block_on(tokio::net::TcpListener::bind(site.address(0))).unwrap();
    runtime.spawn(axum::serve(listener, older).into_future());
    let refusal = site.fail("roster apply --timeout 10s", "");
    assert!(refusal.contains(&format!("{}: it runs an older version", site.address(0))), "{refusal}");
}

/// Stands in for nodes that have a signed change, and log nothing. Tells whether one has been handed the order.
fn stalled_valley(claims_a_quorum: bool) -> (Site, Runtime, watch::Receiver<bool>) {
    let (mut site, runtime) = (Site::laid_out(), Runtime::new().expect("a runtime"));
    follow_guide(&mut site, "A valley that has no authority", 0);
    let shown: Value = site.run("roster revoke gauge-3 --json", "").parse().expect("JSON");
    let next = hex::FromHex::from_hex(shown["hash"].as_str().expect("a hash")).expect("hex");
    site.run(SIGN, "");
    let roster = Roster::load(&site.path("roster.toml")).expect("a sound roster");
    let ordered = Arc::new(watch::Sender::new(false));
    for (record, id) in roster.nodes().iter().zip(0..) {
        let status = RosterStatus {
            epoch: 1,
            roster: roster.hash(),
            key: record.keys.key,
            node: Some(NodeId(id)),
            staged: vec![next],
            serving: true,
            prepared: true,
            log_size: 1,
            ordered_size: 0,
            floor: 0,
            checked: 0,
            first_mark: None,
            prefix: None,
            uncovered: None,
            damaged_pieces: 0,
            prospect: None,
            quorum: None,
        };
        let ordered = ordered.clone();
        let routes = Router::new()
            .route(path::ROSTER, get(Json(status)))
            .route(
                path::LOG,
                get(if claims_a_quorum { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }),
            )
            .route(path::ORDER, post(async move || _ = ordered.send_replace(true)));
        let listener = runtime.block_on(tokio::net::TcpListener::bind(record.udp)).expect("a free port");
        runtime.spawn(axum::serve(listener, routes).into_future());
    }
    (site, runtime, ordered.subscribe())
}

#[test]
fn no_order_is_handed_to_a_valley_in_an_outage() {
    let (site, _nodes, ordered) = stalled_valley(false);
    assert!(site.fail("roster apply --timeout 5s", "").contains("was not handed in"));
    assert!(!*ordered.borrow());
}

#[test]
fn once_the_order_is_out_no_run_says_that_the_change_has_failed() {
    let (site, nodes, ordered) = stalled_valley(true);
    let mut first = site.spawn("roster apply --timeout 10s");
    assert_eq!((first.exit_code(), *ordered.borrow()), (Some(3), true), "{:#?}", first.lines());
    drop(nodes);
    let mut second = site.spawn("roster apply --timeout 1s");
    assert_eq!(second.exit_code(), Some(3));
    assert!(first.has_said("UNDECIDED") && second.has_said("UNDECIDED"));
}

/// Nodes heed an expiry when they echo. If the log did too, those that lack a change's text would differ on its epoch.
#[test]
fn an_order_that_a_quorum_has_logged_counts_whatever_the_date() {
    let valley = Valley::new([1; 32], 4, 1).and_then(|it| it.with_authority(&[2; 32], 1, None)).unwrap();
    let (change, mut log) = (Change::to(&valley.roster), MadeUpLog::new(valley, 1_800_000_000));
    log.grow_to(1, 0..1);
    log.seconds += 365 * 86_400;
    log.enact(&change);
    assert_eq!(log.valley.roster.params().epoch, 2);
}

#[test]
fn no_run_says_that_a_change_has_failed_because_the_rosters_file_cannot_be_written() {
    let site = pilot();
    // The name of its draft is too long, which stops root too.
    let name = "r".repeat(250);
    site.write(&name, &site.read("roster.toml"));
    for words in ["roster revoke gauge-3", SIGN] {
        site.run(words, "");
    }
    site.write("copy.toml", &site.read("change.toml"));
    for change in ["change.toml", "change.toml", "copy.toml"] {
        let output = site.output(&format!("roster apply {change} --roster {name}"), "");
        let is_unfinished = String::from_utf8_lossy(&output.stderr).contains("UNFINISHED");
        assert!(output.status.code() == Some(3) && is_unfinished, "{output:?}");
    }
    assert!(site.fail(&format!("roster update --roster {name}"), "").contains("cannot write"));
}
