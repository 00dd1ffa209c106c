//! The commands against nodes that lie.

use std::sync::atomic::Ordering;

use crate::bookmarks::log_levels;
use crate::harness::{Site, eventually};
use crate::liar::{Liars, Lie};

const FOLLOW: &str = "follow --roster lying.toml --node 0";

#[test]
fn a_follower_leaves_a_liar_and_prints_only_the_true_log() {
    let site = Site::start();
    site.submit(0, "level=1");
    site.submit(1, "level=1");
    let truth = site.run("tail --once --from 0 --json", "");
    let (unproven, lagging) = ("do not verify", "lags behind");
    for (lie, why) in [
        (Lie::Doctors, unproven),
        (Lie::ForgesSeals, unproven),
        (Lie::Skips, unproven),
        (Lie::HoldsEntries, lagging),
        (Lie::FeedsOldSeals, lagging),
        (Lie::DropsNonces, lagging),
        (Lie::ReplaysProofs, lagging),
    ] {
        let _liars = Liars::start(&site, 1, lie);
        // A false page must be caught by its proof, so there the lag is given no chance to count.
        let stale_after = if why == unproven { "1h" } else { "5s" };
        let mut follower = site.spawn(&format!("{FOLLOW} --stale-after {stale_after}"));
        let left = follower.wait_for("left node 0");
        assert!(left.contains(why), "{lie:?}: {left}");
        follower.places_up_to(&site, 1);
        follower.stop();
        let printed: Vec<_> = follower.lines().into_iter().filter(|line| line.starts_with('{')).collect();
        assert_eq!(printed, truth.lines().collect::<Vec<_>>(), "{lie:?}");
    }
}

/// A gate's computer is small, and a follower that is out of memory or of disk raises no alert.
#[test]
fn a_liar_can_fill_neither_the_memory_of_a_follower_nor_its_messages() {
    let mut site = Site::start();
    let liars = Liars::start(&site, 1, Lie::Bloats);
    let mut follower = site.spawn(&format!("{FOLLOW} --stale-after 1s"));
    let told = follower.wait_for("left node 0").len();
    // A follower asks a node that it has left only while no proof comes.
    site.node(2).stop();
    site.node(3).stop();
    eventually(|| "20 nonces".into(), || (liars.nonces.load(Ordering::Relaxed) > 20).then_some(()));
    let peak = follower.peak_bytes();
    assert!(peak < 64_000_000 && told < 400, "it held {peak} bytes, and wrote a line of {told}");
}

/// Last year's flood has true receipts, and would raise this year's alerts.
#[test]
fn a_liar_cannot_choose_where_the_end_of_the_log_is() {
    let site = Site::start();
    site.wait_for_logs(&[site.submit(0, "level=1")]);
    let _liars = Liars::start(&site, 1, Lie::Rewinds);
    let mut follower = site.spawn(&format!("{FOLLOW} --from end"));
    follower.wait_for("fresh");
    site.submit(1, "level=1");
    assert_eq!(follower.places_up_to(&site, 1), [1]);
}

#[test]
fn a_follower_surrounded_by_liars_says_that_it_is_stale() {
    let site = Site::start();
    for (lie, why) in [
        (Lie::FeedsOldSeals, "STALE: the log holds entries"),
        (Lie::DropsNonces, "STALE: no new seal"),
        (Lie::ReplaysProofs, "STALE: too few nodes answer"),
    ] {
        let _liars = Liars::start(&site, 4, lie);
        site.submit(0, "level=1");
        let mut follower = site.spawn(&format!("{FOLLOW} --stale-after 2s"));
        follower.wait_for(why);
        assert!(!follower.lines().iter().any(|line| line.starts_with("fresh")), "{lie:?}");
    }
}

#[test]
fn a_liar_can_fake_neither_a_last_number_nor_a_receipt() {
    let site = Site::start();
    site.submit(0, "level=2.4");
    let _liars = Liars::start(&site, 1, Lie::Doctors);
    let receipt = site.run("submit --roster lying.toml --node 0 --key sensors/0.key level=2.6", "");
    assert!(site.run("verify", &receipt).contains("gauge-0 #2"));

    let alert = site.spawn(&format!("{FOLLOW} --rules rules.toml --alerts alerts")).wait_for("ALERT");
    let verdict = site.run(&format!("verify --rules rules.toml {}", crate::alerts::file_of(&alert)), "");
    assert!(verdict.matches("saved").count() == 1 && verdict.contains("level=2.6"), "{verdict}");
}

#[test]
fn a_node_that_serves_the_log_and_holds_receipts_back_does_not_delay_document_after_document() {
    expect_other_nodes_to_give_receipts(Lie::HoldsReceipts);
}

#[test]
fn a_node_that_gives_each_receipt_just_in_time_does_not_delay_document_after_document() {
    expect_other_nodes_to_give_receipts(Lie::DawdlesOverReceipts);
}

fn expect_other_nodes_to_give_receipts(lie: Lie) {
    let site = Site::start();
    let liar = Liars::start(&site, 1, lie);
    log_levels(&site, (0..21).map(|step| (1_700_000_000 + 60 * step, if step % 2 == 0 { 3 } else { 1 })));
    site.write("rules.toml", "sender = 'a@b'\n[[rule]]\nname = 'high'\nkind = 'level'\nabove = 2");
    let mut follower = site.spawn("follow --rules rules.toml --roster lying.toml --node 0");
    (0..21).for_each(|_| _ = follower.wait_for("-high:"));
    assert!(liar.receipts.load(Ordering::Relaxed) < 21);
}
