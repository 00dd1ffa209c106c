//! An archive's objects: their names, and reading them with every check.
//!
//! *Whole* segments are complete subtrees of the log, and stay for ever. What has come since the last of them is in
//! *recent* segments, which may overlap, and are removed once others cover them.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use futures_util::future::OptionFuture;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Entry, Hash, LogTime, Order, Point, Prefix, Roster, Snapshot, Transition};

use crate::first_roster::{self, FIRST_ROSTER};
use crate::objects::Objects;
use crate::segment::{ENTRIES_MAX, HEADER_BYTES_MAX, PIECE_ENTRIES, VERSION};
use crate::source::pages;
use crate::{Error, Header, Place, Result, Segment, Source};

/// The entries in a whole segment, unless the archive was made with fewer: two minutes of the full valley.
pub const SEGMENT_ENTRIES: u64 = ENTRIES_MAX;
/// So that no listing is long.
pub(crate) const FOLDER_SEGMENTS: u64 = 1000;
/// The whole segments that a reader has on their way.
const READ_AHEAD: usize = 2;

/// The version of an archive that begins after the log does, which earlier releases would take for a damaged one.
const LATE_VERSION: u16 = 2;

const MANIFEST: &str = "archive.json";

#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    version: u16,
    #[serde(with = "hex")]
    pub(crate) network: Hash,
    pub(crate) segment_entries: u64,
    /// The index at which its first segment begins.
    #[serde(default)]
    pub(crate) start: u64,
}

/// An archive, and the roster that its objects are checked against.
#[derive(Clone)]
pub struct Archive {
    pub(crate) objects: Objects,
    segment_entries: u64,
    start: u64,
    roster: Arc<Roster>,
}

impl Archive {
    /// Opens an archive, and follows the changes that it holds beyond `roster`.
    pub async fn open(place: &Place, roster: Arc<Roster>) -> Result<Self> {
        let (objects, Manifest { network, segment_entries, start, .. }) = find(place).await?;
        if network != roster.params().network {
            return Err(Error::OtherNetwork);
        }
        let mut archive = Self { objects, segment_entries, start, roster };
        archive.follow_changes().await?;
        Ok(archive)
    }

    /// The same for a copier, which first moves aside what the archive has of an earlier try at the roster's restore.
    pub async fn open_to_copy(place: &Place, roster: Arc<Roster>) -> Result<Self> {
        match Self::open(place, roster.clone()).await {
            Err(Error::OtherChange(_)) => {
                let (objects, Manifest { segment_entries, start, .. }) = find(place).await?;
                Self { objects, segment_entries, start, roster: roster.clone() }.move_earlier_try().await?;
                Self::open(place, roster).await
            }
            opened => opened,
        }
    }

    /// The same, after making it with segments of this many entries if there is none.
    pub async fn open_or_create(place: &Place, roster: Arc<Roster>, segment_entries: u64) -> Result<Self> {
        match Self::open_to_copy(place, roster.clone()).await {
            Err(Error::NoArchive) => {}
            opened => return opened,
        }
        Self::draft(place, roster, segment_entries, 0)?.finish(place).await
    }

    /// Makes an archive whose first segment leads from `before` to a snapshot that has been proved. All have that length.
    pub async fn create_after(
        place: &Place,
        before: &Frontier,
        snapshot: &Snapshot,
        source: &impl Source,
    ) -> Result<Self> {
        let indices = before.size()..snapshot.before.size() + snapshot.entries.len() as u64;
        let (entries, mut tree) = (pages(source, indices.clone()).try_concat().await?, before.clone());
        entries.iter().for_each(|entry| tree.push(entry.leaf()));
        let bytes = Segment::encode(before, &entries, source.prefix(&tree).await?, Some(snapshot));
        let mut archive = Self::draft(place, source.roster(), entries.len() as u64, indices.start)?;
        archive.store_roster(source.roster(), &mut 0, &mut Vec::new()).await?;
        archive.objects.create(&archive.name(&indices), bytes).await?;
        archive.read(indices).await?;
        archive.finish(place).await
    }

