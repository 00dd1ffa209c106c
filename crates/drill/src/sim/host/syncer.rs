//! The threads that wait for a node's disk, in simulated time.
//!
//! A job's writes reach the disk when they are made, and each of its syncs takes effect only when its time is
//! up. So a power cut in between finds them unsynced.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tidewatch_store::Job;

/// How long syncs take.
pub(super) struct SyncTime {
    pub(super) healthy: Duration,
    /// What a slow disk adds to each sync that begins before `slow_until`.
    pub(super) delay: Duration,
    pub(super) slow_until: Duration,
    pub(super) rng: ChaCha8Rng,
}

/// One thread's jobs.
pub(super) struct Syncer {
    queue: Receiver<Job>,
    /// The job that waits for a sync, and when that ends.
    waiting: Option<(Job, Duration)>,
}

impl SyncTime {
    /// When a sync ends that begins at `start`.
    pub(super) fn end(&mut self, start: Duration) -> Duration {
        let delay = if start < self.slow_until { self.delay } else { Duration::ZERO };
        start + self.healthy.mul_f64(self.rng.random_range(0.5..1.5)) + delay
    }
}

impl Syncer {
    /// A thread, and the store's way to it.
    pub(super) fn new() -> (Self, Sender<Job>) {
        let (runner, queue) = channel();
        (Self { queue, waiting: None }, runner)
    }

    pub(super) fn deadline(&self) -> Duration {
        self.waiting.as_ref().map_or(Duration::MAX, |&(_, end)| end)
    }

    /// Begins the job that the store has handed over, if any. Returns whether it has ended already.
    pub(super) fn begin(&mut self, now: Duration, time: &mut SyncTime) -> bool {
        self.queue.try_recv().is_ok_and(|job| self.wait(job.write(), now, time))
    }

    /// Ends the sync whose time is up, if any. Returns whether that has ended its job.
    pub(super) fn advance(&mut self, now: Duration, time: &mut SyncTime) -> bool {
        self.waiting.take_if(|(_, end)| *end <= now).is_some_and(|(job, _)| self.wait(job.sync(), now, time))
    }

    /// Lets the sync that a pause has spanned end no sooner than the pause.
    pub(super) fn resume(&mut self, now: Duration) {
        self.waiting.iter_mut().for_each(|(_, end)| *end = now.max(*end));
    }

    fn wait(&mut self, rest: Option<Job>, now: Duration, time: &mut SyncTime) -> bool {
        self.waiting = rest.map(|job| (job, time.end(now)));
        self.waiting.is_none()
    }
}
