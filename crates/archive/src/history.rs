//! One sensor's entries, without reading the others'.
//!
//! A segment's blocks are sorted by sensor, so those of one sensor and of the marks are a small part of it. What they give is
//! folded into the sensor's chain, which must arrive at its state in the segment's snapshot. That proves each entry, its
//! index and its log time, and that none is left out.

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Dated, Entry, LogTime, Point, Run, RunBuilder, SensorId, SensorState};

use crate::segment::HEADER_BYTES_MAX;
use crate::{Archive, Error, Header, Result};

/// The segments whose parts are on their way at once.
const READ_AHEAD: usize = 8;
/// The segments that one answer to a node reads.
const RUN_SEGMENTS_MAX: usize = 32;

/// Follows one sensor along the log.
#[derive(Default)]
struct Walk {
    /// As of the last mark, unless the walk has yet to meet a snapshot that has one.
    state: Option<SensorState>,
    /// The sensor's entries since the last mark.
    undated: Vec<(u64, Entry)>,
}

/// What a whole segment says of a sensor.
struct Part {
    start: u64,
    /// Its entries and the marks, which nothing has proved yet.
    entries: Vec<(u64, Entry)>,
    /// What they must lead to.
    after: Walk,
}

impl Archive {
    /// A sensor's entries from the segment that holds `from` up to `end`, in runs. Each run comes with the log time that it reaches.
    pub fn history(
        &self,
        sensor: SensorId,
        from: u64,
        end: &Frontier,
    ) -> impl Stream<Item = Result<(Vec<Dated>, LogTime)>> + use<> {
        let (archive, step, end) = (self.clone(), self.segment_entries(), end.clone());
        let (first, whole) = (from.min(end.size()) / step, end.size() / step);
        // The segment before the first gives only the state to begin from.
        let parts =
            stream::iter(first.saturating_sub(1).max(self.start() / step)..whole).map(move |number| {
                let archive = archive.clone();
                let task = tokio::spawn(async move { archive.part(sensor, number * step).await });
                async { task.await.expect("reading does not panic") }
            });
        let parts = parts.buffered(READ_AHEAD).boxed();
        stream::try_unfold((self.clone(), parts, Some(Walk::default())), move |(archive, mut parts, walk)| {
            let end = end.clone();
            async move {
                let Some(mut walk) = walk else { return Ok(None) };
                let Some(Part { start, entries, after }) = parts.try_next().await? else {
                    let recent =
                        archive.entries(whole * step, &end).map_ok(|(start, run)| own(sensor, start, run));
                    let (mut run, time) = walk.take(recent.try_concat().await?);
                    run.extend(walk.undated.drain(..).map(|(index, entry)| Dated {
                        index,
                        time: LogTime::NONE,
                        entry,
                    }));
                    return Ok(Some(((run, time), (archive, parts, None))));
                };
                let (indices, mut run) = (archive.whole_at(start), (Vec::new(), LogTime::NONE));
                if start >= first * step && walk.state.is_some() {
                    run = walk.take(entries);
                    let is_signed =
                        |it: &Dated| archive.roster().check_logged(it.index, std::slice::from_ref(&it.entry));
                    if walk.state != after.state || !run.0.iter().all(is_signed) {
                        return Err(Error::damaged(&archive.name(&indices))(
                            "a sensor's entries do not lead to its state",
                        ));
                    }
                } else if start >= first * step {
                    run = walk.take(own(sensor, start, archive.read(indices).await?.entries));
                    // Entries that no mark precedes have no time to wait for.
                    let untimed = walk.undated.drain(..).filter(|_| after.state.is_none());
                    run.0.extend(untimed.map(|(index, entry)| Dated { index, time: LogTime::NONE, entry }));
                }
                Ok(Some((run, (archive, parts, Some(after)))))
            }
        })
    }

