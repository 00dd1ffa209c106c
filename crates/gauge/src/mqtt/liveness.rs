//! Which messages of a connection are known not to have waited at the broker. MQTT marks neither a queue nor its end.
//!
//! A session whose first topic this connection asks for has no queue. In an older one, a message is new if it has the label of this
//! connection's own subscription. Once the gauge has been held up, or a message has turned out to be late, nothing more
//! is known, and only a new session helps.

use tidewatch_mqtt::link::{Message, Welcome};

use crate::arrival::{Age, is_too_long};

pub(super) struct Liveness {
    /// What the broker is to put on the messages that this connection's subscription brings.
    pub(super) label: Option<usize>,
    has_new_session: bool,
    has_lapsed: bool,
    /// When the broker was last heard. It answers a ping every few seconds.
    heard_ms: u64,
}

impl Liveness {
    pub(super) fn new(welcome: &Welcome, has_new_session: bool, now_ms: u64) -> Self {
        Self {
            label: welcome.has_labels.then(|| rand::random_range(1..1 << 28)),
            has_new_session,
            has_lapsed: false,
            heard_ms: now_ms,
        }
    }

    pub(super) fn hear(&mut self, now_ms: u64) {
        self.has_lapsed |= is_too_long(std::mem::replace(&mut self.heard_ms, now_ms), now_ms);
    }

    /// Some brokers label a message only when they send it, so the rest of a queue may look new.
    pub(super) fn lapse(&mut self) {
        self.has_lapsed = true;
    }

    /// Whether no message can be live on this connection.
    pub(super) fn is_blind(&self) -> bool {
        self.has_lapsed || !self.has_new_session && self.label.is_none()
    }

    pub(super) fn age_of(&self, message: &Message) -> Age {
        let is_new = self.has_new_session || self.label.is_some_and(|label| message.labels.contains(&label));
        if is_new && !message.is_repeat && !self.has_lapsed { Age::Live } else { Age::Waited }
    }
}
