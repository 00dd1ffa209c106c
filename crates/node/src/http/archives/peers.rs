//! How much of the log a node's peers have checked against the archives, and dropped.

use std::time::Duration;

use futures_util::{StreamExt, future, stream};
use rand::seq::SliceRandom;
use tidewatch_client::Http;
use tidewatch_proof::{NodeId, Roster};
use tokio::time::timeout;

const ASKED_AT_ONCE: usize = 32;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(3);

/// The entries that some correct node has dropped, unless too few answer.
pub(super) async fn peers_floor(roster: &Roster) -> Option<u64> {
    let (params, mut nodes) = (roster.params(), Vec::from_iter(roster.nodes()));
    nodes.shuffle(&mut rand::rng());
    let ask = async |node| {
        let http = Http::of([node]).in_network(params.network);
        Some(timeout(ANSWER_TIME_MAX, http.roster_status(NodeId(0))).await.ok()?.ok()?.floor)
    };
    let answers = stream::iter(nodes).map(ask).buffer_unordered(ASKED_AT_ONCE).filter_map(future::ready);
    let floors: Vec<u64> = answers.collect().await;
    (floors.len() > params.faults()).then(|| vouched(floors, params.faults()))
}

fn vouched(mut floors: Vec<u64>, liars: usize) -> u64 {
    floors.sort_unstable();
    floors.into_iter().nth_back(liars).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_liar_can_neither_spare_a_node_its_check_nor_prolong_it() {
        let floor = 4096;
        assert_eq!(vouched(vec![0, u64::MAX], 1), 0);
        assert_eq!(vouched(vec![0, u64::MAX, floor, 512], 1), floor);
        assert_eq!(vouched(vec![0, 0, floor, floor], 1), floor);
    }
}
