//! Answering nodes: what the archive holds, and the history that they have dropped.
//!
//! All answers prove themselves but the holding, which is signed. That leaves out each segment which is missing or has
//! failed a read, and says nothing at all of a place that another archive has taken.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture, Shared, select_all};
use rayon::prelude::*;
use tidewatch_client::api::{Nonce, Problem, SENSOR_ENTRIES_MAX, archive as path};
use tidewatch_proof::{
    ArchiveSecret, Entry, Hash, Holding, Point, RunBuilder, SensorId, SignedHolding, merkle,
};
use tokio::sync::Semaphore;

use crate::archive::FOLDER_SEGMENTS;
use crate::segment::{self, PIECE_ENTRIES};
use crate::{Archive, Copier, Error, Result, Segment, pace};

/// The segments in memory or on their way there, at about 30 MB each.
const OPEN_MAX: usize = 4;
/// After this a segment is read again, so that a node's check is of the storage and not of this memory.
const OPEN_FOR: Duration = Duration::from_secs(20);
/// A holding's older holes are given as one, so that it stays short.
const HOLES_MAX: usize = 16;
const NODES_MAX: usize = 4096;
/// The requests at once that read snapshots.
const SEARCHES_MAX: usize = 4;
/// A copier that is this late with its report is stuck.
const REPORT_LATE_AFTER: Duration = Duration::from_secs(300);

type Answer<T> = std::result::Result<T, Refusal>;
type Opening = Shared<BoxFuture<'static, Answer<Arc<Open>>>>;

/// Serves an archive, and watches it for damage.
pub struct Server {
    known: Mutex<Known>,
    key: OnceLock<[u8; 32]>,
    /// By their first indices, with the last used at the back.
    open: Mutex<VecDeque<(u64, Instant, Opening)>>,
    /// The queue for room there. Nodes would take a refusal for a fault of the archive.
    waiting_to_open: tokio::sync::Mutex<()>,
    /// Subtrees of whole segments, by their first and last indices.
    nodes: Mutex<BTreeMap<(u64, u64), Hash>>,
    searches: Semaphore,
}

struct Known {
    archive: Archive,
    /// The entries in whole segments that the copier has verified.
    size: u64,
    /// What the copier has worked out, which is served in place of what a snapshot says.
    first_mark: Option<u64>,
    /// Until when the copier counts as working.
    works_until: Option<Instant>,
    /// The first indices of the segments that are missing, or have failed their last read.
    damaged: BTreeSet<u64>,
    /// Whether the place was still this archive's at the last look.
    is_in_place: bool,
    list_next: u64,
    scrub_next: u64,
    scrub_at: Instant,
    /// While damage lasts: since when, what it is, and when it is read again.
    complaint: Option<(Instant, String, Instant)>,
}

struct Open {
    segment: Segment,
    piece_roots: Vec<Hash>,
}

#[derive(Clone)]
struct Refusal(StatusCode, String);

impl Server {
    /// For the archive that this copier writes. The scrub begins at `random`, since no run knows how far the last has come.
    pub async fn new(copier: &Copier, random: u64) -> Result<Arc<Self>> {
        let (archive, size, now) = (copier.archive().clone(), copier.whole_size(), Instant::now());
        let (noted, holes) = (archive.noted_damage().await?, archive.holes(0..size).await?);
        let mut known = Known {
            damaged: noted
                .into_iter()
                .filter(|&start| {
                    (archive.start()..size).contains(&start) && archive.whole_at(start).start == start
                })
                .collect(),
            archive,
            size,
            first_mark: copier.first_mark(),
            works_until: Some(now + REPORT_LATE_AFTER),
            is_in_place: true,
            list_next: 0,
            scrub_next: copier.archive().start()
                + random % size.saturating_sub(copier.archive().start()).max(1),
            scrub_at: now + pace::SEGMENT_PAUSE_MIN,
            complaint: None,
        };
        known.note_holes(holes);
        let (key, open, waiting_to_open, nodes) = Default::default();
        Ok(Arc::new(Self {
            known: Mutex::new(known),
            key,
            open,
            waiting_to_open,
            nodes,
            searches: Semaphore::new(SEARCHES_MAX),
        }))
    }

