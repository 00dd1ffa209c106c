//! This node's part in a round: entering it, writing its vertex, and voting.

use tidewatch_proof::Round;

use super::Machine;
use crate::Time;
use crate::broadcast::Sighting;
use crate::context::Progress;
use crate::mempool::author;
use crate::safety::order::OVERLAP;
use crate::tuning::{
    BARE_YIELD_SHARE, FIRST_YIELD_SHARE, REST_MIN, YIELD_MIN, body_bytes_max, crowded_bytes,
    unsealed_rounds_max,
};
use crate::wire::vertex::{Seat, Vertex};
use crate::wire::vote::{Lane, Slot, Stage, Statement};

impl Machine {
    /// Enters the rounds that are due, and writes this node's vertices in them.
    pub(super) fn enter(&mut self) {
        while let Some(round) = self.next_round() {
            self.lag.entered(round, self.cx.now);
            self.weigh_round(round.saturating_sub(OVERLAP));
            // An author charges itself for its last vertex now, which is about when the others do.
            let last = self.dag.slots(round - 1).flat_map(|slot| self.dag.vertices(slot));
            for (_, own) in last.filter(|(_, vertex)| vertex.header().author == self.cx.me) {
                self.blame.charge(&self.cx, &self.dag, &self.ledger, own);
            }
            self.broadcast.measure(&mut self.cx, &self.dag, round.saturating_sub(OVERLAP));
        }
        self.cx.is_busy = self.demand.is_busy(&self.dag);
        self.lag.logged(self.ledger.applied(), self.cx.now);
        self.voter.open(&self.cx, &self.dag, &self.safety, self.pace.entered());
        // With no work, nodes may enter a round as late as a call with no entry lets them, so its timers wait for that.
        let has_work = self.demand.has_work(&self.mempool, &self.dag, &self.ledger);
        self.voter.hold_timers(!has_work && !self.cx.is_due(self.pace.sealed_at() + REST_MIN), self.cx.now);
        // An author whose log is behind could carry nobody's entries.
        if self.rejoin.fence().signs_above.is_none() || self.cx.is_sync_only {
            return;
        }
        (0..self.cx.params.lanes).for_each(|lane| self.stand(lane));
        for round in self.dag.sealed() + 1..=self.pace.entered() {
            if let Some(opened_at) = self.voter.ballot(round).and_then(|ballot| ballot.opened_at) {
                self.dag.slots(round).for_each(|slot| self.write(slot, opened_at));
            }
        }
    }

    /// Tells the throttle what a closed round has carried.
    fn weigh_round(&mut self, round: Round) {
        let (params, throttle) = (&self.cx.params, &mut self.cx.congestion.throttle);
        let vertices = || self.dag.slots(round).filter_map(|slot| self.dag.certified_vertex(slot));
        let bytes = |vertex: &Vertex| vertex.header().entry_bytes as usize;
        let (lanes, large) = (usize::from(params.lanes), body_bytes_max(params) * 3 / 4);
        throttle.note_round(vertices().map(&bytes).sum::<usize>() / lanes, crowded_bytes(params));
        if 2 * vertices().filter(|it| bytes(it) >= large).count() > lanes {
            throttle.end_resuming();
        } else if 2 * vertices().filter(|it| it.is_crowded(params)).count() > lanes {
            throttle.on_backlog(self.cx.now);
        }
    }

    /// Calls the next round if this node has a reason to, and enters it if it is due.
    fn next_round(&mut self) -> Option<Round> {
        let (entered, window) = (self.pace.entered(), self.window());
        let progress = Progress { dag: &self.dag, ledger: &self.ledger, entered, window };
        self.demand.step(&mut self.cx, &self.mempool, &progress, self.pace.active_at(), self.voter.is_held());
        self.agenda.has_put_off = self.lanes_begun() == 0 && self.pace.puts_off(&mut self.cx, &self.dag);
        if self.agenda.has_put_off {
            return None;
        }
        let begun = self.lanes_begun();
        self.pace.enter(&mut self.cx, &self.dag, &mut self.demand, begun)
    }

