//! Peers whose datagrams are of no use. Link keys come from the roster, so those that never authenticate most likely
//! hold another. Others authenticate, and are in another version of the wire.
//!
//! Anyone can send the first kind in any node's name, and replay the second. So this is only a hint for the operator,
//! and is never given of a peer that is heard from. It also puts off the trust in a lost journal, which can only cost time.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_proof::{NodeId, Params};
use tidewatch_protocol::{Standing, Status, Time, link};

/// Junk names nodes at random, so it takes this many failures in one name, with no long pause among them.
const FAILURES_MIN: u32 = 5;
const FORGET_AFTER: Duration = Duration::from_secs(10);
/// A peer in a quiet valley may say nothing for this long.
const FORGET_VERSION_AFTER: Duration = Duration::from_secs(30);
const NAMED_MAX: usize = 5;

#[derive(Default)]
pub(crate) struct Strangers {
    /// The failures in each name, and when the last was. Another roster may have more nodes than ours.
    failures: BTreeMap<NodeId, (u32, Time)>,
    /// The other version that each peer last used, and when.
    versions: BTreeMap<NodeId, (u8, Time)>,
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

    /// Takes a datagram that a peer made in another version.
    pub(crate) fn note_version(&mut self, peer: NodeId, version: u8, now: Time) {
        self.versions.insert(peer, (version, now));
    }

    /// Whether there may be something to explain.
    pub(crate) fn are_about(&self, now: Time) -> bool {
        self.suspects(now).next().is_some() || self.other_versions(now).next().is_some()
    }

    fn other_versions(&self, now: Time) -> impl Iterator<Item = (NodeId, u8)> {
        let recent = self.versions.iter().filter(move |(_, (_, last))| now < *last + FORGET_VERSION_AFTER);
        recent.map(|(&peer, &(version, _))| (peer, version))
    }

    fn suspects(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let persists = move |&(count, last): &(u32, Time)| count >= FAILURES_MIN && now < last + FORGET_AFTER;
        self.failures.iter().filter(move |(_, failures)| persists(failures)).map(|(&node, _)| node)
    }

    /// What the operator should be told, if anything.
    pub(crate) fn explain(&self, status: &Status, standing: &Standing, now: Time) -> Option<String> {
        let params = standing.roster.params();
        let seat = |peer: NodeId| standing.directory.peers().get(peer.index())?.seat;
        let is_unheard = |node: &NodeId| !status.live.contains(node);
        let of_version = |is_meant: fn(u8) -> bool, which: &str| {
            let peers = self.other_versions(now).filter(|&(_, version)| is_meant(version));
            let who = name(peers.filter_map(|(peer, _)| seat(peer)).filter(is_unheard))?;
            Some(format!(
                "Datagrams from {who} are from {which} version of Tidewatch, which cannot work with this one (wire \
                 version {}): see \"Upgrades and changes\" in docs/operating.md.",
                link::VERSION
            ))
        };
        // Only a node of the first roster can be told by what it signs as.
        let suspects = self
            .suspects(now)
            .filter_map(|it| if standing.directory.is_founder(it) { seat(it) } else { Some(it) });
        let (known, unknown): (Vec<_>, Vec<_>) =
            suspects.filter(is_unheard).partition(|it| it.index() < params.nodes);
        let of_newcomers = (!unknown.is_empty()).then(|| {
            "Datagrams come from nodes that this roster lacks, so they hold another roster or a later one: try \
             `tidewatch roster update` on this node's file, and restart it."
                .to_owned()
        });
        let of_roster = name(known.into_iter()).map(|who| {
            format!(
                "Datagrams from {who} do not authenticate, so their sender probably holds another roster: \
                 `tidewatch roster check` must print the network {} there too.",
                hex::encode(params.network)
            )
        });
        let older = of_version(|version| version < link::VERSION, "an older");
        let newer = of_version(|version| version > link::VERSION, "a newer");
        [older, newer, of_roster, of_newcomers]
            .into_iter()
            .flatten()
            .reduce(|first, next| format!("{first} {next}"))
    }
}

fn name(nodes: impl Iterator<Item = NodeId>) -> Option<String> {
    let nodes = Vec::from_iter(nodes);
    let named = Vec::from_iter(nodes.iter().take(NAMED_MAX).map(NodeId::to_string)).join(", ");
    match nodes.len() {
        0 => None,
        1 => Some(format!("node {named}")),
        2..=NAMED_MAX => Some(format!("nodes {named}")),
        count => Some(format!("nodes {named} and {} more", count - NAMED_MAX)),
    }
}
