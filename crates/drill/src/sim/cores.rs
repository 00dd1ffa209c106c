//! Nodes that share a machine's cores, as they do in a real drill of a large valley.
//!
//! A machine owes the work that its nodes did in a window, and none of them steps again until its cores have
//! paid that off. So work that one node does in vain slows its neighbours, which is how a valley collapses.

use std::num::NonZero;
use std::time::Duration;

use rand::Rng;

use super::site::Site;
use crate::scenario::Scenario;

/// How many times as long work takes on the slowest machine as on the quickest.
const SPEED_RANGE: f64 = 1.5;

/// The machines that a valley runs on.
#[derive(Debug, Clone, Copy)]
pub struct Sharing {
    /// Each has one stretch of the valley.
    pub machines: NonZero<usize>,
    /// The cores of each.
    pub cores: f64,
    /// Those of the first, if it has other work too.
    pub first_cores: Option<f64>,
}

impl Sharing {
    /// Machines that all have so many cores.
    pub fn new(machines: NonZero<usize>, cores: f64) -> Self {
        Self { machines, cores, first_cores: None }
    }
}

pub(super) struct Cores {
    machines: Vec<Machine>,
}

struct Machine {
    /// The seconds of work that it does in a second.
    speed: f64,
    /// All the work of its nodes so far, and when it will have done it.
    worked: Duration,
    free_at: Duration,
}

impl Cores {
    pub(super) fn new(scenario: &Scenario, Sharing { machines, cores, first_cores }: Sharing) -> Self {
        let mut rng = scenario.rng("machines", 0);
        let draw = |at| Machine {
            speed: first_cores.filter(|_| at == 0).unwrap_or(cores / rng.random_range(1.0..SPEED_RANGE)),
            worked: Duration::ZERO,
            free_at: Duration::ZERO,
        };
        Self { machines: (0..machines.get()).map(draw).collect() }
    }

    /// Charges each machine for the window that began at `start`.
    pub(super) fn settle(&mut self, sites: &mut [Site], start: Duration) {
        let stretches = sites.chunks_mut(sites.len().div_ceil(self.machines.len()));
        for (machine, sites) in self.machines.iter_mut().zip(stretches) {
            let worked = sites.iter().map(|site| site.host.worked()).sum();
            let work = worked - std::mem::replace(&mut machine.worked, worked);
            machine.free_at = machine.free_at.max(start) + work.div_f64(machine.speed);
            sites.iter_mut().for_each(|site| site.host.hold_until(machine.free_at));
        }
    }
}
