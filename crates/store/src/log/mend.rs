//! Putting a damaged piece back. All of this waits for the disk.

use std::io;

use tidewatch_proof::Hash;
use tidewatch_proof::merkle::node_hash;
use tidewatch_protocol::Basis;

use super::Shared;
use super::archive::{Archive, Frame, ReadAhead};
use super::index::Index;
use super::layout::Node;
use super::piece::Piece;

/// A walk through the frames that follow a damaged one in its volume, which may have no index to find them by.
///
/// Where it starts is a peer's word. So it writes nothing to the index, and reports no damage.
struct Walk<'a> {
    archive: &'a Archive,
    /// Where the next frame starts.
    offset: u64,
}

impl Shared {
    /// Whether the root of a piece is still known, and is not this one.
    pub(super) fn rules_out(&self, number: u64, root: Hash) -> bool {
        Index::new(&self.archive).summary(number).is_some_and(|noted| noted.root != root)
    }

    /// Writes a piece again, if the basis is enough to know that it is the log's.
    pub(super) fn mend(&self, number: u64, piece: &Piece, basis: Basis) -> io::Result<()> {
        let is_enough = match basis {
            Basis::Proof => true,
            Basis::Agreement => !self.rules_out(number, piece.root()),
            Basis::Hearsay => self.proves(number, piece).unwrap_or(false),
        };
        if !is_enough {
            return Ok(());
        }
        let mut index = Index::new(&self.archive);
        // If its place cannot be told, an earlier piece is damaged too, and has just been reported.
        let known = index.summary(number).map(|summary| summary.start);
        if let Some(frame_start) = known.or_else(|| index.frame_start(number)) {
            self.archive.write_piece(number, frame_start, piece)?;
            self.archive.report_mended(number);
            // Damage comes in runs. With the index gone too, nobody can look past the first piece of one.
            let written = self.view.lock().written;
            if number + 1 < written {
                Index::new(&self.archive).entries(number + 1);
            }
        }
        Ok(())
    }

    /// Whether a copy of a piece leads, with the node's other pieces, to a hash of the tree that is still known. One
    /// always is, since the checkpoint has the frontier's peaks. `None` if further damage is in the way.
    fn proves(&self, number: u64, piece: &Piece) -> Option<bool> {
        let (archive, mut index) = (&self.archive, Index::new(&self.archive));
        if let Some(noted) = index.summary(number) {
            return Some(noted.root == piece.root());
        }
        let mut walk = Walk { archive, offset: index.frame_start(number)? + Frame::bytes(piece.entries()) };
        let (written, mut hash) = (self.view.lock().written, piece.root());
        for level in 0.. {
            let node = Node::ending_at(number, level);
            let kept = self.view.lock().node(node);
            let stored = || archive.read_cell(&ReadAhead::default(), archive.geometry.node_cell(node));
            if let Some(known) = kept.or_else(|| (level > 0).then(stored).flatten()) {
                return Some(known == hash);
            }
            let sibling = Node { level, position: node.position ^ 1 };
            hash = match sibling.position < node.position {
                true => node_hash(&index.node(sibling)?, &hash),
                false if (sibling.position + 1) << level > written => break,
                false => node_hash(&hash, &walk.node(sibling, number, &mut index)?),
            };
        }
        None
    }
}

impl Walk<'_> {
    /// The hash of the subtree that comes next after the piece `damaged`.
    fn node(&mut self, node: Node, damaged: u64, index: &mut Index) -> Option<Hash> {
        let (geometry, first) = (self.archive.geometry, node.position << node.level);
        if geometry.volume_of(first) != geometry.volume_of(damaged) {
            return index.node(node);
        }
        if node.level > 0 {
            let [left, right] = node.children();
            return Some(node_hash(&self.node(left, damaged, index)?, &self.node(right, damaged, index)?));
        }
        if let Some(noted) = index.stored_summary(first) {
            self.offset = noted.end;
            return Some(noted.root);
        }
        let frame = self.archive.read_frame(&ReadAhead::default(), first, self.offset)?;
        self.offset = frame.end;
        Some(Piece::new(frame.entries()?).root())
    }
}
