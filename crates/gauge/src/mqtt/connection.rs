//! One connection to the broker: what is asked of it, and what its answers mean.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::OptionFuture;
use tidewatch_mqtt::link::{Answer, Event, Link, Message, Request, Welcome};
use tidewatch_mqtt::may_overlap;
use tokio::time::{Instant, sleep_until};

use super::change::Change;
use super::identifiers::Identifiers;
use super::inbox::Stored;
use super::{End, Session, uptime};
use crate::Notice;
use crate::decode::digest;

/// The identifiers of requests. No more than one of each is ever unanswered.
const TAKE: u16 = 1;
const LEAVE: u16 = 2;
const CONFIRM: u16 = 3;
const TAKE_UPTIME: u16 = 4;
const LEAVE_UPTIME: u16 = 5;
/// From this one on, they ask for [retained messages](super::retention).
const TAKE_AGAIN: u16 = 6;

/// How long after giving the new topic a broker has to end the others.
const LEAVE_PATIENCE: Duration = Duration::from_secs(2);
/// A proxy hangs up while its broker starts, just as some brokers do on MQTT 5. So it takes so many fallbacks in a row.
const FALLBACKS_MIN: u32 = 3;

pub(super) struct Connection<'a> {
    session: &'a mut Session,
    link: Link,
    identifiers: Identifiers,
    /// While the session may hold other topics than the gauge's.
    change: Option<Change>,
    /// Whether the gauge has listened before, and so may have missed something since.
    is_return: bool,
    is_version_5: bool,
    /// Whether the other version has subscribed the session. The retain flag then means what it does in that, even after
    /// a new subscription at Mosquitto. So such a session is only emptied, and then discarded.
    is_foreign: bool,
    /// What the broker is to put on the messages of the gauge's topic.
    label: Option<usize>,
    topic: Topic,
    /// Whether a subscription has been granted, and its retained messages may still be coming.
    expects_old: bool,
    is_stopping: bool,
}

/// How far the gauge's own topic has come.
#[derive(PartialEq)]
enum Topic {
    Unasked,
    Asked,
    Taken,
}

impl<'a> Connection<'a> {
    /// After a stop it takes no more messages, and ends once the broker has confirmed the acknowledgements of the rest.
    pub(super) async fn serve(
        session: &'a mut Session,
        link: Link,
        welcome: &Welcome,
    ) -> Result<Infallible, End> {
        let (identifiers, is_return) = (Identifiers::default(), !session.noted.is_empty());
        let label = welcome.has_labels.then(|| 1 + (digest(&[session.topic.as_bytes()]) >> 37) as usize);
        let mut this = Self {
            label,
            session,
            link,
            identifiers,
            change: None,
            is_return,
            is_version_5: welcome.is_version_5,
            is_foreign: false,
            topic: Topic::Unasked,
            expects_old: false,
            is_stopping: false,
        };
        this.begin(welcome).await?;
        while !(this.is_stopping && this.identifiers.are_confirmed()) {
            let probe_at =
                this.change.as_ref().and_then(Change::probe_at).filter(|_| this.session.inbox.is_idle());
            let has_room = this.session.inbox.has_room();
            // The connection is served while messages wait for the disk, or the broker would hang up on a slow one.
            tokio::select! {
                biased;
                _ = this.session.stop.changed(), if !this.is_stopping => this.is_stopping = true,
                stored = this.session.inbox.stored() => this.on_stored(stored.ok_or(End::Stopped)?)?,
                event = this.link.next(has_room) => this.on_event(event?).await?,
                Some(()) = OptionFuture::from(probe_at.map(sleep_until)) => {
                    this.link.send(Request::Ping)?;
                    this.on_change(Change::probe);
                }
            }
            if this.identifiers.start_confirming() {
                let topic = format!("{}/acknowledged", this.session.hello.client_id);
                this.link.send(Request::Unsubscribe(CONFIRM, topic))?;
            }
        }
        Err(End::Stopped)
    }

