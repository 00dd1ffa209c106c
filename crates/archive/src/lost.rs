//! What an archive holds beyond the point where its valley was restored.
//!
//! The valley goes on from the end of one archive. Another may reach further, and so may that very one, if an earlier release
//! went back to its last whole round. Their objects from there on are *lost*: readers see the archive as if it ended at the restore, and a copier moves
//! them to the folder `lost`, since the new log needs their names. Nothing of them is deleted.

use std::ops::Range;

use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Change, Closing, Entry, Mark, Prefix, Roster, Transition, epoch_of, merkle};

use crate::archive::change_name;
use crate::segment::{self, HEADER_BYTES_MAX};
use crate::{Archive, Error, Header, Result, Segment};

/// The folder for segments that others have replaced, and that were not shown to have the same entries.
pub(crate) const REPLACED: &str = "replaced";

impl Header {
    /// The end of the epoch that rules its seal out. The seal must be true otherwise, unless it is of a lost epoch, whose
    /// nodes the roster may not know.
    pub(crate) fn cut_by<'a>(&self, roster: &'a Roster) -> Option<&'a Transition> {
        let (round, size) = (self.after.seal.head.round, self.after.tree.size());
        let epoch = roster.epoch_of_seal(round);
        match self.after.verify(roster) {
            Ok(()) => None,
            Err(tidewatch_proof::Error::PastClosing(epoch)) => roster.transition(epoch),
            Err(_) if epoch == epoch_of(round) || self.after.verify_path().is_err() => None,
            Err(_) => roster.transition(epoch).filter(|end| size >= end.closing.mark.index),
        }
    }
}

impl Archive {
    /// Whether the segment with this name and front is lost under a roster.
    pub(crate) async fn is_lost(&self, name: &str, front: &[u8], roster: &Roster) -> Result<bool> {
        let Ok(front) = Header::parse(front) else { return Ok(false) };
        let Some(end) = front.0.cut_by(roster) else { return Ok(false) };
        if matches!(front.0.after.verify(roster), Err(tidewatch_proof::Error::PastClosing(_))) {
            return Ok(true);
        }
        // No signature vouches for its round, and rot there must not make the restored log pass for lost.
        let next = epoch_of(end.closing.round()) + 1;
        let is_restored = |mark: Mark| {
            mark.next_epoch() >= next
                && roster.edition(mark.next_epoch()).is_some_and(|it| it.hash == mark.roster)
        };
        let segment = self.decode_lost(name, front).await?;
        Ok(!segment.entries.iter().filter_map(Entry::mark).any(is_restored))
    }

    async fn decode_lost(&self, name: &str, front: (Header, Range<u64>)) -> Result<Segment> {
        let bytes = self.objects.read(name).await?;
        let decode = tokio::task::spawn_blocking(move || Segment::decode_after(front, &bytes));
        decode.await.expect("decoding does not panic").map_err(Error::damaged(name))
    }

    /// The entries of a lost segment that were restored, if any were, under the seal of the restore.
    pub(crate) async fn restored_part(&self, indices: &Range<u64>) -> Result<Option<Segment>> {
        let (name, roster) = (self.name(indices), self.newest_roster().await?);
        let front = self.objects.read_part(&name, Some(0..HEADER_BYTES_MAX)).await?;
        let front = Header::parse(&front).map_err(Error::damaged(&name))?;
        let begins_before = |it: &&Transition| front.0.before.size() + 1 < it.closing.mark.index;
        let Some(end @ Transition { closing, .. }) = front.0.cut_by(&roster).filter(begins_before) else {
            return Ok(None);
        };
        let mut segment = self.decode_lost(&name, front).await?;
        let Some(after) = before_order(&segment, closing) else {
            // Rounds that were ordered from a few journals may differ from those that this segment has.
            let is_guessed = sure_size(end) + 1 < closing.mark.index;
            return if is_guessed { Ok(None) } else { Err(Error::Fork(name)) };
        };
        segment.entries.truncate((after.tree.size() - segment.header.before.size()) as usize);
        (segment.header.after, segment.header.root) = (after, segment::root(&segment.entries));
        Ok(Some(Segment { snapshot: None, ..segment }))
    }

