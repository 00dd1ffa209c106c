//! The checker on a thread of its own, so that its signature checks delay no client.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

use crate::check::Checker;

/// Evidence that may wait for the checker. Whoever has more must wait too.
const BACKLOG_MAX: usize = 1 << 16;

type Errand = Box<dyn FnOnce(&mut Option<Checker>) + Send>;

/// A way to the checker, and the clock that its times are on.
#[derive(Clone)]
pub(super) struct Witness {
    errands: SyncSender<Errand>,
    start: Instant,
}

impl Witness {
    /// `start` is that of the load.
    pub(super) fn spawn(checker: Checker, start: Instant) -> Self {
        let (errands, queue) = sync_channel::<Errand>(BACKLOG_MAX);
        let mut checker = Some(checker);
        thread::spawn(move || queue.into_iter().for_each(|errand| errand(&mut checker)));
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
        self.errands.send(Box::new(errand)).expect("the checker outlives its witnesses");
    }

    /// Waits until all evidence so far has been looked at, so that bulky evidence does not pile up.
    pub(super) async fn caught_up(&self) {
        let (done, ended) = tokio::sync::oneshot::channel::<()>();
        self.tell(|_, _| drop(done));
        ended.await.ok();
    }

    /// Asks a question, once all evidence so far is in.
    pub(super) fn ask<T: Send + 'static>(&self, question: impl FnOnce(&Checker) -> T + Send + 'static) -> T {
        self.call(|checker| checker.as_ref().map(question))
    }

    /// Takes the checker back. Later evidence is ignored.
    pub(super) fn finish(self) -> Checker {
        self.call(Option::take)
    }

    fn call<T: Send + 'static>(
        &self,
        errand: impl FnOnce(&mut Option<Checker>) -> Option<T> + Send + 'static,
    ) -> T {
        let (reply, answer) = sync_channel(1);
        self.errands.send(Box::new(move |checker| drop(reply.send(errand(checker))))).ok();
        answer.recv().ok().flatten().expect("the checker is there until it is taken")
    }
}
