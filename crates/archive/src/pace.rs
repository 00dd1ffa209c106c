//! How often an archive is read again to find rot. A folder is read as fast as is of use, and a bucket as slowly.

use std::time::Duration;

/// At most one whole segment is read in this time, which is twice as fast as the full valley writes them.
pub(crate) const SEGMENT_PAUSE_MIN: Duration = Duration::from_secs(60);
/// A bucket's whole segments are each read once in this time at most.
const BUCKET_PASS: Duration = Duration::from_secs(30 * 86_400);
/// One of its recent segments and one of its rosters are read this often, and so is damage that has lasted as long.
pub(crate) const BUCKET_PAUSE: Duration = Duration::from_secs(3600);

/// The time between the reads of two whole segments, among so many.
pub(crate) fn segment_pause(is_metered: bool, segments: u64) -> Duration {
    if is_metered {
        BUCKET_PASS.div_f64(segments.max(1) as f64).max(SEGMENT_PAUSE_MIN)
    } else {
        SEGMENT_PAUSE_MIN
    }
}

/// The time between two reads of damage that has lasted so long.
pub(crate) fn damage_pause(is_metered: bool, lasted: Duration) -> Duration {
    if is_metered { lasted.min(BUCKET_PAUSE) } else { Duration::ZERO }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_is_read_once_a_month_and_never_faster_than_a_folder() {
        let pauses = [1, 30, 1_000_000].map(|segments| segment_pause(true, segments).as_secs());
        assert_eq!(pauses, [30 * 86_400, 86_400, 60]);
        assert_eq!(segment_pause(false, 1).as_secs(), 60);
    }
}
