//! Seals that the keys of retired nodes could have forged.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::ensure;
use futures_util::{StreamExt, stream};
use serde_json::{Value, json};
use tidewatch_client::Reader;
use tidewatch_client::roster::Currency;
use tidewatch_proof::{Hash, Roster, Seal, epoch_of};

const HEADS_AT_ONCE: usize = 8;

/// Why a file's seals may not be of the valley's present log.
#[derive(Default)]
pub struct Doubts {
    /// The size and the root of each log that only such seals vouch for.
    heads: BTreeSet<(u64, Hash)>,
    /// Whether any seal may be such a one, since the valley's present roster could not be had.
    pub(crate) of_the_roster: bool,
    /// Whether a seal may be of a log that was lost in a restore.
    pub(crate) of_a_restore: bool,
}

impl Doubts {
    pub(crate) fn of<'a>(seals: impl Iterator<Item = &'a Seal>, roster: &Roster) -> Self {
        let doubted = seals.filter(|seal| seal.rests_on_retired_keys(roster));
        Self { heads: doubted.map(|seal| (seal.head.size, seal.head.root)).collect(), ..Self::default() }
    }

    /// Whether there is no such reason.
    pub fn is_empty(&self) -> bool {
        self.heads.is_empty() && !self.of_the_roster && !self.of_a_restore
    }

    /// Compares them with the present log, and fails if one is no part of it. They all stay if the nodes do not answer.
    pub(crate) async fn settle(&mut self, reader: &Reader) -> anyhow::Result<()> {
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
    pub fn warning(&self, name: &str) -> Option<String> {
        if self.of_the_roster {
            return Some(format!(
                "UNVERIFIED {name}: the nodes show that there is another roster, which could not be fetched, so the keys that sealed it \
                 may have retired. Verify it with the valley's present roster, or where a quorum of nodes can be reached."
            ));
        }
        if self.of_a_restore {
            return Some(format!(
                "UNVERIFIED {name}: this valley has been restored, so only its nodes can tell whether this is of a log that was \
                 lost. Verify it where a quorum can be reached, or fetch it anew with `receipt`, whose proofs verify offline."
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

/// Whose quorum made a seal, and what is known of the rosters since.
pub struct Sealer<'a> {
    seal: &'a Seal,
    epoch: u32,
    nodes: usize,
    /// The newest roster that the verifier has, and whether a quorum of its nodes know of no later one.
    newest: u32,
    is_current: bool,
}

impl<'a> Sealer<'a> {
    /// `roster` is the newest that could be had.
    pub fn of(seal: &'a Seal, roster: &Roster, currency: Currency) -> Self {
        let newest = roster.params().epoch;
        // A roster also verifies the seals of later ones that have the same nodes.
        let epoch = epoch_of(seal.head.round).min(newest);
        let nodes = roster.edition(epoch).map_or(roster.nodes().len(), |it| it.vote_keys.len());
        Self { seal, epoch, nodes, newest, is_current: currency == Currency::Current }
    }

    /// Adds the same to an entry's JSON object.
    pub fn add_to(&self, object: &mut Value) {
        object["roster"] =
            json!({ "sealed_by": self.epoch, "newest": self.newest, "is_current": self.is_current });
    }
}

impl fmt::Display for Sealer<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seal, epoch, nodes, newest, is_current } = self;
        let (signers, round) = (seal.signers.count(), seal.head.round);
        let currency = if *is_current { "is current" } else { "is not shown to be current" };
        write!(out, "by {signers} of {nodes} nodes, by round {round}, as a quorum of roster {epoch}")?;
        if epoch == newest {
            write!(out, ", which {currency}")
        } else {
            write!(out, "; roster {newest} {currency}")
        }
    }
}
