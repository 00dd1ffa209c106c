//! The parts of a node, put together. [`round`] has the rules of a round.

mod checkpoint;
mod liar;
mod round;

use std::collections::BTreeMap;
use std::io;

use tidewatch_proof::{Entry, NodeId, Round};

use self::checkpoint::Checkpoints;
use self::round::Draw;
use crate::aggregation::{self, Aggregation, Check};
use crate::batch::Verified;
use crate::context::Context;
use crate::dag::Dag;
use crate::fetch::{self, ENTRY_BYTES_USUAL, Fetch};
use crate::lag::Lag;
use crate::ledger::Ledger;
use crate::lots::Name;
use crate::message::Message;
use crate::peers::probe::{self, Prober};
use crate::plot::{self, Act};
use crate::pool::Pool;
use crate::spread::Spread;
use crate::vertex::{SignedHeader, Vertex};
use crate::vote::{Certificate, Statement, Sum};
use crate::wal::{Position, Record};
use crate::{Engine, Phase, Recovered, Refusal, Rejected, Setup, Status, Storage, Time, Wire, knobs};

/// Rounds are kept this long behind the seal.
const KEEP_ROUNDS: Round = 20;

/// Cuts and shards bring a node back from a short pause sooner than the log's pieces do.
const FETCH_AFTER: Time = Time::from_secs(2);

/// Messages this many rounds ahead are taken.
const AHEAD_ROUNDS: Round = 2;

pub struct Machine {
    cx: Context,
    storage: Box<dyn Storage + Send>,
    dag: Dag,
    ledger: Ledger,
    pool: Pool,
    spread: Spread,
    verified: Verified,
    lag: Lag,
    gather: Aggregation,
    prober: Prober,
    fetch: Fetch,
    checkpoints: Checkpoints,

    /// The round after the newest certified cut.
    round: Round,
    draws: BTreeMap<Round, Draw>,
    cut_asked: (Option<(Round, crate::vote::Digest)>, Time),
    held_asked: (Vec<Name>, Time),
    /// The vertices that it will sign for once they are synced.
    unsigned: Vec<(Name, Position)>,
    sealed_at: Time,
    started_on: Round,
    is_serving: bool,
    /// A liar's old entries, to pad its vertices with.
    padding: Vec<Entry>,
    /// Set while the adversary hands this node something, which it could have made acceptable.
    is_gifted: bool,
}

impl Machine {
    /// Starts a node from its log. The journal is written and synced, but never read.
    pub fn start(
        setup: Setup,
        storage: Box<dyn Storage + Send>,
        _: Recovered,
        now: Time,
    ) -> io::Result<Self> {
        let (mut cx, mut dag) = (Context::new(&setup, now), Dag::default());
        let ledger = Ledger::new(&setup.charter, &*storage);
        if let Some(seal) = storage.seal() {
            dag.add_certificate(Certificate::recall(seal.clone().into()));
        }
        cx.shares.add_data(storage.frontier().size() * ENTRY_BYTES_USUAL);
        Ok(Self {
            checkpoints: Checkpoints::new(&mut cx, storage.frontier().size(), ledger.applied()),
            pool: Pool::default(),
            spread: Spread::new(),
            verified: Verified::new(),
            lag: Lag::default(),
            gather: Aggregation::default(),
            prober: Prober::default(),
            fetch: Fetch::default(),
            round: 0,
            draws: BTreeMap::new(),
            cut_asked: (None, now),
            held_asked: (Vec::new(), now),
            unsigned: Vec::new(),
            sealed_at: now,
            started_on: ledger.applied(),
            is_serving: false,
            padding: Vec::new(),
            is_gifted: false,
            cx,
            storage,
            dag,
            ledger,
        })
    }

    fn horizon(&self) -> Round {
        self.dag.top().max(self.dag.sealed()) + 1 + AHEAD_ROUNDS
    }

