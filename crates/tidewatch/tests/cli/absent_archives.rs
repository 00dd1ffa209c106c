//! Gauges whose last entries the nodes have dropped, while no archive answers.

use std::sync::mpsc;
use std::thread;

use serde_json::Value;
use tidewatch_firmware::Settled;
use tidewatch_node::{Condition, Config, free_addresses};
use tidewatch_proof::{Entry, Payload, Reading};

use crate::archives::load;
use crate::firmware_witness;
use crate::harness::{Site, eventually};
use crate::retention::{Guided, status_of};

/// Gauge 7 has been silent since long before the retention.
const GAUGE: &str = "gauge --key sensors/7.key --spool spool";

fn dropped() -> Guided {
    let (mut guided, _) = Guided::old();
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_floors(0..4, 2_000);
    guided
}

/// The nodes start again, and so have nothing that they have borrowed.
fn lose_the_archives(guided: &mut Guided) {
    (0..2).for_each(|archive| guided.stop_archive(archive));
    (0..4).for_each(|node| guided.site.node(node).stop());
    guided.site.start_all();
    assert_eq!(status_of(&guided.site, 0, "/v1/sensors/7"), 503);
}

fn last_number(site: &Site) -> u64 {
    site.get(0, "/v1/sensors/7/state")["state"]["last"].as_u64().expect("a number")
}

fn backlog(site: &Site) -> Value {
    site.run("backlog spool --json", "").parse().expect("JSON")
}

#[test]
fn a_new_spool_goes_on_from_the_sealed_state() {
    let mut guided = dropped();
    lose_the_archives(&mut guided);
    let (next, mut gauge) = (last_number(&guided.site) + 1, guided.site.spawn(GAUGE));
    gauge.type_line("level=5");
    gauge.wait_for(&format!("saved number {next} "));
}

#[test]
fn a_lone_submission_and_firmware_on_an_empty_spool_go_on_from_the_sealed_state() {
    let (mut guided, nodes) = (dropped(), free_addresses(4).unwrap());
    for (node, address) in nodes.iter().enumerate() {
        let path = guided.site.path(&format!("node-{node}/node.toml"));
        Config { coap: Some(*address), ..Config::load(&path).unwrap() }.save(&path).unwrap();
    }
    lose_the_archives(&mut guided);
    let (site, last) = (&guided.site, last_number(&guided.site));
    let entry: Entry = serde_json::from_value(site.submit(7, "level=5")["entry"].take()).unwrap();
    assert_eq!(entry.number(), last + 1);

    let (valley, (give, levels), (tell, settled)) = (site.valley.clone(), mpsc::channel(), mpsc::channel());
    thread::spawn(move || firmware_witness::run(&valley, 7, &nodes, &levels, &tell));
    give.send(6).unwrap();
    let news = [(); 2].map(|()| eventually(|| "news of the reading".into(), || settled.try_recv().ok()));
    assert_eq!(news, [Settled::Taken { number: 1, new_number: last + 2 }, Settled::Saved(last + 2)]);
}

#[test]
fn a_row_whose_receipt_only_the_archives_have_is_kept_aside_and_holds_up_no_flood() {
    let mut guided = dropped();
    let site = &mut guided.site;
    site.run(GAUGE, "level=1\n");

    // Its last row reaches the log, and its receipt never reaches the gauge.
    site.nodes.fill_with(|| None);
    let mut gauge = site.spawn(GAUGE);
    gauge.type_line("level=2");
    eventually(|| "the row to be stored".into(), || (backlog(site)["waiting"] == 1).then_some(()));
    drop(gauge);
    site.start_all();
    let row: Reading = serde_json::from_value(backlog(site)["oldest"][0].take()).unwrap();
    let (number, network) = (row.number, site.valley.roster.params().network);
    let entry = site.valley.sensors[7].sign(&network, &Payload::Reading(row)).unwrap();
    let receipt: Value =
        site.run(&format!("submit --entry {}", hex::encode(entry.bytes())), "").parse().unwrap();

    // Emptied nodes skip past it.
    load(site, 1_200);
    let is_past = |index: u64| Some(index) > receipt["index"].as_u64();
    (0..2).for_each(|archive| guided.restart(archive, str::to_owned));
    let site = &mut guided.site;
    site.wait_for_status(0, |it| it.retention.iter().flat_map(|it| &it.archives).all(|it| is_past(it.size)));
    for node in 0..4 {
        site.nodes[node] = None;
        site.shell(&format!("rm -r node-{node}/data"));
        site.start_node(node as u16);
        site.wait_until_serving();
        site.wait_for_status(node, |it| {
            it.condition == Condition::Healthy && it.retention.as_ref().is_some_and(|it| is_past(it.floor))
        });
    }
    lose_the_archives(&mut guided);

    let site = &guided.site;
    let (start, mut gauge) = (site.get(0, "/v1/roster")["log_size"].take(), site.spawn(GAUGE));
    (0..100).for_each(|_| gauge.type_line("level=1"));
    gauge.type_line("level=5");
    gauge.wait_until_said("may or may not be saved");
    eventually(|| format!("{:#?}", gauge.lines()), || (backlog(site)["waiting"] == 0).then_some(()));
    let logged = site.run(&format!("tail --once --from {start}"), "");
    assert_eq!(["level=1", "level=2", "level=5"].map(|it| logged.matches(it).count()), [100, 0, 1]);
    assert!(last_number(site) > number + 100 && site.read("spool/skipped").ends_with(",level=2\n"));
}
