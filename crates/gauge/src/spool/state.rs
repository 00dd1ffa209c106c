//! All that a spool holds, as one value, and how that lies in the head and the pages.
//!
//! Pages have 4,096 bytes, in Borsh. A checksum is the first 8 bytes of a BLAKE3 hash, and a link is a page's place and checksum.
//!
//! - Pages 0 and 1 are the heads: a checksum, the version, the count of commits, and the state. A state that outgrows the
//!   head goes into other pages.
//! - The index has the cursors of earlier inputs, and for each page of rows its link, which rows it has, and the span of their times.
//! - A page of rows has, for each, its time, its count of values with three flags, its kinds unless they are those of the
//!   row before, and each value's exponent and digits.
//!
//! What changes with each reading is in the head, so that a reading which comes alone writes no other page.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Reading, SensorId};

use super::blob::{Blob, PADDING, Walk};
use super::credit::Credit;
use super::digits::Digits;
use super::doubt::Doubt;
use super::forgotten::Forgotten;
use super::given::Given;
use super::is_full;
use super::mirror::{Draft, Mirror, ROOT_BYTES};
use super::old_records::OldRecords;
use super::packs::Packs;
use super::page::PAGE_BYTES;
use super::queue::{Later, Queue};
use super::rain::Rain;
use super::rows::{Leaf, Span, Stored, read_rows, write_rows};
use crate::decode::Sample;
use crate::encode;
use crate::source::Lead;

/// The index is split behind one leaf in so many. Its checksum decides, so a change moves no other split.
const LEAVES_PER_PART: u64 = 64;
/// What new rows leave free in the head, for the queue to grow into.
const HEAD_SLACK_BYTES: usize = 256;
/// The most pages of logged rows without times that are kept against a restore: 18,000 rows of one value.
const SPARE_PAGES_MAX: usize = 64;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct State {
    pub(super) hot: Hot,
    pub(super) cold: Arc<Cold>,
    /// Logged rows that are to be remembered, and have lost their pages.
    pub(super) loose: Vec<Stored>,
}

/// What can be long comes first, so that progress changes only the last pages if this outgrows the head.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Hot {
    /// Drawn at random, to tell this spool's other files from those of any other.
    pub(super) id: u64,
    pub(super) network: [u8; 32],
    pub(super) sensor: u32,
    /// Lines on their way to the file of skipped rows, and where in it they go.
    pub(super) refused: Vec<u8>,
    pub(super) refused_at: u64,
    /// The input that was read last, and its cursor.
    pub(super) cursor: Option<(u64, Vec<u8>)>,
    pub(super) decoder: Vec<u8>,
    /// How many reads of pipes, sockets and ports are stored.
    pub(super) reads: u64,
    pub(super) session: Vec<u8>,
    /// Only earlier releases had these, of a broker's messages.
    pub(super) marks: BTreeMap<u16, u64>,
    /// How many bytes of each file of an earlier release are imported, until those files are gone.
    pub(super) imported: BTreeMap<String, u64>,
    /// The times of all dated rows so far, and of those that are no longer remembered.
    pub(super) dated: Option<Span>,
    pub(super) forgotten: Option<Span>,
    /// The newest rows.
    #[borsh(serialize_with = "write_rows", deserialize_with = "read_rows")]
    pub(super) tail: Vec<Stored>,
    pub(super) queue: Queue,
    /// The other cursors, and the parts of the index.
    cold: Option<Blob>,
    pub(super) rain: Rain,
    /// A head may end before this or any later field, which is then empty, since zeros follow it.
    pub(super) packs: Packs,
    pub(super) given: Given,
    /// The times of remembered rows that a restore may have taken out of the log.
    pub(super) doubted: Option<Span>,
    /// The pipe, socket or port that is being read, until all that it gave is stored.
    pub(super) stream: u64,
    pub(super) misdated: Misdated,
    pub(super) lead: Lead,
    /// The valley's last restore that the gauge has heard of.
    pub(super) restored_at: u32,
    /// The numbers up to this one had their receipts before that, and have not been looked for since.
    pub(super) unchecked: u64,
    /// Only earlier releases used these bytes.
    unused: [u8; 2],
    /// A digest of the public key that it was last opened with.
    pub(super) key: u64,
    /// Whether that key has had another sensor's id.
    pub(super) has_moved: bool,
    /// The date of the last row that has the gauge's own time.
    pub(super) given_ms: u64,
    pub(super) old_records: OldRecords,
    /// The waiting rows that have a counter's first step after a start.
    pub(super) first_steps: Vec<u64>,
    /// Whether the log may have later rain than the totals from which those were counted.
    pub(super) are_steps_stale: bool,
    pub(super) doubt: Doubt,
    pub(super) later: Later,
    pub(super) credit: Credit,
    /// How many reads had come when a stream was lost, until its gap is signed.
    pub(super) lost_after: Option<u64>,
    pub(super) digits: Digits,
    /// What the memory has let go of, beside the one span that damage or an earlier release has left.
    pub(super) let_go: Forgotten,
    /// The times whose rain was in the steps of earlier counters.
    pub(super) counted: Vec<Span>,
    pub(super) inherited: Inherited,
    /// The dates of the rows that are set back, and have yet to be [looked for](super::inherited).
    pub(super) may_be_logged: Option<Span>,
    /// The dates of the rows in doubt that were set back, and then skipped.
    pub(super) withheld: Option<Span>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Cold {
    /// Of the other inputs, oldest first.
    pub(super) cursors: Vec<(u64, Vec<u8>)>,
    /// In the order of their rows.
    pub(super) leaves: Vec<Leaf>,
}

