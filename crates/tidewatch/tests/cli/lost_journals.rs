//! Valleys that lose too many journals, and are restored step by step as `docs/restoring.md` gives it.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use std::{fs, thread};

use rand::seq::SliceRandom;
use serde_json::Value;
use tidewatch_node::Condition;
use tidewatch_proof::{Receipt, Roster};

use crate::changes::{follow_guide, pilot};
use crate::harness::{Program, Site, eventually};
use crate::hoarders::{reading, submission};

impl Site {
    /// Kills the nodes, restores the valley from their disks and these archives, and starts them. Returns what `propose` said.
    pub(crate) fn restore(&mut self, archives: &[&str]) -> String {
        let said = self.restore_stopped(archives);
        self.start_all();
        said
    }

    /// The same without the start.
    pub(crate) fn restore_stopped(&mut self, archives: &[&str]) -> String {
        self.nodes.fill_with(|| None);
        if !self.path("holder-0.key").exists() {
            follow_guide(self, "A valley that has no authority", 0);
        }
        let each = |step: &str, more: &str| {
            let run = |node| {
                let (name, words) =
                    (format!("{step}-{node}.txt"), format!("restore {step} -c node-{node}/node.toml{more}"));
                self.write(&name, &self.run(&words, ""));
                name
            };
            Vec::from_iter((0..self.nodes.len()).map(run)).join(" ")
        };
        let more = String::from_iter(archives.iter().map(|name| format!(" {name}")));
        let said = self.run(&format!("restore propose {}{more}", each("offer", "")), "");
        self.run("roster sign --key holder-0.key --yes", "");
        let first = archives.first().map_or(String::new(), |name| format!(" {name}"));
        self.run(&format!("restore seal {}", each("node", &first)), "");
        self.write("nodes.toml", &self.read("roster.toml"));
        said
    }

    pub(crate) fn lose_disks(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes {
            self.nodes[node] = None;
            fs::remove_dir_all(self.path(&format!("node-{node}/data"))).expect("it is there");
        }
    }
}

#[test]
fn the_manuals_commands_bring_back_a_valley_that_has_lost_two_disks_of_four() {
    let mut site = pilot();
    let mut saved = vec![site.submit(0, "level=1")];
    site.lose_disks([0, 2]);
    site.nodes.fill_with(|| None);
    let guide = include_str!("../../../../docs/restoring.md");
    let commands = guide.split("```sh\n").nth(1).and_then(|rest| rest.split("```").next()).unwrap();
    site.shell(&commands.replace("tidewatch ", &format!("'{}' ", env!("CARGO_BIN_EXE_tidewatch"))));

    // A service may start before it has been given the roster.
    site.start_node(0);
    assert!(site.node(0).exit_code() == Some(1) && site.node(0).has_said("Give it the roster"));
    site.write("nodes.toml", &site.read("roster.toml"));
    site.start_all();
    site.run("verify", &saved[0].to_string());
    saved.push(site.submit(0, "level=2"));
    site.wait_for_logs(&saved);
}

#[test]
fn a_config_that_trusts_a_lost_journal_is_refused_with_the_cure() {
    let site = Site::laid_out();
    site.configure(0, "trust_lost_journal = true");
    let said = site.fail("node --config node-0/node.toml", "");
    assert!(said.contains("remove that line") && said.contains("docs/restoring.md"), "{said}");
}

#[test]
fn two_disks_of_four_that_are_lost_under_load_cost_no_receipt() {
    for _ in 0..runs() {
        assert_eq!(lose_under_load(2), 0);
    }
}

#[test]
fn three_disks_of_four_that_are_lost_under_load_cost_no_reading_and_leave_no_false_receipt() {
    (0..runs()).for_each(|_| _ = lose_under_load(3));
}

/// `RUNS=30` searches further.
fn runs() -> usize {
    std::env::var("RUNS").map_or(1, |runs| runs.parse().expect("a number"))
}

