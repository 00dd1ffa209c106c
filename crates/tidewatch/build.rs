//! Finds the commit that `--version` shows.

use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output =
        Command::new("git").args(arguments).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().to_owned())
}

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // A copy of the source may lie inside some other repository.
    let commit = git(&["ls-files", "--error-unmatch", "build.rs"]).and_then(|_| {
        println!("cargo::rerun-if-changed={}", git(&["rev-parse", "--git-path", "logs/HEAD"])?);
        git(&["rev-parse", "--short=8", "HEAD"])
    });
    let commit = commit.map(|commit| format!(" ({commit})")).unwrap_or_default();
    println!("cargo::rustc-env=TIDEWATCH_VERSION={}{commit}", env!("CARGO_PKG_VERSION"));
}
