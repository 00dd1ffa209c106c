//! A node's data folder during a restore.
//!
//! Until the restore is sealed, the log takes nothing that is not sealed already, so the folder can serve another try. The rest
//! waits in a note, and reaches the log at the node's first start under the restored roster.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_node::Node;
use tidewatch_proof::{Closing, Entry, Hash, NodeSecret, Roster, Transition, epoch_of};
use tidewatch_protocol::{Log, Recovered, RosterKeys, replay_journal, reset_journal};
use tidewatch_store::{FolderDisk, Owner, Store};

use crate::changes::{after, date_of};
use crate::migrate;

/// How far a node has come in a restore. It has not run since.
#[derive(Default)]
pub(crate) struct Note {
    /// What it has drawn for its offer, unless it has voted on that.
    pub(crate) nonce: Option<Hash>,
    /// Its last vote, which may have been sealed. Only another vote replaces it.
    pub(crate) vote: Option<Vote>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Vote {
    pub(crate) transition: Transition,
    /// The entries that lead from the node's log to that closing. Only an earlier release has voted without them.
    pub(crate) rest: Option<Vec<Entry>>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Stored {
    Offered(Hash),
    Voted(Vote),
    OfferedAgain(Hash, Vote),
}

impl Note {
    /// An offer makes no data folder, since the lost one may yet be put in its place. Its note holds until there is a
    /// folder with more than a draft of that note, which is all that a vote that was cut short may have left.
    fn path(node: &Node) -> PathBuf {
        let is_blank =
            |mut files: fs::ReadDir| files.all(|it| it.is_ok_and(|it| it.file_name() == "restore.part"));
        let waits = Self::beside(node).exists() && fs::read_dir(&node.config.data).is_ok_and(is_blank);
        if node.config.data.is_dir() && !waits { Self::within(node) } else { Self::beside(node) }
    }

    fn within(node: &Node) -> PathBuf {
        node.config.data.join("restore")
    }

    fn beside(node: &Node) -> PathBuf {
        node.config.data.with_added_extension("restore")
    }

    /// Locks a node's data folder, which it makes if need be, and returns the note.
    pub(crate) fn lock(node: &Node) -> anyhow::Result<(FolderDisk, Option<Self>)> {
        let (note, is_new) = (Self::read(node)?, Self::path(node) == Self::beside(node));
        let disk = node.disk()?;
        note.iter().filter(|_| is_new).try_for_each(|note| note.write_within(node))?;
        // There is seldom one.
        _ = fs::remove_file(Self::beside(node));
        Ok((disk, note))
    }

    pub(crate) fn read(node: &Node) -> anyhow::Result<Option<Self>> {
        let path = Self::path(node);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let whole = bytes.split_last_chunk::<32>().filter(|(body, hash)| blake3::hash(body) == **hash);
        let note = whole.and_then(|(body, _)| borsh::from_slice(body).ok()).map(|stored| match stored {
            Stored::Offered(nonce) => Self { nonce: Some(nonce), vote: None },
            Stored::Voted(vote) => Self { nonce: None, vote: Some(vote) },
            Stored::OfferedAgain(nonce, vote) => Self { nonce: Some(nonce), vote: Some(vote) },
        });
        note.map(Some).with_context(|| format!("{} is damaged: delete it", path.display()))
    }

    pub(crate) fn write(&self, node: &Node) -> anyhow::Result<()> {
        self.write_to(&Self::path(node))
    }

    /// For a folder in which a store is about to be opened, so that it will not be blank.
    pub(crate) fn write_within(&self, node: &Node) -> anyhow::Result<()> {
        self.write_to(&Self::within(node))
    }

    fn write_to(&self, path: &Path) -> anyhow::Result<()> {
        let body = borsh::to_vec(&match (self.nonce, self.vote.clone()) {
            (Some(nonce), None) => Stored::Offered(nonce),
            (None, Some(vote)) => Stored::Voted(vote),
            (Some(nonce), Some(vote)) => Stored::OfferedAgain(nonce, vote),
            (None, None) => return Ok(()),
        })?;
        tidewatch_disk::durable::replace(path, &[&body[..], blake3::hash(&body).as_bytes()].concat())
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// A stopped node's store, with the records that are left of its journal.
pub(crate) fn open(node: &Node, disk: FolderDisk) -> anyhow::Result<(Store, Vec<Vec<u8>>)> {
    let failed = |why: String| anyhow!("{}: {why}", node.config.data.display());
    let (mut store, recovered) = Store::open(disk, Owner::with_keys(&node.roster, &node.secret.public()))
        .map_err(|why| failed(why.to_string()))?;
    Ok(match store.with_remains(recovered).map_err(|why| failed(why.to_string()))? {
        Recovered::Sound(records) => (store, records),
        Recovered::Lost => (store, Vec::new()),
    })
}

/// Logs the sealed rounds that a stopped node has only in its journal. `roster` is its folder's. Returns the records that later
/// rounds can be derived from.
pub(crate) fn replay(
    store: &mut Store,
    roster: &Arc<Roster>,
    records: Vec<Vec<u8>>,
) -> io::Result<Vec<Vec<u8>>> {
    if store.frontier().size() < roster.first_index() {
        return Ok(records);
    }
    // Nothing is signed.
    let keys = RosterKeys::new(roster.clone(), NodeSecret::from_seed([0; 32]));
    let records = replay_journal(&roster.params(), &keys, store, records)?;
    store.begin_checkpoint().map(|()| records)
}

pub(crate) fn append(store: &mut Store, entries: &[Entry]) -> io::Result<()> {
    store.append(entries, &Vec::from_iter(entries.iter().map(Entry::leaf)))
}

/// Ends a node's part in a restore, before it starts.
///
/// The nonce that it voted for was drawn in this folder, and the node has not run since. So the restored epoch has no vote of
/// its, and its journal speaks for all from there on. An offer lapses, since the node may now save more than it has offered.
pub fn take_up(node: &Node) -> anyhow::Result<()> {
    if !Note::path(node).exists() && !Note::beside(node).exists() {
        return migrate::take_up_without_note(node);
    }
    let (disk, Some(note)) = Note::lock(node)? else { return Ok(()) };
    let (path, mut _lock) = (Note::path(node), None);
    if let Some(Vote { transition: vote, rest }) = note.vote {
        let ended = epoch_of(vote.closing.round());
        let is_settled =
            |it: &&Transition| it.text == vote.text || node.roster.params().restored_at >= date_of(&vote);
        let sealed = node.roster.transition(ended).filter(is_settled).with_context(|| {
            format!(
                "this node has voted for a restore that {} lacks. Give it the roster that `tidewatch restore seal` has \
                 written. If that restore was given up, delete {}",
                node.config.roster.display(),
                path.display()
            )
        })?;
        if sealed.text == vote.text {
            let (mut store, _) = open(node, disk)?;
            ensure!(
                close(&mut store, rest, &sealed.closing)?,
                "the log in {} has changed since the node's vote. Delete {}",
                node.config.data.display(),
                path.display()
            );
            let changes = Vec::from_iter(node.roster.transitions().take(ended as usize).cloned());
            reset_journal(&mut store, Some(after(&node.roster, &changes)?.params().base()))?;
            _lock = Some(store);
        }
    }
    fs::remove_file(&path)
        .and_then(|()| File::open(&node.config.data)?.sync_all())
        .with_context(|| format!("cannot remove {}", path.display()))
}

/// Brings a log to the closing that was sealed, unless the `rest` of its vote does not lead there. That vote may have been
/// under other holders' signatures, and so for another order and mark.
fn close(store: &mut Store, rest: Option<Vec<Entry>>, sealed: &Closing) -> io::Result<bool> {
    let (mut tree, seal) = (store.frontier().clone(), &sealed.mark.seal);
    let Some(mut rest) = rest.filter(|_| tree.size() < sealed.size()) else { return Ok(true) };
    rest.splice(rest.len().saturating_sub(2).., [sealed.order.clone(), sealed.mark.entry.clone()]);
    // A later try may have taken some of it from an archive.
    let rest = &rest[rest.len().saturating_sub((sealed.size() - tree.size()) as usize)..];
    rest.iter().for_each(|entry| tree.push(entry.leaf()));
    if tree.root() != seal.head.root {
        return Ok(false);
    }
    append(store, rest)?;
    store.publish(seal.clone())?;
    store.begin_checkpoint().map(|()| true)
}
