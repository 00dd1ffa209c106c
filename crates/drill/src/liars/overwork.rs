//! `overwork`: makes correct nodes check and send sums that nobody needs, with true votes alone.
//!
//! It warns every node of forgers, so that each verifies what it aggregates. Then it sends its votes to its whole
//! group, and not only to the aggregators. The liars' votes come one by one, so that each is news.

use std::collections::VecDeque;

use tidewatch_proof::NodeId;
use tidewatch_protocol::Time;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::Statement;

use super::{Kit, Trick};

const WARN_EVERY: Time = Time::from_secs(60);

/// The round trips over which the liars' votes are spread.
const DRIP_ROUND_TRIPS: f64 = 2.0;

/// The statements that are remembered as having gone to the whole group.
const SHOWN_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Overwork {
    warn_at: Time,
    shown: VecDeque<Statement>,
}

impl Overwork {
    /// Sends a vote to every correct member of the liar's group, once.
    fn show(&mut self, kit: &mut Kit, message: &Message) {
        let Message::Vote(statement, _) = message else { return };
        if self.shown.contains(statement) {
            return;
        }
        self.shown.truncate(SHOWN_MAX - 1);
        self.shown.push_front(statement.clone());
        let turn = kit.band.draw("drip", [kit.me.0.into(), kit.status.round]);
        let at = kit.now + kit.round_trip().mul_f64(turn * DRIP_ROUND_TRIPS);
        for member in kit.schedule.route(statement).group_of(kit.me).members() {
            if !kit.band.is_liar(member) {
                kit.send_at(at, member, message);
            }
        }
        kit.lied();
    }
}

impl Trick for Overwork {
    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        self.show(kit, &message);
        if kit.band.is_liar(to) || !matches!(message, Message::Vote(..)) {
            kit.send(to, &message);
        }
    }

    fn tick(&mut self, kit: &mut Kit) -> Time {
        if kit.now >= self.warn_at {
            self.warn_at = kit.now + WARN_EVERY;
            kit.band.clone().correct().iter().for_each(|&to| kit.send(to, &Message::Warning(u32::MAX)));
        }
        self.warn_at
    }
}
