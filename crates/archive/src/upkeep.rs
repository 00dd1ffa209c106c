//! Whether an archive is still the one that was opened, and still has all its segments.

use std::collections::BTreeSet;
use std::ops::Range;

use futures_util::{StreamExt, TryStreamExt, stream};

use crate::archive::{FOLDER_SEGMENTS, manifest};
use crate::{Archive, Error, Result};

const KEY: &str = "vouched-by";
/// Has an empty object for each segment that was found damaged, so that a restart does not forget it.
const DAMAGED: &str = "damaged";
const LISTINGS_AT_ONCE: usize = 16;

impl Archive {
    /// The indices of the whole segments that are missing among these entries, from its start on, in runs. It reads no segment.
    pub async fn holes(&self, indices: Range<u64>) -> Result<Vec<Range<u64>>> {
        let step = self.segment_entries();
        let numbers = indices.start.max(self.start()) / step..indices.end / step;
        let missing = |folder: u64| {
            let own =
                numbers.start.max(folder * FOLDER_SEGMENTS)..numbers.end.min((folder + 1) * FOLDER_SEGMENTS);
            async move {
                let found = self.segments_in(&format!("{folder:06}")).await?;
                Result::Ok(Vec::from_iter(own.filter(|number| !found.contains(number))))
            }
        };
        let folders = stream::iter(numbers.start / FOLDER_SEGMENTS..numbers.end.div_ceil(FOLDER_SEGMENTS));
        let missing: Vec<u64> = folders.map(missing).buffered(LISTINGS_AT_ONCE).try_concat().await?;
        Ok(missing
            .chunk_by(|a, b| a + 1 == *b)
            .map(|run| run[0] * step..(run[run.len() - 1] + 1) * step)
            .collect())
    }

    /// What it lacks of its first entries, in words, if anything.
    pub async fn describe_holes(&self, size: u64) -> Result<Option<String>> {
        let holes = self.holes(0..size).await?;
        let count: u64 = holes.iter().map(|hole| hole.end - hole.start).sum();
        let words = |first: &Range<u64>| {
            format!(
                "{count} entries are MISSING from it, the first at index {}. Copy their segments from another archive.",
                first.start
            )
        };
        Ok(holes.first().map(words))
    }

    /// The numbers of the segments in one of their folders.
    pub(crate) async fn segments_in(&self, folder: &str) -> Result<BTreeSet<u64>> {
        let names = self.objects.list(&format!("segments/{folder}")).await?;
        Ok(names
            .iter()
            .filter_map(|name| name.strip_suffix(".seg")?.parse::<u32>().ok())
            .map(u64::from)
            .collect())
    }

    /// Fails if its place has been emptied or unmounted, or holds another archive now.
    pub(crate) async fn check_place(&self) -> Result<()> {
        let found = manifest(&self.objects).await?;
        let is_same = found.network == self.roster().params().network
            && found.segment_entries == self.segment_entries()
            && found.start == self.start();
        is_same.then_some(()).ok_or_else(|| Error::Place("another archive has taken its place".into()))
    }

    /// Makes this the one key that vouches for these objects, unless there is one.
    pub(crate) async fn bind_key(&self, key: &[u8; 32]) -> Result<()> {
        // A full disk must not keep the archive from serving.
        if let Err(Error::Missing(_)) = self.objects.read(KEY).await {
            self.objects.create(KEY, hex::encode(key).into()).await?;
        }
        self.check_key(key).await
    }

    /// Whether the key that vouches for it is one that the roster lists.
    pub async fn is_listed(&self) -> Result<bool> {
        let own = match self.objects.read(KEY).await {
            Err(Error::Missing(_)) => return Ok(false),
            own => own?,
        };
        Ok(self
            .roster()
            .file()
            .retention
            .iter()
            .flat_map(|it| &it.archives)
            .any(|it| own == hex::encode(it.key)))
    }

    pub(crate) async fn check_key(&self, key: &[u8; 32]) -> Result<()> {
        (self.objects.read(KEY).await? == hex::encode(key)).then_some(()).ok_or(Error::OtherKey)
    }

    /// The first indices of the segments that have been noted as damaged.
    pub(crate) async fn noted_damage(&self) -> Result<Vec<u64>> {
        Ok(self.objects.list(DAMAGED).await?.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// If the storage refuses this, the damage is still known until the next start.
    pub(crate) async fn note_damage(&self, start: u64, is_damaged: bool) {
        let name = format!("{DAMAGED}/{start}");
        _ = if is_damaged {
            self.objects.create(&name, Vec::new()).await
        } else {
            self.objects.remove(&name).await
        };
    }
}
