//! Gates and the page under rules and suspensions that officers put in the log.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tidewatch_client::{Http, SealCache};
use tidewatch_follower::cap::Received;
use tidewatch_proof::{NodeId, Roster};
use tokio::runtime::Runtime;

use super::{decide, enrol, say, staffed};
use crate::changes::{enact, pilot};
use crate::gates::{ALERT, CLEAR, UNKNOWN, wait_for_answer};
use crate::harness::{Program, Site, eventually};
use crate::liar::{Liars, Lie};

/// Has two officers sign one rule called `r`, with these keys. Returns the index after which it holds.
pub(super) fn adopt(site: &Site, keys: &str) -> u64 {
    let keys = keys.replace("; ", "\n");
    site.write("next.toml", &format!("sender = 'a@b'\n[[rule]]\nname = 'r'\nsilent_after = '1h'\n{keys}\n"));
    decide(site, "propose next.toml")
}

pub(super) fn level(gauge: u32, above: u32) -> String {
    format!("gauges = {{ gauge-{gauge} = {gauge} }}; kind = 'level'; above = {above}")
}

/// Its state, bookmark and documents bear its name.
pub(super) fn follow(site: &Site, name: &str, options: &str) -> Program {
    site.spawn(&format!("follow --state {name}.state --bookmark {name}.bookmark --alerts {name} {options}"))
}

pub(super) fn expect(site: &Site, names: &[&str], code: i32, text: &str) {
    names.iter().for_each(|name| wait_for_answer(site, &format!("r --state {name}.state"), code, text));
}

pub(super) fn documents(site: &Site, name: &str, count: usize) -> Vec<String> {
    let list = || {
        let files =
            fs::read_dir(site.path(name)).ok()?.filter_map(|it| it.ok()?.file_name().into_string().ok());
        let mut files = Vec::from_iter(files.filter(|it| it.ends_with(".xml")));
        files.sort_by_key(|it| (it.split('-').nth(2).and_then(|index| index.parse::<u64>().ok()), it.len()));
        Some(files)
    };
    eventually(
        || format!("{count} documents in {name}: {:?}", list()),
        || list().filter(|it| it.len() >= count),
    )
}

pub(super) fn expect_on_the_page(site: &Site, node: usize, answer: &str) {
    let river = || site.get(node, "/page/river.json");
    let fits = |it: &Value| it["fault"].is_null() && it["rules"][0]["answer"] == answer;
    eventually(|| format!("{answer} in {}", river()), || Some(river()).filter(fits));
}

#[test]
fn every_follower_and_the_page_switch_rules_at_one_index_and_one_officer_changes_nothing() {
    let site = staffed();
    let names = ["light", "whole"];
    let followers =
        [follow(&site, "light", "--logged-rules"), follow(&site, "whole", "--logged-rules --whole-log")];
    followers.iter().for_each(|it| it.wait_until_said("fresh"));
    expect(&site, &names, UNKNOWN, "");

    adopt(&site, &level(0, 3));
    site.submit(0, "level=2.5");
    site.submit(1, "level=2.5");
    expect(&site, &names, CLEAR, "");
    expect_on_the_page(&site, 0, "clear");

    // The new rule is over a gauge that the light follower has never read.
    let index = adopt(&site, &level(1, 2));
    for follower in &followers {
        follower.wait_until_said(&format!("version 2 of the rules is in force after index {index}"));
    }
    expect(&site, &names, ALERT, "gauge-1");
    expect_on_the_page(&site, 0, "alert");

    site.write("next.toml", &site.read("next.toml").replace("above = 2", "above = 99"));
    say(&site, "ann", "propose next.toml --reason stolen");
    site.submit(1, "level=2.6");
    let _late = [follow(&site, "first", "--logged-rules"), follow(&site, "end", "--logged-rules --from end")];
    expect(&site, &["end"], UNKNOWN, "gauge-1");
    site.submit(1, "level=2.7");
    expect(&site, &["light", "whole", "first", "end"], ALERT, "gauge-1");
    assert_eq!(serde_json::from_str::<Value>(&site.read("end.state")).unwrap()["rules_version"], 2);

    site.submit(1, "level=1");
    expect(&site, &["light", "whole", "first", "end"], CLEAR, "");
    let all = ["light", "whole", "first"].map(|name| documents(&site, name, 2));
    assert!(all.iter().all(|it| *it == all[0] && it.len() == 2), "{all:?}");
}

