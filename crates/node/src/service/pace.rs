//! Keeping searches of history from slowing the node's other work.
//!
//! They take turns at one of the disk's threads, by address. Beyond their first seconds they get a fifth of its time.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use super::Api;
use super::client::CLIENT;
use crate::failure::Failure;

/// The time that must pass for each unit of work.
const COST: u32 = 5;
/// The work that may be done before it is paid for. One gauge's night takes 0.8 s of it, and people ask about several.
const BURST: Duration = Duration::from_secs(4);
/// The most that one step is charged, so that a read which hung does not shut searches out for long.
const STEP_MAX: Duration = Duration::from_secs(1);

/// When the work so far will have been paid for.
pub(crate) struct Pace(Arc<Mutex<Instant>>);

impl Default for Pace {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }
}

impl Api {
    /// Runs a step of a search, which should take milliseconds, in its turn.
    pub(crate) async fn paced<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let (client, pace) = (CLIENT.get(), self.pace.0.clone());
        let turn = async {
            let (own, paid_at) = (client.disk.search.lock().await, pace.lock_owned().await);
            if let Some(start) = paid_at.checked_sub(BURST * COST).filter(|&start| start > Instant::now()) {
                sleep_until(start).await;
            }
            (own, paid_at)
        };
        let (_own, mut paid_at) = timeout(self.disk_wait(), turn).await.map_err(|_| Failure::busy())?;
        // The thread itself charges the work, so a client that leaves is charged too.
        let charged = move |api: &Self| {
            let (began, done) = (Instant::now(), work(api));
            *paid_at = began.max(*paid_at) + began.elapsed().min(STEP_MAX) * COST;
            Ok(done)
        };
        self.on_disk(charged).await
    }
}
