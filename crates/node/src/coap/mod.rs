//! Submitting over CoAP (RFC 7252), for gauges on radio links. `docs/coap.md` describes it.
//!
//! Handing in entries again is harmless, so the node repeats nothing and remembers only the requests that it is
//! still working on.

mod admission;
mod answer;
mod blocks;
mod endpoint;
mod message;
mod nonces;
mod query;
mod renewals;
mod rosters;
mod seals;
mod short;

use std::convert::identity;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewatch_client::api::{Outcome, Reason};
use tidewatch_proof::{Entry, Receipt, SensorId, Tagger};
use tidewatch_protocol::Keys;
use tidewatch_store::{Found, Wanted};
use tokio::net::UdpSocket;
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::timeout;

use self::answer::REQUEST_BYTES_MAX;
use self::endpoint::WAIT;
pub use self::endpoint::{Endpoint, Job, Verdict};
use crate::panics::contained_future;
use crate::service::Api;
use crate::service::client::{Client, DiskShare, address_of};
use crate::service::enrolment::rests_on_roster;
use crate::service::recency::Recency;
use crate::service::run::{Run, Terms};

/// How long an acknowledgement is held back for an old receipt, which usually comes in time to make it needless.
const SCAN_TIME_USUAL_MAX: Duration = Duration::from_millis(100);
/// So many refusals may wait for a quorum to show that the roster is in force. Forgers must not take the gauges' places.
const REFUSALS_WAITING_MAX: usize = 128;

/// How long one does beyond two round trips to its peers, if its request is of a kind that waits for nothing.
const PROMPT_REFUSAL_TIME_MAX: Duration = Duration::from_millis(300);

/// Serves gauges for ever.
pub(crate) async fn serve(api: Arc<Api>, socket: UdpSocket) {
    // A panic costs the open requests, which gauges repeat.
    while contained_future(serve_anew(api.clone(), &socket)).await.is_none() {
        yield_now().await;
    }
}

async fn serve_anew(api: Arc<Api>, socket: &UdpSocket) {
    let (mut endpoint, started) = (Endpoint::new(api.log.clone(), rand::random()), Instant::now());
    endpoint.take_tags(Tagger::new(api.roster(), rand::random()));
    endpoint.is_private = api.is_private();
    let refusals = Semaphore::new(REFUSALS_WAITING_MAX);
    let (mut work, mut buffer) = (FuturesUnordered::new(), [0; REQUEST_BYTES_MAX + 1]);
    let (mut nonces, mut proofs) = (nonces::Nonces::default(), FuturesUnordered::new());
    loop {
        let (peer, answer) = tokio::select! {
            biased;
            Some((verdict, job)) = work.next() => (Job::peer(&job), endpoint.finish(started.elapsed(), &job, verdict)),
            Some((answer, job)) = proofs.next() => nonces.finish(&mut endpoint, started.elapsed(), job, answer),
            received = socket.recv_from(&mut buffer) => {
                let Ok((length, peer)) = received else { continue };
                (endpoint.is_serving, endpoint.lag) = (api.bridge.is_serving(), api.bridge.lag());
                endpoint.set_roster(api.roster());
                endpoint.asks_seal_after = crate::service::seals::asked_after(&api.bridge);
                if let Some(admitted) = nonces.admit(&mut endpoint, started.elapsed(), peer, &buffer[..length]) {
                    let answer = admitted.map_or_else(identity, |mut job| {
                        let acknowledgement = job.request.acknowledge();
                        proofs.push(async { (job.answer(&api).await, job) });
                        acknowledgement
                    });
                    let _ = answer.map(|answer| socket.try_send_to(&answer, peer));
                    continue;
                }
                match endpoint.admit(started.elapsed(), peer, &buffer[..length]) {
                    Err(answer) => (peer, answer),
                    Ok(mut job) => {
                        work.push(async { (judge(&api, socket, &refusals, &mut job).await, job) });
                        // HTTP shares this thread, and gets a turn for each request whose signatures are checked.
                        yield_now().await;
                        continue;
                    }
                }
            }
        };
        // To the gauge, a full buffer is one more lost datagram.
        let _ = answer.map(|answer| socket.try_send_to(&answer, peer));
    }
}

