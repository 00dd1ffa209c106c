//! The nonces for which the protocol's thread owes the HTTP thread a proof.

use std::sync::Arc;
use std::time::Duration;

use tidewatch_proof::Hash;
use tidewatch_protocol::{Engine, Input, Proved, Time};

use crate::bridge::ProofSender;

/// How often the engine is told that a nonce is still waited for.
const REMIND_EVERY: Duration = Duration::from_secs(1);

/// They are few, since they come at a pace and no request waits for long.
#[derive(Default)]
pub(crate) struct Proofs {
    owed: Vec<Owed>,
    delivered: Option<Arc<Proved>>,
}

struct Owed {
    nonce: Hash,
    hand_in_at: Time,
    waiters: ProofSender,
}

impl Proofs {
    pub(crate) fn owe(&mut self, nonce: Hash, waiters: ProofSender) {
        self.owed.push(Owed { nonce, hand_in_at: Time::ZERO, waiters });
    }

    /// Gives the engine the nonces that are due, and returns whether there were any. Each is handed in once even if nobody
    /// waits for it, since its round tells a node that refuses at once that an outage is over.
    pub(crate) fn hand_in(&mut self, now: Time, engine: &mut dyn Engine) -> bool {
        let mut has_any = false;
        for owed in self.owed.iter_mut().filter(|owed| owed.hand_in_at <= now) {
            engine.handle(now, Input::Nonce(owed.nonce));
            owed.hand_in_at = now + REMIND_EVERY;
            has_any = true;
        }
        self.owed.retain(|owed| !owed.waiters.is_closed());
        has_any
    }

    /// Passes on what the engine has proved, if that is news.
    pub(crate) fn deliver(&mut self, proved: Arc<Proved>) {
        if self.delivered.replace(proved.clone()).is_some_and(|last| Arc::ptr_eq(&last, &proved)) {
            return;
        }
        self.owed.retain(|owed| {
            let Some(proof) = proved.proof_of(&owed.nonce) else { return true };
            owed.waiters.send_replace(Some(proof));
            false
        });
    }
}
