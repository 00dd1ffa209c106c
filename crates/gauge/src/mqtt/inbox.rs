//! From the broker's messages to the gauge's deliveries, and back with the word that each is on disk.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_mqtt::link::{self, PAYLOAD_BYTES_MAX};
use tokio::sync::{mpsc, oneshot};

use super::habits::{Habits, Signs, noted_topics};
use super::identifiers::UNACKNOWLEDGED_MAX;
use super::queue::Queue;
use super::relapse::Relapse;
use super::retention::Retention;
use super::uptime;
use crate::decode::{Decoder, Lost, Missing, Record, digest};
use crate::delivery::{AHEAD_MAX, Delivery, Message, Origin, Progress, Rows, Saved};
use crate::pulse::Pulse;
use crate::watch::{Arrival, Fit, Watch};
use crate::{BadInput, Declaration, Notice, now_ms};

/// So many bytes of what is set aside weigh as much as a row.
const ROW_BYTES: usize = 256;
/// It follows the stored topics while the broker is being asked for their session.
pub(super) const ASKING: &str = "\0";

const MAY_BE_TWIN: &str = "it is marked as a repeat, but this broker may have given an equal message the same identifier: \
                           put the time in the message";
const MAY_BE_OLD: &str = "the broker has gone back to an old state, and had sent an equal message under this identifier: \
                          put the time in the message";

pub(super) struct Inbox {
    filter: String,
    decoder: Decoder,
    /// Whether a counter's next step is missing.
    has_lost_count: bool,
    /// A counter's next total makes good any message that is lost.
    counts_rain: bool,
    retention: Retention,
    pub(super) relapse: Relapse,
    pub(super) queue: Queue,
    pub(super) pulse: Pulse,
    /// That of the message in hand.
    arrival: Arrival,
    /// As they were last noted.
    topics: Vec<String>,
    /// Whether that was on this connection.
    knows_session: bool,
    pub(super) habits: Habits,
    gauge: mpsc::Sender<Delivery>,
    /// The spool's marks, as they will be once all is stored. A repeat must not move the decoder's counters either.
    marks: BTreeMap<u16, u64>,
    /// The identifiers and digests of the last few messages, on whichever connection.
    recent: VecDeque<(u16, u64)>,
    storing: VecDeque<Storing>,
    /// The weight of all those.
    ahead: usize,
    /// Whether no row has come since the last gap.
    is_behind_gap: bool,
    /// Whether the broker's queue would be that of a lost spool, and so of any age.
    inherits_queue: bool,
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

impl Inbox {
    pub(super) fn new(
        filter: String,
        declaration: Declaration,
        saved: Saved,
        gauge: mpsc::Sender<Delivery>,
    ) -> Self {
        let (mut decoder, has_lost_count) = saved.decoder_for(declaration.clone());
        decoder.subscribe(&filter);
        let habits = Habits::read(&String::from_utf8_lossy(&saved.session));
        Self {
            filter,
            counts_rain: declaration.counts_rain(),
            topics: Vec::new(),
            knows_session: false,
            queue: Queue::new(Watch::resume(habits.watched_ms.max(Pulse::last_ms(saved.spool, 0)))),
            pulse: Pulse::of(saved.spool, 0),
            arrival: Arrival::now(),
            habits,
            decoder,
            has_lost_count,
            retention: Retention::default(),
            relapse: Relapse::default(),
            gauge,
            inherits_queue: noted_topics(&saved.session).is_empty() && saved.marks.is_empty(),
            marks: saved.marks,
            recent: VecDeque::new(),
            storing: VecDeque::new(),
            ahead: 0,
            is_behind_gap: false,
        }
    }

