//! The rules of a round: propose, offer, write, echo, ready.

use tidewatch_proof::{Entry, Head, NodeId, Round};

use super::Machine;
use crate::lots::{Anchor, Cut, FULL, NAME_ROUNDS, NAMES_MAX, Name, Seats, ticket};
use crate::message::{Message, encode};
use crate::plot::{self, Moment};
use crate::schedule::sample_size;
use crate::vertex::{Body, Vertex, body_bytes_max, sort_key};
use crate::vote::{Digest, Slot, Statement, Topic};
use crate::wal::{Position, Record};
use crate::{Rejected, Time, aggregation, courier, knobs, spread};

/// Checking a ticket costs as much as so many Ed25519 signatures.
const TICKET_CHECKS: usize = 5;

/// The newest rounds whose readies are repeated.
const READIES_MAX: Round = 3;

/// One round, at this node.
#[derive(Default)]
pub(super) struct Draw {
    /// The best ticket first.
    pub(super) anchors: Vec<Held>,
    pub(super) start: Time,
    pub(super) unit: Time,
    pub(super) ticket: f64,
    /// Whether the node was away when the round began, and so is too late to propose.
    is_late: bool,
    pub(super) has_begun: bool,
    pub(super) has_proposed: bool,
    has_offered: bool,
    /// Whether the shortcut is open, and whether the node has turned from it to the anchors.
    pub(super) is_fast: bool,
    has_fallen_back: bool,
    pub(super) seats: Seats,
    knows_parent: bool,
    pub(super) has_sat: bool,
    has_waved: bool,
    /// The best ticket that it knew at its first echo.
    best_known: f64,
    /// The offers for this node's vertex, when the first came, and whether it has written.
    pub(super) offers: Vec<Entry>,
    pub(super) offerers: Vec<NodeId>,
    pub(super) has_skewed: bool,
    offered_at: Option<Time>,
    pub(super) has_written: bool,
    echoes: Vec<(Digest, Position)>,
    echoed_at: Option<Time>,
    is_stuck: bool,
    repeats: u32,
    pub(super) ended_at: Option<Time>,
    ready: Option<(Head, Position)>,
    pub(super) readied_at: Option<Time>,
    /// The adversary's moments that have passed.
    ambushed: Vec<(NodeId, Moment)>,
}

pub(super) struct Held {
    pub(super) ticket: f64,
    pub(super) anchor: Anchor,
    pub(super) digest: Digest,
    twin: Option<Anchor>,
    is_forwarded: bool,
    is_echoed: bool,
    /// Whether the node echoes no worse anchor for this one's sake.
    is_trusted: bool,
    seen_at: Time,
}

impl Draw {
    pub(super) fn winners(&self) -> impl Iterator<Item = NodeId> {
        self.anchors.iter().filter(|held| held.ticket < knobs::get().winners).map(|held| held.anchor.winner)
    }

    pub(super) fn is_seated(&self, node: NodeId) -> bool {
        knobs::get().seats && self.seats.authors.contains(&node.0)
    }

    pub(super) fn at(&self, units: f64) -> Time {
        self.start + self.unit.mul_f64(units)
    }

    fn usable(&self) -> impl Iterator<Item = &Held> {
        self.anchors.iter().filter(|held| held.twin.is_none())
    }
}

