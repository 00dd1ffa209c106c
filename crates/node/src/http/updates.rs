//! The request for a light follower's update.

use super::binary;
use super::read::Otherwise;
use crate::failure::Failure;
use crate::service::Api;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::response::Response;
use std::sync::Arc;
use tidewatch_client::api::{Problem, UpdateQuery, path};

/// Follow a few sensors, with proof that none of their entries is left out
///
/// `docs/formats.md` has the layout of the answer, and says how to verify it.
#[utoipa::path(get, path = path::UPDATES, tag = "read", params(UpdateQuery), responses(
    (status = 200, description = "An update, a nonce's proof alone, or nothing", content_type = "application/octet-stream"),
    (status = 404, description = "The roster has no such sensor, or that part of the log is not sealed here", body = Problem), Otherwise,
))]
pub(super) async fn updates(
    State(api): State<Arc<Api>>,
    query: Result<Query<UpdateQuery>, QueryRejection>,
) -> Result<Response, Failure> {
    Ok(binary(&api.update(query?.0).await?))
}
