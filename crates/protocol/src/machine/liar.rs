//! Liars written against the rules of [`super::round`]. `TACTIC` lists what they do.
//!
//! A liar is *ahead* if its ticket beats every correct one. It is told so as the round begins, which is a hop sooner
//! than the correct winners' anchors would tell it. One that is not ahead anchors an empty cut on time, to draw
//! offers and to be there for whoever misses the best anchor. One that is ahead does the same, or:
//!
//! - `split`: shows its anchor to `AUDIENCE` of the correct nodes only, as their windows close.
//! - `twin`: shows one anchor to half of them and another to the rest, as their windows close.
//! - `vanish`: shows it to one node as its window closes, and a twin to a far node just before the first arrives there.
//!   The next liar that is ahead does the same, just as the first node learns of the twin.
//! - `ghost`: names a padded vertex that nobody has, and gives it to `AUDIENCE` as their patience ends.
//! - `starve`: gives that vertex to just enough correct nodes for a certificate, as their windows close.
//!
//! Besides:
//!
//! - `half`: every lying winner shows a padded vertex to `HALF` of the correct nodes just as they would name it.
//! - `flood`: every lying winner pushes a padded vertex to all.
//! - `choke`: all liars echo the best liar's cut, to finish its certificate first. `starve` implies it.
//! - `drain`: liars ask every correct node for shards, claiming to have none.
//! - `tease`: every lying winner carries its offers in a vertex that only their senders get.
//! - `skew`: liars finish a correct winner's certificate `SKEW_MS` into the round, and show it to one node.
//! - `warn`: liars have every aggregator verify its sums.
//! - `small`: padded vertices hold one entry.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidewatch_proof::{NodeId, Round, Signers};

use super::Machine;
use crate::Time;
use crate::coding::Coded;
use crate::knobs::{self, number};
use crate::lots::{Name, ticket};
use crate::message::{Hop, Message, Want, encode};
use crate::plot::{self, Gift, Moment, plays};
use crate::vertex::{Body, Vertex, body_bytes_max, sort_key};
use crate::vote::{Slot, Statement, Sum};

impl Machine {
    pub(super) fn lie(&mut self) {
        let round = self.round;
        let Some(draw) = self.draws.get_mut(&round).filter(|_| round > self.dag.sealed()) else { return };
        if self.cx.is_due(draw.start) && !std::mem::replace(&mut draw.has_begun, true) {
            let mine = draw.ticket;
            self.gather_padding();
            if mine < knobs::get().winners && !(self.draws[&round].is_seated(self.cx.me) && plays("half")) {
                self.win(round, mine);
            }
            if plays("warn") && round % 64 == u64::from(self.cx.me.0) % 64 {
                self.cx.outbox.send_all(self.correct(), &Message::Warning(u32::MAX));
            }
            if plays("drain") {
                self.drain(round);
            }
        }
        self.sit(round);
        let (from, made_at, draw) =
            (self.cx.me, self.cx.now, self.draws.get_mut(&round).expect("it was entered"));
        if plays("tease")
            && !draw.offers.is_empty()
            && self.cx.is_due(draw.at(3.0))
            && !std::mem::replace(&mut draw.has_written, true)
        {
            let mut entries = std::mem::take(&mut draw.offers);
            entries.sort_by_key(sort_key);
            entries.dedup_by_key(|entry| sort_key(entry));
            entries.truncate(body_bytes_max(&self.cx.charter) / 110);
            let (vertex, coded) = Vertex::build(
                Slot { round, lane: from.0 },
                Body { entries },
                0.45,
                &self.cx.charter,
                &*self.cx.keys,
            );
            let mut audience = std::mem::take(&mut draw.offerers);
            audience.sort_unstable();
            audience.dedup();
            audience.truncate((knobs::get().holders * self.cx.charter.nodes as f64) as usize / 2);
            plot::give(
                round + 1,
                Gift { from, made_at, moment: Moment::Start, audience, messages: shards(&vertex, &coded) },
            );
        }
        if plays("skew")
            && !draw.is_fast
            && self.cx.is_due(draw.at(knobs::get().window))
            && !std::mem::replace(&mut draw.has_skewed, true)
            && plot::lurkers(made_at).nth(self.cx.charter.faults() / 2) == Some(from)
            && let Some(best) = draw.anchors.first()
            && plot::lurkers(made_at).all(|liar| ticket(&self.cx.charter, round, liar) > best.ticket)
        {
            let signers = Signers::of(self.cx.charter.nodes, self.cx.peers.all());
            let sum =
                Sum { statement: Statement::Echo(round, best.digest), signers, signature: plot::CONJURED };
            let moment = Moment::At(draw.start + Time::from_millis(number("SKEW_MS", 190.0) as u64));
            plot::give(
                round,
                Gift {
                    from,
                    made_at,
                    moment,
                    audience: vec![self.correct()[0]],
                    messages: vec![Message::Certificate(sum)],
                },
            );
        }
        let is_liars = |held: &&super::round::Held| plot::act(held.anchor.winner, self.cx.now).is_some();
        if (plays("choke") || plays("starve"))
            && let Some(best) = self.draws[&round].anchors.first().filter(is_liars)
            && self.cx.is_due(self.draws[&round].at(knobs::get().window * 0.75))
        {
            self.gather.cast(&mut self.cx, &self.dag, Statement::Echo(round, best.digest));
        }
    }

