//! Timeouts. `timers` derives their lengths from these and from the round trip.

use std::time::Duration;

/// The round trip assumed until one has been measured, which is that of a usual wide-area link.
pub(crate) const ROUND_TRIP_FIRST: Duration = Duration::from_millis(60);

/// A measurement is dropped after this long. Otherwise a peer that died while the network was fast would keep the
/// estimate of the round trip low. A vote or a seal that takes longer has waited out an outage.
pub(crate) const SAMPLE_LIFE: Duration = Duration::from_secs(4);

/// The estimate may exceed three of the quickest round trips by this much, since on a local network those are near
/// zero.
pub(crate) const ROUND_TRIP_SLACK: Duration = Duration::from_millis(10);

/// In a slow spell the round trip is this much longer than four times what it is otherwise.
pub(crate) const SPELL_MIN: Duration = Duration::from_millis(100);

/// A node is far from the rest if its round trip is this much longer than twice theirs.
pub(crate) const FAR_MIN: Duration = Duration::from_millis(50);

/// A retry waits this much beyond its round trips, for the peer's own work.
pub(crate) const RETRY_MIN: Duration = Duration::from_millis(8);

/// An author gets this much beyond its round trips, for writing and coding its vertex.
pub(crate) const WRITING_TIME: Duration = Duration::from_millis(80);

/// It gets this long at least, which covers the usual pauses of a process.
pub(crate) const AUTHOR_TIMEOUT_MIN: Duration = Duration::from_millis(300);

/// Where shards take direct ways, an author's two round trips shrink to one and a half, but not below this. A wrong
/// dismissal costs about six round trips, so a wait that keeps the promise anyway is not cut.
pub(crate) const AUTHOR_PATIENCE: Duration = Duration::from_millis(700);

/// A seal takes about this many round trips from its round's closing. A median does not show that a third of the
/// valley is overworked, but seals do, as they need that third.
pub(crate) const SEAL_ROUND_TRIPS: u32 = 4;

/// The most that seals count for beyond that, since liars can slow them.
pub(crate) const STRAIN_MAX: Duration = Duration::from_secs(1);

/// A silent author may take this many times as long as a round's second vertex lately has. That is forgotten at this pace.
pub(crate) const SPREADS_ALLOWED: f64 = 2.5;
pub(crate) const SPREAD_HALF_LIFE: Duration = Duration::from_secs(2);

/// With fewer lanes that vertex counts for nothing, since two liars could make it late.
pub(crate) const SPREAD_LANES_MIN: u8 = 4;

/// The longest wait of its own for the processor that a node allows for. It forgets that much in four times as long.
pub(crate) const LATENESS_MAX: Duration = Duration::from_millis(500);

/// The waits for living authors double after so many rounds that have lost all of them, and at most so often.
pub(crate) const BACKOFF_ROUNDS: u32 = 6;
pub(crate) const DOUBLINGS_MAX: u32 = 4;
