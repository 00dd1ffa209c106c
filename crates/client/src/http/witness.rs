//! A client as a witness to what a valley has saved.
//!
//! Nodes that were all put back to an earlier state cannot tell each other so. A node that has seen no new seal since its start
//! therefore names its newest in every answer, and a client that has verified a later one shows it. After an honest restart
//! there is seldom any, so this costs a valley in trouble nothing.

use std::time::Duration;

use hyper::HeaderMap;
use tidewatch_proof::{NodeId, Round, epoch_of};
use tokio::time::{Instant, timeout};

use super::{Http, Place, READ_TIME_MAX, lock};
use crate::api::{RosterStatus, SEALED_HEADER, path};

/// A node is shown a seal no more often, whatever it claims.
const PAUSE: Duration = Duration::from_millis(500);

impl Http {
    /// Shows the node that has sent these headers the newest seal of its epoch, if it lacks that.
    pub(super) fn bear_witness(&self, place: &Place, headers: &HeaderMap) -> Option<()> {
        let known: Round = headers.get(SEALED_HEADER)?.to_str().ok()?.parse().ok()?;
        let tracker = self.tracker.as_ref()?;
        let is_news = |round| round > known && epoch_of(round) == epoch_of(known);
        let closing =
            tracker.seals.roster().transition(epoch_of(known)).map(|it| it.closing.mark.seal.clone());
        let seal = closing.or_else(|| tracker.seals.newest()).filter(|seal| is_news(seal.head.round))?;
        let mut shown = lock(&tracker.shown_at);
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
}
