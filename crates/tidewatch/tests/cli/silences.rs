//! Rules on silence, in a valley that stops for a while.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::alerts::file_of;
use crate::gates::{CLEAR, wait_for_answer};
use crate::harness::{PATIENCE, Site};

/// A gauge is silent after 30 s.
const RULES: &str = "sender = 'a@b'\n[[rule]]\nname = 'quiet'\ngauges = { gauge-0 = 0, gauge-1 = 1 }\n\
                     kind = 'level'\ntake = 'silence'\nabove = 1\nsilent_after = '20s'";

#[test]
fn every_follower_tells_a_short_outage_of_the_valley_from_a_silence_that_is_as_long() {
    let site = Site::start();
    site.write("rules.toml", RULES);
    let follow = |name: &str, how: &str| {
        site.spawn(&format!("follow --rules rules.toml --state {name}.state --alerts {name} {how}"))
    };
    let mut followers = vec![follow("alerts", "--whole-log"), follow("light", "--light")];
    let (is_mute, is_over, began) = (AtomicBool::new(false), AtomicBool::new(false), Instant::now());
    let report = || {
        let mut gauges =
            [0, 1].map(|id| site.spawn(&format!("gauge --key sensors/{id}.key --spool spool-{id}")));
        while !is_over.load(Ordering::Relaxed) && began.elapsed() < 3 * PATIENCE {
            let count = if is_mute.load(Ordering::Relaxed) { 1 } else { 2 };
            gauges[..count].iter_mut().for_each(|gauge| gauge.type_line("level=1"));
            thread::sleep(Duration::from_secs(1));
        }
    };
    let alert = thread::scope(|scope| {
        scope.spawn(report);
        wait_for_answer(&site, "quiet --state alerts.state", CLEAR, "");
        site.nodes[2..].iter().flatten().for_each(|node| node.signal(Signal::STOP));
        thread::sleep(Duration::from_secs(42));
        site.nodes[2..].iter().flatten().for_each(|node| node.signal(Signal::CONT));
        wait_for_answer(&site, "quiet --state alerts.state", CLEAR, "");

        is_mute.store(true, Ordering::Relaxed);
        let alert = followers[0].wait_for("ALERT");
        is_mute.store(false, Ordering::Relaxed);
        wait_for_answer(&site, "quiet --state alerts.state", CLEAR, "");
        followers.push(follow("late", "--light"));
        followers.iter_mut().for_each(|follower| _ = follower.wait_for("ENDED"));
        followers.clear();
        is_over.store(true, Ordering::Relaxed);
        alert
    });
    assert!(alert.ends_with("at gauge-1."), "{alert}");
    for folder in ["alerts", "light", "late"] {
        assert_eq!(fs::read_dir(site.path(folder)).unwrap().count(), 2, "{folder}");
        site.run(&format!("verify --rules rules.toml {}", file_of(&alert).replace("alerts", folder)), "");
    }
}