#[test]
fn a_follower_that_was_killed_goes_through_the_versions_it_has_missed_and_keeps_a_drowned_gauge_high() {
    let site = staffed();
    adopt(&site, &level(0, 3));
    let follower = follow(&site, "gate", "--logged-rules");
    site.submit(0, "level=5");
    expect(&site, &["gate"], ALERT, "gauge-0");
    documents(&site, "gate", 1);
    drop(follower);

    adopt(&site, "kind = 'level'; above = 4");
    adopt(
        &site,
        "gauges = { gauge-0 = 0, gauge-1 = 1 }; kind = 'level'; above = { gauge-0 = 4, gauge-1 = 1 }; clear = 0.5",
    );
    site.submit(1, "level=1.5");
    let follower = follow(&site, "gate", "--logged-rules");
    follower.wait_until_said("version 3 of the rules");
    follower.wait_until_said("The level is above 1 m at gauge-1 (1.5 m).");
    expect(&site, &["gate"], ALERT, "gauge-0");
    site.submit(0, "level=0");
    site.submit(1, "level=0");
    expect(&site, &["gate"], CLEAR, "");
    assert_eq!(documents(&site, "gate", 4).len(), 4);
}

#[test]
fn a_file_of_rules_heeds_the_suspension_of_an_officer_who_is_enrolled_later_through_restarts() {
    let site = pilot();
    site.write(
        "own.toml",
        &format!(
            "sender = 'a@b'\n[[rule]]\nname = 'r'\nsilent_after = '1h'\n{}",
            level(0, 3).replace("; ", "\n")
        ),
    );
    let mut light = follow(&site, "light", "--rules own.toml");
    let _whole = follow(&site, "whole", "--rules own.toml --whole-log");
    site.submit(0, "level=4");
    expect(&site, &["light", "whole"], ALERT, "gauge-0");

    enrol(&site, &["ann", "bob"]);
    say(&site, "ann", "suspend gauge-0 --for 1h --reason lifted");
    site.submit(0, "level=1");
    site.submit(0, "level=9");
    expect(&site, &["light", "whole"], UNKNOWN, "gauge-0 is suspended until");
    light.stop();
    fs::remove_file(site.path("light.bookmark.cache")).unwrap();
    let followers =
        [follow(&site, "light", "--rules own.toml"), follow(&site, "end", "--rules own.toml --from end")];
    adopt(&site, &level(0, 5));
    followers.iter().for_each(|it| it.wait_until_said("OTHER RULES"));
    let names = ["light", "whole", "end"];
    expect(&site, &names, UNKNOWN, "gauge-0 is suspended until");
    expect_on_the_page(&site, 1, "unknown");
    assert_eq!(site.get(1, "/page/river.json")["gauges"].as_array().map(Vec::len), Some(8));
    assert_eq!(site.get(1, "/page/valley.json")["officers"], json!([8, 9]));

    enact(&site, "revoke ann");
    say(&site, "bob", "resume gauge-0 --reason back");
    site.submit(0, "level=1");
    expect(&site, &["light", "whole"], CLEAR, "");
    expect_on_the_page(&site, 1, "clear");
    // The follower that began at the end cannot know that its first reading follows no gap.
    site.submit(0, "level=1");
    expect(&site, &names, CLEAR, "");
    assert_eq!(documents(&site, "light", 2), documents(&site, "whole", 2));
}

#[test]
fn a_rule_on_a_low_value_says_so_and_takes_over_no_flood_from_its_mirror() {
    let site = staffed();
    adopt(&site, &level(0, 3));
    let follower = follow(&site, "gate", "--logged-rules");
    site.submit(0, "level=4");
    expect(&site, &["gate"], ALERT, "gauge-0");
    adopt(&site, "gauges = { gauge-0 = 0 }; kind = 'level'; below = 0.4; clear = 0.6");
    site.submit(0, "level=0.9");
    expect(&site, &["gate"], CLEAR, "");
    site.submit(0, "level=0.3");
    follower.wait_until_said("The level is below 0.4 m at gauge-0 (0.3 m).");
    site.submit(0, "level=0.7");
    follower.wait_until_said("The level is back to 0.6 m or more at gauge-0 (0.7 m).");
}

