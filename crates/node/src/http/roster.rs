//! The routes by which the roster is followed and changed. A node need not be serving to tell what it has.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use rand::seq::IteratorRandom;
use serde::de::DeserializeOwned;
use tidewatch_client::api::{
    BODY_BYTES_MAX, Consistency, OrderSubmission, Problem, RosterHash, RosterQuery, RosterStatus, path,
};
use tidewatch_client::roster::bring_up_to_date;
use tidewatch_client::{Http, HttpError, TlsFault};
use tidewatch_proof::{ChangeText, Closing, Error, NodeId, Order, Purpose, Roster, Staging, Transition};
use tidewatch_protocol::{Input, PIECE_ENTRIES, Refusal, Standing};
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::submit::read_body;
use crate::bridge::{Request, STUCK_AFTER};
use crate::failure::{Answer, Failure, NoQuery};
use crate::keys::Handed;
use crate::service::Api;
use crate::service::recency::Recency;
use crate::{Program, heap};

/// JSON doubles a text's quotes, tabs and line ends.
const CHANGE_BYTES_MAX: usize = 2 * ChangeText::BYTES_MAX + BODY_BYTES_MAX;
/// So all nodes together look at one stray peer a second, and no peer can keep one of them for longer than this.
const STRAY_PAUSE_PER_NODE: Duration = Duration::from_secs(1);
const STRAY_TIME_MAX: Duration = Duration::from_secs(60);

/// An order that was on its way when its change expired has reached the log by then, or never will.
const EXPIRY_SURE_AFTER_S: u64 = 60;

/// Where the node stands among the rosters
#[utoipa::path(get, path = path::ROSTER, tag = "roster", params(RosterQuery), responses(
    (status = 200, description = "Its word on that", body = RosterStatus),
    (status = 400, description = "The request is malformed", body = Problem),
    (status = 503, description = "The node is too busy for what the query asks", body = Problem),
))]
pub(super) async fn roster_status(
    State(api): State<Arc<Api>>,
    query: Result<Query<RosterQuery>, QueryRejection>,
) -> Answer<RosterStatus> {
    let (query, mut prospect, mut quorum) = (query?, None, None);
    if query.quorum == Some(true) {
        api.bridge.want_seal();
        quorum = Some(api.counted_status(Recency::Current).await?.margin >= 0);
    }
    if let Some(RosterHash(next)) = query.next {
        let greeted = timeout(STUCK_AFTER, api.bridge.ask(|reply| Request::Greet(next, reply))).await;
        prospect = greeted.ok().flatten().ok_or_else(Failure::busy)?;
    }
    let mut prefix = None;
    if let Some(from) =
        query.prefix.filter(|&size| size.is_multiple_of(PIECE_ENTRIES) && size >= api.log.floor())
        && let Some(seal) = api.log.seal()
    {
        let to = seal.head.size;
        let proof = api.on_disk(move |api| Ok(api.log.consistency(from, to).ok())).await?;
        prefix = proof.map(|proof| Consistency { from, to, proof, seal });
    }
    Ok(Json(RosterStatus { prospect, quorum, prefix, ..api.roster_status() }))
}

/// What ended an epoch
///
/// The change, and the proof that it is in force. It can be checked against that epoch's roster.
#[utoipa::path(get, path = path::CHANGE, tag = "roster", params(("epoch" = u32, Path)), responses(
    (status = 200, description = "The transition to the next roster", body = Transition),
    (status = 400, description = "The request is malformed", body = Problem),
    (status = 404, description = "The epoch has not ended. With `Cache-Control: max-stale`, that is as far as this node knows", body = Problem),
    (status = 503, description = "The node knows of no end to the epoch, but may have missed it", body = Problem),
))]
pub(super) async fn change(
    State(api): State<Arc<Api>>,
    epoch: Result<Path<u32>, PathRejection>,
    recency: Recency,
    _: NoQuery,
) -> Answer<Transition> {
    let Path(epoch) = epoch?;
    let open = || Failure::passing(StatusCode::NOT_FOUND, "this node knows of no end to that epoch");
    api.find_in_roster(recency, |roster| roster.transition(epoch).cloned()).await?.map(Json).ok_or_else(open)
}