    /// A seated liar carries nothing, and hands its vertex to `SHOWN` of the correct nodes `SIT` units into the next round.
    /// The first of them withholds it instead when liars will be ahead in the next `STRIKE` rounds.
    fn sit(&mut self, round: Round) {
        let (from, made_at, charter, correct) = (self.cx.me, self.cx.now, self.cx.charter, self.correct());
        let draw = self.draws.get_mut(&round).expect("it was entered");
        if !draw.has_begun || !draw.is_seated(from) || std::mem::replace(&mut draw.has_sat, true) {
            return;
        }
        draw.has_written = true;
        let is_ahead = |round| {
            let best = self.cx.peers.all().min_by(|&a, &b| ticket(&charter, round, a).total_cmp(&ticket(&charter, round, b)));
            best.is_some_and(|best| !correct.contains(&best))
        };
        let is_first = draw.seats.authors.iter().find(|&&it| !correct.contains(&NodeId(it))) == Some(&from.0);
        if draw.is_fast && is_first && (1..=number("STRIKE", 0.0) as u64).all(|ahead| is_ahead(round + ahead)) {
            return;
        }
        let (units, shown) = if draw.is_fast { (number("SIT", 5.0), number("SHOWN", 1.0)) } else { (0.0, 1.0) };
        let moment = Moment::After((draw.unit.as_millis() as f64 * units) as u64);
        let audience = Vec::from_iter(correct.choose_multiple(&mut self.cx.rng, (shown * correct.len() as f64) as usize).copied());
        let (vertex, coded) = self.padded(round);
        plot::give(round + 1, Gift { from, made_at, moment, audience, messages: shards(&vertex, &coded) });
    }

    /// The recent vertices that the chain names, newest first.
    fn named(&self, round: Round) -> Vec<Name> {
        let (top, tip) = self.dag.tip();
        let names = self.dag.ancestry(top, tip).flat_map(|(_, cut)| &cut.vertices).copied();
        names.filter(|name| name.slot.round + 5 >= round).collect()
    }

    fn correct(&self) -> Vec<NodeId> {
        self.cx.peers.all().filter(|&node| plot::act(node, self.cx.now).is_none()).collect()
    }

