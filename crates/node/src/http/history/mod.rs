//! One sensor's history: its entries, the past states that prove them, and its readings in a span.

mod archived;
pub(super) mod series;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use tidewatch_client::api::{
    Ahead, AheadQuery, DatedReading, EntriesQuery, HistoryPage, HistoryQuery, LoggedGap, PastState,
    PastStateQuery, Problem, SENSOR_ENTRIES_MAX, SensorEntries, Side, path,
};
use tidewatch_client::{Plan, plan_history, prove_early_gaps};
use tidewatch_proof::{Dated, Payload, Point, Run, SensorId, StateProof, Stretch, TimeSpan};
use tidewatch_store::{ReadError, Reader};
use tokio::time::Instant;

use super::read::Otherwise;
use super::{binary, wants_binary};
use crate::failure::{Answer, Failure};
use crate::floors;
use crate::service::Api;
use crate::service::ahead::WAIT;
use crate::service::recency::Recency;

/// A page begins no further step after this, or once it has so many readings.
const PAGE_TIME: Duration = Duration::from_millis(500);
const PAGE_READINGS: usize = 4_096;

/// A sensor's readings in a span of time, with their crests
///
/// Backfilled readings are found too, so by the gauge's clock the search goes on to the log's end. This is the node's word.
/// `tidewatch history` proves the same from `entries` and `past-state`.
#[utoipa::path(get, path = path::HISTORY, tag = "read", params(("sensor" = u32, Path), HistoryQuery), responses(
    (status = 200, description = "A page of the readings", body = HistoryPage),
    (status = 404, description = "The roster has no such sensor, or the log has no mark yet", body = Problem), Otherwise,
))]
pub(super) async fn history(
    State(api): State<Arc<Api>>,
    sensor: Result<Path<SensorId>, PathRejection>,
    query: Result<Query<HistoryQuery>, QueryRejection>,
    recency: Recency,
) -> Result<Response, Failure> {
    let Query(HistoryQuery { since_ms, until_ms, clock, logged_by_ms, from }) = query?;
    let sensor = api.known(sensor?.0, recency).await?;
    let span = TimeSpan {
        logged_by_ms,
        ..TimeSpan::new(clock.unwrap_or_default(), since_ms.unwrap_or(0), until_ms)
    };
    if until_ms.is_some_and(|until_ms| until_ms < span.since_ms) {
        return Err(Failure::lasting(StatusCode::BAD_REQUEST, "`until_ms` is before `since_ms`"));
    }
    // Earlier pages may have come from another node.
    api.end(recency).await?;
    let wait = if from.unwrap_or(0) == 0 { WAIT } else { Duration::ZERO };
    let Plan { stretches, is_whole } = api.plan(sensor, &span, Instant::now() + wait).await?;
    let left = |from: u64| {
        stretches.iter().map(Stretch::indices).map(|it| it.start.max(from)..it.end).find(|it| !it.is_empty())
    };
    let (began, mut from, mut found, mut readings) = (Instant::now(), from.unwrap_or(0), Vec::new(), 0);
    while let Some(indices) = left(from).filter(|_| readings < PAGE_READINGS && began.elapsed() < PAGE_TIME) {
        let run = match indices.start < api.log.floor() {
            true => api.archived_run(sensor, &span, indices.start).await?,
            false => api.paced(move |api| api.log.dated(sensor, indices, SENSOR_ENTRIES_MAX)).await??,
        };
        from = run.next;
        for dated in run.entries {
            if readings >= PAGE_READINGS {
                from = dated.index;
                break;
            }
            let count = span.payloads(&dated).count();
            readings += count;
            found.extend((count > 0).then_some(dated));
        }
    }
    let early = prove_early_gaps(&span, &found, |index| api.read(move |log| log.time_proof(index))).await?;
    found.retain(|dated| !span.rules_out(dated, &early));
    let next = left(from).map(|indices| indices.start);
    api.paced(move |api| {
        Ok(Json(HistoryPage { next, may_lack_ahead: !is_whole, ..page(api, &span, &found)? }).into_response())
    })
    .await?
}

