//! Clients of a valley that is restored from an archive, and has lost the end of its log.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use tidewatch_follower::cap::Identifier;
use tidewatch_node::free_addresses;
use tidewatch_proof::Roster;
use tidewatch_restore::Offer;

use crate::archives::load;
use crate::changes::{enact, pilot};
use crate::gates::{CLEAR, UNKNOWN, wait_for_answer};
use crate::harness::{Site, eventually};
use crate::light_followers::name_gauges;
use crate::retention::Guided;

/// Archives a calm river, and then logs more than a valley at rest would in the whole test. Returns the last index.
fn outgrow_the_archive(site: &Site) -> u64 {
    site.submit(1, "level=1");
    site.run("archive copy --once north", "");
    load(site, 240);
    site.write("old.toml", &site.read("roster.toml"));
    let last = site.submit(1, "level=1.25")["index"].as_u64().expect("an index");
    site.wait_for_status(3, |node| node.status.log_size > last);
    last
}

#[test]
fn no_follower_of_the_lost_log_is_fresh_while_the_restored_one_is_shorter() {
    let mut guided = Guided::new(pilot());
    let site = &mut guided.site;
    name_gauges(site, [2, 3]);
    let follow = |name: &str| {
        let mode = if name.contains("light") { "--light" } else { "--whole-log" };
        format!("follow --rules named.toml --from 0 --state {name} --bookmark {name}.kept {mode}")
    };
    let lost = outgrow_the_archive(site);
    let names = ["light", "whole", "light-again", "whole-again"];
    let [light, whole, stopped @ ..] = names.map(|name| site.spawn(&follow(name)));
    let mut tail = site.spawn("tail -n 1");
    tail.wait_for("level=1.25");
    names.iter().for_each(|name| wait_for_answer(site, &format!("ford --state {name}"), CLEAR, ""));
    stopped.into_iter().for_each(|mut follower| follower.stop());

    site.nodes.fill_with(|| None);
    guided.restore();
    let site = &guided.site;
    site.submit(0, "level=4");
    let [light_again, whole_again] = [names[2], names[3]].map(|name| site.spawn(&follow(name)));
    for (name, mut follower) in names.into_iter().zip([light, whole, light_again, whole_again]) {
        follower.wait_for("the log has forked");
        wait_for_answer(site, &format!("ford --state {name}"), UNKNOWN, "forked");
        assert!(!(name.ends_with("again") && follower.has_said("fresh")), "{:#?}", follower.lines());
    }
    tail.wait_for("the log has forked");
    assert_eq!(tail.exit_code(), Some(1));
    assert!(site.get(0, "/v1/status")["log_size"].as_u64() < Some(lost));
}

#[test]
fn a_follower_that_has_read_nothing_that_is_lost_goes_on() {
    let mut guided = Guided::new(pilot());
    let site = &mut guided.site;
    name_gauges(site, [2, 3]);
    let commands =
        ["light", "whole-log"].map(|it| format!("follow --rules named.toml --bookmark {it} --{it}"));
    for mut follower in commands.each_ref().map(|command| site.spawn(command)) {
        follower.wait_for("fresh");
        follower.stop();
    }
    site.run("archive copy --once north", "");
    site.submit(1, "level=1");
    site.nodes.fill_with(|| None);
    guided.restore();
    guided.site.submit(0, "level=4");
    for follower in commands.map(|command| guided.site.spawn(&command)) {
        let is_right = || (follower.has_said("fresh") && follower.has_said("ALERT")).then_some(());
        eventually(|| format!("an alert: {:#?}", follower.lines()), is_right);
    }
}

