//! The request that shows a node a seal.

use crate::failure::{Answer, Failure, NoQuery};
use crate::http::submit::read_body;
use crate::service::Api;
use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use std::sync::Arc;
use tidewatch_client::api::{BODY_BYTES_MAX, Problem, RosterStatus, path};
use tidewatch_proof::{Roster, Seal};
use tidewatch_protocol::Input;

/// Show the node a seal
///
/// A node that has just started names the round of its newest seal in the header `Tidewatch-Sealed`. Show it any later one.
/// Nodes that have lost their journals, or were put back, then cannot go on without those entries. Any other seal is ignored.
#[utoipa::path(post, path = path::SEALS, tag = "roster", request_body = Seal, responses(
    (status = 200, description = "Where it stands now", body = RosterStatus),
    (status = 400, description = "The request is malformed", body = Problem),
    (status = 408, description = "The body came too slowly", body = Problem),
    (status = 413, description = "The body is too large", body = Problem),
    (status = 422, description = "The seal does not verify", body = Problem),
    (status = 503, description = "The node is too busy", body = Problem),
))]
pub(super) async fn show_seal(State(api): State<Arc<Api>>, _: NoQuery, body: Body) -> Answer<RosterStatus> {
    let bytes = read_body(body, BODY_BYTES_MAX, api.limits.idle() * 3 / 4).await?;
    if !api.is_news(
        &serde_json::from_slice(&bytes).map_err(|why| Failure::lasting(StatusCode::BAD_REQUEST, why))?,
    ) {
        return Ok(Json(api.roster_status()));
    }
    let check = |roster: &Roster, seal: Seal| seal.verify(roster).map(|()| Box::new(seal));
    let seal = api.checked(bytes.into(), BODY_BYTES_MAX, check).await?;
    api.hand_over(Input::Seal(seal), |_| true).await
}
