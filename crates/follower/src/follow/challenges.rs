//! Gates' challenges. A state that names one was issued after it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rumqttc::mqttbytes::QoS;
use rumqttc::mqttbytes::v5::Packet;
use rumqttc::{AsyncClient, Event};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use super::Mqtt;
use super::publisher::RECONNECT_AFTER;
use crate::state::{Challenge, Secret, wall_ms};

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
    /// Each nonce, with when it came and whether its time was far from ours.
    nonces: Mutex<BTreeMap<String, (Instant, bool)>>,
    arrival: Notify,
}

impl Challenges {
    pub(super) fn listen(mqtt: &Mqtt, secret: Secret) -> Self {
        let mut options = mqtt.broker.options(&format!("tidewatch-follow-{}.challenge", mqtt.prefix));
        options.set_max_packet_size(Some(PACKET_BYTES_MAX));
        let (client, mut events) = AsyncClient::builder(options).capacity(1).build();
        let (topic, heard) = (Challenge::topic(&mqtt.prefix), Arc::<Heard>::default());
        let (mut connection, noted) = (JoinSet::new(), heard.clone());
        connection.spawn(async move {
            loop {
                match events.poll().await {
                    Ok(Event::Incoming(Packet::ConnAck(_))) => {
                        _ = client.try_subscribe(&topic, QoS::AtMostOnce)
                    }
                    Ok(Event::Incoming(Packet::Publish(message))) => {
                        if let Some(challenge) = Challenge::open(&message.payload, &secret) {
                            noted.note(challenge);
                        }
                    }
                    Ok(_) => {}
                    Err(_) => tokio::time::sleep(RECONNECT_AFTER).await,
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

    pub(super) fn nonces(&self) -> Vec<String> {
        self.heard.current().keys().cloned().collect()
    }
}

impl Heard {
    fn note(&self, Challenge { nonce, time_ms }: Challenge) {
        let mut nonces = self.current();
        nonces.entry(nonce).or_insert((Instant::now(), time_ms.abs_diff(wall_ms()) > NEAR_MS_MAX));
        let far = || nonces.iter().filter(|(_, (_, is_far))| *is_far);
        if far().count() > FAR_MAX
            && let Some(oldest) = far().min_by_key(|(_, (came, _))| *came).map(|(nonce, _)| nonce.clone())
        {
            nonces.remove(&oldest);
        }
        self.arrival.notify_one();
    }

    fn current(&self) -> MutexGuard<'_, BTreeMap<String, (Instant, bool)>> {
        let mut nonces = self.nonces.lock().unwrap_or_else(PoisonError::into_inner);
        nonces.retain(|_, (came, _)| came.elapsed() < ANSWER_FOR);
        nonces
    }
}

#[test]
fn old_challenges_that_are_sent_again_crowd_out_no_gate() {
    let heard = Heard::default();
    heard.note(Challenge { nonce: "ours".into(), time_ms: wall_ms() });
    (0..4 * FAR_MAX).for_each(|old| heard.note(Challenge { nonce: old.to_string(), time_ms: 0 }));
    let nonces = heard.current();
    assert!(nonces.contains_key("ours") && nonces.len() == FAR_MAX + 1);
}
