//! Programs whose roster's file is from before a change.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

use rustix::process::Signal;

use crate::applying::start_newcomers;
use crate::certificates::TLS;
use crate::changes::{check_everywhere, enact, follow_guide, pilot, prepare_newcomer};
use crate::harness::{Program, Site, eventually};

#[test]
fn a_gauge_that_is_newer_than_the_file_can_be_named() {
    let mut site = pilot();
    follow_guide(&mut site, "A new gauge", 0);
    site.write("follower.toml", &site.read("first.toml"));
    assert!(site.run("tail --once --sensor culvert --roster first.toml", "").contains("level=0.4"));
    let rule = "name = 'low'\nkind = 'level'\nabove = 0.1\ngauges = { culvert = 8 }";
    site.write("rules.toml", &format!("sender = 'a@b'\n[[rule]]\n{rule}"));
    site.spawn("follow --rules rules.toml --from 0 --roster follower.toml").wait_for("ALERT");
}

#[test]
fn a_file_that_is_rewritten_keeps_its_owner_and_mode() {
    let mut site = Site::laid_out();
    let path = site.path("roster.toml");
    // Only root can. For others, the test is of the mode alone.
    _ = chown(&path, Some(1234), Some(4321));
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    let access = || fs::metadata(&path).map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    let before = access();
    follow_guide(&mut site, "A valley that has no authority", 0);
    assert_eq!(access(), before);
}

#[test]
fn a_running_archive_outlives_the_release_of_every_node() {
    let mut site = pilot();
    let add = format!("roster add {}", start_newcomers(&mut site).join(" "));
    site.run(&add, "");
    let mut copier = site.spawn("archive copy --roster first.toml north");
    copier.wait_for("level with");
    enact(&site, "remove 0 1 2 3");
    site.nodes[..4].fill_with(|| None);
    site.submit(0, "level=1.25");
    let has_it =
        || String::from_utf8_lossy(&site.output("archive export north", "").stdout).contains("level=1.25");
    eventually(|| format!("{:#?}", copier.lines()), || has_it().then_some(()));
}

#[test]
fn a_newcomer_that_knows_none_of_the_present_nodes_is_fetched_by_them() {
    let mut site = pilot();
    let add = format!("roster add {}", start_newcomers(&mut site).join(" "));
    site.run(&add, "");
    enact(&site, "remove 0 1");
    let late = prepare_newcomer(&mut site);
    let add = format!("roster add node-{late}.toml");
    for words in [&add, "roster remove 2 3", "roster sign --key holder-0.key --yes", "roster apply --spare 0"]
    {
        site.run(words, "");
    }
    site.nodes[..4].fill_with(|| None);
    site.start_node(late);
    check_everywhere(&site, &[site.submit(0, "level=1")]);
}

/// Node 0 sleeps through a change that replaces all its peers, and may give it an `https://` URL. Then all are stopped.
fn blackout_with_a_sleeper(gets_tls: bool) -> Site {
    let mut site = pilot();
    site.nodes[0] = None;
    let add = format!("roster add {}", start_newcomers(&mut site).join(" "));
    if gets_tls {
        site.run(&format!("roster set-node 0 --http https://{}", site.address(0)), "");
    }
    for words in
        [&add, "roster remove 1 2 3", "roster sign --key holder-0.key --yes", "roster apply --spare 0"]
    {
        site.run(words, "");
    }
    site.nodes.fill_with(|| None);
    site
}

#[test]
fn a_sleeper_that_the_quorum_needs_is_shown_the_changes_after_a_blackout() {
    let mut site = blackout_with_a_sleeper(false);
    [0, 4, 5, 6].into_iter().for_each(|node| site.start_node(node));
    site.submit(0, "level=1");
}

/// Node 0 is paused while a change replaces all its peers. It wakes once only so many of the newcomers are left.
fn wake_a_paused_sleeper(newcomers_left: usize) -> Site {
    let mut site = pilot();
    site.node(0).signal(Signal::STOP);
    let add = format!("roster add {}", start_newcomers(&mut site).join(" "));
    for words in [&add, "roster remove 1 2 3", "roster sign --key holder-0.key --yes"] {
        site.run(words, "");
    }
    let change = site.read("change.toml");
    site.run("roster apply --spare 0", "");
    site.write("change.toml", &change);
    site.nodes[1..8 - newcomers_left].fill_with(|| None);
    site.node(0).signal(Signal::CONT);
    site
}