impl Machine {
    /// Leaves a round at its first certificate. The next starts no sooner than today's pace allows, which has a node
    /// that was early wait longer, so that all fall into step.
    pub(super) fn enter(&mut self) {
        let (next, cx) = (self.dag.top() + 1, &mut self.cx);
        if next <= self.round || self.dag.sealed() >= next {
            return;
        }
        let mut rest = Time::ZERO;
        if let Some(draw) = self.draws.get_mut(&self.round).filter(|_| next == self.round + 1) {
            let took = cx.now.saturating_sub(draw.start);
            (draw.ended_at, rest) =
                (Some(cx.now), (cx.timers.pace() * 4 / 5 + took / 4).saturating_sub(took));
            if knobs::number("WATCH", -1.0) == f64::from(cx.me.0) {
                let next = self.dag.cut(self.round, self.dag.tip().1).map(|cut| (cut.salt == FULL, cut.seats));
                eprintln!("{:.2?} round {} took {took:.0?} fast {} echoes {} anchors {} sealed {} -> {next:?}", cx.now, self.round, draw.is_fast, draw.echoes.len(), draw.anchors.len(), self.dag.sealed());
            }
            let (tip, ms) = (self.dag.tip().1, |time: Time| time.as_secs_f64() * 1e3);
            if !cx.is_lying() && took < Time::from_millis(1900) + draw.unit * 20 {
                plot::note(cx.now, |stats| {
                    let it = stats.rounds.entry(self.round).or_default();
                    let echo_ms = ms(draw.echoed_at.unwrap_or(cx.now).saturating_sub(draw.start));
                    it.is_liars |= draw
                        .anchors
                        .first()
                        .is_some_and(|best| plot::act(best.anchor.winner, cx.now).is_some());
                    (it.nodes, it.took_ms, it.unit_ms) =
                        (it.nodes + 1, it.took_ms + ms(took), it.unit_ms + ms(draw.unit));
                    (it.echo_ms, it.last_echo_ms) = (it.echo_ms + echo_ms, it.last_echo_ms.max(echo_ms));
                    (it.echoes, it.stuck) =
                        (it.echoes + draw.echoes.len() as u32, it.stuck + u32::from(draw.is_stuck));
                    let is_spoilt = draw.echoes.iter().any(|&(cut, _)| cut != tip);
                    it.spoilt += u32::from(is_spoilt);
                    if is_spoilt {
                        let best = draw.anchors.first().map_or(0.0, |held| held.ticket);
                        it.causes[if draw.best_known > best {
                            0
                        } else if draw.echoes[0].0 != tip {
                            1
                        } else {
                            2
                        }] += 1;
                    }
                    it.names = self.dag.cut(self.round, tip).map_or(it.names, |cut| cut.vertices.len());
                    it.is_full |= self.dag.cut(self.round, tip).is_some_and(|cut| cut.salt == FULL);
                    it.ended_at = cx.now;
                });
            }
        }
        let unsealed = (next - self.dag.sealed()).saturating_sub(6).min(12);
        // The median of the recent winners' units is nearly the same everywhere.
        let recent = self
            .draws
            .range(..next)
            .flat_map(|(_, draw)| &draw.anchors)
            .filter(|held| held.ticket < knobs::get().winners);
        let mut units = Vec::from_iter(recent.map(|held| Time::from_millis(held.anchor.unit_ms.into())));
        units.sort_unstable();
        let own = cx.timers.unit();
        let unit = if knobs::get().shared && units.len() > 16 {
            units[units.len() / 2].clamp(own / 3, own * 3)
        } else {
            own
        };
        let unit =
            if knobs::get().unit_ms > 0.0 { Time::from_secs_f64(knobs::get().unit_ms / 1e3) } else { unit };
        let draw = self.draws.entry(next).or_default();
        (draw.start, draw.unit) = (cx.now + rest, unit.mul_f64(1.25f64.powi(unsealed as i32)));
        (draw.ticket, draw.is_late) = (ticket(&cx.charter, next, cx.me), next > self.round + 1);
        if knobs::get().backdate && draw.is_late && draw.anchors.len() > 2 {
            draw.start = cx.now.saturating_sub(draw.unit.mul_f64(knobs::get().window - 0.5));
        }
        let follows_full = self.dag.cut(next - 1, self.dag.tip().1).is_some_and(|cut| cut.salt == FULL);
        draw.is_fast = knobs::get().shortcut > 0 && (follows_full || next % knobs::get().shortcut == 0);
        // Drawing a ticket costs about as much as a vote.
        cx.keys.sign_vote(&[]);
        self.round = next;
        self.lag.entered(next, cx.now);
        self.spread.measure(cx, next.saturating_sub(3));
    }

    /// Takes the round's seats from its parent, or guesses that they are as before until that cut is here.
    pub(super) fn take_seats(&mut self) {
        let round = self.round;
        if !knobs::get().seats || self.draws.get(&round).is_none_or(|draw| draw.knows_parent) {
            return;
        }
        let mut first = Vec::from_iter(self.cx.peers.all());
        first.sort_by_key(|&node| plot::act(node, Time::MAX).is_none());
        let genesis = Seats { authors: [0, 1, 2].map(|at| first[at].0), ..Seats::default() };
        let parent = self.dag.cut(round - 1, self.dag.tip().1).map(|cut| cut.seats).or((round == 1).then_some(genesis));
        let guess = self.draws.get(&(round - 1)).map_or(genesis, |last| Seats { new: None, is_open: true, ..last.seats });
        let draw = self.draws.entry(round).or_default();
        (draw.seats, draw.knows_parent) = (parent.unwrap_or(guess), parent.is_some());
        draw.is_fast = draw.seats.is_open;
    }

