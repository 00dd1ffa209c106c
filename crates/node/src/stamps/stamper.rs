//! Keeps a running node's stamps up with its journal. Each place has a thread, so that one which hangs holds up nothing else.

use std::io;
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tidewatch_store::Store;
use tracing::warn;

use super::Life;
use super::host::Place;
use super::stamp::{OuterStamp, Stamp};
use crate::bridge::Bridge;
use crate::syncer::{Joined, Stopping};

/// One of the folder's stamps is replaced this often, while it lags the journal. That takes two syncs, which nothing waits for.
const RENEW_EVERY: Duration = Duration::from_secs(1);

/// What the stamps in the folder should say, and what the outer ones should.
#[derive(Clone)]
struct Newest(Arc<Mutex<(Stamp, OuterStamp)>>);

/// A thread that works when it is rung, now and then, and once more at its end.
struct Scribe {
    /// Dropped first, which tells the thread to end.
    bell: SyncSender<()>,
    _thread: Joined,
}

impl Life {
    /// Stamps all further batches of this store, until that is dropped.
    pub(crate) fn follow(
        self,
        store: &mut Store,
        bridge: Arc<Bridge>,
        stopping: &Stopping,
    ) -> io::Result<()> {
        let Self { host, mut pair, stamp, outer, .. } = self;
        let places = host.places(Some(&stamp));
        let newest = Newest(Arc::new(Mutex::new((stamp, outer))));
        let (own, mut has_warned) = (newest.clone(), false);
        let folder = Scribe::spawn(stopping, move |is_last| {
            let mut stamp = own.lock().0.clone();
            if bridge.has_passed_fence.get().is_some() {
                stamp.boot = host.boot;
            }
            for _ in 0..=u8::from(is_last) {
                if pair.older().is_none_or(|it| (it.progress, it.boot) != (stamp.progress, stamp.boot))
                    && let Err(error) = pair.renew(&stamp)
                    && !std::mem::replace(&mut has_warned, true)
                {
                    warn!(
                        "The data folder cannot be stamped, so a copy that is put back may pass for it: {error}"
                    );
                }
            }
        })?;
        let scribe = |place| Scribe::spawn(stopping, keep_outer(newest.clone(), place));
        let outer = places.into_iter().map(scribe).collect::<io::Result<Vec<_>>>()?;
        // Only a vote outdates other folders, so a start on the wrong one need cost nothing.
        store.watch_batches(move |batch, has_vote| {
            let (_runs_as_long, (stamp, last)) = (&folder, &mut *newest.lock());
            stamp.progress.batch = batch;
            if has_vote {
                last.voted = stamp.progress;
                outer.iter().for_each(|scribe| _ = scribe.bell.try_send(()));
            }
        });
        Ok(())
    }
}

/// Writes each vote, and syncs the first and the last. A file that has been cleaned away is made again.
fn keep_outer(newest: Newest, place: Place) -> impl FnMut(bool) {
    let mut written = newest.lock().1;
    move |is_last| {
        let stamp = newest.lock().1;
        let before = std::mem::replace(&mut written, stamp);
        if is_last || before != stamp || place.open().is_none() {
            // The start has said so if it could not be written.
            _ = place.write(&stamp, is_last || before.voted.life != stamp.voted.life);
        }
    }
}

impl Newest {
    fn lock(&self) -> MutexGuard<'_, (Stamp, OuterStamp)> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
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
