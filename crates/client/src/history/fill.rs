//! Reading a stretch's entries from a few nodes at once.
//!
//! It is cut at proved states into parts. One node gives all of a part, so a part that does not verify shows whom to leave.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewatch_proof::{NodeId, Point, Stretch, TimeSpan};
use tokio::time::timeout;

use super::{Digest, Keep};
use crate::api::{SENSOR_ENTRIES_MAX, Side, path};
use crate::reader::{ASKED_MAX, Needs, PATIENCE};
use crate::{HttpError, ReadError, Reader};

/// The sensor's numbers in a part, if the nodes have kept states that close together.
const PART_NUMBERS: u64 = 4_096;
/// The parts under way at once, and the nodes that share them.
const PARTS_AT_ONCE: usize = 4;
const RECEIPTS_AT_ONCE: usize = 8;
/// How long a node has for a part. Each time that is too short, the next has twice as long, and sends half as much at a time.
const FIRST_WAIT: Duration = Duration::from_secs(2);
const DOUBLINGS_MAX: u32 = 10;

pub(super) struct Filler<'a> {
    pub(super) reader: &'a Reader,
    /// Whether too few nodes have told where some sensor has readings that were dated far ahead.
    pub(super) lacks_indexes: AtomicBool,
    span: TimeSpan,
    keep: Keep,
    digest: Option<&'a Mutex<dyn Digest>>,
    /// The first few take turns, and one that fails goes last.
    nodes: Mutex<VecDeque<NodeId>>,
}

impl<'a> Filler<'a> {
    pub(super) fn new(reader: &'a Reader, span: TimeSpan, keep: Keep) -> Self {
        let nodes = Mutex::new(reader.order().into());
        Self { reader, lacks_indexes: false.into(), span, keep, digest: None, nodes }
    }

    /// One that gives the span's entries to a digest, and leaves stretches empty.
    pub(super) fn feeding(self, digest: &'a Mutex<dyn Digest>) -> Self {
        Self { digest: Some(digest), ..self }
    }

    /// Takes word that all will be read again.
    pub(super) fn begin_again(&self) {
        if let Some(digest) = self.digest {
            digest.lock().unwrap_or_else(PoisonError::into_inner).clear();
        }
    }

    /// Gives an empty stretch its entries, verified.
    pub(super) async fn fill(&self, whole: &mut Stretch) -> Result<(), ReadError> {
        let mut parts = stream::iter(self.cut(whole).await?).map(|it| self.read(it)).buffered(PARTS_AT_ONCE);
        while let Some(mut part) = parts.try_next().await? {
            if let Some(digest) = self.digest {
                let mut digest = digest.lock().unwrap_or_else(PoisonError::into_inner);
                let own = part.entries.iter().filter(|dated| self.span.payloads(dated).next().is_some());
                own.for_each(|dated| digest.take(&dated.entry));
                continue;
            }
            let (mut place, unmarked) = (0, part.unmarked);
            part.entries.retain(|dated| {
                let stays = self.keep == Keep::Proof || self.span.payloads(dated).next().is_some();
                whole.unmarked += usize::from(stays && place < unmarked);
                place += 1;
                stays
            });
            whole.entries.append(&mut part.entries);
            whole.receipts.extend(part.receipts.into_iter().filter(|_| self.keep == Keep::Proof));
        }
        Ok(())
    }

    async fn cut(&self, whole: &Stretch) -> Result<Vec<Stretch>, ReadError> {
        let (indices, sensor) = (whole.indices(), whole.end.sensor);
        let length = indices.end - indices.start;
        let count = whole.numbers().min(length).div_ceil(PART_NUMBERS);
        let points = stream::iter(1..count).map(|part| Point::Index(indices.start + length / count * part));
        let cuts =
            points.map(|point| self.reader.past_state(sensor, point, Side::Before, Needs::Any(PATIENCE)));
        let mut cuts = cuts.buffered(PARTS_AT_ONCE);
        let (mut parts, mut rest) = (Vec::new(), Stretch::between(whole.start.clone(), whole.end.clone()));
        while let Some(cut) = cuts.try_next().await? {
            if let Some(cut) = cut.filter(|cut| cut.mark.index > rest.indices().start) {
                parts.push(Stretch::between(rest.start.replace(cut.clone()), cut));
            }
        }
        parts.push(rest);
        parts.retain(|part| part.numbers() > 0);
        Ok(parts)
    }

    async fn read(&self, part: Stretch) -> Result<Stretch, ReadError> {
        let (mut failed, mut doublings) = (0, 0);
        loop {
            let node = self.next_node();
            let read = self.read_from(node, part.clone(), (SENSOR_ENTRIES_MAX >> doublings).max(16), failed);
            let error = match timeout(FIRST_WAIT * (1 << doublings), read).await {
                Ok(Ok(part)) => return Ok(part),
                Ok(Err(error)) => error,
                Err(_) => HttpError::TimedOut,
            };
            self.nodes().make_contiguous().sort_by_key(|other| *other == node);
            failed += 1;
            doublings = DOUBLINGS_MAX.min(doublings + u32::from(error == HttpError::TimedOut));
            if failed - doublings as usize >= ASKED_MAX.min(PARTS_AT_ONCE * self.nodes().len()) {
                let asked = failed.min(self.nodes().len());
                return Err(ReadError { asked, failed: asked, last: format!("node {node}: {error}") });
            }
        }
    }

    async fn read_from(
        &self,
        node: NodeId,
        mut part: Stretch,
        limit: usize,
        attempt: usize,
    ) -> Result<Stretch, HttpError> {
        let (http, span, sensor, indices) = (&self.reader.http, self.span, part.end.sensor, part.indices());
        let (path, mut next) = (path::ENTRIES.replace("{sensor}", &sensor.to_string()), Some(indices.start));
        while let Some(from) = next.filter(|_| part.entries.len() as u64 <= part.numbers()) {
            let query = format!("{path}?from={from}&to={}&limit={limit}&attempt={attempt}", indices.end);
            let mut page = http.entries(node, &query).await?;
            part.unmarked += page.unmarked as usize;
            part.entries.append(&mut page.entries);
            next = page.next.filter(|&next| next > from);
        }
        let unmarked = Vec::from_iter(part.unmarked_in(&span).map(|dated| dated.index));
        let receipt =
            |index| async move { self.reader.checked(node, http.receipt(node, index).await?).await };
        part.receipts = stream::iter(unmarked).map(receipt).buffered(RECEIPTS_AT_ONCE).try_collect().await?;
        let roster = self.reader.roster();
        let check = tokio::task::spawn_blocking(move || part.check(sensor, &span, &roster).map(|()| part));
        check.await.expect("checking does not panic").map_err(|why| HttpError::Malformed(why.to_string()))
    }

    fn next_node(&self) -> NodeId {
        let mut nodes = self.nodes();
        let (node, sharing) = (nodes[0], PARTS_AT_ONCE.min(nodes.len() - nodes.len() / 3));
        nodes.make_contiguous()[..sharing].rotate_left(1);
        node
    }

    fn nodes(&self) -> MutexGuard<'_, VecDeque<NodeId>> {
        self.nodes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