    /// How many authors have written in the next round.
    pub(super) fn lanes_begun(&self) -> usize {
        self.dag.slots(self.pace.entered() + 1).filter(|&slot| self.broadcast.vertices_in(slot) > 0).count()
    }

    /// Shows this node's ticket for a lane's new term, if its turn has come. The turns begin when the round that the term
    /// builds on closes, which all nodes see at about one moment, or once it lacks only the certificate for the
    /// dismissal's nil. Under fire they never begin so early, since the winner would be known long before it could write.
    fn stand(&mut self, lane: Lane) {
        let (election, is_at_limit) =
            (self.dag.election(lane), self.pace.is_at_limit(&self.cx.params, &self.dag));
        let parent = election.office().start.saturating_sub(OVERLAP);
        let nil_at =
            self.voter.ballot(parent).and_then(|it| it.ended_by_nil_at).filter(|_| !election.is_under_fire());
        if let Some(began_at) = nil_at.or(self.dag.is_closed(parent).then_some(self.cx.now))
            && self.dag.is_new_term(lane)
            && let Some(ticket) =
                self.candidacy.stand(&mut self.cx, &self.dag, &self.safety, lane, began_at, is_at_limit)
        {
            self.elect(self.cx.me, ticket);
        }
    }

    /// Casts and sends this node's votes, timeout votes included.
    pub(super) fn vote(&mut self) {
        let (cx, dag) = (&mut self.cx, &self.dag);
        self.voter.vote(cx, dag, &self.broadcast, &mut self.safety);
        self.voter.send(cx, dag, &self.safety, &mut self.aggregation, &self.ledger);
        let is_time_censored = self.ticker.is_censored(cx, dag, self.ledger.applied());
        let mut failed = self.blame.blamed(cx, dag, is_time_censored);
        let is_in_doubt =
            self.voter.overdue_since(cx, dag, &self.safety).is_some_and(|at| self.prober.doubts(cx, at));
        for lane in (0..cx.params.lanes).filter(|_| !is_in_doubt) {
            failed.extend(self.voter.failed(cx, dag, &self.broadcast, &self.safety, lane));
        }
        let is_unseen = |slot: &&Slot| {
            slot.round <= self.pace.entered() && self.broadcast.sighting(dag, **slot) == Sighting::Nothing
        };
        let of_term = failed.iter().filter(|slot| slot.round >= dag.office(slot.lane).start);
        self.forwarder.set_deserted(of_term.filter(is_unseen).map(|slot| slot.lane).collect());
        // Each dismissal takes further rounds, so at their limit only a slot that holds one up is reason enough.
        if self.pace.is_at_limit(&cx.params, dag) {
            failed.retain(|slot| slot.round <= self.pace.entered() && !dag.is_closed(slot.round));
            failed.retain(|&Slot { lane, .. }| {
                let is_accuser = self.voter.is_accuser(cx, dag, &self.broadcast, &self.safety, lane);
                if is_accuser {
                    self.appeals.appeal(cx, dag, lane);
                }
                is_accuser || self.appeals.grant(cx, dag, lane, self.pace.entered_at())
            });
        }
        self.blame.vote_timeouts(cx, dag, &self.safety, &mut self.aggregation, &failed);
        self.vote_for_seals();
        let since_1970 = self.clock.read(self.cx.now);
        self.ticker.vote(&mut self.cx, &self.dag, &self.safety, &mut self.aggregation, since_1970);
    }

