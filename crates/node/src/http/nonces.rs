//! The request for a proof of freshness.

use crate::failure::{Failure, NoQuery};
use crate::http::{binary, wants_binary};
use crate::service::Api;
use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use std::sync::Arc;
use tidewatch_client::api::{Nonce, Problem, path};
use tidewatch_proof::FreshProof;

/// Have a nonce sealed, to learn how far the log has come
///
/// All that was saved before the nonce was drawn has a lower index than the mark in the answer. With
/// `Accept: application/octet-stream` the answer is in Borsh.
#[utoipa::path(get, path = path::NONCE, tag = "read",
    params(("nonce" = String, Path, description = "32 random bytes", pattern = "^[0-9a-fA-F]{64}$")),
    responses(
        (status = 200, description = "The proof of freshness", body = FreshProof),
        (status = 400, description = "The nonce is malformed", body = Problem),
        (status = 503, description = "The node is not serving, or no round has sealed the nonce in time", body = Problem,
            headers(("Retry-After" = u32))),
    ),
)]
pub(super) async fn nonce(
    State(api): State<Arc<Api>>,
    nonce: Result<Path<Nonce>, PathRejection>,
    _: NoQuery,
    headers: HeaderMap,
) -> Result<Response, Failure> {
    let (Path(Nonce(nonce)), is_binary) = (nonce?, wants_binary(headers));
    let proof = api.prove(nonce).await?;
    Ok(if is_binary { binary(&proof) } else { Json(proof).into_response() })
}
