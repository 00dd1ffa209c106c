//! Ticks, and the time of day that they go by.

use std::time::Duration;

use tidewatch_proof::Round;

/// A busy valley ticks only after rounds that are multiples of this, so that nodes which hear of seals at different moments
/// still vote alike. Votes for a tick are gathered for twice as many rounds.
pub(crate) const TICK_ROUNDS: Round = 4;

/// How long a clock goes without a time server before it is compared with the peers'. Later comparisons are a second
/// further apart for each node, so that they cost a node about a datagram a second at most.
pub(crate) const COMPARE_AFTER: Duration = Duration::from_secs(60);

/// The pause between two questions of a comparison.
pub(crate) const COMPARE_PAUSE: Duration = Duration::from_millis(100);

/// How often a peer is asked. With a fifth lost each way, one in 3,500 is then still unheard.
pub(crate) const COMPARE_TRIES: usize = 8;

/// Clocks further than this from the median are wrong, and have not merely drifted.
pub(crate) const CLOCK_SPREAD_MAX: Duration = Duration::from_secs(30);
