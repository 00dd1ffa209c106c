//! A stopped node's log as the source of an archive, for a valley in which no node can serve any more.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use tidewatch_archive::{Error, Result, Source};
use tidewatch_node::{Beginning, Node};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, NodeId, Prefix, Roster, Seal};
use tidewatch_protocol::{PIECE_ENTRIES, Recovered, logged_size};
use tidewatch_store::{FolderDisk, Inspection, OpenError, Owner, Store};

use crate::changes::in_folder;
use crate::held::Held;

/// A data folder that is read with no node running.
pub struct StoppedNode {
    folder: PathBuf,
    store: Store,
    roster: Arc<Roster>,
    seal: Seal,
}

impl StoppedNode {
    /// Opens the folder of the node that has this config file, or a folder that no node runs on, such as a log that was set aside.
    pub fn open(path: &Path, mut roster: Arc<Roster>) -> anyhow::Result<Self> {
        let (folder, (mut store, recovered)) = if path.is_dir() {
            (path.to_owned(), open_folder(path, &roster)?)
        } else {
            let node = Node::load(path)?;
            ensure!(node.config.data.is_dir(), "its node has no data folder");
            let opened = Store::open(node.disk()?, Owner::with_keys(&roster, &node.secret.public()))?;
            (node.config.data, opened)
        };
        let changes = in_folder(&mut store)?;
        let is_whole = match recovered {
            // The node of a disk that has turned up cannot be started to do this.
            Recovered::Sound(records) => {
                let logged = logged_size(&records);
                if logged > store.reader().size() {
                    Held::replay(&mut store, &roster, &records)?;
                }
                logged <= store.reader().size()
            }
            Recovered::Lost => path.is_dir(),
        };
        ensure!(
            is_whole,
            "its node was not stopped cleanly, so its newest readings may be only in its journal. Start it, stop it with \
             SIGTERM once it has started, and copy again"
        );
        for transition in changes.iter().skip(roster.transitions().count()) {
            roster = Arc::new(
                roster
                    .follow(transition)
                    .context("its folder has a change that this roster does not lead to")?,
            );
        }
        let seal = store.reader().seal().context("its log is empty")?;
        seal.verify(&roster).context("its newest seal does not verify under this roster")?;
        Ok(Self { folder, store, roster, seal })
    }

    /// Where a new archive with segments of at most so many entries begins, unless that is with the log.
    pub fn beginning(&self, from: u64, entries: u64) -> anyhow::Result<Option<Beginning>> {
        let (log, floor) = (self.store.reader(), self.store.reader().floor());
        if floor == 0 && from < entries {
            return Ok(None);
        }
        Beginning::in_folder(&self.folder, &log, from, entries).map(Some).with_context(|| {
            format!(
                "its log has the entries from {floor} to {}, and no whole segment there to begin an archive with. Name an \
                 archive that reaches that far, or read another node's folder",
                log.size()
            )
        })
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

/// Opens a log as that of whichever node it names.
fn open_folder(folder: &Path, roster: &Roster) -> anyhow::Result<(Store, Recovered)> {
    // No store must be begun in some other folder.
    Inspection::open(FolderDisk::read_only(folder)?, &roster.params())?;
    let owner = Owner::of(roster, NodeId(0));
    Ok(match Store::open(FolderDisk::open(folder)?, owner) {
        Err(OpenError::OtherNode { found }) => {
            let owner =
                Owner { key: found.key.unwrap_or(owner.key), first_place: found.first_place, ..owner };
            Store::open(FolderDisk::open(folder)?, owner)?
        }
        opened => opened?,
    })
}

fn unreadable(why: tidewatch_store::ReadError) -> Error {
    Error::Source(format!("cannot read the node's log: {why}"))
}
