//! Keeps a running node's stamps up with its journal.

use std::io;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tracing::warn;

use super::pair::Pair;
use super::stamp::Stamp;
use super::witnesses::Witnesses;
use crate::bridge::Bridge;
use crate::syncer::{Joined, Stopping};

/// One of the folder's stamps is replaced this often, while it lags the journal. That takes two syncs, which nothing waits for.
const RENEW_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Stamper {
    shared: Arc<Shared>,
    /// Dropped first, which tells the thread to end.
    _running: Sender<()>,
    _thread: Joined,
}

struct Shared {
    newest: Mutex<Stamp>,
    witnesses: Witnesses,
    bridge: Arc<Bridge>,
}

impl Stamper {
    pub(super) fn spawn(
        mut pair: Pair,
        witnesses: Witnesses,
        bridge: Arc<Bridge>,
        stopping: Stopping,
    ) -> io::Result<Self> {
        let shared = Arc::new(Shared { newest: Mutex::new(pair.newer()), witnesses, bridge });
        let ((running, ended), own) = (channel(), shared.clone());
        let thread = Joined::spawn("stamps", stopping, move || {
            let mut has_warned = false;
            let mut renew = || {
                let (stamp, older) = (*own.newest(), pair.older());
                if (stamp.progress, stamp.is_trust_spent) != (older.progress, older.is_trust_spent)
                    && let Err(error) = pair.renew(stamp, true)
                    && !std::mem::replace(&mut has_warned, true)
                {
                    warn!(
                        "The data folder cannot be stamped, so a copy that is put back may pass for it: {error}"
                    );
                }
            };
            own.witnesses.sync();
            while ended.recv_timeout(RENEW_EVERY) == Err(RecvTimeoutError::Timeout) {
                renew();
            }
            renew();
            renew();
            own.witnesses.write(&own.newest());
            own.witnesses.sync();
        })?;
        Ok(Self { shared, _running: running, _thread: thread })
    }

    /// Tells the witnesses of a synced batch, before any vote in it leaves the node.
    pub(super) fn note(&self, batch: u64) {
        let mut newest = self.shared.newest();
        newest.progress.batch = batch;
        self.shared.witnesses.write(&newest);
    }
}

impl Shared {
    fn newest(&self) -> MutexGuard<'_, Stamp> {
        let mut newest = self.newest.lock().unwrap_or_else(PoisonError::into_inner);
        newest.is_trust_spent |= self.bridge.trust_spent.get().is_some();
        newest
    }
}
