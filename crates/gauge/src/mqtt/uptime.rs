//! A broker that has crashed while the gauge was away, and lost what it had queued since its last save.
//!
//! Its session is then just that of one which was sent nothing. Only a broker that has run all the while is known to have
//! kept everything, and Mosquitto says how long it has run.

pub(super) const TOPIC: &str = "$SYS/broker/uptime";
/// It says so in whole seconds, and about every 11 s.
const STALE_MS: u64 = 12_000;

/// Whether a restart since the gauge `left` could show by now.
pub(super) fn can_tell(left_ms: u64, now_ms: u64) -> bool {
    now_ms.saturating_sub(left_ms) > STALE_MS
}

/// Whether a message such as `3600 seconds` reaches back to when the gauge `left`.
pub(super) fn covers(payload: &[u8], left_ms: u64, now_ms: u64) -> bool {
    let seconds =
        str::from_utf8(payload).ok().and_then(|text| text.strip_suffix(" seconds")?.parse::<u32>().ok());
    seconds.is_some_and(|seconds| !can_tell(left_ms + u64::from(seconds) * 1_000, now_ms))
}
