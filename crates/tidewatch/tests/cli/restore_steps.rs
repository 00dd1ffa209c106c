//! The steps of a restore, repeated, given up, interrupted and out of order.

use std::time::{Duration, SystemTime};
use std::{fs, thread};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;
use tidewatch_proof::{Change, Purpose, Staging, Successor, Valley};

use crate::changes::{check_everywhere, enact, pilot, roster};
use crate::harness::{Site, eventually};
use crate::late_archives::half_dropped;

const SIGN: &str = "roster sign --key holder-0.key --yes";

/// Runs a node's step as a shell does that leads its output to `STEP.ID`.
fn step(site: &Site, name: &str, node: usize, more: &str) -> bool {
    let output = site.output(&format!("restore {name} -c node-{node}/node.toml{more}"), "");
    fs::write(site.path(&format!("{name}.{node}")), output.stdout).expect("room on the disk");
    output.status.success()
}

/// The files of a step that are not empty.
fn outputs(site: &Site, name: &str) -> String {
    let is_there = |name: &String| fs::metadata(site.path(name)).is_ok_and(|it| it.len() > 0);
    (0..4).map(|node| format!("{name}.{node}")).filter(is_there).map(|it| format!(" {it}")).collect()
}

/// A stopped valley that has lost two disks, and the receipt of its last reading.
fn crippled(mut site: Site) -> (Site, Value) {
    let saved = site.submit(1, "level=9.9");
    site.nodes.fill_with(|| None);
    site.shell("mv node-0/data found-0; mv node-1/data found-1");
    (site, saved)
}

/// An operator who takes the steps in any order.
struct Tired<'a> {
    site: &'a mut Site,
    random: StdRng,
    /// The archive that is named, after a space.
    archive: &'a str,
    /// The nodes whose old disks have turned up.
    found: Vec<usize>,
}

impl Tired<'_> {
    /// Takes the manual's step with this number for one node or for all, unless it is refused.
    fn take(&mut self, number: u8, nodes: std::ops::Range<usize>) {
        let (site, archive) = (&*self.site, self.archive);
        match number {
            2 => nodes.for_each(|node| _ = step(site, "offer", node, "")),
            3 => _ = site.output(&format!("restore propose{}{archive}", outputs(site, "offer")), ""),
            4 => _ = site.output(SIGN, ""),
            5 => nodes.for_each(|node| _ = step(site, "node", node, archive)),
            6 => _ = site.output(&format!("restore seal{}", outputs(site, "node")), ""),
            _ => site.write("nodes.toml", &site.read("roster.toml")),
        }
    }

    fn slip(&mut self) {
        let (node, slip) = (self.random.random_range(0..4), self.random.random_range(0..10));
        println!("slip {slip} at node {node}");
        match slip {
            0..3 => {
                let number = self.random.random_range(2..8);
                self.take(number, node..node + 1);
            }
            3 => self.take(2, 0..4),
            4 => _ = self.site.output(&format!("restore propose{}", self.archive), ""),
            5 => _ = fs::remove_file(self.site.path("change.toml")),
            6 => _ = self.site.output("roster set-gauge 6 --name weir", ""),
            7 => {
                let (name, more) = [("offer", ""), ("node", self.archive)][self.random.random_range(0..2)];
                self.site.write(&format!("{name}.{node}"), "");
                let _killed = self.site.spawn(&format!("restore {name} -c node-{node}/node.toml{more}"));
                thread::sleep(Duration::from_millis(self.random.random_range(0..120)));
            }
            8 if node < 2 && !self.found.contains(&node) => {
                self.site.shell(&format!("rm -rf node-{node}/data; mv found-{node} node-{node}/data"));
                self.found.push(node);
            }
            _ => {
                self.start(node);
                self.site.nodes[node] = None;
            }
        }
    }

    /// Returns whether the node runs.
    fn start(&mut self, node: usize) -> bool {
        self.site.start_node(node as u16);
        let program = self.site.node(node);
        let outcome =
            || program.has_said("has started").then_some(true).or(program.has_ended().then_some(false));
        eventually(|| format!("node {node}"), outcome)
    }

    /// Begins again at step 2, and does as the errors say.
    fn finish(&mut self, epoch: u32) {
        if roster(self.site).params().epoch > epoch {
            self.found.iter().for_each(|node| self.site.shell(&format!("rm -r node-{node}/data")));
        }
        self.take(7, 0..4);
        self.site.shell("rm -f change.toml");
        let refusal = self.site.output(&format!("restore propose{}", self.archive), "").stderr;
        if String::from_utf8_lossy(&refusal).contains("has been sealed") {
            for node in 0..4 {
                if !self.start(node) {
                    self.site.node(node).wait_for("If that restore was given up");
                    self.site.shell(&format!("rm node-{node}/data/restore"));
                    assert!(self.start(node));
                }
            }
            // Its voters are a quorum, unless their folders have gone.
            if self.found.is_empty() {
                return;
            }
        }
        self.site.shell("rm -f change.toml");
        self.site.restore(&Vec::from_iter(self.archive.split_whitespace()));
    }
}

