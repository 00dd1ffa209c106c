//! The rotated files that a follower need not read, and what its path has led to.
//!
//! That changes only at a rotation, so it is stored as a cursor of its own.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::listing::{Listed, modified};
use crate::delivery::{Progress, Saved};
use crate::source::cursor::input_id;
use crate::source::file::windows;
use crate::{digest, encode};

/// No cursor of an input begins with it. Earlier releases began their trails with 0, and then their target.
const TAG: u8 = 0xfe;

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Trail {
    target: Vec<u8>,
    /// `None` until the input's files have been listed.
    pub(super) done: Option<Vec<Done>>,
}

/// A file's contents, under whatever name.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Done {
    length: u64,
    /// A digest of its first and last bytes, unless it could not be read.
    ends: Option<u64>,
    /// A later write is cause to read it again. One from before the first start has none, since it was never read.
    modified: Option<(i64, i64)>,
}

impl Trail {
    pub(super) fn of(input: u64, saved: &Saved) -> Self {
        let trail = match saved.cursors.get(&key(input)).and_then(|it| it.split_first()) {
            Some((&TAG, trail)) => borsh::from_slice(trail),
            Some((_, mut old)) => Vec::deserialize(&mut old).map(|target| Self { target, done: None }),
            None => return Self::default(),
        };
        trail.unwrap_or_default()
    }

    pub(super) fn progress(&self, input: u64) -> Progress {
        Progress { cursor: Some((key(input), Some(encode(&(TAG, self))))), ..Progress::default() }
    }

    /// Has the files read again that have been read.
    pub(super) fn forget_read(&mut self) {
        self.done.iter_mut().for_each(|done| done.retain(|file| file.modified.is_none()));
    }

    pub(super) fn target(&self) -> Option<&Path> {
        (!self.target.is_empty()).then(|| Path::new(OsStr::from_bytes(&self.target)))
    }

    pub(super) fn set_target(&mut self, path: &Path) {
        self.target = path.as_os_str().as_bytes().into();
    }
}

impl Done {
    pub(super) fn of(file: &Listed) -> Self {
        let length = file.about.len();
        let ends = file.open().and_then(|file| windows(&file, length)).ok();
        Self {
            length,
            ends: ends.map(|[first, last]| digest(&[&first, &last])),
            modified: Some(modified(&file.about)),
        }
    }

    /// One of which no bytes are at hand.
    pub(super) fn plain(length: u64, modified: Option<(i64, i64)>) -> Self {
        Self { length, ends: None, modified }
    }

    /// Whether a file that is not read may be this one: by the length that it states, or else by the time, which compressors keep.
    pub(super) fn may_be(self, length: Option<u32>, modified: (i64, i64)) -> bool {
        length.map_or(self.modified == Some(modified), |length| length == self.length as u32)
    }

    pub(super) fn unread(self) -> Self {
        Self { modified: None, ..self }
    }

    pub(super) fn covers(self, file: Self) -> bool {
        self == file || self == file.unread()
    }
}

fn key(input: u64) -> u64 {
    input_id(&format!("the trail of {input}"))
}
