//! The whole simulated valley: runs its sites window by window, and between windows strikes them
//! with the plan's faults and hands their evidence to the checker.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use tidewatch_proof::{NodeId, Params};
use tidewatch_store::MemoryDisk;

use super::authority::Authority;
use super::breakdown::Trace;
use super::clock::{EPOCH_MS, check_marks};
use super::cores::Cores;
use super::heads::Heads;
use super::host::Host;
use super::post::{self, Crossing, Evidence, Mailboxes, Post};
use super::sensors::Sensors;
use super::signatures::Signatures;
use super::site::Site;
use super::{Options, Outcome, SetupError, Traffic};
use crate::check::{Checker, Promise};
use crate::follower::Follower;
use crate::gate::Gate;
use crate::liars::Band;
use crate::load::Load;
use crate::network::{Backhauls, Network};
use crate::plan::{Fault, Plan, PublicState, Seating, Step};
use crate::radio::Radios;
use crate::report;
use crate::scenario::{Choice, Effect, Scenario};

const SECOND: Duration = Duration::from_secs(1);

/// How long the valley gets to settle once every fault is undone.
const SETTLE_MAX: Duration = Duration::from_secs(120);

/// Up to this size every correct node's log is read. Beyond it, those that are watched or were stopped.
const ALL_READ_NODES_MAX: usize = 64;

pub(super) struct World {
    pub(super) sites: Vec<Site>,
    pub(super) checker: Checker,
    /// All that was due before this time has been done.
    pub(super) now: Duration,
    scenario: Scenario,
    params: Params,
    options: Options,
    plan: Plan,
    authority: Authority,
    signatures: Arc<Signatures>,
    network: Network,
    backhauls: Backhauls<Crossing>,
    pool: Option<rayon::ThreadPool>,
    cores: Option<Cores>,
    lookahead: Duration,
    /// No site has anything to do before this time.
    idle_until: Duration,
    next_second: Duration,
    /// When the last faults were undone.
    calm_from: Option<Duration>,
    /// Every node's number and disk as it was, for each roll-back to come.
    snapshots: BTreeMap<usize, Vec<(NodeId, MemoryDisk)>>,
    heads: Heads,
    /// Under a freeze: the readings left, and since when.
    unsaved: (usize, Duration),
    sent_last_second: Vec<u64>,
    traffic: Traffic,
    trace: Option<Trace>,
}

impl World {
    /// A valley whose nodes have just been started for the first time.
    pub(super) fn new(scenario: &Scenario, options: &Options) -> Result<Self, SetupError> {
        let signatures = Arc::new(Signatures::new(scenario, options.real_signatures)?);
        let (params, sign) = (signatures.roster.params(), signatures.sensors());
        let plan = Plan::new(scenario, Some(params));
        let is_liar = |node: NodeId| plan.liars()[node.index()].is_some();
        let everyone = || (0..scenario.nodes as u16).map(NodeId);
        let (correct, watched) = (plan.finishers(), plan.watched());
        let (seating, mut heads) = (Seating::new(&signatures.roster, scenario.nodes), Heads::default());
        heads.begin_epoch(&params);
        let network = Arc::new(Network::new(scenario));
        let band = Arc::new(Band::new(scenario, plan.acts()));
        let mailboxes: Mailboxes = everyone().map(|_| Default::default()).collect();
        let radios = Radios::new(scenario, sign.clone(), signatures.clone());
        let mut sites = Vec::with_capacity(scenario.nodes);
        for node in everyone() {
            let mut post = Post::new(scenario, (node, seating.clone()), network.clone(), mailboxes.clone());
            post.tracing = (options.breakdown && !is_liar(node)).then(|| band.clone());
            let mut host = Host::new(
                scenario,
                options,
                signatures.clone(),
                node,
                plan.liars()[node.index()],
                band.clone(),
            )?;
            host.is_read =
                !is_liar(node) && (scenario.nodes <= ALL_READ_NODES_MAX || watched.contains(&node));
            host.start(Duration::ZERO, &mut post);
            let load = Load::new(scenario, node.index()..node.index() + 1, sign.clone(), EPOCH_MS);
            let sensors = Sensors::new(
                load,
                options.warm_up,
                params,
                scenario.seed,
                signatures.clone(),
                radios.clone(),
            );
            sites.push(Site::new(
                host,
                sensors,
                Gate::at(node, scenario, &(signatures.clone() as _)).collect(),
                Follower::at(node, scenario, &(signatures.clone() as _)).collect(),
                post,
            ));
        }
        let pool = || rayon::ThreadPoolBuilder::new().num_threads(options.threads).build();
        Ok(Self {
            sites,
            checker: Checker::new(scenario, signatures.begin_epoch(&signatures.roster), &correct, &watched),
            authority: Authority::new(scenario, options, signatures.clone()),
            signatures,
            now: Duration::ZERO,
            scenario: scenario.clone(),
            params,
            options: options.clone(),
            plan,
            network: Network::clone(&network),
            backhauls: Backhauls::new(scenario.network.sites),
            pool: (options.threads > 1).then(pool).transpose()?,
            cores: options.sharing.map(|sharing| Cores::new(scenario, sharing)),
            lookahead: post::lookahead(scenario),
            idle_until: Duration::ZERO,
            next_second: options.warm_up,
            calm_from: None,
            snapshots: BTreeMap::new(),
            heads,
            unsaved: (0, Duration::ZERO),
            sent_last_second: vec![0; scenario.nodes],
            traffic: Traffic::default(),
            trace: options.breakdown.then(Trace::default),
        })
    }

