//! A task that runs one sensor's [`Submitter`] on a real clock and a [`Transport`].

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::stream::{self, AbortHandle, BoxStream, SelectAll};
use futures_util::{FutureExt, StreamExt};
use tidewatch_proof::{Entry, NodeId, Receipt};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use crate::api::Submitted;
use crate::{Action, Full, Refused, Request, RequestId, Submitter, Trouble, UNSAVED_MAX, Verifier};

/// Answers taken before the timers get their turn, so that a node cannot stop those by talking.
const ANSWERS_AT_ONCE_MAX: usize = 64;

/// A node's answers to one request. The stream ends when no more can come, and dropping it cancels the request.
pub type Answers = BoxStream<'static, Submitted>;

/// A way to reach nodes: [`Http`](crate::Http), or something wrapped around it.
pub trait Transport: Send + Sync {
    /// Sends a request once the stream is first polled.
    fn submit(&self, request: Request) -> Answers;

    /// Why a node's requests fail, if more is known than that it cannot be reached.
    fn explain(&self, _node: NodeId) -> Option<Trouble> {
        None
    }
}

/// Gets one sensor's entries saved. It keeps trying while any clone of it, or any [`Pending`], is held.
#[derive(Clone)]
pub struct Client {
    inbox: mpsc::Sender<(Entry, Reply)>,
    state: watch::Receiver<State>,
}

/// How a client is getting on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct State {
    /// The node that it relies on.
    pub node: NodeId,
    /// Entries that have no receipt yet.
    pub unsaved: usize,
    /// What last held it up, unless an entry has been saved since.
    pub trouble: Option<Trouble>,
}

/// An entry's verified receipt, some time from now. Dropping this does not withdraw the entry.
pub struct Pending {
    result: oneshot::Receiver<Result<Receipt, Refused>>,
    _running: Client,
}

type Reply = oneshot::Sender<Result<Receipt, Refused>>;

impl Client {
    /// Starts the client's task on the current Tokio runtime.
    pub fn spawn(submitter: Submitter, transport: Arc<dyn Transport>, verifier: Arc<dyn Verifier>) -> Self {
        let (client, task) = Self::with_task(submitter, transport, verifier);
        tokio::spawn(task);
        client
    }

    /// A client and its task, for a caller that chooses where the task runs.
    pub fn with_task(
        submitter: Submitter,
        transport: Arc<dyn Transport>,
        verifier: Arc<dyn Verifier>,
    ) -> (Self, impl Future<Output = ()> + Send) {
        let (inbox, entries) = mpsc::channel(UNSAVED_MAX);
        let (shown, state) = watch::channel(State::of(&submitter, &*transport));
        let task = Task {
            submitter,
            transport,
            verifier,
            answers: SelectAll::new(),
            open: HashMap::new(),
            replies: HashMap::new(),
        };
        (Self { inbox, state }, task.run(entries, shown))
    }

    /// Hands in the sensor's next entry now, whether or not the result is ever awaited.
    pub fn submit(&self, entry: Entry) -> Pending {
        let (reply, result) = oneshot::channel();
        if let Err(mpsc::error::TrySendError::Full((_, reply))) = self.inbox.try_send((entry, reply)) {
            reply.send(Err(Full.into())).ok();
        }
        Pending { result, _running: self.clone() }
    }

    /// How the client is getting on.
    pub fn state(&self) -> State {
        *self.state.borrow()
    }
}

impl Future for Pending {
    type Output = Result<Receipt, Refused>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.result.poll_unpin(context).map(|result| result.unwrap_or(Err(Refused::Stopped)))
    }
}

impl State {
    fn of(submitter: &Submitter, transport: &dyn Transport) -> Self {
        let trouble = submitter.trouble().map(|trouble| match trouble {
            Trouble::Unreachable(node) => transport.explain(node).unwrap_or(trouble),
            other => other,
        });
        Self { node: submitter.node(), unsaved: submitter.unsaved(), trouble }
    }
}

struct Task {
    submitter: Submitter,
    transport: Arc<dyn Transport>,
    verifier: Arc<dyn Verifier>,
    /// The answers to all open requests, with `None` for the end of each.
    answers: SelectAll<BoxStream<'static, (RequestId, Option<Submitted>)>>,
    open: HashMap<RequestId, AbortHandle>,
    /// Who waits for each entry, by its bytes. The same entry may have been handed in twice.
    replies: HashMap<Vec<u8>, Vec<Reply>>,
}

impl Task {
    async fn run(mut self, mut entries: mpsc::Receiver<(Entry, Reply)>, shown: watch::Sender<State>) {
        let start = Instant::now();
        let mut arrived = Vec::new();
        loop {
            if let Some(params) = self.verifier.params() {
                self.submitter.set_params(&params);
            }
            while let Some(action) = self.submitter.poll(start.elapsed()) {
                self.act(action);
            }
            shown.send_replace(State::of(&self.submitter, &*self.transport));
            let deadline = self.submitter.deadline();
            tokio::select! {
                biased;
                count = entries.recv_many(&mut arrived, UNSAVED_MAX) => match count {
                    0 => return,
                    _ => arrived.drain(..).for_each(|(entry, reply)| self.take(entry, reply)),
                },
                Some((id, answer)) = self.answers.next() => self.hear(start.elapsed(), id, answer),
                () = sleep_until(start + deadline.unwrap_or_default()), if deadline.is_some() => {}
            }
            // Answers come before timers: on a busy machine, one that is waiting here was not lost.
            for _ in 0..ANSWERS_AT_ONCE_MAX {
                let Some(Some((id, answer))) = self.answers.next().now_or_never() else { break };
                self.hear(start.elapsed(), id, answer);
            }
        }
    }

    fn hear(&mut self, now: Duration, id: RequestId, answer: Option<Submitted>) {
        match answer {
            Some(answer) => self.submitter.answered(now, id, answer, &*self.verifier),
            None => {
                self.open.remove(&id);
                self.submitter.ended(now, id);
            }
        }
    }

    fn take(&mut self, entry: Entry, reply: Reply) {
        match self.submitter.push(entry.clone()) {
            Ok(()) => self.replies.entry(entry.bytes().to_vec()).or_default().push(reply),
            Err(full) => drop(reply.send(Err(full.into()))),
        }
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Send(request) => {
                let id = request.id;
                let answers = self.transport.submit(request).map(Some).chain(stream::iter([None]));
                let (answers, handle) = stream::abortable(answers.map(move |answer| (id, answer)));
                self.answers.push(answers.boxed());
                self.open.insert(id, handle);
            }
            Action::Cancel(id) => self.open.remove(&id).iter().for_each(AbortHandle::abort),
            Action::Settled { entry, result } => {
                for reply in self.replies.remove(entry.bytes()).unwrap_or_default() {
                    reply.send(result.clone()).ok();
                }
            }
        }
    }
}