/// A job's verdict, which is lasting only under a roster that is shown to be in force.
async fn judge(api: &Arc<Api>, socket: &UdpSocket, refusals: &Semaphore, job: &mut Job) -> Verdict {
    let deadline = Instant::now() + job.wait().unwrap_or_default();
    let (epoch, verdict) = (api.epoch(), submit(api, socket, job).await);
    // A gauge frees its readings on a state as on a receipt, so that too waits until their seal is synced.
    if job.wants_state()
        && matches!(verdict, Verdict::Taken { is_logged: true, .. } | Verdict::Logged(_))
        && let Ok(proof) = api.log.in_memory().state_proof(job.sensor()).map(Box::new)
    {
        let kept = api.bridge.keep(proof.state.index + 1, deadline.into());
        return match acknowledging(socket, job, SCAN_TIME_USUAL_MAX, kept).await {
            true => Verdict::State(proof),
            false => Verdict::Taken { is_logged: false, lag: api.bridge.lag() },
        };
    }
    if !matches!(verdict, Verdict::Refused(reason) if rests_on_roster(reason) && !job.needs_full_form(reason))
    {
        return verdict;
    }
    let Ok(_place) = refusals.try_acquire() else { return Verdict::Doubted };
    let prompt = (PROMPT_REFUSAL_TIME_MAX + 2 * api.bridge.round_trip()).min(WAIT);
    let check = timeout(job.wait().map_or(prompt, |_| WAIT), api.is_in_force(epoch));
    match acknowledging(socket, job, SCAN_TIME_USUAL_MAX, check).await {
        Ok(true) => verdict,
        _ => Verdict::Doubted,
    }
}

/// Checks entries of logged numbers. One under a retired key counts only if it is the very entry that the log holds.
async fn check_old(api: &Api, client: &Arc<Client>, entries: &[Entry], wait: Duration) -> Result<(), Reason> {
    if entries.is_empty() || api.keys().check_entries(entries) {
        return Ok(());
    }
    let (retired, others): (Vec<_>, Vec<_>) =
        entries.iter().cloned().partition(|entry| api.roster().has_retired_signature(entry));
    if retired.is_empty() || !others.is_empty() && !api.keys().check_entries(&others) {
        return Err(Reason::BadSignature);
    }
    let compare = async {
        for entry in retired {
            let logged = receipt(api, client, entry.sensor(), entry.key_number(), wait).await?.entry;
            (logged == entry).then_some(()).ok_or(Reason::BadSignature)?;
        }
        Ok(())
    };
    timeout(wait, compare).await.unwrap_or(Err(Reason::Overloaded))
}

