//! Which messages have waited at the broker. MQTT does not mark them, nor the end of a queue.
//!
//! But a broker that has a queue keeps its window full, and answers in order. So acknowledgements are followed by a
//! ping, and the queue has ended once fewer messages are outstanding at an answer than at those before.

use crate::watch::{Arrival, Watch};

pub(super) struct Queue {
    pub(super) watch: Watch,
    /// That of the queue's messages, if they may be old.
    arrival: Option<Arrival>,
    /// While a queue may be coming: how many messages were outstanding at the last two answers.
    draining: Option<[Option<u64>; 2]>,
    /// How many messages this connection has brought, and acknowledged.
    taken: u64,
    acknowledged: u64,
    /// How many had been acknowledged when the unanswered ping was sent.
    probed: Option<u64>,
}

impl Queue {
    pub(super) fn new(watch: Watch) -> Self {
        Self { watch, arrival: None, draining: None, taken: 0, acknowledged: 0, probed: None }
    }

    pub(super) fn reconnect(&mut self, has_session: bool) {
        *self = match has_session {
            true => Self { arrival: self.arrival, draining: Some([None; 2]), ..Self::new(self.watch) },
            false => Self::new(Watch::now()),
        };
    }

    pub(super) fn is_draining(&self) -> bool {
        self.draining.is_some()
    }

    pub(super) fn hear_message(&mut self, needs_acknowledgement: bool) -> Arrival {
        self.taken += u64::from(needs_acknowledgement);
        self.keep_watch();
        self.arrival.as_mut().map_or_else(Arrival::now, |arrival| arrival.next(false))
    }

    /// Notes an acknowledgement, and tells whether a ping is to follow it.
    pub(super) fn acknowledge(&mut self) -> bool {
        self.acknowledged += 1;
        self.start_probe()
    }

    fn start_probe(&mut self) -> bool {
        let is_due = self.is_draining() && self.probed.is_none();
        if is_due {
            self.probed = Some(self.acknowledged);
        }
        is_due
    }

    /// Tells whether another ping is to be sent.
    pub(super) fn hear_pong(&mut self) -> bool {
        let confirmed = self.probed.take().unwrap_or(self.acknowledged);
        let outstanding = self.taken - confirmed;
        match self.draining {
            Some(before) if outstanding > 0 && before.iter().flatten().min() <= Some(&outstanding) => {
                self.draining = Some([before[1], Some(outstanding)]);
            }
            _ => self.end(),
        }
        self.acknowledged > confirmed && self.start_probe()
    }

    /// A broker begins with its queue, so it had none if this answer comes first.
    pub(super) fn hear_grant(&mut self) {
        if self.taken == 0 {
            self.end();
        }
    }

    fn keep_watch(&mut self) {
        self.arrival = self.arrival.or(self.watch.lapse());
        if self.arrival.is_some() {
            self.draining.get_or_insert_default();
        } else if !self.is_draining() {
            self.watch = Watch::now();
        }
    }

    fn end(&mut self) {
        (self.watch, self.arrival, self.draining) = (Watch::now(), None, None);
    }
}
