//! Probes, which ask for certificates and measure the round trip.

use std::time::Duration;

use tidewatch_proof::Round;

/// The pause between probes when all is well. A certificate that gossip missed waits about that long. Hellos, roll
/// calls, appeals and questions about clocks are repeated as often at least, so that a peer which returns is found soon.
pub(crate) const PROBE_PAUSE: Duration = Duration::from_millis(200);

/// The pause while the node waits for no round. Probes then only keep the round trip fresh, and find what an outage hid.
pub(crate) const RESTING_PROBE_PAUSE: Duration = Duration::from_secs(1);

/// The rounds that one probe asks about, which fit a datagram, and the certificates of slots in one reply, which each
/// cost the asker a pairing.
pub(crate) const PROBE_ROUNDS_MAX: Round = 32;
pub(crate) const PROBE_CERTIFICATES_MAX: usize = 12;

/// About what a probe and its reply take together, with their headers.
pub(crate) const PROBE_BYTES: usize = 220;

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

// ---- Shared queues: `peers/stamps`, `peers/bottleneck`, `peers/absences`, `peers/throttle` ----

/// A shorter wait, there and back, is no shared queue. The bursts of rounds cause as much on a link that has room.
pub(crate) const SHARED_QUEUE_MIN: Duration = Duration::from_millis(150);

/// The same for stamps, which leave out waits for a processor. A queue that cannot hold this much shows in their losses.
pub(crate) const STAMPED_QUEUE_MIN: Duration = Duration::from_millis(100);

/// In a larger valley two nodes exchange too few datagrams for stamps, and wide surveys look for the queue.
pub(crate) const STAMPED_NODES_MAX: usize = 48;

/// The least time between two stamps for one peer.
pub(crate) const STAMP_PAUSE: Duration = Duration::from_millis(40);

/// A way that loses more of 64 stamps than the second of these overflows, if another way loses fewer than the first. The
/// promises allow for 13.
pub(crate) const STAMPS_LOST: [u32; 2] = [20, 35];

/// One stamp takes at most this much longer on its way than the next, unless a node has paused or either is a replay.
pub(crate) const STAMP_SKEW_MAX: Duration = Duration::from_secs(2);

/// A series of stamps is believed once it has gone on for this long. A true stamp breaks a series of replays by then.
pub(crate) const SERIES_BELIEVED_AFTER: Duration = Duration::from_secs(4);

/// About how long the losses of a slow spell or an outage stay among a peer's last 64 stamps.
pub(crate) const STAMPS_REMEMBERED_FOR: Duration = Duration::from_secs(10);

/// A peer counts towards a quorum that could vote for this long after a datagram. It is less than a stall takes to count, so
/// that a partition never passes for a quorum that is stuck.
pub(crate) const JOINED_FOR: Duration = Duration::from_secs(2);

/// A reading waits for about so many votes in turn, so a quorum whose every vote is late is as stuck as one that stalls for that long.
pub(crate) const VOTES_IN_TURN: u32 = 3;

/// The round trips that it takes to time an author out and to give up its slot, under loss.
pub(crate) const TRIPS_OF_A_DISMISSAL: u32 = 4;

/// The certificates of each kind that end a node's absence. A slow disk signs one now and then.
pub(crate) const VOTES_OWED: u8 = 4;

/// Each finding takes one of so many parts of a wait for the path's own delay. With fewer, a standing queue would soon pass
/// for a long path.
pub(crate) const LONGER_PATH_PARTS: u32 = 6;

/// A peer that is held up counts as held up for longer once it has left so many probes unanswered. A site needs more.
pub(crate) const UNANSWERED_MAX: usize = 4;

/// A wide survey asks about so many peers, and this many of each site at least. With a third lying and a fifth lost, one
/// site in a hundred then seems held up.
pub(crate) const WIDE_SURVEY_PEERS: usize = 24;
pub(crate) const SITE_SPEAKERS_MIN: usize = 5;

/// A queue has stood once so many surveys in a row have found it, and in each a site's first two replies were apart by no
/// more than one in so many parts of their wait.
pub(crate) const QUEUE_SURVEYS: u32 = 2;
pub(crate) const QUEUE_SPREAD_PARTS: u32 = 8;

/// A node that has no lane waits this long for each node of the valley between two wide surveys. What they add to a
/// backhaul then does not grow with the valley. Among more than so many nodes it makes none.
pub(crate) const WIDE_SURVEY_PER_NODE: Duration = Duration::from_millis(30);
pub(crate) const SURVEYING_NODES_MAX: usize = 128;

/// The pause between two surveys while the log is throttled, since they add to the queue.
pub(crate) const THROTTLED_SURVEY_EVERY: Duration = Duration::from_secs(2);

/// A node stays throttled for this long after a shared queue.
pub(crate) const THROTTLED_FOR: Duration = Duration::from_secs(30);

/// A valley of surveyed sites resumes behind the throttle once its log has stalled for this long, and until as long after that or any backlog.
pub(crate) const RESUMING_FOR: Duration = Duration::from_secs(3);

/// From this round trip on, it does so only if replies from other sites have come late, and so many more than came promptly.
pub(crate) const LONG_PATH: Duration = Duration::from_millis(60);
pub(crate) const LATE_REPLIES_LEAD: u8 = 3;

/// A throttled round waits this long at most for each unsealed one before it, up to three.
pub(crate) const THROTTLED_WAIT_MAX: Duration = Duration::from_secs(1);

/// Vertices grow or shrink until a throttled round waits this long in the queue. Shorter rounds leave the link idle for more of the time.
pub(crate) const ROUND_WAIT: Duration = Duration::from_millis(600);

/// The round trip across the queue is forgotten at this pace, since each round's burst fills the queue again.
pub(crate) const ACROSS_HALF_LIFE: Duration = Duration::from_secs(2);
