//! Submissions to one node share requests.
//!
//! Only a few requests to a node are unanswered at a time, and one of each sensor. What comes meanwhile waits, and leaves
//! together. So the busier a node is, the fewer and larger the requests that it gets, and a gateway's gauges cost it
//! little. A repeat of what is still unanswered is not sent at all, since TCP loses nothing.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt, stream};
use tidewatch_net::silence::PATIENCE_MIN;
use tidewatch_proof::{Entry, NodeId, SensorId};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep_until, timeout};

use super::spacing::Spacing;
use super::{Http, lock};
use crate::api::{BATCH_ENTRIES_MAX, Outcome, Submitted};
use crate::{Answers, Request};

/// The requests to one node that may be unanswered. More would only wait at the node, and fewer for the round trip.
const UNANSWERED_MAX: usize = 4;

/// What submissions must have in common to share a request: the node, the wait, and whether they are copies.
type Kind = (NodeId, Duration, bool);

/// The submissions that have not left yet.
#[derive(Default)]
pub(super) struct Batches {
    queues: Mutex<HashMap<Kind, Queue>>,
    /// For each node, and for its copies.
    spacings: Mutex<HashMap<(NodeId, bool), Spacing>>,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<(Request, UnboundedSender<Submitted>)>,
    /// The tasks that have an unanswered request or are about to make one, and the sensors of those requests.
    senders: usize,
    unanswered: HashSet<SensorId>,
    is_about_to_send: bool,
}

/// One request, and where each submission's entries are in it.
#[derive(Default)]
struct Batch {
    entries: Vec<Entry>,
    age: Option<Duration>,
    parts: Vec<Part>,
    /// Where each sensor's first part begins.
    starts: HashMap<SensorId, usize>,
}

struct Part {
    places: Range<usize>,
    lines: UnboundedSender<Submitted>,
    /// Its outcomes as it last heard them, unless it has heard nothing.
    heard: Option<Vec<Outcome>>,
}

impl Http {
    pub(super) fn submit_in_batch(&self, request: Request) -> Answers {
        let http = self.clone();
        let enqueue = async move {
            let (kind, (lines, mut answers)) =
                ((request.to, request.wait, request.age.is_some()), unbounded_channel());
            if !request.entries.is_empty() {
                http.with_queue(kind, |queue| queue.waiting.push_back((request, lines)));
            }
            stream::poll_fn(move |context| answers.poll_recv(context))
        };
        enqueue.flatten_stream().boxed()
    }

    /// Changes a queue, and then starts a request if there is work and room for one.
    fn with_queue<T>(&self, kind: Kind, change: impl FnOnce(&mut Queue) -> T) -> T {
        let mut queues = lock(&self.batches.queues);
        let queue = queues.entry(kind).or_default();
        let result = change(queue);
        let is_ready = |(request, _): &(Request, _)| !queue.unanswered.contains(&request.entries[0].sensor());
        if !queue.is_about_to_send
            && queue.senders < UNANSWERED_MAX
            && queue.waiting.iter().rev().any(is_ready)
        {
            (queue.is_about_to_send, queue.senders) = (true, queue.senders + 1);
            drop(queues);
            tokio::spawn(self.clone().send_batch(Sender { http: self.clone(), kind, sensors: None }));
        } else if queue.senders == 0 {
            queues.remove(&kind);
        }
        result
    }

    fn with_spacing<T>(&self, (to, _, are_copies): Kind, change: impl FnOnce(&mut Spacing) -> T) -> T {
        change(lock(&self.batches.spacings).entry((to, are_copies)).or_default())
    }

    async fn send_batch(self, mut sender: Sender) {
        let kind @ (to, wait, _) = sender.kind;
        let gathering = self.with_spacing(kind, |spacing| spacing.next_at);
        if let Some(until) = gathering.filter(|&until| until > Instant::now()) {
            sleep_until(until).await;
        }
        let mut batch = self.with_queue(kind, Queue::take_batch);
        sender.sensors = Some(batch.starts.clone());
        if batch.entries.is_empty() {
            return;
        }
        let (sent_at, first) = (Instant::now(), batch.entries[0].sensor());
        self.with_spacing(kind, |spacing| {
            spacing.sent(first, batch.starts.len(), batch.entries.len(), sent_at)
        });
        let mut lines = self.post_entries(to, batch.entries.clone(), wait, batch.age);
        // After so long a silence, the next request takes a new connection.
        let first = timeout(PATIENCE_MIN, lines.next()).await;
        if let Ok(Some(_)) = first {
            self.with_spacing(kind, |spacing| spacing.answered(sent_at.elapsed()));
        }
        if first.is_ok() {
            self.with_queue(kind, |queue| {
                queue.waiting.retain(|(request, lines)| !batch.adopt(request, lines))
            });
        }
        drop(sender);
        let mut lines = match first {
            Ok(None) => return,
            Ok(first) => stream::iter(first).chain(lines),
            Err(_) => stream::iter(None).chain(lines),
        };
        while let Some(line) = tokio::select! { line = lines.next() => line, () = batch.deserted() => None } {
            batch.deal(line);
        }
    }
}

