//! Named gauges at a chosen step, as one table.
//!
//! The log is in the order of arrival, so any entry may belong to any row. The table is made a window of rows at a time.
//! The first pass reads all that the span needs, and notes which rows each part of the log holds. Later windows read only
//! their own parts. So memory does not grow with the span, and a log in the order of its dates is read twice at most.

use std::cmp::Reverse;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderValue, StatusCode};
use axum::response::Response;
use futures_util::{TryStreamExt, stream};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use serde::Deserialize;
use tidewatch_client::api::Problem;
use tidewatch_follower::series::{Asked, Grid, Layout, Series, is_bare_date};
use tidewatch_proof::{Entry, Roster, SensorId, Stretch, redact};
use tidewatch_rules::duration;
use tokio::time::{Instant, timeout};

use super::super::read::Otherwise;
use super::super::streamed;
use crate::failure::Failure;
use crate::service::Api;
use crate::service::ahead::WAIT;
use crate::service::recency::Recency;

/// A window takes 14 bytes for each.
const WINDOW_CELLS: u64 = 1 << 20;
/// A pass that looks for repeats remembers about so many values, in up to 16 MB.
const RECOUNT_VALUES: u64 = 200_000;
/// The log is noted in about so many parts.
const PARTS: u64 = 2_048;
/// A longer search is given up, since by default a node closes a connection that has been silent for 40 s.
const SEARCH_MAX: Duration = Duration::from_secs(30);
const DAY_MS: u64 = 86_400_000;
const CHUNK_BYTES: usize = 1 << 17;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(in crate::http) struct SeriesQuery {
    /// Names or ids, with commas between them.
    gauges: String,
    /// The length of a row, such as `15m`.
    step: String,
    /// `least`, `mean`, `most` or `sum`; `mean` if left out.
    stat: Option<String>,
    /// What is measured; `level` if left out.
    kind: Option<String>,
    /// The first row's start, such as `2027-01-07T18:00Z`, `2027-01-07` in UTC, or `12h` for so long ago; `24h` if left out.
    since: Option<String>,
    /// The end, which does not count; the present if left out.
    until: Option<String>,
    /// `csv` or `json`; `csv` if left out.
    format: Option<String>,
    /// Whether to leave out officers' corrections; false if left out.
    raw: Option<bool>,
}

/// A stretch of the log.
#[derive(Clone)]
struct Part {
    /// Below the floor, each sensor is read by itself.
    sensor: Option<SensorId>,
    indices: Range<u64>,
    /// The rows that it may have values for.
    rows: Range<u64>,
}

/// A table on its way out.
struct Table {
    api: Arc<Api>,
    series: Arc<Series>,
    parts: Vec<Part>,
    /// The length up to which parts are joined.
    part_entries: u64,
    /// The next row to write.
    row: u64,
}

