//! Documents that went to the broker amid a backlog of entries, and so go again.
//!
//! A broker acknowledges a message even if it drops it for a subscriber whose queue is full, as Mosquitto does past 1,000
//! messages. A siren that also subscribes to the entries can lose an alert that way, and nothing tells the follower.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::refused::{Outlet, Subject};
use crate::cap::Message;

/// A slow subscriber is taken to need this long for an entry, and its queue to be full with so much work.
const ENTRY_TIME: Duration = Duration::from_millis(10);
const QUEUE_TIME: Duration = Duration::from_secs(10);
/// The ages at which a document goes again though the backlog lasts. After the last it is given up.
const REPEAT_AT: [Duration; 3] =
    [Duration::from_secs(60), Duration::from_secs(240), Duration::from_secs(960)];

#[derive(Default)]
pub(super) struct Repeats {
    /// When such a subscriber's queue will be empty.
    empty_at: Mutex<Option<Instant>>,
    /// Each subject's newest document, with when it first went and how often it has gone again.
    doubted: Mutex<BTreeMap<Subject, (Message, Instant, usize)>>,
}

impl Repeats {
    /// Takes word that so many entries are being published.
    pub(super) async fn note_entries(&self, count: usize) {
        let queued = (self.queued().await + ENTRY_TIME * count as u32).min(QUEUE_TIME);
        *self.empty_at.lock().await = Some(Instant::now() + queued);
    }

    /// To be called before a newer document is published, so that no older one comes after it.
    pub(super) async fn forget(&self, subject: &Subject) {
        self.doubted.lock().await.remove(subject);
    }

    /// Takes a document that the broker has just acknowledged.
    pub(super) async fn note_document(&self, subject: Subject, message: &Message) {
        if self.queued().await > QUEUE_TIME / 2 {
            self.doubted.lock().await.insert(subject, (message.clone(), Instant::now(), 0));
        }
    }

    /// Sends them again, for ever.
    pub(super) async fn run(&self, to: &impl Outlet) {
        loop {
            sleep(QUEUE_TIME / 10).await;
            let (is_calm, mut doubted) = (self.queued().await < QUEUE_TIME / 10, self.doubted.lock().await);
            for ((rule, _), (message, since, repeats)) in doubted.iter_mut() {
                if is_calm || since.elapsed() >= REPEAT_AT[*repeats] {
                    to.deliver(rule, message).await.ok();
                    *repeats += 1;
                }
            }
            doubted.retain(|_, (.., repeats)| !is_calm && *repeats < REPEAT_AT.len());
        }
    }

    async fn queued(&self) -> Duration {
        self.empty_at.lock().await.map(|at| at.saturating_duration_since(Instant::now())).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;
    use crate::follow::FollowError;

    /// It notes the second of each document.
    struct Broker(Instant, Mutex<Vec<u64>>);

    impl Outlet for Broker {
        const WAIT_MAX: Duration = Duration::ZERO;

        async fn deliver(&self, _: &str, _: &Message) -> Result<(), FollowError> {
            self.1.lock().await.push(self.0.elapsed().as_secs());
            Ok(())
        }
    }

    /// When a document goes again, if 1,000 entries a second went before it and go on for so long.
    async fn repeats_of(backlog_s: u64, is_replaced: bool) -> Vec<u64> {
        let (repeats, broker) = (Repeats::default(), Broker(Instant::now(), Mutex::default()));
        let message = Message { identifier: String::new(), summary: String::new(), xml: String::new() };
        repeats.note_entries(if backlog_s > 0 { 1_000 } else { 100 }).await;
        repeats.note_document(Subject::default(), &message).await;
        if is_replaced {
            repeats.forget(&Subject::default()).await;
        }
        let backlog = async {
            for _ in 0..backlog_s {
                repeats.note_entries(1_000).await;
                sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::join!(backlog, timeout(Duration::from_secs(7_200), repeats.run(&broker))).1.unwrap_err();
        broker.1.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_newest_document_from_amid_a_backlog_goes_again_and_only_a_few_times() {
        assert_eq!(repeats_of(0, false).await, [0; 0]);
        assert_eq!(repeats_of(1, true).await, [0; 0]);
        assert_eq!(repeats_of(1, false).await, [10]);
        assert_eq!(repeats_of(101, false).await, [60, 110]);
        assert_eq!(repeats_of(7_000, false).await, [60, 240, 960]);
    }
}