/// A place among a queue's unanswered requests. It is given back even if its task is dropped.
struct Sender {
    http: Http,
    kind: Kind,
    sensors: Option<HashMap<SensorId, usize>>,
}

impl Drop for Sender {
    fn drop(&mut self) {
        let Some(sensors) = &self.sensors else {
            // Its runtime has ended before it could send anything.
            return lock(&self.http.batches.queues)
                .entry(self.kind)
                .and_modify(Queue::abandon)
                .or_default()
                .waiting
                .clear();
        };
        self.http.with_queue(self.kind, |queue| {
            queue.senders -= 1;
            queue.unanswered.retain(|sensor| !sensors.contains_key(sensor));
        });
    }
}

impl Queue {
    fn abandon(&mut self) {
        (self.is_about_to_send, self.senders) = (false, self.senders - 1);
    }

    fn take_batch(&mut self) -> Batch {
        let (mut batch, mut passed) = (Batch::default(), Vec::new());
        let fits = |batch: &Batch, request: &Request| {
            batch.entries.is_empty() || batch.entries.len() + request.entries.len() <= BATCH_ENTRIES_MAX
        };
        while let Some((request, lines)) = self.waiting.pop_front_if(|(request, _)| fits(&batch, request)) {
            if lines.is_closed() || batch.adopt(&request, &lines) {
                continue;
            } else if self.unanswered.contains(&request.entries[0].sensor()) {
                passed.push((request, lines));
            } else {
                batch.add(request, lines);
            }
        }
        passed.into_iter().rev().for_each(|waiting| self.waiting.push_front(waiting));
        self.unanswered.extend(batch.starts.keys());
        self.is_about_to_send = false;
        batch
    }
}

impl Batch {
    fn add(&mut self, request: Request, lines: UnboundedSender<Submitted>) {
        let start = self.entries.len();
        self.starts.entry(request.entries[0].sensor()).or_insert(start);
        // The oldest decides, since to hold a copy too long does more harm than to check one too soon.
        self.age = self.age.max(request.age);
        self.entries.extend(request.entries);
        self.parts.push(Part { places: start..self.entries.len(), lines, heard: None });
    }

    /// Lets a submission share the answers for entries that the request has already. Returns whether it has them.
    fn adopt(&mut self, request: &Request, lines: &UnboundedSender<Submitted>) -> bool {
        let (count, Some(&from)) = (request.entries.len(), self.starts.get(&request.entries[0].sensor()))
        else {
            return false;
        };
        let found = self.entries[from..].windows(count).position(|run| run == request.entries);
        let part =
            |at: usize| Part { places: from + at..from + at + count, lines: lines.clone(), heard: None };
        self.parts.extend(found.map(part));
        found.is_some()
    }

    /// Gives each submission its part of a line, if that is news to it, and ends its answer once nothing more can come.
    fn deal(&mut self, line: Submitted) {
        let Submitted { outcomes, seal, retry_after_ms, lag_ms, share } = line;
        if outcomes.len() != self.entries.len() {
            // Each sees that it is false.
            return self
                .parts
                .drain(..)
                .for_each(|part| _ = part.lines.send(Submitted::new(Vec::new(), None)));
        }
        self.parts.retain_mut(|part| {
            let outcomes = &outcomes[part.places.clone()];
            if lag_ms.is_none() && part.heard.as_deref() == Some(outcomes) {
                return true;
            }
            let heard = Vec::from_iter(
                outcomes.iter().map(|it| if it.has_proof() { Outcome::Told } else { it.clone() }),
            );
            let seal = seal.as_ref().filter(|_| outcomes.iter().any(Outcome::has_proof)).cloned();
            let line = Submitted { outcomes: outcomes.into(), seal, retry_after_ms, lag_ms, share };
            part.lines.send(line).is_ok() && part.heard.insert(heard).iter().any(|it| *it != Outcome::Told)
        });
    }

    /// Ends when submissions wait, and all have been given up. An answer that is complete ends by itself, which is cheaper.
    async fn deserted(&self) {
        if self.parts.is_empty() {
            tokio::time::sleep(PATIENCE_MIN).await;
        }
        for part in &self.parts {
            part.lines.closed().await;
        }
    }
}
