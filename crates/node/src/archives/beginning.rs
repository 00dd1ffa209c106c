//! Where a new archive begins, if it cannot or should not begin with the log.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use tidewatch_client::api::{PAGE_ENTRIES_MAX, path};
use tidewatch_client::{Dialer, Http, Reader};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Holding, NodeId, NodeRecord, Snapshot, Tip};
use tidewatch_protocol::PIECE_ENTRIES;

use super::looks::{Look, first_segments, holdings};
use super::peers::Peers;
use super::remote::{Remote, SNAPSHOT_BYTES_MAX};
use super::snapshots;
use crate::floors::{first_known, snapshot_at, tree_before};

/// A new archive's first segment.
pub struct Beginning {
    /// The tree before it.
    pub before: Frontier,
    /// The state after it, which is proved.
    pub snapshot: Snapshot,
}

impl Beginning {
    /// The first segment of at most `entries` that the roster's archives or nodes can supply, and that ends after `from`.
    ///
    /// With no such index, it is the first after the last entry that no node and no archive has. That is `None` unless all
    /// of them but the archive with the key `own` have said so, since one that is silent may have the only copy. The
    /// archives are reached by `dialer`.
    pub async fn find(
        nodes: &Reader,
        dialer: &Dialer,
        own: Option<[u8; 32]>,
        from: Option<u64>,
        entries: u64,
    ) -> Result<Option<Self>, String> {
        let roster = &*nodes.roster();
        let others =
            roster.file().retention.iter().flat_map(|it| &it.archives).filter(|it| Some(it.key) != own);
        let mut looks = Look::at_all(
            others.map(|it| Arc::new(Remote::new(it.clone()).dialing_by(dialer.clone()))).collect(),
            roster,
        )
        .await;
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
        let resumptions = holdings(&looks).flat_map(Holding::resumptions).chain([peers.first_held(0, true)]);
        let last_lacking = resumptions.filter_map(|it| it.checked_sub(1));
        let Some(from) = from.or(last_lacking.filter(is_lost).max().map(|it| it + 1)) else {
            return Ok(None);
        };
        let archived = Self::in_archives(nodes, &mut looks, &peers, from, entries).await;
        if archived.as_ref().is_none_or(|it| it.before.size() > from)
            && let Some(found) = Self::on_nodes(nodes, &peers, from, entries).await
        {
            return Ok(Some(found));
        }
        archived.map(Some).ok_or_else(|| {
            let trouble = |it: &Look| {
                Some(format!("; archive {:?} {}", it.remote.record.name, it.holding.as_ref().err()?))
            };
            let troubles = String::from_iter(looks.iter().filter_map(trouble));
            format!(
                "no archive of the roster gives a snapshot from there on that the nodes bear out{troubles}"
            )
        })
    }

    /// The earliest first segment of at most `entries` that a folder's log can supply, and that ends after `from`.
    pub fn in_folder(folder: &Path, log: &tidewatch_store::Reader, from: u64, entries: u64) -> Option<Self> {
        segments_at(first_known(folder, log)?.max(from), entries, log.floor()..log.size()).find_map(|it| {
            Some(Self { before: tree_before(log, it.start)?, snapshot: snapshot_at(folder, log, it.end)? })
        })
    }

    /// One that has the index `from`, worked out from the snapshot at some node's floor.
    async fn on_nodes(nodes: &Reader, peers: &Peers, from: u64, entries: u64) -> Option<Self> {
        let (roster, size, first_mark) = (nodes.roster(), nodes.longest().await.ok()?, peers.first_mark());
        let at_node = async |node: &NodeRecord| {
            let http = Http::of([node]).in_network(roster.params().network);
            let bytes = http.get_at_most(NodeId(0), path::FLOOR, SNAPSHOT_BYTES_MAX).await.ok()?;
            let snapshot = Snapshot { first_mark, ..borsh::from_slice(&bytes).ok()? };
            let mut tree = snapshot.before.clone();
            let floor = tree.size().checked_add(snapshot.entries.len() as u64)?;
            let segment = segments_at(from, entries, floor..size).next()?;
            snapshot.entries.iter().for_each(|entry| tree.push(entry.leaf()));
            snapshot.state_after(&tree).ok().filter(|state| state.mark.is_some())?;
            let mut tip = Tip::at(&snapshot, &tree);
            read_on(nodes, &mut tip, segment.start).await?;
            let before = tip.tree.clone();
            read_on(nodes, &mut tip, segment.end).await?;
            nodes.prefix(&tip.tree).await.ok().map(|_| Self { before, snapshot: tip.snapshot() })
        };
        for node in roster.nodes() {
            if let Some(found) = at_node(node).await {
                return Some(found);
            }
        }
        None
    }

    async fn in_archives(
        nodes: &Reader,
        looks: &mut [Look],
        peers: &Peers,
        from: u64,
        entries: u64,
    ) -> Option<Self> {
        let roster = &*nodes.roster();
        let proves = async |tree: &Frontier| nodes.prefix(tree).await.is_ok();
        for segment in first_segments(looks, from.saturating_add(1)) {
            let Some((prefix, snapshot)) =
                snapshots::proved(looks, roster, segment.end, peers.first_mark(), proves).await
            else {
                continue;
            };
            let start = segment.start.max(segment.end.saturating_sub(entries));
            for look in looks.iter().filter(|it| it.covers(&segment) && !snapshot.entries.is_empty()) {
                if let Some(before) = look.remote.tree_within(&prefix.tree, start).await {
                    return Some(Self { before, snapshot });
                }
            }
        }
        None
    }
}

/// The segments of at most so many `entries` that have an index and lie within `held`, the longest first.
fn segments_at(index: u64, entries: u64, held: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let lengths =
        std::iter::successors(Some(entries), |it| Some(it / 2)).take_while(|&it| it >= PIECE_ENTRIES);
    let segments = lengths.map(move |it| index - index % it..(index - index % it).saturating_add(it));
    segments.filter(move |it| held.start <= it.start && it.end <= held.end)
}

async fn read_on(nodes: &Reader, tip: &mut Tip, size: u64) -> Option<()> {
    while let start = tip.tree.size()
        && start < size
    {
        tip.extend(&nodes.entries(start..size.min(start + u64::from(PAGE_ENTRIES_MAX))).await.ok()?);
    }
    Some(())
}
