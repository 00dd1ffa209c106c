//! Messages to an MQTT broker, each delivered at least once. None is retained.

use std::io;
use std::time::Duration;

use rumqttc::mqttbytes::QoS;
use rumqttc::mqttbytes::v5::{Packet, Publish};
use rumqttc::{AsyncClient, ConnectionError, Event, EventLoop, PublishNoticeError, PublishOptions};
use tidewatch_mqtt::Watchdog;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::trouble::Trouble;
use super::{FollowError, Mqtt, Notify};

/// Messages waiting for the connection. Beyond these, the follower waits too.
const QUEUED_MAX: usize = 4_096;
pub(super) const RECONNECT_AFTER: Duration = Duration::from_millis(500);

pub(super) struct Publisher {
    client: AsyncClient,
    prefix: String,
    link: watch::Sender<Link>,
    /// Dropped with the publisher, which ends the connection.
    _connection: JoinSet<()>,
}

/// What is known of the connection.
#[derive(Clone, Copy, Default)]
pub(super) struct Link {
    /// `None` until the first try has ended.
    pub(super) is_up: Option<bool>,
    /// How often it has been up and then lost.
    pub(super) losses: u64,
    /// The largest packet, and the most unacknowledged messages, that the broker last said it takes.
    packet_bytes_max: Option<u32>,
    pub(super) in_flight_max: Option<u16>,
    /// Whether it last said that it takes nothing above QoS 0.
    lacks_qos_1: bool,
    /// The least time that it has taken to acknowledge a message, since it was last away.
    pub(super) round_trip: Option<Duration>,
}

/// A topic under the prefix, and a payload.
pub(super) type Message = (String, String);

impl Publisher {
    /// The client id is `tidewatch-follow-PREFIX`, and then `suffix`.
    pub(super) fn connect(mqtt: &Mqtt, suffix: &str, notify: Notify) -> Result<Self, FollowError> {
        Self::start(mqtt, suffix, None, notify)
    }

    /// For the state, which cannot wait for pings to find a connection dead. It has the plain client id, since a broker
    /// that knows no other must still get the state.
    pub(super) fn for_states(mqtt: &Mqtt, notify: Notify) -> Result<Self, FollowError> {
        Self::start(mqtt, "", Some(Watchdog::default()), notify)
    }

    fn start(
        mqtt: &Mqtt,
        suffix: &str,
        watchdog: Option<Watchdog>,
        notify: Notify,
    ) -> Result<Self, FollowError> {
        if !rumqttc::valid_topic(&mqtt.prefix) {
            return Err(FollowError::Broker(format!("`{}` cannot begin a topic", mqtt.prefix)));
        }
        let options = mqtt.broker.options(&format!("tidewatch-follow-{}{suffix}", mqtt.prefix));
        let (client, events) =
            AsyncClient::builder(options).capacity(QUEUED_MAX).try_build().map_err(refused)?;
        let (mut connection, link) = (JoinSet::new(), watch::Sender::default());
        connection.spawn(stay_connected(events, watchdog, link.clone(), notify));
        Ok(Self { client, prefix: mqtt.prefix.clone(), link, _connection: connection })
    }

    pub(super) fn link(&self) -> watch::Receiver<Link> {
        self.link.subscribe()
    }

    /// It returns once the broker has them all, however long it is away.
    /// It fails if the broker refuses one, or has said that it takes no such message.
    pub(super) async fn publish(&self, mut messages: &[Message]) -> Result<(), FollowError> {
        while !messages.is_empty() {
            let (mut notices, start) = (Vec::new(), Instant::now());
            for (topic, payload) in messages {
                let (topic, options) = (format!("{}/{topic}", self.prefix), PublishOptions::at_least_once());
                self.check(&topic, payload)?;
                let queued = self.client.publish_tracked(topic, payload.clone(), options);
                notices.push(queued.await.map_err(refused)?);
            }
            // Starting again from the first that was lost repeats some, but keeps them in order.
            for notice in notices {
                match notice.wait_completion_async().await {
                    Ok(()) => messages = &messages[1..],
                    Err(PublishNoticeError::SessionReset) => break,
                    Err(error) => return Err(refused(error)),
                }
                let took = start.elapsed();
                self.link.send_if_modified(|link| {
                    link.round_trip = Some(link.round_trip.map_or(took, |least| least.min(took)));
                    false
                });
            }
        }
        Ok(())
    }

    /// A packet that is past the broker's limits would end the connection, at every try.
    fn check(&self, topic: &str, payload: &str) -> Result<(), FollowError> {
        if self.link.borrow().lacks_qos_1 {
            return Err(FollowError::Broker("its Maximum QoS is 0, and a follower needs 1".into()));
        }
        let packet = Publish { pkid: 1, ..Publish::new(topic, QoS::AtLeastOnce, payload.to_owned(), None) };
        let (size, most) = (packet.size(), self.link.borrow().packet_bytes_max.unwrap_or(u32::MAX) as usize);
        let why = || format!("a message to {topic} is over the broker's maximum packet size of {most} bytes");
        (size <= most).then_some(()).ok_or_else(|| FollowError::Broker(why()))
    }
}

async fn stay_connected(
    mut events: EventLoop,
    mut watchdog: Option<Watchdog>,
    link: watch::Sender<Link>,
    notify: Notify,
) {
    let mut trouble = Trouble::default();
    loop {
        let event = match &mut watchdog {
            Some(watchdog) => watchdog.poll(&mut events).await,
            None => events.poll().await,
        };
        if let Ok(Event::Incoming(Packet::ConnAck(welcome))) = &event {
            let said = welcome.properties.as_ref();
            let (packet_bytes_max, in_flight_max) =
                said.map_or((None, None), |it| (it.max_packet_size, it.receive_max));
            let lacks_qos_1 = said.is_some_and(|it| it.max_qos == Some(0));
            link.send_modify(|link| {
                *link = Link {
                    is_up: Some(true),
                    packet_bytes_max,
                    in_flight_max,
                    lacks_qos_1,
                    round_trip: None,
                    losses: link.losses,
                };
            });
        }
        match event {
            Ok(_) if trouble.end() => notify("the broker is back".into()),
            Ok(_) => {}
            Err(ConnectionError::RequestsDone) => return,
            Err(error) => {
                link.send_modify(|link| link.losses += u64::from(link.is_up.replace(false) == Some(true)));
                trouble.tell(&notify, format!("waiting for the broker: {error}"));
                // A silence has been waited out already.
                if !matches!(&error, ConnectionError::Io(error) if error.kind() == io::ErrorKind::TimedOut) {
                    tokio::time::sleep(RECONNECT_AFTER).await;
                }
            }
        }
    }
}

fn refused(error: impl std::error::Error) -> FollowError {
    FollowError::Broker(error.to_string())
}
