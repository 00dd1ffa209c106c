//! Adding to an archive.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use futures_util::TryStreamExt;
use tidewatch_client::Reader;
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Prefix, Roster, Snapshot, Tip};

use crate::source::{Source, pages};
use crate::{Archive, Error, Result, Segment, lost, pace};

/// A recent segment begins at a multiple of this, so that it replaces the small ones before it.
const RECENT_STEP: u64 = 4096;

/// Copies the log to an archive. After an error, or a call that was given up, it can simply be called again.
pub struct Copier {
    archive: Archive,
    /// How many of the rosters it has found or put in the archive.
    rosters: usize,
    /// The epoch that the archive's changes should lead to. A later change is new to it, and was not lost.
    kept_epoch: u32,
    tip: Tip,
    /// The entries since the last whole segment, and the tree before them.
    open: Vec<Entry>,
    before: Frontier,
    /// The entries up to the end of the last segment of either kind.
    stored: u64,
    /// Whether it has made sure that no [lost](crate::lost) object is in its way.
    is_clear: bool,
    /// The index at which the check of the recent segments goes on, and in how many calls.
    check_next: u64,
    check_in: u64,
    /// When it last made such a check of a bucket.
    checked_at: Option<Instant>,
    /// How often it has checked one of the rosters.
    roster_checks: u32,
    /// The objects that it has written anew while it copied, and has not told of yet.
    mended: Vec<String>,
}

impl Source for Reader {
    fn roster(&self) -> Arc<Roster> {
        Reader::roster(self)
    }

    async fn entries(&self, indices: Range<u64>) -> Result<Vec<Entry>> {
        let unread = |error| {
            Error::Source(format!(
                "cannot read the entries from {} on: {error}. If they are lost for good, begin a new archive after them, with --from",
                indices.start
            ))
        };
        Reader::entries(self, indices.clone()).await.map_err(unread)
    }

    async fn prefix(&self, tree: &Frontier) -> Result<Prefix> {
        let unproved = |error| {
            Error::Source(format!(
                "no node proves that its log begins with the archive's {} entries: {error}",
                tree.size()
            ))
        };
        self.prefix_in_own_epoch(tree).await.map_err(unproved)
    }
}

impl Copier {
    /// Goes on from the archive's end. It reads the last whole segment back, which a killed copier may not have done.
    pub async fn resume(archive: Archive) -> Result<Self> {
        let end = archive.end().await?.map(|end| end.tree).unwrap_or_default();
        let mut tip = Tip::default();
        if let Some(last) = archive.whole_at(end.size()).start.checked_sub(1) {
            let Segment { header, snapshot, .. } = archive.read(archive.whole_at(last)).await?;
            tip = Tip::at(&snapshot.expect("a whole segment has one"), &header.after.tree);
            // Rot there would pass into all later snapshots. Damage to an old segment must not stop the copying.
            tip.first_mark = archive.first_mark(last + 1).await.unwrap_or(tip.first_mark);
        }
        let (before, mut open, is_unproved) = (tip.tree.clone(), Vec::new(), !tip.is_proved());
        let mut recent = pin!(archive.entries(before.size(), &end));
        while let Some((_, entries)) = recent.try_next().await? {
            tip.extend(&entries);
            open.extend(entries);
        }
        if is_unproved && !tip.is_proved() {
            tip = archive.unmarked_tip(before.size()).await?.0;
            tip.extend(&open);
        }
        if tip.tree != end {
            return Err(Error::Fork("the newest segment".into()));
        }
        Ok(Self {
            kept_epoch: archive.roster().params().epoch,
            archive,
            rosters: 0,
            tip,
            open,
            before,
            stored: end.size(),
            is_clear: false,
            check_next: 0,
            check_in: 0,
            checked_at: None,
            roster_checks: 0,
            mended: Vec::new(),
        })
    }

    /// The archive, under the newest roster.
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// The entries that the archive holds.
    pub fn stored(&self) -> u64 {
        self.stored
    }

    /// Those of them that are in whole segments.
    pub fn whole_size(&self) -> u64 {
        self.before.size()
    }

