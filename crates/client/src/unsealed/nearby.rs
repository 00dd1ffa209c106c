//! Where a gauge and its followers meet when they are cut off: at the first few nodes in reach, by distance from the gauge.
//!
//! Those few may all lie. So both also go round the next ones, a few at a time, until they have met at more nodes than may.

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
/// The steps of a round. The longest round is then shorter than a node remembers what a follower wants.
const STEP_EVERY: Duration = Duration::from_secs(4);
const STEPS_MAX: usize = 28;
/// How long a node that has failed is left alone, unless it has answered within that time too.
const REST: Duration = Duration::from_secs(30);

struct Nearby {
    epoch: u32,
    home: NodeId,
    /// Each sensor's, nearest first.
    candidates: Vec<Vec<NodeId>>,
    /// All nodes, by distance from the first sensor.
    all: Vec<NodeId>,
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
/// The round goes beyond the nearest nodes only while it `is_wide`.
pub(super) async fn keep_visiting<F>(
    reader: &Reader,
    sensors: &[SensorId],
    is_wide: impl Fn() -> bool,
    visit: impl Fn(NodeId) -> F,
) where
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
                pending.extend(nearby.due(now, is_wide()).into_iter().map(|node| visit(node).map(move |it| (node, it))));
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
            all
        };
        let mut sensors = sensors.to_vec();
        sensors.sort_by(|a, b| apart(home, *a).total_cmp(&apart(home, *b)));
        let all = sensors.first().copied().map(nearest).unwrap_or_default();
        let candidates =
            sensors.into_iter().map(|it| nearest(it)[..CANDIDATES_MAX.min(nodes.len())].to_vec()).collect();
        let (epoch, faults) = (roster.params().epoch, roster.params().faults());
        Self { epoch, home, candidates, all, visits: BTreeMap::new(), faults, steps: 0, step_at: None }
    }

    fn note(&mut self, node: NodeId, has_answered: bool, now: Instant) {
        let visits = self.visits.entry(node).or_default();
        visits.is_under_way = false;
        visits.answered = has_answered.then_some(now).or(visits.answered);
        visits.failed = (!has_answered).then_some(now);
    }

    /// The nodes after the meeting ones, as far as more are in reach than may lie. Those that have failed may be back.
    fn round(&self, candidates: &[NodeId]) -> Vec<NodeId> {
        let (mut round, mut in_reach) = (Vec::new(), 0);
        for node in candidates {
            round.extend((MEETING_NODES..=self.faults).contains(&in_reach).then_some(node));
            in_reach += usize::from(self.visits.get(node).is_none_or(|it| it.failed.is_none()));
        }
        round
    }

    /// This step's share of each round.
    fn step(&self, is_wide: bool) -> Vec<NodeId> {
        let rounds = match &self.candidates[..] {
            [_] if is_wide => vec![self.round(&self.all)],
            // The rounds of several sensors can take in any node.
            [_, _, ..] if is_wide && self.faults >= MEETING_NODES => vec![self.all.clone()],
            each => each.iter().take(VISITED_MAX / MEETING_NODES).map(|it| self.round(it)).collect(),
        };
        let share = |round: Vec<NodeId>| {
            let steps = round.len().clamp(1, STEPS_MAX);
            round.into_iter().skip(self.steps % steps).step_by(steps)
        };
        rounds.into_iter().flat_map(share).collect()
    }

    /// The nodes to visit now.
    fn due(&mut self, now: Instant, is_wide: bool) -> Vec<NodeId> {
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
            chosen.extend(self.step(is_wide));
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

    /// The nodes that are visited in the two minutes for which a node remembers what a follower wants, and how many visits.
    fn visited(
        nearby: &mut Nearby,
        is_wide: bool,
        fails: impl Fn(NodeId) -> bool,
    ) -> (BTreeSet<NodeId>, usize) {
        let (start, mut visited) = (nearby.step_at.unwrap_or_else(Instant::now), Vec::new());
        for now in (0..240).map(|step| start + step * VISIT_EVERY) {
            for node in nearby.due(now, is_wide) {
                nearby.note(node, !fails(node), now);
                visited.push(node);
            }
        }
        (visited.iter().copied().collect(), visited.len())
    }

    #[test]
    fn a_gauge_and_a_follower_meet_at_more_nodes_than_may_lie() {
        for nodes in [16, 94, 97, 1_000] {
            let roster = Valley::new([1; 32], nodes, 20).unwrap().roster;
            let (gauge, _) = visited(&mut Nearby::new(&roster, NodeId(14), &[SensorId(0)]), true, |_| false);
            for sensors in [1, 3, 20].map(|count| Vec::from_iter((0..count).map(SensorId))) {
                let (follower, _) = visited(&mut Nearby::new(&roster, NodeId(15), &sensors), true, |_| false);
                assert!(gauge.intersection(&follower).count() > (nodes - 1) / 3, "those may all lie");
            }
        }
    }

    #[test]
    fn a_follower_that_needs_no_unsaved_readings_keeps_to_the_nearest_nodes() {
        let roster = Valley::new([1; 32], 1_000, 1).unwrap().roster;
        let (nodes, visits) = visited(&mut Nearby::new(&roster, NodeId(0), &[SensorId(0)]), false, |_| false);
        assert!(nodes.len() <= CANDIDATES_MAX + 1 && visits <= 5 * 240 + 30, "{visits}: {nodes:?}");
    }

    #[test]
    fn a_node_that_has_failed_stays_on_the_round() {
        let roster = Valley::new([1; 32], 94, 1).unwrap().roster;
        let mut nearby = Nearby::new(&roster, NodeId(0), &[SensorId(0)]);
        let away = nearby.all[10];
        visited(&mut nearby, true, |node| node == away);
        assert!(visited(&mut nearby, true, |_| false).0.contains(&away));
    }

    #[test]
    fn a_gauge_and_a_follower_meet_at_four_nodes_whichever_are_in_reach() {
        let (roster, now) = (Valley::new([1; 32], 100, 400).unwrap().roster, Instant::now());
        let settled = |home, sensors: &[SensorId]| {
            let mut nearby = Nearby::new(&roster, NodeId(home), sensors);
            let mut round = || {
                let due = nearby.due(now, true);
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
