//! A reader that goes away, as `head` does, changes neither a command's exit code nor the files it writes.

use std::fs::File;
use std::io;

use tidewatch_node::Condition;

use crate::gates::{ALERT, wait_for_answer};
use crate::harness::{Program, Site};

const SCENARIO: &str = "name = 'short'\nnodes = 4\nseconds = 1\nload.sensors = 8\n";

/// The exit code of a command whose outputs both lead to a pipe that nobody reads.
fn code_unread(site: &Site, words: &str) -> Option<i32> {
    let (_, pipe) = io::pipe().expect("a pipe");
    let mut command = site.command(words);
    command.stdin(File::open("/dev/null").expect("it exists")).stdout(pipe.try_clone().expect("a copy"));
    command.stderr(pipe).status().expect("it runs").code()
}

#[test]
fn no_command_minds_a_closed_pipe() {
    let site = Site::start();
    site.write("receipt.json", &site.submit(0, "level=1").to_string());
    site.run("gauge --key sensors/2.key --spool spool", "1\n");
    site.write("short.toml", SCENARIO);
    site.write("hopeless.toml", &format!("{SCENARIO}expect.p99_ms = 1"));
    site.wait_for_status(0, |status| status.condition == Condition::Healthy);
    let healthy = format!("status {}", site.address(0));
    let mut wrong = Vec::new();
    for (words, code) in [
        ("--help", 0),
        ("nonsense", 2),
        ("completions bash", 0),
        ("init new", 0),
        ("init new", 1),
        ("keygen sensor --name weir", 0),
        ("roster check", 0),
        (&healthy, 0),
        ("status 127.0.0.1:1", 1),
        ("submit --timeout 90s --key sensors/1.key level=1", 0),
        ("tail --from 0", 0),
        ("follow", 0),
        ("gate ford-high --state missing", 11),
        ("verify receipt.json", 0),
        ("backlog spool", 0),
        ("audit --node 0", 0),
        ("sim short.toml --trace --report report.json", 0),
        ("sim hopeless.toml", 1),
        ("sim --swarm --seeds 0..2 --stop-after 0", 0),
    ] {
        wrong.extend(Some((words, code_unread(&site, words))).filter(|(_, found)| *found != Some(code)));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
    assert!(site.read("report.json").contains("\"passed\": true"));
}

#[test]
fn a_follower_serves_its_gates_after_the_reader_of_its_pipe_has_ended() {
    let site = Site::start();
    site.write(
        "r.toml",
        "sender = 'a@b'\n[[rule]]\nname = 'r'\ngauges = { gauge-0 = 0 }\nkind = 'level'\nabove = 3",
    );
    let (follower, pipe) =
        Program::spawn_with_output(&mut site.command("follow --json --rules r.toml --state state"));
    drop(pipe);
    site.submit(0, "level=1");
    follower.wait_until_said("the export has ended");
    site.submit(0, "level=4");
    wait_for_answer(&site, "r --state state", ALERT, "gauge-0");
}

#[test]
fn a_follower_whose_rules_serve_nobody_ends_with_its_pipe() {
    let site = Site::start();
    site.submit(0, "level=1");
    assert_eq!(code_unread(&site, "follow --json --rules rules.toml"), Some(1));
}

/// A supervisor that restarts only what has failed would leave the broker with no follower.
#[test]
fn a_follower_whose_other_outputs_end_with_its_pipe_has_failed() {
    let site = Site::start();
    site.submit(0, "level=1");
    let away = tidewatch_node::free_addresses(1).unwrap()[0];
    assert_eq!(code_unread(&site, &format!("follow --json --mqtt mqtt://{away}")), Some(1));
}

#[test]
fn output_that_is_lost_to_a_full_disk_is_an_error() {
    let site = Site::laid_out();
    let full = File::create("/dev/full").unwrap();
    let output = site.command("keygen sensor --name weir").stdout(full).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("No space left"));
}

/// A full pipe stands for a file on a disk that hangs, or a system journal that has stopped reading.
#[test]
fn a_node_whose_messages_cannot_be_written_votes_and_answers_all_the_same() {
    let mut site = Site::laid_out();
    let mut blocked = site.first_node_after("mkfifo full; exec 2<>full; timeout 1 yes >&2");
    site.nodes[0] = Some(Program::spawn(&mut blocked));
    (1..3).for_each(|node| site.start_node(node));
    site.submit(0, "level=1");
    assert_eq!(site.get(0, "/v1/sensors/0")["last"], 1);
    site.node(0).stop();
}

/// A process that never ends is never restarted.
#[test]
fn a_node_that_fails_ends_though_nobody_reads_its_messages() {
    let site = Site::laid_out();
    let (_unread, mut full) = std::os::unix::net::UnixStream::pair().expect("a socket");
    full.set_nonblocking(true).unwrap();
    while io::Write::write(&mut full, &[0; 512]).is_ok() {}
    full.set_nonblocking(false).unwrap();
    let _taken = std::net::TcpListener::bind(site.address(0)).unwrap();
    let mut node = site
        .command("node --config node-0/node.toml")
        .stderr(std::os::fd::OwnedFd::from(full))
        .spawn()
        .unwrap();
    crate::harness::eventually(|| "the node to end".into(), || node.try_wait().unwrap());
    assert_eq!(node.wait().unwrap().code(), Some(1));
}
