//! Marks, and what they prove: when an entry was logged, and what a sensor's entries have come to.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use tidewatch_client::api::{Problem, path};
use tidewatch_proof::{Receipt, SensorId, StateProof, TimeProof};

use super::read::Otherwise;
use crate::failure::{Answer, NoQuery};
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