    /// The seats that this node's anchor names. It takes the place of the author whose vertex came last.
    fn next_seats(&self) -> Seats {
        let (draw, knobs, me) = (&self.draws[&self.round], knobs::get(), self.cx.me);
        let mut seats = Seats { new: None, is_open: true, ..draw.seats };
        if !knobs.seats {
            return Seats::default();
        }
        let mut evicted = None;
        if self.cx.is_lying() {
            seats.is_open = plot::plays("open");
            evicted = seats.authors.iter().position(|&it| plot::act(NodeId(it), self.cx.now).is_none());
        } else if plot::act(NodeId(seats.authors[0]), Time::MAX).is_none() || plot::act(NodeId(seats.authors[0]), self.cx.now).is_some() {
            let judged = self.round.saturating_sub(if draw.is_fast { 1 } else { 2 });
            let came = seats.authors.map(|author| {
                if !self.draws.get(&judged).is_some_and(|then| then.is_seated(NodeId(author))) {
                    return Time::ZERO;
                }
                let slot = Slot { round: judged, lane: author };
                self.dag.vertices_from(judged).find(|it| it.0.slot == slot).map_or(Time::MAX, |it| it.2)
            });
            let missing = came.iter().filter(|&&at| at == Time::MAX).count();
            seats.is_open = missing == 0 && !draw.is_fast && self.dag.sealed() + 2 >= self.round;
            evicted = (0..3).max_by_key(|&at| came[at]).filter(|_| draw.is_fast || missing > 0);
        }
        if let Some(at) = evicted.filter(|_| !draw.is_seated(me)) {
            (seats.authors[at], seats.new) = (me.0, Some(me.0));
        }
        seats
    }

    /// Does what is due in the present round.
    pub(super) fn play(&mut self) {
        let (round, knobs) = (self.round, knobs::get());
        // A quick round may end before its winners have had their offers.
        self.offer(round.saturating_sub(1));
        self.write(round.saturating_sub(1));
        let Some(draw) = self.draws.get(&round).filter(|_| round > self.dag.sealed()) else { return };
        if !self.cx.is_due(draw.start) {
            return;
        }
        if self.draws.contains_key(&(round - 1)) {
            // Those who count as holders in a liar's certificate must get the vertex, though the round ended early.
            self.spring(round - 1, None);
        }
        self.spring(round, None);
        let (draw, cx) = (self.draws.get_mut(&round).expect("it was entered"), &mut self.cx);
        // With no usable anchor, twice as many nodes win after every further window.
        let widenings = (draw.ticket / knobs.winners).log2().max(0.0).ceil();
        let mut is_winner = !std::mem::replace(&mut draw.has_begun, true) && widenings == 0.0 && !draw.is_late;
        let is_held_back = knobs.seats && draw.is_fast;
        if is_held_back {
            let until = if draw.echoes.is_empty() { knobs.fast_window } else { knobs.fallback };
            is_winner = widenings == 0.0 && !draw.is_late && cx.is_due(draw.at(until - 2.5));
        }
        let spare_at = if is_held_back { knobs.fallback } else if draw.usable().next().is_none() { knobs.window } else { knobs.patience }
            + knobs.window * (widenings - 1.0).max(0.0);
        let is_needed =
            draw.usable().all(|held| !held.is_echoed) && cx.now >= draw.at(spare_at) + draw.unit / 8;
        cx.is_due(draw.at(spare_at) + draw.unit / 8);
        let is_spare = is_needed && draw.usable().all(|held| !Self::is_whole(&self.dag, held));
        if !draw.has_proposed && (is_winner || is_spare) {
            let oldest = cx.now.saturating_sub(draw.unit.mul_f64(knobs.age));
            let first = round.saturating_sub(NAME_ROUNDS);
            let is_old = |name, since| since <= oldest || self.spread.pushed_share(name) >= knobs.proven;
            let mut names = match knobs.holders > 0.0 {
                true => Vec::from_iter(self.dag.loose_held(first).copied()),
                false => Vec::from_iter(
                    self.dag.loose(first).filter(|&(name, _, since)| is_old(name, since)).map(|it| *it.0),
                ),
            };
            names.retain(|name| name.slot.round < round);
            names.truncate(NAMES_MAX);
            let anchor = self.anchor(names);
            _ = self.on_anchor(self.cx.me, anchor);
        }
        self.offer(round);
        let draw = self.draws.get_mut(&round).expect("it was entered");
        if !draw.has_waved
            && knobs.wave > 0
            && (!draw.is_fast || draw.has_fallen_back)
            && self.cx.is_due(draw.at(knobs.window - 0.75))
        {
            draw.has_waved = true;
            if let Some(best) = draw.usable().next() {
                let peers = self.cx.pick_peers(knobs.wave);
                self.cx.outbox.send_all(peers, &Message::Anchor(best.anchor.clone()));
            }
        }
        self.write(round);
        self.shortcut(round);
        self.echo(round);
        for &(cut, position) in &self.draws[&round].echoes {
            if self.cx.wal.is_durable(position) {
                self.gather.cast(&mut self.cx, &self.dag, Statement::Echo(round, cut));
            }
        }
    }

