//! Reads that reach below the floor. Clients get their answers under the newest seal, and never learn of the archives.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures_util::future::try_join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tidewatch_proof::SensorId;
use tidewatch_protocol::PIECE_ENTRIES;
use tidewatch_store::{ReadError, Want};

use super::{Archives, Remote, lock};

/// The most loans for one read. A time proof's search takes the most, which is about ten, or dozens in a backlog.
const LOANS_MAX: usize = 128;

impl Archives {
    /// Reads again and again, and borrows what each try has lacked, beginning with `want`.
    pub(crate) async fn satisfy<T, E, Read>(
        &self,
        mut want: Want,
        read: impl Fn() -> Read,
    ) -> Result<Result<T, ReadError>, E>
    where
        Read: Future<Output = Result<Result<T, ReadError>, E>>,
    {
        let _turn = self.borrowers.acquire().await;
        for _ in 0..LOANS_MAX {
            let lent = self.borrow(want).await;
            // If the floor has risen meanwhile, the loan was refused, and the next try asks for one that fits.
            match lent.map(|()| read()) {
                None => break,
                Some(read) => match read.await? {
                    Err(ReadError::Archived(next)) => want = next,
                    outcome => return Ok(outcome),
                },
            }
        }
        Ok(Err(ReadError::Archived(want)))
    }

    /// Makes one loan, and tells whether it could.
    pub(crate) async fn borrow_in_turn(&self, want: Want) -> bool {
        let _turn = self.borrowers.acquire().await;
        self.borrow(want).await.is_some()
    }

    async fn borrow(&self, want: Want) -> Option<()> {
        match want {
            Want::Pieces { first, count } => self.borrow_pieces(first, count).await,
            Want::Index(sensor, number) => self.borrow_index(sensor, number).await,
        }
    }

    async fn borrow_pieces(&self, first: u64, count: u64) -> Option<()> {
        for remote in self.remotes() {
            if self.borrow_from(&remote, first..first + count).await.is_some() {
                return Some(());
            }
        }
        None
    }

    async fn borrow_from(&self, remote: &Arc<Remote>, pieces: Range<u64>) -> Option<()> {
        let tree = &self.log.floor_tree();
        let lacking = Vec::from_iter(pieces.filter(|&piece| !self.log.has_loan(piece)));
        let fetch = async |piece| {
            remote.piece(tree, piece).await.map(|(entries, path)| self.log.lend_piece(piece, entries, &path))
        };
        // It goes last before it is asked, so that one which hangs is passed over even if this read is given up.
        let is_it = |other: &Arc<_>| Arc::ptr_eq(other, remote);
        lock(&self.remotes).sort_by_key(is_it);
        try_join_all(lacking.into_iter().map(fetch)).await.ok()?;
        lock(&self.remotes).sort_by_key(|other| !is_it(other));
        Some(())
    }

    /// A number belongs to the first entry that covers it. A reading always is that, but no proof shows it of a gap. So
    /// all archives are asked, and only a gap waits for the last of them.
    async fn borrow_index(&self, sensor: SensorId, number: u64) -> Option<()> {
        let ask = |remote: Arc<Remote>| async move {
            let index = remote.index(sensor, number).await.filter(|&index| index < self.log.floor())?;
            self.borrow_from(&remote, index / PIECE_ENTRIES..index / PIECE_ENTRIES + 1).await;
            Some(index)
        };
        let mut answers = FuturesUnordered::from_iter(self.remotes().into_iter().map(ask));
        let mut named = BTreeSet::new();
        while let Some(index) = answers.next().await {
            if self.log.has_loan_of(sensor, number) {
                return Some(());
            }
            named.extend(index);
        }
        for index in named {
            self.borrow_pieces(index / PIECE_ENTRIES, 1).await?;
            if self.log.lend_index(sensor, number, index) {
                return Some(());
            }
        }
        None
    }
}
