//! Where a follower stopped, and what its rules remembered there.

use std::path::Path;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Hash;

use super::FollowError;
use crate::rules::Memory;

const CHECKSUM_CONTEXT: &str = "tidewatch/1/bookmark";

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Bookmark {
    pub(super) network: Hash,
    /// The fingerprint of the rules, if there are any.
    pub(super) rules: Option<Hash>,
    /// The first index that has not gone out everywhere; `None` until the log's end is known.
    pub(super) next: Option<u64>,
    pub(super) memory: Memory,
}

impl Bookmark {
    /// The bookmark kept at `path`, or this one if there is none yet.
    pub(super) fn or_kept(self, path: &Path) -> Result<Self, FollowError> {
        let unfit = |why| FollowError::Bookmark { path: path.into(), why };
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(self),
            read => read.map_err(FollowError::file(path))?,
        };
        let body = bytes.split_first_chunk().filter(|(sum, body)| **sum == checksum(body));
        let kept = body.and_then(|(_, body)| borsh::from_slice::<Self>(body).ok());
        match kept {
            None => Err(unfit("is damaged")),
            Some(kept) if kept.network != self.network => Err(unfit("belongs to another valley")),
            Some(kept) if kept.rules != self.rules => Err(unfit("was made with other rules")),
            Some(kept) => Ok(kept),
        }
    }

    pub(super) fn keep(&self, path: &Path) -> Result<(), FollowError> {
        let body = borsh::to_vec(self).expect("writing to memory cannot fail");
        replace(path, &[&checksum(&body)[..], &body].concat())
    }
}

pub(super) fn replace(path: &Path, bytes: &[u8]) -> Result<(), FollowError> {
    crate::durable::replace(path, bytes).map_err(FollowError::file(path))
}

fn checksum(body: &[u8]) -> Hash {
    blake3::derive_key(CHECKSUM_CONTEXT, body)
}
