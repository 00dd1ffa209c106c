//! Showing what a change does, and who has signed it.

use std::path::Path;

use serde_json::json;
use tidewatch_follower::export::timestamp;
use tidewatch_proof::{Roster, Successor};

use super::change_file::ChangeFile;
use super::words;
use crate::output::say;

/// Prints what a change does, and who has signed it.
pub(super) fn describe(
    roster: &Roster,
    next: &Successor,
    file: &mut ChangeFile,
    path: &Path,
    json: bool,
) -> anyhow::Result<()> {
    let signers = file.check_signatures(roster, next.terms)?;
    if json {
        say(json!({
            "change": path.display().to_string(),
            "epoch": next.params.epoch,
            "hash": hex::encode(next.terms.roster),
            "effects": words::effects(roster, next),
            "expires": expiry(file),
            "signers": signers,
            "threshold": roster.authority().map(|authority| authority.threshold),
        }))?;
    } else {
        say(format!("{}\n{}", explain(roster, next, file, path), tally(roster, &signers, file)))?;
    }
    Ok(())
}

pub(super) fn explain(roster: &Roster, next: &Successor, file: &ChangeFile, path: &Path) -> String {
    let effects: String = words::effects(roster, next).iter().map(|line| format!("  {line}\n")).collect();
    format!(
        "{} leads from roster {} of {:?} to roster {}:\n{effects}Expires: {}\nNetwork: {}\nNext roster: {}",
        path.display(),
        roster.params().epoch,
        roster.name(),
        next.params.epoch,
        expiry(file).map_or("never".into(), |time| format!("{time}, by the log's time")),
        hex::encode(roster.params().network),
        hex::encode(next.terms.roster)
    )
}

pub(super) fn tally(roster: &Roster, signers: &[String], file: &ChangeFile) -> String {
    let (count, threshold) = (signers.len(), roster.authority().map_or(0, |it| usize::from(it.threshold)));
    let names = if signers.is_empty() { String::new() } else { format!(" ({})", signers.join(", ")) };
    let next = match file.restored_at() {
        _ if count < threshold => "roster sign",
        Some(_) => "restore node",
        None => "roster apply",
    };
    format!("Signatures: {count} of {threshold}{names}. Next: `tidewatch {next}`.")
}

fn expiry(file: &ChangeFile) -> Option<String> {
    file.text.expires_at().map(|seconds| timestamp(seconds.saturating_mul(1000)))
}