    /// Delivers a message. If the broker must be asked whether its topic is retained, it gives a number for that question.
    pub(super) async fn take(
        &mut self,
        message: &link::Message,
        is_copy: impl FnOnce() -> bool,
        is_version_5: bool,
    ) -> Option<u16> {
        let (topic, digest) = (digest(&[&message.topic]), digest(&[&message.topic, &message.payload]));
        let was_live = !self.queue.is_draining();
        self.arrival = self.queue.hear_message(message.id.is_some());
        if was_live && self.arrival.fit != Fit::Exact {
            self.note_absence().await;
        }
        let origin = message.id.map(|id| Origin { id, digest, is_repeat: message.is_repeat });
        let is_known =
            message.id.is_some_and(|id| self.marks.insert(id, digest) == Some(digest)) && message.is_repeat;
        let before = self.habits.clone();
        let may_be_old = match origin {
            Some(origin) => self.weigh_identifier(origin, is_known).await,
            None => false,
        };
        let mut rows = match is_known {
            _ if self.is_unwanted(message) => Rows::default(),
            true => self.doubt_repeat(message),
            false if is_copy() => Rows::default(),
            false if may_be_old => self.doubt(message, MAY_BE_OLD, |_| true),
            false => self.decode(message, topic, digest),
        };
        if std::mem::take(&mut self.has_lost_count) {
            rows.losses.insert(0, Lost { after: 0, time_ms: None, what: Missing::Rain });
        }
        self.inherits_queue &= !was_live;
        rows.note_fit(0, if self.inherits_queue { Fit::Unknown } else { self.arrival.fit });
        let is_in_doubt = !is_version_5 && rows.rows.iter().any(|row| !row.is_dated);
        self.is_behind_gap &= rows.rows.is_empty();
        self.note_habits(message, topic, &rows);
        let session = (self.habits != before).then(|| self.habits.behind(&self.topics).into());
        let progress = Progress { decoder: Some(self.decoder.state()), session, ..Progress::default() };
        // The spool would drop a repeat whole, with the word that it is set aside.
        let is_doubted = is_known && !rows.skipped.is_empty();
        let mut delivery = Message { origin: origin.filter(|_| !is_doubted), ..Message::new(rows, progress) };
        // If the connection broke before the broker confirmed its acknowledgement, the next twin would be taken for
        // a repeat. So a twin is forgotten before it is acknowledged, and a doubt doubles it instead.
        if let Some(Origin { id, .. }) = origin.filter(|origin| self.note_twin(origin)) {
            self.store(std::mem::replace(&mut delivery, nothing()), Stored::Other).await;
            self.forget(move |other| other == id).await;
        }
        self.store(delivery, message.id.map_or(Stored::Other, Stored::Message)).await;
        if is_in_doubt { self.retention.hear_live(topic, digest) } else { None }
    }

    /// Has a gap signed for any loss that it shows, and tells whether its message may be of a queue that has come before.
    async fn weigh_identifier(&mut self, origin: Origin, is_known: bool) -> bool {
        if !is_known && self.relapse.hear(origin, &mut self.habits) {
            self.recent.clear();
            self.miss("has gone back to an old state of the session").await;
        }
        let is_queued = self.queue.is_draining();
        let is_crowded = is_queued || self.storing.iter().any(|it| matches!(it.what, Stored::Message(_)));
        if self.habits.signs.overflow.hear(origin, is_crowded && !self.habits.reuses_ids) {
            self.miss("has skipped some identifiers, as it does while its queue is full").await;
        }
        self.habits.reuses_ids |= !origin.is_repeat && self.recent.iter().any(|it| it.0 == origin.id);
        self.habits.signs.may_lack_twin &= !self.habits.signs.overflow.is_sure();
        if self.habits.reuses_ids && std::mem::take(&mut self.habits.signs.may_lack_twin) {
            self.miss("uses identifiers again, and an earlier repeat may have been new").await;
        }
        let may_be_old = !is_known
            && (self.relapse.remember(origin)
                || is_queued && self.relapse.replays(&self.habits.signs.queued, origin));
        if is_queued && !is_known && !may_be_old {
            self.habits.signs.queued.note(origin);
        }
        may_be_old
    }

