//! Skipping to a snapshot, for a node that is blank or that its peers do not give what follows its log.
//!
//! **A skip costs the valley no copy of what the archives have not served.** The node [sets its own log aside](crate::aside).
//! It passes over what a correct peer has checked. The rest it checks first, unless f + 1 peers still hold that, in which case
//! it votes first and leaves entries [unchecked](super::unchecked). So emptying the nodes in turn leaves every unchecked entry on some.

use std::collections::BTreeSet;
use std::hash::RandomState;
use std::ops::Range;
use std::time::Duration;

use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Prefix, Retention, Roster, Snapshot};
use tidewatch_store::Reader;
use tokio::task::spawn_blocking;
use tokio::time::Instant;
use tracing::{info, warn};

use super::unchecked::Unchecked;
use crate::adoption;
use crate::archives::checks::Check;
use crate::archives::looks::{Look, first_segments, holdings, nth_largest, shared_end};
use crate::archives::peers::{self, Need, Peers, STALL_LONG, STALL_SHORT};
use crate::archives::unmarked::Replay;
use crate::archives::{lock, snapshots};
use crate::service::Api;

/// Twice what an entry takes on a node's disk.
const ROOM_PER_ENTRY_BYTES: u64 = 200;

/// How far a node has come with a skip.
#[derive(Default)]
pub(super) struct Skip {
    /// The log's size while it is behind, and since when. The time in which it was held back is left out.
    stall: Option<(u64, Instant)>,
    held_since: Option<Instant>,
    lacked_since: Option<Instant>,
    /// Since when it has [waited](Self::waits_for) for an archive though the valley may need it.
    needed_since: Option<Instant>,
    replay: Replay,
    /// What it is waiting for, at this look.
    pub(super) wait: Option<Wait>,
}

#[derive(Clone, Copy)]
pub(super) enum Wait {
    /// For its check, which has come to this index.
    Check(u64),
    /// For any archive to have a snapshot that it can use.
    Snapshot,
}

/// What one look has found out.
struct Outlook<'a> {
    roster: &'a Roster,
    peers: Peers,
    /// The size of the node's log.
    own: u64,
    need: Need,
}

impl Skip {
    /// Keeps the log from growing during a check, since its peers could fill its disk again long before that ends.
    pub(super) fn hold_back(&mut self, log: &Reader, is_held: bool) {
        log.hold_back(is_held);
        if is_held {
            self.held_since.get_or_insert_with(Instant::now);
        } else if let Some((held_since, (_, since))) = self.held_since.take().zip(self.stall.as_mut()) {
            *since += held_since.max(*since).elapsed();
        }
    }

    /// Whether it waits for an archive, rather than pass over entries of which few nodes may have the last copies.
    fn waits_for(&mut self, indices: Range<u64>, peers: &Peers) -> bool {
        if indices.is_empty() || peers.keep(&indices) {
            return false;
        }
        self.needed_since.take_if(|_| peers.offer(indices.start) && peers.serve_as_quorum());
        self.needed_since.get_or_insert_with(Instant::now).elapsed() < STALL_LONG
    }

    fn note_stall(&mut self, size: Option<u64>) -> Duration {
        self.stall = size.map(|size| self.stall.filter(|it| it.0 == size).unwrap_or((size, Instant::now())));
        let now = self.held_since.unwrap_or_else(Instant::now);
        self.stall.map_or(Duration::ZERO, |(_, since)| now.saturating_duration_since(since))
    }
}

/// What a skip works with, for one look at the archives.
pub(super) struct Skipper<'a> {
    pub(super) api: &'a Api,
    pub(super) unchecked: &'a mut Unchecked,
    pub(super) skip: &'a mut Skip,
    pub(super) lots: &'a RandomState,
}

