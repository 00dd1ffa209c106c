//! How the node is doing. Nothing here is worked out until someone asks.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_client::api::{self};
use tidewatch_protocol::{Phase, Status};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use utoipa::ToSchema;

use super::Api;
use super::intake::Waits;
use super::links::{WeakPoints, queue_alarm};
use super::recency::Recency;
use crate::archives::RetentionStatus;
use crate::bridge::{ROLL_CALL_EVERY, Request, STUCK_AFTER, Snapshot, Viewer};
use crate::condition::{STALE_MS, WAKING_MS, margin};
use crate::failure::Failure;
use crate::{Condition, Counts};

/// A disk that has held the node up for this long fails its liveness. A restart would not help one that is only slow.
const DISK_STUCK_AFTER_MS: u64 = 60_000;
/// Whoever watches a resting valley has a round called after this long, so that its seal comes before the last is stale.
const CALL_AFTER_MS: u64 = 4_000;
/// The longest that a request waits for the roll call, counted from its arrival.
const ROLL_CALL_TIME_MAX: Duration = Duration::from_millis(WAKING_MS);

const PROTOCOL_1: &str = "Its valley still has protocol 1, under which liars can set the log's time back: see \"A new \
                          protocol\" in docs/rosters.md.";

/// All that a node says of itself. None of it can be checked.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// The part that clients rely on.
    #[serde(flatten)]
    pub status: api::Status,
    /// Its state in a word.
    pub condition: Condition,
    /// The same in a sentence or two.
    pub summary: String,
    /// What an operator must mend in its roster, though the node may be healthy. The summary repeats these sentences.
    #[serde(default)]
    pub roster_faults: Vec<String>,
    /// The same for saved readings whose last copy may be in danger.
    #[serde(default)]
    pub history_faults: Vec<String>,
    /// Its name in the roster; null if it has none.
    #[serde(default)]
    pub name: Option<String>,
    /// The valley's name.
    pub valley: String,
    /// The version of the node's program.
    pub version: String,
    /// The epoch of its roster.
    #[serde(default)]
    pub epoch: u32,
    /// The nodes in the roster.
    pub nodes: usize,
    /// How many of them make a quorum.
    pub quorum: usize,
    /// How many of the nodes whose votes count now could be lost, allowing for those that hang on one relay: below 0, there is no quorum.
    pub margin: i64,
    /// The nodes and links whose loss alone would cut off the quorum.
    #[serde(default)]
    pub weak_points: WeakPoints,
    /// Its wall clock, in milliseconds since 1970.
    pub time_ms: u64,
    /// Time since its start.
    pub uptime_ms: u64,
    /// How long entries have waited here; null if none was saved in the last minute.
    pub waits: Option<Waits>,
    /// The protocol's own picture: rounds, authors, live peers, the DAG.
    #[schema(value_type = Object)]
    pub protocol: tidewatch_protocol::Status,
    /// Its traffic.
    pub counts: Counts,
    /// Its disk.
    pub disk: DiskCounts,
    /// Its archives; null unless the authority has set a retention.
    #[serde(default)]
    pub retention: Option<RetentionStatus>,
}

/// What a node's store has done since its start. A piece is 512 entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskCounts {
    /// Bytes written, to journal and log.
    pub written_bytes: u64,
    /// Bytes of entries added to the log.
    pub logged_bytes: u64,
    /// Syncs.
    pub syncs: u64,
    /// Pieces read back and checked.
    pub scrubbed_pieces: u64,
    /// Pieces that are damaged now.
    pub damaged_pieces: u64,
    /// Pieces that were damaged, and have been fetched again.
    pub mended_pieces: u64,
}

impl Api {
    /// The status, unless the node is stuck.
    pub(crate) async fn live_status(&self) -> Result<NodeStatus, Failure> {
        match self.status().await? {
            status if status.protocol.disk_wait_ms < DISK_STUCK_AFTER_MS => Ok(status),
            status => Err(Failure::unavailable(status.summary)),
        }
    }

    /// The status as it stands. In a resting valley it may be too kind, since a rest looks just like an outage.
    pub(crate) async fn status(&self) -> Result<NodeStatus, Failure> {
        Ok(self.describe(self.snapshot(Request::Snapshot).await?))
    }

    /// The status, after a new seal has told a long rest from an outage, and a roll call who is still there.
    pub(crate) async fn counted_status(&self, recency: Recency) -> Result<NodeStatus, Failure> {
        let (ends_at, mut seals) =
            (Instant::now() + ROLL_CALL_TIME_MAX, self.bridge.sealed_round.subscribe());
        let asked_at = (recency == Recency::Current).then(|| self.clock.now());
        let call_roll = || self.snapshot(|viewer| Request::RollCall(asked_at, viewer));
        let checked = self.checked_snapshot().await?;
        let mut snapshot = call_roll().await?;
        while (snapshot.is_roll_open || Some(snapshot.counted_at) < asked_at) && Instant::now() < ends_at {
            sleep(ROLL_CALL_EVERY).await;
            snapshot = call_roll().await?;
        }
        if snapshot.status.seal_age_ms >= STALE_MS {
            snapshot.status.stall_ms = snapshot.status.stall_ms.max(checked.status.stall_ms);
        }
        let mut status = self.describe(snapshot);
        // The last seal is young only by this node's clock, so health takes a quorum of voters or a newer seal.
        if asked_at.is_some() && status.condition == Condition::Healthy && status.margin < 0 {
            self.bridge.want_seal();
            if timeout_at(ends_at, seals.changed()).await.is_err() {
                status.condition = Condition::Stale;
                status.summary = format!(
                    "The log is stale: no new seal comes. {} of {} nodes are voting, and {} are needed.",
                    status.protocol.voters.len(),
                    status.nodes,
                    status.quorum
                );
            }
        }
        Ok(status)
    }

