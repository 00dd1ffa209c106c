//! A gauge for a microcontroller: it signs, numbers, retries and checks receipts, with no operating system and no heap.
//!
//! The firmware supplies a clock, a UDP socket and a [`Spool`]. It calls [`Gauge::record`] with each reading,
//! [`Gauge::receive`] and then [`Gauge::next_settled`] with each datagram,
//! and [`Gauge::poll`] after either and at [`Gauge::deadline`].
//! `docs/coap.md` describes the datagrams and the retries.

#![no_std]

mod chain;
mod coap;
mod collector;
mod doubt;
mod entry;
mod gauge;
mod kept_seal;
mod keys;
mod others;
mod queue;
mod receipt;
mod retry;
mod software;
mod succession;

use core::time::Duration;

pub use self::entry::{ENTRY_BYTES_MAX, Entry, Measurement};
pub use self::gauge::Gauge;
pub use self::keys::{Edition, KeyStore, Keys, Seal, Valley, VoteKey, tag_for};
pub use self::receipt::Verifier;
pub use self::software::{SoftwareKeys, expand_key};

/// The longest request.
pub const REQUEST_BYTES_MAX: usize = 1152;

/// Where a gauge stands in its sensor's hash chain: see [`Gauge::bookmark`].
pub type Bookmark = [u8; 40];

/// Where a gauge keeps its entries, and with them its number, across a power cut.
///
/// Its places count from 1. An entry's number is its place, unless the gauge has had to skip numbers that were taken.
pub trait Spool {
    /// The place of the last entry that was appended, or 0. It should never go back, even once that entry is released.
    fn last(&self) -> u64;

    /// Stores an entry at `last() + 1`. Returns true, and advances `last`, only once it would survive a power cut.
    ///
    /// Store `released` in the same record: whenever the entry survives, [`Self::released`] must be at least that. It is
    /// one more than at present if the entry is a new copy of the oldest. Keep one place free for those.
    fn append(&mut self, entry: &Entry, released: u64) -> bool;

    /// An entry that has not been released, or the last one. `None` if it is damaged: the gauge then signs a gap for it.
    fn read(&self, place: u64) -> Option<Entry>;

    /// The place up to which entries have been released, or 0. If a power cut sets it back, they are sent again.
    fn released(&self) -> u64;

    /// Entries up to this place are needed no longer, except that the last one keeps the gauge's number.
    fn release(&mut self, place: u64);
}

/// What is chosen when a gauge is fitted.
#[derive(Debug, Clone, Copy)]
pub struct Settings {
    /// The sensor's id in the roster.
    pub sensor: u32,
    /// How many nodes' addresses the firmware knows. The gauge names them from 0, and tries them in that order.
    /// So give each gauge its nearest node, and then others at random.
    pub addresses: u16,
    /// How long an answer may take: the link's longest usual round trip, and 40 ms for the node.
    pub answer_wait: Duration,
    /// What the link carries in its slower direction. Under 3,000, a late reading is not taken to further nodes, since
    /// their receipts would only queue behind each other.
    pub bytes_per_s: u32,
    /// How long a reading may go before its receipt is asked for. It is sent at once all the same. One proof, and so two
    /// pairings, then settles all the readings of an interval.
    pub receipt_interval: Duration,
    /// The first message ID. It should be new at each start.
    pub first_id: u16,
}

/// Why a reading was not recorded. It has used up no number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unrecorded {
    /// A reading holds 1 to 16 measurements.
    Count,
    /// The spool did not store it.
    Spool,
}

/// What a verified receipt has shown. Each number is settled once and in order, and its entry is then released.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Settled {
    /// The log holds this very reading.
    Saved(u64),
    /// The log holds something else for this number. The spool was lost, is an old copy or could not be read for a while,
    /// or the key is in use elsewhere. The reading has been signed again, with its own time, and is settled later.
    Taken {
        /// The number that it had.
        number: u64,
        /// The number that it has now.
        new_number: u64,
    },
    /// The spool has lost this reading. The log holds a gap for it, unless it got through before.
    Lost(u64),
}

/// Why the gauge has left a node. One node can cause this at will, but if all do, the gauge was fitted wrongly.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BadAnswer {
    /// The node says that it will never take the entries.
    Rejected,
    /// Its receipt does not verify. After a change of nodes none does, until the gauge has followed that.
    FalseReceipt,
}