    /// One that nobody else can open yet.
    fn draft(place: &Place, roster: Arc<Roster>, segment_entries: u64, start: u64) -> Result<Self> {
        if !is_segment_size(segment_entries) {
            let why = format!("a segment's entries are a power of two from {PIECE_ENTRIES} to {ENTRIES_MAX}");
            return Err(Error::Place(why));
        }
        if let Place::Folder(path) = place {
            make_folder(path).map_err(|error| Error::Place(format!("cannot make the folder: {error}")))?;
        }
        Ok(Self { objects: Objects::open(place)?, segment_entries, start, roster })
    }

    async fn finish(self, place: &Place) -> Result<Self> {
        let Self { objects, segment_entries, start, roster } = self;
        let version = if start > 0 { LATE_VERSION } else { VERSION };
        let manifest = Manifest { version, network: roster.params().network, segment_entries, start };
        // One that begins later may take the place of one that holds nothing.
        if start > 0 {
            objects.replace(MANIFEST, json(&manifest)).await?;
        } else {
            objects.create(MANIFEST, json(&manifest)).await?;
        }
        Self::open(place, roster).await
    }

    /// The roster that an archive holds, on its own word alone.
    pub async fn own_roster(place: &Place) -> Result<Arc<Roster>> {
        let (objects, _) = find(place).await?;
        Ok(Self::open(place, first_roster::read(&objects).await?.0).await?.roster)
    }

    /// The newest roster that is known.
    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    /// The same archive under a later roster.
    pub(crate) fn under(&self, roster: Arc<Roster>) -> Self {
        Self { roster, ..self.clone() }
    }

    /// The index of its first entry.
    pub fn start(&self) -> u64 {
        self.start
    }

    /// The entries in each whole segment.
    pub fn segment_entries(&self) -> u64 {
        self.segment_entries
    }

    /// The entries up to the end of the last whole segment.
    pub async fn whole_size(&self) -> Result<u64> {
        let mut folders = self.objects.list("segments").await?;
        folders.sort();
        while let Some(folder) = folders.pop() {
            if let Some(last) = self.segments_in(&folder).await?.last() {
                return Ok((last + 1) * self.segment_entries);
            }
        }
        Ok(0)
    }

    /// The tree of all that it holds, under a seal. `None` if it holds nothing yet.
    pub async fn end(&self) -> Result<Option<Prefix>> {
        self.survey_end().await.map(|(end, _)| end)
    }

    /// Its end, and the [lost](crate::lost) segments that reach past that, the last one first.
    pub(crate) async fn survey_end(&self) -> Result<(Option<Prefix>, Vec<Range<u64>>)> {
        match self.survey_end_once().await {
            Err(Error::Missing(_)) => self.survey_end_once().await,
            found => found,
        }
    }

    async fn survey_end_once(&self) -> Result<(Option<Prefix>, Vec<Range<u64>>)> {
        // In this order, since a recent segment is removed only after a whole one has been written.
        let (mut recent, mut whole) = (self.recent().await?, self.whole_size().await?);
        recent.sort_by_key(|indices| indices.end);
        let (mut end, mut lost) = (None::<Prefix>, Vec::new());
        while let Some(last) =
            recent.pop_if(|it| it.end > whole).or(whole.checked_sub(1).map(|it| self.whole_at(it)))
            && end.as_ref().is_none_or(|end| end.tree.size() < last.end)
        {
            match self.header(last.clone()).await {
                Err(Error::Lost(_)) => {
                    let restored = self.restored_part(&last).await?.map(|part| part.header.after);
                    end = end.into_iter().chain(restored).max_by_key(|end| end.tree.size());
                    whole = whole.min(self.whole_at(last.start).start);
                    lost.push(last);
                }
                header => end = Some(header?.0.after),
            }
        }
        Ok((end, lost))
    }

