//! Where a sensor's chain has passed through stretches of the archives that the node has checked.
//!
//! The archives prove states only at the ends of segments. Without the states between, each part of a long stretch would
//! need all of it read again.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use tidewatch_proof::{SensorId, SensorState, Stretch};

use crate::archives::lock;
use crate::heap;

const TRAILS_MAX: usize = 64;

/// An index, and the sensor's state before it.
pub(crate) type Waypoint = (u64, SensorState);

/// A stretch with no entries, and states along it from its start to its end.
pub(crate) struct Trail {
    pub(crate) stretch: Stretch,
    waypoints: Vec<Waypoint>,
}

/// The newest are at the back.
#[derive(Default)]
pub(crate) struct Trails(Mutex<VecDeque<Arc<Trail>>>);

impl Trails {
    /// Keeps states that have led to the stretch's last.
    pub(crate) fn note(&self, stretch: &Stretch, waypoints: &[Waypoint]) {
        heap::uncharged(|| {
            let mut trails = lock(&self.0);
            if trails.len() == TRAILS_MAX {
                trails.pop_front();
            }
            trails.push_back(Arc::new(Trail { stretch: stretch.clone(), waypoints: waypoints.to_vec() }));
        });
    }

    /// The nearest known states before and after an index.
    pub(crate) fn around(&self, sensor: SensorId, index: u64) -> Option<(Arc<Trail>, [Waypoint; 2])> {
        lock(&self.0).iter().filter(|it| it.stretch.end.sensor == sensor).find_map(|trail| {
            let leg = trail.waypoints.windows(2).find(|leg| (leg[0].0..leg[1].0).contains(&index))?;
            Some((trail.clone(), [leg[0], leg[1]]))
        })
    }
}
