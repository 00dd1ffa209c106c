//! `lurk`: is `late`, but keeps up the look of a voter.
//!
//! Now and then all lurkers vote for a seal in time, which would fool any rule that trusts recent voters.
//! They do so together, which leaves every other certificate to the correct nodes alone.

use tidewatch_proof::{NodeId, Round};
use tidewatch_protocol::Time;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::Statement;

use super::late::Late;
use super::{Draft, Kit, Trick};

/// One seal in so many gets a prompt vote.
const PROMPT_EVERY: Round = 3;

#[derive(Default)]
pub(super) struct Lurk(Late);

impl Trick for Lurk {
    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        match message {
            Message::Vote(Statement::Seal(head), _) if head.round % PROMPT_EVERY == 0 => {
                kit.send(to, &message)
            }
            _ => self.0.say(kit, to, message),
        }
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        self.0.take_over(kit, draft)
    }

    fn tick(&mut self, kit: &mut Kit) -> Time {
        self.0.tick(kit)
    }
}
