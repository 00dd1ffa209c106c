//! `in-turn`: lying authors fail their slots one after another.
//!
//! Only the liar in the lowest lane strikes. The next begins when that one is dismissed, which is in the round that must
//! be its anchor. None of them votes, so every correct node is needed.

use tidewatch_proof::NodeId;
use tidewatch_protocol::message::Message;

use super::{Draft, Kit, Trick};

pub(super) struct InTurn;

impl Trick for InTurn {
    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        match message {
            Message::Vote(..)
            | Message::Aggregate(_)
            | Message::UnverifiedAggregate(_)
            | Message::Certificate(_) => kit.lied(),
            _ => kit.send(to, &message),
        }
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        let first = kit.status.authors.iter().flatten().find(|&&author| kit.band.is_liar(author));
        let has_turn = first == Some(&kit.me);
        if has_turn {
            draft.tease(kit);
        }
        has_turn
    }
}
