//! A simulated machine: its disk, and the node's process while that runs.

mod conduct;
mod process;
mod syncer;
mod wire;

use std::error::Error;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::{Entry, NodeId, NodePublic, Params, Roster};
use tidewatch_protocol::epoch::{self, Identity, Member};
use tidewatch_protocol::mesh::Mesh;
use tidewatch_protocol::{Engine, Keys, Phase, Setup, Standing, Status};
use tidewatch_store::{Counts, MemoryDisk, OpenError, Owner, Store};

use self::conduct::Conduct;
use self::process::Process;
use self::syncer::{SyncTime, Syncer};
use self::wire::{Line, Sent};
use super::coap::Caller;
use super::desk::Call;
use super::meter::{Meter, Metered};
use super::post::{Evidence, Post};
use super::signatures::Signatures;
use super::{Options, Traffic};
use crate::check::Usage;
use crate::liars::{self, Band, Cue};
use crate::network::{Downlink, Uplink};
use crate::plan::{Faults, Liar, Newcomer};
use crate::scenario::{Effect, Scenario};
use crate::sim::clock::time_of_day;
use crate::sim::post::Asked;
use crate::stalls::Stalls;
use crate::trace::Slip;
use crate::trace::tap::Tap;

/// A node that is killed gets this many more writes and syncs at most, so it dies amid its writes.
const LAST_OPERATIONS_MAX: u64 = 8;

/// The bytes that rot flips, at most.
const FLIPS_MAX: usize = 4;

/// What a node's process is handed.
pub(super) enum Input {
    Datagram(NodeId, Box<[u8]>),
    Call(Call),
    Coap(Caller, Box<[u8]>),
    /// From the authority.
    Handle(tidewatch_protocol::Input),
    Order(Entry),
    Question(NodeId, Box<Asked>),
}

pub(super) struct Host {
    pub(super) disk: MemoryDisk,
    pub(super) liar: Option<Liar>,
    pub(super) cue: Cue,
    band: Arc<Band>,
    /// Whether a reader fetches the node's whole log, again after each start, and then follows it.
    pub(super) is_read: bool,
    /// Whether it only stands for a site that has no node. It never runs.
    pub(super) is_vacant: bool,
    me: NodeId,
    params: Params,
    /// Its number in the directory, its keys, and the roster that its config names.
    pub(super) number: NodeId,
    public: NodePublic,
    pub(super) roster: Arc<Roster>,
    /// The epoch of the roster that its config named at its last start.
    pub(super) started_in: u32,
    signatures: Arc<Signatures>,
    options: Options,
    /// When the load starts.
    pub(super) origin: Duration,
    meter: Arc<Meter>,
    uplink: Uplink,
    /// That of its last start.
    mesh: Mesh,
    pub(super) downlink: Downlink,
    rng: ChaCha8Rng,
    sync: SyncTime,
    is_paused: bool,
    stalls: Stalls,
    /// How far its wall clock is ahead.
    skew_s: f64,
    is_disk_full: bool,
    /// Whether the machine has been rebooted since its node last got past its fence. Only a test sets it.
    pub(super) is_rebooted: bool,
    /// The writes that the disk had refused before the node's last start or step.
    old_refusals: u64,
    process: Option<Process>,
    /// How the node is about to die, and when at the latest.
    doom: Option<(Effect, Duration)>,
    sent: Sent,
    /// The time up, the processor time and the bytes written, as far as they have been reported.
    reported: (Duration, Duration, u64),
    tap: Option<Tap>,
    pub(super) slips: Receiver<Slip>,
}

/// Gives each epoch's machine its keys, and its act if it lies.
struct Cast {
    signatures: Arc<Signatures>,
    number: NodeId,
    meter: Arc<Meter>,
    band: Arc<Band>,
    cue: Cue,
    tap: Option<Tap>,
}

impl epoch::Host for Cast {
    fn keys(&mut self, roster: &Arc<Roster>) -> Arc<dyn Keys> {
        Arc::new(Metered { keys: self.signatures.node(roster, self.number), meter: self.meter.clone() })
    }

    fn wrap(&mut self, engine: Box<dyn Engine>, setup: &Setup, roster: &Roster) -> Box<dyn Engine> {
        match &self.tap {
            Some(tap) => tap.around(engine, roster, self.meter.clone()),
            None => liars::wrap(engine, setup, &Arc::new(self.band.under(roster)), &self.cue),
        }
    }
}

