//! Checking what nodes say, at the cost of one pairing for each seal.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use tidewatch_proof::{Entry, FreshProof, Hash, Params, Receipt, Roster, Seal, SensorId, merkle};
use tokio::sync::watch;

use crate::api::{Page, SensorLast};

/// Seals remembered: several seconds' worth at the fastest pace.
const SEALS_MAX: usize = 256;

/// The signature checks that a client needs.
pub trait Verifier: Send + Sync {
    /// A valid seal of the same head as `seal`: that one, or one that was verified before.
    ///
    /// Many quorums can sign one head, so two nodes may show different seals of it. Handing back the
    /// known one spares a pairing, and still never lets an unchecked signature into a receipt.
    fn seal(&self, seal: &Seal) -> Option<Seal>;

    /// Whether [`Verifier::seal`] refuses this one [for its age](Seal::is_outdated), so that a node which is only late may show it.
    fn is_outdated(&self, _seal: &Seal) -> bool {
        false
    }

    /// Whether the entry is signed by its sensor.
    fn entry(&self, entry: &Entry) -> bool;

    /// The valley's present size, if that can change.
    fn params(&self) -> Option<Params> {
        None
    }

    /// The receipt with a valid seal, if its path leads there.
    ///
    /// The entry's own signature is not checked again: a quorum did so before it was sealed.
    fn receipt(&self, receipt: Receipt) -> Option<Receipt> {
        receipt.verify_path().ok()?;
        Some(Receipt { seal: self.seal(&receipt.seal)?, ..receipt })
    }

    /// Whether the proof's mark was sealed after this nonce was drawn.
    fn is_fresh(&self, proof: &FreshProof, nonce: &Hash) -> bool {
        proof.verify_paths(nonce).is_ok() && self.seal(&proof.mark.seal).is_some()
    }
}

/// A roster that remembers the seals it has verified. Share one among all the clients of a process.
pub struct SealCache {
    roster: watch::Sender<Arc<Roster>>,
    checks: Mutex<VecDeque<Arc<Check>>>,
    keeper: Keeper,
    /// Whether a restore has undone a change of any roster that it has had.
    pub(crate) has_gone_back: AtomicBool,
}

type Keeper = Box<dyn Fn(&Roster) + Send + Sync>;

/// A seal that has been checked, or is being checked by one thread while others wait for the result.
struct Check {
    seal: Seal,
    valid: OnceLock<bool>,
}

impl SealCache {
    /// An empty cache.
    pub fn new(roster: Arc<Roster>) -> Self {
        Self {
            roster: watch::Sender::new(roster),
            checks: Mutex::default(),
            keeper: Box::new(|_| {}),
            has_gone_back: false.into(),
        }
    }

    /// Has `keep` store each later roster before it is used. A client that forgot it would trust retired keys again.
    pub fn on_change(&mut self, keep: impl Fn(&Roster) + Send + Sync + 'static) {
        self.keeper = Box::new(keep);
    }

    /// The roster that seals are checked against.
    pub fn roster(&self) -> Arc<Roster> {
        self.roster.borrow().clone()
    }

    /// The same, now and after each change.
    pub fn rosters(&self) -> watch::Receiver<Arc<Roster>> {
        self.roster.subscribe()
    }

    /// Goes on under this roster of the same valley, if it [outranks](Roster::outranks) the present one.
    pub fn advance(&self, next: Arc<Roster>) {
        let is_later = || next.outranks(&self.roster());
        if is_later() {
            (self.keeper)(&next);
        }
        let mut checks = self.checks.lock().unwrap_or_else(PoisonError::into_inner);
        if is_later() {
            self.has_gone_back.fetch_or(!next.follows_from(&self.roster()), SeqCst);
            self.roster.send_replace(next);
            checks.clear();
        }
    }

    /// A verifier that takes [outdated](Seal::is_outdated) seals too, for those who compare the nodes' logs.
    pub fn of_any_age(&self) -> impl Verifier {
        AnyAge(self)
    }

    /// The valid seal of the latest round, among those that it remembers.
    pub(crate) fn newest(&self) -> Option<Seal> {
        let checks = self.checks.lock().unwrap_or_else(PoisonError::into_inner);
        let valid = checks.iter().filter(|check| check.valid.get() == Some(&true));
        valid.map(|check| &check.seal).max_by_key(|seal| seal.head.round).cloned()
    }

    /// The remembered check that `fits`, or else a new one of `seal`.
    fn check_for(&self, seal: &Seal, fits: impl Fn(&Check) -> bool) -> Arc<Check> {
        let mut checks = self.checks.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(check) = checks.iter().find(|check| fits(check)) {
            return check.clone();
        }
        // False seals are forgotten first, so that a liar cannot push out the true ones.
        checks.retain(|check| check.valid.get() != Some(&false));
        checks.truncate(SEALS_MAX - 1);
        let check = Arc::new(Check { seal: seal.clone(), valid: OnceLock::new() });
        checks.push_front(check.clone());
        check
    }

    fn outcome(&self, check: &Check) -> Option<Seal> {
        check.valid.get_or_init(|| check.seal.verify(&self.roster()).is_ok()).then(|| check.seal.clone())
    }

