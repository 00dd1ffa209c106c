//! What lies behind a follower: the rotated files that it is done with, and what its path has led to.
//!
//! Times cannot tell that, since clocks are set back and folders are copied. The trail changes only at a rotation, so it
//! is stored as a cursor of its own, and always ahead of the input's.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::listing::Listed;
use crate::delivery::{Progress, Saved};
use crate::source::cursor::{Identity, input_id};
use crate::source::file::windows;
use crate::{digest, encode};

/// No cursor of an input begins with it.
const TAG: u8 = 0;

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Trail {
    target: Vec<u8>,
    pub(super) done: Vec<Done>,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Done {
    identity: Identity,
    pub(super) modified: (i64, i64),
    pub(super) length: u64,
    /// A digest of its first and last bytes, unless it could not be read.
    ends: Option<u64>,
    pub(super) gains: Gains,
}

/// What the rows are that such a file may gain.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Gains {
    /// It was never followed, as with a backup that is kept up to date.
    Copies,
    /// It was followed, and its logger had not let go of it.
    LateRows,
    /// It had no rows, and is then a file like any new one.
    Unknown,
}

impl Trail {
    pub(super) fn of(input: u64, saved: &Saved) -> Option<Self> {
        borsh::from_slice(saved.cursors.get(&key(input))?.strip_prefix(&[TAG])?).ok()
    }

    pub(super) fn progress(&self, input: u64) -> Progress {
        Progress { cursor: Some((key(input), Some(encode(&(TAG, self))))), ..Progress::default() }
    }

    pub(super) fn target(&self) -> Option<&Path> {
        (!self.target.is_empty()).then(|| Path::new(OsStr::from_bytes(&self.target)))
    }

    pub(super) fn set_target(&mut self, path: &Path) {
        self.target = path.as_os_str().as_bytes().into();
    }

    /// What it knows of each file. Two days' rows can be the same, so bytes alone count only in a folder that `may_be_copied`.
    pub(super) fn recognize(&self, files: &[Listed], may_be_copied: bool) -> Vec<Option<Done>> {
        let (mut left, mut known) = (self.done.clone(), vec![None; files.len()]);
        let mut pair_by = |fits: fn(&Done, &Listed) -> bool| {
            for (file, known) in files.iter().zip(&mut known).filter(|(_, known)| known.is_none()) {
                *known = left.iter().position(|done| fits(done, file)).map(|at| left.remove(at));
            }
            self.done.len() - left.len()
        };
        let same = pair_by(|done, file| {
            done.identity.is_surely_of(&file.about) && (done.is_unchanged(file) || done.begins(file))
        });
        pair_by(|done, file| done.is_unchanged(file) && done.begins(file));
        if may_be_copied && same == 0 {
            pair_by(|done, file| done.length == file.about.len() && done.begins(file));
        }
        known
    }
}

impl Done {
    pub(super) fn of(file: &Listed, length: u64) -> Self {
        Self {
            identity: Identity::of(&file.about),
            modified: file.modified(),
            length,
            ends: ends(file, length),
            gains: Gains::Copies,
        }
    }

    pub(super) fn gaining(self, gains: Gains) -> Self {
        Self { gains, ..self }
    }

    pub(super) fn is_unchanged(&self, file: &Listed) -> bool {
        (self.modified, self.length) == (file.modified(), file.about.len())
    }

    fn begins(&self, file: &Listed) -> bool {
        (self.gains != Gains::Unknown || self.length == file.about.len())
            && self.ends == ends(file, self.length)
    }
}

fn ends(file: &Listed, length: u64) -> Option<u64> {
    let [first, last] = windows(&file.open().ok()?, length).ok()?;
    Some(digest(&[&first, &last]))
}

fn key(input: u64) -> u64 {
    input_id(&format!("the trail of {input}"))
}
