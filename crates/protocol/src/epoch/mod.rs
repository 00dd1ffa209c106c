//! A node across the changes of its roster. `docs/protocol.md` has the safety argument.
//!
//! A [`Machine`] lives for one epoch, and a [`Member`] has one rule for starting it: **a node takes its seat once the
//! roster is on its disk, and its log durably holds the closing before it.** At any other time it is a learner. So a
//! newcomer, a node that was a round behind at the edge, and one that slept through many edges all take the same path.
//!
//! At a closing, from its own log or from a peer, the node stops its machine, checkpoints all that it may have signed
//! for, gets the change's text, and saves the transition. A power cut before that leaves it in the old epoch, with its journal.
//! A log that [`contradicts`] a closing stops the node first.

mod chain;
mod closings;
mod download;
mod expiry;
mod learner;
mod letters;
#[cfg(test)]
mod model;
mod poll;
mod seat;
mod survey;
mod upload;

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::{Entry, NodeId, NodePublic, Params, Roster, Round, SensorRecord, Terms, epoch_of};

use self::chain::{Chain, Saved};
pub use self::closings::contradicts;
use self::download::Downloads;
use self::expiry::Expiry;
use self::learner::Learner;
use self::poll::Poll;
use self::seat::{EpochWire, Seat};
use self::survey::Survey;
use self::upload::Uploads;
use crate::machine::handover::Legacy;
use crate::mempool::orders::Orders;
use crate::peers::congestion::Congestion;
use crate::safety::fence::precedes_closing;
use crate::safety::ledger::closing_mark;
use crate::tuning::CROSSING_SERVES_FOR;
use crate::wire::envelope::{Envelope, Letter};
use crate::{
    Books, Changes, Engine, EpochStorage, Input, Keys, Log, Machine, Phase, Recovered, Refusal, Rejected,
    Setup, Standing, Status, Storage, Time, View, Wire,
};

/// The protocols that this program speaks. A node does not vote under a roster that names another.
pub const PROTOCOLS: RangeInclusive<u16> = 1..=Params::PROTOCOL;

/// A roster is in force that this program cannot work under. [`Engine::step`] fails with this inside its error.
#[derive(Debug, thiserror::Error)]
pub enum Outdated {
    /// It names another protocol. The node's disk then holds all that the program for that one needs.
    #[error("the valley's roster names protocol {0}")]
    Protocol(u16),
    /// Its change cannot be read.
    #[error("it cannot work under the valley's newest roster: {0}")]
    Change(tidewatch_proof::Error),
}

/// What a node's host does for it in each epoch.
pub trait Host: Send {
    /// The node's keys under a roster, in which it may have no seat.
    fn keys(&mut self, roster: &Arc<Roster>) -> Arc<dyn Keys>;

    /// Whether its machines speak this protocol.
    fn speaks(&self, protocol: u16) -> bool {
        PROTOCOLS.contains(&protocol)
    }

    /// The last books that it was given to keep, in this start or an earlier one.
    fn books(&self) -> Books {
        Books::default()
    }

    /// Keeps the books of the gauges' allowances, without waiting for a disk. If they are lost, each gets a day's anew.
    fn keep(&mut self, _books: Books) {}

    /// Lets a drill put a liar around an epoch's machine.
    fn wrap(&mut self, engine: Box<dyn Engine>, _setup: &Setup, _roster: &Roster) -> Box<dyn Engine> {
        engine
    }
}

/// All that a node is given at its start, apart from its disk.
pub struct Identity {
    /// Any roster of its valley.
    pub roster: Arc<Roster>,
    /// Its public keys.
    pub public: NodePublic,
    /// Its host.
    pub host: Box<dyn Host>,
    /// See [`Setup::entropy`].
    pub entropy: [u8; 32],
}

/// A node's disk, and what was found on it.
pub struct Disk {
    /// Its journal and log.
    pub storage: Box<dyn Storage + Send>,
    /// What the journal held.
    pub recovered: Recovered,
    /// Its roster's changes.
    pub epochs: Box<dyn EpochStorage>,
    /// What those were.
    pub changes: Changes,
}

