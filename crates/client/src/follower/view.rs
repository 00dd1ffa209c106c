//! Whether what a follower has read may be taken for all there is.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use tidewatch_proof::{NodeId, Roster};
use tokio::time::Instant;

use super::Event;
use super::held::Held;
use crate::HttpError;
use crate::freshness::{PERIODS, Proofs};

/// Why a view is stale.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Stale {
    /// Most of the nodes that were asked give no answer that verifies.
    #[error("too few nodes answer to tell how far the log has come")]
    Unreachable,
    /// Most of them say that they are in another network.
    #[error("the nodes hold another roster: compare what `tidewatch roster check` prints there and here")]
    OtherRoster,
    /// The log's marks name a roster that it does not have.
    #[error(
        "the log has a change of the roster that this follower lacks: if a restore has undone one that it knew, start it \
         again with the valley's present roster"
    )]
    LacksChange,
    /// TLS fails with most of them, in this way.
    #[error("TLS fails with node after node: {0}")]
    Tls(crate::TlsFault),
    /// Most of them want credentials that this client lacks.
    #[error("the nodes do not let this client read: check its --token-file or --cert")]
    Denied,
    /// It waits for an index that the log has not reached, and passes on nothing until then.
    #[error("the start, index {0}, is past the log's end")]
    PastEnd(u64),
    /// The valley has no quorum, or not one that this follower can see.
    #[error("no new seal can be proved, so the valley may have lost its quorum")]
    Halted,
    /// It is catching up, or its node is holding entries back.
    #[error("the log holds entries that have not arrived here")]
    Behind,
    /// Every node answers, and slowly.
    #[error("this follower's own link is slow: entries or answers are arriving, but too late")]
    SlowLink,
    /// Two seals contradict each other, which takes a restore, or more faults than the valley can bear. Nothing more is passed on.
    #[error("the log has forked: its first {0} entries are not those that this follower saw sealed")]
    Forked(u64),
}

/// How far a follower has come. The times of its proofs count from its start.
pub(super) struct Standing<'a> {
    pub(super) next: Option<u64>,
    /// The latest moment at which it is proved to have had all that was saved.
    pub(super) complete_at: Option<Duration>,
    /// The largest size under any seal seen.
    pub(super) sealed_size: u64,
    pub(super) held: &'a Held,
    /// Whether its own link is slow.
    pub(super) is_slow: bool,
    pub(super) proofs: &'a Proofs,
    pub(super) failures: &'a Failures,
}

/// What each node that has failed since the last proof gives reason to think.
#[derive(Default)]
pub(super) struct Failures(BTreeMap<NodeId, Stale>);

pub(super) struct View {
    pub(super) stale_after: Duration,
    pub(super) started: Instant,
    /// A moment by the wall clock and the monotonic one, and when they were last seen to have parted.
    clocks: (SystemTime, Instant),
    woke: Option<Instant>,
    told: Option<Result<(), Stale>>,
    is_forked: bool,
}

impl View {
    pub(super) fn new(stale_after: Duration) -> Self {
        let started = Instant::now();
        Self {
            stale_after,
            started,
            clocks: (SystemTime::now(), started),
            woke: None,
            told: None,
            is_forked: false,
        }
    }

    pub(super) fn fresh_for(&mut self, it: &Standing, roster: &Roster) -> Result<Duration, Stale> {
        // The monotonic clock stands still while the machine is suspended, and the wall clock does not.
        let (wall, monotonic) = std::mem::replace(&mut self.clocks, (SystemTime::now(), Instant::now()));
        if self.clocks.0 > wall + (self.clocks.1 - monotonic) + self.stale_after / PERIODS {
            self.woke = Some(self.clocks.1);
        }
        self.is_forked |= it.held.is_contradicted(it.proofs) || it.held.is_cut_off(roster);
        if let Some(held) = it.held.head().filter(|_| self.is_forked) {
            return Err(Stale::Forked(held.size));
        }
        let next = it.next.unwrap_or(0);
        let or_link = |why| if it.is_slow { Stale::SlowLink } else { why };
        match it.proofs.proved_at() {
            Some(at) if (self.started + at).elapsed() < self.stale_after => {}
            None if it.failures.0.is_empty() => return Err(or_link(Stale::Unreachable)),
            _ => return Err(or_link(it.failures.trouble(roster.params().nodes))),
        }
        if next > it.sealed_size {
            return Err(Stale::PastEnd(next));
        }
        // Under any other roster than the log's, rules may overlook a gauge, or take one for another.
        let roster_at = it.proofs.roster_known_at(roster);
        if roster_at.is_none_or(|at| (self.started + at).elapsed() >= self.stale_after) {
            return Err(Stale::LacksChange);
        }
        let complete = it.complete_at.min(roster_at).map(|at| self.started + at);
        let complete = complete.filter(|at| Some(*at) > self.woke);
        complete.and_then(|at| self.stale_after.checked_sub(at.elapsed())).ok_or(or_link(Stale::Behind))
    }

    /// The event that tells of this view, unless it has been told, or the follower has only just started.
    pub(super) fn news(&mut self, view: Result<(), Stale>) -> Option<Event> {
        let may_pass = view.is_err_and(|why| !matches!(why, Stale::Forked(_)));
        let is_starting = self.told.is_none() && may_pass && self.started.elapsed() < self.stale_after;
        if is_starting || self.told.replace(view) == Some(view) {
            return None;
        }
        Some(view.map_or_else(Event::Stale, |()| Event::Fresh))
    }
}

impl Failures {
    pub(super) fn note(&mut self, node: NodeId, error: &HttpError) {
        self.0.insert(node, explain(error));
    }

    pub(super) fn clear(&mut self) {
        self.0.clear();
    }

    /// Why no proof comes, going by most of the nodes that have failed. It only explains, since they may lie.
    fn trouble(&self, nodes: usize) -> Stale {
        let is_most = |why: &Stale| {
            let count = self.0.values().filter(|&other| other == why).count();
            count >= nodes.min(3) && 3 * count > 2 * self.0.len()
        };
        self.0.values().copied().find(is_most).unwrap_or(Stale::Halted)
    }
}

fn explain(error: &HttpError) -> Stale {
    match error {
        HttpError::OtherNetwork { .. } => Stale::OtherRoster,
        HttpError::Tls(fault) => Stale::Tls(*fault),
        HttpError::Status { status: 401, .. } => Stale::Denied,
        HttpError::Status { .. } | HttpError::OlderVersion => Stale::Halted,
        HttpError::Connection(_) | HttpError::TimedOut | HttpError::Malformed(_) => Stale::Unreachable,
    }
}
