//! Answers that say where the log ends: a last number, a newest reading, a 404.
//!
//! An entry proves itself however old the log is, but nothing proves that there is no later one. So such an answer is
//! given only from a log that was level with the valley's within the last 5 s. A rest looks just like a cut, so the node
//! first calls a round, and waits a moment for its seal.

use std::convert::Infallible;
use std::sync::PoisonError;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::header::CACHE_CONTROL;
use axum::http::request::Parts;
use tidewatch_client::api::TAKES_OLD;
use tidewatch_proof::Seal;
use tokio::time::timeout;

use super::Api;
use super::failure::Failure;
use crate::condition::WAKING_MS;

/// What a client asks of the log's age.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Recency {
    Current,
    /// It asks other nodes too, or wants what there is during an outage.
    Any,
}

impl<S: Sync> FromRequestParts<S> for Recency {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let values = request.headers.get_all(CACHE_CONTROL).iter().filter_map(|value| value.to_str().ok());
        let takes_old =
            values.flat_map(|it| it.split(',')).any(|it| it.trim().eq_ignore_ascii_case(TAKES_OLD));
        Ok(if takes_old { Self::Any } else { Self::Current })
    }
}

impl Api {
    /// Whether the log was level with the valley's a moment ago. Ask before reading it.
    pub(super) fn is_current(&self) -> bool {
        self.clock.now() < self.bridge.current_until()
    }

    /// The newest seal, if the client may be told that the log ends there.
    pub(super) async fn end(&self, recency: Recency) -> Result<Seal, Failure> {
        self.reach(u64::MAX, recency).await
    }

    /// The newest seal, if it covers `size` entries or the client may be told that the log ends there.
    pub(super) async fn reach(&self, size: u64, recency: Recency) -> Result<Seal, Failure> {
        let (mut seals, mut given_up_at) = (self.bridge.sealed_round.subscribe(), None);
        while recency == Recency::Current && !self.is_current() && self.seal()?.head.size < size {
            self.bridge.want_seal();
            let wait =
                given_up_at.get_or_insert_with(|| self.wait_ends_at()).saturating_sub(self.clock.now());
            if wait.is_zero() {
                return Err(Failure::old_log());
            }
            let _ = timeout(wait, seals.changed()).await;
        }
        self.seal()
    }

    /// When the wait for a seal ends. All clients share one, so a node that is cut off soon refuses at once.
    fn wait_ends_at(&self) -> Duration {
        let (now, wait) = (self.clock.now(), Duration::from_millis(WAKING_MS));
        let mut doubted_at = self.doubted_at.lock().unwrap_or_else(PoisonError::into_inner);
        let since = doubted_at.filter(|&at| at >= self.bridge.current_until()).unwrap_or(now);
        *doubted_at = Some(since);
        since + wait
    }
}
