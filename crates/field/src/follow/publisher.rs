//! Messages to an MQTT broker, each delivered at least once.

use std::time::Duration;

use rumqttc::mqttbytes::QoS;
use rumqttc::mqttbytes::v5::LastWill;
use rumqttc::{AsyncClient, ConnectionError, EventLoop, PublishNoticeError, PublishOptions};
use tokio::task::JoinSet;

use super::{FollowError, Mqtt, Notice, Notify};

/// Messages waiting for the connection. Beyond these, the follower waits too.
const QUEUED_MAX: usize = 4_096;
const RECONNECT_AFTER: Duration = Duration::from_millis(500);

pub(super) struct Publisher {
    client: AsyncClient,
    prefix: String,
    /// Dropped with the publisher, which breaks the connection, so the broker publishes our will.
    _connection: JoinSet<()>,
}

/// A topic under the prefix, and a payload.
pub(super) type Message = (String, String);

impl Publisher {
    pub(super) fn connect(mqtt: Mqtt, notify: Notify) -> Result<Self, FollowError> {
        if !rumqttc::valid_topic(&mqtt.prefix) {
            return Err(FollowError::Broker(format!("`{}` cannot begin a topic", mqtt.prefix)));
        }
        let mut options = mqtt.broker.options(&format!("tidewatch-follow-{}", mqtt.prefix));
        let will = r#"{"view":"stale","why":"the follower has stopped"}"#;
        options.set_last_will(LastWill::new(
            format!("{}/view", mqtt.prefix),
            will,
            QoS::AtLeastOnce,
            true,
            None,
        ));
        let (client, events) =
            AsyncClient::builder(options).capacity(QUEUED_MAX).try_build().map_err(refused)?;
        let mut connection = JoinSet::new();
        connection.spawn(stay_connected(events, notify));
        Ok(Self { client, prefix: mqtt.prefix, _connection: connection })
    }

    /// Returns once the broker has acknowledged every message, however long it is away.
    pub(super) async fn publish(&self, mut messages: &[Message], retain: bool) -> Result<(), FollowError> {
        while !messages.is_empty() {
            let mut notices = Vec::new();
            for (topic, payload) in messages {
                let (topic, options) = (format!("{}/{topic}", self.prefix), PublishOptions::at_least_once());
                let queued = self.client.publish_tracked(topic, payload.clone(), options.retain(retain));
                notices.push(queued.await.map_err(refused)?);
            }
            // Starting again from the first that was lost repeats some, but keeps them in order.
            for notice in notices {
                match notice.wait_completion_async().await {
                    Ok(()) => messages = &messages[1..],
                    Err(PublishNoticeError::SessionReset) => break,
                    Err(error) => return Err(refused(error)),
                }
            }
        }
        Ok(())
    }
}

async fn stay_connected(mut events: EventLoop, notify: Notify) {
    let mut away = false;
    loop {
        match events.poll().await {
            Ok(_) if std::mem::take(&mut away) => notify(Notice::BrokerBack),
            Ok(_) => {}
            Err(ConnectionError::RequestsDone) => return,
            Err(error) => {
                if !std::mem::replace(&mut away, true) {
                    notify(Notice::BrokerAway(error.to_string()));
                }
                tokio::time::sleep(RECONNECT_AFTER).await;
            }
        }
    }
}

fn refused(error: impl std::error::Error) -> FollowError {
    FollowError::Broker(error.to_string())
}
