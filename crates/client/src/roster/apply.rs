//! Putting a signed change in force.
//!
//! Nothing can undo a roster that has no working quorum. So the order stays here until enough nodes of the next roster
//! hold the change and the log, and hear each other. Until then nodes see only the permit, with which they cannot end the
//! epoch. Nothing can recall an order either, so it also stays here while the valley cannot log it.
//!
//! A change that leaves the nodes and their protocol alone keeps the quorum that there is. It needs only one correct node to
//! hold its text, from which the others fetch that. So nodes that take no connections, as behind a NAT, do not hold it up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt, stream};
use rand::seq::{IteratorRandom, SliceRandom};
use tidewatch_proof::{
    Change, Directory, NodeId, NodeRecord, Order, Params, Purpose, Roster, Staging, Terms,
};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::courier::{Objection, Parcel, Report, json};
use super::{ApplyError, Progress, STATUS_TIME_MAX, Step};
use crate::api::{OrderSubmission, Prospect, RosterStatus, path};
use crate::{Http, HttpError};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// The pause between two looks at one node grows by this with each node, so that a large valley is not flooded.
const PAUSE_PER_NODE: Duration = Duration::from_micros(500);
/// A learner has caught up once it holds what the log held this long ago.
const LEVEL_WITHIN: Duration = Duration::from_secs(2);
/// Once enough are ready, the remaining newcomers get this long to be ready too.
const GRACE: Duration = Duration::from_secs(5);
/// The order goes to so many more nodes this often, since a liar may sit on it.
const ORDER_COPIES: usize = 3;
const ORDER_PAUSE: Duration = Duration::from_millis(500);
/// The nodes that are being waited for are named after this long without progress.
const NAME_AFTER: Duration = Duration::from_secs(3);
/// The new URLs that are tried at once.
const TRIED_AT_ONCE: usize = 256;
/// A timeout names so many of the nodes that it waited for.
const NAMED_MAX: usize = 8;

/// A change with the authority's signatures.
#[derive(Debug, Clone)]
pub struct SignedChange {
    /// Its text and permit.
    pub staging: Staging,
    /// Its order.
    pub order: Order,
}

/// How careful and how patient to be.
#[derive(Debug, Clone, Copy)]
pub struct ApplyOptions {
    /// The nodes beyond a quorum that must be ready. The default is half of f if the nodes or the protocol change, and else none.
    pub spare: Option<usize>,
    /// How long to go on without any progress.
    pub patience: Duration,
}

struct Application<P> {
    parcel: Arc<Parcel>,
    terms: Terms,
    directory: Directory,
    reports: Vec<watch::Receiver<Report>>,
    /// The numbers of the nodes before the change, and after it.
    old: Vec<NodeId>,
    new: Vec<NodeId>,
    /// The [`unproven_movers`], which never count as ready.
    movers: BTreeSet<[u8; 32]>,
    /// The log's recent sizes, oldest first.
    sizes: VecDeque<(Instant, u64)>,
    tasks: JoinSet<()>,
    patience: Duration,
    /// Whether f + 1 nodes will do, since too few others take connections.
    relies_on_few: bool,
    tell: P,
}

