//! One connection to the broker: what is asked of it, and what its answers mean.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::OptionFuture;
use tidewatch_mqtt::link::{Answer, Event, Link, Message, Request, Welcome};
use tokio::time::{Instant, sleep_until};

use super::inbox::Stored;
use super::liveness::{Liveness, PING_PERIOD};
use super::{End, Session};
use crate::{Notice, now_ms};

/// The identifiers of requests. No more than one of each is ever unanswered.
const TAKE: u16 = 1;
const LEAVE: u16 = 2;
/// From this one on, they ask for [retained messages](super::retention).
const TAKE_AGAIN: u16 = 3;

/// How long a broker has to end the earlier topics, or to begin with the queue of a session of the other version.
const LEAVE_PATIENCE: Duration = Duration::from_secs(2);
/// A session that never runs dry is given up once it has brought no dated row for this long.
const DRAIN_PATIENCE: Duration = Duration::from_secs(5);
/// A proxy hangs up while its broker starts, just as some brokers do on MQTT 5. So it takes so many fallbacks in a row.
const FALLBACKS_MIN: u32 = 3;

pub(super) struct Connection<'a> {
    session: &'a mut Session,
    link: Link,
    liveness: Liveness,
    /// When that needs its next ping, unless it waits for an answer.
    ping_at: Option<Instant>,
    /// The topics that are yet to be left, and when that is given up. A message that fits two may come twice meanwhile.
    earlier: Vec<String>,
    leave_by: Option<Instant>,
    renewal: Option<Renewal>,
    /// Whether the gauge has listened before, and so may have missed something since.
    is_return: bool,
    is_version_5: bool,
    /// Whether the other version has subscribed the session. The retain flag then means what it does in that, even after
    /// a new subscription at Mosquitto.
    is_foreign: bool,
    topic: Topic,
    is_stopping: bool,
    /// Whether a ping has followed the last acknowledgement, and no message has come since.
    is_probing: bool,
    /// Whether the broker may not have read the last acknowledgement.
    is_unconfirmed: bool,
}

/// A session that cannot be gone on with. It is emptied, and then discarded, which loses what is published meanwhile.
struct Renewal {
    /// What the broker does.
    why: &'static str,
    probe_at: Instant,
    give_up_at: Instant,
}

/// How far the gauge's own topic has come.
#[derive(PartialEq)]
enum Topic {
    Unasked,
    Asked,
    Taken,
}

impl<'a> Connection<'a> {
    /// After a stop it takes no more messages, and ends once the broker has read the acknowledgements of the rest.
    pub(super) async fn serve(
        session: &'a mut Session,
        link: Link,
        welcome: &Welcome,
    ) -> Result<Infallible, End> {
        session.is_unused |= !welcome.has_session;
        let liveness = Liveness::new(welcome, session.is_unused, now_ms());
        let mut this = Self {
            is_return: !session.inbox.noted.topics.is_empty(),
            session,
            link,
            liveness,
            ping_at: Some(Instant::now() + PING_PERIOD),
            earlier: Vec::new(),
            leave_by: None,
            renewal: None,
            is_version_5: welcome.is_version_5,
            is_foreign: false,
            topic: Topic::Unasked,
            is_stopping: false,
            is_probing: false,
            is_unconfirmed: false,
        };
        this.begin(welcome).await?;
        while !this.is_stopping || this.is_unconfirmed {
            let (has_room, probe_at) = (this.session.inbox.has_room(), this.probe_at());
            // The connection is served while messages wait for the disk, or the broker would hang up on a slow one.
            tokio::select! {
                biased;
                _ = this.session.stop.changed(), if !this.is_stopping => this.is_stopping = true,
                Some(()) = OptionFuture::from(this.ping_at.map(sleep_until)) => {
                    this.ping_at = None;
                    this.liveness.note_ping(now_ms());
                    this.link.send(Request::Ping)?;
                }
                stored = this.session.inbox.stored(), if !this.liveness.holds_back => {
                    this.on_stored(stored.ok_or(End::Stopped)?)?;
                }
                Some(()) = OptionFuture::from(this.leave_by.map(sleep_until)) => {
                    this.leave_by = None;
                    this.renew("does not let the earlier topic be left", Duration::ZERO);
                }
                event = this.link.next(has_room) => this.on_event(event?).await?,
                Some(()) = OptionFuture::from(probe_at.map(sleep_until)) => {
                    this.link.send(Request::Ping)?;
                    this.is_probing = true;
                }
            }
            if this.liveness.is_blind() && this.session.inbox.noted.is_undated {
                this.renew("may have kept messages without times waiting", Duration::ZERO);
            }
        }
        Err(End::Stopped)
    }

