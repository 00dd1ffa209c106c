//! Gauges whose last entries the nodes have dropped, while no archive answers.

use std::ops::Range;
use std::sync::mpsc;
use std::thread;
use std::time::UNIX_EPOCH;

use serde_json::Value;
use tidewatch_firmware::Settled;
use tidewatch_node::{Condition, Config, free_addresses};
use tidewatch_proof::{Entry, Payload, Reading};

use crate::archives::load;
use crate::firmware_witness;
use crate::gauges::complaints;
use crate::harness::{Program, Site, eventually};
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

fn bring_back_the_archives(guided: &mut Guided) {
    (0..2).for_each(|archive| guided.restart(archive, str::to_owned));
}

/// Emptied nodes skip past all that is logged so far.
fn leave_all_to_absent_archives(guided: &mut Guided) {
    let size = guided.site.get(0, "/v1/roster")["log_size"].as_u64();
    load(&guided.site, 1_200);
    let is_past = |index: u64| Some(index) > size;
    bring_back_the_archives(guided);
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
    lose_the_archives(guided);
}

fn wait_for_backlog(site: &Site, gauge: &Program, rows: u64) {
    eventually(|| format!("{:#?}", gauge.lines()), || (backlog(site)["waiting"] == rows).then_some(()));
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
fn a_row_whose_receipt_only_the_archives_have_waits_for_them_and_holds_up_no_flood() {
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
    site.run(&format!("submit --entry {}", hex::encode(entry.bytes())), "");

    leave_all_to_absent_archives(&mut guided);

    let site = &guided.site;
    let (start, mut gauge) = (site.get(0, "/v1/roster")["log_size"].take(), site.spawn(GAUGE));
    (0..100).for_each(|_| gauge.type_line("level=1"));
    gauge.type_line("level=5");
    gauge.wait_until_said("only the archives can show");
    wait_for_backlog(site, &gauge, 1);
    assert_eq!(counts(site, &start, [1, 2, 5]), [100, 0, 1]);
    assert!(last_number(site) > number + 100);

    bring_back_the_archives(&mut guided);
    gauge.wait_until_said("passing over 1 rows");
    wait_for_backlog(&guided.site, &gauge, 0);
    assert_eq!(counts(&guided.site, &start, [1, 2, 5]), [100, 0, 1]);
}

/// How often each of these levels has been logged from this index on.
fn counts<const N: usize>(site: &Site, start: &Value, levels: [u8; N]) -> [usize; N] {
    let logged = site.run(&format!("tail --once --from {start}"), "");
    levels.map(|level| logged.matches(&format!("level={level}")).count())
}

#[test]
fn an_old_copy_that_starts_with_its_link_down_logs_its_new_rows_at_once_and_its_old_ones_later() {
    let mut guided = dropped();
    guided.site.run(GAUGE, "level=1\n");
    guided.site.shell("cp -r spool copy");
    guided.site.run(GAUGE, &"level=1\n".repeat(20));
    guided.site.shell("rm -r spool; mv copy spool");
    leave_all_to_absent_archives(&mut guided);

    let site = &mut guided.site;
    let start = site.get(0, "/v1/roster")["log_size"].take();
    site.nodes.fill_with(|| None);
    let mut gauge = site.spawn(GAUGE);
    gauge.type_line(&format!("{}level=5\nlevel=5", old_rows(0..1, 3)));
    eventually(
        || "the rows to be stored".into(),
        || (backlog(site)["waiting"].as_u64() >= Some(3)).then_some(()),
    );
    site.start_all();
    gauge.wait_until_said("only the archives can show");
    wait_for_backlog(site, &gauge, 1);
    assert_eq!(counts(site, &start, [3, 5]), [0, 2]);

    bring_back_the_archives(&mut guided);
    wait_for_backlog(&guided.site, &gauge, 0);
    assert_eq!(counts(&guided.site, &start, [3, 5]), [1, 2]);
}

/// Rows of these minutes of a day that is long before the retention.
fn old_rows(minutes: Range<u64>, level: u8) -> String {
    minutes.map(|minute| format!("time={},level={level}\n", 1_700_000_000 + 60 * minute)).collect()
}

#[test]
fn a_new_spool_waits_for_the_archives_only_with_the_rows_that_they_may_have() {
    let (mut guided, command) = (dropped(), format!("{GAUGE} --file rows.csv"));
    guided.site.write("rows.csv", &old_rows(0..30, 4));
    guided.site.run(&command, "");
    guided.site.shell("rm -r spool");
    leave_all_to_absent_archives(&mut guided);

    let site = &guided.site;
    let (start, now_s) =
        (site.get(0, "/v1/roster")["log_size"].take(), UNIX_EPOCH.elapsed().unwrap().as_secs());
    site.write(
        "rows.csv",
        &format!("{}{}time={},level=5\n", old_rows(0..30, 4), old_rows(30..32, 3), now_s - 3_600),
    );
    assert!(complaints(site, &command).contains("32 old ones wait in the spool"));
    assert_eq!(counts(site, &start, [3, 4, 5]), [0, 0, 1]);

    bring_back_the_archives(&mut guided);
    let gauge = guided.site.spawn(GAUGE);
    wait_for_backlog(&guided.site, &gauge, 0);
    assert_eq!(counts(&guided.site, &start, [3, 4, 5]), [2, 0, 1]);
}