/// Puts a change in force, and returns the newest roster once the nodes that have left are no longer needed.
/// `roster` must be the [newest](super::newest). It can be interrupted at any time, and run again.
pub async fn apply(
    roster: Roster,
    change: &SignedChange,
    options: ApplyOptions,
    tell: impl FnMut(&Progress),
) -> Result<Arc<Roster>, ApplyError> {
    let (roster, terms) = (Arc::new(roster), change.order.terms);
    let (mut directory, is_in_force) = (Directory::clone(roster.directory()), roster.hash() == terms.roster);
    let Change { protocol, nodes, .. } =
        Change::from_text(&change.staging.text).map_err(ApplyError::Refused)?;
    let mut is_trial = false;
    if !is_in_force {
        change.order.verify(&roster, Purpose::Enact).map_err(ApplyError::Refused)?;
        let successor = change.staging.clone().verify(&roster).map_err(ApplyError::Refused)?.successor;
        let place = |node: &NodeRecord| (node.keys, node.udp);
        is_trial = !successor.file.nodes.iter().map(place).eq(roster.nodes().iter().map(place));
        directory.stage(&successor);
    }
    let movers = unproven_movers(&roster, nodes.into_values().collect()).await;
    let mut run = Application::start(roster, directory, change, is_trial, options.patience, tell);
    run.movers = movers;
    let (parcel, new) = (run.parcel.clone(), run.params(&run.new));
    let is_risky = run.old != run.new || protocol.is_some();
    let needed = new.quorum() + options.spare.unwrap_or(if is_risky { new.faults().div_ceil(2) } else { 0 });
    let needed = needed.min(new.nodes);
    let is_harmless = !is_risky && !is_trial && needed == new.quorum();
    let present = if is_in_force { run.new.clone() } else { run.old.clone() };
    let liars = run.params(&present).faults();
    let too_many = async |objection| {
        let are_many = |all: &BTreeMap<_, _>| {
            present.iter().filter(|it| all.get(*it) == Some(&objection)).count() > liars
        };
        _ = parcel.objections.subscribe().wait_for(are_many).await;
    };
    tokio::select! {
        () = too_many(Objection::OtherRoster) => Err(ApplyError::Undone),
        () = too_many(Objection::Expired) => Err(ApplyError::Expired),
        outcome = see_through(run, change.order, needed, is_trial, is_harmless) => outcome,
    }
}

async fn see_through(
    mut run: Application<impl FnMut(&Progress)>,
    order: Order,
    needed: usize,
    is_trial: bool,
    is_harmless: bool,
) -> Result<Arc<Roster>, ApplyError> {
    let (parcel, new, terms) = (run.parcel.clone(), run.params(&run.new), order.terms);
    run.relies_on_few = is_harmless && run.finds_voters_out_of_reach().await;
    tokio::select! {
        biased;
        () = parcel.ended() => {}
        prepared = run.prepare(needed, is_trial) => prepared.map(|()| run.hand_in(order))?,
    }
    let newest = parcel.roster.subscribe();
    let has_crossed = |it: &RosterStatus| {
        it.epoch > terms.epoch
            && it.serving
            && newest.borrow().edition(it.epoch).is_some_and(|own| own.hash == it.roster)
    };
    let is_rival = |it: &Arc<Roster>| it.transition(terms.epoch).is_some_and(|it| it.text.id() != terms.text);
    let mut rosters = newest.clone();
    let crossed = tokio::select! {
        biased;
        () = rosters.wait_for(is_rival).map(drop) => Ok(()),
        crossed = run.wait(Step::Ordering, new.quorum(), |it, _| has_crossed(it)) => crossed,
    };
    if is_rival(&newest.borrow()) {
        return Err(ApplyError::Overtaken);
    }
    crossed?;
    if run.old.iter().any(|node| !run.new.contains(node)) {
        run.wait(Step::Releasing, needed, |it, _| has_crossed(it) && it.damaged_pieces == 0).await?;
    }
    Ok(newest.borrow().clone())
}

/// The keys of the nodes that get an address which has not been seen to work. Only a URL can be tried from here.
async fn unproven_movers(roster: &Roster, changed: Vec<NodeRecord>) -> BTreeSet<[u8; 32]> {
    let unless_proven = |new: NodeRecord| async move {
        let old = roster.nodes().iter().find(|old| old.keys == new.keys)?;
        let answers_there = async {
            let http = Http::of([&new]).in_network(roster.params().network);
            let status = timeout(STATUS_TIME_MAX, http.roster_status(NodeId(0))).await;
            matches!(status, Ok(Ok(status)) if status.key == new.keys.key)
        };
        let is_proven = old.udp == new.udp && (old.http == new.http || answers_there.await);
        (!is_proven).then_some(new.keys.key)
    };
    let tried = stream::iter(changed).map(unless_proven).buffer_unordered(TRIED_AT_ONCE);
    tried.filter_map(std::future::ready).collect().await
}

