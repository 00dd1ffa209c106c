//! The two kinds of time that a node knows.

mod source;

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use tidewatch_protocol::{Time, TimeOfDay};

/// Steady time for the protocol, and wall time for people and for log time.
#[derive(Debug, Clone)]
pub struct Clock {
    wall_offset_ms: Arc<AtomicI64>,
    origin: Instant,
}

impl Clock {
    /// A clock whose steady time starts now.
    pub fn start() -> Self {
        Self { wall_offset_ms: Arc::default(), origin: Instant::now() }
    }

    /// Time since the start.
    pub fn now(&self) -> Time {
        self.origin.elapsed()
    }

    /// Milliseconds since 1970. No reading waits for this, and no promise about the log rests on it.
    pub(crate) fn wall_ms(&self) -> u64 {
        let since = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        (since.as_millis() as u64).saturating_add_signed(self.wall_offset_ms.load(Relaxed))
    }

    /// The wall time, if the node may vote by it.
    pub(crate) fn time_of_day(&self) -> Option<TimeOfDay> {
        let (since_1970, is_synchronised) = (Time::from_millis(self.wall_ms()), source::is_synchronised());
        (is_synchronised || source::is_kept()).then_some(TimeOfDay { since_1970, is_synchronised })
    }

    /// Moves the wall time of this clock and its clones away from the system's.
    pub fn set_wall_offset_ms(&self, offset: i64) {
        self.wall_offset_ms.store(offset, Relaxed);
    }
}
