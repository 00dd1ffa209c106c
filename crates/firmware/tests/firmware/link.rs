//! One gauge, a radio link and scripted nodes, on a virtual clock.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use coap_lite::{CoapOption, MessageClass, MessageType, Packet, ResponseType};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidewatch_firmware::{Gauge, Measurement, REQUEST_BYTES_MAX, Settled, Spool, Unrecorded, VoteKey};
use tidewatch_proof::{Entry, Head, Receipt, Valley, merkle};

use crate::{Memory, proof, reading, vote_keys};

const ECHO: CoapOption = CoapOption::Unknown(252);
const LEVEL: [Measurement; 1] = [Measurement { kind: 1, exponent: -3, value: 7 }];
/// The headers of IPv4 and UDP.
const HEADER_BYTES: usize = 28;
/// What a datagram with a receipt is counted as: that of 1,000 nodes, with a path of 14 hashes.
const RECEIPT_BYTES: usize = 6 + 1 + 197 + 14 * 32;

static VALLEY: LazyLock<Valley> = LazyLock::new(|| Valley::new([1; 32], 4, 1).unwrap());
static KEYS: LazyLock<Vec<VoteKey>> = LazyLock::new(|| vote_keys(&VALLEY.roster));

#[derive(Debug, Clone, Copy, PartialEq)]
enum Act {
    Well,
    Dead,
    Refuses,
    /// Drops entries, but hands over true receipts of those that are in the log.
    Censors,
    /// Challenges every request.
    Doubts,
    ForgesSeals,
    /// Shows a true receipt of the log's first entry, whatever was asked.
    SwapsReceipts,
}

enum Event {
    Arrives(u16, Packet),
    Sealed(Vec<Entry>),
    Expires(u16, u16),
    Answer(u16, Vec<u8>),
}

struct World {
    gauge: Gauge<'static, Memory>,
    acts: Vec<Act>,
    loss: f64,
    log: Vec<Entry>,
    /// When each reading was recorded, and how long each waited.
    recorded: Vec<Duration>,
    waits: Vec<Duration>,
    settled: Vec<Settled>,
    requests: usize,
    bytes: usize,
    now: Duration,
    events: BTreeMap<(Duration, u64), Event>,
    held: BTreeMap<(u16, u16), Packet>,
    random: SmallRng,
}

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

impl World {
    fn new(acts: &[Act], spool: Memory, seed: u64) -> Self {
        let valley = tidewatch_firmware::Valley {
            network: VALLEY.roster.params().network,
            epoch: 1,
            vote_keys: &KEYS,
        };
        let (recorded, waits) = (vec![ms(0); spool.entries.len()], Vec::new());
        Self {
            gauge: Gauge::new(valley, 0, &VALLEY.sensors[0].seed(), spool, acts.len() as u16, seed),
            acts: acts.to_vec(),
            loss: 0.0,
            log: Vec::new(),
            recorded,
            waits,
            settled: Vec::new(),
            requests: 0,
            bytes: 0,
            now: ms(0),
            events: BTreeMap::new(),
            held: BTreeMap::new(),
            random: SmallRng::seed_from_u64(!seed),
        }
    }

    fn report(&mut self, count: usize, period_ms: u64) {
        for _ in 0..count {
            self.gauge.record(0, &LEVEL).unwrap();
            self.recorded.push(self.now);
            self.pass(period_ms);
        }
    }

    fn pass(&mut self, span_ms: u64) {
        let (end, mut datagram) = (self.now + ms(span_ms), [0; REQUEST_BYTES_MAX]);
        loop {
            if let Some((node, length)) = self.gauge.poll(self.now, &mut datagram) {
                self.requests += 1;
                self.travel(length, Event::Arrives(node, Packet::from_bytes(&datagram[..length]).unwrap()));
            }
            let deadline = self.gauge.deadline().unwrap_or(Duration::MAX);
            assert!(deadline > self.now, "a deadline that has passed would make the firmware spin");
            match self.events.first_entry().filter(|first| first.key().0 <= deadline.min(end)) {
                Some(first) => {
                    self.now = first.key().0;
                    let event = first.remove();
                    self.happen(event);
                }
                None if deadline <= end => self.now = deadline,
                None => return self.now = end,
            }
        }
    }

    fn after(&mut self, span_ms: std::ops::Range<u64>, event: Event) {
        self.events.insert((self.now + ms(self.random.random_range(span_ms)), self.random.random()), event);
    }

