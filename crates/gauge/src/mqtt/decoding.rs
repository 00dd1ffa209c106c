//! From one gauge's messages to its rows.

use tidewatch_mqtt::link::{Message, PAYLOAD_BYTES_MAX};

use super::retention::Retention;
use crate::arrival::Arrival;
use crate::decode::{Decoder, Lost, Missing, Record, digest};
use crate::delivery::{Rows, Saved};
use crate::{BadInput, Declaration};

pub(crate) struct Decoding {
    filter: String,
    decoder: Decoder,
    /// Whether a counter's next step is missing.
    has_lost_count: bool,
    retention: Retention,
}

impl Decoding {
    pub(crate) fn new(filter: String, declaration: Declaration, saved: &Saved) -> Self {
        let (mut decoder, has_lost_count) = saved.decoder_for(declaration);
        decoder.subscribe(&filter);
        Self { filter, decoder, has_lost_count, retention: Retention::default() }
    }

    /// For the device that takes the place of the last. Nothing that was learned of that one holds for it.
    pub(crate) fn replace(&mut self, filter: String, declaration: Declaration) {
        let has_lost_count = self.decoder.forget_counters() || self.has_lost_count;
        *self = Self { has_lost_count, ..Self::new(filter, declaration, &Saved::default()) };
    }

    /// What is to be committed with the rows so far.
    pub(crate) fn state(&self) -> Vec<u8> {
        self.decoder.state()
    }

    pub(crate) fn decode(&mut self, message: &Message, arrival: Arrival) -> Rows {
        let (name, (topic, digest)) = (String::from_utf8_lossy(&message.topic), digests(message));
        let record = Record {
            topic: Some(&name),
            is_topic_open: self.filter.ends_with(['+', '#']),
            is_retained: message.is_retained || message.is_old || self.retention.is_retained(topic),
            ..Record::line(&message.payload, arrival.time_ms)
        };
        let mut rows = Rows { ends_input: true, ..Rows::default() };
        let place = || format!("a message on {:.200}", name.escape_debug().to_string());
        if message.is_old {
            if self.retention.hear_old(topic, digest) {
                self.decoder.note_retained(&record);
            }
        } else if message.payload.len() > PAYLOAD_BYTES_MAX {
            rows.skip(&place(), BadInput::TooLong, record.bytes, record.now_ms);
        } else if tidewatch_mqtt::matches(&name, &self.filter) {
            let decoded = arrival.decode(&mut self.decoder, record.bytes, &mut rows, |it| it.decode(record));
            rows.add(place, decoded);
        } else {
            rows.skip(&place(), BadInput::OtherTopic, record.bytes, record.now_ms);
        }
        if std::mem::take(&mut self.has_lost_count) {
            rows.losses.insert(0, Lost { after: 0, time_ms: None, what: Missing::Rain });
        }
        rows
    }

    /// For a message without a time. If the broker must be asked whether its topic is retained, a number for that question.
    pub(super) fn question(&mut self, message: &Message) -> Option<u16> {
        let (topic, digest) = digests(message);
        self.retention.hear_live(topic, digest)
    }
}

/// Of its topic, and of all of it.
fn digests(message: &Message) -> (u64, u64) {
    (digest(&[&message.topic]), digest(&[&message.topic, &message.payload]))
}