    /// Notes how far the copier has come. If it works, its next report is due after `pause`.
    pub fn report(&self, copier: &Copier, pause: Option<Duration>) {
        let mut known = lock(&self.known);
        if known.archive.roster().hash() != copier.archive().roster().hash() {
            // A restore may have taken the last segments back.
            lock(&self.open).clear();
            lock(&self.nodes).clear();
        }
        known.archive = copier.archive().clone();
        known.size = copier.whole_size();
        known.first_mark = copier.first_mark();
        known.damaged.retain(|&start| start < copier.whole_size());
        known.works_until = pause.map(|pause| Instant::now() + pause + REPORT_LATE_AFTER);
    }

    /// Checks the place, and lists one more folder. Reads the first damaged segment again, and the next of all if that is due.
    /// Returns what is still wrong.
    pub async fn scrub(&self) -> Option<String> {
        lock(&self.open).retain(|(_, since, _)| since.elapsed() < OPEN_FOR);
        let listed = self.list().await;
        lock(&self.known).is_in_place = listed.is_ok();
        if let Err(error) = listed {
            return Some(complaint(&error));
        }
        let due = {
            let mut known = lock(&self.known);
            let is_due = known.size > known.archive.start() && Instant::now() >= known.scrub_at;
            is_due.then(|| {
                let index =
                    if known.scrub_next < known.size { known.scrub_next } else { known.archive.start() };
                let indices = known.archive.whole_at(index);
                known.scrub_next = indices.end;
                let segments = (known.size - known.archive.start()) / known.archive.segment_entries();
                known.scrub_at =
                    Instant::now() + pace::segment_pause(known.archive.objects.is_metered(), segments);
                indices.start
            })
        };
        if let Some(start) = due {
            _ = self.read(start).await;
        }
        let last = lock(&self.known).complaint.clone();
        if let Some((_, words, _)) = last.as_ref().filter(|(.., again_at)| Instant::now() < *again_at) {
            return Some(words.clone());
        }
        lock(&self.known).complaint = None;
        loop {
            let start = *lock(&self.known).damaged.first()?;
            if let Err(error) = self.read(start).await {
                let (mut known, since) =
                    (lock(&self.known), last.map_or_else(Instant::now, |(since, ..)| since));
                // Only a damaged segment costs a whole download.
                let is_metered = known.archive.objects.is_metered() && matches!(error, Error::Damaged { .. });
                let again_at = Instant::now() + pace::damage_pause(is_metered, since.elapsed());
                return Some(known.complaint.insert((since, complaint(&error), again_at)).1.clone());
            }
        }
    }

    /// What it serves, vouching with this key. No other may do so for the same archive, or one copy would count as two.
    pub async fn routes(self: &Arc<Self>, secret: ArchiveSecret) -> Result<Router> {
        self.archive().bind_key(self.key.get_or_init(|| secret.public())).await?;
        let holding = async move |State(server): State<Arc<Self>>, Path(Nonce(nonce)): Path<Nonce>| {
            Json(server.holding(&secret, &nonce))
        };
        let routes = Router::new()
            .route(path::HOLDING, get(holding))
            .route(path::PIECE, get(piece))
            .route(path::SNAPSHOT, get(snapshot))
            .route(path::INDEX, get(index))
            .route(path::AROUND, get(around))
            .route(path::RUN, get(run));
        Ok(routes.with_state(self.clone()))
    }

    fn holding(&self, secret: &ArchiveSecret, nonce: &Hash) -> SignedHolding {
        let known = lock(&self.known);
        let (start, end) = if known.is_in_place { (known.archive.start(), known.size) } else { (0, 0) };
        let is_copying = known.works_until.is_some_and(|until| Instant::now() <= until);
        let is_stuck = !is_copying || !known.is_in_place || !known.damaged.is_empty();
        let holding = Holding {
            start,
            end,
            holes: known.holes(),
            segment_entries: known.archive.segment_entries(),
            is_stuck,
        };
        secret.sign(&known.archive.roster().params().network, nonce, holding)
    }