    /// Runs one window, and does what falls due at its end. Returns false when the run is over.
    pub(super) fn advance(&mut self) -> bool {
        let start = self.idle_until.max(self.now);
        let end = start.saturating_add(self.lookahead).min(self.next_second).min(self.next_fault());
        let end = end.min(self.authority.deadline());
        let run = |site: &mut Site| site.run_until(end);
        let idle_until = match &self.pool {
            Some(pool) => pool.install(|| self.sites.par_iter_mut().map(run).min()),
            None => self.sites.iter_mut().map(run).min(),
        };
        if let Some(cores) = &mut self.cores {
            cores.settle(&mut self.sites, start.min(end));
        }
        (self.now, self.idle_until) = (end, idle_until.unwrap_or(end));
        self.cross_backhauls();
        self.hear_evidence();
        let goes_on = self.now < self.next_second || self.end_second();
        while self.next_fault() <= self.now {
            self.take_step();
        }
        if self.authority.deadline() <= self.now {
            self.authority.look(self.now, &mut self.sites, self.plan.faults(), &mut self.checker);
            self.touch();
        }
        goes_on
    }

    /// Moves the backhauls on to the window's end. What comes out has its delay ahead of it, and so arrives in a later window.
    fn cross_backhauls(&mut self) {
        for (at, way, crossing) in self.sites.iter_mut().flat_map(|site| site.post.crossings.drain(..)) {
            self.backhauls.enter(at, way, crossing);
        }
        self.backhauls.run_until(&self.network, self.now, |through, Crossing { from, arrival }| {
            if let Some((to, delay, content)) = arrival {
                let post = &mut self.sites[from.index()].post;
                post.send(through, to, through + delay, content);
                self.idle_until = self.idle_until.min(post.earliest);
            }
        });
        self.idle_until = self.idle_until.min(self.backhauls.deadline().unwrap_or(Duration::MAX));
    }

    pub(super) fn is_on_the_second(&self) -> bool {
        self.now + SECOND == self.next_second
    }

    /// Tells the world that a site was changed from outside, and may have something to do at once.
    pub(super) fn touch(&mut self) {
        self.idle_until = self.now;
    }

    pub(super) fn load_time(&self) -> Duration {
        self.now.saturating_sub(self.options.warm_up)
    }

    pub(super) fn finish(mut self) -> Outcome {
        self.hear_evidence();
        for site in self.sites.iter().filter(|site| site.host.is_running() && !site.host.is_read_through()) {
            self.checker
                .violation(Promise::Durable, format!("node {} does not serve its whole log", site.post.me));
        }
        if !self.authority.is_done() {
            self.checker.violation(Promise::Timely, "a change of the roster was never seen through");
        }
        self.checker.cast(&self.plan.cues());
        let mut report = report::judge(&self.scenario, &[self.checker.finish()]);
        report.kind = "sim".into();
        let is_excused = |signed: Duration| {
            let second = (signed - self.options.warm_up).as_secs_f64();
            report.excuse.iter().any(|&[from, to]| (from..to).contains(&second))
        };
        report.breakdown = self.trace.and_then(|trace| trace.breakdown(&self.params, is_excused));
        if !self.options.real_signatures {
            report
                .notes
                .push("signatures are a cheap stand-in of the same sizes, not BLS and Ed25519".into());
        }
        report.notes.push("CPU is a model of signatures and datagrams; memory is not measured".into());
        Outcome { report, traffic: self.traffic }
    }

