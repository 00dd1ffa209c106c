//! Updates for light followers. No answer depends on an earlier request.

pub mod answers;

use std::sync::Arc;

use axum::http::StatusCode;
use tidewatch_client::api::{Nonce, Side, UpdateQuery, Updated};
use tidewatch_proof::{Point, Update};
use tidewatch_store::{Anchor, Reader};
use tokio::time::timeout;

use super::Api;
use crate::failure::Failure;
use crate::floors;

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
        if let Some(from) = query.from.filter(|from| (1..self.log.floor()).contains(from))
            && let Some(leg) = self.archives.leg(&query.sensors, from).await?
        {
            return self.read_old(move |log| answers::along(log, &query, &leg)).await;
        }
        match self.early_opening(&query).await? {
            None if query.from >= Some(self.log.floor()) => {
                Ok(self.paced(move |api| answers::step(&api.log, &query, None)).await??)
            }
            anchor => self.read_old(move |log| answers::step(log, &query, anchor.clone())).await,
        }
    }

    /// The states for this follower's start, if the log has kept none before that: those after the floor, or an archive's.
    async fn early_opening(self: &Arc<Self>, query: &UpdateQuery) -> Result<Option<Anchor>, Failure> {
        match (query.from, query.start, self.log.floor()) {
            (None, Some(start @ 1..), 1..)
                if self.paced(move |api| api.log.anchor_before(start).is_none()).await? =>
            {
                match self.paced(move |api| floors::first_anchor(&api.data, &api.log, start)).await? {
                    None => self.archives.states(Point::Index(start - 1), Side::Before).await,
                    own => Ok(own),
                }
            }
            _ => Ok(None),
        }
    }

    /// Whether one of the sensors has an entry for the follower, now or before its connection would look idle.
    async fn await_news(&self, query: &UpdateQuery) -> bool {
        let mut seals = self.bridge.sealed_round.subscribe();
        let news = async { while !answers::has_news(&self.log, query) && seals.changed().await.is_ok() {} };
        timeout(UpdateQuery::WAIT_MAX.min(self.limits.idle() / 3), news).await.is_ok()
    }
}
