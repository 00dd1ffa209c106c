//! Putting a damaged piece back. All of this waits for the disk.

use std::io;

use tidewatch_proof::merkle;
use tidewatch_proof::{Entry, Hash};

use super::Shared;
use super::index::Index;
use super::piece::Piece;

impl Shared {
    /// Whether the root of a piece is still known, and is not that of these leaves.
    pub(super) fn rules_out(&self, number: u64, leaves: &[Hash]) -> bool {
        let noted = Index::new(&self.archive).summary(number);
        noted.is_some_and(|noted| noted.root != merkle::root(leaves))
    }

    /// Writes a piece again, with entries that are known to be the log's.
    pub(super) fn mend(&self, number: u64, entries: Vec<Entry>) -> io::Result<()> {
        let mut index = Index::new(&self.archive);
        // If its place cannot be told, an earlier piece is damaged too, and has just been reported.
        let known = index.summary(number).map(|summary| summary.start);
        if let Some(frame_start) = known.or_else(|| index.frame_start(number)) {
            self.archive.write_piece(number, frame_start, &Piece::new(entries))?;
            self.archive.report_mended(number);
            // Damage comes in runs. With the index gone too, nobody can look past the first piece of one.
            let written = self.view.lock().written;
            if number + 1 < written {
                Index::new(&self.archive).entries(number + 1);
            }
        }
        Ok(())
    }
}