    /// The first epoch that its own changes end otherwise than the roster does, with its own change and the roster's.
    /// Each change names the roster before it, so the search ends at one that is the same.
    async fn first_other_change(&self) -> Result<Option<(u32, Transition, &Transition)>> {
        let mut differing = None;
        for (epoch, known) in (1..self.roster().params().epoch).rev().zip(self.roster().transitions().rev()) {
            match self.change(epoch).await {
                Ok(own) if own.text == known.text => break,
                Err(Error::Missing(_) | Error::Damaged { .. }) => {}
                own => differing = Some((epoch, own?, known)),
            }
        }
        Ok(differing)
    }

    /// That epoch, if a restore has undone its change. Any other difference is a fork.
    pub(crate) async fn first_lost_change(&self) -> Result<Option<u32>> {
        let judge = |(epoch, own, known): (u32, Transition, &Transition)| {
            let is_undone = date(known) > date(&own) && known.closing.size() <= own.closing.size();
            is_undone.then_some(epoch).ok_or(Error::OtherChange(epoch))
        };
        self.first_other_change().await?.map(judge).transpose()
    }

    /// Moves aside all that it has of an earlier try at a restore, if a later try has kept more of the old log. By their seals
    /// alone those segments pass for a part of the later try's log, so the change that tells of them goes last.
    pub(crate) async fn move_earlier_try(&self) -> Result<()> {
        let is_earlier = |(_, own, known): &(u32, Transition, &Transition)| {
            date(own).is_some() && date(known) > date(own) && known.closing.size() > own.closing.size()
        };
        let Some((epoch, own, _)) = self.first_other_change().await?.filter(is_earlier) else {
            return Ok(());
        };
        self.move_segments_after(own.closing.mark.index - 1).await?;
        self.move_changes_from(epoch).await
    }

    /// Where a restore began to guess, and the archive's own tree, if that ends later and has only a lost seal.
    pub(crate) async fn doubtful_end(&self) -> Result<Option<(u64, Frontier)>> {
        let Some(Prefix { tree, seal, .. }) = self.end().await? else { return Ok(None) };
        let Err(tidewatch_proof::Error::PastClosing(epoch)) = seal.verify(self.roster()) else {
            return Ok(None);
        };
        let sure = self.roster().transition(epoch).map(sure_size).filter(|&sure| sure < tree.size());
        Ok(sure.map(|sure| (sure, tree)))
    }

    /// Moves aside each segment that reaches beyond so many entries, the last one first.
    pub(crate) async fn move_segments_after(&self, kept: u64) -> Result<()> {
        let starts =
            (self.whole_at(kept).start..self.whole_size().await?).step_by(self.segment_entries() as usize);
        let mut lost = self.recent().await?;
        lost.extend(starts.map(|start| self.whole_at(start)));
        lost.retain(|indices| indices.end > kept);
        lost.sort_by_key(|indices| indices.end);
        for name in lost.iter().rev().map(|indices| self.name(indices)) {
            match self.objects.read(&name).await {
                Err(Error::Missing(_)) => {}
                bytes => self.move_aside(&name, bytes?.into()).await?,
            }
        }
        Ok(())
    }

    /// Moves the lost changes aside.
    pub(crate) async fn move_lost_changes(&self) -> Result<()> {
        let Some(first) = self.first_lost_change().await? else { return Ok(()) };
        self.move_changes_from(first).await
    }

    /// The first goes last, since it is what shows the others to be lost.
    async fn move_changes_from(&self, first: u32) -> Result<()> {
        let mut names =
            Vec::from_iter(self.objects.list("changes").await?.iter().map(|it| format!("changes/{it}")));
        names.retain(|name| *name >= change_name(first));
        names.sort();
        for name in names.iter().rev() {
            self.move_aside(name, self.objects.read(name).await?.into()).await?;
        }
        Ok(())
    }

