//! A follower whose files or broker fail for a while.

use std::fs::File;

use serde_json::Value;

use crate::harness::{Program, Site, eventually};
use crate::mosquitto::Mosquitto;

#[test]
fn an_export_that_was_cut_off_within_a_line_goes_on_with_whole_lines_and_one_header() {
    let site = Site::start();
    let export_until = |format: &str, text: &str| {
        let script = format!(
            "exec \"$0\" follow --roster roster.toml --bookmark {format}.place --format {format} >> {format}"
        );
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", &script, env!("CARGO_BIN_EXE_tidewatch")]).current_dir(site.path(""));
        let mut follower = Program::spawn(&mut shell);
        eventually(|| format!("{text} in {format}"), || site.read(format).contains(text).then_some(()));
        follower.stop();
    };
    let formats = ["json", "csv"];
    formats.iter().for_each(|format| _ = File::create(site.path(format)).unwrap());
    for level in ["1.2345", "4.7501"] {
        site.submit(0, &format!("level={level}"));
        for format in formats {
            let text = site.read(format);
            let half = text.lines().last().map_or("", |line| &line[..line.len() - 4]);
            site.write(format, &format!("{text}{half}"));
            export_until(format, level);
        }
    }
    let (json, csv) = (site.read("json"), site.read("csv"));
    let numbers =
        json.lines().map(|line| serde_json::from_str::<Value>(line).expect(line)["number"].as_u64());
    assert!(numbers.eq([Some(1), Some(2)]), "{json}");
    assert!(
        csv.lines().map(|row| row.split(',').nth(6)).eq(["value", "1.2345", "4.7501"].map(Some)),
        "{csv}"
    );
}

#[test]
fn a_follower_says_that_its_login_is_refused_by_a_broker_that_was_down() {
    let site = Site::laid_out();
    let mut broker = Mosquitto::with_settings(&site, "closed", "allow_anonymous false");
    broker.stop();
    let mut follower = site.spawn(&format!("follow --mqtt {}", broker.address));
    (0..2).for_each(|_| _ = follower.wait_for("waiting for the broker"));
    broker.resume();
    follower.wait_for("NotAuthorized");
}

#[test]
fn an_export_says_when_it_is_behind_and_when_it_has_caught_up() {
    let site = Site::start();
    let mut broker = Mosquitto::start(&site);
    broker.stop();
    site.submit(0, "level=1");
    let mut follower = site.spawn(&format!("follow --mqtt {}", broker.address));
    follower.wait_for("the export is behind");
    broker.resume();
    follower.wait_for("the export has caught up");
}

/// A broker that has refused an alert and will allow all once it restarts, its subscriber, and the follower.
fn refuse_an_alert(site: &Site) -> (Mosquitto, Program, Program) {
    let allow = |topics: &str| site.write("acl", &format!("topic read #\ntopic tidewatch/{topics}\n"));
    allow("hello");
    let settings = format!("allow_anonymous true\npersistence true\nacl_file {}", site.path("acl").display());
    let broker = Mosquitto::with_settings(site, "strict", &settings);
    let siren = broker.subscribe();
    site.submit(0, "level=4");
    let mut follower =
        site.spawn(&format!("follow --rules rules.toml --bookmark place --mqtt {}", broker.address));
    follower.wait_for("the broker gets no document");
    allow("#");
    (broker, siren, follower)
}

#[test]
#[should_panic(expected = "forgotten")]
fn known_issue_a_document_that_the_broker_refused_is_sent_after_a_restart() {
    let site = Site::start();
    let (mut broker, mut siren, mut follower) = refuse_an_alert(&site);
    follower.stop();
    broker.restart();
    let _follower =
        site.spawn(&format!("follow --rules rules.toml --bookmark place --mqtt {}", broker.address));
    site.submit(0, "level=1");
    siren.wait_for("All clear: The ford");
    assert!(siren.has_said("<headline>The ford"), "the alert is forgotten");
}

#[test]
fn a_document_that_the_broker_refused_is_sent_once_it_is_allowed() {
    let site = Site::start();
    let (mut broker, mut siren, _follower) = refuse_an_alert(&site);
    broker.restart();
    siren.wait_for("tidewatch/alerts/ford-high");
}

/// The next start may not be allowed to read the file.
#[test]
fn an_export_that_runs_out_of_room_leaves_whole_lines() {
    let site = Site::start();
    (0..6).for_each(|gauge| _ = site.submit(gauge, "level=1"));
    let script = "trap '' XFSZ; ulimit -f 2; exec \"$0\" follow --roster roster.toml --json >> log";
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", script, env!("CARGO_BIN_EXE_tidewatch")]).current_dir(site.path(""));
    assert_eq!(Program::spawn(&mut shell).exit_code(), Some(1));
    assert!(site.read("log").ends_with("}\n"), "{}", site.read("log"));
}
