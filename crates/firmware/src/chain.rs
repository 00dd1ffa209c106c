//! Proving many readings at once, by the hash chain that the log seals over each sensor's payloads.
//!
//! If the gauge's own payloads lead from some hash to the sealed one, the log holds exactly those, or SHA-256 has a
//! collision. That is so whichever hash they start from. So a start needs no trust: a wrong one only proves nothing.

use core::ops::{Range, RangeInclusive};

use sha2::{Digest, Sha256};

use crate::{Bookmark, Entry};

/// How many of the gauge's readings are looked for before a wide gap. Each try hashes all that follows the gap.
const BEFORE_GAP_MAX: usize = 32;

pub(crate) type Hash = [u8; 32];

/// A sensor's `payload_chain` after the entry that holds this number.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Link {
    pub(crate) number: u64,
    pub(crate) hash: Hash,
}

#[derive(Default)]
pub(crate) struct Chain {
    /// The newest link that a seal has shown.
    sealed: Link,
    /// The link of the last reading that was settled, or an older one if that is not known.
    settled: Link,
    /// The numbers whose readings have led to a sealed link.
    saved: Range<u64>,
}

impl Link {
    fn then(self, entry: &Entry) -> Self {
        let hash = Sha256::new_with_prefix([2]).chain_update(self.hash).chain_update(entry.payload());
        Self { number: entry.last_number(), hash: hash.finalize().into() }
    }

    /// Ties the hash to the number, or undoes that, so that a torn bookmark cannot give a true hash a false number.
    fn masked(self) -> Self {
        let mask = Sha256::digest(self.number.to_le_bytes());
        Self { hash: core::array::from_fn(|at| self.hash[at] ^ mask[at]), ..self }
    }

    /// Whether the gauge's readings lead from here to `end`.
    fn leads_to(self, end: Self, read: impl Fn(u64) -> Option<Entry>) -> bool {
        (self.number..end.number).try_fold(self, |link, before| Some(link.then(&read(before + 1)?)))
            == Some(end)
    }
}

impl Chain {
    pub(crate) fn bookmark(&self) -> Bookmark {
        let (Link { number, hash }, mut bookmark) = (self.settled.masked(), [0; _]);
        bookmark[..8].copy_from_slice(&number.to_le_bytes());
        bookmark[8..].copy_from_slice(&hash);
        bookmark
    }

    /// Starts from a link of the gauge's last life, if its number is one of these.
    pub(crate) fn resume(&mut self, bookmark: &Bookmark, numbers: RangeInclusive<u64>) {
        let number = u64::from_le_bytes(bookmark.as_chunks().0[0]);
        if numbers.contains(&number) {
            self.settled = Link { number, hash: bookmark.as_rchunks().1[0] }.masked();
        }
    }

    /// The highest last number that a seal has shown.
    pub(crate) fn sealed_number(&self) -> u64 {
        self.sealed.number
    }

    pub(crate) fn has_saved(&self, number: u64) -> bool {
        self.saved.contains(&number)
    }

    /// Takes a link that a quorum has sealed. `read` gives the readings that wait.
    pub(crate) fn seal(&mut self, link: Link, read: impl Fn(u64) -> Option<Entry>) {
        let start = if self.settled.number > self.sealed.number { self.settled } else { self.sealed };
        if link.number > self.sealed.number {
            if start.leads_to(link, read) {
                let first = if self.has_saved(start.number) { self.saved.start } else { start.number + 1 };
                self.saved = first..link.number + 1;
            }
            self.sealed = link;
        }
    }

    /// Whether the log has the oldest reading, which has this number, before a `gap` that covers it.
    /// `None` if the chain cannot tell, since its start is unknown or it has further entries that are not the gauge's.
    pub(crate) fn is_before(
        &self,
        number: u64,
        gap: &Entry,
        read: impl Fn(u64) -> Option<Entry>,
    ) -> Option<bool> {
        let start = Some(self.settled).filter(|link| link.number + 1 == number);
        core::iter::successors(start, |link| Some(link.then(&read(link.number + 1)?)))
            .take(BEFORE_GAP_MAX + 1)
            .find(|link| link.then(gap).leads_to(self.sealed, &read))
            // An upgraded valley's chains leave out what was logged before, so an empty one shows no absence.
            .filter(|link| link.number > 0)
            .map(|link| link.number >= number)
    }

    /// The oldest number is settled. `saved` is its reading, if that is what the log holds.
    pub(crate) fn settle(&mut self, number: u64, saved: Option<&Entry>) {
        let before = [self.sealed, self.settled].into_iter().find(|link| link.number + 1 == number);
        if self.sealed.number == number {
            self.settled = self.sealed;
        } else if let Some((before, entry)) = before.zip(saved) {
            self.settled = before.then(entry);
        }
    }

    /// The numbers now stand for other readings.
    pub(crate) fn forget_saved(&mut self) {
        self.saved = 0..0;
    }
}
