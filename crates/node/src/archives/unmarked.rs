//! Starting from a snapshot that lies before the log's first mark, because an earlier release has dropped history up to there.
//!
//! No mark proves its states. So the node works them out from the entries, which its seal does prove.

use std::pin::pin;

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewatch_proof::merkle::Frontier;
use tidewatch_proof::{LogState, Snapshot};
use tidewatch_protocol::PIECE_ENTRIES;
use tokio::time::Instant;

use super::checks::{SKIPPED_PIECES_AHEAD, TURN};
use super::remote::{Answer, Remote};

/// What the first pieces of a tree come to.
#[derive(Default)]
pub(crate) struct Replay {
    tree: Frontier,
    pieces: u64,
    state: LogState,
}

impl Replay {
    /// The index that it has come to.
    pub(crate) fn reached(&self) -> u64 {
        self.pieces * PIECE_ENTRIES
    }

    /// Reads on for one turn. It gives the snapshot once it has come to the tree's end.
    pub(crate) async fn go_on(&mut self, remote: &Remote, tree: &Frontier) -> Answer<Option<Snapshot>> {
        if self.tree != *tree {
            *self = Self { tree: tree.clone(), ..Self::default() };
        }
        let (left, began) = (stream::iter(self.pieces..tree.size() / PIECE_ENTRIES), Instant::now());
        let mut pieces = pin!(left.map(|piece| remote.piece(tree, piece)).buffered(SKIPPED_PIECES_AHEAD));
        while let Some((entries, _)) = pieces.try_next().await? {
            self.state.extend(self.reached(), &entries);
            self.pieces += 1;
            if began.elapsed() >= TURN {
                return Ok(None);
            }
        }
        if self.state.mark.is_some() {
            return Err("gives a snapshot that leaves out its mark".into());
        }
        Ok(Some(Snapshot {
            before: tree.clone(),
            sensors: self.state.sensors.to_vec(),
            ..Snapshot::default()
        }))
    }
}
