//! Where a gauge's values come from.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};

use super::input::{self, BadInput, Columns, Sample};
use super::{Notice, Subscription, lines, mqtt};

/// The longest line or message.
pub(super) const INPUT_BYTES_MAX: usize = 64 * 1024;
/// The most rows that a source reads ahead of a gauge that cannot store them: 36 hours at one every 2 s.
pub(super) const AHEAD_MAX: usize = 65_536;

/// A stream of values. It lets go of them only once the gauge has stored them, or is long in doing so.
pub struct Source {
    pub(super) deliveries: mpsc::Receiver<Delivery>,
    /// Once this is set, the source finishes what it has begun, and ends.
    pub(super) stop: watch::Sender<bool>,
    /// Whether it keeps what is not acknowledged, through a power cut too.
    pub(super) is_durable: bool,
    /// Whether it has let go of rows that are not stored, or has long held some back, so that the gauge should wait for room.
    pub(super) has_let_go: Arc<AtomicBool>,
    /// Whether it is a regular file, whose bookmark says so once it is all saved.
    pub(super) is_file: bool,
}

pub(super) enum Delivery {
    Message(Message),
    /// The source will not send the messages with these keys again.
    Forget(Box<dyn Fn(Key) -> bool + Send>),
    Notice(Notice),
    Failed(String),
}

/// An MQTT message, or the lines of one read.
pub(super) struct Message {
    /// `None` if it can never come again.
    pub(super) origin: Option<Origin>,
    pub(super) rows: Rows,
    /// Called once its samples are on disk.
    pub(super) stored: Box<dyn FnOnce() + Send>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Rows {
    pub(super) samples: Vec<Sample>,
    #[serde(skip)]
    pub(super) skipped: Vec<Notice>,
    /// The skipped rows, as lines for the spool's file of them.
    pub(super) kept: String,
}

/// How a message is known if it comes again.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Origin {
    pub(super) key: Key,
    /// Of its bytes.
    pub(super) digest: u64,
    /// Whether the source may have sent it before.
    pub(super) is_repeat: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Key {
    /// MQTT's packet identifier, which a broker uses again once it has the acknowledgement.
    Packet(u16),
    /// Drawn at random for each read.
    Lines(u64),
}

impl Source {
    /// Lines of CSV or SenML, read on a thread of their own. `columns` holds until a header replaces it.
    /// It keeps its place in `spool`, which the gauge must have opened.
    pub fn lines(input: File, columns: Columns, spool: &Path) -> io::Result<Self> {
        let ((sender, deliveries), (stop, stopped)) = (mpsc::channel(AHEAD_MAX), watch::channel(false));
        let is_file = input.metadata()?.is_file();
        let has_let_go = lines::spawn(input, columns, spool, sender, stopped)?;
        Ok(Self { deliveries, stop, is_durable: false, has_let_go, is_file })
    }

    /// The messages of an MQTT topic, without end. It must be called on a Tokio runtime.
    pub fn mqtt(subscription: Subscription, columns: Columns, spool: &Path) -> Self {
        let ((sender, deliveries), (stop, stopped)) = (mpsc::channel(AHEAD_MAX), watch::channel(false));
        lines::hand_over_reserve(spool, &sender);
        tokio::spawn(mqtt::listen(subscription, columns, spool.into(), sender, stopped));
        Self { deliveries, stop, is_durable: true, has_let_go: Arc::default(), is_file: false }
    }
}

impl Rows {
    /// Adds the rows of a line or message.
    pub(super) fn read(&mut self, bytes: &[u8], columns: &mut Columns, place: &str, now: Timestamp) {
        if bytes.len() > INPUT_BYTES_MAX {
            return self.skip(place, BadInput::TooLong, bytes, now);
        }
        let text = String::from_utf8_lossy(bytes);
        let mut pack = Some(bytes);
        for (line, row) in input::parse_text(&text, columns, now) {
            match (row, line) {
                (Ok(sample), _) => self.samples.push(sample),
                (Err(why), None) => self.skip(place, why, pack.take().unwrap_or_default(), now),
                (Err(why @ BadInput::Header(_)), Some(line)) => self.skip(place, why, line.as_bytes(), now),
                (Err(why), Some(line)) => {
                    if has_digit(line.as_bytes()) {
                        let name = if line.split(',').all(|cell| cell.contains('=')) { "time=" } else { "" };
                        self.kept += &format!("{name}{now:.3},{line}\n");
                    }
                    self.skipped.push(Notice::Skipped { place: place.into(), why });
                }
            }
        }
    }

    /// Skips what no columns would make a sound row of. It is kept as a comment, so that no gauge reads it.
    pub(super) fn skip(&mut self, place: &str, why: BadInput, bytes: &[u8], now: Timestamp) {
        if has_digit(bytes) || matches!(why, BadInput::Header(_)) {
            let text = bytes[..bytes.len().min(INPUT_BYTES_MAX)].escape_ascii();
            self.kept += &format!("# {now:.3} {}: {text}\n", why.to_string().replace(['\n', '\r'], " "));
        }
        self.skipped.push(Notice::Skipped { place: place.into(), why });
    }

    pub(super) fn is_empty(&self) -> bool {
        self.samples.is_empty() && self.skipped.is_empty()
    }

    /// What it counts for against [`AHEAD_MAX`].
    pub(super) fn weight(&self) -> usize {
        (self.samples.len() + self.skipped.len()).clamp(1, AHEAD_MAX)
    }
}

/// Without one, it holds no value.
fn has_digit(bytes: &[u8]) -> bool {
    bytes.iter().any(u8::is_ascii_digit)
}

pub(super) fn digest(parts: &[&[u8]]) -> u64 {
    let mut hasher = blake3::Hasher::new();
    parts.iter().for_each(|part| _ = hasher.update(&part.len().to_le_bytes()).update(part));
    let hash = hasher.finalize();
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}