    fn handle(&mut self, from: NodeId, message: Message) -> Result<(), Rejected> {
        let horizon = self.horizon();
        let (cx, dag) = (&mut self.cx, &self.dag);
        match message {
            Message::Want(_) | Message::WantCut(..) | Message::Fetch(..) if cx.is_lying() => {}
            // Once a liar has its padding it needs no vertices, and the simulation is quicker.
            Message::Shard(..) | Message::Header(_)
                if cx.is_lying() && self.padding.len() * 110 > crate::vertex::body_bytes_max(&cx.charter) => {
            }
            Message::Vote(statement, signature) => {
                if self.gather.admits(cx, dag, horizon, from, &statement)? {
                    self.gather.on_vote(cx, from, statement.clone(), signature)?;
                    self.contest(from, &statement);
                }
            }
            Message::Sum(sum) => self.on_sum(from, sum, Check::Verified)?,
            Message::Draft(sum) => self.on_sum(from, sum, Check::Unverified)?,
            Message::Warning(ms) => cx.wariness.on_warning(ms, cx.now),
            Message::Certificate(sum) if dag.is_news(&sum.statement) => {
                let certificate = Certificate::verify(sum, &cx.charter, &*cx.keys)?;
                self.learn(from, certificate);
            }
            Message::Certificate(_) => {}
            Message::Shard(hop, signed, shard) => self.on_shard(from, signed, Some((hop, shard)))?,
            Message::Header(signed) => self.on_shard(from, signed, None)?,
            Message::Want(want) => self.spread.on_want(cx, from, want)?,
            Message::Offer(round, entries) => {
                if let Some(draw) = self.draws.get_mut(&round).filter(|_| cx.is_lying()) {
                    draw.offerers.push(from);
                }
                self.on_offer(round, entries)
            }
            Message::Anchor(anchor) => self.on_anchor(from, anchor)?,
            Message::WantCut(round, digest) => {
                let certificate =
                    dag.certificate(round, digest).map(|held| Message::Certificate(held.sum().clone()));
                cx.reply(
                    from,
                    certificate.into_iter().chain(dag.cut(round, digest).cloned().map(Message::Cut)),
                )?;
            }
            Message::WantHeld(name) => cx.reply_with(from, dag.settling(&Statement::Hold(name)))?,
            Message::Cut(cut) if self.cut_asked.0 == Some((cut.round, cut.digest())) => {
                self.dag.add_cut(cut.digest(), &cut)
            }
            Message::Cut(_) => {}
            Message::Probe(asked) => probe::answer(cx, dag, from, &asked)?,
            Message::Probed { nonce, clock_us } => self.prober.on_probed(cx, from, nonce, clock_us),
            Message::Fetch(span, wanted) => fetch::serve(cx, &mut *self.storage, from, span, wanted)?,
            Message::Fragment(fragment) => self.fetch.on_fragment(cx, from, fragment)?,
        }
        Ok(())
    }

    fn on_shard(
        &mut self,
        from: NodeId,
        signed: SignedHeader,
        shard: Option<(crate::message::Hop, crate::coding::Shard)>,
    ) -> Result<(), Rejected> {
        let slot = signed.header.slot;
        if !(self.dag.floor() + 1..=self.horizon()).contains(&slot.round) {
            return Ok(());
        }
        let has_won = self.is_gifted
            || self.draws.get(&slot.round).is_some_and(|draw| draw.winners().any(|it| it.0 == slot.lane))
            || self.draws.values().rev().take(4).any(|draw| draw.is_seated(NodeId(slot.lane)));
        self.spread.on_shard(&mut self.cx, (from, has_won), signed, shard)
    }

    fn on_sum(&mut self, from: NodeId, sum: Sum, check: Check) -> Result<(), Rejected> {
        let horizon = self.horizon();
        if self.gather.admits(&mut self.cx, &self.dag, horizon, from, &sum.statement)? {
            self.gather.on_sum(&mut self.cx, from, sum, check)?;
        }
        Ok(())
    }

    /// Takes in a certificate that is news, from a peer or of this node's own making.
    fn learn(&mut self, from: NodeId, certificate: Certificate) {
        let (cx, round) = (&mut self.cx, certificate.statement().round());
        cx.peers.signed(&certificate.sum().signers, cx.now);
        aggregation::forward(cx, round, &Message::Certificate(certificate.sum().clone()), from);
        cx.wal.record(round + 1, &Record::Certificate(certificate.sum().clone()));
        if let Some(seal) = certificate.to_seal() {
            self.ledger.add_seal(seal, cx.now);
            let draw = self.draws.get(&round);
            if let Some(at) = draw.and_then(|draw| draw.readied_at) {
                cx.timers.sealed(cx.now - at);
            }
            let took = draw.and_then(|draw| draw.ended_at).filter(|_| !cx.is_lying()).map(|at| cx.now - at);
            plot::note(cx.now, |stats| {
                let it = stats.rounds.entry(round).or_default();
                it.is_sealed = true;
                took.into_iter().for_each(|took| {
                    it.seal_ms = (it.seal_ms.0 + took.as_secs_f64() * 1e3, it.seal_ms.1 + 1)
                });
            });
            self.sealed_at = cx.now;
        }
        self.dag.add_certificate(certificate);
    }

