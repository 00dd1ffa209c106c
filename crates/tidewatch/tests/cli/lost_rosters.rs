//! Nodes that have lost their disks, and whose roster's file is from before a change.

use serde_json::Value;

use crate::applying::start_newcomers;
use crate::changes::{enact, pilot};
use crate::harness::{Site, eventually};

/// As if the nodes' machines had been lost with their disks.
const FORGET: &str = "rm -rf machine node-?/node.key.*";

/// The valley has grown to seven nodes, and all are down. The three first ones have lost their disks.
fn grown_and_lost() -> Site {
    let mut site = pilot();
    site.submit(1, "level=9.9");
    let add = format!("roster add {}", start_newcomers(&mut site).join(" "));
    site.run(&add, "");
    enact(&site, "remove 3");
    let flood = site.submit(2, "level=1")["index"].as_u64();
    for node in [0, 1, 2, 4, 5, 6, 7] {
        let config: toml::Table = site.read(&format!("node-{node}/node.toml")).parse().expect("TOML");
        let words = format!("status --json {}", config["http"].as_str().expect("an address"));
        let status = || serde_json::from_slice::<Value>(&site.output(&words, "").stdout).ok();
        eventually(
            || format!("node {node}: {:?}", status()),
            || status().filter(|it| it["log_size"].as_u64() > flood),
        );
    }
    site.nodes.fill_with(|| None);
    site.shell("rm -r node-[012]/data");
    site
}

/// They are a quorum of the first roster, and without their stamps they see just what they would if it had never changed.
#[test]
fn lost_nodes_do_not_open_the_old_epoch_and_a_restore_keeps_the_later_one() {
    for has_stamps in [true, false] {
        let mut site = grown_and_lost();
        if !has_stamps {
            site.shell(FORGET);
        }
        (0..3).for_each(|node| site.start_node(node));
        site.wait_for_status(0, |it| {
            assert!(!it.status.serving, "the valley went on");
            it.uptime_ms > 8000
        });
        (4..8).for_each(|node| site.start_node(node));
        eventually(
            || "node 0 to learn of the changes".into(),
            || (site.get(0, "/v1/roster")["epoch"] == 2).then_some(()),
        );

        site.nodes.fill_with(|| None);
        let each = |step: &str| {
            let files = [0, 1, 2, 4, 5, 6, 7].map(|node| {
                let file = format!("{step}-{node}.txt");
                site.write(&file, &site.run(&format!("restore {step} -c node-{node}/node.toml"), ""));
                file
            });
            files.join(" ")
        };
        site.run(&format!("restore propose {}", each("offer")), "");
        site.run("roster sign --key holder-0.key --yes", "");
        site.run(&format!("restore seal {}", each("node")), "");
        site.write("nodes.toml", &site.read("roster.toml"));
        [0, 1, 2, 4, 5, 6, 7].into_iter().for_each(|node| site.start_node(node));
        site.submit(1, "level=0.1");
        assert!(site.run("tail --from 0 --once", "").contains("level=9.9"));
    }
}

#[test]
fn lost_nodes_of_a_private_log_are_shown_the_changes_by_nodes_that_they_do_not_know() {
    let mut site = grown_and_lost();
    site.shell(&format!("{FORGET}; umask 077; openssl rand -hex 16 > tokens"));
    (4..8).for_each(|node| site.start_node(node));
    (4..8).for_each(|node| drop(site.node(node).wait_for("has started")));
    for node in 0..3 {
        site.configure(node, "tokens = '../tokens'");
        site.start_node(node as u16);
        site.node(node).wait_for("has started");
    }
    let moved_on = || {
        let roster = site.get(0, "/v1/roster");
        assert!(roster["epoch"] == 2 || roster["serving"] == false, "the old epoch went on");
        (roster["epoch"] == 2).then_some(())
    };
    eventually(|| "node 0 to learn of the changes".into(), moved_on);
}
