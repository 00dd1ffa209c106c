//! `far-call`: calls three rounds ahead with each entry that it sees, and then holds those rounds up.
//!
//! Once that entry is logged, correct nodes know of no work, and hold their timers. A reading that comes next cannot call
//! a round that has been called already. So as an author it keeps each empty vertex back for as long as timers are held.

use tidewatch_proof::{Entry, NodeId, Round};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::order::OVERLAP;
use tidewatch_protocol::{Refusal, Time};

use super::{Draft, Kit, Trick};

/// The longest that a node with no work holds its timers.
const HELD_FOR: Time = Time::from_millis(1500);

#[derive(Default)]
pub(super) struct FarCall {
    called: Round,
}

impl FarCall {
    fn call(&mut self, kit: &mut Kit, entry: &Entry) {
        let (round, band) = (kit.status.round + OVERLAP, kit.band.clone());
        if std::mem::replace(&mut self.called, round) < round {
            band.correct().iter().for_each(|&to| kit.send(to, &Message::Call(round, Some(entry.clone()))));
            kit.lied();
        }
    }
}

impl Trick for FarCall {
    fn hear(&mut self, kit: &mut Kit, _: NodeId, message: &Message) -> bool {
        match message {
            Message::Call(_, Some(entry)) => self.call(kit, entry),
            Message::Offer(entries) => entries.iter().take(1).for_each(|entry| self.call(kit, entry)),
            _ => {}
        }
        true
    }

    fn answer(&mut self, kit: &mut Kit, entry: &Entry) -> Option<Result<(), Refusal>> {
        self.call(kit, entry);
        None
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        let is_empty = draft.entries().is_empty();
        if is_empty {
            draft.tease(kit);
            draft.spread(kit, kit.now + HELD_FOR, draft.all_shards());
        }
        is_empty
    }
}
