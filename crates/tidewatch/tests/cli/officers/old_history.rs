//! Statements that came through a restore, and that nodes have dropped from their logs.

use tidewatch_archive::MadeUpLog;
use tidewatch_proof::{
    Book, Change, Dated, LogTime, SensorId, SensorRecord, SensorSecret, Sheet, Statement, secret_file,
};

use super::gates::{answers_within, documents, expect, expect_on_the_page, follow};
use crate::gates::{ALERT, UNKNOWN};
use crate::harness::{Site, eventually};
use crate::retention::{Guided, status_of};

const RULES: &str = "sender = 'a@b'
[[rule]]\nname = 'r'\ngauges = { gauge-7 = 7, gauge-0 = 0 }\nkind = 'level'\nabove = 3\nsilent_after = '1h'";
const OFFICERS: [SensorId; 2] = [SensorId(8), SensorId(9)];

fn secret(officer: SensorId) -> SensorSecret {
    SensorSecret::from_seed([officer.0 as u8; 32])
}

fn say(log: &mut MadeUpLog, book: &mut Book, officer: SensorId, statement: &Statement) {
    let (bytes, roster) = (statement.to_bytes().expect("it fits"), log.valley.roster.clone());
    let sheets = Sheet::cut(&bytes, officer, book.last_number(officer), 1_000 * log.seconds);
    let entries = Vec::from_iter(
        sheets.map(|it| secret(officer).sign(&roster.params().network, &it).expect("it fits")),
    );
    for (index, entry) in (log.size()..).zip(entries.clone()) {
        book.take(&roster, &Dated { index, time: LogTime::from_bits(log.seconds), entry });
    }
    log.log_signed(entries);
}

fn enrol(log: &mut MadeUpLog) -> Book {
    let mut change = Change::to(&log.valley.roster);
    let record = |id: SensorId| (id, SensorRecord::of_officer(secret(id).public(), format!("officer-{id}")));
    change.sensors.extend(OFFICERS.map(record));
    log.enact(&change);
    Book::default()
}

fn adopt(log: &mut MadeUpLog, book: &mut Book, rules: &str) {
    say(log, book, OFFICERS[0], &Statement::Rules { text: rules.into(), reason: "why".into() });
    let now = LogTime::from_bits(log.seconds);
    let proposal = book.proposals(&log.valley.roster, log.size(), now).next().expect("a proposal").digest;
    say(log, book, OFFICERS[1], &Statement::Approval { proposal });
}

/// A follower that kept up has these alerts at the edit, and cannot know what gauge 0 reports later.
#[test]
fn a_follower_that_comes_late_to_an_edit_alerts_at_the_last_readings_of_drowned_gauges() {
    let rules = |above: u8| {
        let own = [
            ("back", "gauge-0 = 0 }"),
            ("codes", "gauge-3 = 3 }"),
            ("two", "gauge-1 = 1, gauge-2 = 2 }\nagree = 2"),
        ];
        let keys = format!("kind = 'level'\nabove = {above}\nvalid = [0, 12]\nsilent_after = '1m'");
        let own =
            own.map(|(name, gauges)| format!("[[rule]]\nname = '{name}'\ngauges = {{ {gauges}\n{keys}\n"));
        format!("sender = 'a@b'\n{}", own.concat())
    };
    let (guided, _, floods) = Guided::with_history(|log| {
        let report = |log: &mut MadeUpLog, gauge, mm| {
            let index = log.size();
            log.log(&[(SensorId(gauge), 1_000 * log.seconds, mm)]);
            index
        };
        log.grow_to(100, 4..8);
        let mut book = enrol(log);
        adopt(log, &mut book, &rules(6));
        let [back, _, codes] = [0, 1, 3].map(|gauge| report(log, gauge, 5_000));
        for _ in 0..30 {
            log.grow_to(log.size() + 300, 4..8);
            report(log, 3, 99_000);
        }
        log.grow_to(70_000, 4..8);
        let two = report(log, 2, 5_000);
        adopt(log, &mut book, &rules(4));
        log.grow_to(72_000, 4..8);
        report(log, 0, 5_100);
        log.grow_to(72_100, 4..8);
        [format!("-{back}-back.xml"), format!("-{codes}-codes.xml"), format!("-{two}-two.xml")]
    });
    let site = &guided.site;
    let _follower = follow(site, "late", "--logged-rules");
    let files = documents(site, "late", 3);
    assert!(
        files.len() == 3 && files.iter().zip(&floods).all(|(it, end)| it.ends_with(end)),
        "{files:?}, not {floods:?}"
    );
    site.run(&format!("verify late/{}", files.join(" late/")), "");
}

/// Its officers have made rules and suspended gauge 7, in the first segment of a history that is old enough to drop.
fn with_old_statements() -> Guided {
    let (guided, ..) = Guided::with_history(|log| {
        log.grow_to(100, 1..7);
        let mut book = enrol(log);
        adopt(log, &mut book, RULES);
        let suspension =
            Statement::Suspension { gauge: SensorId(7), seconds: 30 * 86_400, reason: "why".into() };
        say(log, &mut book, OFFICERS[1], &suspension);
        log.grow_to(6_000, 1..7);
        log.seconds += 9 * 86_400;
        log.grow_to(7_000, 1..7);
    });
    guided
}

