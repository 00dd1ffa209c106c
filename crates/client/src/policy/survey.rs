//! Asking several nodes for their lag, which costs the log nothing.
//!
//! Copies would add to a stalled log's work, so a sensor adds helpers slowly. But liars can call the log stalled too, and
//! each helper may be one. So just before an entry is late, the sensor asks a panel how the log is doing. Each node that
//! says that it is moving becomes a helper. In a true stall no correct node says so, and liars draw copies only to themselves.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidewatch_proof::{NodeId, Params};

use super::hedge::is_stall;

/// The most nodes in a panel. If a third of a large valley lie, all of so many do once in 6,561.
const PANEL_MAX: usize = 8;
/// The entry's ages at which each half of it is asked. The first helper's receipt has come by then, and there is time for a seal.
const AGES: [Duration; 2] = [Duration::from_millis(1_700), Duration::from_millis(2_100)];
/// Liars would hide the end of a true stall. So its nodes are then asked again one by one, so far apart. That lasts until the
/// sensor is about to add several helpers at a time.
const SPACING: Duration = Duration::from_secs(1);

pub(super) struct Survey {
    /// One node from each of as many stretches of the valley. They are always the same, so that connections are reused.
    panel: Vec<NodeId>,
    /// The rounds of questions since the last receipt.
    rounds: usize,
}

/// Whether a node with this lag would have got an entry of this age saved long ago.
pub(super) fn is_promising(lag: Duration, age: Duration) -> bool {
    !is_stall(lag) && lag * 2 < age
}

/// The entry's age at each round.
fn ages() -> impl Iterator<Item = Duration> {
    AGES.into_iter().chain((1..=PANEL_MAX as u32).map(|round| AGES[1] + SPACING * round))
}

impl Survey {
    pub(super) fn new(params: &Params, seed: u64) -> Self {
        let (size, mut random) =
            (PANEL_MAX.min(params.faults() + 1), SmallRng::seed_from_u64(seed.swap_bytes()));
        let edge = |stretch| stretch * params.nodes / size;
        let draw = |stretch| NodeId(random.random_range(edge(stretch)..edge(stretch + 1)) as u16);
        Self { panel: (0..size).map(draw).collect(), rounds: 0 }
    }

    /// When to ask about an entry that was sent at `sent`.
    pub(super) fn due(&self, sent: Duration) -> Option<Duration> {
        Some(sent + ages().nth(self.rounds)?)
    }

    /// Counts the rounds that are due, and returns the nodes to ask.
    pub(super) fn fire(&mut self, age: Duration) -> Vec<NodeId> {
        let first = std::mem::replace(&mut self.rounds, ages().filter(|&due| due <= age).count());
        let is_asked = |place: usize, round: usize| match round.checked_sub(AGES.len()) {
            None => place % AGES.len() == round,
            Some(turn) => place == turn % self.panel.len(),
        };
        let is_due = |&place: &usize| (first..self.rounds).any(|round| is_asked(place, round));
        (0..self.panel.len()).filter(is_due).map(|place| self.panel[place]).collect()
    }

    pub(super) fn end(&mut self) {
        self.rounds = 0;
    }
}
