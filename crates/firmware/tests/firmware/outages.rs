//! What the nodes that are left hear from a gauge while nothing can be saved.

use std::time::Duration;

use crate::link::{MINUTE, spool_of};
use crate::world::{Act, World};

#[test]
fn each_live_node_gets_the_newest_readings_however_long_the_backlog() {
    for act in [Act::Censors, Act::Refuses] {
        for (interval, backlog) in [(Duration::ZERO, 0), (MINUTE, 0), (Duration::ZERO, 100)] {
            let mut world =
                World::with_interval(interval, &[act, act, Act::Dead, Act::Dead], spool_of(backlog), 1);
            world.report(40, 2_000);
            let heard = [0, 1].map(|node| world.heard[&node]);
            assert!(heard.iter().all(|&number| number >= backlog + 30), "{act:?}, {interval:?}: {heard:?}");
        }
    }
}