    async fn checked_snapshot(&self) -> Result<Snapshot, Failure> {
        let mut seals = self.bridge.sealed_round.subscribe();
        let mut snapshot = self.snapshot(Request::Snapshot).await?;
        let Status { phase, seal_age_ms, stall_ms, .. } = snapshot.status;
        if seal_age_ms >= CALL_AFTER_MS {
            self.bridge.want_seal();
        }
        if phase == Phase::Serving && seal_age_ms >= STALE_MS && stall_ms < WAKING_MS {
            let _ = timeout(Duration::from_millis(WAKING_MS - stall_ms), seals.changed()).await;
            snapshot = self.snapshot(Request::Snapshot).await?;
            // The engine counts from the round's start, which came a moment after the call, if at all.
            if snapshot.status.seal_age_ms >= STALE_MS {
                snapshot.status.stall_ms = snapshot.status.stall_ms.max(WAKING_MS);
            }
        }
        Ok(snapshot)
    }

    async fn snapshot(&self, request: impl FnOnce(Viewer) -> Request) -> Result<Snapshot, Failure> {
        let stuck = |_| Failure::unavailable("the protocol's thread does not answer: check the node's disk");
        let snapshot = timeout(STUCK_AFTER, self.bridge.ask(request)).await.map_err(stuck)?;
        Ok(Snapshot::clone(&*snapshot.ok_or_else(Failure::busy)?))
    }

    fn describe(&self, snapshot: Snapshot) -> NodeStatus {
        let params = snapshot.place.standing.roster.params();
        let mut protocol = snapshot.status;
        protocol.equivocating_sensors = self.intake.equivocators_with(&protocol.equivocating_sensors);
        protocol.disk_wait_ms = protocol.disk_wait_ms.max(self.read_wait_ms.load(Relaxed));
        let (condition, mut summary) = snapshot.place.condition(&protocol);
        summary.extend(snapshot.strangers.iter().map(|sentence| format!(" {sentence}")));
        let (health, retention) = (self.log.health(), self.archives.status());
        summary.extend(retention.iter().filter_map(RetentionStatus::alarm).map(|alarm| format!(" {alarm}")));
        let weak_points = WeakPoints::among(&snapshot.frailty.cuts, params.quorum());
        let roster = &snapshot.place.standing.roster;
        let queue = protocol.shared_queue.as_ref().map(|queue| queue_alarm(queue, roster));
        summary.extend(weak_points.alarm().into_iter().chain(queue).map(|alarm| format!(" {alarm}")));
        summary.extend(self.limits.alarm(params.sensors).map(|alarm| format!(" {alarm}")));
        let outdated = (params.protocol == 1).then(|| PROTOCOL_1.to_owned());
        let roster_faults = Vec::from_iter(outdated.into_iter().chain(self.comparison.alarm()));
        summary.extend(self.archives.waits().map(|sentence| format!(" {sentence}")));
        let history_faults = self.archives.faults();
        summary.extend(history_faults.iter().chain(&roster_faults).map(|sentence| format!(" {sentence}")));
        summary.extend(self.access.iter().flat_map(|it| it.troubles()).map(|trouble| format!(" {trouble}")));
        NodeStatus {
            status: api::Status {
                node: snapshot.place.seat(),
                network: params.network,
                serving: protocol.phase == Phase::Serving,
                log_size: protocol.log_size,
                sealed_round: protocol.sealed_round,
                seal_age_ms: protocol.seal_age_ms,
            },
            condition,
            summary,
            roster_faults,
            history_faults,
            name: snapshot
                .place
                .seat()
                .and_then(|id| snapshot.place.standing.roster.nodes()[id.index()].name.clone()),
            valley: self.roster().name().into(),
            version: env!("CARGO_PKG_VERSION").into(),
            epoch: params.epoch,
            nodes: params.nodes,
            quorum: params.quorum(),
            margin: margin(&protocol, &params)
                .min(snapshot.frailty.spare_nodes.map_or(i64::MAX, |it| it as i64)),
            weak_points,
            time_ms: self.clock.wall_ms(),
            uptime_ms: self.clock.now().as_millis() as u64,
            waits: self.intake.waits(),
            protocol,
            counts: snapshot.counts,
            retention,
            disk: DiskCounts {
                written_bytes: health.written_bytes,
                logged_bytes: health.logged_bytes,
                syncs: health.syncs,
                scrubbed_pieces: health.scrubbed_pieces,
                damaged_pieces: health.damaged_pieces,
                mended_pieces: health.mended_pieces,
            },
        }
    }
}
