//! Electing and dismissing authors.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidewatch_proof::Round;

/// About this many nodes hold a ticket that counts. With a third of them faulty, one term in 40,000 has no author.
pub(crate) const CANDIDATES: f64 = 16.0;

/// A term lasts at least this long at the valley's pace, unless its author fails. Terms must end, or liars that had
/// won every lane would keep them. They are long, because one election in three hands a lane to a liar.
pub(crate) const TERM_MS: u64 = 600_000;

/// For this many rounds after an author showed a false vertex, only its certified ones count as likely.
pub(crate) const DISTRUST_ROUNDS: Round = 64;

/// It takes this many timely vertices to make up for a slow one. The log waits for each vertex, so even one slow round in
/// a few would delay most entries. A third slow one that is not made up for costs the author its lane.
pub(crate) const SLOW_WEIGHT: u32 = 6;

/// An entry counts as censored when it is left out for so long, and by as many rounds with room for it as are in flight. The time
/// follows the network between these bounds: a second on good links, so that censors are gone within three.
pub(crate) const WRONGED_AFTER: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(2);

/// A crowded round counts this many times less, since its authors may be honest.
pub(crate) const CROWDED_DISCOUNT: u32 = 13;

/// No plea ends a term that is younger. Liars can plead without cause, so this is how often they can have a lane's correct
/// author dismissed.
pub(crate) const TERM_MIN: Duration = Duration::from_secs(30);

/// The peers that a plea is passed to, and the least time between two pleas that a node takes up. Each plea costs every
/// node a signature check.
pub(crate) const PLEA_PEERS: usize = 6;
pub(crate) const PLEA_PAUSE: Duration = Duration::from_millis(250);

/// At the limit on rounds, an accuser appeals to this many peers in turn, a probe's pause apart. A small valley hears it
/// at once, and in a large one it costs little.
pub(crate) const APPEAL_PEERS: usize = 64;

/// The time between two granted appeals of one peer is this, doubled for each that has been granted. The first few then
/// cost a correct peer nothing, since a dismissal and an election take longer.
pub(crate) const APPEAL_SPACING: Duration = Duration::from_millis(100);

/// It grows no longer than this, which is about what a term takes in a long storm. A correct peer that such a storm has made
/// appeal again and again may be the only accuser once it is over, and the valley then waits for that appeal.
pub(crate) const APPEAL_SPACING_MAX: Duration = Duration::from_secs(10);