#[test]
fn a_node_that_has_kept_the_lost_log_cannot_pass_its_history_off_as_current() {
    let mut site = pilot();
    outgrow_the_archive(&site);

    // Node 3 runs on. It hides from the restore, and the restored nodes talk on other ports.
    site.node(3).signal(Signal::STOP);
    site.lose_disks(0..3);
    site.run("restore propose north", "");
    site.run("roster sign --key holder-0.key --yes", "");
    for node in 0..3 {
        let vote = site.run(&format!("restore node --config node-{node}/node.toml north"), "");
        site.write(&format!("vote-{node}"), &vote);
    }
    site.run("restore seal vote-0 vote-1 vote-2", "");
    let mut roster = site.read("roster.toml");
    for (node, address) in free_addresses(4).unwrap().iter().enumerate() {
        roster = roster.replace(&format!("\"{}\"", site.address(node)), &format!("\"{address}\""));
    }
    site.write("nodes.toml", &roster);
    (0..3).for_each(|node| site.start_node(node));
    site.node(3).signal(Signal::CONT);
    site.run("submit --key sensors/1.key --node 0 --timeout 90s level=4.75", "");

    let history = site.run("history 1 --roster old.toml --node 3 --format csv", "");
    assert!(history.contains(",4.75,") && !history.contains(",1.25,"), "{history}");
}

/// Loses every disk, and restores the valley under the roster that the archive holds.
pub(crate) fn restore_by_the_archives_roster(guided: &mut Guided) {
    let site = &mut guided.site;
    site.nodes.fill_with(|| None);
    site.write("roster.toml", &site.run("archive roster north", ""));
    site.write("nodes.toml", &site.read("roster.toml"));
    fs::remove_file(site.path("change.toml")).expect("it is there");
    guided.restore();
}

#[test]
fn receipts_from_lost_changes_of_the_roster_and_from_a_lost_restore_are_refused() {
    let mut guided = Guided::new(pilot());
    let kept = guided.site.submit(1, "level=1").to_string();
    guided.site.run("archive copy --once north", "");
    let mut lost = Vec::new();
    for name in ["culvert", "ford"] {
        enact(&guided.site, &format!("set-gauge 5 --name {name}"));
        lost.push(guided.site.submit(1, "level=9.99").to_string());
    }
    for level in ["level=0.11", "level=0.22"] {
        restore_by_the_archives_roster(&mut guided);
        let site = &guided.site;
        let check = |new: &str| {
            site.run("verify", &kept);
            site.run("verify", new);
            for receipt in &lost {
                assert!(site.fail("verify", receipt).contains("a restore"));
            }
        };
        let new = site.submit(1, level).to_string();
        check(&new);
        enact(site, "set-gauge 5 --name weir");
        let later = site.submit(1, level).to_string();
        check(&later);
        lost.extend([new, later]);
    }
}

#[test]
fn archives_that_reach_past_a_restore_keep_all_that_was_restored_and_go_on() {
    let mut guided = Guided::new(pilot());
    let site = &mut guided.site;
    site.write("old.toml", &site.read("roster.toml"));
    let copy = |site: &Site, name| site.run(&format!("archive copy --once --segment-entries 512 {name}"), "");
    load(site, 600);
    copy(site, "north");
    let restored = site.run("archive export north", "");
    load(site, 1000);
    copy(site, "south");
    enact(site, "set-gauge 5 --name culvert");
    site.submit(1, "level=9.99");
    copy(site, "east");

    restore_by_the_archives_roster(&mut guided);
    let site = &guided.site;
    site.run("audit north south east", "");
    for name in ["south", "east"] {
        assert_eq!(site.run(&format!("archive export {name}"), ""), restored);
    }
    // These copiers learn of the restore only from the nodes, and the second begins with the change that was lost.
    let mut copier = site.spawn("archive copy --roster old.toml --every 200ms south");
    site.write("lost.toml", &site.run("archive roster east", ""));
    let mut second = site.spawn("archive copy --roster lost.toml --every 200ms east");
    load(site, 600);
    let last = site.submit(1, "level=0.11")["index"].as_u64();
    for (name, copier) in [("south", &mut copier), ("east", &mut second)] {
        let shown = || site.output(&format!("archive show --json {name}"), "").stdout;
        let size = || serde_json::from_slice::<Value>(&shown()).ok();
        eventually(|| format!("{:#?}", copier.lines()), || size().filter(|it| it["entries"].as_u64() > last));
        copier.stop();
    }
    let logged = site.run("tail --from 0 --once --format csv", "");
    for name in ["north", "south", "east"] {
        copy(site, name);
        assert_eq!(site.run(&format!("archive export --format csv {name}"), ""), logged);
        assert_eq!(site.path(&format!("{name}/lost")).exists(), name != "north");
    }
    site.run("audit north south east --node 0", "");
}

