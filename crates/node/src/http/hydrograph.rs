//! One gauge's readings over a span, for the page's chart.
//!
//! Every point is a reading, with its own date. Of each moment they are the first, the last, the least and the greatest,
//! which draw the same line as all would. The last hour is as fine in every span, so all show one trend. An answer is
//! bounded work, and says where to go on. So a long chart fills in as it is read, and then costs only its new readings.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};
use tidewatch_proof::{Kind, LogTime, SensorId, SensorRecord};
use tidewatch_store::{ReadError, Reader};

use crate::failure::Answer;
use crate::service::Api;
use crate::service::recency::Recency;

/// The moments into which a span is cut.
const MOMENTS: u64 = 1_800;
/// A span with an end is sought from this long before its start, for a clock that was ahead.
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
}

#[derive(Serialize)]
pub(crate) struct Part {
    /// A kind's code, a date, a plausible value, and the index of its entry.
    points: Vec<(Kind, u64, f64, u64)>,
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
    Ok(Json(api.paced(move |api| read(api, &asked)).await??))
}

fn read(api: &Api, &Asked { sensor, span_s, until_ms, from }: &Asked) -> Result<Part, ReadError> {
    let (log, began, span_ms) = (&api.log, Instant::now(), 1_000 * u64::from(span_s));
    let (size, now_ms) = (log.size(), api.clock.wall_ms());
    let dates = until_ms.map_or(0..=u64::MAX, |until| until.saturating_sub(span_ms)..=until);
    let back_ms = until_ms.map_or(span_ms, |_| now_ms.saturating_sub(*dates.start()) + AHEAD_MS);
    let (floor, start) = (log.floor(), from.map_or_else(|| index_before(log, back_ms / 1_000), Ok)?);
    let moment_of = |date_ms: u64| {
        let width_ms =
            if date_ms < now_ms.saturating_sub(FINE_MS) { span_ms } else { span_ms.min(FINE_MS) } / MOMENTS;
        (width_ms, date_ms / width_ms.max(1))
    };
    let (mut next, mut moments) = (start.max(floor), BTreeMap::<_, [(u64, f64, u64); 4]>::new());
    while next < size && began.elapsed() < WORK_TIME {
        let run = log.dated(sensor, next..size, STEP_ENTRIES)?;
        let readings =
            run.entries.iter().flat_map(|it| it.entry.readings().map(|reading| (it.index, reading)));
        for (index, reading) in readings.filter(|(_, it)| dates.contains(&it.time_ms)) {
            for measured in reading.values().iter().filter(|it| it.is_plausible()) {
                let point @ (date, value, _) = (reading.time_ms, measured.to_f64(), index);
                let kept = moments.entry((measured.kind, moment_of(date))).or_insert([point; 4]);
                let [first, last, least, greatest] = *kept;
                let beats = [
                    date < first.0,
                    date >= last.0,
                    value < least.1,
                    (value, greatest.0) > (greatest.1, date),
                ];
                kept.iter_mut().zip(beats).filter(|(_, beats)| *beats).for_each(|(kept, _)| *kept = point);
            }
        }
        next = run.next;
    }

    let (roster, mut points, mut periods_s) = (api.roster(), Vec::new(), BTreeMap::new());
    for ((kind, _), mut kept) in moments {
        kept.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        points.extend(kept.map(|(date, value, index)| (kind, date, value, index)));
        let period = roster.sensor(sensor).and_then(|record| record.period(kind));
        periods_s.insert(kind, period.unwrap_or(SensorRecord::DEFAULT_PERIOD).as_secs());
    }
    points.dedup();
    Ok(Part { points, periods_s, is_cut: floor > 0 && start <= floor, next, is_whole: next >= size })
}

/// Where the log stood so many seconds before its newest mark, or its start if it has no time.
fn index_before(log: &Reader, seconds: u64) -> Result<u64, ReadError> {
    let newest = log.newest_mark().map_or(LogTime::NONE, |(_, mark)| mark.time);
    let then =
        newest.seconds().and_then(|now| LogTime::new(newest.era(), now.saturating_sub(seconds).max(1)));
    then.map_or(Ok(0), |then| log.index_at(then))
}
