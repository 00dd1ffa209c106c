//! Making sure that an archive serves what a node is about to do without.
//!
//! A node fetches every such piece. In a large valley that would swamp the archives, so the nodes share the work by lot.
//! Those that meet a flaw keep their copies.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tidewatch_proof::Holding;
use tidewatch_proof::merkle::Frontier;
use tidewatch_protocol::PIECE_ENTRIES;
use tokio::time::Instant;

use super::lock;
use super::looks::{Look, nth_largest};
use super::remote::{Answer, Remote, STRETCH_PIECES};

/// Each stretch is fetched by about so many nodes, or by all. It is the largest segment, which an archive reads as one.
const CHECKERS: u64 = 32;
/// Few, since they share the node's link with its votes. A node that is about to skip casts none.
const PIECES_AHEAD: usize = 2;
pub(crate) const SKIPPED_PIECES_AHEAD: usize = 6;
/// After this the archive is asked for its word again, and the check goes on at the next look.
pub(crate) const TURN: Duration = Duration::from_secs(10);
/// A check that has rested this long begins again.
const REST_MAX: Duration = Duration::from_secs(600);

/// What the archives are asked for.
pub(crate) struct Check<'a> {
    /// A tree that has these entries.
    pub(crate) tree: &'a Frontier,
    pub(crate) indices: Range<u64>,
    /// Whether the node serves. If it does not, stuck archives count too, since they may be stuck for want of this node.
    pub(crate) is_serving: bool,
    pub(crate) nodes: u64,
    /// No archive can know them, and they stay the same when a check is tried again.
    pub(crate) lots: &'a RandomState,
}

impl Check<'_> {
    /// Gives a turn to each archive that vouches for the entries. Returns the index up to which so many have served them by
    /// now, unless too few are left that may.
    pub(crate) async fn run(&self, looks: &mut [Look], copies: usize) -> Option<u64> {
        let counts = |it: &Holding| it.covers(&self.indices) && !(it.is_stuck && self.is_serving);
        let holders = Vec::from_iter(looks.iter_mut().filter(|it| it.holding.as_ref().is_ok_and(counts)));
        if holders.len() < copies {
            return None;
        }
        let turn = async |look: &mut Look| {
            look.remote.take_turn(self).await.map_err(|why| look.holding = Err(why)).ok()
        };
        nth_largest(join_all(holders.into_iter().map(turn)).await.into_iter().flatten(), copies)
    }
}

impl Remote {
    async fn take_turn(&self, check: &Check<'_>) -> Answer<u64> {
        let Check { tree, indices, is_serving, nodes, lots } = check;
        let pieces = indices.start / PIECE_ENTRIES..indices.end.div_ceil(PIECE_ENTRIES);
        let leads_on =
            |(served, at): &(Range<u64>, Instant)| served.contains(&pieces.start) && at.elapsed() < REST_MAX;
        let served = lock(&self.checked).served.take().filter(leads_on);
        let start = served.as_ref().map_or(pieces.start, |(served, _)| served.end);
        lock(&self.checked).served = served;
        let ahead = if *is_serving { PIECES_AHEAD } else { SKIPPED_PIECES_AHEAD };
        let drawn = (start..pieces.end).filter(|it| lots.hash_one(it / STRETCH_PIECES) % nodes < CHECKERS);
        let mut answers = pin!(stream::iter(drawn).map(|piece| self.serve(tree, piece)).buffered(ahead));
        let began = Instant::now();
        while let Some(piece) = answers.next().await.transpose()? {
            lock(&self.checked).served = Some((pieces.start..piece + 1, Instant::now()));
            if began.elapsed() >= TURN && piece + 1 < pieces.end {
                return Ok((piece + 1) * PIECE_ENTRIES);
            }
        }
        self.serve(tree, pieces.end - 1).await.map(|_| indices.end)
    }

    /// Forgets what it has served or failed, if it no longer vouches for that. Has it serve what it owes, if it says that it is well.
    pub(crate) async fn settle(&self, holding: &Holding) -> Answer<()> {
        let covers =
            |pieces: &Range<u64>| holding.covers(&(pieces.start * PIECE_ENTRIES..pieces.end * PIECE_ENTRIES));
        lock(&self.checked).served.take_if(|(pieces, _)| !covers(pieces));
        let debt = lock(&self.checked).debt.take_if(|_| !holding.is_stuck);
        if let Some((tree, piece)) = debt.filter(|&(_, piece)| covers(&(piece..piece + 1))) {
            self.serve(&tree, piece).await?;
        }
        Ok(())
    }

    async fn serve(&self, tree: &Frontier, piece: u64) -> Answer<u64> {
        let answer = self.piece(tree, piece).await;
        answer.map(|_| piece).inspect_err(|_| lock(&self.checked).debt = Some((tree.clone(), piece)))
    }
}
