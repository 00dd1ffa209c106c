//! Forwarding through peers. Times count in *ticks*, so that a large valley asks no more often than a small one.

use std::time::Duration;

/// A tick lasts this long for each node of the valley, since each peer then hears from a node about once in a tick.
pub(crate) const TICK_PER_NODE: Duration = Duration::from_millis(1);
pub(crate) const TICK_MIN: Duration = Duration::from_millis(100);

/// A peer is pinged once it has been sent something in this many ticks, with nothing coming back.
pub(crate) const UNANSWERED_TO_PING: u8 = 4;
/// It is missing after this many. With a fifth lost each way, a sound link fails the pings in between once in 170 times.
pub(crate) const UNANSWERED_TO_MISS: u8 = 9;
/// The mesh is *dense* for a node that has heard more peers than this, and two thirds of those that it has tried.
pub(crate) const DENSE_PEERS_MIN: usize = 32;
/// The pause between two pings that get no answer doubles, up to so many ticks.
pub(crate) const PING_TICKS_MAX: u32 = 32;

/// A route that has answered is tried again after so many ticks on average, and a peer's map is stale after twice as many.
pub(crate) const TRIAL_TICKS: u32 = 5;
/// A route has missed if it takes this much longer than twice the quickest answer from its peer.
pub(crate) const TRIAL_SLACK: Duration = Duration::from_millis(100);
/// A peer is out of reach after so many misses in a row. Ten lossy hops each way fail that often once in 1,200 times.
pub(crate) const MISSES_MAX: u32 = 16;
/// An answer to an older ping is taken for a replay.
pub(crate) const PING_LIFE: Duration = Duration::from_secs(10);
/// The most peers that a search asks in half a tick.
pub(crate) const SEARCH_WIDTH: usize = 8;
/// In a dense mesh only so many of them are neighbours, since nearly any one's map shows a way.
pub(crate) const DENSE_SEARCH_WIDTH: usize = 1;

/// The share of trials that a node is thought to lose, at least and at most. The least is also the cost of a hop.
pub(crate) const BLAME: std::ops::RangeInclusive<f64> = 0.04..=0.99;
/// The weight of one trial in that estimate.
pub(crate) const BLAME_STEP: f64 = 0.25;
/// Blame halves in this time, so that a relay which was down is tried again.
pub(crate) const BLAME_HALF_LIFE: Duration = Duration::from_secs(60);

/// A relay carries for each source up to so many times what it sends for itself, since correct nodes send about alike.
pub(crate) const CARRIED_TIMES_OWN: f64 = 3.0;
/// In any case it carries so many bytes a second, which is what a source needs while the relay is only starting.
pub(crate) const CARRIED_MIN: f64 = 250e3;
/// The time over which both are measured.
pub(crate) const CARRIED_SPAN: Duration = Duration::from_millis(500);

/// A node counts as a relay for this long after it has passed a frame on, which outlasts a valley's rest.
pub(crate) const RELAYING_FOR: Duration = Duration::from_secs(60);
/// A status waits this long for new maps.
pub(crate) const CHARTING_TIME: Duration = Duration::from_millis(300);
/// The nodes that the search for the margin may look at, which takes some milliseconds.
pub(crate) const SPARE_SEARCH_STEPS: usize = 1_000_000;
