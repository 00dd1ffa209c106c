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

pub(super) struct Witnesses {
    /// `None` if none are needed.
    reader: Option<Reader>,
    asking: Option<BoxFuture<'static, ()>>,
    stale_since: Option<Instant>,
}

impl Witnesses {
    pub(super) fn new(reader: Option<Reader>) -> Self {
        let asking = reader.clone().filter(|it| !it.is_shown_current()).map(ask);
        Self { reader, asking, stale_since: None }
    }

    pub(super) fn are_lacking(&self) -> bool {
        self.asking.is_some()
    }

    pub(super) fn note_stale(&mut self) {
        self.stale_since.get_or_insert_with(Instant::now);
    }

    /// A quorum is running, so those that were silent are asked at once.
    pub(super) fn note_fresh(&mut self) {
        let was_away = self.stale_since.take().is_some_and(|since| since.elapsed() > AWAY_MAX);
        if was_away || self.are_lacking() {
            self.asking = self.reader.clone().map(ask);
        }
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

fn ask(reader: Reader) -> BoxFuture<'static, ()> {
    async move { reader.until_shown_current().await }.boxed()
}
