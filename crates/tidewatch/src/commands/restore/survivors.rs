//! Making sure that no running node holds more than a restore would bring back.

use std::time::Duration;

use anyhow::{bail, ensure};
use futures_util::{StreamExt, stream};
use tidewatch_client::api::RosterStatus;
use tidewatch_client::{Http, HttpError};
use tidewatch_proof::{NodeId, Roster};
use tokio::time::timeout;

/// How long a node has to show that it is alive, and how many are asked at once.
pub(in crate::commands) const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);
pub(in crate::commands) const ASKED_AT_ONCE: usize = 256;

/// What each node says of itself. Any client may ask this, and the answer waits for no quorum.
pub(in crate::commands) async fn ask_all(roster: &Roster) -> Vec<(NodeId, Result<RosterStatus, HttpError>)> {
    let http = &Http::of(roster.nodes()).in_network(roster.params().network);
    let ask = async |node| {
        (node, timeout(ANSWER_TIME_MAX, http.roster_status(node)).await.unwrap_or(Err(HttpError::TimedOut)))
    };
    let nodes = stream::iter((0..roster.params().nodes as u16).map(NodeId));
    nodes.map(ask).buffer_unordered(ASKED_AT_ONCE).collect().await
}

/// Fails if a node has more than `size` entries, or runs and will not say.
pub(super) async fn check(roster: &Roster, size: u64, ignored: &[u16]) -> anyhow::Result<()> {
    for (node, answer) in ask_all(roster).await.into_iter().filter(|(node, _)| !ignored.contains(&node.0)) {
        match answer {
            Ok(status) => ensure!(
                status.held() <= size,
                "node {node} runs, and says that it has {} entries where the restore has {size}. Stop it, and give \
                 `tidewatch restore propose` its offer too. If that node lies, give `--ignore-node {node}`",
                status.held()
            ),
            // A proxy gives these statuses for a node that is gone.
            Err(
                HttpError::Connection(_) | HttpError::TimedOut | HttpError::Status { status: 502 | 504, .. },
            ) => {}
            Err(HttpError::OtherNetwork { .. }) => {}
            Err(why) => bail!(
                "node {node} runs, and may hold more than the restore, but does not tell: {why}. Give this command any `--ca` \
                 that a client needs. If that node lies, or is no node any more, give `--ignore-node {node}`"
            ),
        }
    }
    Ok(())
}
