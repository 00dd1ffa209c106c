//! Whether the roster is shown to be current. Until it is, retired keys may have forged the view, so no rule says *clear*.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidewatch_client::Reader;
use tokio::time::Instant;

/// A follower that has been stale for so long may have missed a change of nodes, and the theft of their keys.
const AWAY_MAX: Duration = Duration::from_secs(600);

pub(super) const UNSHOWN: &str = "too few nodes answer to show that the roster is current: let the follower reach a \
    quorum, or keep its roster up to date and give it --trust-roster";

type Asking = BoxFuture<'static, ()>;

pub(super) struct Confirmations {
    /// Begins to ask. It is `None` if no confirmations are needed.
    ask: Option<Box<dyn Fn() -> Asking + Send + Sync>>,
    asking: Option<Asking>,
    /// A view is stale from the start.
    stale_since: Option<Instant>,
}

impl Confirmations {
    pub(super) fn new(reader: Option<Reader>) -> Self {
        let Some(reader) = reader else { return Self { ask: None, asking: None, stale_since: None } };
        let (is_shown, first) = (reader.is_shown_current(), reader.clone());
        // The questions of the start may have had their answers by the time that the view is fresh.
        let first = async move {
            if !first.is_shown_current() {
                first.until_shown_current().await;
            }
        };
        Self::asking((!is_shown).then(|| first.boxed()), move || {
            let reader = reader.clone();
            async move { reader.until_shown_current().await }.boxed()
        })
    }

    fn asking(asking: Option<Asking>, again: impl Fn() -> Asking + Send + Sync + 'static) -> Self {
        Self { ask: Some(Box::new(again)), asking, stale_since: Some(Instant::now()) }
    }

    /// A view can be fresh a moment before that is told.
    pub(super) fn are_lacking(&self) -> bool {
        self.asking.is_some() || self.ask.is_some() && self.is_away()
    }

    fn is_away(&self) -> bool {
        self.stale_since.is_some_and(|since| since.elapsed() > AWAY_MAX)
    }

    pub(super) fn note_stale(&mut self) {
        self.stale_since.get_or_insert_with(Instant::now);
    }

    /// Those that have answered still count after a short break, or a link that flaps might never gather enough.
    pub(super) fn note_fresh(&mut self) {
        if self.is_away() {
            self.asking = self.ask.as_ref().map(|ask| ask());
        }
        self.stale_since = None;
    }

    /// Ends once they have answered. Nobody is asked in an outage. It is safe to cancel.
    pub(super) async fn answer(&mut self) {
        match &mut self.asking {
            Some(asking) if self.stale_since.is_none() => asking.await,
            _ => std::future::pending().await,
        }
        self.asking = None;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn they_are_asked_anew_only_after_a_long_absence_and_short_breaks_undo_nothing() {
        let mut confirmations = Confirmations::asking(None, || sleep(5 * SECOND).boxed());
        for (away, is_long) in [(AWAY_MAX, false), (AWAY_MAX + SECOND, true)] {
            confirmations.note_stale();
            sleep(away).await;
            assert_eq!(confirmations.are_lacking(), is_long);
            confirmations.note_fresh();
            assert_eq!(confirmations.are_lacking(), is_long);
        }
        for has_ended in [false, true] {
            confirmations.note_stale();
            confirmations.note_fresh();
            assert_eq!(timeout(3 * SECOND, confirmations.answer()).await.is_ok(), has_ended);
        }
        assert!(!confirmations.are_lacking());
    }
}
