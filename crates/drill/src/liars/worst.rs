//! `worst`: the most harmful strategy that is known against the present protocol.
//!
//! Whoever changes the protocol owes a new one. At present it is `starve`, by liars that also take their own
//! sensors' readings and drop them.

use tidewatch_proof::{Entry, NodeId};
use tidewatch_protocol::Refusal;
use tidewatch_protocol::message::Message;

use super::starve::Starve;
use super::{Draft, Kit, Trick};

#[derive(Default)]
pub(super) struct Worst(Starve);

impl Trick for Worst {
    fn hear(&mut self, kit: &mut Kit, from: NodeId, message: &Message) -> bool {
        self.0.hear(kit, from, message)
    }

    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        self.0.say(kit, to, message);
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        self.0.take_over(kit, draft)
    }

    fn answer(&mut self, kit: &mut Kit, _entry: &Entry) -> Option<Result<(), Refusal>> {
        kit.lied();
        Some(Ok(()))
    }
}
