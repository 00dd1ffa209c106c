//! Gauges and followers know of seals that a quorum of the nodes has forgotten.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::sync::mpsc;
use std::{fs, thread};

use tidewatch_node::Condition;

use crate::changes::pilot;
use crate::forks::{back_up, restore};
use crate::harness::{Site, eventually};

const GAUGE: &str = "gauge --key sensors/0.key --spool spool --json";

/// The whole machines of nodes 0 and 1 are put back to before a reading that they saved with node 2, which stays away.
/// `witness` has that saved, and leaves a client running that goes on asking.
pub(crate) fn put_back_beside<T>(witness: impl FnOnce(&mut Site) -> T) {
    let mut site = pilot();
    site.nodes.fill_with(|| None);
    (0..2).for_each(|node| back_up(&site, node));
    (0..3).for_each(|node| site.start_node(node));
    let _witness = witness(&mut site);
    (0..2).for_each(|node| restore(&site, node));
    // With a quorum they would wait only 2 s, which a busy machine can take from any client.
    (0..2).for_each(|node| site.start_node(node));
    (0..2).for_each(|node| _ = site.wait_for_status(node, |it| it.protocol.journal_lost));
    site.start_node(3);
    site.wait_for_status(3, |it| it.condition == Condition::JournalsLost);
}

#[test]
fn a_gauge_shows_up_whole_machines_that_were_put_back() {
    put_back_beside(|site| {
        let mut gauge = site.spawn(GAUGE);
        gauge.type_line(r#"{"level":1}"#);
        gauge.wait_for("\"seal\"");
        site.nodes.fill_with(|| None);
        gauge.type_line(r#"{"level":2}"#);
        gauge
    });
}

#[test]
fn a_follower_shows_up_whole_machines_that_were_put_back() {
    put_back_beside(|site| {
        let follower = site.spawn("follow --from 0");
        follower.indices_up_to(site.submit(0, "level=1")["index"].as_u64().unwrap());
        site.nodes.fill_with(|| None);
        follower
    });
}

#[test]
fn a_follower_shows_up_machines_that_were_put_back_to_before_a_change_of_the_roster() {
    put_back_beside(|site| {
        let follower = site.spawn("follow --from 0");
        site.run("roster set-gauge gauge-5 --name weir", "");
        site.run("roster sign --key holder-0.key --yes", "");
        site.run("roster apply --spare 0", "");
        follower.indices_up_to(site.submit(0, "level=1")["index"].as_u64().unwrap());
        site.nodes.fill_with(|| None);
        follower
    });
}

#[test]
fn a_gauge_that_has_restarted_shows_up_whole_machines_that_were_put_back() {
    put_back_beside(|site| {
        site.run(GAUGE, "{\"level\":1}\n");
        site.nodes.fill_with(|| None);
        let mut gauge = site.spawn(GAUGE);
        gauge.type_line(r#"{"level":2}"#);
        gauge
    });
}

#[test]
fn a_follower_that_has_restarted_shows_up_whole_machines_that_were_put_back() {
    put_back_beside(|site| {
        let mut follower = site.spawn("follow --from 0 --bookmark kept");
        follower.indices_up_to(site.submit(0, "level=1")["index"].as_u64().unwrap());
        follower.stop();
        site.nodes.fill_with(|| None);
        site.spawn("follow --from 0 --bookmark kept")
    });
}

/// The stand-in is a node in the 2 s between its quorum and its first seal. It holds a follower's requests until then.
#[test]
fn a_follower_with_rules_shows_its_seal_to_a_node_that_holds_its_requests() {
    let mut site = Site::start();
    let rule = "[[rule]]\nname = 'ford'\ngauges = { gauge-0 = 0 }\nkind = 'level'\nabove = 2.5\n";
    site.write("rules.toml", &format!("sender = 'floods@valley.example'\n{rule}"));
    site.submit(0, "level=9.9");
    let _follower = site.spawn("follow --from 0 --rules rules.toml --alerts alerts");
    eventually(|| "an alert".into(), || fs::read_dir(site.path("alerts")).ok()?.next()?.ok());
    site.nodes.fill_with(|| None);

    let (listener, (shown, seals)) = (TcpListener::bind(site.address(0)).unwrap(), mpsc::channel());
    thread::spawn(move || {
        // The first connection finds it still down.
        for mut stream in listener.incoming().flatten().skip(1) {
            let (shown, mut request) = (shown.clone(), [0; 4096]);
            thread::spawn(move || {
                while stream.read(&mut request).is_ok_and(|count| count > 0) {
                    if request.starts_with(b"POST /v1/seals") {
                        shown.send(()).ok();
                    } else if !request.starts_with(b"GET /v1/updates") {
                        let answer = b"HTTP/1.1 200 OK\r\ntidewatch-sealed: 1\r\ncontent-length: 0\r\n\r\n";
                        stream.write_all(answer).ok();
                    }
                }
            });
        }
    });
    eventually(|| "a seal".into(), || seals.try_recv().ok());
}

/// Three disks are lost, the fourth lacks the last reading, and there is no archive.
#[test]
fn a_valley_is_restored_from_its_last_disk_if_a_sealed_reading_is_gone() {
    let mut site = pilot();
    let (mut gauge, kept) = (site.spawn(GAUGE), site.submit(1, "level=1"));
    site.wait_for_logs(std::slice::from_ref(&kept));
    site.node(0).stop();
    gauge.type_line(r#"{"level":4}"#);
    gauge.wait_for("\"seal\"");
    site.nodes.fill_with(|| None);
    gauge.type_line(r#"{"level":5}"#);
    site.lose_disks(1..4);
    site.restore(&[]);
    let logged = site.readings(3);
    assert_eq!(serde_json::json!(logged[0].1), kept["entry"]);
    let numbers = logged[1..].iter().flat_map(|(_, entry)| entry.readings()).map(|reading| reading.number);
    assert_eq!(Vec::from_iter(numbers), [1, 2], "the gauge logs its lost reading again");
}

#[test]
fn a_killed_nodes_log_is_copied_only_with_what_its_journal_holds() {
    let mut site = Site::laid_out();
    (0..3).for_each(|node| site.start_node(node));
    site.submit(0, "level=9.9");
    site.wait_for_status(0, |it| it.status.log_size > site.index(0));
    // Its vote for this one takes the first one's seal to its disk.
    site.submit(1, "level=1");
    site.nodes.fill_with(|| None);
    site.run("archive copy --once --from-node node-0/node.toml north", "");
    assert!(site.run("archive export north", "").contains("level=9.9"));
}
