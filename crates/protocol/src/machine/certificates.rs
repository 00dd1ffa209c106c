//! Certificates and tickets that arrive, and what follows from them.

use tidewatch_proof::{NodeId, Round};

use super::Machine;
use crate::aggregation;
use crate::election::Ticket;
use crate::safety::order::OVERLAP;
use crate::safety::wal::Record;
use crate::tuning::ONE_HOP_NODES_MAX;
use crate::wire::message::Message;
use crate::wire::vote::{Aggregate, Certificate, Slot, Stage, Statement, Topic, all_lanes};
use crate::{Rejected, Time};

impl Machine {
    /// Takes in a certificate that is news, from a peer or of this node's own making.
    pub(super) fn learn(&mut self, from: NodeId, certificate: Certificate) {
        self.agenda.press();
        if let Some(seal) = certificate.to_seal() {
            match self.contradicted_by(from, certificate.aggregate()) {
                Some(own) => return self.on_fork(own, seal),
                None => self.forks.note_agreed(seal.head),
            }
        }
        let cx = &mut self.cx;
        if self.rejoin.is_recent(certificate.statement().topic()) {
            cx.peers.signed(&certificate.aggregate().signers, cx.now);
            // Liars could pass for carriers by votes that help no reading along.
            if !cx.has_sites() || matches!(certificate.statement().topic(), Topic::Slots(..) | Topic::Seal(_))
            {
                cx.peers.voted(&certificate.aggregate().signers);
            }
            cx.bottleneck.absences.signed(certificate.statement().topic(), &certificate.aggregate().signers);
            self.health.turnout.record(certificate.statement(), &certificate.aggregate().signers, cx.now);
        }
        let round = certificate.statement().topic().round();
        let message = Message::Certificate(certificate.aggregate().clone());
        aggregation::forward(cx, round, &message, from, ONE_HOP_NODES_MAX);
        // What stands for the present is journalled again at each checkpoint, so it only has to last till then.
        let keep_until = match certificate.statement().topic() {
            Topic::Slots(_, round) => round,
            Topic::Seal(round) => round + 1,
            Topic::Timeout(..) => self.dag.sealed() + 1,
            Topic::Tick(_) => return self.dag.add_certificate(certificate),
        };
        cx.wal.record(keep_until, &Record::Certificate(certificate.aggregate().clone()));
        match certificate.statement() {
            Statement::Slots { .. } => {}
            Statement::Seal(head) => {
                certificate.to_seal().into_iter().for_each(|seal| self.seals.add(seal, &self.ledger, cx.now));
                if let Some(at) = self.voter.ballot(head.round).and_then(|ballot| ballot.closed_at)
                    && self.safety.has_head(head.round)
                {
                    cx.timers.sealed(cx.now - at, cx.now);
                }
                // A stall was this node's alone if the valley has sealed rounds that it never entered.
                let is_left_behind = head.round > self.pace.entered() + OVERLAP;
                if is_left_behind {
                    cx.congestion.throttle.end_resuming();
                }
                let stalled_at = is_left_behind.then(|| cx.now - self.pace.stall(&self.dag, cx.now));
                if let Some(since) = self.health.seal_age.before_pause().or(stalled_at) {
                    self.behind.lost_touch(since);
                }
                self.pace.sealed(head.round, cx.now);
                self.pace.growth.sealed(&cx.params, *head, cx.now);
                self.health.seal_age.sealed(self.prober.answered_at(), cx.now);
                self.retention.sealed(head.round, cx.now);
                self.demand.sealed(&cx.params, head);
            }
            &Statement::Timeout { lane, term, round } if self.dag.election(lane).is_news(term, round) => {
                let office = self.dag.office(lane);
                if let Some(author) = office.author.filter(|_| office.term == term) {
                    cx.peers.dismissed(author, cx.now);
                }
                self.blame.new_term(lane, cx.now);
                self.freshness.asker.forgive();
                self.forwarder.note_dismissal(cx.now);
            }
            Statement::Timeout { .. } | Statement::Tick(_) => {}
        }
        self.time_echoes(certificate.statement());
        let was_closed = self.dag.is_closed(round);
        self.dag.add_certificate(certificate);
        if !was_closed && self.dag.is_closed(round) {
            self.on_closed(round);
        }
    }

    /// Notes how long a quorum took to echo a whole round, if this is that certificate.
    fn time_echoes(&mut self, statement: &Statement) {
        if let Statement::Slots { stage: Stage::Echo, round, choices } = statement
            && choices.len() == usize::from(self.cx.params.lanes)
            && let Some(at) = self.voter.ballot(*round).and_then(|ballot| ballot.echoed_at)
        {
            self.cx.timers.voted(self.cx.now - at);
        }
    }