/// The proof that an epoch has ended
///
/// It is short, since it lacks the change. It can be checked against that epoch's roster.
#[utoipa::path(get, path = path::CLOSING, tag = "roster", params(("epoch" = u32, Path)), responses(
    (status = 200, description = "The epoch's closing", body = Closing),
    (status = 400, description = "The request is malformed", body = Problem),
    (status = 404, description = "The epoch has not ended. With `Cache-Control: max-stale`, that is as far as this node knows", body = Problem),
    (status = 503, description = "The node knows of no end to the epoch, but may have missed it", body = Problem),
))]
pub(super) async fn closing(
    api: State<Arc<Api>>,
    epoch: Result<Path<u32>, PathRejection>,
    recency: Recency,
    query: NoQuery,
) -> Answer<Closing> {
    Ok(Json(change(api, epoch, recency, query).await?.0.closing))
}

/// Show the node the end of its epoch
///
/// For a node that is yet to join, or that has slept until all the peers that it knew had left.
#[utoipa::path(post, path = path::CHANGES, tag = "roster", request_body = Transition, responses(
    (status = 200, description = "Where it stands now", body = RosterStatus),
    (status = 400, description = "The request is malformed", body = Problem),
    (status = 408, description = "The body came too slowly", body = Problem),
    (status = 413, description = "The body is too large", body = Problem),
    (status = 422, description = "The transition does not end the node's epoch", body = Problem),
    (status = 503, description = "The node is too busy", body = Problem),
))]
pub(super) async fn follow_change(
    State(api): State<Arc<Api>>,
    _: NoQuery,
    body: Body,
) -> Answer<RosterStatus> {
    let check = |roster: &Roster, transition: Transition| match transition.closing.verify(roster)? {
        terms if terms.text == transition.text.id() => Ok((terms.epoch, Arc::new(transition))),
        _ => Err(Error::ForgedOrder),
    };
    let (epoch, transition) = api.checked(body, CHANGE_BYTES_MAX, check).await?;
    api.hand_over(Input::Follow(transition), |standing| standing.roster.params().epoch > epoch).await
}

/// Stage a change
///
/// The node checks the authority's permit and the change, and keeps them on its disk. Nothing is in force yet.
#[utoipa::path(post, path = path::STAGED, tag = "roster", request_body = Staging, responses(
    (status = 200, description = "Where it stands now. `staged` names the change once it is durable", body = RosterStatus),
    (status = 400, description = "The request is malformed", body = Problem),
    (status = 408, description = "The body came too slowly", body = Problem),
    (status = 410, description = "The change has expired", body = Problem),
    (status = 413, description = "The body is too large", body = Problem),
    (status = 422, description = "The change is stale, unsound or short of signatures, or the node lacks the program for its protocol", body = Problem),
    (status = 503, description = "The node is too busy", body = Problem),
))]
pub(super) async fn stage(State(api): State<Arc<Api>>, _: NoQuery, body: Body) -> Answer<RosterStatus> {
    let known = api.bridge.place().standing.staged.clone();
    // Anyone who has seen a permit can send it again, and a large change takes a second to check.
    let check = move |roster: &Roster, staging: Staging| match Order::of(&staging.permit) {
        Some(permit) if known.contains(&permit.terms.roster) => Ok(None),
        _ => Ok(Some(Arc::new(staging.verify(roster)?))),
    };
    let Some(staged) = api.checked(body, CHANGE_BYTES_MAX, check).await? else {
        return Ok(Json(api.roster_status()));
    };
    let logged_s = api.log.newest_mark().and_then(|(_, mark)| mark.time.seconds());
    if staged
        .staging
        .text
        .expires_at()
        .is_some_and(|at| Some(at.saturating_add(EXPIRY_SURE_AFTER_S)) < logged_s)
    {
        return Err(Failure::lasting(StatusCode::GONE, "the change has expired, by the log's time"));
    }
    if staged.staging.text.expires_at().is_some_and(|at| at < api.clock.wall_ms() / 1000) {
        // A resting valley's log would never come to say so.
        api.bridge.want_seal();
    }
    let (terms, protocol) = (staged.successor.terms, staged.successor.file.protocol);
    if !api.release.protocols.contains(&protocol) {
        let refusal = |why| Failure::lasting(StatusCode::UNPROCESSABLE_ENTITY, why);
        api.on_disk(move |_| Program::find(protocol).map_err(refusal)).await?;
    }
    let is_saved =
        |it: &Standing| it.staged.contains(&terms.roster) || it.roster.params().epoch > terms.epoch;
    api.hand_over(Input::Stage(staged), is_saved).await
}

