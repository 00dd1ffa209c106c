//! One node's part in a change: it is shown the transitions that it lacks, is given the change, and is watched.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewatch_proof::{Hash, NodeId, Roster};
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use super::{ASKED_AT_ONCE, TRANSITION_TIME_MAX};
use crate::api::{RosterStatus, path};
use crate::{Http, HttpError};

/// The nodes that are sent a change at once, and how long each may take over it.
const UPLOADS_MAX: usize = 64;
const UPLOAD_TIME_MIN: Duration = Duration::from_secs(5);
const UPLOAD_BYTES_PER_MS_MIN: usize = 50;
/// How long one node has to show a transition before another is asked too, since liars may drip.
const DOWNLOAD_TURN: Duration = Duration::from_secs(1);

/// A node's last word, or why there is none.
pub(super) type Report = Result<RosterStatus, HttpError>;

/// Why a node will never take the change.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Objection {
    /// Its roster neither leads to the parcel's nor follows from it.
    OtherRoster,
    Expired,
}

/// What the couriers of all nodes share.
pub(super) struct Parcel {
    pub(super) http: Http,
    /// The newest roster that is known to be in force.
    pub(super) roster: watch::Sender<Arc<Roster>>,
    /// The epoch that was in force when the couriers set out.
    set_out_in: u32,
    /// The epoch that the change ends, the hash that it leads to, and its staging as JSON.
    epoch: u32,
    next: Hash,
    staging: Bytes,
    /// Whether the nodes are to try the next roster out.
    is_trial: bool,
    pub(super) objections: watch::Sender<BTreeMap<NodeId, Objection>>,
    uploads: Semaphore,
    turns: Semaphore,
}

impl Parcel {
    pub(super) fn new(
        http: Http,
        roster: Arc<Roster>,
        epoch: u32,
        next: Hash,
        staging: Bytes,
        is_trial: bool,
    ) -> Self {
        Self {
            http,
            set_out_in: roster.params().epoch,
            roster: watch::Sender::new(roster),
            epoch,
            next,
            staging,
            is_trial,
            objections: watch::Sender::default(),
            uploads: Semaphore::new(UPLOADS_MAX),
            turns: Semaphore::new(ASKED_AT_ONCE),
        }
    }

    /// Tends the node that has this key for ever, with a pause between two looks.
    pub(super) async fn tend(
        self: Arc<Self>,
        node: NodeId,
        key: [u8; 32],
        pause: Duration,
        report: watch::Sender<Report>,
    ) {
        loop {
            _ = report.send_replace(self.visit(node, key).await);
            sleep(pause).await;
        }
    }

    async fn visit(&self, node: NodeId, key: [u8; 32]) -> Report {
        let mut status = match self.is_trial {
            true => self.try_out(node).await?,
            false => self.http.roster_status(node).await?,
        };
        if status.key != key {
            return Err(HttpError::Connection("a node with another key answers there".into()));
        }
        let (known, mut rosters) = (self.roster.borrow().clone(), self.roster.subscribe());
        let is_related = match known.edition(status.epoch) {
            Some(edition) => edition.hash == status.roster,
            None => tokio::select! {
                biased;
                _ = rosters.wait_for(|roster| roster.params().epoch > known.params().epoch) => true,
                follows = self.download(node, &known) => follows?,
            },
        };
        if !is_related {
            self.object(node, Objection::OtherRoster);
            return Err(HttpError::Connection("its roster has other changes than this one".into()));
        }
        let roster = self.roster.borrow().clone();
        // One that serves is about to cross by itself, if its epoch has only just ended. If that was earlier, it may have been
        // paused or cut off until its peers had left, and would serve under its old roster for ever.
        while (!status.serving || status.epoch < self.set_out_in)
            && let Some(transition) = roster.transition(status.epoch)
        {
            let before = status.epoch;
            status = self.upload(node, path::CHANGES, json(transition)).await?;
            if status.epoch <= before {
                break;
            }
        }
        if status.epoch == self.epoch && !status.staged.contains(&self.next) {
            let report = self.upload(node, path::STAGED, self.staging.clone()).await;
            if let Err(HttpError::Status { status: 410, .. }) = report {
                self.object(node, Objection::Expired);
            }
            return report;
        }
        Ok(status)
    }

    fn object(&self, node: NodeId, objection: Objection) {
        self.objections.send_if_modified(|all| all.insert(node, objection) != Some(objection));
    }

    /// Has a node try the next roster out. Earlier releases refuse the question, and so are never ready.
    async fn try_out(&self, node: NodeId) -> Report {
        match self.http.get(node, &format!("{}?next={}", path::ROSTER, hex::encode(self.next))).await {
            Err(HttpError::Status { status: 400, message }) if message.contains("`next`") => {
                Err(HttpError::OlderVersion)
            }
            report => report,
        }
    }

    /// Waits until some node has proved the end of the epoch, by this change or another.
    pub(super) async fn ended(&self) {
        _ = self.roster.subscribe().wait_for(|roster| roster.params().epoch > self.epoch).await;
    }

    /// Has a node prove the end of a roster, and returns whether its proof holds. It may be a newcomer, since those who left may be gone.
    async fn download(&self, node: NodeId, roster: &Roster) -> Result<bool, HttpError> {
        let turn = self.turns.acquire().await;
        let mut fetch = pin!(timeout(TRANSITION_TIME_MAX, self.http.transition(node, roster.params().epoch)));
        let in_turn = timeout(DOWNLOAD_TURN, &mut fetch).await;
        let _turn = in_turn.is_ok().then_some(turn);
        let fetched = if let Ok(fetched) = in_turn { fetched } else { fetch.await };
        let Ok(next) = roster.follow(&fetched.map_err(|_| HttpError::TimedOut)??) else { return Ok(false) };
        self.roster.send_if_modified(|newest| {
            let is_news = next.params().epoch > newest.params().epoch;
            if is_news {
                *newest = next.into();
            }
            is_news
        });
        Ok(true)
    }

    async fn upload(&self, node: NodeId, path: &str, body: Bytes) -> Report {
        let _turn = self.uploads.acquire().await;
        let patience = UPLOAD_TIME_MIN + Duration::from_millis((body.len() / UPLOAD_BYTES_PER_MS_MIN) as u64);
        timeout(patience, self.http.post(node, path, body)).await.map_err(|_| HttpError::TimedOut)?
    }
}

/// Shows a node of a roster the changes that it lacks. It may know none of the peers that could tell it over UDP.
pub async fn bring_up_to_date(roster: Arc<Roster>, node: NodeId) -> Result<(), HttpError> {
    let record = &roster.nodes()[node.index()];
    let (http, key) = (Http::of([record]).in_network(roster.params().network), record.keys.key);
    // No node reaches that epoch, so there is nothing to stage.
    let visit = async |http| {
        let parcel = Parcel::new(http, roster.clone(), u32::MAX, Hash::default(), Bytes::new(), false);
        parcel.visit(NodeId(0), key).await.map(drop)
    };
    match visit(http.clone()).await {
        // Anyone may read the changes, and they prove themselves. So no lack of a CA need keep a node out.
        Err(HttpError::Tls(crate::TlsFault::UnknownCa)) => visit(http.anonymous()).await,
        outcome => outcome,
    }
}

pub(super) fn json(value: &impl serde::Serialize) -> Bytes {
    serde_json::to_vec(value).expect("the API's types have a form in JSON").into()
}
