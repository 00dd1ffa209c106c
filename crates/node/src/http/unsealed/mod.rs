//! Passing on readings that are not saved. It needs no quorum, and is answered even by a node that is not serving.

mod board;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, UNIX_EPOCH};

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use tidewatch_client::api::{
    Previewed, Previews, Problem, Reason, UNSEALED_EACH_MAX, UNSEALED_SENSORS_MAX, UnsealedPage,
    UnsealedQuery, path,
};
use tidewatch_proof::{Entry, SensorId, Unsealed};
use tokio::time::{Instant, sleep, timeout};

use self::board::Board;
use super::Api;
use super::failure::{Answer, Failure, NoQuery};
use super::submit::read_body;
use crate::heap;

const WAIT: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// How long the other sensors wait for the sake of one that the roster lacks.
const DOUBT_TIME_MAX: Duration = Duration::from_secs(1);
/// While the log is quicker than this, an entry that is handed in reaches followers through it.
const SLOW_LOG: Duration = Duration::from_secs(2);
const BODY_BYTES_MAX: usize = 512 * UNSEALED_EACH_MAX;

pub(super) struct SharedBoard(Mutex<Board>);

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

impl Default for SharedBoard {
    fn default() -> Self {
        Self(Mutex::new(Board::new(UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64))))
    }
}

impl Api {
    /// Passes on what is handed in while the log is held up, for gauges that send no previews.
    pub(super) fn post_waiting(&self, entries: &[Entry]) {
        if !self.bridge.is_serving() || self.bridge.lag() > SLOW_LOG {
            self.post(entries.iter().cloned().map(Unsealed::Waiting).collect());
        }
    }

    /// Keeps what is wanted and new, unless some of that is forged.
    fn post(&self, mut unsealed: Vec<Unsealed>) -> bool {
        let mut board = self.board();
        unsealed.retain(|it| {
            board.lacks(it)
                && it.entry().has_readings()
                && it.entry().number() > self.log.last_number(it.entry().sensor())
        });
        if !self.roster().check_unsealed(&unsealed) {
            return false;
        }
        for new in unsealed {
            if board.lacks(&new) {
                heap::uncharged(|| board.add(new));
            }
        }
        true
    }

    fn board(&self) -> MutexGuard<'_, Board> {
        let mut board = self.unsealed.0.lock().unwrap_or_else(PoisonError::into_inner);
        board.enter(self.roster().params().epoch);
        board
    }
}
