//! Entries that only a few nodes hold, while the others are replaced, restored or emptied.

use std::fs;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewatch_node::Condition;
use tidewatch_proof::{Prefix, Snapshot};

use crate::changes::prepare_newcomer;
use crate::drops::{Archives, floor};
use crate::harness::{Site, eventually};
use crate::late_archives::{go_by, half_dropped};
use crate::retention::{Guided, status_of};
use crate::skips::{empty, wipe};

fn young(entries: u64) -> Guided {
    let (guided, _, ()) = Guided::with_history(|log| {
        log.seconds += 9 * 86_400;
        log.grow_to(entries, 1..7);
    });
    guided
}

fn wait_for_all(site: &Site) {
    (0..4).for_each(|node| drop(site.wait_for_status(node, |it| it.condition == Condition::Healthy)));
}

#[test]
fn the_last_holders_are_not_released_unchecked_when_all_nodes_are_replaced_at_once() {
    static DELAY_S: AtomicU64 = AtomicU64::new(4);
    let mut guided = young(100_000);
    let site = &mut guided.site;
    let delay = |_: &mut Vec<u8>| std::thread::sleep(Duration::from_secs(DELAY_S.load(SeqCst)));
    let _archives = Archives::start(site, "/pieces/", delay);
    site.write("nodes.toml", &site.read("roster.toml"));
    wait_for_all(site);
    for _ in 0..4 {
        let newcomer = prepare_newcomer(site);
        site.start_node(newcomer);
        site.run(&format!("roster add node-{newcomer}.toml"), "");
    }
    (4..8).for_each(|node| drop(site.node(node).wait_for("from a snapshot")));
    site.shell("mv south/segments/000000/000000023.seg aside");
    DELAY_S.store(0, SeqCst);
    (0..4).for_each(|node| drop(site.run(&format!("roster remove {node}"), "")));
    site.run("roster sign --key holder-0.key --yes", "");
    let apply = || site.output("roster apply --timeout 5s", "");
    let mut waits = 0;
    let keeps_waiting = || {
        let output = apply();
        assert!(!output.status.success(), "the nodes are released: {output:?}");
        waits += u8::from(String::from_utf8_lossy(&output.stderr).contains("has yet to check"));
        (waits == 3).then_some(())
    };
    eventually(|| "`apply` to wait for the check".into(), keeps_waiting);
    site.shell("mv aside south/segments/000000/000000023.seg");
    eventually(|| "the release".into(), || apply().status.success().then_some(()));
}

#[test]
fn what_a_restore_has_skipped_does_not_pass_for_checked() {
    let mut guided = young(20_000);
    guided.follow("Bounding the nodes' disks");
    let site = &mut guided.site;
    site.wait_for_status(3, |it| it.retention.as_ref().is_some_and(|it| it.sound() == 2));
    wait_for_all(site);
    let receipt = site.get(3, "/v1/receipts/9000");
    (0..2).for_each(|archive| guided.stop_archive(archive));
    let site = &mut guided.site;
    for name in ["north", "south"] {
        let path = site.path(&format!("{name}/segments/000000/000000017.seg"));
        let sound = fs::read(&path).unwrap();
        fs::write(path, [&sound[..sound.len() - 100], &[0; 100]].concat()).unwrap();
    }
    site.lose_disks(0..2);
    site.nodes.fill_with(|| None);
    site.run("restore propose north south", "");
    site.run("roster sign --key holder-0.key --yes", "");
    for node in 0..4 {
        let vote = site.run(&format!("restore node -c node-{node}/node.toml north --also south"), "");
        site.write(&format!("{node}.json"), &vote);
    }
    site.run("restore seal 0.json 1.json 2.json 3.json", "");
    site.write("nodes.toml", &site.read("roster.toml"));
    site.start_all();
    (0..2).for_each(|archive| guided.restart(archive, str::to_owned));
    let site = &mut guided.site;
    wait_for_all(site);
    assert!(floor(site, 0) > 9000);
    for node in [3, 2] {
        wipe(site, node);
        assert!(floor(site, node.into()) <= 9000, "node {node} has skipped what no archive serves");
    }
    assert_eq!(site.get(2, "/v1/receipts/9000")["entry"], receipt["entry"]);
}

#[test]
fn an_archive_that_hides_a_snapshots_mark_keeps_no_node_out() {
    let (mut guided, _) = Guided::old();
    let hide_mark = |answer: &mut Vec<u8>| {
        let (prefix, _) = borsh::from_slice::<(Prefix, Snapshot)>(answer).unwrap();
        let unmarked = Snapshot { before: prefix.tree.clone(), ..Snapshot::default() };
        *answer = borsh::to_vec(&(prefix, unmarked)).unwrap();
    };
    let archives = Archives::behind_fronts(&guided.site, &["north"], "/snapshots/", hide_mark);
    guided.wait_for_floors(0..4, 8000);
    // A node asks the archives in an order of its own.
    while archives.lies.lock().unwrap().is_empty() {
        wipe(&mut guided.site, 3);
    }
}