    fn travel(&mut self, bytes: usize, event: Event) {
        self.bytes += HEADER_BYTES + bytes;
        if !self.random.random_bool(self.loss) {
            self.after(30..70, event);
        }
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Arrives(node, request) => self.take(node, request),
            Event::Sealed(entries) => {
                for entry in entries {
                    self.log.extend(entry.follows(self.log.len() as u64).then_some(entry));
                }
                self.answer_held();
            }
            Event::Expires(node, id) => {
                let Some(request) = self.held.remove(&(node, id)) else { return };
                self.answer(node, request, ResponseType::Changed, vec![0, 0, 0]);
            }
            Event::Answer(node, datagram) => {
                self.settled.extend(self.gauge.receive(self.now, node, &datagram));
                let saved = &self.recorded[self.waits.len()..self.gauge.spool().released() as usize];
                self.waits.extend(saved.iter().map(|&recorded| self.now - recorded));
            }
        }
    }

    fn take(&mut self, node: u16, request: Packet) {
        let (entries, id) = (Entry::parse_run(&request.payload).unwrap(), request.header.message_id);
        assert!(VALLEY.roster.check_entries(&entries));
        let (act, is_proved) =
            (self.acts[usize::from(node)], request.get_first_option(ECHO) == Some(&vec![node as u8; 8]));
        match act {
            Act::Dead => {}
            _ if self.held.contains_key(&(node, id)) => {}
            _ if !is_proved || act == Act::Doubts => {
                self.answer(node, request, ResponseType::Unauthorized, vec![])
            }
            Act::Refuses => self.answer(node, request, ResponseType::ServiceUnavailable, vec![]),
            _ => {
                if act == Act::Well {
                    self.after(250..550, Event::Sealed(entries));
                }
                self.after(1_500..1_501, Event::Expires(node, id));
                self.held.insert((node, id), request);
                self.answer_held();
            }
        }
    }

    fn answer_held(&mut self) {
        for ((node, id), request) in std::mem::take(&mut self.held) {
            let last = Entry::parse_run(&request.payload).unwrap().pop().unwrap();
            let mut receipt = match self.acts[usize::from(node)] {
                Act::ForgesSeals => receipt(std::slice::from_ref(&last), 0),
                Act::SwapsReceipts if !self.log.is_empty() => receipt(&self.log, 0),
                _ if last.number() <= self.log.len() as u64 => receipt(&self.log, last.number() - 1),
                _ => {
                    self.held.insert((node, id), request);
                    continue;
                }
            };
            receipt.seal.head.round += u64::from(self.acts[usize::from(node)] == Act::ForgesSeals);
            let start = if receipt.entry == last { vec![2] } else { [&[3], receipt.entry.bytes()].concat() };
            self.answer(node, request, ResponseType::Changed, [start, proof(&receipt)].concat());
        }
    }

    fn answer(&mut self, node: u16, mut packet: Packet, code: ResponseType, payload: Vec<u8>) {
        assert_eq!(packet.header.get_type(), MessageType::NonConfirmable);
        packet.clear_all_options();
        if code == ResponseType::Unauthorized {
            packet.add_option(ECHO, vec![node as u8; 8]);
        }
        (packet.header.code, packet.payload) = (MessageClass::Response(code), payload);
        let datagram = packet.to_bytes().unwrap();
        let bytes = if packet.payload.len() > 3 { RECEIPT_BYTES } else { datagram.len() };
        self.travel(bytes, Event::Answer(node, datagram));
    }
}

fn receipt(log: &[Entry], index: u64) -> Receipt {
    let (leaves, size) = (Vec::from_iter(log.iter().map(Entry::leaf)), log.len() as u64);
    let subtree =
        |range: std::ops::Range<u64>| Some(merkle::root(&leaves[range.start as usize..range.end as usize]));
    let path = merkle::inclusion_path(index, size, subtree).unwrap();
    let seal = VALLEY.seal(Head { round: 1, size, root: merkle::root(&leaves) });
    Receipt { entry: log[index as usize].clone(), index, path, seal }
}

/// A spool that holds so many readings, as after a power cut.
fn spool_of(count: u64) -> Memory {
    let entry = |number| tidewatch_firmware::Entry::parse(reading(&VALLEY, number, 7).bytes());
    Memory { entries: (1..=count).map(entry).collect(), ..Memory::default() }
}

/// The p99 wait and the bytes for each reading, over many gauges that know 16 nodes each, at 20% loss each way.
fn crowd(gauges: u64, bad: Act, share: f64) -> (Duration, usize) {
    let (mut waits, mut bytes) = (Vec::new(), 0);
    for seed in 0..gauges {
        let mut world = World::new(&[Act::Well; 16], Memory::default(), seed);
        world.acts = (0..16).map(|_| if world.random.random_bool(share) { bad } else { Act::Well }).collect();
        world.loss = 0.2;
        world.report(60, 2_000);
        world.pass(60_000);
        assert_eq!(world.waits.len(), 60, "{seed}");
        waits.extend(world.waits);
        bytes += world.bytes;
    }
    waits.sort();
    let (p99, each) = (waits[waits.len() * 99 / 100], bytes / waits.len());
    println!(
        "{bad:?} {share}: p50 {:?}, p99 {p99:?}, longest {:?}, {each} bytes",
        waits[waits.len() / 2],
        waits.last()
    );
    (p99, each)
}

