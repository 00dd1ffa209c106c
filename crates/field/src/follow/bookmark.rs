//! Where a follower stopped, what its rules remembered there, and what had not gone out yet.

use std::path::Path;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::Hash;

use super::FollowError;
use super::outbox::Outbox;
use crate::durable::replace;
use crate::rules::Memory;

const CHECKSUM_CONTEXT: &str = "tidewatch/1/bookmark";

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Bookmark {
    pub(super) network: Hash,
    /// The fingerprint of the rules, if there are any.
    pub(super) rules: Option<Hash>,
    /// Where it was told to start.
    pub(super) from: Option<u64>,
    /// The first index that the rules have not seen; `None` until the log's end is known.
    pub(super) next: Option<u64>,
    pub(super) memory: Memory,
    /// Alerts from before `next` that have not gone out everywhere.
    pub(super) outbox: Outbox,
    /// How many entries before `next` have not.
    pub(super) unexported: u64,
}

impl Bookmark {
    /// The bookmark kept at `path`, or this one if there is none yet.
    pub(super) fn or_kept(self, path: &Path) -> Result<Self, FollowError> {
        let unfit = |why| FollowError::Bookmark(path.into(), why);
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(self),
            read => read.map_err(FollowError::file(path))?,
        };
        let body = bytes.split_first_chunk().filter(|(sum, body)| **sum == checksum(body));
        let (_, body) = body.ok_or_else(|| unfit("is damaged, or is not a bookmark"))?;
        match borsh::from_slice::<Self>(body).ok() {
            None => Err(unfit("was made by another version")),
            Some(kept) if kept.network != self.network => Err(unfit("belongs to another valley")),
            Some(kept) if kept.rules != self.rules => Err(unfit("was made with other rules")),
            Some(kept) if kept.from != self.from => Err(unfit("was made with another --from")),
            Some(kept) => Ok(kept),
        }
    }

    /// Takes a copy now, and returns the work of writing it, which may wait for the disk.
    pub(super) fn keeping(&self, path: &Path) -> impl FnOnce() -> Result<(), FollowError> + use<> {
        let (body, path) = (borsh::to_vec(self).expect("writing to memory cannot fail"), path.to_owned());
        move || replace(&path, &[&checksum(&body)[..], &body].concat()).map_err(FollowError::file(&path))
    }
}

fn checksum(body: &[u8]) -> Hash {
    blake3::derive_key(CHECKSUM_CONTEXT, body)
}
