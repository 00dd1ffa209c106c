//! What the stamps need of the machine: who it is, and the places outside the data folder.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{env, io};

use nix::sys::statfs::{FsType, OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC, statfs};
use tidewatch_disk::{Disk, DiskFile, FolderDisk};
use tidewatch_proof::Hash;

use super::migrate;
use super::stamp::{Anchor, Checked, Kind, OuterStamp, Progress, Stamp, contents};
use crate::Node;

const MACHINE_ID: &str = "/etc/machine-id";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const RAMFS_MAGIC: FsType = FsType(0x8584_58f6_u32 as _);

pub(super) struct Host {
    /// Stands for the network and the node's key.
    pub(super) owner: Hash,
    pub(super) machine: Option<Hash>,
    pub(super) boot: Option<Hash>,
    pub(super) data: PathBuf,
    /// The key's stamp sees every folder that the node runs on.
    pub(super) beside_key: PathBuf,
    /// The user's cache outlasts a reboot, and is seldom backed up.
    pub(super) cache: Option<PathBuf>,
    /// The user's runtime folder is in no snapshot of a disk. It may be emptied at a logout.
    pub(super) runtime: Option<PathBuf>,
    pub(super) files: Arc<dyn Files>,
}

/// The machine's file systems, or stand-ins.
pub(super) trait Files: Send + Sync {
    /// A folder, to read or to write. It is opened for each use, since a cache may be cleaned at any moment.
    fn open(&self, folder: &Path, is_to_write: bool) -> io::Result<Box<dyn Disk>>;

    /// Whether its files outlast a reboot.
    fn lasts(&self, folder: &Path) -> bool;
}

/// Where one outer stamp belongs.
#[derive(Clone)]
pub(super) struct Place {
    pub(super) path: PathBuf,
    pub(super) kind: Kind,
    may_anchor: bool,
    files: Arc<dyn Files>,
}

struct RealFiles;

/// The stamp that belongs beside this key.
pub(crate) fn beside_key(key: &Path) -> PathBuf {
    key.with_added_extension("stamp")
}

impl Host {
    pub(super) fn of(node: &Node) -> io::Result<Self> {
        let named = |variable| env::var_os(variable).map(PathBuf::from).filter(|path| path.is_absolute());
        let cache = named("CACHE_DIRECTORY").or_else(|| {
            Some(named("XDG_CACHE_HOME").or_else(|| Some(env::home_dir()?.join(".cache")))?.join("tidewatch"))
        });
        let runtime = named("RUNTIME_DIRECTORY")
            .or_else(|| Some(named("XDG_RUNTIME_DIR")?.join("tidewatch")))
            .or_else(in_shared_memory);
        // An id in memory or in an image's layer may be new at every boot.
        let has_lasting_id = !is_on(MACHINE_ID.as_ref(), &[TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC]);
        let machine =
            fs::read_to_string(MACHINE_ID).ok().filter(|id| has_lasting_id && id.trim().len() == 32);
        Ok(Self {
            owner: *blake3::keyed_hash(&node.roster.params().network, &node.secret.public().key).as_bytes(),
            machine: machine.map(|id| blake3::derive_key("tidewatch/2/machine", id.trim().as_bytes())),
            boot: fs::read(BOOT_ID).ok().map(|id| blake3::derive_key("tidewatch/3/boot", &id)),
            data: std::path::absolute(&node.config.data)?,
            beside_key: beside_key(&std::path::absolute(&node.config.secret)?),
            cache: cache.map(|folder| folder.join("stamps")),
            runtime: runtime.map(|folder| folder.join("stamps")),
            files: Arc::new(RealFiles),
        })
    }

