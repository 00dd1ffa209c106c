//! What a node uses, measured around it: by the shim, the disk and the kernel.

use std::fs;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::check::Usage;

/// Counts since they were last read.
#[derive(Debug, Default)]
pub(super) struct Meter {
    pub(super) sent_bytes: AtomicU64,
    pub(super) sent_packets: AtomicU64,
    pub(super) uplink_dropped_bytes: AtomicU64,
    pub(super) downlink_dropped_bytes: AtomicU64,
    pub(super) disk_bytes: AtomicU64,
    /// These two are never reset: the processor time of sending, and the time in syncs.
    pub(super) sending_us: AtomicU64,
    pub(super) syncing_us: AtomicU64,
}

/// The totals at the last reading of a [`Meter`].
pub(super) struct Mark {
    at: Instant,
    cpu: Duration,
    peak_rss_bytes: u64,
}

impl Mark {
    /// The start of the process.
    pub(super) fn start() -> Self {
        Self { at: Instant::now(), cpu: Duration::ZERO, peak_rss_bytes: 0 }
    }
}

impl Meter {
    /// What the whole process has used since `mark`, which moves to now.
    pub(super) fn read(&self, mark: &mut Mark) -> Usage {
        let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
        let bytes = |key| kibibytes(&status, key).unwrap_or_default() * 1024;
        let cpu = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or(mark.cpu);
        let last = std::mem::replace(mark, Mark { at: Instant::now(), cpu, peak_rss_bytes: bytes("VmHWM:") });
        // A new peak may have come and gone between two readings.
        let has_peaked = mark.peak_rss_bytes > last.peak_rss_bytes;
        Usage {
            up: mark.at - last.at,
            cpu: mark.cpu.saturating_sub(last.cpu),
            sent_bytes: self.sent_bytes.swap(0, Relaxed),
            sent_packets: self.sent_packets.swap(0, Relaxed),
            uplink_dropped_bytes: self.uplink_dropped_bytes.swap(0, Relaxed),
            downlink_dropped_bytes: self.downlink_dropped_bytes.swap(0, Relaxed),
            disk_bytes: self.disk_bytes.swap(0, Relaxed),
            rss_bytes: if has_peaked { mark.peak_rss_bytes } else { bytes("VmRSS:") },
        }
    }
}

fn kibibytes(status: &str, key: &str) -> Option<u64> {
    status.split_once(key)?.1.split_whitespace().next()?.parse().ok()
}
