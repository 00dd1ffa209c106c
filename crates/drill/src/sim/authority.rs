//! The authority of a simulated valley. It takes the steps of `tidewatch roster apply` with none to spare, one change at a
//! time. Its own messages take no time and are never lost, so it reaches even a node that is cut off.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tidewatch_client::roster::SignedChange;
use tidewatch_proof::{Entry, NodeId, Roster, Staged};
use tidewatch_protocol::Input::{Follow, Stage};

use super::host::{Host, Input};
use super::signatures::Signatures;
use super::site::Site;
use crate::check::Checker;
use crate::plan::{Fault, Faults, Planned, Registry};
use crate::scenario::Scenario;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Once a quorum is ready, the other newcomers get this long.
const GRACE: Duration = Duration::from_secs(5);
/// A learner has caught up once it holds what the log held this long ago.
const LEVEL_WITHIN: Duration = Duration::from_secs(2);
/// A node whose peers may all have left is shown the changes by hand, this often.
const RESCUE_EVERY: Duration = Duration::from_secs(4);
/// The share of nodes that it tries to reach at each look, so that some are left without the change's text.
const REACH: f64 = 0.7;

pub(super) struct Authority {
    scenario: Scenario,
    signatures: Arc<Signatures>,
    registry: Registry,
    /// The newest roster that any node has.
    pub(super) roster: Arc<Roster>,
    queue: VecDeque<Fault>,
    current: Option<Current>,
    look_at: Duration,
    rescue_at: Duration,
    rng: ChaCha8Rng,
}

struct Current {
    planned: Planned,
    staged: Arc<Staged>,
    order: Entry,
    /// The log's recent sizes, oldest first.
    sizes: VecDeque<u64>,
    ready_since: Option<Duration>,
    is_ordered: bool,
    has_swapped: bool,
}

impl Authority {
    pub(super) fn new(scenario: &Scenario, signatures: Arc<Signatures>) -> Self {
        Self {
            scenario: scenario.clone(),
            registry: Registry::new(scenario),
            roster: signatures.roster.clone(),
            signatures,
            queue: VecDeque::new(),
            current: None,
            look_at: Duration::MAX,
            rescue_at: Duration::MAX,
            rng: scenario.rng("authority", 0),
        }
    }

    pub(super) fn take(&mut self, now: Duration, fault: Fault) {
        self.queue.push_back(fault);
        self.look_at = now;
    }

    pub(super) fn is_done(&self) -> bool {
        self.current.is_none() && self.queue.is_empty()
    }

    pub(super) fn deadline(&self) -> Duration {
        self.look_at.min(self.rescue_at)
    }

    pub(super) fn look(&mut self, now: Duration, sites: &mut [Site], faults: &Faults, checker: &Checker) {
        if now >= self.rescue_at {
            self.rescue_at = now + RESCUE_EVERY;
            for site in &mut *sites {
                site.tell_hosts(now, |host| self.transitions_for(host));
            }
        }
        if self.current.is_none()
            && let Some(fault) = self.queue.pop_front()
        {
            self.current = Some(self.begin(now, &fault, sites, faults));
        }
        if let Some(mut current) = self.current.take() {
            let is_in_force = self.roster.hash() == current.staged.successor.terms.roster;
            if !is_in_force {
                self.prepare(now, &mut current, sites, checker);
            }
            self.current = (!is_in_force || !self.finish(now, &mut current, sites)).then_some(current);
        }
        self.look_at = if self.is_done() { Duration::MAX } else { now + LOOK_EVERY };
    }

    fn begin(&mut self, now: Duration, fault: &Fault, sites: &mut [Site], faults: &Faults) -> Current {
        // Nothing is sent to these, but a roster's addresses must differ.
        let addresses = |site: NodeId| [2, 3].map(|host| SocketAddr::from(([127, 0, 0, host], site.0 + 1)));
        let (planned, valley) = (self.registry.plan(&self.roster, fault, addresses), &self.signatures.valley);
        let (successor, SignedChange { staging, order }) =
            planned.sign(valley, &self.roster).expect("a drill's change is sound");
        let homes: Arc<[_]> =
            sites[0].post.homes.iter().copied().chain(planned.newcomers.iter().map(|it| it.site)).collect();
        sites.iter_mut().for_each(|site| site.post.homes = homes.clone());
        for newcomer in &planned.newcomers {
            let site = &mut sites[newcomer.site.index()];
            let host = site.other.insert(site.host.successor(&self.scenario, newcomer, self.roster.clone()));
            host.set_faults(now, faults, &mut site.post);
        }
        for &(sensor, home) in &planned.revoked {
            sites[home.index()].sensors.load.steal(sensor);
        }
        let (staged, order) = (Arc::new(Staged { staging, successor }), order.to_entry());
        Current {
            planned,
            staged,
            order,
            sizes: VecDeque::new(),
            ready_since: None,
            is_ordered: false,
            has_swapped: false,
        }
    }