/// A light follower gets the readings after the approval together with it, and a whole one in a later round.
#[test]
fn a_river_that_is_above_a_new_threshold_has_the_same_one_alert_from_every_follower() {
    let site = staffed();
    adopt(&site, &level(0, 3));
    site.submit(0, "level=2.5");
    adopt(&site, &level(0, 2));
    site.submit(0, "level=2.6");
    let _followers =
        [follow(&site, "light", "--logged-rules"), follow(&site, "whole", "--logged-rules --whole-log")];
    expect(&site, &["light", "whole"], ALERT, "gauge-0");
    site.submit(0, "level=1");
    expect(&site, &["light", "whole"], CLEAR, "");
    let [light, whole] = ["light", "whole"].map(|name| documents(&site, name, 2));
    assert!(light == whole && light.len() == 2, "{light:?} {whole:?}");
    site.run(&format!("verify light/{} light/{}", light[0], light[1]), "");
}

#[test]
fn the_all_clear_that_a_higher_threshold_brings_is_at_the_first_reading_after_it_for_every_follower() {
    let site = staffed();
    adopt(&site, &level(0, 2));
    site.submit(0, "level=2.5");
    adopt(&site, &level(0, 3));
    let first = site.submit(0, "level=2.6")["index"].clone();
    site.submit(0, "level=2.7");
    let _followers =
        [follow(&site, "light", "--logged-rules"), follow(&site, "whole", "--logged-rules --whole-log")];
    for name in ["light", "whole"] {
        assert!(documents(&site, name, 2)[1].ends_with(&format!("-{first}-r.xml")), "{name}");
    }
}

/// The all-clear waits for log time to move on, and the stop usually comes before that.
#[test]
fn a_follower_that_is_stopped_and_loses_its_cache_after_an_edit_gives_the_others_all_clear() {
    let site = staffed();
    adopt(&site, &level(0, 2));
    let [_steady, mut stopped] = ["steady", "stopped"].map(|it| follow(&site, it, "--logged-rules"));
    site.submit(0, "level=3");
    documents(&site, "stopped", 1);
    adopt(&site, &level(0, 4));
    site.submit(0, "level=3");
    expect(&site, &["stopped"], CLEAR, "");
    stopped.stop();
    site.shell("rm -f stopped.bookmark.cache");
    let _stopped = follow(&site, "stopped", "--logged-rules");
    site.submit(0, "level=3");
    assert_eq!(documents(&site, "stopped", 2), documents(&site, "steady", 2));
}

#[test]
fn an_alert_that_stands_when_officers_rename_its_rule_gets_an_all_clear_that_verifies() {
    let site = staffed();
    adopt(&site, &level(0, 3));
    let mut follower = follow(&site, "gate", "--logged-rules");
    site.submit(0, "level=4");
    documents(&site, "gate", 1);
    site.write("next.toml", &site.read("next.toml").replace("name = 'r'", "name = 'renamed'"));
    decide(&site, "propose next.toml");
    documents(&site, "gate", 2);
    follower.stop();
    let _follower = follow(&site, "gate", "--logged-rules");
    let low = &site.submit(0, "level=1")["index"];
    let files = documents(&site, "gate", 4);
    assert!(files[2].ends_with(&format!("-{low}-r.xml")), "{files:?}");
    site.run(&format!("verify gate/{}", files.join(" gate/")), "");
}

/// Every node of `lying.toml` can be made to withhold something.
fn withholding_fronts(site: &mut Site, lie: Lie) -> Liars {
    site.valley.roster = Roster::from_toml(&site.read("nodes.toml")).expect("a roster");
    let liars = Liars::start(site, 4, lie);
    let (fronts, mut roster) =
        (Roster::from_toml(&site.read("lying.toml")).expect("a roster"), site.read("roster.toml"));
    for (node, front) in site.valley.roster.nodes().iter().zip(fronts.nodes()) {
        roster = roster.replace(&format!("{}\"", node.http), &format!("{}\"", front.http));
    }
    site.write("lying.toml", &roster);
    liars
}

