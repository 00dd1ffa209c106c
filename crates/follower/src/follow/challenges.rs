//! Gates' challenges. A state that names one was issued after it.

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
use crate::credential::FollowerKey;
use crate::state::{Challenge, wall_ms};

/// A challenge is named in the states of this long.
const ANSWER_FOR: Duration = Duration::from_secs(3);
/// Of those whose time is further from ours, only the newest few are. So a stranger who sends old ones again
/// fills nothing, and crowds out no gate whose clock agrees with ours.
const NEAR_MS_MAX: u64 = 5_000;
const FAR_MAX: usize = 64;
const PACKET_BYTES_MAX: u32 = 4_096;

pub(super) struct Challenges {
    heard: Arc<Heard>,
    /// It is one of its own, so that nothing that is published there can hold up the state.
    _connection: JoinSet<()>,
}

#[derive(Default)]
struct Heard {
    nonces: Mutex<BTreeMap<String, Note>>,
    arrival: Notify,
}

struct Note {
    came: Instant,
    is_far: bool,
}

impl Challenges {
    /// A subscriber cannot tell a dead connection from a quiet one. So it takes a new one whenever the `state`'s is lost.
    pub(super) fn listen(
        mqtt: &Mqtt,
        key: FollowerKey,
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
                        if let Some(challenge) = Challenge::open(&message.payload, &key) {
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

    /// Those that the next state must name.
    pub(super) fn nonces(&self) -> Vec<String> {
        self.heard.current().keys().cloned().collect()
    }
}

impl Heard {
    fn note(&self, Challenge { nonce, time_ms }: Challenge) {
        let (mut nonces, is_far) = (self.current(), time_ms.abs_diff(wall_ms()) > NEAR_MS_MAX);
        nonces.entry(nonce).or_insert(Note { came: Instant::now(), is_far });
        let far = || nonces.iter().filter(|(_, note)| note.is_far);
        if far().count() > FAR_MAX
            && let Some(oldest) = far().min_by_key(|(_, note)| note.came).map(|(nonce, _)| nonce.clone())
        {
            nonces.remove(&oldest);
        }
        self.arrival.notify_one();
    }

    fn current(&self) -> MutexGuard<'_, BTreeMap<String, Note>> {
        let mut nonces = self.nonces.lock().unwrap_or_else(PoisonError::into_inner);
        nonces.retain(|_, note| note.came.elapsed() < ANSWER_FOR);
        nonces
    }
}

#[test]
fn old_challenges_that_are_sent_again_crowd_out_no_gate() {
    let heard = Heard::default();
    heard.note(Challenge { nonce: "ours".into(), time_ms: wall_ms() });
    for old in 0..2_048 {
        heard.note(Challenge { nonce: old.to_string(), time_ms: 1_000 * old });
    }
    let nonces = heard.current();
    assert!(nonces.contains_key("ours"));
    assert_eq!(nonces.len(), FAR_MAX + 1);
}
