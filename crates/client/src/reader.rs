//! Questions about the log, put to as many nodes as it takes to get an answer that can be believed.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tidewatch_proof::{Entry, Head, NodeId, Receipt, Roster, SensorId};
use tokio::time::timeout;

use crate::{Http, HttpError, SealCache, Verifier};

/// The witnesses asked in a valley whose quorum is larger. With a third of the nodes lying, 16 drawn at
/// random are all liars once in 43 million.
const WITNESSES_DEFAULT: usize = 16;
/// After this long with no answer at all, one more node is asked for each answer that is missing.
const PATIENCE: Duration = Duration::from_millis(500);
/// A question is given up when this many nodes for each answer needed have been asked in vain.
const TRIES_MAX: usize = 16;

/// Reads the log, and trusts no node. Clones share their connections and verified seals.
#[derive(Clone)]
pub struct Reader {
    pub(crate) http: Http,
    pub(crate) seals: Arc<SealCache>,
    /// The order in which nodes are asked: home, then the rest at random.
    pub(crate) order: Vec<NodeId>,
    witnesses: usize,
}

/// Too few nodes gave an answer that verifies.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{answers} of the {needed} answers needed came and verified; {last}")]
pub struct ReadError {
    /// The good answers.
    pub answers: usize,
    /// How many were needed.
    pub needed: usize,
    /// What went wrong with the last node that failed.
    pub last: String,
}

/// Good answers, and why there are too few of them if there are.
pub(crate) struct Survey<T> {
    pub(crate) answers: Vec<(NodeId, T)>,
    pub(crate) shortfall: Option<ReadError>,
}

impl Reader {
    /// A reader that asks `home` first.
    pub fn new(http: Http, seals: Arc<SealCache>, home: NodeId) -> Self {
        let charter = seals.roster().charter();
        let mut order: Vec<_> = (0..).map(NodeId).take(charter.nodes).collect();
        order.shuffle(&mut rand::rng());
        order.sort_by_key(|node| *node != home);
        Self { http, seals, order, witnesses: charter.quorum().min(WITNESSES_DEFAULT) }
    }

    /// Sets how many nodes must answer a question that a liar could answer with old news. The default
    /// is a quorum, or 16 if that is fewer. More than a quorum are never asked for.
    pub fn with_witnesses(self, witnesses: usize) -> Self {
        Self { witnesses: witnesses.clamp(1, self.roster().charter().quorum()), ..self }
    }

    /// The roster that answers are checked against.
    pub fn roster(&self) -> &Arc<Roster> {
        self.seals.roster()
    }

    /// The receipt of the entry at `index`.
    pub async fn receipt(&self, index: u64) -> Result<Receipt, ReadError> {
        let ask = |node| async move {
            let receipt = self.http.receipt(node, index).await?;
            self.seals.receipt(receipt).filter(|receipt| receipt.index == index).ok_or_else(unproven)
        };
        Ok(self.survey(1, ask).await.complete()?.swap_remove(0))
    }

    /// The receipt of a sensor's last entry, as far as any of the witnesses knows.
    pub async fn last(&self, sensor: SensorId) -> Result<Option<Receipt>, ReadError> {
        let ask = |node| async move {
            let Some(receipt) = self.http.sensor(node, sensor).await?.receipt else { return Ok(None) };
            let receipt = self.seals.receipt(receipt).filter(|receipt| receipt.entry.sensor() == sensor);
            receipt.map(Some).ok_or_else(unproven)
        };
        let receipts = self.survey(self.witnesses, ask).await.complete()?;
        Ok(receipts.into_iter().flatten().max_by_key(|receipt| Entry::number(&receipt.entry)))
    }

    /// The newest sealed head that any of the witnesses holds now.
    pub async fn newest(&self) -> Result<Head, ReadError> {
        let heads = self.challenge().await.complete()?;
        Ok(heads.into_iter().max().expect("there is at least one witness"))
    }

    /// Has each witness sign its newest seal together with a new nonce, so that no answer is a replay.
    pub(crate) async fn challenge(&self) -> Survey<Head> {
        let nonce: [u8; 32] = rand::random();
        let ask = |node| async move {
            let fresh = self.http.fresh(node, &nonce).await?;
            let signed = fresh.node == node && fresh.answers(self.roster(), &nonce);
            signed.then(|| self.seals.seal(&fresh.seal)).flatten().map(|seal| seal.head).ok_or_else(unproven)
        };
        self.survey(self.witnesses, ask).await
    }

    /// Asks no more nodes than are needed, and others only in place of those that fail or dawdle. Asking
    /// many and taking the first answers would let liars fill the sample by being quick.
    async fn survey<T, F>(&self, needed: usize, ask: impl Fn(NodeId) -> F) -> Survey<T>
    where
        F: Future<Output = Result<T, HttpError>>,
    {
        let start = |node: &NodeId| {
            let (node, answer) = (*node, ask(*node));
            async move { (node, answer.await) }
        };
        let mut unasked = self.order.iter().take(needed * TRIES_MAX);
        let mut asked = FuturesUnordered::new();
        let (mut answers, mut last, mut more) = (Vec::new(), String::new(), needed);
        while answers.len() < needed {
            for node in unasked.by_ref().take(more) {
                asked.push(start(node));
            }
            more = match timeout(PATIENCE, asked.next()).await {
                Ok(Some((node, Ok(answer)))) => {
                    answers.push((node, answer));
                    0
                }
                Ok(Some((node, Err(error)))) => {
                    last = format!("node {node}: {error}");
                    1
                }
                Ok(None) => break,
                Err(_) => needed - answers.len(),
            };
        }
        let shortfall =
            (answers.len() < needed).then_some(ReadError { answers: answers.len(), needed, last });
        Survey { answers, shortfall }
    }
}

impl<T> Survey<T> {
    fn complete(self) -> Result<Vec<T>, ReadError> {
        self.shortfall.map_or_else(|| Ok(self.answers.into_iter().map(|(_, answer)| answer).collect()), Err)
    }
}

fn unproven() -> HttpError {
    HttpError::Malformed("it does not verify".into())
}
