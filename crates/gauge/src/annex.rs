//! A file in shared memory, for what finds no room on the disk. It outlasts the gauge, but not the machine.
//!
//! Anybody may make files there, and the gauge signs what this one holds. So it must be the gauge's user's alone.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

use rustix::fs::OFlags;
use rustix::process::geteuid;

pub(crate) struct Annex {
    path: PathBuf,
    /// Who may have made it, other than this process's user.
    owner: u32,
}

impl Annex {
    /// That of a file of the spool with this identifier, which goes with the spool if it is moved.
    pub(crate) fn of(spool: u64, file: &str) -> Self {
        Self::named(&format!("{spool:016x}-{file}"), geteuid().as_raw())
    }

    pub(crate) fn named(name: &str, owner: u32) -> Self {
        Self { path: format!("/dev/shm/tidewatch-{name}").into(), owner }
    }

    pub(crate) fn read(&self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.open(&mut File::options())?.read_to_end(&mut bytes).map(|_| bytes)
    }

    /// Opens it for writing, and makes it if need be.
    pub(crate) fn create(&self) -> io::Result<File> {
        self.open(File::options().write(true).create(true).mode(0o600))
    }

    pub(crate) fn remove(&self) -> io::Result<()> {
        fs::remove_file(&self.path)
    }

    fn open(&self, options: &mut fs::OpenOptions) -> io::Result<File> {
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK;
        let file = options.read(true).custom_flags(flags.bits().cast_signed()).open(&self.path)?;
        let found = file.metadata()?;
        let is_own = [self.owner, geteuid().as_raw()].contains(&found.uid());
        if !found.is_file() || !is_own || found.nlink() != 1 || found.mode() & 0o077 != 0 {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        Ok(file)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    #[test]
    fn rows_that_another_user_may_have_written_are_not_read() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name| Annex { path: folder.path().join(name), owner: geteuid().as_raw() };
        let (own, linked, second) = (at("own"), at("linked"), at("second"));
        own.create().unwrap().write_all(b"rows").unwrap();
        assert_eq!(own.read().unwrap(), b"rows");
        symlink(&own.path, &linked.path).unwrap();
        assert!(linked.read().is_err() && linked.create().is_err());
        fs::hard_link(&own.path, &second.path).unwrap();
        assert!(second.read().is_err());
        fs::remove_file(&second.path).unwrap();
        fs::set_permissions(&own.path, fs::Permissions::from_mode(0o666)).unwrap();
        assert!(own.read().is_err());
        // Only root can give a file away.
        fs::set_permissions(&own.path, fs::Permissions::from_mode(0o600)).unwrap();
        let is_given = std::os::unix::fs::chown(&own.path, Some(own.owner + 1), None).is_ok();
        assert_eq!(own.read().is_err(), is_given);
    }
}
