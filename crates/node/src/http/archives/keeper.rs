//! Deciding what a node may do without.
//!
//! There is one rule, both for dropping old entries and for skipping to a snapshot: **enough archives have just signed that
//! they hold all of it, and each has just [served](super::checks) what the node gives up.** A word given earlier counts for nothing,
//! since an archive can lose its disk. A node gives up no copy of what it has never held, so that check need not end before it votes.

use std::hash::RandomState;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Holding, LogTime, Point, Retention, Roster, Snapshot};
use tidewatch_protocol::PIECE_ENTRIES;
use tidewatch_store::{Floor, ReadError, Reader};
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::arrears::Arrears;
use super::checks::Check;
use super::floors::peers_floor;
use super::looks::{Look, agreed_snapshot, nth_largest, proves_first_mark, shared_end, vouched};
use super::mend::mend;
use super::remote::Remote;
use super::unmarked::Replay;
use super::{ArchiveStatus, lock};
use crate::adoption;
use crate::http::Api;

/// The pause between two looks grows by this with each node, so that an archive is asked 16 times a second at most.
const PAUSE_PER_NODE: Duration = Duration::from_millis(60);
const PAUSE_MIN: Duration = Duration::from_secs(1);
/// A node that is behind looks at least this often.
const PAUSE_BEHIND_MAX: Duration = Duration::from_secs(3);
/// One drop takes at most so many entries, and at least this share of what the node holds, or that many.
const DROP_ENTRIES_MAX: u64 = 1 << 22;
const DROP_SHARE: u64 = 64;
/// A fetch that has stood still this long is given up for a snapshot: soon if the log is old enough for peers to have
/// dropped what follows, and otherwise only if they seem all to have begun at snapshots themselves.
const OLD_STALL_MAX: Duration = Duration::from_secs(5);
const STALL_MAX: Duration = Duration::from_secs(120);

struct Keeper {
    api: Arc<Api>,
    lots: RandomState,
    /// The log's size while it is behind, and since when.
    stall: Option<(u64, Instant)>,
    /// While the check of a snapshot takes more than one look: where its peers' logs begin.
    skipping_from: Option<u64>,
    arrears: Arrears,
    replay: Replay,
    /// Whether too few archives have answered at this look for it to skip.
    lacks_archives: bool,
}

/// How many archives have passed a check, and how many are yet to end it.
struct Outcome {
    passed: usize,
    under_way: usize,
}

/// Looks at the archives for ever, or until a snapshot waits for the node's next start.
pub(in crate::http) async fn keep(api: Arc<Api>) {
    let arrears = Arrears::load(&api.data).await;
    let mut keeper = Keeper {
        api,
        lots: RandomState::new(),
        stall: None,
        skipping_from: None,
        arrears,
        replay: Replay::default(),
        lacks_archives: false,
    };
    keeper.report_skip();
    loop {
        let roster = keeper.api.archives.roster();
        let mut pause = (PAUSE_PER_NODE * roster.params().nodes as u32).max(PAUSE_MIN);
        let is_serving = keeper.api.bridge.is_serving();
        if !is_serving {
            // An approval must not wait for a checkpoint that may be hours away.
            keeper.api.log.drop_below(None);
            pause = pause.min(PAUSE_BEHIND_MAX);
        }
        let skipping_from = keeper.skipping_from.take();
        keeper.lacks_archives = false;
        if let Some(retention) = &roster.file().retention {
            let mut looks = keeper.look(&roster).await;
            let holders = Vec::from_iter(looks.iter().map(|look| (look.remote.clone(), look.size())));
            mend(&keeper.api.log, &holders, retention.copies_needed()).await;
            if is_serving {
                keeper.stall = None;
                let floor = match keeper.unchecked() {
                    Some(unchecked) => {
                        keeper.check_arrears(&mut looks, retention, unchecked).await;
                        None
                    }
                    None => keeper.approve_drop(&mut looks, retention).await,
                };
                keeper.api.log.drop_below(floor);
            } else if (skipping_from.is_some() || keeper.has_given_up(retention).await)
                && keeper.fetch_snapshot(&mut looks, &roster, retention, skipping_from).await.is_some()
            {
                return;
            }
            keeper.report(&looks);
        }
        keeper.api.log.hold_back(keeper.skipping_from.is_some());
        keeper.report_skip();
        sleep(pause).await;
    }
}

impl Keeper {
    async fn look(&self, roster: &Roster) -> Vec<Look> {
        let look = async |remote: Arc<Remote>| {
            let holding = async {
                let holding = remote.holding(&roster.params().network).await?;
                remote.settle(&holding).await.map(|()| holding)
            };
            Look { holding: holding.await, remote, past_damage: None }
        };
        join_all(self.api.archives.remotes().into_iter().map(look)).await
    }