    fn archive(&self) -> Archive {
        lock(&self.known).archive.clone()
    }

    /// The archive, if its whole segments span these entries.
    fn spanning(&self, indices: Range<u64>) -> Answer<Archive> {
        let known = lock(&self.known);
        let (start, end) = (known.archive.start(), known.size);
        let short = || {
            Refusal(
                StatusCode::NOT_FOUND,
                format!("its whole segments have only the entries from {start} to {end}"),
            )
        };
        (start <= indices.start && indices.end <= end).then(|| known.archive.clone()).ok_or_else(short)
    }

    async fn check_place(&self, archive: &Archive) -> Result<()> {
        archive.check_place().await?;
        OptionFuture::from(self.key.get().map(|key| archive.check_key(key))).await.unwrap_or(Ok(()))
    }

    async fn list(&self) -> Result<()> {
        let (archive, indices) = {
            let mut known = lock(&self.known);
            let start = if known.list_next < known.size {
                known.list_next.max(known.archive.start())
            } else {
                known.archive.start()
            };
            known.list_next = start + FOLDER_SEGMENTS * known.archive.segment_entries();
            (known.archive.clone(), start..known.list_next.min(known.size))
        };
        self.check_place(&archive).await?;
        let holes = archive.holes(indices).await?;
        lock(&self.known).note_holes(holes);
        Ok(())
    }

    /// The place is checked too, so that no sample is served from another archive's objects.
    async fn read(&self, start: u64) -> Result<Segment> {
        let archive = self.archive();
        let segment = self.noting(start, archive.read(archive.whole_at(start)).await).await?;
        self.check_place(&archive).await.inspect_err(|_| lock(&self.known).is_in_place = false)?;
        if lock(&self.known).damaged.remove(&start) {
            archive.note_damage(start, false).await;
        }
        Ok(segment)
    }

    async fn noting<T>(&self, start: u64, read: Result<T>) -> Result<T> {
        if read.is_err() {
            lock(&self.known).damaged.insert(start);
        }
        if let Err(Error::Damaged { .. }) = read {
            self.archive().note_damage(start, true).await;
        }
        read
    }

    /// All who ask share one read, which ends even if they leave. On a slow link their next try then finds it done.
    async fn open(self: &Arc<Self>, start: u64) -> Answer<Arc<Open>> {
        if lock(&self.known).damaged.contains(&start) {
            return Err(Refusal::unavailable(format!(
                "its segment from index {start} on is missing or damaged"
            )));
        }
        if let Ok(opening) = self.try_to_open(start) {
            return opening.await;
        }
        let turn = self.waiting_to_open.lock().await;
        let opening = loop {
            match self.try_to_open(start) {
                Ok(opening) => break opening,
                Err(under_way) => drop(select_all(under_way).await),
            }
        };
        drop(turn);
        opening.await
    }

    /// The read of a segment. If others leave no room for it, it gives those.
    fn try_to_open(self: &Arc<Self>, start: u64) -> std::result::Result<Opening, Vec<Opening>> {
        let mut open = lock(&self.open);
        open.retain(|(_, _, opening)| opening.clone().now_or_never().is_none_or(|it| it.is_ok()));
        let found = open.iter().position(|(first, ..)| *first == start);
        if found.is_none() && open.len() >= OPEN_MAX {
            let Some(done) = open.iter().position(|(_, _, opening)| opening.peek().is_some()) else {
                return Err(open.iter().map(|(_, _, opening)| opening.clone()).collect());
            };
            open.remove(done);
        }
        let found = found.and_then(|place| open.remove(place));
        let found =
            found.filter(|(_, since, opening)| since.elapsed() < OPEN_FOR || opening.peek().is_none());
        let used = found.unwrap_or_else(|| (start, Instant::now(), self.clone().begin_to_open(start)));
        open.push_back(used.clone());
        Ok(used.2)
    }