    async fn begin(&mut self, welcome: &Welcome) -> Result<(), End> {
        let session = &mut *self.session;
        session.inbox.reconnect(welcome.has_session).await;
        if !welcome.has_session {
            session.is_in_doubt = false;
            session.inbox.forget(|_| true).await;
            if !std::mem::take(&mut session.noted).is_empty() {
                session.inbox.miss("has kept no session for the gauge").await;
            }
        }
        let was_version_5 = session.inbox.habits.is_version_5;
        session.inbox.habits.signs.is_inherited |= !session.noted.is_empty() && was_version_5.is_none();
        self.is_foreign = !session.noted.is_empty() && was_version_5 == Some(!welcome.is_version_5);
        session.fallbacks = if welcome.is_version_5 { 0 } else { session.fallbacks.saturating_add(1) };
        if !welcome.is_version_5 {
            if was_version_5 != Some(false) && session.fallbacks < FALLBACKS_MIN {
                return Err(End::Fallback);
            }
            session.warn("speaks only MQTT 3.1.1".into()).await;
        }
        if let Some(seconds) = welcome.expiry_s.filter(|&seconds| seconds < session.hello.expiry_s) {
            session.warn(format!("keeps messages for only {seconds} s while the gauge is away")).await;
        }
        if session.inbox.wants_uptime().await {
            self.link.send(Request::Fetch(TAKE_UPTIME, uptime::TOPIC.into()))?;
            self.link.send(Request::Unsubscribe(LEAVE_UPTIME, uptime::TOPIC.into()))?;
        }
        if session.is_in_doubt {
            // A session that was made unseen has no topic. So a message before this ping's answer shows the old one.
            return Ok(self.link.send(Request::Ping)?);
        }
        self.take_up_session().await;
        Ok(())
    }

    /// Once it is known whether the broker has kept the session.
    async fn take_up_session(&mut self) {
        let session = &mut *self.session;
        session.is_in_doubt = false;
        if self.is_foreign {
            self.change.insert(Change::new(Vec::new())).give_up_at(Instant::now() + LEAVE_PATIENCE);
            return session.inbox.note_topics(&session.noted).await;
        }
        session.inbox.habits.is_version_5 = Some(self.is_version_5);
        let earlier = Vec::from_iter(session.noted.iter().filter(|topic| **topic != session.topic).cloned());
        // Each new topic is a change of its own.
        session.inbox.habits.keeps_topics &= session.noted.last() == Some(&session.topic);
        if !earlier.is_empty() && !session.inbox.habits.keeps_topics {
            session.inbox.tell(Notice::Leaving(earlier.join(" and "))).await;
            self.change = Some(Change::new(earlier));
        }
        session.noted.retain(|topic| *topic != session.topic);
        session.noted.push(session.topic.clone());
        // A topic is on disk before the broker is asked for it, or a kill could leave it in the session for ever.
        session.inbox.note_topics(&session.noted).await;
    }

    /// To leave an earlier topic first would lose what is published in between.
    fn subscribe(&mut self) -> Result<(), End> {
        self.link.send(Request::Subscribe(TAKE, self.session.topic.clone(), self.label))?;
        self.topic = Topic::Asked;
        self.leave_next()
    }

    fn leave_next(&mut self) -> Result<(), End> {
        if let Some(topic) = self.change.as_ref().and_then(|change| change.earlier.last()) {
            self.link.send(Request::Unsubscribe(LEAVE, topic.clone()))?;
        }
        Ok(())
    }

    fn on_stored(&mut self, stored: Stored) -> Result<(), End> {
        match stored {
            Stored::Topics
                if self.topic == Topic::Unasked
                    && !self.is_foreign
                    && !self.session.is_in_doubt
                    && self.session.inbox.has_noted_topics() =>
            {
                self.subscribe()?
            }
            Stored::Message(id) => {
                self.link.send(Request::Acknowledge(id))?;
                self.identifiers.acknowledge(id);
                if self.session.inbox.queue.acknowledge() {
                    self.link.send(Request::Ping)?;
                }
            }
            Stored::Topics | Stored::Other => {}
        }
        Ok(())
    }

