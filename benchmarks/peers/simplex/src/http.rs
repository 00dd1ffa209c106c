//! The three requests of Tidewatch's API that the benchmark's client makes.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::application::Validator;
use crate::receipt::{Hex, Receipt};

const PAGE_READINGS_MAX: usize = 2048;

pub fn routes(validator: Arc<Validator>) -> Router {
    Router::new()
        .route("/v1/entries", post(submit))
        .route("/v1/status", get(status))
        .route("/v1/log", get(page))
        .with_state(validator)
}

#[derive(Deserialize)]
struct Submission {
    entries: [Hex; 1],
}

async fn submit(
    State(validator): State<Arc<Validator>>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Json<Vec<Receipt>>, StatusCode> {
    let bytes = match headers.get(CONTENT_TYPE).is_some_and(|media| media == "application/json") {
        true => serde_json::from_slice(&body).ok().map(|Submission { entries: [entry] }| entry.0.into()),
        false => Some(body),
    };
    let readings = bytes.as_deref().and_then(|bytes| validator.sensors.authentic(bytes));
    let mut answers = validator.submit(readings.ok_or(StatusCode::UNPROCESSABLE_ENTITY)?);
    let mut receipts = Vec::new();
    while let Some(receipt) = answers.recv().await {
        receipts.push(receipt);
    }
    if receipts.is_empty() { Err(StatusCode::CONFLICT) } else { Ok(Json(receipts)) }
}

async fn status(State(validator): State<Arc<Validator>>) -> Json<Value> {
    let chain = validator.chain.borrow();
    Json(json!({ "serving": chain.finalized_view >= 3, "log_size": chain.log.len() }))
}

#[derive(Deserialize)]
struct Start {
    from: usize,
}

async fn page(State(validator): State<Arc<Validator>>, Query(start): Query<Start>) -> Json<Value> {
    let chain = validator.chain.borrow();
    let entries: Vec<_> =
        chain.log.iter().skip(start.from).take(PAGE_READINGS_MAX).map(hex::encode).collect();
    Json(json!({ "entries": entries }))
}
