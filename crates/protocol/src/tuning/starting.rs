//! Starting and rejoining.

use std::time::Duration;

/// A sound node lifts its fence after this long without a new seal, or a blackout would never end.
pub(crate) const FENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// After a reboot it also waits this long for the peers that have not answered. Machines that a blackout has stopped
/// together are seldom further apart in booting, and one of them may know of a vote that the node lacks.
pub(crate) const REBOOT_WAIT: Duration = Duration::from_secs(60);

/// A running node stops serving once its log is this far behind a seal that it knows, which is when a follower's view
/// is stale too. It serves again once it is within the shorter time, or has kept within the longer for a while.
pub(crate) const BEHIND_MAX: Duration = Duration::from_secs(5);
pub(crate) const LEVEL_WITHIN: Duration = Duration::from_secs(1);
pub(crate) const KEPT_UP_FOR: Duration = Duration::from_secs(10);

/// A node that runs this long after it was due to has been paused.
pub(crate) const PAUSED_AFTER: Duration = Duration::from_secs(1);

/// In a resting valley it waits at least this long after the answers, for the round that it calls to be sealed.
pub(crate) const FENCE_GRACE: Duration = Duration::from_millis(500);

/// Hellos sent at a time, in turn. Half as many again go to peers that are known to be up.
pub(crate) const HELLOS_MAX: usize = 160;

/// The hellos that all nodes together may send to other sites at a time, whatever queue they meet. A quarter of them cross the
/// middle of the valley, which takes 2 to 5 Mbit/s with their answers. Up to 32 nodes, that is a hello for every pair.
pub(crate) const HELLOS_OF_VALLEY_MIN: usize = 1024;
