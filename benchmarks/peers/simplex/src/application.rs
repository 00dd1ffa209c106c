//! What Simplex leaves to its user: getting readings to the leader, and building, sending, checking and storing blocks.
//!
//! A validator votes to finalize a block, and answers clients from it, only once it has checked every signature
//! in it and synced it. Simplex syncs its own votes before it sends them. Nobody crashes in this benchmark, so
//! nothing reads the blocks back or fetches a missing one, which spares the syncs that Commonware's `marshal` adds.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::Duration;

use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::types::Context;
use commonware_consensus::types::Round;
use commonware_consensus::{Automaton, CertifiableAutomaton, Handoff, Relay};
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::Recipients;
use commonware_utils::channel::oneshot;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::watch;

use crate::block::{Block, Reading, Sensors, Slot, slot_of};
use crate::chain::{Branch, Chain};
use crate::receipt::Receipt;
use crate::setup::Tuning;

/// Sends on one channel of the network.
pub type Outlet = Box<dyn Fn(Recipients<PublicKey>, Vec<u8>) + Send + Sync>;

pub struct Validator {
    pub tuning: Tuning,
    pub sensors: Sensors,
    pub own_key: PublicKey,
    pub leader_of: Box<dyn Fn(u64) -> PublicKey + Send + Sync>,
    pub send_block: Outlet,
    pub send_reading: Outlet,
    pub to_disk: mpsc::Sender<Arc<Block>>,
    pub chain: watch::Sender<Chain>,
    pub clients: Mutex<HashMap<Slot, Client>>,
}

/// Someone who waits at this validator for a reading's receipt.
pub struct Client {
    /// Its request, which is named by the first reading there, and its place in that.
    request: Slot,
    place: u32,
    reading: Reading,
    answers: UnboundedSender<Receipt>,
    /// The last view of the leaders that were sent the reading.
    forwarded_until: u64,
}

impl Validator {
    /// Takes a client's authentic readings. It gets one receipt from each block that has some, and none for a number
    /// that the log has already.
    pub fn submit(&self, readings: &[Reading]) -> UnboundedReceiver<Receipt> {
        let (answers, answered) = unbounded_channel();
        let mut clients = self.clients();
        let forwarded_until = self.forward(readings);
        let chain = self.chain.borrow();
        for (place, &reading) in (0..).zip(readings).filter(|(_, reading)| !chain.holds(slot_of(reading))) {
            let (request, answers) = (slot_of(&readings[0]), answers.clone());
            clients.insert(slot_of(&reading), Client { request, place, reading, answers, forwarded_until });
        }
        answered
    }

    /// Batches are checked side by side, since all the valley's readings pass the leader.
    pub fn on_forwarded(self: &Arc<Self>, message: &[u8]) {
        let (validator, bytes) = (self.clone(), message.to_vec());
        let take = move || validator.add_to_mempool(validator.sensors.authentic(&bytes).unwrap_or_default());
        if message.len() > size_of::<Reading>() { drop(tokio::task::spawn_blocking(take)) } else { take() }
    }

    /// Starts the check and the sync at once, so that both overlap the votes to notarize.
    pub fn on_block(self: &Arc<Self>, message: &[u8]) {
        let Some(block) = Block::from_bytes(message).map(Arc::new) else { return };
        self.keep(&block);
        let validator = self.clone();
        tokio::task::spawn_blocking(move || {
            block.signed.get_or_init(|| validator.sensors.signed(&block.readings));
            validator.chain.send_modify(|_| ());
        });
    }

    /// Appends a finalized block and its ancestors to the log, and answers their clients.
    pub async fn on_finalized(&self, view: u64, digest: Digest, finalization: &[u8]) {
        if view <= self.chain.borrow().finalized_view {
            return;
        }
        let branch = self.until(|chain| stored_branch(chain, digest)).await;
        let mut clients = self.clients();
        self.chain.send_modify(|chain| chain.finalize(&branch));
        for (depth, block) in branch.iter().enumerate() {
            let mut requests = HashMap::new();
            for (position, reading) in (0..).zip(&block.readings) {
                if let Some(Client { request, place, answers, .. }) = clients.remove(&slot_of(reading)) {
                    requests.entry(request).or_insert((answers, Vec::new())).1.push((place, position));
                }
            }
            for (answers, places) in requests.into_values() {
                let _ = answers.send(Receipt::new(places, &branch[depth..], finalization));
            }
        }
        for client in clients.values_mut().filter(|client| client.forwarded_until <= view) {
            client.forwarded_until = self.forward(&[client.reading]);
        }
    }

    /// Appends blocks to the file for ever, with one sync for all that are waiting.
    pub fn store_blocks(&self, blocks: &mpsc::Receiver<Arc<Block>>, mut file: File) -> std::io::Result<()> {
        while let Ok(first) = blocks.recv() {
            let batch: Vec<_> = std::iter::once(first).chain(blocks.try_iter()).collect();
            for block in &batch {
                file.write_all(&[&block.readings.len().to_le_bytes()[..], &block.to_bytes()].concat())?;
            }
            file.sync_data()?;
            self.chain.send_modify(|_| batch.iter().for_each(|block| *block.synced.get_or_init(|| ())));
        }
        Ok(())
    }

