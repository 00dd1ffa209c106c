//! More whole machines are put back than the valley can bear.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;
use tidewatch_proof::Seal;

use crate::archives::load;
use crate::harness::{Program, Site};
use crate::light_followers::{FOLLOW, name_gauges};

pub(crate) fn back_up(site: &Site, node: u16) {
    let [data, copy] = [format!("node-{node}/data"), format!("old-{node}")].map(|name| site.path(&name));
    assert!(Command::new("cp").arg("-a").args([data, copy]).status().is_ok_and(|it| it.success()));
}

/// No stamp shows a whole machine that was put back. This one is not even rebooted, which is the hardest case.
pub(crate) fn restore(site: &Site, node: u16) {
    let data = site.path(&format!("node-{node}/data"));
    fs::remove_dir_all(&data).expect("it has a folder");
    fs::rename(site.path(&format!("old-{node}")), data).expect("it has a backup");
    // A stamp begins with its node's mark.
    let owner = |path: &PathBuf| Some(fs::read(path).ok()?.get(..32)?.to_vec());
    let own =
        ["data/stamp.a", "data/stamp.b", "node.key.stamp"].map(|it| site.path(&format!("node-{node}/{it}")));
    let (mark, folders) = (own.iter().find_map(owner), site.machine().map(|(_, it)| it.join("stamps")));
    let outer = folders.iter().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path());
    outer.filter(|it| owner(it) == mark).chain(own).for_each(|stamp| _ = fs::remove_file(stamp));
    site.run(&format!("accept-move --config node-{node}/node.toml"), "");
}

/// Puts all machines back while these readers are paused, since they would show the nodes a seal and prevent the fork.
fn fork_unseen_by(site: &mut Site, readers: &[&Program]) {
    readers.iter().for_each(|reader| reader.signal(Signal::STOP));
    site.nodes.fill_with(|| None);
    (0..4).for_each(|node| restore(site, node));
    site.start_all();
    let saved = [site.submit(1, "level=2")];
    site.wait_for_logs(&saved);
    readers.iter().for_each(|reader| reader.signal(Signal::CONT));
}

/// No node remembers the first log, so only those who have read it can tell.
#[test]
fn readers_that_meet_another_log_say_so_and_pass_none_of_it_on() {
    let mut site = Site::start();
    site.nodes.fill_with(|| None);
    (0..4).for_each(|node| back_up(&site, node));
    site.start_all();
    let commands = ["follow --from 0", "follow --from 0 --bookmark kept", "tail --json --from 0"];
    let [mut running, mut restarted, mut tail] = commands.map(|command| site.spawn(command));
    let lost = site.submit(0, "level=1")["index"].as_u64().unwrap();
    [&running, &restarted, &tail].into_iter().for_each(|reader| _ = reader.indices_up_to(lost));
    restarted.stop();

    fork_unseen_by(&mut site, &[&running, &tail]);
    let mut restarted = site.spawn(commands[1]);
    while ![&running, &restarted, &tail].iter().all(|reader| reader.has_said("the log has forked")) {
        assert!(site.submit(1, "level=2")["index"].as_u64() < Some(lost + 200), "a reader has not noticed");
    }
    assert_eq!(tail.exit_code(), Some(1));
    site.submit(2, "level=3");
    for follower in [&mut running, &mut restarted] {
        follower.stop();
        assert!(!follower.has_said("\"sensor\":2"), "{:#?}", follower.lines());
    }
}

#[test]
fn light_followers_that_meet_another_log_say_so() {
    let mut site = Site::start();
    site.nodes.fill_with(|| None);
    (0..4).for_each(|node| back_up(&site, node));
    site.start_all();
    name_gauges(&site, [1, 2]);
    let [mut running, mut restarted] =
        ["follow --rules named.toml", FOLLOW].map(|command| site.spawn(command));
    let lost = site.submit(0, "level=3")["index"].as_u64().unwrap();
    running.wait_for("ALERT");
    restarted.wait_for("ALERT");
    restarted.stop();

    fork_unseen_by(&mut site, &[&running]);
    // With other gauges it cannot use its cursor.
    name_gauges(&site, [3, 4]);
    let restarted = site.spawn(FOLLOW);
    while ![&running, &restarted].iter().all(|follower| follower.has_said("the log has forked")) {
        assert!(site.submit(1, "level=2")["index"].as_u64() < Some(lost + 2_000), "{:#?}", restarted.lines());
    }
}

/// Each nonce's mark is then beyond all that they have read, so only the root can tell.
#[test]
fn followers_that_come_back_to_a_longer_log_say_that_it_is_another() {
    let mut site = Site::start();
    site.nodes.fill_with(|| None);
    (0..4).for_each(|node| back_up(&site, node));
    site.start_all();
    name_gauges(&site, [1, 2]);
    let commands = ["follow --bookmark whole", FOLLOW];
    for mut follower in commands.map(|command| site.spawn(command)) {
        follower.wait_for("fresh");
        follower.stop();
    }

    site.nodes.fill_with(|| None);
    (0..4).for_each(|node| restore(&site, node));
    site.start_all();
    load(&site, 120);
    for mut follower in commands.map(|command| site.spawn(command)) {
        follower.wait_for("the log has forked");
        assert!(!follower.has_said("fresh"), "{:#?}", follower.lines());
    }
}

#[test]
fn a_node_that_meets_another_log_stops_and_keeps_its_own() {
    let mut site = Site::start();
    let first = site.submit(0, "level=1");
    site.wait_for_logs(&[first]);
    site.nodes.fill_with(|| None);
    (0..2).for_each(|node| back_up(&site, node));

    // The last reading needs the third node's vote, whose sync takes the seal before it along.
    (0..3).for_each(|node| site.start_node(node));
    site.submit(0, "level=2");
    site.wait_for_status(2, |node| node.status.log_size > site.index(1));
    let last_round = site.submit(1, "level=2")["seal"]["head"]["round"].as_u64();
    site.nodes.fill_with(|| None);
    (0..2).for_each(|node| restore(&site, node));

    // The other log gets well ahead, so that it is the third node that meets a seal of it, and not the reverse.
    [0, 1, 3].into_iter().for_each(|node| site.start_node(node));
    while site.submit(0, "level=3")["seal"]["head"]["round"].as_u64() < last_round.map(|round| round + 10) {}
    for _ in 0..2 {
        site.start_node(2);
        site.node(2).wait_for("the log has forked");
        let seals: Value = serde_json::from_str(&site.node(2).wait_for("\"rival\"")).unwrap();
        for name in ["own", "rival"] {
            let seal: Seal = serde_json::from_value(seals[name].clone()).unwrap();
            seal.verify(&site.valley.roster).unwrap();
        }
        assert_eq!(site.node(2).exit_code(), Some(1));
    }
    let audit = site.run("audit node-2/data", "");
    assert!(audit.contains("2 readings") || audit.contains("3 readings"), "{audit}");
}
