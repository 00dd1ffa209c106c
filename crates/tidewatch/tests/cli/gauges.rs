//! `tidewatch gauge` through kills, outages, bad disks and a broker that restarts.

use std::fs;
use std::sync::Arc;

use serde_json::Value;
use tidewatch_client::Http;
use tidewatch_proof::{NodeId, Payload, Receipt};

use crate::harness::{Program, Site, eventually};
use crate::mosquitto::Mosquitto;

const GAUGE: &str = "gauge --key sensors/0.key --spool spool";

/// The values in the log, which holds one sensor's entries, once there are `count` of them.
fn logged(site: &Site, count: usize) -> Vec<String> {
    let runtime = tokio::runtime::Runtime::new().expect("a runtime");
    let http = Http::new(Arc::new(site.valley.roster.clone()));
    let page =
        || runtime.block_on(http.page(NodeId(0), 0, 2048)).ok().filter(|page| page.entries.len() >= count);
    let show = |payload| match payload {
        Payload::Reading(reading) => reading.measurements[0].decimal(),
        Payload::Gap(gap) => format!("gap {}-{}", gap.from, gap.to),
    };
    eventually(|| format!("{count} entries"), page)
        .entries
        .iter()
        .map(|entry| show(entry.payload()))
        .collect()
}

fn waiting(site: &Site) -> u64 {
    let backlog: Value = serde_json::from_str(&site.run("backlog spool --json", "")).expect("JSON");
    backlog["waiting"].as_u64().expect("a count")
}

/// Kills every node, has a gauge store these lines, and kills the gauge too.
fn store_during_an_outage(site: &mut Site, lines: &[&str]) {
    site.nodes.fill_with(|| None);
    let (before, mut gauge) = (waiting(site), site.spawn(GAUGE));
    lines.iter().for_each(|line| gauge.type_line(line));
    eventually(
        || format!("{:#?}", gauge.lines()),
        || (waiting(site) == before + lines.len() as u64).then_some(()),
    );
}

fn restart_nodes(site: &mut Site) {
    (0..4).for_each(|node| site.start_node(node));
    site.wait_until_serving();
}

#[test]
fn lines_become_receipts_in_order_and_bad_ones_are_named() {
    let site = Site::start();
    let input = "1.250\ntime,level\n1800000000,2\n[{\"n\":\"rain\",\"u\":\"mm\",\"v\":3}]";
    let output = site.run(&format!("{GAUGE} --json"), input);
    let receipts: Vec<Receipt> = output.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(receipts.iter().all(|receipt| receipt.verify(&site.valley.roster).is_ok()));
    assert_eq!(receipts.iter().map(|receipt| receipt.entry.number()).collect::<Vec<_>>(), [1, 2, 3]);
    assert_eq!(site.run("backlog spool", ""), "0 waiting\n");

    let complaint = site.fail(GAUGE, &format!("{}\ndepth=1\n", "9".repeat(100_000)));
    assert!(
        complaint.contains("line 1: it is longer") && complaint.contains("line 2: bad measurement"),
        "{complaint}"
    );
    assert!(site.fail("gauge --key sensors/1.key --spool spool", "").contains("another sensor"));

    fs::remove_dir_all(site.path("spool")).unwrap();
    assert_eq!(site.run(GAUGE, "4\n"), "saved number 4 at index 3\n");
    assert_eq!(logged(&site, 4), ["1.250", "2", "3", "4"]);
}

#[test]
fn a_gauge_killed_at_any_moment_never_signs_a_number_twice() {
    let site = Site::start();
    let (mut said, mut value) = (Vec::new(), 0);
    for life in 0..12 {
        let mut gauge = site.spawn(&format!("{GAUGE} --json"));
        // Values keep coming up to the kill, so that it finds some at every stage.
        let receipts_wanted = 1 + 3 * life;
        let feed = || {
            value += 1;
            gauge.type_line(&value.to_string());
            Some(gauge.lines()).filter(|lines| lines.len() >= receipts_wanted)
        };
        said.extend(eventually(|| format!("receipts in life {life}"), feed));
    }
    said.extend(site.run(&format!("{GAUGE} --json"), "").lines().map(String::from));

    // A number signed twice would show as a notice among the receipts, or as a value out of order.
    let receipts: Vec<Receipt> = said.iter().map(|line| serde_json::from_str(line).expect(line)).collect();
    let count = receipts.iter().map(|receipt| receipt.entry.number()).max().unwrap();
    let values: Vec<u64> =
        logged(&site, count.min(2048) as usize).iter().map(|text| text.parse().unwrap()).collect();
    assert!(values.is_sorted_by(|a, b| a < b), "{values:?}");
    assert_eq!(waiting(&site), 0);
}

