//! A client as a witness to what a valley has saved.
//!
//! Nodes that were all put back to an earlier state cannot tell each other so. A node that has seen no new seal since its start
//! therefore names its newest in every answer, and a client that has verified a later one shows it. After an honest restart
//! there is seldom any, so this costs a valley in trouble nothing.
//!
//! Such nodes go on after 2 s. A follower may ask less often than that, and a node holds its requests until the next seal. So
//! it also keeps a *vigil*: while no new seal comes, it knocks at the nodes that it could not reach, until each has answered once.

use std::collections::{HashMap, VecDeque};
use std::sync::Mutex;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use hyper::HeaderMap;
use tidewatch_proof::{NodeId, Round, Seal, epoch_of};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::{Http, Place, READ_TIME_MAX, lock};
use crate::api::{RosterStatus, SEALED_HEADER, Submitted, path};
use crate::{Reader, Verifier};

/// A node is shown a seal no more often, whatever it claims.
const PAUSE: Duration = Duration::from_millis(500);
/// The time between two knocks, and how many may wait for an answer.
const KNOCK_PAUSE: Duration = Duration::from_millis(300);
const KNOCKS_MAX: usize = 10;

#[derive(Default)]
pub(super) struct Witness {
    /// When nodes were last shown a seal, by their URLs.
    shown_at: Mutex<HashMap<String, Instant>>,
    /// The nodes that could not be reached, in the order of the knocks. Each has the round of the newest seal at that time.
    absent: Mutex<VecDeque<(NodeId, Round)>>,
    absence: Notify,
}

impl Reader {
    /// Takes back a seal that an earlier run has kept, to show it to nodes that lack it. One that does not verify is passed over.
    pub fn recall_seal(&self, seal: &Seal) {
        // A gateway has one for each of its gauges, and need not check them all.
        if self.seals.newest().is_none_or(|newest| newest.head.round < seal.head.round) {
            self.seals.seal(seal);
        }
    }

    /// Shows its newest seal in time to nodes that come back from an outage without it. It never ends.
    ///
    /// A [`Follower`](crate::Follower) does so by itself, and so does a [`Client`](crate::Client) that has an entry to hand in.
    pub async fn keep_vigil(self) {
        let turns = stream::repeat(()).filter_map(|()| self.http.next_absent());
        let knock = async |node| _ = self.http.get_proof::<Submitted>(node, path::LAG).await;
        turns.for_each_concurrent(KNOCKS_MAX, knock).await;
    }
}

impl Http {
    /// Shows the node that has sent these headers the newest seal of its epoch, if it lacks that.
    pub(super) fn bear_witness(&self, place: &Place, headers: &HeaderMap) -> Option<()> {
        let known: Round = headers.get(SEALED_HEADER)?.to_str().ok()?.parse().ok()?;
        let tracker = self.tracker.as_ref()?;
        let is_news = |round| round > known && epoch_of(round) == epoch_of(known);
        let closing =
            tracker.seals.roster().transition(epoch_of(known)).map(|it| it.closing.mark.seal.clone());
        let seal = closing.or_else(|| tracker.seals.newest()).filter(|seal| is_news(seal.head.round))?;
        let mut shown = lock(&tracker.witness.shown_at);
        shown.retain(|_, at| at.elapsed() < PAUSE);
        if !shown.contains_key(&place.url) {
            shown.insert(place.url.clone(), Instant::now());
            let (node, body) = (self.only(place), serde_json::to_vec(&seal).ok()?.into());
            // It has its own task, since requests are often cancelled. If it fails, the node's next answer asks again.
            tokio::spawn(async move {
                _ = timeout(READ_TIME_MAX, node.post::<RosterStatus>(NodeId(0), path::SEALS, body)).await;
            });
        }
        Some(())
    }

    /// Notes whether a request has reached its node.
    pub(super) fn note_presence(&self, node: NodeId, is_present: bool) {
        let Some(tracker) = &self.tracker else { return };
        let mut absent = lock(&tracker.witness.absent);
        if is_present {
            absent.retain(|(other, _)| *other != node);
        } else if let Some(seal) = tracker.seals.newest() {
            match absent.iter_mut().find(|(other, _)| *other == node) {
                Some((_, round)) => *round = seal.head.round,
                None => absent.push_back((node, seal.head.round)),
            }
            tracker.witness.absence.notify_one();
        }
    }

    /// Waits for the next knock's turn. A knock that fails puts its node back in the line.
    async fn next_absent(&self) -> Option<NodeId> {
        sleep(KNOCK_PAUSE).await;
        let tracker = self.tracker.as_ref()?;
        let newest = tracker.seals.newest().map_or(0, |seal| seal.head.round);
        let next = std::iter::from_fn(|| lock(&tracker.witness.absent).pop_front()).find(|it| it.1 >= newest);
        if next.is_none() {
            tracker.witness.absence.notified().await;
        }
        next.map(|(node, _)| node)
    }
}
