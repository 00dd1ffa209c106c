//! Charges a node for its signatures and datagrams what they cost on a real core.
//!
//! The prices were measured on one EPYC core. Hashing, coding and bookkeeping are not charged. A reading in
//! a batch has since become twice as cheap, but its old price makes up for some of that: see `journal/decisions/cpu.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tidewatch_proof::{Entry, NodeId, NodeSignature, Signers, VoteSignature};
use tidewatch_protocol::Keys;

use crate::trace::tap::Clocks;
use crate::trace::{Moment, Spent};

/// To send a datagram, or to receive one.
const DATAGRAM_NS: u64 = 5_000;
/// What that costs a virtual machine besides, outside the node.
const TUNNEL_NS: u64 = 25_000;
/// To wake up and look around.
pub(super) const STEP_NS: u64 = 10_000;
const SIGN_VOTE_NS: u64 = 120_000;
/// To decompress one vote and add it.
const SUM_VOTE_NS: u64 = 12_500;
const PAIRING_NS: u64 = 800_000;
const ADD_KEY_NS: u64 = 600;
const SIGN_HEADER_NS: u64 = 15_000;
const CHECK_ONE_NS: u64 = 25_000;
const CHECK_IN_BATCH_NS: u64 = 10_000;

/// A node's keys, which charge for their use.
pub(super) struct Metered {
    pub(super) keys: Arc<dyn Keys>,
    pub(super) meter: Arc<Meter>,
}

/// A count of a node's work.
pub(super) struct Meter {
    factor: f64,
    spent_ns: AtomicU64,
    datagrams: AtomicU64,
    pairings: AtomicU64,
    entries: AtomicU64,
}

impl Meter {
    pub(super) fn new(factor: f64) -> Self {
        let [spent_ns, datagrams, pairings, entries] = Default::default();
        Self { factor, spent_ns, datagrams, pairings, entries }
    }

    pub(super) fn charge(&self, nanoseconds: u64) {
        self.spent_ns.fetch_add(nanoseconds, Relaxed);
    }

    pub(super) fn charge_datagram(&self) {
        self.charge(DATAGRAM_NS);
        self.datagrams.fetch_add(1, Relaxed);
    }

    /// The time that its datagrams have cost the machine.
    pub(super) fn tunnelled(&self) -> Duration {
        Duration::from_nanos(self.datagrams.load(Relaxed) * TUNNEL_NS)
    }

    /// The sums of votes and the entries that have been verified since this was last asked.
    pub(super) fn take_checks(&self) -> (u64, u64) {
        (self.pairings.swap(0, Relaxed), self.entries.swap(0, Relaxed))
    }

    /// All the processor time used so far.
    pub(super) fn spent(&self) -> Duration {
        Duration::from_nanos((self.spent_ns.load(Relaxed) as f64 * self.factor) as u64)
    }
}

/// Sending counts as computing, and syncs are not timed.
impl Clocks for Arc<Meter> {
    fn moment(&self, now: Duration) -> Moment {
        now.as_millis() as Moment
    }

    fn spent(&mut self) -> Spent {
        [Meter::spent(self).as_micros() as u64, 0, 0, 0]
    }
}

impl Keys for Metered {
    fn sign_vote(&self, message: &[u8]) -> VoteSignature {
        self.meter.charge(SIGN_VOTE_NS);
        self.keys.sign_vote(message)
    }

    fn sum_votes(&self, parts: &[VoteSignature]) -> Option<VoteSignature> {
        self.meter.charge(SUM_VOTE_NS * parts.len() as u64);
        self.keys.sum_votes(parts)
    }

    fn check_votes(&self, signers: &Signers, message: &[u8], signature: &VoteSignature) -> bool {
        self.meter.pairings.fetch_add(1, Relaxed);
        self.meter.charge(PAIRING_NS + ADD_KEY_NS * signers.count() as u64);
        self.keys.check_votes(signers, message, signature)
    }

    fn sign_header(&self, message: &[u8]) -> NodeSignature {
        self.meter.charge(SIGN_HEADER_NS);
        self.keys.sign_header(message)
    }

    fn check_header(&self, author: NodeId, message: &[u8], signature: &NodeSignature) -> bool {
        self.meter.charge(CHECK_ONE_NS);
        self.keys.check_header(author, message, signature)
    }

    fn check_entries(&self, entries: &[Entry]) -> bool {
        self.meter.entries.fetch_add(entries.len() as u64, Relaxed);
        if !entries.is_empty() {
            self.meter.charge(CHECK_ONE_NS + CHECK_IN_BATCH_NS * (entries.len() as u64 - 1));
        }
        self.keys.check_entries(entries)
    }
}
