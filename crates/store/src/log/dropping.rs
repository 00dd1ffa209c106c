//! Finds where the [`Floor`] can rise to, and removes what lies below it.

use std::io;
use std::sync::Arc;

use tidewatch_proof::SensorId;
use tidewatch_proof::merkle::{self, Frontier};
use tidewatch_protocol::PIECE_ENTRIES;

use super::index::Index;
use super::layout::Node;
use super::layout::Part;
use super::volumes::Volumes;
use super::{Floor, Reader, Shared};
use crate::error::ReadError::{self, Damaged, NotSealed};
use crate::job::Operations;

impl Reader {
    /// The index of the first entry that the folder holds.
    pub fn floor(&self) -> u64 {
        self.shared.volumes.floor().piece * PIECE_ENTRIES
    }

    /// A sensor's last number below the floor, or 0.
    pub fn number_at_floor(&self, sensor: SensorId) -> u64 {
        self.shared.volumes.floor().number(sensor)
    }

    /// The highest floor at or below an index that the log could have now, if that is above its own. It reads the disk.
    pub fn floor_below(&self, index: u64) -> Result<Option<Floor>, ReadError> {
        let head = self.head().ok_or(NotSealed)?;
        let written = self.shared.view.lock().written;
        // The floor's own piece must be in the files, where its frame's start is found.
        let piece = (index.min(head.size) / PIECE_ENTRIES).min(written.saturating_sub(1));
        if piece <= self.shared.volumes.floor().piece {
            return Ok(None);
        }
        let floor = floor_at(&self.shared.volumes, piece).ok_or(Damaged)?;
        let (tree, proof) = (floor.tree(), self.consistency(piece * PIECE_ENTRIES, head.size)?);
        let is_true = merkle::verify_consistency(tree.size(), &tree.root(), &proof, head.size, &head.root);
        is_true.then_some(Some(floor)).ok_or(Damaged)
    }

    /// Has the next checkpoint **delete** all below this floor. `None` takes that back, unless the checkpoint has begun.
    pub fn drop_below(&self, floor: Option<Floor>) {
        *self.shared.next_floor.lock() = floor;
    }

    /// Has the log ask for no more entries, as it does while its disk is behind, or ends that.
    pub fn hold_back(&self, is_held: bool) {
        self.shared.is_held_back.store(is_held, std::sync::atomic::Ordering::Relaxed);
    }
}

impl Shared {
    /// From now on nothing below the floor is read, mended or called damaged.
    pub(super) fn raise_floor(&self, floor: Floor) {
        if floor.piece > self.volumes.floor().piece {
            self.view.lock().forget_below(floor.piece);
            self.volumes.set_floor(Arc::new(floor));
            self.loans.lock().clear();
        }
    }

    /// Lists what frees the room of the pieces from `start` up to the floor.
    pub(super) fn sweep(self: &Arc<Self>, start: u64, job: &mut Operations) {
        let (volumes, floor, geometry) = (&self.volumes, self.volumes.floor(), self.volumes.geometry);
        let last = geometry.volume_of(floor.piece);
        for volume in geometry.volume_of(start)..last {
            volumes.parts().for_each(|part| job.remove(part.file_name(volume)));
        }
        let shared = Arc::clone(self);
        job.call(move || -> io::Result<()> {
            shared.volumes.close_below(last);
            Ok(())
        });
        for (part, bytes) in
            [(Part::Entries, floor.frame_start), (Part::Index, geometry.summary_cell(floor.piece).offset)]
        {
            let file = volumes.files.create_later(&part.file_name(last));
            job.discard(&file, bytes);
            job.sync(&file);
        }
        job.sync_names();
    }
}

fn floor_at(volumes: &Volumes, piece: u64) -> Option<Floor> {
    let mut index = Index::new(volumes);
    let tree = Frontier::at(piece * PIECE_ENTRIES, |range| index.node(Node::over(&range)?))?;
    let mut numbers = Vec::new();
    for table in volumes.tables.all() {
        numbers.extend(index.numbers_before(&table, piece)?);
    }
    numbers.truncate(numbers.iter().rposition(|&number| number > 0).map_or(0, |last| last + 1));
    Some(Floor { piece, peaks: tree.peaks().to_vec(), numbers, frame_start: index.frame_start(piece)? })
}
