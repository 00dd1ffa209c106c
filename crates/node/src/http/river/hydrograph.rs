//! One gauge's readings over a span, for the page's chart.
//!
//! Samples could miss the crest, so every reading counts toward the least and the greatest of its moment. An answer is
//! bounded work, and says where to go on. So a long chart fills in as it is read, and then costs only its new readings.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};
use tidewatch_proof::SensorId;
use tidewatch_store::{ReadError, Reader};

use crate::http::Api;
use crate::http::failure::Answer;
use crate::http::recency::Recency;

/// The moments into which a span is cut.
const POINTS: u64 = 1_800;
/// An answer begins no further read after this.
const WORK_TIME: Duration = Duration::from_millis(40);
const STEP_ENTRIES: usize = 512;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(in crate::http) struct Asked {
    sensor: SensorId,
    span_s: u32,
    /// The `next` of the answer before.
    from: Option<u64>,
}

#[derive(Serialize)]
pub(in crate::http) struct Part {
    /// A kind's code, a date, and the least and the greatest plausible value about then.
    points: Vec<(u8, u64, f64, f64)>,
    next: u64,
    is_whole: bool,
}

pub(in crate::http) async fn hydrograph(
    State(api): State<Arc<Api>>,
    query: Result<Query<Asked>, QueryRejection>,
    recency: Recency,
) -> Answer<Part> {
    let Query(asked) = query?;
    api.known(asked.sensor, recency).await?;
    api.seal()?;
    Ok(Json(api.paced(move |api| read(&api.log, &asked)).await??))
}

fn read(log: &Reader, &Asked { sensor, span_s, from }: &Asked) -> Result<Part, ReadError> {
    let (began, size, moment_ms) = (Instant::now(), log.size(), (1_000 * u64::from(span_s) / POINTS).max(1));
    let start = if from.is_some() { from } else { super::index_before(log, span_s.into())? };
    let (mut next, mut points) = (start.unwrap_or(0).max(log.floor()), BTreeMap::new());
    while next < size && began.elapsed() < WORK_TIME {
        let run = log.dated(sensor, next..size, STEP_ENTRIES)?;
        for reading in run.entries.iter().flat_map(|dated| dated.entry.readings()) {
            for measured in reading.measurements.iter().filter(|it| it.is_plausible()) {
                let (kind, value) = (measured.kind.0, measured.to_f64());
                let first = (kind, reading.time_ms, value, value);
                let (.., least, greatest) =
                    points.entry((kind, reading.time_ms / moment_ms)).or_insert(first);
                *least = value.min(*least);
                *greatest = value.max(*greatest);
            }
        }
        next = run.next;
    }
    Ok(Part { points: points.into_values().collect(), next, is_whole: next >= size })
}
