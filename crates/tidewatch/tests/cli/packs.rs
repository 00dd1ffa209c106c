//! Backlogs that `tidewatch gauge` has packed, as every reader sees them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::SystemTime;

use serde_json::Value;

use crate::alerts::file_of;
use crate::bad_disk::copy_folder;
use crate::gauges::{self, logged, restart_nodes, store_during_an_outage, waiting};
use crate::harness::{Site, eventually};
use crate::light_followers::name_gauges;

const GAUGE: &str = "gauge --key sensors/0.key --spool spool --pack";

/// Each row's level is its number in thousandths, and has as many decimals as it needs.
fn level(number: u64) -> String {
    (number as f64 / 1000.0).to_string()
}

fn rows(numbers: RangeInclusive<u64>) -> String {
    let rows = numbers.map(|number| format!("{},{}\n", 1_700_000_000 + 60 * number, level(number)));
    format!("time,level\n{}", String::from_iter(rows))
}

fn objects(lines: &str) -> Vec<Value> {
    lines.lines().map(|line| line.parse().expect("JSON")).collect()
}

fn numbers<'a>(readings: impl IntoIterator<Item = &'a Value>) -> Vec<u64> {
    readings.into_iter().filter_map(|it| it.get("reading").unwrap_or(it)["number"].as_u64()).collect()
}

fn listed(answer: &Value) -> Vec<u64> {
    numbers(answer["readings"].as_array().expect("a list"))
}

#[test]
fn by_default_each_reading_of_a_backlog_has_its_own_receipt_and_that_receipts_integer_index() {
    let site = Site::start();
    let receipts = objects(&site.run(&format!("{} --json", gauges::GAUGE), &rows(1..=200)));
    let indices =
        |all: &[Value]| Vec::from_iter(all.iter().map(|it| it["index"].as_u64().expect("an integer")));
    let saved = indices(&receipts);
    assert!(saved.len() == 200 && saved.is_sorted_by(|a, b| a < b), "{saved:?}");
    assert_eq!(indices(&objects(&site.run("tail --from 0 --once --json", ""))), saved);
    let rest = site.run(&format!("tail --from {} --once --format csv", saved[99] + 1), "");
    let cells = rest.lines().skip(1).map(|row| row.split(',').next().unwrap().parse::<u64>().unwrap());
    assert_eq!(Vec::from_iter(cells), saved[100..]);
}

#[test]
fn every_reader_gets_each_reading_of_a_packed_backlog_once() {
    let (site, all) = (Site::start(), Vec::from_iter(1..=700));
    site.write("rows.csv", &rows(1..=700));
    let said = site.run(&format!("{GAUGE} --file rows.csv"), "");
    assert_eq!(Vec::from_iter(said.lines().filter_map(|it| it.split(' ').nth(2)?.parse::<u64>().ok())), all);
    let entries = site.readings(700);
    assert!(entries.len() < 60, "{entries:?}");

    let tailed = site.run("tail --from 0 --once --json", "");
    let lines = objects(&tailed);
    assert_eq!(numbers(&lines), all);
    assert!(lines.is_sorted_by(|a, b| a["index"].as_f64() < b["index"].as_f64()));
    assert!(
        lines
            .iter()
            .zip(1..)
            .all(|(line, at)| line["measurements"][0]["value"].as_f64() == level(at).parse().ok())
    );
    assert_eq!(numbers(&objects(&site.run("tail --once --json -n 3", ""))), all[697..]);
    assert_eq!(numbers(&objects(&site.run("tail --once --json --sensor 0 -n 99", ""))), all[601..]);
    assert_eq!(site.run("tail --from 0 --once --format csv", "").lines().count(), 701);

    let (index, pack) = &entries[1];
    let proof = site.run(&format!("receipt {index}.02"), "");
    assert_eq!(numbers(&objects(&site.run("verify --json", &proof))), Vec::from_iter(pack.numbers()));
    let alone =
        site.valley.sensors[0].sign(&site.valley.roster.params().network, &pack.payloads().nth(1).unwrap());
    let receipt = site.run(&format!("submit --entry {}", hex::encode(alone.unwrap().bytes())), "");
    assert_eq!(objects(&receipt)[0]["index"], *index);
    site.run("archive copy --once vault", "");
    assert_eq!(site.run("archive export --format json vault", ""), tailed);
    assert!(site.run("audit vault", "").contains("700 readings among them"));

    assert_eq!(listed(&site.get(0, "/v1/sensors")), [700]);
    for limit in [7, 600] {
        let (mut paged, mut before) = (Vec::new(), Some(u64::MAX));
        while let Some(number) = before {
            let page = site.get(0, &format!("/v1/sensors/0/readings?limit={limit}&before={number}"));
            assert!(listed(&page).len() <= limit.min(512));
            paged.splice(..0, listed(&page));
            before = page["next"].as_u64();
        }
        assert_eq!(paged, all);
    }

    // Both ends of this span fall inside packs.
    let span = "0 --since 2023-11-14T22:18Z --until 2023-11-14T23:18Z";
    let evidence = site.run(&format!("evidence {span}"), "");
    for report in [site.run(&format!("history --json {span}"), ""), site.run("verify --json", &evidence)] {
        assert_eq!(listed(&report.parse::<Value>().unwrap()["gauges"][0]), all[4..64]);
    }
}

