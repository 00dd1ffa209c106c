//! When a follower draws a nonce, whom it asks, and what the proofs show: a pure state machine.
//!
//! A proof needs no trust, so one node is enough, and liars can only keep it back. The follower stays with a node for as long
//! as that delivers. When its newest proof grows old it asks further nodes, and most of them just before the view goes stale.

use std::collections::VecDeque;
use std::time::Duration;

use tidewatch_proof::{FreshProof, Mark, NodeId, Roster, Round, epoch_of};

/// A view is stale after this many *periods*.
pub(crate) const PERIODS: u32 = 5;
/// The further nodes that get a nonce while the last is unproved. That is all that an outage adds to the nodes' work.
pub(crate) const HELPERS: usize = 2;
/// The same once the view is so old that a resting valley may have only one more round for it. If a third of a large valley lie, all
/// of so many do once in 6,561 draws.
pub(crate) const HELPERS_MAX: usize = 8;
/// The period of a follower in a hurry, as far as its link allows. It is the default one.
pub(crate) const HURRIED: Duration = Duration::from_secs(1);
/// The proofs that are remembered. They reach back past the round that a mark's time names.
const PROOFS_MAX: usize = 128;

/// Keeps one view of the log proved. Times count from any start, on a steady clock.
pub struct Freshness {
    period: Duration,
    /// The node relied on, and then the others in the order in which they help.
    nodes: VecDeque<NodeId>,
    /// When the last nonce was drawn, and when the next is.
    drawn_at: Option<Duration>,
    draw_at: Duration,
    /// The draws since the last proof, and what that took.
    unproved: u32,
    usual: Duration,
    pub(crate) proofs: Proofs,
    /// Of the nodes that have brought the newest proof, the one that was asked first.
    bringer: Option<Draw>,
}

/// A request for the proof of a nonce.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Draw {
    /// The node to ask.
    pub to: NodeId,
    /// A moment before the nonce was drawn.
    pub at: Duration,
    /// The node's place among those that get this nonce.
    rank: usize,
}

/// What a follower's nonces have proved, oldest first.
#[derive(Default)]
pub(crate) struct Proofs(VecDeque<Proof>);

pub(crate) struct Proof {
    pub(crate) drawn_at: Duration,
    /// The mark that holds its nonce, and that mark's index.
    pub(crate) mark: Mark,
    pub(crate) index: u64,
}

impl Freshness {
    /// It relies on the first of `nodes`. The others must be in an order that liars cannot foresee.
    pub fn new(nodes: Vec<NodeId>, stale_after: Duration) -> Self {
        Self {
            period: stale_after / PERIODS,
            nodes: nodes.into(),
            drawn_at: None,
            draw_at: Duration::ZERO,
            unproved: 0,
            usual: 3 * HURRIED,
            proofs: Proofs::default(),
            bringer: None,
        }
    }

    /// Takes the number of nodes in the present roster.
    pub fn set_size(&mut self, nodes: usize) {
        resize(&mut self.nodes, nodes);
    }

    /// Brings the next draw forward.
    pub(crate) fn draw_soon(&mut self) {
        self.draw_at =
            self.draw_at.min(in_a_hurry(self.drawn_at.unwrap_or_default(), self.usual, self.unproved));
    }

    /// When to poll next.
    pub fn deadline(&self) -> Duration {
        self.draw_at
    }

    /// The requests that are due. Draw one new nonce for them all, after this call.
    pub fn poll(&mut self, now: Duration) -> Vec<Draw> {
        if now < self.draw_at {
            return Vec::new();
        }
        // To go by who was quickest would favour liars.
        if let Some(Draw { to, .. }) = self.bringer.take() {
            self.nodes.retain(|&node| node != to);
            self.nodes.push_front(to);
        }
        let proved_at = self.proved_at();
        let age = proved_at.map(|at| now.saturating_sub(at));
        let is_fresh_past = |least| age.is_some_and(|age| (least..PERIODS * self.period).contains(&age));
        let helpers = match proved_at == self.drawn_at {
            _ if is_fresh_past(self.period * 17 / 8) => HELPERS_MAX,
            true => 0,
            false => HELPERS,
        };
        let pause = if is_fresh_past(3 * self.period) { self.period / 2 } else { self.period };
        self.drawn_at = Some(now);
        self.unproved = self.unproved.saturating_add(1);
        let last_chance = proved_at.map(|at| at + 3 * self.period).filter(|&at| at > now);
        self.draw_at = last_chance.unwrap_or(Duration::MAX).min(now + pause);

        let nodes = self.nodes.make_contiguous();
        let asked = nodes.iter().take(1 + helpers).enumerate();
        let draws = Vec::from_iter(asked.map(|(rank, &to)| Draw { to, at: now, rank }));
        nodes[1..].rotate_left(draws.len() - 1);
        draws
    }

