//! A source's end of its link to the gauge.

use tokio::sync::{mpsc, watch};

use crate::Notice;
use crate::delivery::{AHEAD_MAX, Delivery, Message};

#[derive(Clone)]
pub(crate) struct Outlet {
    pub(crate) gauge: mpsc::Sender<Delivery>,
    /// Once this is set, the source finishes what it has begun, and ends.
    pub(crate) stop: watch::Receiver<bool>,
    /// The weight of the messages that are not stored yet.
    ahead: watch::Sender<usize>,
}

impl Outlet {
    /// With the gauge's ends: the deliveries, and the stop.
    pub(crate) fn new() -> (Self, mpsc::Receiver<Delivery>, watch::Sender<bool>) {
        let ((gauge, deliveries), (stop, stopped)) = (mpsc::channel(2 * AHEAD_MAX), watch::channel(false));
        (Self { gauge, stop: stopped, ahead: watch::Sender::new(0) }, deliveries, stop)
    }

    /// A gauge that is gone counts as a stop.
    pub(super) async fn send(&self, mut delivery: Delivery) {
        if let Delivery::Message(Message { rows, progress, stored, .. }) = &mut delivery {
            // A stream's cursor holds all of a document that has begun.
            let cursor_bytes = progress.cursor.iter().flat_map(|it| &it.1).map(Vec::len).sum::<usize>();
            let (weight, ahead) = (rows.weight().max(cursor_bytes / 1024), self.ahead.clone());
            ahead.send_modify(|ahead| *ahead += weight);
            *stored = Box::new(move || ahead.send_modify(|ahead| *ahead -= weight));
        }
        self.gauge.send(delivery).await.ok();
    }

    pub(super) async fn tell(&self, notice: Notice) {
        self.send(Delivery::Notice(notice)).await;
    }

    pub(super) fn ahead(&self) -> usize {
        *self.ahead.borrow()
    }

    pub(super) async fn ahead_at_most(&self, weight: usize) {
        self.ahead.subscribe().wait_for(|ahead| *ahead <= weight).await.ok();
    }

    pub(super) fn is_stopped(&self) -> bool {
        *self.stop.borrow() || self.stop.has_changed().is_err()
    }

    /// `None` if the source is stopped first.
    pub(crate) async fn unless_stopped<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut stop = self.stop.clone();
        tokio::select! {
            biased;
            _ = stop.wait_for(|stop| *stop) => None,
            done = work => Some(done),
        }
    }
}
