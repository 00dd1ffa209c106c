//! Nodes that lose their power while they first open the folders of an earlier release.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use crate::harness::{Program, Site, eventually};
use crate::power::Disk;
use crate::upgrades::{assert_goes_on_whole, killed};

/// Runs a node alone until so many moments at its syncs have passed, or until it answers. Says whether it got to answer.
fn cut(site: &Site, node: usize, disk: &Disk, moments: u32, dice: &mut StdRng) -> bool {
    let command = site.command(&format!("node --config node-{node}/node.toml"));
    let mut running = Program::spawn(&mut disk.until(moments, command));
    let status = || {
        let answer = ureq::get(format!("http://{}/v1/status", site.address(node))).call().ok()?;
        serde_json::from_reader::<_, Value>(answer.into_body().into_reader()).ok()
    };
    let status =
        eventually(|| "a cut".into(), || if running.has_ended() { Some(None) } else { status().map(Some) });
    assert_eq!(running.kill(), None, "{:#?}", running.lines());
    // Its peers would later make up for that loss, and so hide it.
    let is_lost = status.as_ref().is_some_and(|it| it["protocol"]["journal_lost"] != false);
    assert!(!is_lost, "the journal is lost: {:#?}", running.lines());
    // An even moment is just before a sync, when most is at stake.
    if moments.is_multiple_of(2) {
        disk.cut_power_at_worst(dice);
    } else {
        disk.cut_power(dice, true);
    }
    status.is_some()
}

/// Each moment of a first start strikes one node of a fresh valley, and a second cut then strikes its recovery.
fn upgrade_through_power_cuts(release: &str) {
    for first in (0..).step_by(4) {
        let (site, dice) = (killed(release), &mut StdRng::seed_from_u64(first.into()));
        let mut is_past_the_start = true;
        for (node, moments) in (0..4).zip(first..) {
            let disk = Disk::new(&site, &format!("node-{node}/data"));
            is_past_the_start &= cut(&site, node, &disk, moments, dice);
            cut(&site, node, &disk, dice.random_range(0..=moments), dice);
            assert!(cut(&site, node, &disk, 1_000_000, dice));
        }
        println!("the power was cut at the moments from {first}");
        assert_goes_on_whole(site, 4);
        if is_past_the_start {
            return assert!(first >= 4, "no cut has struck the upgrade");
        }
    }
}

#[test]
fn an_upgrade_from_d59622b_loses_nothing_in_a_power_cut_at_any_sync() {
    upgrade_through_power_cuts("d59622b");
}

#[test]
fn an_upgrade_from_c020446c_loses_nothing_in_a_power_cut_at_any_sync() {
    upgrade_through_power_cuts("c020446c");
}

#[test]
fn an_upgrade_from_8bd0aed1_loses_nothing_in_a_power_cut_at_any_sync() {
    upgrade_through_power_cuts("8bd0aed1");
}

#[test]
fn an_upgrade_from_48088cfe_loses_nothing_in_a_power_cut_at_any_sync() {
    upgrade_through_power_cuts("48088cfe");
}
