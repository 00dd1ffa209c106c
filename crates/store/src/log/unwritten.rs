//! Full pieces on their way to the files.
//!
//! A job of their own writes them as they come. A checkpoint counts on them, so its job first writes any that are left,
//! or waits for the job that is doing so. Either way each is written once, in order, and before the syncs that cover it.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewatch_proof::Hash;

use super::layout::Node;
use super::piece::Piece;
use super::tables::Table;
use super::volumes::Volumes;

#[derive(Debug, Default)]
pub(super) struct Unwritten {
    /// Never held during a call to the disk.
    queue: Mutex<VecDeque<Arc<Full>>>,
    /// Why a write has failed, which is never tried again. The job that is writing holds this.
    failure: Mutex<Option<io::Error>>,
}

/// All that a piece adds to the files.
#[derive(Debug)]
pub(super) struct Full {
    pub(super) number: u64,
    pub(super) frame_start: u64,
    pub(super) piece: Arc<Piece>,
    /// The tree's nodes that it completes, lowest first.
    pub(super) nodes: Vec<Hash>,
    /// Each table of which it ends a span, with that span and its sensors' numbers then.
    pub(super) tables: Vec<(Table, u64, Vec<u64>)>,
}

impl Unwritten {
    pub(super) fn push(&self, full: Full) {
        self.queue.lock().push_back(Arc::new(full));
    }

    pub(super) fn len(&self) -> u64 {
        self.queue.lock().len() as u64
    }

    /// Returns once all pieces before the number `end` are in the files.
    pub(super) fn write(&self, volumes: &Volumes, end: u64) -> io::Result<()> {
        let mut failure = self.failure.lock();
        let next = || self.queue.lock().front().filter(|full| full.number < end).cloned();
        while failure.is_none()
            && let Some(full) = next()
        {
            *failure = full.write(volumes).map(|()| drop(self.queue.lock().pop_front())).err();
        }
        failure.as_ref().map_or(Ok(()), |error| Err(io::Error::new(error.kind(), error.to_string())))
    }
}

impl Full {
    fn write(&self, volumes: &Volumes) -> io::Result<()> {
        volumes.write_piece(self.number, self.frame_start, &self.piece)?;
        self.write_nodes_and_tables(volumes)
    }

    /// Writes all but the entries, which were read from the files.
    pub(super) fn write_index(&self, volumes: &Volumes) -> io::Result<()> {
        volumes.write_summary(self.number, self.frame_start, &self.piece)?;
        self.write_nodes_and_tables(volumes)
    }

    fn write_nodes_and_tables(&self, volumes: &Volumes) -> io::Result<()> {
        if let Some(lowest) = Node::completed_by(self.number).next() {
            volumes.write_cells(volumes.geometry.node_cell(lowest), &self.nodes)?;
        }
        self.tables.iter().try_for_each(|(table, span, numbers)| volumes.write_table(table, *span, numbers))
    }
}
