//! One gauge's readings over a span, for the page's chart.
//!
//! Every point is a reading, with its own date. Of each moment they are the first, the last, the least and the greatest,
//! which draw the same line as all would. The last hour is as fine in every span, so all show one trend. An answer is
//! bounded work, and says where to go on. So a long chart fills in as it is read, and then costs only its new readings.
//!
//! The values are [`Figures`], as in a series. An import can replace one of an earlier answer, so each names the dates that it replaces.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};
use tidewatch_proof::{
    Correction, Corrections, Figure, Figures, Kind, LogTime, Occasion, SensorId, SensorRecord, SpanClock,
    TimeSpan,
};
use tidewatch_store::{ReadError, Reader};

use crate::failure::Answer;
use crate::service::Api;
use crate::service::recency::Recency;

/// The moments into which a span is cut.
const MOMENTS: u64 = 1_800;
/// A span with an end is cut if the archives hold what was logged this long before it.
const AHEAD_MS: u64 = 120_000;
const FINE_MS: u64 = 3_600_000;
/// An answer begins no further read after this.
const WORK_TIME: Duration = Duration::from_millis(40);
const STEP_ENTRIES: usize = 512;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Asked {
    sensor: SensorId,
    span_s: u32,
    /// Its end, which counts as in a history, unless that is the present. Readings are sought up to the log's end all the same, since they can come late.
    until_ms: Option<u64>,
    /// The `next` of the answer before.
    from: Option<u64>,
    /// The latest date among the points of the answers before.
    latest_ms: Option<u64>,
}

#[derive(Serialize)]
pub(crate) struct Part {
    /// A kind's code, a date, a value, and the index of its entry.
    points: Vec<(Kind, u64, f64, u64)>,
    /// The kinds and dates for which a point of an earlier answer is void.
    replaced: Vec<(Kind, u64)>,
    /// How many of the officers' corrections concern the span, unless the node cannot read them. The values are then raw.
    corrections: Option<usize>,
    /// The period of each kind among them.
    periods_s: BTreeMap<Kind, u64>,
    /// Whether the span begins among entries that only the archives hold.
    is_cut: bool,
    next: u64,
    is_whole: bool,
}

pub(crate) async fn hydrograph(
    State(api): State<Arc<Api>>,
    query: Result<Query<Asked>, QueryRejection>,
    recency: Recency,
) -> Answer<Part> {
    let Query(asked) = query?;
    api.known(asked.sensor, recency).await?;
    api.seal()?;
    let book = api.book().await.ok();
    Ok(Json(api.paced(move |api| read(api, &asked, book.as_ref().map(|it| it.corrections()))).await??))
}

fn read(
    api: &Api,
    &Asked { sensor, span_s, until_ms, from, latest_ms }: &Asked,
    corrections: Option<&Corrections>,
) -> Result<Part, ReadError> {
    let (log, began, span_ms) = (&api.log, Instant::now(), 1_000 * u64::from(span_s));
    let (size, now_ms) = (log.size(), api.clock.wall_ms());
    let dates = until_ms.map_or(0..=u64::MAX, |until| until.saturating_sub(span_ms)..=until);
    let since_ms = until_ms.unwrap_or(now_ms).saturating_sub(span_ms);
    let begin = |ahead_ms| {
        let back_ms = until_ms.map_or(span_ms, |_| now_ms.saturating_sub(since_ms) + ahead_ms);
        from.map_or_else(|| index_before(log, back_ms / 1_000), Ok)
    };
    let (floor, start) = (log.floor(), begin(TimeSpan::new(SpanClock::Gauge, since_ms, until_ms).ahead_ms)?);
    let is_cut =
        floor > 0 && start <= floor && (from.is_none() || until_ms.is_none()) && begin(AHEAD_MS)? <= floor;
    let moment_of = |date_ms: u64| {
        let width_ms =
            if date_ms < now_ms.saturating_sub(FINE_MS) { span_ms } else { span_ms.min(FINE_MS) } / MOMENTS;
        (width_ms, date_ms / width_ms.max(1))
    };
    let (mut next, mut figures, raw) = (start.max(floor), Figures::default(), Corrections::default());
    while next < size && began.elapsed() < WORK_TIME {
        let run = log.dated(sensor, next..size, STEP_ENTRIES)?;
        let readings =
            run.entries.iter().flat_map(|it| it.entry.readings().map(|reading| (it.index, reading)));
        for (index, reading) in readings.filter(|(_, it)| dates.contains(&it.time_ms)) {
            figures.take(&reading, Occasion::all(&reading, corrections.unwrap_or(&raw)), index);
        }
        next = run.next;
    }

    let (mut moments, mut replaced) = (BTreeMap::<_, [(u64, f64, u64, u64); 4]>::new(), Vec::new());
    let mut figures = Vec::from_iter(figures.standing());
    figures.sort_by_key(|it| (it.occasion.kind, it.occasion.time_ms, it.number));
    for Figure { occasion: Occasion { kind, time_ms, .. }, value, number, note: index, replaces, .. } in
        figures
    {
        let point @ (date, value, ..) = (time_ms, value.to_f64(), number, index);
        let may_be_drawn = since_ms <= date && Some(date) <= latest_ms;
        replaced.extend((may_be_drawn && replaces).then_some((kind, date)));
        let [_, last, least, greatest] = moments.entry((kind, moment_of(date))).or_insert([point; 4]);
        let beats = [(true, last), (value < least.1, least), (value > greatest.1, greatest)];
        beats.into_iter().filter(|(beats, _)| *beats).for_each(|(_, kept)| *kept = point);
    }

    let (roster, mut points, mut periods_s) = (api.roster(), Vec::new(), BTreeMap::new());
    for ((kind, _), mut kept) in moments {
        kept.sort_by_key(|&(date, _, number, _)| (date, number));
        points.extend(kept.map(|(date, value, _, index)| (kind, date, value, index)));
        let period = roster.sensor(sensor).and_then(|record| record.period(kind));
        periods_s.insert(kind, period.unwrap_or(SensorRecord::DEFAULT_PERIOD).as_secs());
    }
    points.dedup();
    let concerns = |it: &Correction| it.until_ms >= since_ms && it.since_ms <= *dates.end();
    let corrections = corrections.map(|all| all.of(sensor).iter().filter(|(it, _)| concerns(it)).count());
    Ok(Part { points, replaced, corrections, periods_s, is_cut, next, is_whole: next >= size })
}

/// Where the log stood so many seconds before its newest mark, or its start if it has no time.
fn index_before(log: &Reader, seconds: u64) -> Result<u64, ReadError> {
    let newest = log.newest_mark().map_or(LogTime::NONE, |(_, mark)| mark.time);
    let then =
        newest.seconds().and_then(|now| LogTime::new(newest.era(), now.saturating_sub(seconds).max(1)));
    then.map_or(Ok(0), |then| log.index_at(then))
}
