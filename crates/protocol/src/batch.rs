//! Entries whose signatures need no second check.

use tidewatch_proof::Entry;

/// The sensors whose last verified entry is remembered. Any more share places.
const VERIFIED_MAX: usize = 4096;

/// Each sensor's last entry in a valid vertex. The entries of a vertex that is given up come again in another, and
/// verifying them again would add to the overload that sank the first.
pub(crate) struct Verified(Vec<Option<Entry>>);

impl Verified {
    pub(crate) fn new() -> Self {
        Self(vec![None; VERIFIED_MAX])
    }

    pub(crate) fn insert(&mut self, entry: &Entry) {
        self.0[entry.sensor().index() % VERIFIED_MAX] = Some(entry.clone());
    }

    /// Whether this very entry, signature and all, has been verified.
    pub(crate) fn contains(&self, entry: &Entry) -> bool {
        self.0[entry.sensor().index() % VERIFIED_MAX].as_ref() == Some(entry)
    }
}