#[test]
fn a_paused_sleeper_that_the_quorum_needs_is_shown_the_changes_by_its_peers() {
    let site = wake_a_paused_sleeper(3);
    site.wait_for_status(0, |status| status.epoch == 2);
    site.submit(0, "level=1");
}

#[test]
fn a_paused_sleeper_is_shown_the_changes_by_apply() {
    let site = wake_a_paused_sleeper(0);
    let _apply = site.spawn("roster apply");
    site.wait_for_status(0, |status| status.epoch == 2);
}

/// The sleeper's certificate is from a private CA, which its peers may be given.
fn wake_a_sleeper_under_tls(ca: Option<&str>) {
    let mut site = blackout_with_a_sleeper(true);
    site.make_ca("ca");
    site.issue("tls", "ca", 1);
    site.configure(0, TLS);
    site.start_node(0);
    let probe = format!("--cacert ca.pem https://{}/livez", site.address(0));
    eventually(|| "the sleeper's listener".into(), || site.curl(&probe).ends_with("200").then_some(()));
    let _peers = [4, 5, 6].map(|node| {
        let mut command = site.command(&format!("node --config node-{node}/node.toml"));
        Program::spawn(command.envs(ca.map(|file| ("TIDEWATCH_CA", site.path(file)))))
    });
    let submit = "submit --ca ca.pem --timeout 60s --key sensors/0.key level=1";
    assert!(site.output(submit, "").status.success(), "the sleeper stays out");
}

#[test]
fn nodes_that_are_given_a_private_ca_show_a_sleeper_the_changes() {
    wake_a_sleeper_under_tls(Some("ca.pem"));
}

#[test]
fn nodes_that_lack_a_private_ca_show_a_sleeper_the_changes() {
    wake_a_sleeper_under_tls(None);
}

#[test]
#[should_panic(expected = "the gauge finds no node")]
fn known_issue_a_gauge_that_was_silent_while_every_node_left_finds_the_new_ones() {
    let mut site = pilot();
    let add = format!("roster add {}", start_newcomers(&mut site).join(" "));
    site.run(&add, "");
    enact(&site, "remove 0 1 2 3");
    site.nodes[..4].fill_with(|| None);
    let submit = "submit --roster first.toml --timeout 5s --key sensors/0.key level=1";
    assert!(site.output(submit, "").status.success(), "the gauge finds no node");
}

#[test]
fn a_token_reads_at_a_node_that_has_had_a_new_key() {
    let mut site = pilot();
    site.nodes[0] = None;
    site.shell("rm -r node-0/data node-0/node.key; umask 077; openssl rand -hex 16 > tokens");
    let address = site.address(0);
    let keygen = format!("keygen node --key node-0/node.key --udp {address} --http http://{address}");
    site.write("new.toml", &site.run(&keygen, ""));
    let spare = prepare_newcomer(&mut site);
    site.start_node(spare);
    for words in ["roster add node-4.toml", "roster remove 0", "roster add new.toml"] {
        site.run(words, "");
    }
    site.run("roster sign --key holder-0.key --yes", "");
    site.run("roster apply --spare 0", "");
    site.write("nodes.toml", &site.read("roster.toml"));
    site.submit(1, "level=1.25");
    site.nodes.fill_with(|| None);
    (0..4).for_each(|node| site.configure(node, "tokens = '../tokens'"));
    (0..5).for_each(|node| site.start_node(node));
    // This reader's roster leads to no other node.
    let lone = (1..4).fold(site.read("first.toml"), |text, node| {
        text.replace(&format!("http://{}\"", site.address(node)), &format!("http://{address}/{node}\""))
    });
    site.write("lone.toml", &lone);
    let tail = || site.output("tail --once --roster lone.toml --token-file tokens", "");
    eventually(|| format!("{:?}", tail()), || String::from_utf8_lossy(&tail().stdout).find("level=1.25"));
}