    fn offer(&mut self, round: Round) {
        let (Some(draw), knobs) = (self.draws.get_mut(&round).filter(|draw| draw.has_begun), knobs::get())
        else {
            return;
        };
        if knobs.seats && draw.is_fast {
            if !draw.has_offered && self.cx.is_due(draw.at(knobs.offer)) {
                draw.has_offered = true;
                let seats = draw.seats.authors.map(NodeId);
                let own = courier::offer(&mut self.cx, &mut self.pool, (&self.dag, &self.ledger), round, &seats, true);
                self.on_offer(round, own);
            }
        } else if !draw.has_offered && self.cx.is_due(draw.at(knobs.offer)) && draw.winners().next().is_some() {
            draw.has_offered = true;
            // The shortcut waits for the best winners alone, so no others should have anything to write.
            let winners =
                Vec::from_iter(draw.winners().take(if draw.is_fast { knobs.fast_lanes } else { usize::MAX }));
            let own =
                courier::offer(&mut self.cx, &mut self.pool, (&self.dag, &self.ledger), round, &winners, false);
            self.on_offer(round, own);
        }
    }

    /// Echoes the full cut, once the last round is sealed and its best winners' vertices are here.
    fn shortcut(&mut self, round: Round) {
        let (draw, knobs) = (&self.draws[&round], knobs::get());
        if knobs.seats && draw.is_fast {
            return self.echo_seats(round);
        }
        if !draw.is_fast || draw.has_fallen_back {
            return;
        }
        if self.cx.is_due(draw.at(if draw.echoes.is_empty() { knobs.fast_window } else { knobs.fallback })) {
            return self.draws.entry(round).or_default().has_fallen_back = true;
        }
        if !draw.echoes.is_empty() || self.dag.sealed() + 1 < round {
            return;
        }
        // "All that I hold" would differ from node to node, so leftovers come by the last round's best anchor.
        let Some(last) = self.draws.get(&(round - 1)) else { return };
        let (first, (top, tip)) = (round.saturating_sub(NAME_ROUNDS), self.dag.tip());
        let chain = self.dag.ancestry(top, tip).take_while(|(_, cut)| cut.round >= first);
        let named = Vec::from_iter(chain.flat_map(|(_, cut)| &cut.vertices));
        let leftovers = last.usable().take(1).flat_map(|best| &best.anchor.cut.vertices);
        let leftovers = leftovers
            .filter(|name| name.slot.round >= first && !named.contains(name))
            .take(NAMES_MAX - knobs.fast_lanes);
        let leftovers = leftovers
            .map(|name| (self.dag.is_held(name) || self.dag.vertex(name).is_some()).then_some(*name));
        let written = |author: NodeId| {
            self.dag
                .vertices_from(top)
                .map(|it| *it.0)
                .find(|name| name.slot == Slot { round: top, lane: author.0 })
        };
        if let Some(vertices) =
            leftovers.chain(last.winners().take(knobs.fast_lanes).map(written)).collect::<Option<Vec<_>>>()
        {
            let cut = Cut { round, parent: self.dag.tip().1, vertices, salt: FULL, seats: Seats::default() };
            let (digest, draw) = (cut.digest(), self.draws.entry(round).or_default());
            self.dag.add_cut(digest, &cut);
            draw.echoes.push((digest, self.cx.wal.record(round, &Record::Echo(cut))));
            draw.echoed_at = Some(self.cx.now);
        }
    }

