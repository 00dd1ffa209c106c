//! Runs [`Freshness`] on a real clock and real connections, in a task of its own, so that a busy caller delays no nonce.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewatch_proof::Head;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

use super::view::Failures;
use crate::{Freshness, Reader};

/// What the nodes' answers have shown so far.
pub(super) struct Report {
    /// Its times count from the follower's start.
    pub(super) freshness: Freshness,
    /// The newest head in any proof.
    pub(super) newest: Option<Head>,
    pub(super) failures: Failures,
    /// Has the task draw its next nonce soon.
    pub(super) hurry: Arc<Notify>,
}

/// Starts the task, which ends when its reports are dropped.
pub(super) fn spawn(reader: Reader, started: Instant, stale_after: Duration) -> watch::Receiver<Report> {
    let freshness = Freshness::new(reader.order(), stale_after);
    let (sender, reports) = watch::channel(Report {
        freshness,
        newest: None,
        failures: Failures::default(),
        hurry: Arc::default(),
    });
    tokio::spawn(async move {
        tokio::select! { () = prove(&reader, started, &sender) => {}, () = sender.closed() => {} }
    });
    reports
}

async fn prove(reader: &Reader, started: Instant, reports: &watch::Sender<Report>) {
    let (mut answers, hurry) = (FuturesUnordered::new(), reports.borrow().hurry.clone());
    loop {
        let due = started + reports.borrow().freshness.deadline();
        tokio::select! {
            () = sleep_until(due) => reports.send_modify(|report| {
                report.freshness.set_size(reader.roster().params().nodes);
                let draws = report.freshness.poll(started.elapsed());
                let nonce = rand::random();
                answers.extend(draws.into_iter().map(|draw| async move { (draw, reader.prove(draw.to, nonce).await) }));
            }),
            () = hurry.notified() => reports.send_modify(|report| report.freshness.draw_soon()),
            Some((draw, answer)) = answers.next() => reports.send_modify(|report| match answer {
                Ok(proof) => {
                    report.freshness.proved(started.elapsed(), draw, &proof);
                    report.newest = report.newest.max(Some(proof.mark.seal.head));
                    report.failures.clear();
                }
                Err(error) => report.failures.note(draw.to, &error),
            }),
        }
    }
}