    /// When the plan's next step is due. Under a freeze the last ones wait for the readings.
    fn next_fault(&self) -> Duration {
        let Some(at) = self.plan.next_at() else { return Duration::MAX };
        let is_frozen =
            at == self.scenario.duration() && self.options.freeze.is_some() && self.calm_from.is_none();
        if is_frozen { Duration::MAX } else { (self.options.warm_up + at).max(self.now) }
    }

    fn follow_roster(&mut self) {
        let epoch = self.authority.roster.params().epoch;
        for evidence in self.sites.iter().flat_map(|site| &site.post.evidence) {
            if let Evidence::Followed(roster) = evidence
                && roster.params().epoch > self.authority.roster.params().epoch
            {
                self.checker.follow(roster, self.signatures.begin_epoch(roster));
                self.heads.begin_epoch(&roster.params());
                self.authority.follow(roster.clone());
            }
            if let Evidence::Followed(roster) = evidence
                && !self.authority.is_true(roster)
            {
                self.checker
                    .violation(Promise::OneOrder, format!("there are two rosters {}", roster.params().epoch));
            }
        }
        if self.authority.roster.params().epoch > epoch {
            let seating = Seating::new(&self.authority.roster, self.scenario.nodes);
            self.sites.iter_mut().for_each(|site| site.post.seating = seating.clone());
        }
    }

    fn hear_evidence(&mut self) {
        self.follow_roster();
        let checker = &mut self.checker;
        for Site { host, post, .. } in self.sites.iter_mut().filter(|site| !site.post.evidence.is_empty()) {
            for evidence in post.evidence.drain(..) {
                if let Some(trace) = &mut self.trace {
                    trace.hear(post.me, self.options.warm_up, &evidence, host.liar.is_some());
                }
                match evidence {
                    Evidence::Signed(due, entry) => checker.signed(due, &entry),
                    Evidence::Lied => checker.fault("lying-sensor", 1),
                    Evidence::Greedy(taken) => checker.fault("greedy-sensor", taken),
                    Evidence::Saved(at, receipt) => checker.receipt(at, &receipt),
                    Evidence::Refused(entry, why) => checker.refused(&entry, &why),
                    Evidence::Follower(sightings) => checker.followed(sightings),
                    Evidence::Gate(evidence) => evidence.tell(checker),
                    Evidence::Radio(at, evidence) => evidence.tell(at, checker),
                    Evidence::Sealed(..) | Evidence::Accused(..) if host.liar.is_some() => {}
                    Evidence::Accused(peer, _) if self.plan.liars()[peer.index()].is_some() => {}
                    Evidence::Accused(peer, why) => {
                        checker.failure(format!("node {} rejects correct node {peer}: {why}", post.me))
                    }
                    Evidence::Ordered(head) => self.heads.ordered(head, checker),
                    Evidence::Voted(head, decided) => self.heads.voted(head, decided, checker),
                    Evidence::Doubted(round) => self.heads.doubted(round, post.me),
                    Evidence::Sealed(at, seal) => {
                        self.heads.ordered(seal.head, checker);
                        checker.sealed(post.me, at, &seal);
                    }
                    Evidence::Served(start, entries) => {
                        check_marks(
                            &self.scenario,
                            self.now.saturating_sub(self.options.warm_up),
                            &entries,
                            checker,
                        );
                        checker.served(post.me, start, &entries);
                    }
                    Evidence::Traced(..) | Evidence::Followed(_) => {}
                    Evidence::Misbehaved(how) => checker.failure(format!("node {} {how}", post.me)),
                }
            }
        }
    }

    /// Takes the second's measures. Returns whether the run goes on.
    fn end_second(&mut self) -> bool {
        self.next_second += SECOND;
        let at = self.load_time();
        for (site, sent) in self.sites.iter_mut().zip(&mut self.sent_last_second) {
            let (usage, traffic) = site.host.take_usage(self.now).unwrap_or_default();
            *sent = usage.sent_bytes;
            self.checker.usage(site.post.me, at, usage);
            site.host
                .slips
                .try_iter()
                .for_each(|slip| self.checker.traced(slip, self.options.warm_up.as_millis() as _));
            if let Some(liar) = site.host.liar {
                self.checker.fault(liar.act.name(), site.host.cue.take_lies());
            } else if !at.is_zero() && at <= self.scenario.duration() {
                self.traffic.add(&traffic, usage.up);
            }
        }
        if !at.is_zero() && at <= self.scenario.duration() {
            self.traffic.pass(SECOND);
        }
        if at.is_zero() {
            self.backhauls.take_offered();
        } else if at.as_secs_f64() == self.scenario.seconds.ceil() {
            self.checker.backhauls(self.backhauls.take_offered());
        }
        if self.scenario.nodes > ALL_READ_NODES_MAX && at.as_secs().is_multiple_of(3) {
            self.share_pages();
        }
        if self.checker.has_seen_fork() {
            return false;
        }
        let Some(over) = at.checked_sub(self.scenario.duration()) else { return true };
        let Some(calm_from) = self.calm_from else {
            self.thaw(over);
            return true;
        };
        let is_settled = self.checker.is_settled()
            && self.authority.is_done()
            && self.sites.iter().all(|site| site.host.is_read_through());
        !is_settled && self.now < calm_from + SETTLE_MAX
    }

