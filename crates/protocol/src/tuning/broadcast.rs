//! Spreading vertices as shards.

use std::time::Duration;

/// Smaller groups would spend more on reaching their relays than they save.
pub(crate) const GROUP_NODES_MIN: usize = 24;

/// Each shard starts from this many relays, so that one faulty node does not lose it for everyone.
pub(crate) const FIRST_RELAYS: usize = 2;

/// In a valley of one group, the shards of a vertex that needs so few may leave twice. For a larger one, parity is cheaper.
pub(crate) const DOUBLED_SHARDS_MAX: u16 = 10;

/// The links that a pushed shard crosses: its author's, a first relay's and its group's relay's.
pub(crate) const SHARD_HOPS_MAX: u32 = 3;

/// The bare shards that may wait for their headers, from all peers together. It bounds memory, at about 2 MB.
pub(crate) const EARLY_SHARDS_MAX: usize = 2048;

/// Standard deviations of spare shards. The few nodes that still fall short ask for more.
pub(crate) const PARITY_DEVIATIONS: f64 = 2.0;

/// The yield, which is the share of pushed shards that arrive, is measured over about this many shards. One vertex
/// counts for a tenth of them at most, since its author chooses how many it has, and how many of them arrive.
pub(crate) const YIELD_SHARDS: f64 = 150.0;
pub(crate) const YIELD_SHARDS_EACH_MAX: f64 = YIELD_SHARDS / 10.0;

/// The lowest yield that parity is set for. Liars can lower the yield, and so make correct authors send more.
pub(crate) const YIELD_MIN: f64 = 0.36;

/// The highest yield that a node believes once it has had to ask for shards. It is about what a fifth lost leaves.
pub(crate) const YIELD_AFTER_REPAIR: f64 = 0.75;
/// A term's first vertices have parity for this share of the measured yield, which is as much as relays pass on.
pub(crate) const FIRST_YIELD_SHARE: f64 = 0.7;

/// While the quorum needs the unlucky, a small vertex has parity for this share of the yield, and so many of its first
/// shards all bring the header.
pub(crate) const BARE_YIELD_SHARE: f64 = 0.85;
pub(crate) const HEADERS_AMPLE: u16 = 8;

/// The fewest shards of a vertex, even on links that lose nothing. When loss sets in, a lone shard often leaves every
/// node with no sign of its author, who is then dismissed. Nor can the yield be measured on it.
pub(crate) const SHARDS_MIN: usize = 3;

/// Below this yield the links count as lossy, and small, urgent messages go twice.
pub(crate) const YIELD_CLEAN: f64 = 0.95;

/// Whoever echoed a vertex had it on disk, and must not compete with those who lack it. But disks are lost, so such a
/// peer is served too once the vertex is this old.
pub(crate) const SIGNERS_WAIT: Duration = Duration::from_secs(2);

/// The sensors whose last verified entry is remembered. Any more share places.
pub(crate) const VERIFIED_SENSORS_MAX: usize = 4096;

/// In a valley this small, votes and shards also take the direct way where the round trip is this long. That saves a hop
/// at each stage, and the bytes that it costs are few, since such rounds are.
pub(crate) const SHORTCUT_NODES_MAX: usize = 16;
pub(crate) const SHORTCUT_TRIP_MIN: Duration = Duration::from_millis(100);

/// A busy valley with room takes them from this usual round trip on. That cuts a third of the wait, for twice the datagrams.
pub(crate) const BUSY_SHORTCUT_TRIP_MIN: Duration = Duration::from_millis(45);

/// Those shards may take no longer than this to leave, nor longer than half a hop.
pub(crate) const SHORTCUT_SENDING_MAX: Duration = Duration::from_millis(100);

/// On long paths, the waits before a first request for shards are halved, but for this much in each retry.
pub(crate) const REPAIR_SLACK: Duration = Duration::from_millis(40);
