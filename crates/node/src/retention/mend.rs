//! Mending a node's damaged pieces from the archives, since its peers may all have dropped them.

use futures_util::future::join_all;
use tidewatch_protocol::{Basis, PIECE_ENTRIES};
use tidewatch_store::Reader;
use tokio::task::spawn_blocking;
use tracing::warn;

use crate::archives::looks::Look;

/// The pieces that are tried at one look.
const PIECES_MAX: usize = 64;

/// Where the node no longer knows a piece's root, `copies` archives must give the same entries.
pub(super) async fn mend(log: &Reader, looks: &[Look], copies: usize) {
    let mut from = 0;
    for _ in 0..PIECES_MAX {
        let Some(piece) = log.first_damaged(from) else { return };
        let holders =
            looks.iter().filter(|look| look.covers(&(piece * PIECE_ENTRIES..(piece + 1) * PIECE_ENTRIES)));
        let answers = join_all(holders.map(|look| look.remote.unproved_piece(piece))).await;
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
