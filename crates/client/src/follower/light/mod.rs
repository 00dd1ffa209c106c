//! Following a few sensors through one node: a pure state machine.
//!
//! A nonce's answer usually brings the sensors' news with it, so a level follower makes one request for each proof. A second
//! request, the *read*, catches up when that is not enough. While it has bytes to spare, the read waits at the node for the next entry.

mod course;
mod driver;
mod refill;
mod thrift;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::Rng;
use tidewatch_proof::{Cursor, Mark, NodeId, SensorId, Steps, epoch_of};

pub use self::course::Want;
use self::course::{Course, Unproven};
pub(super) use self::driver::Driver;
use self::thrift::{OVERHEAD_BYTES, Thrift};
use super::paging::{PAGE_ENTRIES_FIRST, Paging, pause_after};
use super::{Event, FollowOptions};
use crate::Verifier;
use crate::api::{Nonce, Page, UpdateQuery, Updated};
use crate::freshness::{PERIODS, Proofs, resize};

const LAGS: &str = "it lags behind what other nodes have sealed";
/// A node is left once it has led past the marks of so many proofs in a row. Each costs the view a further request.
const SKIPS_MAX: u32 = 3;

/// A light follower's whole policy. Times count from any start, on a steady clock.
pub struct Light {
    course: Course,
    proofs: Proofs,
    thrift: Thrift,
    paging: Paging,
    period: Duration,
    /// Its own node, and then the others in the order in which they help.
    nodes: VecDeque<NodeId>,
    /// How many proofs in a row have had their marks skipped by that node.
    skips: u32,
    /// The size that the log is known to have, which is 0 until a proof or the caller has shown one.
    owed: u64,
    /// When its node last brought a proof, and a helper that has brought one since.
    served_at: Duration,
    helper: Option<NodeId>,
    /// The number of the last read, whether that is under way, and the earliest time for the next.
    reads: u64,
    read: Option<Read>,
    read_at: Duration,
    /// Since when its node has owed a proved step, and how long it has for one.
    turn: Option<Duration>,
    patience: Duration,
    /// What its node's steps have taken since the follower was last level.
    catching_up: Duration,
    /// Nodes in a row that failed.
    failures: u32,
    /// Since when the log has been in a later epoch than the roster, and when its node is left for that.
    roster_due: Option<(Duration, Duration)>,
    /// The epoch of an update that it has dropped for lack of that roster. Meanwhile it asks only for proofs.
    awaited: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Read {
    Step,
    Wait,
}

/// A request, which goes back to [`Light::hear`] with its answer.
#[derive(Debug, Clone)]
pub struct Ask {
    /// The node to ask.
    pub to: NodeId,
    /// What for.
    pub want: Want,
    at: Duration,
    base: Option<Cursor>,
    /// The read's number, or `None` for a nonce.
    read: Option<u64>,
}

/// What a node answers to a [`Want`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Reply {
    /// To [`Want::Update`].
    Update(Updated),
    /// To [`Want::Page`].
    Page(Page),
}

impl Light {
    /// For 1 to 256 sensors. It relies on the first of `nodes`. The others must be in an order that liars cannot foresee.
    pub fn new(sensors: &BTreeSet<SensorId>, nodes: Vec<NodeId>, options: FollowOptions) -> Self {
        let period = options.stale_after / PERIODS;
        Self {
            course: Course::new(sensors.iter().copied().collect(), options.from),
            proofs: Proofs::default(),
            thrift: Thrift::new(period),
            paging: Paging::default(),
            period,
            nodes: nodes.into(),
            skips: 0,
            owed: 0,
            served_at: Duration::ZERO,
            helper: None,
            reads: 0,
            read: None,
            read_at: Duration::ZERO,
            turn: None,
            patience: 3 * period,
            catching_up: Duration::ZERO,
            failures: 0,
            roster_due: None,
            awaited: None,
        }
    }

