//! The threads that check large batches of signatures, beside the protocol's.
//!
//! They start with the first such batch, which a valley of ordinary load never has, and all nodes of a process share them.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, LazyLock, Mutex, OnceLock, Weak};
use std::thread;

use tidewatch_proof::Entry;
use tidewatch_protocol::Verdict;

/// A smaller batch than this is over in 2 ms, and is not worth handing to a thread.
pub(crate) const BATCH_ENTRIES_MIN: usize = 512;
/// A batch is not cut into smaller parts than this, since they cost more for each entry.
const PART_ENTRIES_MIN: usize = 1024;
/// So many check more than the protocol's thread can order.
pub(crate) const THREADS_MAX: usize = 8;

static CHECKERS: LazyLock<Checkers> = LazyLock::new(Checkers::start);

struct Checkers {
    /// It holds only one group of requests, and vertices and offers that the engine holds too, which bounds it.
    /// Parts of any others are skipped.
    parts: Sender<(Arc<Job>, Range<usize>)>,
    threads: usize,
}

type Check = Box<dyn Fn(&[Entry]) -> bool + Send + Sync>;
type Ring = Box<dyn Fn() + Send + Sync>;

struct Job {
    entries: Vec<Entry>,
    check: Check,
    /// The entries whose parts have not ended, and whether one that has was not found true.
    unchecked: AtomicUsize,
    has_failed: AtomicBool,
    verdict: Weak<OnceLock<bool>>,
    ring: Ring,
}

/// Has `check` judge the entries on up to so many threads, and rings once the verdict is in.
pub(crate) fn begin(entries: Vec<Entry>, threads: usize, check: Check, ring: Ring) -> Verdict {
    let (verdict, count) = (Verdict::default(), entries.len());
    let (unchecked, has_failed) = (count.into(), false.into());
    let job =
        Arc::new(Job { entries, check, unchecked, has_failed, verdict: Arc::downgrade(&verdict), ring });
    let parts = (count / PART_ENTRIES_MIN).min(threads).min(CHECKERS.threads).max(1);
    for part in (0..parts).map(|at| at * count / parts..(at + 1) * count / parts) {
        if CHECKERS.parts.send((job.clone(), part.clone())).is_err() {
            job.run(part);
        }
    }
    verdict
}

impl Checkers {
    /// With one core, or if the system refuses every thread, there are none, and the caller does the work.
    fn start() -> Self {
        let (parts, queue) = channel::<(Arc<Job>, _)>();
        let queue = Arc::new(Mutex::new(queue));
        let spawn = |_: &usize| {
            let queue = queue.clone();
            let parts = std::iter::from_fn(move || queue.lock().ok()?.recv().ok());
            let work = || parts.for_each(|(job, part)| job.run(part));
            thread::Builder::new().name("checker".into()).spawn(work).is_ok()
        };
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let wanted = if cores > 1 { cores.min(THREADS_MAX) } else { 0 };
        Self { parts, threads: (0..wanted).filter(spawn).count() }
    }
}

impl Job {
    fn run(&self, part: Range<usize>) {
        let Some(verdict) = self.verdict.upgrade() else { return };
        let entries = &self.entries[part];
        if self.has_failed.load(SeqCst) || !(self.check)(entries) {
            self.has_failed.store(true, SeqCst);
        }
        if self.unchecked.fetch_sub(entries.len(), SeqCst) == entries.len() {
            verdict.get_or_init(|| !self.has_failed.load(SeqCst));
            (self.ring)();
        }
    }
}

#[cfg(test)]
mod tests {
    use rustix::event::{PollFd, PollFlags, poll};
    use tidewatch_proof::{Gap, Payload, SensorId};

    use super::*;
    use crate::bell::Bell;

    /// The verdict on so many entries when one number is false, and how many were looked at.
    fn judge(count: u64, forged: u64) -> (bool, usize) {
        let gap = |to| Entry::new(&Payload::Gap(Gap { sensor: SensorId(0), from: to, to }), [0; 64]).unwrap();
        let (bell, seen) = (Arc::new(Bell::new().unwrap()), Arc::new(AtomicUsize::new(0)));
        let counter = seen.clone();
        let check = move |entries: &[Entry]| {
            counter.fetch_add(entries.len(), SeqCst);
            entries.iter().all(|entry| entry.number() != forged)
        };
        let (entries, rung) = ((1..=count).map(gap).collect(), bell.clone());
        let verdict = begin(entries, THREADS_MAX, Box::new(check), Box::new(move || rung.ring()));
        poll(&mut [PollFd::new(&*bell, PollFlags::IN)], None).unwrap();
        (*verdict.get().expect("the bell rang before the verdict"), seen.load(SeqCst))
    }

    #[test]
    fn each_entry_is_checked_once_and_a_forgery_in_any_part_fails_the_whole() {
        for count in [1, 512, 2047, 2049, 4099] {
            assert_eq!(judge(count, 0), (true, count as usize));
            for forged in [1, count.div_ceil(2), count / 2 + 1, count] {
                assert!(!judge(count, forged).0, "number {forged} of {count}");
            }
        }
    }
}
