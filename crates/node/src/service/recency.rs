//! Answers that say where the log ends: a last number, a newest reading, a 404.
//!
//! An entry proves itself however old the log is, but nothing proves that there is no later one. So such an answer is
//! given only from a log that holds all that the valley had sealed when the request came. The node shows that to itself as a
//! client would, by a nonce that it draws then.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::PoisonError;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::header::CACHE_CONTROL;
use axum::http::request::Parts;
use tidewatch_client::api::TAKES_OLD;
use tidewatch_proof::{Round, Seal};
use tokio::time::sleep;

use super::Api;
use crate::condition::{STALE_MS, WAKING_MS};
use crate::failure::Failure;

/// How often a wait is worked out anew, since it follows the round trips to the node's peers.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// What a client asks of the log's age.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Recency {
    Current,
    /// It proves freshness itself, or wants what there is during an outage.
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
    /// The newest seal, if the client may be told that the log ends there.
    pub(crate) async fn end(&self, recency: Recency) -> Result<Seal, Failure> {
        self.reach(u64::MAX, recency).await?;
        self.seal()
    }

    /// Waits until the log has `size` entries, or the client may be told where it ends. Returns what is known of its age.
    pub(crate) async fn reach(&self, size: u64, recency: Recency) -> Result<Recency, Failure> {
        let mut seals = self.bridge.sealed_round.subscribe();
        let mut proof = pin!(self.nonces.prove(rand::random()));
        let asked_at = self.clock.now();
        loop {
            let head = self.seal()?.head;
            if recency == Recency::Any || head.size >= size {
                return Ok(Recency::Any);
            }
            // A log that moves may be only a moment behind, and gets longer than one of which there is no news.
            let doubt_ends = self.doubted_since(head.round) + self.patience(WAKING_MS);
            let wait = doubt_ends.min(asked_at + self.patience(STALE_MS)).saturating_sub(self.clock.now());
            tokio::select! {
                biased;
                proof = &mut proof => {
                    *self.doubt.lock().unwrap_or_else(PoisonError::into_inner) = None;
                    return proof.map(|_| Recency::Current);
                }
                _ = seals.changed(), if !wait.is_zero() => {}
                () = sleep(wait.min(LOOK_EVERY)) => if wait.is_zero() {
                    return Err(Failure::old_log());
                },
            }
        }
    }

    /// When a client began to wait for a later round. All share that wait, so a node that is cut off soon refuses at once.
    fn doubted_since(&self, round: Round) -> Duration {
        let mut doubt = self.doubt.lock().unwrap_or_else(PoisonError::into_inner);
        doubt.take_if(|(doubted, _)| *doubted != round);
        doubt.get_or_insert((round, self.clock.now())).1
    }
}
