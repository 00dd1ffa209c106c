//! Reading what the correct nodes serve, through the same API as anyone.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use axum::http::HeaderMap;
use futures_util::StreamExt;
use tidewatch_client::api::{PAGE_ENTRIES_MAX, Page};
use tidewatch_client::{Http, HttpError};
use tidewatch_proof::{NodeId, Roster, epoch_of};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::node::{START_COUNT_HEADER, spy};
use super::places::{Places, THERE};
use super::recorder::Recorder;
use crate::check::Promise;
use crate::plan::PublicState;

/// How often a node that keeps up is asked for its seal.
const POLL_LEVEL: Duration = Duration::from_secs(1);
/// How often one that is away or behind is.
const POLL_BEHIND: Duration = Duration::from_millis(200);
/// How soon a watched node's stream is opened again.
const RECONNECT: Duration = Duration::from_millis(50);
/// How long a node may take to mend a damaged stretch of its log.
const MEND_PATIENCE: Duration = Duration::from_secs(60);
/// How long a node may take to say who the authors are.
const STATUS_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(super) struct Readers {
    places: Places,
    recorder: Recorder,
    /// The largest log that any node here has shown.
    size: Arc<AtomicU64>,
}

impl Readers {
    pub(super) fn new(places: Places, recorder: Recorder) -> Self {
        Self { places, recorder, size: Arc::default() }
    }

    /// Asks a node for its seal, again and again.
    pub(super) async fn poll(self, node: NodeId) {
        let mut known = 0;
        loop {
            let answer = self.page(node, 0, 0).await;
            let size = match answer {
                Ok((headers, page)) => Some(self.take(node, &headers, page).await),
                Err(_) => None,
            };
            // It need only have come as far as the rest had when it was last asked.
            let is_level = size.is_some_and(|size| size >= known);
            known = self.size.load(Ordering::Relaxed);
            sleep(if is_level { POLL_LEVEL } else { POLL_BEHIND }).await;
        }
    }

    /// Takes each entry from a watched node as soon as it serves it.
    pub(super) async fn follow(self, node: NodeId) {
        let mut next = 0;
        loop {
            let (mut rosters, http) = (self.places.seals.rosters(), self.places.reach(node));
            let url = |http: &Option<Http>| http.as_ref().and_then(|http| http.url(THERE));
            let replaced = async {
                while url(&self.places.reach(node)) == url(&http) && rosters.changed().await.is_ok() {}
            };
            let read = async {
                if let Some(http) = &http
                    && let Ok((headers, mut pages)) = http.follow_with_headers(THERE, Some(next)).await
                {
                    while let Some(Ok(page)) = pages.next().await {
                        next = page.from + page.entries.len() as u64;
                        self.take(node, &headers, page).await;
                    }
                }
            };
            tokio::select! { () = read => {}, () = replaced => {} }
            sleep(RECONNECT).await;
        }
    }

    /// Reads a node's log from index `next` up to the seal that it shows, and returns how far it got.
    pub(super) async fn read_from(self, node: NodeId, mut next: u64) -> u64 {
        let (mut size, mut progressed) = (None, Instant::now());
        while size.is_none_or(|size| next < size) {
            // Asked past its log's end, a node proves that end with a new mark, and the logs would never rest at one size.
            let (from, limit) = if size.is_some() { (next, PAGE_ENTRIES_MAX) } else { (0, 0) };
            let why = match self.page(node, from, limit).await {
                Ok((_, page)) if page.entries.is_empty() && limit > 0 => "an empty page".into(),
                Ok((headers, page)) => {
                    (next, progressed) = (next + page.entries.len() as u64, Instant::now());
                    size = Some(self.take(node, &headers, page).await);
                    self.recorder.caught_up().await;
                    continue;
                }
                Err(error) => error.to_string(),
            };
            if progressed.elapsed() > MEND_PATIENCE {
                let what = format!("node {node} cannot serve its log from index {next}: {why}");
                self.recorder.tell(|checker, _| checker.violation(Promise::Durable, what));
                break;
            }
            sleep(POLL_BEHIND).await;
        }
        next
    }

    pub(super) fn roster(&self) -> Arc<Roster> {
        self.places.seals.roster()
    }

    pub(super) async fn public_state(&self, node: NodeId) -> Option<PublicState> {
        let address = self.roster().node(self.places.seating().seat(node)?)?.udp;
        spawn_blocking(move || spy::ask(address, STATUS_PATIENCE)).await.ok()?
    }

    async fn page(&self, node: NodeId, from: u64, limit: u32) -> Result<(HeaderMap, Page), HttpError> {
        let http =
            self.places.reach(node).ok_or_else(|| HttpError::Connection("its site is vacant".into()))?;
        http.page_with_headers(THERE, from, limit).await
    }

    /// Hands a page to the checker, and returns the size of its seal.
    async fn take(&self, node: NodeId, headers: &HeaderMap, page: Page) -> u64 {
        // The node may have stopped before it could show the roster that its page is under. Another will.
        let (epoch, mut rosters) = (epoch_of(page.seal.head.round), self.places.seals.rosters());
        _ = timeout(MEND_PATIENCE, rosters.wait_for(|roster| roster.params().epoch >= epoch)).await;
        let (size, shown) = (page.seal.head.size, page.clone());
        self.size.fetch_max(size, Ordering::Relaxed);
        let process = headers.get(START_COUNT_HEADER).and_then(|count| count.to_str().ok()?.parse().ok());
        self.recorder.tell(move |checker, now| {
            match process {
                Some(process) => checker.answered(node, process, now, &shown.seal),
                None => checker.failure(format!("an answer of node {node} names no process")),
            }
            checker.served(node, shown.from, &shown.entries);
        });
        // The checker has one thread for all nodes, so the hashing is done here.
        if !page.entries.is_empty() && page.verify(&self.places.seals.of_any_age()).is_none() {
            let what = format!("node {node} serves entries from index {} without proof", page.from);
            self.recorder.tell(|checker, _| checker.violation(Promise::Certified, what));
        }
        size
    }
}
