//! A bookmark passes only those entries that their receiver has confirmed.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::forks::{back_up, restore};
use crate::harness::{Program, Site, eventually};
use crate::mosquitto::Mosquitto;

const FOLLOW: &str = "follow --bookmark place";

/// With one reading of each of so many gauges.
fn site_with(readings: u32) -> Site {
    let site = Site::start();
    (0..readings).for_each(|gauge| _ = site.submit(gauge, "level=1"));
    site
}

fn follow_in_shell(site: &Site, rest: &str) -> Program {
    let script = format!("exec \"$0\" {FOLLOW} --roster roster.toml {rest}");
    let mut shell = Command::new("sh");
    Program::spawn(shell.args(["-c", &script, env!("CARGO_BIN_EXE_tidewatch")]).current_dir(site.path("")))
}

/// The reader takes every row, and outlives its follower. It may still die before it has stored any.
#[test]
fn rows_that_went_into_a_pipe_come_again_until_something_confirms_them() {
    let site = site_with(3);
    for _ in 0..2 {
        let mut follower = site.spawn(FOLLOW);
        assert_eq!(follower.places_up_to(&site, 2), [0, 1, 2]);
        follower.wait_until_said("--into");
        follower.stop();
    }
    // A run that exports nothing confirms nothing.
    let mut follower = site.spawn(&format!("{FOLLOW} --rules rules.toml --whole-log"));
    follower.wait_for("fresh");
    follower.stop();
    for places in [&[0, 1, 2, 3][..], &[4]] {
        site.submit(0, "level=2");
        let mut follower = site.spawn(&format!("{FOLLOW} --into cat"));
        assert_eq!(follower.places_up_to(&site, places[places.len() - 1]), places);
        follower.stop();
    }
}

#[test]
fn rows_that_went_into_a_socket_come_again_from_where_the_follower_first_began() {
    let site = site_with(1);
    let (follow, (ours, theirs)) = (format!("{FOLLOW} --from end"), UnixStream::pair().unwrap());
    let mut follower =
        site.command(&follow).stdout(OwnedFd::from(theirs)).stderr(Stdio::piped()).spawn().unwrap();
    let mut notices = BufReader::new(follower.stderr.take().unwrap()).lines();
    notices.find(|line| line.as_ref().unwrap().contains("fresh")).unwrap().unwrap();
    site.submit(1, "level=1");
    BufReader::new(ours).lines().next().unwrap().unwrap();
    kill_process(Pid::from_child(&follower), Signal::TERM).unwrap();
    assert!(follower.wait().unwrap().success());
    assert_eq!(site.spawn(&follow).places_up_to(&site, 1), [1]);
}

#[test]
fn a_broker_gets_no_entry_again_for_the_sake_of_a_pipe() {
    let site = site_with(2);
    let broker = Mosquitto::start(&site);
    let subscriber = broker.subscribe();
    for last in [2, 3] {
        site.submit(0, "level=2");
        let mut follower = site.spawn(&format!("{FOLLOW} --json --mqtt {}", broker.address));
        assert_eq!(follower.places_up_to(&site, last), Vec::from_iter(0..=last));
        assert_eq!(subscriber.places_up_to(&site, last), Vec::from_iter(0..=last));
        follower.stop();
    }
}

#[test]
fn a_loader_that_reads_its_rows_and_fails_gets_them_again_and_then_no_more() {
    let site = site_with(2);
    let into = "--format csv --into 'cat > batch && test -e is-up && cat batch >> stored'";
    let mut follower = follow_in_shell(&site, into);
    follower.wait_for("is run again");
    follower.stop();

    let mut follower = follow_in_shell(&site, into);
    follower.wait_for("is run again");
    site.write("stored", "");
    site.write("is-up", "");
    let gauges_up_to = |last: &str| {
        let stored = eventually(|| last.into(), || Some(site.read("stored")).filter(|it| it.contains(last)));
        assert!(site.read("batch").starts_with("index,sensor,"), "each batch has the header");
        let rows = stored.lines().filter(|row| !row.starts_with("index,"));
        Vec::from_iter(rows.map(|row| row.split(',').nth(1).unwrap().to_owned()))
    };
    assert_eq!(gauges_up_to("gauge-1"), ["0", "1"]);
    follower.stop();
    site.submit(2, "level=1");
    let _follower = follow_in_shell(&site, into);
    assert_eq!(gauges_up_to("gauge-2"), ["0", "1", "2"]);
}

#[test]
fn rows_that_went_into_a_deleted_file_come_again() {
    let site = site_with(1);
    let mut follower = follow_in_shell(&site, ">> log");
    eventually(|| "a row".into(), || fs::read(site.path("log")).ok().filter(|it| !it.is_empty()));
    follower.stop();
    let mut follower = follow_in_shell(&site, ">> log");
    follower.wait_for("fresh");
    fs::remove_file(site.path("log")).unwrap();
    site.submit(1, "level=1");
    follower.wait_for("its file has been deleted");
    assert_eq!(follower.exit_code(), Some(1));
    assert_eq!(site.spawn(FOLLOW).places_up_to(&site, 1), [1]);
}

/// The other log is longer, so it has entries at each index that the export must read again.
#[test]
fn rows_that_come_again_are_never_those_of_another_log() {
    let mut site = Site::start();
    site.nodes.fill_with(|| None);
    (0..4).for_each(|node| back_up(&site, node));
    site.start_all();
    (0..3).for_each(|_| _ = site.submit(0, "level=1"));
    let mut follower = site.spawn(FOLLOW);
    follower.places_up_to(&site, 2);
    follower.stop();

    site.nodes.fill_with(|| None);
    (0..4).for_each(|node| restore(&site, node));
    site.start_all();
    (0..12).for_each(|_| _ = site.submit(1, "level=2"));
    let follower = site.spawn(FOLLOW);
    let has_ended = || follower.has_said("an export waits") || follower.has_said("\"sensor\":");
    eventually(|| format!("a refusal in {:#?}", follower.lines()), || has_ended().then_some(()));
    assert!(!follower.has_said("\"sensor\":"), "{:#?}", follower.lines());
    follower.wait_until_said("the log has forked");
}

#[test]
fn an_export_goes_on_at_the_end_of_a_file_that_was_not_opened_to_append() {
    let site = Site::start();
    for level in ["level=1.25", "level=2.75"] {
        site.submit(0, level);
        let mut file = std::fs::File::options();
        let file = file.write(true).create(true).truncate(false).open(site.path("log.csv")).unwrap();
        let mut command = site.command("follow --bookmark place --format csv");
        let mut follower = command.stdout(file).stderr(std::process::Stdio::null()).spawn().unwrap();
        eventually(|| level.into(), || site.read("log.csv").contains(&level[6..]).then_some(()));
        rustix::process::kill_process(
            rustix::process::Pid::from_child(&follower),
            rustix::process::Signal::TERM,
        )
        .unwrap();
        follower.wait().unwrap();
    }
    let text = site.read("log.csv");
    assert!(text.starts_with("index,") && text.contains("1.25"), "{text}");
}
