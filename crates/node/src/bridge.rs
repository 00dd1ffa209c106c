//! All that passes between the protocol's thread and the HTTP thread.
//!
//! Requests go one way through a bounded queue. News goes the other way through channels that wake the
//! HTTP thread only if someone there is waiting for it. The log itself is read from the store.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, PoisonError};

use rustix::event::{EventfdFlags, eventfd};
use tidewatch_proof::{Entry, Head, Round};
use tidewatch_protocol::{Refusal, Status};
use tokio::sync::{oneshot, watch};

use crate::driver::Counts;

/// Requests beyond this are turned away. It also bounds the time that clients can take from one step.
const REQUESTS_MAX: usize = 1024;

/// Stops a running node, from any thread.
#[derive(Clone)]
pub struct Stop(pub(crate) Arc<Bridge>);

impl Stop {
    /// Makes [`Node::run`](crate::Node::run) return, now or as soon as it is called.
    pub fn stop(&self) {
        self.0.stop();
    }
}

/// Work for the protocol's thread.
pub(crate) enum Request {
    /// Hand these to the engine, and give its answer to each.
    Submit(Vec<Entry>, oneshot::Sender<Vec<Result<(), Refusal>>>),
    Snapshot(oneshot::Sender<Arc<Snapshot>>),
}

/// What only the protocol's thread knows.
pub(crate) struct Snapshot {
    pub(crate) status: Status,
    pub(crate) counts: Counts,
}

pub(crate) struct Bridge {
    requests: Mutex<Vec<Request>>,
    /// Readable when the protocol's thread should look at the requests.
    bell: OwnedFd,
    serving: AtomicBool,
    pub(crate) stopped: watch::Sender<bool>,
    /// Changes with every seal.
    pub(crate) sealed_round: watch::Sender<Round>,
    /// Changes with every seal that adds entries.
    pub(crate) sealed_size: watch::Sender<u64>,
}

impl Bridge {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self {
            requests: Mutex::default(),
            bell: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
            serving: AtomicBool::new(false),
            stopped: watch::Sender::new(false),
            sealed_round: watch::Sender::new(0),
            sealed_size: watch::Sender::new(0),
        })
    }

    /// Asks the protocol's thread. `None` if its queue is full, or it has stopped.
    pub(crate) async fn ask<T>(&self, request: impl FnOnce(oneshot::Sender<T>) -> Request) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        let queued_before = {
            let mut requests = self.requests.lock().unwrap_or_else(PoisonError::into_inner);
            if requests.len() >= REQUESTS_MAX {
                return None;
            }
            requests.push(request(reply));
            requests.len() - 1
        };
        if queued_before == 0 {
            self.ring();
        }
        answer.await.ok()
    }

    pub(crate) fn take_requests(&self) -> Vec<Request> {
        std::mem::take(&mut self.requests.lock().unwrap_or_else(PoisonError::into_inner))
    }

    pub(crate) fn bell(&self) -> BorrowedFd<'_> {
        self.bell.as_fd()
    }

    /// Call it before [`Bridge::take_requests`], or a request could be left waiting with the bell silent.
    pub(crate) fn silence_bell(&self) {
        // It fails only if the bell is silent already.
        let _ = rustix::io::read(&self.bell, &mut [0; 8]);
    }

    pub(crate) fn announce_seal(&self, head: &Head) {
        self.sealed_round.send_replace(head.round);
        self.sealed_size.send_if_modified(|size| std::mem::replace(size, head.size) != head.size);
    }

    pub(crate) fn set_serving(&self, serving: bool) {
        self.serving.store(serving, SeqCst);
    }

    /// Whether clients may be answered from the log.
    pub(crate) fn is_serving(&self) -> bool {
        self.serving.load(SeqCst)
    }

    pub(crate) fn stop(&self) {
        self.stopped.send_replace(true);
        self.ring();
    }

    fn ring(&self) {
        // It fails only if the bell is ringing already.
        let _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
    }
}
