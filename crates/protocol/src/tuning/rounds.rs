//! Rounds and seals.

use std::time::Duration;

use tidewatch_proof::Round;

/// Slow seals lengthen the pace no further than this. Liars can slow the seals, and longer rounds would drift apart.
pub(crate) const SLOWED_PACE_MAX: Duration = Duration::from_millis(400);

/// Each 16 rounds past those that may carry entries lengthen the period by a pace, or by this if the pace is quicker.
pub(crate) const PILED_PACE_MIN: Duration = Duration::from_millis(64);

/// Past so many such rounds, which take nine hours at the least, the period also doubles with each so many more. A pile then
/// stays under 8,400 rounds for ten years.
pub(crate) const PILED_ROUNDS_DEEP: Round = 4_096;
pub(crate) const PILED_ROUNDS_PER_DOUBLING: f64 = 256.0;

/// A call with no entry is answered this long after the last seal. Liars can call at will, so this is how often they can
/// have a round for nothing. A follower's view is stale after 5 s, and needs a new seal in about half of that.
pub(crate) const REST_MIN: Duration = Duration::from_millis(1500);

/// With no other reason for a round, a node calls one after this long. It shows who is still there, and replaces dead authors.
pub(crate) const HEARTBEAT: Duration = Duration::from_secs(20);

/// Retries that a seal gets, before the readies behind it are signed. They would cost every node a further pairing.
pub(crate) const SEAL_RETRIES: u32 = 8;

/// The oldest unsealed rounds, and the oldest undecided ones, in which readies are sent beside the newest three. So a long
/// stall costs no more traffic.
pub(crate) const READY_ROUNDS_MAX: Round = 9;

/// Rounds are kept this long behind the seal, so that a peer that just missed one need not fetch the log.
pub(crate) const KEEP_MS: u32 = 1500;
pub(crate) const KEEP_ROUNDS_MAX: Round = 16;

/// Further rounds are kept for as long as a peer behind a satellite needs to ask three times, while they are this few
/// and their entries this small.
pub(crate) const KEEP_LIGHT_FOR: Duration = Duration::from_secs(3);
pub(crate) const KEEP_LIGHT_ROUNDS_MAX: Round = 128;
pub(crate) const KEEP_LIGHT_BYTES_MAX: usize = 512 << 10;

/// A node whose log lacks a sealed round gives repair this many times what its round trip exceeds a usual one by, before
/// it fetches the log.
pub(crate) const REPAIR_ROUND_TRIPS: u32 = 4;

/// The unsealed rounds that are timed for clients. In so long a stall, the oldest say all.
pub(crate) const LAG_ROUNDS_MAX: usize = 64;

/// A slow round is remembered for as long as it took, since its readings are still on their way, up to this.
pub(crate) const LAG_MEMORY_MAX: Duration = Duration::from_secs(3);