    /// Where the outer stamps of a folder with this stamp belong. Trial valleys on one machine may have the same keys, so
    /// the machine's folders have one for the data folder's path, and one for its lineage, which follows a move.
    pub(super) fn places(&self, stamp: Option<&Stamp>) -> Vec<Place> {
        let by_path = *blake3::keyed_hash(&self.owner, self.data.as_os_str().as_bytes()).as_bytes();
        let names = [Some((by_path, Kind::ByPath)), stamp.map(|it| (it.lineage, Kind::ByLineage))];
        let mut places = vec![self.place(self.beside_key.clone(), Kind::BesideKey, true)];
        for (folder, is_cache) in [(&self.cache, true), (&self.runtime, false)] {
            for (folder, (name, kind)) in names.into_iter().filter_map(|it| folder.as_ref().zip(it)) {
                let may_anchor = is_cache && kind == Kind::ByLineage;
                places.push(self.place(folder.join(hex::encode(&name[..16])), kind, may_anchor));
            }
        }
        places
    }

    /// Where an anchor was, which differs from the present places if the user's home has changed.
    pub(super) fn place_of(&self, anchor: &Anchor) -> Place {
        self.place(OsStr::from_bytes(&anchor.path).into(), anchor.kind, true)
    }

    fn place(&self, path: PathBuf, kind: Kind, may_anchor: bool) -> Place {
        Place { path, kind, may_anchor, files: self.files.clone() }
    }
}

impl Place {
    /// The file, if it is there and in reach.
    pub(super) fn open(&self) -> Option<Arc<dyn DiskFile>> {
        self.files.open(self.folder(), false).ok()?.open(&self.name()).ok()?
    }

    /// `None` if it is blank, torn or another node's.
    pub(super) fn read(file: &dyn DiskFile, owner: &Hash) -> Option<OuterStamp> {
        let bytes = contents(file).ok()?;
        OuterStamp::decode(&bytes).or_else(|| migrate::outer_stamp(&bytes)).filter(|it| it.owner == *owner)
    }

    /// A new file's name is always synced, since a later start may count on it. Only a vote is written beside the key,
    /// where a stamp with none would tell `init` that the key is new.
    pub(super) fn write(&self, stamp: &OuterStamp, syncs: bool) -> io::Result<()> {
        if self.kind == Kind::BesideKey && stamp.voted == Progress::default() {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        let disk = self.files.open(self.folder(), true)?;
        let file = disk.create(&self.name())?;
        let is_new = file.size()? == 0;
        if is_new {
            file.sync().and_then(|()| disk.sync())?;
        }
        file.write_at(0, &stamp.encode())?;
        if syncs || is_new { file.sync() } else { Ok(()) }
    }

    pub(super) fn as_anchor(&self) -> Option<Anchor> {
        let (path, lasts) = (self.path.as_os_str().as_bytes().into(), self.files.lasts(self.folder()));
        self.may_anchor.then_some(Anchor { path, kind: self.kind, lasts })
    }

    fn folder(&self) -> &Path {
        self.path.parent().unwrap_or(&self.path)
    }

    fn name(&self) -> String {
        self.path.file_name().unwrap_or_default().to_string_lossy().into()
    }
}

impl Files for RealFiles {
    fn open(&self, folder: &Path, is_to_write: bool) -> io::Result<Box<dyn Disk>> {
        Ok(Box::new(if is_to_write { FolderDisk::unlocked(folder) } else { FolderDisk::read_only(folder) }?))
    }

    fn lasts(&self, folder: &Path) -> bool {
        !is_on(folder, &[TMPFS_MAGIC, RAMFS_MAGIC])
    }
}

/// A runtime folder for a user that has been given none, as in most containers. Anybody may have taken its name.
fn in_shared_memory() -> Option<PathBuf> {
    let user = nix::unistd::geteuid().as_raw();
    let folder = PathBuf::from(format!("/dev/shm/tidewatch-node-{user}"));
    _ = DirBuilder::new().mode(0o700).create(&folder);
    fs::symlink_metadata(&folder).is_ok_and(|it| it.is_dir() && it.uid() == user).then_some(folder)
}

fn is_on(path: &Path, file_systems: &[FsType]) -> bool {
    statfs(path).is_ok_and(|it| file_systems.contains(&it.filesystem_type()))
}

/// Makes the blank stamp beside a new key, which shows that the key has never voted.
pub(crate) fn mark_new_key(key: &Path) -> io::Result<()> {
    File::options().append(true).create(true).open(beside_key(key)).map(drop)
}
