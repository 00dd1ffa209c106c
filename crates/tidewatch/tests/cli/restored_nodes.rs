//! Nodes that leave with a restore, and disks that turn up after one.

use tidewatch_proof::Roster;

use crate::changes::{check_everywhere, enact, pilot, prepare_newcomer};
use crate::harness::eventually;
use crate::restores::restore_by_the_archives_roster;
use crate::retention::Guided;

#[test]
fn a_restore_can_replace_every_node() {
    let mut site = pilot();
    let flood = site.submit(1, "level=9.9");
    site.run("archive copy --once north", "");
    site.nodes.fill_with(|| None);
    site.shell("rm -r node-?/data");
    site.run("restore propose north", "");
    let newcomers = [(); 4].map(|()| format!("node-{}.toml", prepare_newcomer(&mut site)));
    let add = format!("roster add {}", newcomers.join(" "));
    for words in [&add, "roster remove 0 1 2 3", "roster sign --key holder-0.key --yes"] {
        site.run(words, "");
    }
    for node in 0..3 {
        let vote = site.run(&format!("restore node --config node-{node}/node.toml north"), "");
        site.write(&format!("{node}.json"), &vote);
    }
    site.run("restore seal 0.json 1.json 2.json", "");
    site.write("nodes.toml", &site.read("roster.toml"));
    (0..8).for_each(|node| site.start_node(node));
    check_everywhere(&site, &[flood, site.submit(1, "level=1")]);
}
