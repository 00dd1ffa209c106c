//! A stopped node's log as the source of an archive, for a valley in which no node can serve any more.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use tidewatch_archive::{Error, Result, Source};
use tidewatch_node::Node;
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Prefix, Roster, Seal};
use tidewatch_protocol::{PIECE_ENTRIES, Recovered, logged_size};
use tidewatch_store::{Owner, Store};

use crate::changes::in_folder;

/// A data folder that is read with no node running.
pub struct StoppedNode {
    store: Store,
    roster: Arc<Roster>,
    seal: Seal,
}

impl StoppedNode {
    /// Opens the folder of the node that has this config file.
    pub fn open(config: &Path, mut roster: Arc<Roster>) -> anyhow::Result<Self> {
        let node = Node::load(config)?;
        ensure!(node.config.data.is_dir(), "its node has no data folder");
        let (mut store, recovered) =
            Store::open(node.disk()?, Owner::with_keys(&roster, &node.secret.public()))?;
        ensure!(
            matches!(&recovered, Recovered::Sound(records) if logged_size(records) <= store.reader().size()),
            "its node was not stopped cleanly, so its newest readings may be only in its journal. Start it, stop it with \
             SIGTERM once it has started, and copy again"
        );
        for transition in in_folder(&mut store)?.iter().skip(roster.transitions().count()) {
            roster = Arc::new(
                roster
                    .follow(transition)
                    .context("its folder has a change that this roster does not lead to")?,
            );
        }
        let seal = store.reader().seal().context("its log is empty")?;
        seal.verify(&roster).context("its newest seal does not verify under this roster")?;
        Ok(Self { store, roster, seal })
    }

    /// The entries under its newest seal.
    pub fn size(&self) -> u64 {
        self.seal.head.size
    }

    /// Where the first piece begins that a read has found damaged, of those with entries from this index on.
    pub fn damage_from(&self, index: u64) -> Option<u64> {
        Some(self.store.reader().first_damaged(index / PIECE_ENTRIES)? * PIECE_ENTRIES)
    }
}

impl Source for StoppedNode {
    fn roster(&self) -> Arc<Roster> {
        self.roster.clone()
    }

    async fn entries(&self, indices: Range<u64>) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        while let next = indices.start + entries.len() as u64
            && next < indices.end
        {
            entries.extend(self.store.reader().range(next..indices.end).map_err(unreadable)?.entries);
        }
        Ok(entries)
    }

    async fn prefix(&self, tree: &Frontier) -> Result<Prefix> {
        // Under its own epoch's closing, a copy that ends early verifies without the later changes.
        let closings = self.roster.transitions().map(|it| &it.closing.mark.seal);
        let prove =
            |seal: &Seal| Ok((self.store.reader().consistency(tree.size(), seal.head.size)?, seal.clone()));
        // The proof of a closing needs its piece, which may be the damaged one.
        let (proof, seal) = closings
            .map(prove)
            .find(Result::is_ok)
            .unwrap_or_else(|| prove(&self.seal))
            .map_err(unreadable)?;
        let prefix = Prefix { tree: tree.clone(), proof, seal };
        prefix
            .verify_path()
            .map_err(|_| Error::Source("the node's log does not begin with the archive's".into()))?;
        Ok(prefix)
    }
}

fn unreadable(why: tidewatch_store::ReadError) -> Error {
    Error::Source(format!("cannot read the node's log: {why}"))
}