    /// Echoes the seats' vertices of the last round, unless they keep leaving out a reading that waits here.
    fn echo_seats(&mut self, round: Round) {
        let (draw, knobs) = (self.draws.entry(round).or_default(), knobs::get());
        draw.has_fallen_back |=
            self.cx.is_due(draw.at(if draw.echoes.is_empty() { knobs.fast_window } else { knobs.fallback }));
        if !draw.echoes.is_empty() || !draw.knows_parent || self.dag.sealed() + 1 < round {
            return;
        }
        let written = |lane| self.dag.vertices_from(round - 1).map(|it| *it.0).find(|name| name.slot == Slot { round: round - 1, lane });
        let due = draw.seats.authors.into_iter().filter(|&author| draw.seats.new != Some(author));
        let Some(vertices) = due.map(written).collect::<Option<Vec<_>>>() else { return };
        let is_censored = Vec::from_iter(self.pool.runs().map(|(sensor, _)| sensor)).into_iter().any(|sensor| {
            let is_carried = vertices.iter().filter_map(|name| self.dag.vertex(name)).any(|it| it.entries_of(sensor).first().is_some());
            let last = self.ledger.last_foreseen(sensor);
            !is_carried && self.pool.run_mut(sensor).is_some_and(|run| run.chain_mut(last).next().is_some_and(|held| held.tries >= 5))
        });
        let steady = self.dag.ancestry(round - 1, self.dag.tip().1).take_while(|(_, cut)| cut.salt == FULL).count();
        if is_censored && steady >= knobs::number("STEADY", 5.0) as usize {
            return;
        }
        let cut = Cut { round, parent: self.dag.tip().1, vertices, salt: FULL, seats: Seats { new: None, ..draw.seats } };
        let digest = cut.digest();
        self.dag.add_cut(digest, &cut);
        draw.echoes.push((digest, self.cx.wal.record(round, &Record::Echo(cut))));
        draw.echoed_at = Some(self.cx.now);
    }

    /// Signs for each vertex that it has synced, unless the shortcut may yet take it.
    pub(super) fn sign_holds(&mut self) {
        self.unsigned.retain(|(name, _)| self.dag.is_open(&Statement::Hold(*name)));
        let is_fast = self.draws.get(&self.round).is_some_and(|draw| draw.is_fast && !draw.has_fallen_back);
        for (name, position) in std::mem::take(&mut self.unsigned) {
            let is_best =
                |draw: &Draw| draw.winners().take(knobs::get().fast_lanes).any(|it| it.0 == name.slot.lane);
            if is_fast && (knobs::get().seats || self.draws.get(&name.slot.round).is_some_and(is_best))
                || !self.cx.wal.is_durable(position)
            {
                self.unsigned.push((name, position));
            } else if self.dag.loose(name.slot.round).any(|(loose, ..)| *loose == name) {
                self.gather.cast(&mut self.cx, &self.dag, Statement::Hold(name));
            }
        }
    }

    /// This node's anchor for the present round.
    pub(super) fn anchor(&self, vertices: Vec<Name>) -> Anchor {
        let salt = if knobs::get().merge { 0 } else { self.cx.me.0 };
        let cut = Cut { round: self.round, parent: self.dag.tip().1, vertices, salt, seats: self.next_seats() };
        let unit_ms = match self.cx.is_lying() {
            true if plot::plays("prompt") => 0,
            true => u16::MAX,
            false => self.cx.timers.unit().as_millis() as u16,
        };
        Anchor {
            winner: self.cx.me,
            proof: [0; 80],
            unit_ms,
            signature: self.cx.keys.sign_header(&cut.digest()),
            cut,
        }
    }