/// By their seals alone, the first try's segments pass for a part of the second's log.
#[test]
fn an_archive_of_a_first_try_at_a_restore_goes_on_after_a_second_from_a_longer_one() {
    let mut guided = Guided::new(pilot());
    let site = &mut guided.site;
    site.write("old.toml", &site.read("roster.toml"));
    let copy = |site: &Site, name| site.run(&format!("archive copy --once --segment-entries 512 {name}"), "");
    for name in ["north", "longer"] {
        load(site, 600);
        copy(site, name);
    }
    site.nodes.fill_with(|| None);
    guided.restore();

    // One ends before the point of the second try, and one reaches past it.
    let site = &mut guided.site;
    site.submit(1, "level=9.99");
    copy(site, "east");
    load(site, 1200);
    copy(site, "north");
    site.nodes.fill_with(|| None);
    site.shell(
        "mv north west; mv longer north; cp old.toml roster.toml; cp old.toml nodes.toml; rm change.toml",
    );
    guided.restore();

    let site = &guided.site;
    let last = site.submit(1, "level=0.11")["index"].as_u64();
    (0..4).for_each(|node| _ = site.wait_for_status(node, |it| Some(it.status.log_size) > last));
    let logged = site.run("tail --from 0 --once --format csv", "");
    for name in ["east", "west"] {
        copy(site, name);
        assert_eq!(site.run(&format!("archive export --format csv {name}"), ""), logged);
        assert!(site.path(&format!("{name}/lost")).exists());
    }
    site.run("audit north east west --node 0", "");
}

#[test]
fn an_alert_at_the_index_of_one_that_a_restore_has_lost_has_another_identifier() {
    let mut guided = Guided::new(pilot());
    guided.site.write("high.toml", "sender = 'a@b'\n[[rule]]\nname = 'high'\nkind = 'level'\nabove = 3\n");
    guided.site.submit(1, "level=1");
    guided.site.run("archive copy --once north", "");
    let identifiers = |site: &Site, gauge, folder: &str| {
        let _follower = site.spawn(&format!("follow --rules high.toml --from 0 --alerts {folder}"));
        let index = site.submit(gauge, "level=4")["index"].as_u64().expect("an index");
        let files = || fs::read_dir(site.path(folder)).into_iter().flatten().flatten();
        let names =
            || files().filter_map(|it| Some(it.file_name().to_str()?.strip_suffix(".xml")?.to_owned()));
        (index, eventually(|| format!("an alert in {folder}"), || names().next()))
    };
    let (lost_index, lost) = identifiers(&guided.site, 2, "before");
    assert!(lost.ends_with(&format!("-{lost_index}-high")), "{lost}");

    guided.site.nodes.fill_with(|| None);
    guided.restore();
    let site = &guided.site;
    let (index, new) = identifiers(site, 3, "after");
    let at_its_index = lost.replace(&format!("-{lost_index}-"), &format!("-{index}-"));
    assert_ne!(new, at_its_index);
    site.run(&format!("verify --rules high.toml after/{new}.xml"), "");
    let roster = Roster::load(&site.path("roster.toml")).expect("a sound roster");
    assert_eq!(Identifier::parse(&roster, &new).map(|it| it.rule), Some("high"));
    assert!(Identifier::parse(&roster, &at_its_index).is_none());
}

