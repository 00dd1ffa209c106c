//! Both ends of CoAP: what strangers send to a node, and what lying nodes answer to firmware.

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use coap_lite::{CoapOption, MessageClass, Packet, RequestType, ResponseType};
use tidewatch_firmware::{self as firmware, Edition, KeyStore, Settled, SoftwareKeys, Spool, VoteKey};
use tidewatch_node::coap::{Endpoint, Verdict};
use tidewatch_proof::{Entry, NodeId, Receipt, Roster, StateProof, Tagger};
use tidewatch_protocol::Log;
use tidewatch_store::{MemoryDisk, Owner, Reader, Store};

use crate::encode;
use crate::history::{LOG, ROUND_END, state_proof};

const ECHO: CoapOption = CoapOption::Unknown(252);
const STEPS_MAX: usize = 48;

static READER: LazyLock<Reader> = LazyLock::new(|| {
    let owner = Owner::of(&LOG.valley.roster.first(), NodeId(0));
    let mut store = Store::create(MemoryDisk::new(), owner).expect("a store in memory");
    store.append(&LOG.entries, &Vec::from_iter(LOG.entries.iter().map(Entry::leaf))).expect("memory");
    store.publish(LOG.receipt(0).seal).expect("memory");
    store.reader()
});

static EDITIONS: LazyLock<Vec<(Edition, Vec<VoteKey>)>> =
    LazyLock::new(|| vec![edition(&LOG.valley.roster.first()), edition(&LOG.valley.roster)]);

fn new_endpoint() -> Endpoint {
    let mut endpoint = Endpoint::new(READER.clone(), [1; 32]);
    endpoint.set_roster(LOG.valley.roster.clone().into());
    endpoint
}

/// It only names the sender, since an endpoint has no socket.
fn peer() -> SocketAddr {
    SocketAddr::from(([192, 0, 2, 1], 1))
}

/// Datagrams, each with whether its sender has proved its address. One that has not gets no more than it sent.
pub(crate) fn coap(mut script: &[u8]) -> bool {
    let (mut endpoint, now) = (new_endpoint(), Duration::ZERO);
    endpoint.take_tags(Tagger::new(LOG.valley.roster.clone().into(), [2; 32]));
    let challenge = endpoint.admit(now, peer(), &request("r", LOG.entries[1].bytes())).err().flatten();
    let echo = challenge.and_then(|it| Packet::from_bytes(&it).ok()?.get_first_option(ECHO).cloned());
    let (echo, mut is_served) = (echo.expect("a receipt takes a challenge"), false);
    let steps = std::iter::from_fn(|| <(bool, Vec<u8>)>::deserialize(&mut script).ok());
    for (is_proved, mut datagram) in steps.take(STEPS_MAX) {
        if is_proved && let Ok(mut packet) = Packet::from_bytes(&datagram) {
            packet.add_option(ECHO, echo.clone());
            datagram = packet.to_bytes_unlimited().unwrap_or_default();
        }
        let answer = match endpoint.admit(now, peer(), &datagram) {
            Ok(mut job) => {
                job.take_unchecked(&READER);
                endpoint.finish(now, &job, Verdict::Taken { is_logged: false, lag: now })
            }
            Err(answer) => answer,
        };
        let answer = answer.unwrap_or_default();
        let has_echo = datagram.windows(echo.len()).any(|it| it == echo);
        assert!(has_echo || answer.len() <= datagram.len(), "a stranger's datagram is amplified");
        let served = [ResponseType::Changed, ResponseType::Content].map(MessageClass::Response);
        is_served |= Packet::from_bytes(&answer).is_ok_and(|it| served.contains(&it.header.code));
    }
    is_served
}

pub(crate) fn coap_seeds() -> Vec<Vec<u8>> {
    let posts = ["", "e", "r", "w", "s", "l"].map(|path| request(path, LOG.entries[1].bytes()));
    let marks = [request("marks/after/515", &[])];
    // An endpoint alone refuses these two, which wait for a round. So they share a script with one that it serves.
    let ends = ["marks/newest", "sensors/1/state", "marks/after/515"].map(|path| (true, request(path, &[])));
    let parts =
        ["order", "closing", "holders/0", "nodes/0"].map(|it| request(&format!("rosters/1/{it}"), &[]));
    posts
        .iter()
        .chain(&marks)
        .chain(&parts)
        .map(|it| encode(&[(false, it), (true, it)]))
        .chain([encode(&ends)])
        .collect()
}

