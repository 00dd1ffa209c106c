//! What `verify` does with seals that the keys of retired nodes could have forged.

use std::collections::BTreeSet;

use anyhow::ensure;
use futures_util::{StreamExt, stream};
use tidewatch_client::Reader;
use tidewatch_proof::{Hash, Roster, Seal};

const HEADS_AT_ONCE: usize = 8;

#[derive(Default)]
pub(super) struct Doubts {
    /// The size and the root of each log that only such seals vouch for.
    heads: BTreeSet<(u64, Hash)>,
    /// Whether any seal may be such a one, since the valley's present roster could not be had.
    pub(super) of_the_roster: bool,
}

impl Doubts {
    pub(super) fn of<'a>(seals: impl Iterator<Item = &'a Seal>, roster: &Roster) -> Self {
        let doubted = seals.filter(|seal| seal.rests_on_retired_keys(roster));
        Self { heads: doubted.map(|seal| (seal.head.size, seal.head.root)).collect(), of_the_roster: false }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.heads.is_empty() && !self.of_the_roster
    }

    /// Compares them with the present log, and fails if one is no part of it. They all stay if the nodes do not answer.
    pub(super) async fn settle(&mut self, reader: &Reader) -> anyhow::Result<()> {
        let ask =
            async |&(size, root): &(u64, Hash)| reader.root_at(size).await.map(|own| (size, own == root));
        let mut answers = stream::iter(&self.heads).map(ask).buffer_unordered(HEADS_AT_ONCE);
        while let Some(answer) = answers.next().await {
            let Ok((size, is_true)) = answer else { return Ok(()) };
            ensure!(
                is_true,
                "its seal of {size} entries is not of this valley's log: retired nodes' keys have forged it"
            );
        }
        drop(answers);
        self.heads.clear();
        Ok(())
    }

    /// What is said of a file with such seals.
    pub(super) fn warning(&self, name: &str) -> Option<String> {
        if self.of_the_roster {
            return Some(format!(
                "UNVERIFIED {name}: a node tells of another roster, which could not be fetched, so the keys that sealed it \
                 may have retired. Verify it with the valley's present roster, or where a quorum of nodes can be reached."
            ));
        }
        (!self.is_empty()).then(|| {
            format!(
                "UNVERIFIED {name}: the nodes that sealed it have been replaced, and whoever has their keys could have \
                 forged it. Verify it where a present node can be reached, or fetch it anew with `receipt` or `evidence`."
            )
        })
    }
}
