//! What a node tells operators and clients of its state.

use std::time::Duration;

use tidewatch_proof::{Params, Round};

/// The rounds of the DAG in a status, which bounds its size.
pub(crate) const ROUNDS_SHOWN: Round = 24;

/// A vote counts toward the margin while it shows its voter live, or for this many rounds if that is longer. One
/// certificate holds only the quickest voters.
pub(crate) const TURNOUT_ROUNDS: u32 = 4;

/// A roll call asks a peer that has not been seen for this long, so that whoever keeps asking for the status need not
/// wait for the answer. It asks again after a probe's pause, which gives it five tries in its wait.
pub(crate) const ROLL_CALL_AFTER: Duration = Duration::from_secs(2);
pub(crate) const ROLL_CALL_WAIT: Duration = Duration::from_secs(1);
/// The most peers that it asks at once, so that their answers fit the socket.
pub(crate) const ROLL_CALL_PROBES_MAX: usize = 64;
/// The least time between two recounts. Strangers so get 100 probes a second from a node, or one for each peer.
pub(crate) fn recount_pause(params: &Params) -> Duration {
    (Duration::from_millis(10) * params.nodes as u32).min(Duration::from_secs(1))
}

/// A node tries its disk for a roll call if no sync has ended for this long. So no caller makes it sync more often.
pub(crate) const DISK_TRIAL_AFTER: Duration = Duration::from_secs(1);

/// The least time between checks of single votes. Each costs a pairing, and liars can send any number.
pub(crate) const VERIFY_PAUSE: Duration = Duration::from_millis(100);
