//! Runs [`Freshness`] on a real clock and real connections, in a task of its own, so that a busy caller delays no nonce.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewatch_proof::{Head, NodeId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::Stale;
use crate::{Freshness, HttpError, Reader};

/// What the nodes' answers have shown so far.
pub(super) struct Report {
    /// Its times count from the follower's start.
    pub(super) freshness: Freshness,
    /// The newest head in any proof.
    pub(super) newest: Option<Head>,
    /// What each node that has failed since the last proof gives reason to think.
    failures: BTreeMap<NodeId, Stale>,
}

impl Report {
    /// Why no proof comes, going by most of the nodes that have failed. It only explains, since they may lie.
    pub(super) fn trouble(&self, nodes: usize) -> Stale {
        if self.newest.is_none() && self.failures.is_empty() {
            return Stale::Unreachable;
        }
        let is_most = |why: &Stale| {
            let count = self.failures.values().filter(|&other| other == why).count();
            count >= nodes.min(3) && 3 * count > 2 * self.failures.len()
        };
        self.failures.values().copied().find(is_most).unwrap_or(Stale::Halted)
    }
}

/// Starts the task, which ends when its reports are dropped.
pub(super) fn spawn(reader: Reader, started: Instant, stale_after: Duration) -> watch::Receiver<Report> {
    let freshness = Freshness::new(reader.order(), stale_after);
    let (sender, reports) = watch::channel(Report { freshness, newest: None, failures: BTreeMap::new() });
    tokio::spawn(async move {
        tokio::select! { () = prove(&reader, started, &sender) => {}, () = sender.closed() => {} }
    });
    reports
}

async fn prove(reader: &Reader, started: Instant, reports: &watch::Sender<Report>) {
    let mut answers = FuturesUnordered::new();
    loop {
        let due = started + reports.borrow().freshness.deadline();
        tokio::select! {
            () = sleep_until(due) => reports.send_modify(|report| {
                report.freshness.set_size(reader.roster().params().nodes);
                let draws = report.freshness.poll(started.elapsed());
                let nonce = rand::random();
                answers.extend(draws.into_iter().map(|draw| async move { (draw, reader.prove(draw.to, nonce).await) }));
            }),
            Some((draw, answer)) = answers.next() => reports.send_modify(|report| match answer {
                Ok(proof) => {
                    report.freshness.proved(started.elapsed(), draw, &proof);
                    report.newest = report.newest.max(Some(proof.mark.seal.head));
                    report.failures.clear();
                }
                Err(error) => _ = report.failures.insert(draw.to, explain(&error)),
            }),
        }
    }
}

fn explain(error: &HttpError) -> Stale {
    match error {
        HttpError::OtherNetwork { .. } => Stale::OtherRoster,
        HttpError::OlderVersion => Stale::OlderVersion,
        HttpError::Tls(fault) => Stale::Tls(*fault),
        HttpError::Status { status: 401, .. } => Stale::Denied,
        HttpError::Status { .. } => Stale::Halted,
        HttpError::Connection(_) | HttpError::TimedOut | HttpError::Malformed(_) => Stale::Unreachable,
    }
}
