//! Whole vertices that wait to have their signatures checked together, which costs less.
//!
//! A round's echo needs all its lanes, so the early ones lose nothing by waiting. They go when only one
//! is still missing. That one then finds no work before it, and the echo is as early as ever.

use crate::Time;
use crate::context::Context;
use crate::dag::Dag;
use crate::vertex::Vertex;
use crate::vote::Slot;

/// With fewer lanes, waiting saves no more than its wake-ups cost.
const LANES_MIN: u8 = 4;

#[derive(Default)]
pub(crate) struct Batch {
    vertices: Vec<Vertex>,
    opened_at: Time,
}

impl Batch {
    pub(crate) fn add(&mut self, vertex: Vertex, now: Time) {
        if self.vertices.is_empty() {
            self.opened_at = now;
        }
        self.vertices.push(vertex);
    }

    /// The vertices to check now. None waits longer than a quarter of the pace.
    pub(crate) fn take(&mut self, cx: &mut Context, dag: &Dag) -> Vec<Vertex> {
        let is_missing = |&slot: &Slot| {
            dag.vertices(slot).next().is_none()
                && !dag.is_omittable(slot)
                && self.vertices.iter().all(|held| held.header().slot != slot)
        };
        let is_needed = |held: &Vertex| {
            let slot = held.header().slot;
            dag.certified(slot).is_some() || dag.slots(slot.round).filter(is_missing).count() <= 1
        };
        let may_wait = cx.charter.lanes >= LANES_MIN && !self.vertices.iter().any(is_needed);
        if self.vertices.is_empty() || may_wait && !cx.is_due(self.opened_at + cx.timers.pace() / 4) {
            return Vec::new();
        }
        self.vertices.drain(..).filter(|held| held.header().slot.round > dag.floor()).collect()
    }
}