/// A correct node, in any epoch. It names peers by their numbers in [`Standing::directory`], and its [`Status`] by their
/// ids in [`Standing::roster`].
pub struct Member {
    public: NodePublic,
    /// Its own number in the directory.
    me: Option<NodeId>,
    host: Box<dyn Host>,
    keys: Arc<dyn Keys>,
    entropy: [u8; 32],
    disk: Box<dyn EpochStorage>,
    chain: Chain,
    expiry: Expiry,
    /// When it was last stepped.
    now: Time,
    /// `None` only after an error.
    role: Option<Role>,
    /// Whether a quorum has shown that an epoch which has since ended was still open after this node's start.
    knows_own_votes: bool,
    /// Whether [`Input::Rebooted`] holds for its next machine.
    is_rebooted: bool,
    survey: Survey,
    poll: Poll,
    downloads: Downloads,
    uploads: Uploads,
    /// Paces the uploads of a node that knows nothing of its link. With no probes, it keeps to its first rate.
    idle_link: Congestion,
    /// What has come for an epoch whose machine is about to start, by the sender's key.
    early: BTreeMap<[u8; 32], Vec<(u32, Vec<u8>)>>,
    /// When a learner next asks how far the log has come.
    follow_at: Time,
    /// What the host was last told of [`Standing::is_prepared`], unless it must be told again anyway.
    announced: Option<bool>,
    is_stopping: bool,
    /// Whether a datagram has come since the last step that was not for its machine.
    has_news: bool,
    wake: Time,
}

enum Role {
    Seated(Seat),
    Learner(Box<Learner>),
}

/// The time, and the way out for letters, during one step.
struct Post<'a> {
    now: Time,
    wake: Time,
    /// How many peers the host can name. One whose staging was dropped may still be owed a letter.
    peers: usize,
    me: Option<NodeId>,
    wire: &'a mut dyn Wire,
}

impl Post<'_> {
    /// Whether a moment has come. If not, the node will be stepped when it does.
    fn is_due(&mut self, at: Time) -> bool {
        if at > self.now {
            self.wake = self.wake.min(at);
        }
        at <= self.now
    }

    fn send(&mut self, to: NodeId, letter: Letter) {
        if to.index() < self.peers && Some(to) != self.me {
            self.wire.send(to, &Envelope::Letter(letter).encode());
        }
    }
}

impl Member {
    /// Starts a node from what its disk holds.
    pub fn start(identity: Identity, mut disk: Disk, now: Time) -> io::Result<Self> {
        let Identity { roster, public, mut host, entropy } = identity;
        let chain = Chain::recover(roster, disk.changes, &mut *disk.storage)?;
        let mut rng = ChaCha8Rng::from_seed(blake3::derive_key("tidewatch/2/survey", &entropy));
        let learner = Learner::new(Legacy::new(disk.storage, disk.recovered), now)?;
        let mut member = Self {
            me: chain.directory().find(&public),
            keys: host.keys(chain.roster()),
            role: Some(Role::Learner(Box::new(learner))),
            disk: disk.epochs,
            knows_own_votes: false,
            is_rebooted: false,
            expiry: Expiry::default(),
            now,
            survey: Survey::new(rng.random(), rng.random::<u16>().into()),
            poll: Poll::new(rng.random(), chain.roster().params().nodes),
            downloads: Downloads::default(),
            uploads: Uploads::default(),
            idle_link: Congestion::new(),
            early: BTreeMap::new(),
            follow_at: now,
            announced: None,
            is_stopping: false,
            has_news: false,
            wake: now,
            public,
            host,
            entropy,
            chain,
        };
        // A machine must never listen in an epoch that the given roster has ended, where retired keys can seal anything.
        member.chain.take_supplied(&*member.keys);
        member.take_seat(now)?;
        Ok(member)
    }

    /// Where it stands among the rosters. [`Wire::note_standing`] tells of each change.
    pub fn standing(&self) -> Standing {
        Standing {
            roster: self.chain.roster().clone(),
            directory: self.chain.directory().clone(),
            staged: self.orders().open,
            is_prepared: self.is_prepared(),
        }
    }

    fn orders(&self) -> Orders {
        let logged_s = || self.with_log(|log| log.state().mark.as_ref()?.1.time.seconds());
        let clock = || self.running()?.machine().wall_time(self.now);
        let dates = |expires_at| {
            // A withheld echo can hold up every round. So an unchecked clock decides alone only on the rounds from before
            // the node's start, and on a date that it has passed since. Otherwise its peers' clocks can overrule it.
            let counts = |clock: &Time| {
                self.expiry.checks_clock()
                    || !self.is_prepared()
                    || expires_at >= clock.saturating_sub(self.now).as_secs()
            };
            let backed = || self.running()?.machine().backed_time(self.now);
            [clock(), clock().filter(counts).or_else(backed)]
                .map(|clock| self.expiry.date(self.now, logged_s(), clock))
        };
        self.expiry.orders(self.chain.staged(), dates)
    }