    /// When to send a ping, whose answer shows that the broker has read all before it, and had no message to send.
    fn probe_at(&self) -> Option<Instant> {
        let at = if self.is_stopping { Instant::now() } else { self.renewal.as_ref()?.probe_at };
        (!self.is_probing && self.session.inbox.is_idle()).then_some(at)
    }

    fn renew(&mut self, why: &'static str, pause: Duration) {
        let probe_at = Instant::now() + pause;
        self.renewal.get_or_insert(Renewal { why, probe_at, give_up_at: probe_at + DRAIN_PATIENCE });
    }

    async fn begin(&mut self, welcome: &Welcome) -> Result<(), End> {
        let session = &mut *self.session;
        session.inbox.reconnect();
        if !welcome.has_session {
            session.inbox.noted.is_in_doubt = false;
            if !std::mem::take(&mut session.inbox.noted.topics).is_empty() {
                session.inbox.miss("has kept no session for the gauge").await;
            }
        } else {
            session.inbox.note_absence().await;
        }
        let noted = &session.inbox.noted;
        // Earlier releases did not note their version.
        self.is_foreign =
            !noted.topics.is_empty() && noted.is_version_5.unwrap_or(true) != welcome.is_version_5;
        session.fallbacks = if welcome.is_version_5 { 0 } else { session.fallbacks.saturating_add(1) };
        if !welcome.is_version_5 {
            if noted.is_version_5 != Some(false) && session.fallbacks < FALLBACKS_MIN {
                return Err(End::Fallback);
            }
            session.warn("speaks only MQTT 3.1.1".into()).await;
        }
        if let Some(seconds) = welcome.expiry_s.filter(|&seconds| seconds < session.hello.expiry_s) {
            session.warn(format!("keeps messages for only {seconds} s while the gauge is away")).await;
        }
        if session.inbox.noted.is_in_doubt {
            // A session that was made unseen has no topic. So a message before this ping's answer shows the old one.
            return Ok(self.link.send(Request::Ping)?);
        }
        self.take_up_session().await;
        Ok(())
    }

    /// Once it is known whether the broker has kept the session.
    async fn take_up_session(&mut self) {
        let Session { inbox, topic, .. } = &mut *self.session;
        inbox.noted.is_in_doubt = false;
        if !self.is_foreign {
            inbox.noted.is_version_5 = Some(self.is_version_5);
            inbox.noted.topics.retain(|other| other != topic);
            self.earlier.clone_from(&inbox.noted.topics);
            inbox.noted.topics.push(topic.clone());
        }
        if !self.earlier.is_empty() {
            inbox.tell(Notice::Leaving(self.earlier.join(" and "))).await;
        }
        // A topic is on disk before the broker is asked for it, or a kill could leave it in the session for ever.
        inbox.note_topics().await;
        if self.is_foreign {
            self.renew("has changed its version of MQTT", LEAVE_PATIENCE);
        }
    }

    /// To leave an earlier topic first would lose what is published in between.
    fn subscribe(&mut self) -> Result<(), End> {
        self.link.send(Request::Subscribe(TAKE, self.session.topic.clone(), self.liveness.label))?;
        (self.topic, self.session.is_unused) = (Topic::Asked, false);
        self.leave_next()
    }

    fn leave_next(&mut self) -> Result<(), End> {
        if let Some(topic) = self.earlier.last() {
            self.link.send(Request::Unsubscribe(LEAVE, topic.clone()))?;
        }
        Ok(())
    }

    fn on_stored(&mut self, stored: Stored) -> Result<(), End> {
        let inbox = &self.session.inbox;
        match stored {
            Stored::Topics
                if self.topic == Topic::Unasked && !self.is_foreign && inbox.has_noted_topics() =>
            {
                self.subscribe()
            }
            Stored::Message(id) => {
                self.liveness.note_acknowledgement();
                Ok(self.link.send(Request::Acknowledge(id))?)
            }
            Stored::Topics | Stored::Other => Ok(()),
        }
    }

