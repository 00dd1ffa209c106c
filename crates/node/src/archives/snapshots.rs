//! Taking a snapshot from one archive, and nothing on its word.

use futures_util::future::join_all;
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{Prefix, Roster, Snapshot};
use tidewatch_protocol::PIECE_ENTRIES;

use super::looks::Look;
use super::peers::is_present;

/// The snapshot at this size. It lacks a mark only if no archive gives one, and its states are then
/// [unproved](super::unmarked).
///
/// An old seal does not prove its tree, since retired keys can make one. That takes a present seal, or `copies` archives.
/// Nothing in it proves where the log's first mark is. Unless that is `known`, the mark itself must be shown.
pub(crate) async fn proved(
    looks: &mut [Look],
    roster: &Roster,
    size: u64,
    known_first_mark: Option<u64>,
    nodes_prove: impl AsyncFn(&Frontier) -> bool,
) -> Option<(Prefix, Snapshot)> {
    let (copies, mut trees) = (roster.file().retention.as_ref()?.copies_needed(), Vec::new());
    let mut unmarked = None;
    for place in 0..looks.len() {
        let look = &mut looks[place];
        if !look
            .holding
            .as_ref()
            .is_ok_and(|it| it.covers(&(size - 1..size)) && size.is_multiple_of(it.segment_entries))
        {
            continue;
        }
        let answer = look.remote.snapshot(roster, size).await.map_err(|why| look.holding = Err(why));
        let Some((prefix, mut snapshot)) = answer.ok().filter(|(it, _)| it.tree.size() == size) else {
            continue;
        };
        trees.push(prefix.tree.clone());
        if !snapshot.entries.is_empty() {
            snapshot.first_mark = match (known_first_mark, snapshot.first_mark) {
                (None, Some(index)) if shows_first_mark(looks, &prefix.tree, index).await => Some(index),
                (known, _) => known,
            };
        }
        let is_agreed = trees.iter().filter(|tree| **tree == prefix.tree).count() >= copies;
        if snapshot.state_after(&prefix.tree).is_ok()
            && (is_agreed || is_present(roster, &prefix.seal) || nodes_prove(&prefix.tree).await)
        {
            if !snapshot.entries.is_empty() {
                return Some((prefix, snapshot));
            }
            unmarked = Some((prefix, snapshot));
        }
    }
    unmarked
}

async fn shows_first_mark(looks: &[Look], tree: &Frontier, index: u64) -> bool {
    let holders = looks.iter().filter(|look| look.covers(&(index..index + 1)));
    let pieces = join_all(holders.map(|look| look.remote.piece(tree, index / PIECE_ENTRIES))).await;
    let mut marks = pieces.iter().flatten().filter_map(|(it, _)| it[(index % PIECE_ENTRIES) as usize].mark());
    marks.any(|mark| mark.previous.is_none())
}
