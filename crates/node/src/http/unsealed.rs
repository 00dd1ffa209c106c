//! Passing on readings that are not saved. It needs no quorum, and is answered even by a node that is not serving.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use tidewatch_client::api::{
    Previewed, Previews, Problem, Reason, UNSEALED_EACH_MAX, UNSEALED_SENSORS_MAX, UnsealedPage,
    UnsealedQuery, path,
};
use tidewatch_proof::SensorId;
use tokio::time::{Instant, sleep, timeout};

use super::submit::read_body;
use crate::failure::{Answer, Failure, NoQuery};
use crate::heap;
use crate::service::Api;

const WAIT: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// How long the other sensors wait for the sake of one that the roster lacks.
const DOUBT_TIME_MAX: Duration = Duration::from_secs(1);
const BODY_BYTES_MAX: usize = 512 * UNSEALED_EACH_MAX;

/// Readings that are signed and not saved
///
/// A node holds the newest 16 of each sensor that was asked for in the last two minutes, so ask before an outage too.
#[utoipa::path(get, path = path::UNSEALED, tag = "read", params(UnsealedQuery), responses(
    (status = 200, description = "The readings, of which there may be none", body = UnsealedPage),
    (status = 400, description = "A parameter is malformed or unknown", body = Problem),
    (status = 404, description = "The roster has no such sensor", body = Problem),
))]
pub(super) async fn unsealed(
    State(api): State<Arc<Api>>,
    query: Result<Query<UnsealedQuery>, QueryRejection>,
) -> Answer<UnsealedPage> {
    let Query(UnsealedQuery { sensors, after }) = query?;
    let ids = sensors.iter().flat_map(|list| list.split(',')).map(|id| id.parse().ok().map(SensorId));
    let sensors = ids.collect::<Option<Vec<_>>>().filter(|ids| ids.len() <= UNSEALED_SENSORS_MAX);
    let malformed =
        || Failure::lasting(StatusCode::BAD_REQUEST, "`sensors` is 1 to 256 ids, with commas between");
    let (mut sensors, began) = (sensors.ok_or_else(malformed)?, Instant::now());
    // A node that is cut off may have missed an enrolment, and must still pass on the other sensors' readings.
    let (epoch, roster) = (api.epoch(), api.roster());
    let unknown = sensors.extract_if(.., |sensor| roster.sensor(*sensor).is_none()).count();
    if unknown > 0 && timeout(DOUBT_TIME_MAX, api.is_in_force(epoch)).await == Ok(true) {
        return Err(Failure::lasting(StatusCode::NOT_FOUND, "the roster has no such sensor"));
    }
    loop {
        let look = || api.board().page(&sensors, after.unwrap_or(0), |sensor| api.log.last_number(sensor));
        let page = heap::uncharged(look);
        if !page.unsealed.is_empty() || after.is_none() || began.elapsed() >= WAIT.min(api.disk_wait()) {
            return Ok(Json(page));
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Send a sensor's newest readings ahead of its backlog
///
/// Nothing is saved by this. The node only passes them to followers that ask.
#[utoipa::path(post, path = path::UNSEALED, tag = "submit", request_body = Previews, responses(
    (status = 200, description = "Whether any follower wants them", body = Previewed),
    (status = 400, description = "The request is malformed", body = Problem),
    (status = 413, description = "The body is too large", body = Problem),
    (status = 422, description = "A signature is false", body = Problem),
    (status = 503, description = "A signature is false under a roster that may be old", body = Problem),
))]
pub(super) async fn preview(State(api): State<Arc<Api>>, _: NoQuery, body: Body) -> Answer<Previewed> {
    let bytes = read_body(body, BODY_BYTES_MAX, api.limits.idle() / 5).await?;
    let malformed = |why: String| Failure::lasting(StatusCode::BAD_REQUEST, why);
    let Previews { unsealed } = serde_json::from_slice(&bytes).map_err(|why| malformed(why.to_string()))?;
    if unsealed.len() > UNSEALED_EACH_MAX {
        return Err(malformed(format!("a request holds {UNSEALED_EACH_MAX} previews at most")));
    }
    let wanted = unsealed.iter().any(|it| api.board().is_wanted(it.entry().sensor()));
    let epoch = api.epoch();
    if api.post(unsealed) {
        Ok(Json(Previewed { wanted }))
    } else if api.is_in_force(epoch).await {
        Err(Failure::lasting(StatusCode::UNPROCESSABLE_ENTITY, Reason::BadSignature))
    } else {
        Err(Failure::unavailable("a signature is false under this node's roster, which may be old"))
    }
}
