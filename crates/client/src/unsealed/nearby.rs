//! Where a gauge and its followers meet when they are cut off: at the first few nodes in reach, by distance from the gauge.
//!
//! Those few may all lie. So both also go round the next ones, one at a time, until they have met at more nodes than may.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tidewatch_proof::{NodeId, Roster, SensorId};
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::Reader;

/// One that is correct and in reach of both is enough.
const MEETING_NODES: usize = 4;
/// How far the search for those goes.
const CANDIDATES_MAX: usize = 32;
/// The most nodes that one client keeps asking. Those nearest its own come first.
const VISITED_MAX: usize = 32;
const VISIT_EVERY: Duration = Duration::from_millis(500);
/// The time between two visits on the round. The longest round is then shorter than a node remembers what a follower wants.
const STEP_EVERY: Duration = Duration::from_secs(4);
/// How long a node that has failed is left alone, unless it has answered within that time too.
const REST: Duration = Duration::from_secs(30);

struct Nearby {
    epoch: u32,
    home: NodeId,
    /// Each sensor's, nearest first.
    candidates: Vec<Vec<NodeId>>,
    visits: BTreeMap<NodeId, Visits>,
    /// How many nodes may lie.
    faults: usize,
    /// The steps of the round so far, and when the next is due.
    steps: usize,
    step_at: Option<Instant>,
}

#[derive(Clone, Copy, Default)]
struct Visits {
    is_under_way: bool,
    answered: Option<Instant>,
    /// If the last one has.
    failed: Option<Instant>,
}

/// Keeps calling `visit` for the reader's own node, and for those where it meets these sensors. That gives whether it answered.
pub(super) async fn keep_visiting<F>(reader: &Reader, sensors: &[SensorId], visit: impl Fn(NodeId) -> F)
where
    F: Future<Output = bool>,
{
    let (mut nearby, mut pending) =
        (Nearby::new(&reader.roster(), reader.order()[0], sensors), FuturesUnordered::new());
    let mut ticks = interval(VISIT_EVERY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            Some((node, has_answered)) = pending.next() => nearby.note(node, has_answered, Instant::now()),
            now = ticks.tick() => {
                if nearby.epoch != reader.roster().params().epoch {
                    nearby = Nearby::new(&reader.roster(), reader.order()[0], sensors);
                    pending.clear();
                }
                pending.extend(nearby.due(now).into_iter().map(|node| visit(node).map(move |it| (node, it))));
            }
        }
    }
}

impl Nearby {
    fn new(roster: &Roster, home: NodeId, sensors: &[SensorId]) -> Self {
        let (nodes, km) = (roster.nodes(), |sensor| roster.sensor(sensor).map_or(0.0, |record| record.km));
        let apart = |node: NodeId, sensor| (nodes[node.index()].km - km(sensor)).abs();
        let nearest = |sensor: SensorId| {
            let mut all = Vec::from_iter((0..nodes.len() as u16).map(NodeId));
            // Where the roster has no distances, this spreads the gauges over the nodes.
            all.rotate_left(sensor.index() % nodes.len());
            all.sort_by(|a, b| apart(*a, sensor).total_cmp(&apart(*b, sensor)));
            all[..CANDIDATES_MAX.min(nodes.len())].to_vec()
        };
        let mut sensors = sensors.to_vec();
        sensors.sort_by(|a, b| apart(home, *a).total_cmp(&apart(home, *b)));
        let candidates = sensors.into_iter().map(nearest).collect();
        let (epoch, faults) = (roster.params().epoch, roster.params().faults());
        Self { epoch, home, candidates, visits: BTreeMap::new(), faults, steps: 0, step_at: None }
    }

    fn note(&mut self, node: NodeId, has_answered: bool, now: Instant) {
        let visits = self.visits.entry(node).or_default();
        visits.is_under_way = false;
        visits.answered = has_answered.then_some(now).or(visits.answered);
        visits.failed = (!has_answered).then_some(now);
    }

    fn next_on_the_round(&self, candidates: &[NodeId]) -> Option<NodeId> {
        let in_reach =
            candidates.iter().filter(|node| self.visits.get(node).is_none_or(|it| it.failed.is_none()));
        let round = Vec::from_iter(in_reach.take(self.faults + 1).skip(MEETING_NODES));
        Some(*round[self.steps.checked_rem(round.len())?])
    }

    /// The nodes to visit now.
    fn due(&mut self, now: Instant) -> Vec<NodeId> {
        let (mut chosen, is_recent) =
            (vec![self.home], |at: Option<Instant>| at.is_some_and(|at| now < at + REST));
        for candidates in &self.candidates {
            let mut wanted = MEETING_NODES;
            for node in candidates {
                if wanted == 0 || chosen.len() == VISITED_MAX {
                    break;
                }
                let Visits { answered, failed, .. } = self.visits.get(node).copied().unwrap_or_default();
                wanted -= usize::from(failed.is_none());
                if (is_recent(answered) || !is_recent(failed)) && !chosen.contains(node) {
                    chosen.push(*node);
                }
            }
        }
        if now >= *self.step_at.get_or_insert(now + STEP_EVERY) {
            chosen.extend(
                self.candidates
                    .iter()
                    .filter_map(|it| self.next_on_the_round(it))
                    .take(VISITED_MAX / MEETING_NODES),
            );
            (self.steps, self.step_at) = (self.steps + 1, Some(now + STEP_EVERY - VISIT_EVERY / 2));
        }
        chosen
            .retain(|node| !std::mem::replace(&mut self.visits.entry(*node).or_default().is_under_way, true));
        chosen
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidewatch_proof::Valley;

    use super::*;

    fn meet_at_more_nodes_than_may_lie(nodes: usize) {
        let (roster, start) = (Valley::new([1; 32], nodes, 1).unwrap().roster, Instant::now());
        let [gauge, follower] = [14, 15].map(|home| {
            let (mut nearby, mut visited) =
                (Nearby::new(&roster, NodeId(home), &[SensorId(0)]), BTreeSet::new());
            for now in (0..1_000).map(|step| start + step * VISIT_EVERY) {
                for node in nearby.due(now) {
                    nearby.note(node, true, now);
                    visited.insert(node);
                }
            }
            visited
        });
        assert!(gauge.intersection(&follower).count() > (nodes - 1) / 3, "those may all lie");
    }

    #[test]
    fn a_gauge_and_a_follower_meet_at_more_nodes_than_may_lie() {
        [16, 94].into_iter().for_each(meet_at_more_nodes_than_may_lie);
    }

    #[test]
    #[should_panic(expected = "those may all lie")]
    fn known_issue_a_gauge_and_a_follower_meet_at_more_of_a_thousand_nodes_than_may_lie() {
        meet_at_more_nodes_than_may_lie(1_000);
    }

    #[test]
    fn a_gauge_and_a_follower_meet_at_four_nodes_whichever_are_in_reach() {
        let (roster, now) = (Valley::new([1; 32], 100, 400).unwrap().roster, Instant::now());
        let settled = |home, sensors: &[SensorId]| {
            let mut nearby = Nearby::new(&roster, NodeId(home), sensors);
            let mut round = || {
                let due = nearby.due(now);
                due.iter().for_each(|node| nearby.note(*node, node.0 % 5 == 0, now));
                BTreeSet::from_iter(due)
            };
            (0..20).for_each(|_| _ = round());
            round()
        };
        let (gauge, follower) = (settled(51, &[SensorId(200)]), settled(3, &[10, 200, 390].map(SensorId)));
        assert_eq!((gauge.len(), follower.len(), gauge.intersection(&follower).count()), (5, 13, 4));
    }
}
