//! A change of topic. Until the earlier one is left, a message that fits both comes twice, and is logged as often as
//! any one filter has brought it. Some brokers never let a resumed session leave a topic. Such a session is emptied
//! and discarded.

use std::collections::BTreeMap;

use tidewatch_mqtt::link::Message;
use tokio::time::Instant;

use crate::decode::digest;

/// Further messages in one change are logged as often as they come.
const COUNTED_MAX: usize = 65_536;

pub(super) struct Change {
    /// The topics that are yet to be left.
    pub(super) earlier: Vec<String>,
    gives_up_at: Option<Instant>,
    /// Whether a ping has followed the acknowledgement of every message.
    is_probing: bool,
    /// How often each message has come under each label, while the session has held both topics.
    counts: BTreeMap<u64, BTreeMap<usize, u32>>,
}

impl Change {
    pub(super) fn new(earlier: Vec<String>) -> Self {
        Self { earlier, gives_up_at: None, is_probing: false, counts: BTreeMap::new() }
    }

    /// Whether another filter has brought this message already. The new one must have been granted.
    pub(super) fn is_copy(&mut self, message: &Message) -> bool {
        if self.counts.len() >= COUNTED_MAX {
            return false;
        }
        let counts = self.counts.entry(digest(&[&message.topic, &message.payload])).or_default();
        let before = counts.values().max().copied();
        // A resumed session may have lost its labels.
        for &label in if message.labels.is_empty() { &[0] } else { &message.labels[..] } {
            *counts.entry(label).or_default() += 1;
        }
        counts.values().max().copied() == before
    }

    /// The last of the earlier topics is left, so what it has brought has no further copies.
    pub(super) fn leave_one(&mut self) {
        self.earlier.pop();
        self.counts.clear();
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
