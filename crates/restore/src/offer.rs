//! What one node has left. All of it proves itself, so no offer is trusted.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, anyhow};
use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_follower::export::timestamp;
use tidewatch_node::Node;
use tidewatch_proof::merkle::{self, Frontier};
use tidewatch_proof::{Entry, Hash, Roster, Seal, Snapshot, Transition};
use tidewatch_protocol::epoch::Disk;
use tidewatch_protocol::{Log, PIECE_ENTRIES, Recovered};
use tidewatch_store::{FolderDisk, Store};

use crate::date::now;
use crate::folder::{self, Note};
use crate::held::Held;

const PREFIX: &str = "tidewatch-offer-3 ";
/// An offer has about so much of its log's end. That spans what an archive or another disk usually lacks.
const RECENT_BYTES: usize = 16 << 20;

/// An offer, and what messages call it.
pub type Named = (String, Offer);

/// What is left in one node's data folder.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub(crate) network: Hash,
    /// The node's public key.
    pub(crate) key: [u8; 32],
    pub(crate) nonce: Hash,
    /// When it was made, in seconds since 1970 by its machine's clock. Nothing proves this.
    pub(crate) made_at: u64,
    /// The changes of the roster in its folder.
    pub(crate) changes: Vec<Transition>,
    /// The entries in its log, and their end, if a seal proves that.
    pub(crate) size: u64,
    pub(crate) end: Option<(Seal, Snapshot)>,
    /// The entries that lead to that end, and the tree before them.
    pub(crate) recent: (Frontier, Vec<Entry>),
    /// Its journal's vertices and certificates of later rounds.
    pub(crate) records: Vec<Vec<u8>>,
}

impl Offer {
    /// The offer of a node that has no data folder, or has this one.
    pub fn of(node: &Node, disk: Option<FolderDisk>) -> anyhow::Result<Self> {
        let mut note = Note::read(node)?.unwrap_or_default();
        let nonce = *note.nonce.get_or_insert_with(rand::random);
        if disk.is_some() { note.write_within(node) } else { note.write(node) }?;
        let (network, key) = (node.roster.params().network, node.secret.public().key);
        let empty = Self { network, key, nonce, made_at: now(), ..Self::default() };
        let Some(disk) = disk else { return Ok(empty) };

        let (mut store, records) = folder::open(node, disk)?;
        let data = || node.config.data.display().to_string();
        let Held { mut changes, roster, records } =
            Held::replay(&mut store, &node.roster, &records).with_context(data)?;
        let (size, end, recent) = (store.frontier().size(), sealed_end(&store), recent(&store));
        changes.extend(unsaved_change(store, &roster).with_context(data)?);
        Ok(Self { changes, size, end, recent, records, ..empty })
    }

    /// Locks a node's data folder, if it has one.
    pub fn disk_of(node: &Node) -> tidewatch_node::Result<Option<FolderDisk>> {
        node.config.data.exists().then(|| node.disk()).transpose()
    }

    /// Its size and its age, in words.
    pub fn describe(&self) -> String {
        format!("{} entries, offered at {}", self.size, timestamp(self.made_at.saturating_mul(1000)))
    }

    /// As one line.
    pub fn to_text(&self) -> String {
        format!("{PREFIX}{}", hex::encode(borsh::to_vec(self).expect("memory takes any bytes")))
    }

    /// Reads a file with that line.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let bytes = text.trim_ascii().strip_prefix(PREFIX.as_bytes()).and_then(|it| hex::decode(it).ok());
        bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()).ok_or_else(|| {
            anyhow!(
                "{} is not the whole of what this release's `tidewatch restore offer` prints",
                path.display()
            )
        })
    }
}

/// The end of the roster's epoch, if the node has logged that and was stopped before it had saved the change.
fn unsaved_change(store: Store, roster: &Roster) -> io::Result<Option<Transition>> {
    let Disk { epochs, changes, .. } = store.into_disk(Recovered::Lost, None)?;
    let Some(closing) = epochs.closing() else { return Ok(None) };
    let stagings = changes.stagings.into_iter().flatten();
    let mut staged = stagings.map(|it| Transition { text: it.text, closing: closing.clone() });
    Ok(staged.find(|transition| roster.follow(transition).is_ok()))
}

/// The log's last entries, which reach back no further than its floor or any damage, and the tree before them.
fn recent(store: &Store) -> (Frontier, Vec<Entry>) {
    let (reader, mut before, mut pieces, mut bytes) =
        (store.reader(), store.frontier().clone(), Vec::new(), 0);
    while bytes < RECENT_BYTES
        && let Some(last) = before.size().checked_sub(1)
        && let Ok(piece) = reader.range(last - last % PIECE_ENTRIES..last + 1)
        && let (leaves, head) = (Vec::from_iter(piece.entries.iter().map(Entry::leaf)), piece.seal.head)
        && let Some(tree) = merkle::prefix_frontier(piece.start, &leaves, &piece.proof, head.size, &head.root)
    {
        before = tree;
        bytes += piece.entries.iter().map(|entry| entry.bytes().len()).sum::<usize>();
        pieces.push(piece.entries);
    }
    (before, pieces.into_iter().rev().flatten().collect())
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
