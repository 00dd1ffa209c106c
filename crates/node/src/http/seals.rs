//! Seals that only somebody outside the valley still has.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use tidewatch_client::api::{BODY_BYTES_MAX, Problem, RosterStatus, path};
use tidewatch_proof::{Roster, Seal};
use tidewatch_protocol::Input;

use super::Api;
use super::failure::{Answer, NoQuery};

/// Show the node a seal
///
/// An archive does so if it holds more than any node. A valley that has lost journals then cannot go on without those
/// entries. Any other has no need of the seal, and ignores it.
#[utoipa::path(post, path = path::SEALS, tag = "roster", request_body = Seal, responses(
    (status = 200, description = "Where it stands now", body = RosterStatus),
    (status = 400, description = "The request is malformed", body = Problem),
    (status = 408, description = "The body came too slowly", body = Problem),
    (status = 413, description = "The body is too large", body = Problem),
    (status = 422, description = "The seal does not verify", body = Problem),
    (status = 503, description = "The node is too busy", body = Problem),
))]
pub(super) async fn show_seal(State(api): State<Arc<Api>>, _: NoQuery, body: Body) -> Answer<RosterStatus> {
    let check = |roster: &Roster, seal: Seal| seal.verify(roster).map(|()| Box::new(seal));
    let seal = api.checked(body, BODY_BYTES_MAX, check).await?;
    api.hand_over(Input::Seal(seal), |_| true).await
}
