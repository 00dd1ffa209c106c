//! Empty nodes that join under a retention, whatever state the archives are in.

use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewatch_archive::MadeUpLog;
use tidewatch_node::Condition;
use tidewatch_proof::{NodeRecord, Roster};

use crate::drops::{Archives, floor};
use crate::harness::{Site, eventually};
use crate::retention::Guided;

const ARREARS: &str = "have yet to serve it";

pub(crate) fn wipe(site: &mut Site, node: u16) {
    empty(site, node);
    site.start_node(node);
    site.wait_for_status(node.into(), |it| it.condition == Condition::Healthy);
}

/// A valley with young history, some of whose archives take their time. At a `delay` of 4 s a piece, a whole check takes over two minutes.
fn beside_slow_archives(names: &[&str], delay: fn(&mut Vec<u8>)) -> (Guided, Archives) {
    let (guided, _, ()) = Guided::with_history(|log| {
        log.seconds += 9 * 86_400;
        log.grow_to(100_000, 1..7);
    });
    let archives = Archives::behind_fronts(&guided.site, names, "/pieces/", delay);
    guided.site.wait_for_status(3, |it| it.retention.as_ref().is_some_and(|it| it.sound() == 2));
    (guided, archives)
}

/// Starts a node that can ask its peers over HTTP, and cannot fetch from them until it has taken a snapshot.
fn skip(site: &mut Site, node: u16) {
    let (config, addresses) =
        (format!("node-{node}/node.toml"), tidewatch_node::free_addresses(2).expect("ports"));
    let (own, roster) = (site.read(&config), Roster::load(&site.path("roster.toml")).expect("a roster"));
    let astray = |text: String, (peer, host): (&NodeRecord, u8)| {
        text.replace(
            &format!("udp = \"{}\"", peer.udp),
            &format!("udp = \"127.0.1.{host}:{}\"", addresses[0].port()),
        )
    };
    site.write("astray.toml", &roster.nodes().iter().zip(1..).fold(site.read("roster.toml"), astray));
    site.write(&config, &own.replace("roster.toml", "astray.toml").replace("nodes.toml", "astray.toml"));
    site.configure(node.into(), &format!("udp = '{}'", addresses[1]));
    site.start_node(node);
    site.node(node.into()).wait_for("from a snapshot");
    site.nodes[usize::from(node)] = None;
    site.write(&config, &own);
    site.start_node(node);
}

pub(crate) fn empty(site: &mut Site, node: u16) {
    site.nodes[usize::from(node)] = None;
    fs::remove_dir_all(site.path(&format!("node-{node}/data"))).expect("it is there");
}

fn served_pieces(archives: &Archives) -> BTreeSet<u64> {
    let piece = |path: &String| path.split('/').nth(4)?.parse().ok();
    archives.lies.lock().expect("no panic").iter().map(piece).collect::<Option<_>>().expect("paths of pieces")
}

#[test]
fn an_empty_node_serves_only_once_a_slow_archive_has_served_all_that_it_skips() {
    let (mut guided, archives) =
        beside_slow_archives(&["south"], |_| std::thread::sleep(Duration::from_secs(4)));
    let site = &mut guided.site;
    // No peer says that it keeps a copy.
    site.nodes.fill_with(|| None);
    empty(site, 3);
    site.start_node(3);
    site.node(3).wait_for("from a snapshot");
    (0..3).for_each(|node| site.start_node(node));
    site.wait_for_status(3, |it| it.status.serving);
    let (served, mut skipped) = (served_pieces(&archives), 0..floor(&guided.site, 3) / 512);
    assert!(skipped.all(|it| served.contains(&it)), "entries were skipped unchecked");
}

#[test]
fn emptying_all_nodes_in_turn_loses_no_segment_that_has_rotted_unseen_in_every_archive() {
    let (mut guided, _archives) =
        beside_slow_archives(&["north", "south"], |_| std::thread::sleep(Duration::from_secs(4)));
    let site = &mut guided.site;
    let receipt = site.get(0, "/v1/receipts/90000");
    for name in ["north/segments/000000/000000175.seg", "south/segments/000000/000000021.seg"] {
        let sound = fs::read(site.path(name)).unwrap();
        fs::write(site.path(name), [&sound[..sound.len() - 4000], &[0; 4000]].concat()).unwrap();
    }
    for node in [3, 2, 1, 0] {
        empty(site, node);
        skip(site, node);
        site.wait_for_status(node.into(), |it| it.condition == Condition::Healthy);
    }
    for node in [0, 1] {
        assert!(floor(site, node) <= 90_000, "node {node} has skipped the last copy");
        assert_eq!(site.get(node, "/v1/receipts/90000")["entry"], receipt["entry"]);
    }
}

