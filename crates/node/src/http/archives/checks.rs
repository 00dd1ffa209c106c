//! Making sure that an archive serves what a node is about to do without.
//!
//! A node fetches every piece that it drops. In a large valley that would swamp the archives, so the nodes share the work
//! by lot. Those that meet a flaw keep their copies. History that a node skips, and has never held, is only sampled.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::index::sample;
use tidewatch_proof::Holding;
use tidewatch_proof::merkle::Frontier;
use tidewatch_protocol::PIECE_ENTRIES;
use tokio::time::Instant;

use super::lock;
use super::remote::{Answer, Remote};

/// Each stretch is fetched by about so many nodes, or by all. It is the largest segment, which an archive reads as one.
const CHECKERS: u64 = 32;
const STRETCH_PIECES: u64 = 512;
/// A node waits for its samples, so beyond the first few it takes only as many as come in this time.
const SAMPLES: Range<usize> = 3..64;
const SAMPLING_TIME: Duration = Duration::from_secs(2);
/// Few, since they share the node's link with its votes.
const PIECES_AHEAD: usize = 2;
/// After this the archive is asked for its word again, and the check goes on at the next look.
const TURN: Duration = Duration::from_secs(10);
/// A check that has rested this long begins again.
const REST_MAX: Duration = Duration::from_secs(600);

/// How an archive has fared.
#[derive(Default)]
pub(super) struct Checked {
    /// The piece up to which it has served all that was asked, and when it got there.
    served: Option<(u64, Instant)>,
    /// A piece that has failed. It is not sound until it serves that.
    debt: Option<(Frontier, u64)>,
}

/// What every archive is asked for.
pub(super) struct Check<'a> {
    /// The log up to the node's next floor.
    pub(super) tree: &'a Frontier,
    /// The entries of that which the node holds now.
    pub(super) held: Range<u64>,
    pub(super) nodes: u64,
    /// No archive can know them, and they stay the same when a drop is tried again.
    pub(super) lots: &'a RandomState,
}

impl Remote {
    /// Whether it has served all of a check by now.
    pub(super) async fn passes(&self, Check { tree, held, nodes, lots }: &Check<'_>) -> Answer<bool> {
        let (held_end, end) = (held.end.div_ceil(PIECE_ENTRIES), tree.size() / PIECE_ENTRIES);
        let served = lock(&self.checked).served.filter(|(_, at)| at.elapsed() < REST_MAX);
        let start = served.map_or(0, |(piece, _)| piece).max(held.start / PIECE_ENTRIES);
        let drawn =
            (start..held_end).filter(|piece| lots.hash_one(piece / STRETCH_PIECES) % nodes < CHECKERS);
        let mut answers =
            pin!(stream::iter(drawn).map(|piece| self.serve(tree, piece)).buffered(PIECES_AHEAD));
        let began = Instant::now();
        while let Some(piece) = answers.next().await.transpose()? {
            lock(&self.checked).served = Some((piece + 1, Instant::now()));
            if began.elapsed() >= TURN {
                return Ok(false);
            }
        }
        let (skipped, began) = ((end - held_end) as usize, Instant::now());
        let samples =
            sample(&mut StdRng::seed_from_u64(lots.hash_one(end)), skipped, skipped.min(SAMPLES.end));
        for (count, place) in samples.into_iter().enumerate() {
            if count < SAMPLES.start || began.elapsed() < SAMPLING_TIME {
                self.serve(tree, held_end + place as u64).await?;
            }
        }
        self.serve(tree, end - 1).await?;
        Ok(true)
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
