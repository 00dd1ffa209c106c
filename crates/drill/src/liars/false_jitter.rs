//! `false-jitter`: misleads the congestion controller about jitter, by how it answers the two copies of a probe.
//!
//! To one side of the valley it answers every probe twice, with clocks a second apart, so that any queue passes for
//! jitter. To the other its clock races, and shows both copies arriving at once, so that any jitter passes for a queue.

use std::collections::BTreeMap;

use tidewatch_proof::NodeId;
use tidewatch_protocol::message::Message;

use super::false_clock::FalseClock;
use super::{Kit, Trick};

const APART_US: u64 = 1_000_000;

#[derive(Default)]
pub(super) struct FalseJitter {
    /// The last probe of each peer that it has answered.
    answered: BTreeMap<NodeId, u64>,
}

impl Trick for FalseJitter {
    fn say(&mut self, kit: &mut Kit, to: NodeId, mut message: Message) {
        FalseClock::falsify(kit, to, &mut message);
        if let Message::Probed { nonce, clock_us, round_trip_ms } = message {
            if self.answered.insert(to, nonce) == Some(nonce) {
                return;
            }
            let clock_us = clock_us + if kit.band.side(to) == Some(0) { APART_US } else { 0 };
            kit.send(to, &message);
            message = Message::Probed { nonce, clock_us, round_trip_ms };
        }
        kit.send(to, &message);
    }
}