    /// The orders that wait for its echo until it knows their dates, with the numbers of the peers that carry them.
    fn undated_orders(&self) -> Vec<(Terms, NodeId)> {
        let mut orders = self.running().map_or_else(Vec::new, |seat| seat.machine().withheld_orders());
        orders.retain(|&(terms, _)| {
            !self.expiry.has_heard(terms) && self.chain.staged().all(|it| it.0 != terms)
        });
        let seated = self.chain.directory().seated();
        orders.into_iter().filter_map(|(terms, author)| Some((terms, *seated.get(author.index())?))).collect()
    }

    fn with_log<T>(&self, look: impl FnOnce(&dyn Log) -> Option<T>) -> Option<T> {
        match self.role.as_ref()? {
            Role::Seated(seat) => look(seat.machine().log()),
            Role::Learner(learner) => look(learner.log()),
        }
    }

    /// The machine, unless its epoch has closed.
    fn running(&self) -> Option<&Seat> {
        if let Some(Role::Seated(seat @ Seat { closed_at: None, .. })) = &self.role {
            Some(seat)
        } else {
            None
        }
    }

    /// A round of this epoch above which nothing had been sealed when the node started.
    fn horizon(&self) -> Option<Round> {
        match &self.role {
            Some(Role::Seated(seat)) => seat.machine().horizon().or(self.survey.horizon()),
            _ => self.survey.horizon(),
        }
    }

    fn is_prepared(&self) -> bool {
        let logged = || self.with_log(|log| Some(log.seal()?.head.round));
        self.knows_own_votes || self.horizon().is_some_and(|horizon| Some(horizon) <= logged())
    }

    /// Starts the machine of the roster's epoch, if the node has a seat there and its disk is ready.
    fn take_seat(&mut self, now: Time) -> io::Result<()> {
        let Some(Role::Learner(learner)) = &self.role else { return Ok(()) };
        let (roster, params) = (self.chain.roster(), self.chain.roster().params());
        let is_ready = learner.is_durable()
            && learner.epoch() <= params.epoch
            && self.chain.opening_seal().is_none_or(|seal| learner.holds(seal))
            && (self.chain.closing().is_none() || learner.has_journal_of(params.epoch));
        let Some(me) = roster.find_node(&self.public).filter(|_| is_ready) else { return Ok(()) };
        if !self.host.speaks(params.protocol) {
            return Err(io::Error::other(Outdated::Protocol(params.protocol)));
        }
        let Some(Role::Learner(learner)) = self.role.take() else { return Ok(()) };
        let (keys, entropy) = (self.keys.clone(), self.entropy);
        let setup = Setup { params, me, keys, entropy };
        self.entropy = blake3::derive_key("tidewatch/2/next-entropy", &entropy);
        let mut machine = Machine::start_after(
            &self.chain.opening(self.knows_own_votes),
            setup.clone(),
            learner.legacy,
            now,
        )?;
        machine.handle(now, Input::Roster(roster.clone()));
        machine.handle(now, Input::Sites(tidewatch_proof::Sites::new(roster.nodes()).into()));
        if self.is_rebooted {
            machine.handle(now, Input::Rebooted);
        }
        machine.recall(&self.host.books());
        self.role = Some(Role::Seated(Seat::new(machine, |engine| self.host.wrap(engine, &setup, roster))));
        let mut early = std::mem::take(&mut self.early);
        for (from, peer) in self.chain.directory().clone().iter() {
            for (epoch, messages) in early.remove(&peer.record.keys.key).unwrap_or_default() {
                // The machine bans a forger itself, and nothing else is owed to whoever sent these.
                _ = self.on_messages(now, from, epoch, &messages);
            }
        }
        Ok(())
    }

