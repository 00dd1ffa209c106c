//! A gateway that forwards signed readings in batches, each gauge's to one node.
//!
//! It takes a tenth of the processor time that a client for each gauge does, so that a small machine can fill its nodes.
//! It verifies every receipt too, but knows no other answer to a refusal than to ask the same node again.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use tidewatch_client::api::{BATCH_ENTRIES_MAX, Outcome};
use tidewatch_client::{Http, Request, Transport, Verifier};
use tidewatch_proof::{NodeId, merkle};
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::gauges::{Place, Saved, Shared};

/// How long readings gather before they are sent, and how long refused ones wait.
const GATHERING: Duration = Duration::from_millis(10);
const RETRY: Duration = Duration::from_millis(200);
const WAIT: Duration = Duration::from_secs(10);

/// The most readings that one thread has with one node.
const WINDOW: usize = 24_000;

/// The readings of one node's gauges, by their turns in the agenda.
#[derive(Default, Clone)]
struct Queue {
    waiting: BTreeSet<usize>,
    sent: usize,
}

pub(crate) async fn hand_in(shared: Arc<Shared>, agenda: Vec<Place>) -> Result<Vec<Saved>> {
    let (http, results) = (Http::new(shared.roster.clone()), Rc::new(RefCell::new(Vec::new())));
    let queues = Rc::new(RefCell::new(vec![Queue::default(); shared.roster.nodes().len()]));
    let (mut turns, agenda) = ((0..agenda.len()).peekable(), Rc::new(agenda));
    while shared.is_running() {
        let now = shared.now();
        while let Some(turn) = turns.next_if(|&turn| shared.planned(agenda[turn]).due <= now) {
            queues.borrow_mut()[shared.home(agenda[turn].0).index()].waiting.insert(turn);
        }
        let batches = Vec::from_iter(queues.borrow_mut().iter_mut().flat_map(Queue::take_batches));
        for batch in batches {
            let (shared, http, results) = (shared.clone(), http.clone(), results.clone());
            let (queues, agenda) = (queues.clone(), agenda.clone());
            spawn_local(async move {
                let (node, count) = (shared.home(agenda[batch[0]].0), batch.len());
                let mut unsaved = Vec::from_iter(batch.iter().map(|&turn| Some(agenda[turn])));
                let note = |place| results.borrow_mut().push(Ok(shared.note_saved(place)));
                if let Err(error) = ask(&shared, &http, node, &mut unsaved, note).await {
                    results.borrow_mut().push(Err(error));
                }
                if unsaved.iter().any(Option::is_some) {
                    sleep(RETRY).await;
                }
                let queue = &mut queues.borrow_mut()[node.index()];
                queue.sent -= count;
                queue.waiting.extend(batch.iter().zip(unsaved).filter_map(|(turn, it)| it.and(Some(turn))));
            });
        }
        sleep(GATHERING).await;
    }
    results.take().into_iter().collect()
}

impl Queue {
    /// The oldest readings that the window has room for.
    fn take_batches(&mut self) -> Vec<Vec<usize>> {
        let oldest = Vec::from_iter(std::iter::from_fn(|| self.waiting.pop_first()).take(WINDOW - self.sent));
        self.sent += oldest.len();
        oldest.chunks(BATCH_ENTRIES_MAX).map(Vec::from).collect()
    }
}

/// Makes one request, and takes out the readings that it gets saved.
async fn ask(
    shared: &Shared,
    http: &Http,
    node: NodeId,
    unsaved: &mut [Option<Place>],
    note_saved: impl Fn(Place),
) -> Result<()> {
    let entries = unsaved.iter().flatten().map(|&place| shared.planned(place).entry.clone()).collect();
    let mut lines = http.submit(Request::new(node, entries, WAIT));
    while let Some(line) = lines.next().await {
        let Some(seal) = &line.seal else { continue };
        let head = shared.seals.seal(seal).context("a seal is false")?.head;
        for (outcome, unsaved) in line.outcomes.iter().zip(&mut *unsaved) {
            if let Outcome::Saved(proof) = outcome
                && let Some(place) = unsaved.take()
            {
                let leaf = shared.planned(place).entry.leaf();
                let holds = merkle::verify_inclusion(proof.index, &leaf, &proof.path, head.size, &head.root);
                ensure!(holds, "a receipt is false");
                note_saved(place);
            }
        }
    }
    Ok(())
}
