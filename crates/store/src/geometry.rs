//! The sizes that shape a store. Tests shrink them, to cross every boundary in a short run.

/// None of this depends on the roster. A folder keeps the `rows` and `span_pieces` that it was made with, and changing
/// `volume_pieces` changes the format.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Geometry {
    /// The size of a journal segment: a few seconds of a busy valley.
    pub(crate) segment_bytes: u64,
    /// The rows of the index's own table of the sensors' numbers.
    pub(crate) rows: usize,
    /// The pieces between two copies of that table.
    pub(crate) span_pieces: u64,
    /// The pieces in one pair of log files.
    pub(crate) volume_pieces: u64,
    /// The newest pieces, which are kept in memory.
    pub(crate) hot_pieces: usize,
    /// The pieces between two snapshots: about nine minutes of a busy valley.
    pub(crate) snapshot_pieces: u64,
    /// The entries for each sensor between two marks whose states are kept. A state takes 84 bytes.
    pub(crate) state_entries: u64,
}

impl Default for Geometry {
    fn default() -> Self {
        Self {
            segment_bytes: 1 << 20,
            rows: 64,
            span_pieces: 32,
            volume_pieces: 1 << 15,
            hot_pieces: 32,
            snapshot_pieces: 2048,
            state_entries: 256,
        }
    }
}
