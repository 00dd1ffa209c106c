//! Readings that are signed and not saved, on their way to followers.

use super::Api;
use super::board::Board;
use crate::heap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, UNIX_EPOCH};
use tidewatch_proof::{Entry, Unsealed};

/// While the log is quicker than this, an entry that is handed in reaches followers through it.
const SLOW_LOG: Duration = Duration::from_secs(2);

pub(crate) struct SharedBoard(Mutex<Board>);

impl Default for SharedBoard {
    fn default() -> Self {
        Self(Mutex::new(Board::new(UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64))))
    }
}

impl Api {
    /// Passes on what is handed in while the log is held up, for gauges that send no previews.
    pub(crate) fn post_waiting(&self, entries: &[Entry]) {
        if !self.bridge.is_serving() || self.bridge.lag() > SLOW_LOG {
            self.post(entries.iter().cloned().map(Unsealed::Waiting).collect());
        }
    }

    /// Keeps what is wanted and new, unless some of that is forged.
    pub(crate) fn post(&self, mut unsealed: Vec<Unsealed>) -> bool {
        let mut board = self.board();
        unsealed.retain(|it| {
            board.lacks(it)
                && it.entry().has_readings()
                && it.entry().number() > self.log.last_number(it.entry().sensor())
        });
        if !self.roster().check_unsealed(&unsealed) {
            return false;
        }
        for new in unsealed {
            if board.lacks(&new) {
                heap::uncharged(|| board.add(new));
            }
        }
        true
    }

    pub(crate) fn board(&self) -> MutexGuard<'_, Board> {
        let mut board = self.unsealed.0.lock().unwrap_or_else(PoisonError::into_inner);
        board.enter(self.roster().params().epoch);
        board
    }
}
