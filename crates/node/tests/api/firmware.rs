//! A firmware gauge that has slept through changes of the roster, against nodes' endpoints and on a virtual clock.

use std::net::SocketAddr;
use std::time::Duration;

use coap_lite::{CoapOption, MessageClass, Packet, RequestType, ResponseType};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidewatch_firmware::{self as firmware, Edition, Gauge, KeyStore, Settings, SoftwareKeys, VoteKey};
use tidewatch_node::coap::Endpoint;
use tidewatch_proof::{Change, Entry, NodeId, Order, Purpose, Roster, Valley};
use tidewatch_store::{Owner, Store};

use crate::coap::Memory;
use crate::rig::Rig;

const SEED: [u8; 32] = [1; 32];

/// Two banks of keys, and each edition that has been in force.
struct Flash {
    network: [u8; 32],
    editions: Vec<(Edition, Vec<VoteKey>)>,
    staged: Vec<VoteKey>,
    writes: usize,
}

impl KeyStore for Flash {
    fn valley(&self) -> firmware::Valley<'_> {
        let (edition, vote_keys) = self.editions.last().unwrap();
        firmware::Valley { network: self.network, epoch: edition.seated_in, vote_keys }
    }

    fn edition(&self) -> Option<Edition> {
        Some(self.editions.last()?.0)
    }

    fn stage(&mut self, node: usize, key: &VoteKey) -> bool {
        self.staged.splice(node.., [*key]);
        self.writes += 1;
        node < 1_024
    }

    fn commit(&mut self, edition: &Edition, staged: usize) -> bool {
        let keys = if staged == 0 { self.valley().vote_keys } else { &self.staged[..staged] };
        self.editions.push((*edition, keys.to_vec()));
        true
    }
}

/// A valley whose authority is 2 of 3 holders at first, and the nodes that may yet join it.
struct History {
    valley: Valley,
    pool: Valley,
    rosters: Vec<Roster>,
    log: Vec<Entry>,
}

impl History {
    fn new(nodes: usize, pool: usize) -> Self {
        let valley = Valley::new(SEED, nodes, 1).unwrap().with_authority(&SEED, 3, None).unwrap();
        Self {
            rosters: vec![valley.roster.clone()],
            valley,
            pool: Valley::new(SEED, pool, 1).unwrap(),
            log: vec![],
        }
    }

    fn enact(&mut self, change: Change) {
        let round = (u64::from(change.epoch - 1) << 40) + 9;
        self.valley.enact(&change, round, &mut self.log).unwrap();
        let ids =
            self.valley.roster.nodes().iter().map(|node| self.pool.roster.find_node(&node.keys).unwrap());
        self.valley.nodes = ids.map(|id| Valley::node_secret(&SEED, id)).collect();
        self.rosters.push(self.valley.roster.clone());
    }

    /// Seats these nodes of the pool from this place on, and then removes the leavers.
    fn seat(&mut self, place: u16, newcomers: std::ops::Range<usize>, leavers: &[u16]) {
        let nodes = (place..).map(NodeId).zip(self.pool.roster.nodes()[newcomers].iter().cloned()).collect();
        let leavers = leavers.iter().copied().map(NodeId).collect();
        self.enact(Change { nodes, leavers, ..Change::to(&self.valley.roster) });
    }

    /// Twelve changes, after which no first node or holder is left.
    fn long() -> Self {
        let mut history = Self::new(4, 40);
        history.seat(0, 0..0, &[]);
        history.seat(4, 4..30, &[]);
        let next = Valley::new(SEED, 4, 1).unwrap().with_authority(&[2; 32], 16, None).unwrap();
        history.enact(Change {
            authority: next.roster.authority().cloned(),
            ..Change::to(&history.valley.roster)
        });
        history.valley.holders = next.holders;
        history.seat(0, 0..0, &Vec::from_iter((1..30).step_by(2)));
        (30..38).for_each(|node| history.seat(15, node..node + 1, &[0]));
        history
    }

    fn editions(&self) -> Vec<(Edition, Vec<VoteKey>)> {
        self.rosters.iter().map(edition).collect()
    }
}

fn edition(roster: &Roster) -> (Edition, Vec<VoteKey>) {
    let (authority, params) = (roster.authority().unwrap(), roster.params());
    let first =
        Edition::first(authority.threshold, &Vec::from_iter(authority.holders.iter().map(|it| it.key)));
    let keys = roster.nodes().iter().map(|node| firmware::expand_key(&node.keys.vote_key).unwrap());
    (Edition { epoch: params.epoch, seated_in: params.seated_in, ..first }, keys.collect())
}

