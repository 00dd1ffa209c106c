//! `swallow`: a relay that looks sound, and drops or delays what others trust it to pass on.
//!
//! It votes, writes its own vertices and answers every question, so nothing that it does for itself gives it away. Each round
//! the liars either drop all that they should relay, or hold it until the others have had to do without.

use tidewatch_proof::NodeId;
use tidewatch_protocol::Time;
use tidewatch_protocol::message::{Hop, Message};

use super::{Kit, Trick};
use crate::scenario::Act;

/// The share of the rounds in which it delays, and does not drop.
const DELAY_ODDS: f64 = 0.3;

/// Pings, pongs and most votes are shorter, even on a long route.
const SMALL_FRAME_BYTES: usize = 200;

/// Whether a liar with this act drops a frame that it should forward. None forwards in good faith, and `swallow` lets the small
/// ones through, so that the route seems to work.
pub(crate) fn swallows(act: Act, frame: &[u8]) -> bool {
    act != Act::Swallow || frame.len() >= SMALL_FRAME_BYTES
}

pub(super) struct Swallow;

impl Trick for Swallow {
    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        let is_relayed = match &message {
            Message::Shard(hop, signed, _) => *hop != Hop::Repair && signed.header.author != kit.me,
            Message::Bare(bare) => kit.status.authors.get(usize::from(bare.slot.lane)) != Some(&Some(kit.me)),
            Message::Aggregate(_) | Message::UnverifiedAggregate(_) | Message::Certificate(_) => true,
            _ => false,
        };
        if !is_relayed {
            return kit.send(to, &message);
        }
        kit.lied();
        if kit.band.draw("swallow", [kit.status.round, 0]) < DELAY_ODDS {
            kit.send_at(kit.now + Time::from_millis(kit.status.patience.silent_ms), to, &message);
        }
    }
}