/// The nodes die in a random order, a few milliseconds apart, while gauges, a follower and a copier run. Returns how many
/// receipts the restore has voided.
fn lose_under_load(lost: usize) -> usize {
    let mut site = pilot();
    let mut gauges = start_gauges(&site);
    site.write("clients.toml", &site.read("roster.toml"));
    let copier = site.spawn("archive copy --roster clients.toml --every 200ms north");
    let mut tail = site.spawn("tail --roster clients.toml --from 0");
    save_more(&mut gauges);
    let is_over = AtomicBool::new(false);
    let mut order = [0, 1, 2, 3];
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                gauges.iter_mut().for_each(|gauge| gauge.type_line("1"));
                thread::sleep(Duration::from_millis(5));
            }
        });
        thread::sleep(Duration::from_millis(rand::random_range(300..1000)));
        order.shuffle(&mut rand::rng());
        for node in order {
            site.nodes[node] = None;
            thread::sleep(Duration::from_millis(rand::random_range(0..30)));
        }
        is_over.store(true, SeqCst);
    });
    let deaths = order;
    order.shuffle(&mut rand::rng());
    site.lose_disks(order[..lost].iter().copied());
    let said = site.restore_stopped(&["north"]);
    let before = Vec::from_iter(gauges.iter().flat_map(receipts));
    site.start_all();
    save_more(&mut gauges);

    let roster = Roster::load(&site.path("roster.toml")).expect("a sound roster");
    let last = site.submit(7, "level=7.25")["index"].as_u64();
    (0..4).for_each(|node| _ = site.wait_for_status(node, |it| Some(it.status.log_size) > last));
    let log = site.readings(site.places(&[last.expect("an index")])[0] + 1);
    let (mut void, mut moved) = (0, 0);
    for receipt in &before {
        let index = log.iter().find(|(_, entry)| *entry == receipt.entry).map(|(index, _)| *index);
        assert!(index.is_some(), "a saved reading is not in the log: {receipt:?}");
        let holds = receipt.verify(&roster).is_ok();
        assert!(!holds || index == Some(receipt.index), "a false receipt verifies: {receipt:?}");
        void += usize::from(!holds);
        moved += usize::from(index != Some(receipt.index));
    }
    let account = said.lines().next().and_then(|line| line.split(": ").nth(1)).expect("an account");
    let held: u64 = account.split(' ').next().and_then(|it| it.parse().ok()).expect("the longest log");
    let (count, pooled) = (before.len(), before.iter().filter(|it| it.index >= held).count());
    println!(
        "died {deaths:?}, lost {:?}: {count} receipts, {pooled} in no log, {void} void, {moved} moved. {account}",
        &order[..lost]
    );

    let has_gone_on = || (tail.has_said("level=7.25") || lost == 3 && tail.has_said("forked")).then_some(());
    eventually(|| format!("the follower: {:#?}", tail.lines().last()), has_gone_on);
    let size = || serde_json::from_slice::<Value>(&site.output("archive show --json north", "").stdout).ok();
    eventually(
        || format!("the copier: {:#?}", copier.lines()),
        || size().filter(|it| it["entries"].as_u64() > last),
    );
    println!("the follower has gone on: {}", !tail.has_ended());
    site.run("audit north --node 0,1,2,3", "");
    void
}

/// Of the three nodes that keep their disks, two were down, so the newest readings are on one disk alone.
#[test]
fn four_lost_journals_of_seven_cost_no_reading_that_one_disk_still_holds() {
    let mut site = Site::of_size(7);
    site.start_all();
    let mut gauges = start_gauges(&site);
    save_more(&mut gauges);
    site.nodes[..2].fill_with(|| None);
    save_more(&mut gauges);
    // The one that keeps its disk dies first, so the others may yet finish a seal that it never sees.
    site.nodes[2..].fill_with(|| None);
    site.lose_disks(3..7);

    (0..7).for_each(|node| site.start_node(node));
    // Not even the nodes that kept their disks may serve yet, as they cannot know what was saved last.
    (0..7).for_each(|node| _ = site.wait_for_status(node, |node| node.condition == Condition::JournalsLost));
    site.restore(&[]);
    save_more(&mut gauges);

    let receipts = Vec::from_iter(gauges.iter().flat_map(receipts));
    let newest = receipts.iter().map(|receipt| receipt.index).max().unwrap();
    for node in 0..7 {
        site.wait_for_status(node, |node| node.status.serving && node.status.log_size > newest);
        for receipt in &receipts {
            let served = site.get(node, &format!("/v1/receipts/{}", receipt.index));
            assert_eq!(served["entry"], serde_json::json!(receipt.entry), "node {node}");
        }
    }
    site.run("audit --node 0,1,2,3,4,5,6", "");
}

