//! What a node's word about one entry is worth.

use tidewatch_proof::{Entry, Receipt, Seal};

use super::Refused;
use crate::Verifier;
use crate::api::{Outcome, Reason};

pub(super) enum Verdict {
    /// Proven, or checked by the client itself.
    Settled(Result<Receipt, Refused>),
    Waiting,
    /// A refusal that a correct node might give, and that passes.
    Deferred(Reason),
    /// No correct node would say this.
    False,
}

pub(super) fn verdict(
    entry: &Entry,
    outcome: Outcome,
    seal: Option<&Seal>,
    verifier: &dyn Verifier,
) -> Verdict {
    let logged = match outcome {
        // For an entry that is still unsettled here, the line that told of it was lost.
        Outcome::Waiting | Outcome::Told => return Verdict::Waiting,
        Outcome::Saved(logged) | Outcome::Refused { logged: Some(logged), .. } => logged,
        Outcome::Refused { reason, .. } if reason.may_retry() => return Verdict::Deferred(reason),
        Outcome::Refused { .. } if verifier.entry(entry) => return Verdict::False,
        Outcome::Refused { .. } => return Verdict::Settled(Err(Refused::Invalid)),
    };
    // The proof decides, whatever the node called it.
    match seal.and_then(|seal| verifier.receipt(logged.with_seal(seal.clone()))) {
        Some(receipt) if receipt.entry.payload_bytes() == entry.payload_bytes() => {
            Verdict::Settled(Ok(receipt))
        }
        Some(receipt) if displaces(&receipt.entry, entry) => {
            Verdict::Settled(Err(Refused::NumberTaken(Box::new(receipt))))
        }
        None if seal.is_some_and(|seal| verifier.is_outdated(seal)) => Verdict::Deferred(Reason::NotReady),
        _ => Verdict::False,
    }
}

/// Whether `entry` cannot be appended any more, because `logged` holds its number.
fn displaces(logged: &Entry, entry: &Entry) -> bool {
    logged.sensor() == entry.sensor() && logged.numbers().contains(&entry.key_number())
}