    pub(super) fn on_anchor(&mut self, from: NodeId, anchor: Anchor) -> Result<(), Rejected> {
        let (round, knobs) = (anchor.cut.round, knobs::get());
        if round + 1 < self.round || round > self.horizon() || !anchor.cut.fits() {
            return Ok(());
        }
        let is_held = |draw: &Draw| draw.anchors.iter().any(|held| held.anchor == anchor);
        if plot::plays("vanish")
            && from != anchor.winner
            && self.draws.get(&round).is_some_and(|draw| !is_held(draw))
        {
            self.spring(round, Some(anchor.winner));
        }
        let (draw, cx) = (self.draws.entry(round).or_default(), &mut self.cx);
        draw.has_proposed |= anchor.winner == cx.me;
        let rival = draw.anchors.iter_mut().find(|held| held.anchor.winner == anchor.winner);
        if rival
            .as_ref()
            .is_some_and(|held| held.anchor.cut == anchor.cut || held.twin.is_some() || !knobs.void_twins)
        {
            return Ok(());
        }
        let digest = anchor.cut.digest();
        if !(0..1 + TICKET_CHECKS).all(|_| cx.keys.check_header(anchor.winner, &digest, &anchor.signature)) {
            return Err(Rejected::Forged);
        }
        self.dag.add_cut(digest, &anchor.cut);
        if let Some(held) = rival {
            aggregation::forward(cx, round, &Message::Anchor(held.anchor.clone()), from);
            aggregation::forward(cx, round, &Message::Anchor(anchor.clone()), from);
            held.twin = Some(anchor);
            return Ok(());
        }
        let ticket = ticket(&cx.charter, round, anchor.winner);
        let place = draw.anchors.partition_point(|held| held.ticket < ticket);
        let is_forwarded = from == cx.me || place < knobs.forward;
        if is_forwarded {
            aggregation::forward(cx, round, &Message::Anchor(anchor.clone()), from);
        }
        let held = Held {
            ticket,
            anchor,
            digest,
            twin: None,
            is_forwarded,
            is_echoed: false,
            is_trusted: false,
            seen_at: cx.now,
        };
        draw.anchors.insert(place, held);
        Ok(())
    }

    /// An aggregator shows its best anchor to a voter that seems to lack it, if that has been around for a while.
    pub(super) fn contest(&mut self, voter: NodeId, statement: &Statement) {
        if let Statement::Echo(round, cut) = *statement
            && !self.cx.is_lying()
            && let Some(draw) = self.draws.get(&round)
            && let Some(best) = draw.usable().find(|held| held.is_echoed)
            && best.digest != cut
            && draw.echoes.len() == 1
        {
            _ = self.cx.reply(voter, [Message::Anchor(best.anchor.clone())]);
        }
    }

    fn is_whole(dag: &crate::dag::Dag, held: &Held) -> bool {
        let cut = &held.anchor.cut;
        let has =
            |name| if knobs::get().holders > 0.0 { dag.is_held(name) } else { dag.vertex(name).is_some() };
        dag.is_certified(cut.round - 1, cut.parent) && cut.vertices.iter().all(has)
    }

    /// Echoes the best anchor once the window has closed, and waits for its vertices until the patience has run
    /// out. From then on it echoes the best that is whole, and every better one that becomes so.
    fn echo(&mut self, round: Round) {
        let (draw, cx, knobs) =
            (self.draws.get_mut(&round).expect("it was entered"), &mut self.cx, knobs::get());
        if draw.is_fast && !draw.has_fallen_back || !cx.is_due(draw.at(knobs.window)) {
            return;
        }
        let is_patient = !cx.is_due(draw.at(knobs.patience));
        draw.is_stuck = cx.is_due(draw.at(knobs.stuck));
        if draw.echoes.is_empty() {
            let best = draw.usable().next().map_or(f64::MAX, |held| held.ticket);
            draw.best_known = best;
        }
        let worst = draw.usable().filter(|held| held.is_trusted).last().map(|held| held.ticket);
        for held in draw.anchors.iter_mut().filter(|held| held.twin.is_none()) {
            let is_whole = held.is_echoed || Self::is_whole(&self.dag, held);
            if is_whole && !std::mem::replace(&mut held.is_echoed, true) {
                if !std::mem::replace(&mut held.is_forwarded, true) {
                    aggregation::forward(
                        cx,
                        round,
                        &Message::Anchor(held.anchor.clone()),
                        held.anchor.winner,
                    );
                }
                if draw.echoes.iter().all(|&(cut, _)| cut != held.digest) {
                    draw.echoes
                        .push((held.digest, cx.wal.record(round, &Record::Echo(held.anchor.cut.clone()))));
                    draw.echoed_at.get_or_insert(cx.now);
                }
            }
            let is_ripe = |name| {
                self.dag.held_since(name).is_some_and(|since| since + draw.unit.mul_f64(knobs.ripe) <= cx.now)
            };
            held.is_trusted |= worst.is_none()
                && is_whole
                && (knobs.ripe == 0.0 || held.anchor.cut.vertices.iter().all(is_ripe));
            let is_last = worst.map_or(held.is_trusted || is_patient, |worst| held.ticket >= worst);
            if is_last && !draw.is_stuck {
                break;
            }
        }
        // The net under the gossip of anchors: while the round does not end, show random peers those that matter.
        if cx.is_due(draw.at(knobs.patience + 3.0 * f64::from(draw.repeats + 1))) {
            draw.repeats += 1;
            let peers = cx.pick_peers(3);
            for held in draw.anchors.iter().filter(|held| held.is_echoed || held.twin.is_some()) {
                for anchor in [&held.anchor].into_iter().chain(&held.twin) {
                    cx.outbox.send_all(peers.iter().copied(), &Message::Anchor(anchor.clone()));
                }
            }
        }
    }