/// Three nodes save so many readings of one gauge, are killed, and lose their checkpoints. The fourth never ran.
fn without_checkpoints(count: u64) -> Site {
    let mut site = Site::laid_out();
    let names = (0..3)
        .flat_map(|node| ["a", "b"].map(|copy| site.path(&format!("node-{node}/data/checkpoint.{copy}"))));
    let checkpoints = Vec::from_iter(names);
    (0..3).for_each(|node| site.start_node(node));
    site.wait_until_serving();
    for run in Vec::from_iter((1..=count).map(|number| reading(&site, 0, number))).chunks(50) {
        let url = format!("http://{}/v1/entries", site.address(2));
        let is_saved = || ureq::post(&url).send(submission(run)).ok().filter(|answer| answer.status() == 200);
        eventually(|| "receipts".into(), is_saved);
    }
    site.nodes.fill_with(|| None);
    checkpoints.iter().for_each(|path| fs::remove_file(path).expect("it is there"));
    site
}

#[test]
fn a_restore_keeps_the_readings_of_a_journal_whose_oldest_sector_has_rotted() {
    let mut site = without_checkpoints(20);
    (0..2).for_each(|node| fs::remove_dir_all(site.path(&format!("node-{node}/data"))).unwrap());
    let mut journal = fs::read(site.path("node-2/data/journal-0")).unwrap();
    journal[20] ^= 1;
    fs::write(site.path("node-2/data/journal-0"), journal).unwrap();
    (0..4).for_each(|node| site.start_node(node));
    (0..4).for_each(|node| _ = site.wait_for_status(node, |it| it.condition == Condition::JournalsLost));
    site.nodes[2] = None;
    site.start_node(2);
    assert!(site.wait_for_status(2, |it| it.protocol.live.len() == 4).protocol.journal_lost);
    site.restore(&[]);
    site.submit(1, "level=1");
    assert_eq!(site.readings(1)[0].1.sensor().0, 0, "saved readings are gone");
    site.readings(21);
}

/// One piece of the log is whole in its file, and no peer can bring a log on that ends there.
#[test]
fn a_young_valley_that_has_lost_all_its_checkpoints_goes_on_from_its_journals() {
    let mut site = without_checkpoints(600);
    site.start_all();
    site.submit(1, "level=1");
    assert_eq!(site.readings(601)[599].1.number(), 600);
}

/// Keeps the gauges busy until each has ten more receipts. Further readings are then still on their way.
fn save_more(gauges: &mut [Program]) {
    let wanted = Vec::from_iter(gauges.iter().map(|gauge| receipts(gauge).len() + 10));
    let feed = || {
        gauges.iter_mut().for_each(|gauge| gauge.type_line("1"));
        gauges.iter().zip(&wanted).all(|(gauge, &wanted)| receipts(gauge).len() >= wanted).then_some(())
    };
    eventually(|| "the gauges to get receipts".into(), feed);
}

fn start_gauges(site: &Site) -> Vec<Program> {
    let gauge = |sensor| {
        site.write(&format!("roster-{sensor}.toml"), &site.read("roster.toml"));
        site.spawn(&format!(
            "gauge --roster roster-{sensor}.toml --key sensors/{sensor}.key --spool spool-{sensor} --json"
        ))
    };
    (0..4).map(gauge).collect()
}

fn receipts(gauge: &Program) -> Vec<Receipt> {
    gauge.lines().iter().filter_map(|line| serde_json::from_str(line).ok()).collect()
}