impl Skipper<'_> {
    /// Leaves a snapshot in the data folder, if the node needs one and may take one.
    pub(super) async fn skip(
        &mut self,
        looks: &mut [Look],
        roster: &Roster,
        retention: &Retention,
    ) -> Option<()> {
        let outlook = self.outlook(looks, roster, retention).await?;
        let Outlook { ref peers, own, need: Need { unchecked, from, is_cut_off }, .. } = outlook;
        let needed = retention.copies_needed();
        // With enough archives it skips as far as they reach. With fewer it skips only as far as it must.
        let end =
            nth_largest(holdings(looks).map(|it| it.reach(from)), needed).map(|it| shared_end(looks, it));
        let furthest =
            end.filter(|&end| end >= from && end > own).map(|end| (from.min(end - 1)..end, needed));
        let mut plans = Vec::from_iter(furthest);
        let may_be_archived =
            looks.iter().any(|it| it.holding.is_err() || it.covers(&(from..from.saturating_add(1))));
        for segment in first_segments(looks, from.max(own + 1)).into_iter().filter(|_| is_cut_off) {
            let start = from.clamp(segment.start, segment.end - 1);
            // One archive's hole, or its lie, must not cost what another may yet let the node fetch.
            if may_be_archived && self.skip.waits_for(from..start, peers) {
                continue;
            }
            // Peers that cannot be asked may need it to skip all that an archive has.
            let reaches =
                holdings(looks).map(|it| it.reach(start)).filter(|&end| end > start && peers.are_unknown());
            let ends = BTreeSet::from_iter(reaches.chain([segment.end]));
            plans.extend(ends.into_iter().rev().map(|end| (start..end, 1)));
        }
        for (indices, copies) in plans {
            if let Some((prefix, snapshot, served)) =
                self.try_skip(looks, &outlook, indices.clone(), copies).await
            {
                let unchecked =
                    if copies == needed && indices.start <= unchecked { served } else { unchecked };
                return self.save(prefix, snapshot, unchecked).await;
            }
            if self.skip.wait.is_some() {
                return None;
            }
        }
        self.skip.wait = is_cut_off.then_some(Wait::Snapshot);
        None
    }

    /// `None` while the node should go on fetching from its peers.
    async fn outlook<'a>(
        &mut self,
        looks: &[Look],
        roster: &'a Roster,
        retention: &Retention,
    ) -> Option<Outlook<'a>> {
        let (log, status) = (&self.api.log, self.api.status().await.ok()?.protocol);
        let own = status.log_size;
        let stalled = self.skip.note_stall((own < status.sealed_size).then_some(own));
        let is_blank = log.floor() == 0 && log.size() == 0 && holdings(looks).any(|it| it.end > own);
        let is_keen = is_blank || self.skip.held_since.is_some();
        if !is_keen && stalled < STALL_SHORT {
            self.skip.lacked_since = None;
            return None;
        }
        let peers = Peers::ask(roster, Some(self.api.bridge.place().key)).await;
        let logged_s = log.newest_mark().and_then(|(_, mark)| mark.time.seconds()).unwrap_or(0);
        let is_old = logged_s + retention.keep_s() <= self.api.clock.wall_ms() / 1000;
        let held = log.floor()..own;
        self.skip.lacked_since =
            peers.lack(&held).then(|| self.skip.lacked_since.unwrap_or_else(Instant::now));
        let lacked = self.skip.lacked_since.map_or(Duration::ZERO, |since| since.elapsed());
        let need = peers.need(held, [stalled, lacked], is_old);
        (is_keen || is_old || need.is_cut_off).then_some(Outlook { roster, peers, own, need })
    }

    /// Gives so many archives a turn at serving these entries. Returns the snapshot that the node may then take, and the index
    /// that they have come to.
    async fn try_skip(
        &mut self,
        looks: &mut [Look],
        outlook: &Outlook<'_>,
        indices: Range<u64>,
        copies: usize,
    ) -> Option<(Prefix, Snapshot, u64)> {
        let Outlook { peers, own, need: Need { is_cut_off, .. }, .. } = outlook;
        let (prefix, snapshot) = self.snapshot(looks, outlook, indices.end).await?;
        self.skip.hold_back(&self.api.log, true);
        let nodes = self.api.archives.roster().params().nodes as u64;
        let check =
            Check { tree: &prefix.tree, indices: indices.clone(), is_serving: false, nodes, lots: self.lots };
        let served = check.run(looks, copies).await?;
        let (rest, checked_end) = (served..indices.end, shared_end(looks, served));
        if rest.is_empty() || peers.keep(&rest) {
            return Some((prefix, snapshot, served));
        }
        // It skips what is checked and fetches the rest, if its peers have that and it fits on the disk.
        let room = lock(&self.api.free_bytes).unwrap_or(0) / ROOM_PER_ENTRY_BYTES;
        let can_fetch = (peers.offer(checked_end) || peers.are_unknown() && !is_cut_off)
            && indices.end - checked_end <= room;
        if can_fetch
            && checked_end > indices.start.max(*own)
            && let Some((prefix, snapshot)) = self.snapshot(looks, outlook, checked_end).await
        {
            return Some((prefix, snapshot, served));
        }
        self.skip.wait = Some(Wait::Check(served));
        None
    }

    async fn snapshot(
        &mut self,
        looks: &mut [Look],
        outlook: &Outlook<'_>,
        size: u64,
    ) -> Option<(Prefix, Snapshot)> {
        let first_mark =
            Some(self.api.log.first_mark()).filter(|&it| it < u64::MAX).or(outlook.peers.first_mark());
        let (prefix, snapshot) = snapshots::proved(looks, outlook.roster, size, first_mark, async |tree| {
            peers::prove(outlook.roster, tree).await
        })
        .await?;
        let snapshot = match snapshot.entries.is_empty() {
            true if outlook.need.is_cut_off => self.work_out(looks, &prefix.tree).await?,
            true => return None,
            false => snapshot,
        };
        Some((prefix, snapshot))
    }

    /// The snapshot at the end of a tree that has no mark. Each archive that has it gets a turn.
    async fn work_out(&mut self, looks: &[Look], tree: &Frontier) -> Option<Snapshot> {
        for Look { remote, .. } in looks.iter().filter(|look| look.covers(&(0..tree.size()))) {
            match self.skip.replay.go_on(remote, tree).await {
                Ok(None) => self.skip.wait = Some(Wait::Check(self.skip.replay.reached())),
                Ok(snapshot) => return snapshot,
                Err(why) => warn!("Archive {:?} {why}.", remote.record.name),
            }
        }
        None
    }

    async fn save(&mut self, prefix: Prefix, snapshot: Snapshot, unchecked: u64) -> Option<()> {
        let (size, folder) = (prefix.tree.size(), self.api.data.clone());
        // A fetch that has got there meanwhile has made the snapshot needless.
        if self.api.status().await.ok()?.protocol.log_size >= size {
            return None;
        }
        let saved = async {
            self.unchecked.set(self.unchecked.start().unwrap_or(u64::MAX).min(unchecked), size).await?;
            spawn_blocking(move || adoption::save(&folder, &prefix, &snapshot)).await?
        };
        saved
            .await
            .inspect_err(|error| warn!("A snapshot cannot be saved in the data folder: {error}"))
            .ok()?;
        info!(
            "The node leaves the log's first {size} entries to the archives, and starts again from a snapshot there."
        );
        Some(())
    }
}

/// One peer holds the entries, and the three serve without this node.
#[test]
#[should_panic(expected = "it still waits")]
fn known_issue_an_emptied_node_gives_up_an_archive_that_stays_away() {
    let (skipper, holder) = ((90_000, 5000), (5000, 5000));
    let mut skip = Skip { needed_since: Some(Instant::now() - STALL_LONG), ..Skip::default() };
    assert!(!skip.waits_for(5000..9000, &peers::tests::peers(&[skipper, skipper, holder])), "it still waits");
}
