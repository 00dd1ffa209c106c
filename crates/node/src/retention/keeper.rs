//! Deciding what a node may do without.
//!
//! There is one rule for deleting entries: **enough archives have just signed that they hold that stretch, and each has just
//! [served](super::checks) it.** A word given earlier counts for nothing, since an archive can lose its disk. They serve it by
//! the root of the very log that is to go.

use std::hash::RandomState;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{LogTime, Point, Retention, Roster};
use tidewatch_protocol::PIECE_ENTRIES;
use tidewatch_store::{Floor, ReadError, Reader};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::mend::mend;
use super::skipper::{Skip, Skipper, Wait};
use super::unchecked::Unchecked;
use crate::archives::checks::Check;
use crate::archives::looks::{Look, holdings, nth_largest, shared_end};
use crate::archives::peers::{Peers, STALL_LONG};
use crate::archives::{ArchiveStatus, lock};
use crate::service::Api;
use crate::{aside, floors};

/// The pause between two looks grows by this with each node, so that an archive is asked 16 times a second at most.
const PAUSE_PER_NODE: Duration = Duration::from_millis(60);
const PAUSE_MIN: Duration = Duration::from_secs(1);
/// A node that is behind looks at least this often.
const PAUSE_BEHIND_MAX: Duration = Duration::from_secs(3);
/// One drop takes at most so many entries, and at least this share of what the node holds, or that many.
const DROP_ENTRIES_MAX: u64 = 1 << 22;
const DROP_SHARE: u64 = 64;

struct Keeper {
    api: Arc<Api>,
    unchecked: Unchecked,
    skip: Skip,
    /// The entries of the logs that it has set [aside].
    asides: Vec<Range<u64>>,
    /// Those of them that are not known to be of this log, and so stay for good.
    strays: Vec<Range<u64>>,
    lots: RandomState,
    /// When a node last said that it holds the first unchecked entry, or else when this one started.
    offered_at: Instant,
    /// Whether its unchecked entries were on at most f nodes when it last asked.
    is_exposed: bool,
}

/// Looks at the archives for ever, or until a snapshot waits for the node's next start.
pub(crate) async fn keep(api: Arc<Api>) {
    let (unchecked, folder) = (Unchecked::load(&api.data).await, api.data.clone());
    let asides = spawn_blocking(move || aside::list(&folder)).await.into_iter().flatten().flatten().collect();
    let (lots, offered_at) = (RandomState::new(), Instant::now());
    let mut keeper = Keeper {
        api,
        unchecked,
        skip: Skip::default(),
        asides,
        strays: Vec::new(),
        lots,
        offered_at,
        is_exposed: false,
    };
    keeper.report_waits();
    loop {
        let roster = keeper.api.archives.roster();
        let mut pause = (PAUSE_PER_NODE * roster.params().nodes as u32).max(PAUSE_MIN);
        let is_serving = keeper.api.bridge.is_serving();
        if is_serving {
            keeper.skip = Skip::default();
        } else {
            // An approval must not wait for a checkpoint that may be hours away.
            keeper.api.log.drop_below(None);
            pause = pause.min(PAUSE_BEHIND_MAX);
        }
        keeper.skip.wait = None;
        keeper.strays.retain(|it| aside::path(&keeper.api.data, it).exists());
        if let Some(retention) = &roster.file().retention {
            let mut looks = Look::at_all(keeper.api.archives.remotes(), &roster).await;
            mend(&keeper.api.log, &looks, retention.copies_needed()).await;
            if is_serving {
                let floor = keeper.tidy(&mut looks, &roster, retention).await;
                keeper.api.log.drop_below(floor);
            } else if keeper.skipper().skip(&mut looks, &roster, retention).await.is_some() {
                return;
            }
            keeper.report(&looks);
        }
        keeper.skip.hold_back(&keeper.api.log, matches!(keeper.skip.wait, Some(Wait::Check(_))));
        keeper.report_waits();
        sleep(pause).await;
    }
}

impl Keeper {
    fn check<'a>(&'a self, tree: &'a Frontier, indices: Range<u64>) -> Check<'a> {
        let nodes = self.api.archives.roster().params().nodes as u64;
        Check { tree, indices, is_serving: true, nodes, lots: &self.lots }
    }

