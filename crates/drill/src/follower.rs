//! A light follower of three gauges, with the real policy and the real checks. It has no clock or connection of its own, so real
//! drills and the simulator share it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tidewatch_client::api::Updated;
use tidewatch_client::{Ask, Event, FollowOptions, Light, Reply, Verifier};
use tidewatch_proof::{NodeId, Rows, SensorId};

use crate::check::Sightings;
use crate::gate::{order_from, spread};
use crate::record::{View, millis};
use crate::scenario::Scenario;

const GAUGES: usize = 3;
/// Liars tell gates and followers the truth for this long, so that those come to rely on them, and then all lie for as long.
pub(crate) const SPELL: Duration = Duration::from_secs(7);

/// Times count from the load's start, and it stops with the load.
pub(crate) struct Follower {
    light: Light,
    verifier: Arc<dyn Verifier>,
    rng: ChaCha8Rng,
    /// Its start, and then the time of the last answer.
    not_before: Duration,
    stops_at: Duration,
    /// `None` once it has stopped.
    seen: Option<Sightings>,
    /// The last true answer of a liar, which that may send again.
    old: Updated,
}

impl Follower {
    /// The followers that are wired to a node, by their numbers.
    pub(crate) fn at(
        home: NodeId,
        scenario: &Scenario,
        verifier: &Arc<dyn Verifier>,
    ) -> impl Iterator<Item = (usize, Self)> {
        spread(scenario.load.followers, home, scenario).map(move |number| {
            let mut rng = scenario.rng("follower", number as u64);
            let draw = |_| SensorId(rng.random_range(0..scenario.load.sensors as u32));
            let sensors = BTreeSet::from_iter((0..GAUGES).map(draw));
            let options = FollowOptions { from: Some(0), ..FollowOptions::default() };
            let follower = Self {
                light: Light::new(&sensors, order_from(home, scenario, &mut rng), options),
                verifier: verifier.clone(),
                not_before: Duration::from_millis(rng.random_range(0..1_000)),
                stops_at: scenario.duration(),
                seen: Some(Sightings::of(sensors)),
                old: Updated::Nothing,
                rng,
            };
            (number, follower)
        })
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.seen.as_ref().map(|_| self.stops_at.min(self.light.deadline().max(self.not_before)))
    }

    /// The requests that are due, or all that it has seen as it stops.
    pub(crate) fn poll(&mut self, now: Duration) -> (Vec<Ask>, Option<Sightings>) {
        match self.deadline() {
            _ if now >= self.stops_at => (Vec::new(), self.seen.take()),
            Some(due) if now >= due => {
                if let Some(params) = self.verifier.params() {
                    self.light.set_size(params.nodes);
                }
                (self.light.poll(now, &mut self.rng).0, None)
            }
            _ => (Vec::new(), None),
        }
    }

    /// Takes a node's true answer, or the end of its request. A liar's is twisted here, on its way.
    pub(crate) fn hear(&mut self, now: Duration, ask: &Ask, reply: Option<Reply>, is_liars: bool) {
        self.not_before = now;
        let reply = match reply {
            Some(Reply::Update(truth)) if is_liars => match self.twist(now, truth) {
                Some(lie) => Some(Reply::Update(lie)),
                None => return,
            },
            reply => reply,
        };
        let Some(seen) = &mut self.seen else { return };
        if let Some(Event::Extract(extract)) =
            self.light.hear(now, ask, reply.ok_or_else(String::new), &*self.verifier)
        {
            extract.entries.iter().for_each(|dated| seen.add(dated));
        }
        assert!(!self.light.is_forked(), "a follower believes in a fork after {now:?}");
        seen.followed.bytes = self.light.bytes();
        let next = self.light.position().unwrap_or(0);
        let view = View { at: millis(now), next, complete_at: self.light.complete_at().map(millis) };
        if seen.followed.views.last().is_none_or(|last| View { at: view.at, ..*last } != view) {
            seen.followed.views.push(view);
        }
    }

    /// A liar says nothing, repeats an old answer, leaves out rows, or puts off their proof.
    fn twist(&mut self, now: Duration, truth: Updated) -> Option<Updated> {
        if (now.as_secs() / SPELL.as_secs()).is_multiple_of(2) {
            self.old = truth.clone();
            return Some(truth);
        }
        match (self.rng.random_range(0..4), truth) {
            (0, _) => None,
            (lie @ (1 | 2), Updated::Update(mut update)) => {
                update.rows.fill(Rows::default());
                update.states.take_if(|_| lie == 2);
                Some(Updated::Update(update))
            }
            _ => Some(self.old.clone()),
        }
    }
}
