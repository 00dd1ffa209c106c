//! Marks, and what they prove: when an entry was logged, and what a sensor's entries have come to.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use tidewatch_client::api::{BINARY, Problem, path};
use tidewatch_proof::{Receipt, SensorId, StateProof, TimeProof};

use super::read::Otherwise;
use crate::failure::{Answer, Failure, NoQuery};
use crate::floors;
use crate::service::Api;
use crate::service::recency::Recency;

/// The receipt of the newest mark
#[utoipa::path(get, path = path::NEWEST_MARK, tag = "read", responses(
    (status = 200, description = "The last entry under the newest seal", body = Receipt),
    (status = 404, description = "The log has no mark yet", body = Problem), Otherwise,
))]
pub(super) async fn newest_mark(
    State(api): State<Arc<Api>>,
    _: NoQuery,
    recency: Recency,
) -> Answer<Receipt> {
    api.end(recency).await?;
    api.read(|log| log.sealed_states().map(|(mark, _)| Json(mark))).await
}

/// The proof of when the entry at an index was logged
#[utoipa::path(get, path = path::TIME, tag = "read", params(("index" = u64, Path)), responses(
    (status = 200, description = "The receipts of the entry and of its marks, under the newest seal", body = TimeProof),
    (status = 404, description = "The log is not that long yet, or has no mark", body = Problem), Otherwise,
))]
pub(super) async fn time_proof(
    State(api): State<Arc<Api>>,
    index: Result<Path<u64>, PathRejection>,
    _: NoQuery,
    recency: Recency,
) -> Answer<TimeProof> {
    let Path(index) = index?;
    api.reach(index.saturating_add(1), recency).await?;
    api.read(move |log| log.time_proof(index)).await.map(Json)
}

/// A sensor's state, with its proof
#[utoipa::path(get, path = path::STATE, tag = "read", params(("sensor" = u32, Path)), responses(
    (status = 200, description = "Its state under the newest seal: all zeros if it has logged nothing", body = StateProof),
    (status = 404, description = "The roster has no such sensor, or the log has no mark yet", body = Problem), Otherwise,
))]
pub(super) async fn state_proof(
    State(api): State<Arc<Api>>,
    sensor: Result<Path<SensorId>, PathRejection>,
    _: NoQuery,
    recency: Recency,
) -> Answer<StateProof> {
    let sensor = api.known(sensor?.0, recency).await?;
    api.end(recency).await?;
    api.read(move |log| log.state_proof(sensor)).await.map(Json)
}

/// The snapshot at which the node's own log begins
///
/// A new archive can begin there, whatever is lost before it.
#[utoipa::path(get, path = path::FLOOR, tag = "read", responses(
    (status = 200, description = "The snapshot, as an archive's segment has it", content_type = "application/octet-stream"),
    (status = 404, description = "The node has dropped nothing, or has not kept that snapshot", body = Problem), Otherwise,
))]
pub(super) async fn floor(State(api): State<Arc<Api>>, _: NoQuery) -> Result<Response, Failure> {
    let bytes = api.on_disk(|api| Ok(floors::read(&api.data, api.log.floor()))).await?;
    let lacking = || Failure::lasting(StatusCode::NOT_FOUND, "this node has no snapshot at its floor");
    Ok(([(CONTENT_TYPE, BINARY)], bytes.ok_or_else(lacking)?).into_response())
}