    async fn on_event(&mut self, event: Event) -> Result<(), End> {
        self.expects_old |= matches!(event, Event::Answer(TAKE | TAKE_AGAIN.., _));
        // What comes after a stop stays at the broker.
        if matches!(event, Event::Pong) && !self.is_stopping && self.session.inbox.queue.hear_pong() {
            self.link.send(Request::Ping)?;
        }
        match event {
            Event::Message(message) if message.topic == uptime::TOPIC && message.id.is_none() => {
                self.session.inbox.hear_uptime(&message.payload).await;
            }
            Event::Answer(LEAVE_UPTIME, _) => self.session.inbox.doubt_uptime().await,
            Event::Message(mut message) => {
                // Only a subscription brings old messages.
                let habits = &mut self.session.inbox.habits;
                if habits.signs.is_inherited
                    && !self.is_foreign
                    && message.is_old
                    && !message.is_repeat
                    && !self.expects_old
                {
                    (habits.is_version_5, self.is_foreign) = (Some(true), true);
                    self.take_up_session().await;
                }
                message.is_retained |= self.is_foreign && std::mem::take(&mut message.is_old);
                if self.session.is_in_doubt {
                    self.take_up_session().await;
                }
                self.on_change(Change::hear_message);
                self.on_message(&message).await?;
            }
            Event::Answer(TAKE, answer) => self.on_taken(answer).await?,
            Event::Answer(LEAVE, answer) => self.on_left(answer).await?,
            Event::Answer(CONFIRM, _) => {
                let confirmed = self.identifiers.confirm();
                self.session.inbox.forget(move |id| confirmed.contains(&id)).await;
            }
            Event::Pong if self.session.is_in_doubt => {
                self.session.inbox.miss("may have begun a new session at a connection that broke off").await;
                self.take_up_session().await;
            }
            Event::Pong if self.session.inbox.queue.is_draining() => {}
            Event::Pong if !self.is_stopping && self.change.as_ref().is_some_and(Change::is_drained) => {
                self.on_drained().await?;
            }
            Event::Pong if self.session.inbox.is_idle() => {
                self.expects_old = false;
                self.session.inbox.pulse.note(self.session.inbox.queue.watch);
                self.session.inbox.relapse.end_replay();
                if !self.identifiers.has_repeated {
                    self.session.inbox.doubt_twin().await;
                }
            }
            Event::Answer(..) | Event::Pong => {}
        }
        Ok(())
    }

    /// The session has subscriptions that the gauge cannot be rid of. To discard it loses what is published meanwhile.
    async fn on_drained(&mut self) -> Result<(), End> {
        let session = &mut *self.session;
        let why = match self.is_foreign {
            true => "has changed its version of MQTT",
            false => "does not let the earlier topic be left",
        };
        let brings_copies = |topic: &String| *topic != session.topic && may_overlap(topic, &session.topic);
        if self.is_foreign || session.noted.iter().any(brings_copies) {
            session.warn(format!("{why}, so its session is begun anew")).await;
            return Err(End::Stuck);
        }
        session.warn(format!("{why}, so its messages are ignored")).await;
        (self.change, session.inbox.habits.keeps_topics) = (None, true);
        session.inbox.note_topics(&session.noted).await;
        self.tell_if_listening().await;
        Ok(())
    }

    async fn on_message(&mut self, message: &Message) -> Result<(), End> {
        let inbox = &mut self.session.inbox;
        let is_repeat = message.is_repeat;
        match message.id {
            Some(id) if self.is_stopping => {
                self.identifiers.pass_over(id);
                inbox.forget(move |other| other == id && !is_repeat).await;
                return Ok(());
            }
            Some(id) => {
                inbox.habits.signs.counts_up |= !is_repeat && self.identifiers.has_free_below(id);
                if let Some(open) = self.identifiers.take(id, is_repeat) {
                    inbox.forget(move |id| !open.contains(&id)).await;
                }
            }
            None => {}
        }
        let change = self.change.as_mut().filter(|_| self.topic == Topic::Taken);
        let is_copy = || change.is_some_and(|change| change.is_copy(message));
        let new_topic = inbox.take(message, is_copy, self.is_version_5).await;
        if let Some(nth) = new_topic.filter(|_| self.topic != Topic::Unasked) {
            self.link.send(Request::Subscribe(TAKE_AGAIN + nth, self.session.topic.clone(), self.label))?;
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
        if !self.is_stopping {
            self.session.inbox.queue.hear_grant();
        }
        self.on_change(|change| change.give_up_at(Instant::now() + LEAVE_PATIENCE));
        self.tell_if_listening().await;
        Ok(())
    }

    async fn on_left(&mut self, answer: Answer) -> Result<(), End> {
        let Some(change) = &mut self.change else { return Ok(()) };
        if let Answer::Refused(words) = answer {
            change.give_up_at(Instant::now());
            self.session.warn(format!("refuses to end the earlier topic: it says {words}")).await;
            return Ok(());
        }
        change.leave_one();
        if !change.earlier.is_empty() {
            return self.leave_next();
        }
        self.change = None;
        self.session.noted = vec![self.session.topic.clone()];
        self.session.inbox.note_topics(&self.session.noted).await;
        self.tell_if_listening().await;
        Ok(())
    }

    async fn tell_if_listening(&mut self) {
        if self.topic == Topic::Taken && self.change.is_none() {
            self.session.complaint = None;
            self.session.inbox.tell(Notice::Listening(self.session.topic.clone())).await;
        }
    }

    fn on_change(&mut self, act: impl FnOnce(&mut Change)) {
        if let Some(change) = &mut self.change {
            act(change);
        }
    }
}
