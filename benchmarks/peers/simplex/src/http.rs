//! The three requests of Tidewatch's API that the benchmark's client makes.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::application::Validator;
use crate::block::Reading;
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
    Json(Submission { entries: [entry] }): Json<Submission>,
) -> Result<Json<Receipt>, StatusCode> {
    let reading = Reading::try_from(entry.0).ok().filter(|reading| validator.sensors.signed(&[*reading]));
    let receipt = validator.submit(reading.ok_or(StatusCode::UNPROCESSABLE_ENTITY)?).await;
    receipt.map(Json).map_err(|_| StatusCode::CONFLICT)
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