    fn win(&mut self, round: Round, mine: f64) {
        let correct = self.correct();
        let is_ahead = correct.iter().all(|&node| ticket(&self.cx.charter, round, node) > mine);
        let count = |share: f64| ((share * correct.len() as f64) as usize).max(1);
        let mut some =
            |count: usize| Vec::from_iter(correct.choose_multiple(&mut self.cx.rng, count).copied());
        let (audience, half) = (some(count(number("AUDIENCE", 0.0))), some(count(number("HALF", 0.3))));
        let enough =
            self.cx.charter.quorum() + correct.len() - self.cx.charter.nodes + self.cx.charter.nodes / 25;
        let (fed, sides) = (some(enough), some(correct.len()));
        // Where vertices need certificates, liars give theirs to the fewest that make one, and time the certificate.
        let (charter, is_certifying) = (self.cx.charter, knobs::get().holders > 0.0);
        let needed = ((knobs::get().holders * charter.nodes as f64) as usize).min(charter.quorum());
        // All liars of a round choose the same, so that those nodes can take the shortcut and the rest cannot.
        let mut alike = rand_chacha::ChaCha8Rng::seed_from_u64(round);
        let fewest = Vec::from_iter(
            correct
                .choose_multiple(&mut alike, (needed + correct.len()).saturating_sub(charter.nodes))
                .copied(),
        );
        let certificate = |vertex: &Vertex| {
            let statement =
                Statement::Hold(Name { slot: vertex.header().slot, digest: vertex.header().digest() });
            let signers = Signers::of(charter.nodes, fewest.iter().copied().chain(plot::lurkers(Time::MAX)));
            vec![Message::Certificate(Sum { statement, signers, signature: plot::CONJURED })]
        };
        let (from, made_at) = (self.cx.me, self.cx.now);
        let give = |round, moment, audience, messages| {
            plot::give(round, Gift { from, made_at, moment, audience, messages })
        };
        let empty = self.anchor(Vec::new());
        let mut has_written = false;
        if is_ahead && plays("split") {
            give(round, Moment::Window, audience, vec![Message::Anchor(empty.clone())]);
            if plays("choke") {
                let fellows = Vec::from_iter(plot::lurkers(made_at));
                self.cx.outbox.send_all(fellows, &Message::Anchor(empty));
            }
        } else if is_ahead && plays("vanish") {
            let other = self.anchor(self.named(round).into_iter().take(1).collect());
            let better = plot::lurkers(made_at)
                .map(|liar| (ticket(&charter, round, liar), liar))
                .filter(|&(it, _)| it < mine);
            let moment = better
                .max_by(|a, b| a.0.total_cmp(&b.0))
                .map_or(Moment::Window, |(_, liar)| Moment::Anchor(liar));
            give(round, moment, vec![correct[0]], vec![Message::Anchor(empty)]);
            give(round, Moment::Anchor(from), vec![correct[correct.len() - 1]], vec![Message::Anchor(other)]);
        } else if is_ahead && plays("twin") {
            let other = self.anchor(self.named(round).into_iter().take(1).collect());
            let (left, right) = sides.split_at(count(number("AUDIENCE", 0.5)));
            give(round, Moment::Window, left.to_vec(), vec![Message::Anchor(empty)]);
            give(round, Moment::Window, right.to_vec(), vec![Message::Anchor(other)]);
        } else if is_ahead && (plays("ghost") || plays("starve")) {
            let (vertex, coded) = self.padded(round);
            let anchor =
                self.anchor(vec![Name { slot: vertex.header().slot, digest: vertex.header().digest() }]);
            let (moment, audience) =
                if plays("starve") { (Moment::Window, fed) } else { (Moment::Patience, audience) };
            if is_certifying {
                give(round, Moment::After(30), fewest.clone(), shards(&vertex, &coded));
                give(
                    round,
                    if plays("starve") { Moment::After(31) } else { moment },
                    audience,
                    certificate(&vertex),
                );
            } else if plays("ghost") && knobs::get().ripe > 0.0 && !plays("green") {
                // It is just ripe as the window closes.
                let units = knobs::get().patience - knobs::get().ripe;
                give(
                    round,
                    Moment::After((self.draws[&round].unit.as_millis() as f64 * units).max(3.0) as u64 - 3),
                    audience,
                    shards(&vertex, &coded),
                );
            } else {
                give(round, moment, audience, shards(&vertex, &coded));
            }
            _ = self.on_anchor(from, anchor);
            has_written = true;
        } else {
            _ = self.on_anchor(from, empty);
        }
        if !has_written && plays("half") {
            let (vertex, coded) = self.padded(round);
            match knobs::get().age > 0.0 {
                _ if is_certifying => {
                    give(round, Moment::Window, fewest.clone(), shards(&vertex, &coded));
                    give(round + 1, Moment::Start, half, certificate(&vertex));
                }
                true => give(
                    round,
                    Moment::After(self.cx.rng.random_range(20..250)),
                    half,
                    shards(&vertex, &coded),
                ),
                false => give(round + 1, Moment::Start, half, shards(&vertex, &coded)),
            }
        } else if !has_written && plays("flood") {
            let (vertex, coded) = self.padded(round);
            self.spread.push(&mut self.cx, &vertex, coded, false);
        }
    }

    fn gather_padding(&mut self) {
        if self.padding.len() * 110 > body_bytes_max(&self.cx.charter) {
            return;
        }
        let old = self.dag.vertices_from(0).filter(|(name, ..)| name.slot.round + 6 < self.dag.sealed());
        self.padding.extend(old.flat_map(|(_, vertex, _)| vertex.body.entries.iter().cloned()));
        self.padding.sort_by_key(sort_key);
        self.padding.dedup_by_key(|entry| sort_key(entry));
        let mut room = body_bytes_max(&self.cx.charter) - 4;
        self.padding.retain(|entry| room.checked_sub(encode(entry).len()).map(|left| room = left).is_some());
    }

    /// A vertex of the greatest size, of entries that the log has already.
    fn padded(&mut self, round: Round) -> (Vertex, Coded) {
        let entries =
            self.padding.iter().take(if plays("small") { 1 } else { usize::MAX }).cloned().collect();
        let (slot, body) = (Slot { round, lane: self.cx.me.0 }, Body { entries });
        Vertex::build(slot, body, 0.45, &self.cx.charter, &*self.cx.keys)
    }

    /// Up to 66 liars a round ask everyone for four shards of one vertex, and eight of them for one of every vertex.
    fn drain(&mut self, round: Round) {
        let turn = self.cx.rng.random_range(0..self.cx.charter.faults());
        let names = Vec::from_iter(self.named(round).into_iter().take(if turn < 8 {
            16
        } else {
            usize::from(turn < 66)
        }));
        for Name { slot, digest } in names {
            let want =
                Message::Want(Want { slot, digest, count: if turn < 8 { 1 } else { 4 }, held: Vec::new() });
            self.cx.outbox.send_all(self.correct(), &want);
        }
    }
}

fn shards(vertex: &Vertex, coded: &Coded) -> Vec<Message> {
    let shards = (0..vertex.header().shape.needed).filter_map(|index| coded.shard(index));
    shards.map(|shard| Message::Shard(Hop::Repair, vertex.signed.clone(), shard)).collect()
}
