//! What the archives say at one look, and how far enough of them agree.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::future::join_all;
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Holding, Prefix, Roster, Snapshot};
use tidewatch_protocol::PIECE_ENTRIES;
use tidewatch_store::Reader;

use super::ArchiveStatus;
use super::checks::STRETCH_PIECES;
use super::remote::{Answer, Remote};

/// An archive whose whole segments end this far before the log does is behind: nine minutes of the full valley.
const LAG_ENTRIES_MAX: u64 = 1 << 20;

/// An archive at one look.
pub(super) struct Look {
    pub(super) remote: Arc<Remote>,
    pub(super) holding: Answer<Holding>,
    /// Where its whole segments end, if it counts for a skip though its word stops short at damage.
    pub(super) past_damage: Option<u64>,
}

impl Look {
    pub(super) fn size(&self) -> u64 {
        self.holding.as_ref().map_or(0, |holding| holding.size)
    }

    /// How far it can bear out a snapshot.
    pub(super) fn reach(&self) -> u64 {
        self.holding.as_ref().map_or(0, |holding| self.past_damage.unwrap_or(holding.size))
    }

    /// Where its whole segments end, if that is beyond what it vouches for.
    pub(super) async fn end_past_damage(&self) -> Option<u64> {
        let holding = self.holding.as_ref().ok().filter(|holding| holding.is_stuck)?;
        let end = self.remote.end().await.ok()??.tree.size();
        Some(end - end.checked_rem(holding.segment_entries)?).filter(|&end| end > holding.size)
    }

    pub(super) fn status(&self, log: &Reader) -> ArchiveStatus {
        let trouble = match &self.holding {
            Err(why) => Some(why.clone()),
            Ok(Holding { is_stuck: true, .. }) => Some("is stuck or damaged: see its messages".into()),
            Ok(Holding { size, .. }) => (*size < log.floor().max(log.size().saturating_sub(LAG_ENTRIES_MAX)))
                .then(|| format!("is behind, with {size} of {} entries", log.size())),
        };
        ArchiveStatus { name: self.remote.record.name.clone(), size: self.size(), trouble }
    }
}

/// The most entries that enough archives vouch for.
pub(super) fn vouched(looks: &[Look], needed: usize, counts: impl Fn(&Holding) -> bool) -> Option<u64> {
    nth_largest(looks.iter().filter(|look| look.holding.as_ref().is_ok_and(&counts)).map(Look::reach), needed)
}

/// The last place up to a size at which all archives' segments end.
pub(super) fn shared_end(looks: &[Look], size: u64) -> u64 {
    let segments = looks.iter().flat_map(|look| &look.holding).map(|holding| holding.segment_entries);
    size - size % segments.max().unwrap_or(0).clamp(1, STRETCH_PIECES * PIECE_ENTRIES)
}

/// The largest of the archives' sizes that enough of them reach.
pub(super) fn nth_largest(sizes: impl Iterator<Item = u64>, needed: usize) -> Option<u64> {
    let mut sizes = Vec::from_iter(sizes);
    sizes.sort_unstable();
    sizes.into_iter().nth_back(needed - 1)
}

/// The newest snapshot up to a size that enough archives agree on. Its seal is not enough, since retired keys can make one,
/// and nothing proves where it says that the log's first mark is.
pub(super) async fn agreed_snapshot(
    looks: &mut [Look],
    roster: &Roster,
    needed: usize,
    vouched: u64,
) -> Option<(Prefix, Snapshot)> {
    let mut sizes = BTreeSet::from([vouched]);
    while let Some(size) = sizes.pop_last() {
        let mut found = Vec::<(Prefix, Snapshot)>::new();
        for look in looks.iter_mut().filter(|look| look.reach() >= size) {
            match look.remote.snapshot(roster, size).await {
                Ok((prefix, snapshot)) => {
                    let agrees = |it: &&(Prefix, Snapshot)| {
                        it.0.tree == prefix.tree && it.1.first_mark == snapshot.first_mark
                    };
                    if found.iter().filter(agrees).count() + 1 >= needed {
                        return Some((prefix, snapshot));
                    }
                    found.push((prefix, snapshot));
                }
                // Its first segment may be longer than another archive's last.
                Err(_) if look.holding.as_ref().is_ok_and(|it| size < it.segment_entries) => {}
                Err(why) => look.holding = Err(why),
            }
        }
        // Archives may have segments of different sizes, or be behind a liar. Each gets to name one earlier place.
        if size == vouched {
            let named =
                found.iter().map(|(prefix, _)| prefix.tree.size()).chain(looks.iter().map(Look::reach));
            sizes.extend(named.filter(|it| (1..vouched).contains(it)));
        }
    }
    None
}

/// Whether some archive shows that the log's first mark is at this index. The rest of a false snapshot would not lead to the
/// peers' seals.
pub(super) async fn proves_first_mark(looks: &[Look], tree: &Frontier, index: u64) -> bool {
    let holders = looks.iter().filter(|look| look.reach() >= tree.size());
    let pieces = join_all(holders.map(|look| look.remote.piece(tree, index / PIECE_ENTRIES))).await;
    let mut marks = pieces.iter().flatten().filter_map(|(it, _)| it[(index % PIECE_ENTRIES) as usize].mark());
    marks.any(|mark| mark.previous.is_none())
}
