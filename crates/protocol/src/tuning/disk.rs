//! Syncs and checkpoints.

use std::time::Duration;

use tidewatch_proof::{Params, Round};

/// Records are synced once they take this much memory, though nothing waits for them.
pub(crate) const UNSYNCED_BYTES_USUAL_MAX: usize = 512 << 10;

/// While this much waits for a sync, the node takes no vertices, and fetches their entries later. It could not echo them
/// anyway, and whoever holds sensor keys chooses how fast they come.
pub(crate) const UNSYNCED_VERTEX_BYTES_MAX: usize = 12 << 20;

/// A disk that falls this far behind even so is taken as failed.
pub(crate) const UNSYNCED_BYTES_MAX: usize = 64 << 20;

/// So is one whose sync takes this long, in which no more than the second figure counts between two steps.
pub(crate) const SYNC_TIME_MAX: Duration = Duration::from_secs(300);
pub(crate) const SYNC_STEP_MAX: Duration = Duration::from_secs(2);

/// A checkpoint or a new segment has the same limit, and the node reports it once it has taken this long.
pub(crate) const CHORE_TIME_USUAL_MAX: Duration = Duration::from_secs(60);

/// After two syncs that each took longer than this many retries, the next waits that long at most for the certificates of the echoes
/// that have just left, and for half of a sync at most. That allows for a lost vote or two.
pub(crate) const LINGER_RETRIES: u32 = 4;

/// In a busy valley, a seal that added entries waits this many paces for a vote's sync to take it along.
pub(crate) const SEAL_SYNC_PACES: u32 = 4;

/// The least and the most time from the end of one checkpoint to the beginning of the next.
pub(crate) const CHECKPOINT_PAUSE: Duration = Duration::from_secs(4);
pub(crate) const CHECKPOINT_PAUSE_MAX: Duration = Duration::from_secs(60);

/// Within those, a quiet valley waits for this many rounds.
pub(crate) const QUIET_CHECKPOINT_ROUNDS: Round = 32;

/// A checkpoint writes 168 bytes for each sensor, which is a twelfth of what so many entries take.
const CHECKPOINT_ENTRIES_PER_SENSOR: u64 = 20;

/// A restart replays all that came since the last checkpoint. This bounds its time and its memory.
const REPLAY_ENTRIES_MAX: u64 = 1 << 17;

/// A round counts as so many entries, which bounds the rounds of a replay too.
const REPLAY_ENTRIES_PER_ROUND: u64 = 128;

/// The decided rounds that keep their own copies of the sensors' states. Each can take megabytes, and a replay has hundreds.
pub(crate) const TAIL_STATES_MAX: usize = 8;

/// Whether so many rounds and entries are worth a checkpoint, which writes every sensor's state however little has changed.
pub fn is_worth_a_checkpoint(params: &Params, rounds: Round, entries: u64) -> bool {
    let enough = (CHECKPOINT_ENTRIES_PER_SENSOR * params.sensors as u64).min(REPLAY_ENTRIES_MAX);
    entries + REPLAY_ENTRIES_PER_ROUND * rounds >= enough
}
