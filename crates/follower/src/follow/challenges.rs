//! Gates' challenges. A state that names one was issued after it.
//!
//! A follower whose machine was paused, clocks and all, takes its old view for a fresh one. Only the gate's clock shows
//! the pause: it is further ahead than it was. So a challenge with a new lead waits for a view that is newer than that lead.
//! That is for gates of earlier releases, which do not wait for a newer view by themselves.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rumqttc::mqttbytes::QoS;
use rumqttc::mqttbytes::v5::{Packet, SubscribeReasonCode};
use rumqttc::{AsyncClient, ConnectionError, Event};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

use super::Mqtt;
use super::publisher::{Link, RECONNECT_AFTER};
use super::trouble::Trouble;
use crate::credential::Secret;
use crate::state::{Challenge, wall_ms};

/// A challenge is named in the states of this long.
const ANSWER_FOR: Duration = Duration::from_secs(3);
/// Of those whose time is further from ours, only the newest few are. So a stranger who sends old ones again
/// fills nothing, and crowds out no gate whose clock agrees with ours.
const NEAR_SECONDS_MAX: i64 = 4;
const FAR_MAX: usize = 64;
/// A lead that is not seen for this long is new again. Our clock may have been set right, and then paused as before.
const LEAD_LIFE: Duration = Duration::from_secs(5);
/// The leads that are remembered. Those that were last seen longest ago go first.
const LEADS_MAX: usize = 1_024;
const PACKET_BYTES_MAX: u32 = 4_096;

pub(super) struct Challenges {
    heard: Arc<Heard>,
    /// It is one of its own, so that nothing that is published there can hold up the state.
    _connection: JoinSet<()>,
}

#[derive(Default)]
struct Heard {
    notes: Mutex<Notes>,
    arrival: Notify,
}

/// A *lead* is the whole seconds by which a challenge's time was ahead of ours.
#[derive(Default)]
struct Notes {
    /// Each nonce, with when it came and its lead.
    nonces: BTreeMap<String, (Instant, i64)>,
    /// When each lead was first and last seen.
    leads: BTreeMap<i64, (Instant, Instant)>,
}

impl Challenges {
    /// A subscriber cannot tell a dead connection from a quiet one. So it takes a new one whenever the `state`'s is lost.
    pub(super) fn listen(
        mqtt: &Mqtt,
        secret: Secret,
        mut state: watch::Receiver<Link>,
        notify: super::Notify,
    ) -> Self {
        let mut options = mqtt.broker.options(&format!("tidewatch-follow-{}.challenge", mqtt.prefix));
        options.set_max_packet_size(Some(PACKET_BYTES_MAX));
        let (client, mut events) = AsyncClient::builder(options).capacity(1).build();
        let (topic, heard) = (Challenge::topic(&mqtt.prefix), Arc::<Heard>::default());
        let (mut connection, noted) = (JoinSet::new(), heard.clone());
        connection.spawn(async move {
            let (mut losses, mut trouble) = (0, Trouble::default());
            loop {
                let event = tokio::select! {
                    event = events.poll() => event,
                    Ok(link) = state.wait_for(|link| link.losses > losses) => {
                        losses = link.losses;
                        events.clean();
                        continue;
                    }
                };
                match event {
                    Ok(Event::Incoming(Packet::ConnAck(_))) => {
                        _ = client.try_subscribe(&topic, QoS::AtMostOnce)
                    }
                    Ok(Event::Incoming(Packet::Publish(message))) => {
                        if let Some(challenge) = Challenge::open(&message.payload, &secret) {
                            noted.note(challenge);
                        }
                    }
                    Ok(Event::Incoming(Packet::SubAck(answer))) => match answer.return_codes.first() {
                        Some(SubscribeReasonCode::Success(_)) | None => _ = trouble.end(),
                        Some(code) => {
                            trouble.tell(&notify, format!("no gate's challenge can be heard: {code:?}"))
                        }
                    },
                    Ok(_) => {}
                    Err(error) => {
                        // The other connections tell of a broker that is away, but this one may be refused alone.
                        if matches!(error, ConnectionError::ConnectionRefused(_)) {
                            trouble.tell(&notify, format!("no gate's challenge can be heard: {error}"));
                        }
                        tokio::time::sleep(RECONNECT_AFTER).await;
                    }
                }
            }
        });
        Self { heard, _connection: connection }
    }

    /// Returns when a new one has come.
    pub(super) async fn arrival(challenges: Option<&Self>) {
        match challenges {
            Some(it) => it.heard.arrival.notified().await,
            None => std::future::pending().await,
        }
    }

    /// Those that may be answered with a view of the log as it stood at this moment.
    pub(super) fn nonces(&self, view: Instant) -> Vec<String> {
        self.heard.current().answerable(view)
    }
}

impl Heard {
    fn note(&self, Challenge { nonce, time_ms }: Challenge) {
        self.current().add(nonce, time_ms.wrapping_sub(wall_ms()).cast_signed() / 1_000);
        self.arrival.notify_one();
    }

    fn current(&self) -> MutexGuard<'_, Notes> {
        let mut notes = self.notes.lock().unwrap_or_else(PoisonError::into_inner);
        notes.nonces.retain(|_, (came, _)| came.elapsed() < ANSWER_FOR);
        notes.leads.retain(|_, (_, last)| last.elapsed() < LEAD_LIFE);
        notes
    }
}

impl Notes {
    fn add(&mut self, nonce: String, lead: i64) {
        let now = Instant::now();
        self.nonces.entry(nonce).or_insert((now, lead));
        let far = || self.nonces.iter().filter(|(_, (_, lead))| lead.abs() > NEAR_SECONDS_MAX);
        if far().count() > FAR_MAX
            && let Some(oldest) = far().min_by_key(|(_, (came, _))| *came).map(|(nonce, _)| nonce.clone())
        {
            self.nonces.remove(&oldest);
        }
        self.leads.entry(lead).or_insert((now, now)).1 = now;
        if self.leads.len() > LEADS_MAX
            && let Some((&oldest, _)) = self.leads.iter().min_by_key(|(_, (_, last))| *last)
        {
            self.leads.remove(&oldest);
        }
    }

    fn answerable(&self, view: Instant) -> Vec<String> {
        let is_known =
            |lead: i64| self.leads.range(lead - 1..=lead + 1).any(|(_, (first, _))| *first <= view);
        let due = self.nonces.iter().filter(|(_, (_, lead))| *lead == 0 || is_known(*lead));
        due.map(|(nonce, _)| nonce.clone()).collect()
    }
}

#[test]
fn old_challenges_that_are_sent_again_crowd_out_no_gate() {
    let (heard, view) = (Heard::default(), Instant::now());
    heard.note(Challenge { nonce: "ours".into(), time_ms: wall_ms() });
    for old in 0..2 * LEADS_MAX as u64 {
        heard.note(Challenge { nonce: old.to_string(), time_ms: 1_000 * old });
    }
    let notes = heard.current();
    assert_eq!(notes.answerable(view), ["ours"]);
    assert_eq!((notes.nonces.len(), notes.leads.len()), (FAR_MAX + 1, LEADS_MAX));
}

#[test]
fn a_gate_whose_clock_has_gained_on_ours_waits_for_a_newer_view_once() {
    let (mut notes, before) = (Notes::default(), Instant::now() - Duration::from_secs(1));
    notes.add("first".into(), 3_600);
    assert!(notes.answerable(before).is_empty());
    let view = notes.leads[&3_600].0;
    notes.add("second".into(), 3_601);
    notes.add("after a pause".into(), 3_650);
    assert_eq!(notes.answerable(view), ["first", "second"]);
}