    fn begin_to_open(self: Arc<Self>, start: u64) -> Opening {
        let task = tokio::spawn(async move {
            let segment = self.read(start).await?;
            let hash = move || {
                let piece_roots =
                    segment.entries.par_chunks(PIECE_ENTRIES as usize).map(segment::root).collect();
                Arc::new(Open { segment, piece_roots })
            };
            tokio::task::spawn_blocking(hash).await.map_err(Refusal::unavailable)
        });
        task.map(|outcome| outcome.map_err(Refusal::unavailable)?).boxed().shared()
    }

    /// The hash of a complete subtree of whole segments, which the header of the last of them gives.
    async fn subtree(&self, archive: &Archive, range: Range<u64>) -> Answer<Hash> {
        if let Some(hash) = lock(&self.nodes).get(&(range.start, range.end)) {
            return Ok(*hash);
        }
        let last = archive.whole_at(range.end - 1);
        let header = async {
            let (header, _) = archive.header(last.clone()).await?;
            let of = |range| segment::subtree(&header.before, header.root, last.end, range);
            // Only the tree after the segment is under the seal.
            let is_true = merkle::Frontier::at(last.end, of).is_some_and(|after| after == header.after.tree);
            let hash = of(range.clone()).filter(|_| is_true);
            hash.ok_or("its header contradicts itself").map_err(Error::damaged(&archive.name(&last)))
        };
        let hash = self.noting(last.start, header.await).await?;
        let mut nodes = lock(&self.nodes);
        if nodes.len() >= NODES_MAX {
            nodes.clear();
        }
        nodes.insert((range.start, range.end), hash);
        Ok(hash)
    }
}

impl Known {
    fn holes(&self) -> Vec<Range<u64>> {
        let (step, starts) = (self.archive.segment_entries(), Vec::from_iter(self.damaged.iter().copied()));
        let mut holes = Vec::from_iter(
            starts.chunk_by(|a, b| a + step == *b).map(|run| run[0]..run[run.len() - 1] + step),
        );
        if let Some(surplus) = holes.len().checked_sub(HOLES_MAX) {
            holes[surplus].start = holes[0].start;
            holes.drain(..surplus);
        }
        holes
    }

    fn note_holes(&mut self, holes: Vec<Range<u64>>) {
        let step = self.archive.segment_entries() as usize;
        self.damaged.extend(holes.into_iter().flat_map(|hole| hole.step_by(step)));
    }
}

/// Storage that is away says nothing of what it holds.
fn complaint(error: &Error) -> String {
    match error {
        Error::Damaged { .. } | Error::Missing(_) => format!("DAMAGED: {error}"),
        _ => format!("it cannot be checked: {error}"),
    }
}

async fn piece(State(server): State<Arc<Server>>, Path((piece, height)): Path<(u32, u8)>) -> Answer<Vec<u8>> {
    let heights = PIECE_ENTRIES.ilog2()..u32::from(height);
    if !(heights.start..48).contains(&heights.end) {
        return Err(Refusal(StatusCode::BAD_REQUEST, "no subtree of pieces has that height".into()));
    }
    let start = u64::from(piece) * PIECE_ENTRIES;
    let archive = server.spanning(start..((start >> height) + 1) << height)?;
    let whole = archive.whole_at(start);
    let (open, mut path) = (server.open(whole.start).await?, Vec::new());
    for height in heights {
        let first = ((start >> height) ^ 1) << height;
        let (sibling, place) =
            (first..first + (1 << height), |index| ((index - whole.start) / PIECE_ENTRIES) as usize);
        path.push(match open.segment.header.before.peak(&sibling) {
            Some(peak) => peak,
            None if whole.contains(&first) => {
                merkle::root(&open.piece_roots[place(sibling.start)..place(sibling.end)])
            }
            None => server.subtree(&archive, sibling).await?,
        });
    }
    let entries: &[Entry] = &open.segment.entries[(start - whole.start) as usize..][..PIECE_ENTRIES as usize];
    Ok(segment::encoded(&(entries, path)))
}

