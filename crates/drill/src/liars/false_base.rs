//! `false-base`: bases its vertices on a round that is not sealed yet.
//!
//! Such a vertex comes in time, so its author is no straggler. But nobody can echo it before that seal, so rounds no
//! longer overlap.

use tidewatch_proof::NodeId;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::order::Edges;

use super::{Draft, Kit, Trick};

pub(super) struct FalseBase;

impl Trick for FalseBase {
    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        kit.send_unless_own_header(to, &message);
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        let round = draft.header().slot.round;
        let based = draft.rewrite(kit, |body| body.edges = Edges { base: round - 1, links: None });
        based.spread(kit, kit.now, based.all_shards());
        kit.lied();
        true
    }
}
