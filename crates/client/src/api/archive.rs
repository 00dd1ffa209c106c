//! What nodes ask of an archive. The answers that are not JSON are in the notation of `docs/formats.md`, section 10.

/// `GET` a [`SignedHolding`](tidewatch_proof::SignedHolding), as JSON. It vouches for the entries from `start` up to `end`,
/// but for up to 16 holes. Its Ed25519 signature is over `tag("tidewatch/3/holding") ‖ network ‖ nonce ‖ is_stuck u8 ‖
/// start u64 ‖ end u64 ‖ segment_entries u64`, and then each hole's `start u64 ‖ end u64`.
pub const HOLDING: &str = "/v1/archive/holding/{nonce}";
/// `GET` the list of a piece's entries, and the list of the hashes that tie it to the subtree of 2^`height` entries around it.
pub const PIECE: &str = "/v1/archive/pieces/{piece}/{height}";
/// `GET` the [`Prefix`](tidewatch_proof::Prefix) and the [`Snapshot`](tidewatch_proof::Snapshot) at the last end of a whole
/// segment up to `size`: the tree after that segment, its list of hashes, its seal and its snapshot.
pub const SNAPSHOT: &str = "/v1/archive/snapshots/{size}";
/// `GET` the index of the entry that took a sensor's number, as JSON.
pub const INDEX: &str = "/v1/archive/indices/{sensor}/{number}";
/// `GET`, as JSON, the two sizes at which whole segments end around a point, which is `by` `index`, `time` or `round`.
/// The first one's snapshot has the last mark up to that point, and the second's has one beyond it. Either may be null.
pub const AROUND: &str = "/v1/archive/around/{by}/{value}";
/// `GET` the [`Run`](tidewatch_proof::Run) of a sensor's first `limit` entries from one index up to another: the list of
/// `index u64 ‖ log time u64 ‖ entry`, and the index to go on from.
pub const RUN: &str = "/v1/archive/runs/{sensor}/{from}/{to}/{limit}/{first_mark}";
