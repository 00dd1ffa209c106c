//! Reads that reach below the floor. Clients get their answers under the newest seal, and never learn of the archives.

use std::sync::Arc;

use futures_util::future::{join_all, try_join_all};
use tidewatch_proof::SensorId;
use tidewatch_protocol::PIECE_ENTRIES;
use tidewatch_store::{ReadError, Want};

use super::{Archives, lock};

/// The most loans for one read. A time proof's search takes the most, which is about ten.
const LOANS_MAX: usize = 32;

impl Archives {
    /// Reads again and again, and borrows what each try has lacked, beginning with `want`.
    pub(in crate::http) async fn satisfy<T, E, Read>(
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
    pub(in crate::http) async fn borrow_in_turn(&self, want: Want) -> bool {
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
        let tree = &self.log.floor_tree();
        for remote in self.remotes() {
            let lacking = Vec::from_iter((first..first + count).filter(|&piece| !self.log.has_loan(piece)));
            let fetch = async |piece| {
                remote
                    .piece(tree, piece)
                    .await
                    .map(|(entries, path)| self.log.lend_piece(piece, entries, &path))
            };
            // It goes last before it is asked, so that one which hangs is passed over even if this read is given up.
            let is_it = |other: &Arc<_>| Arc::ptr_eq(other, &remote);
            lock(&self.remotes).sort_by_key(is_it);
            if try_join_all(lacking.into_iter().map(fetch)).await.is_ok() {
                lock(&self.remotes).sort_by_key(|other| !is_it(other));
                return Some(());
            }
        }
        None
    }

    /// A number belongs to the first entry that covers it, which no proof shows. So every archive is asked.
    async fn borrow_index(&self, sensor: SensorId, number: u64) -> Option<()> {
        let remotes = self.remotes();
        let named = join_all(remotes.iter().map(|remote| remote.index(sensor, number))).await;
        let named = std::collections::BTreeSet::from_iter(named.into_iter().flatten());
        for index in named.into_iter().filter(|&index| index < self.log.floor()) {
            self.borrow_pieces(index / PIECE_ENTRIES, 1).await?;
            if self.log.lend_index(sensor, number, index) {
                return Some(());
            }
        }
        None
    }
}