struct Walked {
    editions: Vec<(Edition, Vec<VoteKey>)>,
    writes: usize,
    bytes: usize,
}

/// Runs a gauge for a minute, in which no receipt verifies. Each node has one of the `rosters`. `lie` may change the
/// first node's answers, given the name of the part.
fn walk(
    start: (Edition, Vec<VoteKey>),
    rosters: &[&Roster],
    loss: f64,
    mut lie: impl FnMut(&[u8], &mut Vec<u8>),
) -> Walked {
    let rig = Rig::serving();
    let (store, _) = Store::open(rig.disk.snapshot(), Owner::of(&rig.valley.roster, NodeId(0))).unwrap();
    let mut endpoints = Vec::from_iter(rosters.iter().map(|_| Endpoint::new(store.reader(), SEED)));
    endpoints
        .iter_mut()
        .zip(rosters)
        .for_each(|(endpoint, &roster)| endpoint.set_roster(roster.clone().into()));
    let settings = Settings {
        sensor: 0,
        addresses: rosters.len() as u16,
        answer_wait: Duration::from_millis(180),
        bytes_per_s: 0,
        receipt_interval: Duration::ZERO,
        first_id: 0,
    };
    let flash =
        Flash { network: rosters[0].params().network, editions: vec![start], staged: vec![], writes: 0 };
    let mut gauge = Gauge::new(settings, SoftwareKeys::new(flash, &SEED), Memory::default());
    gauge.record(0, &[firmware::Measurement { kind: 1, exponent: 0, value: 5 }]).unwrap();
    let (mut random, mut datagram, mut bytes) = (SmallRng::seed_from_u64(1), [0; _], 0);
    for now in (0..1_200).map(|step| Duration::from_millis(50 * step)) {
        let Some((node, length)) = gauge.poll(now, &mut datagram) else { continue };
        let request = Packet::from_bytes(&datagram[..length]).unwrap();
        let mut answer = [&[0x62, 0x44], &datagram[2..4], &[1, 0, 0xff, 2]].concat();
        if request.header.code == MessageClass::Request(RequestType::Get) {
            let said = endpoints[usize::from(node)].admit(
                now,
                SocketAddr::from(([192, 0, 2, 1], 1)),
                &datagram[..length],
            );
            let mut packet = Packet::from_bytes(&said.err().flatten().unwrap()).unwrap();
            let is_part = packet.header.code == MessageClass::Response(ResponseType::Content);
            if is_part && node == 0 {
                lie(
                    request.get_option(CoapOption::UriPath).unwrap().iter().nth(2).unwrap(),
                    &mut packet.payload,
                );
            }
            answer = packet.to_bytes().unwrap();
            assert!(answer.len() <= firmware::REQUEST_BYTES_MAX);
            bytes += if is_part { 2 * 28 + length + answer.len() } else { 0 };
        }
        if !random.random_bool(loss) {
            assert_eq!(gauge.receive(now, node, &answer).unwrap_or(None), None);
        }
    }
    let Flash { editions, writes, .. } = gauge.keys().valley();
    Walked { editions: editions.clone(), writes: *writes, bytes }
}

#[test]
fn only_the_true_change_of_the_vectors_is_followed() {
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../../docs/vectors/changes.json")).unwrap();
    let (roster, cases) =
        (Roster::from_toml(vectors["roster"].as_str().unwrap()).unwrap(), &vectors["changes"]);
    let next = roster.follow(&serde_json::from_value(cases[0]["change"].clone()).unwrap()).unwrap();
    for case in cases.as_array().unwrap().iter().filter(|case| !case["parts"].is_null()) {
        let walked = walk(edition(&roster), &[&next], 0.0, |name, payload| {
            *payload = hex::decode(case["parts"][str::from_utf8(name).unwrap()].as_str().unwrap()).unwrap();
        });
        let expected = Vec::from_iter(
            [&roster, &next].map(edition).into_iter().take(1 + usize::from(case["valid"] == true)),
        );
        assert!(walked.editions == expected, "{}", case["what"]);
    }
}

