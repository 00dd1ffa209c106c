//! Nodes that leave with a restore, and disks that turn up after one.

use crate::changes::{check_everywhere, enact, pilot, prepare_newcomer};
use crate::restores::restore_by_the_archives_roster;
use crate::retention::Guided;

#[test]
fn a_restore_can_replace_every_node() {
    let mut site = pilot();
    let flood = site.submit(1, "level=9.9");
    site.run("archive copy --once north", "");
    site.nodes.fill_with(|| None);
    site.lose_disks(0..4);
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

/// A restore has undone so many changes. Node 3 is stopped, and has its disk from before. `lost.toml` has those changes.
fn with_an_old_disk(changes: usize) -> Guided {
    let mut guided = Guided::new(pilot());
    let site = &mut guided.site;
    site.submit(1, "level=1");
    site.run("archive copy --once north", "");
    site.write("before.toml", &site.read("roster.toml"));
    (0..changes).for_each(|gauge| _ = enact(site, &format!("revoke gauge-{}", 5 + gauge)));
    site.write("lost.toml", &site.read("roster.toml"));
    let index = site.submit(1, "level=2")["index"].as_u64();
    site.wait_for_status(3, |it| Some(it.status.log_size) > index);
    site.node(3).stop();
    site.shell("mv node-3/data old; mkdir node-3/data");
    restore_by_the_archives_roster(&mut guided);
    guided.site.node(3).stop();
    guided.site.shell("rm -r node-3/data node-3/node.key.*; mv machine other; mv old node-3/data");
    guided
}

#[test]
fn an_old_disk_with_a_lost_change_reports_the_fork_and_a_file_with_one_misleads_no_restored_node() {
    let site = &mut with_an_old_disk(1).site;
    site.start_node(3);
    assert!(
        site.node(3).exit_code() == Some(1) && site.node(3).has_said("forked"),
        "{:#?}",
        site.node(3).lines()
    );

    site.node(0).stop();
    site.write("nodes.toml", &site.read("lost.toml"));
    site.start_node(0);
    site.submit(5, "level=1");
}

/// Its epoch is above the restored valley's, and its changes are true. So a client that meets only it must take them.
#[test]
fn clients_that_an_old_disk_has_given_lost_changes_go_back_to_the_restore_and_save() {
    let site = &mut with_an_old_disk(2).site;
    site.nodes[..3].fill_with(|| None);
    site.write("nodes.toml", &site.read("before.toml"));
    site.start_node(3);
    site.wait_for_status(3, |_| true);
    site.output("roster update --roster before.toml", "");
    assert!(site.read("before.toml").contains("revoked"));
    site.shell("cp before.toml gauge.toml; cp before.toml submit.toml; cp roster.toml nodes.toml");
    let mut gauge = site.spawn("gauge --roster gauge.toml --key sensors/2.key --spool spool --json");
    gauge.type_line("level=3");

    // Only node 3 was to lose the stamps of its machine.
    site.shell("mkdir -p machine; cp -an other/. machine");
    (0..3).for_each(|node| site.start_node(node));
    (0..3).for_each(|node| assert!(!site.wait_for_status(node, |_| true).protocol.journal_lost));
    gauge.wait_for("\"seal\"");
    site.run(
        "verify",
        &site.run("submit --roster submit.toml --timeout 90s --key sensors/3.key level=1", ""),
    );
    site.run("roster update --roster before.toml", "");
    for name in ["before.toml", "gauge.toml", "submit.toml"] {
        assert!(site.read(name).contains("restored_at") && !site.read(name).contains("revoked"), "{name}");
    }
}

#[test]
fn a_disk_of_a_first_try_at_a_restore_does_not_overrule_the_second() {
    let mut guided = Guided::new(pilot());
    let site = &mut guided.site;
    site.submit(1, "level=1");
    site.run("archive copy --once north", "");
    enact(site, "revoke gauge-5");
    site.submit(1, "level=2");
    site.run("archive copy --once longer", "");
    restore_by_the_archives_roster(&mut guided);
    guided.site.wait_for_status(3, |it| it.uptime_ms > 1000);
    guided.site.node(3).stop();
    guided.site.shell("mv node-3/data old; mkdir node-3/data; rm -r north; mv longer north");
    restore_by_the_archives_roster(&mut guided);

    let site = &mut guided.site;
    site.node(3).stop();
    site.shell("rm -r node-3/data; mv old node-3/data");
    site.start_node(3);
    site.node(3).wait_for("forked");
}
