//! Programs whose roster has a change that the valley has lost, or lacks one that a liar keeps back.

use crate::changes::{enact, pilot};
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
    let apply = || site.fail("roster apply undone.toml --roster lost.toml", "");
    assert!(apply().contains("a restore has undone"));
    enact(site, "revoke gauge-4");
    assert!(apply().contains("a restore has undone"));
}
