//! Rules as people write and edit them, and the rosters that change under them.

use std::fs;

use tidewatch_proof::SensorId;

use crate::alerts::file_of;
use crate::changes::{enact, pilot};
use crate::gates::{ALERT, UNKNOWN, wait_for_answer};
use crate::harness::{Program, Site, eventually};
use crate::liar::{Liars, Lie};
use crate::retention::Guided;

const FOLLOW: &str = "follow --rules rules.toml --alerts alerts --bookmark bookmark --state state";

fn rule(name: &str, keys: &str) -> String {
    format!("[[rule]]\nname = '{name}'\ngauges = {{ gauge-0 = 0 }}\n{}\n", keys.replace("; ", "\n"))
}

#[test]
fn no_file_or_option_takes_a_capital_m_for_months_or_joins_two_numbers() {
    let site = Site::laid_out();
    for key in ["silent_after", "hold", "expires_after", "take = 'sum'; window"] {
        for (time, why) in
            [("10M", "`m` for minutes"), ("1h 2 M", "`m` for minutes"), ("1 30m", "needs a unit")]
        {
            let rule = rule("r", &format!("kind = 'rain'; above = 3; {key} = '{time}'"));
            site.write("rules.toml", &format!("sender = 'a@b'\n{rule}"));
            let mut follower = site.spawn(FOLLOW);
            assert!(follower.wait_for("").contains(why), "{key} = {time}: {:?}", follower.lines());
        }
    }
    for option in [
        "follow --stale-after",
        "history --since",
        "history --until",
        "submit --timeout",
        "receipt --wait",
        "roster apply --timeout",
        "archive copy --every",
    ] {
        let said = String::from_utf8(site.output(&format!("{option} 10M"), "").stderr).unwrap();
        assert!(said.contains("invalid value '10M'"), "{option}: {said}");
    }
}

/// The nodes hold the log's start back, as if the flood were further back than the rules read.
#[test]
fn a_gauge_that_drowned_while_high_stays_so_under_any_edit_of_its_thresholds() {
    let site = Site::start();
    let write = |[near, far]: [f64; 2], window: &str| {
        let level = |name, above| rule(name, &format!("kind = 'level'; above = {above}"));
        let sum = rule("sum", &format!("kind = 'rain'; take = 'sum'; above = 30; window = '{window}'"));
        site.write(
            "rules.toml",
            &format!("sender = 'a@b'\n{}{}{sum}", level("near", near), level("far", far)),
        );
    };
    write([3.0, 3.0], "1h");
    let mut follower = site.spawn(&format!("{FOLLOW} --json"));
    for level in [3.1, 5.0, 4.9] {
        site.submit(0, &format!("level={level} rain=20"));
    }
    follower.places_up_to(&site, 2);
    follower.stop();

    let _nodes = Liars::start(&site, 4, Lie::HoldsTheStart);
    for (above, window) in [(3.2, "2h"), (4.5, "3h")] {
        write([above, 6.0], window);
        fs::remove_file(site.path("state")).unwrap();
        let mut follower = site.spawn(&format!("{FOLLOW} --json --roster lying.toml"));
        wait_for_answer(&site, "near --state state", ALERT, "gauge-0");
        wait_for_answer(&site, "sum --state state", ALERT, "gauge-0");
        wait_for_answer(&site, "far --state state", ALERT, "gauge-0");
        follower.stop();
    }
}

#[test]
fn a_gauge_that_the_authority_renames_stops_no_follower_and_belies_no_document() {
    let site = pilot();
    let mut follower = site.spawn(FOLLOW);
    site.submit(0, "level=4");
    let alert = file_of(&follower.wait_for("-ford-high:"));
    enact(&site, "set-gauge gauge-0 --name ford");
    follower.stop();
    site.run(&format!("verify --rules rules.toml {alert}"), "");

    let mut follower = site.spawn(FOLLOW);
    follower.wait_for("`gauge-0`, is now called `ford`");
    site.submit(0, "level=1");
    let all_clear = file_of(&follower.wait_for("-ford-high: All clear"));
    site.write("renamed.toml", &site.read("rules.toml").replace("gauge-0", "ford"));
    for rules in ["rules.toml", "renamed.toml"] {
        site.run(&format!("verify --rules {rules} {alert} {all_clear}"), "");
    }
}