impl<P: FnMut(&Progress)> Application<P> {
    fn start(
        roster: Arc<Roster>,
        directory: Directory,
        change: &SignedChange,
        is_trial: bool,
        patience: Duration,
        tell: P,
    ) -> Self {
        let terms = change.order.terms;
        let is_in_force = roster.hash() == terms.roster;
        let (mut old, mut new, mut reports, mut tasks) = (Vec::new(), Vec::new(), Vec::new(), JoinSet::new());
        let http =
            Http::of(directory.peers().iter().map(|it| &it.record)).in_network(roster.params().network);
        let pause = LOOK_EVERY + PAUSE_PER_NODE * roster.params().nodes as u32;
        let parcel =
            Arc::new(Parcel::new(http, roster, terms.epoch, terms.roster, json(&change.staging), is_trial));
        let mut couriers = Vec::new();
        for (number, peer) in directory.iter() {
            let (was, will_be) = match is_in_force {
                true => (peer.last_seat.is_some(), peer.seat.is_some()),
                false => (peer.seat.is_some(), peer.is_awaited),
            };
            old.extend(was.then_some(number));
            new.extend(will_be.then_some(number));
            let (report, receiver) = watch::channel(Err(HttpError::TimedOut));
            reports.push(receiver);
            if was || will_be {
                couriers.push(parcel.clone().tend(number, peer.record.keys.key, pause, report));
            }
        }
        // Neighbours often share a link or a machine, so they should not all get the change at once.
        couriers.shuffle(&mut rand::rng());
        tasks.extend(couriers);
        Self {
            parcel,
            terms,
            directory,
            reports,
            old,
            new,
            movers: BTreeSet::new(),
            sizes: VecDeque::new(),
            tasks,
            patience,
            relies_on_few: false,
            tell,
        }
    }

    /// Whether a quorum votes, though fewer nodes answer here.
    async fn finds_voters_out_of_reach(&self) -> bool {
        let (params, ends_at) = (self.params(&self.old), Instant::now() + GRACE);
        while self.statuses(&self.old).len() < params.quorum() {
            if Instant::now() >= ends_at {
                return timeout(GRACE, self.find_quorum()).await.is_ok();
            }
            sleep(LOOK_EVERY).await;
        }
        false
    }

    /// Waits until the order may be handed in.
    async fn prepare(&mut self, needed: usize, is_trial: bool) -> Result<(), ApplyError> {
        let (next, movers) = (self.terms.roster, self.movers.clone());
        let is_staged = |it: &RosterStatus| it.staged.contains(&next);
        self.wait(Step::Staging, self.params(&self.old).quorum(), |it, _| it.serving && is_staged(it))
            .await?;
        let places = (0..).map(NodeId).zip(self.directory.staged(&next).unwrap_or_default());
        let stays =
            |number: &NodeId| !movers.contains(&self.directory.peers()[number.index()].record.keys.key);
        let settled = BTreeSet::from_iter(places.filter(|(_, (number, _))| stays(number)).map(|(id, _)| id));
        let is_good = |it: &Prospect| {
            !it.journal_lost
                && needed + it.unheard.iter().filter(|id| settled.contains(id)).count() <= settled.len()
        };
        let is_ready = |it: &RosterStatus, level| {
            is_staged(it)
                && !movers.contains(&it.key)
                && (it.serving || it.node.is_none() && it.log_size >= level)
        };
        self.wait(Step::CatchingUp, needed, is_ready).await?;
        self.give_grace(|it, level| is_ready(it, level) && it.prepared).await;
        let would_vote = |it: &RosterStatus| !is_trial || it.prospect.as_ref().is_some_and(is_good);
        self.wait(Step::CatchingUp, needed, |it, level| is_ready(it, level) && would_vote(it)).await?;
        timeout(self.patience, self.find_quorum()).await.map_err(|_| ApplyError::Stalled)
    }

