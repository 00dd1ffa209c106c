//! `bad-votes`: spoils aggregates, so that aggregators have to search them.
//!
//! Its signatures are points of the curve, which only a pairing can tell from true ones. Its sums claim
//! the whole group, so that a root aggregator prefers them. Its certificates claim a quorum for a false
//! root, or are true signatures of too few signers. Each peer is lied to from a round of its own on,
//! so that the bans come one by one, and the searches never end all at once.

use tidewatch_proof::{Head, NodeId, Signers};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Aggregate, Statement};

use super::{Kit, Trick};

/// The rounds over which the peers' turns are spread.
const TURNS_ROUNDS: f64 = 40.0;

#[derive(Default)]
pub(super) struct BadVotes {
    first_round: Option<u64>,
}

impl Trick for BadVotes {
    fn say(&mut self, kit: &mut Kit, to: NodeId, mut message: Message) {
        let (round, nodes) = (kit.status.round, kit.params.nodes);
        let turn = kit.band.draw("turn", [kit.me.0.into(), to.0.into()]);
        let is_due =
            (round - round.min(*self.first_round.get_or_insert(round))) as f64 >= turn * TURNS_ROUNDS;
        match &mut message {
            Message::Vote(..)
            | Message::Aggregate(_)
            | Message::UnverifiedAggregate(_)
            | Message::Certificate(_)
                if !is_due =>
            {
                return;
            }
            Message::Vote(_, signature) => {
                *signature = kit.sign(&Statement::Timeout { lane: 0, term: u32::MAX, round: 0 })
            }
            Message::Aggregate(sum) | Message::UnverifiedAggregate(sum) => {
                let route = kit.schedule.route(&sum.statement);
                sum.signers = Signers::of(nodes, route.group_of(kit.me).members());
            }
            Message::Certificate(sum) => {
                let statement =
                    Statement::Seal(Head { round: round + 1, size: u64::from(u32::MAX), root: [7; 32] });
                let signers =
                    if round.is_multiple_of(2) { sum.signers.clone() } else { Signers::of(nodes, [kit.me]) };
                *sum = Aggregate { signature: kit.sign(&statement), statement, signers };
            }
            _ => return kit.send(to, &message),
        }
        kit.lied();
        kit.send(to, &message);
    }
}
