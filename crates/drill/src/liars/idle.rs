//! `idle`: answers and votes like a correct node, and as an author sends nothing of its vertices.

use tidewatch_proof::NodeId;
use tidewatch_protocol::message::Message;

use super::{Draft, Kit, Trick};

pub(super) struct Idle;

impl Trick for Idle {
    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        kit.send_unless_own_header(to, &message);
    }

    fn take_over(&mut self, kit: &mut Kit, _: Draft) -> bool {
        kit.lied();
        true
    }
}