    /// Sets how closely it sees log time move.
    pub fn set_steps(&mut self, steps: Steps) {
        self.course.steps = steps;
    }

    /// Takes the number of nodes in the present roster.
    pub fn set_size(&mut self, nodes: usize) {
        resize(&mut self.nodes, nodes);
    }

    /// Takes the present roster's epoch, up to whose end it may read.
    fn set_epoch(&mut self, epoch: u32) {
        self.awaited.take_if(|awaited| *awaited <= epoch);
    }

    /// The latest moment at which all that was saved of its sensors is proved to have been reported.
    pub fn complete_at(&self) -> Option<Duration> {
        self.course.held.complete_at(&self.proofs, self.course.next?).filter(|_| !self.is_forked())
    }

    /// Whether the answers have proved that the valley's log is not the one that it has read.
    pub fn is_forked(&self) -> bool {
        self.course.held.is_contradicted(&self.proofs)
    }

    /// The first index that has not been reported, once that is known.
    pub fn position(&self) -> Option<u64> {
        self.course.next
    }

    /// About how many bytes it has sent and received.
    pub fn bytes(&self) -> u64 {
        self.thrift.bytes
    }

    /// When to poll next.
    pub fn deadline(&self) -> Duration {
        let turn_ends = self.turn.map(|since| since + self.patience);
        let draw_at = Some(self.thrift.draw_at).filter(|_| self.may_draw());
        [self.next_read().map(|(at, _)| at), turn_ends, draw_at]
            .into_iter()
            .flatten()
            .min()
            .unwrap_or_default()
    }

    /// The requests that are due, and word of a node that is left. A new read makes the last one needless.
    pub fn poll(&mut self, now: Duration, random: &mut impl Rng) -> (Vec<Ask>, Option<Event>) {
        let (mut asks, mut event) = (Vec::new(), None);
        if self.turn.is_some_and(|since| now >= since + self.patience) {
            // Our own link may be slow, or the next proof far.
            self.patience *= 2;
            self.paging.shrink();
            event = Some(self.leave(now, LAGS));
        }
        if let Some(helper) = self.helper.take_if(|_| now >= self.read_at) {
            event = Some(self.leave(now, "it brings no proof, and other nodes do"));
            self.nodes.make_contiguous().sort_by_key(|&node| node != helper);
        }
        if self.may_draw()
            && let Some(helpers) = self.thrift.draw(now, self.proofs.proved_at())
        {
            asks = self.draw(now, helpers, Nonce(random.random()));
        }
        if let Some((_, read)) = self.next_read().filter(|(at, _)| now >= *at) {
            let (mut want, base) = self.course.step(self.paging.limit, self.proofs.iter().next_back());
            match (read, &mut want) {
                (Read::Wait, Want::Update(query)) => query.wait = true,
                _ => _ = self.turn.get_or_insert(now),
            }
            self.reads += 1;
            self.read = Some(read);
            asks.push(Ask { to: self.nodes[0], want, at: now, base, read: Some(self.reads) });
        }
        self.thrift.spend(now, asks.len() * OVERHEAD_BYTES);
        (asks, event)
    }

    /// Takes an answer, or why there is none.
    pub fn hear(
        &mut self,
        now: Duration,
        ask: &Ask,
        reply: Result<Reply, String>,
        verifier: &dyn Verifier,
    ) -> Option<Event> {
        if let Ok(Reply::Update(answer)) = &reply {
            self.thrift.answered(now, borsh::object_length(answer).unwrap_or(0));
        }
        if ask.read.is_some_and(|read| read != self.reads || self.read.take().is_none()) {
            return None;
        }
        let taken = |reply: Reply| {
            let fault = if reply.is_empty() { LAGS } else { "it sent entries that do not verify" };
            self.take(now, ask, reply, verifier).or(Err(fault.into()))
        };
        match reply.and_then(taken) {
            Ok(event) => event,
            Err(why) => (ask.to == self.nodes[0]).then(|| self.leave(now, &why)),
        }
    }

