//! From a submitted entry to its receipt.
//!
//! The engine only ever says "waiting" or "refused". "Saved" comes from the sealed log alone: from its
//! memory if the entry is recent, and otherwise through the [scanner](super::scanner).

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header::ACCEPT;
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use futures_util::{StreamExt, stream};
use tidewatch_client::api::{
    BODY_BYTES_MAX, Inclusion, LINES, Outcome, Problem, RUN_ENTRIES_MAX, Reason, Submission, SubmitQuery,
    Submitted, WAIT_MS_DEFAULT, WAIT_MS_MAX, path,
};
use tidewatch_proof::{Entry, Seal};
use tidewatch_protocol::Refusal;
use tidewatch_store::{Found, Wanted};
use tokio::time::{Instant, timeout, timeout_at};

use super::client::CLIENT;
use super::failure::{Failure, RETRY_AFTER_S, with_status};
use super::{Api, SENSOR_PLACES, lines};
use crate::bridge::Request;

/// Submit entries, and wait for their receipts
///
/// Handing in the same entries again is harmless, and gives their receipts however old they are. The status
/// code follows the worst outcome. With `Accept: application/x-ndjson` it is always 200, and the answer comes
/// as lines: one at once, with the node's lag, and one whenever more entries are settled. Each receipt is in one line only.
#[utoipa::path(post, path = path::SUBMIT, tag = "submit", params(SubmitQuery), request_body = Submission, responses(
    (status = 200, description = "All are saved", content((Submitted = "application/json"), (Submitted = "application/x-ndjson"))),
    (status = 202, description = "Some are still waiting: keep them, and ask again", body = Submitted),
    (status = 400, description = "The request is malformed", body = Problem),
    (status = 408, description = "The body came too slowly", body = Problem),
    (status = 413, description = "The body is too large", body = Problem),
    (status = 422, description = "Some are refused for good", body = Submitted),
    (status = 503, description = "Some are refused for now (a `Submitted`), or the node is too busy to read the request (a `Problem`)",
        body = Object, headers(("Retry-After" = u32))),
))]
pub(super) async fn submit(
    State(api): State<Arc<Api>>,
    query: Result<Query<SubmitQuery>, QueryRejection>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Failure> {
    let wait = Duration::from_millis(query?.wait_ms.unwrap_or(WAIT_MS_DEFAULT).min(WAIT_MS_MAX).into());
    // A connection that is silent for too long is closed, so the body and the wait must both fit in that time.
    let (patience, wait) = (api.limits.idle() / 5, wait.min(api.limits.idle() * 3 / 4));
    let accept = headers.get(ACCEPT).and_then(|accept| accept.to_str().ok());
    let wants_lines = accept.is_some_and(|accept| accept.contains(LINES));
    // They can be far larger than the entries, and would be held for the whole wait.
    drop(headers);
    let entries = read_entries(body, patience).await?;
    let mut run = Run::hand_in(api, entries, wait).await;

    if wants_lines {
        let first = run.answer().await.with_lag(run.api.bridge.lag());
        let later = stream::unfold(run, async |mut run| {
            if run.more_settled().await { Some((run.answer().await, run)) } else { None }
        });
        return Ok(lines(stream::iter([first]).chain(later).map(Ok)));
    }
    while run.more_settled().await {}
    let answer = run.answer().await;
    Ok(with_status(StatusCode::from_u16(answer.status_code()).expect("it is a status code"), answer))
}

async fn read_entries(body: Body, patience: Duration) -> Result<Vec<Entry>, Failure> {
    let too_slow = |_| Failure::passing(StatusCode::REQUEST_TIMEOUT, "the body came too slowly");
    let malformed = |problem: String| Failure::lasting(StatusCode::BAD_REQUEST, problem);

    let bytes = timeout(patience, copy_body(body)).await.map_err(too_slow)??;
    let Submission { entries } =
        serde_json::from_slice(&bytes).map_err(|error| malformed(error.to_string()))?;
    if !(1..=RUN_ENTRIES_MAX).contains(&entries.len()) {
        return Err(malformed(format!("a submission holds 1 to {RUN_ENTRIES_MAX} entries")));
    }
    Ok(entries)
}

/// Each piece of a body pins the whole buffer that it was read into, so none is kept.
async fn copy_body(body: Body) -> Result<Vec<u8>, Failure> {
    let (mut pieces, mut bytes) = (body.into_data_stream(), Vec::new());
    while let Some(piece) = pieces.next().await {
        let piece = piece.map_err(|error| Failure::lasting(StatusCode::BAD_REQUEST, error))?;
        if bytes.len() + piece.len() > BODY_BYTES_MAX {
            let problem = format!("a body holds {BODY_BYTES_MAX} bytes at most");
            return Err(Failure::lasting(StatusCode::PAYLOAD_TOO_LARGE, problem));
        }
        bytes.extend_from_slice(&piece);
    }
    Ok(bytes)
}

/// One submission, for as long as its client waits.
struct Run {
    api: Arc<Api>,
    entries: Vec<(Entry, Standing)>,
    arrived: Instant,
    deadline: Instant,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Waiting,
    Refused(Reason),
    /// Its number is in the sealed log.
    Logged,
    /// Its receipt has been sent.
    Told,
}

impl Run {
    async fn hand_in(api: Arc<Api>, entries: Vec<Entry>, wait: Duration) -> Self {
        let arrived = Instant::now();
        let serving = api.seal().is_ok();
        let standing = |entry: &Entry| match serving {
            false => Standing::Refused(Reason::NotReady),
            true if is_logged(&api, entry) => Standing::Logged,
            true => Standing::Waiting,
        };
        let mut entries: Vec<_> =
            entries.into_iter().map(|entry| (entry.clone(), standing(&entry))).collect();
        check_signatures(&api, &mut entries);

        let new: Vec<_> = entries.iter_mut().filter(|(_, standing)| *standing == Standing::Waiting).collect();
        if let Some((first, _)) = new.first() {
            let places = (new.len() * SENSOR_PLACES).div_ceil(RUN_ENTRIES_MAX) as u32;
            let place =
                api.queue_places[first.sensor().index()].clone().acquire_many_owned(places).await.ok();
            let handed = new.iter().map(|(entry, _)| entry.clone()).collect();
            let answers = api.bridge.ask(|reply| Request::Submit(handed, place, reply)).await;
            let answers = answers.unwrap_or_else(|| vec![Err(Refusal::Overloaded); new.len()]);
            for ((_, standing), answer) in new.into_iter().zip(answers) {
                *standing = answer.err().and_then(reason).map_or(Standing::Waiting, Standing::Refused);
            }
        }
        for (_, standing) in &entries {
            api.intake.note_submitted(if let Standing::Refused(reason) = *standing {
                Some(reason)
            } else {
                None
            });
        }
        Self { api, entries, arrived, deadline: arrived + wait }
    }

    /// Waits until the log holds the number of one more entry. False if none is left, or time is up.
    async fn more_settled(&mut self) -> bool {
        // Subscribed before the first look, so that no seal can slip between the two.
        let mut growth = self.api.bridge.sealed_size.subscribe();
        while self.entries.iter().any(|(_, standing)| *standing == Standing::Waiting) {
            let mut settled = false;
            for (entry, standing) in &mut self.entries {
                if *standing == Standing::Waiting && is_logged(&self.api, entry) {
                    (*standing, settled) = (Standing::Logged, true);
                    self.api.intake.note_wait(self.arrived.elapsed());
                }
            }
            if settled {
                return true;
            }
            if timeout_at(self.deadline, growth.changed()).await.is_err() {
                break;
            }
        }
        false
    }

    /// What is known now. A later answer does not repeat the receipts of this one.
    async fn answer(&mut self) -> Submitted {
        // Taken after the standings were, so it covers every entry that they call logged.
        let seal = self.api.seal().ok();
        let mut found = self.find_logged(seal.as_ref()).await.into_iter();
        let outcomes = self.entries.iter_mut().map(|(entry, standing)| match *standing {
            Standing::Waiting => Outcome::Waiting,
            Standing::Told => Outcome::Told,
            Standing::Refused(reason) => Outcome::refused(reason),
            Standing::Logged => {
                // Damage is the same to a client as a node that is not ready: it should ask another.
                let outcome = found.next().flatten().map(|found| compare(&self.api, entry, found));
                if outcome.as_ref().is_some_and(Outcome::has_proof) {
                    *standing = Standing::Told;
                }
                outcome.unwrap_or_else(|| Outcome::refused(Reason::NotReady))
            }
        });
        submitted(outcomes.collect(), seal)
    }

    /// What holds the number of each logged entry in turn, under this seal. Without a seal, nothing is looked for.
    async fn find_logged(&self, seal: Option<&Seal>) -> Vec<Option<Found>> {
        let Some(size) = seal.map(|seal| seal.head.size) else { return Vec::new() };
        let (mut recent, mut old) = (Vec::new(), Vec::new());
        for (entry, _) in self.entries.iter().filter(|(_, standing)| *standing == Standing::Logged) {
            let wanted = Wanted { sensor: entry.sensor(), number: entry.number(), size };
            let found = self.api.log.find_recent(wanted);
            old.extend(found.is_none().then_some(wanted));
            recent.push(found);
        }
        let mut old = self.api.scanner.find(old).await.into_iter();
        recent.into_iter().map(|found| found.or_else(|| old.next()?.ok())).collect()
    }
}

/// Refuses waiting entries that their sensors did not sign, and lets the rest vouch for their connection.
///
/// The engine checks them again. But here a forgery costs its sender's own turn, and never gets into the queue
/// for the protocol's thread, which all gauges share.
fn check_signatures(api: &Api, entries: &mut [(Entry, Standing)]) {
    let new: Vec<_> = entries.iter_mut().filter(|(_, standing)| *standing == Standing::Waiting).collect();
    let batch: Vec<_> = new.iter().map(|(entry, _)| entry.clone()).collect();
    let are_all_true = batch.len() > 1 && api.roster.check_entries(&batch);
    for (entry, standing) in new {
        if api.roster.sensor(entry.sensor()).is_none() {
            *standing = Standing::Refused(Reason::UnknownSensor);
        } else if are_all_true || api.roster.check_entries(std::slice::from_ref(entry)) {
            CLIENT.with(|client| client.note_new_entry(entry));
        } else {
            *standing = Standing::Refused(Reason::BadSignature);
        }
    }
}

fn is_logged(api: &Api, entry: &Entry) -> bool {
    entry.number() <= api.log.last_number(entry.sensor())
}

/// `None` if the log will give the answer.
fn reason(refusal: Refusal) -> Option<Reason> {
    match refusal {
        Refusal::AlreadyLogged => None,
        Refusal::UnknownSensor => Some(Reason::UnknownSensor),
        Refusal::BadSignature => Some(Reason::BadSignature),
        Refusal::TooFarAhead { .. } => Some(Reason::TooFarAhead),
        Refusal::Overloaded => Some(Reason::Overloaded),
        Refusal::NotReady => Some(Reason::NotReady),
    }
}

/// The outcome for an entry, given the one that holds its number in the log.
fn compare(api: &Api, entry: &Entry, Found { entry: logged, index, path }: Found) -> Outcome {
    if logged != *entry {
        // The engine may never have seen this one. Unchecked, anyone could frame a sensor for equivocating.
        if !api.roster.check_entries(std::slice::from_ref(entry)) {
            return Outcome::refused(Reason::BadSignature);
        }
        if !logged.is_gap() && !entry.is_gap() && logged.payload_bytes() != entry.payload_bytes() {
            api.intake.note_equivocation(entry.sensor());
        }
    }
    Outcome::from_log(entry, Inclusion { entry: logged, index, path })
}

fn submitted(outcomes: Vec<Outcome>, seal: Option<Seal>) -> Submitted {
    let may_retry = outcomes.iter().any(|outcome| matches!(outcome, Outcome::Refused { retry: true, .. }));
    Submitted {
        seal: seal.filter(|_| outcomes.iter().any(Outcome::has_proof)),
        retry_after_ms: may_retry.then_some(RETRY_AFTER_S * 1000),
        lag_ms: None,
        outcomes,
    }
}