impl Host {
    /// A machine after `init`, with its node not yet started.
    pub(super) fn new(
        scenario: &Scenario,
        options: &Options,
        signatures: Arc<Signatures>,
        me: NodeId,
        liar: Option<Liar>,
        band: Arc<Band>,
    ) -> Result<Self, OpenError> {
        let (disk, params) = (MemoryDisk::new(), signatures.roster.params());
        let public = signatures.roster.nodes()[me.index() % params.nodes].keys;
        Store::create(disk.clone(), Owner::numbered(&params, me))?;
        let (post, slips) = channel();
        Ok(Self {
            tap: (options.timing && liar.is_none()).then(|| Tap::new(scenario, me, band.acts(), post)),
            slips,
            disk,
            liar,
            cue: Cue::default(),
            downlink: Downlink::new(me, band.acts()),
            band,
            is_read: false,
            is_vacant: me.index() >= params.nodes,
            me,
            params,
            number: me,
            public,
            roster: signatures.roster.clone(),
            started_in: 1,
            signatures,
            options: options.clone(),
            origin: options.warm_up,
            meter: Arc::new(Meter::new(options.cpu_factor)),
            uplink: Uplink::new(scenario, me, 0),
            mesh: Mesh::new(&public, Arc::default(), [0; 32]),
            rng: scenario.rng("host", me.0.into()),
            sync: SyncTime {
                healthy: options.sync,
                delay: Duration::ZERO,
                slow_until: Duration::ZERO,
                rng: scenario.rng("syncs", me.0.into()),
            },
            is_paused: false,
            stalls: Stalls::new(scenario, me),
            skew_s: 0.0,
            is_disk_full: false,
            is_rebooted: false,
            old_refusals: 0,
            process: None,
            doom: None,
            sent: Sent { conduct: liar.is_none().then(|| Conduct::new(me, params.nodes)), ..Sent::default() },
            reported: Default::default(),
        })
    }

    /// A new machine at the same site, after `init`.
    pub(super) fn successor(&self, scenario: &Scenario, newcomer: &Newcomer, roster: Arc<Roster>) -> Self {
        let host = Self::new(
            scenario,
            &self.options,
            self.signatures.clone(),
            self.me,
            self.liar,
            self.band.clone(),
        );
        let (number, public) = (newcomer.number, newcomer.secret.public());
        let rng = scenario.rng("host", number.0.into());
        Self {
            number,
            public,
            roster,
            rng,
            is_vacant: false,
            ..host.expect("an empty disk in memory takes a store")
        }
    }

    /// Where the node stands among the rosters, if it would answer that question.
    pub(super) fn standing(&self) -> Option<&Standing> {
        self.process.as_ref().filter(|_| !self.is_paused).map(|process| &process.standing)
    }

    pub(super) fn has_seat_in(&self, roster: &Roster) -> bool {
        !self.is_vacant
            && roster.directory().peers().get(self.number.index()).is_some_and(|me| me.seat.is_some())
    }

    pub(super) fn is_serving(&self, now: Duration) -> bool {
        self.process.as_ref().is_some_and(|it| it.engine.view(now.max(it.free_at)).phase == Phase::Serving)
    }

    pub(super) fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// Whether its reader has all that it serves.
    pub(super) fn is_read_through(&self) -> bool {
        !self.is_read
            || self.is_vacant
            || self.process.as_ref().is_some_and(|process| process.read >= process.log.size())
    }

    pub(super) fn log_size(&self) -> u64 {
        self.process.as_ref().map_or(0, |process| process.log.size())
    }

    pub(super) fn status(&self, now: Duration) -> Option<Status> {
        self.process.as_ref().map(|process| process.engine.status(now.max(process.free_at)))
    }

    /// All that the node has cost the machine that it shares.
    pub(super) fn worked(&self) -> Duration {
        self.meter.spent() + self.meter.tunnelled()
    }

    /// Keeps the node from its next step until a core is free.
    pub(super) fn hold_until(&mut self, free_at: Duration) {
        self.process.iter_mut().for_each(|process| process.hold_until(free_at));
    }

    /// When to [`Host::wake`] it.
    pub(super) fn deadline(&self) -> Duration {
        let step = self.process.as_ref().filter(|_| !self.is_paused).map_or(Duration::MAX, Process::deadline);
        self.doom.map_or(step, |(_, death)| step.min(death))
    }