    /// Goes on with a run through some of the whole segments before `size`. Nothing is verified, since its reader will.
    pub(crate) async fn run(&self, sensor: SensorId, mut builder: RunBuilder, size: u64) -> Result<Run> {
        let (first, step) = (self.whole_at(builder.left().start).start, self.segment_entries());
        for start in (first..size).step_by(step as usize).take(RUN_SEGMENTS_MAX) {
            if builder.left().is_empty() {
                break;
            }
            let name = self.name(&self.whole_at(start));
            let front = self.objects.read_part(&name, Some(0..HEADER_BYTES_MAX)).await?;
            let (header, place) = Header::parse(&front).map_err(Error::damaged(&name))?;
            for (index, entry) in self.blocks_of(sensor, &name, &header, place.end).await? {
                builder.take(index, entry);
            }
            builder.skip_to(start + step);
        }
        Ok(builder.run)
    }

    /// The sizes of the last snapshot whose mark is not beyond a point and of the next, among the first `size` entries.
    pub async fn around(&self, point: Point, size: u64) -> Result<[Option<u64>; 2]> {
        let step = self.segment_entries();
        let (mut unsearched, mut before, mut after) = (self.start() / step..size / step, None, None);
        while !unsearched.is_empty() {
            let middle = unsearched.start.midpoint(unsearched.end);
            let ((_, snapshot), end) = (self.snapshot(middle * step).await?, (middle + 1) * step);
            match snapshot.entries.first().and_then(Entry::mark) {
                Some(mark) if point.is_before(snapshot.before.size(), &mark) => {
                    after = Some(end);
                    unsearched.end = middle;
                }
                mark => {
                    before = mark.map(|_| end);
                    unsearched.start = middle + 1;
                }
            }
        }
        Ok([before, after])
    }

    /// A sensor's entries and the marks in one segment, whose blocks begin at that byte.
    async fn blocks_of(
        &self,
        sensor: SensorId,
        name: &str,
        header: &Header,
        blocks_at: u64,
    ) -> Result<Vec<(u64, Entry)>> {
        let start = header.indices().start;
        let mut entries = Vec::new();
        for (bytes, count) in header.blocks_of([sensor, SensorId::LEDGER], blocks_at) {
            let block = crate::columns::unpack(&self.objects.read_part(name, Some(bytes)).await?, count);
            let block = block.ok_or("a block of its entries is malformed").map_err(Error::damaged(name))?;
            let wanted = block.into_iter().filter(|(_, entry)| entry.sensor() == sensor || entry.is_mark());
            entries.extend(wanted.map(|(place, entry)| (start + u64::from(place), entry)));
        }
        entries.sort_by_key(|(index, _)| *index);
        Ok(entries)
    }

    async fn part(&self, sensor: SensorId, start: u64) -> Result<Part> {
        let indices = self.whole_at(start);
        let (name, (header, place)) = (self.name(&indices), self.header(indices).await?);
        let entries = self.blocks_of(sensor, &name, &header, place.end).await?;
        let bytes = self.objects.read_part(&name, Some(place)).await?;
        let check = move || header.snapshot(&bytes);
        let snapshot = tokio::task::spawn_blocking(check)
            .await
            .expect("checking does not panic")
            .map_err(Error::damaged(&name))?;
        let state = snapshot
            .sensors
            .iter()
            .find(|(id, _)| *id == sensor)
            .map(|(_, state)| *state)
            .unwrap_or_default();
        let state = snapshot.entries.first().map(|_| state);
        let undated = (snapshot.before.size()..)
            .zip(snapshot.entries)
            .filter(|(_, entry)| entry.sensor() == sensor)
            .collect();
        Ok(Part { start, entries, after: Walk { state, undated } })
    }
}

impl Walk {
    /// Takes the sensor's next entries, with the marks among them. Returns those that are dated now, and the last mark's time.
    fn take(&mut self, entries: Vec<(u64, Entry)>) -> (Vec<Dated>, LogTime) {
        let (mut dated, mut time) = (Vec::new(), LogTime::NONE);
        for (index, entry) in entries {
            let Some(mark) = entry.mark() else {
                self.undated.push((index, entry));
                continue;
            };
            time = mark.time;
            for (index, entry) in self.undated.drain(..) {
                self.state = self.state.map(|state| state.after(index, time, &entry));
                dated.push(Dated { index, time, entry });
            }
        }
        (dated, time)
    }
}

fn own(sensor: SensorId, start: u64, entries: Vec<Entry>) -> Vec<(u64, Entry)> {
    (start..).zip(entries).filter(|(_, entry)| entry.sensor() == sensor || entry.is_mark()).collect()
}
