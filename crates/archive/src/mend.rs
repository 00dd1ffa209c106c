//! Writing damaged or missing rosters and recent segments anew.
//!
//! Each archive cuts its recent segments in its own places, so no other has a copy to put in. But nodes drop nothing that
//! follows the whole segments, so those entries can be fetched again. What is written over is kept in the folder `replaced`, and an
//! archive that cannot be mended never passes for a shorter, sound one.

use std::ops::Range;
use std::time::UNIX_EPOCH;

use futures_util::TryStreamExt;
use tidewatch_proof::merkle::Frontier;

use crate::archive::{change_name, json};
use crate::first_roster::{self, FIRST_ROSTER};
use crate::lost::REPLACED;
use crate::source::pages;
use crate::{Archive, Error, Result, Segment, Source};

impl Archive {
    /// Reads all recent segments, and writes anew those that fail. Returns their names.
    pub async fn mend_recent(&self, source: &impl Source) -> Result<Vec<String>> {
        let end = self.recent().await?.iter().map(|it| it.end).max().unwrap_or(0);
        let (mut next, mut mended) = (self.whole_size().await?, Vec::new());
        while next < end {
            let (reached, name) = self.mend_first_of(next..end, source).await?;
            mended.extend(name);
            next = reached;
        }
        Ok(mended)
    }

    /// Does so for the first segment of some entries that the archive must hold. Also returns where that one ends.
    pub(crate) async fn mend_first_of(
        &self,
        held: Range<u64>,
        source: &impl Source,
    ) -> Result<(u64, Option<String>)> {
        let flaw = match self.segment_at(held.start).await {
            Ok(segment) => return Ok((segment.header.indices().end, None)),
            Err(flaw) => flaw,
        };
        let mut recent = self.recent().await?.into_iter();
        let indices = match &flaw {
            Error::Damaged { name, .. } | Error::Storage { name, .. } => {
                recent.find(|it| self.name(it) == *name)
            }
            Error::Missing(_) => Some(
                held.start..recent.map(|it| it.start).filter(|&it| it > held.start).fold(held.end, u64::min),
            ),
            _ => None,
        };
        let Some(indices) = indices.filter(|it| it.end < self.whole_at(it.start).end) else {
            return Err(flaw);
        };
        match self.write_anew(indices.clone(), source).await {
            Ok(()) => Ok((indices.end, Some(self.name(&indices)))),
            Err(why) => Err(Error::Unmended(Box::new([flaw, why]))),
        }
    }

    /// Reads the object that gives the roster after so many changes. Returns its name if it had to be written anew.
    /// It may be missing unless it `is_due`.
    pub(crate) async fn mend_roster(&self, changes: u32, is_due: bool) -> Result<Option<String>> {
        let (name, own) = match self.roster().transition(changes) {
            Some(transition) => (change_name(changes), json(transition)),
            None => (FIRST_ROSTER.into(), first_roster::encode(self.roster())),
        };
        let is_bad = match self.objects.read(&name).await {
            Ok(stored) if stored == own => false,
            Ok(stored) if changes == 0 && stored == self.roster().first().to_toml() => {
                // It gains its checksum, unless the bucket forbids that.
                self.check_place().await?;
                _ = self.objects.replace(&name, own).await;
                return Ok(None);
            }
            // Another copier may have stored it under another seal, or in another layout.
            Ok(_) => {
                matches!(self.clone().check_rosters().await, Err(Error::Damaged { name: bad, .. }) if bad == name)
            }
            Err(Error::Missing(_)) => is_due,
            Err(other) => return Err(other),
        };
        if is_bad {
            self.check_place().await?;
            self.objects.replace(&name, own).await?;
        }
        Ok(is_bad.then_some(name))
    }

    async fn write_anew(&self, indices: Range<u64>, source: &impl Source) -> Result<()> {
        let before = match indices.start.checked_sub(1) {
            Some(last) => self.segment_at(last).await?.tree_at(indices.start),
            None => Frontier::default(),
        };
        let (entries, mut tree) = (pages(source, indices.clone()).try_concat().await?, before.clone());
        entries.iter().for_each(|entry| tree.push(entry.leaf()));
        let bytes = Segment::encode(&before, &entries, source.prefix(&tree).await?, None);
        self.check_place().await?;
        let name = self.name(&indices);
        match self.objects.read(&name).await {
            Err(Error::Missing(_)) => {}
            Err(_) => {
                let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
                self.objects.link(&name, &format!("{REPLACED}/{name}.{now}")).await?;
            }
            Ok(old) => self.keep_copy(REPLACED, &name, old.into()).await?,
        }
        self.objects.replace(&name, bytes).await?;
        self.under(source.roster()).read(indices).await.map(drop)
    }
}
