//! `silent`: sends no datagram, and leaves its sensors waiting.

use tidewatch_proof::{Entry, NodeId};
use tidewatch_protocol::Refusal;
use tidewatch_protocol::message::Message;

use super::{Kit, Trick};

pub(super) struct Silent;

impl Trick for Silent {
    fn hear(&mut self, _: &mut Kit, _: NodeId, _: &Message) -> bool {
        false
    }

    fn say(&mut self, kit: &mut Kit, _: NodeId, _: Message) {
        kit.lied();
    }

    fn answer(&mut self, kit: &mut Kit, _: &Entry) -> Option<Result<(), Refusal>> {
        kit.lied();
        Some(Ok(()))
    }
}
