//! Answers that say what went wrong.

use axum::Json;
use axum::extract::FromRequestParts;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::header::RETRY_AFTER;
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use tidewatch_client::api::{Problem, Reason};
use tidewatch_store::ReadError;

/// When to try again after any refusal that may pass.
pub(crate) const RETRY_AFTER_S: u32 = 1;

pub(crate) type Answer<T> = Result<Json<T>, Failure>;

/// A status code with a [`Problem`] as its body.
#[derive(Debug)]
pub(crate) struct Failure {
    code: StatusCode,
    problem: Problem,
}

impl Failure {
    /// The same request will fail again.
    pub(crate) fn lasting(code: StatusCode, error: impl ToString) -> Self {
        Self { code, problem: Problem { error: error.to_string(), retry: false } }
    }

    /// The same request may succeed later.
    pub(crate) fn passing(code: StatusCode, error: impl ToString) -> Self {
        Self { code, problem: Problem { error: error.to_string(), retry: true } }
    }

    pub(crate) fn into_words(self) -> String {
        self.problem.error
    }

    pub(crate) fn unavailable(error: impl ToString) -> Self {
        Self::passing(StatusCode::SERVICE_UNAVAILABLE, error)
    }

    pub(crate) fn not_serving() -> Self {
        Self::unavailable(Reason::NotReady)
    }

    pub(crate) fn old_log() -> Self {
        Self::unavailable(
            "this node's log may be old, since it gets no new seal: ask another node, or send \
             `Cache-Control: max-stale` to take what it has",
        )
    }

    pub(crate) fn unproved() -> Self {
        Self::unavailable("no round has sealed the nonce: this node is cut off, or the valley has no quorum")
    }

    pub(crate) fn slow_disk() -> Self {
        Self::unavailable("the node's disk is too slow for this request: ask another node")
    }

    pub(crate) fn bug() -> Self {
        Self::passing(StatusCode::INTERNAL_SERVER_ERROR, "a bug has ended this request: see the node's log")
    }

    pub(crate) fn busy() -> Self {
        Self::unavailable("the node is too busy for this request")
    }
}

/// For a handler that takes no parameters: to ignore one would answer another question than the one asked.
pub(crate) struct NoQuery;

impl<S: Sync> FromRequestParts<S> for NoQuery {
    type Rejection = Failure;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Failure> {
        let Some(query) = request.uri.query().filter(|query| !query.is_empty()) else { return Ok(Self) };
        let name = query.split(['=', '&']).next().unwrap_or(query);
        Err(Failure::lasting(
            StatusCode::BAD_REQUEST,
            format!("unknown parameter `{name}`: this path takes none"),
        ))
    }
}

impl From<ReadError> for Failure {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::NotSealed => Self::passing(StatusCode::NOT_FOUND, error),
            ReadError::Damaged | ReadError::Archived(_) => Self::unavailable(error),
        }
    }
}

impl From<QueryRejection> for Failure {
    fn from(rejection: QueryRejection) -> Self {
        Self::lasting(StatusCode::BAD_REQUEST, rejection)
    }
}

impl From<PathRejection> for Failure {
    fn from(rejection: PathRejection) -> Self {
        Self::lasting(StatusCode::BAD_REQUEST, rejection)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        with_status(self.code, self.problem)
    }
}

/// A JSON answer. If it is 503 it says when to try again.
pub(crate) fn with_status(code: StatusCode, body: impl serde::Serialize) -> Response {
    let mut response = (code, Json(body)).into_response();
    if code == StatusCode::SERVICE_UNAVAILABLE {
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from(RETRY_AFTER_S));
    }
    response
}
