//! A webhook gets each alert at least once, and holds nothing else up.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, Mutex};

use axum::Router;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::post;
use serde_json::Value;
use tidewatch_node::free_addresses;
use tokio::runtime::Runtime;

use crate::gates::{ALERT, CLEAR, FORD, wait_for_answer};
use crate::harness::{Program, Site, eventually};
use crate::mosquitto::Mosquitto;

const BOTH: &str = r#"sender = "floods@valley.example"
[[rule]]
name = "high"
gauges = { gauge-0 = 0, gauge-1 = 1 }
kind = "level"
above = 2.0
headline = "High water"
"#;

struct Receiver {
    /// Each body, with the status that it got.
    posts: Arc<Mutex<Vec<(Value, u16)>>>,
    _runtime: Runtime,
}

impl Receiver {
    /// `status` is given the body, and the number of posts so far.
    fn start(address: SocketAddr, status: fn(&Value, usize) -> u16) -> Self {
        let (runtime, posts) = (Runtime::new().expect("a runtime"), Arc::<Mutex<Vec<_>>>::default());
        let theirs = posts.clone();
        let take = move |headers: HeaderMap, axum::Json(body): axum::Json<Value>| async move {
            assert_eq!(headers["authorization"], "Basic ZHV0eTpodW50ZXIy");
            assert_eq!(headers["idempotency-key"].to_str().ok(), body["identifier"].as_str());
            let mut posts = theirs.lock().expect("no panic holds it");
            let status = status(&body, posts.len());
            posts.push((body, status));
            StatusCode::from_u16(status).expect("a status")
        };
        let listener = runtime.block_on(tokio::net::TcpListener::bind(address)).expect("a free port");
        runtime.spawn(axum::serve(listener, Router::new().route("/s3cret", post(take))).into_future());
        Self { posts, _runtime: runtime }
    }

    /// The alerts that it has taken, without repeats, once there are so many.
    fn taken(&self, count: usize) -> Vec<Value> {
        let taken = || {
            let mut taken: Vec<Value> = Vec::new();
            for (body, _) in self.posts.lock().expect("no panic holds it").iter().filter(|it| it.1 < 300) {
                if taken.iter().all(|it| it["identifier"] != body["identifier"]) {
                    taken.push(body.clone());
                }
            }
            taken
        };
        eventually(
            || format!("{count} alerts in {:?}", taken()),
            || Some(taken()).filter(|it| it.len() >= count),
        )
    }
}

fn start() -> (Site, SocketAddr) {
    let site = Site::start();
    site.write(
        "ford.toml",
        site.read("rules.toml").split("[[rule]]\nname = \"fast-rise\"").next().expect("a rule"),
    );
    (site, free_addresses(1).expect("a free port")[0])
}

fn follow(site: &Site, receiver: SocketAddr) -> Program {
    let mut command = site.command("follow --rules ford.toml --state state --bookmark place");
    Program::spawn(command.env("TIDEWATCH_WEBHOOK", format!("http://duty:hunter2@{receiver}/s3cret")))
}

fn flood_and_ebb(site: &Site, follower: &mut Program) {
    site.submit(0, "level=3");
    wait_for_answer(site, FORD, ALERT, "");
    follower.wait_for("ALERT");
    site.submit(0, "level=1");
    wait_for_answer(site, FORD, CLEAR, "");
    follower.wait_for("ENDED");
}

fn events(taken: &[Value]) -> Vec<&str> {
    taken.iter().filter_map(|it| it["event"].as_str()).collect()
}

#[test]
fn alerts_wait_in_order_through_kills_for_a_receiver_that_hangs_is_down_and_fails() {
    let (mut site, address) = start();
    let hung = TcpListener::bind(address).unwrap();
    let mut follower = follow(&site, address);
    flood_and_ebb(&site, &mut follower);
    drop((follower, hung));

    let mut follower = follow(&site, address);
    follower.wait_until_said("alerts wait for the webhook at 127.0.0.1");
    site.submit(0, "level=4");
    follower.wait_until_said("4 m");
    follower.stop();
    assert!(!follower.has_said("hunter2") && !follower.has_said("s3cret"), "{:?}", follower.lines());

    // What is owed needs no node.
    site.nodes.fill_with(|| None);
    let receiver = Receiver::start(address, |_, count| [503, 302, 204, 401, 200, 200][count.min(5)]);
    let _follower = follow(&site, address);
    let taken = receiver.taken(3);
    assert_eq!(events(&taken), ["alert", "all-clear", "alert"]);
    assert_eq!((&taken[0]["rule"], &taken[0]["gauge"]), (&"ford-high".into(), &"gauge-0".into()));
    site.write("alert.xml", taken[2]["cap"].as_str().unwrap());
    site.run("verify --rules ford.toml alert.xml", "");
    let is_empty = || fs::read_dir(site.path("place.webhook")).unwrap().next().is_none();
    eventually(|| "its files to go".into(), || is_empty().then_some(()));
}

