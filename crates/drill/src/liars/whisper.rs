//! `whisper`: is `oust`, and shows its ticket to one correct node alone as soon as a term begins, however poor it is.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use tidewatch_proof::NodeId;
use tidewatch_protocol::Time;
use tidewatch_protocol::election::Ticket;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Lane, Term};

use super::oust::Oust;
use super::{Kit, Trick};

#[derive(Default)]
pub(super) struct Whisper {
    oust: Oust,
    /// The latest term that it has seen in each lane.
    terms: BTreeMap<Lane, Term>,
}

impl Trick for Whisper {
    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        if !matches!(&message, Message::Ticket(ticket) if ticket.holder == kit.me) {
            self.oust.say(kit, to, message);
        }
    }

    fn tick(&mut self, kit: &mut Kit) -> Time {
        for lane in 0..kit.params.lanes {
            let term = kit.status.terms[usize::from(lane)];
            if self.terms.insert(lane, term).is_some_and(|seen| seen < term)
                && let Some(&confidant) = kit.band.correct().choose(&mut kit.rng)
            {
                let ticket = Ticket::draw(&kit.params, &*kit.keys, kit.me, lane, term);
                kit.send(confidant, &Message::Ticket(ticket));
                kit.lied();
            }
        }
        self.oust.tick(kit)
    }
}
