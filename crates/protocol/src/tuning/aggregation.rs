//! From votes to certificates.

use std::time::Duration;

/// One node can hear from this many, or send to them, in less time than a further hop would take. So up to this
/// size votes are aggregated in one level, and this is also how many nodes a new certificate is sent to.
pub(crate) const ONE_HOP_NODES_MAX: usize = 128;

/// From this size on, half a sample is four aggregators. With a third of all nodes lying, one such in 81 has no correct one,
/// which costs a second attempt.
pub(crate) const THRIFTY_NODES_MIN: usize = 32;

/// The root aggregators in one sample. With a third of all nodes lying, one sample in 750 has no correct one.
pub(crate) const ROOT_AGGREGATORS: usize = 6;

/// With one level, a vote is repeated after this long and a quarter of a retry at most. On a long path that is before its
/// certificate could have come, so that a lost vote does not cost whole round trips.
pub(crate) const VOTE_REPEAT_PAUSE: Duration = Duration::from_millis(150);

/// The rounds whose shuffles are kept ready, which bounds memory. An evicted one is drawn again.
pub(crate) const LAYOUTS_MAX: usize = 24;

/// An aggregator that lacks more than this share of its live group shows its sum to its fellows.
pub(crate) const MISSING_SHARE_MAX: f64 = 0.3;

/// A statement that nobody has voted for in this long is forgotten, which frees its opener's share.
pub(crate) const STATEMENT_EXPIRY: Duration = Duration::from_secs(10);

/// The statements that all peers together may have opened here, which bounds memory. Each peer has an equal share.
pub(crate) const OPENED_STATEMENTS_MAX: usize = 4096;

/// The statements for which one peer may have sums held here that this node has not voted for. Each sum holds a bitmap
/// of the whole valley, and any liar may send one for any statement.
pub(crate) const UNBACKED_SUMS_MAX: usize = 64;

/// After a forged vote, aggregators verify what they pass on for this long. Each relapse costs one late certificate.
pub(crate) const WARY_FOR: Duration = Duration::from_secs(600);

/// Unverified sums are taken again this long before the end, which comes at slightly different moments.
pub(crate) const WARINESS_EASING: Duration = Duration::from_secs(5);
