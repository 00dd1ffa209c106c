//! Drives the search for each gauge's newest readings, a moment at a time, and borrows what that needs from the archives.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tidewatch_store::newest::{Newest, Sought};
use tidewatch_store::{ReadError, Reader, Want};
use tokio::runtime::Handle;

use crate::archives::Archives;

/// One call begins no further read after this.
const SEARCH_TIME: Duration = Duration::from_millis(200);
/// The same for the search that may never end, which every survey pays for.
const DEEP_SEARCH_TIME: Duration = Duration::from_millis(100);
/// Archives that take longer over a loan count as failed until it is made.
const LOAN_PATIENCE: Duration = Duration::from_secs(5);
/// After the archives have failed, they are left alone for this long.
const ARCHIVES_REST: Duration = Duration::from_secs(2);

pub(crate) struct Seeker {
    pub(crate) newest: Newest,
    archives: Arc<Archives>,
    runtime: Handle,
    /// Tells whether the loan that is under way was made, and when it was asked for.
    loan: Option<(mpsc::Receiver<bool>, Instant)>,
    refused_at: Option<Instant>,
}

impl Seeker {
    pub(crate) fn new(log: &Reader, archives: Arc<Archives>, runtime: Handle) -> Self {
        Self { newest: Newest::new(log), archives, runtime, loan: None, refused_at: None }
    }

    /// Searches for a moment, and tells whether all that is sought has been found. With an error it can get no further now.
    pub(crate) fn seek(&mut self, sought: Sought) -> Result<bool, ReadError> {
        let time = if matches!(sought, Sought::Kinds(..)) { DEEP_SEARCH_TIME } else { SEARCH_TIME };
        let (ends, mut is_first) = (Instant::now() + time, true);
        loop {
            let found = self.newest.search(sought, || std::mem::take(&mut is_first) || Instant::now() < ends);
            let Err(ReadError::Archived(want)) = found else { return found };
            match self.borrow(want, ends) {
                Some(true) => is_first = Instant::now() < ends,
                Some(false) => return found,
                None => return Ok(false),
            }
        }
    }

    /// Whether a loan was made, if that is known in time.
    fn borrow(&mut self, want: Want, ends: Instant) -> Option<bool> {
        if self.refused_at.is_some_and(|then| then.elapsed() < ARCHIVES_REST) {
            return Some(false);
        }
        let (loan, asked_at) = self.loan.get_or_insert_with(|| {
            let (archives, (reply, loan)) = (self.archives.clone(), mpsc::channel());
            self.runtime.spawn(async move { reply.send(archives.borrow_in_turn(want).await) });
            (loan, Instant::now())
        });
        let is_made = match loan.recv_timeout(ends.saturating_duration_since(Instant::now())) {
            Err(mpsc::RecvTimeoutError::Timeout) => {
                return (asked_at.elapsed() > LOAN_PATIENCE).then_some(false);
            }
            outcome => outcome == Ok(true),
        };
        self.loan = None;
        self.refused_at = (!is_made).then(Instant::now);
        Some(is_made)
    }
}
