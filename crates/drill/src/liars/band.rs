//! What all the liars of a valley know in advance.

use std::sync::Arc;

use tidewatch_proof::{NodeId, Params, Roster, Sites};
use tidewatch_protocol::Time;

use crate::network;
use crate::plan::Seating;
use crate::scenario::{Act, Scenario};

/// The rate of a flood on a link with no cap.
const UNCAPPED_MBIT: f64 = 50.0;

/// One of the two halves that the liars try to part the correct nodes into: 0 upstream, 1 downstream.
pub(super) type Side = usize;

/// Who lies and how. It is the same on every machine of a drill.
#[derive(Debug)]
pub struct Band {
    acts: Vec<Option<Act>>,
    /// The correct nodes, in order along the valley.
    correct: Vec<NodeId>,
    /// Those of the roster that it is under.
    sites: Option<Arc<Sites>>,
    seed: u64,
    link_mbit: f64,
    /// How much longer the longest link is than the shortest.
    delay_range: Time,
}

impl Band {
    /// The band of a scenario, from each node's act.
    pub fn new(scenario: &Scenario, acts: Vec<Option<Act>>) -> Self {
        let (cap, [near_ms, far_ms]) = (scenario.network.uplink_mbit, scenario.network.delay_ms);
        Self {
            correct: correct(&acts),
            acts,
            sites: None,
            seed: scenario.seed,
            delay_range: Time::from_secs_f64((far_ms - near_ms).abs() / 1e3),
            link_mbit: if cap > 0.0 { cap } else { UNCAPPED_MBIT },
        }
    }

    /// The same band by the ids of a roster, where this one goes by sites.
    pub fn under(&self, roster: &Roster) -> Self {
        let acts = Seating::new(roster, self.acts.len()).by_seat(&self.acts);
        Self { correct: correct(&acts), acts, sites: Some(Sites::new(roster.nodes()).into()), ..*self }
    }

    pub(super) fn sites(&self, params: &Params) -> Arc<Sites> {
        self.sites.clone().unwrap_or_else(|| Sites::numbered(vec![0; params.nodes]).into())
    }

    /// Each node's act, if it has one.
    pub fn acts(&self) -> &[Option<Act>] {
        &self.acts
    }

    pub(super) fn act(&self, node: NodeId) -> Option<Act> {
        self.acts.get(node.index()).copied().flatten()
    }

    pub(crate) fn is_liar(&self, node: NodeId) -> bool {
        self.act(node).is_some()
    }

    pub(super) fn liars(&self) -> impl Iterator<Item = NodeId> {
        (0..self.acts.len() as u16).map(NodeId).filter(|&node| self.is_liar(node))
    }

    pub(super) fn correct(&self) -> &[NodeId] {
        &self.correct
    }

    /// Whether the correct nodes are too few for a quorum, and so have to wait for the liars.
    pub(super) fn has_sway(&self, params: &Params) -> bool {
        self.correct.len() < params.quorum()
    }

    /// A correct node's side. Neighbours share one, so a side hears its own story before the other's.
    pub(super) fn side(&self, node: NodeId) -> Option<Side> {
        let place = self.correct.binary_search(&node).ok()?;
        Some(Side::from(2 * place >= self.correct.len()))
    }

    /// How long to hold a datagram so that it arrives with those for the valley's far end.
    pub(super) fn head_start(&self, from: NodeId, to: NodeId) -> Time {
        self.delay_range.mul_f64(1.0 - network::distance(from, to, self.acts.len()))
    }

    pub(super) fn link_bytes_per_s(&self) -> f64 {
        self.link_mbit * 1e6 / 8.0
    }

    /// A number from 0 up to 1 that every liar draws alike.
    pub(super) fn draw(&self, purpose: &str, about: [u64; 2]) -> f64 {
        let words = [self.seed, about[0], about[1]].map(u64::to_le_bytes);
        let hash = blake3::Hasher::new().update(words.as_flattened()).update(purpose.as_bytes()).finalize();
        let [a, b, c, d, ..] = *hash.as_bytes();
        f64::from(u32::from_le_bytes([a, b, c, d])) / (f64::from(u32::MAX) + 1.0)
    }
}

fn correct(acts: &[Option<Act>]) -> Vec<NodeId> {
    (0..).map(NodeId).zip(acts).filter(|(_, act)| act.is_none()).map(|(node, _)| node).collect()
}
