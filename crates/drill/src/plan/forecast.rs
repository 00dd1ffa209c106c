//! The surges and holds of a plan, known ahead of their time.
//!
//! Real processes take time to kill and start, so whoever strikes them runs late. Sensors that took
//! their cue from that would sign more or fewer readings than the file asks for.

use std::time::Duration;

use tidewatch_proof::NodeId;

use super::{Faults, Plan};

/// A copy of the plan that runs as far ahead as it can: up to a choice of key nodes, on which every
/// later choice depends.
#[derive(Debug, Clone)]
pub struct Forecast {
    plan: Plan,
    turns: Vec<(Duration, Faults)>,
}

/// A moment at which a surge or a hold begins or ends.
#[derive(Debug, Clone, Copy)]
pub struct Turn<'a> {
    /// When it comes. That is always known.
    pub at: Duration,
    /// The faults in force from then on, unless they depend on key nodes that are still to be chosen.
    pub faults: Option<&'a Faults>,
}

impl Forecast {
    /// The forecast of a plan that has taken no step yet.
    pub fn new(plan: Plan) -> Self {
        let mut forecast = Self { plan, turns: Vec::new() };
        forecast.run_ahead();
        forecast
    }

    /// Goes on past the next choice of key nodes, which the plan itself makes from this ranking.
    pub fn choose(&mut self, key_nodes: &[NodeId]) {
        self.step(key_nodes);
        self.run_ahead();
    }

    /// The turn that follows the first `taken`, which must be known ones.
    pub fn turn(&self, taken: usize) -> Option<Turn<'_>> {
        let known = self.turns.get(taken).map(|(at, faults)| Turn { at: *at, faults: Some(faults) });
        known.or_else(|| self.turns_to_come().flatten().next().map(|at| Turn { at, faults: None }))
    }

    fn run_ahead(&mut self) {
        while self.plan.next_at().is_some() && self.plan.next_aim().is_none() {
            self.step(&[]);
        }
    }

    fn step(&mut self, key_nodes: &[NodeId]) {
        let turn = self.turns_to_come().next().flatten();
        self.plan.advance(key_nodes);
        self.turns.extend(turn.map(|at| (at, self.plan.faults().clone())));
    }

    /// For each step to come, its time if it is a turn.
    fn turns_to_come(&self) -> impl Iterator<Item = Option<Duration>> {
        let Plan { agenda, firings, .. } = &self.plan;
        agenda.iter().map(|&(at, _, id)| firings[id].fault.effect.is_on_sensors().then_some(at))
    }
}