    fn valid(&self, seal: &Seal) -> Option<Seal> {
        let same_head = self.check_for(seal, |check| {
            check.seal.head == seal.head && (check.valid.get() != Some(&false) || check.seal == *seal)
        });
        // A false seal of this head, still being checked when we came, must not condemn a true one.
        self.outcome(&same_head).or_else(|| self.outcome(&self.check_for(seal, |check| check.seal == *seal)))
    }
}

struct AnyAge<'a>(&'a SealCache);

impl Verifier for AnyAge<'_> {
    fn seal(&self, seal: &Seal) -> Option<Seal> {
        self.0.valid(seal)
    }

    fn entry(&self, entry: &Entry) -> bool {
        self.0.entry(entry)
    }
}

impl Verifier for SealCache {
    fn seal(&self, seal: &Seal) -> Option<Seal> {
        self.valid(seal).filter(|seal| !self.is_outdated(seal))
    }

    fn is_outdated(&self, seal: &Seal) -> bool {
        seal.is_outdated(&self.roster.borrow())
    }

    fn entry(&self, entry: &Entry) -> bool {
        self.roster().check_entries(std::slice::from_ref(entry))
    }

    fn params(&self) -> Option<Params> {
        Some(self.roster.borrow().params())
    }
}

impl Page {
    /// A valid seal that covers these entries at these indices, if the page proves it.
    pub fn verify(&self, verifier: &dyn Verifier) -> Option<Seal> {
        let head = &self.seal.head;
        let leaves: Vec<Hash> = self.entries.iter().map(Entry::leaf).collect();
        let proven =
            leaves.is_empty() || merkle::verify_range(self.from, &leaves, &self.proof, head.size, &head.root);
        proven.then(|| verifier.seal(&self.seal)).flatten()
    }

    /// The tree that its log had at this size, if the page's entries reach from there or over it.
    pub(crate) fn tree_at(&self, size: u64) -> Option<merkle::Frontier> {
        let count = size.checked_sub(self.from).filter(|&count| count <= self.entries.len() as u64)?;
        let (head, leaves) = (&self.seal.head, Vec::from_iter(self.entries.iter().map(Entry::leaf)));
        let mut frontier = merkle::prefix_frontier(self.from, &leaves, &self.proof, head.size, &head.root)?;
        leaves[..count as usize].iter().for_each(|&leaf| frontier.push(leaf));
        Some(frontier)
    }

    /// Whether its entries are proved to be in this tree. True ones are, if the page's seal is of no shorter a log: the
    /// tree's peaks are then subtrees of that log too, so the page's own proof leads up to them.
    pub(crate) fn is_in(&self, tree: &merkle::Frontier) -> bool {
        let leaves = Vec::from_iter(self.entries.iter().map(Entry::leaf));
        let given = Vec::from_iter(self.outside().into_iter().zip(&self.proof));
        let subtree = |range| tree.peak(&range).or_else(|| Some(*given.iter().find(|it| it.0 == range)?.1));
        merkle::range_proof(self.from..self.from + leaves.len() as u64, tree.size(), subtree)
            .is_some_and(|proof| merkle::verify_range(self.from, &leaves, &proof, tree.size(), &tree.root()))
    }
}

impl SensorLast {
    /// Whether this proves that the sensor had no number above its receipt's saved when `nonce` was drawn. The receipt itself is
    /// not checked, nor that the seals are of one log.
    pub fn is_last(&self, sensor: SensorId, nonce: &Hash, verifier: &dyn Verifier) -> bool {
        let number = self.receipt.as_ref().map_or(0, |receipt| receipt.entry.number());
        self.state.as_ref().is_some_and(|it| it.state.last == number)
            && self.has_fresh_state(sensor, nonce, verifier)
    }

    /// Whether its state is the sensor's, in a log that holds all that was saved when `nonce` was drawn.
    pub(crate) fn has_fresh_state(&self, sensor: SensorId, nonce: &Hash, verifier: &dyn Verifier) -> bool {
        let (Some(state), Some(fresh)) = (&self.state, &self.fresh) else { return false };
        state.sensor == sensor
            && fresh.is_covered_by(&state.mark.seal.head)
            && state.verify_paths().is_ok()
            && verifier.is_fresh(fresh, nonce)
            && verifier.seal(&state.mark.seal).is_some()
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::{Head, Valley};

    use super::*;

    #[test]
    fn a_false_seal_neither_passes_nor_condemns_a_true_one_of_its_head() {
        let valley = Valley::new([1; 32], 4, 1).unwrap();
        let seal = |round| valley.seal(Head { round, size: 0, root: [0; 32] });
        let (true_seal, cache) = (seal(1), SealCache::new(Arc::new(valley.roster.clone())));
        let false_seal = Seal { signature: seal(2).signature, ..true_seal.clone() };

        assert_eq!(cache.seal(&false_seal), None);
        assert_eq!(cache.seal(&true_seal), Some(true_seal.clone()));
        assert_eq!(cache.seal(&false_seal), Some(true_seal.clone()));
        for round in 2..2 * SEALS_MAX as u64 {
            let head = Head { round, ..true_seal.head };
            assert_eq!(cache.seal(&Seal { head, ..true_seal.clone() }), None);
        }
        assert_eq!(cache.seal(&false_seal), Some(true_seal), "false seals pushed out the true one");
    }
}