    /// Checks the vertices that have become whole, and keeps the valid ones.
    fn check_vertices(&mut self) {
        for vertex in self.spread.finish() {
            let is_new = |entry: &&Entry| !self.verified.contains(entry) && !self.pool.holds(entry);
            let entries = Vec::from_iter(vertex.body.entries.iter().filter(is_new).cloned());
            if !vertex.is_well_formed(&self.cx.charter) || !self.cx.keys.check_entries(&entries) {
                self.spread.condemn(&vertex);
                continue;
            }
            vertex.body.entries.iter().for_each(|entry| self.verified.insert(entry));
            if !self.cx.is_lying() && knobs::get().tell > 0 {
                let peers = self.cx.pick_peers(knobs::get().tell);
                self.cx.outbox.send_all(peers, &Message::Header(vertex.signed.clone()));
            }
            self.keep(vertex);
        }
    }

    fn keep(&mut self, vertex: Vertex) {
        let round = vertex.header().slot.round + crate::lots::NAME_ROUNDS;
        let position = self.cx.wal.record(round, &Record::Vertex(vertex.clone()));
        if knobs::get().holders > 0.0 && !self.cx.is_lying() && !(knobs::get().seats && vertex.body.entries.is_empty()) {
            self.unsigned
                .push((Name { slot: vertex.header().slot, digest: vertex.header().digest() }, position));
        }
        self.cx.shares.add_data(vertex.header().shape.bytes.into());
        self.dag.add_vertex(vertex, self.cx.now);
    }

    fn run(&mut self, wire: &mut dyn Wire) -> io::Result<()> {
        self.cx.timers.watch(self.sealed_at, self.cx.now);
        self.cx.wal.poll(&mut *self.storage)?;
        self.prober.step(&mut self.cx, &self.dag);
        // Relays, replies and probes leave first: they wait for no signature.
        self.release(wire);
        self.check_vertices();
        loop {
            self.enter();
            self.take_seats();
            if self.cx.is_lying() {
                self.lie();
            } else {
                self.play();
                self.release(wire);
                self.order()?;
                self.catch_up()?;
                self.ready();
                self.sign_holds();
            }
            self.checkpoint()?;
            let is_synced = self.cx.wal.sync(&mut *self.storage)?;
            self.release(wire);
            let finished = self.gather.step(&mut self.cx, &self.dag);
            if finished.is_empty() && !is_synced {
                break;
            }
            for certificate in finished {
                if self.dag.is_news(certificate.statement()) {
                    self.learn(self.cx.me, certificate);
                }
            }
            self.release(wire);
        }
        if !self.cx.is_lying() {
            self.ask_around();
        }
        self.release(wire);
        let floor = self.dag.sealed().saturating_sub(KEEP_ROUNDS);
        if floor > self.dag.floor() {
            self.dag.prune(floor);
            self.spread.prune(floor);
            self.draws = self.draws.split_off(&(floor + 1).min(self.round));
        }
        Ok(())
    }

    fn release(&mut self, wire: &mut dyn Wire) {
        let cx = &mut self.cx;
        if let Some(at) = cx.outbox.flush(cx.now, cx.timers.lateness(), &mut cx.congestion, wire) {
            cx.wake = cx.wake.min(at);
        }
    }

    fn order(&mut self) -> io::Result<()> {
        self.ledger.update(&self.dag, &*self.storage);
        if self.ledger.apply(&mut *self.storage)? {
            self.fetch.cancel();
            self.pool.sweep(&self.ledger, self.cx.now);
            self.is_serving |=
                self.ledger.applied() > self.started_on && self.ledger.applied() == self.dag.sealed();
        }
        self.lag.logged(self.ledger.applied(), self.cx.now);
        Ok(())
    }

