//! Having a nonce sealed, following a few sensors, asking where the log ends, and showing a seal. These requests have places of their own, so
//! they take none from gauges.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use coap_lite::ResponseType;
use tidewatch_client::api::{Reason, UpdateQuery};

use super::admission::Sender;
use super::answer::Answer;
use super::message::{Question, Request};
use super::{Endpoint, seals};
use crate::service::Api;
use crate::service::client::{CLIENT, Client, DiskShare, address_of};

/// Addresses share so many places evenly.
const SHARED: usize = 1024;
/// Beyond that, an address may have a few while all have fewer than so many.
const OWN: usize = 4;
const OPEN_MAX: usize = 16 * SHARED;
/// An update is kept until its blocks have been fetched, so it has fewer sensors and rows than over HTTP.
const SENSORS_MAX: usize = 16;
const ROWS_MAX: u32 = 128;

/// The requests that wait for their proofs: for each address, their senders and message IDs, and its turn at the disk.
#[derive(Default)]
pub(super) struct Nonces {
    open: HashMap<IpAddr, (HashSet<(SocketAddr, u16)>, DiskShare)>,
    count: usize,
}

/// A request that has a place. It ends with [`Nonces::finish`].
pub(super) struct NonceJob {
    question: Question,
    pub(super) request: Request,
    sender: Sender,
    disk: DiskShare,
}

impl NonceJob {
    pub(super) async fn answer(&self, api: &Arc<Api>) -> Answer {
        let error = |code, why: &str| Answer::Error(code, why.into());
        let client = Arc::new(Client::new(address_of(self.sender.peer.ip()), self.disk.clone()));
        match &self.question {
            &Question::Nonce(nonce, known_index) => match api.prove(nonce).await {
                Ok(proof) => Answer::Fresh { proof: Box::new(proof), known_index },
                Err(_) => error(ResponseType::ServiceUnavailable, "no round has sealed the nonce"),
            },
            Question::Get(query) => CLIENT.scope(client, query.answer_slowly(api)).await,
            Question::Seal(seal) => CLIENT.scope(client, seals::show(api, seal.clone())).await,
            Question::Update(query) if !query.has_sensors_up_to(SENSORS_MAX) => {
                error(ResponseType::BadRequest, "name 1 to 16 sensors, by rising ids")
            }
            Question::Update(query) => {
                let limit = Some(query.limit.unwrap_or(ROWS_MAX).min(ROWS_MAX));
                match CLIENT.scope(client, api.update(UpdateQuery { limit, ..query.clone() })).await {
                    Ok(answer) => {
                        Answer::Payload(ResponseType::Changed, borsh::to_vec(&answer).unwrap_or_default())
                    }
                    Err(_) => error(ResponseType::ServiceUnavailable, "there is no such update now"),
                }
            }
        }
    }
}

impl Nonces {
    /// `None` unless the datagram is such a request. Then a job, or else what to send back at once, if anything.
    pub(super) fn admit(
        &mut self,
        endpoint: &mut Endpoint,
        now: Duration,
        peer: SocketAddr,
        datagram: &[u8],
    ) -> Option<Result<NonceJob, Option<Vec<u8>>>> {
        let (mut request, question) = Request::parse_question(datagram)?;
        if matches!(&question, Question::Get(query) if endpoint.can_answer(query)) {
            return None;
        }
        let is_seal = matches!(question, Question::Seal(_));
        let is_public = is_seal || matches!(&question, Question::Get(query) if query.subject.is_public());
        let sender = endpoint.admission.identify(now, peer, request.echo());
        let (address, key) = (address_of(peer.ip()), (peer, request.id()));
        if self.open.get(&address).is_some_and(|(open, _)| open.contains(&key)) {
            return Some(Err(request.acknowledge()));
        }
        let own = self.open.get(&address).map_or(0, |(open, _)| open.len());
        let has_room = (own * self.open.len()).max(self.count) < SHARED || own < OWN && self.count < OPEN_MAX;
        let cost = match question {
            Question::Nonce(..) => 1,
            Question::Seal(_) => seals::COST_ENTRIES,
            Question::Update(_) | Question::Get(_) => super::query::COST_ENTRIES,
        };
        let refusal = if !sender.is_proved {
            Answer::Challenge { logged: None }
        } else if endpoint.is_private && !is_public {
            Answer::private()
        } else if !endpoint.is_serving && !is_seal {
            Answer::refused(Reason::NotReady)
        } else if !has_room || !endpoint.admission.admit(now, sender, cost) {
            Answer::refused(Reason::Overloaded)
        } else {
            let (open, disk) = self.open.entry(address).or_default();
            open.insert(key);
            self.count += 1;
            return Some(Ok(NonceJob { question, request, sender, disk: disk.clone() }));
        };
        Some(Err(endpoint.write(now, sender, &request, refusal)))
    }

    /// The job's answer, and where it goes.
    pub(super) fn finish(
        &mut self,
        endpoint: &mut Endpoint,
        now: Duration,
        NonceJob { request, sender, .. }: NonceJob,
        answer: Answer,
    ) -> (SocketAddr, Option<Vec<u8>>) {
        let address = address_of(sender.peer.ip());
        let (open, _) = self.open.entry(address).or_default();
        open.remove(&(sender.peer, request.id()));
        if open.is_empty() {
            self.open.remove(&address);
        }
        self.count -= 1;
        (sender.peer, endpoint.write(now, sender, &request, answer))
    }
}
