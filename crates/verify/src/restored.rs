//! Seals from after a restore.
//!
//! A log that was lost may have had the same keys and rounds, if it was an earlier try that was dated ahead, or if the restore
//! has no date. A seal does not say which log it is of, but a mark names its roster. So only a receipt with no such mark needs
//! the present log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::ensure;
use futures_util::{StreamExt, stream};
use tidewatch_client::Reader;
use tidewatch_client::roster::Currency;
use tidewatch_proof::{Change, Hash, Receipt, Roster, epoch_of};
use tokio::time::timeout;

const HEADS_AT_ONCE: usize = 8;
/// Receipts must verify offline too, so nodes that are out of reach are not waited for long.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);

/// The size and the root of each log that such a seal vouches for.
#[derive(Default)]
pub(crate) struct MaybeLost {
    heads: BTreeSet<(u64, Hash)>,
    /// Whether no mark places one of the receipts in the roster's own log.
    pub(crate) needs_nodes: bool,
}

impl MaybeLost {
    pub(crate) fn of<'a>(receipts: impl Iterator<Item = &'a Receipt>, roster: &Roster) -> Self {
        let is_dated = |it| Change::from_text(it).is_ok_and(|change| change.restored_at.is_some());
        let dated =
            (1..).zip(roster.transitions()).find(|(_, it)| is_dated(&it.text)).map(|(epoch, _)| epoch);
        let Some(ended) = dated.into_iter().chain(roster.undated_restore()).min() else {
            return Self::default();
        };
        let later = Vec::from_iter(receipts.filter(|it| epoch_of(it.seal.head.round) > ended));
        let head = |it: &Receipt| (it.seal.head.size, it.seal.head.root);
        // For each log, the index of the last mark that it shares with the roster's.
        let mut shared = BTreeMap::new();
        for mark in later.iter().filter(|it| is_own_mark(it, roster)) {
            let last = shared.entry(head(mark)).or_default();
            *last = mark.index.max(*last);
        }
        let needs_nodes = later.iter().any(|it| shared.get(&head(it)) < Some(&it.index));
        Self { heads: later.into_iter().map(head).collect(), needs_nodes }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.heads.is_empty()
    }

    /// Fails if one is no part of the present log. Returns whether the nodes have answered.
    pub(crate) async fn compare(&self, reader: &Reader, currency: Currency) -> anyhow::Result<bool> {
        // With no quorum, one node can still prove the root at any size that it has.
        let newest = match currency {
            Currency::Current => timeout(ANSWER_TIME_MAX, reader.newest()).await.ok().and_then(Result::ok),
            _ => None,
        };
        // A liar may have kept the lost log.
        let reader = newest.map_or(reader.clone(), |head| reader.tied_to(head));
        let is_kept = async |&(size, root): &(u64, Hash)| match newest.is_none_or(|it| size <= it.size) {
            true => Some(timeout(ANSWER_TIME_MAX, reader.root_at(size)).await.ok()?.ok()? == root),
            false => Some(false),
        };
        let mut answers = stream::iter(&self.heads).map(is_kept).buffer_unordered(HEADS_AT_ONCE);
        while let Some(answer) = answers.next().await {
            let Some(is_kept) = answer else { return Ok(false) };
            ensure!(is_kept, "its seal is of a log that was lost in a restore");
        }
        Ok(true)
    }
}

/// Whether it is of a mark that names this roster or a forerunner, and stands within that one's epoch.
fn is_own_mark(receipt: &Receipt, roster: &Roster) -> bool {
    receipt.entry.mark().is_some_and(|mark| {
        let end = roster.transition(mark.next_epoch());
        roster.is_named_by(&mark) && end.is_none_or(|it| receipt.index < it.closing.size())
    })
}