    /// The floor that the log may rise to now.
    async fn approve_drop(&mut self, looks: &mut [Look], retention: &Retention) -> Option<Floor> {
        let (log, own, is_working) = (self.api.log.clone(), retention.clone(), |it: &Holding| !it.is_stuck);
        let (start, vouched) = (log.floor(), vouched(looks, retention.copies_needed(), is_working)?);
        // An empty node can begin only at a snapshot that has a mark, where the archives' segments end together.
        if shared_end(looks, vouched) <= log.first_mark() {
            return None;
        }
        let floor = spawn_blocking(move || next_floor(&log, vouched, &own)).await.ok()?.ok()??;
        let tree = floor.tree();
        let passed = self.check(looks, start..tree.size(), 0..0, &tree, is_working).await.passed;
        // The floor rises with the next checkpoint, which takes a round.
        (passed >= retention.copies_needed()).then(|| self.api.bridge.want_seal()).map(|()| floor)
    }

    /// It is empty if the skip has come to nothing.
    fn unchecked(&self) -> Option<Range<u64>> {
        self.arrears.start().map(|start| start..self.api.log.floor())
    }

    /// Goes on with what the node has skipped, in the steps of a drop.
    async fn check_arrears(&mut self, looks: &mut [Look], retention: &Retention, unchecked: Range<u64>) {
        let step = unchecked.start..unchecked.end.min(unchecked.start.saturating_add(DROP_ENTRIES_MAX));
        let tree = self.api.log.floor_tree();
        let passed = self.check(looks, step.clone(), 0..0, &tree, |it| !it.is_stuck).await.passed;
        if (step.is_empty() || passed >= retention.copies_needed())
            && let Err(error) = self.arrears.set(step.end, unchecked.end).await
        {
            warn!("The data folder cannot note how far the archives are checked: {error}");
        }
    }

    /// Whether the node is blank, or its peers do not give it what follows its log.
    async fn has_given_up(&mut self, retention: &Retention) -> bool {
        let log = &self.api.log;
        let status = self.api.status().await.ok().map(|status| status.protocol);
        let size = status.filter(|it| it.log_size < it.sealed_size).map(|it| it.log_size);
        self.stall =
            size.map(|size| self.stall.filter(|(old, _)| *old == size).unwrap_or((size, Instant::now())));
        if log.floor() == 0 && log.size() == 0 {
            return true;
        }
        let logged_s = log.newest_mark().and_then(|(_, mark)| mark.time.seconds()).unwrap_or(0);
        let is_old = logged_s + retention.keep_s() <= self.api.clock.wall_ms() / 1000;
        self.stall.is_some_and(|(_, since)| since.elapsed() >= if is_old { OLD_STALL_MAX } else { STALL_MAX })
    }

