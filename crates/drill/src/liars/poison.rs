//! `poison`: spoils every vertex with false bare shards, for which nobody can be banned.
//!
//! As soon as it sees a header, it sends each correct node false shards in place of true ones that are yet to come. It
//! also fills their room for shards that have no header, relays nothing, and ignores all warnings.

use rand::Rng;
use tidewatch_proof::{NodeId, Round};
use tidewatch_protocol::message::{Bare, Hop, Message};
use tidewatch_protocol::vote::Slot;

use super::{Kit, Trick};

/// The false shards of each vertex that a node gets. One is enough to spoil it, and some are lost.
const FALSE_SHARDS: u16 = 3;

#[derive(Default)]
pub(super) struct Poison {
    /// The last round that it has poisoned in each lane.
    poisoned: Vec<Round>,
}

impl Trick for Poison {
    fn hear(&mut self, kit: &mut Kit, _: NodeId, message: &Message) -> bool {
        self.poisoned.resize(kit.params.lanes.into(), 0);
        if let Message::Shard(_, signed, shard) = message
            && let Some(poisoned) = self.poisoned.get_mut(usize::from(signed.header.slot.lane))
            && *poisoned < signed.header.slot.round
        {
            let (slot, [a, b, c, d, ..]) = (signed.header.slot, signed.header.digest());
            *poisoned = slot.round;
            for to in kit.band.clone().correct() {
                for count in 0..=FALSE_SHARDS {
                    let slot = Slot { round: slot.round + Round::from(count == FALSE_SHARDS), ..slot };
                    let index = kit.rng.random_range(0..signed.header.shape.needed);
                    let data = vec![kit.rng.random(); shard.data.len()];
                    kit.send(*to, &Message::Bare(Bare { slot, tag: [a, b, c, d], index, data }));
                }
            }
            kit.lied();
        }
        true
    }

    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        match message {
            Message::Shard(Hop::GroupRelay | Hop::Push, ..) | Message::Bare(_) | Message::Warning(_) => {}
            _ => kit.send(to, &message),
        }
    }
}