    /// Steps the machine or the learner, and has the machine conclude once its epoch has closed.
    fn work(&mut self, now: Time, wire: &mut dyn Wire) -> io::Result<()> {
        self.chain.take_supplied(&*self.keys);
        if let Some(Role::Learner(learner)) = &mut self.role {
            let has_seat = self.chain.roster().find_node(&self.public).is_some();
            let is_level = |it: &Learner| self.chain.opening_seal().is_none_or(|seal| it.holds(seal));
            learner.step(now, |it| self.is_stopping || has_seat && is_level(it))?;
            if !self.is_stopping {
                self.take_seat(now)?;
            }
        }
        if let (Some(Role::Seated(seat)), None) = (&mut self.role, self.chain.closing()) {
            let (epoch, seated) = (self.chain.epoch(), self.chain.directory().seated());
            seat.engine.step(now, &mut EpochWire { wire, epoch, seated })?;
            if let Some(books) = seat.machine().draw_up_books() {
                self.host.keep(books);
            }
        }
        let params = self.chain.roster().params();
        if self.chain.closing().is_none()
            && self.with_log(|log| closing_mark(&params, log).map(drop)).is_some()
            && let Some(closing) = self.disk.closing()
        {
            self.chain.close_from_log(closing);
        }
        if let (Some(Role::Seated(seat)), Some(closing)) = (&mut self.role, self.chain.closing()) {
            seat.closed_at.get_or_insert(now);
            let has_concluded = seat.machine().conclude(now, &closing.mark.seal)?;
            seat.has_concluded = has_concluded;
        }
        // The closing may be new, and a machine may have logged more from its journal.
        self.with_log(|log| self.chain.check_end(log).err()).map_or(Ok(()), Err)
    }

    /// Keeps the chain's writes going. Returns whether the node has just left its epoch.
    fn save(&mut self, now: Time) -> io::Result<bool> {
        while self.disk.poll()? {
            self.end_read();
            if let Some(saved) = self.chain.end_save() {
                self.announced = None;
                self.me = self.chain.directory().find(&self.public);
                if let Saved::After(old) = saved {
                    self.leave(now, &old)?;
                    return Ok(true);
                }
            }
            let may_leave = match &self.role {
                Some(Role::Seated(seat)) => seat.has_concluded,
                _ => true,
            };
            self.chain.begin_save(&mut *self.disk, may_leave)?;
            if !self.chain.is_saving() {
                break;
            }
        }
        Ok(false)
    }

    /// Turns the node into a learner under the roster that has just replaced `old`.
    fn leave(&mut self, now: Time, old: &Roster) -> io::Result<()> {
        let (roster, horizon) = (self.chain.roster().clone(), self.horizon());
        let closed_in = roster.transition(old.params().epoch).map(|transition| transition.closing.round());
        assert!(
            horizon.is_none_or(|round| epoch_of(round) >= old.params().epoch),
            "a horizon holds for one epoch"
        );
        self.knows_own_votes |=
            horizon.zip(closed_in).is_some_and(|(horizon, closed_in)| precedes_closing(horizon, closed_in));
        self.is_rebooted &= !self.view(now).has_passed_fence;
        let mut learner = match self.role.take() {
            Some(Role::Seated(seat)) => Box::new(Learner::after(seat.into_machine().into_legacy(), now)),
            Some(Role::Learner(mut learner)) => {
                learner.legacy.estimates = None;
                learner
            }
            None => return Err(io::Error::other("the node was stepped after an error")),
        };
        // A node that was not told of the authority took the order for a forgery, and has banned correct peers.
        learner.legacy.estimates.take_if(|_| old.authority().is_none());
        let key =
            |roster: &Roster, entry: &Entry| roster.sensor(entry.sensor()).and_then(SensorRecord::active_key);
        learner
            .legacy
            .waiting
            .retain(|entry| key(old, entry).is_some_and(|old| Some(old) == key(&roster, entry)));
        self.role = Some(Role::Learner(learner));
        self.keys = self.host.keys(&roster);
        self.survey.begin_epoch();
        self.expiry.begin_epoch();
        self.poll.begin_epoch(roster.params().nodes);
        Ok(())
    }

    fn note_log_time(&mut self) {
        let dating = |log: &dyn Log| {
            log.state().mark.as_ref().and_then(|(_, it)| Some((it.time.seconds()?, it.dated)))
        };
        if let Some((logged_s, round)) = self.with_log(dating) {
            let is_new = self.horizon().is_some_and(|horizon| round > horizon + 1);
            self.expiry.note_log_time(self.now, logged_s, is_new);
        }
    }

    fn announce(&mut self, now: Time, wire: &mut dyn Wire) {
        // Dates have whole seconds.
        if std::mem::replace(&mut self.now, now).as_secs() != now.as_secs() {
            self.note_log_time();
        }
        let orders = self.orders();
        if self.running().is_some_and(|seat| seat.machine().set_orders(orders)) {
            self.announced = None;
        }
        let is_prepared = self.is_prepared();
        if self.announced.replace(is_prepared) != Some(is_prepared) {
            wire.note_standing(&self.standing());
        }
    }

