//! Answers that say where the log ends: a last number, a newest reading, a 404.
//!
//! An entry proves itself however old the log is, but nothing proves that there is no later one. So such an answer is
//! given only from a log that holds all that the valley had sealed when the request came. Only a poll of the node's peers
//! that began later can show that, and the request waits for one.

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
use crate::condition::{STALE_MS, WAKING_MS};

/// How often a waiting client reminds the engine, which gives up a poll that takes too long.
const REMIND_EVERY: Duration = Duration::from_millis(500);

/// The round of the log, and when it was last shown to be current.
pub(super) type News = (Round, Option<Duration>);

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
    /// Whether the log holds all that the valley had sealed at that moment. Ask before reading it.
    pub(super) fn is_current_as_of(&self, at: Duration) -> bool {
        *self.bridge.current_at.borrow() >= Some(at)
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
            (self.bridge.sealed_round.subscribe(), self.bridge.current_at.subscribe());
        let asked_at = self.clock.now();
        loop {
            // In this order, so that the seal is no older than the date.
            let current_at = *dates.borrow_and_update();
            let seal = self.seal()?;
            if current_at >= Some(asked_at) || seal.head.size >= size {
                return Ok(seal);
            }
            self.bridge.want_current(asked_at);
            // A log that moves may be only a moment behind, and gets longer than one of which there is no news.
            let patience = |ms| (Duration::from_millis(ms) + self.bridge.poll_time()).min(self.disk_wait());
            let doubt_ends = self.doubted_since((seal.head.round, current_at)) + patience(WAKING_MS);
            let wait = doubt_ends.min(asked_at + patience(STALE_MS)).saturating_sub(self.clock.now());
            if wait.is_zero() {
                return Err(Failure::old_log());
            }
            let news = async {
                tokio::select! { _ = seals.changed() => {}, _ = dates.changed() => {} }
            };
            let _ = timeout(wait.min(REMIND_EVERY), news).await;
        }
    }

    /// When a client began to wait for later news. All share that wait, so a node that is cut off soon refuses at once.
    fn doubted_since(&self, news: News) -> Duration {
        let mut doubt = self.doubt.lock().unwrap_or_else(PoisonError::into_inner);
        doubt.take_if(|(doubted, _)| *doubted != news);
        doubt.get_or_insert((news, self.clock.now())).1
    }
}
