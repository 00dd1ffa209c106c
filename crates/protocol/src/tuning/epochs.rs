//! The edge between two epochs, and nodes without a seat. Their downloads also go by the limits of `fetch` and `peers`.

use std::time::Duration;

/// A node that has ended an epoch goes on answering clients for this long, while it gets ready for the next.
pub(crate) const CROSSING_SERVES_FOR: Duration = Duration::from_secs(1);

/// The datagrams of the next epoch that a node keeps meanwhile. Peers share them equally, and each has at least a few.
pub(crate) const EARLY_DATAGRAMS: usize = 1024;
pub(crate) const PEER_EARLY_DATAGRAMS_MIN: usize = 4;

/// A node that is not voting asks this many peers where they stand, this often.
pub(crate) const PINGS_MAX: usize = 32;
pub(crate) const PING_PAUSE: Duration = Duration::from_millis(100);

/// A poll goes on for this long after its host last asked, and repeats each ping this often. CoAP may wait only 0.3 s for it.
pub(crate) const POLL_FOR: Duration = Duration::from_millis(500);
pub(crate) const POLL_REPEAT: Duration = Duration::from_millis(40);
pub(crate) const POLL_BURSTS_APART: Duration = Duration::from_millis(5);
/// Any stranger can cause polls. So beyond one ping for each peer, a node sends one in this time.
pub(crate) const POLL_PING_COST: Duration = Duration::from_millis(4);

/// A peer that speaks of an epoch that has ended is told so at most this often.
pub(crate) const TELLING_PAUSE: Duration = Duration::from_millis(20);

/// A peer is asked for what it has claimed to hold within this time.
pub(crate) const CLAIM_LIFE: Duration = Duration::from_secs(10);

/// The least wait before a request is repeated, and before it goes to another peer as well.
pub(crate) const DOWNLOAD_RETRY_MIN: Duration = Duration::from_millis(40);
pub(crate) const DOWNLOAD_HEDGE_MIN: Duration = Duration::from_millis(100);

/// The peers that are asked for one thing at once.
pub(crate) const DOWNLOAD_COPIES_MAX: usize = 4;

/// A peer is given up after this much time, though it is not silent.
pub(crate) const DOWNLOAD_TIME_MAX: Duration = Duration::from_secs(20);

/// More pieces are asked for at once while half of each comes within this and a round trip, up to a limit.
pub(crate) const DOWNLOAD_TIME_USUAL: Duration = Duration::from_millis(300);
pub(crate) const DOWNLOADS_MAX: usize = 64;

/// How long a peer is left alone after it has sent what is false.
pub(crate) const FORGER_REST: Duration = Duration::from_secs(60);

/// The requests of one peer that a node queues.
pub(crate) const PEER_UPLOADS_MAX: usize = 4;

/// Uploads go only while the link's queue is shorter than this, which leaves all other traffic ahead of them.
pub(crate) const UPLOAD_QUEUE_MAX: Duration = Duration::from_millis(4);

/// An answer of up to this many parts is sent twice.
pub(crate) const UPLOAD_DOUBLED_PARTS_MAX: usize = 4;

/// The pause in uploads after an old change's text has been unpacked, so that peers who ask for several in turn get only a
/// part of the processor.
pub(crate) const UNPACKING_PAUSE: Duration = Duration::from_millis(100);

/// The least time between two reads for uploads.
pub(crate) const UPLOAD_PAUSE: Duration = Duration::from_millis(2);

/// What one peer can draw from a node beside its copies of the log and the trickle: enough for the changes' texts.
pub(crate) const UPLOAD_BYTES_FIRST: u64 = 4 << 20;
