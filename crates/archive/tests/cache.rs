//! This is a program of its own, since it counts all that its process reads.

#![cfg(target_os = "linux")]

use std::fs;

use futures_util::TryStreamExt;
use tempfile::TempDir;
use tidewatch_archive::{Archive, Copier, MadeUpLog, Place, Source};
use tidewatch_disk::DiskFile;
use tidewatch_proof::Valley;

/// What this process has had from storage, and not from the page cache.
fn bytes_from_storage() -> u64 {
    let counts = fs::read_to_string("/proc/self/io").unwrap_or_default();
    counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap_or(0)
}

#[tokio::test]
async fn segments_are_read_from_the_disk_however_often_they_have_been_read() {
    let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut log = MadeUpLog::new(Valley::new([1; 32], 4, 8).unwrap(), 1_800_000_000);
    log.grow_to(4096, 0..8);
    let archive = Archive::open_or_create(&Place::Folder(folder.path().into()), log.roster(), 4096).await;
    let mut copier = Copier::resume(archive.unwrap()).await.unwrap();
    copier.copy_towards(&log, 4096).await.unwrap();

    let path = folder.path().join("segments/000000/000000000.seg");
    fs::File::open(&path).unwrap().drop_cache().unwrap();
    let before = bytes_from_storage();
    let length = fs::read(&path).unwrap().len() as u64;
    // A file system in memory has no storage, and no rot to hide.
    let cold = length.min(bytes_from_storage() - before);
    for _ in 0..3 {
        let before = bytes_from_storage();
        copier.archive().entries(0, copier.tree()).try_collect::<Vec<_>>().await.unwrap();
        assert!(bytes_from_storage() - before >= cold);
    }
}
