//! Followers that read only their rules' gauges, on a running valley.

use std::collections::BTreeSet;
use std::fs;

use rustix::process::Signal;
use tidewatch_follower::cap::Received;
use tidewatch_proof::SensorId;

use crate::alerts::file_of;
use crate::changes::{enact, pilot};
use crate::flapping::flood;
use crate::gates::{ALERT, CLEAR, UNKNOWN, wait_for_answer};
use crate::gauges::restart_nodes;
use crate::harness::{Program, Site, eventually};
use crate::liar::{Liars, Lie};
use crate::retention::Guided;

pub(crate) const FOLLOW: &str = "follow --rules named.toml --state state --bookmark kept --alerts light";

/// Writes rules that name their gauges. Those are gauge 0, and the two that must agree.
pub(crate) fn name_gauges(site: &Site, [one, other]: [u32; 2]) {
    let rules = format!(
        "sender = 'floods@valley.example'
        [[rule]]
        name = 'ford'
        gauges = {{ gauge-0 = 0 }}
        kind = 'level'
        above = 2.5
        [[rule]]
        name = 'both'
        gauges = {{ gauge-{one} = {one}, gauge-{other} = {other} }}
        agree = 2
        kind = 'level'
        above = 3"
    );
    site.write("named.toml", &rules);
}

fn documents(site: &Site, folder: &str) -> BTreeSet<String> {
    let files = fs::read_dir(site.path(folder)).into_iter().flatten().flatten();
    files
        .filter_map(|file| file.file_name().into_string().ok())
        .filter(|name| name.ends_with(".xml"))
        .collect()
}

#[test]
fn its_documents_are_a_full_followers_through_a_restart_and_edited_rules() {
    let site = Site::start();
    name_gauges(&site, [1, 2]);
    let _full = site.spawn("follow --rules named.toml --whole-log --alerts full");
    let mut light = site.spawn(FOLLOW);
    for (gauge, level) in [(0, 2.6), (1, 3.5), (2, 3.5), (3, 3.5), (4, 3.5)] {
        site.submit(gauge, &format!("level={level}"));
    }
    wait_for_answer(&site, "both --state state", ALERT, "gauge-2");
    light.stop();

    for gauge in 0..3 {
        site.submit(gauge, "level=1");
    }
    light = site.spawn(FOLLOW);
    wait_for_answer(&site, "both --state state", CLEAR, "");
    let both = || ["light", "full"].map(|folder| documents(&site, folder));
    let [own, theirs] = eventually(
        || format!("{:?}", both()),
        || Some(both()).filter(|it| it.iter().all(|it| it.len() == 4)),
    );
    assert_eq!(own, theirs);
    let files = Vec::from_iter(own.iter().map(|name| format!("light/{name}")));
    site.run(&format!("verify --rules named.toml {}", files.join(" ")), "");
    light.stop();

    name_gauges(&site, [3, 4]);
    light = site.spawn(FOLLOW);
    light.wait_for("the rules have read the log again");
    wait_for_answer(&site, "both --state state", ALERT, "gauge-4");
}

/// Leaves a follower's files as a crash does, with the cache a shower behind the bookmark. A third shower then tips a sum.
#[cfg(test)]
fn crash_between_showers(follow: &str) -> Site {
    let site = Site::start();
    let rule =
        "name = 'wet'\ngauges = { gauge-0 = 0 }\nkind = 'rain'\ntake = 'sum'\nwindow = '1h'\nabove = 30";
    site.write("named.toml", &format!("sender = 'a@b'\n[[rule]]\n{rule}"));
    let [older, _] = ["rain=11", "rain=12"].map(|shower| {
        site.submit(0, shower);
        let mut follower = site.spawn(follow);
        follower.wait_for("fresh:");
        follower.stop();
        fs::read(site.path("kept.cache")).unwrap()
    });
    fs::write(site.path("kept.cache"), older).unwrap();
    site.submit(0, "rain=13");
    site.submit(0, "rain=20");
    site
}

#[test]
fn its_documents_are_a_full_followers_after_restarts_in_a_blackout_however_slowly_the_past_comes() {
    let mut site = crash_between_showers(FOLLOW);
    let _fronts = Liars::start(&site, 4, Lie::DawdlesOverThePast);
    site.nodes.fill_with(|| None);
    let (follow, cache) =
        (format!("{FOLLOW} --roster lying.toml"), fs::read(site.path("kept.cache")).unwrap());
    fs::remove_file(site.path("state")).unwrap();
    let mut light = site.spawn(&follow);
    eventually(|| "a state".into(), || site.path("state").exists().then_some(()));
    light.stop();
    let is_cache_whole = fs::read(site.path("kept.cache")).unwrap() == cache;

    light = site.spawn(&follow);
    light.wait_for("STALE");
    restart_nodes(&mut site);
    let full = site.spawn("follow --rules named.toml --whole-log --alerts full");
    let claim = |mut follower: Program, folder| {
        let file = file_of(&follower.wait_for("-wet:")).replace("alerts", folder);
        Received::parse(&site.read(&file)).unwrap().claim
    };
    assert_eq!(claim(light, "light"), claim(full, "full"));
    assert!(is_cache_whole);
}

