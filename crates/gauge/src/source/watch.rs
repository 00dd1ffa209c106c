//! How long a stream's bytes may have waited for the gauge. It does no I/O.
//!
//! Bytes that one look counts came after the look before it. That bounds their wait, however far the gauge is behind.

use crate::arrival::is_too_long;

/// How long a writer that has waited for room may take to write what it had in hand.
const WRITER_PATIENCE_MS: u64 = 2_000;

#[derive(Debug, Clone, Copy)]
pub(super) struct Watch {
    /// The next byte came after this time.
    since_ms: u64,
    /// So many bytes are left of those that were counted at this time. Any others came later.
    counted: Option<(usize, u64)>,
    /// Until this time, what comes may have waited in its writer.
    held_until_ms: u64,
}

impl Watch {
    pub(super) fn since(since_ms: u64) -> Self {
        Self { since_ms, counted: None, held_until_ms: 0 }
    }

    pub(super) fn since_ms(self) -> u64 {
        self.since_ms
    }

    /// The stream holds so many bytes now. If it `is_full`, its writer may be waiting.
    pub(super) fn look(&mut self, now_ms: u64, bytes: usize, is_full: bool) {
        if is_full && is_too_long(self.since_ms, now_ms) {
            self.held_until_ms = now_ms + WRITER_PATIENCE_MS;
        }
        self.held_until_ms = self.held_until_ms.min(now_ms + WRITER_PATIENCE_MS);
        match self.counted {
            _ if bytes == 0 => self.settle(now_ms),
            Some(_) => {}
            None => self.counted = Some((bytes, now_ms)),
        }
    }

    /// How many of the next bytes may have waited too long.
    pub(super) fn late_bytes(self, now_ms: u64) -> Option<usize> {
        self.counted.filter(|_| is_too_long(self.since_ms, now_ms)).map(|(bytes, _)| bytes)
    }

    pub(super) fn note_read(&mut self, length: usize) {
        match &mut self.counted {
            Some((bytes, _)) if *bytes > length => *bytes -= length,
            &mut Some((_, looked_ms)) => self.settle(looked_ms),
            None => {}
        }
    }

    /// All that had come by this time is read.
    fn settle(&mut self, time_ms: u64) {
        self.counted = None;
        if time_ms >= self.held_until_ms {
            self.since_ms = time_ms;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn no_byte_that_has_waited_over_10_s_is_live_and_a_gauge_that_keeps_up_finds_none_late() {
        for seed in 0..400 {
            let (mut random, pauses) = (StdRng::seed_from_u64(seed), seed % 2 == 0);
            let (mut watch, mut pipe, mut now_ms) = (Watch::since(0), VecDeque::new(), 0);
            for _ in 0..200 {
                for _ in 0..random.random_range(1..if pauses { 9 } else { 3 }) {
                    now_ms += random.random_range(0..2_500);
                    pipe.extend(std::iter::repeat_n(now_ms, random.random_range(0..3)));
                }
                watch.look(now_ms, pipe.len(), false);
                let late = watch.late_bytes(now_ms);
                let length = if pauses { random.random_range(0..12) } else { usize::MAX };
                let read = Vec::from_iter(pipe.drain(..length.min(late.unwrap_or(pipe.len()))));
                watch.note_read(read.len());
                assert!(
                    late.is_some() || read.iter().all(|came_ms| now_ms - came_ms <= 10_000),
                    "seed {seed}"
                );
                assert!(pauses || late.is_none(), "seed {seed}");
            }
        }
    }

    #[test]
    fn what_a_writer_has_held_back_for_a_full_pipe_is_late_too() {
        let mut watch = Watch::since(0);
        for (now_ms, is_full, is_late) in
            [(60_000, true, true), (60_010, false, true), (62_000, false, true), (62_010, false, false)]
        {
            watch.look(now_ms, 9, is_full);
            assert_eq!(watch.late_bytes(now_ms).is_some(), is_late, "at {now_ms}");
            watch.note_read(9);
        }
    }
}