    pub(super) fn accept(&mut self, now: Duration, input: Input, post: &mut Post) {
        match (&mut self.process, input) {
            (Some(process), input) => process.accept(now, input),
            (None, Input::Call(call)) => call.reply(now, None, post),
            (None, Input::Question(site, asked)) => asked.refuse(now, site, post),
            (None, _) => {}
        }
    }

    pub(super) fn wake(&mut self, now: Duration, post: &mut Post) {
        let Some(process) = self.process.as_mut().filter(|_| self.doom.is_none_or(|(_, death)| now < death))
        else {
            return self.stop(now, post);
        };
        if self.liar.is_some_and(|liar| now >= self.origin + liar.from) {
            self.cue.begin();
            process.questions.is_liar = true;
        }
        process.advance_syncs(now, &mut self.sync);
        if now < process.step_at() {
            return;
        }
        if process.has_news() {
            return process.show(self.origin, self.is_read, post);
        }
        let end = self.stalls.end(now);
        if end > now {
            return process.hold_until(end);
        }
        // A step learns of every refusal before it. A node that goes on all the same is not restarted.
        self.old_refusals = self.disk.counts().refusals;
        let time = time_of_day(now.as_secs_f64() - self.origin.as_secs_f64() + self.skew_s);
        process.engine.handle(now, tidewatch_protocol::Input::Clock(time));
        let mut line = Line::new(
            (now, self.number),
            &self.meter,
            (&mut self.uplink, &mut self.mesh),
            &mut self.sent,
            post,
        );
        line.act = self.liar.map(|liar| liar.act).filter(|_| self.cue.has_begun());
        if let Err(error) = process.step(&mut line, &mut self.sync, !self.options.never_skims) {
            return self.fail(now, &error, post);
        }
        self.is_rebooted = self.is_rebooted && !process.engine.view(now).has_passed_fence;
    }

    /// Starts the node on whatever its disk holds.
    pub(super) fn start(&mut self, now: Duration, post: &mut Post) {
        if self.is_vacant {
            return;
        }
        self.started_in = self.roster.params().epoch;
        let Counts { syncs, refusals, .. } = self.disk.counts();
        self.old_refusals = refusals;
        match self.boot(now) {
            Ok(mut process) => {
                process.free_at =
                    (syncs..self.disk.counts().syncs).fold(now, |start, _| self.sync.end(start));
                self.process = Some(process);
                self.reported.0 = now;
            }
            Err(error) => self.fail(now, &*error, post),
        }
    }

    /// Lets the node die of `effect` after so many more writes and syncs, and at `latest` in any case.
    pub(super) fn doom(&mut self, effect: Effect, operations: u64, latest: Duration) {
        self.disk.fail_after(Some(operations));
        self.doom = Some((effect, latest));
    }

    /// Strikes the node with one of the events that stop it. The caller has put any old disk in place.
    pub(super) fn strike(&mut self, now: Duration, effect: Effect, post: &mut Post) {
        let is_sudden =
            matches!(effect, Effect::Kill | Effect::PowerCut) && self.is_running() && self.doom.is_none();
        if is_sudden {
            let operations = self.rng.random_range(0..LAST_OPERATIONS_MAX);
            return self.doom(
                effect,
                operations,
                now + Duration::from_millis(self.params.pace_ms.into()) / 4,
            );
        }
        self.stop(now, post);
        self.doom = Some((effect, now));
        self.stop(now, post);
    }

    /// Ends the process, and does to the disk what its doom holds.
    pub(super) fn stop(&mut self, now: Duration, post: &mut Post) {
        if let Some(process) = self.process.take() {
            process.end(now, self.origin, self.is_read, post);
        }
        match self.doom.take() {
            Some((Effect::PowerCut, _)) => self.disk.power_cut(self.rng.random()),
            Some((Effect::Wipe, _)) => {
                self.disk = MemoryDisk::new();
                self.sent.conduct.iter_mut().for_each(Conduct::note_wipe);
            }
            // A node cannot always tell that its disk is old, which is why it then counts as a liar.
            Some((Effect::RollBack { .. }, _)) => self.sent.conduct = None,
            Some((Effect::Rot, _)) => {
                for _ in 0..self.rng.random_range(1..=FLIPS_MAX) {
                    self.disk.corrupt(self.rng.random());
                }
            }
            _ => {}
        }
        self.disk.fail_after(None);
    }