#[test]
fn rows_that_come_in_an_outage_are_packed_after_it() {
    let mut site = Site::start();
    let mut gauge = site.spawn(GAUGE);
    gauge.type_line(&level(1));
    gauge.wait_for("saved number 1 ");
    site.nodes.fill_with(|| None);
    // A row that is held has no number yet, so it is counted and not listed.
    let mut typed = 1;
    while !site.run("backlog spool", "").contains("more") {
        typed += 1;
        gauge.type_line(&level(typed));
        std::thread::sleep(std::time::Duration::from_secs(2));
    }
    (typed + 1..=30).for_each(|number| gauge.type_line(&level(number)));
    eventually(|| "the rows".into(), || (waiting(&site) == 29).then_some(()));
    restart_nodes(&mut site);
    assert_eq!(logged(&site, 30), Vec::from_iter((1..=30).map(level)));
    assert!(site.readings(30).len() < 10, "{:?}", site.readings(30));
}

/// The copy divides the same rows into other packs, of which the log can take none that begins at a taken number.
#[test]
fn an_old_copy_of_a_spool_neither_loses_nor_doubles_a_packed_row() {
    let mut site = Site::start();
    site.run(GAUGE, &rows(1..=1));
    copy_folder(&site, "spool", "copy");
    store_during_an_outage(&mut site, &Vec::from_iter(rows(2..=4).lines().skip(1)));
    site.write("rows.csv", &rows(2..=200));
    let copy = "gauge --key sensors/0.key --spool copy --pack --file rows.csv";
    let cut_off = site.spawn(copy);
    eventually(|| "numbers".into(), || site.run("backlog copy", "").contains("number 2 ").then_some(()));
    drop(cut_off);
    restart_nodes(&mut site);
    site.run(GAUGE, &(rows(5..=100) + &rows(777..=777)));
    site.run(copy, "");
    let order = (1..=100).chain([777]).chain(102..=200).chain([101]);
    assert_eq!(logged(&site, 201), Vec::from_iter(order.map(level)));
}

#[test]
fn two_floods_in_one_pack_have_documents_of_their_own_through_a_restart() {
    follow_two_packed_floods(" --whole-log");
}

#[test]
fn a_light_follower_gives_each_flood_in_a_pack_its_documents() {
    follow_two_packed_floods("");
}

#[cfg(test)]
fn follow_two_packed_floods(options: &str) {
    let site = Site::start();
    name_gauges(&site, [1, 2]);
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let row = |at: u64| format!("{},{}\n", now - 70 + at, if [55, 69].contains(&at) { 2.9 } else { 1.1 });
    site.write("rows.csv", &format!("time,level\n{}", String::from_iter((0..70).map(row))));
    site.run(&format!("{GAUGE} --file rows.csv"), "");
    let follow = &format!("follow --rules named.toml --alerts alerts --bookmark gate{options}");
    let mut before = site.spawn(follow);
    let files = || {
        BTreeSet::from_iter(before.lines().iter().filter(|it| it.contains("-ford:")).map(|it| file_of(it)))
    };
    let mut files =
        eventually(|| format!("{:#?}", before.lines()), || Some(files()).filter(|it| it.len() == 3));
    before.stop();
    let mut after = site.spawn(follow);
    site.run(GAUGE, "level=1.1\n");
    files.insert(file_of(&after.wait_for("All clear")));
    assert_eq!(files.len(), 4);
    site.run(&format!("verify --rules named.toml {}", Vec::from_iter(files).join(" ")), "");
}

#[test]
fn packed_readings_differ_in_their_index_and_in_their_whole_number() {
    let site = Site::start();
    site.write("rows.csv", &rows(1..=700));
    site.run(&format!("{GAUGE} --file rows.csv"), "");
    let lines = objects(&site.run("tail --from 0 --once --json", ""));
    assert!(lines.iter().map(|line| line["number"].as_u64()).eq((1..=700).map(Some)));
    assert!(lines.is_sorted_by(|one, next| one["index"].as_f64() < next["index"].as_f64()));
}

#[test]
fn an_export_says_once_that_its_indices_must_not_be_rounded() {
    let site = Site::start();
    site.write("rows.csv", &rows(1..=700));
    site.run(&format!("{GAUGE} --file rows.csv"), "");
    let said = site.output("tail --from 0 --once --json", "").stderr;
    assert_eq!(String::from_utf8_lossy(&said).matches("rounds them").count(), 1);
    site.spawn("follow --format csv").wait_for("rounds them");
}

#[test]
#[should_panic(expected = "taken for repeats")]
fn known_issue_a_program_that_rounds_the_index_keeps_every_packed_reading() {
    let site = Site::start();
    site.write("rows.csv", &rows(1..=700));
    site.run(&format!("{GAUGE} --file rows.csv"), "");
    let mut lines = objects(&site.run("tail --from 0 --once --json", ""));
    lines.dedup_by_key(|line| line["index"].as_f64().map(f64::trunc));
    assert_eq!(lines.len(), 700, "the others are taken for repeats");
}