    fn on_closed(&mut self, round: Round) {
        let (cx, dag) = (&mut self.cx, &self.dag);
        let is_whole = dag.slots(round).all(|slot| dag.certified(slot).is_some());
        if round > self.pace.entered() {
            // A node whose pace and waits date from a storm is late for every round, and would never time a quick one.
            if is_whole {
                cx.timers.closed(Time::ZERO);
            }
            self.pace.closed(round, Time::ZERO);
        } else if let Some(ballot) = self.voter.ballot(round)
            && let Some(opened_at) = ballot.opened_at
        {
            if ballot.has_outwaited && dag.orphans(round) == all_lanes(cx.params.lanes) {
                cx.timers.barren();
            } else if is_whole {
                cx.timers.closed(cx.now - opened_at);
            }
            // Orphans are ended by timers, and say nothing of how long rounds and seals need.
            ballot.closed_at = (dag.orphans(dag.sealed() + 1) == 0).then_some(cx.now);
            self.pace.closed(round, ballot.closed_at.map_or(Time::ZERO, |at| at - opened_at));
        }
    }

    /// Takes in the best ticket so far for a term. Its holder shows it to everyone, since all have entries to offer.
    pub(super) fn elect(&mut self, from: NodeId, ticket: Ticket) {
        let (cx, start) = (&mut self.cx, self.dag.office(ticket.lane).start);
        let message = Message::Ticket(ticket.clone());
        aggregation::forward(cx, start, &message, from, cx.params.nodes);
        if from == cx.me {
            let abroad =
                Vec::from_iter(cx.peers.all().filter(|&peer| !cx.is_home(peer) && cx.is_active(peer)));
            cx.outbox.send_all(abroad, &message);
        }
        // One node that misses it can split a bare quorum, and a small valley has few paths to that node.
        if cx.lossy && cx.congestion.has_headroom() && cx.params.nodes <= ONE_HOP_NODES_MAX {
            match from == cx.me {
                true => cx.outbox.send_copy(cx.peers.all(), &message),
                false => cx.outbox.send_copy(cx.schedule.layout(start).neighbours(cx.me), &message),
            }
        }
        cx.wal.record(self.dag.sealed() + 1, &Record::Ticket(ticket.clone()));
        // A node that has been away is shown the tickets of terms that began long ago, whose holders may be dead.
        if self.rejoin.is_recent(Topic::Seal(start)) {
            cx.peers.took_part(ticket.holder, cx.now);
        }
        self.dag.add_ticket(ticket);
        self.forwarder.review();
        self.freshness.asker.offer_again();
    }

    pub(super) fn on_ticket(&mut self, from: NodeId, ticket: Ticket) -> Result<(), Rejected> {
        let election = self.dag.elections().get(usize::from(ticket.lane)).ok_or(Rejected::Malformed)?;
        if election.is_won_by(&ticket) {
            ticket.verify(&self.cx.params, &*self.cx.keys)?;
            self.elect(from, ticket);
        } else if let Some(best) =
            election.ticket().filter(|best| from == ticket.holder && from != best.holder)
            && (best.term > ticket.term || best.rank(&self.cx.params) < ticket.rank(&self.cx.params))
        {
            // The holder has missed the better ticket, and is about to write.
            self.cx.reply(from, [Message::Ticket(best.clone())])?;
        }
        Ok(())
    }

    /// Verifies a certificate only if it would be news, as that costs a pairing.
    pub(super) fn on_certificate(&mut self, from: NodeId, aggregate: Aggregate) -> Result<(), Rejected> {
        if !aggregate.fits(&self.cx.params) {
            return Err(Rejected::Forged);
        }
        if self.shows_forgotten_vote(&aggregate) {
            Certificate::verify(aggregate.clone(), &self.cx.params, &*self.cx.keys)?;
            self.disown();
        }
        if self.dag.is_news(&aggregate.statement) {
            self.learn(from, Certificate::verify(aggregate, &self.cx.params, &*self.cx.keys)?);
        } else if let Some(own) = self.contradicted_by(from, &aggregate)
            && let Some(rival) = Certificate::verify(aggregate, &self.cx.params, &*self.cx.keys)?.to_seal()
        {
            self.on_fork(own, rival);
        }
        Ok(())
    }

    /// Gives up a journal that has been shown to be old.
    pub(super) fn disown(&mut self) {
        self.rejoin.disown(&mut self.cx, self.dag.sealed());
        self.safety.set_fence(self.rejoin.fence());
        self.safety.forget(Round::MAX);
    }

    /// Whether an aggregate claims a vote of this node's that its journal should hold and does not.
    pub(super) fn shows_forgotten_vote(&self, aggregate: &Aggregate) -> bool {
        let round = aggregate.statement.topic().round();
        let is_forgotten = || match aggregate.statement {
            Statement::Slots { stage, ref choices, .. } => choices.iter().any(|&(lane, choice)| {
                self.safety.released_vote(stage, Slot { round, lane }) != Some(choice)
            }),
            Statement::Seal(head) => self.safety.released_head(round) != Some(head),
            Statement::Timeout { .. } | Statement::Tick(_) => false,
        };
        self.rejoin.vouches_for(round, self.dag.sealed())
            && round > self.dag.floor()
            && aggregate.signers.contains(self.cx.me)
            && is_forgotten()
    }
}