#[test]
fn a_sleeper_follows_every_change_of_nodes_and_holders_through_loss() {
    let history = History::long();
    let walked =
        walk(edition(&history.rosters[0]), &[&history.rosters[2], &history.valley.roster], 0.36, |_, _| ());
    assert!(walked.editions == history.editions(), "it came to epoch {}", walked.editions.len());
}

#[test]
fn a_gauge_from_before_the_valley_had_an_authority_learns_it_from_the_first_change() {
    let history = History::long();
    let start = (Edition::first(0, &[]), edition(&history.rosters[0]).1);
    assert!(walk(start, &[&history.valley.roster], 0.0, |_, _| ()).editions[1..] == history.editions()[1..]);
}

#[test]
fn a_liar_that_damages_any_part_neither_misleads_a_sleeper_nor_holds_it_back() {
    let mut history = History::new(4, 6);
    history.seat(4, 4..6, &[1]);
    let mut random = SmallRng::seed_from_u64(1);
    for name in ["order", "closing", "holders", "nodes"].repeat(30) {
        let lie = |part: &[u8], payload: &mut Vec<u8>| {
            let at = random.random_range(0..payload.len());
            match random.random_range(0..4) {
                _ if part != name.as_bytes() => {}
                0 => payload.truncate(at),
                1 => payload[at % 5] ^= 1,
                _ => payload[at] ^= 1 << random.random_range(0..8),
            }
        };
        let walked = walk(edition(&history.rosters[0]), &[&history.valley.roster; 2], 0.0, lie);
        assert!(walked.editions == history.editions(), "{name}");
    }
}

/// The liar shows another change than the true one, with this order, and with the true change's closing unless it `is_sealed`.
fn assert_refused(
    is_sealed: bool,
    order: impl Fn(&Valley, Order) -> Order,
    lie: impl Fn(&[u8], &mut Vec<u8>),
) {
    let [mut history, mut rival] = [(); 2].map(|()| History::new(4, 12));
    history.seat(0, 4..8, &[]);
    rival.seat(0, 8..12, &[]);
    let (start, mut closing) = (edition(&history.rosters[0]), Vec::new());
    walk(start.clone(), &[&history.valley.roster], 0.0, |part, payload| {
        if part == b"closing" {
            closing.clone_from(payload);
        }
    });
    let order = order(&rival.valley, Order::of(&rival.log[0]).unwrap());
    let walked = walk(start, &[&rival.valley.roster, &history.valley.roster], 0.0, |part, payload| {
        match part {
            b"order" => payload[136..186]
                .copy_from_slice(&[&order.holders.to_le_bytes()[..], &order.signature.0].concat()),
            b"closing" if !is_sealed => payload.clone_from(&closing),
            _ => {}
        }
        lie(part, payload);
    });
    assert!(walked.editions == history.editions() && walked.writes == 4, "it has been led astray");
}

#[test]
fn an_order_that_was_signed_and_never_enacted_leads_no_sleeper_astray() {
    assert_refused(false, |_, order| order, |_, _| ());
}

#[test]
fn all_retired_nodes_and_one_holder_together_lead_no_sleeper_astray() {
    let lone = |valley: &Valley, Order { terms, .. }| {
        let signature = valley.holders[0].sign(&valley.roster.params().network, Purpose::Enact, &terms);
        Order { terms, holders: 1, signature }
    };
    for holders in [0b1, 0b11, 0b1001] {
        assert_refused(true, |valley, order| Order { holders, ..lone(valley, order) }, |_, _| ());
    }
    assert_refused(true, lone, |part, payload| {
        if part == b"order" {
            payload[186] = 1;
        }
    });
    assert_refused(true, |valley, order| valley.order(Purpose::Stage, order.terms), |_, _| ());
}

#[test]
fn what_a_change_costs_the_link_grows_only_with_the_keys_that_are_new() {
    let mut history = History::new(1_000, 1_101);
    for (newcomers, bytes_max) in [(0..0, 1_300), (1_000..1_001, 1_500), (1_001..1_101, 12_000)] {
        let start = edition(&history.valley.roster);
        history.seat(500, newcomers.clone(), &[]);
        let Walked { editions, bytes, .. } = walk(start, &[&history.valley.roster], 0.0, |_, _| ());
        println!("{} new nodes among 1,000: {bytes} bytes", newcomers.len());
        assert!(editions[1] == edition(&history.valley.roster) && bytes <= bytes_max, "{bytes} bytes");
    }
}