#[test]
fn a_client_gets_a_change_from_a_node_that_names_it_a_moment_before_it_can_give_it() {
    let mut site = staffed();
    let _liars = withholding_fronts(&mut site, Lie::WithholdsChanges);
    enrol(&site, &["cat"]);
    let roster = Arc::new(Roster::from_toml(&site.read("lying.toml")).unwrap());
    let (runtime, seals) = (Runtime::new().unwrap(), Arc::new(SealCache::new(roster.clone())));
    runtime.block_on(Http::new(roster).following(&seals).page(NodeId(0), 0, 1)).unwrap();
    eventually(|| "the third officer".into(), || (seals.roster().officers().count() == 3).then_some(()));
}

#[test]
fn followers_that_lack_an_enrolment_of_officers_wait_at_its_closing_and_then_switch_at_the_approval() {
    let mut site = staffed();
    adopt(&site, &level(0, 3));
    site.submit(0, "level=2.5");
    let liars = withholding_fronts(&mut site, Lie::WithholdsChanges);
    let names = ["light", "whole"];
    let followers = [("light", ""), ("whole", " --whole-log")].map(|(name, mode)| {
        follow(&site, name, &format!("--logged-rules --roster lying.toml --trust-roster{mode}"))
    });
    let _quick = follow(&site, "quick", "--logged-rules");
    expect(&site, &["light", "whole", "quick"], CLEAR, "");

    liars.withholds.store(true, Ordering::Relaxed);
    enrol(&site, &["cat", "dan"]);
    site.write("next.toml", &site.read("next.toml").replace("above = 3", "above = 2"));
    let proposal = &say(&site, "cat", "propose next.toml --reason why")["index"];
    let approval = &say(&site, "dan", &format!("approve {proposal} --yes"))["index"];
    site.submit(0, "level=2.6");
    expect(&site, &["quick"], ALERT, "gauge-0");
    expect(&site, &names, UNKNOWN, "that this follower lacks");
    let roster = Roster::from_toml(&site.read("roster.toml")).unwrap();
    let end = roster.transitions().last().unwrap().closing.size();
    let index =
        |name| serde_json::from_str::<Value>(&site.read(&format!("{name}.state"))).unwrap()["index"].as_u64();
    let read = names.map(|name| index(name).unwrap());
    assert!(
        read.iter().all(|it| *it <= end),
        "{names:?} have read to {read:?}, and their epoch ends at {end}"
    );

    liars.withholds.store(false, Ordering::Relaxed);
    for follower in &followers {
        follower.wait_until_said(&format!("version 2 of the rules is in force after index {approval}"));
    }
    expect(&site, &names, ALERT, "gauge-0");
    site.submit(0, "level=1");
    let all = ["light", "whole", "quick"].map(|name| documents(&site, name, 2));
    assert!(all.iter().all(|it| *it == all[0] && it.len() == 2), "{all:?}");
}

#[test]
fn a_follower_that_reads_back_slowly_closes_its_gate_meanwhile_and_has_the_others_documents_even_through_a_stop()
 {
    let mut site = staffed();
    adopt(&site, &level(0, 3));
    site.submit(0, "level=2.5");
    let liars = withholding_fronts(&mut site, Lie::WithholdsPages);
    let [slow, mut stopped] = ["slow", "stopped"]
        .map(|it| follow(&site, it, "--logged-rules --whole-log --roster lying.toml --trust-roster"));
    let _quick = follow(&site, "quick", "--logged-rules");
    expect(&site, &["slow", "stopped", "quick"], CLEAR, "");

    liars.withholds.store(true, Ordering::Relaxed);
    let index = adopt(&site, &level(0, 2));
    site.submit(0, "level=2.6");
    expect(&site, &["slow", "stopped"], ALERT, "gauge-0");
    stopped.stop();
    liars.withholds.store(false, Ordering::Relaxed);
    let _stopped = follow(&site, "stopped", "--logged-rules");
    assert_eq!(documents(&site, "stopped", 1).len(), 1);
    let has_read_back = |line: &String| {
        line.split_once("have read the log again, up to ")
            .is_some_and(|(_, end)| end.parse::<u64>().unwrap() > index)
    };
    eventually(|| "the rules to have read back".into(), || slow.lines().into_iter().find(has_read_back));
    site.submit(0, "level=1");
    expect(&site, &["slow", "stopped", "quick"], CLEAR, "");
    for name in ["slow", "stopped"] {
        assert_eq!(documents(&site, name, 2), documents(&site, "quick", 2), "{name}");
    }
}

