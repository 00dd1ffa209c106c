//! A subscriber's connection to a broker, in MQTT 5 or else 3.1.1.
//!
//! It uses the library's packets without its event loop, which resends old requests on a new connection, drops
//! what it has read when a write fails, and holds a message of any size in memory.

mod frames;
mod v311;
mod v5;

use std::io;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tidewatch_net::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::{Instant, sleep_until};

use self::frames::Frames;
pub use self::frames::PAYLOAD_BYTES_MAX;
use crate::{Broker, KEEP_ALIVE_S, PATIENCE};

/// How a read fails when the broker has gone without a word.
const HANG_UPS: [io::ErrorKind; 2] = [io::ErrorKind::ConnectionReset, io::ErrorKind::UnexpectedEof];

/// Who connects, and on what terms.
#[derive(Debug, Clone)]
pub struct Hello {
    /// The name of the session.
    pub client_id: String,
    /// How long the broker is to keep the session. With 0 it also discards the one that it has.
    pub expiry_s: u32,
    /// The most messages that the broker may send ahead of their acknowledgements. MQTT 3.1.1 cannot say so.
    pub window: u16,
}

/// What a subscriber sends.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Request {
    /// Under this identifier, take a filter at QoS 1, without its retained messages. The broker is to label the
    /// filter's messages with the last number, which is under 2^28 and not 0.
    Subscribe(u16, String, Option<usize>),
    /// Under this identifier, leave a filter.
    Unsubscribe(u16, String),
    /// The message with this identifier is stored.
    Acknowledge(u16),
    /// Asks for an [`Event::Pong`].
    Ping,
}

/// What a broker sends.
#[derive(Debug)]
pub enum Event {
    /// A message.
    Message(Message),
    /// The answer to the request with this identifier.
    Answer(u16, Answer),
    /// Every ping so far has its answer.
    Pong,
}

/// What a broker makes of a request.
#[derive(Debug, PartialEq, Eq)]
pub enum Answer {
    /// It has done as it was asked.
    Granted,
    /// It gives the filter at QoS 0 only.
    AtMostOnce,
    /// It refuses, in these words.
    Refused(String),
}

/// A published message.
#[derive(Debug, Clone, Default)]
pub struct Message {
    /// Its packet identifier. At QoS 0 it has none, and never comes again.
    pub id: Option<u16>,
    /// The DUP flag.
    pub is_repeat: bool,
    /// Whether its publisher had it retained, which MQTT 3.1.1 does not tell.
    pub is_retained: bool,
    /// Whether it is an old one, which MQTT 3.1.1 sends at each subscription.
    pub is_old: bool,
    /// The labels of the filters that have brought it, which MQTT 5 calls subscription identifiers.
    pub labels: Vec<usize>,
    /// Its topic.
    pub topic: Bytes,
    /// Its payload, or as much of it as shows that it is over [`PAYLOAD_BYTES_MAX`].
    pub payload: Bytes,
}

/// Why there is no connection.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    /// The network failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The broker gave no reason.
    #[error("it has hung up")]
    Closed,
    /// The broker speaks no version that was offered.
    #[error("it speaks neither MQTT 5 nor 3.1.1")]
    Version,
    /// The broker refused or ended the connection, in these words.
    #[error("it says {0}")]
    Refused(String),
    /// What came is not MQTT.
    #[error("it sent a malformed packet: {0}")]
    Malformed(String),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Version {
    V5,
    V311,
}

impl Version {
    fn read(self, packet: BytesMut) -> Result<Incoming, LinkError> {
        match self {
            Self::V5 => v5::read(packet),
            Self::V311 => v311::read(packet),
        }
    }
}

/// A packet from the broker.
enum Incoming {
    Welcome(Welcome),
    Event(Event),
}

/// A broker's answer to a connection.
#[derive(Debug)]
pub struct Welcome {
    /// Whether it has kept the session.
    pub has_session: bool,
    /// Whether it speaks MQTT 5.
    pub is_version_5: bool,
    /// Whether it labels messages with their filters.
    pub has_labels: bool,
    /// How long it will keep the session, if it says so.
    pub expiry_s: Option<u32>,
    keep_alive_s: u16,
}

/// One connection. Nothing is sent or received but within [`Self::next`].
pub struct Link {
    reader: ReadHalf<Stream>,
    writer: WriteHalf<Stream>,
    /// Whether TLS holds nothing back of what was written.
    is_flushed: bool,
    version: Version,
    frames: Frames,
    unsent: BytesMut,
    ping_period: Duration,
    ping_at: Instant,
    pings_unanswered: u32,
    heard_at: Instant,
}