    /// The index of the log's first mark, if it has read that.
    pub fn first_mark(&self) -> Option<u64> {
        self.tip.first_mark
    }

    /// The tree of all that it has read.
    pub fn tree(&self) -> &Frontier {
        &self.tip.tree
    }

    /// The state after all that it has read.
    pub fn snapshot(&self) -> Snapshot {
        self.tip.snapshot()
    }

    /// Copies towards a sealed size, up to the end of one segment. Returns whether the archive then holds all up to that size,
    /// except for trailing marks that no reading needs.
    pub async fn copy_towards(&mut self, source: &impl Source, size: u64) -> Result<bool> {
        self.clear_the_way(source).await?;
        let whole = self.archive.whole_at(self.before.size());
        let mut pages = pin!(pages(source, self.tip.tree.size()..size.min(whole.end)));
        while let Some(entries) = pages.try_next().await? {
            self.tip.extend(&entries);
            self.open.extend(entries);
        }
        // The last entry that is stored counts too, since it may wait for its mark.
        let is_idle = (self.stored - whole.start)
            .checked_sub(1)
            .is_some_and(|last| self.open[last as usize..].iter().all(Entry::is_mark));
        if self.tip.tree.size() == whole.end {
            self.store(source, whole.start, Some(self.tip.snapshot())).await?;
            self.before = self.tip.tree.clone();
            self.open.clear();
        } else if self.stored < self.tip.tree.size() && !is_idle {
            self.store(source, (self.stored - self.stored % RECENT_STEP).max(whole.start), None).await?;
        }
        Ok(self.tip.tree.size() >= size)
    }

    /// The names of the damaged objects that copying has written anew since the last call.
    pub fn take_mended(&mut self) -> Vec<String> {
        std::mem::take(&mut self.mended)
    }

    /// Reads the rosters and the recent segments in turn, at one small one of each a call, and less often in a bucket.
    /// Returns the name of one that it had to write anew.
    pub async fn check_recent(&mut self, source: &impl Source) -> Result<Option<String>> {
        if self.archive.objects.is_metered()
            && self.checked_at.is_some_and(|at| at.elapsed() < pace::BUCKET_PAUSE)
        {
            return Ok(None);
        }
        self.checked_at = None;
        let mended = self.check_next_recent(source).await?;
        self.checked_at = mended.is_none().then(Instant::now);
        Ok(mended)
    }

    async fn check_next_recent(&mut self, source: &impl Source) -> Result<Option<String>> {
        self.roster_checks = self.roster_checks.wrapping_add(1);
        let changes = self.roster_checks % self.archive.roster().params().epoch;
        let is_due = changes < self.tip.epoch().max(self.rosters as u32);
        if let Some(mended) = self.archive.mend_roster(changes, is_due).await? {
            let was_lost = changes < self.kept_epoch;
            self.kept_epoch += u32::from(changes == self.kept_epoch);
            return Ok(was_lost.then_some(mended));
        }
        let held = self.before.size()..self.stored;
        self.check_in = self.check_in.saturating_sub(1);
        if held.is_empty() || self.check_in > 0 {
            return Ok(None);
        }
        // After an error it begins again, since a segment is mended from the one before it.
        let start = std::mem::take(&mut self.check_next).max(held.start);
        let (end, mended) = self.archive.mend_first_of(start..held.end, source).await?;
        self.check_next = if end < held.end { end } else { 0 };
        self.check_in = (end - start) / RECENT_STEP;
        Ok(mended)
    }

