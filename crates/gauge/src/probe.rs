//! Asking whether the log holds a reading, by handing it in again. That needs no right to read, at a node of any release.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewatch_client::{Reader, Refused};
use tidewatch_proof::{Payload, Reading, SensorSecret};
use tokio::time::timeout;

use crate::blocking;
use crate::spool::Spool;

const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Probe {
    pub(crate) reader: Reader,
    pub(crate) secret: Arc<SensorSecret>,
    pub(crate) spool: Arc<Mutex<Spool>>,
}

impl Probe {
    /// The last of the spool's own readings under these numbers.
    pub(crate) async fn last_given(&self, numbers: Range<u64>) -> Option<Reading> {
        let spool = self.spool.clone();
        blocking(move || spool.lock().last_given(numbers)).await
    }

    /// `None` if no receipt shows what has its number.
    pub(crate) async fn is_logged(&self, reading: Reading) -> Option<bool> {
        let entry =
            self.secret.sign(&self.reader.roster().params().network, &Payload::Reading(reading)).ok()?;
        let client = self.reader.client();
        let outcome = async { self.reader.confirm(&entry, client.submit(entry.clone()).await).await };
        match timeout(PATIENCE, outcome).await.ok()? {
            Ok(_) => Some(true),
            Err(Refused::NumberTaken(_)) => Some(false),
            Err(_) => None,
        }
    }

    /// The first of the spool's readings up to number `last` that the log lacks, if any. A restore loses only a log's end.
    pub(crate) async fn first_lost(&self, last: u64) -> Result<Option<u64>, Unanswered> {
        let (mut open, mut end, mut lost) = (1..last + 1, last + 1, None);
        while !open.is_empty() {
            match self.last_given(open.start..end).await {
                Some(it) if !self.is_logged(it.clone()).await.ok_or(Unanswered)? => {
                    (open.end, lost) = (it.number, Some(it.number))
                }
                _ => open.start = end,
            }
            end = open.start.midpoint(open.end) + 1;
        }
        Ok(lost)
    }
}

pub(crate) struct Unanswered;
