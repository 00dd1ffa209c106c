//! Gives up a publisher's connection that a NAT has dropped in silence.
//!
//! The library's pings notice that 10 s after the last message, which is twice the time of a gate's relay.

use std::io;

use rumqttc::mqttbytes::v5::Packet;
use rumqttc::{ConnectionError, Event, EventLoop, Outgoing};
use tidewatch_net::silence::Silence;
use tokio::time::{Instant, timeout_at};

/// Watches a connection that publishes at QoS 1. Its messages should be alike in size: a large one that follows a
/// small one over a thin link looks like silence.
#[derive(Default)]
pub struct Watchdog(Silence);

impl Watchdog {
    /// The next event. If an acknowledgement is overdue it fails, and the next call connects again.
    pub async fn poll(&mut self, events: &mut EventLoop) -> Result<Event, ConnectionError> {
        let event = match self.0.deadline() {
            None => events.poll().await,
            Some(deadline) => timeout_at(deadline, events.poll()).await.unwrap_or_else(|_| {
                events.clean();
                Err(io::Error::new(io::ErrorKind::TimedOut, "it has stopped answering").into())
            }),
        };
        match &event {
            Ok(Event::Outgoing(Outgoing::Publish(_))) => self.0.ask(Instant::now()),
            Ok(Event::Incoming(Packet::PubAck(_))) => {
                self.0.hear(Instant::now());
                self.0.has_served = true;
            }
            Ok(_) => {}
            Err(_) => *self = Self::default(),
        }
        event
    }
}