    /// The segment that holds an index.
    pub async fn segment_at(&self, index: u64) -> Result<Segment> {
        let segment = async || {
            let (whole, mut recent) = (self.whole_at(index), self.recent().await?);
            let is_recent = recent.iter().any(|indices| (index + 1..whole.end).contains(&indices.start));
            recent.retain(|indices| indices.contains(&index));
            recent.sort_by_key(|indices| Reverse(indices.end));
            for indices in [whole.clone()].into_iter().chain(recent) {
                let found = match self.read(indices.clone()).await {
                    Err(Error::Missing(_)) => None,
                    Err(Error::Lost(_)) => self.restored_part(&indices).await?,
                    segment => Some(segment?),
                };
                if let Some(segment) = found.filter(|it| it.header.indices().contains(&index)) {
                    return Ok(segment);
                }
            }
            Err(Error::Missing(if is_recent {
                format!("recent/{index:015}-*.seg")
            } else {
                self.name(&whole)
            }))
        };
        // A copier may have replaced the recent one meanwhile.
        match segment().await {
            Err(Error::Missing(_)) => segment().await,
            segment => segment,
        }
    }

    /// The entries from an index up to `end`, in runs with their first indices. It fails unless they lead to that tree.
    pub fn entries(
        &self,
        from: u64,
        end: &Frontier,
    ) -> impl Stream<Item = Result<(u64, Vec<Entry>)>> + use<> {
        let (archive, size, step) = (self.clone(), end.size(), self.segment_entries);
        let whole = stream::iter(from / step..size / step).map(move |number| {
            let archive = archive.clone();
            let task = tokio::spawn(async move { archive.read(archive.whole_at(number * step)).await });
            async { task.await.expect("reading does not panic") }
        });
        let recent = stream::try_unfold(
            (self.clone(), from.max(size - size % step)),
            move |(archive, next)| async move {
                if next >= size {
                    return Ok(None);
                }
                let segment = archive.segment_at(next).await?;
                let next = segment.header.indices().end;
                Ok(Some((segment, (archive, next))))
            },
        );
        let (archive, end, mut tree) = (self.clone(), end.clone(), None::<Frontier>);
        whole.buffered(READ_AHEAD).chain(recent).and_then(move |segment: Segment| {
            let start = tree.as_ref().map_or(from, Frontier::size);
            let indices = segment.header.indices();
            let joins =
                |tree: &Frontier| !indices.contains(&tree.size()) || segment.tree_at(tree.size()) == *tree;
            let fits = tree.iter().all(joins)
                && joins(&end)
                && (indices.end != size || segment.header.after.tree == end);
            tree = Some(segment.header.after.tree);
            let mut entries = segment.entries;
            entries.truncate((size - indices.start) as usize);
            entries.drain(..(start - indices.start) as usize);
            std::future::ready(if fits {
                Ok((start, entries))
            } else {
                Err(Error::Fork(archive.name(&indices)))
            })
        })
    }

    /// The state at the end of the whole segment that holds an index.
    pub async fn snapshot(&self, index: u64) -> Result<(Prefix, Snapshot)> {
        let indices = self.whole_at(index);
        let (name, (header, place)) = (self.name(&indices), self.header(indices).await?);
        let bytes = self.objects.read_part(&name, Some(place)).await?;
        let snapshot = header.snapshot(&bytes).map_err(Error::damaged(&name))?;
        Ok((header.after, snapshot))
    }

    /// The last snapshot within the first `size` entries before which the retention lets nodes drop all, at the second `now`.
    /// An archive that begins after the log does gives its first one at least.
    pub async fn old_snapshot(&self, now: u64, size: u64) -> Result<Option<(Prefix, Snapshot)>> {
        let Some(retention) = &self.roster.file().retention else { return Ok(None) };
        let ending_at = async |end: Option<u64>| {
            OptionFuture::from(end.map(|it| self.snapshot(it - 1))).await.transpose()
        };
        let (mut stretch, mut old_end) = (Some((LogTime::NONE, false)), None);
        while let Some((until, is_old)) = stretch {
            let [before, after] = self.around(Point::Time(until), size).await?;
            old_end = if is_old { before } else { old_end };
            let next = ending_at(after).await?.and_then(|(_, snapshot)| snapshot.entries.first()?.mark());
            stretch = next.and_then(|mark| retention.stretch(mark.time, now));
        }
        ending_at(old_end.or((self.start > 0).then_some(self.start + self.segment_entries))).await
    }

