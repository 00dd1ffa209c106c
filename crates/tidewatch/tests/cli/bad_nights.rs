use std::fs;
use std::net::{SocketAddr, UdpSocket};

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidewatch_node::{Condition, NodeStatus};
use tidewatch_proof::{Entry, Payload};

use crate::harness::{Program, Site};

/// Each night begins well, so that whatever a node complains of later is due to the fault.
fn healthy_site() -> Site {
    let site = Site::start();
    (0..4).for_each(|node| _ = site.wait_for_status(node, |status| status.condition == Condition::Healthy));
    site
}

#[test]
fn without_a_quorum_nothing_is_saved_and_the_node_says_so() {
    let mut site = healthy_site();
    let mut saved = vec![site.submit(0, "level=1")];
    site.nodes[3] = None;
    saved.push(site.submit(0, "level=2"));

    site.nodes[2] = None;
    let stale = site.wait_for_status(0, |status| status.condition == Condition::Stale);
    assert!(stale.summary.starts_with("The log is stale"));
    site.node(0).wait_for("WARN The log is stale");
    site.fail("submit --key sensors/1.key --timeout 2s level=9", "");
    let ask = || ureq::get(format!("http://{}/v1/sensors/1", site.address(0)));
    assert!(matches!(ask().call(), Err(ureq::Error::StatusCode(503))), "it may be the one that is cut off");
    let answer = ask().header("cache-control", "max-stale").call().unwrap().into_body().into_reader();
    assert_eq!(serde_json::from_reader::<_, serde_json::Value>(answer).unwrap()["last"], 0);

    site.start_node(2);
    site.wait_for_status(0, |status| status.condition == Condition::Healthy);
    site.wait_for_status(2, |status| status.condition == Condition::Healthy);
    for receipt in saved {
        assert_eq!(site.get(2, &format!("/v1/receipts/{}", receipt["index"]))["entry"], receipt["entry"]);
    }
}

#[test]
fn junk_and_forgeries_are_counted_and_leave_no_mark() {
    let mut site = healthy_site();
    let first = site.submit(0, "level=1");

    let (socket, mut rng) = (UdpSocket::bind("127.0.0.1:0").unwrap(), StdRng::seed_from_u64(1));
    for length in (0..1400).step_by(14) {
        let mut junk: Vec<u8> = (0..length).map(|_| rng.random()).collect();
        junk.iter_mut().zip([1, 0]).for_each(|(byte, claimed_sender)| *byte = claimed_sender);
        socket.send_to(&junk, site.address(0)).unwrap();
    }
    let status = site.wait_for_status(0, |status| status.counts.rejected.values().sum::<u64>() >= 100);
    assert_eq!(status.protocol.banned, []);

    let entry: Entry = serde_json::from_value(first["entry"].clone()).unwrap();
    let Some(mut next) = entry.readings().next() else { panic!("a reading was saved") };
    next.number += 1;
    let forged = Entry::new(&Payload::Reading(next), entry.signature()).unwrap();
    let submit = |entry: &Entry| format!("submit --entry {}", hex::encode(entry.bytes()));
    assert!(site.fail(&submit(&forged), "").contains("refused"));
    site.run(&submit(&entry), "");

    site.wait_for_logs(&[first, site.submit(0, "level=2")]);
    assert!(site.node(0).lines().iter().all(|line| line.contains("INFO")));
}

#[test]
fn a_node_that_cannot_write_stops_and_returns_once_it_can() {
    let mut site = healthy_site();
    let mut saved = vec![site.submit(0, "level=1")];
    site.node(0).stop();

    // The kernel refuses any write past a file's first kilobyte.
    let mut cramped = Program::spawn(&mut site.first_node_after("trap '' XFSZ; ulimit -f 2"));
    assert_eq!(cramped.exit_code(), Some(1));
    cramped.wait_for("cannot write to its disk");
    cramped.wait_for("start the node again");

    saved.push(site.submit(0, "level=2"));
    site.start_node(0);
    site.wait_for_logs(&saved);
}

#[test]
fn too_many_lost_journals_stop_the_valley_until_an_operator_restores_it() {
    let mut site = healthy_site();
    let mut saved = vec![site.submit(0, "level=1")];
    site.wait_for_logs(&saved);
    for node in [2, 3] {
        site.nodes[node] = None;
        fs::remove_dir_all(site.path(&format!("node-{node}/data"))).unwrap();
    }
    site.start_node(2);
    site.start_node(3);
    let status = site.wait_for_status(3, |status| status.condition == Condition::JournalsLost);
    assert!(status.summary.contains("an operator acts") && !status.status.serving);
    site.wait_for_status(0, |status| status.condition == Condition::Stale);

    site.restore(&[]);
    saved.push(site.submit(0, "level=2"));
    site.wait_for_logs(&saved);
}

/// An address whose datagrams are passed on from a socket that is never read.
fn one_way_to(address: SocketAddr) -> SocketAddr {
    let [inlet, outlet] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").expect("a free port"));
    let entrance = inlet.local_addr().expect("it is bound");
    std::thread::spawn(move || {
        let mut datagram = [0; 1500];
        while let Ok(length) = inlet.recv(&mut datagram) {
            _ = outlet.send_to(&datagram[..length], address);
        }
    });
    entrance
}

/// It listens where nobody sends, and has no way back, so its peers hear it ask, and it never hears them answer.
#[test]
fn a_node_that_is_heard_and_cannot_vote_is_not_in_the_margin() {
    let mut site = Site::laid_out();
    let mistaken = site.valley.roster.clone().with_addresses(|node| {
        let address = site.address(node.index());
        let udp =
            if node.0 == 3 { tidewatch_node::free_addresses(1).unwrap()[0] } else { one_way_to(address) };
        (udp, format!("http://{address}"))
    });
    site.write("mistaken.toml", &mistaken.to_toml());
    site.write("node-3/node.toml", &site.read("node-3/node.toml").replace("roster.toml", "mistaken.toml"));
    (0..4).for_each(|node| site.start_node(node));

    let hears_all = |status: &NodeStatus| {
        status.protocol.live.len() == 3 && status.protocol.unanswering == [tidewatch_proof::NodeId(3)]
    };
    let status =
        site.wait_for_status(0, |status| hears_all(status) && status.status.serving && status.margin >= 0);
    assert_eq!(status.margin, 0, "{}", status.summary);

    site.nodes[2] = None;
    let status = site.wait_for_status(0, |status| status.condition == Condition::Stale);
    assert!(status.margin < 0, "{}", status.summary);
}