fn search(site: Site, seed: u64, archive: &str) {
    println!("seed {seed}");
    let (mut site, saved) = crippled(site);
    let epoch = roster(&site).params().epoch;
    let mut tired =
        Tired { site: &mut site, random: StdRng::seed_from_u64(seed), archive, found: Vec::new() };
    for number in (2..8).cycle().take(tired.random.random_range(4..14)) {
        println!("step {number}");
        tired.take(number, 0..4);
        while tired.random.random_ratio(2, 5) {
            tired.slip();
        }
    }
    tired.finish(epoch);
    let next = site.submit(1, "level=1");
    site.run("verify", &saved.to_string());
    assert!(next["index"].as_u64() > saved["index"].as_u64());
    let proof: Value = site.run(&format!("receipt --wait 0s {}", saved["index"]), "").parse().expect("JSON");
    assert_eq!(proof["receipt"]["entry"], saved["entry"]);
}

#[test]
fn after_any_order_of_steps_the_manual_brings_back_every_reading() {
    (0..8).for_each(|seed| search(pilot(), seed, ""));
}

#[test]
fn so_it_does_after_a_change_of_the_roster_and_with_an_archive() {
    for seed in 8..14 {
        let site = pilot();
        enact(&site, "revoke gauge-7");
        site.run("archive copy --once north", "");
        search(site, seed, " north");
    }
}

#[test]
fn so_it_does_under_a_retention() {
    for seed in 14..17 {
        let mut guided = half_dropped();
        (0..2).for_each(|archive| guided.stop_archive(archive));
        search(guided.site, seed, " north");
    }
}

/// The valley of [`crippled`], with every node's vote in `node.ID`.
fn voted() -> (Site, Value) {
    let (site, saved) = crippled(pilot());
    site.run("restore propose", "");
    site.run(SIGN, "");
    assert!((0..4).all(|node| step(&site, "node", node, "")));
    (site, saved)
}

#[test]
fn a_sealed_restore_outlasts_new_offers_and_can_be_sealed_again() {
    let (mut site, saved) = voted();
    assert!(site.fail("restore propose", "").contains("exists"));
    let seal = format!("restore seal{}", outputs(&site, "node"));
    assert_eq!(site.run(&seal, ""), site.run(&seal, ""));
    site.shell("rm change.toml; cp roster.toml nodes.toml");
    assert!(site.fail("restore propose", "").contains("Give every node that roster"));
    site.start_all();
    check_everywhere(&site, &[saved]);
}

#[test]
fn a_sealed_restore_whose_voters_are_lost_can_be_tried_again_with_a_disk_that_has_saved_it() {
    let (mut site, saved) = crippled(pilot());
    site.shell("cp roster.toml before.toml");
    site.run("restore propose", "");
    site.run(SIGN, "");
    assert!((0..3).all(|node| step(&site, "node", node, "")));
    site.run("restore seal node.0 node.1 node.2", "");
    site.shell("rm -r change.toml node-[0-2]/data; cp roster.toml nodes.toml");
    site.start_node(3);
    eventually(|| "the change".into(), || site.path("node-3/data/change.00000001").exists().then_some(()));
    site.wait_for_status(3, |it| it.epoch == 2);
    site.shell("cp before.toml roster.toml; cp before.toml nodes.toml; mv found-0 node-0/data");
    site.restore(&[]);
    check_everywhere(&site, &[saved]);
}

#[test]
fn a_node_that_has_voted_for_a_later_try_does_not_start_under_an_earlier_one() {
    let (mut site, saved) = voted();
    site.shell("cp roster.toml earlier.toml; rm change.toml");
    site.run(&format!("restore seal --roster earlier.toml{}", outputs(&site, "node")), "");
    site.restore_stopped(&[]);
    site.fail("restore seal --roster earlier.toml node.0 node-1.txt node-2.txt node-3.txt", "");
    site.shell("cp earlier.toml nodes.toml");
    assert!(site.fail("node -c node-2/node.toml", "").contains("has voted for a restore that"));
    site.shell("cp roster.toml nodes.toml");
    site.start_all();
    check_everywhere(&site, &[saved]);
}

