//! `withhold`: looks alive, so that peers keep counting on it, and then gives them nothing.
//!
//! It answers probes and hellos, promises to carry offers, and echoes. As an author it sends one shard
//! too few, which makes everyone wait their longest. It relays, aggregates, serves and seals nothing.

use tidewatch_proof::NodeId;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Stage, Statement};

use super::{Draft, Kit, Trick};

pub(super) struct Withhold;

impl Trick for Withhold {
    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        match message {
            Message::Vote(Statement::Slots { stage: Stage::Echo, .. }, _)
            | Message::Taken(..)
            | Message::Probed { .. }
            | Message::Answer(_)
            | Message::Want(_)
            | Message::Probe(_)
            | Message::RollCall(_)
            | Message::Hello(_)
            | Message::Fetch(..) => kit.send(to, &message),
            _ => kit.lied(),
        }
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        kit.lied();
        draft.spread(kit, kit.now, 0..draft.header().shape.needed - 1);
        true
    }
}