    /// Leaves the newest snapshot that enough archives cover in the data folder, if that is ahead of the log.
    async fn fetch_snapshot(
        &mut self,
        looks: &mut [Look],
        roster: &Roster,
        retention: &Retention,
        skipping_from: Option<u64>,
    ) -> Option<()> {
        let known_floor = OnceCell::new_with(skipping_from.filter(|&from| from > 0).map(Some));
        let peers_floor = async || *known_floor.get_or_init(|| peers_floor(roster)).await;
        let own = self.api.status().await.ok()?.protocol.log_size;
        // Peers that cannot be asked over HTTP show it by giving nothing.
        let has_stalled = self.stall.is_some_and(|(_, since)| since.elapsed() >= OLD_STALL_MAX);
        let is_dropped =
            async |index| peers_floor().await.map_or(has_stalled && index <= own, |floor| index < floor);
        for place in 0..looks.len() {
            if let Some(end) = looks[place].end_past_damage().await
                // Otherwise the node can begin before the damage, and get a further copy of it from its peers.
                && is_dropped(shared_end(looks, looks[place].size())).await
            {
                looks[place].past_damage = Some(end);
            }
        }
        let left = retention.archives.iter().filter(|it| !self.api.archives.lost.contains(&it.name)).count();
        // A lost archive can be made anew only once the valley runs. An empty node gives up no copy meanwhile.
        let must_make_do = left < retention.copies_needed()
            && own <= self.api.log.floor()
            && (has_stalled || is_dropped(own).await);
        let needed = if must_make_do { left.max(1) } else { retention.copies_needed() };
        // An archive is stuck while the nodes serve nobody, which may be for want of this one.
        let vouched = vouched(looks, needed, |_| true);
        self.lacks_archives = vouched.is_none();
        let (prefix, snapshot) =
            agreed_snapshot(looks, roster, needed, vouched.filter(|&it| it > own)?).await?;
        let size = Some(prefix.tree.size()).filter(|&size| size > own)?;
        let snapshot = match snapshot.entries.is_empty() {
            true if !is_dropped(own).await => return None,
            true => self.work_out(looks, &prefix.tree).await?,
            false if must_make_do && !proves_first_mark(looks, &prefix.tree, snapshot.first_mark?).await => {
                return None;
            }
            false => snapshot,
        };
        // Otherwise its peers could fill its disk again, long before the check ends.
        self.api.log.hold_back(true);
        let from = peers_floor().await.unwrap_or(0);
        let Outcome { passed, under_way } = self
            .check(looks, self.api.log.floor()..own, from.min(size - 1)..size, &prefix.tree, |_| true)
            .await;
        self.skipping_from = (passed + under_way >= needed).then_some(from);
        // A fetch that has got there meanwhile has made the snapshot needless.
        if passed < needed || self.api.status().await.ok()?.protocol.log_size >= size {
            return None;
        }
        let served = nth_largest(looks.iter().filter_map(|look| look.remote.served_up_to()), needed);
        let unchecked = self.arrears.start().unwrap_or(u64::MAX).min(from.max(served.unwrap_or(0)));
        let folder = self.api.data.clone();
        let saved = async {
            self.arrears.set(unchecked, size).await?;
            spawn_blocking(move || adoption::save(&folder, &prefix, &snapshot)).await?
        };
        saved
            .await
            .inspect_err(|error| warn!("A snapshot cannot be saved in the data folder: {error}"))
            .ok()?;
        info!(
            "{passed} archives hold the log's first {size} entries, so the node starts again from a snapshot there."
        );
        Some(())
    }

    /// The snapshot at the end of a tree that has no mark. Each archive that has it gets a turn.
    async fn work_out(&mut self, looks: &[Look], tree: &Frontier) -> Option<Snapshot> {
        for Look { remote, .. } in looks.iter().filter(|look| look.reach() >= tree.size()) {
            match self.replay.go_on(remote, tree).await {
                Ok(None) => info!("It reads the log's first {} entries from the archives.", tree.size()),
                Ok(snapshot) => return snapshot,
                Err(why) => warn!("Archive {:?} {why}.", remote.record.name),
            }
        }
        None
    }

    /// Checks each archive that vouches for `tree`, of which the node holds these entries.
    async fn check(
        &self,
        looks: &mut [Look],
        held: Range<u64>,
        skipped: Range<u64>,
        tree: &Frontier,
        counts: impl Fn(&Holding) -> bool,
    ) -> Outcome {
        let (nodes, lots) = (self.api.archives.roster().params().nodes as u64, &self.lots);
        let vouches =
            |look: &&mut Look| look.reach() >= tree.size() && look.holding.as_ref().is_ok_and(&counts);
        let passes = async |look: &mut Look| {
            let skipped = if look.size() < tree.size() { 0..0 } else { skipped.clone() };
            let check = Check { tree, held: held.clone(), skipped, nodes, lots };
            look.remote.passes(&check).await.map_err(|why| look.holding = Err(why)).ok()
        };
        let answers = join_all(looks.iter_mut().filter(vouches).map(passes)).await;
        let count = |answer| answers.iter().filter(|&&it| it == Some(answer)).count();
        Outcome { passed: count(true), under_way: count(false) }
    }

    fn report_skip(&self) {
        self.api.archives.unchecked_from.store(self.arrears.start().unwrap_or(u64::MAX), SeqCst);
        let progress = self.skipping_from.map(|from| {
            let reached = self.api.archives.remotes().iter().filter_map(|it| it.served_up_to()).min();
            format!(
                "It checks the archives before it skips to a snapshot, and has come to index {}.",
                reached.unwrap_or(from)
            )
        });
        progress.iter().for_each(|sentence| info!("{sentence}"));
        let arrears = self.unchecked().filter(|it| !it.is_empty()).map(|Range { start, end }| {
            format!(
                "The archives have yet to serve it the entries from index {start} to {end}, which it has skipped. Until \
                 then, empty no other node that can wait."
            )
        });
        let lack = self.lacks_archives.then(|| {
            "If its peers have dropped history, it needs more archives to catch up. Start them, or serve a copy of one's \
             files in the place of one that is gone. An empty node can instead give that up by `lost_archives`."
                .into()
        });
        *lock(&self.api.archives.progress) = progress.or(lack).or(arrears);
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
