//! Whether the outputs keep up with what the follower reads.

use std::time::Duration;

use tokio::time::Instant;

#[derive(Default)]
pub(super) struct Progress {
    /// How far the follower had read at some moment, until the outputs get there.
    target: Option<(u64, Instant)>,
    /// All that had been read before this moment has gone out.
    complete: Option<Instant>,
}

impl Progress {
    /// Whether all that was read `allowed` ago has gone out. There is no answer until what was read at the
    /// first call is out, or overdue.
    pub(super) fn keeps_up(
        &mut self,
        read: u64,
        gone_out: u64,
        allowed: Duration,
        now: Instant,
    ) -> Option<bool> {
        let was_level = self.target.is_none() && self.complete.is_some();
        if let Some((_, at)) = self.target.take_if(|(target, _)| gone_out >= *target) {
            self.complete = self.complete.max(Some(at));
        }
        if was_level || gone_out >= read {
            self.complete = Some(now);
        }
        if gone_out < read {
            self.target.get_or_insert((read, now));
        }
        let is_recent = |at: Instant| now - at < allowed;
        match self.complete {
            Some(at) => Some(is_recent(at)),
            None => self.target.filter(|(_, at)| !is_recent(*at)).map(|_| false),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outputs_are_late_from_when_they_fall_behind_until_they_are_nearly_level() {
        let (mut progress, start) = (Progress::default(), Instant::now());
        let mut at = |seconds, read, gone_out| {
            progress.keeps_up(read, gone_out, Duration::from_secs(3), start + Duration::from_secs(seconds))
        };
        assert_eq!([at(0, 10, 0), at(3, 10, 9), at(4, 10, 10)], [None, Some(false), Some(true)]);
        assert_eq!([at(60, 20, 10), at(62, 30, 15), at(63, 40, 15)], [Some(true), Some(true), Some(false)]);
        assert_eq!([at(70, 90, 20), at(71, 99, 90)], [Some(false), Some(true)]);
    }
}