    async fn on_event(&mut self, event: Event) -> Result<(), End> {
        if matches!(event, Event::Pong)
            && let Some(pause) = self.liveness.hear_pong(now_ms(), self.session.inbox.noted.is_undated)
        {
            self.ping_at = Some(Instant::now() + pause);
        }
        match event {
            // What comes after a stop stays at the broker, if that keeps it.
            Event::Message(message) if self.is_stopping && message.id.is_some() => {}
            Event::Message(message) => self.on_message(message).await?,
            Event::Answer(TAKE, answer) => self.on_taken(answer).await?,
            Event::Answer(LEAVE, answer) => self.on_left(answer).await?,
            Event::Pong if self.session.inbox.noted.is_in_doubt => {
                self.session.inbox.miss("may have begun a new session at a connection that broke off").await;
                self.is_probing = false;
                self.take_up_session().await;
            }
            Event::Pong if std::mem::take(&mut self.is_probing) => {
                self.is_unconfirmed = false;
                self.discard_session().await?;
            }
            Event::Answer(..) | Event::Pong => {}
        }
        Ok(())
    }

    /// Ends the connection if its session is to be begun anew.
    async fn discard_session(&mut self) -> Result<(), End> {
        let Some(Renewal { why, .. }) = self.renewal.as_ref().filter(|_| !self.is_stopping) else {
            return Ok(());
        };
        self.session.warn(format!("{why}, so its session is begun anew")).await;
        Err(End::Renew)
    }

    async fn on_message(&mut self, mut message: Message) -> Result<(), End> {
        message.is_retained |= self.is_foreign && std::mem::take(&mut message.is_old);
        if self.session.inbox.noted.is_in_doubt {
            self.take_up_session().await;
        }
        self.is_probing &= self.is_stopping;
        self.is_unconfirmed |= message.id.is_some();
        let age = self.liveness.hear(&message, now_ms());
        let taken = self.session.inbox.take(&message, age, self.is_version_5).await;
        if taken.has_waited {
            self.liveness.lapse();
        }
        if let Some(nth) = taken.question.filter(|_| self.topic != Topic::Unasked) {
            self.link.send(Request::Subscribe(TAKE_AGAIN + nth, self.session.topic.clone(), None))?;
        }
        match &mut self.renewal {
            Some(renewal) if taken.has_dated => renewal.give_up_at = Instant::now() + DRAIN_PATIENCE,
            Some(renewal) if taken.has_waited && renewal.give_up_at <= Instant::now() => {
                self.discard_session().await?
            }
            _ => {}
        }
        Ok(())
    }

    async fn on_taken(&mut self, answer: Answer) -> Result<(), End> {
        let topic = self.session.topic.clone();
        match answer {
            Answer::Granted => {}
            Answer::AtMostOnce => {
                self.session
                    .warn(format!("grants {topic} at QoS 0 only, so it repeats no message that is lost"))
                    .await;
                if self.is_return {
                    self.session.inbox.miss("keeps nothing at QoS 0").await;
                }
            }
            Answer::Refused(words) => {
                return Err(End::Failed(format!("the broker refuses the topic {topic}: it says {words}")));
            }
        }
        self.topic = Topic::Taken;
        self.leave_by = (!self.earlier.is_empty()).then(|| Instant::now() + LEAVE_PATIENCE);
        self.tell_if_listening().await;
        Ok(())
    }

    async fn on_left(&mut self, answer: Answer) -> Result<(), End> {
        if let Answer::Refused(words) = answer {
            self.session.warn(format!("refuses to end the earlier topic: it says {words}")).await;
            return Ok(());
        } else if self.earlier.pop().is_none() || !self.earlier.is_empty() {
            return self.leave_next();
        }
        self.leave_by = None;
        self.session.inbox.noted.topics = vec![self.session.topic.clone()];
        self.session.inbox.note_topics().await;
        self.tell_if_listening().await;
        Ok(())
    }

    async fn tell_if_listening(&mut self) {
        if self.topic == Topic::Taken && self.earlier.is_empty() && self.renewal.is_none() {
            self.session.complaint = None;
            self.session.inbox.tell(Notice::Listening(self.session.topic.clone())).await;
        }
    }
}
