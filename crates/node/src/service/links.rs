//! What the status says of the links between nodes.

use serde::{Deserialize, Serialize};
use tidewatch_proof::{NodeId, Roster, Sites};
use tidewatch_protocol::SharedQueue;
use tidewatch_protocol::mesh::Cut;
use utoipa::ToSchema;

/// The most nodes, links or sites that one sentence names.
const NAMED_MAX: usize = 5;

/// The single nodes and links without which no quorum of voters would be joined, as far as this node knows.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WeakPoints {
    /// The nodes, by their ids.
    #[schema(value_type = Vec<u16>)]
    pub nodes: Vec<NodeId>,
    /// The links, by the ids of their two ends.
    #[schema(value_type = Vec<Vec<u16>>)]
    pub links: Vec<[NodeId; 2]>,
}

impl WeakPoints {
    pub(super) fn among(cuts: &[Cut], quorum: usize) -> Self {
        let fatal = || cuts.iter().filter(|cut| cut.voters_left < quorum);
        Self {
            nodes: fatal().filter(|cut| cut.other_end.is_none()).map(|cut| cut.node).collect(),
            links: fatal().filter_map(|cut| Some([cut.node, cut.other_end?])).collect(),
        }
    }

    pub(super) fn alarm(&self) -> Option<String> {
        let nodes = self.nodes.iter().map(|node| format!("node {node}"));
        let links = self.links.iter().map(|[a, b]| format!("the link from node {a} to node {b}"));
        let names = some(nodes.chain(links).collect(), "or")?;
        Some(format!("The loss of {names} would cut off the quorum: see docs/mesh.md."))
    }
}

/// Says where a shared queue lies: on the way to which sites, or to which nodes if the roster names none.
pub(super) fn queue_alarm(queue: &SharedQueue, roster: &Roster) -> String {
    let sites = Sites::new(roster.nodes());
    let name = |&node: &NodeId| match sites.name(sites.of(node)).filter(|_| sites.count() > 1) {
        Some(site) => site.to_owned(),
        None => format!("node {node}"),
    };
    let mut nodes = Vec::from_iter(queue.nodes.iter().filter(|it| it.index() < roster.nodes().len()));
    nodes.sort_by_key(|&&node| sites.of(node));
    let mut names = Vec::from_iter(nodes.into_iter().map(name));
    names.dedup();
    let sign = match queue.wait_ms {
        0 => String::new(),
        ms => format!(": datagrams have lately waited {ms} ms there"),
    };
    let place = some(names, "and").map(|names| format!(" on the way to {names}")).unwrap_or_default();
    format!("A backhaul or a relay is full{place}{sign}, so the log runs slower.")
}

fn some(mut names: Vec<String>, conjunction: &str) -> Option<String> {
    if names.len() > NAMED_MAX {
        let others = names.split_off(NAMED_MAX - 1).len();
        names.push(format!("{others} others"));
    }
    let last = names.pop()?;
    Some(if names.is_empty() { last } else { format!("{} {conjunction} {last}", names.join(", ")) })
}
