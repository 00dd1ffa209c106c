//! Signed changes that are held back.

use std::thread;
use std::time::UNIX_EPOCH;

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewatch_client::api::{OrderSubmission, path};
use tidewatch_node::{Condition, Node, Parts};
use tidewatch_proof::{Change, Purpose, Roster, Staged, Staging, Successor, Transition};
use tidewatch_protocol::Input;
use tidewatch_protocol::schedule::first_authors;

use crate::changes::{enact, pilot};
use crate::harness::{Site, eventually};
use crate::log_time::start_node_ahead;

fn wait_for_log_time(site: &Site, seconds: u64) {
    (0..4)
        .for_each(|node| _ = site.wait_for_status(node, |it| it.protocol.log_time.seconds() > Some(seconds)));
}

#[test]
fn a_change_that_was_held_back_for_a_year_has_expired() {
    let site = pilot();
    site.run("roster revoke gauge-3", "");
    let text = site.read("change.toml");
    let expiry: u64 = text.split("expires_at = ").nth(1).unwrap().lines().next().unwrap().parse().unwrap();
    let last_year = expiry - 365 * 86_400;
    site.write("change.toml", &text.replacen(&expiry.to_string(), &last_year.to_string(), 1));
    site.run("roster sign --key holder-0.key --yes", "");
    wait_for_log_time(&site, last_year);
    assert!(site.fail("roster apply", "").contains("has expired"));
    site.submit(3, "level=1");
    site.shell("rm change.toml");
    enact(&site, "revoke gauge-3");
}

pub(crate) fn post(site: &Site, node: u16, path: &str, body: &Value) {
    let send = || ureq::post(format!("http://{}{path}", site.address(node.into()))).send(body.to_string());
    eventually(|| format!("{:?}", send()), || send().ok());
}

#[test]
fn a_lying_author_that_has_held_an_order_back_cannot_log_it_late() {
    let mut site = Site::laid_out();
    site.valley = site.valley.clone().with_authority(&[1; 32], 1, None).unwrap();
    site.write("roster.toml", &site.valley.roster.to_toml());
    let (timeless, expiry) =
        (Change::to(&site.valley.roster).to_text().unwrap(), UNIX_EPOCH.elapsed().unwrap().as_secs() + 10);
    let text = timeless.expiring_at(expiry).unwrap();
    let successor = Successor::new(&site.valley.roster, &text).unwrap();
    let [permit, order] =
        [Purpose::Stage, Purpose::Enact].map(|it| site.valley.order(it, successor.terms).to_entry());

    // The liar is a correct node that is told of no expiry.
    let liar = first_authors(&site.valley.roster.params())[0].0;
    let node = Node::load(&site.path(&format!("node-{liar}/node.toml"))).unwrap();
    let ((mut engine, log), stopper) = (node.start(node.disk().unwrap()).unwrap(), node.stopper());
    let staged = Staged { staging: Staging { text: timeless, permit: permit.clone() }, successor };
    engine.handle(node.clock.now(), Input::Stage(staged.into()));
    thread::spawn(move || node.bind().and_then(|socket| node.run(Parts::new(Box::new(socket), engine, log))));
    let (correct, staging) =
        (Vec::from_iter((0..4).filter(|&it| it != liar)), json!(Staging { text, permit }));
    correct.iter().for_each(|&node| site.start_node(node));
    correct.iter().for_each(|&node| post(&site, node, path::STAGED, &staging));

    wait_for_log_time(&site, expiry);
    post(&site, liar, path::ORDER, &json!(OrderSubmission { order }));
    (0..3).for_each(|_| _ = site.submit(1, "level=1"));
    assert_eq!(site.get(correct[0].into(), path::ROSTER)["epoch"], 1);
    stopper.stop();
}

#[test]
fn a_change_keeps_its_expiry_when_more_is_added_to_it() {
    let site = pilot();
    let expiry = |words| site.run(words, "").parse::<Value>().unwrap()["expires"].take();
    assert_eq!(expiry("roster revoke gauge-3 --valid-for 1h --json"), expiry("roster revoke gauge-4 --json"));
}

