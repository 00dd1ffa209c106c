//! A roster's file, which grows with each change that a command learns of.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tidewatch_client::roster::after;
use tidewatch_proof::{Roster, RosterFile};

/// Adds the changes that the file lacks to its end. All that is in it stays as it is, comments included, unless a restore has
/// undone one of its changes.
pub(crate) fn extend(path: &Path, roster: &Roster) -> anyhow::Result<()> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let file = RosterFile::from_toml(&text)?;
    if file.changes.iter().zip(roster.transitions()).any(|(own, other)| own.text != other.text) {
        let changes = roster.transitions().cloned().collect();
        let is_undone = roster.outranks(&Roster::new(file.clone())?);
        return if is_undone { write(path, &RosterFile { changes, ..file }.to_toml()) } else { Ok(()) };
    }
    let lacking = Vec::from_iter(roster.transitions().skip(file.changes.len()));
    if lacking.is_empty() {
        return Ok(());
    }
    write(
        path,
        &format!("{text}\n{}", toml::to_string(&std::collections::BTreeMap::from([("change", lacking)]))?),
    )
}

pub(super) fn write(path: &Path, text: &str) -> anyhow::Result<()> {
    tidewatch_disk::durable::rewrite(path, text.as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Keeps a newer roster for the next start. A service cannot write its configuration, so it has a copy in its state folder.
pub(crate) fn remember(path: &Path, roster: &Roster) -> anyhow::Result<()> {
    match in_state_folder(roster) {
        Some(copy) => Ok(tidewatch_disk::durable::replace_shared(&copy, roster.to_toml().as_bytes())?),
        None => extend(path, roster),
    }
}

/// Follows what a service has remembered. The copy is not trusted: its changes are checked like any others.
pub(crate) fn recall(roster: Roster) -> Roster {
    let text = in_state_folder(&roster).and_then(|copy| fs::read_to_string(copy).ok());
    let changes =
        text.and_then(|text| RosterFile::from_toml(&text).ok()).map_or(Vec::new(), |file| file.changes);
    after(&roster, &changes).ok().filter(|later| later.outranks(&roster)).unwrap_or(roster)
}

fn in_state_folder(roster: &Roster) -> Option<PathBuf> {
    let folder = std::env::split_paths(&std::env::var_os("STATE_DIRECTORY")?).next()?;
    Some(folder.join(format!("roster-{}.toml", hex::encode(&roster.params().network[..4]))))
}