#[test]
fn a_new_follower_and_the_page_find_rules_and_a_suspension_that_every_node_has_dropped() {
    let mut guided = with_old_statements();
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_floors(0..4, 1_000);
    let site = &guided.site;
    let _followers =
        [follow(site, "end", "--logged-rules --from end"), follow(site, "first", "--logged-rules")];
    expect(site, &["end"], UNKNOWN, "gauge-");
    site.submit(0, "level=1");
    site.submit(7, "level=9");
    expect(site, &["first"], UNKNOWN, "gauge-7 is suspended");
    // The follower that began at the end cannot know that its first reading follows no gap.
    site.submit(0, "level=1");
    expect(site, &["end", "first"], UNKNOWN, "gauge-7 is suspended");
    expect_on_the_page(site, 0, "unknown");
    assert!(site.run("officer status", "").contains("officer-9 suspends gauge-7"));
    site.submit(0, "level=4");
    expect(site, &["end", "first"], ALERT, "gauge-0");
    expect_on_the_page(site, 0, "alert");
    assert_eq!(site.get(0, "/page/river.json")["rules"][0]["high"], serde_json::json!([0]));

    // The log becomes private, and no node has a login at any other.
    let (site, token) = (&mut guided.site, "0123456789abcdef0123456789abcdef");
    site.shell(&format!("umask 077; echo {token} > tokens"));
    for node in 0..4 {
        site.node(node).stop();
        let config = format!("node-{node}/node.toml");
        site.write(&config, &format!("tokens = '../tokens'\n{}", site.read(&config)));
        site.start_node(node as u16);
    }
    let river = || {
        let request = ureq::get(format!("http://{}/page/river.json", site.address(0)));
        let answer = request.header("authorization", format!("Bearer {token}")).call().ok()?;
        serde_json::from_reader::<_, serde_json::Value>(answer.into_body().into_reader()).ok()
    };
    eventually(
        || format!("the alert in {:?}", river()),
        || river().filter(|it| it["rules"][0]["answer"] == "alert"),
    );
}

fn dropped() -> Guided {
    let mut guided = with_old_statements();
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_floors(0..4, 5_000);
    secret_file::create(&guided.site.path("officer.key"), &secret(OFFICERS[0]).seed()).expect("room");
    guided
}

fn wait_for_files(site: &Site, nodes: std::ops::Range<usize>) {
    for path in nodes.flat_map(|node| OFFICERS.map(|id| format!("node-{node}/data/statements-{id}"))) {
        eventually(|| path.clone(), || site.path(&path).exists().then_some(()));
    }
}

/// Restarts all nodes, after this has been done to their folders.
fn restart_after(site: &mut Site, deed: &str) {
    (0..4).for_each(|node| site.node(node).stop());
    site.shell(deed);
    site.start_all();
}

fn expect_live_work(site: &Site) {
    site.run("officer resume gauge-7 --reason back", "");
    let _follower = follow(site, "new", "--logged-rules --from end");
    expect(site, &["new"], UNKNOWN, "gauge-");
    site.submit(7, "level=4");
    expect(site, &["new"], ALERT, "gauge-7");
    assert_eq!(site.run("officer log --since 30d", "").lines().count(), 4);
}

#[test]
fn officers_sign_and_a_new_follower_alerts_while_every_archive_is_away() {
    let mut guided = dropped();
    wait_for_files(&guided.site, 0..4);
    (0..2).for_each(|archive| guided.stop_archive(archive));
    // Node 3 has only its peers to get them from.
    restart_after(&mut guided.site, "rm node-3/data/statements-8; echo rot > node-3/data/statements-9");
    let site = &guided.site;
    assert_eq!(status_of(site, 0, "/v1/receipts/100"), 503);
    expect_live_work(site);
    let is_mended = || site.path("node-3/data/statements-9").metadata().unwrap().len() > 100;
    eventually(|| "node 3 to mend its file".into(), || is_mended().then_some(()));
    expect_on_the_page(site, 3, "alert");
}

/// No folder of an earlier release has the files.
#[test]
fn nodes_that_have_dropped_statements_unkept_fetch_them_past_lost_segments() {
    let mut guided = dropped();
    guided.site.shell("rm */segments/000000/00000000[1-7].seg");
    (0..2).for_each(|archive| guided.restart(archive, str::to_owned));
    restart_after(&mut guided.site, "rm -f node-*/data/statements-*");
    expect_live_work(&guided.site);
    wait_for_files(&guided.site, 0..4);
}

#[test]
#[should_panic(expected = "statements cannot be read")]
fn known_issue_officers_can_sign_though_a_statement_is_in_no_archive_and_on_no_node() {
    let mut guided = dropped();
    guided.site.shell("rm */segments/000000/000000000.seg");
    (0..2).for_each(|archive| guided.restart(archive, str::to_owned));
    restart_after(&mut guided.site, "rm -f node-*/data/statements-*");
    guided.site.run("officer note hello --timeout 20s", "");
}

#[test]
#[should_panic(expected = "its alert waits")]
fn known_issue_a_follower_whose_place_is_in_dropped_history_raises_alerts_while_the_archives_are_away() {
    let mut guided = dropped();
    (0..2).for_each(|archive| guided.stop_archive(archive));
    let site = &guided.site;
    site.write("rules.toml", RULES);
    let _follower = follow(site, "old", "--rules rules.toml");
    site.submit(0, "level=4");
    assert!(answers_within(site, "old", "alert", 15), "its alert waits");
}
