//! Keeping a running client's roster up to date, at no cost while it stays the same.
//!
//! Every answer names its node's epoch. A node that names a later one is asked for the transitions, and nobody else is. So
//! a liar can waste only what it sends itself, and can hold up only its own answers.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tidewatch_proof::NodeId;
use tokio::time::{Instant, timeout};

use crate::http::Witness;
use crate::{Http, SealCache};

/// How long an answer waits for the roster that it may need.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// How long one node has to itself, before another is asked for the same.
const TURN: Duration = Duration::from_millis(500);
/// The downloads at once. More would choke a thin link.
const DOWNLOADS_MAX: usize = 4;
/// The longest that a download may take. The largest change takes half as long on 20 kbit/s.
const DOWNLOAD_TIME_MAX: Duration = Duration::from_secs(1800);
/// A further download begins after this long whatever the others do, since liars may drip.
const DRIP_TIME_MAX: Duration = Duration::from_secs(5);
/// A node whose claim came to nothing is not believed for this long.
const REST: Duration = Duration::from_secs(30);

pub(crate) struct Tracker {
    pub(crate) seals: Arc<SealCache>,
    turn: tokio::sync::Mutex<()>,
    /// By each node's URL.
    attempts: Mutex<HashMap<String, Attempt>>,
    pub(crate) witness: Witness,
}

#[derive(Clone, Copy)]
enum Attempt {
    Began(Instant),
    Failed(Instant),
}

impl Tracker {
    pub(crate) fn new(seals: Arc<SealCache>) -> Self {
        Self {
            seals,
            turn: tokio::sync::Mutex::default(),
            attempts: Mutex::default(),
            witness: Witness::default(),
        }
    }

    /// Takes the word of the node at `url` that this epoch has begun. `source` reaches that node alone.
    pub(crate) async fn catch_up(self: &Arc<Self>, url: String, source: Http, epoch: u32) {
        if self.begin(url, source, epoch) {
            let mut rosters = self.seals.rosters();
            // The answer is judged by whichever roster there is by then.
            _ = timeout(WAIT_MAX, rosters.wait_for(|roster| roster.params().epoch >= epoch)).await;
        }
    }

    /// Returns whether a download from that node is under way. It has its own task, since requests are often cancelled.
    fn begin(self: &Arc<Self>, url: String, source: Http, epoch: u32) -> bool {
        let mut attempts = self.attempts.lock().unwrap_or_else(PoisonError::into_inner);
        attempts.retain(|_, attempt| !matches!(attempt, Attempt::Failed(at) if at.elapsed() >= REST));
        if let Some(attempt) = attempts.get(&url) {
            return matches!(attempt, Attempt::Began(_));
        }
        let is_young =
            |attempt: &&Attempt| matches!(attempt, Attempt::Began(at) if at.elapsed() < DRIP_TIME_MAX);
        if attempts.values().filter(is_young).count() < DOWNLOADS_MAX {
            attempts.insert(url.clone(), Attempt::Began(Instant::now()));
            let tracker = self.clone();
            tokio::spawn(async move {
                let outcome = timeout(DOWNLOAD_TIME_MAX, tracker.download(&source, epoch)).await;
                let mut attempts = tracker.attempts.lock().unwrap_or_else(PoisonError::into_inner);
                match outcome {
                    Ok(Some(())) => attempts.remove(&url),
                    _ => attempts.insert(url, Attempt::Failed(Instant::now())),
                }
            });
        }
        true
    }

    async fn download(&self, source: &Http, epoch: u32) -> Option<()> {
        let _turn = timeout(TURN, self.turn.lock()).await;
        loop {
            let roster = self.seals.roster();
            if roster.params().epoch >= epoch {
                return Some(());
            }
            let transition = source.transition(NodeId(0), roster.params().epoch).await.ok()?;
            let seals = self.seals.clone();
            let follow = move || roster.follow(&transition).map(|next| seals.advance(Arc::new(next)));
            tokio::task::spawn_blocking(follow).await.ok()?.ok()?;
        }
    }
}
