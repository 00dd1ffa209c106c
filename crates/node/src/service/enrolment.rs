//! Refusals that rest on the roster: no such sensor, no such key, and no such change.
//!
//! A node that is behind may have missed the change that enrolled the sensor or gave it that key. So such a refusal is
//! lasting only once a quorum has said that the epoch is still open. That takes no round, or forgeries would end every rest.

use std::time::Duration;

use axum::http::StatusCode;
use tidewatch_client::api::Reason;
use tidewatch_proof::{Roster, SensorId};
use tokio::time::sleep;

use super::Api;
use super::recency::Recency;
use crate::failure::Failure;

/// Time for a few round trips by satellite, and for a node that is short of processor time.
const POLL_TIME_MAX: Duration = Duration::from_secs(3);

pub(crate) fn rests_on_roster(reason: Reason) -> bool {
    matches!(reason, Reason::UnknownSensor | Reason::BadSignature)
}

impl Api {
    /// The epoch of the roster by which the node judges now.
    pub(crate) fn epoch(&self) -> u32 {
        self.bridge.place.borrow().standing.roster.params().epoch
    }

    /// Whether a quorum shows in time that this epoch's roster was still in force at the call.
    pub(crate) async fn is_in_force(&self, epoch: u32) -> bool {
        let mut places = self.bridge.place.subscribe();
        tokio::select! {
            biased;
            _ = places.wait_for(|it| it.standing.roster.params().epoch != epoch || !self.bridge.is_serving()) => false,
            () = self.bridge.poll_roster(epoch, self.clock.now()) => true,
            () = sleep(POLL_TIME_MAX) => false,
        }
    }

    /// What `find` finds in the roster, or `None` if the client may be told that there is no such thing.
    pub(crate) async fn find_in_roster<T>(
        &self,
        recency: Recency,
        find: impl Fn(&Roster) -> Option<T>,
    ) -> Result<Option<T>, Failure> {
        let epoch = self.epoch();
        if let Some(found) = find(&self.roster()) {
            return Ok(Some(found));
        }
        let may_deny = recency == Recency::Any || self.is_in_force(epoch).await;
        if let Some(found) = find(&self.roster()) {
            return Ok(Some(found));
        }
        self.seal()?;
        if may_deny { Ok(None) } else { Err(Failure::old_log()) }
    }

    /// The sensor, if the roster has it.
    pub(crate) async fn known(&self, sensor: SensorId, recency: Recency) -> Result<SensorId, Failure> {
        let found = self.find_in_roster(recency, |roster| roster.sensor(sensor).map(|_| sensor)).await?;
        found.ok_or_else(|| match recency {
            Recency::Current => Failure::lasting(StatusCode::NOT_FOUND, "the roster has no such sensor"),
            Recency::Any => Failure::passing(
                StatusCode::NOT_FOUND,
                "the roster has no such sensor, as far as this node knows",
            ),
        })
    }
}
