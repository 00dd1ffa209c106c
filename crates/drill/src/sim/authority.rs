//! The authority of a simulated valley. It takes the steps of `tidewatch roster apply` with none to spare, one change at a
//! time. Its own messages take no time and are never lost, so it reaches even a node that is cut off.
//!
//! With a [hostile past](Options::hostile_past) it signs a rival to each change, which has the same effect on the drill, and
//! hands in both orders. It also lets the [`retired`](super::retired) keys speak.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tidewatch_client::roster::SignedChange;
use tidewatch_proof::{NodeId, Order, Roster, SensorId, Staged};
use tidewatch_protocol::Input::{Follow, Stage};

use super::Options;
use super::host::{Host, Input};
use super::retired::Forgeries;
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
    earlier: Vec<Arc<Roster>>,
    is_past_hostile: bool,
    /// The order that lost in each epoch, and what has been forged with it.
    losers: Vec<Order>,
    forgeries: Vec<Forgeries>,
    forge_at: Duration,
    queue: VecDeque<Fault>,
    current: Option<Current>,
    look_at: Duration,
    rescue_at: Duration,
    rng: ChaCha8Rng,
}

struct Current {
    planned: Planned,
    /// The change, and any rival to it.
    changes: Vec<(Arc<Staged>, Order)>,
    /// The log's recent sizes, oldest first.
    sizes: VecDeque<u64>,
    ready_since: Option<Duration>,
    is_ordered: bool,
    has_swapped: bool,
}

