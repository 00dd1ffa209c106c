//! Updates for light followers. The node keeps nothing of a follower between two requests.

pub mod answers;

use std::sync::Arc;

use axum::http::StatusCode;
use tidewatch_client::api::{Nonce, Side, UpdateQuery, Updated};
use tidewatch_proof::{Point, Update};
use tidewatch_store::{Anchor, Reader};
use tokio::time::timeout;

use super::Api;
use crate::failure::Failure;

/// An update is made on the HTTP thread if it is no more [work](answers::work) than this.
const QUICK_WORK_MAX: u64 = 1 << 16;

impl Api {
    pub(crate) async fn update(self: &Arc<Self>, query: UpdateQuery) -> Result<Updated, Failure> {
        if !query.has_sensors_up_to(Update::SENSORS_MAX) {
            return Err(Failure::lasting(
                StatusCode::BAD_REQUEST,
                "`sensors` takes 1 to 256 rising ids below 2^20",
            ));
        }
        self.seal()?;
        let proof = match query.nonce {
            Some(Nonce(nonce)) => Some(self.prove(nonce).await?),
            None if query.wait && !self.await_news(&query).await => return Ok(Updated::Nothing),
            None => None,
        };
        let own = query.clone();
        let level = move |log: &Reader| answers::level(log, &own, proof.as_ref());
        let is_quick = answers::work(&self.log, &query) <= QUICK_WORK_MAX;
        if let Some(answer) = if is_quick { self.read(level).await? } else { self.read_old(level).await? } {
            return Ok(answer);
        }
        match self.archived_anchor(&query).await? {
            None if query.from >= Some(self.log.floor()) => {
                Ok(self.paced(move |api| answers::step(&api.log, &query, None)).await??)
            }
            anchor => self.read_old(move |log| answers::step(log, &query, anchor.clone())).await,
        }
    }

    /// The states that an archive has for this follower, if the folder has none as near.
    async fn archived_anchor(self: &Arc<Self>, query: &UpdateQuery) -> Result<Option<Anchor>, Failure> {
        let (index, side) = match (query.from, query.start, self.log.floor()) {
            (Some(from @ 1..), _, floor) if from < floor => (from, Side::After),
            (None, Some(start @ 1..), 1..)
                if self.paced(move |api| api.log.anchor_before(start).is_none()).await? =>
            {
                (start, Side::Before)
            }
            _ => return Ok(None),
        };
        self.archives.states(Point::Index(index - 1), side).await
    }

    /// Whether one of the sensors has an entry for the follower, now or before its connection would look idle.
    async fn await_news(&self, query: &UpdateQuery) -> bool {
        let mut seals = self.bridge.sealed_round.subscribe();
        let news = async { while !answers::has_news(&self.log, query) && seals.changed().await.is_ok() {} };
        timeout(UpdateQuery::WAIT_MAX.min(self.limits.idle() / 3), news).await.is_ok()
    }
}
