//! Working out a checkpoint from the volumes, when both copies of the real one are gone.
//!
//! The seal and the tail are lost with them. The whole pieces are not: they were sealed when they
//! were written, and the log runs ahead of its seal with them, as it does during catch-up.

use tidewatch_proof::merkle::Frontier;
use tidewatch_protocol::PIECE_ENTRIES;

use super::checkpoint::Checkpoint;
use super::index::Index;
use super::layout::{Node, PIECE_HEIGHT};
use super::volumes::Volumes;

/// Keeps the longest run of pieces whose tree and sensors' numbers can still be known.
pub(super) fn salvage(volumes: &Volumes) -> Checkpoint {
    let mut index = Index::patient(volumes);
    let mut volume = 0;
    while volumes.has_volume(volume + 1) {
        volume += 1;
    }
    let mut pieces = volume * volumes.geometry.volume_pieces;
    while index.summary(pieces).is_some() {
        pieces += 1;
    }
    loop {
        volumes.forget_damage_from(pieces);
        if pieces == 0 {
            return Checkpoint::unsealed(Frontier::default(), vec![0; volumes.geometry.sensors], 0);
        }
        if let Some(checkpoint) = checkpoint_at(&mut index, pieces) {
            return checkpoint;
        }
        pieces = volumes.last_damaged().unwrap_or(0);
    }
}

fn checkpoint_at(index: &mut Index, pieces: u64) -> Option<Checkpoint> {
    let frontier = Frontier::at(pieces * PIECE_ENTRIES, |peak| {
        let level = (peak.end - peak.start).ilog2() - PIECE_HEIGHT;
        index.node(Node::ending_at(peak.end / PIECE_ENTRIES - 1, level))
    })?;
    Some(Checkpoint::unsealed(frontier, index.numbers(pieces)?, index.summary(pieces - 1)?.end))
}
