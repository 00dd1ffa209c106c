//! Putting a damaged piece back. All of this waits for the disk.

use std::io;

use tidewatch_proof::Hash;
use tidewatch_protocol::Basis;

use super::Shared;
use super::index::Index;
use super::piece::Piece;

impl Shared {
    /// Whether the root of a piece is still known, and is not this one.
    pub(super) fn rules_out(&self, number: u64, root: Hash) -> bool {
        Index::new(&self.volumes).place(number).is_some_and(|noted| noted.root != root)
    }

    /// Writes a piece again, if the basis is enough to know that it is the log's.
    pub(super) fn mend(&self, number: u64, piece: &Piece, basis: Basis) -> io::Result<()> {
        let mut index = Index::new(&self.volumes);
        let noted = index.place(number);
        let is_enough = match basis {
            Basis::Proof => true,
            Basis::Agreement => noted.is_none_or(|noted| noted.root == piece.root()),
            Basis::Hearsay => noted.is_some_and(|noted| noted.root == piece.root()),
        };
        // If its place cannot be told, an earlier piece is damaged too, and has just been reported.
        if is_enough && let Some(start) = noted.map(|noted| noted.start).or_else(|| index.frame_start(number))
        {
            self.volumes.write_piece(number, start, piece)?;
            self.volumes.report_mended(number);
            // The write may have cleared a bad block that the piece before shares.
            if let Some(before) = number.checked_sub(1) {
                Index::new(&self.volumes).entries(before);
            }
            // Damage comes in runs. With a whole volume gone, nobody can look past the first piece of one.
            if number + 1 < self.view.lock().written {
                Index::new(&self.volumes).entries(number + 1);
            }
        }
        Ok(())
    }
}
