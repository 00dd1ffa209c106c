//! Followers that start in an outage, or behind statements that they have yet to read.

use std::fs;

use super::gates::{adopt, documents, expect, follow, level};
use super::{say, staffed};
use crate::gates::{ALERT, CLEAR, UNKNOWN};
use crate::harness::{Program, Site};
use crate::proxies::start_proxy;

const UNREAD: &str = "the officers' statements cannot be read";

/// No officer's history can be read through it until the file `withheld` is deleted.
fn withhold_statements(site: &Site) -> Program {
    site.write("withheld", "");
    let directives = format!(
        "set $asked $uri; if (-f {}) {{ set $asked withheld$uri; }} if ($asked ~ ^withheld.*/state$) {{ return 503; }}",
        site.path("withheld").display()
    );
    start_proxy(site, "http", "", &directives)
}

#[test]
fn followers_that_start_without_a_quorum_raise_the_floods_that_are_saved_and_open_no_gate() {
    let mut site = staffed();
    adopt(&site, &level(0, 3));
    site.submit(0, "level=1");
    let plans = [("light", "--logged-rules"), ("whole", "--logged-rules --whole-log")];
    let mut before = plans.map(|(name, options)| follow(&site, name, options));
    expect(&site, &["light", "whole"], CLEAR, "");
    before.iter_mut().for_each(Program::stop);
    let flood = site.submit(0, "level=5");
    (0..2).for_each(|node| {
        _ = site.wait_for_status(node, |it| Some(it.status.log_size) > flood["index"].as_u64())
    });
    (site.nodes[2], site.nodes[3]) = (None, None);

    let new = [("new", "--logged-rules"), ("file", "--rules next.toml --whole-log")];
    let ends =
        [("light-end", "--logged-rules --from end"), ("whole-end", "--logged-rules --from end --whole-log")];
    let _all = [plans, new].map(|it| it.map(|(name, options)| follow(&site, name, options)));
    let at_the_end = ends.map(|(name, options)| follow(&site, name, options));
    for (name, _) in plans.into_iter().chain(new) {
        assert!(documents(&site, name, 1)[0].ends_with(&format!("-{}-r.xml", flood["index"])), "{name}");
        expect(&site, &[name], UNKNOWN, "");
    }
    at_the_end.iter().for_each(|it| it.wait_until_said("version 1 of the rules"));

    [2, 3].into_iter().for_each(|node| site.start_node(node));
    expect(&site, &["light", "whole", "new", "file"], ALERT, "gauge-0");
    site.submit(0, "level=5.1");
    expect(&site, &["light-end", "whole-end"], ALERT, "gauge-0");
}

#[test]
fn a_late_follower_passes_no_reading_before_it_has_the_rules_and_the_suspensions() {
    let site = staffed();
    adopt(&site, "gauges = { gauge-0 = 0, gauge-1 = 1 }; kind = 'level'; above = 3");
    say(&site, "ann", "suspend gauge-1 --for 1h --reason lifted");
    let from = site.submit(1, "level=9")["index"].clone();
    site.submit(0, "level=4");
    site.submit(0, "level=1");
    let _steady = follow(&site, "steady", "--logged-rules");
    let expected = documents(&site, "steady", 2);

    let _proxy = withhold_statements(&site);
    let plans = [("logged", "--logged-rules --whole-log"), ("file", "--rules next.toml")];
    let followers = plans.map(|(name, options)| follow(&site, name, &format!("{options} --from {from}")));
    followers.iter().for_each(|it| it.wait_until_said(UNREAD));
    fs::remove_file(site.path("withheld")).unwrap();
    expect(&site, &["logged", "file"], UNKNOWN, "gauge-1 is suspended");
    assert_eq!(plans.map(|(name, _)| documents(&site, name, 2)), [expected.clone(), expected]);
}

#[test]
fn a_flood_does_not_wait_for_ever_for_statements_and_a_suspension_among_them_then_takes_its_gauge_out() {
    let site = staffed();
    adopt(&site, &level(0, 3));
    say(&site, "ann", "suspend gauge-0 --for 1h --reason lifted");
    let from = site.submit(0, "level=9")["index"].clone();
    let _proxy = withhold_statements(&site);
    let _follower = follow(&site, "file", &format!("--rules next.toml --from {from}"));
    expect(&site, &["file"], ALERT, "gauge-0");
    fs::remove_file(site.path("withheld")).unwrap();
    expect(&site, &["file"], UNKNOWN, "gauge-0 is suspended");
}

#[test]
#[should_panic(expected = "a false alert")]
fn known_issue_a_follower_that_cannot_read_the_statements_raises_no_alert_for_a_suspended_gauge() {
    let site = staffed();
    adopt(&site, "gauges = { gauge-0 = 0, gauge-1 = 1 }; kind = 'level'; above = 3");
    say(&site, "ann", "suspend gauge-0 --for 1h --reason lifted");
    let from = site.submit(0, "level=9")["index"].clone();
    site.submit(1, "level=4");
    let _proxy = withhold_statements(&site);
    let _follower = follow(&site, "file", &format!("--rules next.toml --from {from}"));
    expect(&site, &["file"], ALERT, "gauge-1");
    assert!(!site.read("file.state").contains("\"gauge-0\""), "a false alert");
}
