//! A roster's file, which grows with each change that a command learns of.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tidewatch_client::roster::after;
use tidewatch_disk::durable;
use tidewatch_proof::{Roster, RosterFile};

/// Adds the changes that the file lacks to its end. All that is in it stays as it is, comments included, unless a restore has
/// undone one of its changes.
pub(crate) fn extend(path: &Path, roster: &Roster) -> anyhow::Result<()> {
    // Another process may put a longer file in its place meanwhile, so the old text comes from the one that was looked at.
    let old = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (_, texts) = RosterFile::read_keeping(path, |change, _| change.text.id())?;
    if texts.iter().zip(roster.transitions()).any(|(own, other)| *own != other.text.id()) {
        let (file, changes) = (RosterFile::read(path)?, roster.transitions().cloned().collect());
        let is_undone = roster.outranks(&Roster::new(file.clone())?);
        return if is_undone { write(path, &RosterFile { changes, ..file }.to_toml()) } else { Ok(()) };
    }
    if texts.len() >= roster.transitions().count() {
        return Ok(());
    }
    if old.metadata()?.ino() != path.metadata()?.ino() {
        return extend(path, roster);
    }
    let fill = |file: &mut File| {
        (&old).rewind().and_then(|()| io::copy(&mut &old, file))?;
        roster.transitions().skip(texts.len()).try_for_each(|it| file.write_all(it.to_toml().as_bytes()))
    };
    durable::rewrite_with(path, &fill).with_context(|| format!("cannot write {}", path.display()))
}

pub(super) fn write(path: &Path, text: &str) -> anyhow::Result<()> {
    durable::rewrite(path, text.as_bytes()).with_context(|| format!("cannot write {}", path.display()))
}

/// Keeps a newer roster for the next start. A service cannot write its configuration, so it has a copy in its state folder.
pub(crate) fn remember(path: &Path, roster: &Roster) -> anyhow::Result<()> {
    match in_state_folder(roster) {
        Some(copy) => Ok(durable::replace_shared_with(&copy, &|file| {
            roster.toml_parts().try_for_each(|part| file.write_all(part.as_bytes()))
        })?),
        None => extend(path, roster),
    }
}

/// Follows what a service has remembered. The copy is not trusted: its changes are checked like any others.
pub(crate) fn recall(roster: Roster) -> Roster {
    let file = in_state_folder(&roster).and_then(|copy| RosterFile::read(&copy).ok());
    let changes = file.map_or(Vec::new(), |file| file.changes);
    after(&roster, &changes).ok().filter(|later| later.outranks(&roster)).unwrap_or(roster)
}

fn in_state_folder(roster: &Roster) -> Option<PathBuf> {
    let folder = std::env::split_paths(&std::env::var_os("STATE_DIRECTORY")?).next()?;
    Some(folder.join(format!("roster-{}.toml", hex::encode(&roster.params().network[..4]))))
}