fn follow_a_level(site: &Site, keys: &str) -> Program {
    let rule = "name = 'r'\nkind = 'level'\ngauges = { gauge-0 = 0 }\nsilent_after = '20m'";
    site.write("level.toml", &format!("sender = 'a@b'\n[[rule]]\n{rule}\n{keys}"));
    site.spawn("follow --rules level.toml --bookmark place --alerts alerts")
}

#[test]
fn an_alert_has_its_all_clear_though_its_follower_is_killed_and_its_rule_edited() {
    let site = Site::start();
    let mut follower = follow_a_level(&site, "above = 3");
    follower.wait_for("fresh");
    let before = fs::read(site.path("place")).unwrap();
    site.submit(0, "level=3.5");
    follower.wait_for("ALERT");
    // An alert waits only briefly for a disk that is busy, so a write that has begun may end first.
    let is_written = || !site.path("place.part").exists() || fs::read(site.path("place")).unwrap() != before;
    eventually(|| "the bookmark's write to end".into(), || is_written().then_some(()));
    drop(follower);
    let mut follower = follow_a_level(&site, "above = 4");
    site.submit(0, "level=1");
    follower.wait_for("ENDED");
}

#[test]
fn a_flood_after_an_edit_has_an_identifier_of_its_own_though_the_new_rule_would_not_have_ended_the_last() {
    let site = Site::start();
    let mut follower = follow_a_level(&site, "above = 3");
    _ = ["level=4.5", "level=2.8"].map(|level| site.submit(0, level));
    follower.wait_for("ENDED");
    follower.stop();
    let mut follower = follow_a_level(&site, "above = 3\nclear = 2.5");
    let again = follower.wait_for(&format!("-{}-r.again1:", site.index(0)));
    assert_eq!(
        site.output(&format!("verify --rules level.toml {}", file_of(&again)), "").status.code(),
        Some(3)
    );
    follower.wait_for(&format!("-{}-r: All clear", site.submit(0, "level=2")["index"]));
    let alert = follower.wait_for(&format!("-{}-r:", site.submit(0, "level=6")["index"]));
    site.run(&format!("verify --rules level.toml {}", file_of(&alert)), "");
}

/// A follower reads back only 50,000 entries or its rule's reach. The second gauge fell silent at a calm level.
#[test]
fn a_lowered_threshold_raises_a_gauge_that_drowned_long_before() {
    let (guided, ..) = Guided::with_history(|log| {
        log.grow_to(100, 1..7);
        log.log(&[(SensorId(0), 1_000 * log.seconds, 1_000), (SensorId(1), 1_000 * log.seconds, 1_000)]);
        log.log(&[(SensorId(0), 1_000 * log.seconds + 1, 2_500)]);
        log.grow_to(60_000, 2..7);
    });
    let site = &guided.site;
    let follow = |above: f64| {
        let rise =
            rule("rise", &format!("kind = 'level'; take = 'rise'; window = '1h'; above = {}", above - 1.0));
        let level =
            rule("r", &format!("kind = 'level'; above = {above}")).replace("= 0 }", "= 0, gauge-1 = 1 }");
        site.write("rules.toml", &format!("sender = 'a@b'\n{level}{rise}"));
        site.spawn(FOLLOW)
    };
    let mut follower = follow(3.0);
    follower.wait_for("fresh");
    follower.stop();
    let mut follower = follow(2.0);
    for name in ["r", "rise"] {
        wait_for_answer(site, &format!("{name} --state state"), ALERT, "gauge-0");
        let line = || follower.lines().into_iter().find(|it| it.contains(&format!("-{name}: ")));
        let alert = file_of(&eventually(|| format!("the alert of {name}"), line));
        site.run(&format!("verify --rules rules.toml {alert}"), "");
    }
    follower.stop();
    assert_eq!(follower.lines().iter().filter(|it| it.contains("ALERT")).count(), 2);
}

