//! `worst`: the most harmful strategy that is known against the present protocol.
//!
//! Whoever changes the protocol owes a new one. At present it is `starve`, `burst`, `overwork` and `false-clock`
//! at once, by liars that also lower the yield which nodes measure, and so raise the parity of every vertex.
//! They take their own sensors' readings and drop them.

use tidewatch_proof::{Entry, NodeId};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Stage, Statement};
use tidewatch_protocol::{Refusal, Time};

use super::burst::Burst;
use super::false_clock::FalseClock;
use super::overwork::Overwork;
use super::starve::Starve;
use super::{Draft, Kit, Trick};

#[derive(Default)]
pub(super) struct Worst {
    starve: Starve,
    burst: Burst,
    overwork: Overwork,
}

impl Trick for Worst {
    fn hear(&mut self, kit: &mut Kit, from: NodeId, message: &Message) -> bool {
        self.starve.hear(kit, from, message)
    }

    fn say(&mut self, kit: &mut Kit, to: NodeId, mut message: Message) {
        FalseClock::falsify(kit, to, &mut message);
        // Starving rewrites the echoes, and withholds the votes for seals.
        if matches!(message, Message::Vote(Statement::Slots { stage: Stage::Ready, .. }, _)) {
            self.overwork.show(kit, &message);
        }
        self.starve.say(kit, to, message);
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        let padded = self.starve.write(kit, &draft);
        // Its last shard alone takes the usual route, so that nodes count all the others as lost.
        let total = padded.header().shape.total;
        padded.spread(kit, kit.now, total - 1..total);
        true
    }

    fn answer(&mut self, kit: &mut Kit, _entry: &Entry) -> Option<Result<(), Refusal>> {
        kit.lied();
        Some(Ok(()))
    }

    fn tick(&mut self, kit: &mut Kit) -> Time {
        self.burst.tick(kit).min(self.overwork.tick(kit))
    }
}
