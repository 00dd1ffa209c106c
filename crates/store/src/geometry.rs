//! The sizes that shape a store. Tests shrink them, to cross every boundary in a short run.

/// `span_pieces` and `volume_pieces` fix where things lie on disk: changing them changes the format.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Geometry {
    pub(crate) sensors: usize,
    /// The size of a journal segment: a few seconds of a busy valley.
    pub(crate) segment_bytes: u64,
    /// The pieces between two tables of the sensors' numbers.
    pub(crate) span_pieces: u64,
    /// The pieces in one pair of log files.
    pub(crate) volume_pieces: u64,
    /// The newest pieces, which are kept in memory.
    pub(crate) hot_pieces: usize,
}

impl Geometry {
    pub(crate) fn new(sensors: usize) -> Self {
        Self {
            sensors,
            segment_bytes: 1 << 20,
            // A span has at least four entries a sensor, so tables cost two bytes an entry at most.
            span_pieces: (sensors as u64).div_ceil(128).next_power_of_two().max(4),
            volume_pieces: 1 << 15,
            hot_pieces: 32,
        }
    }
}