/// Node 3 is killed with readings that only its journal has, and one bit rots in its copy of a change. Returns their receipts.
fn rot_a_change_below_a_journal(site: &mut Site) -> Vec<Value> {
    site.write("old.toml", &site.read("roster.toml"));
    enact(site, "set-gauge 5 --name culvert");
    let index = site.submit(1, "level=1")["index"].as_u64().expect("an index");
    site.wait_for_status(3, |node| node.status.log_size > index);
    site.node(3).stop();
    site.start_node(3);
    site.wait_until_serving();
    site.nodes[2] = None;
    let receipts = Vec::from_iter((0..5).map(|_| site.submit(1, "level=2")));
    let last = receipts[4]["index"].as_u64().expect("an index");
    site.wait_for_status(3, |node| node.status.log_size > last);
    site.nodes.fill_with(|| None);
    let path = site.path("node-3/data/change.00000001");
    let mut bytes = fs::read(&path).expect("the node has saved it");
    bytes[200] ^= 1;
    fs::write(path, bytes).expect("it is ours");
    receipts
}

#[test]
fn a_change_that_has_rotted_in_a_folder_costs_its_offer_nothing() {
    let mut site = pilot();
    let receipts = rot_a_change_below_a_journal(&mut site);
    let config = site.read("node-3/node.toml");
    let offer_under = |roster: &str| {
        let line = config.lines().find(|line| line.starts_with("roster =")).expect("it names one");
        site.write("node-3/node.toml", &config.replace(line, &format!("roster = '../{roster}'")));
        site.output("restore offer --config node-3/node.toml", "")
    };
    let refusal = String::from_utf8(offer_under("old.toml").stderr).expect("text");
    assert!(refusal.contains("Give it the newest roster"), "{refusal}");

    fs::write(site.path("offer"), offer_under("roster.toml").stdout).expect("it is ours");
    let offered = Offer::load(&site.path("offer")).expect("a sound offer").describe();
    let size: u64 = offered.split(' ').next().and_then(|it| it.parse().ok()).expect("a size");
    // The last round's seal need not have been synced.
    assert!(Some(size) > receipts[3]["index"].as_u64(), "{offered}");
}

#[test]
fn a_moved_folder_that_lacks_a_change_which_its_roster_lacks_too_is_refused() {
    let mut site = pilot();
    rot_a_change_below_a_journal(&mut site);
    let refusal = site.fail("accept-move --config node-3/node.toml", "");
    assert!(refusal.contains("lacks a sound copy of change 1"), "{refusal}");
}

#[test]
fn evidence_that_has_a_restore_voids_the_lost_logs_beside_it() {
    let mut guided = Guided::new(pilot());
    let keep = |site: &Site, name: &str| {
        site.write(&format!("{name}.receipt"), &site.submit(1, "level=2").to_string());
        site.run(&format!("evidence 1 --out {name}.json"), "");
    };
    let site = &guided.site;
    site.write("first.toml", &site.read("roster.toml"));
    site.submit(1, "level=1");
    site.run("archive copy --once north", "");
    keep(site, "lost");
    ["culvert", "ford"].iter().for_each(|name| _ = enact(site, &format!("set-gauge 5 --name {name}")));
    keep(site, "lost-later");
    restore_by_the_archives_roster(&mut guided);
    keep(&guided.site, "true");

    let verify =
        |files: &str| guided.site.output(&format!("verify --offline --roster first.toml {files}"), "");
    assert_eq!(verify("true.json").status.code(), Some(0));
    for lost in ["lost.json", "lost-later.json"] {
        for files in [format!("true.json {lost}"), format!("{lost} true.json")] {
            let output = verify(&format!("{files} true.receipt"));
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.code() == Some(1) && said.contains(lost), "{files}: {said}");
        }
    }
}
