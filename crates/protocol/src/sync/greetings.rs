//! Whom a starting node greets, and how many at a time.
//!
//! When all nodes start at once, every pair's hello crosses the links between their sites, which is more than those carry in
//! seconds. So while other sites' nodes are greeting too, only answers that have met no queue let the batches grow.

use std::collections::BTreeMap;

use rand::Rng;
use rand::seq::SliceRandom;
use tidewatch_proof::NodeId;

use crate::Time;
use crate::context::Context;
use crate::tuning::{HELLOS_MAX, HELLOS_OF_VALLEY_MIN, QUEUE_MIN};

pub(super) struct Greetings {
    /// All nodes in the order of their turns, and whose is next.
    order: Vec<NodeId>,
    cursor: usize,
    /// How many of other sites the last batch could have.
    width: usize,
    /// Since that batch: whether another site's node has greeted this one, and the answers from there that met no queue.
    is_crowded: bool,
    prompt: usize,
    /// When each peer of another site was last greeted, and each site's quickest answer.
    greeted_at: BTreeMap<NodeId, Time>,
    quickest: BTreeMap<usize, Time>,
}

impl Greetings {
    pub(super) fn new(cx: &mut Context) -> Self {
        let mut cursor = cx.rng.random_range(0..cx.params.nodes);
        let mut order = Vec::from_iter((0..cx.params.nodes as u16).map(NodeId));
        // Its own site comes first. The others are mixed, or narrow batches would take long to get through one that is dark.
        if cx.has_sites() {
            order.shuffle(&mut cx.rng);
            order.sort_by_key(|&peer| !cx.is_home(peer));
            cursor = 0;
        }
        let (greeted_at, quickest) = Default::default();
        Self { order, cursor, width: 0, is_crowded: false, prompt: 0, greeted_at, quickest }
    }

    pub(super) fn on_hello(&mut self, cx: &Context, from: NodeId) {
        self.is_crowded |= !cx.is_home(from);
    }

    pub(super) fn on_answer(&mut self, cx: &Context, from: NodeId) {
        let Some(trip) = self.greeted_at.remove(&from).map(|at| cx.now - at) else { return };
        let quickest = self.quickest.entry(cx.peers.sites.of(from)).or_insert(trip);
        *quickest = trip.min(*quickest);
        self.prompt += usize::from(trip < *quickest + QUEUE_MIN);
    }

    /// The next few peers that are still `open`. A bare quorum needs every last answer, so a peer that has been heard from
    /// does not wait for its turn among all that are down.
    pub(super) fn next(&mut self, cx: &Context, is_open: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let (prompt, nodes) = (std::mem::take(&mut self.prompt), self.order.len());
        let earned = if std::mem::take(&mut self.is_crowded) { prompt } else { self.width };
        self.width = ((HELLOS_OF_VALLEY_MIN / nodes).max(1) + earned * 3 / 2).min(HELLOS_MAX);
        let open =
            (self.cursor..self.cursor + nodes).map(|at| at % nodes).filter(|&at| is_open(self.order[at]));
        let mut open = open.map(|at| (at, self.order[at]));
        let (mut batch, mut abroad) = (Vec::new(), 0);
        self.cursor = 0;
        while batch.len() < HELLOS_MAX
            && abroad < self.width
            && let Some((at, peer)) = open.next()
        {
            batch.push(peer);
            abroad += usize::from(!cx.is_home(peer));
            self.cursor = at + 1;
        }
        let live = open.map(|(_, peer)| peer).filter(|&peer| cx.peers.is_live(peer, cx.now));
        batch.extend(live.take(batch.len().div_ceil(2)));
        self.greeted_at.extend(batch.iter().filter(|&&peer| !cx.is_home(peer)).map(|&peer| (peer, cx.now)));
        batch
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::Sites;

    use super::*;

    /// The hellos for the other of two sites in the twelfth batch, if that site's answers come to take so long.
    fn width(is_crowded: bool, trip_ms: u64) -> usize {
        let mut cx = Context::first_of(256, Time::ZERO);
        cx.set_sites(Sites::numbered((0..256).map(|node| u16::from(node >= 16))).into());
        let (mut greetings, mut abroad) = (Greetings::new(&mut cx), Vec::new());
        for trip_ms in [20].into_iter().chain([trip_ms; 11]) {
            abroad = greetings.next(&cx, |peer| !cx.is_home(peer));
            cx.now += Time::from_millis(trip_ms);
            abroad.iter().for_each(|&peer| greetings.on_answer(&cx, peer));
            greetings.on_hello(&cx, NodeId(if is_crowded { 255 } else { 1 }));
        }
        abroad.len()
    }

    #[test]
    fn hellos_give_way_to_a_queue_only_while_other_sites_are_starting_too() {
        assert_eq!([width(true, 200), width(true, 40), width(false, 200)], [4, HELLOS_MAX, HELLOS_MAX]);
    }

    #[test]
    fn between_sites_only_far_answers_widen_the_next_batch_of_hellos() {
        let mut cx = Context::first_of(1000, Time::ZERO);
        assert_eq!(Greetings::new(&mut cx).next(&cx, |peer| peer != cx.me).len(), HELLOS_MAX);
        cx.set_sites(Sites::numbered((0..1000).map(|node| node / 100)).into());
        let mut greetings = Greetings::new(&mut cx);
        // The hellos for other sites in a batch, of which those for home or all the others are answered at once.
        let mut batch = |is_home: bool| {
            let (home, abroad): (Vec<_>, _) =
                greetings.next(&cx, |_| true).into_iter().partition(|&peer| cx.is_home(peer));
            greetings.on_hello(&cx, NodeId(999));
            if is_home { &home } else { &abroad }.iter().for_each(|&peer| greetings.on_answer(&cx, peer));
            abroad.len()
        };
        assert_eq!([true, false, false, false, true, true].map(&mut batch), [1, 1, 2, 4, 7, 1]);
    }
}
