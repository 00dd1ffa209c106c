//! The size of vertices.

use tidewatch_proof::{Params, Round};

/// The most entries of one sensor in a vertex, so that one backlog cannot take all its room.
pub const SENSOR_ENTRIES_MAX: usize = 512;

/// The cap on the entries of a body. It lets the valley log about 1.5 MB a second at any pace and number of lanes. A
/// quick pace gets the room of 200 ms, since slow links or disks stretch any round that far.
pub fn body_bytes_max(params: &Params) -> usize {
    (1536 * params.pace_ms.max(tidewatch_proof::k!("BODYMS", 200) as u32) as usize / usize::from(params.lanes)).clamp(48 << 10, 192 << 10)
}

/// An author on a thin link allows its vertices less room, but not less than this.
pub(crate) fn crowded_bytes(params: &Params) -> usize {
    (384 * params.pace_ms as usize / usize::from(params.lanes)).clamp(8 << 10, 48 << 10)
}

/// What an author may spend in each round on entries that are sealed already.
pub fn waste_bytes_max(params: &Params) -> usize {
    crowded_bytes(params) / 4
}

/// A vertex further than this past its seal carries no entries, which bounds a node's memory.
pub(crate) fn unsealed_rounds_max(params: &Params) -> Round {
    Round::from(4000 / params.pace_ms).clamp(16, 64)
}

/// The room in a vertex that is so many rounds past the seal. Only as many are full as fit in 4 s at a pace of 200 ms, so
/// a quick pace gives liars in office no more of a node's memory than a slow one.
pub fn entry_bytes_max(params: &Params, rounds: Round) -> usize {
    match rounds {
        _ if rounds > unsealed_rounds_max(params) => 0,
        ..=20 => body_bytes_max(params),
        _ => crowded_bytes(params),
    }
}

/// A close election gives a slot two vertices. Beyond that those of the losers are freed, since each liar can write one.
pub(crate) const SLOT_VERTICES_USUAL_MAX: usize = 2;

/// The bytes on a link for each byte of entries, if no shard is lost and each has its proof. With bare shards it is one:
/// delta coding saves as much as the datagrams' headers and the spare shards take.
pub(crate) const PROVED_CODING_COST: f64 = 1.3;

/// The share of a link that vertices may take. Votes and repairs need the rest.
pub(crate) const VERTEX_LINK_SHARE: f64 = 0.8;
