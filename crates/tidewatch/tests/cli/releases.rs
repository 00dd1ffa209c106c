//! From one release to the next, while the valley runs.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{env, fs};

use tidewatch_node::{Condition, Node, Parts, Release};

use crate::changes::{check_everywhere, follow_guide, pilot};
use crate::harness::Program;
use crate::stream::Stream;

const LATER_CONFIG: &str = "LATER_RELEASE_CONFIG";
const SAID: &str = "the later release runs";

#[test]
fn nodes_restart_one_by_one_under_load_and_every_reading_is_logged_once() {
    let mut site = pilot();
    let stream = Stream::start(&site, 0);
    for node in 0..4 {
        site.node(node).stop();
        stream.wait_for_more();
        site.start_node(node as u16);
        site.wait_for_status(node, |status| status.condition == Condition::Healthy);
    }
    stream.check(&site);
}

/// It speaks protocol 4, in a wire version of its own.
fn run_later_release(config: &Path) {
    let mut node = Node::load(config).expect("a config");
    node.release = Release { protocols: 4..=4, wire: node.release.wire + 1 };
    let (engine, log) = node.start(node.disk().expect("its folder")).expect("it starts");
    let parts = Parts::new(Box::new(node.bind().expect("its port")), engine, log);
    println!("{SAID}");
    node.run(parts).expect("it runs");
}

/// The later release is the calling test itself, run by a script.
fn install_later_release(path: &Path) {
    let (test, name) = (env::current_exe().expect("a path"), std::thread::current().name().map(String::from));
    let script = format!(
        "#!/bin/sh\n[ $1 = protocol ] && exec echo 4\n{LATER_CONFIG}=$3 exec {test:?} --nocapture --exact {}\n",
        name.expect("a test's thread has its name")
    );
    fs::write(path, script).expect("room on the disk");
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).expect("it is ours");
}

fn start_with(program: &Path, folder: &Path, node: usize) -> Option<Program> {
    let config = format!("node-{node}/node.toml");
    Some(Program::spawn(Command::new(program).args(["node", "--config", &config]).current_dir(folder)))
}

#[test]
fn the_protocol_changes_at_an_edge_once_the_nodes_have_its_program() {
    if let Some(config) = env::var_os(LATER_CONFIG) {
        return run_later_release(config.as_ref());
    }
    let (mut site, bin) = (pilot(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).expect("a folder"));
    let (old, new) = (bin.path().join("tidewatch"), bin.path().join("tidewatch-protocol-4"));
    fs::hard_link(env!("CARGO_BIN_EXE_tidewatch"), &old).expect("a link");
    let folder = site.path("");
    let start = |node| start_with(&old, &folder, node);
    site.nodes.clear();
    site.nodes.extend((0..4).map(start));
    let (stream, mut receipts) = (Stream::start(&site, 0), vec![site.submit(1, "level=1.0")]);

    site.run("roster set-protocol 4 --change early.toml", "");
    site.run("roster sign early.toml --key holder-0.key --yes", "");
    fs::hard_link(&old, &new).expect("a link");
    let refusal = site.fail("roster apply early.toml --timeout 2s", "");
    assert!(
        refusal.contains("Nothing has changed") && refusal.contains("not of a release that speaks it"),
        "{refusal}"
    );

    fs::remove_file(&new).expect("it is there");
    install_later_release(&new);
    assert!(follow_guide(&mut site, "A new protocol", 0).contains("protocol from 3 to 4"));
    receipts.push(site.submit(1, "level=1.1"));
    (0..4).for_each(|node| _ = site.node(node).wait_for(SAID));

    // The old program still starts the node. Without its folder, it must learn of the edge from the new ones.
    site.nodes[3] = None;
    site.nodes[3] = start(3);
    site.node(3).wait_for(SAID);
    site.wait_for_status(3, |status| status.condition == Condition::Healthy);
    site.nodes[2] = None;
    fs::remove_dir_all(site.path("node-2/data")).expect("it is there");
    site.nodes[2] = start(2);
    site.node(2).wait_for(SAID);
    check_everywhere(&site, &receipts);
    stream.check(&site);
}

/// Each new program starts as after a blackout, and waits out its fence.
#[test]
#[should_panic(expected = "the log paused for")]
fn known_issue_a_change_to_another_program_pauses_the_log_for_a_second_at_most() {
    if let Some(config) = env::var_os(LATER_CONFIG) {
        return run_later_release(config.as_ref());
    }
    let (mut site, bin) = (pilot(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).expect("a folder"));
    let (old, folder) = (bin.path().join("tidewatch"), site.path(""));
    fs::hard_link(env!("CARGO_BIN_EXE_tidewatch"), &old).expect("a link");
    install_later_release(&bin.path().join("tidewatch-protocol-4"));
    site.nodes.clear();
    site.nodes.extend((0..4).map(|node| start_with(&old, &folder, node)));
    let stream = Stream::start(&site, 0);
    let pause = stream.longest_pause_in(|| {
        follow_guide(&mut site, "A new protocol", 0);
        (0..4).for_each(|node| _ = site.node(node).wait_for(SAID));
        site.submit(1, "level=1.0");
    });
    stream.check(&site);
    assert!(pause <= Duration::from_secs(1), "the log paused for {pause:?}");
}
