//! The size of vertices.

use std::time::Duration;

use tidewatch_proof::{Params, Round};

use super::{ALLOWANCE_PER_S, ENTRY_BYTES_USUAL, ONE_HOP_NODES_MAX};

/// The most entries of one sensor in a vertex, so that one backlog cannot take all its room.
pub const SENSOR_ENTRIES_MAX: usize = 512;

/// The most bytes of entries in a valid vertex, whatever the roster says. It is what the most shards hold on a clean link.
pub(crate) const VALID_BYTES_MAX: usize = 640 << 10;

/// What they hold at the lowest yield. Only a [heavy](is_heavy) valley writes more.
pub(crate) const STURDY_BYTES_MAX: usize = 240 << 10;

/// The entries a second by which a roster raises its gauges' allowances above the default.
pub(crate) fn raised_per_s(params: &Params) -> f64 {
    params.allowance as f64 / 3600.0 - ALLOWANCE_PER_S * params.sensors as f64
}

/// Whether a roster asks for a rush, with as much again to spare. Its nodes then spend more memory on vertices and queues,
/// and take their links to be quick until they show a queue. No number of gauges with the default allowance does that.
pub(crate) fn is_heavy(params: &Params) -> bool {
    raised_per_s(params) > 2.0 * RUSH_ENTRIES_PER_S
}

/// How far a flood stretches the rounds of any quicker pace, in milliseconds. Slow links or disks take them to 200. Where votes
/// take two levels, busy processors take them to about 310.
fn stretched_ms(params: &Params) -> u32 {
    if params.nodes > ONE_HOP_NODES_MAX { 320 } else { 200 }
}

/// The most that a node writes, or echoes before a quorum has echoed as much. It lets the valley log about 1.5 MB a second at
/// any pace and number of lanes. A quick pace gets the room of a stretched round, and so up to twice that by default.
///
/// Liars in office can use it all, so it grows only with what the roster asks for: to three eighths of the gauges' allowances.
/// The network's id does not cover those, so nodes may differ on this, and it decides no vertex's validity.
pub fn body_bytes_max(params: &Params) -> usize {
    let entitled_per_ms = params.allowance * ENTRY_BYTES_USUAL / 3_600_000;
    let round = (entitled_per_ms * 3 / 8).max(1536) * u64::from(params.pace_ms.max(stretched_ms(params)));
    let most = if is_heavy(params) { VALID_BYTES_MAX } else { STURDY_BYTES_MAX };
    (round / u64::from(params.lanes)).clamp(48 << 10, most as u64) as usize
}

/// How long the operator is told of a vertex that was larger than that.
pub(crate) const OUTSIZED_MEMORY: Duration = Duration::from_secs(600);

/// A log that takes more entries than this in a second is in a *rush*. Its nodes then give at least this lag, at which they
/// hold gauges' copies unchecked. Otherwise waits of 0.3 s bring so many copies that they fill the cores.
pub(crate) const RUSH_ENTRIES_PER_S: f64 = 30_000.0;
pub(crate) const RUSH_LAG: Duration = Duration::from_secs(1);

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

/// The room in a vertex that is so many rounds past the seal. Only as many are full as fit in 4 s when stretched, so
/// neither a quick pace nor a large valley gives liars in office more of a node's memory.
pub fn entry_bytes_max(params: &Params, rounds: Round) -> usize {
    match rounds {
        _ if rounds > unsealed_rounds_max(params) => 0,
        _ if rounds <= Round::from(4000 / stretched_ms(params)) => body_bytes_max(params),
        _ => crowded_bytes(params),
    }
}

/// A close election gives a slot two vertices. Beyond that those of the losers are freed, since each liar can write one.
pub(crate) const SLOT_VERTICES_USUAL_MAX: usize = 2;

/// The bytes on a link for each byte of entries, if no shard is lost and each has its proof. With bare shards it is one:
/// delta coding saves as much as the datagrams' headers, the spare shards and the votes take.
pub(crate) const PROVED_CODING_COST: f64 = 1.3;

#[cfg(test)]
mod tests {
    use tidewatch_proof::Valley;

    use super::*;

    fn valley(nodes: usize) -> Params {
        let params = Valley::new([1; 32], 4, 1).unwrap().roster.params();
        Params { nodes, lanes: 5, pace_ms: 160, allowance: 4000 * 36_000, ..params }
    }

    /// A surge of 10,000 readings of 98 bytes a second has given 1,000 nodes rounds of 310 ms.
    #[test]
    fn a_large_valleys_stretched_rounds_carry_a_surge_with_half_as_much_to_spare() {
        assert!(5 * body_bytes_max(&valley(1000)) / 98 * 1000 / 310 >= 15_000);
    }

    #[test]
    fn only_raised_allowances_make_vertices_that_need_a_clean_link() {
        let most =
            |sensors, per_s: u64| body_bytes_max(&Params { sensors, allowance: 3600 * per_s, ..valley(16) });
        assert_eq!([most(100_000, 1_000_000), most(4000, 1_000_000)], [STURDY_BYTES_MAX, VALID_BYTES_MAX]);
    }

    #[test]
    fn its_unsealed_vertices_hold_about_as_much_as_a_small_valleys() {
        let pile = |nodes| (1..100).map(|rounds| entry_bytes_max(&valley(nodes), rounds)).sum::<usize>();
        assert!(pile(1000) < pile(100) * 21 / 20);
    }
}
