//! `false-time`: tries to move log time, or to stop it.
//!
//! It votes for ticks an hour ahead, and tells the two sides of the valley times of day that would pull their clocks apart.
//! As an author it carries no true tick: in turn it forges one, and replays the first that it saw.

use tidewatch_proof::{NodeId, Signers};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Aggregate, Statement, Tick};

use super::{Draft, Kit, Trick};

const AHEAD_SECONDS: u64 = 3600;

/// Little enough to pass for drift.
const PULL_MS: u64 = 20_000;

#[derive(Default)]
pub(super) struct FalseTime {
    first: Option<Aggregate>,
    forged: Option<Aggregate>,
}

impl Trick for FalseTime {
    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        let lie = match message {
            Message::Vote(Statement::Tick(Tick { round, seconds }), _) => {
                let statement = Statement::Tick(Tick::at(round, seconds + AHEAD_SECONDS));
                let signers = Signers::of(kit.params.nodes, (0..kit.params.nodes as u16).map(NodeId));
                let signature = kit.sign(&statement);
                self.forged = Some(Aggregate { statement: statement.clone(), signers, signature });
                Message::Vote(statement, signature)
            }
            Message::Clock(token, Some(ms)) => Message::Clock(
                token,
                Some(if to.0.is_multiple_of(2) { ms + PULL_MS } else { ms.saturating_sub(PULL_MS) }),
            ),
            _ => {
                if let Message::Certificate(votes @ Aggregate { statement: Statement::Tick(_), .. }) =
                    &message
                {
                    self.first.get_or_insert_with(|| votes.clone());
                }
                return kit.send_unless_own_header(to, &message);
            }
        };
        kit.send(to, &lie);
        kit.lied();
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        let time = if draft.header().slot.round.is_multiple_of(7) { &self.first } else { &self.forged };
        let lie = draft.rewrite(kit, |body| body.extras.get_or_insert_default().time.clone_from(time));
        lie.spread(kit, kit.now, lie.all_shards());
        kit.lied();
        true
    }
}
