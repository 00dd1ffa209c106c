//! The folder of alert documents.
//!
//! One that has been moved aside or deleted is made again. One whose disk is away is waited for, since documents that
//! went under the mount point would be hidden when the disk came back. The folder that held it tells the two apart.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidewatch_disk::durable;

use super::FollowError;
use super::refused::{Outlet, WAIT_MIN};
use crate::blocking::blocking;
use crate::cap::Message;

#[derive(Clone)]
pub(super) struct Folder {
    path: PathBuf,
    /// What it was at the start.
    own: Metadata,
    /// The device and the inode of the folder that held it then.
    parent: Option<(u64, u64)>,
}

impl Folder {
    pub(super) fn open(path: PathBuf) -> Result<Self, FollowError> {
        let own =
            fs::create_dir_all(&path).and_then(|()| fs::metadata(&path)).map_err(FollowError::file(&path))?;
        durable::remove_shared_drafts(&path, "tidewatch-");
        Ok(Self { parent: parent_of(&path).map(|it| it.1), path, own })
    }

    /// The file of the document with this identifier.
    pub(super) fn file(&self, identifier: &str) -> PathBuf {
        self.path.join(format!("{identifier}.xml"))
    }

    fn make_again(&self) -> io::Result<()> {
        let is_unchanged = |&(_, id): &(File, (u64, u64))| Some(id) == self.parent && id.0 == self.own.dev();
        let Some((parent, _)) = parent_of(&self.path).filter(is_unchanged) else { return Ok(()) };
        fs::create_dir(&self.path)?;
        fs::set_permissions(&self.path, self.own.permissions())?;
        parent.sync_all()
    }
}

impl Outlet for Folder {
    const WAIT_MAX: Duration = WAIT_MIN;

    async fn deliver(&self, _: &str, message: &Message) -> Result<(), FollowError> {
        let (folder, path, xml) = (self.clone(), self.file(&message.identifier), message.xml.clone());
        blocking(move || {
            if !folder.path.exists() {
                // If that fails, so does the write.
                folder.make_again().ok();
            }
            durable::replace_shared(&path, xml.as_bytes()).map_err(FollowError::file(&path))
        })
        .await
    }
}

fn parent_of(path: &Path) -> Option<(File, (u64, u64))> {
    let parent = File::open(std::path::absolute(path).ok()?.parent()?).ok()?;
    let about = parent.metadata().ok()?;
    Some((parent, (about.dev(), about.ino())))
}
