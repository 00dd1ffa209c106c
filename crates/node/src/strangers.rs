//! Peers whose datagrams never authenticate. Link keys come from the roster, so they most likely hold another.
//!
//! Anyone can send such datagrams in any node's name. So this is only a hint for the operator, and is never given
//! of a peer that is heard from.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_proof::{NodeId, Params};
use tidewatch_protocol::{Status, Time, link};

/// Junk names nodes at random, so it takes this many failures in one name, with no long pause among them.
const FAILURES_MIN: u32 = 5;
const FORGET_AFTER: Duration = Duration::from_secs(10);
const NAMED_MAX: usize = 5;

#[derive(Default)]
pub(crate) struct Strangers {
    /// The failures in each name, and when the last was. Another roster may have more nodes than ours.
    failures: BTreeMap<NodeId, (u32, Time)>,
}

impl Strangers {
    /// Takes a datagram that did not authenticate.
    pub(crate) fn note(&mut self, datagram: &[u8], now: Time) {
        if let Some(node) = link::claimed_sender(datagram).filter(|node| node.index() < Params::NODES_MAX) {
            let (count, last) = self.failures.entry(node).or_default();
            *count = if now < *last + FORGET_AFTER { count.saturating_add(1) } else { 1 };
            *last = now;
        }
    }

    pub(crate) fn suspects(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let persists = move |&(count, last): &(u32, Time)| count >= FAILURES_MIN && now < last + FORGET_AFTER;
        self.failures.iter().filter(move |(_, failures)| persists(failures)).map(|(&node, _)| node)
    }

    /// What the operator should be told, if anything.
    pub(crate) fn explain(&self, status: &Status, params: &Params, now: Time) -> Option<String> {
        let unheard = Vec::from_iter(self.suspects(now).filter(|node| !status.live.contains(node)));
        let named = Vec::from_iter(unheard.iter().take(NAMED_MAX).map(NodeId::to_string)).join(", ");
        let who = match unheard.len() {
            0 => return None,
            1 => format!("node {named}"),
            2..=NAMED_MAX => format!("nodes {named}"),
            count => format!("nodes {named} and {} more", count - NAMED_MAX),
        };
        Some(format!(
            "Datagrams from {who} do not authenticate, so their sender probably holds another roster: \
             `tidewatch roster check` must print the network {} there too.",
            hex::encode(params.network)
        ))
    }
}
