//! `abstain`: writes, relays and answers like a correct node, and casts no vote. Its sums would hold its own, so it sends none.

use tidewatch_proof::NodeId;
use tidewatch_protocol::message::Message;

use super::{Kit, Trick};

pub(super) struct Abstain;

impl Trick for Abstain {
    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        match message {
            Message::Vote(..) | Message::Aggregate(_) | Message::UnverifiedAggregate(_) => kit.lied(),
            Message::Certificate(ref it) if it.signers.contains(kit.me) => kit.lied(),
            _ => kit.send(to, &message),
        }
    }
}
