//! Refusals that rest on the roster: no such sensor, and no such key.
//!
//! A node that is behind may have missed the change that enrolled the sensor or gave it that key. So such a refusal tells
//! where the log ends, and is lasting only once the log [is shown to be current](super::recency).

use axum::http::StatusCode;
use tidewatch_client::api::Reason;
use tidewatch_proof::{SensorId, epoch_of};

use super::Api;
use super::failure::Failure;
use super::recency::Recency;

pub(super) fn rests_on_roster(reason: Reason) -> bool {
    matches!(reason, Reason::UnknownSensor | Reason::BadSignature)
}

impl Api {
    /// The epoch of the roster by which the node judges now.
    pub(super) fn epoch(&self) -> u32 {
        self.bridge.place.borrow().standing.roster.params().epoch
    }

    /// Whether a new round shows that this epoch's roster was still in force at the call.
    pub(super) async fn is_in_force(&self, epoch: u32) -> bool {
        if self.end(Recency::Current).await.is_err() {
            return false;
        }
        // The node takes up a roster only once its closing mark is durable.
        let logged =
            self.log.newest_mark().map(|(_, mark)| epoch_of(mark.round) + u32::from(mark.is_closing));
        self.epoch() == epoch && logged <= Some(epoch)
    }

    /// The sensor, if the roster has it.
    pub(super) async fn known(&self, sensor: SensorId, recency: Recency) -> Result<SensorId, Failure> {
        let (epoch, is_known) = (self.epoch(), || self.roster().sensor(sensor).is_some());
        let is_sure = !is_known() && recency == Recency::Current && self.is_in_force(epoch).await;
        if is_known() {
            return Ok(sensor);
        }
        self.seal()?;
        Err(match recency {
            Recency::Current if is_sure => {
                Failure::lasting(StatusCode::NOT_FOUND, "the roster has no such sensor")
            }
            Recency::Current => Failure::old_log(),
            Recency::Any => Failure::passing(
                StatusCode::NOT_FOUND,
                "the roster has no such sensor, as far as this node knows",
            ),
        })
    }
}
