//! What a gauge has to say to whoever runs it.

use std::fmt;
use std::path::PathBuf;

use tidewatch_client::{ReadError, Trouble};
use tidewatch_proof::Receipt;

use super::BadInput;

/// Something that happened. A healthy gauge gives only [`Notice::Saved`] and [`Notice::Listening`].
#[derive(Debug)]
pub enum Notice {
    /// An entry is saved, as this verified receipt shows. After a restart, one may be reported again.
    Saved(Box<Receipt>),
    /// The broker has confirmed the subscription to this topic.
    Listening(String),
    /// The broker cannot be reached, for this reason. The gauge keeps trying.
    BrokerLost(String),
    /// A line or message was skipped.
    Skipped {
        /// Which one.
        place: String,
        /// What is wrong with it.
        why: BadInput,
    },
    /// Skipped rows are kept in this file. It is said once, and again if they go to another.
    Kept(PathBuf),
    /// That file takes no more, for this reason.
    NotKept(PathBuf, String),
    /// So many lines of a file were read at an earlier start, and are passed over.
    Resumed(u64),
    /// This file of rows that waited for their numbers has a bad sector. It is kept, and tried again at each start.
    Unread(PathBuf),
    /// The spool ends within the slot of this number, after a power cut or damage.
    CutShort(u64),
    /// The spool is new, and the valley has not yet said which number comes next.
    Asking(ReadError),
    /// No receipt has come for a while.
    HeldUp {
        /// The readings in the spool.
        waiting: u64,
        /// Whether the spool takes no more.
        full: bool,
        /// What the client last ran into.
        trouble: Option<Trouble>,
    },
    /// The disk is full, and rows that have been taken from the input wait in memory.
    NoRoom,
    /// The gauge's place in its input cannot be written down, so it reads no further.
    NoBookmark,
    /// So many readings without a receipt were in a file of the spool that is cut short or removed.
    Gone(u64),
    /// The spool has lost these numbers, so a gap goes in their place.
    Lost {
        /// The first.
        from: u64,
        /// The last.
        to: u64,
    },
    /// The log held something else for a reading's number, so it was signed again.
    Renumbered {
        /// The number that was taken.
        from: u64,
        /// Its new number.
        to: u64,
    },
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Saved(receipt) => {
                let what = if receipt.entry.is_gap() { "a gap up to number" } else { "number" };
                write!(f, "saved {what} {} at index {}", receipt.entry.number(), receipt.index)
            }
            Self::Listening(topic) => write!(f, "listening to {topic}"),
            Self::BrokerLost(why) => write!(f, "the broker cannot be reached, and is being retried: {why}"),
            Self::Skipped { place, why } => write!(f, "skipped {place}: {why}"),
            Self::Kept(path) => write!(f, "rows that cannot be signed are kept in {}", path.display()),
            Self::NotKept(path, why) => {
                write!(f, "rows that cannot be signed are NOT kept in {} for now: {why}", path.display())
            }
            Self::Resumed(lines) => {
                write!(f, "going on after line {lines}, up to which this file was read before")
            }
            Self::Unread(path) => {
                write!(f, "{} has a bad sector: its rows are tried again at each start", path.display())
            }
            Self::CutShort(number) => {
                write!(f, "the spool is cut short at number {number}: any readings behind that are missing")
            }
            Self::Asking(error) => {
                let why = "the spool is new, so nothing is signed until the valley gives the last number";
                write!(f, "{why}: {error}")
            }
            Self::HeldUp { waiting, full, trouble } => {
                let unread = if *full { ", and input is left unread" } else { "" };
                write!(f, "{waiting} waiting on disk{unread}")?;
                trouble.map_or(Ok(()), |trouble| write!(f, ": {trouble}"))
            }
            Self::NoRoom => {
                write!(f, "the disk is full, and rows wait in memory and in the spool's reserve: make room")
            }
            Self::NoBookmark => write!(f, "the spool's file input takes no write, so input is left unread"),
            Self::Gone(count) => write!(
                f,
                "a file of the spool is cut short or removed, and {count} readings without a receipt are gone with it"
            ),
            Self::Lost { from, to } => {
                write!(f, "numbers {from} to {to} are damaged in the spool: signing a gap")
            }
            Self::Renumbered { from, to } => write!(
                f,
                "the log holds something else for number {from}, so that reading is now number {to}: \
                 is this spool an old copy, or is the key in use elsewhere?"
            ),
        }
    }
}
