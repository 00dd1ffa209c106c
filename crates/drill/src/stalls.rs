//! The short stalls of a node whose core is shared, or withheld by a virtual machine's host.
//!
//! They are drawn from the scenario alone, so that real and simulated nodes suffer alike.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tidewatch_proof::NodeId;

use crate::scenario::{Scenario, Stalling};

/// One node's stalls, in order.
pub(crate) struct Stalls(Vec<Series>);

struct Series {
    kind: Stalling,
    rng: ChaCha8Rng,
    /// The first that has not ended.
    next: Range<Duration>,
}

impl Stalls {
    pub(crate) fn new(scenario: &Scenario, node: NodeId) -> Self {
        let place = (f64::from(node.0) + 0.5) / scenario.nodes as f64;
        let felt = (0..).zip(&scenario.stalls).filter(|(_, it)| (it.reach[0]..it.reach[1]).contains(&place));
        let begin = |(number, &kind): (u64, _)| {
            let mut series = Series {
                kind,
                rng: scenario.rng("stalls", number << 16 | u64::from(node.0)),
                next: Range::default(),
            };
            series.draw();
            series
        };
        Self(felt.map(begin).collect())
    }

    /// The first moment from `now` on at which the node runs. Time must not go back from one call to the next.
    pub(crate) fn end(&mut self, mut now: Duration) -> Duration {
        while let Some(series) = self.0.iter_mut().find(|it| it.next.start <= now) {
            now = now.max(series.next.end);
            series.draw();
        }
        now
    }

    /// When the next one begins.
    pub(crate) fn next(&self) -> Option<Duration> {
        self.0.iter().map(|it| it.next.start).min()
    }
}

impl Series {
    /// As much time goes to each doubling of length as to any other, so long stalls are rare.
    fn draw(&mut self) {
        let (Stalling { share, ms: [least, most], .. }, rng) = (self.kind, &mut self.rng);
        let mean = if least < most { (most / least).ln() / (1.0 / least - 1.0 / most) } else { least };
        let gap = -(1.0 - rng.random::<f64>()).ln() * mean * (1.0 - share) / share;
        let length = 1.0 / rng.random_range(1.0 / most..=1.0 / least);
        let start = self.next.end + Duration::from_secs_f64(gap / 1e3);
        self.next = start..start + Duration::from_secs_f64(length / 1e3);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Overrides;

    /// The stalls of a node's first 1,000 s.
    fn lengths(node: u16) -> Vec<Duration> {
        let text =
            "name='t'\nnodes=4\nseconds=1\nload.sensors=1\nstalls=[{share=0.2, ms=[2, 200], reach=[0, 0.5]}]";
        let mut stalls = Stalls::new(&Scenario::parse(text, &Overrides::default()).unwrap(), NodeId(node));
        let next =
            || stalls.next().filter(|start| start.as_secs() < 1000).map(|start| stalls.end(start) - start);
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn stalls_take_their_share_of_the_time_half_of_it_in_long_ones_and_only_within_their_reach() {
        let (all, middle) = (lengths(1), Duration::from_millis(20));
        let [short, long] =
            [false, true].map(|is_long| all.iter().filter(|&&it| (it > middle) == is_long).sum::<Duration>());
        assert!(
            [short, long].iter().all(|time| (92..108).contains(&time.as_secs())),
            "{short:?} and {long:?}"
        );
        assert!(all.iter().all(|it| (2..=200).contains(&it.as_millis())));
        assert_ne!(all, lengths(0));
        assert!(lengths(2).is_empty());
    }
}
