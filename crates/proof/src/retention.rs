//! When nodes may leave old history to the archives, and how an archive says what it holds.

use std::collections::HashSet;
use std::num::{NonZeroU8, NonZeroU32};
use std::ops::Range;

use ed25519_dalek::{Signer, SigningKey};
use serde::{Deserialize, Serialize};
use tidewatch_ed25519::{Claim, Key};

use crate::params::tagged;
use crate::{Hash, LogTime, SensorRecord, address};

/// When nodes may drop old history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retention {
    /// How long a node keeps an entry at least.
    pub keep_days: NonZeroU32,
    /// How many archives must have verified it first. Nodes never go by fewer than [`Retention::COPIES_MIN`].
    pub copies: NonZeroU8,
    /// The archives that count, and that nodes read from.
    #[serde(rename = "archive", default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<ArchiveRecord>,
}

/// What everyone knows of an archive.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveRecord {
    /// What people call it.
    pub name: String,
    /// Its Ed25519 key.
    #[serde(with = "hex")]
    pub key: [u8; 32],
    /// Where nodes reach it.
    pub http: String,
}

/// An archive's Ed25519 secret. It signs only [`Holding`]s.
#[derive(Clone)]
pub struct ArchiveSecret(SigningKey);

/// An archive's word on what it holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// The index of the first entry that it has read back and verified.
    pub start: u64,
    /// The index after the last.
    pub end: u64,
    /// Stretches that take in all the damage and all the missing entries that it knows of among those.
    pub holes: Vec<Range<u64>>,
    /// The entries in each of its segments.
    pub segment_entries: u64,
    /// Whether it has holes, or fails to copy what is new.
    pub is_stuck: bool,
}

/// A [`Holding`] in answer to a nonce.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedHolding {
    #[serde(flatten)]
    holding: Holding,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

impl Retention {
    /// History that one archive alone holds is one failure from being lost.
    pub const COPIES_MIN: u8 = 2;
    /// Every node asks each of them.
    const ARCHIVES_MAX: usize = 16;

    /// How many archives must hold an entry before a node drops it.
    pub fn copies_needed(&self) -> usize {
        self.copies.get().max(Self::COPIES_MIN).into()
    }

    /// How long a node keeps an entry at least, in seconds.
    pub fn keep_s(&self) -> u64 {
        u64::from(self.keep_days.get()) * 86_400
    }

    /// For a walk along the log that looks for its old part. At a mark of this time, it gives the time up to which the walk
    /// may go on, and whether all before that is then old. It gives `None` if the mark is young at the second `now`.
    ///
    /// Seconds rise only within an era. A mark from after `now` is of clocks that have been set back since, and is old
    /// only if a later one is. But a mark that looks young is taken as young, whatever follows it.
    pub fn stretch(&self, time: LogTime, now: u64) -> Option<(LogTime, bool)> {
        let (seconds, old) = (time.seconds()?, now.saturating_sub(self.keep_s()));
        let until = LogTime::saturating(time.era(), if seconds <= old { old } else { u64::MAX });
        (seconds <= old || seconds > now).then_some((until, seconds <= old))
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        if self.archives.len() > Self::ARCHIVES_MAX {
            return Err(format!("it may have {} archives at most", Self::ARCHIVES_MAX));
        }
        let (mut names, mut keys, mut urls) = (HashSet::new(), HashSet::new(), HashSet::new());
        for (id, ArchiveRecord { name, key, http }) in self.archives.iter().enumerate() {
            let about = |why| format!("archive {id}: {why}");
            SensorRecord::check_name(name).and_then(|()| address::check_http(http)).map_err(about)?;
            if !Key::new(*key).is_sound() {
                return Err(about("its key is not an Ed25519 key of prime order"));
            }
            if !(names.insert(name) && keys.insert(key) && urls.insert(http.trim_end_matches('/'))) {
                return Err(about("it has the same name, key or `http` address as another"));
            }
        }
        Ok(())
    }
}

impl ArchiveSecret {
    /// The seed is the private key of RFC 8032.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    /// What the roster holds for this archive.
    pub fn public(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    /// Answers a nonce.
    pub fn sign(&self, network: &Hash, nonce: &Hash, holding: Holding) -> SignedHolding {
        SignedHolding { signature: self.0.sign(&holding.message(network, nonce)).to_bytes(), holding }
    }
}

impl Holding {
    /// The index up to which it holds every entry from `from` on. That is `from` or less if it lacks the first of them.
    pub fn reach(&self, from: u64) -> u64 {
        let holes = self.holes.iter().filter(|hole| hole.end > from);
        if from < self.start { 0 } else { holes.map(|hole| hole.start).fold(self.end, u64::min) }
    }

    /// Whether it holds all these entries.
    pub fn covers(&self, indices: &Range<u64>) -> bool {
        self.reach(indices.start) >= indices.end
    }

    /// The indices at which it begins, and begins again after a hole.
    pub fn resumptions(&self) -> impl Iterator<Item = u64> {
        self.holes.iter().map(|hole| hole.end).chain([self.start])
    }

    fn message(&self, network: &Hash, nonce: &Hash) -> Vec<u8> {
        let holes = self.holes.iter().flat_map(|hole| [hole.start, hole.end]);
        let sizes = [self.start, self.end, self.segment_entries].into_iter().chain(holes);
        let sizes = Vec::from_iter(sizes.flat_map(u64::to_le_bytes));
        tagged("tidewatch/3/holding", &[network, nonce, &[self.is_stuck.into()], &sizes])
    }
}

impl SignedHolding {
    /// What it says, if this archive said so after the nonce was drawn.
    pub fn verify(&self, archive: &ArchiveRecord, network: &Hash, nonce: &Hash) -> Option<Holding> {
        let (key, message) = (Key::new(archive.key), self.holding.message(network, nonce));
        Claim::new(&key, &message, &self.signature)?.holds().then(|| self.holding.clone())
    }
}