    fn decode(&mut self, message: &link::Message, topic: u64, digest: u64) -> Rows {
        let name = String::from_utf8_lossy(&message.topic);
        let is_retained = message.is_retained || message.is_old || self.retention.is_retained(topic);
        let record = Record { is_retained, ..self.record(message, &name) };
        let (mut rows, place) = (Rows::default(), || place_of(&name));
        if message.is_old {
            if self.retention.hear_old(topic, digest) {
                self.decoder.note_retained(&record);
            }
        } else if message.payload.len() > PAYLOAD_BYTES_MAX {
            rows.skip(&place(), BadInput::TooLong, record.bytes, record.now_ms);
        } else if tidewatch_mqtt::matches(&name, &self.filter) {
            rows.add(place, self.decoder.decode(record));
        } else {
            rows.skip(&place(), BadInput::OtherTopic, record.bytes, record.now_ms);
        }
        rows
    }

    /// Whether it has come only by a topic that could not be left.
    fn is_unwanted(&self, message: &link::Message) -> bool {
        let fits =
            |filter: &String| tidewatch_mqtt::matches(&String::from_utf8_lossy(&message.topic), filter);
        self.habits.keeps_topics && !fits(&self.filter) && self.topics.iter().any(fits)
    }

    fn note_habits(&mut self, message: &link::Message, topic: u64, rows: &Rows) {
        if rows.rows.iter().any(|row| !row.is_dated) {
            self.note_watch();
        }
        if rows.has_rain() && !self.counts_rain {
            self.habits.hear_rain(topic, message.id.is_none());
        }
    }

    fn note_watch(&mut self) {
        let given = (self.arrival.fit != Fit::Exact).then_some(self.arrival.time_ms);
        self.habits.watched_ms = self.queue.watch.time_ms().max(given);
    }

    /// Sets aside what looks like a repeat, if it may as well be more rain under the same identifier.
    fn doubt_repeat(&mut self, message: &link::Message) -> Rows {
        let rows =
            if self.counts_rain { Rows::default() } else { self.doubt(message, MAY_BE_TWIN, Rows::has_rain) };
        if self.habits.reuses_ids {
            return rows;
        }
        self.habits.signs.may_lack_twin |= !rows.skipped.is_empty();
        Rows::default()
    }

    /// Passes over a message whose like has been taken. It is set aside if it has a row without a time, and `matters`.
    fn doubt(&self, message: &link::Message, why: &str, matters: fn(&Rows) -> bool) -> Rows {
        let (name, mut trial, mut rows) =
            (String::from_utf8_lossy(&message.topic), Rows::default(), Rows::default());
        let record = self.record(message, &name);
        trial.add(String::new, self.decoder.clone().decode(record));
        if matters(&trial) && trial.rows.iter().any(|row| !row.is_dated) {
            rows.skip(&place_of(&name), BadInput::Form(why.into()), record.bytes, record.now_ms);
        }
        rows
    }

    fn record<'a>(&self, message: &'a link::Message, name: &'a str) -> Record<'a> {
        let is_topic_open = self.filter.ends_with(['+', '#']);
        Record { topic: Some(name), is_topic_open, ..Record::line(&message.payload, self.arrival.time_ms) }
    }

    /// Whether a message just like this one has lately come under its identifier. A twin's first sending has no DUP flag.
    fn note_twin(&mut self, origin: &Origin) -> bool {
        let is_twin = !origin.is_repeat && self.recent.contains(&(origin.id, origin.digest));
        self.recent.truncate(usize::from(UNACKNOWLEDGED_MAX));
        self.recent.push_front((origin.id, origin.digest));
        is_twin
    }

    /// Has a gap signed, unless the last thing that was signed is one.
    pub(super) async fn miss(&mut self, why: &'static str) {
        if !std::mem::replace(&mut self.is_behind_gap, true) {
            self.store(Message { has_gap: true, ..nothing() }, Stored::Other).await;
            self.tell(Notice::Missed(why)).await;
        }
    }