#[test]
fn an_empty_node_votes_first_and_then_checks_all_that_it_has_skipped_though_it_is_killed() {
    static DELAY_S: AtomicU64 = AtomicU64::new(4);
    let delay = |_: &mut Vec<u8>| std::thread::sleep(Duration::from_secs(DELAY_S.load(SeqCst)));
    let (mut guided, archives) = beside_slow_archives(&["south"], delay);
    let site = &mut guided.site;
    empty(site, 3);
    skip(site, 3);
    site.wait_for_status(3, |it| it.condition == Condition::Healthy);
    site.nodes[0] = None;
    site.submit(1, "level=1");

    site.nodes[3] = None;
    site.start_node(3);
    assert!(site.wait_for_status(3, |it| it.status.serving).summary.contains(ARREARS));
    DELAY_S.store(0, SeqCst);
    site.wait_for_status(3, |it| !it.summary.contains(ARREARS));
    assert_eq!((floor(site, 3), served_pieces(&archives)), (98_304, BTreeSet::from_iter(0..192)));
}

#[test]
fn an_empty_node_joins_though_an_archive_has_noted_damage_at_or_below_its_peers_floor() {
    let (mut guided, _) = Guided::old();
    let _archives = Archives::honest(&guided.site);
    guided.wait_for_floors(0..4, 11_000);
    let site = &mut guided.site;
    // The south's third segment begins below that floor, and ends with the only snapshot above it.
    let path = site.path("south/segments/000000/000000002.seg");
    let sound = fs::read(&path).unwrap();
    fs::write(&path, [&sound[..sound.len() - 100], &[0; 100]].concat()).unwrap();
    let vouches_for = |site: &Site, archive: usize, size| {
        site.get(0, "/v1/status")["retention"]["archives"][archive]["size"] == size
    };
    let south =
        site.read("south.toml").lines().find_map(|it| it.strip_prefix("http = ")).unwrap().replace('"', "");
    let notice = || {
        _ = ureq::get(format!("{south}/v1/archive/pieces/20/9")).call();
        vouches_for(site, 1, 8192).then_some(())
    };
    eventually(|| "the south to notice".into(), notice);
    wipe(site, 3);
    assert!(floor(site, 3) <= floor(site, 0), "it has skipped what only one archive holds");
    fs::write(path, sound).unwrap();

    fs::remove_file(site.path("north/segments/000000/000000000.seg")).unwrap();
    eventually(|| "the north to notice".into(), || vouches_for(site, 0, 0).then_some(()));
    wipe(site, 2);
    assert_eq!(site.get(2, "/v1/receipts/5")["index"], 5);
}

#[test]
fn no_node_is_released_while_a_newcomer_has_yet_to_check_what_it_has_skipped() {
    static DELAY_S: AtomicU64 = AtomicU64::new(4);
    // At that delay the whole check would take over two minutes.
    let (mut guided, _, ()) = Guided::with_history(|log| {
        log.seconds += 9 * 86_400;
        log.grow_to(100_000, 1..7);
    });
    let site = &mut guided.site;
    let delay = |_: &mut Vec<u8>| std::thread::sleep(Duration::from_secs(DELAY_S.load(SeqCst)));
    let _archives = Archives::start(site, "/pieces/", delay);
    site.write("nodes.toml", &site.read("roster.toml"));
    (0..4).for_each(|node| drop(site.wait_for_status(node, |it| it.condition == Condition::Healthy)));
    // A node that no roster has yet fetches nothing.
    let newcomer = crate::changes::prepare_newcomer(site);
    site.start_node(newcomer);
    site.node(4).wait_for("from a snapshot");
    // From here on the check cannot end, however long the rest takes.
    site.shell("mv south/segments/000000/000000023.seg aside");
    DELAY_S.store(0, SeqCst);
    for words in ["add node-4.toml", "remove 3", "sign --key holder-0.key --yes"] {
        site.run(&format!("roster {words}"), "");
    }
    let apply = || site.output("roster apply --timeout 5s", "");
    let names_the_check = || {
        let output = apply();
        assert!(!output.status.success(), "the node is released: {output:?}");
        let said = String::from_utf8_lossy(&output.stderr);
        (said.contains("has yet to check what it has skipped") && said.contains("UNFINISHED")).then_some(())
    };
    eventually(|| "`apply` to wait for the check".into(), names_the_check);
    site.shell("mv aside south/segments/000000/000000023.seg");
    eventually(|| "the release".into(), || apply().status.success().then_some(()));
}

