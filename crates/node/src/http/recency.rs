//! Answers that say where the log ends: a last number, a newest reading, a 404.
//!
//! An entry proves itself however old the log is, but nothing proves that there is no later one. So such an answer is
//! given only from a log that was level with the valley's within the last 5 s. Only a poll of its peers can show
//! that, so the node makes one while clients ask, and the first of them waits for it.

use std::convert::Infallible;
use std::sync::PoisonError;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::header::CACHE_CONTROL;
use axum::http::request::Parts;
use tidewatch_client::api::TAKES_OLD;
use tidewatch_proof::{Round, Seal};
use tokio::time::timeout;

use super::Api;
use super::failure::Failure;
use crate::bridge::REMIND_EVERY;
use crate::condition::{STALE_MS, WAKING_MS};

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
        if recency == Recency::Any {
            return self.seal();
        }
        let (mut seals, mut dates) =
            (self.bridge.sealed_round.subscribe(), self.bridge.current_until.subscribe());
        let (first, mut since) = (self.seal()?.head.round, None);
        loop {
            self.bridge.want_current(self.clock.now());
            let (is_current, seal) = (self.is_current(), self.seal()?);
            if is_current || seal.head.size >= size {
                return Ok(seal);
            }
            // Peers may name a round that too few have entered. It also shows whether the valley can seal at all.
            self.bridge.want_seal();
            // A log that moves may be only a moment behind, and gets all the time for which a poll is good.
            let patience = Duration::from_millis(if seal.head.round > first { STALE_MS } else { WAKING_MS });
            let since = *since.get_or_insert_with(|| self.doubted_since(first));
            let wait = (since + patience).saturating_sub(self.clock.now());
            if wait.is_zero() {
                return Err(Failure::old_log());
            }
            let news = async {
                tokio::select! { _ = seals.changed() => {}, _ = dates.changed() => {} }
            };
            let _ = timeout(wait.min(REMIND_EVERY * 5), news).await;
        }
    }

    /// When the wait began. All clients share one while the log stays at a round, so a node that is cut off soon refuses
    /// at once.
    fn doubted_since(&self, round: Round) -> Duration {
        let mut doubt = self.doubt.lock().unwrap_or_else(PoisonError::into_inner);
        doubt.take_if(|&mut (doubted, at)| doubted < round || at < self.bridge.current_until());
        doubt.get_or_insert((round, self.clock.now())).1
    }
}
