//! When a request is repeated, and when it goes to another node.
//!
//! The gauge stays with the node that it asked last, and listens to no other. So a censor cannot keep a gauge by
//! handing over the receipts of others' work, and the link seldom carries two receipts for one reading.

use core::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// The wait for the first answer, which covers a round trip and a seal in a valley of 1,000 nodes.
const FIRST_WAIT: Duration = Duration::from_millis(700);
/// The pause between later repeats, which covers a round trip.
const REPEAT: Duration = Duration::from_millis(200);
/// The requests that a node gets before it is left.
const TRIES: u32 = 6;
/// After so many nodes in a row have failed, the log or the link is taken to be down, and each further one doubles all waits.
const FAILURES_FREE: u32 = 4;
const WAIT_MAX: Duration = Duration::from_secs(3);

pub(crate) struct Retry {
    nodes: u16,
    node: u16,
    /// Requests to this node, and nodes left, since the last receipt.
    tries: u32,
    failures: u32,
    /// Whether the node has refused or lied.
    is_left: bool,
    deadline: Duration,
    random: SmallRng,
}

impl Retry {
    pub(crate) fn new(nodes: u16, seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(seed);
        Self { nodes, node: 0, tries: 0, failures: 0, is_left: false, deadline: Duration::ZERO, random }
    }

    pub(crate) fn node(&self) -> u16 {
        self.node
    }

    pub(crate) fn deadline(&self) -> Duration {
        self.deadline
    }

    pub(crate) fn is_listening_to(&self, node: u16) -> bool {
        node == self.node && !self.is_left
    }

    /// Counts a request, and returns whether it goes to a new node.
    pub(crate) fn send(&mut self, now: Duration) -> bool {
        let moves = self.is_left || self.tries == TRIES;
        if moves {
            let other = self.random.random_range(0..self.nodes.max(2) - 1);
            self.node = (other + u16::from(other >= self.node)) % self.nodes.max(1);
            (self.tries, self.failures, self.is_left) = (0, self.failures.saturating_add(1), false);
        }
        // A new node answers the first request at once, with its challenge.
        let is_first = self.tries == 0 && !moves;
        self.tries += 1;
        self.deadline = now + self.stretched(if is_first { FIRST_WAIT } else { REPEAT });
        moves
    }

    /// The node has sent its challenge, so it has not begun yet.
    pub(crate) fn hasten(&mut self, now: Duration) {
        (self.deadline, self.tries) = (now, 0);
    }

    pub(crate) fn leave(&mut self, now: Duration) {
        (self.deadline, self.is_left) = (self.deadline.min(now + self.stretched(REPEAT)), true);
    }

    pub(crate) fn succeed(&mut self) {
        (self.deadline, self.tries, self.failures) = (Duration::ZERO, 0, 0);
    }

    fn stretched(&self, wait: Duration) -> Duration {
        WAIT_MAX.min(wait * 2u32.saturating_pow(self.failures.saturating_sub(FAILURES_FREE)))
    }
}
