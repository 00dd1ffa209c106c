use std::fs;
use std::net::UdpSocket;
use std::process::Command;

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidewatch_node::Condition;
use tidewatch_proof::{Entry, Payload};

use crate::site::{Site, TIDEWATCH, until};

#[test]
fn without_a_quorum_nothing_is_saved_and_the_node_says_so() {
    let mut site = Site::running();
    let mut saved = vec![site.save()];
    site.signal(3, "KILL");
    saved.push(site.save());

    site.signal(2, "KILL");
    let stale = site.await_condition(0, Condition::Stale);
    assert!(stale.summary.starts_with("The log is stale"));
    until(|| site.read("node-0.log").contains("WARN The log is stale").then_some(()));
    let waiting = site.run("submit --roster roster.toml --key sensors/1.key --timeout 2s level=9");
    assert!(!waiting.status.success() && waiting.stdout.is_empty());
    assert_eq!(site.get(0, "/v1/sensors/1")["last"], 0);

    site.start(2);
    site.await_condition(0, Condition::Healthy);
    site.await_condition(2, Condition::Healthy);
    for receipt in saved {
        assert_eq!(
            site.get(2, &format!("/v1/receipts/{}", receipt.index))["entry"],
            serde_json::json!(receipt.entry)
        );
    }
}

#[test]
fn junk_and_forgeries_are_counted_and_leave_no_mark() {
    let site = Site::running();
    let first = site.save();

    let (socket, mut rng) = (UdpSocket::bind("127.0.0.1:0").unwrap(), StdRng::seed_from_u64(1));
    for length in (0..1400).step_by(14) {
        let mut junk: Vec<u8> = (0..length).map(|_| rng.random()).collect();
        junk.iter_mut().zip([1, 0]).for_each(|(byte, claimed_sender)| *byte = claimed_sender);
        socket.send_to(&junk, site.addresses[0]).unwrap();
    }
    let status = site.await_status(0, |status| status.counts.rejected.values().sum::<u64>() >= 100);
    assert_eq!(status.protocol.banned, []);

    let Payload::Reading(mut next) = first.entry.payload() else { panic!("a reading was saved") };
    next.number += 1;
    let forged = Entry::new(&Payload::Reading(next), first.entry.signature()).unwrap();
    let submit =
        |entry: &Entry| format!("submit --roster roster.toml --entry {}", hex::encode(entry.bytes()));
    site.refuses(&submit(&forged), "refused");
    site.says(&submit(&first.entry));

    site.await_logs(&[first, site.save()]);
    assert!(!site.read("node-0.log").contains("WARN"));
}

#[test]
fn a_node_that_cannot_write_stops_and_returns_once_it_can() {
    let mut site = Site::running();
    let mut saved = vec![site.save()];
    site.signal(1, "TERM");

    // The kernel refuses any write past a file's first kilobyte, which leaves room for the message.
    let mut cramped = Command::new("sh");
    site.start_as(1, cramped.args(["-c", "trap '' XFSZ; ulimit -f 2; exec \"$0\" \"$@\"", TIDEWATCH]));
    assert_eq!(site.await_exit(1).code(), Some(1));
    let message = site.read("node-1.log");
    assert!(
        message.contains("cannot write to its disk") && message.contains("start the node again"),
        "{message}"
    );

    saved.push(site.save());
    site.start(1);
    site.await_logs(&saved);
}

#[test]
fn too_many_lost_journals_stop_the_valley_until_an_operator_trusts_one() {
    let mut site = Site::running();
    let mut saved = vec![site.save()];
    site.await_logs(&saved);
    for id in [2, 3] {
        site.signal(id, "KILL");
        fs::remove_dir_all(site.path(&format!("node-{id}/data"))).unwrap();
    }
    site.start(2);
    site.start(3);
    let status = site.await_condition(3, Condition::JournalsLost);
    assert!(status.summary.contains("an operator acts") && !status.status.serving);
    site.await_condition(0, Condition::Stale);

    site.signal(2, "TERM");
    site.write("node-2/node.toml", &format!("trust_lost_journal = true\n{}", site.read("node-2/node.toml")));
    site.start(2);
    saved.push(site.save());
    site.await_logs(&saved);
    assert!(site.read("node-2.log").contains("risks a fork"));
}
