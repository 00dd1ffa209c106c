//! What is sent to whom, and how fast.

use std::time::Duration;

// ---- The failure detector: `peers` ----

/// A peer counts as live for this long after a datagram or a vote of its own, which spans several rounds at any pace.
pub(crate) const LIVE_FOR: Duration = Duration::from_secs(3);

/// Traffic is routed around a peer that has been silent for this many certificates, and this long. A live one seldom
/// misses so many in a row.
pub(crate) const SILENT_CERTIFICATES: usize = 8;
pub(crate) const SILENT_FOR: Duration = Duration::from_millis(600);

/// With the usual parity, about one node in so many has to ask for shards in a round.
pub(crate) const UNLUCKY_ONE_IN: usize = 16;

/// Links are authenticated and correct nodes verify before they send, so only a liar sends a forgery. Finding
/// each forger costs every node a few pairings, which the liars can make it spend again once their bans end.
pub(crate) const BANNED_FOR: Duration = Duration::from_secs(3600);

/// Draws in search of an active peer. The last one is taken anyway, so that no peer is shut out.
pub(crate) const DRAWS_MAX: usize = 4;

// ---- The sending rate: `peers/congestion`, `peers/outbox` ----

/// The rate that a node assumes at its start, and the range of all rates, in bytes a second. It starts low enough for a
/// radio modem.
pub(crate) const RATE_FIRST: f64 = 62.5e3;
pub(crate) const RATE_MIN: f64 = 16e3;
pub(crate) const RATE_MAX: f64 = 125e6;

/// The range of the gain, and what each clear probe adds to it. Below one a queue drains, and at two the rate doubles
/// with each round trip.
pub(crate) const GAIN_MIN: f64 = 0.85;
pub(crate) const GAIN_MAX: f64 = 2.0;
pub(crate) const GAIN_STEP: f64 = 0.005;

/// The most that one measured wait raises the proved rate, as a factor, on a link that has lately had a queue. One
/// measurement may be far out.
pub(crate) const RAISE_MAX: f64 = 1.1;

/// A measurement looks back this far for the start of a queue. No more than this is ever owed to the link, either.
pub(crate) const QUEUE_HISTORY: Duration = Duration::from_secs(1);

/// The longest queue on the link that a shard, an offer and a reply may join. A vote never waits longer than the first.
pub(crate) const LINK_QUEUE_MAX: [Duration; 3] =
    [Duration::from_millis(30), Duration::from_millis(15), Duration::from_millis(5)];

/// A link counts as full once a shard has waited this long for it, and for some rounds more. Copies that only save time
/// are then left out, since they would lengthen that wait.
pub(crate) const FULL_SHARD_DELAY: Duration = Duration::from_millis(100);
pub(crate) const FULL_FOR: Duration = Duration::from_secs(4);

/// The part of the link for which history goes first, so that a laggard gains on a busy valley.
pub(crate) const HISTORY_SHARE: f64 = 1.0 / 3.0;

/// A datagram that has waited this long is dropped. Whoever still needs it has asked again.
pub(crate) const DATAGRAM_EXPIRY: Duration = Duration::from_secs(1);

/// The replies that may wait. Beyond that, the peer that has lately had most goes unanswered.
pub(crate) const REPLIES_MAX: usize = 256;

// ---- What a peer may ask for: `peers/shares` ----

/// However small its share, a peer that has not asked lately can have a burst. Of history that is two pieces of the log.
pub(crate) const HISTORY_BURST_BYTES: f64 = 160e3;

/// Of shards it is less in a large valley, where a peer asks many nodes for a few each. The bursts of f liars come to this.
pub(crate) const REPAIR_BURSTS_BYTES: f64 = 10e6;

/// Certificates do not wait for the link, so the bursts of f peers together must not fill it for long. They are
/// charged eightfold, which makes this about 2 kB of them.
pub(crate) const CERTIFICATES_BURST_BYTES: f64 = 16e3;

/// The copies of the log that a peer may need. With a fifth lost, and the charge for each repeated request, a fetch
/// costs nearly two, and it cannot be spread quite evenly over the peers.
pub(crate) const LOG_COPIES: f64 = 3.0;

/// The peers in a node's site may together ask it for as much history as so many peers can need.
pub(crate) const HOME_LINKS: usize = 2;

/// What a peer may need besides, each second. It may have spent the rest on a link that lost everything.
pub(crate) const TRICKLE_BYTES_PER_S: f64 = 100e3;

/// The least that a reply takes from a peer's share, since even a short one may cost a datagram.
pub(crate) const REPLY_BYTES_MIN: usize = 128;

/// The part of the link that short replies to f peers may take. They leave ahead of the vertices.
pub(crate) const REPLY_LINK_SHARE: f64 = 0.125;