    /// Moves a lost segment aside, unless another copier has put the true one in its place.
    pub(crate) async fn move_lost_segment(&self, indices: &Range<u64>) -> Result<()> {
        let name = self.name(indices);
        let bytes = self.objects.read(&name).await?;
        if Header::parse(&bytes).is_ok_and(|(header, _)| header.cut_by(self.roster()).is_some()) {
            self.move_aside(&name, bytes.into()).await?;
        }
        Ok(())
    }

    /// Removes the recent segments that others cover, by rising end. `last` has just been read back. One that is not of
    /// the same log is moved aside. They only take room, so it stops at the first failure.
    pub(crate) async fn remove_covered(&self, covered: Vec<Range<u64>>, mut last: Segment) -> Result<()> {
        let mut tree = last.header.before.clone();
        for indices in covered {
            if !(tree.size() + 1..=last.header.indices().end).contains(&indices.end)
                && tree.size() != indices.end
            {
                last = self.segment_at(indices.end - 1).await?;
                tree = last.header.before.clone();
            }
            // Where a whole segment is missing, this may be the only one with its entries.
            if last.header.indices() == indices || last.header.indices().start > indices.start {
                continue;
            }
            let [from, to] = [tree.size(), indices.end].map(|it| (it - last.header.before.size()) as usize);
            tree.extend(&Vec::from_iter(last.entries[from..to].iter().map(Entry::leaf)));
            let name = self.name(&indices);
            let front = self.objects.read_part(&name, Some(0..HEADER_BYTES_MAX)).await;
            match front.map(|front| Header::parse(&front)) {
                Err(Error::Missing(_)) => continue,
                Ok(Ok((header, _))) if header.after.tree == tree => {}
                _ => self.keep_copy(REPLACED, &name, self.objects.read(&name).await?.into()).await?,
            }
            self.objects.remove(&name).await?;
        }
        Ok(())
    }

    /// Keeps an object's bytes in a folder, and sees that they are there. No other object there is in its way.
    pub(crate) async fn keep_copy(&self, folder: &str, name: &str, bytes: Vec<u8>) -> Result<()> {
        let digest = hex::encode(&merkle::leaf_hash(&bytes)[..8]);
        for copy in [format!("{folder}/{name}"), format!("{folder}/{name}.{digest}")] {
            self.objects.create(&copy, bytes.clone()).await?;
            if self.objects.read(&copy).await? == bytes {
                return Ok(());
            }
        }
        Err(Error::Place(format!("the copy of {name} in {folder} does not read back as it was written")))
    }

    async fn move_aside(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.keep_copy(&format!("lost/{}", hex::encode(&self.roster().hash()[..8])), name, bytes).await?;
        // A bucket may forbid removals, and a recent segment is in nobody's way.
        self.objects
            .remove(name)
            .await
            .or_else(|error| if name.starts_with("recent/") { Ok(()) } else { Err(error) })
    }
}

/// The entries that every true log of an ended epoch has in common with the one that went on, before its closing.
pub(crate) fn sure_size(end: &Transition) -> u64 {
    end.text.heads().next().map_or(end.closing.mark.index - 1, |sure| sure.size)
}

/// That of a restore.
fn date(transition: &Transition) -> Option<u32> {
    Change::from_text(&transition.text).ok()?.restored_at
}

/// The proof that a restore went on from within this segment. Its order and its mark are all that it has appended.
fn before_order(segment: &Segment, Closing { order, mark }: &Closing) -> Option<Prefix> {
    let (tree, leaves) = (segment.tree_at(mark.index - 1), [order.leaf(), mark.entry.leaf()]);
    let subtree = |range: Range<u64>| match range.start.checked_sub(tree.size()) {
        Some(start) => Some(merkle::root(&leaves[start as usize..(range.end - tree.size()) as usize])),
        None => tree.peak(&range),
    };
    let proof = merkle::consistency_proof(tree.size(), mark.seal.head.size, subtree)?;
    Some(Prefix { tree, proof, seal: mark.seal.clone() }).filter(|prefix| prefix.verify_path().is_ok())
}