impl Authority {
    pub(super) fn new(scenario: &Scenario, options: &Options, signatures: Arc<Signatures>) -> Self {
        Self {
            scenario: scenario.clone(),
            registry: Registry::new(scenario),
            roster: signatures.roster.clone(),
            signatures,
            earlier: Vec::new(),
            is_past_hostile: options.hostile_past,
            losers: Vec::new(),
            forgeries: Vec::new(),
            forge_at: Duration::MAX,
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

    pub(super) fn follow(&mut self, next: Arc<Roster>) {
        self.earlier.push(std::mem::replace(&mut self.roster, next));
    }

    /// Whether this is the roster that the first node to reach its epoch had.
    pub(super) fn is_true(&self, roster: &Roster) -> bool {
        self.earlier.get(roster.params().epoch as usize - 1).unwrap_or(&self.roster).hash() == roster.hash()
    }

    pub(super) fn is_done(&self) -> bool {
        self.current.is_none() && self.queue.is_empty()
    }

    pub(super) fn deadline(&self) -> Duration {
        self.look_at.min(self.rescue_at).min(self.forge_at)
    }

    pub(super) fn look(&mut self, now: Duration, sites: &mut [Site], faults: &Faults, checker: &mut Checker) {
        if now >= self.forge_at {
            self.show_forgeries(now, sites, checker);
        }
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
            let is_in_force =
                current.changes.iter().any(|(_, order)| order.terms.roster == self.roster.hash());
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
        let (mut planned, valley) =
            (self.registry.plan(&self.roster, fault, addresses), &self.signatures.valley);
        let sign = |planned: &Planned| {
            let (successor, SignedChange { staging, order }) =
                planned.sign(valley, &self.roster).expect("a drill's change is sound");
            (Arc::new(Staged { staging, successor }), order)
        };
        let mut changes = vec![sign(&planned)];
        if self.is_past_hostile {
            planned
                .change
                .sensors
                .entry(SensorId(0))
                .or_insert_with(|| self.roster.sensors()[0].clone())
                .km += 1.0;
            changes.push(sign(&planned));
        }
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
        Current {
            planned,
            changes,
            sizes: VecDeque::new(),
            ready_since: None,
            is_ordered: false,
            has_swapped: false,
        }
    }

    /// Stages the change, and hands in its order once enough nodes are ready.
    fn prepare(&mut self, now: Duration, current: &mut Current, sites: &mut [Site], checker: &Checker) {
        let (changes, quorum) = (&current.changes, self.roster.params().quorum());
        let is_staged = |host: &Host| {
            host.standing()
                .is_some_and(|it| changes.iter().all(|(_, order)| it.staged.contains(&order.terms.roster)))
        };
        for site in &mut *sites {
            let is_reached = self.rng.random_bool(REACH);
            site.tell_hosts(now, |host| {
                let mut inputs =
                    if host.has_seat_in(&self.roster) { Vec::new() } else { self.transitions_for(host) };
                let stagings = changes.iter().filter(|_| is_reached && !is_staged(host));
                inputs.extend(stagings.map(|(staged, _)| Input::Handle(Stage(staged.clone()))));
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
            && sites.iter().filter(is_ready).count() >= changes[0].0.successor.params.quorum()
            && !is_awaited
        {
            let mut newcomers = sites.iter().filter_map(|site| site.other.as_ref());
            let are_prepared =
                newcomers.all(|host| host.standing().is_none_or(|it| it.is_prepared && has_caught_up(host)));
            current.is_ordered |= are_prepared || now >= *current.ready_since.get_or_insert(now) + GRACE;
        }
        for (_, order) in changes.iter().filter(|_| current.is_ordered) {
            let site = &mut sites[self.rng.random_range(0..sites.len())];
            site.tell_hosts(now, |host| {
                Vec::from_iter(is_staged(host).then(|| Input::Order(order.to_entry())))
            });
        }
    }

    /// Sends clients to the newcomers. Once a quorum serves, releases the leavers and starts the new gauges, and is true.
    fn finish(&mut self, now: Duration, current: &mut Current, sites: &mut [Site]) -> bool {
        if !std::mem::replace(&mut current.has_swapped, true) {
            sites.iter_mut().for_each(Site::swap_hosts);
        }
        // A newcomer that was down all along knows of no change, so no peer's word can reach it.
        let is_unaware =
            |host: &Host| host.standing().is_some_and(|it| it.directory.peers().len() <= host.number.index());
        for site in sites.iter_mut().filter(|site| is_unaware(&site.host)) {
            site.tell_hosts(
                now,
                |host| if is_unaware(host) { self.transitions_for(host) } else { Vec::new() },
            );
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
        let loser = current.changes.iter().find(|(_, order)| order.terms.roster != self.roster.hash());
        if let Some(&(_, order)) = loser {
            self.losers.push(order);
            self.collect_keys(now, sites);
        }
        true
    }

    /// Forges anew with all keys that have been released. Operators give every machine the newest roster, as they are told to.
    fn collect_keys(&mut self, now: Duration, sites: &mut [Site]) {
        let (peers, homes) = (self.roster.directory().peers(), &sites[0].post.homes);
        let is_held = |it: NodeId| {
            peers[it.index()].seat.is_none() || sites[homes[it.index()].index()].host.liar.is_some()
        };
        let ends = self.roster.transitions().map(|it| &it.closing).zip(self.losers.iter().copied());
        let forge = |(roster, end)| Forgeries::new(&self.signatures, roster, end, is_held);
        (self.forgeries, self.forge_at) = (self.earlier.iter().zip(ends).filter_map(forge).collect(), now);
        sites.iter_mut().for_each(|site| site.host.roster = self.roster.clone());
    }

    fn show_forgeries(&mut self, now: Duration, sites: &mut [Site], checker: &mut Checker) {
        self.forge_at = now + LOOK_EVERY;
        for site in sites {
            site.tell_hosts(now, |host| {
                let inputs = self.forgeries.choose(&mut self.rng).and_then(|it| it.show(host, &mut self.rng));
                inputs.inspect(|inputs| checker.fault("retired-key", inputs.len() as u64)).unwrap_or_default()
            });
        }
    }

    fn transitions_for(&self, host: &Host) -> Vec<Input> {
        let known = host.standing().map_or(usize::MAX, |it| it.roster.transitions().count());
        self.roster.transitions().skip(known).map(|it| Input::Handle(Follow(Arc::new(it.clone())))).collect()
    }
}
