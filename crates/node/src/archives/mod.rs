//! A node's dealings with the archives that the roster's retention names. `docs/archives.md` has the rules.
//!
//! It [borrows](borrow) from them what clients ask of dropped history. It looks at what they hold and checks it, for its
//! [retention](crate::retention). None of this is on the protocol's thread.

mod beginning;
mod borrow;
pub(crate) mod checks;
mod history;
mod legs;
pub(crate) mod looks;
pub(crate) mod peers;
pub(crate) mod remote;
pub(crate) mod snapshots;
pub(crate) mod unmarked;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};
use tidewatch_proof::{Retention, Roster};
use tidewatch_protocol::PIECE_ENTRIES;
use tidewatch_store::Reader;
use tokio::sync::Semaphore;
use utoipa::ToSchema;

pub use self::beginning::Beginning;
use self::remote::Remote;
use crate::Node;
use crate::bridge::Bridge;

/// The reads that may borrow at once. More would push each other's pieces out of the store's memory.
pub(crate) const BORROWERS_MAX: usize = 4;
/// The searches of one sensor's history that may ask archives at once.
const SEARCHERS_MAX: usize = 2;

pub(crate) struct Archives {
    pub(crate) log: Reader,
    bridge: Arc<Bridge>,
    /// The roster in the node's config, which may be later than the one that it has come to.
    given: Arc<Roster>,
    /// The archive that last served comes first.
    remotes: Mutex<Vec<Arc<Remote>>>,
    legs: Mutex<legs::Legs>,
    borrowers: Semaphore,
    searchers: Semaphore,
    pub(crate) statuses: Mutex<Vec<ArchiveStatus>>,
    /// Sentences on its skip, and on what that has left to do.
    pub(crate) progress: Mutex<Vec<String>>,
    /// Sentences on saved readings whose last copy may be in danger.
    pub(crate) faults: Mutex<Vec<String>>,
    /// Where its unchecked entries begin, or `u64::MAX` if it has none. It is 0 until they have been read from the disk.
    pub(crate) unchecked_from: AtomicU64,
}

/// How a node stands with the retention that the authority has set.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RetentionStatus {
    /// The index of the first entry on its own disk.
    pub floor: u64,
    /// How many archives must be sound for it to drop anything.
    pub needed: usize,
    /// Each archive, at the node's last look.
    pub archives: Vec<ArchiveStatus>,
}

/// An archive, as a node has found it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArchiveStatus {
    /// Its name in the roster.
    pub name: String,
    /// The index at which it begins.
    #[serde(default)]
    pub start: u64,
    /// The index up to which it vouches for all entries from there on.
    pub size: u64,
    /// What is wrong with it; null if it is sound.
    pub trouble: Option<String>,
}

impl Archives {
    pub(crate) fn new(log: Reader, node: &Node) -> Self {
        let (bridge, given) = (node.bridge.clone(), node.roster.clone());
        let (remotes, legs, statuses, progress, faults, unchecked_from) = Default::default();
        let [borrowers, searchers] = [BORROWERS_MAX, SEARCHERS_MAX].map(Semaphore::new);
        Self {
            log,
            bridge,
            given,
            remotes,
            legs,
            borrowers,
            searchers,
            statuses,
            progress,
            faults,
            unchecked_from,
        }
    }

    /// `None` while the roster has no retention.
    pub(crate) fn status(&self) -> Option<RetentionStatus> {
        let needed = self.roster().file().retention.as_ref()?.copies_needed();
        Some(RetentionStatus { floor: self.log.floor(), needed, archives: lock(&self.statuses).clone() })
    }

    /// Whether no archive vouched for anything at the last look.
    pub(crate) fn are_all_away(&self) -> bool {
        lock(&self.statuses).iter().map(|it| it.size).max() == Some(0)
    }

    /// The entries that it has left to the archives after they had served those, to it or to a correct peer.
    pub(crate) fn checked(&self) -> u64 {
        self.log.floor().min(self.unchecked_from.load(SeqCst))
    }

    /// The pieces that the node has skipped, and that the archives have yet to serve it.
    pub(crate) fn unchecked_pieces(&self) -> u64 {
        self.log.floor().saturating_sub(self.checked()).div_ceil(PIECE_ENTRIES)
    }

    /// Sentences on what the node is waiting for from the archives.
    pub(crate) fn waits(&self) -> impl Iterator<Item = String> {
        lock(&self.progress).clone().into_iter()
    }

    pub(crate) fn faults(&self) -> Vec<String> {
        lock(&self.faults).clone()
    }

    pub(crate) fn roster(&self) -> Arc<Roster> {
        let own = self.bridge.place().standing.roster.clone();
        std::cmp::max_by_key(self.given.clone(), own, |roster| roster.params().epoch)
    }

    /// Those of the newest roster. Each keeps its connection for as long as it is listed.
    pub(crate) fn remotes(&self) -> Vec<Arc<Remote>> {
        let (roster, mut remotes) = (self.roster(), lock(&self.remotes));
        let listed = roster.file().retention.as_ref().map_or(&[][..], |Retention { archives, .. }| archives);
        remotes.retain(|remote| listed.contains(&remote.record));
        for record in listed {
            if remotes.iter().all(|remote| remote.record != *record) {
                let place = rand::random_range(0..=remotes.len());
                remotes.insert(place, Arc::new(Remote::new(record.clone())));
            }
        }
        remotes.clone()
    }
}

impl RetentionStatus {
    /// How many archives are sound.
    pub fn sound(&self) -> usize {
        self.archives.iter().filter(|archive| archive.trouble.is_none()).count()
    }

    /// What an operator must know, if anything.
    pub(crate) fn alarm(&self) -> Option<String> {
        let troubles = self
            .archives
            .iter()
            .filter_map(|it| Some(format!("Archive {:?} {}.", it.name, it.trouble.as_ref()?)));
        let mut sentences = Vec::from_iter(troubles);
        if !sentences.is_empty() && self.sound() < self.needed {
            sentences.push(format!("No history is dropped until {} archives are sound.", self.needed));
        }
        (!sentences.is_empty()).then(|| sentences.join(" "))
    }
}

pub(crate) fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
