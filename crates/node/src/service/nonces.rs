//! Clients' nonces on their way into the log.
//!
//! All that come within a moment are hashed into one tree, and only its root goes to the protocol's thread. So no number of
//! them adds to that thread's work, and none is turned away for another's sake. A nonce costs what any open request does.

use std::sync::Arc;
use std::time::Duration;

use tidewatch_proof::{FreshProof, Hash, NonceStep, NonceTree};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::Api;
use crate::bridge::{Bridge, ProofReceiver};
use crate::condition::STALE_MS;
use crate::failure::Failure;

/// The least time between two trees.
const TREES_APART: Duration = Duration::from_millis(50);
/// The leaves of one tree, which is more than the thread can read in that time. Further nonces wait their turn.
const LEAVES_MAX: usize = 1 << 14;

/// A nonce, and who waits for its steps to the tree's root and for that root's proof.
type Leaf = (Hash, oneshot::Sender<(Vec<NonceStep>, ProofReceiver)>);

/// Where handlers hand in nonces.
pub(crate) struct Nonces(mpsc::Sender<Leaf>);

impl Nonces {
    /// With the task that passes them on.
    pub(crate) fn new(bridge: Arc<Bridge>) -> (Self, impl Future<Output = ()>) {
        let (sender, mut receiver) = mpsc::channel::<Leaf>(LEAVES_MAX);
        let task = async move {
            loop {
                let mut leaves = Vec::new();
                receiver.recv_many(&mut leaves, LEAVES_MAX).await;
                let (nonces, waiters): (_, Vec<_>) = leaves.into_iter().unzip();
                let Some(tree) = NonceTree::new(nonces) else { return };
                let proof = bridge.prove(tree.root());
                for (place, waiter) in waiters.into_iter().enumerate() {
                    // It fails if the client has left.
                    let _ = waiter.send((tree.steps(place).collect(), proof.clone()));
                }
                drop((tree, proof));
                sleep(TREES_APART).await;
            }
        };
        (Self(sender), task)
    }

    /// Waits, without end, until the log holds a mark that was made after this call.
    pub(crate) async fn prove(&self, nonce: Hash) -> Result<FreshProof, Failure> {
        let (waiter, placed) = oneshot::channel();
        self.0.send((nonce, waiter)).await.map_err(|_| Failure::not_serving())?;
        let (steps, mut of_root) = placed.await.map_err(|_| Failure::not_serving())?;
        let of_root = of_root.wait_for(Option::is_some).await.ok().and_then(|proof| proof.clone());
        Ok(of_root.ok_or_else(Failure::not_serving)?.preceded_by(steps))
    }
}

impl Api {
    /// The proof for a client's nonce.
    pub(crate) async fn prove(&self, nonce: Hash) -> Result<FreshProof, Failure> {
        self.seal()?;
        let prove = async {
            let proof = self.nonces.prove(nonce).await?;
            // The node may have found meanwhile that it is far behind. It would refuse whatever this proof leads to.
            while !self.bridge.is_serving() {
                sleep(TREES_APART).await;
            }
            Ok(proof)
        };
        timeout(self.patience(STALE_MS), prove).await.map_err(|_| Failure::unproved())?
    }

    /// How long to wait for a nonce: so many milliseconds more than a sound valley can take.
    pub(crate) fn patience(&self, ms: u64) -> Duration {
        (Duration::from_millis(ms) + self.bridge.nonce_time()).min(self.disk_wait())
    }
}
