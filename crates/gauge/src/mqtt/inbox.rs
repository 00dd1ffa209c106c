//! From the broker's messages to the gauge's deliveries, and back with the word that each is on disk.

use std::collections::VecDeque;

use tidewatch_mqtt::link;
use tokio::sync::{mpsc, oneshot};

use super::decoding::Decoding;
use super::noted::Noted;
use crate::arrival::{Age, Arrival};
use crate::decode::{Dating, digest};
use crate::delivery::{AHEAD_MAX, Delivery, Message, Progress, Rows, Saved, Undecoded};
use crate::{Declaration, Notice, now_ms};

pub(crate) const KEEPS_NO_QOS_0: &str = "keeps nothing that is published at QoS 0, as these rows are";
/// So many bytes that are set aside or undecoded weigh as much as a row.
const ROW_BYTES: usize = 256;

pub(super) struct Inbox {
    /// A fleet has none, since each of its gauges has its own.
    decoding: Option<Decoding>,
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
        declaration: Option<Declaration>,
        saved: &Saved,
        gauge: mpsc::Sender<Delivery>,
    ) -> Self {
        let mut noted = Noted::read(&saved.session);
        let dating = declaration.as_ref().map(Declaration::dating);
        noted.is_undated |= matches!(dating, Some(Dating::Arrival | Dating::Never));
        Self {
            decoding: declaration.map(|declaration| Decoding::new(filter, declaration, saved)),
            noted,
            gauge,
            storing: VecDeque::new(),
            ahead: 0,
            is_behind_gap: false,
        }
    }

    /// Delivers a message.
    pub(super) async fn take(&mut self, message: &link::Message, age: Age, is_version_5: bool) -> Taken {
        let what = message.id.map_or(Stored::Other, Stored::Message);
        let Some(decoding) = &mut self.decoding else {
            self.is_behind_gap = false;
            self.store(undecoded(Undecoded::Message(message.clone().into(), now_ms())), what).await;
            return Taken { has_dated: true, has_waited: false, question: None };
        };
        let rows = decoding.decode(message, Arrival::now(age));
        let [has_undated, has_dated] = [false, true].map(|is| rows.rows.iter().any(|row| row.is_dated == is));
        let (before, has_waited) = (self.noted.clone(), rows.has_waited);
        if has_undated || has_dated || has_waited {
            self.noted.hear_rows(digest(&[&message.topic]), message.id.is_none());
            self.noted.is_undated = has_undated || has_waited;
            self.is_behind_gap = rows.rows.is_empty();
        }
        let session = (self.noted != before).then(|| self.noted.bytes());
        let progress = Progress { decoder: Some(decoding.state()), session, ..Progress::default() };
        let question = if has_undated && !is_version_5 { decoding.question(message) } else { None };
        self.store(Message::new(rows, progress), what).await;
        Taken { has_dated, has_waited, question }
    }

    /// The broker has kept the session. Each gauge of a fleet knows for itself whether it has lost anything.
    pub(super) async fn note_absence(&mut self) {
        if self.decoding.is_none() {
            self.store(undecoded(Undecoded::Absence), Stored::Other).await;
        } else if self.noted.loses_rows_in_an_absence() {
            self.miss(KEEPS_NO_QOS_0).await;
        }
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
        let bytes = match &message.undecoded {
            Some(Undecoded::Message(it, _)) => it.topic.len() + it.payload.len(),
            _ => message.rows.kept.len(),
        };
        let weight = message.rows.weight() + bytes / ROW_BYTES;
        self.ahead += weight;
        self.storing.push_back(Storing { what, weight, on_disk });
        self.send(Delivery::Message(Message { stored: Box::new(|| _ = report.send(())), ..message })).await;
    }
}

fn undecoded(what: Undecoded) -> Message {
    Message { undecoded: Some(what), ..nothing() }
}

fn nothing() -> Message {
    Message::new(Rows::default(), Progress::default())
}
