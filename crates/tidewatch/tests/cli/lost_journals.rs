//! The way out of too many lost journals, step by step as `docs/operating.md` gives it.

use std::fs;

use serde_json::Value;
use tidewatch_node::Condition;

use crate::harness::{Program, Site, eventually};
use crate::hoarders::{reading, submission};

const TRUST: &str = "trust_lost_journal = true\n";

/// Of the three nodes that keep their disks, two were down, so the newest readings are on one disk alone.
#[test]
fn four_lost_journals_of_seven_cost_no_reading_that_one_disk_still_holds() {
    let mut site = Site::of_size(7);
    site.start_all();
    let gauge =
        |sensor| site.spawn(&format!("gauge --key sensors/{sensor}.key --spool spool-{sensor} --json"));
    let mut gauges = Vec::from_iter((0..4).map(gauge));
    save_more(&mut gauges);
    site.nodes[..2].fill_with(|| None);
    save_more(&mut gauges);
    // The one that keeps its disk dies first, so the others may yet finish a seal that it never sees.
    site.nodes[2..].fill_with(|| None);
    for node in 3..7 {
        fs::remove_dir_all(site.path(&format!("node-{node}/data"))).unwrap();
    }

    (0..7).for_each(|node| site.start_node(node));
    // Not even the nodes that kept their disks may serve yet, as they cannot know what was saved last.
    (0..7).for_each(|node| _ = site.wait_for_status(node, |node| node.condition == Condition::JournalsLost));
    // Four are lost and the valley can spare two, so two are trusted.
    for node in [3, 4] {
        restart_with(&mut site, node, |config| format!("{TRUST}{config}"));
    }
    save_more(&mut gauges);
    for node in [3, 4] {
        site.wait_for_status(node, |node| node.condition == Condition::Healthy);
        restart_with(&mut site, node, |config| config.replace(TRUST, ""));
    }
    save_more(&mut gauges);

    let receipts = Vec::from_iter(gauges.iter().flat_map(receipts));
    let index = |receipt: &Value| receipt["index"].as_u64().unwrap();
    let newest = receipts.iter().map(index).max().unwrap();
    for node in 0..7 {
        site.wait_for_status(node, |node| node.status.serving && node.status.log_size > newest);
        for receipt in &receipts {
            let served = site.get(node, &format!("/v1/receipts/{}", index(receipt)));
            assert_eq!(served["entry"], receipt["entry"], "node {node}");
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
fn the_way_out_keeps_the_readings_of_a_journal_whose_oldest_sector_has_rotted() {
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
    (0..2).for_each(|node| restart_with(&mut site, node, |config| format!("{TRUST}{config}")));
    site.submit(1, "level=1");
    site.wait_until_serving();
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

fn receipts(gauge: &Program) -> Vec<Value> {
    let lines = gauge.lines().into_iter().filter_map(|line| serde_json::from_str::<Value>(&line).ok());
    lines.filter(|line| line["index"].is_u64()).collect()
}

fn restart_with(site: &mut Site, node: usize, edit: impl Fn(String) -> String) {
    site.node(node).stop();
    let config = format!("node-{node}/node.toml");
    site.write(&config, &edit(site.read(&config)));
    site.start_node(node as u16);
}