/// Hand in the order for a staged change
///
/// Handing it in again is harmless. It is in force once the node's `epoch` has moved on.
#[utoipa::path(post, path = path::ORDER, tag = "roster", request_body = OrderSubmission, responses(
    (status = 200, description = "The order is on its way to the log", body = RosterStatus),
    (status = 400, description = "The request is malformed", body = Problem),
    (status = 409, description = "The change is not staged at this node, or has expired", body = Problem),
    (status = 408, description = "The body came too slowly", body = Problem),
    (status = 413, description = "The body is too large", body = Problem),
    (status = 422, description = "The order is stale, forged or short of signatures", body = Problem),
    (status = 503, description = "The node is starting, catching up or too busy", body = Problem),
))]
pub(super) async fn order(State(api): State<Arc<Api>>, _: NoQuery, body: Body) -> Answer<RosterStatus> {
    let check = |roster: &Roster, OrderSubmission { order: entry }| {
        let order = Order::of(&entry).ok_or(Error::ForgedOrder)?;
        order.verify(roster, Purpose::Enact).map(|()| (order.terms.roster, entry))
    };
    let (next, entry) = api.checked(body, BODY_BYTES_MAX, check).await?;
    if !api.bridge.place().standing.staged.contains(&next) {
        return Err(Failure::passing(
            StatusCode::CONFLICT,
            "this node has not staged the change, or it has expired",
        ));
    }
    let order = Handed { entries: vec![entry], checked_by: None };
    match api.bridge.ask(|reply| Request::Submit(order, None, reply)).await.ok_or_else(Failure::busy)?[..] {
        [Err(refusal)] if refusal != Refusal::AlreadyLogged => Err(Failure::unavailable(refusal)),
        _ => Ok(Json(api.roster_status())),
    }
}

impl Api {
    /// Reads a body, and checks it against the roster where the pairings hold up no other client.
    pub(super) async fn checked<T: DeserializeOwned, U: Send + 'static>(
        self: &Arc<Self>,
        body: Body,
        bytes_max: usize,
        check: impl FnOnce(&Roster, T) -> Result<U, Error> + Send + 'static,
    ) -> Result<U, Failure> {
        let bytes = read_body(body, bytes_max, self.limits.idle() * 3 / 4).await?;
        // The node keeps what passes, so the client does not pay for it.
        self.on_disk(move |api| {
            heap::uncharged(|| {
                let value = serde_json::from_slice(&bytes)
                    .map_err(|why| Failure::lasting(StatusCode::BAD_REQUEST, why))?;
                check(&api.roster(), value)
                    .map_err(|why| Failure::lasting(StatusCode::UNPROCESSABLE_ENTITY, why))
            })
        })
        .await
    }
}

/// Warns if the node could not ask its peers what they hold. Otherwise that would come to light only once it has lost its disk.
pub(crate) async fn check_peers_certificates(api: Arc<Api>) {
    loop {
        let (roster, own) = (api.roster(), api.bridge.place().key);
        let peers = roster.nodes().iter().filter(|it| it.keys.key != own && it.http.starts_with("https://"));
        let peer = peers.choose(&mut rand::rng());
        if let Some(peer) = peer {
            match Http::of([peer]).roster_status(NodeId(0)).await {
                Ok(_) => return,
                Err(HttpError::Tls(TlsFault::UnknownCa)) => {
                    return warn!(
                        "This node does not trust the CA of its peer at {}, so under a retention it would be slow to catch \
                         up. Set TIDEWATCH_CA for it, as for a client.",
                        peer.http
                    );
                }
                Err(_) => {}
            }
        }
        sleep(STRAY_PAUSE_PER_NODE * roster.params().nodes as u32).await;
    }
}

/// Looks now and then at one peer that is not heard. If the nodes or their addresses have changed since its roster, it may reach none of them.
/// A node that does not serve looks too, since its quorum may need that peer.
pub(crate) async fn fetch_strays(api: Arc<Api>) {
    loop {
        sleep(STRAY_PAUSE_PER_NODE * api.roster().params().nodes as u32).await;
        let roster = api.roster();
        if roster.params().epoch > 1
            && let Ok(status) = api.status().await
        {
            let nodes = (0..roster.nodes().len() as u16).map(NodeId);
            let stray = nodes.filter(|node| !status.protocol.live.contains(node)).choose(&mut rand::rng());
            if let Some(stray) = stray {
                // Most are simply down.
                _ = timeout(STRAY_TIME_MAX, bring_up_to_date(roster, stray)).await;
            }
        }
    }
}
