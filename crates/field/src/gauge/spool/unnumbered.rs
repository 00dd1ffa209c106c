//! Samples that came while the spool was new, and wait on disk for the valley to say which number is next.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use super::records;
use crate::gauge::Sample;
use crate::gauge::source::{Key, Origin};

const FILE: &str = "unnumbered";

/// Returns once these messages would survive a power cut. One with no origin is given one, so that it is
/// numbered once if that is cut short by a crash.
pub(in crate::gauge) fn append<'a>(
    folder: &Path,
    messages: impl Iterator<Item = (Option<Origin>, &'a Vec<Sample>)>,
) -> io::Result<()> {
    let made_up = || Origin { key: Key::Lines(rand::random()), digest: 0, is_repeat: true };
    let messages = messages.filter(|(_, samples)| !samples.is_empty());
    let bytes = records::encode(messages.map(|(origin, samples)| {
        (origin.map_or_else(made_up, |origin| Origin { is_repeat: true, ..origin }), samples)
    }))?;
    if bytes.is_empty() { Ok(()) } else { records::append(&folder.join(FILE), &bytes, true) }
}

pub(in crate::gauge) fn read(folder: &Path) -> io::Result<Vec<(Origin, Vec<Sample>)>> {
    let mut messages: Vec<(Origin, _)> = records::read(&folder.join(FILE))?;
    messages.dedup_by_key(|(origin, _)| origin.key);
    Ok(messages)
}

pub(in crate::gauge) fn count(folder: &Path) -> io::Result<u64> {
    Ok(read(folder)?.iter().map(|(_, samples)| samples.len() as u64).sum())
}

pub(in crate::gauge) fn remove(folder: &Path) -> io::Result<()> {
    fs::remove_file(folder.join(FILE))?;
    File::open(folder)?.sync_all()
}
