//! Comparing first rosters that have no salt. Their network covers neither the authority nor the allowances.
//!
//! A file counts from its node's start, so each node compares its own with some peers' then.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::IteratorRandom;
use tidewatch_client::api::{RosterHash, RosterStatus};
use tidewatch_client::{Http, HttpError};
use tidewatch_proof::{NodeId, Roster};
use tokio::time::sleep;
use tracing::warn;

use super::Api;

const PEERS_MAX: usize = 8;
const PAUSE: Duration = Duration::from_secs(10);
const PAUSE_MAX: Duration = Duration::from_secs(600);

pub(crate) struct Comparison {
    pub(crate) own: Option<RosterHash>,
    differing: Mutex<Vec<NodeId>>,
}

impl Comparison {
    pub(crate) fn new(given: &Roster) -> Self {
        Self { own: given.file().uncovered().map(RosterHash), differing: Mutex::default() }
    }

    /// Returns the peers to ask again. Silence changes nothing that is known of one.
    fn take(
        &self,
        answers: impl Iterator<Item = (NodeId, Result<RosterStatus, HttpError>)>,
        epoch: u32,
    ) -> Vec<NodeId> {
        let mut differing = self.differing.lock().unwrap_or_else(PoisonError::into_inner);
        let (before, mut open) = (std::mem::take(&mut *differing), Vec::new());
        for (peer, answer) in answers.filter(|_| epoch == 1) {
            let differs = answer.map(|it| it.uncovered.is_some() && it.uncovered != self.own).ok();
            differing.extend(differs.unwrap_or(before.contains(&peer)).then_some(peer));
            open.extend(differs.unwrap_or(true).then_some(peer));
        }
        open
    }

    /// What an operator must know, if anything.
    pub(crate) fn alarm(&self) -> Option<String> {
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

/// Ends once each peer that was asked has answered, and none differs any more.
pub(crate) async fn compare(api: Arc<Api>) {
    if api.comparison.own.is_none() {
        return;
    }
    while !api.bridge.is_serving() {
        sleep(PAUSE / 10).await;
    }
    let (roster, mut is_told) = (api.roster(), false);
    let mut pause = PAUSE;
    let mut peers = (0..roster.nodes().len() as u16).map(NodeId).choose_multiple(&mut rand::rng(), PEERS_MAX);
    peers.retain(|&peer| Some(peer) != api.bridge.place().seat());
    peers.sort_unstable();
    while !peers.is_empty() {
        let http = Http::new(roster.clone());
        let answers = join_all(peers.iter().map(|&peer| http.roster_status(peer))).await;
        drop(http);
        peers = api.comparison.take(peers.into_iter().zip(answers), api.epoch());
        if let Some(alarm) = api.comparison.alarm().filter(|_| !std::mem::replace(&mut is_told, true)) {
            warn!("{alarm}");
        }
        sleep(pause).await;
        // A peer that has never answered may be gone for good.
        pause = if api.comparison.alarm().is_some() { PAUSE } else { (2 * pause).min(PAUSE_MAX) };
    }
}
