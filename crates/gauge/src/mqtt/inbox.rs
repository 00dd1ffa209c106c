//! From the broker's messages to the gauge's deliveries, and back with the word that each is on disk.

use std::collections::VecDeque;

use tidewatch_mqtt::link::{self, PAYLOAD_BYTES_MAX};
use tokio::sync::{mpsc, oneshot};

use super::noted::Noted;
use super::retention::Retention;
use crate::arrival::{Age, Arrival};
use crate::decode::{Dating, Decoder, Lost, Missing, Record, digest};
use crate::delivery::{AHEAD_MAX, Delivery, Message, Progress, Rows, Saved};
use crate::{BadInput, Declaration, Notice};

/// So many bytes of what is set aside weigh as much as a row.
const ROW_BYTES: usize = 256;

pub(super) struct Inbox {
    filter: String,
    decoder: Decoder,
    /// Whether a counter's next step is missing.
    has_lost_count: bool,
    retention: Retention,
    pub(super) noted: Noted,
    gauge: mpsc::Sender<Delivery>,
    storing: VecDeque<Storing>,
    /// The weight of all those.
    ahead: usize,
    /// Whether no row has come since the last gap.
    is_behind_gap: bool,
}

struct Storing {
    what: Stored,
    weight: usize,
    on_disk: oneshot::Receiver<()>,
}

/// What has reached the disk.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stored {
    /// The message that has this identifier on the present connection.
    Message(u16),
    Topics,
    Other,
}

/// What has come of a message.
pub(super) struct Taken {
    pub(super) has_dated: bool,
    /// Whether it had no time, and was set aside since it was not live.
    pub(super) has_waited: bool,
    /// If the broker must be asked whether its topic is retained, a number for that question.
    pub(super) question: Option<u16>,
}

impl Inbox {
    pub(super) fn new(
        filter: String,
        declaration: Declaration,
        saved: &Saved,
        gauge: mpsc::Sender<Delivery>,
    ) -> Self {
        let mut noted = Noted::read(&saved.session);
        noted.is_undated |= matches!(declaration.dating(), Dating::Arrival | Dating::Never);
        let (mut decoder, has_lost_count) = saved.decoder_for(declaration);
        decoder.subscribe(&filter);
        Self {
            filter,
            decoder,
            has_lost_count,
            retention: Retention::default(),
            noted,
            gauge,
            storing: VecDeque::new(),
            ahead: 0,
            is_behind_gap: false,
        }
    }

    /// Delivers a message.
    pub(super) async fn take(&mut self, message: &link::Message, age: Age, is_version_5: bool) -> Taken {
        let (topic, digest) = (digest(&[&message.topic]), digest(&[&message.topic, &message.payload]));
        let mut rows = self.decode(message, Arrival::now(age), topic, digest);
        if std::mem::take(&mut self.has_lost_count) {
            rows.losses.insert(0, Lost { after: 0, time_ms: None, what: Missing::Rain });
        }
        let [has_undated, has_dated] = [false, true].map(|is| rows.rows.iter().any(|row| row.is_dated == is));
        let (before, has_waited) = (self.noted.clone(), rows.has_waited);
        if has_undated || has_dated || has_waited {
            self.noted.hear_rows(topic, message.id.is_none());
            self.noted.is_undated = has_undated || has_waited;
            self.is_behind_gap = rows.rows.is_empty();
        }
        let session = (self.noted != before).then(|| self.noted.bytes());
        let progress = Progress { decoder: Some(self.decoder.state()), session, ..Progress::default() };
        self.store(Message::new(rows, progress), message.id.map_or(Stored::Other, Stored::Message)).await;
        let question =
            if has_undated && !is_version_5 { self.retention.hear_live(topic, digest) } else { None };
        Taken { has_dated, has_waited, question }
    }

    fn decode(&mut self, message: &link::Message, arrival: Arrival, topic: u64, digest: u64) -> Rows {
        let name = String::from_utf8_lossy(&message.topic);
        let record = Record {
            topic: Some(&name),
            is_topic_open: self.filter.ends_with(['+', '#']),
            is_retained: message.is_retained || message.is_old || self.retention.is_retained(topic),
            ..Record::line(&message.payload, arrival.time_ms)
        };
        let mut rows = Rows::default();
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
        rows
    }

    /// Has a gap signed, unless the last thing that was signed is one.
    pub(super) async fn miss(&mut self, why: &'static str) {
        if !std::mem::replace(&mut self.is_behind_gap, true) {
            self.store(Message { has_gap: true, ..nothing() }, Stored::Other).await;
            self.tell(Notice::Missed(why)).await;
        }
    }

    pub(super) async fn note_topics(&mut self) {
        let progress = Progress { session: Some(self.noted.bytes()), ..Progress::default() };
        self.store(Message { progress, ..nothing() }, Stored::Topics).await;
    }

    /// A broker says only once that it has lost a session. So this is on disk before it is asked, and shows the next
    /// gauge that such an answer may have been missed.
    pub(super) async fn note_asking(&mut self) {
        let (report, on_disk) = oneshot::channel();
        let mut asking = self.noted.clone();
        asking.is_in_doubt = true;
        let progress = Progress { session: Some(asking.bytes()), ..Progress::default() };
        self.send(Delivery::Message(Message {
            progress,
            stored: Box::new(|| _ = report.send(())),
            ..nothing()
        }))
        .await;
        if on_disk.await.is_err() {
            // The gauge has failed, and is about to stop its source.
            std::future::pending::<()>().await;
        }
        self.noted = asking;
    }

    pub(super) fn has_noted_topics(&self) -> bool {
        self.storing.iter().all(|storing| storing.what != Stored::Topics)
    }

    /// On a new connection, the identifiers of earlier messages may come to mean others.
    pub(super) fn reconnect(&mut self) {
        for storing in &mut self.storing {
            storing.what = Stored::Other;
        }
    }

    /// The next thing to reach the disk, or `None` if the gauge has let it go. It is safe to cancel.
    pub(super) async fn stored(&mut self) -> Option<Stored> {
        let Some(first) = self.storing.front_mut() else { return std::future::pending().await };
        (&mut first.on_disk).await.ok()?;
        let Storing { what, weight, .. } = self.storing.pop_front()?;
        self.ahead -= weight;
        Some(what)
    }

    pub(super) fn has_room(&self) -> bool {
        self.ahead < AHEAD_MAX
    }

    pub(super) fn is_idle(&self) -> bool {
        self.storing.is_empty()
    }

    pub(super) async fn tell(&self, notice: Notice) {
        self.send(Delivery::Notice(notice)).await;
    }

    /// A gauge that is gone has stopped its source too.
    pub(super) async fn send(&self, delivery: Delivery) {
        self.gauge.send(delivery).await.ok();
    }

    async fn store(&mut self, message: Message, what: Stored) {
        let (report, on_disk) = oneshot::channel();
        let weight = message.rows.weight() + message.rows.kept.len() / ROW_BYTES;
        self.ahead += weight;
        self.storing.push_back(Storing { what, weight, on_disk });
        self.send(Delivery::Message(Message { stored: Box::new(|| _ = report.send(())), ..message })).await;
    }
}

fn nothing() -> Message {
    Message::new(Rows::default(), Progress::default())
}
