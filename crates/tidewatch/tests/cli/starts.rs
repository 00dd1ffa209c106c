//! Starts after a reboot, in a new container, and on a file system that has lost its birth times.

use std::process::Command;
use std::time::{Duration, Instant};

use tidewatch_node::Condition;

use crate::harness::{Program, Site};

/// Starts a node that finds another boot's id, in a mount namespace of its own.
pub(crate) fn start_in_boot(site: &mut Site, node: u16, boot: &str) {
    site.write(boot, boot);
    let script = format!(
        "mount --bind {boot} /proc/sys/kernel/random/boot_id && exec \"$0\" node --config node-{node}/node.toml"
    );
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &script, env!("CARGO_BIN_EXE_tidewatch")]);
    site.nodes[usize::from(node)] =
        Some(Program::spawn(command.current_dir(site.path("")).envs(site.machine())));
}

fn reboot_wait_ms(site: &Site, node: usize) -> u64 {
    site.wait_for_status(node, |it| it.protocol.answers_needed == 0).protocol.reboot_wait_ms
}

#[test]
fn a_bare_quorum_goes_on_a_minute_after_a_blackout_and_at_once_after_a_restart() {
    let mut site = Site::start();
    let mut saved = vec![site.submit(0, "level=1")];
    site.nodes.fill_with(|| None);
    site.shell("rm -r machine/run");
    (0..3).for_each(|node| start_in_boot(&mut site, node, "second-boot"));
    site.wait_for_status(0, |it| it.summary.contains("was rebooted"));

    // A crash within the minute must not end it.
    site.nodes.fill_with(|| None);
    let began = Instant::now();
    (0..3).for_each(|node| start_in_boot(&mut site, node, "second-boot"));
    saved.push(site.submit(0, "level=2"));
    assert!(began.elapsed() >= Duration::from_secs(60));

    (0..3).for_each(|node| site.node(node).stop());
    (0..3).for_each(|node| start_in_boot(&mut site, node, "second-boot"));
    (0..3).for_each(|node| assert_eq!(reboot_wait_ms(&site, node), 0));
    saved.push(site.submit(0, "level=3"));
    start_in_boot(&mut site, 3, "second-boot");
    site.wait_for_logs(&saved);
}

#[test]
fn a_container_that_is_made_anew_rejoins_and_a_whole_valley_of_them_waits_for_the_operators_word() {
    let mut site = Site::start();
    let mut saved = vec![site.submit(0, "level=1")];
    site.node(0).stop();
    let mut command = site.command("node --config node-0/node.toml");
    let elsewhere = site.machine().map(|(name, _)| (name, site.path("new-container")));
    site.nodes[1..].fill_with(|| None);
    site.shell("rm -r machine");
    site.nodes[0] = Some(Program::spawn(command.envs(elsewhere)));
    (1..4).for_each(|node| site.start_node(node));
    for node in 0..4 {
        assert!(site.node(node).wait_for("is missing").contains("accept-move"));
        site.wait_for_status(node, |it| it.condition == Condition::JournalsLost);
    }
    for node in 1..4 {
        site.node(node).stop();
        site.run(&format!("accept-move --config node-{node}/node.toml"), "");
    }
    site.shell("rm -r machine");
    (1..4).for_each(|node| site.start_node(node));
    saved.push(site.submit(0, "level=2"));
    site.wait_for_logs(&saved);
    site.wait_for_status(0, |it| it.condition == Condition::Healthy);
}

/// Has the program find a birth time of zero, or none.
const BIRTHS: &str = r#"
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int statx(int folder, const char *path, int flags, unsigned mask, struct statx *out) {
    int outcome = syscall(SYS_statx, folder, path, flags, mask, out);
    if (outcome == 0 && ABSENT) out->stx_mask &= ~STATX_BTIME;
    if (outcome == 0) out->stx_btime = (struct statx_timestamp){0};
    return outcome;
}"#;

#[test]
fn birth_times_that_turn_zero_or_vanish_cost_no_journal() {
    let mut site = Site::laid_out();
    site.write("births.c", BIRTHS);
    for is_absent in 0..2 {
        site.shell(&format!("cc -shared -fPIC -DABSENT={is_absent} -o births.so births.c"));
        site.start_node(0);
        site.wait_for_status(0, |_| true);
        site.nodes[0] = None;
        site.nodes[0] = Some(Program::spawn(&mut site.first_node_after("export LD_PRELOAD=./births.so")));
        assert!(!site.wait_for_status(0, |_| true).protocol.journal_lost);
        site.node(0).wait_for("no birth times");
        site.nodes[0] = None;
    }
}

#[test]
fn a_refused_first_boot_succeeds_after_the_cure_that_it_names() {
    let site = Site::laid_out();
    std::fs::remove_dir_all(site.path("node-0/data")).expect("it is there");
    std::fs::remove_file(site.path("node-0/node.key.stamp")).expect("it is there");
    for _ in 0..2 {
        assert!(site.fail("init --config node-0/node.toml", "").contains("make that file"));
    }
    site.write("node-0/node.key.stamp", "");
    site.run("init --config node-0/node.toml", "");
}