#[test]
fn a_backlog_goes_in_order_with_a_gap_for_what_the_disk_lost() {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    let mut values: Vec<_> = (1..=600).map(|value| value.to_string()).collect();
    store_during_an_outage(&mut site, &values[1..].iter().map(String::as_str).collect::<Vec<_>>());
    let shown = site.run("backlog spool", "");
    assert!(
        shown.starts_with("599 waiting\n  number 2  ") && shown.ends_with("level=11\n  and 589 more\n"),
        "{shown}"
    );

    let segment = site.path("spool/00000000000000000001.entries");
    let mut bytes = fs::read(&segment).unwrap();
    let slot = bytes.len() / 600;
    bytes[2 * slot..4 * slot].fill(0xff);
    fs::write(segment, bytes).unwrap();
    values.splice(2..4, ["gap 3-4".into()]);

    let mut gauge = site.spawn(GAUGE);
    gauge.wait_for("numbers 3 to 4 are damaged");
    gauge.wait_for("599 waiting on disk");
    restart_nodes(&mut site);
    gauge.wait_for("saved number 600 ");
    assert_eq!(logged(&site, 599), values);
}

#[test]
fn readings_whose_numbers_were_taken_meanwhile_are_signed_again() {
    let mut site = Site::start();
    site.run(GAUGE, "1\n");
    site.run("gauge --key sensors/0.key --spool elsewhere", "2\n3\n4\n");
    store_during_an_outage(&mut site, &["5", "6"]);
    restart_nodes(&mut site);
    assert_eq!(site.run(GAUGE, ""), "saved number 5 at index 4\nsaved number 6 at index 5\n");
    assert_eq!(logged(&site, 6), ["1", "2", "3", "4", "5", "6"]);
}

#[test]
fn no_message_is_lost_while_the_gauge_or_the_broker_is_away() {
    let site = Site::start();
    let mut broker = Mosquitto::start(&site);
    let command = format!("{GAUGE} --mqtt {} --topic weir/+", broker.address);
    let listen = || -> Program {
        let mut gauge = site.spawn(&command);
        gauge.wait_for("listening to weir/+");
        gauge
    };
    broker.publish("weir/a", "0", &["--retain"]);
    let mut gauge = listen();
    broker.publish("weir/a", "nonsense", &[]);
    gauge.wait_for("skipped a message on weir/a");
    broker.publish("weir/a", "rain\n1\n2", &[]);
    gauge.wait_for("saved number 2 ");
    gauge.stop();

    // More than the broker may send ahead of their acknowledgements.
    (3..=50).for_each(|value| broker.publish("weir/b", &value.to_string(), &[]));
    let mut gauge = listen();
    gauge.wait_for("saved number 50 ");
    broker.stop();
    gauge.wait_for("the broker cannot be reached");
    broker.resume();
    broker.publish("weir/a", r#"[{"n":"level","v":51}]"#, &[]);
    gauge.wait_for("saved number 51 ");
    assert_eq!(logged(&site, 51), (1..=51).map(|value| value.to_string()).collect::<Vec<_>>());
    gauge.stop();

    // The broker's session outlives a change of topic.
    let mut gauge = site.spawn(&command.replace("weir/+", "sluice"));
    gauge.wait_for("listening to sluice");
    broker.publish("weir/a", "0", &[]);
    broker.publish("sluice", "52", &[]);
    gauge.wait_for("saved number 52 ");
    assert_eq!(logged(&site, 52)[51..], ["52"]);
}
