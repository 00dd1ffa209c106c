//! A bound on the requests that are open at once, from their arrival until their answer has left.
//!
//! Budgets refuse a request, but a refusal is an answer too, and over HTTP/2 a client can leave
//! thousands untaken on each connection. So a connection that asks past this bound is closed.

use std::sync::Arc;

use axum::body::Body;
use axum::http::HeaderValue;
use axum::http::header::SERVER;
use axum::response::Response;
use bytes::Bytes;
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::budget::REQUEST_BYTES;
use crate::Limits;

/// Every connection may have this many open, whatever the others do.
const OWN_TICKETS: usize = 8;

/// The tickets that one connection can draw on.
pub(super) struct Tickets {
    own: Arc<Semaphore>,
    shared: Arc<Semaphore>,
}

/// One open request. It is given back with the last of its answer's bytes.
pub(super) struct Ticket(Arc<OwnedSemaphorePermit>);

struct Holding {
    bytes: Bytes,
    _ticket: Arc<OwnedSemaphorePermit>,
}

impl Tickets {
    /// Twice as many to share as the budgets let in, so that a client that is only busy is refused and not cut off.
    pub(super) fn new(limits: &Limits) -> Self {
        let megabytes = limits.submitting_mb.get() as usize + limits.reading_mb.get() as usize;
        let shared = Arc::new(Semaphore::new(2 * megabytes * ((1 << 20) / REQUEST_BYTES)));
        Self { own: Arc::new(Semaphore::new(OWN_TICKETS)), shared }
    }

    pub(super) fn for_another_connection(&self) -> Self {
        Self { own: Arc::new(Semaphore::new(OWN_TICKETS)), shared: self.shared.clone() }
    }

    pub(super) fn take(&self) -> Option<Ticket> {
        let mut sources = [&self.own, &self.shared].into_iter();
        sources.find_map(|source| source.clone().try_acquire_owned().ok()).map(Arc::new).map(Ticket)
    }
}

impl Ticket {
    /// Ties the ticket to an answer's bytes, which outlive the answer in the connection's queues. One
    /// header holds it too, since an answer may have no body.
    pub(super) fn tie_to(self, mut answer: Response) -> Response {
        let hold = move |bytes| Bytes::from_owner(Holding { bytes, _ticket: self.0.clone() });
        let name = HeaderValue::from_maybe_shared(hold(Bytes::from_static(b"tidewatch")));
        answer.headers_mut().insert(SERVER, name.expect("it is a plain word"));
        answer.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&hold))))
    }
}

impl AsRef<[u8]> for Holding {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