    pub(super) async fn note_topics(&mut self, topics: &[String]) {
        (self.topics, self.knows_session) = (topics.into(), true);
        self.note_watch();
        let progress = Progress { session: Some(self.habits.behind(topics).into()), ..Progress::default() };
        self.store(Message::new(Rows::default(), progress), Stored::Topics).await;
    }

    /// A broker says only once that it has lost a session. So this is on disk before it is asked, and shows the next
    /// gauge that such an answer may have been missed.
    pub(super) async fn note_asking(&self, topics: &[String]) {
        let (report, on_disk) = oneshot::channel();
        let progress =
            Progress { session: Some((self.habits.behind(topics) + ASKING).into()), ..Progress::default() };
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
    }

    pub(super) fn has_noted_topics(&self) -> bool {
        self.storing.iter().all(|storing| storing.what != Stored::Topics)
    }

    /// On a new connection, the identifiers of earlier messages may come to mean others.
    pub(super) async fn reconnect(&mut self, has_session: bool) {
        self.knows_session = false;
        self.queue.reconnect(has_session);
        self.inherits_queue &= self.queue.watch.time_ms().is_none();
        self.relapse.reconnect(has_session, &mut self.habits);
        if !has_session {
            self.habits.signs = Signs { has_rain: self.habits.signs.has_rain, ..Signs::default() };
            self.recent.clear();
        } else {
            self.note_absence().await;
        }
        for storing in self.storing.iter_mut().filter(|storing| matches!(storing.what, Stored::Message(_))) {
            storing.what = Stored::Other;
        }
    }

    /// Whether the broker must be asked how long it has run. One that has hung up on that question is not asked again.
    pub(super) async fn wants_uptime(&mut self) -> bool {
        if self.habits.signs.left_ms.is_some() {
            self.doubt_uptime().await;
            return false;
        }
        let signs = &mut self.habits.signs;
        signs.left_ms = self
            .queue
            .watch
            .time_ms()
            .filter(|&it| signs.has_rain && !self.counts_rain && uptime::can_tell(it, now_ms()));
        signs.left_ms.is_some()
    }

    pub(super) async fn hear_uptime(&mut self, payload: &[u8]) {
        if self.habits.signs.left_ms.take_if(|left_ms| uptime::covers(payload, *left_ms, now_ms())).is_some()
        {
            self.note_signs().await;
        }
    }

    /// The broker has had its turn to say how long it has run.
    pub(super) async fn doubt_uptime(&mut self) {
        if self.habits.signs.left_ms.take().is_some() {
            self.miss("does not show that it has run all through the gauge's absence").await;
            self.note_signs().await;
        }
    }

    /// All has come for now, and the next message may be long in showing whether a repeat was one.
    pub(super) async fn doubt_twin(&mut self) {
        if !self.habits.signs.counts_up && std::mem::take(&mut self.habits.signs.may_lack_twin) {
            self.miss("may use identifiers again, and a repeat may have been new").await;
            self.note_signs().await;
        }
    }

    /// Until this connection's topics are noted, the stored session must stay as it is. The signs then go with those.
    async fn note_signs(&mut self) {
        if self.knows_session {
            let progress =
                Progress { session: Some(self.habits.behind(&self.topics).into()), ..Progress::default() };
            self.store(Message::new(Rows::default(), progress), Stored::Other).await;
        }
    }

    async fn note_absence(&mut self) {
        if self.habits.loses_rain_in_an_absence() {
            self.miss("keeps nothing that is published at QoS 0, as this rain is").await;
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

    pub(super) async fn forget(&mut self, is_past: impl Fn(u16) -> bool + Send + 'static) {
        self.marks.retain(|&id, _| !is_past(id));
        self.send(Delivery::Forget(Box::new(is_past))).await;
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

fn place_of(topic: &str) -> String {
    format!("a message on {:.200}", topic.escape_debug().to_string())
}

fn nothing() -> Message {
    Message::new(Rows::default(), Progress::default())
}
