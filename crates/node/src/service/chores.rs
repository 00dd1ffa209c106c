//! What the HTTP thread does unasked.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, PoisonError};
use std::thread;
use std::time::{Duration, Instant};
use std::{env, io};

use tidewatch_protocol::PIECE_ENTRIES;
use tokio::sync::mpsc;
use tokio::time::sleep;
use tracing::warn;

use super::Api;
use crate::condition::STALE_MS;
use crate::pressure::Pressure;

/// Ten pieces a second, which outruns a log that grows by four. In bursts, to wake the thread seldom.
const SCRUB_EVERY: Duration = Duration::from_secs(2);
const SCRUB_PIECES: u64 = 20;
const PRESSURE_EVERY: Duration = Duration::from_millis(500);

/// Reads the whole log round and round, so that rot is found and mended while peers still have a copy.
/// It also looks how much room is left.
pub(crate) async fn scrub(api: Arc<Api>) {
    loop {
        sleep(SCRUB_EVERY).await;
        let _turn = api.chores_turn.lock().await;
        let (api, pieces) = (api.clone(), (api.log.size() / PIECE_ENTRIES).min(SCRUB_PIECES));
        let work = move || {
            let free = free_bytes(&api.data);
            *api.free_bytes.lock().unwrap_or_else(PoisonError::into_inner) = free;
            (0..pieces).for_each(|_| api.log.scrub());
        };
        // It fails only when the node is stopping.
        let _ = tokio::task::spawn_blocking(work).await;
    }
}

/// Follows this thread's wait for a core, for the [lag](crate::bridge::Bridge::lag) that gauges are told.
pub(crate) async fn feel_pressure(api: Arc<Api>) {
    let (mut pressure, started) = (Pressure::new(), Instant::now());
    loop {
        pressure.measure(started.elapsed());
        api.bridge.http_pressure.store((pressure.slowdown() * 100.0) as u64, Relaxed);
        sleep(PRESSURE_EVERY).await;
    }
}

/// Times a read that hangs, since only the protocol's own jobs are timed there. It counts looks, so that a pause of the
/// whole node is not taken for the disk's.
pub(crate) async fn watch_reads(api: Arc<Api>) {
    let mut oldest = None;
    loop {
        sleep(SCRUB_EVERY).await;
        // This look finds a stuck turn, so that the first client to come is refused too.
        api.bridge.is_serving();
        let earlier = std::mem::replace(&mut oldest, api.log.oldest_read());
        let (is_same, before_ms) = (oldest.is_some() && oldest == earlier, api.read_wait_ms.load(Relaxed));
        let waited_ms = if is_same { before_ms + SCRUB_EVERY.as_millis() as u64 } else { 0 };
        api.read_wait_ms.store(waited_ms, Relaxed);
        if before_ms < STALE_MS && waited_ms >= STALE_MS {
            warn!(
                "A read of the log has not returned for {} s. Check the disk and the kernel's log.",
                waited_ms / 1000
            );
        }
    }
}

/// Checks the signatures of each [group](super::group) of requests.
pub(crate) async fn check_groups(api: Arc<Api>) {
    api.groups.run().await;
}

/// The room that is left for a folder.
pub(crate) fn free_bytes(folder: &Path) -> Option<u64> {
    rustix::fs::statvfs(folder).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// Tells systemd that the node has started, and then that its protocol still answers. Without systemd
/// it does nothing.
pub(crate) async fn reassure_systemd(api: Arc<Api>) {
    // A notice waits for as long as systemd's queue is full. So it is sent from a thread that neither the API nor
    // the node's stop waits for. That thread must last: see [`crate::heap`].
    let (summaries, mut unsent) = mpsc::channel::<String>(1);
    // If systemd misses a notice it restarts the node, which is the right answer to these failures too.
    let _ = thread::Builder::new().name("systemd".into()).spawn(move || {
        let _ = notify_systemd("READY=1\n");
        while let Some(summary) = unsent.blocking_recv() {
            let _ = notify_systemd(&format!("WATCHDOG=1\nSTATUS={summary}\n"));
        }
    });
    let Some(patience) = sd_notify::watchdog_enabled() else { return };
    loop {
        if let Ok(status) = api.live_status().await {
            let _ = summaries.send(status.summary).await;
        }
        sleep(patience / 4).await;
    }
}

/// `sd_notify::notify` knows only paths. A socket whose name begins with `@` is abstract, as in some containers.
fn notify_systemd(notice: &str) -> io::Result<()> {
    let Some(name) = env::var_os("NOTIFY_SOCKET") else { return Ok(()) };
    let address = match name.as_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name)?,
        None => SocketAddr::from_pathname(name)?,
    };
    UnixDatagram::unbound()?.send_to_addr(notice.as_bytes(), &address).map(drop)
}
