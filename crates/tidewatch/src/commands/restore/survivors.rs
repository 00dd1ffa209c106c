//! Making sure that no running node holds more than a restore would bring back.

use std::time::Duration;

use anyhow::{bail, ensure};
use futures_util::{StreamExt, stream};
use tidewatch_client::api::RosterStatus;
use tidewatch_client::{Http, HttpError};
use tidewatch_proof::{NodeId, Roster};
use tokio::time::timeout;

use crate::output::warn;

/// How long a node has to show that it is alive, and how many are asked at once.
pub(in crate::commands) const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);
pub(in crate::commands) const ASKED_AT_ONCE: usize = 256;
/// A restore appends its order and its mark.
const CLOSING_ENTRIES: u64 = 2;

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
    let mut silent = 0;
    for (node, answer) in ask_all(roster).await.into_iter().filter(|(node, _)| !ignored.contains(&node.0)) {
        match answer {
            Ok(status) => ensure!(
                status.held()
                    <= size + if status.epoch > roster.params().epoch { CLOSING_ENTRIES } else { 0 },
                "node {node} runs, and says that it has {} entries where the archive has {size}. A valley with a disk left is not \
                 restored if that holds more: see \"Lost journals\" in docs/operating.md. If that node lies, give `--ignore-node {node}`",
                status.held()
            ),
            // A proxy gives these statuses for a node that is gone.
            Err(
                HttpError::Connection(_) | HttpError::TimedOut | HttpError::Status { status: 502 | 504, .. },
            ) => {
                silent += 1;
            }
            Err(HttpError::OtherNetwork { .. }) => {}
            Err(why) => bail!(
                "node {node} runs, and may hold more than the archive, but does not tell: {why}. Give this command any `--ca` \
                 that a client needs. If that node lies, or is no node any more, give `--ignore-node {node}`"
            ),
        }
    }
    if silent > 0 {
        warn(format!(
            "{silent} of the nodes did not answer. If one of them still has its disk, start it first, since it may hold more."
        ));
    }
    Ok(())
}
