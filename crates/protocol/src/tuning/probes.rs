//! Probes, which ask for certificates and measure the round trip.

use std::time::Duration;

use tidewatch_proof::Round;

/// The pause between probes when all is well. A certificate that gossip missed waits about that long. Hellos and roll
/// calls are repeated as often at least, so that a peer which returns is found soon.
pub(crate) const PROBE_PAUSE: Duration = Duration::from_millis(200);

/// The pause while the node waits for no round. Probes then only keep the round trip fresh, and find what an outage hid.
pub(crate) const RESTING_PROBE_PAUSE: Duration = Duration::from_secs(1);

/// The rounds that one probe asks about, which fit a datagram, and the certificates of slots in one reply, which each
/// cost the asker a pairing.
pub(crate) const PROBE_ROUNDS_MAX: Round = 32;
pub(crate) const PROBE_CERTIFICATES_MAX: usize = 12;

/// The peers on the panel, whose replies measure the round trip and the queue. Liars are seldom most of so many.
pub(crate) const PANEL_MAX: usize = 15;

/// So few peers, or f if that is fewer, can neither show a queue nor rule one out.
pub(crate) const DOUBTED_MAX: usize = 2;

/// A shorter wait than this, plus an eighth of a round trip, may be jitter.
pub(crate) const QUEUE_MIN: Duration = Duration::from_millis(50);

/// A node that has started sends each probe twice until it has measured the jitter more often than this for most of its
/// panel. One that rests waits for a first gap.
pub(crate) const JITTER_GAPS: usize = 6;

/// The longest that a node holds back a timeout vote while it finds out whether all links have turned slow.
pub(crate) const DOUBT_MAX: Duration = Duration::from_secs(1);

/// The least time from one survey of the whole panel to the next, since a survey adds to the queue that it measures.
pub(crate) const SURVEY_EVERY: Duration = Duration::from_millis(500);