    /// Waits until a node says that it has just seen a seal, or a quorum of voters. Strangers can hold up the first
    /// answer, and dead nodes the second. Both are clients' routes, since the roster's URLs may serve no others.
    fn find_quorum(&self) -> impl Future<Output = ()> + use<P> {
        let (parcel, mut nodes) = (self.parcel.clone(), self.old.clone());
        nodes.shuffle(&mut rand::rng());
        nodes.sort_by_cached_key(|node| {
            !self.reports[node.index()].borrow().as_ref().is_ok_and(|it| it.serving)
        });
        let ask = move |turn: usize| {
            let (parcel, node) = (parcel.clone(), nodes[turn / 2 % nodes.len()]);
            async move {
                let has_quorum = match turn % 2 {
                    0 => {
                        parcel.http.get_bytes(node, &format!("{}?from={}", path::LOG, u64::MAX)).await.is_ok()
                    }
                    _ => {
                        let status = parcel.http.get(node, &format!("{}?quorum=true", path::ROSTER)).await;
                        matches!(status, Ok(RosterStatus { quorum: Some(true), .. }))
                    }
                };
                if !has_quorum {
                    sleep(ORDER_PAUSE).await;
                }
                has_quorum
            }
        };
        stream::iter(0..).map(ask).buffer_unordered(2 * ORDER_COPIES).any(std::future::ready).map(drop)
    }

    fn params(&self, nodes: &[NodeId]) -> Params {
        Params { nodes: nodes.len(), ..self.parcel.roster.borrow().params() }
    }

    fn statuses(&self, nodes: &[NodeId]) -> Vec<RosterStatus> {
        nodes.iter().filter_map(|node| self.reports[node.index()].borrow().clone().ok()).collect()
    }

    /// The size of the log a moment ago, by the word of more than f nodes, so that liars cannot raise it.
    fn level(&mut self) -> u64 {
        let mut sizes =
            Vec::from_iter(self.statuses(&self.old).iter().filter(|it| it.serving).map(|it| it.log_size));
        sizes.sort_unstable_by(|a, b| b.cmp(a));
        let params = self.params(&self.old);
        if sizes.len() >= params.quorum() {
            self.sizes.push_back((Instant::now(), sizes[params.faults()]));
        }
        while self.sizes.get(1).is_some_and(|(at, _)| at.elapsed() >= LEVEL_WITHIN) {
            self.sizes.pop_front();
        }
        self.sizes.front().map_or(u64::MAX, |&(_, size)| size)
    }

