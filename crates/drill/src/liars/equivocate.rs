//! `equivocate`: tries to give each side of the valley a log of its own.
//!
//! As an author it writes a vertex for each side. As a voter it signs whatever anyone else has signed,
//! and shows the far side the opposite of its own vote. As a gatherer it counts every version, and
//! gives a certificate only to those who signed it. With f + 1 such liars, both sides find a quorum.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_proof::{NodeId, Signers, VoteSignature};
use tidewatch_protocol::message::Message;
use tidewatch_protocol::vote::{Certificate, Statement, Sum};

use super::band::Side;
use super::{Draft, Kit, Trick};

/// Up to this size each side gets its vertex straight from the author. Beyond it, the two race.
const CONFIDE_NODES_MAX: usize = 48;

/// The gatherers that are shown a vote.
const GATHERERS: usize = 8;

/// The statements whose votes are counted at once.
const TALLIES_MAX: usize = 128;

#[derive(Default)]
pub(super) struct Equivocate {
    tallies: VecDeque<Tally>,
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
            tally.finish(kit);
        }
        true
    }

    fn say(&mut self, kit: &mut Kit, to: NodeId, message: Message) {
        match message {
            Message::Vote(statement, _) if kit.band.side(to) == Some(1) => {
                let vote = kit.vote(opposite(statement));
                kit.lied();
                kit.send(to, &vote);
            }
            Message::Certificate(sum) if !kit.band.is_liar(to) && !sum.signers.contains(to) => {}
            _ => kit.send(to, &message),
        }
    }

    fn take_over(&mut self, kit: &mut Kit, draft: Draft) -> bool {
        // Both are valid. They lead to different logs whenever there is an entry to leave out.
        let other = draft.rewrite(kit, |body| {
            if body.entries.pop().is_none() {
                body.evidence.pop();
            }
        });
        kit.lied();
        for (side, version) in [draft, other].iter().enumerate() {
            if kit.charter.nodes <= CONFIDE_NODES_MAX {
                let everyone = (0..kit.charter.nodes as u16).map(NodeId);
                let audience =
                    Vec::from_iter(everyone.filter(|&node| kit.band.side(node).unwrap_or(0) == side));
                version.confide(kit, &audience);
            } else {
                version.spread(kit, kit.now + kit.round_trip() * side as u32 / 2, version.all_shards());
            }
        }
        true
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
        let (vote, route) = (kit.vote(self.statement.clone()), kit.schedule.route(self.statement.topic()));
        for gatherer in route.gatherers(route.group_of(kit.me)).take(GATHERERS) {
            if kit.band.side(gatherer).is_none_or(|its_side| Some(its_side) == side) {
                kit.send(gatherer, &vote);
            }
        }
    }

    fn finish(&mut self, kit: &mut Kit) {
        if self.is_finished || self.votes.len() < kit.charter.quorum() {
            return;
        }
        self.is_finished = true;
        let signers = Signers::of(kit.charter.nodes, self.votes.keys().copied());
        let signature = kit.keys.sum_votes(&Vec::from_iter(self.votes.values().copied()));
        let sum = signature.map(|signature| Sum { statement: self.statement.clone(), signers, signature });
        // A fellow's bad vote may have spoiled it, and a false certificate would only earn a ban.
        if let Some(Ok(certificate)) = sum.map(|sum| Certificate::verify(sum, &kit.charter, &*kit.keys)) {
            let message = Message::Certificate(certificate.sum().clone());
            self.votes.keys().for_each(|&signer| kit.send(signer, &message));
        }
    }
}

/// Nil for every vertex, or another root.
fn opposite(mut statement: Statement) -> Statement {
    match &mut statement {
        Statement::Slots { choices, .. } => choices.iter_mut().for_each(|(_, choice)| *choice = None),
        Statement::Seal(head) => head.root.reverse(),
        Statement::Dismiss { .. } => {}
    }
    statement
}
