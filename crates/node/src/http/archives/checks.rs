//! Making sure that an archive serves what a node is about to do without.
//!
//! A node fetches every piece that it drops or skips. In a large valley that would swamp the archives, so the nodes share the work
//! by lot. Those that meet a flaw keep their copies. It passes over only what it has never held, and
//! a correct peer has checked and dropped. What it has never held gets one turn before the skip, and the rest is in [arrears](super::arrears).

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidewatch_proof::Holding;
use tidewatch_proof::merkle::Frontier;
use tidewatch_protocol::PIECE_ENTRIES;
use tokio::time::Instant;

use super::lock;
use super::remote::{Answer, Remote};

/// Each stretch is fetched by about so many nodes, or by all. It is the largest segment, which an archive reads as one.
const CHECKERS: u64 = 32;
pub(super) const STRETCH_PIECES: u64 = 512;
/// Few, since they share the node's link with its votes. A node that is about to skip casts none.
const PIECES_AHEAD: usize = 2;
pub(super) const SKIPPED_PIECES_AHEAD: usize = 6;
/// After this the archive is asked for its word again, and the check goes on at the next look.
pub(super) const TURN: Duration = Duration::from_secs(10);
/// A check that has rested this long begins again.
const REST_MAX: Duration = Duration::from_secs(600);

/// How an archive has fared.
#[derive(Default)]
pub(super) struct Checked {
    /// The piece up to which it has served all that was asked, and when it got there.
    served: Option<(u64, Instant)>,
    /// Whether that was for a skip, which passes over pieces that a drop may not.
    is_skip: bool,
    /// A piece that has failed. It is not sound until it serves that.
    debt: Option<(Frontier, u64)>,
}

/// What every archive is asked for.
pub(super) struct Check<'a> {
    /// The log up to the node's next floor.
    pub(super) tree: &'a Frontier,
    /// The entries of that which must all be served first, such as those that the node holds now.
    pub(super) held: Range<u64>,
    /// Later entries, which are asked for until a turn ends.
    pub(super) skipped: Range<u64>,
    pub(super) nodes: u64,
    /// No archive can know them, and they stay the same when a drop is tried again.
    pub(super) lots: &'a RandomState,
}

impl Remote {
    /// Whether it has served all of a check by now.
    pub(super) async fn passes(&self, check: &Check<'_>) -> Answer<bool> {
        let Check { tree, held, skipped, nodes, lots } = check;
        let [held, skipped] =
            [held, skipped].map(|it| it.start / PIECE_ENTRIES..it.end.div_ceil(PIECE_ENTRIES));
        let is_skip = !skipped.is_empty();
        let served = {
            let mut checked = lock(&self.checked);
            let has_holes = std::mem::replace(&mut checked.is_skip, is_skip) && !is_skip;
            checked.served.take_if(|(_, at)| has_holes || at.elapsed() >= REST_MAX);
            checked.served
        };
        let start = served.map_or(0, |(piece, _)| piece).max(held.start);
        let pieces = (start..held.end).chain(start.max(held.end).max(skipped.start)..skipped.end);
        let ahead = if is_skip { SKIPPED_PIECES_AHEAD } else { PIECES_AHEAD };
        let drawn = pieces.filter(|piece| lots.hash_one(piece / STRETCH_PIECES) % nodes < CHECKERS);
        let mut answers = pin!(stream::iter(drawn).map(|piece| self.serve(tree, piece)).buffered(ahead));
        let began = Instant::now();
        while let Some(piece) = answers.next().await.transpose()? {
            lock(&self.checked).served = Some((piece + 1, Instant::now()));
            match began.elapsed() >= TURN {
                true if piece < held.end => return Ok(false),
                true => break,
                false => {}
            }
        }
        if let Some(last) = held.chain(skipped).next_back() {
            self.serve(tree, last).await?;
        }
        Ok(true)
    }

    /// The index that its check has come to.
    pub(super) fn served_up_to(&self) -> Option<u64> {
        lock(&self.checked).served.map(|(piece, _)| piece * PIECE_ENTRIES)
    }

    /// Has it serve what it owes, if it says that it is well. If it is not, what it has served counts no more.
    pub(super) async fn settle(&self, holding: &Holding) -> Answer<()> {
        if holding.is_stuck {
            lock(&self.checked).served.take_if(|(piece, _)| holding.size < *piece * PIECE_ENTRIES);
            return Ok(());
        }
        let debt = lock(&self.checked).debt.take();
        if let Some((tree, piece)) = debt {
            self.serve(&tree, piece).await?;
        }
        Ok(())
    }

    async fn serve(&self, tree: &Frontier, piece: u64) -> Answer<u64> {
        let answer = self.piece(tree, piece).await;
        answer.map(|_| piece).inspect_err(|_| lock(&self.checked).debt = Some((tree.clone(), piece)))
    }
}
