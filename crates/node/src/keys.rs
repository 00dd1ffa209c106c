//! The keys that a node's threads share, so that a submitted entry's signature is checked once.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

use tidewatch_proof::{Entry, NodeId, NodeSecret, NodeSignature, Roster, SensorId, Signers, VoteSignature};
use tidewatch_protocol::{Keys, RosterKeys, Verdict};

use crate::bell::Bell;
use crate::checkers;

/// The signatures of entries that this process has checked, under any roster.
pub(crate) static CHECKED_ENTRIES: AtomicU64 = AtomicU64::new(0);

/// The roster's keys, with a memory of each sensor's last entry that was checked alone and found true.
///
/// Alone, a signature costs ten times what it does in a batch. And such an entry comes several times: to the HTTP
/// thread, from there to the engine, and again whenever its gauge repeats the request.
pub(crate) struct SharedKeys {
    keys: Arc<RosterKeys>,
    /// Rings when the checkers have a verdict.
    bell: Arc<Bell>,
    verified: Mutex<HashMap<SensorId, Entry>>,
    /// The entries that the engine is being handed, which the HTTP thread has found true.
    handed: Mutex<Vec<Entry>>,
}

/// Entries on their way to the engine.
pub(crate) struct Handed {
    pub(crate) entries: Vec<Entry>,
    /// The keys that have found them true, if any. An engine that has other keys by now checks them again.
    pub(crate) checked_by: Option<Arc<SharedKeys>>,
}

impl Handed {
    pub(crate) fn hand_to<T>(self, engine: impl FnOnce(Vec<Entry>) -> T) -> T {
        let Some(keys) = self.checked_by else { return engine(self.entries) };
        let handed = || keys.handed.lock().unwrap_or_else(PoisonError::into_inner);
        handed().clone_from(&self.entries);
        let answer = engine(self.entries);
        handed().clear();
        answer
    }
}

impl SharedKeys {
    pub(crate) fn new(roster: Arc<Roster>, secret: NodeSecret, bell: Arc<Bell>) -> Self {
        let keys = Arc::new(RosterKeys::new(roster, secret));
        Self { keys, bell, verified: Mutex::default(), handed: Mutex::default() }
    }
}

fn check_anew(keys: &RosterKeys, entries: &[Entry]) -> bool {
    CHECKED_ENTRIES.fetch_add(entries.len() as u64, Relaxed);
    keys.check_entries(entries)
}

impl Keys for SharedKeys {
    fn sign_vote(&self, message: &[u8]) -> VoteSignature {
        self.keys.sign_vote(message)
    }

    fn sum_votes(&self, parts: &[VoteSignature]) -> Option<VoteSignature> {
        self.keys.sum_votes(parts)
    }

    fn check_votes(&self, signers: &Signers, message: &[u8], signature: &VoteSignature) -> bool {
        self.keys.check_votes(signers, message, signature)
    }

    fn sign_header(&self, message: &[u8]) -> NodeSignature {
        self.keys.sign_header(message)
    }

    fn check_header(&self, author: NodeId, message: &[u8], signature: &NodeSignature) -> bool {
        self.keys.check_header(author, message, signature)
    }

    fn check_entries(&self, entries: &[Entry]) -> bool {
        let are_among = |all: &[Entry]| {
            let mut all = all.iter();
            entries.iter().all(|entry| all.any(|known| known == entry))
        };
        if are_among(&self.handed.lock().unwrap_or_else(PoisonError::into_inner)) {
            return true;
        }
        let [entry] = entries else { return check_anew(&self.keys, entries) };
        let verified = || self.verified.lock().unwrap_or_else(PoisonError::into_inner);
        if verified().get(&entry.sensor()) == Some(entry) {
            return true;
        }
        let is_true = check_anew(&self.keys, entries);
        if is_true {
            verified().insert(entry.sensor(), entry.clone());
        }
        is_true
    }

    fn begin_check(&self, entries: Vec<Entry>) -> Verdict {
        if entries.len() < tidewatch_protocol::knob!("INLINE", checkers::BATCH_ENTRIES_MIN) as usize {
            return Arc::new(self.check_entries(&entries).into());
        }
        let (keys, bell) = (self.keys.clone(), self.bell.clone());
        let check = Box::new(move |part: &[Entry]| check_anew(&keys, part));
        checkers::begin(entries, checkers::THREADS_MAX, check, Box::new(move || bell.ring()))
    }

    fn check_ahead(&self, entries: Vec<Entry>) -> Verdict {
        let keys = self.keys.clone();
        checkers::begin(entries, 1, Box::new(move |part| check_anew(&keys, part)), Box::new(|| {}))
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_proof::{Gap, Payload, Valley};

    use super::*;

    #[test]
    fn a_remembered_entry_lets_no_forgery_pass() {
        let valley = Valley::new([1; 32], 4, 1).unwrap();
        let keys = Arc::new(SharedKeys::new(
            Arc::new(valley.roster.clone()),
            valley.nodes[0].clone(),
            Arc::new(Bell::new().unwrap()),
        ));
        let gap = |to| Payload::Gap(Gap { sensor: SensorId(0), from: 1, to });
        let signed = valley.sensors[0].sign(&valley.roster.params().network, &gap(1)).unwrap();
        let other_payload = Entry::new(&gap(2), signed.signature()).unwrap();
        let other_signature = Entry::new(&gap(1), [0; 64]).unwrap();

        for forged in [other_payload, other_signature] {
            let checked = Handed { entries: vec![signed.clone()], checked_by: Some(keys.clone()) };
            assert!(checked.hand_to(
                |it| keys.check_entries(&it) && !keys.check_entries(&[it[0].clone(), forged.clone()])
            ));
            assert!(keys.check_entries(std::slice::from_ref(&signed)));
            assert!(!keys.check_entries(&[signed.clone(), forged.clone()]));
            // Twice, since a failure must not be remembered as a success.
            assert!((0..2).all(|_| !keys.check_entries(std::slice::from_ref(&forged))));
        }
    }
}
