//! What one node has left. All of it proves itself, so no offer is trusted.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_node::Node;
use tidewatch_proof::{Hash, Seal, Snapshot, Transition, merkle};
use tidewatch_protocol::{Log, RosterKeys, replay_journal};
use tidewatch_store::{FolderDisk, Store};

use super::folder::{self, Note};

const PREFIX: &str = "tidewatch-offer-1 ";

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Offer {
    pub(super) network: Hash,
    /// The node's public key.
    pub(super) key: [u8; 32],
    pub(super) nonce: Hash,
    /// The changes of the roster in its folder.
    pub(super) changes: Vec<Transition>,
    /// The entries in its log, and their end, if a seal proves that.
    pub(super) size: u64,
    pub(super) end: Option<(Seal, Snapshot)>,
    /// Its journal's vertices and certificates of later rounds.
    pub(super) records: Vec<Vec<u8>>,
}

impl Offer {
    /// First brings the node's log as far as its own journal's seals reach.
    pub(super) fn of(node: &Node, disk: FolderDisk) -> anyhow::Result<Self> {
        let (mut store, mut records) = folder::open(node, disk)?;
        let (changes, data) = (store.transitions()?, || node.config.data.display().to_string());
        let roster = Arc::new(folder::roster_after(&node.roster, &changes).with_context(data)?);
        let (params, keys) = (roster.params(), RosterKeys::new(roster.clone(), node.secret.clone()));
        if store.frontier().size() >= roster.first_index() {
            records = replay_journal(&params, &keys, &mut store, records).with_context(data)?;
            store.begin_checkpoint().with_context(data)?;
        }
        let nonce = if let Some(Note::Offered(nonce)) = Note::read(node)? { nonce } else { rand::random() };
        Note::Offered(nonce).write(node)?;
        let (network, key, size) = (params.network, node.secret.public().key, store.frontier().size());
        Ok(Self { network, key, nonce, changes, size, end: sealed_end(&store), records })
    }

    pub(super) fn to_text(&self) -> String {
        format!("{PREFIX}{}", hex::encode(borsh::to_vec(self).expect("memory takes any bytes")))
    }

    pub(super) fn load(path: &Path) -> anyhow::Result<Self> {
        let text = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let bytes = text.trim_ascii().strip_prefix(PREFIX.as_bytes()).and_then(|it| hex::decode(it).ok());
        bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()).ok_or_else(|| {
            anyhow!("{} is not the whole of what `tidewatch restore offer` prints", path.display())
        })
    }
}

/// `None` if the log has no mark, or the node was stopped while it fetched entries beyond its seal.
fn sealed_end(store: &Store) -> Option<(Seal, Snapshot)> {
    let seal = store.seal().filter(|seal| seal.head.size == store.frontier().size())?.clone();
    let (reader, state) = (store.reader(), store.state());
    let mark = reader.receipt(state.mark.as_ref()?.0).ok()?;
    let before = merkle::prefix_frontier(
        mark.index,
        &[mark.entry.leaf()],
        &mark.path,
        seal.head.size,
        &seal.head.root,
    )?;
    let (entries, sensors) = (vec![mark.entry], state.sensors.to_vec());
    Some((seal, Snapshot { before, entries, sensors, first_mark: Some(reader.first_mark()) }))
}