/// Gauges' values at a chosen step, with a column for each gauge
///
/// Each row has its start as `time`. A step with no plausible value is empty, or null. So is a sum that may lack a row,
/// which stands in a further column, `GAUGE_at_least`. This is the node's word, and
/// `tidewatch history --step` proves the same table. A failure after the first rows breaks the connection.
/// While the node is still indexing readings that were dated far ahead, it adds the header `Tidewatch-May-Lack: ahead`.
#[utoipa::path(get, path = "/v1/series", tag = "read", params(SeriesQuery), responses(
    (status = 200, description = "The table", content((String = "text/csv"), (Vec<Object> = "application/json"))),
    (status = 404, description = "The roster has no such gauge, or the log has no mark yet", body = Problem), Otherwise,
))]
pub(in crate::http) async fn series(
    State(api): State<Arc<Api>>,
    query: Result<Query<SeriesQuery>, QueryRejection>,
    recency: Recency,
) -> Result<Response, Failure> {
    let Query(query) = query?;
    let mut asked = query.parse(api.clock.wall_ms())?;
    for name in query.gauges.split(',') {
        let found = api.find_in_roster(recency, |roster| find(roster, name)).await?;
        let failure = if recency == Recency::Current { Failure::lasting } else { Failure::passing };
        let unknown =
            || failure(StatusCode::NOT_FOUND, format!("the roster has no gauge {}", redact::quoted(name)));
        asked.sensors.push(found.ok_or_else(unknown)??);
    }
    let end = api.end(recency).await?.head.size;
    if query.raw != Some(true) {
        asked.corrections = api.book().await?.corrections().clone();
    }
    let media = if asked.layout == Layout::Csv { "text/csv; charset=utf-8" } else { "application/json" };
    let series =
        Series::new(asked, &api.roster()).map_err(|why| Failure::lasting(StatusCode::BAD_REQUEST, why))?;
    let (span, deadline) = (series.span(), Instant::now() + WAIT);
    let (mut searched, mut is_whole) = (Vec::<Range<u64>>::new(), true);
    for &sensor in series.sensors() {
        let mut plan = api.plan(sensor, &span, deadline).await?;
        is_whole &= plan.is_whole;
        searched.extend(plan.stretches.pop().map(|last| last.indices().start..end));
        searched.extend(plan.stretches.iter().map(Stretch::indices).map(|it| it.start..it.end.min(end)));
        searched.sort_by_key(|it| it.start);
        searched.dedup_by(|next, kept| {
            (next.start <= kept.end).then(|| kept.end = kept.end.max(next.end)).is_some()
        });
        if searched.first() == Some(&(0..end)) {
            is_whole = true;
            break;
        }
    }
    let part_entries = searched.iter().map(|it| it.end.saturating_sub(it.start)).sum::<u64>() / PARTS;
    let parts =
        searched.into_iter().map(|indices| Part { sensor: None, indices, rows: 0..series.rows() }).collect();
    let mut table = Table { api, series, parts, part_entries, row: 0 };
    // Whatever can be refused is, before the answer begins.
    let slow = "the search has taken 30 s: give a later `since`, ask an idle node, or use `tidewatch history --step`";
    let first = timeout(SEARCH_MAX, table.window(None)).await.map_err(|_| Failure::unavailable(slow))??;
    let chunks = stream::try_unfold((table, first), |(table, grid)| table.chunk(grid));
    let mut response = streamed(media, chunks.map_err(|_| io::ErrorKind::ConnectionAborted.into()));
    if !is_whole {
        response.headers_mut().insert("tidewatch-may-lack", HeaderValue::from_static("ahead"));
    }
    Ok(response)
}

impl SeriesQuery {
    /// With no gauges yet.
    fn parse(&self, now_ms: u64) -> Result<Asked, Failure> {
        let bad =
            |name: &str, why: String| Failure::lasting(StatusCode::BAD_REQUEST, format!("`{name}`: {why}"));
        let since = self.since.as_deref().unwrap_or("24h");
        let (start, is_rough) = moment(since, now_ms).map_err(|why| bad("since", why))?;
        let until = self.until.as_deref().unwrap_or("now");
        let (end, _) = moment(until, now_ms).map_err(|why| bad("until", why))?;
        let end = if is_bare_date(until) && until == since { end + DAY_MS } else { end };
        Ok(Asked {
            sensors: Vec::new(),
            kind: self
                .kind
                .as_deref()
                .unwrap_or("level")
                .parse()
                .map_err(|why| bad("kind", format!("{why}")))?,
            stat: self
                .stat
                .as_deref()
                .unwrap_or("mean")
                .parse()
                .map_err(|why| bad("stat", String::from(why)))?,
            dates: start..end,
            is_rough,
            corrections: Default::default(),
            step: duration::parse(&self.step).map_err(|why| bad("step", why))?,
            layout: match self.format.as_deref() {
                None | Some("csv") => Layout::Csv,
                Some("json") => Layout::Json,
                Some(_) => return Err(bad("format", "use csv or json".into())),
            },
        })
    }
}

impl Table {
    /// The next rows as text, and what goes on from there.
    async fn chunk(mut self, mut grid: Grid) -> Result<Option<(Vec<u8>, (Self, Grid))>, Failure> {
        if self.row == self.series.rows() {
            return Ok(None);
        }
        if self.row == grid.rows().end {
            grid = self.window(Some(grid)).await?;
        }
        let mut row = self.row;
        let write = move |_: &Api| {
            let mut text = Vec::with_capacity(CHUNK_BYTES);
            while row < grid.rows().end && text.len() < CHUNK_BYTES {
                grid.write(row, &mut text);
                row += 1;
            }
            (text, grid, row)
        };
        let text;
        (text, grid, self.row) = self.api.paced(write).await?;
        Ok(Some((text, (self, grid))))
    }

    /// The window that begins with the next row.
    async fn window(&mut self, before: Option<Grid>) -> Result<Grid, Failure> {
        let left = self.series.rows() - self.row;
        let end = self.row + left.div_ceil((left * self.series.width() as u64).div_ceil(WINDOW_CELLS));
        let mut grid = match before {
            Some(before) => before.followed_by(self.row..end),
            None => Grid::new(self.series.clone(), self.row..end),
        };
        let mut unread: Vec<_> = self.parts.extract_if(.., |it| it.rows.start < end).collect();
        // In any other order than the log's, readings would pass for late ones, and be counted again.
        unread.sort_by_key(|it| Reverse((it.sensor.is_none(), it.sensor, it.indices.start)));
        grid = self.pass(grid, unread.clone(), true).await?;
        while grid.needs_pass(RECOUNT_VALUES) {
            grid = self.pass(grid, unread.clone(), false).await?;
        }
        Ok(grid)
    }