/// Under a level, the alert of quick followers is from before the switch. Under a rise, it is the first reading's after it.
#[test]
fn the_documents_of_followers_that_are_stopped_or_take_too_long_to_read_back_verify() {
    let mut site = staffed();
    let rules = |above: f64| {
        let rise = format!(
            "gauges = {{ gauge-1 = 1 }}; kind = 'level'; take = 'rise'; window = '20s'; above = {above}"
        );
        format!(
            "gauges = {{ gauge-0 = 0 }}; kind = 'level'; above = {above}; [[rule]]; name = 's'; silent_after = '1h'; {rise}"
        )
    };
    adopt(&site, &rules(3.0));
    site.submit(0, "level=2.5");
    let liars = withholding_fronts(&mut site, Lie::WithholdsPages);
    let [slow, mut stopped] = ["slow", "stopped"]
        .map(|it| follow(&site, it, "--logged-rules --whole-log --roster lying.toml --trust-roster"));
    expect(&site, &["slow", "stopped"], CLEAR, "");

    liars.withholds.store(true, Ordering::Relaxed);
    site.submit(1, "level=1");
    let index = adopt(&site, &rules(2.0));
    [(0, "level=2.6"), (1, "level=3.5"), (1, "level=6")].iter().for_each(|it| _ = site.submit(it.0, it.1));
    wait_for_answer(&site, "s --state stopped.state", ALERT, "gauge-1");
    stopped.stop();
    let _stopped = follow(&site, "stopped", "--logged-rules");
    documents(&site, "slow", 2);
    liars.withholds.store(false, Ordering::Relaxed);
    let has_read_back = |line: &String| {
        line.split_once("have read the log again, up to ")
            .is_some_and(|(_, end)| end.parse::<u64>().unwrap() > index)
    };
    eventually(|| "the rules to have read back".into(), || slow.lines().into_iter().find(has_read_back));
    site.submit(0, "level=1");
    for (name, count) in [("stopped", 4), ("slow", 5)] {
        let is_clear = || {
            site.submit(1, "level=6");
            site.output(&format!("gate s --state {name}.state"), "").status.code() == Some(CLEAR)
        };
        eventually(|| "the rise to end".into(), || is_clear().then_some(()));
        let files = String::from_iter(documents(&site, name, count).iter().map(|it| format!(" {name}/{it}")));
        site.run(&format!("verify{files}"), "");
    }
}

#[test]
fn a_rule_that_is_not_edited_stays_clear_through_each_switch_until_its_follower_is_cut_off() {
    let mut site = staffed();
    let beside = |gauge, above| {
        format!("{}; [[rule]]; name = 'edited'; silent_after = '1h'; {}", level(0, 3), level(gauge, above))
    };
    adopt(&site, &beside(1, 3));
    (0..3).for_each(|gauge| _ = site.submit(gauge, "level=1"));
    let liars = withholding_fronts(&mut site, Lie::WithholdsPages);
    let names = ["light", "whole", "slow"];
    let _followers = [
        follow(&site, "light", "--logged-rules"),
        follow(&site, "whole", "--logged-rules --whole-log"),
        follow(&site, "slow", "--logged-rules --whole-log --roster lying.toml --trust-roster"),
    ];
    expect(&site, &names, CLEAR, "");

    let paths = names.map(|name| site.path(&format!("{name}.state")));
    // The third has the light follower turn to another gauge, and the slow one never reads back for the last.
    for (version, (gauge, above)) in (2..).zip([(1, 4), (1, 5), (2, 5), (2, 6)]) {
        let watch = |path: &std::path::PathBuf| {
            let (path, mut switched) = (path.clone(), 0);
            thread::spawn(move || {
                for _ in 0..6_000 {
                    let state: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
                    assert_eq!(state["rules"]["r"]["answer"], "clear", "{path:?}: {state}");
                    switched += usize::from(state["rules_version"] == version);
                    if switched == 300 {
                        return;
                    }
                    thread::sleep(Duration::from_millis(10));
                }
                panic!("{path:?} has no version {version}");
            })
        };
        let watchers = paths.each_ref().map(watch);
        liars.withholds.store(version == 5, Ordering::Relaxed);
        adopt(&site, &beside(gauge, above));
        assert_eq!(watchers.map(|it| it.join().is_ok()), [true; 3], "version {version}");
    }
    adopt(&site, &beside(1, 3));
    site.nodes.clear();
    expect(&site, &names, UNKNOWN, "");
}

