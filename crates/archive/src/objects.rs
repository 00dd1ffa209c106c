//! The few things that an archive asks of a folder or a bucket.

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::{fmt, fs, io};

use bytes::Bytes;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use tidewatch_disk::DiskFile;
use tokio::task::spawn_blocking;

use crate::{Error, Result, s3};

/// Where an archive is: a folder, or `s3://BUCKET[/PREFIX]`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Place {
    /// A folder.
    Folder(PathBuf),
    /// A part of a bucket. The server and the keys come from the usual `AWS_…` variables.
    S3 {
        /// The bucket.
        bucket: String,
        /// What the names of the archive's objects begin with.
        prefix: String,
    },
}

#[derive(Debug, Clone)]
pub(crate) struct Objects {
    store: Arc<dyn ObjectStore>,
    folder: Option<PathBuf>,
    bucket: Option<s3::Transport>,
}

impl FromStr for Place {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let Some((scheme, rest)) = text.split_once("://") else { return Ok(Self::Folder(text.into())) };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let is_name = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
        if scheme != "s3" || bucket.is_empty() || !bucket.chars().all(is_name) {
            return Err("an archive is at a folder's path, or at s3://BUCKET/PREFIX");
        }
        Ok(Self::S3 { bucket: bucket.into(), prefix: prefix.trim_matches('/').into() })
    }
}

impl Place {
    /// Whether the two are one place, as far as their names show.
    pub fn is_same_as(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Folder(own), Self::Folder(other)) => {
                own.canonicalize().is_ok_and(|own| other.canonicalize().is_ok_and(|it| it == own))
            }
            _ => self == other,
        }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => write!(out, "{}", path.display()),
            Self::S3 { bucket, prefix } => write!(out, "s3://{bucket}/{prefix}"),
        }
    }
}

impl Objects {
    pub(crate) fn open(place: &Place) -> Result<Self> {
        match place {
            Place::Folder(path) if !path.is_dir() => Err(Error::NoArchive),
            Place::Folder(path) => {
                let folder = LocalFileSystem::new_with_prefix(path).map_err(failed("open", "the folder"))?;
                // By default it never syncs.
                Ok(Self {
                    store: Arc::new(folder.with_fsync(true)),
                    folder: Some(path.clone()),
                    bucket: None,
                })
            }
            Place::S3 { bucket, prefix } => {
                Self::in_bucket(bucket, Path::parse(prefix).unwrap_or_else(|_| prefix.as_str().into()))
            }
        }
    }

    /// Where earlier releases kept an archive, if that is elsewhere. They escaped most signs in a prefix.
    pub(crate) fn escaped(place: &Place) -> Option<Self> {
        let Place::S3 { bucket, prefix } = place else { return None };
        let escaped = Some(Path::from(prefix.as_str())).filter(|it| it.as_ref() != prefix)?;
        Self::in_bucket(bucket, escaped).ok()
    }

    fn in_bucket(bucket: &str, prefix: Path) -> Result<Self> {
        let transport = s3::Transport::default();
        let store = s3::open(bucket, prefix, transport.clone(), |name| std::env::var(name).ok())?;
        Ok(Self { store, folder: None, bucket: Some(transport) })
    }

    /// Whether somebody may pay for each byte that is read.
    pub(crate) fn is_metered(&self) -> bool {
        self.bucket.is_some()
    }

    /// All of an object, from the storage itself. The page cache would hide a disk's rot for as long as it has the file.
    pub(crate) async fn read(&self, name: &str) -> Result<Bytes> {
        if let Some(path) = self.folder.as_ref().map(|folder| folder.join(name)) {
            // The read says what is wrong with a file that cannot be opened.
            _ = spawn_blocking(move || fs::File::open(path)?.drop_cache()).await;
        }
        self.read_part(name, None).await
    }

    /// Whether an object is there, and these keys may see it. They may be good for another prefix alone.
    pub(crate) async fn shows(&self, name: &str) -> Result<bool> {
        match self.store.get(&name.into()).await {
            Err(object_store::Error::NotFound { .. } | object_store::Error::PermissionDenied { .. }) => {
                Ok(false)
            }
            found => found.map(|_| true).map_err(failed("read", name)),
        }
    }

    /// As much of a range as the object has.
    pub(crate) async fn read_part(&self, name: &str, range: Option<std::ops::Range<u64>>) -> Result<Bytes> {
        let options = GetOptions { range: range.map(GetRange::Bounded), ..GetOptions::default() };
        let read = async { self.store.get_opts(&name.into(), options).await?.bytes().await };
        read.await.map_err(|error| match error {
            object_store::Error::NotFound { .. } => Error::Missing(name.into()),
            error => failed("read", name)(error),
        })
    }

    /// Writes an object durably, and all at once. One that is there already stays as it is.
    pub(crate) async fn create(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let (path, bytes) = (Path::from(name), PutPayload::from(bytes));
        let must_look_first = || self.bucket.as_ref().is_some_and(s3::Transport::refuses_conditions);
        if !must_look_first() {
            match self.store.put_opts(&path, bytes.clone(), PutMode::Create.into()).await {
                Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => return Ok(()),
                Err(_) if must_look_first() => {}
                Err(error) => return Err(failed("write", name)(error)),
            }
        }
        // Two copiers may then both write it. Either's segment has the same entries, and each reads back what is there.
        let written = match self.store.head(&path).await {
            Err(object_store::Error::NotFound { .. }) => self.store.put(&path, bytes).await.map(drop),
            found => found.map(drop),
        };
        written.map_err(failed("write", name))
    }

    /// The same, in place of one that is damaged.
    pub(crate) async fn replace(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.store.put(&name.into(), bytes.into()).await.map(drop).map_err(failed("write", name))
    }

    /// Gives an object a second name, without reading it.
    pub(crate) async fn link(&self, name: &str, second: &str) -> Result<()> {
        self.store.copy(&name.into(), &second.into()).await.map_err(failed("keep", name))
    }

    pub(crate) async fn remove(&self, name: &str) -> Result<()> {
        self.store.delete(&name.into()).await.map_err(failed("remove", name))
    }

    /// The last parts of the names of the objects and folders in a folder.
    pub(crate) async fn list(&self, folder: &str) -> Result<Vec<String>> {
        // The library fails a whole listing for one name that it would not have written, such as macOS's `Icon\r`.
        if let Some(path) = self.folder.as_ref().map(|it| it.join(folder)) {
            return spawn_blocking(move || names_in(&path))
                .await
                .unwrap_or_else(|why| Err(why.into()))
                .map_err(failed("list", folder));
        }
        let listed =
            self.store.list_with_delimiter(Some(&folder.into())).await.map_err(failed("list", folder))?;
        let paths = listed.objects.iter().map(|object| &object.location).chain(&listed.common_prefixes);
        Ok(paths.filter_map(|path| Some(path.filename()?.to_owned())).collect())
    }
}

fn names_in(folder: &std::path::Path) -> io::Result<Vec<String>> {
    let names = match fs::read_dir(folder) {
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Vec::new()
        }
        found => found?.map(|it| Ok(it?.file_name())).collect::<io::Result<_>>()?,
    };
    Ok(names
        .into_iter()
        .filter_map(|name| name.into_string().ok())
        .filter(|name| s3::is_own_name(name))
        .collect())
}

fn failed<Why: ToString>(action: &'static str, name: &str) -> impl FnOnce(Why) -> Error {
    // A server's words end up on terminals and in logs.
    move |error| Error::Storage {
        action,
        name: name.into(),
        cause: error.to_string().replace(char::is_control, " "),
    }
}
