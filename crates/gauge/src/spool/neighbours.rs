//! The spools of one process that lie on one disk. They divide its free room, so together they take no more than one would,
//! and their memory of logged rows gives way to whatever is new and finds no room. See `journal/decisions/one-budget-for-a-disk.md`.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::{Spool, is_full};

/// No further spool is asked once so many pages are freed: 4 MB, which takes any usual batch of messages.
const ENOUGH_PAGES: u32 = 512;
/// After a search that has freed nothing. Thousands of spools may find the disk full in each second.
const SEARCH_PAUSE: Duration = Duration::from_millis(500);

static BY_DEVICE: Mutex<BTreeMap<u64, Weak<Neighbours>>> = Mutex::new(BTreeMap::new());

/// Each holder of one has an equal share of the free room.
#[derive(Default)]
pub(crate) struct Neighbours {
    turns: Mutex<Turns>,
    /// How many searches have freed something.
    successes: AtomicU64,
}

#[derive(Default)]
struct Turns {
    /// The one that gave way longest ago comes first.
    spools: VecDeque<Weak<Mutex<Spool>>>,
    failed_at: Option<Instant>,
}

impl Turns {
    /// The last resort: a gauge that cannot catch up loses its oldest rows, so that one which keeps up loses no flood.
    fn confine_laggard(&self) -> u32 {
        let spools = Vec::from_iter(self.spools.iter().filter_map(Weak::upgrade));
        // One that is at work may be the one that asks, and keeps up.
        let lag = |spool: &Arc<Mutex<Spool>>| spool.try_lock().map_or(0, |it| it.rows_beyond_allowance());
        let lags = Vec::from_iter(spools.iter().map(|spool| (lag(spool), spool)));
        let worst =
            lags.iter().max_by_key(|it| it.0).filter(|it| it.0 > 0 && lags.iter().any(|it| it.0 == 0));
        worst.and_then(|(_, spool)| Some(spool.try_lock()?.drop_oldest())).unwrap_or(0)
    }
}

impl Neighbours {
    /// Those of the disk that has this folder, or would have it.
    pub(crate) fn at(folder: &Path) -> Arc<Self> {
        let folder = std::path::absolute(folder).unwrap_or_default();
        let Some(found) = folder.ancestors().find_map(|it| it.metadata().ok()) else { return Arc::default() };
        let mut all = BY_DEVICE.lock();
        all.get(&found.dev()).and_then(Weak::upgrade).unwrap_or_else(|| {
            let new = Arc::default();
            all.insert(found.dev(), Arc::downgrade(&new));
            new
        })
    }

    pub(crate) fn admit(self: Arc<Self>, mut spool: Spool) -> Arc<Mutex<Spool>> {
        spool.mirror.neighbours = self.clone();
        let (spool, mut turns) = (Arc::new(Mutex::new(spool)), self.turns.lock());
        turns.spools.retain(|it| it.strong_count() > 0);
        turns.spools.push_back(Arc::downgrade(&spool));
        turns.failed_at = None;
        spool
    }

    pub(super) fn are_several(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) > 1
    }

    /// One holder's part of so much free room.
    pub(super) fn share(self: &Arc<Self>, bytes: u64) -> u64 {
        bytes / Arc::strong_count(self) as u64
    }

    /// Tries again for as long as the disk is full and they make room.
    pub(crate) fn with_room<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        loop {
            match write() {
                Err(error) if is_full(&error) && self.make_room(true) => {}
                result => return result,
            }
        }
    }

    /// Has the spools that are not at work give way in turn. It tells whether a write is worth another try. No waiting row is lost
    /// for it unless the writer `keeps_up`.
    pub(super) fn make_room(&self, keeps_up: bool) -> bool {
        let before = self.successes.load(Ordering::Relaxed);
        let mut turns = self.turns.lock();
        if self.successes.load(Ordering::Relaxed) != before {
            return true;
        } else if turns.failed_at.is_some_and(|at| at.elapsed() < SEARCH_PAUSE) {
            return false;
        }
        let mut freed = 0;
        for _ in 0..turns.spools.len() {
            turns.spools.rotate_left(1);
            let spool = turns.spools.back().and_then(Weak::upgrade);
            freed += spool.and_then(|spool| Some(spool.try_lock()?.give_way())).unwrap_or(0);
            if freed >= ENOUGH_PAGES {
                break;
            }
        }
        turns.failed_at = (freed == 0).then(Instant::now);
        if freed == 0 && keeps_up {
            freed = turns.confine_laggard();
        }
        self.successes.fetch_add(u64::from(freed > 0), Ordering::Relaxed);
        freed > 0
    }
}