#[test]
fn an_alert_whose_body_is_refused_holds_up_no_later_one_and_is_not_dropped() {
    let (site, address) = start();
    let receiver = Receiver::start(address, |body, _| if body["gauge"] == "gauge-0" { 413 } else { 200 });
    site.write("ford.toml", BOTH);
    let mut follower = follow(&site, address);
    site.submit(0, "level=3");
    site.submit(1, "level=3");
    assert_eq!(receiver.taken(1)[0]["gauge"], "gauge-1");
    follower.wait_until_said("413");
    follower.stop();
    drop(receiver);
    let (receiver, _follower) = (Receiver::start(address, |_, _| 200), follow(&site, address));
    assert_eq!(receiver.taken(1)[0]["gauge"], "gauge-0");
}

#[test]
fn a_refused_all_clear_never_arrives_after_the_next_alert() {
    let (site, address) = start();
    let receiver = Receiver::start(address, |body, _| if body["event"] == "alert" { 200 } else { 409 });
    let mut follower = follow(&site, address);
    flood_and_ebb(&site, &mut follower);
    follower.wait_until_said("409");
    site.submit(0, "level=4");
    assert_eq!(events(&receiver.taken(2)), ["alert", "alert"]);
    let endings = || {
        let files = fs::read_dir(site.path("place.webhook")).unwrap().flatten();
        Vec::from_iter(files.filter_map(|it| Some(it.path().extension()?.to_owned())))
    };
    eventually(
        || format!("only a passed file in {:?}", endings()),
        || (endings() == ["passed"]).then_some(()),
    );
    follower.stop();
    drop(receiver);

    let (receiver, _follower) = (Receiver::start(address, |_, _| 200), follow(&site, address));
    site.submit(0, "level=1");
    let ended =
        || (1..3).map(|count| receiver.taken(count).remove(count - 1)).find(|it| it["event"] != "alert");
    assert!(ended().unwrap()["index"].as_u64() > Some(site.index(2)));
}

#[test]
fn an_alert_that_was_refused_once_still_comes_before_its_all_clear() {
    let (site, address) = start();
    let receiver = Receiver::start(address, |_, count| if count == 0 { 400 } else { 200 });
    let mut follower = follow(&site, address);
    flood_and_ebb(&site, &mut follower);
    assert_eq!(events(&receiver.taken(2)), ["alert", "all-clear"]);
}

#[test]
fn an_alert_that_the_disk_refuses_is_posted_all_the_same_and_outlasts_a_restart() {
    let (site, address) = start();
    let (receiver, mut follower) = (Receiver::start(address, |_, _| 200), follow(&site, address));
    follower.wait_for("fresh");
    fs::remove_dir(site.path("place.webhook")).unwrap();
    site.write("place.webhook", "in the way");
    site.submit(0, "level=3");
    assert_eq!(events(&receiver.taken(1)), ["alert"]);
    drop(receiver);
    site.submit(0, "level=1");
    follower.wait_for("ENDED");
    follower.stop();

    fs::remove_file(site.path("place.webhook")).unwrap();
    let (receiver, _follower) = (Receiver::start(address, |_, _| 200), follow(&site, address));
    let has_ended = || events(&receiver.taken(1)).contains(&"all-clear").then_some(());
    eventually(|| "the all-clear".into(), has_ended);
}

#[test]
fn a_broker_that_is_away_holds_up_no_post_and_gets_each_document_after_a_kill() {
    let (site, address) = start();
    let (receiver, away) = (Receiver::start(address, |_, _| 200), free_addresses(1).unwrap()[0]);
    let follow = |broker: &str| {
        let mut command =
            site.command(&format!("follow --rules ford.toml --state state --bookmark place --mqtt {broker}"));
        Program::spawn(command.env("TIDEWATCH_WEBHOOK", format!("http://duty:hunter2@{address}/s3cret")))
    };
    let mut follower = follow(&away.to_string());
    flood_and_ebb(&site, &mut follower);
    site.submit(0, "level=4");
    assert_eq!(events(&receiver.taken(3)), ["alert", "all-clear", "alert"]);
    let is_empty = || fs::read_dir(site.path("place.webhook")).unwrap().next().is_none();
    eventually(|| "its files to go".into(), || is_empty().then_some(()));
    drop(follower);

    let broker = Mosquitto::start(&site);
    let mut siren = broker.identifiers_of_alerts();
    let _follower = follow(&broker.address.to_string());
    receiver.taken(3).iter().for_each(|it| _ = siren.wait_for(it["identifier"].as_str().unwrap()));
    assert_eq!(receiver.posts.lock().unwrap().len(), 3, "the webhook gets none again");
}
