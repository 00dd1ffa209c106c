//! A command counts nothing twice, and passes over no part of what it was asked.

use crate::harness::Site;

#[test]
fn an_audit_takes_no_copy_for_two() {
    let site = Site::start();
    site.submit(0, "level=1");
    for copies in ["--node 0,1,0", "node-0/data ./node-0/data/"] {
        assert!(site.fail(&format!("audit {copies}"), "").contains("twice"), "{copies}");
    }
}

#[test]
fn a_tally_is_not_added_to_itself() {
    let site = Site::laid_out();
    site.run("sim --swarm --seeds 0..2 --stop-after 0 --report tally.json", "");
    assert!(site.fail("sim --add tally.json ./tally.json", "").contains("twice"));
}

#[test]
fn a_swarm_says_that_it_has_no_page_to_write() {
    let site = Site::laid_out();
    assert!(site.fail("sim --swarm --seeds 0..2 --html swarm.html", "").contains("--html"));
}
