//! What a fleet's subscription keeps for its gauges.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_mqtt::link::Message;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Letter {
    /// For all gauges: messages may be missing here.
    Missed,
    /// For all gauges: the broker has kept the session through an absence, but nothing that came at QoS 0.
    Absence,
    Uplink(Uplink),
    /// For this gauge: messages that waited for it are missing here.
    Lost(String),
}

/// One device's message. It names its gauge, since the device may be given to another while the message waits.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Uplink {
    pub(super) gauge: String,
    /// The part of the subscription that is this device's.
    pub(super) filter: String,
    pub(super) topic: Vec<u8>,
    pub(super) payload: Vec<u8>,
    pub(super) is_at_most_once: bool,
    pub(super) is_retained: bool,
    pub(super) time_ms: u64,
}

impl Uplink {
    pub(super) fn new(gauge: String, filter: String, message: &Message, time_ms: u64) -> Self {
        let (topic, payload) = (message.topic.to_vec(), message.payload.to_vec());
        let (is_at_most_once, is_retained) = (message.id.is_none(), message.is_retained);
        Self { gauge, filter, topic, payload, is_at_most_once, is_retained, time_ms }
    }

    pub(super) fn into_message(self) -> Message {
        let (topic, payload) = (self.topic.into(), self.payload.into());
        Message { topic, payload, is_retained: self.is_retained, ..Message::default() }
    }
}
