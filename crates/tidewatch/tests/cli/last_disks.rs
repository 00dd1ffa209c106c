//! Making an archive from the disks that are left.

use std::fs;

use tidewatch_proof::{Change, Entry};

use crate::drops::floor;
use crate::harness::Site;
use crate::late_archives::half_dropped;
use crate::retention::Guided;

fn rot(site: &Site, node: usize, entry: &Entry) {
    let path = site.path(&format!("node-{node}/data/log-000000.entries"));
    let (mut bytes, end) =
        (fs::read(&path).expect("it is there"), &entry.bytes()[entry.bytes().len() - 16..]);
    let at = bytes.windows(end.len()).position(|it| it == end).expect("the node has it");
    bytes[at] ^= 1;
    fs::write(path, bytes).expect("room on the disk");
}

#[test]
fn all_before_a_last_disks_rot_is_copied_and_another_disk_bridges_it() {
    let (mut guided, log, ()) = Guided::with_history(|log| log.grow_to(9000, 1..7));
    let site = &mut guided.site;
    (0..2).for_each(|node| site.node(node).stop());
    site.nodes.fill_with(|| None);
    for (node, index) in [(0, 5700), (1, 7000)] {
        rot(site, node, log.entries[index..].iter().find(|it| it.is_of_sensor()).unwrap());
    }
    let copy = |node, archive| format!("archive copy --once --from-node node-{node}/node.toml {archive}");
    for (node, reach) in [(0, "only 5632 of"), (0, "only 5632 of"), (1, "only 6656 of")] {
        let said = site.fail(&copy(node, "east"), "");
        assert!(said.contains(reach), "{said}");
    }
    site.run(&copy(0, "east"), "");
    assert_eq!(site.run("archive export east", ""), site.run("archive export north", ""));

    site.shell("rm -r north");
    site.fail(&copy(0, "north"), "");
    site.run("audit north", "");
    site.shell("rm -r north/changes change.toml; cp first.toml roster.toml; cp first.toml nodes.toml");
    guided.restore();
    assert_eq!(guided.site.get(0, "/v1/receipts/5631")["entry"], hex::encode(log.entries[5631].bytes()));
}

#[test]
fn a_copy_from_a_disk_has_the_changes_that_only_its_folder_knows() {
    let (mut guided, ..) = Guided::with_history(|log| log.grow_to(10, 1..7));
    let site = &mut guided.site;
    let index = site.submit(1, "level=9.9")["index"].as_u64();
    site.wait_for_status(0, |it| Some(it.status.log_size) > index);
    site.node(0).stop();
    site.nodes.fill_with(|| None);
    site.run("archive copy --once --roster first.toml --from-node node-0/node.toml east", "");
    site.run("audit --roster first.toml east", "");
    assert!(site.run("archive export --roster first.toml east", "").contains("level=9.9"));
}

#[test]
fn rot_beside_the_closing_of_an_epoch_spares_what_comes_before_it_too() {
    let (mut guided, log, ()) = Guided::with_history(|log| {
        log.grow_to(2200, 1..7);
        log.enact(&Change::to(&log.valley.roster));
        log.grow_to(5000, 1..7);
    });
    let site = &mut guided.site;
    site.node(0).stop();
    rot(site, 0, log.entries[2100..].iter().find(|it| it.is_of_sensor()).unwrap());
    let said = site.fail("archive copy --once --from-node node-0/node.toml east", "");
    assert!(said.contains("only 2048 of"), "{said}");
    site.run("audit east", "");
}

/// `48088cfe` kept no snapshot of its floor.
#[test]
#[should_panic(expected = "it lacks entries that the disk holds")]
fn known_issue_a_disk_without_a_snapshot_of_its_floor_gives_a_new_archive_all_that_it_holds() {
    let mut guided = half_dropped();
    (0..2).for_each(|archive| guided.stop_archive(archive));
    let site = &mut guided.site;
    let from_floor = format!("east: sound from index {}", floor(site, 2));
    site.node(2).stop();
    site.nodes.fill_with(|| None);
    site.shell("rm -r north south node-2/data/floor-*");
    let is_copied = site.output("archive copy --once --from-node node-2/node.toml east", "").status.success();
    assert!(
        is_copied && site.run("audit east node-2/data", "").contains(&from_floor),
        "it lacks entries that the disk holds"
    );
}

#[test]
fn two_disks_that_have_dropped_history_restore_a_valley_without_its_archives() {
    let mut guided = half_dropped();
    (0..2).for_each(|archive| guided.stop_archive(archive));
    let site = &mut guided.site;
    let (saved, floor) = (site.submit(1, "level=9.9"), floor(site, 2));
    site.wait_for_status(2, |it| Some(it.status.log_size) > saved["index"].as_u64());
    site.node(2).stop();
    site.nodes.fill_with(|| None);
    site.shell("rm -r north south node-[01]/data");
    site.run("archive copy --once --from-node node-2/node.toml east", "");
    assert!(site.run("audit east node-2/data", "").contains(&format!("east: sound from index {floor}")));
    site.restore(&["east"]);
    site.submit(1, "level=1");
    assert_eq!(site.get(0, &format!("/v1/receipts/{}", saved["index"]))["entry"], saved["entry"]);
}

/// Earlier releases kept no states at the floor.
#[test]
fn a_folder_without_the_states_at_its_floor_begins_an_archive_at_the_next_that_it_has() {
    let (mut guided, ..) = Guided::with_history(|log| {
        log.grow_to(3000, 1..8);
        log.seconds += 7 * 86_400;
        log.grow_to(22_000, 1..7);
    });
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_floors(0..1, 2000);
    let site = &mut guided.site;
    site.node(0).stop();
    site.shell("rm node-0/data/floor-*");
    site.run("archive copy --once --from-node node-0/data east", "");
    assert!(site.run("audit east north", "").contains("east: sound from index 16384"));
}
