//! Nonces on their way into the log.

use std::time::Duration;

use tidewatch_proof::Params;

/// The least time between two offers of a node's nonces. An author then gets 2,000 a second at most from correct nodes.
pub(crate) fn nonce_pause(params: &Params) -> Duration {
    (Duration::from_micros(500) * params.nodes as u32).clamp(Duration::from_millis(25), NONCE_REPEAT)
}

/// How long a nonce can take in a sound valley: the pause, a rest, and a round of four round trips.
pub(crate) fn nonce_time(params: &Params, round_trip: Duration) -> Duration {
    nonce_pause(params) + super::REST_MIN + (round_trip * 4).min(Duration::from_secs(10))
}

/// Nonces may cut a rest short once in this time. Anyone can send one, and each round costs the whole valley its work and
/// the log a mark. So a small valley answers at once, and a large one keeps to its rests.
pub(crate) fn prompt_round_pause(params: &Params) -> Duration {
    (Duration::from_millis(50) * params.nodes as u32).max(Duration::from_millis(500))
}

/// So much of that time can be saved up, for a script that asks one question after another.
pub(crate) const PROMPT_ROUNDS_SAVED: Duration = Duration::from_secs(30);

/// An offer that has brought no proof is repeated after this long. A resting valley so gets three tries for each round.
pub(crate) const NONCE_REPEAT: Duration = Duration::from_millis(500);

/// A nonce is given up this long after it was last handed in. A node that draws one on a peer's plea needs as long to see
/// that it is left out.
pub(crate) const NONCE_LIFE: Duration = Duration::from_secs(6);

/// The nonces that wait, and the offers of them that are remembered. The oldest go first.
pub(crate) const NONCES_MAX: usize = 256;

/// The vertices for which an author keeps the paths. A node that asks later has offered its nonces again by then.
pub(crate) const NONCE_VERTICES_MAX: usize = 32;

/// The paths that a node may have from one author at once, in case some are lost.
pub(crate) const PATHS_BURST: u32 = 4;

/// The most steps that an author may add. A correct one needs 15, and a proof must have room for the node's own.
pub(crate) const PATH_STEPS_MAX: usize = 24;

/// In a busy valley, nonces count as dropped when this many rounds with room have brought no proof, in the time that an entry gets.
pub(crate) const DROPPED_ROUNDS: u32 = 2;

/// At rest they do after one round and this many retries, which are time to ask every author for a path.
pub(crate) const PATH_RETRIES: u32 = 4;
