//! A real installation: each device makes its own key, and only public parts travel.
//!
//! A device's public part is its own table of the roster's TOML, so the parts can be read and corrected
//! by hand before they are put together.

use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewatch_proof::{
    ArchiveRecord, Authority, Holder, NodePublic, NodeRecord, Roster, RosterFile, SensorRecord, epoch_of,
    redact, secret_file,
};
use tidewatch_store::{FolderDisk, Inspection, Owner, Store};

use crate::node::memo_path;
use crate::stamps::{self, Stamps};
use crate::{Error, Node, Result};

/// What some devices tell the keeper of the roster.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PublicPart {
    /// Nodes.
    #[serde(rename = "node", skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<NodeRecord>,
    /// Sensors.
    #[serde(rename = "sensor", skip_serializing_if = "Vec::is_empty")]
    pub sensors: Vec<SensorRecord>,
    /// Holders of the authority's keys.
    #[serde(rename = "holder", skip_serializing_if = "Vec::is_empty")]
    pub holders: Vec<Holder>,
    /// Archives.
    #[serde(rename = "archive", skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<ArchiveRecord>,
}

impl PublicPart {
    /// Reads parts and puts them together, not yet checked. Devices go downstream, whatever the order of the files.
    pub fn read(paths: &[PathBuf]) -> Result<Self> {
        let mut all = Self::default();
        for path in paths {
            let text = fs::read_to_string(path).map_err(Error::file(path))?;
            let part: Self = redact::from_toml(&text)
                .map_err(|error| format!("not a public part: {error}"))
                .map_err(Error::file(path))?;
            all.nodes.extend(part.nodes);
            all.sensors.extend(part.sensors);
            all.holders.extend(part.holders);
            all.archives.extend(part.archives);
        }
        all.nodes.sort_by(|a, b| a.km.total_cmp(&b.km).then(a.keys.key.cmp(&b.keys.key)));
        all.sensors.sort_by(|a, b| a.km.total_cmp(&b.km).then(a.key.0.cmp(&b.key.0)));
        all.holders.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(all)
    }

    /// Its text.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a form in TOML")
    }
}

/// The seed in the file `secret`. If there is no such file it is made, durably, with a new seed.
pub fn seed_at(secret: &Path) -> Result<[u8; 32]> {
    if !secret.exists() {
        let folder = secret.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
        let file = secret_file::create(secret, &rand::random()).map_err(Error::Named)?;
        file.sync_all().and_then(|()| fs::File::open(folder)?.sync_all()).map_err(Error::file(secret))?;
    }
    secret_file::read(secret).map_err(Error::Named)
}

/// The same for a node. A new key gets a blank stamp, which [`first_boot`] asks for.
pub fn node_seed_at(secret: &Path) -> Result<[u8; 32]> {
    if !secret.exists() {
        stamps::mark_new_key(secret).map_err(Error::file(secret))?;
    }
    seed_at(secret)
}

/// A first roster from public parts, not yet checked. Their holders, if any, become its authority.
pub fn assemble(name: &str, parts: &[PathBuf], threshold: Option<u8>) -> Result<RosterFile> {
    let PublicPart { nodes, sensors, holders, archives } = PublicPart::read(parts)?;
    if !archives.is_empty() {
        return Err(Error::Named(std::io::Error::other(
            "archives are named by `tidewatch roster set-retention`, once the valley runs",
        )));
    }
    let authority = (!holders.is_empty() || threshold.is_some()).then(|| Authority::new(holders, threshold));
    Ok(RosterFile { authority, ..RosterFile::new(name, nodes, sensors) })
}

/// Writes a roster, and remembers that it is sound.
pub fn write_roster(roster: &Roster, path: &Path) -> Result<()> {
    fs::write(path, roster.to_toml()).map_err(Error::file(path))?;
    remember_roster(roster, path)
}

/// Writes a note beside the roster at `path`, which spares its nodes checking every key at each start.
pub fn remember_roster(roster: &Roster, path: &Path) -> Result<()> {
    fs::write(memo_path(path), roster.memo()).map_err(Error::file(&memo_path(path)))
}

