//! Gives up a publisher's connection that a NAT has dropped in silence.
//!
//! The library's pings notice that 10 s after the last message, which is twice the time of a gate's relay.

use std::io;
use std::time::Duration;

use rumqttc::mqttbytes::v5::Packet;
use rumqttc::{ConnectionError, Event, EventLoop, Outgoing};
use tidewatch_net::silence::Silence;
use tokio::time::{Instant, timeout_at};

/// Time for TCP to send a segment three times more. With less, a far link that loses a few packets has live connections
/// ended, and drops the relay more often than with no watchdog. See `journal/decisions/tls.md`.
const PATIENCE_ROUND_TRIPS: u32 = 12;

/// Watches a connection that publishes at QoS 1. Its messages should be alike in size: a large one that follows a
/// small one over a thin link looks like silence.
#[derive(Default)]
pub struct Watchdog {
    silence: Silence,
    /// The quickest acknowledgement on this connection.
    round_trip: Option<Duration>,
}

impl Watchdog {
    /// The next event. If an acknowledgement is overdue it fails, and the next call connects again.
    pub async fn poll(&mut self, events: &mut EventLoop) -> Result<Event, ConnectionError> {
        let patience = PATIENCE_ROUND_TRIPS * self.round_trip.unwrap_or_default();
        let event = match self.silence.deadline(patience) {
            None => events.poll().await,
            Some(deadline) => timeout_at(deadline, events.poll()).await.unwrap_or_else(|_| {
                events.clean();
                Err(io::Error::new(io::ErrorKind::TimedOut, "it has stopped answering").into())
            }),
        };
        match &event {
            Ok(Event::Outgoing(Outgoing::Publish(_))) => self.silence.ask(Instant::now()),
            Ok(Event::Incoming(Packet::PubAck(_))) => {
                self.round_trip = self.silence.hear(Instant::now()).into_iter().chain(self.round_trip).min();
                self.silence.has_served = true;
            }
            Ok(_) => {}
            Err(_) => *self = Self::default(),
        }
        event
    }
}