/// What the log held of others' rows when the spool last met any.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Inherited {
    /// The date of its last reading, or `u64::MAX` if that is not known.
    pub(super) last_ms: Option<u64>,
    /// Until the input first comes to rest, all its rows up to this date may be logged, wherever they stand.
    pub(super) all_ms: Option<u64>,
    /// But not those before this one, which may be a reset clock's.
    pub(super) since_ms: u64,
}

/// What is noted of [rows whose dates would mislead](super::misdated).
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Misdated {
    /// An earlier release set this if it had dated a row early, and a gap was to follow.
    pub(super) early_ms: Option<u64>,
    /// The last row that was seen to be dated ahead, and its date. If it waits until then, it passes for a new one.
    pub(super) ahead: Option<(u64, u64)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Root<H> {
    Inline(H),
    Paged(Blob),
}

impl Hot {
    /// Whether any of these rows has yet to reach the log.
    pub(super) fn needs(&self, rows: &Range<u64>) -> bool {
        self.queue.needs(rows) || self.later.has(rows)
    }
}

impl State {
    /// Reads what `root` leads to. `None` if too much of it is damaged. With `mends`, it reads every page.
    pub(super) fn load(mirror: &mut Mirror, root: &[u8], mends: bool) -> io::Result<Option<Self>> {
        let mut walk = Walk { mirror, links: Vec::new() };
        let hot = match Root::<Hot>::deserialize_reader(&mut root.chain(&PADDING[..]))? {
            Root::Inline(hot) => Some(hot),
            Root::Paged(blob) => walk.get(blob)?,
        };
        let Some(mut hot) = hot else { return Ok(None) };
        let top = hot.cold.map_or(Ok(Some(Default::default())), |blob| walk.get::<(_, Vec<Blob>)>(blob))?;
        let mut is_whole = top.is_some();
        let ((cursors, parts), mut leaves) = (top.unwrap_or_default(), Vec::new());
        for part in parts {
            let part = walk.get::<Vec<Leaf>>(part)?;
            is_whole &= part.is_some();
            leaves.extend(part.unwrap_or_default());
        }
        if !is_whole {
            hot.forgotten = hot.dated;
        }
        let mut links = walk.links;
        links.extend(leaves.iter().map(|leaf| leaf.link));
        for leaf in leaves.iter().filter(|_| mends) {
            mirror.read(leaf.link).ok();
        }
        mirror.set_live(&links);
        Ok(Some(Self { hot, cold: Arc::new(Cold { cursors, leaves }), loose: Vec::new() }))
    }

    /// Commits this state in place of `last`. With no `slack` to leave, it is one that only makes room.
    pub(super) fn save(mut self, last: &Self, mirror: &mut Mirror, slack: u32) -> io::Result<Self> {
        self.hot.queue.numbered.iter().for_each(|&run| self.hot.given.note(run));
        self.hot.packs.forget_below(self.hot.queue.lowest().unwrap_or(u64::MAX));

        let root = encode(&Root::Inline(&self.hot));
        let is_crowded = root.len() + if slack > 0 { HEAD_SLACK_BYTES } else { 0 } > ROOT_BYTES;
        let was_paged = borsh::object_length(&Root::Inline(&last.hot))? > ROOT_BYTES;
        if is_crowded || was_paged || self.cold != last.cold || mirror.ceiling.is_some() {
            return self.save_with_pages(mirror, slack, is_crowded);
        }
        if self.has_excess_pages(mirror) || self.cold.leaves.iter().any(|it| is_stray(it, &self.hot, mirror))
        {
            match self.clone().save_with_pages(mirror, slack, false) {
                // Tidying can wait. The numbers that drain a full disk cannot, and the head alone takes no room.
                Err(error) if is_full(&error) => {}
                saved => return saved,
            }
        }
        mirror.commit(&root, None, slack).map(|()| self)
    }

    /// Whether new rows have left too little of the head, and so go into a page.
    pub(super) fn is_crowded(&self) -> io::Result<bool> {
        Ok(borsh::object_length(&Root::Inline(&self.hot))? + HEAD_SLACK_BYTES > ROOT_BYTES)
    }

    /// Writes the index too, and the newest rows if the head `is_crowded`.
    fn save_with_pages(mut self, mirror: &mut Mirror, slack: u32, is_crowded: bool) -> io::Result<Self> {
        if is_crowded || self.has_excess_pages(mirror) {
            self.limit_spare_pages(
                (mirror.pages_possible()? / 8).min(spare_pages_max(mirror) as u64) as usize
            );
        }
        let is_outlying = |leaf: &Leaf| is_stray(leaf, &self.hot, mirror);
        let mut draft = mirror.draft();
        for leaf in Arc::make_mut(&mut self.cold).leaves.iter_mut().filter(|leaf| is_outlying(leaf)) {
            leaf.link = draft.move_down(leaf.link);
        }
        if is_crowded && !self.hot.tail.is_empty() {
            self.page_tail(mirror, &mut draft);
        }
        self.put_cold(&mut draft);
        let mut root = encode(&Root::Inline(&self.hot));
        if root.len() > ROOT_BYTES {
            root = encode(&Root::<Hot>::Paged(Blob::put(&mut draft, &self.hot)));
        }
        let pages = draft.pages;
        // A commit that makes room writes the index anew, and a page or two of rows.
        let row_pages = BTreeSet::from_iter(self.cold.leaves.iter().map(|leaf| leaf.link.checksum)).len();
        let index_pages = pages.count().saturating_sub(row_pages) as u32;
        mirror.commit(&root, Some(pages), slack.min(index_pages + 2)).map(|()| self)
    }

    /// How many pages are kept only against a restore.
    fn spare_pages(&self) -> usize {
        self.cold.leaves.iter().filter(|leaf| is_spare(leaf, &self.hot)).count()
    }

    /// A page or two too many are not worth writing the index for.
    fn has_excess_pages(&self, mirror: &Mirror) -> bool {
        self.spare_pages() > spare_pages_max(mirror) + 2
    }

    /// Lets go of all but the newest so many of those.
    pub(super) fn limit_spare_pages(&mut self, limit: usize) {
        if let excess @ 1.. = self.spare_pages().saturating_sub(limit) {
            let leaves = &mut Arc::make_mut(&mut self.cold).leaves;
            leaves.extract_if(.., |leaf| is_spare(leaf, &self.hot)).take(excess).for_each(drop);
        }
    }

    pub(super) fn push(&mut self, row: Stored) {
        self.hot.dated = Span::widen(self.hot.dated, row.date());
        self.hot.tail.push(row);
        self.hot.queue.unnumbered.end += 1;
    }

    pub(super) fn reading(&self, number: u64, Sample { time_ms, measurements }: Sample) -> Reading {
        Reading { sensor: SensorId(self.hot.sensor), number, time_ms, measurements }
    }

    /// The rows from this one to the end of its page. There are none if it is lost.
    pub(super) fn rows_from(&self, mirror: &Mirror, row: u64) -> io::Result<Vec<Stored>> {
        if let Some(at) = row.checked_sub(self.tail_start()) {
            return Ok(self.hot.tail.get(at as usize..).unwrap_or_default().to_vec());
        }
        let Some(leaf) = self.leaf_from(row).filter(|leaf| leaf.rows.contains(&row)) else {
            return Ok(Vec::new());
        };
        Ok(leaf.read(mirror)?.map_or(Vec::new(), |mut rows| rows.split_off((row - leaf.rows.start) as usize)))
    }

    /// Each of these rows, which is `None` if it is lost or cannot be read.
    pub(super) fn rows_within<'a>(
        &'a self,
        mirror: &'a Mirror,
        rows: Range<u64>,
    ) -> impl Iterator<Item = (u64, Option<Stored>)> + 'a {
        let (mut page, mut end) = (Vec::new().into_iter(), 0);
        rows.map(move |row| {
            if row >= end {
                (page, end) =
                    (self.rows_from(mirror, row).unwrap_or_default().into_iter(), self.page_end(row));
            }
            (row, page.next())
        })
    }

    /// The first row behind this one that is in another page.
    pub(super) fn page_end(&self, row: u64) -> u64 {
        match self.leaf_from(row) {
            Some(leaf) if leaf.rows.contains(&row) => leaf.rows.end,
            Some(leaf) => leaf.rows.start,
            None if row < self.tail_start() => self.tail_start(),
            None => self.hot.queue.unnumbered.end,
        }
    }

    fn leaf_from(&self, row: u64) -> Option<&Leaf> {
        self.cold.leaves.get(self.cold.leaves.partition_point(|leaf| leaf.rows.end <= row))
    }

    pub(super) fn tail_start(&self) -> u64 {
        self.hot.queue.unnumbered.end - self.hot.tail.len() as u64
    }

    /// Moves the tail into pages. The last page is written anew with it, so that every other is full.
    fn page_tail(&mut self, mirror: &Mirror, draft: &mut Draft<'_>) {
        let (mut first, mut rows) = (self.tail_start(), std::mem::take(&mut self.hot.tail));
        let leaves = &mut Arc::make_mut(&mut self.cold).leaves;
        if let Some(last) = leaves.last().filter(|last| last.rows.end == first && !last.rows.is_empty())
            && let Ok(Some(earlier)) = last.read(mirror)
        {
            first = last.rows.start;
            rows.splice(..0, earlier);
            leaves.pop();
        }
        leaves.extend(Leaf::put_all(draft, &rows, Some(first)));
    }

    fn put_cold(&mut self, draft: &mut Draft<'_>) {
        if !self.loose.is_empty() {
            let leaves = Leaf::put_all(draft, &std::mem::take(&mut self.loose), None);
            Arc::make_mut(&mut self.cold).leaves.splice(..0, leaves);
        }
        for leaf in &self.cold.leaves {
            draft.keep(leaf.link);
        }
        // On a small disk, each part takes two pages from the rows.
        let is_long = encode(&self.cold.leaves).len() > PAGE_BYTES;
        let parts =
            self.cold.leaves.split_inclusive(|leaf| is_long && leaf.link.checksum % LEAVES_PER_PART == 0);
        let parts = Vec::from_iter(parts.map(|part| Blob::put(draft, &part)));
        self.hot.cold = Some(Blob::put(draft, &(&self.cold.cursors, parts)));
    }
}

/// Whether it keeps the files from shrinking, and is a spare page or they must.
fn is_stray(leaf: &Leaf, hot: &Hot, mirror: &Mirror) -> bool {
    mirror.is_outlying(leaf.link) && (is_spare(leaf, hot) || mirror.ceiling.is_some())
}

fn spare_pages_max(mirror: &Mirror) -> usize {
    mirror.spare_pages_max.unwrap_or(SPARE_PAGES_MAX)
}

fn is_spare(leaf: &Leaf, hot: &Hot) -> bool {
    leaf.dated.is_none() && !hot.needs(&leaf.rows)
}
