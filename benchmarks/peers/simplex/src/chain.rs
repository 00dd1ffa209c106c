//! A validator's blocks, its mempool and its log. The log takes a reading only as its sensor's next.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Instant;

use commonware_cryptography::sha256::Digest;

use crate::block::{Block, Reading, Slot, slot_of};

pub const GENESIS: Digest = Digest([0; 32]);
pub const BLOCK_READINGS_MAX: usize = 20_000;

/// The blocks after the last finalized one, oldest first.
pub type Branch = Vec<Arc<Block>>;

pub struct Chain {
    pub log: Vec<Reading>,
    /// Authentic readings that this validator may propose.
    pub mempool: BTreeMap<Slot, Reading>,
    pub finalized_view: u64,
    pub newest_view: u64,
    pub newest_arrived: Instant,
    finalized: Digest,
    unfinalized: HashMap<Digest, Arc<Block>>,
    last_numbers: HashMap<u32, u64>,
}

impl Chain {
    pub fn new() -> Self {
        Self {
            log: Vec::new(),
            mempool: BTreeMap::new(),
            finalized_view: 0,
            newest_view: 0,
            newest_arrived: Instant::now(),
            finalized: GENESIS,
            unfinalized: HashMap::new(),
            last_numbers: HashMap::new(),
        }
    }

    pub fn insert(&mut self, block: Arc<Block>) {
        if block.header.view > self.newest_view {
            (self.newest_view, self.newest_arrived) = (block.header.view, Instant::now());
        }
        self.unfinalized.entry(block.header.digest()).or_insert(block);
    }

    pub fn block(&self, digest: &Digest) -> Option<Arc<Block>> {
        self.unfinalized.get(digest).cloned()
    }

    /// The branch that ends in `digest`, if all of it has arrived.
    pub fn branch(&self, mut digest: Digest) -> Option<Branch> {
        let mut branch = Vec::new();
        while digest != self.finalized {
            let block = self.block(&digest)?;
            digest = block.header.parent;
            branch.push(block);
        }
        branch.reverse();
        Some(branch)
    }

    pub fn holds(&self, (sensor, number): Slot) -> bool {
        number <= self.last_number(sensor)
    }

    /// The mempool's readings that may follow the branch.
    pub fn select(&self, branch: &Branch) -> Vec<Reading> {
        let mut follows = self.sequence();
        for reading in branch.iter().flat_map(|block| &block.readings) {
            follows(reading);
        }
        self.mempool.values().filter(|reading| follows(reading)).take(BLOCK_READINGS_MAX).copied().collect()
    }

    pub fn is_valid(&self, branch: &Branch) -> bool {
        branch.iter().all(|block| block.signed.get() == Some(&true))
            && branch.iter().flat_map(|block| &block.readings).all(self.sequence())
    }

    pub fn finalize(&mut self, branch: &Branch) {
        assert!(self.is_valid(branch), "a quorum finalized an invalid block");
        for block in branch {
            for reading in &block.readings {
                let (sensor, number) = slot_of(reading);
                self.last_numbers.insert(sensor, number);
                self.mempool.remove(&(sensor, number));
            }
            self.log.extend(&block.readings);
            (self.finalized_view, self.finalized) = (block.header.view, block.header.digest());
        }
        self.unfinalized.retain(|_, block| block.header.view > self.finalized_view);
    }

    fn last_number(&self, sensor: u32) -> u64 {
        self.last_numbers.get(&sensor).copied().unwrap_or(0)
    }

    /// Takes readings in turn, and says of each whether it is its sensor's next after the log and those taken.
    fn sequence(&self) -> impl FnMut(&Reading) -> bool {
        let mut taken = HashMap::new();
        move |reading| {
            let (sensor, number) = slot_of(reading);
            let last = taken.entry(sensor).or_insert_with(|| self.last_number(sensor));
            let is_next = number == *last + 1;
            *last += u64::from(is_next);
            is_next
        }
    }
}
