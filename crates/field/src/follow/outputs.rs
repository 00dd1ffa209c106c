//! Where alerts, entries and the view go. Each is sent by a task of its own, so none waits for another.

use std::io::Write;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tidewatch_client::{ReadError, Reader};
use tidewatch_proof::{Entry, NodeId};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};

use super::publisher::Publisher;
use super::{BEAT, FollowError, Notice, Notify, bookmark};
use crate::cap;
use crate::export::{Format, Logged};
use crate::rules::{Alert, Rules};

const RETRY_AFTER: Duration = Duration::from_millis(250);
const RECEIPTS_AT_ONCE: usize = 16;
/// The most entries that are at the broker unacknowledged, and so ahead of an alert on the connection.
const ENTRIES_AT_ONCE: usize = 256;

/// Entries, and the index of the first.
pub(super) type Batch = (u64, Vec<Entry>);

pub(super) struct Outputs {
    pub(super) reader: Reader,
    pub(super) rules: Option<Rules>,
    pub(super) folder: Option<PathBuf>,
    pub(super) publisher: Option<Publisher>,
    pub(super) notify: Notify,
    /// When a failed read was last reported. Many may fail at once, and one notice a beat is enough.
    pub(super) complained: Mutex<Option<Instant>>,
}

/// The task that writes and publishes entries, however far it falls behind.
pub(super) struct Exporter {
    pub(super) stream: Option<(Format, Box<dyn Write + Send>)>,
    /// Batches that the follower had room to hand over. The others are read again from a node.
    pub(super) batches: mpsc::Receiver<Batch>,
    /// How far the follower has read.
    pub(super) read: watch::Receiver<u64>,
    /// The first index that has not gone out.
    pub(super) exported: watch::Sender<u64>,
}

impl Outputs {
    /// Returns once the alert is out everywhere. It never goes out without its receipts, which are asked
    /// of `source` first: the node that the log is being read from is alive, and has them.
    pub(super) async fn send_alert(&self, alert: &Alert, source: NodeId) -> Result<(), FollowError> {
        let rules = self.rules.as_ref().expect("only rules raise alerts");
        let reader = self.reader.asking_first(source);
        let receipts = self.retry(|| {
            let receipts = stream::iter(alert.evidence.clone()).map(|index| reader.receipt(index));
            receipts.buffered(RECEIPTS_AT_ONCE).try_collect::<Vec<_>>()
        });
        let message = cap::message(self.reader.roster(), rules, alert, &receipts.await);
        if let Some(folder) = &self.folder {
            let (path, xml) = (folder.join(format!("{}.xml", message.identifier)), message.xml.clone());
            blocking(move || bookmark::replace(&path, xml.as_bytes())).await?;
        }
        (self.notify)(Notice::Alert(message.clone()));
        let Some(publisher) = &self.publisher else { return Ok(()) };
        publisher.publish(&[(format!("alerts/{}", rules.rules[alert.rule].name), message.xml)], false).await
    }

    /// Publishes the view each time that it is set: `None` if it is fresh, or else why it is stale.
    pub(super) async fn send_views(
        &self,
        mut view: watch::Receiver<Option<String>>,
    ) -> Result<(), FollowError> {
        while view.changed().await.is_ok() {
            let json = match &*view.borrow_and_update() {
                None => json!({ "view": "fresh" }),
                Some(why) => json!({ "view": "stale", "why": why }),
            };
            if let Some(publisher) = &self.publisher {
                publisher.publish(&[("view".into(), json.to_string())], true).await?;
            }
        }
        Ok(())
    }

    async fn retry<T, F: Future<Output = Result<T, ReadError>>>(&self, ask: impl Fn() -> F) -> T {
        loop {
            match ask().await {
                Ok(answer) => return answer,
                Err(error) => self.complain(error),
            }
            sleep(RETRY_AFTER).await;
        }
    }

    fn complain(&self, error: ReadError) {
        let mut complained = self.complained.lock().unwrap_or_else(PoisonError::into_inner);
        if complained.is_none_or(|at| at.elapsed() >= BEAT) {
            *complained = Some(Instant::now());
            (self.notify)(Notice::Retrying(error));
        }
    }
}

impl Exporter {
    pub(super) async fn run(mut self, outputs: &Outputs) -> Result<(), FollowError> {
        loop {
            let is_ahead = |read: &u64| *read > *self.exported.borrow();
            let Ok(read) = self.read.wait_for(is_ahead).await.map(|read| *read) else {
                return Ok(());
            };
            let handed = self.batches.try_recv().ok();
            let missing_until = handed.as_ref().map_or(read, |(from, _)| *from);
            while self.next() < missing_until {
                let from = self.next();
                let entries = outputs.retry(|| outputs.reader.entries(from..missing_until)).await;
                self.send(outputs, (from, entries)).await?;
            }
            if let Some(batch) = handed {
                self.send(outputs, batch).await?;
            }
        }
    }

    fn next(&self) -> u64 {
        *self.exported.borrow()
    }

    async fn send(&mut self, outputs: &Outputs, (from, entries): Batch) -> Result<(), FollowError> {
        let roster = outputs.reader.roster();
        let logged: Vec<_> =
            (from..).zip(&entries).map(|(index, entry)| Logged { roster, index, entry }).collect();
        if let Some((format, mut out)) = self.stream.take() {
            let mut bytes = Vec::new();
            logged.iter().try_for_each(|logged| format.write(&mut bytes, *logged))?;
            let write = move || out.write_all(&bytes).and_then(|()| out.flush()).map(|()| out);
            self.stream = Some((format, blocking(write).await?));
        }
        if let Some(publisher) = &outputs.publisher {
            for some in logged.chunks(ENTRIES_AT_ONCE) {
                let message = |logged: &Logged| (format!("log/{}", logged.entry.sensor()), logged.json());
                publisher.publish(&some.iter().map(message).collect::<Vec<_>>(), false).await?;
            }
        }
        self.exported.send_replace(from + entries.len() as u64);
        Ok(())
    }
}

/// Runs work that may wait for a disk or a pipe on a thread of its own.
pub(super) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("writing does not panic")
}
