//! What `verify` does with seals from after a restore that has no date.
//!
//! Earlier releases dated none. So the log that was lost may have had later epochs too, with the same keys and rounds, and
//! only the present log tells their seals from its own.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use futures_util::{StreamExt, stream};
use tidewatch_client::Reader;
use tidewatch_proof::{Hash, Roster, Seal, epoch_of};
use tokio::time::timeout;

const HEADS_AT_ONCE: usize = 8;
/// Receipts must verify offline too, so nodes that are out of reach are not waited for long.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);

/// The size and the root of each log that such a seal vouches for.
#[derive(Default)]
pub(super) struct MaybeLost(BTreeSet<(u64, Hash)>);

impl MaybeLost {
    pub(super) fn of<'a>(seals: impl Iterator<Item = &'a Seal>, roster: &Roster) -> Self {
        let Some(ended) = roster.undated_restore() else {
            return Self::default();
        };
        let heads = seals.map(|seal| seal.head).filter(|head| epoch_of(head.round) > ended);
        Self(heads.map(|head| (head.size, head.root)).collect())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Fails if one is no part of the present log. Returns whether the nodes have answered.
    pub(super) async fn compare(&self, reader: &Reader) -> anyhow::Result<bool> {
        // With no quorum, one node can still prove the root at any size that it has.
        let newest = timeout(ANSWER_TIME_MAX, reader.newest()).await.ok().and_then(Result::ok);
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
