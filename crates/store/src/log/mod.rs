//! The sealed log: whole pieces of entries on disk, an index derived from them, and the newest in memory.
//!
//! Every byte of the log's files is a function of the entries before it, and of the folder's
//! geometry and floor. So nothing is ever undone: what a crash left past the checkpoint is written again with the
//! same bytes, a damaged cell of the index is computed again, and a damaged piece is fetched from
//! peers and put back where it was.

mod checkpoint;
mod dropping;
mod floor;
mod history;
mod index;
mod inspection;
mod layout;
mod loans;
mod lookup;
mod marks;
mod mend;
pub mod newest;
mod piece;
mod reader;
mod scan;
mod states;
mod sweep;
mod tables;
mod unwritten;
mod updates;
mod view;
mod volumes;
mod writer;

use parking_lot::Mutex;

pub(crate) use checkpoint::{CHECKPOINT, Checkpoint, StoredSeal, StoredSensor, StoredState};
pub use floor::Floor;
pub use inspection::Inspection;
pub use loans::Want;
pub use reader::{EXCERPT_ENTRIES_MAX, Excerpt, Health, RECENT_ENTRIES_MAX, Reader, Selection};
pub use scan::{Found, Wanted};
pub use updates::{Anchor, Interest, Leg};
pub(crate) use writer::Writer;

/// What the writer shares with its readers.
#[derive(Debug)]
struct Shared {
    volumes: volumes::Volumes,
    /// Never held during a call to the disk.
    view: Mutex<view::View>,
    unwritten: unwritten::Unwritten,
    states: states::UnwrittenStates,
    /// What the next checkpoint raises the floor to.
    next_floor: Mutex<Option<Floor>>,
    is_held_back: std::sync::atomic::AtomicBool,
    loans: Mutex<loans::Loans>,
}