    /// Takes a proof that has been verified for this draw's nonce.
    pub fn proved(&mut self, now: Duration, draw: Draw, proof: &FreshProof) {
        if proof.mark.entry.mark().is_some_and(|mark| self.proofs.add(draw.at, proof.mark.index, mark)) {
            self.bringer = Some(draw);
            (self.unproved, self.usual) =
                (u32::from(Some(draw.at) < self.drawn_at), now.saturating_sub(draw.at));
            let earliest = self.drawn_at.unwrap_or_default() + self.period / 2;
            self.draw_at = in_step(now, draw.at, self.period).max(earliest);
        } else if self.bringer.is_some_and(|first| first.at == draw.at && draw.rank < first.rank) {
            self.bringer = Some(draw);
        }
    }

    /// When the newest nonce that has been proved was drawn.
    pub fn proved_at(&self) -> Option<Duration> {
        self.proofs.proved_at()
    }
}

impl Proofs {
    /// Takes the mark that holds a nonce. Returns whether that nonce is the newest so far.
    pub(crate) fn add(&mut self, drawn_at: Duration, index: u64, mark: Mark) -> bool {
        let is_newest = Some(drawn_at) > self.proved_at();
        if is_newest {
            self.0.drain(..(self.0.len() + 1).saturating_sub(PROOFS_MAX));
            self.0.push_back(Proof { drawn_at, mark, index });
        }
        is_newest
    }

    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = &Proof> {
        self.0.iter()
    }

    pub(crate) fn proved_at(&self) -> Option<Duration> {
        self.0.back().map(|proof| proof.drawn_at)
    }

    /// The latest moment at which all saved entries are proved to have had an index below `next`.
    pub(crate) fn complete_at(&self, next: u64) -> Option<Duration> {
        self.0.iter().rfind(|proof| proof.index < next).map(|proof| proof.drawn_at)
    }

    /// The latest moment at which all saved entries are proved to have been logged under this roster, or under its forerunners.
    pub(crate) fn roster_known_at(&self, roster: &Roster) -> Option<Duration> {
        let epoch = self.0.iter().rfind(|proof| roster.is_named_by(&proof.mark))?.mark.next_epoch();
        // That takes in the epoch's closing mark, which names the next roster.
        self.0
            .iter()
            .rfind(|proof| {
                roster.is_named_by(&proof.mark)
                    || proof.mark.is_closing && epoch_of(proof.mark.round) == epoch
            })
            .map(|proof| proof.drawn_at)
    }

    /// The latest moment at which this round is proved not to have been sealed.
    pub(crate) fn drawn_before(&self, round: Round) -> Option<Duration> {
        self.0.iter().rfind(|proof| proof.mark.round <= round).map(|proof| proof.drawn_at)
    }
}

/// When to draw next, after a proof has come `now`.
///
/// A resting valley begins its next round a fixed time after this one. So all its followers draw together, just before that, and
/// their views are as young as they can be.
pub(crate) fn in_step(now: Duration, drawn_at: Duration, period: Duration) -> Duration {
    (now + period * 9 / 8).min(drawn_at + 3 * period)
}

/// When a follower in a hurry draws next, if so many draws are `unproved`, and the last proof took `usual`.
///
/// Further requests would choke a slow link. So it asks again only when a proof is well past its usual time, and ever more seldom.
pub(crate) fn in_a_hurry(drawn_at: Duration, usual: Duration, unproved: u32) -> Duration {
    match unproved.checked_sub(1) {
        None => in_step(drawn_at + usual, drawn_at, HURRIED),
        Some(earlier) => drawn_at + HURRIED.max(usual * 3 / 2) * (1 << earlier.min(16)),
    }
}

