//! `false-clock`: misleads the congestion controller, by the clock in its replies to probes.
//!
//! To one side of the valley its clock stands still, so that no probe seems to wait, and a node goes on filling a
//! link that is full. To the other it races, so that every probe seems to, and a node throttles a link that is idle.

use tidewatch_proof::NodeId;
use tidewatch_protocol::message::Message;

use super::{Kit, Trick};

/// How much faster than time the racing clock runs.
const RACE: u64 = 100;

pub(super) struct FalseClock;

impl FalseClock {
    pub(super) fn falsify(kit: &Kit, to: NodeId, message: &mut Message) {
        if let (Message::Probed { clock_us, .. }, Some(side)) = (message, kit.band.side(to)) {
            *clock_us *= RACE * side as u64;
            kit.lied();
        }
    }
}

impl Trick for FalseClock {
    fn say(&mut self, kit: &mut Kit, to: NodeId, mut message: Message) {
        Self::falsify(kit, to, &mut message);
        kit.send(to, &message);
    }
}