    fn skipper(&mut self) -> Skipper<'_> {
        Skipper { api: &self.api, unchecked: &mut self.unchecked, skip: &mut self.skip, lots: &self.lots }
    }

    /// Goes on with one check, the oldest entries first. Returns the floor that the log may rise to now.
    async fn tidy(&mut self, looks: &mut [Look], roster: &Roster, retention: &Retention) -> Option<Floor> {
        let (tree, copies) = (self.api.log.floor_tree(), retention.copies_needed());
        for indices in self.asides.clone().into_iter().filter(|it| it.end <= tree.size()) {
            // One that too few archives hold stays, and holds nothing up.
            if let Some(served) = self.check(&tree, indices.clone()).run(looks, copies).await {
                if served == indices.end {
                    self.settle_aside(indices, &tree, looks).await;
                }
                return None;
            }
        }
        let Some(start) = self.unchecked.start() else { return self.approve_drop(looks, retention).await };
        let step = start..tree.size().min(start.saturating_add(DROP_ENTRIES_MAX));
        // It is empty if the skip has come to nothing.
        let mut settled = start;
        if !step.is_empty() {
            settled = self.check(&tree, step).run(looks, copies).await.unwrap_or(start);
        }
        if settled < tree.size() {
            settled = self.pass_over(roster, settled).await;
        }
        if let Err(error) = self.unchecked.set(settled, tree.size()).await {
            warn!("The data folder cannot note how far the archives are checked: {error}");
        }
        None
    }

    /// The end of the entries from `start` on that need no check, since they have had one or are on no node. Nodes that have
    /// left the roster count, as they are released once the others have nothing unchecked.
    async fn pass_over(&mut self, roster: &Roster, start: u64) -> u64 {
        let own = Some(self.api.bridge.place().key);
        let (peers, leavers) = tokio::join!(Peers::ask(roster, own), Peers::ask_leavers(roster, own));
        let start = start.max(peers.checked());
        if peers.offer(start) || leavers.offer(start) {
            self.offered_at = Instant::now();
        }
        let floor = self.api.log.floor();
        let end =
            peers.settled().clamp(start, leavers.first_held(start, self.offered_at.elapsed() >= STALL_LONG));
        self.is_exposed = !peers.keep(&(end..floor));
        end
    }

    /// Removes a log whose indices the archives have served from `tree`, if that begins with it.
    async fn settle_aside(&mut self, indices: Range<u64>, tree: &Frontier, looks: &[Look]) {
        let holders = looks.iter().filter(|it| it.covers(&indices));
        let served = join_all(holders.map(|it| it.remote.tree_within(tree, indices.end))).await;
        let Some(served) = served.into_iter().flatten().next() else { return };
        self.asides.retain(|it| *it != indices);
        let (folder, params) = (self.api.data.clone(), self.api.archives.roster().params());
        let (data, own) = (folder.clone(), indices.clone());
        if spawn_blocking(move || aside::tree(&data, &own, &params)).await.ok().flatten() != Some(served) {
            warn!("{}", self.describe_stray(&indices));
            self.strays.push(indices);
        } else if let Ok(Err(error)) = spawn_blocking(move || aside::remove(&folder, &indices)).await {
            warn!("An old log that the archives have served cannot be removed: {error}");
        }
    }

    fn describe_stray(&self, indices: &Range<u64>) -> String {
        format!(
            "It keeps its old log in {}, which is damaged or has FORKED from the valley's, and may have the last copy of \
             saved readings. Move that folder away.",
            aside::path(&self.api.data, indices).display()
        )
    }

    async fn approve_drop(&self, looks: &mut [Look], retention: &Retention) -> Option<Floor> {
        let (log, own, copies) = (self.api.log.clone(), retention.clone(), retention.copies_needed());
        let start = log.floor();
        let vouched =
            nth_largest(holdings(looks).filter(|it| !it.is_stuck).map(|it| it.reach(start)), copies)?;
        // An empty node can begin only at a snapshot that has a mark, where the archives' segments end together.
        if shared_end(looks, vouched) <= log.first_mark() {
            return None;
        }
        let floor = spawn_blocking(move || next_floor(&log, vouched, &own)).await.ok()?.ok()??;
        let tree = floor.tree();
        let served = self.check(&tree, start..tree.size()).run(looks, copies).await?;
        if served < tree.size() {
            return None;
        }
        let (folder, log) = (self.api.data.clone(), self.api.log.clone());
        // A full disk needs the drop all the more.
        if let Ok(Err(error)) = spawn_blocking(move || floors::prepare(&folder, &log, served)).await {
            warn!("The data folder cannot keep the sensors' states at its next floor: {error}");
        }
        // The floor rises with the next checkpoint, which takes a round.
        self.api.bridge.want_seal();
        Some(floor)
    }

    fn report_waits(&self) {
        self.api.archives.unchecked_from.store(self.unchecked.start().unwrap_or(u64::MAX), SeqCst);
        let wait = self.skip.wait.map(|wait| match wait {
            Wait::Check(index) => {
                let sentence = format!(
                    "It checks the archives before it skips to a snapshot, and has come to index {index}."
                );
                info!("{sentence}");
                sentence
            }
            Wait::Snapshot => {
                "No peer gives it the next entry, and no archive a snapshot that its peers bear out. Start \
                               the archives, and let it reach them and its peers over HTTP."
                    .into()
            }
        });
        let floor = self.api.log.floor();
        let unchecked = self.unchecked.start().filter(|&start| start < floor).map(|start| {
            format!("The archives have yet to serve it the entries from index {start} to {floor}, which it has skipped.")
        });
        let aside = self.asides.first().map(|indices| {
            let path = aside::path(&self.api.data, indices);
            format!("It keeps its old log in {} until enough archives have served that.", path.display())
        });
        let exposed = unchecked.as_ref().filter(|_| self.is_exposed).map(|_| {
            "Too few nodes that answer hold what it has skipped, so one that is down or has left may have the last copy. Empty \
             or retire none until the archives have served that."
                .into()
        });
        let strays = self.strays.iter().map(|indices| self.describe_stray(indices));
        *lock(&self.api.archives.faults) = exposed.into_iter().chain(strays).collect();
        *lock(&self.api.archives.progress) = wait.into_iter().chain(unchecked).chain(aside).collect();
    }

    fn report(&self, looks: &[Look]) {
        let archives = &self.api.archives;
        let mut statuses = Vec::from_iter(looks.iter().map(|look| look.status(&archives.log)));
        statuses.sort_by(|a, b| a.name.cmp(&b.name));
        let before = std::mem::replace(&mut *lock(&archives.statuses), statuses.clone());
        for ArchiveStatus { name, trouble, .. } in statuses {
            match (before.iter().any(|it| it.name == name && it.trouble.is_some()), trouble) {
                (false, Some(trouble)) => warn!("Archive {name:?} {trouble}."),
                (true, None) => info!("Archive {name:?} is sound again."),
                _ => {}
            }
        }
    }
}

/// The next step of the floor, if all below it is vouched for and old enough. Steps are aligned, so nodes take the same ones.
fn next_floor(log: &Reader, vouched: u64, retention: &Retention) -> Result<Option<Floor>, ReadError> {
    let (floor, size) = (log.floor(), log.size());
    let step =
        (size.saturating_sub(floor) / DROP_SHARE).clamp(PIECE_ENTRIES, DROP_ENTRIES_MAX).next_power_of_two();
    let aligned = |index: u64| index - index % step;
    let now = log.newest_mark().and_then(|(_, mark)| mark.time.seconds());
    let Some(now) = now.filter(|_| aligned(vouched) > floor) else { return Ok(None) };
    let (mut next, mut old_end) = (log.first_mark_after(Point::Time(LogTime::NONE))?, 0);
    while let Some((until, is_old)) = next.and_then(|(_, mark)| retention.stretch(mark.time, now)) {
        next = log.first_mark_after(Point::Time(until))?;
        let end = next.as_ref().and_then(|(_, mark)| mark.previous).filter(|_| is_old);
        old_end = end.map_or(old_end, |last| last + 1);
    }
    log.floor_below(aligned(old_end.min(vouched).min(floor + DROP_ENTRIES_MAX)))
}
