//! Archives, spools and bookmarks, which are read from real folders.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::TryStreamExt;
use tempfile::TempDir;
use tidewatch_archive::{Archive, Copier, Place};
use tidewatch_follower::follow::is_bookmark;
use tidewatch_gauge::Backlog;
use tokio::runtime::{Builder, Runtime};

use crate::encode;
use crate::files::{ROSTER, RULES};
use crate::history::LOG;

const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
/// Where a segment gives its header's length, which the header follows.
const HEADER_LENGTH_AT: usize = "tidewatch-segment".len() + 2;

type Files = Vec<(PathBuf, Vec<u8>)>;

/// Puts other bytes in place of some of a file's.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Splice {
    file: u8,
    offset: u32,
    removed: u16,
    bytes: Vec<u8>,
}

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().expect("a runtime"));

/// A whole segment, a change of the roster, and the start of another segment.
static ARCHIVE: LazyLock<Files> = LazyLock::new(|| {
    let folder = write(&Vec::new());
    let copy = async {
        let (place, first) = (Place::Folder(folder.path().into()), LOG.valley.roster.first());
        let mut copier = Copier::resume(Archive::open_or_create(&place, first.into(), 512).await?).await?;
        while !copier.copy_towards(&*LOG, LOG.size()).await? {}
        Ok::<_, tidewatch_archive::Error>(())
    };
    RUNTIME.block_on(copy).expect("the log is sound");
    read(folder.path(), "".as_ref())
});

/// One of this release, and one of 0.1.0.
static SPOOLS: LazyLock<[Files; 2]> = LazyLock::new(|| {
    let (folder, packed) = (write(&Vec::new()), concat!(env!("CARGO_MANIFEST_DIR"), "/spools.tar.gz"));
    let tar = Command::new("tar").args(["xf", packed]).current_dir(&folder).status();
    assert!(tar.is_ok_and(|status| status.success()));
    ["new", "old"].map(|name| read(&folder.path().join(name), "".as_ref()))
});

/// Splices into an archive's objects.
pub(crate) fn archive(script: &[u8]) -> bool {
    is_whole(&spliced(&ARCHIVE, script))
}

pub(crate) fn splice_seeds() -> Vec<Vec<u8>> {
    (0..8).map(|file| encode(&Splice { file, ..Splice::default() })).collect()
}

/// The columns of the archive's last block, before they are compressed.
pub(crate) fn columns(plain: &[u8]) -> bool {
    let mut files = ARCHIVE.clone();
    let (segment, start) = last_block(&mut files);
    let packed = zstd::bulk::compress(plain, 1).expect("memory takes any length");
    let number = |at: usize| u32::deserialize(&mut &segment[at..]).expect("it is in the header") as usize;
    // The header ends with the block's length.
    let length_at = HEADER_LENGTH_AT + number(HEADER_LENGTH_AT);
    let length = number(length_at) + start + packed.len() - segment.len();
    segment.splice(length_at..length_at + 4, encode(&(length as u32)));
    segment.splice(start.., packed);
    is_whole(&files)
}

pub(crate) fn columns_seeds() -> Vec<Vec<u8>> {
    let mut files = ARCHIVE.clone();
    let (segment, start) = last_block(&mut files);
    vec![zstd::decode_all(&segment[start..]).expect("the segment is sound")]
}

/// The shortest segment, and where its compressed columns begin.
fn last_block(files: &mut Files) -> (&mut Vec<u8>, usize) {
    let segments = files.iter_mut().filter_map(|(_, bytes)| {
        let start = bytes.windows(4).rposition(|it| it == ZSTD_MAGIC)?;
        Some((bytes, start))
    });
    segments.min_by_key(|(bytes, _)| bytes.len()).expect("there are segments")
}

/// An archive may fail to be read, but must give nothing false.
fn is_whole(files: &Files) -> bool {
    let folder = write(files);
    let entries = RUNTIME.block_on(async {
        let place = Place::Folder(folder.path().into());
        _ = Archive::own_roster(&place).await;
        let mut archive = Archive::open(&place, LOG.valley.roster.clone().into()).await?;
        _ = archive.snapshot(512).await;
        archive.check_rosters().await?;
        let end = archive.end().await?.map(|end| end.tree).unwrap_or_default();
        archive.entries(0, &end).map_ok(|(_, entries)| entries).try_concat().await
    });
    let entries = entries.unwrap_or_default();
    assert!(LOG.entries.starts_with(&entries), "false entries are read");
    entries.len() == LOG.entries.len()
}

/// Splices into both spools' files.
pub(crate) fn spool(script: &[u8]) -> bool {
    let has_rows =
        |files| Backlog::read(write(&spliced(files, script)).path()).is_ok_and(|it| it.waiting > 0);
    SPOOLS.each_ref().map(has_rows) == [true; 2]
}

/// What follows a bookmark's checksum, in any format.
pub(crate) fn bookmark(body: &[u8]) -> bool {
    is_bookmark(body, &ROSTER, &RULES.rules)
}

pub(crate) fn bookmark_seeds() -> Vec<Vec<u8>> {
    let first = include_bytes!("../../crates/follower/tests/first-format.bookmark");
    let sixth = include_bytes!("../../crates/follower/tests/sixth-format.bookmark");
    vec![first[32..].into(), sixth[32..].into()]
}

fn spliced(files: &Files, mut script: &[u8]) -> Files {
    let (mut files, count) = (files.clone(), files.len());
    while let Ok(Splice { file, offset, removed, bytes }) = Splice::deserialize(&mut script) {
        let content = &mut files[usize::from(file) % count].1;
        let start = offset as usize % (content.len() + 1);
        content.splice(start..content.len().min(start + usize::from(removed)), bytes);
    }
    files
}

fn read(root: &Path, name: &Path) -> Files {
    let Ok(children) = fs::read_dir(root.join(name)) else {
        return vec![(name.into(), fs::read(root.join(name)).expect("it is a file"))];
    };
    let mut files = Vec::from_iter(children.flatten().flat_map(|it| read(root, &name.join(it.file_name()))));
    files.sort();
    files
}

fn write(files: &Files) -> TempDir {
    let folder = TempDir::new().expect("room for a folder");
    for (name, bytes) in files {
        let path = folder.path().join(name);
        let made = fs::create_dir_all(path.with_file_name(""));
        made.and_then(|()| fs::write(path, bytes)).expect("room for a file");
    }
    folder
}