#[test]
fn a_gauge_does_not_stay_high_by_a_value_that_an_edit_has_made_invalid() {
    let site = Site::start();
    let takes = [("latest", ""), ("rise", "take = 'rise'; window = '1h'")];
    ["level=1", "level=327.67"].iter().for_each(|value| _ = site.submit(0, value));
    for (most, answer) in [(1_000, ALERT), (400, ALERT), (12, UNKNOWN)] {
        let keys = |take| format!("kind = 'level'; above = 3; valid = [-1, {most}]; {take}");
        let rules = String::from_iter(takes.map(|(name, take)| rule(name, &keys(take))));
        site.write("rules.toml", &format!("sender = 'a@b'\n{rules}"));
        let mut follower = site.spawn(&format!("{FOLLOW}{most}"));
        for (name, _) in takes {
            wait_for_answer(&site, &format!("{name} --state state{most}"), answer, "high");
        }
        follower.stop();
    }
}

/// The nodes hold the log's start back, as if the flood were further back than the rules read.
#[test]
fn a_gauge_that_drowned_between_values_that_an_edit_has_made_invalid_stays_high() {
    let site = Site::start();
    let write = |keys| site.write("rules.toml", &format!("sender = 'a@b'\n{}", rule("r", keys)));
    write("kind = 'level'; above = 3");
    let mut follower = site.spawn(&format!("{FOLLOW} --json"));
    _ = ["level=327.67", "level=5", "level=327.67"].map(|level| site.submit(0, level));
    follower.places_up_to(&site, 2);
    follower.stop();

    let _nodes = Liars::start(&site, 4, Lie::HoldsTheStart);
    write("kind = 'level'; above = 3; valid = [-1, 12]");
    let _follower = site.spawn(&format!("{FOLLOW}-edited --json --roster lying.toml"));
    wait_for_answer(&site, "r --state state-edited", ALERT, "gauge-0");
}

/// Both gauges drown, long before the 50,000 entries that an edited rule reads in any case. The second had a true flood too.
#[test]
fn no_sum_stays_high_by_a_value_that_an_edit_has_made_invalid_however_old_it_is() {
    let (guided, ..) = Guided::with_history(|log| {
        for (gauge, millimetres) in [(0, 0), (1, 0), (0, 327_670), (1, 327_670), (1, 81_000)] {
            log.seconds += 60;
            log.log(&[(SensorId(gauge), 1_000 * log.seconds, millimetres)]);
        }
        log.grow_to(52_000, 4..8);
    });
    let site = &guided.site;
    for (most, answer, words) in [(400, ALERT, "gauge-0"), (100, UNKNOWN, "no gauge is high")] {
        let keys = format!("kind = 'level'; take = 'sum'; window = '1h'; above = 30; valid = [0, {most}]");
        let flooded = rule("flooded", &keys).replace("gauge-0 = 0", "gauge-1 = 1");
        site.write("rules.toml", &format!("sender = 'a@b'\n{}{flooded}", rule("faulty", &keys)));
        let mut follower = site.spawn(&format!("{FOLLOW}{most}"));
        wait_for_answer(site, &format!("faulty --state state{most}"), answer, words);
        wait_for_answer(site, &format!("flooded --state state{most}"), ALERT, "gauge-1");
        follower.stop();
    }
}

#[test]
fn a_sum_that_is_read_again_stays_high_only_by_the_values_that_are_still_valid() {
    let site = Site::start();
    _ = ["rain=0", "rain=327.67", "rain=20"].map(|rain| site.submit(0, rain));
    for (most, answer) in [(400, ALERT), (100, UNKNOWN), (99, UNKNOWN)] {
        let keys = format!("kind = 'rain'; take = 'sum'; window = '1h'; valid = [0, {most}]");
        let rules =
            [("wet", 10), ("flood", 30)].map(|(name, mm)| rule(name, &format!("{keys}; above = {mm}")));
        site.write("rules.toml", &format!("sender = 'a@b'\n{}", rules.concat()));
        let mut follower = site.spawn(&format!("{FOLLOW}{most}"));
        let words = if answer == ALERT { "gauge-0" } else { "no gauge is high" };
        wait_for_answer(&site, &format!("flood --state state{most}"), answer, words);
        wait_for_answer(&site, &format!("wet --state state{most}"), ALERT, "gauge-0");
        follower.stop();
    }
}
