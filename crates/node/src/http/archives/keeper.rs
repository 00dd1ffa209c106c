//! Deciding what a node may do without.
//!
//! There is one rule, both for dropping old entries and for skipping to a snapshot: **enough archives have just signed that
//! they hold all of it, and each has just served samples of it that verify.** A word given earlier counts for nothing,
//! since an archive can lose its disk.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Holding, Retention, Roster};
use tidewatch_protocol::PIECE_ENTRIES;
use tidewatch_store::{Floor, ReadError, Reader};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::remote::{Answer, Remote};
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
/// Each segment is sampled by about so many nodes, or by all.
const SAMPLERS: u64 = 16;
/// The most samples of one archive for a drop, and for a snapshot, which a node waits for.
const DROP_SAMPLES_MAX: u64 = 64;
const SNAPSHOT_SAMPLES_MAX: u64 = 3;
/// An archive whose whole segments end this far before the log does is behind: nine minutes of the full valley.
const LAG_ENTRIES_MAX: u64 = 1 << 20;
/// A fetch that has stood still this long is given up for a snapshot: soon if the log is old enough for peers to have
/// dropped what follows, and otherwise only if they seem all to have begun at snapshots themselves.
const OLD_STALL_MAX: Duration = Duration::from_secs(5);
const STALL_MAX: Duration = Duration::from_secs(120);

struct Keeper {
    api: Arc<Api>,
    /// Chooses the samples. No archive can know them, and they stay the same when a drop is tried again.
    lots: RandomState,
    /// Samples that have failed. An archive is not sound until it serves its own.
    debts: Vec<(Arc<Remote>, Frontier, u64)>,
    /// The log's size while it is behind, and since when.
    stall: Option<(u64, Instant)>,
}

/// An archive at one look.
struct Look {
    remote: Arc<Remote>,
    holding: Answer<Holding>,
}

/// Looks at the archives for ever, or until a snapshot waits for the node's next start.
pub(in crate::http) async fn keep(api: Arc<Api>) {
    let mut keeper = Keeper { api, lots: RandomState::new(), debts: Vec::new(), stall: None };
    loop {
        let roster = keeper.api.archives.roster();
        let mut pause = (PAUSE_PER_NODE * roster.params().nodes as u32).max(PAUSE_MIN);
        let is_serving = keeper.api.bridge.is_serving();
        if !is_serving {
            // An approval must not wait for a checkpoint that may be hours away.
            keeper.api.log.drop_below(None);
            pause = pause.min(PAUSE_BEHIND_MAX);
        }
        if let Some(retention) = &roster.file().retention {
            let mut looks = keeper.look(&roster).await;
            if is_serving {
                keeper.stall = None;
                let floor = keeper.approve_drop(&mut looks, retention).await;
                keeper.api.log.drop_below(floor);
            } else if keeper.has_given_up(retention).await
                && keeper.fetch_snapshot(&mut looks, &roster, retention).await.is_some()
            {
                return;
            }
            keeper.report(&looks);
        }
        sleep(pause).await;
    }
}

impl Keeper {
    async fn look(&mut self, roster: &Roster) -> Vec<Look> {
        let (network, debts) = (&roster.params().network, &self.debts);
        let look = async |remote: Arc<Remote>| {
            let holding = async {
                let holding = remote.holding(network).await?;
                let debt = debts.iter().find(|(debtor, ..)| Arc::ptr_eq(debtor, &remote));
                if let Some((_, tree, piece)) = debt.filter(|_| !holding.is_stuck) {
                    remote.piece(tree, *piece).await?;
                }
                Ok(holding)
            };
            Look { holding: holding.await, remote }
        };
        let looks = join_all(self.api.archives.remotes().into_iter().map(look)).await;
        let still_owes = |look: &Look| !look.holding.as_ref().is_ok_and(|holding| !holding.is_stuck);
        self.debts.retain(|(debtor, ..)| {
            looks.iter().any(|look| Arc::ptr_eq(debtor, &look.remote) && still_owes(look))
        });
        looks
    }

    /// The floor that the log may rise to now.
    async fn approve_drop(&mut self, looks: &mut [Look], retention: &Retention) -> Option<Floor> {
        let (log, keep_s, is_working) =
            (self.api.log.clone(), retention.keep_s(), |it: &Holding| !it.is_stuck);
        let (start, vouched) = (log.floor(), vouched(looks, retention, is_working)?);
        let floor = spawn_blocking(move || next_floor(&log, vouched, keep_s)).await.ok()?.ok()??;
        let tree = floor.tree();
        let passed = self.sample(looks, start, &tree, DROP_SAMPLES_MAX, is_working).await;
        // The floor rises with the next checkpoint, which takes a round.
        (passed >= retention.copies_needed()).then(|| self.api.bridge.want_seal()).map(|()| floor)
    }

