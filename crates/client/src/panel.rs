//! Whom to ask a question that a liar could answer with old news, and how many answers are enough.
//!
//! Liars can always answer, and answer first. So a count of answers proves nothing by itself: it has to be set
//! against the number of nodes that were asked. A reader puts the nodes in a random order, once. Answers are
//! enough when, among the first m nodes for some m, more have answered than could plausibly all be liars.
//!
//! Whether liars alone can meet that rule depends only on where they stand in the order. It does not depend on who
//! is away or slow, and since the order is never drawn again, asking often gives them no further chances.

use rand::seq::SliceRandom;
use tidewatch_proof::{NodeId, Params};

/// For each m, the chance that liars alone are enough among the first m. The tests add it up over all m.
const RISK: f64 = 1e-10;

/// The most nodes that are asked, unless the user wants more than a sixteenth of that to answer. It bounds what
/// an outage costs the nodes that are left, and it is plenty while two thirds answer.
const SIZE_MAX: usize = 256;

/// Nodes in the order in which they are asked. A *place* is an index into that order.
pub(crate) struct Panel {
    nodes: Vec<NodeId>,
    /// For each place, the answers that are enough from the nodes up to it.
    needed: Vec<usize>,
}

impl Panel {
    /// A random panel whose answers are enough when they include a correct node's, and are at least `fewest`.
    pub(crate) fn draw(params: &Params, fewest: usize) -> Self {
        let mut nodes = Vec::from_iter((0..).map(NodeId).take(params.nodes));
        nodes.shuffle(&mut rand::rng());
        nodes.truncate(SIZE_MAX.max(16 * fewest));

        // The hypergeometric distribution, one draw at a time: `chances[k]` is that of k liars so far.
        let mut chances = vec![1.0];
        let mut needed = Vec::new();
        for drawn in 0..nodes.len() {
            draw_one(&mut chances, params, drawn);
            let tails = chances.iter().rev().scan(0.0, |tail, chance| {
                *tail += chance;
                Some(*tail)
            });
            let implausible = tails.take_while(|&tail| tail <= RISK).count();
            needed.push(fewest.max(chances.len() - implausible));
        }
        Self { nodes, needed }
    }

    /// For a question whose answer proves itself, so that one is enough.
    pub(crate) fn any_of(order: &[NodeId]) -> Self {
        let nodes = Vec::from_iter(order.iter().copied().take(SIZE_MAX));
        Self { needed: vec![1; nodes.len()], nodes }
    }

    pub(crate) fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// The fewest nodes from the panel's start among which enough places count, if there are such.
    pub(crate) fn enough_within(&self, counts: impl Fn(usize) -> bool) -> Option<usize> {
        let mut counted = 0;
        (1..=self.nodes.len()).find(|&asked| {
            counted += usize::from(counts(asked - 1));
            counted >= self.needed[asked - 1]
        })
    }

    /// Of a value for each place, the highest that a correct node has reached, or else the default.
    pub(crate) fn vouched<T: Ord + Copy + Default>(&self, values: &[T], faults: usize) -> T {
        let mut sorted = values.to_vec();
        sorted.sort_unstable();
        let is_vouched = |least: &T| {
            values.iter().filter(|value| *value >= least).count() > faults
                || self.enough_within(|place| values[place] >= *least).is_some()
        };
        sorted[..sorted.partition_point(is_vouched)].last().copied().unwrap_or_default()
    }
}

/// Moves the chances of each number of liars on by one draw, after `drawn` others.
fn draw_one(chances: &mut Vec<f64>, params: &Params, drawn: usize) {
    chances.push(0.0);
    for liars in (0..chances.len() - 1).rev() {
        let liars_left = params.faults().saturating_sub(liars) as f64;
        let one_more = chances[liars] * (liars_left / (params.nodes - drawn) as f64).min(1.0);
        chances[liars + 1] += one_more;
        chances[liars] -= one_more;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn params(nodes: usize) -> Params {
        Params { network: [0; 32], epoch: 1, seated_in: 1, nodes, sensors: 1, lanes: 1, pace_ms: 100 }
    }

    /// The exact chance that some start of the panel has enough nodes that count, when `counting` of all nodes do.
    fn chance_of_enough(nodes: usize, counting: usize) -> f64 {
        let panel = Panel::draw(&params(nodes), 16.min(params(nodes).quorum()));
        let (mut short, mut enough) = (vec![1.0], 0.0);
        for (drawn, &needed) in panel.needed.iter().enumerate() {
            let mut next = vec![0.0; short.len() + 1];
            for (counted, chance) in short.iter().enumerate() {
                let hit = counting.saturating_sub(counted) as f64 / (nodes - drawn) as f64;
                next[counted] += chance * (1.0 - hit);
                next[counted + 1] += chance * hit;
            }
            enough += next.drain(needed.min(next.len())..).sum::<f64>();
            short = next;
        }
        enough
    }

    #[test]
    fn liars_can_neither_raise_what_is_vouched_for_nor_lower_it() {
        for (nodes, fewest, answering) in [(4, 3, 3), (100, 67, 67), (1000, 16, 200)] {
            let (panel, faults) = (Panel::draw(&params(nodes), fewest), params(nodes).faults());
            for lie in [0, 9] {
                let told = |place| if place % 3 == 0 && place / 3 < faults { lie } else { 5 };
                let values =
                    (0..panel.nodes.len()).map(|place| if place < answering { told(place) } else { 0 });
                assert_eq!(panel.vouched(&Vec::from_iter(values), faults), 5, "{nodes} nodes");
            }
        }
    }

    #[test]
    fn liars_alone_are_enough_less_than_once_in_100_million_and_the_rest_nearly_always() {
        for nodes in (4..=300).chain([400, 1000, 2000, 4096]) {
            let faults = params(nodes).faults();
            let (fooled, served) = (chance_of_enough(nodes, faults), chance_of_enough(nodes, nodes - faults));
            assert!(fooled < 1e-8 && (fooled == 0.0 || nodes > 48), "{nodes} nodes: {fooled}");
            assert!(1.0 - served < 1e-6, "{nodes} nodes: {}", 1.0 - served);
        }
    }

    #[test]
    fn few_are_asked_while_all_answer() {
        let asked = |nodes, fewest| Panel::draw(&params(nodes), fewest).enough_within(|_| true);
        assert_eq!(
            [asked(4, 3), asked(100, 16), asked(1000, 16), asked(1000, 667)],
            [3, 18, 21, 667].map(Some)
        );
    }
}
