//! What the archives say at one look, and how far enough of them agree.

use std::ops::Range;
use std::sync::Arc;

use futures_util::future::join_all;
use tidewatch_proof::{Holding, Roster};
use tidewatch_store::Reader;

use super::ArchiveStatus;
use super::remote::{Answer, Remote};

/// An archive whose whole segments end this far before the log does is behind: nine minutes of the full valley.
const LAG_ENTRIES_MAX: u64 = 1 << 20;

/// An archive at one look.
pub(crate) struct Look {
    pub(crate) remote: Arc<Remote>,
    pub(crate) holding: Answer<Holding>,
}

impl Look {
    pub(crate) async fn at_all(remotes: Vec<Arc<Remote>>, roster: &Roster) -> Vec<Self> {
        let look = async |remote: Arc<Remote>| {
            let holding = async {
                let holding = remote.holding(&roster.params().network).await?;
                remote.settle(&holding).await.map(|()| holding)
            };
            Self { holding: holding.await, remote }
        };
        join_all(remotes.into_iter().map(look)).await
    }

    pub(crate) fn covers(&self, indices: &Range<u64>) -> bool {
        self.holding.as_ref().is_ok_and(|it| it.covers(indices))
    }

    pub(crate) fn status(&self, log: &Reader) -> ArchiveStatus {
        let (start, size) = self.holding.as_ref().map_or((0, 0), |it| (it.start, it.reach(it.start)));
        let trouble = match &self.holding {
            Err(why) => Some(why.clone()),
            Ok(Holding { is_stuck: true, .. }) => Some("is stuck or damaged: see its messages".into()),
            Ok(_) if start > log.floor() => Some(format!(
                "begins at index {start}, and lacks this node's entries from {} on",
                log.floor()
            )),
            Ok(_) => (size < log.floor().max(log.size().saturating_sub(LAG_ENTRIES_MAX)))
                .then(|| format!("is behind, with {size} of {} entries", log.size())),
        };
        ArchiveStatus { name: self.remote.record.name.clone(), start, size, trouble }
    }
}

/// The words of those that have answered.
pub(crate) fn holdings(looks: &[Look]) -> impl Iterator<Item = &Holding> {
    looks.iter().flat_map(|look| &look.holding)
}

/// The last place up to a size at which all archives' segments end.
pub(crate) fn shared_end(looks: &[Look], size: u64) -> u64 {
    size - size % holdings(looks).map(|it| it.segment_entries).max().unwrap_or(1)
}

/// The largest of the archives' sizes that enough of them reach.
pub(crate) fn nth_largest(sizes: impl Iterator<Item = u64>, needed: usize) -> Option<u64> {
    let mut sizes = Vec::from_iter(sizes);
    sizes.sort_unstable();
    sizes.into_iter().nth_back(needed - 1)
}

/// For each archive, the first segment that it vouches for and that ends at `index` or later.
pub(crate) fn first_segments(looks: &[Look], index: u64) -> Vec<Range<u64>> {
    let first = |holding: &Holding| {
        let step = holding.segment_entries;
        let segment = |from: u64| {
            let end = from.checked_add(1)?.max(index).checked_next_multiple_of(step)?;
            Some(end - step..end).filter(|it| holding.covers(it))
        };
        holding.resumptions().filter_map(segment).min_by_key(|it| it.end)
    };
    let mut segments = Vec::from_iter(holdings(looks).filter_map(first));
    segments.sort_by_key(|it| it.end);
    segments
}