/// A sensor's entries between two indices, with their log times
///
/// Those between two marks lead from the sensor's state at the first to its state at the second. With
/// `Accept: application/octet-stream` the answer is in Borsh.
#[utoipa::path(get, path = path::ENTRIES, tag = "read", params(("sensor" = u32, Path), EntriesQuery), responses(
    (status = 200, description = "The first of them", body = SensorEntries),
    (status = 404, description = "The roster has no such sensor, or the log is not that long yet", body = Problem), Otherwise,
))]
pub(super) async fn entries(
    State(api): State<Arc<Api>>,
    sensor: Result<Path<SensorId>, PathRejection>,
    query: Result<Query<EntriesQuery>, QueryRejection>,
    recency: Recency,
    headers: HeaderMap,
) -> Result<Response, Failure> {
    let (Query(EntriesQuery { from, to, limit, attempt }), sensor) =
        (query?, api.known(sensor?.0, recency).await?);
    api.reach(to.unwrap_or(u64::MAX), recency).await?;
    let size = api.seal()?.head.size;
    let to = Some(to.unwrap_or(size)).filter(|&to| to <= size).ok_or(ReadError::NotSealed)?;
    let limit = limit.unwrap_or(u64::MAX).min(SENSOR_ENTRIES_MAX as u64) as usize;
    let (began, mut next, mut entries) = (Instant::now(), from.unwrap_or(0), Vec::new());
    while next < to && entries.len() < limit && began.elapsed() < PAGE_TIME {
        let run = api.run(sensor, next..to, limit - entries.len(), attempt.unwrap_or(0)).await?;
        entries.extend(run.entries);
        next = run.next;
    }
    let first_mark = api.log.first_mark();
    let unmarked = entries.partition_point(|dated| dated.index < first_mark) as u32;
    let page = SensorEntries { entries, unmarked, next: (next < to).then_some(next) };
    if wants_binary(headers) { Ok(binary(&page)) } else { api.paced(|_| Json(page).into_response()).await }
}

/// A sensor's state at a past mark, with its proof
///
/// A node keeps the states of some marks only, and not the same as other nodes.
#[utoipa::path(get, path = path::PAST_STATE, tag = "read", params(("sensor" = u32, Path), PastStateQuery), responses(
    (status = 200, description = "The state, if there is one", body = PastState),
    (status = 404, description = "The roster has no such sensor, or the log has no mark yet", body = Problem), Otherwise,
))]
pub(super) async fn past_state(
    State(api): State<Arc<Api>>,
    sensor: Result<Path<SensorId>, PathRejection>,
    query: Result<Query<PastStateQuery>, QueryRejection>,
    recency: Recency,
) -> Answer<PastState> {
    let (Query(PastStateQuery { side, index, time, round }), sensor) =
        (query?, api.known(sensor?.0, recency).await?);
    let named = [("index", index), ("time", time), ("round", round)];
    let [point] =
        Vec::from_iter(named.into_iter().filter_map(|(by, value)| Point::from_parts(by, value?)))[..]
    else {
        return Err(Failure::lasting(StatusCode::BAD_REQUEST, "give one of `index`, `time` and `round`"));
    };
    api.seal()?;
    api.past_state(sensor, point, side).await.map(|proof| Json(PastState { proof }))
}

/// Where a sensor has readings that were dated over 26 hours after their log time
///
/// A search by the gauge's clock reads these places too. Nothing proves that they are all, so ask f + 1 nodes.
#[utoipa::path(get, path = path::AHEAD, tag = "read", params(("sensor" = u32, Path), AheadQuery), responses(
    (status = 200, description = "The places that may have readings of those dates", body = Ahead),
    (status = 404, description = "The roster has no such sensor", body = Problem), Otherwise,
))]
pub(super) async fn ahead(
    State(api): State<Arc<Api>>,
    sensor: Result<Path<SensorId>, PathRejection>,
    query: Result<Query<AheadQuery>, QueryRejection>,
    recency: Recency,
) -> Answer<Ahead> {
    let (Query(AheadQuery { since_ms, until_ms, to }), sensor) =
        (query?, api.known(sensor?.0, recency).await?);
    let wait = if to <= api.seal()?.head.size { WAIT } else { Duration::ZERO };
    Ok(Json(api.ahead.find(sensor, since_ms..=until_ms.unwrap_or(u64::MAX), to, Instant::now() + wait).await))
}