#[derive(Default)]
struct Conditions {
    /// How far the clock of one of the author's peers is ahead.
    ahead_s: i64,
    /// Whether the author's clock is a day behind, which keeps a bare quorum's log from being dated. It then gets the order
    /// only after the expiry.
    is_author_behind: bool,
    has_protocol_1: bool,
}

/// Only one author has staged a change, and carries its order as if the change never expired.
fn carried_by_one_author(
    expiry: u64,
    shows_true_text: bool,
    Conditions { ahead_s, is_author_behind, has_protocol_1 }: Conditions,
    check: impl FnOnce(&mut Site, &[u16]),
) {
    let mut site = Site::laid_out();
    if has_protocol_1 {
        let text = site.read("roster.toml").replace("protocol = 3", "protocol = 1");
        site.valley.roster = Roster::from_toml(&text).expect("a sound roster");
    }
    site.valley = site.valley.clone().with_authority(&[1; 32], 1, None).expect("a sound valley");
    site.write("roster.toml", &site.valley.roster.to_toml());
    let timeless = Change::to(&site.valley.roster).to_text().expect("it is short");
    let text = timeless.expiring_at(expiry).expect("it is short");
    let successor = Successor::new(&site.valley.roster, &text).expect("it is sound");
    let [permit, order] =
        [Purpose::Stage, Purpose::Enact].map(|it| site.valley.order(it, successor.terms).to_entry());
    let author = first_authors(&site.valley.roster.params())[0].0;
    let node = Node::load(&site.path(&format!("node-{author}/node.toml"))).expect("a sound config");
    node.clock.set_wall_offset_ms(if is_author_behind { -86_400_000 } else { 0 });
    let (disk, stopper) = (node.disk().expect("a folder"), node.stopper());
    let (mut engine, log) = node.start(disk).expect("it starts");
    let staging = Staging { text: if shows_true_text { text } else { timeless }, permit };
    engine.handle(node.clock.now(), Input::Stage(Staged { staging, successor }.into()));
    thread::spawn(move || node.bind().and_then(|socket| node.run(Parts::new(Box::new(socket), engine, log))));
    // The quorum needs the author, so no delay of its start can cost it its lane.
    let others = Vec::from_iter((0..4).filter(|&it| it != author));
    site.start_node(others[0]);
    start_node_ahead(&mut site, others[1], ahead_s);
    // No other author carries the order, so its one vertex must come after their fences.
    site.wait_for_status(others[1].into(), |it| it.condition == Condition::Healthy);
    eventually(
        || "the fence".into(),
        || {
            site.submit(2, "level=1");
            others[..2].iter().all(|&it| site.get(it.into(), path::ROSTER)["prepared"] == true).then_some(())
        },
    );
    let is_due = || !is_author_behind || UNIX_EPOCH.elapsed().is_ok_and(|now| now.as_secs() > expiry + 1);
    eventually(|| "the expiry".into(), || is_due().then_some(()));
    post(&site, author, path::ORDER, &json!(OrderSubmission { order }));
    check(&mut site, &others);
    stopper.stop();
}

#[test]
fn an_order_that_no_correct_node_has_staged_expires_too() {
    let expiry = UNIX_EPOCH.elapsed().unwrap().as_secs() - 3600;
    carried_by_one_author(expiry, false, Conditions::default(), |site, others| {
        site.start_node(others[2]);
        (0..3).for_each(|_| _ = site.submit(1, "level=1"));
        assert_eq!(site.get(others[0].into(), path::ROSTER)["epoch"], 1);
    });
}

#[test]
fn nodes_that_have_not_staged_a_change_learn_from_its_author_that_it_still_holds() {
    let expiry = UNIX_EPOCH.elapsed().unwrap().as_secs() + 3600;
    carried_by_one_author(expiry, true, Conditions::default(), |site, others| {
        site.wait_for_status(others[0].into(), |it| it.epoch == 2);
    });
}

