//! `/n`: having a nonce sealed. These requests have places of their own, so they take none from gauges.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use coap_lite::ResponseType;
use tidewatch_client::api::Reason;
use tidewatch_proof::{FreshProof, Hash};

use super::Gate;
use super::admission::Sender;
use super::message::{Answer, Request};
use crate::http::client::address_of;

/// Addresses share so many places evenly.
const SHARED: usize = 1024;
/// Beyond that, an address may have a few while all have fewer than so many.
const OWN: usize = 4;
const OPEN_MAX: usize = 16 * SHARED;

/// The requests that wait for their proofs: for each address, their senders and message IDs.
#[derive(Default)]
pub(super) struct Nonces {
    open: HashMap<IpAddr, HashSet<(SocketAddr, u16)>>,
    count: usize,
}

/// A request that has a place. It ends with [`Nonces::finish`].
pub(super) struct NonceJob {
    pub(super) nonce: Hash,
    pub(super) request: Request,
    sender: Sender,
    known_index: Option<u64>,
}

impl Nonces {
    /// `None` unless the datagram is such a request. Then a job, or else what to send back at once, if anything.
    pub(super) fn admit(
        &mut self,
        gate: &mut Gate,
        now: Duration,
        peer: SocketAddr,
        datagram: &[u8],
    ) -> Option<Result<NonceJob, Option<Vec<u8>>>> {
        let (mut request, nonce, known_index) = Request::parse_nonce(datagram)?;
        let sender = gate.admission.identify(now, peer, request.echo());
        let (address, key) = (address_of(peer.ip()), (peer, request.id()));
        if self.open.get(&address).is_some_and(|open| open.contains(&key)) {
            return Some(Err(request.acknowledge()));
        }
        let own = self.open.get(&address).map_or(0, HashSet::len);
        let has_room = (own * self.open.len()).max(self.count) < SHARED || own < OWN && self.count < OPEN_MAX;
        let refusal = if !sender.is_proved {
            Answer::Challenge { logged: None }
        } else if !gate.is_serving {
            Answer::refused(Reason::NotReady)
        } else if !has_room || !gate.admission.admit(now, sender, 1) {
            Answer::refused(Reason::Overloaded)
        } else {
            self.open.entry(address).or_default().insert(key);
            self.count += 1;
            return Some(Ok(NonceJob { nonce, request, sender, known_index }));
        };
        Some(Err(gate.write(now, sender, &request, refusal)))
    }

    /// The job's answer, and where it goes.
    pub(super) fn finish(
        &mut self,
        gate: &mut Gate,
        now: Duration,
        NonceJob { request, sender, known_index, .. }: NonceJob,
        proof: Option<FreshProof>,
    ) -> (SocketAddr, Option<Vec<u8>>) {
        let address = address_of(sender.peer.ip());
        let open = self.open.entry(address).or_default();
        open.remove(&(sender.peer, request.id()));
        if open.is_empty() {
            self.open.remove(&address);
        }
        self.count -= 1;
        let answer = match proof {
            Some(proof) => Answer::Fresh { proof: Box::new(proof), known_index },
            None => Answer::Error(ResponseType::ServiceUnavailable, "no round has sealed the nonce".into()),
        };
        (sender.peer, gate.write(now, sender, &request, answer))
    }
}
