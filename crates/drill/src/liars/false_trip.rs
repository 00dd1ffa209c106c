//! `false-trip`: is `oust`, and says in its replies to probes that its round trip is zero.
//!
//! A node that believed it would take itself to be far from the rest. It would stand in no election, and its timeouts
//! would be too short for any correct author.

use tidewatch_proof::NodeId;
use tidewatch_protocol::Time;
use tidewatch_protocol::message::Message;

use super::oust::Oust;
use super::{Kit, Trick};

#[derive(Default)]
pub(super) struct FalseTrip(Oust);

impl Trick for FalseTrip {
    fn say(&mut self, kit: &mut Kit, to: NodeId, mut message: Message) {
        if let Message::Probed { round_trip_ms, .. } = &mut message {
            *round_trip_ms = 0;
            kit.lied();
        }
        self.0.say(kit, to, message);
    }

    fn tick(&mut self, kit: &mut Kit) -> Time {
        self.0.tick(kit)
    }
}
