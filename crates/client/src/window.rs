//! How many requests of one question are under way at once.
//!
//! The answers of a whole quorum would choke a thin link, and all come too late. But liars that never answer would
//! fill any fixed number of places. So each quick answer adds a place, and each slow one takes one away again.
//!
//! An answer may be slow because the link is long, and then more at once cost nothing. So it is held against those that
//! were asked for while the window was at its smallest. And while no answers come at all, the link may have room for one
//! more. But the answers under way may be sharing a thin link, so each further place takes twice as long.

use std::pin::pin;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::HttpError;

const PLACES_MIN: usize = 4;
/// An answer is always quick within the shorter time, and never after the longer, however late liars have answered.
const QUICK_MIN: Duration = Duration::from_secs(2);
const QUICK_MAX: Duration = Duration::from_secs(6);
/// The least time without an answer for which a place is added.
const LULL_MIN: Duration = Duration::from_millis(500);

pub(crate) struct Window {
    places: Semaphore,
    state: Mutex<State>,
}

struct State {
    added: usize,
    /// The times of the answers that were asked for with no place added, shortest first.
    unqueued: Vec<Duration>,
    /// When the last answer came, or a place was added for want of one.
    stirred_at: Instant,
    /// For how long after that no place is added.
    lull: Duration,
}

impl Window {
    pub(crate) fn new() -> Self {
        let state = State { added: 0, unqueued: Vec::new(), stirred_at: Instant::now(), lull: LULL_MIN };
        Self { places: Semaphore::new(PLACES_MIN), state: Mutex::new(state) }
    }

    /// Makes a request once there is a place for it.
    pub(crate) async fn pass<T>(
        &self,
        request: impl Future<Output = Result<T, HttpError>>,
    ) -> Result<T, HttpError> {
        let place = self.places.acquire().await.expect("it is never closed");
        let (asked, is_unqueued, mut request) = (Instant::now(), self.state().added == 0, pin!(request));
        let answer = loop {
            if let Ok(answer) = timeout_at(self.widen_in_a_lull(), &mut request).await {
                break answer?;
            }
        };
        let (took, mut state) = (asked.elapsed(), self.state());
        (state.stirred_at, state.lull) = (Instant::now(), took.max(LULL_MIN));
        if is_unqueued || state.unqueued.is_empty() {
            let at = state.unqueued.partition_point(|&other| other < took);
            state.unqueued.insert(at, took);
        }
        if took < (state.usual() * 5 / 4).clamp(QUICK_MIN, QUICK_MAX) {
            state.added += 1;
            self.places.add_permits(1);
        } else if state.added > 0 {
            state.added -= 1;
            place.forget();
        }
        Ok(answer)
    }

    /// Adds a place if all are taken, and no answer has come for as long as the last one took. Returns when to look again.
    fn widen_in_a_lull(&self) -> Instant {
        let (now, mut state) = (Instant::now(), self.state());
        if now >= state.stirred_at + state.lull {
            state.stirred_at = now;
            if self.places.available_permits() == 0 {
                (state.added, state.lull) = (state.added + 1, 2 * state.lull);
                self.places.add_permits(1);
            }
        }
        state.stirred_at + state.lull
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    /// What an answer takes with no queue. It is a median, since one node may be next door, or a liar.
    fn usual(&self) -> Duration {
        self.unqueued.get(self.unqueued.len().saturating_sub(1) / 2).copied().unwrap_or_default()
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

    #[tokio::test(start_paused = true)]
    async fn liars_that_never_answer_do_not_hold_up_the_rest_on_a_long_link() {
        let answer =
            async |node| sleep(Duration::from_millis(if node % 3 == 1 { 60_000 } else { 2_100 })).await;
        let time = time_for_a_quorum(answer).await.expect("two thirds answer");
        assert!(time < Duration::from_secs(60), "the liars hold up the question for {time:?}");
    }

    /// A new connection and its answer take about 0.6 s at 32 kbit/s. With a third of the nodes dead, none may be late.
    #[tokio::test(start_paused = true)]
    async fn a_link_of_32_kbit_carries_every_answer_in_time() {
        let link = tokio::sync::Mutex::new(());
        let answer = async |node| {
            sleep(Duration::from_secs(if node % 3 == 1 { 60 } else { 0 })).await;
            for _ in 0..10 {
                let _turn = link.lock().await;
                sleep(Duration::from_millis(60)).await;
            }
        };
        assert!(time_for_a_quorum(answer).await.is_some());
    }

    /// The first four answers take 5 s together. A place for each half second of that would make them all late.
    #[tokio::test(start_paused = true)]
    async fn the_wait_for_the_first_answers_does_not_flood_a_thin_link() {
        let link = tokio::sync::Mutex::new(());
        let answer = async |_| {
            for _ in 0..10 {
                let _turn = link.lock().await;
                sleep(Duration::from_millis(120)).await;
            }
        };
        assert!(time_for_a_quorum(answer).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_that_are_near_or_silent_at_the_head_of_the_order_do_not_hold_up_a_long_link() {
        for first_ms in [1, 60_000] {
            let answer = async |node| {
                let ms = if node % 4 == 1 { 60_000 } else { 3_000 + node as u64 * 37 % 600 };
                sleep(Duration::from_millis(if node < 4 { first_ms } else { ms })).await
            };
            let time = time_for_a_quorum(answer).await.expect("three quarters answer");
            assert!(time < Duration::from_secs(120), "{time:?}");
        }
    }
}