#[test]
fn on_a_clean_link_a_reading_takes_one_request() {
    let mut world = World::new(&[Act::Well; 4], Memory::default(), 1);
    world.report(10, 2_000);
    assert_eq!(world.settled, Vec::from_iter((1..=10).map(Settled::Saved)));
    assert_eq!((world.requests, world.gauge.deadline()), (1 + 10, None));
}

#[test]
fn a_node_that_fails_or_lies_delays_one_reading() {
    for act in [Act::Dead, Act::Refuses, Act::Censors, Act::Doubts, Act::ForgesSeals, Act::SwapsReceipts] {
        let mut world = World::new(&[Act::Well; 2], Memory::default(), 1);
        world.report(1, 3_000);
        world.acts[0] = act;
        world.report(3, 3_000);
        assert_eq!((world.waits.len(), world.log.len()), (4, 4), "{act:?}");
        assert_eq!(world.settled, Vec::from_iter((1..=4).map(Settled::Saved)), "{act:?}");
        assert!(
            world.waits[1] < ms(3_000) && world.waits[2..].iter().all(|&wait| wait < ms(700)),
            "{act:?}: {:?}",
            world.waits
        );
    }
}

#[test]
fn an_outage_brings_no_storm_and_the_backlog_follows() {
    for act in [Act::Dead, Act::Refuses, Act::Censors, Act::Doubts] {
        let mut world = World::new(&[act; 4], Memory::default(), 1);
        world.report(15, 2_000);
        world.requests = 0;
        world.report(30, 2_000);
        assert!(world.requests <= 60, "{act:?}: {} requests in a minute", world.requests);
        world.acts.fill(Act::Well);
        world.pass(10_000);
        assert_eq!(world.waits.len(), 45, "{act:?}");
    }
}

#[test]
fn after_a_power_cut_the_spool_is_sent_and_damage_becomes_a_gap() {
    let mut spool = spool_of(300);
    spool.entries[4] = None;
    let mut world = World::new(&[Act::Well; 4], spool, 1);
    world.report(1, 30_000);
    assert_eq!((world.log.len(), world.settled.last()), (301, Some(&Settled::Saved(301))));
    assert_eq!(world.log.iter().position(Entry::is_gap), Some(4));
}

#[test]
fn an_entry_that_was_saved_before_it_was_damaged_counts_as_saved() {
    let mut world = World::new(&[Act::Well; 4], Memory { entries: vec![None], ..Memory::default() }, 1);
    world.log.push(reading(&VALLEY, 1, 7));
    world.pass(1_000);
    assert_eq!(world.settled, [Settled::Saved(1)]);
}

#[test]
fn a_reading_that_the_spool_did_not_take_is_never_sent() {
    let mut world = World::new(&[Act::Well; 4], Memory { is_broken: true, ..Memory::default() }, 1);
    assert_eq!(world.gauge.record(0, &LEVEL), Err(Unrecorded::Spool));
    world.pass(1_000);
    assert_eq!(world.requests, 0);
}

#[test]
fn a_number_that_the_log_holds_for_something_else_is_reported() {
    let mut world = World::new(&[Act::Well; 4], Memory::default(), 1);
    world.log.push(reading(&VALLEY, 1, 999));
    world.report(2, 2_000);
    assert_eq!(world.settled, [Settled::Taken(1), Settled::Saved(2)]);
}

#[test]
fn no_datagram_makes_it_panic_or_settle() {
    let mut world = World::new(&[Act::Dead], spool_of(1), 1);
    let proof = proof(&receipt(&[reading(&VALLEY, 1, 7)], 0));
    let answer = [&[0x51, 0x44, 0, 0, 1, 0xd8, 239][..], &[0; 8], &[0xff, 2], &proof].concat();
    let cuts = (0..answer.len()).map(|length| answer[..length].to_vec());
    // Nothing but the message ID and the Echo option may differ.
    let flips = [0, 1, 4].into_iter().chain(15..answer.len()).map(|at| {
        let mut datagram = answer.clone();
        datagram[at] ^= 1;
        datagram
    });
    for datagram in cuts.chain(flips) {
        world.pass(5_000);
        assert_eq!(world.gauge.receive(world.now, 0, &datagram), None, "{datagram:?}");
    }
    world.pass(5_000);
    assert_eq!(world.gauge.receive(world.now, 0, &answer), Some(Settled::Saved(1)));
}

#[test]
fn a_fifth_lost_each_way_and_a_quarter_dead_stay_within_the_promise() {
    let (p99, bytes) = crowd(24, Act::Dead, 0.25);
    assert!(p99 <= ms(3_000) && bytes <= 1_200, "{p99:?}, {bytes} bytes");
}

#[test]
#[ignore = "a measurement for the journal"]
fn measure_crowds() {
    for (bad, share) in [(Act::Well, 0.0), (Act::Dead, 0.25), (Act::Censors, 0.33)] {
        crowd(100, bad, share);
    }
}