    /// Signs the head after each certified cut of the chain in whose round it echoed no other.
    pub(super) fn ready(&mut self) {
        let newest = self.ledger.foreseen().min(self.round.saturating_sub(1));
        for round in self.dag.sealed() + 1..=newest {
            let (Some(cut), Some(head)) = (self.ledger.cut(round), self.ledger.head(round)) else { continue };
            let draw = self.draws.entry(round).or_default();
            if round + READIES_MAX <= newest {
                self.gather.withdraw(Topic::Seal(round));
            } else if draw.echoes.iter().all(|&(echoed, _)| echoed == cut) && self.checkpoints.cover_fetches()
            {
                let (head, position) =
                    *draw.ready.get_or_insert_with(|| (head, self.cx.wal.record(round, &Record::Head(head))));
                draw.readied_at.get_or_insert(self.cx.now);
                if self.cx.wal.is_durable(position) {
                    self.gather.cast(&mut self.cx, &self.dag, Statement::Seal(head));
                }
            }
        }
    }

    pub(super) fn on_offer(&mut self, round: Round, entries: Vec<Entry>) {
        if let Some(draw) = self
            .draws
            .get_mut(&round)
            .filter(|draw| (draw.has_proposed || draw.is_seated(self.cx.me)) && !draw.has_written && !entries.is_empty())
        {
            draw.offered_at.get_or_insert(self.cx.now);
            draw.offers.extend(entries);
        }
    }

    /// A winner writes one vertex, of all that it was offered.
    fn write(&mut self, round: Round) {
        let (cx, knobs) = (&mut self.cx, knobs::get());
        let Some(draw) =
            self.draws.get_mut(&round).filter(|draw| !draw.has_written && (draw.ticket < knobs.winners || draw.is_seated(cx.me)))
        else {
            return;
        };
        let is_awaited = draw.is_seated(cx.me)
            || knobs.shortcut > 0 && draw.winners().take(knobs.fast_lanes).any(|winner| winner == cx.me);
        let Some(offered_at) = draw.offered_at.or(is_awaited.then_some(draw.start)) else { return };
        if !cx.is_due(draw.at(knobs.write).max(offered_at + draw.unit.mul_f64(knobs.write - knobs.offer))) {
            return;
        }
        draw.has_written = true;
        if draw.is_fast && !is_awaited {
            return;
        }
        let mut entries = std::mem::take(&mut draw.offers);
        // When there is no room for all, each winner favours different sensors.
        let turn = |entry: &Entry| (entry.sensor().0 + u32::from(cx.me.0) * 7919).wrapping_mul(0x9e37_79b9);
        entries.sort_by_key(|entry| {
            (
                entry.number().saturating_sub(self.ledger.last_foreseen(entry.sensor())),
                turn(entry),
                sort_key(entry),
            )
        });
        entries.dedup_by_key(|entry| sort_key(entry));
        entries.retain(|entry| entry.number() > self.ledger.last(entry.sensor()));
        let mut room = body_bytes_max(&cx.charter) - 4;
        entries.retain(|entry| room.checked_sub(encode(entry).len()).map(|left| room = left).is_some());
        entries.sort_by_key(sort_key);
        if entries.is_empty() && !is_awaited || !cx.keys.check_entries(&entries) {
            return;
        }
        plot::note(cx.now, |stats| {
            stats.vertices = (stats.vertices.0 + 1, stats.vertices.1 + entries.len() as u64)
        });
        let (slot, body) = (Slot { round, lane: cx.me.0 }, Body { entries });
        let is_direct = spread::is_direct(cx, round, encode(&body).len());
        let (vertex, coded) =
            Vertex::build(slot, body, self.spread.shard_yield(is_direct), &cx.charter, &*cx.keys);
        self.spread.push(cx, &vertex, coded, is_direct);
        self.keep(vertex);
    }