#[test]
fn an_empty_node_works_out_the_last_numbers_where_no_snapshot_has_a_mark() {
    let (mut guided, log, ()) = Guided::with_history(|log| {
        log.has_marks = false;
        log.grow_to(1000, 1..8);
        log.grow_to(32_900, 1..7);
        log.has_marks = true;
        log.grow_to(33_200, 1..7);
    });
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_floors(0..3, 32_500);
    // With longer segments, the valley is as an earlier release may have left it.
    let site = &mut guided.site;
    let addresses = tidewatch_node::free_addresses(2).unwrap();
    let last = log.entries.iter().rfind(|it| it.sensor().0 == 7).unwrap().number();
    let _archives = [("east", addresses[0]), ("west", addresses[1])].map(|(name, address)| {
        site.run(&format!("archive copy --once --segment-entries 32768 {name}"), "");
        let path = site.path(&format!("{name}/segments/000000/000000000.seg"));
        let (mut bytes, state) =
            (fs::read(&path).unwrap(), [&[7, 0, 0, 0][..], &last.to_le_bytes()].concat());
        let number = bytes.windows(state.len()).position(|it| it == state).unwrap() + 4;
        bytes[number + 2] += 1;
        fs::write(path, bytes).unwrap();
        let keygen = format!("keygen archive --key {name}.key --name {name} --http http://{address}");
        site.write(&format!("{name}.toml"), &site.run(&keygen, ""));
        site.spawn(&format!("archive copy {name} --key {name}.key --http {address}"))
    });
    crate::changes::enact(site, "set-retention --keep-days 7 east.toml west.toml");
    site.write("nodes.toml", &site.read("roster.toml"));
    wipe(site, 3);
    assert_eq!(floor(site, 3), 32_768);
    assert_eq!(site.get(3, "/v1/sensors/7/state")["state"]["last"], last);
    site.nodes[0] = None;
    site.submit(7, "level=1");
    site.node(3).stop();
    site.run("audit node-3/data", "");
    site.start_node(3);
    site.submit(1, "level=1");
}

#[test]
fn a_restore_makes_do_with_the_last_archive_and_takes_nothing_on_its_word() {
    let (mut guided, _) = Guided::old();
    let move_first_mark = |answer: &mut Vec<u8>| *answer.last_chunk_mut().unwrap() = 3000u64.to_le_bytes();
    let mut archives = Archives::start(&guided.site, "/snapshots/", move_first_mark);
    guided.wait_for_floors(0..4, 8000);
    let site = &mut guided.site;
    archives.stop_north();
    (0..4).for_each(|node| site.node(node).stop());
    site.shell("rm -r node-[01]/data");
    site.restore_stopped(&["south"]);
    site.lose_disks([0]);
    archives.lies.lock().unwrap().clear();
    (0..4).for_each(|node| site.start_node(node));
    for node in 0..2 {
        site.wait_for_status(node, |it| it.condition == Condition::Healthy);
        assert_eq!(site.get(node, "/v1/roster")["first_mark"], 0);
    }
    assert!(!archives.lies.lock().unwrap().is_empty());
    site.submit(1, "level=1");
}

#[test]
fn restored_nodes_get_a_snapshot_with_one_disk_and_one_archive_left() {
    let (mut guided, _) = Guided::old();
    let mut archives = Archives::honest(&guided.site);
    guided.wait_for_floors(3..4, 8000);
    let site = &mut guided.site;
    let index = site.submit(1, "level=9.9")["index"].as_u64();
    site.wait_for_status(3, |it| Some(it.status.log_size) > index);
    archives.stop_north();
    (0..4).for_each(|node| site.node(node).stop());
    site.shell("rm -r node-[012]/data");
    site.restore_stopped(&["south"]);
    site.start_all();
    for node in 0..3 {
        assert!(floor(site, node) > 8000);
        site.lose_disks([node]);
        site.start_node(node as u16);
        site.node(node).wait_for("from a snapshot");
        site.submit(1, "level=1");
        site.wait_for_status(node, |it| !it.protocol.journal_lost);
    }
}

#[test]
fn a_config_that_gives_up_an_archive_is_refused_with_its_cure() {
    let site = Site::laid_out();
    site.configure(0, "lost_archives = ['north']");
    assert!(
        site.fail("node --config node-0/node.toml", "")
            .contains("`lost_archives` is no longer a setting: remove")
    );
}

#[test]
fn rot_in_the_place_of_the_first_mark_is_found_and_neither_spreads_nor_keeps_a_node_out() {
    let (mut guided, _) = Guided::old();
    let path = guided.site.path("north/segments/000000/000000026.seg");
    let sound = fs::read(&path).unwrap();
    // The snapshot ends with that index. The signatures follow, and then the one compressed block.
    let block = sound.windows(4).rposition(|it| it == b"\x28\xb5\x2f\xfd").unwrap();
    let mut rotten = sound.clone();
    rotten[block - 512 * 64 - 8] ^= 4;
    fs::write(&path, rotten).unwrap();
    let audit = guided.site.output("audit north", "");
    assert!(
        !audit.status.success()
            && format!("{audit:?}").contains("26.seg is damaged, since its snapshot misplaces"),
        "{audit:?}"
    );

    let _archives = Archives::honest(&guided.site);
    guided.wait_for_floors(0..3, 8000);
    let site = &mut guided.site;
    crate::archives::load(site, 2500);
    site.wait_for_status(0, |it| it.retention.iter().flat_map(|it| &it.archives).all(|it| it.size > 14_000));
    wipe(site, 3);
    fs::write(path, sound).unwrap();
    site.run("audit north", "");
}