    /// Goes back to the point where the valley was restored, if it has read past one, and moves aside what lies beyond.
    async fn clear_the_way(&mut self, source: &impl Source) -> Result<()> {
        let roster = source.roster();
        let next = roster.transition(self.archive.roster().params().epoch);
        let is_undone = !roster.follows_from(self.archive.roster()) && roster.outranks(self.archive.roster());
        if is_undone || next.is_some_and(|next| lost::sure_size(next) < self.tip.tree.size()) {
            let (archive, kept_epoch) = (self.archive.under(roster), self.kept_epoch);
            archive.move_earlier_try().await?;
            *self = Self {
                kept_epoch: kept_epoch.min(archive.roster().params().epoch),
                ..Self::resume(archive).await?
            };
        }
        if !self.is_clear {
            self.archive.move_lost_changes().await?;
            self.leave_other_order(source).await?;
            let (_, lost) = self.archive.survey_end().await?;
            if !lost.is_empty() && !self.open.is_empty() {
                self.store(source, self.before.size(), None).await?;
            }
            for indices in lost {
                self.archive.move_lost_segment(&indices).await?;
            }
            self.is_clear = true;
        }
        Ok(())
    }

    /// Goes back to where a restore began to guess, if the archive ends among those rounds and has them in another order.
    /// Only the restored log can show that, since a change names no tree within a round.
    async fn leave_other_order(&mut self, source: &impl Source) -> Result<()> {
        let Some((sure, end)) = self.archive.doubtful_end().await? else { return Ok(()) };
        let last = self.archive.segment_at(sure).await?;
        let (sure, mut restored) = (last.tree_at(sure), last.tree_at(sure));
        let entries = pages(source, sure.size()..end.size()).try_concat().await?;
        entries.iter().for_each(|entry| restored.push(entry.leaf()));
        source.prefix(&restored).await?;
        if restored == end {
            return Ok(());
        }

        // Under a retention, the nodes may lack what precedes the guesses in the segments that go.
        let start = self.archive.whole_at(sure.size()).start;
        let kept = self.archive.entries(start, &sure).map_ok(|(_, entries)| entries).try_concat().await?;
        self.archive.move_segments_after(sure.size()).await?;
        *self = Self { kept_epoch: self.kept_epoch, ..Self::resume(self.archive.clone()).await? };
        let rest = self.tip.tree.size().checked_sub(start).and_then(|held| kept.get(held as usize..));
        if let Some(rest) = rest.filter(|rest| !rest.is_empty()) {
            self.tip.extend(rest);
            self.open.extend_from_slice(rest);
            self.store(source, start, None).await?;
        }
        Ok(())
    }

    /// Writes the entries from `start` to the tip, and reads back whichever copier's segment is there then.
    async fn store(&mut self, source: &impl Source, start: u64, snapshot: Option<Snapshot>) -> Result<()> {
        let (indices, after) = (start..self.tip.tree.size(), source.prefix(&self.tip.tree).await);
        if let Some(epoch) = self.tip.other_roster(&source.roster()) {
            return Err(Error::OtherChange(epoch - 1));
        }
        let after = after?;
        self.archive.check_place().await?;
        self.archive.store_roster(source.roster(), &mut self.rosters, &mut self.mended).await?;
        self.kept_epoch = self.rosters as u32;
        let (earlier, entries) = self.open.split_at((start - self.before.size()) as usize);
        let mut before = self.before.clone();
        earlier.iter().for_each(|entry| before.push(entry.leaf()));
        let name = self.archive.name(&indices);
        self.archive
            .objects
            .create(&name, Segment::encode(&before, entries, after, snapshot.as_ref()))
            .await?;
        let read = match self.archive.read(indices.clone()).await {
            // Another copier has covered it already.
            Err(Error::Missing(_)) if snapshot.is_none() => self.archive.segment_at(indices.end - 1).await?,
            read => read?,
        };
        let is_same = read.header.after.tree == self.tip.tree || read.tree_at(indices.end) == self.tip.tree;
        if !is_same {
            return Err(Error::Fork(name));
        }
        self.stored = indices.end;
        let is_covered = |it: &Range<u64>| {
            it.end <= self.before.size() || *it != indices && start <= it.start && it.end <= indices.end
        };
        let mut covered =
            Vec::from_iter(self.archive.recent().await.into_iter().flatten().filter(is_covered));
        covered.sort_by_key(|it| it.end);
        // A bucket may forbid removals.
        _ = self.archive.remove_covered(covered, read).await;
        Ok(())
    }
}