    /// The same news is never asked for twice at once. A proof alone is half the size or less.
    fn draw(&mut self, now: Duration, helpers: usize, nonce: Nonce) -> Vec<Ask> {
        let nodes = self.nodes.make_contiguous();
        let asks = Vec::from_iter(nodes.iter().take(1 + helpers).map(|&to| {
            let wants_news = helpers == 0 && self.awaited.is_none() && self.course.has_reached(self.owed);
            let base = self.course.base().filter(|_| wants_news);
            let limit = PAGE_ENTRIES_FIRST + 4 * base.map_or(0, |it| it.sensors().count() as u32);
            let query = UpdateQuery { nonce: Some(nonce), ..self.course.query(base, limit) };
            Ask { to, want: Want::Update(query), at: now, base: base.cloned(), read: None }
        }));
        nodes[1..].rotate_left(asks.len() - 1);
        asks
    }

    /// A node without a quorum fails every nonce, and must not be left for that while it serves what was sealed before.
    fn may_draw(&self) -> bool {
        let is_in_the_past =
            self.proofs.proved_at().is_none() && self.owed > 0 && !self.course.has_reached(self.owed);
        self.awaited.is_some() || self.read != Some(Read::Step) && !is_in_the_past
    }

    /// Whether it has been led past its newest proof's mark. After a fork no mark is of use.
    fn has_skipped(&self) -> bool {
        self.proofs.iter().next_back().is_some_and(|it| self.course.has_skipped(it)) && !self.is_forked()
    }

    /// Nothing is read before a size is known, since a log may have no mark until the first proof.
    fn next_read(&self) -> Option<(Duration, Read)> {
        if self.owed == 0 || self.read == Some(Read::Step) || self.awaited.is_some() {
            return None;
        }
        if !self.course.has_reached(self.owed) || self.has_skipped() {
            return Some((self.read_at, Read::Step));
        }
        self.thrift.spare_at().filter(|_| self.read.is_none()).map(|at| (at.max(self.read_at), Read::Wait))
    }

    fn take(
        &mut self,
        now: Duration,
        ask: &Ask,
        reply: Reply,
        verifier: &dyn Verifier,
    ) -> Result<Option<Event>, Unproven> {
        let (before, mut epoch) = (self.course.base().map(Cursor::next), None);
        let (had_skipped, was_complete_at) = (self.has_skipped(), self.complete_at());
        let event = match (&ask.want, reply) {
            (&Want::Page(from, limit), Reply::Page(page)) => {
                self.course.take_page(now, (from, limit), page, &self.proofs, verifier)?
            }
            (Want::Update(query), Reply::Update(answer)) => {
                epoch = answer.epoch();
                self.take_update(now, ask, query, &answer, verifier)?
            }
            _ => return Err(Unproven),
        };
        if ask.read.is_some() && self.turn.is_some() {
            self.paging.resize(now - ask.at, self.period, !self.course.has_reached(self.owed));
        }
        if self.course.base().map(Cursor::next) != before {
            self.read = None;
        }
        let is_level = self.course.has_reached(self.owed) && !self.has_skipped();
        if is_level || event.is_some() && self.course.is_settled() {
            self.end_turn(now, is_level);
        }
        if self.complete_at() > was_complete_at {
            self.skips = if had_skipped { self.skips + 1 } else { 0 };
        }
        if self.skips >= SKIPS_MAX {
            self.change_node();
        }
        if let Some((epoch, params)) = epoch.zip(verifier.params()) {
            self.set_epoch(params.epoch);
            self.await_roster(now, epoch > params.epoch);
        }
        Ok(event)
    }

