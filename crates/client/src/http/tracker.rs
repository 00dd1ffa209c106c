//! Keeping a running client's roster up to date, at no cost while it stays the same.
//!
//! Every answer names its node's epoch and last restore. A node that names a later one is asked for the transitions, and nobody else is. So
//! a liar can waste only what it sends itself, and can hold up only its own answers.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tidewatch_proof::{NodeId, Roster, Transition};
use tokio::time::{Instant, sleep, timeout};

use super::witness::Witness;
use super::{Http, HttpError};
use crate::SealCache;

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
/// The first pause before a node that denies a transition is asked again, and how often it is. The pauses double, to 3 s in all.
const DENIAL_PAUSE: Duration = Duration::from_millis(25);
const DENIALS_MAX: u32 = 7;

pub(super) struct Tracker {
    pub(super) seals: Arc<SealCache>,
    turn: tokio::sync::Mutex<()>,
    /// By each node's URL.
    attempts: Mutex<HashMap<String, Attempt>>,
    pub(super) witness: Witness,
}

/// The roster that an answer names. A line of a stream names only the epoch.
#[derive(Clone, Copy)]
pub(super) struct Named {
    pub(super) epoch: u32,
    pub(super) restored_at: Option<u32>,
}

impl Named {
    pub(super) fn is_after(self, roster: &Roster) -> bool {
        let own = roster.params();
        (self.restored_at.unwrap_or(own.restored_at), self.epoch) > (own.restored_at, own.epoch)
    }
}

#[derive(Clone, Copy)]
enum Attempt {
    Began(Instant),
    Failed(Instant),
}

impl Tracker {
    pub(super) fn new(seals: Arc<SealCache>) -> Self {
        Self {
            seals,
            turn: tokio::sync::Mutex::default(),
            attempts: Mutex::default(),
            witness: Witness::default(),
        }
    }

    /// Takes the word of the node at `url` that this roster is in force. `source` reaches that node alone.
    pub(super) async fn catch_up(self: &Arc<Self>, url: String, source: Http, named: Named) {
        if self.begin(url, source, named) {
            let mut rosters = self.seals.rosters();
            // The answer is judged by whichever roster there is by then.
            _ = timeout(WAIT_MAX, rosters.wait_for(|roster| !named.is_after(roster))).await;
        }
    }

    /// Returns whether a download from that node is under way. It has its own task, since requests are often cancelled.
    fn begin(self: &Arc<Self>, url: String, source: Http, named: Named) -> bool {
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
                let outcome = timeout(DOWNLOAD_TIME_MAX, tracker.download(&source, named)).await;
                let mut attempts = tracker.attempts.lock().unwrap_or_else(PoisonError::into_inner);
                match outcome {
                    Ok(Some(())) => attempts.remove(&url),
                    _ => attempts.insert(url, Attempt::Failed(Instant::now())),
                }
            });
        }
        true
    }

    async fn download(&self, source: &Http, named: Named) -> Option<()> {
        let _turn = timeout(TURN, self.turn.lock()).await;
        loop {
            let roster = self.seals.roster();
            if !named.is_after(&roster) {
                return Some(());
            }
            let (next, seals) = (source.shown_by(NodeId(0), &roster, named.epoch).await?, self.seals.clone());
            tokio::task::spawn_blocking(move || seals.advance(Arc::new(next))).await.ok()?;
        }
    }
}

impl Http {
    /// The first roster that [outranks](Roster::outranks) this one, among those that a node proves up to the epoch which it names.
    /// That is the next, unless a restore has undone some of this one's changes.
    pub(crate) async fn shown_by(&self, node: NodeId, roster: &Roster, epoch: u32) -> Option<Roster> {
        let follow = async |roster: Roster| {
            let transition = self.due_transition(node, roster.params().epoch).await.ok()?;
            tokio::task::spawn_blocking(move || roster.follow(&transition).ok()).await.ok()
        };
        if epoch > roster.params().epoch
            && let Some(next) = follow(roster.clone()).await?
        {
            return Some(next);
        }
        let mut other = roster.first();
        while other.params().epoch < epoch && !other.outranks(roster) {
            other = follow(other).await??;
        }
        other.outranks(roster).then_some(other)
    }

    /// A correct node shows an epoch's closing mark a moment before it has stored the next roster, and denies that until then.
    async fn due_transition(&self, node: NodeId, epoch: u32) -> Result<Transition, HttpError> {
        for denials in 0..DENIALS_MAX {
            match self.transition(node, epoch).await {
                Err(HttpError::Status { status: 404, .. }) => sleep(DENIAL_PAUSE * (1 << denials)).await,
                answer => return answer,
            }
        }
        self.transition(node, epoch).await
    }
}