fn with_authority() -> Site {
    let mut site = Site::laid_out();
    site.valley = site.valley.clone().with_authority(&[1; 32], 1, None).expect("a sound valley");
    site.write("roster.toml", &site.valley.roster.to_toml());
    site
}

/// The staging and the order of a change that expires then.
fn signed(site: &Site, expiry: u64) -> [Value; 2] {
    let text =
        Change::to(&site.valley.roster).to_text().and_then(|it| it.expiring_at(expiry)).expect("it is short");
    let terms = Successor::new(&site.valley.roster, &text).expect("it is sound").terms;
    let [permit, order] = [Purpose::Stage, Purpose::Enact].map(|it| site.valley.order(it, terms).to_entry());
    [json!(Staging { text, permit }), json!(OrderSubmission { order })]
}

#[test]
fn authors_that_have_not_staged_a_change_make_way_for_its_order() {
    let mut site = with_authority();
    site.start_all();
    let [staging, order] = signed(&site, UNIX_EPOCH.elapsed().unwrap().as_secs() + 3600);
    let authors = first_authors(&site.valley.roster.params());
    let other = (0..4).find(|&node| authors.iter().all(|it| it.0 != node)).unwrap();
    post(&site, other, path::STAGED, &staging);
    post(&site, other, path::ORDER, &order);
    // The lot decides whether this node wins one of the first three elections.
    site.wait_for_status(other.into(), |it| it.epoch == 2 || it.protocol.terms.iter().all(|&it| it > 0));
}

#[test]
fn an_order_that_waits_out_a_stall_has_expired_with_its_change() {
    let mut site = with_authority();
    site.start_all();
    let expiry = UNIX_EPOCH.elapsed().unwrap().as_secs() + 25;
    let [staging, order] = signed(&site, expiry);
    (0..4).for_each(|node| post(&site, node, path::STAGED, &staging));
    (2..4).for_each(|node| site.node(node).signal(Signal::STOP));
    post(&site, 0, path::ORDER, &order);
    // Log time may lag by a period or two.
    eventually(
        || "the expiry".into(),
        || (UNIX_EPOCH.elapsed().unwrap().as_secs() > expiry + 15).then_some(()),
    );
    (2..4).for_each(|node| site.node(node).signal(Signal::CONT));
    (0..3).for_each(|_| _ = site.submit(1, "level=1"));
    assert_eq!(site.get(0, path::ROSTER)["epoch"], 1);
}

#[test]
fn a_wrong_clock_in_a_bare_quorum_does_not_hold_an_order_up_until_the_log_is_dated() {
    let conditions = Conditions { ahead_s: 86_400, ..Conditions::default() };
    let expiry = UNIX_EPOCH.elapsed().unwrap().as_secs() + 3600;
    carried_by_one_author(expiry, true, conditions, |site, others| {
        site.wait_for_status(others[0].into(), |it| it.epoch == 2);
        let change: Transition =
            serde_json::from_value(site.get(others[0].into(), "/v1/roster/changes/1")).unwrap();
        assert_eq!(change.closing.mark.entry.mark().unwrap().time.seconds(), None);
    });
}

fn check_that_a_liar_logs_no_expired_order(expiry: u64, has_protocol_1: bool) {
    let conditions = Conditions { ahead_s: 0, is_author_behind: true, has_protocol_1 };
    carried_by_one_author(expiry, true, conditions, |site, others| {
        let until_ms = site.wait_for_status(others[0].into(), |_| true).uptime_ms + 45_000;
        let status = site.wait_for_status(others[0].into(), |it| it.epoch > 1 || it.uptime_ms > until_ms);
        assert_eq!(status.epoch, 1, "it is in force");
    });
}

/// The change expires while the nodes run.
#[test]
fn a_liar_logs_no_expired_order_under_protocol_1() {
    check_that_a_liar_logs_no_expired_order(UNIX_EPOCH.elapsed().unwrap().as_secs() + 10, true);
}

#[test]
fn a_liar_logs_no_order_that_expired_before_the_nodes_started() {
    check_that_a_liar_logs_no_expired_order(UNIX_EPOCH.elapsed().unwrap().as_secs() - 3600, false);
}