    fn take_update(
        &mut self,
        now: Duration,
        ask: &Ask,
        query: &UpdateQuery,
        answer: &Updated,
        verifier: &dyn Verifier,
    ) -> Result<Option<Event>, Unproven> {
        let (holder, event) = match (answer, query.nonce, &ask.base) {
            (Updated::Nothing, ..) if query.wait => return Ok(None),
            (Updated::Proof(proof), Some(Nonce(nonce)), _) if verifier.is_fresh(proof, &nonce) => {
                self.course.held.begin(now, proof.mark.seal.head);
                ((proof.mark.index, proof.mark.entry.mark().ok_or(Unproven)?), None)
            }
            (Updated::Update(update), ..) if verifier.seal(&update.seal).is_none() => return Err(Unproven),
            (Updated::Update(update), ..)
                if verifier.params().is_some_and(|it| it.epoch < epoch_of(update.seal.head.round)) =>
            {
                (self.awaited, self.read, self.turn) = (Some(epoch_of(update.seal.head.round)), None, None);
                self.thrift.hurry();
                return Ok(None);
            }
            (Updated::Update(update), None, None) => {
                return self.course.open(now, update, self.owed).map(|()| None);
            }
            (Updated::Update(update), None, Some(base)) => return self.course.take(now, base, update, true),
            (Updated::Update(update), Some(Nonce(nonce)), Some(base)) => {
                (update.holder_of(&nonce).ok_or(Unproven)?, self.course.take(now, base, update, false)?)
            }
            _ => return Err(Unproven),
        };
        self.take_proof(now, ask, holder);
        Ok(event)
    }

    fn take_proof(&mut self, now: Duration, ask: &Ask, (index, mark): (u64, Mark)) {
        self.owed = self.owed.max(index + 1);
        let is_news = self.proofs.add(ask.at, index, mark);
        if is_news {
            self.thrift.proved(now, ask.at);
        }
        if ask.to == self.nodes[0] {
            self.served_at = now;
            self.helper = None;
            if self.turn.is_none() && self.thrift.is_too_slow(now, ask.at) {
                self.change_node();
            }
        } else if is_news && self.served_at <= ask.at && self.turn.is_none() {
            // After a slow round all answers come together.
            self.helper = Some(ask.to);
            self.read_at = now + self.thrift.leeway();
        }
    }

    /// A node that proves its steps is not at fault, but the next takes over all the same: a liar could make them just too slowly
    /// to ever arrive.
    fn end_turn(&mut self, now: Duration, is_level: bool) {
        self.failures = 0;
        let Some(took) = self.turn.take().map(|since| now - since) else { return };
        self.patience = (3 * took).max(self.period * 3 / 2);
        self.catching_up = if is_level { Duration::ZERO } else { self.catching_up + took };
        if self.catching_up >= 3 * self.period {
            self.change_node();
        }
    }

    /// A node can keep a change of the roster back, and with it a revocation. The wait doubles, since a change can be large.
    fn await_roster(&mut self, now: Duration, is_lacking: bool) {
        let (since, due) = self.roster_due.unwrap_or((now, now + 2 * self.period));
        self.roster_due = is_lacking.then_some((since, if now < due { due } else { now + (now - since) }));
        if is_lacking && now >= due {
            self.change_node();
        }
    }

    fn leave(&mut self, now: Duration, why: &str) -> Event {
        let node = self.nodes[0];
        self.change_node();
        self.failures = self.failures.saturating_add(1);
        self.read_at = now + pause_after(self.failures);
        self.thrift.hurry();
        Event::Left { node, why: why.into() }
    }

    fn change_node(&mut self) {
        self.skips = 0;
        self.nodes.rotate_left(1);
        self.course.change_node();
        self.read = None;
        self.turn = None;
        self.catching_up = Duration::ZERO;
        self.helper = None;
    }
}

impl Ask {
    /// Whether it is a read, and so takes the place of the last one.
    pub fn is_read(&self) -> bool {
        self.read.is_some()
    }
}

impl Reply {
    /// Whether it only says that the node's log ends before the index that was asked for.
    fn is_empty(&self) -> bool {
        match self {
            Self::Update(answer) => *answer == Updated::Nothing,
            Self::Page(page) => page.entries.is_empty(),
        }
    }
}
