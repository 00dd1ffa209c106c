//! Mending a node's damaged pieces from the archives, since its peers may all have dropped them.

use std::sync::Arc;

use futures_util::future::join_all;
use tidewatch_protocol::{Basis, PIECE_ENTRIES};
use tidewatch_store::Reader;
use tokio::task::spawn_blocking;
use tracing::warn;

use super::remote::Remote;

/// The pieces that are tried at one look.
const PIECES_MAX: usize = 64;

/// Takes the archives, each with the size that it vouches for. Where the node no longer knows a piece's root, `copies` of
/// them must give the same entries.
pub(super) async fn mend(log: &Reader, archives: &[(Arc<Remote>, u64)], copies: usize) {
    let mut from = 0;
    for _ in 0..PIECES_MAX {
        let Some(piece) = log.first_damaged(from) else { return };
        let holders = archives.iter().filter(|(_, size)| piece < size / PIECE_ENTRIES);
        let answers = join_all(holders.map(|(remote, _)| remote.unproved_piece(piece))).await;
        let (answers, log) = (Vec::from_iter(answers.into_iter().flatten()), log.clone());
        if answers.is_empty() {
            return;
        }
        let write = move || {
            answers.iter().try_for_each(|entries| {
                let is_agreed = answers.iter().filter(|other| *other == entries).count() >= copies;
                log.mend(piece, entries, if is_agreed { Basis::Agreement } else { Basis::Hearsay })
            })
        };
        if let Ok(Err(error)) = spawn_blocking(write).await {
            return warn!("A damaged piece of the log cannot be mended: {error}");
        }
        from = piece + 1;
    }
}
