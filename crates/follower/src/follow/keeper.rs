//! When the bookmark and the rules' cache are written. Small computers keep them on flash, which wears out.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidewatch_rules::Rule;
use tokio::sync::watch;
use tokio::time::Instant;

use super::bookmark::Bookmark;
use super::bookmark_file;
use super::cache::Cache;
use super::watches::Watches;
use super::{FollowError, Notify};

const KEEP_EVERY: Duration = Duration::from_secs(5);
/// Neither file is older than this, though only marks have come, or the cache is very large.
const AGE_MAX: Duration = Duration::from_secs(600);
/// A larger cache is written less often.
const CACHE_BYTES_PER_S: u64 = 20_000;

pub(super) struct Keeper {
    path: PathBuf,
    export_file: Option<Arc<File>>,
    /// When the bookmark was last written, or `None` while it is being written.
    kept_at: Option<Instant>,
    /// The first index that it does not call exported.
    exported: u64,
    /// The first that may not be on the export's disk, and the same for good once a sync has failed. A later one would
    /// succeed without the pages that were lost.
    synced: Arc<(AtomicU64, OnceLock<u64>)>,
    /// How far the bookmark reached that was last written, or tried, and how far the one that is being written does.
    pub(super) tried: watch::Sender<u64>,
    trying: u64,
    /// Whether an alert waits for it.
    pub(super) is_awaited: bool,
    /// The index after the last entry that is no mark.
    pub(super) news_until: u64,
    /// Whether documents have come or gone since.
    pub(super) has_news: bool,
    /// When the cache was last written, unless it is due whatever its size.
    pub(super) cached_at: Option<Instant>,
    cache_bytes: Arc<AtomicU64>,
}

impl Keeper {
    pub(super) fn new(path: PathBuf, export_file: Option<File>, bookmark: &Bookmark) -> Self {
        let trying = bookmark.next.unwrap_or(0);
        let (tried, synced) =
            (watch::Sender::new(trying), Arc::new(((trying - bookmark.unexported).into(), OnceLock::new())));
        let (export_file, now) = (export_file.map(Arc::new), Instant::now());
        let kept_at = now.checked_sub(KEEP_EVERY).or(Some(now));
        let (exported, news_until, cached_at, cache_bytes) = Default::default();
        Self {
            path,
            export_file,
            kept_at,
            exported,
            synced,
            tried,
            trying,
            is_awaited: false,
            news_until,
            has_news: true,
            cached_at,
            cache_bytes,
        }
    }

    pub(super) fn read_cache(&self, rules: &[Rule]) -> Cache {
        Cache::read(&self.path.with_added_extension("cache"), rules).unwrap_or_default()
    }

    pub(super) fn is_writing(&self) -> bool {
        self.kept_at.is_none()
    }

    pub(super) fn is_due(&self) -> bool {
        let every = if self.has_news || self.exported < self.news_until { KEEP_EVERY } else { AGE_MAX };
        self.kept_at.is_some_and(|at| self.is_awaited || at.elapsed() >= every)
    }

    /// Takes copies now, and returns the work of writing them.
    pub(super) fn start(
        &mut self,
        mut bookmark: Bookmark,
        watches: &Watches,
        notify: Notify,
    ) -> impl FnOnce() -> Result<(), FollowError> + use<> {
        let (path, export, synced) = (self.path.clone(), self.export_file.clone(), self.synced.clone());
        let cache_bytes = self.cache_bytes.clone();
        let every = Duration::from_secs(cache_bytes.load(Relaxed) / CACHE_BYTES_PER_S).min(AGE_MAX);
        let is_due = self.cached_at.is_none_or(|at| at.elapsed() >= every) && !watches.all.is_empty();
        let cache = bookmark.next.filter(|_| is_due).and_then(|next| watches.cache(&bookmark, next));
        if cache.is_some() {
            self.cached_at = Some(Instant::now());
        }
        self.trying = bookmark.next.unwrap_or(0);
        self.exported = self.trying - bookmark.unexported;
        let (next, exported) = (self.trying, self.exported);
        (self.has_news, self.is_awaited) = (false, false);
        self.kept_at = None;
        move || {
            // A power cut must not take entries from the export that the bookmark calls exported.
            let (synced, failed_at) = &*synced;
            match export.map_or(Ok(()), |file| sync(&file)) {
                Ok(()) => synced.store(exported, Relaxed),
                Err(error) if failed_at.set(synced.load(Relaxed).max(bookmark.start)).is_ok() => notify(
                    format!("the export may have lost entries, which the next start writes again: {error}"),
                ),
                Err(_) => {}
            }
            bookmark.unexported = next - failed_at.get().unwrap_or(&exported);
            let kept = bookmark_file::write(&path, bookmark.to_bytes());
            // A cache that is ahead of its bookmark is of no use.
            match cache.filter(|_| kept.is_ok()).map(|it| it.write(&path.with_added_extension("cache"))) {
                Some(Ok(length)) => cache_bytes.store(length, Relaxed),
                Some(Err(error)) => notify(format!("the rules' cache is not kept: {error}")),
                None => {}
            }
            kept
        }
    }

    pub(super) fn finish(&mut self, is_kept: bool) {
        self.kept_at = Some(Instant::now());
        self.has_news |= !is_kept;
        self.tried.send_replace(self.trying);
    }

    pub(super) fn has_failed_to_sync(&self) -> bool {
        self.synced.1.get().is_some()
    }
}

/// A file that has been deleted, as by a rotation that compresses it, still takes every write and every sync.
fn sync(file: &File) -> io::Result<()> {
    file.sync_data()?;
    (file.metadata()?.nlink() > 0).then_some(()).ok_or_else(|| io::Error::other("its file has been deleted"))
}
