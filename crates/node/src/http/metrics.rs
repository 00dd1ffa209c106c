//! The status, as Prometheus wants it. No label names a sensor or a peer, so a node has the same few
//! dozen series in a valley of any size.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, PoisonError};

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};
use tidewatch_client::api::Problem;

use crate::Condition;
use crate::failure::{Failure, NoQuery};
use crate::service::Api;
use crate::service::recency::Recency;
use crate::service::status::NodeStatus;

pub(super) const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Metrics for Prometheus
#[utoipa::path(get, path = "/metrics", tag = "operate", responses(
    (status = 200, description = "The metrics", body = String, content_type = "application/openmetrics-text"),
    (status = 400, description = "It takes no parameters", body = Problem),
    (status = 503, description = "The node is stuck, or too busy", body = Problem),
))]
pub(super) async fn metrics(
    State(api): State<Arc<Api>>,
    _: NoQuery,
    recency: Recency,
) -> Result<impl IntoResponse, Failure> {
    let status = api.counted_status(recency).await?;
    let mut registry = Registry::default();
    process(&mut registry);
    let ours = registry.sub_registry_with_prefix("tidewatch");
    labelled(ours, &api, &status);
    gauges(ours, &api, &status);
    counters(ours, &api, &status);
    certificate(ours, &api);

    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).map_err(Failure::unavailable)?;
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], text))
}

fn certificate(registry: &mut Registry, api: &Api) {
    let all = api.access.iter().filter_map(|access| Some(access.tls.as_ref()?.get().expiry_s()));
    let help = "The Unix time at which its first TLS certificate expires: 0 if it has none";
    registry.register("certificate_expiry_seconds", help, ConstGauge::new(all.min().unwrap_or(0) as f64));
    let due = api.access.iter().flat_map(|access| access.troubles()).count();
    let help = "Its revocation lists that are missing, have expired or soon will";
    registry.register("revocation_lists_due", help, ConstGauge::new(due as f64));
}

fn labelled(registry: &mut Registry, api: &Api, status: &NodeStatus) {
    let identity = [
        ("node", status.status.node.map_or(String::new(), |id| id.to_string())),
        ("version", status.version.clone()),
    ];
    registry.register("node", "Which node this is", Info::new(identity));

    let conditions = Family::<_, Gauge>::default();
    for condition in Condition::ALL {
        conditions
            .get_or_create(&[("condition", condition.name())])
            .set((condition == status.condition).into());
    }
    registry.register("condition", "1 for the node's condition, and 0 for the others", conditions);

    let rejected = Family::<_, Counter>::default();
    for (reason, &count) in &status.counts.rejected {
        rejected.get_or_create(&[("reason", reason.clone())]).inc_by(count);
    }
    registry.register("rejected_datagrams", "Datagrams dropped", rejected);
    registry.register(
        "submitted_entries",
        "Entries handed in, by the first answer",
        api.intake.submitted.clone(),
    );
    registry.register(
        "wait_seconds",
        "Time from an entry's arrival here to its seal",
        api.intake.wait_seconds.clone(),
    );
}