#[test]
fn an_empty_node_joins_beside_old_damage_though_it_cannot_ask_its_peers_what_they_have_dropped() {
    let (mut guided, _) = Guided::old();
    let _archives = Archives::honest(&guided.site);
    guided.wait_for_floors(0..3, 8000);
    let site = &mut guided.site;
    site.shell("rm north/segments/000000/000000002.seg");
    site.wait_for_status(0, |it| it.retention.iter().flat_map(|it| &it.archives).any(|it| it.size == 1024));
    // No handshake with a peer succeeds, as under a CA that it lacks.
    let roster = site.read("roster.toml");
    let over_tls = |text: String, node| {
        text.replace(&format!("http://{}", site.address(node)), &format!("https://{}", site.address(node)))
    };
    site.write("tls.toml", &(0..4).fold(roster, over_tls));
    site.write("node-3/node.toml", &site.read("node-3/node.toml").replace("roster.toml", "tls.toml"));
    wipe(site, 3);
}

#[test]
fn a_node_that_slept_through_a_drop_catches_up_from_the_last_archive_and_keeps_its_old_log() {
    let (mut guided, _) = Guided::old();
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_floors(0..3, 8000);
    guided.stop_archive(0);
    let site = &mut guided.site;
    empty(site, 3);
    crate::retention::put_an_old_log(site, 3);
    site.start_node(3);
    site.node(3).wait_for("from a snapshot");
    // These kills fall before, in and after the setting aside.
    for wait_ms in (0..300).step_by(15) {
        std::thread::sleep(Duration::from_millis(wait_ms));
        site.nodes[3] = None;
        site.start_node(3);
    }
    site.wait_for_status(3, |it| {
        it.condition == Condition::Healthy && it.summary.contains("It keeps its old log")
    });
    let aside =
        site.path("node-3/data").read_dir().unwrap().flatten().map(|it| it.path()).find(|it| it.is_dir());
    let aside = aside.expect("a folder");
    assert!(site.run(&format!("audit {} south", aside.display()), "").contains("prefixes of one log"));
    site.nodes[0] = None;
    site.submit(1, "level=1");

    guided.restart(0, str::to_owned);
    eventually(|| "the old log to go".into(), || (!aside.exists()).then_some(()));
}

#[test]
fn an_empty_node_catches_up_from_a_last_archive_that_lacks_its_oldest_segment_and_misplaces_the_first_mark() {
    let (mut guided, _) = Guided::old();
    let move_first_mark = |answer: &mut Vec<u8>| *answer.last_chunk_mut().unwrap() = 3000u64.to_le_bytes();
    let mut archives = Archives::start(&guided.site, "/snapshots/", move_first_mark);
    guided.wait_for_floors(0..3, 8000);
    let site = &mut guided.site;
    site.shell("rm south/segments/000000/000000000.seg");
    site.wait_for_status(0, |it| it.retention.iter().flat_map(|it| &it.archives).any(|it| it.size == 0));
    archives.stop_north();
    wipe(site, 3);
    assert!(!archives.lies.lock().unwrap().is_empty());
    assert_eq!([0, 3].map(|node| site.get(node, "/v1/roster")["first_mark"].as_u64()), [Some(0); 2]);
}

#[test]
fn an_empty_node_takes_no_snapshot_that_retired_keys_have_sealed_for_the_last_archive() {
    let (mut guided, log) = Guided::old();
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_floors(0..3, 8000);
    let mut forged = MadeUpLog::new(log.valley.clone(), log.seconds);
    forged.grow_to(13_000, 1..8);
    crate::retention::write_archive(&guided.site, "forged", &forged);
    guided.stop_archive(0);
    guided.restart(1, |line| format!("{} forged", line.trim_end().strip_suffix(" south").unwrap()));
    let site = &mut guided.site;
    empty(site, 3);
    site.start_node(3);
    site.wait_for_status(3, |it| {
        let is_offered = it.retention.iter().flat_map(|it| &it.archives).any(|it| it.size == 12_800);
        is_offered && it.summary.contains("no archive a snapshot that its peers bear out")
    });
    assert!(!site.node(3).has_said("from a snapshot"));
    guided.restart(0, str::to_owned);
    guided.site.wait_for_status(3, |it| it.condition == Condition::Healthy);
}