    /// Brings the machine in line with the faults in force. Returns whether that started the node.
    pub(super) fn set_faults(&mut self, now: Duration, faults: &Faults, post: &mut Post) -> bool {
        let was_disk_full = std::mem::replace(&mut self.is_disk_full, faults.is_disk_full(self.me));
        self.disk.set_capacity(self.is_disk_full.then_some(0));
        let slow = faults
            .iter()
            .filter(|fault| matches!(fault.effect, Effect::SlowDisk { .. }) && fault.hits(self.me));
        self.sync.slow_until = self.origin + slow.map(|fault| fault.until).max().unwrap_or_default();
        self.sync.delay = faults.sync_delay(self.me);
        self.is_paused = faults.is_paused(self.me);
        self.skew_s = faults.skew_s(self.me);
        if let Some(process) = &mut self.process {
            process.resume(now);
        }
        if self.is_vacant || faults.is_down(self.me) || (self.is_disk_full && was_disk_full) {
            return false;
        }
        // A node whose write was refused is about to stop, though its protocol may not have heard yet.
        if self.doom.is_some() || self.disk.counts().refusals > self.old_refusals {
            self.stop(now, post);
        }
        let starts = !self.is_running();
        if starts {
            self.start(now, post);
        }
        starts
    }

    /// What the node has used and sent since this was last asked, if it is up.
    pub(super) fn take_usage(&mut self, now: Duration) -> Option<(Usage, Traffic)> {
        let totals = (now, self.meter.spent(), self.disk.counts().written_bytes);
        let (since, cpu, disk_bytes) = std::mem::replace(&mut self.reported, totals);
        let fresh = Sent { conduct: self.sent.conduct.take(), ..Sent::default() };
        let Sent { bytes, packets, mut traffic, .. } = std::mem::replace(&mut self.sent, fresh);
        (traffic.pairings, traffic.entries) = self.meter.take_checks();
        let usage = Usage {
            up: now - since,
            cpu: totals.1 - cpu,
            sent_bytes: bytes,
            sent_packets: packets,
            uplink_dropped_bytes: self.uplink.take_dropped_bytes(),
            downlink_dropped_bytes: self.downlink.take_dropped_bytes(),
            disk_bytes: totals.2.saturating_sub(disk_bytes),
            rss_bytes: 0,
        };
        self.is_running().then_some((usage, traffic))
    }

    fn boot(&mut self, now: Duration) -> Result<Process, Box<dyn Error>> {
        let (store, recovered) = match self.options.segment_bytes {
            Some(bytes) => {
                Store::open_with_segments(self.disk.clone(), Owner::numbered(&self.params, self.me), bytes)?
            }
            None => Store::open(self.disk.clone(), Owner::numbered(&self.params, self.me))?,
        };
        let ((journal, syncs), (checkpointer, checkpoints)) = (Syncer::new(), Syncer::new());
        let (preparer, segments) = Syncer::new();
        let store = store.with_runners(syncs, checkpoints, segments);
        let log = store.reader();
        let (changer, changes) = Syncer::new();
        let identity = Identity {
            roster: self.roster.clone(),
            public: self.public,
            host: Box::new(Cast {
                signatures: self.signatures.clone(),
                number: self.number,
                meter: self.meter.clone(),
                band: self.band.clone(),
                cue: self.cue.clone(),
                tap: self.tap.clone(),
            }),
            entropy: self.rng.random(),
        };
        let entropy = identity.entropy;
        let mut member = Member::start(identity, store.into_disk(recovered, Some(Box::new(changes)))?, now)?;
        if self.is_rebooted {
            member.handle(now, tidewatch_protocol::Input::Rebooted);
        }
        let (standing, engine) = (member.standing(), Box::new(member));
        self.mesh = Mesh::new(&self.public, standing.directory.clone(), entropy);
        Ok(Process::new(engine, log, [journal, checkpointer, preparer, changer], standing, now))
    }

    /// A disk error stops the node. That is wrong only if nothing was wrong with the disk.
    fn fail(&mut self, now: Duration, error: &dyn Error, post: &mut Post) {
        if self.doom.is_none() && !self.is_disk_full && self.liar.is_none() {
            post.evidence.push(Evidence::Misbehaved(format!("stopped: {error}")));
        }
        self.stop(now, post);
    }
}
