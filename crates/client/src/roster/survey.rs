//! Asking every node what it holds.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidewatch_proof::{NodeId, Roster};
use tokio::time::timeout;

use crate::api::RosterStatus;
use crate::{Http, HttpError};

/// How long a node has to show that it is alive.
pub const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);
/// How many are asked at once.
pub const ASKED_AT_ONCE: usize = 256;

/// What each node says of itself. Any client may ask this, and the answer waits for no quorum.
pub async fn ask_all(roster: &Roster) -> Vec<(NodeId, Result<RosterStatus, HttpError>)> {
    let http = &Http::of(roster.nodes()).in_network(roster.params().network);
    let ask = async |node| {
        (node, timeout(ANSWER_TIME_MAX, http.roster_status(node)).await.unwrap_or(Err(HttpError::TimedOut)))
    };
    let nodes = stream::iter((0..roster.params().nodes as u16).map(NodeId));
    nodes.map(ask).buffer_unordered(ASKED_AT_ONCE).collect().await
}
