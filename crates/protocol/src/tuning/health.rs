//! What a node tells operators and clients of its state.

use std::time::Duration;

use tidewatch_proof::Round;

// ---- What operators see: `machine/status`, `health/turnout` ----

/// The rounds of the DAG in a status, which bounds its size.
pub(crate) const ROUNDS_SHOWN: Round = 24;

/// A vote counts toward the margin for this long, or for this many rounds if that is longer. One certificate holds only
/// the quickest voters.
pub(crate) const TURNOUT_WINDOW: Duration = Duration::from_secs(3);
pub(crate) const TURNOUT_ROUNDS: u32 = 4;

/// A roll call asks a peer that has not been seen for this long, so that whoever keeps asking for the status need not
/// wait for the answer. It asks again after the pause, which gives it five tries in its wait.
pub(crate) const ROLL_CALL_AFTER: Duration = Duration::from_secs(2);
pub(crate) const ROLL_CALL_PAUSE: Duration = Duration::from_millis(200);
pub(crate) const ROLL_CALL_WAIT: Duration = Duration::from_secs(1);
/// The most peers that it asks at once, so that their answers fit the socket.
pub(crate) const ROLL_CALL_PROBES_MAX: usize = 64;
/// A node tries its disk for a roll call if no sync has ended for this long. So no caller makes it sync more often.
pub(crate) const DISK_TRIAL_AFTER: Duration = Duration::from_secs(1);

// ---- Whether the log is current: `health/currency` ----

/// Polls are this far apart for each peer, so that a node which strangers never stop asking sends 20 hellos a second.
pub(crate) const POLL_PAUSE_PER_PEER: Duration = Duration::from_millis(50);
/// A client waits for the next poll, so they are no further apart than this. So much of a lull can be made up for.
pub(crate) const POLL_PAUSE_MAX: Duration = Duration::from_secs(2);
/// The round trips that a poll is given, which at 20% loss are seven tries, and the most time that they may add.
pub(crate) const POLL_TRIPS: u32 = 4;
pub(crate) const POLL_TRIPS_TIME_MAX: Duration = Duration::from_secs(10);
/// A poll that has taken this much longer than a round trip has the node call a round.
pub(crate) const POLL_CALL_AFTER: Duration = Duration::from_millis(500);
/// The least time before the peers that have not answered are asked again, or half a round trip if that is more.
/// A bare quorum needs every answer, and at 20% loss the last of 666 takes up to 13 tries.
pub(crate) const POLL_PASS_PAUSE: Duration = Duration::from_millis(100);
/// The most peers that are asked at once, so that their answers fit the socket, and the pause before the next are.
pub(crate) const POLL_BATCH_MAX: usize = 64;
pub(crate) const POLL_BATCH_PAUSE: Duration = Duration::from_millis(20);

/// The least time between checks of single votes. Each costs a pairing, and liars can send any number.
pub(crate) const VERIFY_PAUSE: Duration = Duration::from_millis(100);
