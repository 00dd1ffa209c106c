//! A change of topic. Some brokers never let a resumed session leave one, and then send two copies of each message
//! that fits both. Such a session is emptied and discarded.

use tokio::time::Instant;

pub(super) struct Change {
    /// The topics that are yet to be left.
    pub(super) earlier: Vec<String>,
    gives_up_at: Option<Instant>,
    /// Whether a ping has followed the acknowledgement of every message.
    is_probing: bool,
}

impl Change {
    pub(super) fn new(earlier: Vec<String>) -> Self {
        Self { earlier, gives_up_at: None, is_probing: false }
    }

    pub(super) fn give_up_at(&mut self, deadline: Instant) {
        self.gives_up_at = Some(deadline);
    }

    /// When to send a ping, if every message is acknowledged by then.
    pub(super) fn probe_at(&self) -> Option<Instant> {
        self.gives_up_at.filter(|_| !self.is_probing)
    }

    pub(super) fn probe(&mut self) {
        self.is_probing = true;
    }

    pub(super) fn hear_message(&mut self) {
        self.is_probing = false;
    }

    /// Whether the ping's answer shows that the broker had no message to send before it.
    pub(super) fn is_drained(&self) -> bool {
        self.is_probing
    }
}