#[test]
fn the_alert_of_a_lowered_threshold_is_dated_after_the_all_clear_before_it_with_no_further_reading() {
    let site = staffed();
    adopt(&site, &level(0, 4));
    let names = ["light", "whole"];
    let _light = follow(&site, "light", "--logged-rules");
    for level in [2.5, 4.5, 3.0] {
        site.submit(0, &format!("level={level}"));
        thread::sleep(Duration::from_secs(1));
    }
    documents(&site, "light", 2);
    adopt(&site, &level(0, 2));
    documents(&site, "light", 3);
    thread::sleep(Duration::from_secs(1));
    site.submit(0, "level=1");

    let _whole = follow(&site, "whole", "--logged-rules --whole-log");
    let paths =
        names.map(|name| Vec::from_iter(documents(&site, name, 4).iter().map(|it| format!("{name}/{it}"))));
    let claim = |path: &String| Received::parse(&site.read(path)).unwrap().claim;
    let [light, whole] = paths.each_ref().map(|all| Vec::from_iter(all.iter().map(claim)));
    assert_eq!(light, whole);
    let [_, ended, lowered, last] = &light[..] else { panic!("{light:?}") };
    assert!(ended.at.time_ms < lowered.at.time_ms && lowered.at.time_ms <= last.at.time_ms, "{light:?}");
    assert_eq!(last.clears, [lowered.at]);
    site.run("evidence r --out night.json", "");
    for sources in ["verify", "verify --offline night.json"] {
        site.run(&format!("{sources} {}", paths[0].join(" ")), "");
    }
    assert_eq!(site.output(&format!("verify --rules next.toml {}", paths[0][2]), "").status.code(), Some(3));
}

#[test]
fn a_drowned_gauge_has_a_new_alert_after_a_return_to_an_earlier_threshold_and_officers_can_acknowledge_it() {
    let site = staffed();
    adopt(&site, &level(0, 3));
    let _light = follow(&site, "light", "--logged-rules");
    site.submit(0, "level=4");
    adopt(&site, &level(0, 5));
    let last = site.submit(0, "level=4.1")["index"].clone();
    documents(&site, "light", 2);
    adopt(&site, &level(0, 3));
    let _whole = follow(&site, "whole", "--logged-rules --whole-log");
    let [light, whole] = ["light", "whole"].map(|name| documents(&site, name, 3));
    assert!(light == whole && light[2].ends_with(&format!("-{last}-r.again1.xml")), "{light:?} {whole:?}");
    site.run(&format!("verify light/{}", light[2]), "");
    expect_on_the_page(&site, 0, "alert");
    say(&site, "ann", &format!("ack {}", light[2].trim_end_matches(".xml")));
    let standing = || site.get(0, "/page/river.json")["rules"][0]["standing"].clone();
    eventually(
        || standing().to_string(),
        || Some(standing()).filter(|it| it["count"] == 1 && it["unacknowledged"] == 0),
    );
}

#[test]
fn a_page_whose_file_lacks_a_rule_of_the_log_is_not_clear() {
    let mut site = staffed();
    adopt(&site, &level(0, 3));
    site.write("own.toml", &site.read("next.toml").replace("'r'", "'another-name'"));
    site.node(0).stop();
    site.write("node-0/node.toml", &format!("rules = '../own.toml'\n{}", site.read("node-0/node.toml")));
    site.start_node(0);
    site.wait_until_serving();
    site.submit(0, "level=2.5");
    expect_on_the_page(&site, 0, "clear");

    adopt(&site, &level(0, 2));
    let river = || site.get(0, "/page/river.json");
    let doubted = eventually(|| "a fault".into(), || Some(river()).filter(|it| it["fault"].is_string()));
    assert!(doubted["fault"].as_str().unwrap().contains("lacks the rule `r`"), "{doubted}");
    assert_eq!(doubted["rules"][0]["answer"], "unknown");
    site.write("own.toml", &site.read("next.toml"));
    expect_on_the_page(&site, 0, "alert");
}