#[test]
fn votes_under_more_or_other_holders_spoil_neither_the_seal_nor_a_disk() {
    let site = pilot();
    for holder in ["a", "b", "c"] {
        site.write(holder, &site.run(&format!("keygen holder --key {holder}.key --name {holder}"), ""));
    }
    enact(&site, "set-authority a b c");
    let (mut site, saved) = crippled(site);
    site.run("restore propose", "");
    site.shell("cp change.toml apart.toml");
    let sign = |file, holder| site.run(&format!("roster sign {file} --key {holder}.key --yes"), "");
    for (file, holder) in
        [("change.toml", "b"), ("change.toml", "c"), ("apart.toml", "a"), ("apart.toml", "b")]
    {
        sign(file, holder);
    }
    assert!(step(&site, "node", 0, "") && step(&site, "node", 3, " apart.toml"));
    assert!(site.fail("restore node -c node-3/node.toml", "").contains("other holders have signed"));
    sign("change.toml", "a");
    sign("change.toml", "b");
    assert!((1..3).all(|node| step(&site, "node", node, "")));
    site.run("restore seal node.0 node.1 node.2", "");
    site.shell("cp roster.toml nodes.toml");
    site.start_all();
    check_everywhere(&site, &[saved]);
}

#[test]
fn a_restore_that_was_given_up_cannot_be_applied() {
    let (mut site, _) = crippled(pilot());
    site.run("restore propose", "");
    site.shell("mv found-0 node-0/data; mv found-1 node-1/data");
    site.start_all();
    let since = site.submit(1, "level=4.2");
    site.run("roster revoke gauge-3", "");
    site.run(SIGN, "");
    assert!(site.fail("roster apply", "").contains("delete that file"));
    site.write("dated.json", &site.run(&format!("receipt --wait 0s {}", since["index"]), ""));
    site.run("audit --receipt dated.json --node 0,1,2,3", "");
}

#[test]
fn no_node_stages_a_restore_though_the_authority_has_signed_it() {
    let valley = Valley::new([1; 32], 4, 8).and_then(|it| it.with_authority(&[2; 32], 1, None)).unwrap();
    for restored_at in [None, Some(1_800_000_000)] {
        let text = Change { restored_at, ..Change::to(&valley.roster) }.to_text().unwrap();
        let permit = valley.order(Purpose::Stage, Successor::new(&valley.roster, &text).unwrap().terms);
        let staged = Staging { text, permit: permit.to_entry() }.verify(&valley.roster);
        assert_eq!(staged.is_ok(), restored_at.is_none());
    }
}

#[test]
fn an_unsigned_change_that_was_left_behind_joins_no_other_unasked() {
    let site = pilot();
    site.run("roster revoke gauge-3", "");
    let file = fs::File::options().append(true).open(site.path("change.toml")).unwrap();
    file.set_modified(SystemTime::now() - Duration::from_hours(1)).unwrap();
    let refusal = site.fail("roster set-gauge 5 --name ford", "");
    assert!(refusal.contains("gauge-3") && refusal.contains("--resume"), "{refusal}");
    let shown = site.run("roster set-gauge 5 --name ford --resume", "");
    assert!(shown.contains("gauge-3") && shown.contains("ford"), "{shown}");
}

#[test]
fn an_offer_from_before_the_last_restore_stands_for_no_disk() {
    let (mut site, _) = crippled(pilot());
    site.restore(&[]);
    site.submit(1, "level=1");
    site.nodes.fill_with(|| None);
    assert!((0..3).all(|node| step(&site, "offer", node, "")));
    let propose = format!("restore propose{}", outputs(&site, "offer"));
    assert!(site.fail(&format!("{propose} offer-3.txt"), "").contains("offer-3.txt was made at"));
    assert!(site.run(&propose, "").contains("There is no offer from node 3"));
}

#[test]
fn the_votes_of_an_earlier_restore_seal_no_later_one() {
    let (mut site, saved) = voted();
    let seal = format!("restore seal{}", outputs(&site, "node"));
    site.run(&seal, "");
    site.shell("rm change.toml; cp roster.toml nodes.toml");
    site.start_all();
    check_everywhere(&site, &[saved]);

    site.nodes.fill_with(|| None);
    site.shell("rm -r node-[01]/data");
    site.run("restore propose", "");
    assert!(site.fail(&seal, "").contains("for an earlier restore"));
}

#[test]
fn a_second_offer_holds_though_an_empty_folder_was_made_after_the_first() {
    let (site, _) = crippled(pilot());
    assert!(step(&site, "offer", 0, ""));
    site.shell("mkdir node-0/data");
    assert!((0..4).all(|node| step(&site, "offer", node, "")));
    site.run(&format!("restore propose{}", outputs(&site, "offer")), "");
    site.run(SIGN, "");
    site.run("restore node -c node-0/node.toml", "");
}
