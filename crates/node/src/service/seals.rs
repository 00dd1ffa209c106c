//! Seals that only somebody outside the valley still has.

use tidewatch_proof::{Round, Seal};

use super::Api;
use crate::bridge::Bridge;

impl Api {
    /// Anyone may show a seal, and thousands of gauges may show the same, so only news costs a pairing.
    pub(crate) fn is_news(&self, seal: &Seal) -> bool {
        self.bridge.wants_seal_after().is_some_and(|round| seal.head.round > round)
    }
}

/// The round after which clients are asked for a seal. They are not while one of a lost log may still be running.
pub(crate) fn asked_after(bridge: &Bridge) -> Option<Round> {
    bridge.wants_seal_after().filter(|_| !bridge.place().standing.roster.may_repeat_lost_rounds())
}