async fn submit(api: &Arc<Api>, socket: &UdpSocket, job: &mut Job) -> Verdict {
    let client = Arc::new(Client::new(address_of(job.peer().ip()), DiskShare::default()));
    let wait = job.wait().unwrap_or_default();
    let terms = Terms { wait, age: None, is_rationed: false };
    let mut run = Run::hand_in(api.clone(), client.clone(), job.entries().to_vec(), terms).await;
    run.trust_roster();
    if let Some(reason) = run.refusal() {
        return Verdict::Refused(reason);
    }
    // A run checks only new entries. The log may have grown since, so this leaves out none that it passed over.
    let unchecked = job.take_unchecked(&api.log);
    if let Err(reason) = check_old(api, &client, &unchecked, wait.max(PROMPT_REFUSAL_TIME_MAX)).await {
        return Verdict::Refused(reason);
    }
    if job.wants_latest() {
        let copy = job.entries().last().filter(|_| job.may_be_strangers()).cloned();
        let answer = latest(api, &client, job.sensor(), copy, wait);
        return acknowledging(socket, job, WAIT, answer).await.unwrap_or_else(Verdict::Refused);
    }
    run.keep_last();
    if job.wants_state() && run.is_logged() {
        // After a restart or an upgrade there may be no mark in memory. A round brings one.
        if api.log.in_memory().sealed_states().is_err() {
            acknowledge(socket, job);
            let _ = timeout(wait, api.end(Recency::Current)).await;
        }
        return Verdict::Taken { is_logged: true, lag: api.bridge.lag() };
    }
    if job.wait().is_none() {
        return Verdict::Taken { is_logged: run.is_logged(), lag: api.bridge.lag() };
    }
    let (is_logged, mut answer) = (run.is_logged(), pin!(run.answer()));
    let prompt = if is_logged { timeout(SCAN_TIME_USUAL_MAX, &mut answer).await.ok() } else { None };
    let last = &job.entries()[job.entries().len() - 1..];
    let is_dropped = is_logged
        && last[0].key_number() <= api.log.number_at_floor(job.sensor())
        && api.keys().check_entries(last);
    let mut answer = match prompt {
        Some(answer) => answer,
        // What they may still give is lent to the node meanwhile, and is there when the gauge asks again.
        None if is_dropped && api.archives.are_all_away() => return Verdict::Archived,
        None => {
            acknowledge(socket, job);
            answer.await
        }
    };
    match (answer.outcomes.pop(), answer.seal) {
        (Some(Outcome::Refused { reason: Reason::NotReady, .. }), _) if is_dropped => Verdict::Archived,
        (Some(Outcome::Saved(logged) | Outcome::Refused { logged: Some(logged), .. }), Some(seal)) => {
            Verdict::Logged(Box::new(logged.with_seal(seal)))
        }
        // The disk has not given the receipt in time, so the entry has not been compared with that.
        (Some(Outcome::Refused { reason: Reason::Overloaded, .. }), _) => {
            let last = &job.entries()[job.entries().len() - 1..];
            match api.keys().check_entries(last) {
                true => Verdict::Taken { is_logged: true, lag: api.bridge.lag() },
                false if api.roster().has_retired_signature(&last[0]) => Verdict::Refused(Reason::Overloaded),
                false => Verdict::Refused(Reason::BadSignature),
            }
        }
        (Some(Outcome::Refused { reason, .. }), _) => Verdict::Refused(reason),
        _ => Verdict::Taken { is_logged: false, lag: api.bridge.lag() },
    }
}

fn acknowledge(socket: &UdpSocket, job: &mut Job) {
    let _ = job.acknowledge().map(|acknowledgement| socket.try_send_to(&acknowledgement, job.peer()));
}

/// Waits for something, and acknowledges the request if that takes long.
async fn acknowledging<T>(
    socket: &UdpSocket,
    job: &mut Job,
    long: Duration,
    work: impl Future<Output = T>,
) -> T {
    let mut work = pin!(work);
    if let Ok(done) = timeout(long, &mut work).await {
        return done;
    }
    acknowledge(socket, job);
    work.await
}

/// The receipt of the sensor's last entry in the log, if it has one. It is withheld if the log holds `copy`.
async fn latest(
    api: &Api,
    client: &Arc<Client>,
    sensor: SensorId,
    copy: Option<Entry>,
    wait: Duration,
) -> Result<Verdict, Reason> {
    api.end(Recency::Current).await.or(Err(Reason::NotReady))?;
    if let Some(copy) = copy
        && receipt(api, client, sensor, copy.key_number(), wait).await?.entry.payload_bytes()
            == copy.payload_bytes()
    {
        return Ok(Verdict::Withheld);
    }
    Ok(match api.log.last_number(sensor) {
        0 => Verdict::Taken { is_logged: false, lag: api.bridge.lag() },
        number => Verdict::Logged(Box::new(receipt(api, client, sensor, number, wait).await?)),
    })
}

/// The receipt of what holds a logged number.
async fn receipt(
    api: &Api,
    client: &Arc<Client>,
    sensor: SensorId,
    number: u64,
    wait: Duration,
) -> Result<Receipt, Reason> {
    let seal = api.seal().or(Err(Reason::NotReady))?;
    let wanted = Wanted { sensor, number, size: seal.head.size };
    let Found { entry, index, path } = match api.scanner.at_hand(&api.log, wanted) {
        Some(found) => found,
        None => {
            let deadline = (Instant::now() + wait).into();
            let mut found = api.scanner.find(client, vec![wanted], deadline).await;
            found.pop().flatten().ok_or(Reason::Overloaded)?.or(Err(Reason::NotReady))?
        }
    };
    if !api.bridge.keep(index + 1, (Instant::now() + wait).into()).await {
        return Err(Reason::Overloaded);
    }
    Ok(Receipt { entry, index, path, seal })
}