impl Link {
    /// Connects in the newest version that the broker speaks. Once it has reached the broker, it waits for `ready`
    /// before it asks for a session.
    pub async fn open(
        broker: &Broker,
        hello: &Hello,
        ready: impl Future<Output = ()>,
    ) -> Result<(Self, Welcome), LinkError> {
        let mut stream = broker.connect().await?;
        ready.await;
        // Some brokers refuse a version by hanging up. But so does one that is just being stopped.
        for _ in 0..2 {
            match Self::open_in(Version::V5, stream, broker, hello).await {
                Err(LinkError::Closed) => stream = broker.connect().await?,
                Err(LinkError::Version) => {
                    stream = broker.connect().await?;
                    break;
                }
                other => return other,
            }
        }
        Self::open_in(Version::V311, stream, broker, hello).await
    }

    async fn open_in(
        version: Version,
        stream: Stream,
        broker: &Broker,
        hello: &Hello,
    ) -> Result<(Self, Welcome), LinkError> {
        let (reader, writer) = tokio::io::split(stream);
        let mut unsent = BytesMut::new();
        match version {
            Version::V5 => v5::write_hello(broker, hello, &mut unsent)?,
            Version::V311 => v311::write_hello(broker, hello, &mut unsent)?,
        }
        let (now, frames) = (Instant::now(), Frames::default());
        let mut link = Self {
            reader,
            writer,
            is_flushed: true,
            version,
            frames,
            unsent,
            ping_period: PATIENCE,
            ping_at: now + PATIENCE,
            pings_unanswered: 0,
            heard_at: now,
        };
        let Incoming::Welcome(welcome) = link.exchange(true).await? else {
            return Err(LinkError::Malformed("it came before the CONNACK".into()));
        };
        link.ping_period = Duration::from_secs(welcome.keep_alive_s.clamp(1, KEEP_ALIVE_S).into());
        link.ping_at = Instant::now() + link.ping_period;
        Ok((link, welcome))
    }

    /// Queues a request.
    pub fn send(&mut self, request: Request) -> Result<(), LinkError> {
        if request == Request::Ping {
            self.pings_unanswered += 1;
            self.ping_at = Instant::now() + self.ping_period;
        }
        match self.version {
            Version::V5 => v5::write(request, &mut self.unsent),
            Version::V311 => v311::write(request, &mut self.unsent),
        }
    }

    /// The next event. Without `has_room` none comes, but the connection is kept alive. It is safe to cancel.
    pub async fn next(&mut self, has_room: bool) -> Result<Event, LinkError> {
        loop {
            match self.exchange(has_room).await? {
                Incoming::Event(Event::Pong) => {
                    self.pings_unanswered = self.pings_unanswered.saturating_sub(1);
                    if self.pings_unanswered == 0 {
                        return Ok(Event::Pong);
                    }
                }
                Incoming::Event(event) => return Ok(event),
                Incoming::Welcome(_) => return Err(malformed("a second CONNACK")),
            }
        }
    }

    async fn exchange(&mut self, has_room: bool) -> Result<Incoming, LinkError> {
        loop {
            if !has_room {
                self.heard_at = Instant::now();
            } else if let Some(packet) = self.frames.next(self.version)? {
                return self.version.read(packet);
            }
            // A broker that reads nothing must not make the acknowledgements pile up.
            let may_read = has_room && self.unsent.len() < 16 * PAYLOAD_BYTES_MAX;
            self.is_flushed &= self.unsent.is_empty();
            tokio::select! {
                biased;
                written = write_out(&mut self.writer, &mut self.unsent), if !self.is_flushed => {
                    self.is_flushed = true;
                    // What has come must still be read, since nobody repeats a message at QoS 0.
                    if written.is_err() {
                        self.unsent.clear();
                    }
                }
                () = sleep_until(self.ping_at) => self.send(Request::Ping)?,
                read = self.reader.read_buf(self.frames.room()), if may_read => match read {
                    Ok(1..) => self.heard_at = Instant::now(),
                    Err(error) if !HANG_UPS.contains(&error.kind()) => return Err(error.into()),
                    _ => return Err(LinkError::Closed),
                },
                () = sleep_until(self.heard_at + PATIENCE), if has_room => {
                    return Err(io::Error::from(io::ErrorKind::TimedOut).into());
                }
            }
        }
    }
}

/// If it is cancelled, `unsent` holds just what is left to write.
async fn write_out(writer: &mut WriteHalf<Stream>, unsent: &mut BytesMut) -> io::Result<()> {
    writer.write_all_buf(unsent).await?;
    writer.flush().await
}

/// How many whole packets a broker's bytes hold. This lets a fuzzer reach all that reads them.
#[doc(hidden)]
pub fn count_packets(bytes: &[u8], is_version_5: bool) -> Result<usize, LinkError> {
    let version = if is_version_5 { Version::V5 } else { Version::V311 };
    let (mut frames, mut count) = (Frames::default(), 0);
    frames.room().extend_from_slice(bytes);
    while let Some(packet) = frames.next(version)? {
        version.read(packet)?;
        count += 1;
    }
    Ok(count)
}

fn malformed(error: impl std::fmt::Display) -> LinkError {
    LinkError::Malformed(error.to_string())
}