async fn snapshot(State(server): State<Arc<Server>>, Path(size): Path<u64>) -> Answer<Vec<u8>> {
    let (archive, _turn) = (server.archive(), server.searches.acquire().await);
    let none = || Refusal(StatusCode::NOT_FOUND, "it has no snapshot that early".into());
    let last = archive.whole_at(archive.whole_at(size).start.checked_sub(1).ok_or_else(none)?);
    server.spanning(last.start..size)?;
    let (prefix, mut snapshot) = server.noting(last.start, archive.snapshot(last.start).await).await?;
    snapshot.first_mark = lock(&server.known).first_mark.filter(|&index| index < last.end);
    Ok(segment::encoded(&(prefix, snapshot)))
}

/// Numbers only rise, so this is a binary search over the snapshots. It passes over damaged segments.
async fn index(
    State(server): State<Arc<Server>>,
    Path((sensor, number)): Path<(SensorId, u64)>,
) -> Answer<Json<u64>> {
    let (archive, _turn) = (server.archive(), server.searches.acquire().await);
    let (step, size) = (archive.segment_entries(), lock(&server.known).size);
    let mut unsearched = archive.start() / step..size / step;
    let sound_near_middle = |Range { start, end }: Range<u64>| {
        let (middle, known) = (start.midpoint(end), lock(&server.known));
        (middle..end).chain((start..middle).rev()).find(|it| !known.damaged.contains(&(it * step)))
    };
    while let Some(middle) = sound_near_middle(unsearched.clone()) {
        let (_, snapshot) = server.noting(middle * step, archive.snapshot(middle * step).await).await?;
        if snapshot.last_number(sensor) >= number {
            unsearched.end = middle;
        } else {
            unsearched.start = middle + 1;
        }
    }
    let start = unsearched.end * step;
    server.spanning(start..start + step)?;
    let open = server.open(start).await?;
    let found =
        (start..).zip(&open.segment.entries).find(|(_, it)| it.sensor() == sensor && it.number() >= number);
    // A gap may overlap a reading in the damaged segments before it.
    found
        .filter(|(_, it)| it.first_number() <= number && (unsearched.is_empty() || it.gap().is_none()))
        .map(|(index, _)| Json(index))
        .ok_or_else(|| Refusal(StatusCode::NOT_FOUND, "it has no such entry".into()))
}

async fn around(
    State(server): State<Arc<Server>>,
    Path((by, value)): Path<(String, u64)>,
) -> Answer<Json<[Option<u64>; 2]>> {
    let unknown = || Refusal(StatusCode::BAD_REQUEST, "a point goes by index, time or round".into());
    let point = Point::from_parts(&by, value).ok_or_else(unknown)?;
    let (_turn, size) = (server.searches.acquire().await, lock(&server.known).size);
    let archive = server.archive();
    let sizes = archive.around(point, size).await?;
    // Another archive may have an earlier snapshot.
    server.spanning(sizes[0].unwrap_or(0)..size).map(|_| Json(sizes))
}

async fn run(
    State(server): State<Arc<Server>>,
    Path((sensor, from, to, limit, first_mark)): Path<(SensorId, u64, u64, usize, u64)>,
) -> Answer<Vec<u8>> {
    let builder = RunBuilder::new(from..to, limit.min(SENSOR_ENTRIES_MAX), first_mark);
    let (archive, _turn) = (server.spanning(from..to)?, server.searches.acquire().await);
    let size = lock(&server.known).size;
    Ok(segment::encoded(&archive.run(sensor, builder, size).await?))
}

impl Refusal {
    fn unavailable(why: impl ToString) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, why.to_string())
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::unavailable(error)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.0, Json(Problem { error: self.1, retry: self.0 != StatusCode::BAD_REQUEST })).into_response()
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
