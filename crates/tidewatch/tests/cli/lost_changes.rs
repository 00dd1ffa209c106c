//! Programs whose roster has a change that the valley has lost, or lacks one that a liar keeps back.

use crate::changes::{enact, pilot};
use crate::gates::{ALERT, UNKNOWN, wait_for_answer};
use crate::harness::Site;
use crate::liar::{Liars, Lie};
use crate::restores::restore_by_the_archives_roster;
use crate::retention::Guided;

/// A valley whose restore has undone the change `undone.toml`, which the roster `lost.toml` has.
fn undo(proposal: &str) -> Guided {
    let mut guided = Guided::new(pilot());
    guided.site.submit(1, "level=1");
    guided.site.run("archive copy --once north", "");
    enact(&guided.site, proposal);
    guided.site.shell("cp roster.toml lost.toml; cp change.toml undone.toml");
    restore_by_the_archives_roster(&mut guided);
    guided
}

#[test]
fn apply_does_not_confirm_a_change_that_a_restore_has_undone() {
    let site = &undo("revoke gauge-3").site;
    let apply = || {
        site.write("copy.toml", &site.read("lost.toml"));
        site.fail("roster apply undone.toml --roster copy.toml", "")
    };
    assert!(apply().contains("the change is stale"));
    enact(site, "revoke gauge-4");
    assert!(apply().contains("the change is stale"));
}

fn write_rule(site: &Site, gauges: &str) {
    let rule = "name = 'high'\nkind = 'level'\nabove = 2.5";
    site.write("rules.toml", &format!("sender = 'a@b'\n[[rule]]\n{rule}\n{gauges}"));
}

#[test]
fn no_reader_is_fresh_under_a_change_that_a_restore_has_undone() {
    let site = &undo("set-gauge 5 --name culvert").site;
    write_rule(site, "gauges = { culvert = 5 }");
    for is_changed in [false, true] {
        if is_changed {
            enact(site, "set-gauge 6 --name culvert");
        }
        site.submit(5, "level=0.1");
        for mode in ["light", "whole-log"] {
            site.write("copy.toml", &site.read("lost.toml"));
            let follow = format!("follow --roster copy.toml --rules rules.toml --state {mode} --{mode}");
            let mut follower = site.spawn(&follow);
            follower.wait_for("that this follower lacks");
            wait_for_answer(site, &format!("high --state {mode}"), UNKNOWN, "");
        }
        site.write("copy.toml", &site.read("lost.toml"));
        let read = site.run("tail --once --from 0 --roster copy.toml", "");
        assert!(read.contains("gauge-5") && !read.contains("culvert"), "{read}");
    }
}

#[test]
fn liars_that_keep_an_enrolment_back_hide_no_flood() {
    let site = pilot();
    site.write("culvert.toml", &site.run("keygen sensor --key sensors/8.key --name culvert", ""));
    enact(&site, "add culvert.toml");
    site.submit(8, "level=9.9");
    write_rule(&site, "");
    // These serve no changes.
    for (liars, code, text) in [(4, UNKNOWN, "that this follower lacks"), (1, ALERT, "culvert")] {
        let _liars = Liars::start(&site, liars, Lie::DawdlesOverReceipts);
        let _follower = site.spawn(&format!(
            "follow --roster lying.toml --node 0 --from 0 --rules rules.toml --state s{liars}"
        ));
        wait_for_answer(&site, &format!("high --state s{liars}"), code, text);
    }
}
