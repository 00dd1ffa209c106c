//! Which topics are retained, at a broker of MQTT 3.1.1.
//!
//! A bridge publishes its retained messages again each time that it connects, so the decoder must know which those
//! are. MQTT 5 flags them. MQTT 3.1.1 only sends them at each subscription, so the gauge subscribes again when a topic
//! brings its first row without a time.

use std::collections::BTreeMap;

/// Further topics are taken not to be retained.
const TOPICS_MAX: usize = 256;

/// By a digest of each topic.
#[derive(Default)]
pub(super) struct Retention(BTreeMap<u64, Seen>);

enum Seen {
    Retained,
    /// The digest of its last message without a time.
    Live(u64),
}

impl Retention {
    pub(super) fn is_retained(&self, topic: u64) -> bool {
        matches!(self.0.get(&topic), Some(Seen::Retained))
    }

    /// Notes a message without a time. If its topic is new, it gives how many came before.
    pub(super) fn hear_live(&mut self, topic: u64, message: u64) -> Option<u16> {
        let count = self.0.len();
        if !self.is_retained(topic) {
            self.insert(topic, Seen::Live(message));
        }
        (self.0.len() > count).then_some(count as u16)
    }

    /// Notes what a subscription has brought, and tells whether that was just taken for a message that is not retained.
    pub(super) fn hear_old(&mut self, topic: u64, message: u64) -> bool {
        matches!(self.insert(topic, Seen::Retained), Some(Seen::Live(last)) if last == message)
    }

    fn insert(&mut self, topic: u64, seen: Seen) -> Option<Seen> {
        if self.0.len() < TOPICS_MAX || self.0.contains_key(&topic) {
            self.0.insert(topic, seen)
        } else {
            None
        }
    }
}