    /// Whether the node is blank, or its peers do not give it what follows its log.
    async fn has_given_up(&mut self, retention: &Retention) -> bool {
        let log = &self.api.log;
        if log.floor() == 0 && log.size() == 0 {
            return true;
        }
        let status = self.api.status().await.ok().map(|status| status.protocol);
        let size = status.filter(|it| it.log_size < it.sealed_size).map(|it| it.log_size);
        self.stall =
            size.map(|size| self.stall.filter(|(old, _)| *old == size).unwrap_or((size, Instant::now())));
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
    ) -> Option<()> {
        // An archive is stuck while the nodes serve nobody, which may be for want of this one.
        let (vouched, own) =
            (vouched(looks, retention, |_| true)?, self.api.status().await.ok()?.protocol.log_size);
        let mut found = Vec::new();
        for look in looks.iter_mut().filter(|look| own < vouched && look.size() >= vouched) {
            match look.remote.snapshot(roster, vouched).await {
                Ok(snapshot) => found.push(snapshot),
                Err(why) => look.holding = Err(why),
            }
        }
        let (prefix, snapshot) = found.into_iter().max_by_key(|(prefix, _)| prefix.tree.size())?;
        let size = Some(prefix.tree.size()).filter(|&size| size > own)?;
        let passed =
            self.sample(looks, self.api.log.floor(), &prefix.tree, SNAPSHOT_SAMPLES_MAX, |_| true).await;
        // A fetch that has got there meanwhile has made the snapshot needless.
        if passed < retention.copies_needed() || self.api.status().await.ok()?.protocol.log_size >= size {
            return None;
        }
        let folder = self.api.data.clone();
        let saved = spawn_blocking(move || adoption::save(&folder, &prefix, &snapshot)).await.ok()?;
        saved.inspect_err(|error| warn!("A snapshot cannot be saved in the data folder: {error}")).ok()?;
        info!(
            "{passed} archives hold the log's first {size} entries, so the node starts again from a snapshot there."
        );
        Some(())
    }

    /// Asks each archive that vouches for `tree` for pieces from `start` on. Returns how many have served them all.
    async fn sample(
        &mut self,
        looks: &mut [Look],
        start: u64,
        tree: &Frontier,
        count_max: u64,
        counts: impl Fn(&Holding) -> bool,
    ) -> usize {
        let (nodes, lots) = (self.api.archives.roster().params().nodes as u64, &self.lots);
        let pieces = start / PIECE_ENTRIES..tree.size() / PIECE_ENTRIES;
        let check = async |look: &mut Look| {
            let holding = look.holding.clone().ok().filter(|it| it.size >= tree.size() && counts(it))?;
            let segment = holding.segment_entries.min(DROP_ENTRIES_MAX / SAMPLERS) / PIECE_ENTRIES;
            let stride = segment.max((pieces.end - pieces.start).div_ceil(count_max)).max(1);
            let drawn = (pieces.start / stride..pieces.end.div_ceil(stride)).filter_map(|stretch| {
                let lot = lots.hash_one(stretch);
                (lot % nodes < SAMPLERS).then_some(stretch * stride + lot / nodes % stride)
            });
            for piece in drawn.map(|piece| piece.clamp(pieces.start, pieces.end - 1)).chain([pieces.end - 1])
            {
                if let Err(why) = look.remote.piece(tree, piece).await {
                    look.holding = Err(why);
                    return Some(Err((look.remote.clone(), tree.clone(), piece)));
                }
            }
            Some(Ok(()))
        };
        let outcomes = Vec::from_iter(join_all(looks.iter_mut().map(check)).await.into_iter().flatten());
        let passed = outcomes.iter().filter(|outcome| outcome.is_ok()).count();
        for debt in outcomes.into_iter().filter_map(Result::err) {
            self.debts.retain(|(debtor, ..)| !Arc::ptr_eq(debtor, &debt.0));
            self.debts.push(debt);
        }
        passed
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

impl Look {
    fn size(&self) -> u64 {
        self.holding.as_ref().map_or(0, |holding| holding.size)
    }

    fn status(&self, log: &Reader) -> ArchiveStatus {
        let trouble = match &self.holding {
            Err(why) => Some(why.clone()),
            Ok(Holding { is_stuck: true, .. }) => Some("is stuck or damaged: see its messages".into()),
            Ok(Holding { size, .. }) => (*size < log.floor().max(log.size().saturating_sub(LAG_ENTRIES_MAX)))
                .then(|| format!("is behind, with {size} of {} entries", log.size())),
        };
        ArchiveStatus { name: self.remote.record.name.clone(), size: self.size(), trouble }
    }
}

/// The most entries that enough archives vouch for.
fn vouched(looks: &[Look], retention: &Retention, counts: impl Fn(&Holding) -> bool) -> Option<u64> {
    let mut sizes =
        Vec::from_iter(looks.iter().flat_map(|look| &look.holding).filter(|it| counts(it)).map(|it| it.size));
    sizes.sort_unstable();
    sizes.into_iter().nth_back(retention.copies_needed() - 1)
}

/// The next step of the floor, if all below it is vouched for and old enough. Steps are aligned, so nodes take the same ones.
fn next_floor(log: &Reader, vouched: u64, keep_s: u64) -> Result<Option<Floor>, ReadError> {
    let (floor, size) = (log.floor(), log.size());
    let step =
        (size.saturating_sub(floor) / DROP_SHARE).clamp(PIECE_ENTRIES, DROP_ENTRIES_MAX).next_power_of_two();
    let aligned = |index: u64| index - index % step;
    let now = log.newest_mark().and_then(|(_, mark)| mark.time.seconds());
    let Some(old) = now.and_then(|now| now.checked_sub(keep_s)).filter(|_| aligned(vouched) > floor) else {
        return Ok(None);
    };
    // Entries with no time come before all others. They are old only if a later one is.
    let (mut unsearched, mut old_end) = (floor / step + 1..size / step + 1, 0);
    while !unsearched.is_empty() {
        let middle = unsearched.start.midpoint(unsearched.end);
        match log.mark_after(middle * step - 1)?.entry.mark().and_then(|mark| mark.time.seconds()) {
            Some(time) if time > old => unsearched.end = middle,
            time => {
                old_end = if time.is_some() { middle * step } else { old_end };
                unsearched.start = middle + 1;
            }
        }
    }
    log.floor_below(aligned(old_end.min(vouched).min(floor + DROP_ENTRIES_MAX)))
}