    /// A closed machine knows nothing of later epochs, so its word that it is level holds only for a moment.
    fn phase(&self, now: Time, own: Phase) -> Phase {
        let Some(Role::Seated(seat)) = &self.role else { return Phase::CatchingUp };
        let (Some(at), Some(closing)) = (seat.closed_at, self.chain.closing()) else { return own };
        let is_level =
            seat.machine().log().frontier().size() == closing.size() && now < at + CROSSING_SERVES_FOR;
        if is_level { own } else { Phase::CatchingUp }
    }
}

impl Engine for Member {
    fn receive(&mut self, now: Time, from: NodeId, payload: &[u8]) -> Result<(), Rejected> {
        if from.index() >= self.chain.directory().peers().len() {
            return Err(Rejected::Unauthentic);
        }
        let envelope = Envelope::open(payload)?;
        self.has_news |= !matches!(envelope, Envelope::Messages(epoch, _) if epoch == self.chain.epoch());
        match envelope {
            Envelope::Messages(epoch, messages) => self.on_messages(now, from, epoch, messages),
            Envelope::Letter(letter) => self.on_letter(now, from, letter),
        }
    }

    fn submit(&mut self, now: Time, entries: Vec<Entry>) -> Vec<Result<(), Refusal>> {
        match &mut self.role {
            Some(Role::Seated(seat)) => seat.engine.submit(now, entries),
            _ => vec![Err(Refusal::NotReady); entries.len()],
        }
    }

    fn handle(&mut self, now: Time, input: Input) {
        self.is_stopping |= matches!(input, Input::Stop);
        self.is_rebooted |= matches!(input, Input::Rebooted);
        match (input, &mut self.role) {
            (Input::Stage(staged), _) => {
                self.chain.stage(staged);
                self.wake = now;
            }
            (Input::Follow(transition), _) => {
                self.chain.supply(transition);
                self.wake = now;
            }
            (Input::PollRoster(moment), _) => {
                self.poll.want(now, moment);
                self.wake = now;
            }
            (Input::Seal(_), _) if self.chain.closing().is_some() => {}
            (input, Some(Role::Seated(seat))) => seat.engine.handle(now, input),
            _ => {}
        }
    }

    fn step(&mut self, now: Time, wire: &mut dyn Wire) -> io::Result<()> {
        self.has_news = false;
        self.announce(now, wire);
        loop {
            self.work(now, wire)?;
            let has_left = self.save(now)?;
            self.announce(now, wire);
            if !has_left {
                break;
            }
        }
        let peers = self.chain.directory().peers().len();
        let mut post = Post { now, wake: Time::MAX, peers, me: self.me, wire };
        if let Some(Role::Seated(Seat { closed_at: Some(at), .. })) = self.role {
            post.is_due(at + CROSSING_SERVES_FOR);
        }
        if !self.is_stopping {
            self.correspond(&mut post)?;
        }
        self.wake = post.wake;
        Ok(())
    }

    fn skim(&mut self, now: Time, wire: &mut dyn Wire) -> bool {
        let (epoch, seated) = (self.chain.epoch(), self.chain.directory().seated());
        let Some(Role::Seated(seat)) = &mut self.role else { return false };
        !self.has_news
            && now < self.wake
            && self.chain.closing().is_none()
            && seat.engine.skim(now, &mut EpochWire { wire, epoch, seated })
    }

    fn deadline(&self) -> Time {
        self.running().map_or(Time::MAX, |seat| seat.engine.deadline()).min(self.wake)
    }

    fn view(&self, now: Time) -> View {
        let view = match &self.role {
            Some(Role::Seated(seat)) => seat.engine.view(now),
            Some(Role::Learner(learner)) => {
                let kept = learner.log().seal().filter(|_| learner.is_durable());
                let kept_size = kept.map_or(0, |seal| seal.head.size);
                View { is_stopped: learner.is_durable(), kept_size, ..View::default() }
            }
            None => View::default(),
        };
        let in_force_at = self.poll.shown_at().map(|moment| (self.chain.epoch(), moment));
        View {
            phase: self.phase(now, view.phase),
            in_force_at,
            wants_seal_after: view.wants_seal_after.filter(|_| self.chain.closing().is_none()),
            is_stopped: view.is_stopped && self.is_stopping,
            ..view
        }
    }

    fn status(&self, now: Time) -> Status {
        let status = match &self.role {
            Some(Role::Seated(seat)) => seat.engine.status(now),
            Some(Role::Learner(learner)) => learner.status(),
            None => Status::default(),
        };
        Status { phase: self.phase(now, status.phase), ..status }
    }
}
