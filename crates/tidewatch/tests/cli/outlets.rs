//! A follower whose files or broker fail for a while.

use std::collections::BTreeSet;
use std::fs::{File, Permissions};
use std::io::Seek;
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;

use crate::alerts::file_of;
use crate::gates::{ALERT, FORD, wait_for_answer};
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
fn a_document_that_the_broker_refused_is_sent_after_a_restart() {
    let site = Site::start();
    let (mut broker, mut siren, mut follower) = refuse_an_alert(&site);
    follower.stop();
    broker.restart();
    // Under an access list, the broker keeps nothing for a restored session until its client is back.
    siren.wait_for("tidewatch/hello there");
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

/// A follower that appends to the file `log`, after some words of the shell's.
fn append_to_log(site: &Site, prelude: &str, options: &str) -> Program {
    let script =
        format!("{prelude} \"$0\" follow --roster roster.toml --bookmark place --json {options} >> log");
    let mut shell = std::process::Command::new("sh");
    Program::spawn(shell.args(["-c", &script, env!("CARGO_BIN_EXE_tidewatch")]).current_dir(site.path("")))
}

/// The gauges of its lines, once it has that of the last.
fn exported_gauges(read: impl Fn() -> String, last: u64) -> Vec<u64> {
    let is_whole = |log: &String| log.contains(&format!("\"sensor\":{last},")) && log.ends_with('\n');
    let log = eventually(&read, || Some(read()).filter(is_whole));
    log.lines()
        .map(|line| serde_json::from_str::<Value>(line).expect(line)["sensor"].as_u64().expect(line))
        .collect()
}

#[test]
fn an_export_that_runs_out_of_room_stops_no_state_and_goes_on_once_there_is_room() {
    let mut site = Site::with_sensors(4, 16);
    site.start_all();
    (0..12).for_each(|gauge| _ = site.submit(gauge, "level=4"));
    site.write("log", &"{\"sensor\":99}\n".repeat(3_600));
    let mut follower =
        append_to_log(&site, "trap '' XFSZ; exec prlimit --fsize=51200:", "--rules rules.toml --state state");
    follower.wait_for("the export waits");
    wait_for_answer(&site, FORD, ALERT, "");
    let pid = follower.pid().as_raw_nonzero().to_string();
    assert!(
        std::process::Command::new("prlimit")
            .args(["--fsize=unlimited:", "--pid", &pid])
            .status()
            .unwrap()
            .success()
    );
    assert_eq!(exported_gauges(|| site.read("log"), 11)[3_600..], Vec::from_iter(0..12));
}

/// The limit on its size kills the first follower within a write.
#[test]
fn an_export_that_its_follower_may_not_read_loses_no_entry_at_a_kill() {
    let mut site = Site::with_sensors(4, 16);
    site.start_all();
    (0..12).for_each(|gauge| _ = site.submit(gauge, "level=1"));
    site.write("log", "");
    let file = File::open(site.path("log")).unwrap();
    file.set_permissions(Permissions::from_mode(0o200)).unwrap();
    let exec = match rustix::process::geteuid().is_root() {
        true => "exec setpriv --bounding-set -dac_override,-dac_read_search",
        false => "exec",
    };
    assert_eq!(append_to_log(&site, &format!("{exec} prlimit --core=0 --fsize=2000"), "").exit_code(), None);
    let read = || {
        (&file).rewind().unwrap();
        std::io::read_to_string(&file).unwrap()
    };
    for last in [11, 12] {
        let mut follower = append_to_log(&site, exec, "");
        assert_eq!(BTreeSet::from_iter(exported_gauges(read, last)), BTreeSet::from_iter(0..=last));
        follower.stop();
        site.submit(12, "level=1");
    }
}

#[test]
fn a_follower_whose_notices_nobody_reads_serves_its_gate() {
    let site = Site::start();
    site.submit(0, "level=4");
    let fill = "mkfifo notices; exec 2<>notices; dd if=/dev/zero of=notices oflag=nonblock 2>/dev/null; exec";
    let _follower = append_to_log(&site, fill, "--rules rules.toml --state state");
    wait_for_answer(&site, FORD, ALERT, "");
}

#[test]
fn a_document_that_the_broker_refused_keeps_its_wording_through_edits() {
    let site = Site::start();
    let (broker, _siren, mut follower) = refuse_an_alert(&site);
    for headline in ["Evacuate", "Run"] {
        follower.stop();
        site.write("edited.toml", &site.read("rules.toml").replace("The ford is under water", headline));
        let outlets = format!("--alerts alerts --mqtt {}", broker.address);
        follower = site.spawn(&format!("follow --rules edited.toml --bookmark place {outlets}"));
        let alert = follower.wait_for("-ford-high:");
        assert!(!alert.contains(headline), "it is reworded");
        site.run(&format!("verify --rules rules.toml {}", file_of(&alert)), "");
        follower.wait_for("the broker gets no document");
    }
}

#[test]
fn a_folder_of_alerts_that_is_moved_aside_is_made_again() {
    let site = Site::start();
    let mut follower = site.spawn("follow --rules rules.toml --alerts alerts");
    follower.wait_for("fresh:");
    std::fs::rename(site.path("alerts"), site.path("old-alerts")).unwrap();
    site.submit(0, "level=4");
    assert!(site.path(&file_of(&follower.wait_for("-ford-high:"))).exists(), "it waits for the folder");
}

/// An empty folder stands where the disk was, as when that is unmounted.
#[test]
fn a_folder_of_alerts_whose_disk_is_away_is_not_made_under_the_mount_point() {
    let site = Site::start();
    let mut follower = site.spawn("follow --rules rules.toml --alerts disk/alerts");
    follower.wait_for("fresh:");
    std::fs::rename(site.path("disk"), site.path("away")).unwrap();
    std::fs::create_dir(site.path("disk")).unwrap();
    site.submit(0, "level=4");
    let file = site.path("disk").join(file_of(&follower.wait_for("-ford-high:")));
    std::fs::rename(site.path("away"), site.path("disk")).expect("nothing is under the mount point");
    eventually(|| "the document".into(), || file.exists().then_some(()));
}

/// The siren is paused while more entries come than the broker queues for it, and then the alert.
#[test]
fn a_siren_that_falls_behind_a_backlog_of_entries_still_gets_the_alert() {
    let site = Site::start();
    let broker = Mosquitto::start(&site);
    let (mut siren, mut steady) = (broker.subscribe_as("siren"), broker.identifiers_of_alerts());
    site.write(
        "rows.csv",
        &String::from_iter((0..3_000).map(|it| format!("time={},flow=1\n", 1_700_000_000 + it))),
    );
    site.run("gauge --key sensors/7.key --spool spool --file rows.csv", "");
    siren.signal(rustix::process::Signal::STOP);
    let last = broker.subscribe_to("tidewatch/log/6");
    site.submit(6, "flow=1");
    let _follower = site.spawn(&format!("follow --rules rules.toml --mqtt {}", broker.address));
    last.wait_until_said("\"sensor\":6");
    site.submit(0, "level=4");
    steady.wait_for("-ford-high");
    siren.signal(rustix::process::Signal::CONT);
    siren.wait_for("tidewatch/alerts/ford-high");
    assert!(!siren.has_said("\"sensor\":6"), "the broker has dropped nothing");
}

#[test]
fn an_all_clear_that_waits_goes_out_though_its_rule_is_renamed() {
    let site = Site::start();
    let (broker, _siren, mut follower) = refuse_an_alert(&site);
    site.submit(0, "level=1");
    let ended = follower.wait_for("ENDED");
    follower.wait_for("the broker gets no document");
    follower.stop();
    site.write("rules.toml", &site.read("rules.toml").replace("ford-high", "ford"));
    let follow = format!("follow --rules rules.toml --bookmark place --mqtt {}", broker.address);
    assert_eq!(site.spawn(&follow).wait_for("ENDED"), ended);
}

#[test]
fn an_alert_that_stands_when_its_rule_is_renamed_gets_its_all_clear() {
    let site = Site::start();
    let rules =
        "sender = 'a@b'\n[[rule]]\nname = 'old-name'\ngauges = { gauge-0 = 0 }\nkind = 'level'\nabove = 3";
    let follow = "follow --rules rules.toml --bookmark place --alerts alerts";
    let documents = |rule: &str| {
        let names = std::fs::read_dir(site.path("alerts")).into_iter().flatten().flatten();
        names.filter(|it| it.file_name().to_string_lossy().ends_with(&format!("{rule}.xml"))).count()
    };
    site.write("rules.toml", rules);
    let mut follower = site.spawn(follow);
    site.submit(0, "level=4");
    eventually(|| "an alert".into(), || (documents("old-name") == 1).then_some(()));
    follower.stop();
    site.write("rules.toml", &rules.replace("old-name", "new-name"));
    let _follower = site.spawn(follow);
    for (level, count) in [(4, 1), (1, 2)] {
        let is_told = || {
            site.submit(0, &format!("level={level}"));
            (documents("new-name") >= count).then_some(())
        };
        eventually(|| "the new rule's document".into(), is_told);
    }
    eventually(|| "the old rule's all-clear".into(), || (documents("old-name") == 2).then_some(()));
    site.write("old.toml", rules);
    let files =
        std::fs::read_dir(site.path("alerts")).unwrap().flatten().map(|it| it.path().display().to_string());
    let files = Vec::from_iter(files.filter(|it| it.ends_with("old-name.xml")));
    site.run(&format!("verify --rules old.toml {}", files.join(" ")), "");
}
