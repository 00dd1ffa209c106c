//! The polls of one process take turns at each host and port, since a Modbus gateway takes few connections, and its serial
//! line answers one request at a time.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use tokio::sync::{Mutex, MutexGuard};

static ALL: parking_lot::Mutex<BTreeMap<(String, u16), Weak<Turns>>> =
    parking_lot::Mutex::new(BTreeMap::new());

/// A queue each for the sensors that have answered their last poll, have missed just that, and have missed more. So the
/// timeouts of dead sensors delay none that answers, even if it misses a poll.
#[derive(Default)]
pub(super) struct Turns([Mutex<()>; 3]);

impl Turns {
    pub(super) fn at(host: &str, port: u16) -> Arc<Self> {
        let mut all = ALL.lock();
        let known = all.entry((host.to_lowercase(), port)).or_default();
        let turns = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&turns);
        turns
    }

    /// Turns come in the order in which they were asked for.
    pub(super) async fn wait(&self, misses: u8) -> MutexGuard<'_, ()> {
        self.0[usize::from(misses).min(self.0.len() - 1)].lock().await
    }
}