fn gauges(registry: &mut Registry, api: &Api, status: &NodeStatus) {
    let protocol = &status.protocol;
    let mut gauge = |name, help, value: f64| registry.register(name, help, ConstGauge::new(value));
    gauge("nodes", "Nodes in the roster", status.nodes as f64);
    gauge("quorum_nodes", "Nodes that make a quorum", status.quorum as f64);
    gauge("live_nodes", "Nodes that lately signed or were heard from", protocol.live.len() as f64);
    gauge("margin_nodes", "Voting nodes that could be lost: below 0 without a quorum", status.margin as f64);
    gauge(
        "relayed_nodes",
        "Peers that are reached only through other nodes",
        status.counts.relayed_peers as f64,
    );
    let weak_points = status.weak_points.nodes.len() + status.weak_points.links.len();
    gauge("weak_points", "Nodes and links whose loss alone would cut off the quorum", weak_points as f64);
    let is_throttled = protocol.shared_queue.is_some();
    gauge("throttled", "Whether the node slows the log for a full backhaul or relay", is_throttled.into());
    gauge(
        "shared_queue_seconds",
        "The wait that it has lately measured there, or 0",
        protocol.shared_queue.as_ref().map_or(0.0, |queue| queue.wait_ms as f64 / 1e3),
    );
    gauge("banned_nodes", "Peers caught forging", protocol.banned.len() as f64);
    gauge(
        "equivocating_sensors",
        "Sensors caught signing two payloads",
        protocol.equivocating_sensors.len() as f64,
    );
    gauge("round", "The highest round entered", protocol.round as f64);
    gauge("sealed_round", "The round of the newest seal", protocol.sealed_round as f64);
    gauge("sealed_entries", "The size of the newest seal", protocol.sealed_size as f64);
    gauge("log_entries", "Entries in this node's log", protocol.log_size as f64);
    gauge("log_time_seconds", "The log's time, or 0", protocol.log_time.seconds().unwrap_or(0) as f64);
    gauge(
        "clock_seconds",
        "The time of day that the node votes by, or 0",
        protocol.clock_ms.unwrap_or(0) as f64 / 1e3,
    );
    gauge("waiting_entries", "Entries that wait here", protocol.waiting as f64);
    gauge(
        "seal_age_seconds",
        "Time since the node learned of a newer seal",
        protocol.seal_age_ms as f64 / 1e3,
    );
    gauge("stall_seconds", "How long the node has been waiting for a seal", protocol.stall_ms as f64 / 1e3);
    gauge("round_trip_seconds", "The median round trip to peers", protocol.round_trip_ms / 1e3);
    gauge("shard_yield_ratio", "The share of pushed shards that arrive", protocol.shard_yield);
    gauge("send_rate_bytes_per_second", "The rate at which the node may send", protocol.send_rate);
    gauge("journal_lost", "1 while the node's journal is lost", u8::from(protocol.journal_lost).into());
    gauge("damaged_pieces", "Pieces of the log that wait to be mended", status.disk.damaged_pieces as f64);
    gauge("log_floor_entries", "Entries that it has left to the archives", api.log.floor() as f64);
    let archives = status.retention.as_ref().map_or([0; 3], |it| [it.archives.len(), it.sound(), it.needed]);
    gauge("archives", "Archives that it has looked at", archives[0] as f64);
    gauge("sound_archives", "Those that answer, keep up, and have served its samples", archives[1] as f64);
    gauge("needed_archives", "Those that must be sound for it to drop history, or 0", archives[2] as f64);
    gauge("heap_bytes", "Memory allocated, which `limits.memory_mb` bounds", crate::heap::bytes() as f64);
    gauge("http_connections", "Open connections", api.server.connections.load(Relaxed) as f64);
    gauge("uptime_seconds", "Time since the node's start", status.uptime_ms as f64 / 1e3);
    if let Some(bytes) = *api.free_bytes.lock().unwrap_or_else(PoisonError::into_inner) {
        gauge("disk_free_bytes", "Room left for the data folder", bytes as f64);
    }
}

fn counters(registry: &mut Registry, api: &Api, status: &NodeStatus) {
    let NodeStatus { counts, disk, .. } = status;
    let mut counter = |name, help, value: u64| registry.register(name, help, ConstCounter::new(value));
    counter("steps", "Steps of the protocol", counts.steps);
    counter("sent_datagrams", "Datagrams sent", counts.sent_datagrams);
    counter("sent_bytes", "Bytes of datagrams sent", counts.sent_bytes);
    counter("forwarded_bytes", "Bytes of those that it passed on for other nodes", counts.forwarded_bytes);
    counter("received_datagrams", "Datagrams received", counts.received_datagrams);
    counter("received_bytes", "Bytes of datagrams received", counts.received_bytes);
    counter("written_bytes", "Bytes written to journal and log", disk.written_bytes);
    counter("logged_bytes", "Bytes of entries added to the log", disk.logged_bytes);
    counter("syncs", "Syncs of the disk", disk.syncs);
    counter("scrubbed_pieces", "Pieces of the log read back and checked", disk.scrubbed_pieces);
    counter("mended_pieces", "Damaged pieces fetched again", disk.mended_pieces);
    counter("checked_entries", "Entries' signatures checked", crate::keys::CHECKED_ENTRIES.load(Relaxed));
    counter("submissions", "Requests that handed in entries", api.intake.submissions.get());
    counter("http_bytes", "Bytes to and from HTTP clients", super::socket::CLIENT_BYTES.load(Relaxed));
    counter(
        "http_evicted",
        "Connections closed because the node was short of connections or of memory",
        api.server.evicted.load(Relaxed),
    );
}

/// Under the names that Prometheus's own libraries use.
fn process(registry: &mut Registry) {
    let cpu = clock_gettime(ClockId::ProcessCPUTime);
    let seconds = cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9;
    registry.register("process_cpu_seconds", "CPU time, user and system", ConstCounter::new(seconds));

    let statm = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    if let Some(Ok(pages)) = statm.split(' ').nth(1).map(str::parse::<f64>) {
        let bytes = pages * rustix::param::page_size() as f64;
        registry.register("process_resident_memory_bytes", "Resident memory", ConstGauge::new(bytes));
    }
}
