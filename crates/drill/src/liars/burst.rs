//! `burst`: all liars save up their shares of short replies, and spend them on every correct node at one moment.
//!
//! One datagram of probes that claim to know nothing draws dozens of certificates, which leave ahead of the shards.

use tidewatch_proof::Round;
use tidewatch_protocol::election::Office;
use tidewatch_protocol::message::{Message, Probe};
use tidewatch_protocol::order::Known;
use tidewatch_protocol::{PAYLOAD_BYTES_MAX, Time};

use super::{Kit, Trick};

/// The rounds from one burst to the next.
const EVERY_ROUNDS: Round = 8;

/// The rounds that each probe asks about, up to the newest seal.
const ASKED_ROUNDS: usize = 6;

#[derive(Default)]
pub(super) struct Burst {
    bursts: Round,
}

impl Trick for Burst {
    fn tick(&mut self, kit: &mut Kit) -> Time {
        let due = kit.status.round / EVERY_ROUNDS;
        if std::mem::replace(&mut self.bursts, due) < due {
            let (offices, known) =
                (vec![Office::default(); kit.params.lanes.into()], vec![Known::default(); ASKED_ROUNDS]);
            let from = (kit.status.sealed_round + 1).saturating_sub(ASKED_ROUNDS as Round);
            let probe = Message::Probe(Probe { nonce: 0, sealed: 0, offices, from, known }).encode();
            let payload = probe.repeat(PAYLOAD_BYTES_MAX / probe.len());
            kit.band.clone().correct().iter().for_each(|&to| kit.send_bytes(to, payload.clone()));
            kit.lied();
        }
        Time::MAX
    }
}
