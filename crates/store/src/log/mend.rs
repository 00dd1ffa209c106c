//! Putting a damaged piece back. All of this waits for the disk.

use std::io;

use tidewatch_proof::{Entry, Hash};
use tidewatch_protocol::{Basis, PIECE_ENTRIES};

use super::index::Index;
use super::piece::Piece;
use super::{Reader, Shared};
use crate::job::Operations;

impl Reader {
    /// The first piece from this one on that is known to be damaged.
    pub fn first_damaged(&self, from: u64) -> Option<u64> {
        self.shared.volumes.first_damaged(from)
    }

    /// Durably mends a piece that is known to be damaged, with entries that no peer has sent.
    pub fn mend(&self, piece: u64, entries: &[Entry], basis: Basis) -> io::Result<()> {
        let (volumes, mut job) = (&self.shared.volumes, Operations::new(&self.shared.volumes.files));
        let is_written = piece < self.shared.view.lock().written;
        if is_written && entries.len() as u64 == PIECE_ENTRIES && self.first_damaged(piece) == Some(piece) {
            self.shared.mend(piece, &Piece::new(entries.to_vec()), basis)?;
            volumes.sync_volume(volumes.geometry.volume_of(piece), &mut job);
        }
        job.run()
    }
}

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
