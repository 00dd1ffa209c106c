//! One run of the swarm, and the kinds that can be asked for.

use crate::scenario::Scenario;
use crate::sim::Options;

/// The seconds of load in the freeze.
pub(super) const FREEZE_LOAD_S: f64 = 1.0;

/// One run of the swarm.
#[derive(Debug, Clone)]
pub struct Trial {
    /// The valley and its faults.
    pub scenario: Scenario,
    /// The machines that it runs on.
    pub options: Options,
}

/// The valleys that a swarm draws.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Valleys {
    /// 129 to 160 nodes: the cheapest that aggregate their votes in two levels. Otherwise 4 to 40, mostly few, since a
    /// seed is then cheap and a quorum is soon lost.
    pub large: bool,
    /// So few readings that the valley rests between them, and faults strike it at rest.
    pub resting: bool,
    /// One long trouble in a small valley, in place of a storm. The other choices then count for nothing.
    pub lasting: bool,
    /// The authority changes the roster during the storm, often just before a fault.
    pub changing: bool,
    /// It also adds and removes nodes, so that ids and quorums shift.
    pub resizing: bool,
    /// It also replaces every node, under [`Options::hostile_past`].
    pub retiring: bool,
    /// There are f liars, and all play the same one of [`Act::CONCERTED`](crate::scenario::Act::CONCERTED).
    pub colluding: bool,
    /// Nodes reach just enough neighbours for any quorum to be connected, and stand in sites that share backhauls.
    pub sparse: bool,
    /// Nodes stand in sites of any sizes. Whole sites go dark, and liars often own whole ones.
    pub sited: bool,
    /// The quorum comes to need a few nodes behind a thin backhaul, in place of a storm. The other choices then count for nothing.
    pub thin: bool,
}

impl Trial {
    /// The second at which the storm ends and the freeze begins.
    pub(super) fn storm_s(&self) -> u32 {
        (self.scenario.seconds - FREEZE_LOAD_S) as u32
    }
}