#[test]
fn one_archives_hole_makes_no_node_pass_over_the_last_copy_while_another_archive_is_away() {
    let mut guided = half_dropped();
    let receipt = guided.site.get(0, "/v1/receipts/6500");
    guided.site.shell("rm south/segments/000000/00000001[0-3].seg");
    guided.site.wait_for_status(0, |it| it.summary.contains("is stuck or damaged"));
    guided.stop_archive(0);
    let site = &mut guided.site;
    for node in [3, 2] {
        wipe(site, node);
        assert!(floor(site, node.into()) > 6500);
    }
    empty(site, 1);
    site.start_node(1);
    site.wait_for_status(1, |it| {
        assert!(!it.status.serving, "it lets its operator go on to empty the last holder");
        it.summary.contains("Start the archives")
    });
    guided.restart(0, str::to_owned);
    guided.site.wait_for_status(1, |it| it.condition == Condition::Healthy);
    assert!(floor(&guided.site, 1) <= 6500);
    assert_eq!(guided.site.get(1, "/v1/receipts/6500")["entry"], receipt["entry"]);
}

#[test]
fn drops_go_on_once_all_nodes_have_given_up_the_end_of_a_lost_segment() {
    let mut guided = half_dropped();
    let site = &mut guided.site;
    site.shell("rm north/segments/000000/00000001[01].seg south/segments/000000/00000001[01].seg");
    site.wait_for_status(0, |it| it.retention.iter().flat_map(|it| &it.archives).all(|it| it.size == 5120));
    site.node(0).stop();
    site.shell("cp -r node-0/data kept");
    (0..4).for_each(|node| wipe(site, node));
    let _copiers = go_by(site, ["east", "west"], 1);
    guided.wait_for_floors(0..4, 13_000);
    guided.site.run("audit kept east west", "");
}

#[test]
fn status_fails_while_what_a_node_has_skipped_may_have_one_copy_left() {
    let mut guided = half_dropped();
    guided.site.shell("rm south/segments/000000/00000001[0-3].seg");
    guided.site.wait_for_status(0, |it| it.summary.contains("is stuck or damaged"));
    guided.stop_archive(0);
    let site = &mut guided.site;
    [3, 2].into_iter().for_each(|node| wipe(site, node));
    let wait_for = |site: &Site, is_exposed: bool| {
        let status = || site.output(&format!("status {}", site.address(3)), "");
        let fits = |it: &std::process::Output| match is_exposed {
            true => String::from_utf8_lossy(&it.stderr).contains("may have the last copy"),
            false => it.status.success(),
        };
        eventually(|| format!("{:?}", status()), || Some(status()).filter(fits));
    };
    wait_for(site, false);
    site.nodes[0] = None;
    wait_for(site, true);
    site.start_node(0);
    wait_for(site, false);
}

#[test]
#[should_panic(expected = "no copy is left")]
fn known_issue_a_stretch_that_the_archives_have_lost_outlasts_the_nodes_that_hold_it() {
    let mut guided = half_dropped();
    let entry = hex::decode(guided.site.get(0, "/v1/receipts/6500")["entry"].as_str().unwrap()).unwrap();
    guided.site.shell("rm south/segments/000000/00000001[0-3].seg");
    guided.site.wait_for_status(0, |it| it.summary.contains("is stuck or damaged"));
    guided.stop_archive(0);
    let site = &mut guided.site;
    [3, 2].into_iter().for_each(|node| wipe(site, node));
    site.shell("rm north/segments/000000/00000001[23].seg");
    let is_held = |site: &Site| {
        let logs =
            (0..4).flat_map(|node| fs::read(site.path(&format!("node-{node}/data/log-000000.entries"))));
        logs.into_iter().any(|log| log.windows(16).any(|it| entry.ends_with(it)))
    };
    assert!(is_held(site));
    [1, 0].into_iter().for_each(|node| empty(site, node));
    assert!(is_held(site), "no copy is left");
}

#[test]
#[should_panic(expected = "no copy is left")]
fn known_issue_dropped_history_outlasts_its_loss_in_every_archive() {
    let guided = half_dropped();
    let site = &guided.site;
    site.get(0, "/v1/receipts/100");
    site.shell("rm north/segments/000000/000000002.seg south/segments/000000/000000002.seg");
    assert_eq!(status_of(site, 0, "/v1/receipts/1100"), 200, "no copy is left");
}