/// Declares that this node has never voted. Without this, an empty folder counts as a lost journal.
pub fn first_boot(node: &Node) -> Result<()> {
    let (data, disk) = (&node.config.data, node.disk()?);
    let files = || fs::read_dir(data).into_iter().flatten().flatten().map(|file| file.path());
    let others = Vec::from_iter(files());
    let store = Store::begin(disk, node.owner()).map_err(Error::file(data))?;
    if let Err(refusal) = check_never_voted(node, &store) {
        // The store that was begun would stand in the way of each cure.
        files()
            .filter(|file| !others.contains(file))
            .try_for_each(fs::remove_file)
            .map_err(Error::file(data))?;
        return Err(refusal);
    }
    declare_first_boot(node, store)
}

fn check_never_voted(node: &Node, store: &Store) -> Result<()> {
    let (data, stamp) = (&node.config.data, stamps::beside_key(&node.config.secret));
    if let Some(trace) = Stamps::read(node, store).map_err(Error::file(data))?.trace_of_vote() {
        return Err(Error::file(&trace)(
            "it shows that this node has voted under this roster before. If its disk was lost, just start the node. To \
             begin a new log, run `tidewatch roster assemble` again, or the old log's receipts would pass for the new one's",
        ));
    }
    if !stamp.exists() {
        return Err(Error::file(&stamp)(
            "it is missing, so this key may have voted under this roster before. If its disk was lost, just start the node. \
             To begin a new log, run `tidewatch roster assemble` again. For a roster that this key has never run under, \
             make that file, empty, and repeat this command",
        ));
    }
    Ok(())
}

/// Declares that the node has cast no vote after the log in this new store, which is in its data folder.
pub fn declare_first_boot(node: &Node, mut store: Store) -> Result<()> {
    let stamped = Stamps::read(node, &store).and_then(|stamps| stamps.declare_first_boot(&mut store));
    stamped.and_then(|()| store.declare_first_boot()).map_err(Error::file(&node.config.data))
}

/// Whether a command has made the node's data folder, and no node has started on it.
pub fn is_unused(node: &Node) -> Result<bool> {
    Ok(node.config.data.is_dir() && Stamps::is_unused(node).map_err(Error::file(&node.config.data))?)
}

const COPY_AGAIN: &str =
    "Keep the old folder, and copy the whole of it again. If that is damaged too, let its node mend it first";

/// Declares that the node's data folder is the one that it last ran on. Without this, a copy counts as a lost journal.
pub fn accept_move(node: &Node) -> Result<()> {
    let data = &node.config.data;
    if !fs::read_dir(data).map_err(Error::file(data))?.flatten().any(|it| it.path().is_file()) {
        return Err(Error::file(data)("the folder is empty. Move the node's files there first"));
    }
    let disk = node.disk()?;
    check_copy(node).map_err(Error::file(data))?;
    let (mut store, recovered) = Store::open(disk, node.owner()).map_err(Error::file(data))?;
    let known = store.transitions().map_err(Error::file(data))?.len().max(node.roster.transitions().count());
    if store.reader().seal().is_some_and(|it| epoch_of(it.head.round) as usize > known + 1) {
        return Err(Error::file(data)(format!(
            "it lacks a sound copy of change {}. {COPY_AGAIN}",
            known + 1
        )));
    }
    Stamps::read(node, &store)
        .and_then(|it| it.accept_move(&mut store, &recovered))
        .map_err(Error::file(data))
}

/// Reads the whole log, since the operator is about to delete the folder that it was copied from.
fn check_copy(node: &Node) -> std::result::Result<(), String> {
    let disk = FolderDisk::read_only(&node.config.data).map_err(|why| why.to_string())?;
    let mut log =
        Inspection::open(disk, &node.roster.params()).map_err(|why| format!("{why}. {COPY_AGAIN}"))?;
    match log.find_map(|piece| piece.err()) {
        Some(lacked) => {
            Err(format!("its log is cut short or damaged at index {}. {COPY_AGAIN}", lacked.start))
        }
        None => Ok(()),
    }
}

pub(crate) fn first_journal(roster: &Roster, keys: &NodePublic, data: &Path) -> Result<()> {
    let disk = FolderDisk::open(data).map_err(Error::Named)?;
    Store::create(disk, Owner::with_keys(roster, keys)).map(drop).map_err(Error::file(data))
}
