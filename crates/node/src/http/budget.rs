//! A bound on the memory that requests and their answers hold, however many and however slow the clients.
//!
//! Submitters, readers and operators have a budget each, so that none can starve the others.

use std::io;
use std::sync::Arc;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use futures_util::StreamExt;
use tidewatch_client::api::BODY_BYTES_MAX;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::failure::Failure;

/// About what a request holds apart from its body: its task, its headers and its stream's state.
pub(super) const REQUEST_BYTES: usize = 4 << 10;

#[derive(Clone)]
pub(super) struct Budget(Arc<Semaphore>);

/// Bytes that count against a budget until the socket has taken the last of them.
struct Charged {
    bytes: Bytes,
    _share: OwnedSemaphorePermit,
}

/// Middleware that charges a request and its answer. Over budget, the answer is 503, and a stream is cut.
pub(super) async fn charge(
    State(budget): State<Budget>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let body_bytes = request.body().size_hint().upper().unwrap_or(u64::MAX).min(BODY_BYTES_MAX as u64);
    let share = budget.take(REQUEST_BYTES + body_bytes as usize).ok_or_else(Failure::busy)?;

    let (head, body) = next.run(request).await.into_parts();
    let body = if body.size_hint().exact().is_some() {
        let bytes = to_bytes(body, usize::MAX).await.ok();
        Body::from(bytes.and_then(|bytes| budget.charge(bytes)).ok_or_else(Failure::busy)?)
    } else {
        Body::from_stream(body.into_data_stream().map(move |line| {
            let _held_while_streaming = &share;
            budget.charge(line.map_err(io::Error::other)?).ok_or(io::Error::from(io::ErrorKind::OutOfMemory))
        }))
    };
    Ok(Response::from_parts(head, body))
}

impl Budget {
    pub(super) fn new(megabytes: u32) -> Self {
        let bytes = (megabytes as usize).saturating_mul(1 << 20);
        Self(Arc::new(Semaphore::new(bytes.min(Semaphore::MAX_PERMITS))))
    }

    fn take(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()
    }

    fn charge(&self, bytes: Bytes) -> Option<Bytes> {
        Some(Bytes::from_owner(Charged { _share: self.take(bytes.len())?, bytes }))
    }
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