#[test]
fn rules_read_the_log_again_from_a_node_that_has_no_quorum() {
    for options in ["--light", "--whole-log"] {
        let follow = format!("{FOLLOW} {options}");
        let mut site = crash_between_showers(&follow);
        site.readings(4);
        site.nodes[1..].fill_with(|| None);
        site.spawn(&follow).wait_for("the rules have read the log again");
    }
}

#[test]
fn it_catches_up_over_kept_states_and_notices_a_revocation() {
    let site = pilot();
    name_gauges(&site, [1, 2]);
    flood(&site, 1, std::iter::repeat_n(0, 17_000));
    let _light = site.spawn(&format!("{FOLLOW} --roster nodes.toml"));
    site.submit(0, "level=1");
    wait_for_answer(&site, "ford --state state", CLEAR, "");
    enact(&site, "revoke gauge-0");
    wait_for_answer(&site, "ford --state state", UNKNOWN, "is revoked");
}

#[test]
fn floods_that_only_the_archives_hold_are_found_from_any_start() {
    let (mut guided, log, floods) = Guided::with_history(|log| {
        let now = log.seconds + 10 * 86_400;
        let floods = [2_000, 7_000].map(|size| {
            log.grow_to(size, 0..8);
            log.log(&[(SensorId(0), 1_000 * log.seconds + 1, 2_600)]);
            log.size() - 2
        });
        log.grow_to(10_000, 0..8);
        log.seconds = now - 86_400;
        log.grow_to(11_000, 0..8);
        floods
    });
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_floors(0..4, log.size() - 2_500);
    name_gauges(&guided.site, [1, 2]);
    let followers =
        [0, 5_000].map(|from| guided.site.spawn(&format!("follow --rules named.toml --from {from}")));
    let [first, second] = floods.map(|index| format!("-{index}-ford"));
    followers.iter().for_each(|follower| _ = [&second, "fresh:"].map(|text| follower.wait_until_said(text)));
    assert_eq!(followers.map(|follower| follower.has_said(&first)), [true, false]);
}

#[test]
fn its_documents_are_a_full_followers_through_dropped_history() {
    let (mut guided, _, ()) = Guided::with_history(|log| {
        for minute in 0..120 {
            let level = [(SensorId(0), 1000 * log.seconds, if minute % 30 == 15 { 3_000 } else { 1_000 })];
            log.log(&level);
            log.grow_to(log.size() + 100, 1..7);
        }
        log.seconds += 9 * 86_400;
        log.grow_to(14_500, 1..7);
    });
    guided.follow("Bounding the nodes' disks");
    guided.wait_for_floors(0..4, 10_000);
    let site = &guided.site;
    name_gauges(site, [1, 7]);
    let whole = "follow --rules named.toml --whole-log --alerts whole";
    let mut followers = [FOLLOW, whole].map(|words| site.spawn(words));
    followers.iter_mut().for_each(|it| _ = it.wait_for("fresh"));
    let both = || ["light", "whole"].map(|folder| documents(site, folder));
    let are_alike = |[light, whole]: [BTreeSet<_>; 2]| (light.len() == 8 && light == whole).then_some(());
    eventually(|| format!("{:?}", both()), || are_alike(both()));
}

#[test]
fn light_is_refused_with_a_rule_over_all_gauges() {
    let refusal = Site::laid_out().fail("follow --light --rules rules.toml", "");
    assert!(refusal.contains("each rule to name its gauges"), "{refusal}");
}

/// No alert waits for the past, so rules that know nothing of it stand in, and raise theirs a shower later.
#[test]
fn a_follower_that_lost_its_cache_has_the_alert_of_the_others_once_the_past_is_no_longer_held_back() {
    let follow = format!("{FOLLOW} --whole-log");
    let mut site = crash_between_showers(&follow);
    let [theirs, later] = [2, 3].map(|place| format!("-{}-wet:", site.index(place)));
    fs::remove_file(site.path("kept.cache")).unwrap();
    let _fronts = Liars::start(&site, 3, Lie::HoldsTheStart);
    site.node(3).signal(Signal::STOP);
    let mut follower = site.spawn(&format!("{follow} --roster lying.toml --node 0"));
    follower.wait_for(&later);
    site.node(3).signal(Signal::CONT);
    let file = file_of(&follower.wait_for(&theirs)).replace("alerts", "light");
    site.run(&format!("verify --rules named.toml {file}"), "");
}

/// The past may hold more rain or less, and may never come. If the flood is over before it does, this alert is its only one.
#[test]
fn a_follower_that_lost_its_cache_alerts_by_what_it_has_though_the_past_is_held_back_for_good() {
    let follow = format!("{FOLLOW} --whole-log");
    let site = crash_between_showers(&follow);
    fs::remove_file(site.path("kept.cache")).unwrap();
    let _fronts = Liars::start(&site, 4, Lie::HoldsTheStart);
    let alert = site.spawn(&format!("{follow} --roster lying.toml")).wait_for("-wet:");
    assert!(alert.contains(&format!("-{}-wet:", site.index(3))), "{alert}");
}