#[test]
fn a_gauge_that_another_officer_resumes_opens_no_gate_until_a_second_agrees_or_the_first_key_is_replaced() {
    let site = staffed();
    adopt(&site, &level(0, 3));
    let _follower = follow(&site, "light", "--logged-rules");
    site.write("new.toml", &site.run("keygen officer --key new.key --name ann", ""));
    for is_rekeyed in [false, true] {
        say(&site, "ann", "suspend gauge-0 --for 1h --reason stuck");
        say(&site, "bob", "resume gauge-0 --reason thief");
        site.submit(0, "level=1");
        expect(&site, &["light"], UNKNOWN, "only one officer");
        if is_rekeyed {
            enact(&site, "rekey new.toml");
        } else {
            say(&site, "ann", "resume gauge-0 --reason mended");
        }
        site.submit(0, "level=1");
        expect(&site, &["light"], CLEAR, "");
    }
}

#[test]
fn rules_that_can_never_alert_are_not_proposed() {
    let site = staffed();
    site.write("next.toml", "sender = 'a@b'\n[[rule]]\nname = 'r'\nkind = 'level'\nabove = 30000\n");
    let said = site.fail("officer propose next.toml --reason why --key ann.key", "");
    assert!(said.contains("rule `r` can never alert") && said.contains("check its unit"), "{said}");
}

/// Whether a follower's rule gives this answer within so many seconds.
pub(super) fn answers_within(site: &Site, name: &str, answer: &str, seconds: u64) -> bool {
    let (path, start) = (site.path(&format!("{name}.state")), Instant::now());
    let look = || {
        let state = fs::read(&path).ok().and_then(|it| serde_json::from_slice::<Value>(&it).ok());
        let has_answered = state.is_some_and(|it| it["rules"]["r"]["answer"] == answer);
        (has_answered || start.elapsed().as_secs() >= seconds).then_some(has_answered)
    };
    eventually(|| "the time to pass".into(), look)
}

#[test]
#[should_panic(expected = "its alert waits")]
fn known_issue_a_follower_that_is_still_fetching_a_change_of_the_roster_raises_its_alerts() {
    let mut site = staffed();
    adopt(&site, &level(0, 3));
    site.submit(0, "level=1");
    let liars = withholding_fronts(&mut site, Lie::WithholdsChanges);
    let _follower = follow(&site, "gate", "--logged-rules --roster lying.toml --trust-roster");
    expect(&site, &["gate"], CLEAR, "");
    liars.withholds.store(true, Ordering::Relaxed);
    enrol(&site, &["cat"]);
    site.submit(0, "level=4");
    assert!(answers_within(&site, "gate", "alert", 10), "its alert waits");
}

#[test]
#[should_panic(expected = "its gate closes")]
fn known_issue_a_rule_that_is_not_edited_stays_clear_through_a_second_edit_during_a_read_back() {
    let mut site = staffed();
    let beside = |above| format!("{}; [[rule]]; name = 'edited'; {}", level(0, 3), level(1, above));
    adopt(&site, &beside(3));
    site.submit(0, "level=1");
    let liars = withholding_fronts(&mut site, Lie::WithholdsPages);
    let _follower = follow(&site, "slow", "--logged-rules --whole-log --roster lying.toml --trust-roster");
    expect(&site, &["slow"], CLEAR, "");
    liars.withholds.store(true, Ordering::Relaxed);
    adopt(&site, &beside(4));
    adopt(&site, &beside(5));
    assert!(!answers_within(&site, "slow", "unknown", 10), "its gate closes");
}

#[test]
#[should_panic(expected = "the old alert stands")]
fn known_issue_an_alert_that_stands_when_its_rule_is_renamed_and_edited_gets_its_all_clear() {
    let site = staffed();
    adopt(&site, &level(0, 3));
    let mut follower = follow(&site, "gate", "--logged-rules");
    site.submit(0, "level=4");
    documents(&site, "gate", 1);
    let edited =
        site.read("next.toml").replace("name = 'r'", "name = 'new'").replace("above = 3", "above = 2");
    site.write("next.toml", &edited);
    decide(&site, "propose next.toml");
    site.submit(0, "level=1");
    documents(&site, "gate", 3);
    follower.stop();
    assert_eq!(documents(&site, "gate", 3).len(), 4, "the old alert stands");
}