    /// Sends readings to the leaders of the next views, and gives the last view that they lead.
    fn forward(&self, readings: &[Reading]) -> u64 {
        let newest = self.chain.borrow().newest_view;
        let last = newest + self.tuning.forward_views;
        let mut leaders: Vec<_> = (newest + 1..=last).map(&self.leader_of).collect();
        leaders.dedup();
        if leaders.contains(&self.own_key) {
            self.add_to_mempool(readings);
        }
        (self.send_reading)(Recipients::Some(leaders), readings.as_flattened().to_vec());
        last.next_multiple_of(self.tuning.term_views.get().into())
    }

    fn add_to_mempool(&self, readings: &[Reading]) {
        self.chain.send_if_modified(|chain| {
            for reading in readings {
                if !chain.holds(slot_of(reading)) {
                    chain.mempool.insert(slot_of(reading), *reading);
                }
            }
            false // Nothing waits for the mempool.
        });
    }

    async fn build(&self, context: Context<Digest, PublicKey>) -> Digest {
        let (_, parent) = context.parent;
        let parent_arrived = self.until(|chain| chain.branch(parent).map(|_| chain.newest_arrived)).await;
        tokio::time::sleep_until((parent_arrived + Duration::from_millis(self.tuning.pace_ms)).into()).await;
        let readings = self.until(|chain| Some(chain.select(&chain.branch(parent)?))).await;
        let block = Arc::new(Block::new(context.round.view().get(), parent, readings));
        block.signed.get_or_init(|| true); // Each was checked on its way into the mempool.
        self.keep(&block);
        block.header.digest()
    }

    fn keep(&self, block: &Arc<Block>) {
        self.chain.send_modify(|chain| chain.insert(block.clone()));
        self.to_disk.send(block.clone()).expect("the disk's thread never ends");
    }

    /// Waits until `find` finds something in the chain.
    async fn until<T>(&self, find: impl Fn(&Chain) -> Option<T>) -> T {
        let mut changes = self.chain.subscribe();
        loop {
            if let Some(found) = find(&changes.borrow_and_update()) {
                return found;
            }
            changes.changed().await.expect("the validator holds the sender");
        }
    }

    fn clients(&self) -> MutexGuard<'_, HashMap<Slot, Client>> {
        self.clients.lock().expect("a panic ends the process")
    }
}

fn stored_branch(chain: &Chain, digest: Digest) -> Option<Branch> {
    chain.branch(digest).filter(|branch| branch.iter().all(|block| block.is_checked_and_synced()))
}

/// The validator, as Simplex's engine calls it.
#[derive(Clone)]
pub struct Application(pub Arc<Validator>);

impl Application {
    /// Works out a reply beside the engine, for as long as the engine wants it.
    fn reply<T: Send + 'static, F>(&self, work: impl FnOnce(Arc<Validator>) -> F) -> oneshot::Receiver<T>
    where
        F: Future<Output = T> + Send + 'static,
    {
        let (mut reply, replied) = oneshot::channel();
        let work = work(self.0.clone());
        tokio::spawn(async move {
            tokio::select! {
                result = work => drop(reply.send(result)),
                () = reply.closed() => (),
            }
        });
        replied
    }
}

impl Automaton for Application {
    type Context = Context<Digest, PublicKey>;
    type Digest = Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Digest> {
        self.reply(async move |validator| validator.build(context).await)
    }

    /// Checks only the block's place. Its contents wait for `certify`, as in Commonware's deferred verification.
    async fn verify(&mut self, context: Self::Context, digest: Digest) -> oneshot::Receiver<bool> {
        self.reply(async move |validator| {
            let header = validator.until(|chain| chain.block(&digest)).await.header;
            (header.view, header.parent) == (context.round.view().get(), context.parent.1)
        })
    }
}

impl CertifiableAutomaton for Application {
    /// A new leader proposes without waiting for the last leader's block to be certified.
    async fn prepare(&mut self, context: Self::Context) -> oneshot::Receiver<Handoff<Digest>> {
        self.reply(async move |validator| Handoff::Vote(validator.build(context).await))
    }

    async fn certify(&mut self, _: Round, digest: Digest) -> oneshot::Receiver<bool> {
        self.reply(async move |validator| {
            validator.until(|chain| Some(chain.is_valid(&stored_branch(chain, digest)?))).await
        })
    }
}

impl Relay for Application {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, digest: Digest, plan: Self::Plan) -> Feedback {
        let block = self.0.chain.borrow().block(&digest);
        if let (Plan::Propose { .. }, Some(block)) = (plan, block) {
            (self.0.send_block)(Recipients::All, block.to_bytes());
        }
        Feedback::Ok
    }
}
