//! Keeps a running node's stamps up with its journal. Each place has a thread, so that one which hangs holds up nothing else.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tracing::warn;

use super::pair::Pair;
use super::stamp::{Progress, Stamp};
use super::witnesses;
use crate::syncer::{Joined, Stopping};

/// One of the folder's stamps is replaced this often, while it lags the journal. That takes two syncs, which nothing waits for.
const RENEW_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Stamper {
    shared: Arc<Shared>,
    _folder: Scribe,
    witnesses: Vec<Scribe>,
}

struct Shared {
    /// The folder's next stamp, and how far the node had come at its last vote.
    newest: Mutex<(Stamp, Progress)>,
    /// The witnesses that no write has failed at.
    writable: AtomicUsize,
}

/// A thread that works when it is rung, now and then, and once more at its end.
struct Scribe {
    /// Dropped first, which tells the thread to end.
    bell: SyncSender<()>,
    _thread: Joined,
}

impl Stamper {
    pub(super) fn spawn(
        mut pair: Pair,
        (places, voted): (Vec<PathBuf>, Progress),
        stopping: &Stopping,
    ) -> io::Result<Self> {
        let shared =
            Arc::new(Shared { newest: Mutex::new((pair.newer(), voted)), writable: places.len().into() });
        let (own, mut has_warned) = (shared.clone(), false);
        let folder = Scribe::spawn(stopping, move |is_last| {
            for _ in 0..=u8::from(is_last) {
                let (stamp, older) = (own.stamps().0, pair.older());
                if (stamp.progress, stamp.is_trust_spent) != (older.progress, older.is_trust_spent)
                    && let Err(error) = pair.renew(stamp, true)
                    && !std::mem::replace(&mut has_warned, true)
                {
                    warn!(
                        "The data folder cannot be stamped, so a copy that is put back may pass for it: {error}"
                    );
                }
            }
        })?;
        let witness = |path| Scribe::spawn(stopping, keep_witness(shared.clone(), path));
        let witnesses = places.into_iter().map(witness).collect::<io::Result<_>>()?;
        Ok(Self { shared, _folder: folder, witnesses })
    }

    /// Notes a synced batch. Only a vote outdates other folders, so a start on the wrong one need cost nothing.
    pub(super) fn note(&self, batch: u64, has_vote: bool) {
        let (stamp, voted) = &mut *self.shared.newest.lock().unwrap_or_else(PoisonError::into_inner);
        stamp.progress.batch = batch;
        if has_vote {
            *voted = stamp.progress;
            self.witnesses.iter().for_each(|scribe| _ = scribe.bell.try_send(()));
        }
    }
}

fn keep_witness(shared: Arc<Shared>, path: PathBuf) -> impl FnMut(bool) {
    let (mut written, mut has_failed) = (None, false);
    move |is_last| {
        let stamp = shared.stamps().1;
        let before = written.replace(stamp);
        let syncs = is_last || before.is_none_or(|before| before.progress.life != stamp.progress.life);
        if (is_last || before != Some(stamp))
            && witnesses::write(&path, &stamp, syncs).is_err()
            && !std::mem::replace(&mut has_failed, true)
            && shared.writable.fetch_sub(1, SeqCst) == 1
        {
            warn!(
                "The node can write neither beside its key nor in its user's cache, so it would not notice if its volume \
                 were put back from a snapshot. Set `XDG_CACHE_HOME` to a folder on another volume."
            );
        }
    }
}

impl Shared {
    /// What the folder's stamps should say, and what the witnesses should.
    fn stamps(&self) -> (Stamp, Stamp) {
        let (stamp, voted) = *self.newest.lock().unwrap_or_else(PoisonError::into_inner);
        (stamp, Stamp { progress: voted, ..stamp })
    }
}

impl Scribe {
    /// `work` is told whether this is its last turn.
    fn spawn(stopping: &Stopping, mut work: impl FnMut(bool) + Send + 'static) -> io::Result<Self> {
        let (bell, rings) = sync_channel(1);
        let thread = Joined::spawn("stamps", stopping.clone(), move || {
            work(false);
            while rings.recv_timeout(RENEW_EVERY) != Err(RecvTimeoutError::Disconnected) {
                work(false);
            }
            work(true);
        })?;
        Ok(Self { bell, _thread: thread })
    }
}
