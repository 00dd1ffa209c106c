//! The commands of `docs/tutorial.md`, in one shell. Only the ports differ.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process_group};
use tempfile::TempDir;
use tidewatch_node::free_addresses;

use crate::harness::Program;

const GUIDE: &str = include_str!("../../../../docs/tutorial.md");

/// Ends a shell's jobs if the test fails.
struct Jobs(Pid);

impl Drop for Jobs {
    fn drop(&mut self) {
        if std::thread::panicking() {
            kill_process_group(self.0, Signal::KILL).ok();
        }
    }
}

#[test]
fn the_tutorial_runs_as_it_stands() {
    let mut script: String = GUIDE.split("```").filter_map(|block| block.strip_prefix("sh\n")).collect();
    let addresses = free_addresses(7).expect("free ports");
    for (port, address) in (7701..).zip(&addresses) {
        script = script.replace(&format!(":{port}"), &format!(":{}", address.port()));
    }
    let programs = Path::new(env!("CARGO_BIN_EXE_tidewatch")).parent().expect("a folder");
    let path = format!("{}:{}", programs.display(), std::env::var("PATH").expect("a path"));
    let (folder, mut bash) = (TempDir::new().expect("a folder"), Command::new("bash"));
    bash.args(["-ec", &script]).env("PATH", path).current_dir(&folder).process_group(0);
    let mut shell = Program::spawn(&mut bash);
    let _jobs = Jobs(shell.pid());

    for said in [
        "Authority: 1 of 1 keys",
        &format!("mill    http://{}     2  healthy", addresses[2]),
        "clear: no gauge is high",
        "alert: high at",
        "the rule town-gate gives this very alert",
        "clear: ",
        &format!("quay    http://{}     6  healthy", addresses[6]),
        "crest: level 3.4 m",
    ] {
        shell.wait_for(said);
    }
    assert_eq!(shell.exit_code(), Some(0), "{:#?}", shell.lines());
    let verdicts = shell.lines().into_iter().filter(|line| line.starts_with("verified, with none left out"));
    assert_eq!(verdicts.count(), 3, "of history, evidence and verify");
}
