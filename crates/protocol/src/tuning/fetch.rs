//! Fetching the log from peers.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidewatch_proof::{Params, Round};

// ---- Fetching the log: `sync/fetch` ----

/// Seals kept while the log has yet to reach them, which bounds memory. The newest is always among them.
pub(crate) const SEALS_MAX: usize = 64;

/// Pieces asked for and not yet appended, which bounds memory.
pub(crate) const PIECES_MAX: usize = 128;

/// The pieces that are on the wire at least, and at most, with as many again for each 100 ms of round trip. More would
/// queue at peers that serve many laggards, until they were asked of others and sent in vain.
pub(crate) const WINDOW_PIECES_MIN: usize = 2;
pub(crate) const WINDOW_PIECES_MAX: usize = 12;

/// First fragments that all take this much longer than the quickest have waited in a queue.
pub(crate) const FETCH_QUEUE_MAX: Duration = Duration::from_millis(50);

/// The most first fragments whose delays are compared. With more, the window would be slow to see a queue.
pub(crate) const DELAYS_MAX: usize = 8;

/// The last few fragments of a piece are asked for twice, and so are sent twice. That costs little, while one more loss
/// would hold up all the pieces that follow.
pub(crate) const TAIL_FRAGMENTS_MAX: usize = 4;

/// A peer gets this much beyond its retries, for reading a piece from its disk.
pub(crate) const PIECE_TIMEOUT_MIN: Duration = Duration::from_millis(50);

/// It gets this long until the node has measured a round trip. On long links the first guess would fail every peer before any
/// could answer, and each would then be left alone for seconds.
pub(crate) const UNMEASURED_PIECE_TIMEOUT: Duration = Duration::from_secs(2);

/// The size of an entry with two measurements, for guesses.
pub(crate) const ENTRY_BYTES_USUAL: u64 = 100;

/// What a request is charged beyond its reply, since even one fragment costs reading its piece.
pub(crate) const READING_COST_BYTES: usize = 4096;

/// Pieces are read for peers no more often than this, but for a burst. A read and its proof hash two pieces on the
/// protocol's thread, however little is sent. Beyond that, each peer has one turn in f times as long.
pub(crate) const READ_EVERY: Duration = Duration::from_millis(4);
pub(crate) const READS_BURST: u32 = 64;

/// How many pieces' worth may be asked of one peer at a time. In a small valley, fewer would not fill a link.
pub(crate) const PEER_PIECES_MAX: f64 = 4.0;

/// How many reads may wait for the disk for one peer. Further requests are declined.
pub(crate) const PEER_READS_MAX: usize = 8;

/// A damaged piece is asked for even without its proof after the first number of requests in a row have brought nothing
/// new. After the second it waits until the other damaged pieces have had their turns, or after the third if
/// a part of it has come.
pub(crate) const MEND_PROOF_TRIES: u32 = 2;
pub(crate) const MEND_TRIES: u32 = 8;
pub(crate) const MEND_TRIES_MAX: u32 = 256;

/// A peer that declines a piece is left alone for a retry, since it may only be busy, and twice as long each further
/// time. One that fails a piece starts at the first of these doublings, as honest peers too fail when requests are lost.
pub(crate) const BACKOFF_DOUBLINGS: RangeInclusive<u32> = 3..=6;
/// While all its peers are left alone so, a node still asks each for one piece this often.
pub(crate) const LAST_RESORT_PAUSE: Duration = Duration::from_secs(2);

/// A target that no peer serves for this long gives way to the newest seal.
pub(crate) const TARGET_EXPIRY: Duration = Duration::from_secs(2);

/// A node whose log has been unable to go on for this long syncs the seals that it learns of.
pub(crate) const STUCK_AFTER: Duration = Duration::from_secs(1);

/// Once a fetch has brought nothing for this long, the node also asks for vertices. The entries may be in no log yet.
pub(crate) const STARVED_AFTER: Duration = Duration::from_secs(8);

// ---- A link that is too thin for the rounds: `sync/hush` ----

/// A fetch and the panel's replies get this much beyond their round trips, before the node hushes.
pub(crate) const HUSH_WAIT_MIN: Duration = Duration::from_millis(100);

/// It stays hushed for this long after its fetches have turned quick, and then tries the rounds again.
pub(crate) const HUSH_TAIL: Duration = Duration::from_millis(500);

/// A queue has drained after this long. A delay that is still there is the path's, and no reason to stay hushed.
pub(crate) const HUSH_TRIAL: Duration = Duration::from_secs(1);

/// It repeats its request this often, and a peer honours one for this long, which outlasts a few that are lost.
pub(crate) const HUSH_EVERY: Duration = Duration::from_millis(150);
pub(crate) const HUSH_HONOURED_FOR: Duration = Duration::from_millis(700);

/// A request that names a seal further back than this is a replay. That is 4 s of rounds, which allows for a long queue.
pub(crate) fn hush_rounds_max(params: &Params) -> Round {
    Round::from(4000 / params.pace_ms).max(16)
}

/// The quorum may need a hushed node. So that node goes back to the rounds when no seal has come for the first of these
/// times, and its peers send to it again when no certificate has for the second.
pub(crate) const HUSH_STALL_MAX: Duration = Duration::from_millis(500);
pub(crate) const HUSH_LULL_MAX: Duration = Duration::from_millis(300);