    /// Stores the changes that `roster` has, and goes on under it if it is later. It adds to `mended` those that
    /// it finds damaged, and writes anew.
    pub(crate) async fn store_roster(
        &mut self,
        roster: Arc<Roster>,
        stored: &mut usize,
        mended: &mut Vec<String>,
    ) -> Result<()> {
        if roster.params().epoch > self.roster.params().epoch {
            self.roster = roster;
        }
        if *stored == 0 {
            self.objects.create(FIRST_ROSTER, first_roster::encode(&self.roster)).await?;
            *stored = 1;
        }
        for (epoch, transition) in (1..).zip(self.roster.transitions()).skip(*stored - 1) {
            match self.change(epoch).await {
                Err(Error::Missing(name)) => self.objects.create(&name, json(transition)).await?,
                Err(Error::Damaged { name, .. }) => {
                    self.objects.replace(&name, json(transition)).await?;
                    mended.push(name);
                }
                _ => {}
            }
            if self.change(epoch).await?.text != transition.text {
                return Err(Error::OtherChange(epoch));
            }
            *stored += 1;
        }
        Ok(())
    }

    /// Follows the changes that have come since it was opened. Checks that its own copies of the first roster and of the
    /// changes are sound, lead to this roster, and are enough to verify its newest segment.
    pub async fn check_rosters(&mut self) -> Result<()> {
        self.follow_changes().await?;
        let mut alone = Self { roster: first_roster::read(&self.objects).await?.0, ..self.clone() };
        if alone.roster.params().network != self.roster.params().network {
            return Err(Error::damaged(FIRST_ROSTER)("it is of another network"));
        }
        let end = self.end().await?;
        alone.follow_changes().await?;
        let epoch = alone.roster.params().epoch;
        let is_enough =
            end.map(|end| end.seal.head.round).is_none_or(|round| self.roster.epoch_of_seal(round) <= epoch);
        is_enough.then_some(()).ok_or_else(|| Error::Missing(change_name(epoch)))
    }

    /// Whether its copy has no checksum, as earlier releases wrote it, and differs from the roster in what nothing signs.
    pub async fn has_doubtful_first_roster(&self) -> Result<bool> {
        let (own, has_checksum) = first_roster::read(&self.objects).await?;
        Ok(!has_checksum && own.first().file() != self.roster().first().file())
    }

    /// Follows the changes that a copier has stored since this was opened.
    pub async fn follow_changes(&mut self) -> Result<()> {
        if self.first_lost_change().await?.is_some() {
            return Ok(());
        }
        loop {
            let epoch = self.roster.params().epoch;
            let next = match self.change(epoch).await {
                Err(Error::Missing(_)) => return Ok(()),
                transition => self.roster.follow(&transition?),
            };
            self.roster = Arc::new(next.map_err(Error::damaged(&change_name(epoch)))?);
        }
    }

    pub(crate) fn whole_at(&self, index: u64) -> Range<u64> {
        let start = index - index % self.segment_entries;
        start..start.saturating_add(self.segment_entries)
    }

    pub(crate) fn name(&self, indices: &Range<u64>) -> String {
        if *indices != self.whole_at(indices.start) {
            return format!("recent/{:015}-{:015}.seg", indices.start, indices.end);
        }
        let number = indices.start / self.segment_entries;
        format!("segments/{:06}/{number:09}.seg", number / FOLDER_SEGMENTS)
    }

    pub(crate) async fn recent(&self) -> Result<Vec<Range<u64>>> {
        let indices = |name: &String| {
            let (start, end) = name.strip_suffix(".seg")?.split_once('-')?;
            Some(start.parse().ok()?..end.parse().ok()?)
        };
        Ok(self.objects.list("recent").await?.iter().filter_map(indices).collect())
    }

    pub(crate) async fn read(&self, indices: Range<u64>) -> Result<Segment> {
        let (name, is_whole) = (self.name(&indices), indices == self.whole_at(indices.start));
        let bytes = self.objects.read(&name).await?;
        let decode = async |roster: Arc<Roster>| {
            let bytes = bytes.clone();
            tokio::task::spawn_blocking(move || Segment::decode(&bytes, &roster))
                .await
                .expect("decoding does not panic")
        };
        let segment = match decode(self.roster.clone()).await {
            Err(_) => decode(self.roster_for(&name, &bytes).await?).await,
            segment => segment,
        };
        let segment = segment.map_err(Error::damaged(&name))?;
        let fits = segment.header.indices() == indices && segment.snapshot.is_some() == is_whole;
        fits.then_some(segment)
            .ok_or("it is not the segment that its name says")
            .map_err(Error::damaged(&name))
    }