    /// Stages the change, and hands in its order once enough nodes are ready.
    fn prepare(&mut self, now: Duration, current: &mut Current, sites: &mut [Site], checker: &Checker) {
        let (next, quorum) = (current.staged.successor.terms.roster, self.roster.params().quorum());
        let is_staged = |host: &Host| host.standing().is_some_and(|it| it.staged.contains(&next));
        for site in &mut *sites {
            let is_reached = self.rng.random_bool(REACH);
            site.tell_hosts(now, |host| {
                let mut inputs =
                    if host.has_seat_in(&self.roster) { Vec::new() } else { self.transitions_for(host) };
                inputs.extend(
                    (is_reached && !is_staged(host)).then(|| Input::Handle(Stage(current.staged.clone()))),
                );
                inputs
            });
        }
        current.sizes.push_back(sites.iter().map(|site| site.host.log_size()).max().unwrap_or(0));
        if LOOK_EVERY * current.sizes.len() as u32 > LEVEL_WITHIN {
            current.sizes.pop_front();
        }
        let serves = |site: &&Site| is_staged(&site.host) && site.host.is_serving(now);
        let has_caught_up = |host: &Host| is_staged(host) && host.log_size() >= current.sizes[0];
        let stays = |site: &Site| !current.planned.vacated.contains(&site.post.me);
        let is_ready = |site: &&Site| site.other.as_ref().map_or(serves(site) && stays(site), has_caught_up);
        // An honest gauge's last readings are saved first, so that every one of them is still promised.
        let is_awaited = current.planned.revoked.iter().any(|&(sensor, _)| checker.waits_for(sensor));
        if sites.iter().filter(serves).count() >= quorum
            && sites.iter().filter(is_ready).count() >= current.staged.successor.params.quorum()
            && !is_awaited
        {
            let mut newcomers = sites.iter().filter_map(|site| site.other.as_ref());
            let are_prepared =
                newcomers.all(|host| host.standing().is_none_or(|it| it.is_prepared && has_caught_up(host)));
            current.is_ordered |= are_prepared || now >= *current.ready_since.get_or_insert(now) + GRACE;
        }
        if current.is_ordered {
            let site = &mut sites[self.rng.random_range(0..sites.len())];
            site.tell_hosts(now, |host| {
                Vec::from_iter(is_staged(host).then(|| Input::Order(current.order.clone())))
            });
        }
    }

    /// Sends clients to the newcomers. Once a quorum serves, releases the leavers and starts the new gauges, and is true.
    fn finish(&mut self, now: Duration, current: &mut Current, sites: &mut [Site]) -> bool {
        if !std::mem::replace(&mut current.has_swapped, true) {
            sites.iter_mut().for_each(Site::swap_hosts);
        }
        let has_crossed =
            |host: &Host| host.standing().is_some_and(|it| it.roster.hash() == self.roster.hash());
        if sites.iter().filter(|site| has_crossed(&site.host) && site.host.is_serving(now)).count()
            < self.roster.params().quorum()
        {
            return false;
        }
        for site in &mut *sites {
            if let Some(mut leaver) = site.other.take() {
                leaver.stop(now, &mut site.post);
                self.rescue_at = self.rescue_at.min(now + RESCUE_EVERY);
            }
        }
        for site in &current.planned.vacated {
            let Site { host, post, .. } = &mut sites[site.index()];
            host.stop(now, post);
            host.is_vacant = true;
            self.rescue_at = self.rescue_at.min(now + RESCUE_EVERY);
        }
        for &(sensor, home) in &current.planned.enrolled {
            sites[home.index()].sensors.enrol(now, &self.scenario, sensor, home);
        }
        true
    }

    fn transitions_for(&self, host: &Host) -> Vec<Input> {
        let known = host.standing().map_or(usize::MAX, |it| it.roster.transitions().count());
        self.roster.transitions().skip(known).map(|it| Input::Handle(Follow(Arc::new(it.clone())))).collect()
    }
}
