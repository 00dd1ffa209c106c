//! Where a gauge is in an input. It is [stored](super::stored_cursor) in Borsh, so any change needs a new version.

use std::fs;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::arrival::Arrival;
use crate::decode::Oversize;
use crate::digest;

/// What the bytes so far mean for the next record. It is part of the stored [`Cursor`].
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Line {
    /// How many lines have ended.
    pub(crate) count: u64,
    pub(crate) is_after_return: bool,
    pub(crate) doubt: Doubt,
    /// How many of the next rows an earlier release has stored without taking them from the input.
    pub(crate) rows_stored: u32,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Doubt {
    #[default]
    None,
    /// Its beginning may be missing.
    Headless,
    /// A part of its middle may be missing.
    Torn,
    /// It is the rest of one that was too long.
    Rest,
    /// It is the rest of a JSON document that was too long.
    Document(Oversize),
}

const FNV_PRIME: u64 = 0x100_0000_01b3;
const FNV_PRIME_INVERSE: u64 = 0xce96_5057_aff6_957b;

const _: () = assert!(FNV_PRIME.wrapping_mul(FNV_PRIME_INVERSE) == 1);

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Cursor {
    pub(crate) place: Place,
    pub(crate) line: Line,
    /// As it was here. Another input may have changed the gauge's since.
    pub(crate) decoder: Vec<u8>,
    /// What a stream has behind the place was not there before this time.
    pub(crate) watched_ms: Option<u64>,
    /// How much of the next record has been seen, and how that came.
    pub(crate) begun: Option<(u32, Arrival)>,
    /// The period of rain, under which the spool may have set rows aside.
    pub(crate) period_ms: Option<u64>,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Place {
    /// With the beginning of a record, which the input will not give again.
    Stream(Vec<u8>),
    File(FilePlace),
}

/// It only saves work. Any file that begins with the bytes that were read goes on from here, and any other is read whole.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FilePlace {
    /// By this the file is found if it is renamed to a name of no known form.
    pub(crate) inode: u64,
    /// The bytes from `start` to `position` are read, and have this hash.
    pub(crate) start: u64,
    pub(crate) position: u64,
    pub(crate) hash: u64,
    /// Whether the decoder has taken a row of them.
    pub(crate) has_rows: bool,
    /// Whether something in them was set aside, which another declaration may be able to read.
    pub(crate) has_refused: bool,
    /// A digest of the last of them.
    pub(crate) tail: u64,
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

    /// Has it fit no file, since not all before it is read.
    pub(super) fn void(&mut self) {
        self.hash = 0;
    }

    /// Whether it lies behind more than a header, with which every file may begin.
    pub(super) fn is_past_header(&self) -> bool {
        self.has_rows || self.has_refused
    }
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