    /// A segment's header, and the place of its snapshot.
    pub(crate) async fn header(&self, indices: Range<u64>) -> Result<(Header, Range<u64>)> {
        let name = self.name(&indices);
        let front = self.objects.read_part(&name, Some(0..HEADER_BYTES_MAX)).await?;
        let header = match Header::read(&front, &self.roster) {
            Err(_) => Header::read(&front, &*self.roster_for(&name, &front).await?),
            header => header,
        };
        let header = Some(header.map_err(Error::damaged(&name))?).filter(|(it, _)| it.indices() == indices);
        header.ok_or("it is not the segment that its name says").map_err(Error::damaged(&name))
    }

    /// The roster after any changes that a copier has stored since this was opened.
    pub(crate) async fn newest_roster(&self) -> Result<Arc<Roster>> {
        let mut archive = self.clone();
        archive.follow_changes().await.map(|()| archive.roster)
    }

    /// The same, unless it shows that the segment with this name and front is lost.
    async fn roster_for(&self, name: &str, front: &[u8]) -> Result<Arc<Roster>> {
        let roster = self.newest_roster().await?;
        if self.is_lost(name, front, &roster).await? { Err(Error::Lost(name.into())) } else { Ok(roster) }
    }

    pub(crate) async fn change(&self, epoch: u32) -> Result<Transition> {
        let name = change_name(epoch);
        let own: Transition =
            serde_json::from_slice(&self.objects.read(&name).await?).map_err(Error::damaged(&name))?;
        // Rot in the text must not pass for another change, which would be a fork.
        let is_ordered = Order::of(&own.closing.order).is_some_and(|it| it.terms.text == own.text.id());
        is_ordered.then_some(own).ok_or("its order is for another text").map_err(Error::damaged(&name))
    }
}

impl Segment {
    /// The tree of the log's first `size` entries, for a size within this segment.
    pub fn tree_at(&self, size: u64) -> Frontier {
        let mut tree = self.header.before.clone();
        self.entries[..(size - tree.size()) as usize].iter().for_each(|entry| tree.push(entry.leaf()));
        tree
    }
}

/// Where both places have an archive, the escaped one is that which the earlier release has kept up.
async fn find(place: &Place) -> Result<(Objects, Manifest)> {
    let objects = match Objects::escaped(place) {
        Some(escaped) if escaped.shows(MANIFEST).await? => escaped,
        _ => Objects::open(place)?,
    };
    let manifest = manifest(&objects).await?;
    Ok((objects, manifest))
}

pub(crate) async fn manifest(objects: &Objects) -> Result<Manifest> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u16,
    }
    let bytes = match objects.read(MANIFEST).await {
        Err(Error::Missing(_)) => return Err(Error::NoArchive),
        bytes => bytes?,
    };
    let Versioned { version } = serde_json::from_slice(&bytes).map_err(Error::damaged(MANIFEST))?;
    if ![VERSION, LATE_VERSION].contains(&version) {
        return Err(Error::OtherFormat(version));
    }
    let manifest: Manifest = serde_json::from_slice(&bytes).map_err(Error::damaged(MANIFEST))?;
    let manifest = Some(manifest).filter(|it| {
        is_segment_size(it.segment_entries)
            && it.start.is_multiple_of(it.segment_entries)
            && (it.start > 0) == (version == LATE_VERSION)
    });
    manifest.ok_or("no segment can have that size and start").map_err(Error::damaged(MANIFEST))
}

fn is_segment_size(entries: u64) -> bool {
    entries.is_power_of_two() && (PIECE_ENTRIES..=ENTRIES_MAX).contains(&entries)
}

/// Its parent must be there, so that a disk that is not mounted is noticed.
fn make_folder(path: &std::path::Path) -> std::io::Result<()> {
    std::fs::create_dir(path).or_else(|error| if path.is_dir() { Ok(()) } else { Err(error) })?;
    std::fs::File::open(path.join(".."))?.sync_all()
}

pub(crate) fn change_name(epoch: u32) -> String {
    format!("changes/{epoch:08}.json")
}

pub(crate) fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("every field has a form in JSON")
}
