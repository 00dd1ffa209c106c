//! Empty nodes that join under a retention, whatever state the archives are in.

use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewatch_node::Condition;

use crate::drops::{Archives, floor};
use crate::harness::{Site, eventually};
use crate::retention::Guided;

const ARREARS: &str = "have yet to serve it";

fn wipe(site: &mut Site, node: u16) {
    site.nodes[usize::from(node)] = None;
    fs::remove_dir_all(site.path(&format!("node-{node}/data"))).expect("it is there");
    site.start_node(node);
    site.wait_for_status(node.into(), |it| it.condition == Condition::Healthy);
}

/// Node 3 starts empty, and skips to a snapshot. At a `delay` of 4 s for each piece, its whole check takes over two minutes.
fn skip_beside_a_slow_archive(delay: fn(&mut Vec<u8>)) -> (Guided, Archives) {
    let (mut guided, _, ()) = Guided::with_history(|log| {
        log.seconds += 9 * 86_400;
        log.grow_to(100_000, 1..7);
    });
    let site = &mut guided.site;
    let archives = Archives::start(site, "/pieces/", delay);
    site.wait_for_status(3, |it| it.retention.as_ref().is_some_and(|it| it.sound() == 2));
    // With no peer to fetch from, it cannot do without the snapshot.
    site.nodes.fill_with(|| None);
    fs::remove_dir_all(site.path("node-3/data")).expect("it is there");
    site.start_node(3);
    site.node(3).wait_for("from a snapshot");
    (0..3).for_each(|node| site.start_node(node));
    (guided, archives)
}

fn served_pieces(archives: &Archives) -> BTreeSet<u64> {
    let piece = |path: &String| path.split('/').nth(4)?.parse().ok();
    archives.lies.lock().expect("no panic").iter().map(piece).collect::<Option<_>>().expect("paths of pieces")
}

#[test]
#[should_panic(expected = "entries were skipped unchecked")]
fn known_issue_an_empty_node_serves_only_once_a_slow_archive_has_served_all_that_it_skips() {
    let (guided, archives) = skip_beside_a_slow_archive(|_| std::thread::sleep(Duration::from_secs(4)));
    guided.site.wait_for_status(3, |it| it.status.serving);
    let (served, mut skipped) = (served_pieces(&archives), 0..floor(&guided.site, 3) / 512);
    assert!(skipped.all(|it| served.contains(&it)), "entries were skipped unchecked");
}

#[test]
fn an_empty_node_votes_first_and_then_checks_all_that_it_has_skipped_though_it_is_killed() {
    static DELAY_S: AtomicU64 = AtomicU64::new(4);
    let delay = |_: &mut Vec<u8>| std::thread::sleep(Duration::from_secs(DELAY_S.load(SeqCst)));
    let (mut guided, archives) = skip_beside_a_slow_archive(delay);
    let site = &mut guided.site;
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
    assert!(site.wait_for_status(3, |_| true).summary.contains(ARREARS));
    fs::write(path, sound).unwrap();
    site.wait_for_status(3, |it| !it.summary.contains(ARREARS));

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
    // With no peer to fetch from, it cannot do without the snapshot.
    (0..4).for_each(|node| drop(site.wait_for_status(node, |it| it.condition == Condition::Healthy)));
    site.nodes.fill_with(|| None);
    let newcomer = crate::changes::prepare_newcomer(site);
    site.start_node(newcomer);
    site.node(4).wait_for("from a snapshot");
    // From here on the check cannot end, however long the rest takes.
    site.shell("mv south/segments/000000/000000023.seg aside");
    DELAY_S.store(0, SeqCst);
    (0..4).for_each(|node| site.start_node(node));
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
    site.configure(0, "lost_archives = ['north']");
    site.restore_stopped(&[]);
    archives.lies.lock().unwrap().clear();
    (0..4).for_each(|node| site.start_node(node));
    let has_asked_often = || {
        assert!(!site.node(0).has_said("from a snapshot"));
        (archives.lies.lock().unwrap().len() >= 3).then_some(())
    };
    eventually(|| "the node to ask again".into(), has_asked_often);
    archives.is_honest.store(true, SeqCst);
    site.wait_for_status(0, |it| it.condition == Condition::Healthy);
    site.submit(1, "level=1");
    site.wait_for_status(1, |it| it.summary.contains("`lost_archives`") && it.status.log_size == 0);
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

/// An archive is a prefix of the log, and no command gives a part of it up.
#[test]
#[should_panic(expected = "no archive can be begun")]
fn known_issue_a_new_archive_can_be_begun_though_a_dropped_segment_is_lost_everywhere() {
    let (mut guided, _) = Guided::old();
    let _archives = Archives::honest(&guided.site);
    guided.wait_for_floors(0..4, 8000);
    let site = &mut guided.site;
    site.shell("rm north/segments/000000/000000000.seg south/segments/000000/000000000.seg");
    site.wait_for_status(0, |it| it.retention.iter().flat_map(|it| &it.archives).all(|it| it.size == 0));
    wipe(site, 3);
    assert!(site.output("archive copy --once east", "").status.success(), "no archive can be begun");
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
    (0..2).for_each(|node| site.configure(node, "lost_archives = ['north']"));
    site.restore_stopped(&[]);
    (0..4).for_each(|node| site.start_node(node));
    (0..2).for_each(|node| drop(site.node(node).wait_for("from a snapshot")));
}

/// The north is gone and given up, and node 3 must catch up from the south alone.
fn start_with_the_last_archive(site: &mut Site, mut archives: Archives) {
    archives.stop_north();
    site.configure(3, "lost_archives = ['north']");
    site.start_node(3);
    let status = site.wait_for_status(3, |it| it.status.serving || it.uptime_ms > 30_000);
    assert!(status.status.serving, "it stays out");
}

/// It would give up one of two copies of what it holds.
#[test]
#[should_panic(expected = "it stays out")]
fn known_issue_a_node_that_slept_through_a_drop_catches_up_from_the_last_archive() {
    let (mut guided, _) = Guided::old();
    let archives = Archives::honest(&guided.site);
    guided.wait_for_floors(0..3, 8000);
    guided.site.nodes[3] = None;
    guided.site.shell("rm -r node-3/data");
    crate::retention::put_an_old_log(&guided.site, 3);
    start_with_the_last_archive(&mut guided.site, archives);
}

/// Nothing else proves where the log's first mark is.
#[test]
#[should_panic(expected = "it stays out")]
fn known_issue_an_empty_node_catches_up_from_a_last_archive_that_lacks_its_oldest_segment() {
    let (mut guided, _) = Guided::old();
    let archives = Archives::honest(&guided.site);
    guided.wait_for_floors(0..3, 8000);
    let site = &mut guided.site;
    site.nodes[3] = None;
    site.shell("rm -r node-3/data south/segments/000000/000000000.seg");
    site.wait_for_status(0, |it| it.retention.iter().flat_map(|it| &it.archives).any(|it| it.size == 0));
    start_with_the_last_archive(site, archives);
}
