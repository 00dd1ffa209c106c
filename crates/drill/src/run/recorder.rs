//! The checker on a thread of its own, so that its signature checks delay no client.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use tidewatch_client::SealCache;

use crate::check::Checker;

/// Evidence that may wait for the checker. Whoever has more must wait too.
const BACKLOG_MAX: usize = 1 << 16;

/// How long evidence piles up once the checker has seen all. Each piece bears its own time, so this changes no verdict.
const REST: Duration = Duration::from_millis(5);

type Errand = Box<dyn FnOnce(&mut Option<Checker>) + Send>;

/// A way to the checker, and the clock that its times are on.
#[derive(Clone)]
pub(super) struct Recorder {
    errands: SyncSender<Errand>,
    start: Instant,
}

/// The checker, away from its thread.
#[must_use = "give it back, or keep it"]
pub(super) struct Loan {
    pub(super) checker: Checker,
    back: SyncSender<Checker>,
}

impl Recorder {
    /// `start` is that of the load. The checker follows the changes that `seals` learns of, and checks each itself.
    pub(super) fn spawn(checker: Checker, seals: Arc<SealCache>, start: Instant) -> Self {
        let (errands, queue) = sync_channel::<Errand>(BACKLOG_MAX);
        let (mut checker, mut roster) = (Some(checker), seals.roster());
        thread::spawn(move || {
            while let Ok(first) = queue.recv() {
                for errand in std::iter::once(first).chain(queue.try_iter()) {
                    while let Some(checker) = &mut checker
                        && let Some(Ok(next)) =
                            seals.roster().transition(roster.params().epoch).map(|it| roster.follow(it))
                    {
                        roster = Arc::new(next);
                        checker.follow(&roster, roster.clone());
                    }
                    errand(&mut checker);
                }
                thread::sleep(REST);
            }
        });
        Self { errands, start }
    }

    /// The time since the load's start, or zero before it.
    pub(super) fn now(&self) -> Duration {
        self.start.elapsed()
    }

    pub(super) fn instant(&self, at: Duration) -> Instant {
        self.start + at
    }

    /// Hands in evidence, with the time of this call, however much later it is looked at.
    pub(super) fn tell(&self, evidence: impl FnOnce(&mut Checker, Duration) + Send + 'static) {
        let now = self.now();
        let errand = move |checker: &mut Option<Checker>| {
            if let Some(checker) = checker {
                evidence(checker, now);
            }
        };
        self.errands.send(Box::new(errand)).expect("the checker outlives its recorders");
    }

    /// Waits until all evidence so far has been looked at, so that bulky evidence does not pile up.
    pub(super) async fn caught_up(&self) {
        let (done, ended) = tokio::sync::oneshot::channel::<()>();
        self.tell(|_, _| drop(done));
        ended.await.ok();
    }

    /// Asks a question, once all evidence so far is in.
    pub(super) fn ask<T>(&self, question: impl FnOnce(&Checker) -> T) -> T {
        let loan = self.borrow();
        let answer = question(&loan.checker);
        loan.give_back();
        answer
    }

    /// Takes the checker, once all evidence so far is in. Later evidence waits until it is given back.
    pub(super) fn borrow(&self) -> Loan {
        let ((lend, lent), (back, returned)) = (sync_channel(1), sync_channel(1));
        let errand = move |checker: &mut Option<Checker>| {
            lend.send(checker.take()).ok();
            *checker = returned.recv().ok();
        };
        self.errands.send(Box::new(errand)).ok();
        Loan { checker: lent.recv().ok().flatten().expect("the checker is there until it is kept"), back }
    }
}

impl Loan {
    pub(super) fn give_back(self) {
        self.back.send(self.checker).ok();
    }

    /// Ends the evidence at the moment when the checker was borrowed.
    pub(super) fn keep(self) -> Checker {
        self.checker
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::Valley;

    use super::*;
    use crate::scenario::{Overrides, Scenario};

    #[test]
    fn evidence_that_comes_during_a_loan_counts_only_if_the_checker_is_given_back() {
        let text = "name = 't'\nnodes = 4\nseconds = 1\nload.sensors = 1";
        let scenario = Scenario::parse(text, &Overrides::default()).unwrap();
        let roster = Arc::new(Valley::new([7; 32], 4, 1).unwrap().roster);
        let recorder = Recorder::spawn(
            Checker::new(&scenario, roster.clone(), &[], &[]),
            Arc::new(SealCache::new(roster)),
            Instant::now(),
        );

        let loan = recorder.borrow();
        recorder.tell(|checker, _| checker.failure("in time"));
        loan.give_back();
        let loan = recorder.borrow();
        recorder.tell(|checker, _| checker.failure("too late"));
        assert_eq!(loan.keep().violations(), 1);
    }
}