impl Api {
    /// The stretches of the log that take in a sensor's readings of a span. The index has until the deadline to catch up.
    async fn plan(
        self: &Arc<Self>,
        sensor: SensorId,
        span: &TimeSpan,
        deadline: Instant,
    ) -> Result<Plan, Failure> {
        let newest = self.read(move |log| log.state_proof(sensor)).await?;
        let entry_at = |index| self.read_old(move |log| Ok(log.receipt(index)?.entry));
        let ahead =
            |to| self.ahead.find(sensor, span.since_ms..=span.until_ms.unwrap_or(u64::MAX), to, deadline);
        plan_history(span, &newest, |point, side| self.past_state(sensor, point, side), entry_at, ahead).await
    }

    async fn past_state(
        self: &Arc<Self>,
        sensor: SensorId,
        point: Point,
        side: Side,
    ) -> Result<Option<StateProof>, Failure> {
        let read = move |log: &Reader| -> Result<_, ReadError> {
            let (size, first) = (log.size(), log.first_mark_after(point)?);
            let index = first.as_ref().map_or(size, |(index, _)| *index);
            let own = match side {
                Side::Before => log.state_before(sensor, index)?,
                Side::After => Some(log.state_from(sensor, index)?),
            };
            let before = first.map_or_else(|| log.newest_mark().map(|it| it.0), |(_, mark)| mark.previous);
            let held = before.filter(|index| *index >= log.floor());
            Ok((log.floor() > 0 && (own.is_none() || held.is_none()), own, held))
        };
        let (archives_are_nearer, own, held) = self.paced(move |api| read(&api.log)).await??;
        // The node has all of an officer's entries, so a stretch of them may begin with the log.
        if !archives_are_nearer || self.is_officer(sensor) {
            return Ok(own);
        }
        let (index, states) = match (self.archives.states(point, side).await, held) {
            (Ok(Some(anchor)), _) => anchor,
            (Ok(None), _) => return Ok(own),
            // The node holds the mark before the point. Its states cost a pass from the floor, since none are kept so early.
            (Err(failure), Some(index)) => {
                self.paced(move |api| floors::anchor_at(&api.data, &api.log, index)).await?.ok_or(failure)?
            }
            (Err(failure), None) => return Err(failure),
        };
        let mark = self.read_old(move |log| log.receipt(index)).await?;
        Ok(Some(StateProof { sensor, state: states.get(sensor), path: states.path(sensor), mark }))
    }

    /// The first of a sensor's entries among some indices, of which there is one at least.
    async fn run(
        self: &Arc<Self>,
        sensor: SensorId,
        indices: Range<u64>,
        limit: usize,
        attempt: u64,
    ) -> Result<Run, Failure> {
        let (Range { start, end }, floor) = (indices, self.log.floor());
        if start >= floor {
            return Ok(self.paced(move |api| api.log.dated(sensor, start..end, limit)).await??);
        }
        match self.is_officer(sensor) {
            true => self.dropped_statements(sensor, start..end.min(floor), limit).await,
            false => self.run_in_archives(sensor, start..end.min(floor), limit, attempt).await,
        }
    }

    fn is_officer(&self, sensor: SensorId) -> bool {
        self.roster().sensor(sensor).is_some_and(|it| it.officer)
    }
}

/// Checks the signatures of those that an archive gave.
fn check_archived(api: &Api, found: &[Dated]) -> Result<(), Failure> {
    let floor = api.log.floor();
    if !api.roster().check_at(found.iter().filter(|it| it.index < floor).map(|it| (it.index, &it.entry))) {
        return Err(Failure::unavailable("an archive gave forged readings: try again"));
    }
    Ok(())
}

fn page(api: &Api, span: &TimeSpan, found: &[Dated]) -> Result<HistoryPage, Failure> {
    check_archived(api, found)?;
    let mut page = HistoryPage { clock: span.clock, crests: span.crests(found), ..HistoryPage::default() };
    for dated @ &Dated { index, time, .. } in found {
        for payload in span.payloads(dated) {
            match payload {
                Payload::Reading(reading) => {
                    page.readings.push(DatedReading { index, logged_ms: time.unix_ms(), reading })
                }
                Payload::Gap(gap) => page.gaps.push(LoggedGap { index, gap }),
            }
        }
    }
    Ok(page)
}