    /// Gives these parts to the grid, from the last on. The first pass notes them for later windows.
    async fn pass(&mut self, mut grid: Grid, mut unread: Vec<Part>, is_first: bool) -> Result<Grid, Failure> {
        let end = grid.rows().end;
        while let Some(mut part) = unread.pop() {
            let floor = self.api.log.floor().min(part.indices.end);
            if part.sensor.is_none() && part.indices.start < floor {
                let (indices, rows) = (part.indices.start..floor, part.rows.clone());
                let own =
                    |&sensor| Part { sensor: Some(sensor), indices: indices.clone(), rows: rows.clone() };
                unread.push(Part { indices: floor..part.indices.end, ..part });
                unread.extend(self.series.sensors().iter().map(own));
            } else if !part.indices.is_empty() {
                let read;
                (grid, read) = self.read(grid, &part).await?;
                part.indices.start = read.indices.end;
                if is_first {
                    self.keep(Part { rows: read.rows.start.max(end)..read.rows.end, ..read });
                }
                unread.push(part);
            }
        }
        Ok(grid)
    }

    /// Gives the start of a part to the grid, and tells how much that was and which rows it holds.
    async fn read(&self, mut grid: Grid, part: &Part) -> Result<(Grid, Part), Failure> {
        let (series, sensor, Range { start, end }) = (self.series.clone(), part.sensor, part.indices.clone());
        let archived = match sensor {
            Some(sensor) => Some(self.api.archived_run(sensor, &series.span(), start).await?),
            None => None,
        };
        let read = move |api: &Api| {
            let (mut first, mut after) = (u64::MAX, 0);
            let mut take =
                |entry: &Entry| grid.take(entry, |row| (first, after) = (first.min(row), after.max(row + 1)));
            let next = match archived {
                Some(mut run) => {
                    run.entries.retain(|it| it.index < end);
                    super::check_archived(api, &run.entries)?;
                    run.entries.iter().for_each(|it| take(&it.entry));
                    run.next.min(end)
                }
                None => api.log.sweep(series.sensors(), start..end, take)?,
            };
            Ok((grid, Part { sensor, indices: start..next, rows: first..after }))
        };
        self.api.paced(read).await?
    }

    /// Notes a part for later windows, unless it has nothing for them.
    fn keep(&mut self, part: Part) {
        match self.parts.last_mut() {
            _ if part.rows.is_empty() => {}
            Some(last)
                if (last.sensor, last.indices.end) == (part.sensor, part.indices.start)
                    && part.indices.end - last.indices.start <= self.part_entries =>
            {
                last.indices.end = part.indices.end;
                last.rows = last.rows.start.min(part.rows.start)..last.rows.end.max(part.rows.end);
            }
            _ => self.parts.push(part),
        }
    }
}

fn find(roster: &Roster, text: &str) -> Option<Result<SensorId, Failure>> {
    match roster.sensor_called(text) {
        Ok(id) => id.filter(|id| roster.sensor(*id).is_some_and(|it| !it.officer)).map(Ok),
        Err([id, named]) => {
            let cure = format!("write %2B{id} for the first, or %2B{named} for the second");
            let why =
                format!("{} is the id of one sensor and the name of another: {cure}", redact::quoted(text));
            Some(Err(Failure::lasting(StatusCode::BAD_REQUEST, why)))
        }
    }
}

/// Milliseconds since 1970, and whether they were given as so long ago.
fn moment(text: &str, now_ms: u64) -> Result<(u64, bool), String> {
    let in_utc = || TimeZone::UTC.to_timestamp(text.parse::<DateTime>().ok()?).ok();
    // Digits alone could be a date or a count of anything.
    if let Some(time) = text.parse::<Timestamp>().ok().or_else(in_utc).filter(|_| text.contains('-')) {
        return Ok((time.as_millisecond().try_into().unwrap_or(0), false));
    }
    let ago = duration::parse(if text == "now" { "0s" } else { text })
        .map_err(|_| "write 12h, 2027-01-07 or 2027-01-07T18:00Z, and an offset's + as %2B")?;
    Ok((now_ms.saturating_sub(ago.as_millis().try_into().unwrap_or(u64::MAX)), true))
}
