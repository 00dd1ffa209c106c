//! Where a gauge is in an input. It is stored as a version and then in Borsh, so any change but a new last field needs a new version.

use std::fs::{self, Metadata};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};

use super::lines::Line;
use super::sketch::Sketch;
use super::tally::Tally;
use super::tips::Tips;
use crate::delivery::{Progress, Saved};
use crate::watch::Arrival;
use crate::{digest, encode};

/// A cursor of an earlier version lacks the last fields, and reads as if they were empty.
const VERSION: u8 = 3;
const FNV_PRIME: u64 = 0x100_0000_01b3;
const FNV_PRIME_INVERSE: u64 = 0xce96_5057_aff6_957b;

const _: () = assert!(FNV_PRIME.wrapping_mul(FNV_PRIME_INVERSE) == 1);

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Cursor {
    pub(crate) place: Place,
    pub(crate) line: Line,
    /// As it was here. Another input may have changed the gauge's since.
    pub(crate) decoder: Vec<u8>,
    pub(crate) tips: Tips,
    /// What comes behind the place was not there before this time.
    pub(crate) watched_ms: Option<u64>,
    pub(crate) sketch: Sketch,
    /// How much of the next record has been seen, and when the last of that came.
    pub(crate) begun: Option<(u32, Arrival)>,
    /// Whether the file before this one went without leaving a copy.
    pub(crate) was_emptied: bool,
    /// How many of the last lines were no rows, as in a footer.
    pub(crate) footer_lines: u64,
    pub(crate) tally: Tally,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Place {
    /// With the beginning of a record, which the input will not give again.
    Stream(Vec<u8>),
    File(FilePlace),
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FilePlace {
    pub(crate) identity: Identity,
    /// When the file had last been written to, in seconds and nanoseconds.
    pub(crate) modified: (i64, i64),
    /// The bytes from `start` to `position` are read, and have this hash.
    pub(crate) start: u64,
    pub(crate) position: u64,
    pub(crate) hash: u64,
    /// Whether it might do harm to read them again: a row has come of them, or they begin within one.
    pub(crate) is_spent: bool,
    /// Whether a row in them has no time, so that a new one may look just like it.
    pub(crate) has_undated: bool,
    /// Whether something in them was set aside, which another declaration may be able to read.
    pub(crate) has_refused: bool,
    /// Whether they end in a row that was taken without its newline.
    pub(crate) lacks_newline: bool,
    /// Whether the file was read to its end, and every row got its receipt.
    pub(crate) is_saved: bool,
}

/// What stays the same when a file is renamed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Identity {
    pub(crate) boot: u64,
    pub(crate) inode: u64,
    /// In nanoseconds. An inode's number alone is soon used again.
    pub(crate) born: Option<u64>,
}

impl Cursor {
    pub(super) fn of(input: u64, saved: &Saved) -> Option<Self> {
        match saved.cursors.get(&input)?.split_first()? {
            (1..=VERSION, cursor) => Self::deserialize_reader(&mut cursor.chain(&[0; 64][..])).ok(),
            _ => None,
        }
    }

    pub(crate) fn progress(self, input: u64) -> Progress {
        let cursor = Some((input, Some(encode(&(VERSION, &self)))));
        Progress { cursor, decoder: Some(self.decoder), ..Progress::default() }
    }
}

impl FilePlace {
    /// FNV-1a, which goes on from its own result. Nobody gains by making a gauge's own input collide.
    pub(super) fn advance(&mut self, bytes: &[u8]) {
        self.position += bytes.len() as u64;
        self.hash =
            bytes.iter().fold(self.hash, |hash, &byte| (hash ^ u64::from(byte)).wrapping_mul(FNV_PRIME));
    }

    /// Undoes the reading of its last bytes.
    pub(crate) fn retreat(&mut self, bytes: &[u8]) {
        self.position = self.position.saturating_sub(bytes.len() as u64);
        let undo = |hash: u64, &byte| hash.wrapping_mul(FNV_PRIME_INVERSE) ^ u64::from(byte);
        self.hash = bytes.iter().rfold(self.hash, undo);
    }
}

impl Identity {
    pub(super) fn of(file: &Metadata) -> Self {
        let born = file.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        Self { boot: input_id(boot()), inode: file.ino(), born: born.map(|born| born.as_nanos() as u64) }
    }

    /// In seconds and nanoseconds.
    pub(super) fn birth(self) -> Option<(i64, i64)> {
        self.born.map(|born| ((born / 1_000_000_000) as i64, (born % 1_000_000_000) as i64))
    }

    pub(super) fn is_surely_of(self, file: &Metadata) -> bool {
        self.inode == file.ino() && self.is_of(file)
    }

    /// FAT numbers its files anew each time that it is mounted.
    pub(super) fn is_of(self, file: &Metadata) -> bool {
        let other = Self::of(file);
        (self.inode == other.inode || self.boot != other.boot)
            && self.born.is_none_or(|_| self.born == other.born)
    }
}

pub(super) fn modified(file: &Metadata) -> (i64, i64) {
    (file.mtime(), file.mtime_nsec())
}

pub(crate) fn input_id(name: &str) -> u64 {
    digest(&[name.as_bytes()])
}

/// What tells this run of the kernel from any other. What it has not synced ends with it.
pub(crate) fn boot() -> &'static str {
    static BOOT: LazyLock<String> = LazyLock::new(|| {
        fs::read_to_string("/proc/sys/kernel/random/boot_id")
            .unwrap_or_else(|_| rand::random::<u64>().to_string())
    });
    BOOT.trim()
}
