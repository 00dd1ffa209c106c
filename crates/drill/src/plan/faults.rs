//! The faults in force, and what they add up to where they overlap.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_proof::NodeId;

use crate::scenario::Effect;

/// One firing of an event.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// Its number among all firings of the run.
    pub id: usize,
    /// What it does.
    pub effect: Effect,
    /// Whom it hits, in order.
    pub nodes: Vec<NodeId>,
    /// When it begins.
    pub from: Duration,
    /// When it is undone.
    pub until: Duration,
}

impl Fault {
    /// Whether `node` is one of its nodes.
    pub fn hits(&self, node: NodeId) -> bool {
        self.nodes.binary_search(&node).is_ok()
    }
}

/// The faults in force at one moment.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Faults(Vec<Fault>);

impl Faults {
    /// Brings a fault into force.
    pub fn begin(&mut self, fault: Fault) {
        self.0.push(fault);
    }

    /// Undoes the fault with this id.
    pub fn end(&mut self, id: usize) {
        self.0.retain(|fault| fault.id != id);
    }

    /// Each of them, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &Fault> {
        self.0.iter()
    }

    /// Whether the node must not run.
    pub fn is_down(&self, node: NodeId) -> bool {
        self.on(node).any(Effect::stops)
    }

    /// Whether a power cut is among the faults that keep the node down.
    pub fn is_losing_power(&self, node: NodeId) -> bool {
        self.on(node).any(|effect| *effect == Effect::PowerCut)
    }

    /// Whether the node is frozen.
    pub fn is_paused(&self, node: NodeId) -> bool {
        self.on(node).any(|effect| *effect == Effect::Pause)
    }

    /// Whether the node is down, frozen, cut off or out of room.
    pub fn is_absent(&self, node: NodeId) -> bool {
        self.on(node).any(Effect::makes_absent)
    }

    /// Whether the node's sensors cannot submit.
    pub fn is_held(&self, node: NodeId) -> bool {
        self.on(node).any(|effect| *effect == Effect::Hold)
    }

    /// Whether the node's writes fail.
    pub fn is_disk_full(&self, node: NodeId) -> bool {
        self.on(node).any(|effect| *effect == Effect::DiskFull)
    }

    /// How many times as often as usual the node's sensors report.
    pub fn surge(&self, node: NodeId) -> f64 {
        self.on(node)
            .map(|effect| if let Effect::Surge { factor } = effect { *factor } else { 1.0 })
            .product()
    }

    /// How much longer than usual the node's syncs take.
    pub fn sync_delay(&self, node: NodeId) -> Duration {
        let ms = self
            .on(node)
            .map(|effect| if let Effect::SlowDisk { sync_ms } = effect { *sync_ms } else { 0.0 });
        ms.map(|ms| Duration::from_secs_f64(ms / 1e3)).sum()
    }

    /// How far ahead the node's wall clock is.
    pub fn skew_s(&self, node: NodeId) -> f64 {
        self.on(node).map(|effect| if let Effect::Clock { skew_s } = effect { *skew_s } else { 0.0 }).sum()
    }

    fn on(&self, node: NodeId) -> impl Iterator<Item = &Effect> {
        self.iter().filter(move |fault| fault.hits(node)).map(|fault| &fault.effect)
    }
}
