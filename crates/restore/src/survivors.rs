//! Making sure that no running node holds more than a restore would bring back.

use anyhow::{bail, ensure};
use tidewatch_client::HttpError;
use tidewatch_client::roster::survey::ask_all;
use tidewatch_proof::Roster;

/// Fails if a node has more than `size` entries, or runs and will not say.
pub(crate) async fn check(roster: &Roster, size: u64, ignored: &[u16]) -> anyhow::Result<()> {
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