    /// Writes the slot's vertex if this node is its author, unless the vertex would come so late as to split the vote.
    fn write(&mut self, slot: Slot, opened_at: Time) {
        let (is_to_write, cx) = (self.is_to_write(slot), &mut self.cx);
        // If the offers go to other lanes, its ticket only has to be ahead of the vertex.
        let offer_wait =
            cx.timers.ticket_spread() / if author::are_new_terms_spared(cx, &self.dag) { 8 } else { 1 };
        if !is_to_write
            || cx.now > opened_at + cx.timers.vertex_timeout()
            || self.candidacy.shown_at.is_some_and(|at| !cx.is_due(at + offer_wait))
        {
            return;
        }
        let room =
            if self.blame.has_wasted(slot.lane) { crowded_bytes(&self.cx.params) } else { self.room() };
        let (entered, window) = (self.pace.entered(), self.window());
        let (cx, progress) =
            (&mut self.cx, Progress { dag: &self.dag, ledger: &self.ledger, entered, window });
        if let Some(mut body) = self.author.write(cx, &mut self.mempool, &progress, slot, room) {
            body.extras.get_or_insert_default().nonces = self.freshness.carrier.write(slot.round);
            let seat = Seat { slot, term: self.dag.election(slot.lane).term_of(slot.round), author: cx.me };
            // Whatever ended the last term may have spoiled the links too, and all that has waited rides on these vertices.
            let is_first = self.dag.is_new_term(slot.lane) && cx.congestion.has_headroom();
            let is_small = body.entry_bytes() < crowded_bytes(&cx.params);
            let share = match is_first {
                true => FIRST_YIELD_SHARE,
                false if is_small && cx.needs_the_unlucky() => BARE_YIELD_SHARE,
                false => 1.0,
            };
            let shard_yield = self.broadcast.shard_yield() * share;
            let (vertex, coded) =
                Vertex::build(seat, body, shard_yield.max(YIELD_MIN), &cx.params, &*cx.keys);
            self.broadcast.push(cx, &vertex, coded);
            self.keep(vertex);
            self.voter
                .ballot(slot.round)
                .into_iter()
                .for_each(|ballot| ballot.written_at = Some(self.cx.now));
        }
    }

    /// The size of vertex that this node's link can spread.
    pub(super) fn room(&self) -> usize {
        author::room(&self.cx, self.pace.spreading_time(&self.cx, &self.dag), self.broadcast.shard_yield())
    }

    /// Whether this node is a slot's author, and has neither voted there nor written there in this term.
    pub(super) fn is_to_write(&self, slot: Slot) -> bool {
        self.dag.author(slot) == Some(self.cx.me)
            && self.safety.vote(Stage::Echo, slot).is_none()
            && self.dag.vertices(slot).all(|(_, vertex)| !self.dag.is_in_office(vertex.header()))
    }

    /// Votes to seal the newest ordered rounds, and the oldest unsealed one, which every node will reach.
    ///
    /// A round that is only speculative gets this vote once the node has readied all that it keeps, and
    /// all that the speculative rounds before it keep. The seal then stands in for their ready certificates.
    pub(super) fn vote_for_seals(&mut self) {
        let (cx, dag, ledger) = (&mut self.cx, &self.dag, &self.ledger);
        let undecided = (ledger.decided() + 1..).map_while(|round| Some((round, ledger.kept(round)?)));
        let readied =
            undecided.clone().take_while(|&(round, kept)| self.safety.readied(round) & kept == kept);
        // A wrong guess spends the node's one vote in a round. So it guesses no further than entries reach, and the last
        // rounds before the limit are left for the true head.
        let guessed = readied.last().map_or(0, |(round, _)| round);
        let newest = guessed.min(dag.sealed() + unsealed_rounds_max(&cx.params)).max(ledger.decided());
        // One seal covers all before it, and nodes differ by the rounds in flight.
        let is_voted = |&round: &Round| round == dag.sealed() + 1 || round + OVERLAP >= newest;
        let heads = (dag.sealed() + 1..=newest).filter(is_voted).filter_map(|round| ledger.head(round));
        let mut votes = Vec::new();
        for head in heads.filter(|_| self.checkpoints.cover_fetches()) {
            let undecided = undecided.clone().take_while(|&(round, _)| round <= head.round);
            self.safety.cast_head(dag, &mut cx.wal, head, undecided);
            votes.push(Statement::Seal(head));
        }
        self.seal_votes
            .iter()
            .filter(|old| !votes.contains(old))
            .for_each(|old| self.aggregation.withdraw(old));
        votes.iter().for_each(|vote| self.aggregation.cast(cx, dag, &self.safety, vote));
        self.seal_votes = votes;
    }
}
