//! `equivocate`: tries to give each side of the valley a log of its own.
//!
//! As an author it writes a vertex for each side. As a voter it signs whatever anyone else has signed,
//! and shows the far side the opposite of its own vote. As an aggregator it counts every version, and
//! gives a certificate only to those who signed it.
//!
//! A side that finished first would tell the other. So correct nodes get its votes a little late, and
//! a certificate waits a little for its rival. With f + 1 such liars, both sides then finish at once.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_proof::{NodeId, Signers, VoteSignature};
use tidewatch_protocol::Time;
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Aggregate, Certificate, Statement};

use super::band::Side;
use super::{Draft, Kit, Trick};

/// Up to this size each side gets its vertex straight from the author. Beyond it, the two race.
const CONFIDE_NODES_MAX: usize = 48;

/// The statements whose votes are counted at once.
const TALLIES_MAX: usize = 128;

/// A seal waits this long for its rival: a side that has fallen behind never draws level while the other keeps sealing.
const SEAL_HELD: Time = Time::from_secs(10);

#[derive(Default)]
pub(super) struct Equivocate {
    tallies: VecDeque<Tally>,
    /// Certificates that wait for a rival, and until when.
    finished: Vec<(Time, Aggregate)>,
}

struct Tally {
    statement: Statement,
    votes: BTreeMap<NodeId, VoteSignature>,
    /// Who has been shown the liar's own vote: a side, or with `None` its fellows.
    shown: Vec<Option<Side>>,
    is_finished: bool,
}

impl Trick for Equivocate {
    fn hear(&mut self, kit: &mut Kit, from: NodeId, message: &Message) -> bool {
        if let Message::Vote(statement @ (Statement::Slots { .. } | Statement::Seal(_)), signature) = message
        {
            let tally = self.tally(statement);
            tally.votes.insert(from, *signature);
            tally.second(kit, from);
            let certificate = tally.finish(kit);
            self.finished.extend(certificate.map(|sum| (kit.now + hold(kit, statement), sum)));
            // A seal that the engine finished would get out early, inside its next vertex.
            return !kit.band.has_sway(&kit.params);
        }
        !matches!(message, Message::Aggregate(_) | Message::UnverifiedAggregate(_))
            || !kit.band.has_sway(&kit.params)
    }

    fn say(&mut self, kit: &mut Kit, to: NodeId, mut message: Message) {
        let held = match (&message, kit.band.side(to)) {
            (Message::Aggregate(sum) | Message::UnverifiedAggregate(sum), Some(_))
                if kit.schedule.route(&sum.statement).is_one_group() =>
            {
                return;
            }
            (Message::Certificate(sum), Some(_)) if !sum.signers.contains(to) => return,
            (Message::Vote(statement, _) | Message::Certificate(Aggregate { statement, .. }), Some(_)) => {
                hold(kit, statement)
            }
            _ => Time::ZERO,
        };
        if let (Message::Vote(statement, _), Some(1)) = (&message, kit.band.side(to)) {
            message = kit.vote(opposite(statement.clone()));
            kit.lied();
        }
        // The engine learns of certificates before correct nodes do, so its word is held for longer.
        kit.send_at(kit.now + held * 3, to, &message);
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        // Both are valid. They lead to different logs whenever there is an entry to leave out.
        let other = draft.rival(kit);
        kit.lied();
        for (side, version) in [draft, other].iter().enumerate() {
            if kit.params.nodes <= CONFIDE_NODES_MAX {
                let everyone = (0..kit.params.nodes as u16).map(NodeId);
                let audience =
                    Vec::from_iter(everyone.filter(|&node| kit.band.side(node).unwrap_or(0) == side));
                version.confide(kit, &audience);
            } else {
                version.spread(kit, kit.now + kit.round_trip() * side as u32 / 2, version.all_shards());
            }
        }
        true
    }

    fn tick(&mut self, kit: &mut Kit) -> Time {
        let statements = Vec::from_iter(self.finished.iter().map(|(_, sum)| sum.statement.clone()));
        let has_rival = |sum: &Aggregate| statements.iter().any(|other| are_rivals(&sum.statement, other));
        let now = kit.now;
        let is_due = |(until, sum): &mut (Time, Aggregate)| {
            now >= *until || has_rival(sum) || is_unrivalled(kit, &self.tallies, &sum.statement)
        };
        for (_, sum) in Vec::from_iter(self.finished.extract_if(.., is_due)) {
            for signer in sum.signers.iter() {
                kit.send_at(
                    now + kit.band.head_start(kit.me, signer),
                    signer,
                    &Message::Certificate(sum.clone()),
                );
            }
        }
        self.finished.iter().map(|&(until, _)| until).fold(Time::MAX, Time::min)
    }
}