    /// Fetches the log when the cuts cannot bring it up to the seal.
    fn catch_up(&mut self) -> io::Result<()> {
        let newest = self.dag.seal().and_then(Certificate::to_seal);
        if let Some(since) = self.ledger.behind_since()
            && self.fetch.needs_target(self.cx.now)
            && (self.ledger.foreseen() < self.dag.floor() + 2 && self.dag.floor() > 0
                || self.cx.is_due(since + FETCH_AFTER))
            && let Some(seal) = newest.clone().filter(|seal| seal.head.size >= self.storage.frontier().size())
        {
            self.fetch.aim(seal, self.cx.now);
        }
        let size = self.storage.frontier().size();
        let is_reached = self.fetch.step(&mut self.cx, &mut *self.storage, newest.map(|seal| seal.head))?;
        if self.storage.frontier().size() != size && !self.ledger.is_adrift() {
            self.ledger.cast_off();
        }
        if is_reached {
            self.ledger.rebase(&self.cx.charter, &*self.storage, self.cx.now);
            self.checkpoints.note_fetch();
            self.order()?;
            self.cx.after(Time::ZERO);
        }
        Ok(())
    }
}

impl Engine for Machine {
    fn receive(&mut self, now: Time, from: NodeId, payload: &[u8]) -> Result<(), Rejected> {
        self.cx.now = now;
        if plot::act(self.cx.me, now) == Some(Act::Silent) {
            return Ok(());
        }
        if self.cx.peers.is_banned(from, now) {
            return Err(Rejected::Banned);
        }
        self.cx.peers.heard(from, now);
        let mut outcome = Ok(());
        for message in Message::decode_all(payload)? {
            outcome = outcome.and(self.handle(from, message));
        }
        outcome
    }

    fn submit(&mut self, now: Time, entry: Entry) -> Result<(), Refusal> {
        self.cx.now = now;
        match plot::act(self.cx.me, now) {
            Some(Act::Refuser) => return Err(Refusal::NotReady),
            Some(_) => return Ok(()),
            None if !self.is_serving => return Err(Refusal::NotReady),
            None => {}
        }
        let last = self.storage.last_number(entry.sensor());
        let admitted = self.pool.admits(&entry, last);
        if !self.pool.holds(&entry) && !self.cx.keys.check_entries(std::slice::from_ref(&entry)) {
            return Err(Refusal::BadSignature);
        }
        if entry.number() <= last {
            return Err(Refusal::AlreadyLogged);
        }
        admitted?;
        self.pool.insert(entry, last, true, now);
        Ok(())
    }

    fn step(&mut self, now: Time, wire: &mut dyn Wire) -> io::Result<()> {
        self.cx.timers.stepped(self.cx.wake, now);
        (self.cx.now, self.cx.wake) = (now, Time::MAX);
        if plot::act(self.cx.me, now) == Some(Act::Silent) { Ok(()) } else { self.run(wire) }
    }

    fn deadline(&self) -> Time {
        self.cx.wake
    }

    fn phase(&self) -> Phase {
        if self.is_serving { Phase::Serving } else { Phase::CatchingUp }
    }

    /// Half the liars call the log stalled, to excuse their fellows. The rest call it quick, to blame correct nodes.
    fn lag(&self, now: Time) -> Time {
        match plot::act(self.cx.me, now) {
            Some(_) => Time::from_secs(60) * u32::from(self.cx.me.0 % 2),
            None => self.lag.at(now),
        }
    }

    /// `authors` are the sniper's targets: the winners that have spoken, the newest round's best first.
    fn status(&self, now: Time) -> Status {
        Status {
            phase: self.phase(),
            journal_lost: false,
            answers: 0,
            answers_needed: 0,
            peers_lost: 0,
            fence: None,
            round: self.round,
            sealed_round: self.dag.sealed(),
            sealed_size: self.dag.seal().and_then(Certificate::to_seal).map_or(0, |seal| seal.head.size),
            log_size: self.storage.frontier().size(),
            seal_age_ms: now.saturating_sub(self.sealed_at).as_millis() as u64,
            waiting: self.pool.len(),
            authors: {
                let open = self.draws.get(&self.round).filter(|draw| knobs::get().seats && draw.is_fast);
                let seats = open.into_iter().flat_map(|draw| draw.seats.authors.map(NodeId));
                seats.chain(self.draws.values().rev().flat_map(Draw::winners)).take(40).collect()
            },
            terms: Vec::new(),
            live: Vec::new(),
            voters: Vec::new(),
            banned: Vec::new(),
            equivocating_sensors: Vec::new(),
            round_trip_ms: self.cx.timers.round_trip().as_secs_f64() * 1e3,
            patience: Default::default(),
            shard_yield: self.spread.shard_yield(false),
            send_rate: self.cx.congestion.rate(),
            dag: Vec::new(),
        }
    }
}
