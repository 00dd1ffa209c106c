//! Fetching the log from peers.

use std::ops::RangeInclusive;
use std::time::Duration;

/// Seals kept while the log has yet to reach them, which bounds memory. The newest is always among them.
pub(crate) const SEALS_MAX: usize = 64;

/// Pieces asked for and not yet appended, which bounds memory.
pub(crate) const PIECES_MAX: usize = 128;

/// The datagrams of shards and history that may be on their way: at least, and at first. The first window holds two
/// pieces, or a second of a radio modem.
pub(crate) const WINDOW_MIN: usize = 8;
pub(crate) const WINDOW_FIRST: usize = 96;

/// What the downlink carries is measured over spans of this length, in which a pause's backlog does not count for much.
pub(crate) const RATE_SPAN: Duration = Duration::from_millis(250);

/// The latest answers, whose delays are compared. With more, a queue would show late, and with fewer, liars could feign one.
pub(crate) const ANSWERS_MAX: usize = 9;

/// The size of an entry with two measurements, once it is delta coded, for guesses.
pub(crate) const ENTRY_BYTES_USUAL: u64 = 80;

/// What a request is charged beyond its reply, since even one fragment costs reading its piece.
pub(crate) const READING_COST_BYTES: usize = 4096;

/// Pieces are read for peers no more often than this, but for a burst. A read and its proof hash two pieces on the
/// protocol's thread, however little is sent. Beyond that, each peer has one turn in f times as long.
pub(crate) const READ_EVERY: Duration = Duration::from_millis(4);
pub(crate) const READS_BURST: u32 = 64;

/// How many reads may wait for the disk for one peer. Further requests are declined.
pub(crate) const PEER_READS_MAX: usize = 8;

/// What a peer's disk is given for each read, beyond the link's time, once all answers have come too late for the least of these.
pub(crate) const READ_SLACK: RangeInclusive<Duration> = Duration::from_millis(500)..=Duration::from_secs(8);

/// A damaged piece is asked for even without its proof after the first number of requests in a row have brought nothing
/// new. After the second it waits until the other damaged pieces have had their turns, or after the third if
/// a part of it has come.
pub(crate) const MEND_PROOF_TRIES: u32 = 2;
pub(crate) const MEND_TRIES: u32 = 8;
pub(crate) const MEND_TRIES_MAX: u32 = 256;

/// How long a peer that has failed a piece goes to the back. Liars can put off a fetch for little more than the longest.
pub(crate) const SOURCE_REST: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_secs(10);

/// A target that no peer serves for this long gives way to the newest seal. No piece waits longer for a peer to ask, either.
/// A node that knows no round trip gives a silent peer this long, and a learner then leaves that peer alone for as long.
pub(crate) const TARGET_EXPIRY: Duration = Duration::from_secs(2);

/// A node whose log has been unable to go on for this long syncs the seals that it learns of. If it lacks a sealed
/// round it fetches that, however long overload has made its other waits.
pub(crate) const STUCK_AFTER: Duration = Duration::from_secs(1);

/// Once a fetch has brought nothing for this long, the node also asks for vertices. The entries may be in no log yet.
pub(crate) const STARVED_AFTER: Duration = Duration::from_secs(8);

// ---- Catch-up within a site: `sync/fetch/home` ----

/// The entries from one milestone to the next. A node trails its source at home by about so many, and each milestone costs it
/// a datagram from beyond the backhaul.
pub(crate) const MILESTONE_ENTRIES: u64 = 8192;

/// The milestones ahead of its log up to which a node asks at home. A peer that lacks them would only decline.
pub(crate) const MILESTONES_MAX: usize = 2;

/// The first of a site's nodes asks beyond it after this long without a gain, and each further wave that much later.
pub(crate) const HOME_FIRST_WAIT: Duration = Duration::from_millis(500);
pub(crate) const HOME_WAIT: Duration = Duration::from_secs(4);

/// Once the valley's log has stood still for so long, a crowd's waves for a short history are only the first wait apart.
pub(crate) const HOME_STANDSTILL: Duration = Duration::from_secs(2);

/// Even a short history waits for home if so many more of the site's nodes lack it than hold it. That holds only while a
/// node starts, which liars cannot bring about.
pub(crate) const HOME_CROWD: usize = 16;

/// The entries that count as a gain on the newest seal, unless an eighth of what is lacking is fewer.
pub(crate) const HOME_GAIN_MIN: u64 = MILESTONE_ENTRIES / 2;

// ---- History from other sites: `sync/fetch/afar` ----

/// The fragments that may be on their way from other sites: at least, and at first, which is a piece with its parity.
pub(crate) const AFAR_WINDOW_MIN: usize = 12;
pub(crate) const AFAR_WINDOW_FIRST: usize = 48;

/// What a prompt piece adds to them: usually, and for some seconds after a queue.
pub(crate) const AFAR_GROWTH: [usize; 2] = [16, 3];

/// It takes late answers from so many peers in a row to show a queue, since a disk or a lost request can explain fewer.
pub(crate) const AFAR_LATE_PEERS: usize = 2;
