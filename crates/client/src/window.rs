//! How many requests of one question are under way at once.
//!
//! The answers of a whole quorum would choke a thin link, and all come too late. But liars that never answer would
//! fill any fixed number of places. So each quick answer adds a place, and each slow one takes one away again.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::HttpError;

const PLACES_MIN: usize = 12;
/// An answer that takes longer may have queued on our own link. A new connection over a satellite takes less.
const QUICK: Duration = Duration::from_secs(2);

pub(crate) struct Window {
    places: Semaphore,
    added: AtomicUsize,
}

impl Window {
    pub(crate) fn new() -> Self {
        Self { places: Semaphore::new(PLACES_MIN), added: AtomicUsize::new(0) }
    }

    /// Makes a request once there is a place for it.
    pub(crate) async fn pass<T>(
        &self,
        request: impl Future<Output = Result<T, HttpError>>,
    ) -> Result<T, HttpError> {
        let place = self.places.acquire().await.expect("it is never closed");
        let asked = Instant::now();
        let answer = request.await?;
        if asked.elapsed() < QUICK {
            self.added.fetch_add(1, Relaxed);
            self.places.add_permits(1);
        } else if self.added.fetch_update(Relaxed, Relaxed, |added| added.checked_sub(1)).is_ok() {
            place.forget();
        }
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::StreamExt;
    use futures_util::stream::FuturesUnordered;
    use tokio::time::{sleep, timeout};

    use super::*;

    /// How long a quorum of 1,000 nodes takes to answer, if it does.
    async fn time_for_a_quorum(answer: impl AsyncFn(usize)) -> Option<Duration> {
        let (window, start) = (Window::new(), Instant::now());
        let ask =
            async |node| timeout(Duration::from_secs(10), answer(node)).await.or(Err(HttpError::TimedOut));
        let answers = FuturesUnordered::from_iter((0..1000).map(|node| window.pass(ask(node))));
        let good = answers.filter(|answer| std::future::ready(answer.is_ok())).take(667).count().await;
        (good == 667).then(|| start.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_thin_link_carries_the_answers_of_a_large_quorum() {
        // An answer is ten packets, which take turns with those of the others.
        let link = tokio::sync::Mutex::new(());
        let answer = async |_| {
            for _ in 0..10 {
                let _turn = link.lock().await;
                sleep(Duration::from_millis(15)).await;
            }
        };
        assert!(time_for_a_quorum(answer).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn liars_that_never_answer_do_not_hold_up_the_rest() {
        let answer =
            async |node| sleep(Duration::from_millis(if node % 3 == 1 { 60_000 } else { 100 })).await;
        assert!(time_for_a_quorum(answer).await.expect("two thirds answer") < Duration::from_secs(3));
    }

    /// No answer is quick, so no place is added, although the link has room.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the liars hold up the question")]
    async fn known_issue_liars_that_never_answer_do_not_hold_up_the_rest_on_a_long_link() {
        let answer =
            async |node| sleep(Duration::from_millis(if node % 3 == 1 { 60_000 } else { 2_100 })).await;
        let time = time_for_a_quorum(answer).await.expect("two thirds answer");
        assert!(time < Duration::from_secs(60), "the liars hold up the question for {time:?}");
    }
}