    /// Waits until so many nodes have taken a step. `has_taken` is also told the [`Self::level`].
    async fn wait(
        &mut self,
        step: Step,
        needed: usize,
        has_taken: impl Fn(&RosterStatus, u64) -> bool,
    ) -> Result<(), ApplyError> {
        let nodes = if step == Step::Staging { self.old.clone() } else { self.new.clone() };
        let needed = if self.relies_on_few { self.params(&nodes).faults() + 1 } else { needed };
        let (mut best, mut moved_at) = ((0, u64::MAX), Instant::now());
        loop {
            let (level, statuses) = (self.level(), self.statuses(&nodes));
            let (done, waited): (Vec<_>, Vec<_>) = statuses.iter().partition(|it| has_taken(it, level));
            let learners = waited.iter().filter(|_| level < u64::MAX);
            let copied = learners.fold((0, 0), |sum, it| (sum.0 + it.log_size.min(level), sum.1 + level));
            let mut progress = Progress { step, done: done.len(), needed, copied, laggards: Vec::new() };
            let lacking = Some(copied.1 - copied.0).filter(|&lacking| lacking > 0).unwrap_or(u64::MAX);
            if progress.done > best.0 || lacking < best.1 {
                (best, moved_at) = ((progress.done.max(best.0), lacking), Instant::now());
            }
            let still_for = moved_at.elapsed();
            if still_for >= NAME_AFTER.min(self.patience) {
                progress.laggards = self.laggards(&nodes, |it| has_taken(it, level));
            }
            (self.tell)(&progress);
            if progress.done >= needed {
                return Ok(());
            }
            if still_for >= self.patience {
                let in_force =
                    Some(self.parcel.roster.borrow().clone()).filter(|it| it.hash() == self.terms.roster);
                return Err(ApplyError::Stuck { progress, in_force });
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn give_grace(&mut self, is_ready: impl Fn(&RosterStatus, u64) -> bool) {
        let ends_at = Instant::now() + GRACE;
        let newcomers = Vec::from_iter(self.new.iter().copied().filter(|node| !self.old.contains(node)));
        while Instant::now() < ends_at {
            let level = self.level();
            if self.statuses(&newcomers).iter().filter(|status| is_ready(status, level)).count()
                == newcomers.len()
            {
                return;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Hands the order to more and more nodes, until one proves that the epoch has ended.
    fn hand_in(&mut self, order: Order) {
        let needed = self.params(&self.new).quorum();
        (self.tell)(&Progress {
            step: Step::Ordering,
            done: 0,
            needed,
            copied: (0, 0),
            laggards: Vec::new(),
        });
        let reports = Vec::from_iter(self.old.iter().map(|&node| (node, self.reports[node.index()].clone())));
        let (parcel, body) = (self.parcel.clone(), json(&OrderSubmission { order: order.to_entry() }));
        let takes = move |it: &RosterStatus| it.serving && it.staged.contains(&order.terms.roster);
        self.tasks.spawn(async move {
            loop {
                let takers = reports.iter().filter(|(_, report)| report.borrow().as_ref().is_ok_and(takes));
                let takers = takers.map(|&(node, _)| node).choose_multiple(&mut rand::rng(), ORDER_COPIES);
                let posts = takers
                    .into_iter()
                    .map(|node| parcel.http.post::<RosterStatus>(node, path::ORDER, body.clone()));
                // Only the transition shows what has come of it.
                _ = tokio::join!(
                    timeout(ORDER_PAUSE * 4, futures_util::future::join_all(posts)),
                    sleep(ORDER_PAUSE)
                );
            }
        });
    }

    fn laggards(&self, nodes: &[NodeId], has_taken: impl Fn(&RosterStatus) -> bool) -> Vec<String> {
        let explain = |node: &NodeId| {
            let why = match &*self.reports[node.index()].borrow() {
                Ok(status) if has_taken(status) => return None,
                Ok(status) if self.movers.contains(&status.key) => {
                    "it is away while it moves, so move fewer at once".into()
                }
                Ok(RosterStatus { prospect: Some(Prospect { journal_lost: true, .. }), .. }) => {
                    "it has lost its journal, and has yet to rejoin".into()
                }
                Ok(RosterStatus { prospect: Some(Prospect { unheard, .. }), .. }) if !unheard.is_empty() => {
                    let places = self.directory.staged(&self.terms.roster).unwrap_or_default();
                    let named = unheard.iter().filter_map(|id| Some(places.get(id.index())?.1.to_string()));
                    let named = Vec::from_iter(named.take(NAMED_MAX)).join(", ");
                    format!(
                        "it hears no datagram from {named}: check the `udp` addresses at both ends, the firewalls, and that no relay between them leaves or moves"
                    )
                }
                Ok(status) if status.serving && status.damaged_pieces > 0 => { "it is mending its log, or has yet to check what it has skipped in the archives: see its status".into() }
                Ok(status) if status.serving => format!("it is still under roster {}", status.epoch),
                Ok(status) => format!("it is starting or catching up, with {} entries", status.log_size),
                Err(error) => error.to_string(),
            };
            let record = &self.directory.peers()[node.index()].record;
            Some(format!("  {} at {}: {why}", record.name.as_deref().unwrap_or("the node"), record.http))
        };
        nodes.iter().filter_map(explain).take(NAMED_MAX).collect()
    }
}
