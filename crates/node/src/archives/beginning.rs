//! Where a new archive begins, if it cannot or should not begin with the log.

use std::sync::Arc;

use tidewatch_client::Reader;
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Holding, Snapshot};

use super::looks::{Look, first_segments, holdings};
use super::peers::Peers;
use super::remote::Remote;
use super::snapshots;

/// A new archive's first segment.
pub struct Beginning {
    /// The tree before it.
    pub before: Frontier,
    /// The state after it, which is proved.
    pub snapshot: Snapshot,
}

impl Beginning {
    /// The first segment of at most `entries` that the roster's archives can supply, and that ends after `from`.
    ///
    /// With no such index, it is the first after the last entry that no node and no archive has. That is `None` unless all
    /// of them but the archive with the key `own` have said so, since one that is silent may have the only copy.
    pub async fn find(
        nodes: &Reader,
        own: Option<[u8; 32]>,
        from: Option<u64>,
        entries: u64,
    ) -> Result<Option<Self>, &'static str> {
        let roster = &*nodes.roster();
        let others =
            roster.file().retention.iter().flat_map(|it| &it.archives).filter(|it| Some(it.key) != own);
        let mut looks =
            Look::at_all(others.map(|it| Arc::new(Remote::new(it.clone()))).collect(), roster).await;
        let has_all_words = !looks.is_empty() && holdings(&looks).count() == looks.len();
        if from.is_none()
            && !(has_all_words && holdings(&looks).all(|it| it.start > 0 || !it.holes.is_empty()))
        {
            return Ok(None);
        }
        let peers = Peers::ask(roster, None).await;
        let is_lost = |index: &u64| {
            *index < peers.settled()
                && !peers.offer(*index)
                && !looks.iter().any(|it| it.covers(&(*index..index + 1)))
        };
        let last_lacking = holdings(&looks).flat_map(Holding::resumptions).filter_map(|it| it.checked_sub(1));
        let Some(from) = from.or(last_lacking.filter(is_lost).max().map(|it| it + 1)) else {
            return Ok(None);
        };
        let proves = async |tree: &Frontier| nodes.prefix(tree).await.is_ok();
        for segment in first_segments(&looks, from.saturating_add(1)) {
            let Some((prefix, snapshot)) =
                snapshots::proved(&mut looks, roster, segment.end, peers.first_mark(), proves).await
            else {
                continue;
            };
            let start = segment.start.max(segment.end.saturating_sub(entries));
            for look in looks.iter().filter(|it| it.covers(&segment) && !snapshot.entries.is_empty()) {
                if let Some(before) = look.remote.tree_within(&prefix.tree, start).await {
                    return Ok(Some(Self { before, snapshot }));
                }
            }
        }
        Err("no archive of the roster gives a snapshot from there on that the nodes bear out")
    }
}
