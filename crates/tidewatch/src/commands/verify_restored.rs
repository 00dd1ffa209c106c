//! What `verify` does with seals from after a restore.
//!
//! A log that was lost may have had the same keys and rounds, if it was an earlier try that was dated ahead, or if the restore
//! has no date. Only the present log tells its seals from its own.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use futures_util::{StreamExt, stream};
use tidewatch_client::Reader;
use tidewatch_client::roster::Currency;
use tidewatch_proof::{Change, Hash, Roster, Seal, epoch_of};
use tokio::time::timeout;

const HEADS_AT_ONCE: usize = 8;
/// Receipts must verify offline too, so nodes that are out of reach are not waited for long.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);

/// The size and the root of each log that such a seal vouches for.
#[derive(Default)]
pub(super) struct MaybeLost(BTreeSet<(u64, Hash)>);

impl MaybeLost {
    pub(super) fn of<'a>(seals: impl Iterator<Item = &'a Seal>, roster: &Roster) -> Self {
        let is_dated = |it| Change::from_text(it).is_ok_and(|change| change.restored_at.is_some());
        let dated =
            (1..).zip(roster.transitions()).find(|(_, it)| is_dated(&it.text)).map(|(epoch, _)| epoch);
        let Some(ended) = dated.into_iter().chain(roster.undated_restore()).min() else {
            return Self::default();
        };
        let heads = seals.map(|seal| seal.head).filter(|head| epoch_of(head.round) > ended);
        Self(heads.map(|head| (head.size, head.root)).collect())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Fails if one is no part of the present log. Returns whether the nodes have answered.
    pub(super) async fn compare(&self, reader: &Reader, currency: Currency) -> anyhow::Result<bool> {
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
        let mut answers = stream::iter(&self.0).map(is_kept).buffer_unordered(HEADS_AT_ONCE);
        while let Some(answer) = answers.next().await {
            let Some(is_kept) = answer else { return Ok(false) };
            ensure!(is_kept, "its seal is of a log that was lost in a restore");
        }
        Ok(true)
    }
}
