//! The route that takes submissions. What becomes of one is in [`run`](super::run).

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use futures_util::StreamExt;
use tidewatch_client::api::{
    BATCH_ENTRIES_MAX, BINARY, BODY_BYTES_MAX, Frames, LINES, Problem, RUN_ENTRIES_MAX, Submission,
    SubmitQuery, Submitted, WAIT_MS_DEFAULT, WAIT_MS_MAX, path,
};
use tidewatch_proof::Entry;
use tokio::time::timeout;

use super::{lines, streamed};
use crate::failure::{Failure, NoQuery, with_status};
use crate::service::Api;
use crate::service::client::CLIENT;
use crate::service::run::{Run, Terms};

/// Submit entries, and wait for their receipts
///
/// Handing in the same entries again is harmless, and gives their receipts however old they are. The status
/// code follows the worst outcome. Once one entry is saved, the rest get only half of the wait that is left.
/// With `Accept: application/x-ndjson` it is always 200, and the answer comes
/// as lines: one at once, with the node's lag, and one whenever more entries are settled. Each receipt is in one line only.
/// With `application/octet-stream` as both `Content-Type` and `Accept`, it takes the bytes of up to 512 entries, and answers in
/// the binary frames that `docs/api.md` describes.
#[utoipa::path(post, path = path::SUBMIT, tag = "submit", params(SubmitQuery), request_body = Submission, responses(
    (status = 200, description = "All are saved", content((Submitted = "application/json"), (Submitted = "application/x-ndjson"))),
    (status = 202, description = "Some are still waiting: keep them, and ask again", body = Submitted),
    (status = 400, description = "The request is malformed", body = Problem),
    (status = 408, description = "The body came too slowly", body = Problem),
    (status = 413, description = "The body is too large", body = Problem),
    (status = 422, description = "Some are refused for good", body = Submitted),
    (status = 503, description = "Some are refused for now (a `Submitted`), or the node is too busy to read the request (a `Problem`)",
        body = Object, headers(("Retry-After" = u32))),
))]
pub(super) async fn submit(
    State(api): State<Arc<Api>>,
    query: Result<Query<SubmitQuery>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Failure> {
    let Query(SubmitQuery { wait_ms, age_ms }) = query?;
    let wait = Duration::from_millis(wait_ms.unwrap_or(WAIT_MS_DEFAULT).min(WAIT_MS_MAX).into());
    // A connection that is silent for too long is closed, so the body and the wait must both fit in that time.
    let (patience, wait) = (api.limits.idle() / 5, wait.min(api.limits.idle() * 3 / 4));
    let accept = headers.get(ACCEPT).and_then(|accept| accept.to_str().ok());
    let wants_lines = accept.is_some_and(|accept| accept.contains(LINES));
    let is_binary = headers.get(CONTENT_TYPE).is_some_and(|media| media == BINARY) && accept == Some(BINARY);
    // They can be far larger than the entries, and would be held for the whole wait.
    drop(headers);
    let entries = read_entries(body, patience, is_binary).await?;
    let terms = Terms { wait, age: age_ms.map(Duration::from_millis), is_rationed: true };
    let frames = is_binary.then(|| Frames::new(entries.clone()));
    let run = Run::hand_in(api, CLIENT.get(), entries, terms).await;

    if let Some(mut frames) = frames {
        return Ok(streamed(BINARY, run.lines().await.map(move |line| Ok(frames.encode(line)))));
    }
    if wants_lines {
        return Ok(lines(run.lines().await.map(Ok)));
    }
    let answer = run.answer().await;
    Ok(with_status(StatusCode::from_u16(answer.status_code()).expect("it is a status code"), answer))
}

/// How long the log is taking
///
/// This is the first line of a submission's answer, with no outcomes. It is only the node's word.
#[utoipa::path(get, path = path::LAG, tag = "submit", responses(
    (status = 200, description = "The node's `lag_ms`", body = Submitted),
    (status = 503, description = "The node is starting or catching up", body = Problem),
))]
pub(super) async fn lag(State(api): State<Arc<Api>>, _: NoQuery) -> Result<Response, Failure> {
    api.seal()?;
    Ok(with_status(StatusCode::OK, Submitted::new(Vec::new(), None).with_lag(api.bridge.lag())))
}

async fn read_entries(body: Body, patience: Duration, is_binary: bool) -> Result<Vec<Entry>, Failure> {
    let malformed = |problem: String| Failure::lasting(StatusCode::BAD_REQUEST, problem);

    let (entries_max, bytes_max) = match is_binary {
        true => (BATCH_ENTRIES_MAX, BATCH_ENTRIES_MAX * Entry::BYTES_MAX),
        false => (RUN_ENTRIES_MAX, BODY_BYTES_MAX),
    };
    let bytes = read_body(body, bytes_max, patience).await?;
    let entries = match is_binary {
        true => Entry::parse_run(&bytes).map_err(|error| malformed(error.to_string()))?,
        false => {
            serde_json::from_slice::<Submission>(&bytes)
                .map_err(|error| malformed(error.to_string()))?
                .entries
        }
    };
    if !(1..=entries_max).contains(&entries.len()) {
        return Err(malformed(format!("a submission holds 1 to {entries_max} entries")));
    }
    Ok(entries)
}

pub(super) async fn read_body(body: Body, bytes_max: usize, patience: Duration) -> Result<Vec<u8>, Failure> {
    let too_slow = |_| Failure::passing(StatusCode::REQUEST_TIMEOUT, "the body came too slowly");
    timeout(patience, copy_body(body, bytes_max)).await.map_err(too_slow)?
}

/// Each piece of a body pins the whole buffer that it was read into, so none is kept.
async fn copy_body(body: Body, bytes_max: usize) -> Result<Vec<u8>, Failure> {
    let (mut pieces, mut bytes) = (body.into_data_stream(), Vec::new());
    while let Some(piece) = pieces.next().await {
        let piece = piece.map_err(|error| Failure::lasting(StatusCode::BAD_REQUEST, error))?;
        if bytes.len() + piece.len() > bytes_max {
            let problem = format!("a body holds {bytes_max} bytes at most");
            return Err(Failure::lasting(StatusCode::PAYLOAD_TOO_LARGE, problem));
        }
        bytes.extend_from_slice(&piece);
    }
    Ok(bytes)
}