fn request(path: &str, payload: &[u8]) -> Vec<u8> {
    let (mut packet, method) =
        (Packet::new(), if payload.is_empty() { RequestType::Get } else { RequestType::Post });
    packet.header.code = MessageClass::Request(method);
    path.split_terminator('/').for_each(|part| packet.add_option(CoapOption::UriPath, part.into()));
    packet.payload = payload.into();
    packet.to_bytes().expect("it is short")
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Answer {
    Datagram(Vec<u8>),
    /// A request for a part of a roster gets that part, and any other gets this payload. Then these bytes are changed.
    Fitting {
        payload: Vec<u8>,
        flips: Vec<(u16, u8)>,
    },
}

/// Answers to a gauge of whose two readings only the first is in the log. The first byte says whether it has slept
/// through the change.
pub(crate) fn firmware(mut script: &[u8]) -> bool {
    let is_awake = script.split_off_first() == Some(&1);
    let (mut gauge, mut endpoint) = (new_gauge(is_awake), new_endpoint());
    let (mut now, mut datagram, mut is_saved) = (Duration::ZERO, [0; _], false);
    for answer in std::iter::from_fn(|| Answer::deserialize(&mut script).ok()).take(STEPS_MAX) {
        now = now.max(gauge.deadline().unwrap_or_default());
        let (node, length) = gauge.poll(now, &mut datagram).unwrap_or_default();
        let answer = match answer {
            Answer::Datagram(bytes) => bytes,
            Answer::Fitting { payload, flips } => {
                let is_get = MessageClass::from(datagram[1]) == MessageClass::Request(RequestType::Get);
                let part = is_get.then(|| endpoint.admit(now, peer(), &datagram[..length]).err()?).flatten();
                let mut bytes =
                    part.unwrap_or([&[0x62, 0x44], &datagram[2..4], &[1, 0, 0xff], &payload[..]].concat());
                crate::flip(&mut bytes, &flips);
                bytes
            }
        };
        if let Some(settled) = gauge.receive(now, node, &answer).unwrap_or(None) {
            assert_eq!((settled, gauge.next_settled(now)), (Settled::Saved(1), None));
            is_saved = true;
        }
        assert!(EDITIONS.starts_with(&gauge.keys().valley().editions), "a false roster is in force");
    }
    is_saved
}

pub(crate) fn firmware_seeds() -> Vec<Vec<u8>> {
    let proof = |Receipt { index, path, seal, .. }: &Receipt| {
        let numbers = encode(&[*index, seal.head.round, seal.head.size]);
        [&numbers[..], &seal.signature.0, seal.signers.bytes(), path.as_flattened()].concat()
    };
    let StateProof { state, path, mark, .. } = state_proof(ROUND_END);
    let leaf = encode(&(5u8, state, path.len() as u8));
    let state = [&leaf, path.as_flattened(), &[3], mark.entry.bytes(), &proof(&mark)].concat();
    let receipt = [vec![2], proof(&LOG.receipt(1))].concat();
    let answer = |payload| encode(&Answer::Fitting { payload, flips: vec![(40, 0)] });
    [(0, answer(receipt.clone()).repeat(STEPS_MAX)), (1, answer(receipt)), (1, answer(state))]
        .map(|(is_awake, answers)| [vec![is_awake], answers].concat())
        .into()
}

fn new_gauge(is_awake: bool) -> firmware::Gauge<SoftwareKeys<'static, Flash>, Memory> {
    let settings = firmware::Settings {
        sensor: 0,
        addresses: 2,
        answer_wait: Duration::from_millis(180),
        bytes_per_s: 0,
        receipt_interval: Duration::ZERO,
        first_id: 0,
    };
    let flash = Flash { editions: EDITIONS[..=usize::from(is_awake)].into(), staged: Vec::new() };
    let keys = SoftwareKeys::new(flash, &LOG.valley.sensors[0].seed());
    let mut gauge = firmware::Gauge::new(settings, keys, Memory::default());
    let time_ms = LOG.entries[1].reading(1).expect("it is a reading").time_ms;
    for _ in 0..2 {
        gauge.record(time_ms, &[firmware::Measurement { kind: 1, exponent: -3, value: 0 }]).expect("room");
    }
    gauge
}

fn edition(roster: &Roster) -> (Edition, Vec<VoteKey>) {
    let (authority, params) = (roster.authority().expect("it has one"), roster.params());
    let first =
        Edition::first(authority.threshold, &Vec::from_iter(authority.holders.iter().map(|it| it.key)));
    let keys = roster.nodes().iter().flat_map(|node| firmware::expand_key(&node.keys.vote_key));
    (Edition { epoch: params.epoch, seated_in: params.seated_in, ..first }, keys.collect())
}

struct Flash {
    /// Each that has been in force, with its keys.
    editions: Vec<(Edition, Vec<VoteKey>)>,
    staged: Vec<VoteKey>,
}

impl KeyStore for Flash {
    fn valley(&self) -> firmware::Valley<'_> {
        let (edition, vote_keys) = self.editions.last().expect("it begins with one");
        firmware::Valley { network: LOG.valley.roster.params().network, epoch: edition.seated_in, vote_keys }
    }

    fn edition(&self) -> Option<Edition> {
        Some(self.editions.last()?.0)
    }

    fn stage(&mut self, node: usize, key: &VoteKey) -> bool {
        self.staged.splice(node.., [*key]);
        true
    }

    fn commit(&mut self, edition: &Edition, staged: usize) -> bool {
        let keys = if staged == 0 { self.valley().vote_keys } else { &self.staged[..staged] };
        self.editions.push((*edition, keys.to_vec()));
        true
    }
}

#[derive(Default)]
struct Memory {
    entries: Vec<firmware::Entry>,
    released: u64,
}

impl Spool for Memory {
    fn last(&self) -> u64 {
        self.entries.len() as u64
    }

    fn append(&mut self, entry: &firmware::Entry, released: u64) -> bool {
        self.entries.push(entry.clone());
        self.released = released;
        true
    }

    fn read(&self, place: u64) -> Option<firmware::Entry> {
        self.entries.get(place as usize - 1).cloned()
    }

    fn released(&self) -> u64 {
        self.released
    }

    fn release(&mut self, place: u64) {
        self.released = place;
    }
}
