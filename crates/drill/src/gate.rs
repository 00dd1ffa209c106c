//! A gate that keeps asking for one sensor's last entry, with the follower's real policy for nonces. It has no clock or
//! connection of its own, so real drills and the simulator share it.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tidewatch_client::api::SensorLast;
use tidewatch_client::{Draw, FollowOptions, Freshness, Verifier};
use tidewatch_proof::{Hash, NodeId, SensorId};

use crate::check::Checker;
use crate::scenario::Scenario;

/// Times count from the load's start, and it stops with the load.
pub(crate) struct Gate {
    number: usize,
    sensor: SensorId,
    freshness: Freshness,
    verifier: Arc<dyn Verifier>,
    rng: ChaCha8Rng,
    starts_at: Duration,
    /// `None` once it has stopped.
    stops_at: Option<Duration>,
}

/// A request for a sensor's last number, with a nonce.
#[derive(Clone, Copy)]
pub(crate) struct Question {
    pub(crate) gate: usize,
    pub(crate) sensor: SensorId,
    pub(crate) draw: Draw,
    pub(crate) nonce: Hash,
}

/// The end of one of a gate's views.
pub(crate) struct Evidence {
    /// How old it had become.
    age: Duration,
    /// What took its place: the last number that a sensor is said to have had saved at a moment.
    next: Option<(SensorId, u64, Duration)>,
}

impl Gate {
    /// The gates that are wired to a node, by their numbers.
    pub(crate) fn at(
        home: NodeId,
        scenario: &Scenario,
        verifier: &Arc<dyn Verifier>,
    ) -> impl Iterator<Item = (usize, Self)> {
        spread(scenario.load.gates, home, scenario).map(move |number| {
            let mut rng = scenario.rng("gate", number as u64);
            let order = order_from(home, scenario, &mut rng);
            let gate = Self {
                number,
                sensor: SensorId(rng.random_range(0..scenario.load.sensors as u32)),
                freshness: Freshness::new(order, FollowOptions::default().stale_after),
                verifier: verifier.clone(),
                starts_at: Duration::from_millis(rng.random_range(0..1_000)),
                stops_at: Some(scenario.duration()),
                rng,
            };
            (number, gate)
        })
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.stops_at.map(|end| end.min(self.freshness.deadline().max(self.starts_at)))
    }

    /// The questions that are due, or the age of its last view as it stops.
    pub(crate) fn poll(&mut self, now: Duration) -> (Vec<Question>, Option<Evidence>) {
        if self.deadline().is_none_or(|due| now < due) {
            return (Vec::new(), None);
        }
        if self.stops_at.take_if(|end| *end <= now).is_some() {
            return (Vec::new(), Some(Evidence { age: self.age(now), next: None }));
        }
        let (gate, sensor, nonce) = (self.number, self.sensor, self.rng.random());
        (
            self.freshness.poll(now).into_iter().map(|draw| Question { gate, sensor, draw, nonce }).collect(),
            None,
        )
    }

    /// Takes an answer, which it believes if it verifies.
    pub(crate) fn hear(
        &mut self,
        now: Duration,
        question: &Question,
        answer: &SensorLast,
    ) -> Option<Evidence> {
        let Question { sensor, draw, nonce, .. } = *question;
        self.stops_at.filter(|_| answer.is_last(sensor, &nonce, &*self.verifier))?;
        let (age, is_news) = (self.age(now), Some(draw.at) > self.freshness.proved_at());
        self.freshness.proved(now, draw, answer.fresh.as_ref()?);
        let last = answer.receipt.as_ref().map_or(0, |receipt| receipt.entry.number());
        is_news.then_some(Evidence { age, next: Some((sensor, last, draw.at)) })
    }

    fn age(&self, now: Duration) -> Duration {
        now.saturating_sub(self.freshness.proved_at().unwrap_or(self.starts_at))
    }
}

/// Of so many clients that are spread along the valley, the numbers of those at one node.
pub(crate) fn spread(count: usize, home: NodeId, scenario: &Scenario) -> impl Iterator<Item = usize> {
    (0..count).filter(move |number| (2 * number + 1) * scenario.nodes / (2 * count) == home.index())
}

/// The order in which a client asks the nodes.
pub(crate) fn order_from(home: NodeId, scenario: &Scenario, rng: &mut ChaCha8Rng) -> Vec<NodeId> {
    let mut order = Vec::from_iter((0..scenario.nodes as u16).map(NodeId));
    order.shuffle(rng);
    order.sort_by_key(|&node| node != home);
    order
}

impl Evidence {
    pub(crate) fn tell(self, checker: &mut Checker) {
        checker.view_aged(self.age);
        if let Some((sensor, last, asked)) = self.next {
            checker.told_last(asked, sensor, last);
        }
    }
}
