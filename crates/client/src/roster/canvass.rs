//! Whom to ask, and how many at once, until enough nodes have confirmed the roster.

use std::iter::successors;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewatch_proof::Params;
use tokio::time::sleep;

/// So many nodes at random stand for a larger valley, since a thin link cannot spare hundreds of requests.
pub(super) const SAMPLE: usize = 16;
/// The first pause before those that have failed are asked again, and the longest.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));
/// A third of the nodes may be silent, so with 1.5 the requests that get answers would die out about half the time.
const REQUESTS_PER_CONFIRMATION: f32 = 1.625;

pub(super) fn quorum_of(nodes: usize, params: Params) -> usize {
    Params { nodes, ..params }.quorum()
}

/// Asks the nodes by their places, until a quorum of the first 16, or 32, or 64 and so on, has said yes. To draw a new sample
/// would give a forger a new chance each time. It never ends once one has given `None`.
///
/// Answers set the pace, and no timer does, so the questions do not outrun a thin link.
pub(super) async fn canvass<F>(params: Params, nodes: usize, ask: impl Fn(usize) -> F)
where
    F: Future<Output = Option<bool>>,
{
    let sizes = || successors(Some(SAMPLE.min(nodes)), |&size| (size < nodes).then(|| nodes.min(2 * size)));
    let (mut has_agreed, mut pause) = (vec![false; nodes], PAUSES.0);
    loop {
        let mut rest = Vec::from_iter((0..nodes).filter(|&place| !has_agreed[place])).into_iter();
        let (mut words, mut credit) = (FuturesUnordered::new(), 0.0_f32);
        loop {
            while (words.len() < SAMPLE || credit >= 1.0)
                && let Some(place) = rest.next()
            {
                let word = ask(place);
                words.push(async move { (place, word.await) });
                credit = (credit - 1.0).max(0.0);
            }
            let Some((place, word)) = words.next().await else { break };
            let Some(agrees) = word else { return std::future::pending().await };
            has_agreed[place] = agrees;
            credit += if agrees { REQUESTS_PER_CONFIRMATION } else { 0.0 };
            let confirmations = |size| has_agreed[..size].iter().filter(|it| **it).count();
            if sizes().any(|size| confirmations(size) >= quorum_of(size, params)) {
                return;
            }
        }
        sleep(pause).await;
        pause = PAUSES.1.min(2 * pause);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use tidewatch_proof::Valley;
    use tokio::time::{Instant, sleep_until, timeout};

    use super::*;

    const TIME_MAX: Duration = Duration::from_secs(10);

    /// How long it takes, if under an hour. Each answer occupies the link for `cost`, and a dead node fails after `failure`.
    async fn seconds(is_alive: &[bool], cost: Duration, failure: Duration) -> Option<u64> {
        let params = Valley::new([1; 32], 4, 1).unwrap().roster.params();
        let (began, free_at) = (Instant::now(), Cell::new(Instant::now()));
        let ask = async |place: usize| {
            if !is_alive[place] {
                sleep(failure).await;
                return Some(false);
            }
            free_at.set(free_at.get().max(Instant::now()) + cost);
            Some(timeout(TIME_MAX, sleep_until(free_at.get())).await.is_ok())
        };
        timeout(Duration::from_secs(3_600), canvass(params, is_alive.len(), ask)).await.ok()?;
        Some(began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_bare_quorum_is_found_over_any_link_however_the_others_fail() {
        for seed in 0..120 {
            let nodes = [4, 17, 40, 100, 1_000][seed % 5];
            let mut is_alive = Vec::from_iter((0..nodes).map(|it| it >= (nodes - 1) / 3));
            is_alive.shuffle(&mut StdRng::seed_from_u64(seed as u64));
            let cost = Duration::from_millis([1, 300][seed % 2]);
            let took = seconds(&is_alive, cost, [Duration::ZERO, TIME_MAX, TIME_MAX][seed % 3]).await;
            let limit = 15 + (cost * nodes as u32 * 3 / 2).as_secs();
            assert!(took.is_some_and(|it| it <= limit), "{seed}: {took:?} s for {nodes} nodes");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_thin_link_to_a_large_valley_carries_little_more_than_one_sample() {
        assert_eq!(seconds(&[true; 4_000], Duration::from_millis(500), TIME_MAX).await, Some(5));
    }

    #[tokio::test(start_paused = true)]
    async fn one_confirmation_too_few_in_each_sample_is_never_enough() {
        // Ten of the first 16, 21 of the first 32, and 26 of all 40.
        let is_alive = Vec::from_iter((0..40).map(|it| matches!(it, 6..27 | 35..)));
        assert_eq!(seconds(&is_alive, Duration::ZERO, TIME_MAX).await, None);
    }
}