    /// Lets the last faults be undone, unless the valley still has to show progress under them.
    fn thaw(&mut self, over: Duration) {
        let unsaved = self.checker.unsaved();
        if unsaved != self.unsaved.0 {
            self.unsaved = (unsaved, over);
        }
        let stall = over - self.unsaved.1;
        match self.options.freeze.filter(|_| unsaved > 0) {
            Some(patience) if over < patience && stall < patience / 2 => return,
            Some(_) => {
                let what = format!(
                    "a connected quorum left {unsaved} readings for {over:?}, and saved none for {stall:?}"
                );
                self.checker.violation(Promise::Timely, what);
            }
            None => {}
        }
        self.calm_from = Some(self.now);
    }

    /// All correct logs are the same bytes, so a valley of thousands needs only one copy of them.
    fn share_pages(&mut self) {
        let Some(fullest) = self.sites.iter().max_by_key(|site| site.host.log_size()) else { return };
        let original = fullest.host.disk.snapshot();
        self.sites.iter().for_each(|site| site.host.disk.share_pages(&original));
    }

    fn take_step(&mut self) {
        let key_nodes = self.plan.next_aim().map_or(Vec::new(), |choice| self.key_nodes(choice));
        let fault = match self.plan.advance(&key_nodes) {
            None => return,
            Some(Step::Snapshot { id }) => {
                self.snapshots.insert(
                    id,
                    self.sites.iter().map(|site| (site.host.number, site.host.disk.snapshot())).collect(),
                );
                return;
            }
            Some(Step::Begin(fault)) => {
                self.begin(&fault);
                fault
            }
            Some(Step::End(fault)) => fault,
        };
        let (faults, at) = (self.plan.faults(), self.load_time());
        self.network.set_faults(faults);
        let network = Arc::new(self.network.clone());
        self.sites.iter_mut().for_each(|site| site.post.network = network.clone());
        for &node in &fault.nodes {
            let Site { host, other, sensors, post, .. } = &mut self.sites[node.index()];
            if let Some(other) = other {
                other.set_faults(self.now, faults, post);
            }
            sensors.set_faults(self.now, faults);
            let started = host.set_faults(self.now, faults, post);
            if faults.is_absent(node) {
                self.checker.left(node, at);
            } else {
                self.checker.returned(node, at, started);
            }
        }
        self.touch();
    }

    fn begin(&mut self, fault: &Fault) {
        self.checker.fired(fault, fault.nodes.len());
        if fault.effect.changes_roster() {
            self.authority.take(self.now, fault.clone());
        }
        let snapshots = self.snapshots.remove(&fault.id);
        for node in fault.nodes.iter().filter(|_| fault.effect.stops()) {
            let Site { host, other, post, .. } = &mut self.sites[node.index()];
            if let Some(other) = other {
                other.strike(self.now, fault.effect, post);
            }
            host.strike(self.now, fault.effect, post);
            host.is_read = host.liar.is_none();
            if let (Effect::RollBack { .. }, Some(disks)) = (fault.effect, &snapshots)
                && disks[node.index()].0 == host.number
            {
                host.disk = disks[node.index()].1.clone();
            }
        }
    }

    /// The attacker asks the correct node with the longest log where the valley stands.
    fn key_nodes(&self, choice: Choice) -> Vec<NodeId> {
        let correct = self.sites.iter().map(|site| &site.host).filter(|host| host.liar.is_none());
        let status = correct.max_by_key(|host| host.log_size()).and_then(|host| host.status(self.now));
        status.map(PublicState::from).unwrap_or_default().ranked_sites(
            choice,
            &self.authority.roster,
            &self.sent_last_second,
        )
    }
}
