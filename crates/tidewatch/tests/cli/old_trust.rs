//! Trusted nodes whose roster's file is from before a change.

use crate::applying::start_newcomers;
use crate::changes::{enact, pilot};
use crate::harness::{Site, eventually};
use crate::restore_guards::{name_archives, trust_two, wait_for_objection};
use crate::retention::Guided;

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
        site.wait_for_status_at(node, |it| it["log_size"].as_u64() > flood);
    }
    site.nodes.fill_with(|| None);
    site.shell("rm -r node-[012]/data");
    site
}

impl Site {
    /// For newcomers too.
    fn wait_for_status_at(&self, node: usize, wanted: impl Fn(&serde_json::Value) -> bool) {
        let config: toml::Table = self.read(&format!("node-{node}/node.toml")).parse().expect("TOML");
        let words = format!("status --json {}", config["http"].as_str().expect("an address"));
        let status = || serde_json::from_slice(&self.output(&words, "").stdout).ok();
        eventually(|| format!("node {node} to change from {:?}", status()), || status().filter(&wanted));
    }
}

fn trust_three(site: &mut Site, keys: &str) {
    for node in 0..3 {
        site.configure(node, &format!("trust_lost_journal = true\n{keys}"));
        site.start_node(node as u16);
    }
}

#[test]
fn nodes_that_have_had_a_later_roster_are_not_trusted_under_the_first() {
    let mut site = grown_and_lost();
    trust_three(&mut site, "");
    wait_for_objection(&site, "it has had roster 2 before");
    (4..8).for_each(|node| site.start_node(node));
    site.submit(1, "level=0.1");
    assert!(site.run("tail --from 0 --once", "").contains("level=9.9"));
}

#[test]
fn trusted_nodes_of_a_private_log_wait_for_the_strangers_that_they_hear_to_show_them_the_changes() {
    let mut site = grown_and_lost();
    site.shell(&format!("{FORGET}; umask 077; openssl rand -hex 16 > tokens"));
    (4..8).for_each(|node| site.start_node(node));
    (4..8).for_each(|node| drop(site.node(node).wait_for("has started")));
    trust_three(&mut site, "tokens = '../tokens'");
    (0..3).for_each(|node| drop(site.node(node).wait_for("has started")));
    let serving = || Some(site.get(0, "/v1/roster")).filter(|it| it["serving"] == true);
    assert_eq!(eventually(|| "node 0 to serve".into(), serving)["epoch"], 2);
}

#[test]
fn trust_that_was_taken_under_an_earlier_roster_does_not_pass_over_the_archives() {
    let mut site = pilot();
    name_archives(&site);
    let calm = site.submit(1, "level=1");
    site.wait_for_logs(&[calm]);
    site.node(3).stop();
    site.submit(1, "level=9.9");
    site.nodes.fill_with(|| None);
    site.shell(&format!("{FORGET}; rm -r node-[012]/data"));
    site.start_node(2);
    trust_two(&mut site);
    (0..2).for_each(|node| _ = site.wait_for_status(node, |it| !it.protocol.journal_lost));
    site.start_node(3);
    wait_for_objection(&site, "not trusted yet, since archive \"north\" cannot be read");
}

#[test]
fn a_restored_node_keeps_its_journal_though_the_line_of_trust_is_left_in_its_config() {
    let mut guided = Guided::new(pilot());
    let site = &mut guided.site;
    name_archives(site);
    site.submit(1, "level=9.9");
    site.run("archive copy --once north", "");
    site.nodes.fill_with(|| None);
    (0..2).for_each(|node| site.configure(node, "trust_lost_journal = true"));
    guided.restore();
    guided.site.submit(1, "level=1");
}

/// They see just what they would if the roster had never changed.
#[test]
#[should_panic(expected = "the valley went on")]
fn known_issue_trusted_nodes_that_know_nothing_of_a_change_do_not_open_the_old_epoch() {
    let mut site = grown_and_lost();
    site.shell(FORGET);
    trust_three(&mut site, "");
    wait_for_objection(&site, "it has had roster 2 before");
}
