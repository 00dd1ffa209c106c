//! Each peer's share of what this node sends on request: certificates, shards and history.
//!
//! More than f correct nodes hold whatever was certified, so each answers for 1/f of what one peer can need. A
//! correct peer that goes round them gets all of it, and a liar that asks the whole valley gets about thrice as
//! much, whatever the valley's size. A peer needs each byte of the log only once, and no faster than a link like
//! this node's own can take it.

use tidewatch_proof::{Charter, NodeId};

use crate::{Rejected, Time};

/// However small its share, a peer that has not asked lately can have this much: two pieces of the log.
const BURST_BYTES: f64 = 160e3;

/// The copies of the log that a peer may need, with loss and repeats.
const COPIES: f64 = 2.0;

/// What it may need besides, each second. It may have spent the rest on a link that lost everything.
const TRICKLE_BYTES_PER_S: f64 = 100e3;

pub(crate) struct Shares {
    share: f64,
    /// The bytes of the log at this node's start, and of all the vertices and history that it has taken in since.
    data_bytes: f64,
    accounts: Vec<Account>,
}

#[derive(Clone, Copy, Default)]
struct Account {
    /// The bytes that the peer has had, less the trickle, as of `at`.
    had: f64,
    at: Time,
    /// When its last reply would have left, had it a link of its own at its share of the rate.
    finish_at: Time,
    /// The bytes of shards that it has had beyond its share of the data, and the data as of then.
    repaired: (f64, f64),
}

impl Shares {
    pub(crate) fn new(charter: &Charter) -> Self {
        let share = 1.0 / charter.faults().max(1) as f64;
        Self { share, data_bytes: 0.0, accounts: vec![Account::default(); charter.nodes] }
    }

    /// Notes more data that peers may need.
    pub(crate) fn add_data(&mut self, bytes: u64) {
        self.data_bytes += bytes as f64;
    }

    /// Whether a peer may have a reply of this size from a link of this rate. One reply takes half of what is left
    /// at most, so that a peer which has had a large one can still ask for the parts of it that were lost.
    pub(crate) fn admit(&mut self, peer: NodeId, bytes: usize, rate: f64, now: Time) -> Result<(), Rejected> {
        let account = &mut self.accounts[peer.index()];
        let trickle = TRICKLE_BYTES_PER_S * self.share * now.saturating_sub(account.at).as_secs_f64();
        (account.had, account.at) = ((account.had - trickle).max(0.0), now);
        let of_data = COPIES * self.data_bytes * self.share - account.had;
        let of_rate = -account.finish_at.saturating_sub(now).as_secs_f64() * rate * self.share;
        if 2.0 * bytes as f64 <= BURST_BYTES + of_rate.min(of_data) {
            Ok(())
        } else {
            Err(Rejected::OverBudget)
        }
    }

    /// Whether a peer may have shards. It earns its share of the data, and can save up only a few shards' worth,
    /// or the bursts of f peers together would last for a minute.
    pub(crate) fn admit_repair(&mut self, peer: NodeId, bytes: usize, _now: Time) -> Result<(), Rejected> {
        let (had, data_bytes) = &mut self.accounts[peer.index()].repaired;
        let earned = (self.data_bytes - std::mem::replace(data_bytes, self.data_bytes)) * self.share;
        *had = (*had - earned * crate::knob!("TW_REPAIR_COPIES", 1)).max(0.0);
        if *had > crate::knob!("TW_REPAIR_BURST", 0).max(BURST_BYTES * self.share) {
            return Err(Rejected::OverBudget);
        }
        *had += bytes as f64;
        Ok(())
    }

    /// Charges a peer for a reply, and returns the reply's place in the queue. This is the virtual clock algorithm:
    /// the less a peer has lately had, the sooner it is served.
    pub(crate) fn charge(&mut self, peer: NodeId, bytes: usize, rate: f64, now: Time) -> Time {
        let account = &mut self.accounts[peer.index()];
        account.had += bytes as f64;
        account.finish_at =
            account.finish_at.max(now) + Time::from_secs_f64(bytes as f64 / (rate * self.share));
        account.finish_at
    }
}