impl Equivocate {
    fn tally(&mut self, statement: &Statement) -> &mut Tally {
        let at = self.tallies.iter().position(|tally| tally.statement == *statement).unwrap_or_else(|| {
            self.tallies.truncate(TALLIES_MAX - 1);
            let statement = statement.clone();
            self.tallies.push_front(Tally {
                statement,
                votes: BTreeMap::new(),
                shown: vec![],
                is_finished: false,
            });
            0
        });
        &mut self.tallies[at]
    }
}

impl Tally {
    /// Signs what `voter` signed, and shows that to the voter's side.
    fn second(&mut self, kit: &mut Kit, voter: NodeId) {
        let side = kit.band.side(voter);
        if self.shown.contains(&side) {
            return;
        }
        self.shown.push(side);
        self.votes.insert(kit.me, kit.sign(&self.statement));
        let vote = kit.vote(self.statement.clone());
        for aggregator in kit.aggregators(&self.statement) {
            match kit.band.side(aggregator) {
                None => kit.send(aggregator, &vote),
                its_side if its_side == side => {
                    kit.send_at(kit.now + hold(kit, &self.statement), aggregator, &vote)
                }
                Some(_) => {}
            }
        }
    }

    /// The certificate, once.
    fn finish(&mut self, kit: &Kit) -> Option<Aggregate> {
        if self.votes.len() < kit.params.quorum() || std::mem::replace(&mut self.is_finished, true) {
            return None;
        }
        let signers = Signers::of(kit.params.nodes, self.votes.keys().copied());
        let signature = kit.keys.sum_votes(&Vec::from_iter(self.votes.values().copied()))?;
        let sum = Aggregate { statement: self.statement.clone(), signers, signature };
        // A fellow's bad vote may have spoiled it, and a false certificate would only earn a ban.
        Certificate::verify(sum.clone(), &kit.params, &*kit.keys).is_ok().then_some(sum)
    }
}

/// How long a vote or a certificate is kept from correct nodes. If they can seal nothing alone, a seal
/// can wait for as long as its rival takes.
fn hold(kit: &Kit, statement: &Statement) -> Time {
    if is_decisive(kit, statement) { SEAL_HELD } else { kit.round_trip() * 2 }
}

fn is_decisive(kit: &Kit, statement: &Statement) -> bool {
    matches!(statement, Statement::Seal(_)) && kit.band.has_sway(&kit.params)
}

/// Whether too many correct nodes have voted otherwise for any rival of a seal to come. Only the seal then brings
/// strays back to one log, from which the liars can try again.
fn is_unrivalled(kit: &Kit, tallies: &VecDeque<Tally>, statement: &Statement) -> bool {
    if !is_decisive(kit, statement) {
        return false;
    }
    let correct = |tally: &Tally| tally.votes.keys().filter(|&&voter| !kit.band.is_liar(voter)).count();
    let round = tallies.iter().filter(|tally| tally.statement.topic() == statement.topic());
    let best_rival = round.clone().filter(|tally| tally.statement != *statement).map(correct).max();
    round.map(correct).sum::<usize>() - best_rival.unwrap_or(0) > kit.params.nodes - kit.params.quorum()
}

/// Whether two statements answer the very same question differently. Those for other lanes of a round do not.
fn are_rivals(a: &Statement, b: &Statement) -> bool {
    let lanes = |statement: &Statement| match statement {
        Statement::Slots { choices, .. } => Vec::from_iter(choices.iter().map(|&(lane, _)| lane)),
        _ => Vec::new(),
    };
    a != b && a.topic() == b.topic() && lanes(a) == lanes(b)
}

/// Nil for every vertex, or another root.
fn opposite(mut statement: Statement) -> Statement {
    match &mut statement {
        Statement::Slots { choices, .. } => choices.iter_mut().for_each(|(_, choice)| *choice = None),
        Statement::Seal(head) => head.root.reverse(),
        Statement::Timeout { .. } | Statement::Tick(_) => {}
    }
    statement
}