    /// Asks for what the certified chain lacks, and for what the anchors lack that it may yet echo.
    pub(super) fn ask_around(&mut self) {
        let (dag, cx) = (&self.dag, &mut self.cx);
        let fetched = self.fetch.target().map_or(0, |head| head.round);
        let (after, (top, tip)) = (self.ledger.applied().max(fetched), dag.tip());
        let mut cuts =
            Vec::from_iter(dag.ancestry(top, tip).map(|(_, cut)| cut).take_while(|cut| cut.round > after));
        cuts.reverse();
        let (is_certifying, mut unheld) = (knobs::get().holders > 0.0, Vec::new());
        let mut missing = dag.chain(after.max(dag.floor())).err().map(|cut| (cut, Time::ZERO));
        for (&round, draw) in self.draws.range(self.round..) {
            for held in draw.usable() {
                if Self::is_whole(dag, held) && !draw.is_stuck {
                    break;
                }
                match is_certifying {
                    true => {
                        unheld.extend(held.anchor.cut.vertices.iter().filter(|name| {
                            !dag.is_held(name) && cx.is_due(held.seen_at + cx.timers.unit() / 4)
                        }))
                    }
                    false => cuts.push(&held.anchor.cut),
                }
                if !dag.is_certified(round - 1, held.anchor.cut.parent) {
                    missing.get_or_insert((
                        (round - 1, held.anchor.cut.parent),
                        held.seen_at + cx.timers.unit() / 2,
                    ));
                }
            }
        }
        if let Some(((round, digest), due_at)) = missing
            && cx.is_due(due_at)
            && (self.cut_asked.0 != Some((round, digest)) || cx.is_due(self.cut_asked.1 + cx.timers.unit()))
        {
            self.cut_asked = (Some((round, digest)), cx.after(cx.timers.unit()) - cx.timers.unit());
            let peers = cx.pick_peers(sample_size(cx.charter.nodes));
            cx.outbox.send_all(peers, &Message::WantCut(round, digest));
        }
        if !unheld.is_empty()
            && (unheld.iter().any(|name| !self.held_asked.0.contains(name))
                || cx.is_due(self.held_asked.1 + cx.timers.unit()))
        {
            let peers = cx.pick_peers(sample_size(cx.charter.nodes));
            unheld
                .iter()
                .for_each(|&name| cx.outbox.send_all(peers.iter().copied(), &Message::WantHeld(name)));
            self.held_asked = (unheld, cx.now);
        }
        let (mut wanted, loose) = (Vec::new(), dag.loose_held(self.round.saturating_sub(NAME_ROUNDS)));
        for name in
            cuts.iter().flat_map(|cut| &cut.vertices).chain(loose).filter(|name| dag.vertex(name).is_none())
        {
            if !wanted.contains(name) && name.slot.round > dag.floor() {
                wanted.push(*name);
            }
        }
        self.spread.repair(cx, wanted, self.round.saturating_sub(2));
    }

    /// Hands this node what the adversary has kept for this moment.
    fn spring(&mut self, round: Round, arriving: Option<NodeId>) {
        let (draw, knobs) = (&self.draws[&round], knobs::get());
        let at = |moment| match moment {
            Moment::Anchor(winner) if arriving == Some(winner) => Time::ZERO,
            _ if arriving.is_some() => Time::MAX,
            Moment::Anchor(_) => Time::MAX,
            _ if round < self.round => Time::ZERO,
            Moment::At(at) => at,
            Moment::Start => draw.start,
            Moment::After(ms) => draw.start + Time::from_millis(ms),
            Moment::Window => draw.at(knobs.window),
            Moment::Patience => draw.at(knobs.patience),
        };
        let mut gifts = plot::gifts(round, self.cx.me, self.cx.now);
        gifts.retain(|gift| round == self.round || matches!(gift.messages[0], Message::Shard(..)));
        gifts.retain(|gift| {
            !draw.ambushed.contains(&(gift.from, gift.moment)) && self.cx.is_due(at(gift.moment))
        });
        for gift in gifts {
            self.draws.entry(round).or_default().ambushed.push((gift.from, gift.moment));
            self.is_gifted = true;
            gift.messages.iter().for_each(|message| _ = self.handle(gift.from, message.clone()));
            self.is_gifted = false;
            self.check_vertices();
        }
    }
}
