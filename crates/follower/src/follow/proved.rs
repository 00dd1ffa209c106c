//! The last proof that the rules have seen all that was saved.
//!
//! It is about the log's size, and so holds for any gauges. A follower that turns to other gauges goes by it until it has a
//! new one, and never for longer than a gate would have.

use std::time::{Duration, SystemTime};

use tidewatch_client::Stale;
use tokio::time::Instant;

/// By both clocks, since the steady one stands still while the machine sleeps.
pub(super) type Moment = (Instant, SystemTime);

#[derive(Default)]
pub(super) struct Proved {
    /// When it was last looked at, and for how much longer it then held.
    last: Option<(Moment, Duration)>,
    is_bridging: bool,
}

pub(super) fn now() -> Moment {
    (Instant::now(), SystemTime::now())
}

impl Proved {
    /// Takes word that the next views are a new reader's, which has no proof yet.
    pub(super) fn bridge(&mut self) {
        self.is_bridging = true;
    }

    /// For how much longer it holds.
    pub(super) fn left(&self, (steady, wall): Moment) -> Option<Duration> {
        let (then, valid) = self.last?;
        valid.checked_sub((steady - then.0).max(wall.duration_since(then.1).unwrap_or_default()))
    }

    /// Takes the view of entries that the rules have all seen, which was read after `now`, and returns the one to go by.
    pub(super) fn take(&mut self, now: Moment, view: Result<Duration, Stale>) -> Result<Duration, Stale> {
        match view {
            Ok(valid) => *self = Self { last: Some((now, valid)), is_bridging: false },
            Err(why) if self.is_bridging && !matches!(why, Stale::Forked(_) | Stale::LacksChange) => {}
            Err(_) => self.last = None,
        }
        view.or_else(|why| self.left(now).ok_or(why))
    }
}

#[test]
fn it_bridges_only_a_change_of_readers_and_ends_on_time_by_either_clock_or_with_a_fork() {
    let (start, seconds) = (now(), Duration::from_secs);
    let after = |is_bridging, steady, wall, why| {
        let mut proved = Proved::default();
        assert_eq!(proved.take(start, Ok(seconds(4))), Ok(seconds(4)));
        proved.is_bridging = is_bridging;
        proved.take((start.0 + seconds(steady), start.1 + seconds(wall)), Err(why)).ok()
    };
    assert_eq!(after(true, 1, 1, Stale::Unreachable), Some(seconds(3)));
    assert_eq!(after(false, 1, 1, Stale::Unreachable), None);
    assert_eq!([after(true, 5, 1, Stale::Halted), after(true, 1, 5, Stale::Halted)], [None; 2]);
    assert_eq!([after(true, 1, 1, Stale::Forked(1)), after(true, 1, 1, Stale::LacksChange)], [None; 2]);
}
