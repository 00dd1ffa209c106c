//! Whether to believe that a wide gap holds the oldest number, where the sensor's chain cannot tell.
//!
//! A gap that goes on past a number may lie after that number's reading in the log, and no receipt can show that it does
//! not. A correct node shows the reading if it is there. So the gauge goes round its list, and believes the gap only if
//! more nodes show it in one lap than can lie. So it does with their word that the receipt is in archives that do not give it.

use core::time::Duration;

/// After so long one node's word will do. The others may be gone for good, and a full spool would lose readings.
const DOUBT_MAX: Duration = Duration::from_secs(600);

pub(crate) struct Doubt {
    since: Duration,
    /// How many more nodes are to be tried in this lap, if one has begun.
    nodes_left: Option<u16>,
    /// How many have shown the gap in it.
    shown: usize,
}

impl Doubt {
    pub(crate) fn new(now: Duration) -> Self {
        Self { since: now, nodes_left: None, shown: 0 }
    }

    /// The gauge goes to its next node. If all have failed it, the link may be down, and none has had its say.
    pub(crate) fn move_on(&mut self, is_cut_off: bool) {
        self.nodes_left = self.nodes_left.filter(|_| !is_cut_off).map(|nodes| nodes.saturating_sub(1));
    }

    /// The present node has shown the gap. Returns whether that settles it. If not, the node must be left.
    ///
    /// A list that is too short for one more node than the valley's `liars` is taken to have a correct majority.
    pub(crate) fn show(&mut self, now: Duration, addresses: u16, liars: usize) -> bool {
        let is_enough = self.shown > liars.min(usize::from(addresses / 2)) || now >= self.since + DOUBT_MAX;
        match self.nodes_left {
            Some(0) if is_enough => return true,
            Some(0) | None => (self.nodes_left, self.shown) = (Some(addresses), 1),
            Some(_) => self.shown += 1,
        }
        false
    }
}
