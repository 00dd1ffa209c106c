//! The challenges of gates that do not trust their own clocks. A state that names one was issued after it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use rumqttc::mqttbytes::QoS;
use rumqttc::mqttbytes::v5::Packet;
use rumqttc::{AsyncClient, Event};
use tokio::task::JoinSet;

use super::Mqtt;
use super::publisher::RECONNECT_AFTER;
use crate::state::{Challenge, Secret, wall_ms};

/// A challenge is answered while its time is this near to ours. So a stranger who sends old ones fills nothing.
const NEAR_MS_MAX: u64 = 5_000;
const PACKET_BYTES_MAX: u32 = 4_096;

pub(super) struct Challenges {
    /// Each nonce, with the time of the gate that sent it.
    heard: Arc<Mutex<BTreeMap<String, u64>>>,
    /// It is one of its own, so that nothing that is published there can hold up the state.
    _connection: JoinSet<()>,
}

impl Challenges {
    pub(super) fn listen(mqtt: &Mqtt, secret: Secret) -> Self {
        let mut options = mqtt.broker.options(&format!("tidewatch-follow-{}.challenge", mqtt.prefix));
        options.set_max_packet_size(Some(PACKET_BYTES_MAX));
        let (client, mut events) = AsyncClient::builder(options).capacity(1).build();
        let (topic, heard) = (Challenge::topic(&mqtt.prefix), Arc::<Mutex<BTreeMap<_, _>>>::default());
        let (mut connection, noted) = (JoinSet::new(), heard.clone());
        connection.spawn(async move {
            loop {
                match events.poll().await {
                    Ok(Event::Incoming(Packet::ConnAck(_))) => {
                        _ = client.try_subscribe(&topic, QoS::AtMostOnce)
                    }
                    Ok(Event::Incoming(Packet::Publish(message))) => {
                        let challenge = Challenge::open(&message.payload, &secret);
                        let near =
                            challenge.filter(|it| is_near(it.time_ms)).map(|it| (it.nonce, it.time_ms));
                        noted.lock().unwrap_or_else(PoisonError::into_inner).extend(near);
                    }
                    Ok(_) => {}
                    Err(_) => tokio::time::sleep(RECONNECT_AFTER).await,
                }
            }
        });
        Self { heard, _connection: connection }
    }

    pub(super) fn nonces(&self) -> Vec<String> {
        let mut heard = self.heard.lock().unwrap_or_else(PoisonError::into_inner);
        heard.retain(|_, time_ms| is_near(*time_ms));
        heard.keys().cloned().collect()
    }
}

fn is_near(time_ms: u64) -> bool {
    time_ms.abs_diff(wall_ms()) <= NEAR_MS_MAX
}