/// Fits an order of the nodes to a roster of this size.
pub(crate) fn resize(order: &mut VecDeque<NodeId>, nodes: usize) {
    order.retain(|node| node.index() < nodes);
    let first = order.iter().max().map_or(0, |last| last.0 + 1);
    order.extend((first..nodes as u16).map(NodeId));
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};
    use tidewatch_proof::{Head, Receipt, Valley};

    use super::*;

    const STALE_AFTER_MS: u64 = 5_000;

    /// A minute in a valley of 1,000. `answered` says when a node that is asked at some millisecond brings its proof.
    /// Returns the view's age at each millisecond that is a multiple of ten, and when each request was sent.
    fn play(seed: u64, mut answered: impl FnMut(u16, u64) -> Option<u64>) -> (Vec<u64>, Vec<u64>) {
        let seal = Valley::new([1; 32], 4, 1).unwrap().seal(Head { round: 1, size: 1, root: [0; 32] });
        let mark =
            Receipt { entry: Mark { round: 1, ..Mark::default() }.to_entry(), index: 0, path: vec![], seal };
        let proof = FreshProof { steps: Vec::new(), mark };
        let mut nodes = Vec::from_iter((0..1_000).map(NodeId));
        nodes[1..].shuffle(&mut SmallRng::seed_from_u64(seed));
        let mut freshness = Freshness::new(nodes, Duration::from_millis(STALE_AFTER_MS));
        let (mut open, mut ages, mut sent) = (Vec::new(), Vec::new(), Vec::new());
        for ms in (0..60_000).step_by(10) {
            let now = Duration::from_millis(ms);
            open.extract_if(.., |(at, _)| *at <= ms)
                .for_each(|(_, draw)| freshness.proved(now, draw, &proof));
            for draw in freshness.poll(now) {
                sent.push(ms);
                open.extend(answered(draw.to.0, ms).map(|at| (at, draw)));
            }
            ages.push((now - freshness.proved_at().unwrap_or_default()).as_millis() as u64);
        }
        (ages, sent)
    }

    /// Rounds begin every 2 s, and take half a second.
    fn at_rest(ms: u64) -> Option<u64> {
        Some((ms + 50).next_multiple_of(2_000) + 500)
    }

    #[test]
    fn a_sound_valley_at_rest_gets_one_request_a_round() {
        let (ages, sent) = play(1, |_, ms| at_rest(ms));
        assert!(ages[1_000..].iter().all(|&age| age <= 3_000));
        assert_eq!(sent.iter().filter(|&&ms| ms >= 10_000).count(), 25);
    }

    /// They are quicker than correct nodes, or as slow as they dare to be, until they all fall silent at once.
    #[test]
    fn a_third_that_lie_make_no_view_stale_whenever_they_turn() {
        for seed in 0..100 {
            let mut random = SmallRng::seed_from_u64(seed);
            let (turn, delay) = (random.random_range(10_000..20_000), random.random_range(0..2_000));
            let (ages, _) = play(seed, |node, ms| match node % 3 {
                0 => at_rest(ms).map(|at| at - 100 + delay).filter(|&at| at < turn),
                _ => at_rest(ms),
            });
            assert!(
                ages[500..].iter().all(|&age| age < STALE_AFTER_MS),
                "seed {seed}: {:?}",
                ages.iter().max()
            );
        }
    }

    #[test]
    fn a_follower_in_a_hurry_soon_passes_over_a_node_that_hangs() {
        let mut freshness = Freshness::new((0..4).map(NodeId).collect(), Duration::from_secs(60));
        freshness.poll(Duration::ZERO);
        freshness.draw_soon();
        assert!(freshness.deadline() < Duration::from_secs(5), "it waits for as long as on a slow link");
    }

    #[test]
    fn an_outage_gets_three_requests_a_second_and_its_end_is_seen_within_two() {
        let (ages, sent) = play(1, |_, ms| (!(10_000..40_000).contains(&ms)).then_some(ms + 500));
        assert_eq!(sent.iter().filter(|ms| (20_000..40_000).contains(*ms)).count(), 60);
        assert!(ages[3_999] > 29_000 && ages[4_200] < 2_000);
    }
}
