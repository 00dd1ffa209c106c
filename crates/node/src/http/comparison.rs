//! Comparing first rosters that have no salt. Their network covers neither the authority nor the allowances.
//!
//! A file counts from its node's start, so each node compares its own with some peers' then.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use tidewatch_client::Http;
use tidewatch_client::api::RosterHash;
use tidewatch_proof::{NodeId, Roster};
use tokio::time::sleep;
use tracing::warn;

use super::Api;

const PEERS_MAX: usize = 8;
const PAUSE: Duration = Duration::from_secs(10);

pub(super) struct Comparison {
    pub(super) own: Option<RosterHash>,
    differing: Mutex<Vec<NodeId>>,
}

impl Comparison {
    pub(super) fn new(given: &Roster) -> Self {
        Self { own: given.file().uncovered().map(RosterHash), differing: Mutex::default() }
    }

    /// What an operator must know, if anything.
    pub(super) fn alarm(&self) -> Option<String> {
        let differing = self.differing.lock().unwrap_or_else(PoisonError::into_inner);
        let named = Vec::from_iter(differing.iter().map(|node| format!("node {node}"))).join(", ");
        (!differing.is_empty()).then(|| {
            format!(
                "Its roster has another authority or other allowances than at {named}: compare all lines of `tidewatch \
                 roster check`, and restart whichever has the wrong file."
            )
        })
    }
}

/// Ends once no peer that was asked differs any more.
pub(super) async fn compare(api: Arc<Api>) {
    let Some(own) = api.comparison.own else { return };
    while !api.bridge.is_serving() {
        sleep(PAUSE / 10).await;
    }
    let (roster, mut is_told) = (api.roster(), false);
    let mut peers = (0..roster.nodes().len() as u16).map(NodeId).choose_multiple(&mut rand::rng(), PEERS_MAX);
    peers.retain(|&peer| Some(peer) != api.bridge.place().seat());
    peers.sort_unstable();
    while !peers.is_empty() {
        let http = Http::new(roster.clone());
        let mut answers = join_all(peers.iter().map(|&peer| http.roster_status(peer))).await.into_iter();
        drop(http);
        let mut next = || answers.next()?.ok()?.uncovered;
        peers.retain(|_| next().is_some_and(|theirs| theirs != own && api.epoch() == 1));
        api.comparison.differing.lock().unwrap_or_else(PoisonError::into_inner).clone_from(&peers);
        if let Some(alarm) = api.comparison.alarm().filter(|_| !std::mem::replace(&mut is_told, true)) {
            warn!("{alarm}");
        }
        sleep(PAUSE).await;
    }
}
